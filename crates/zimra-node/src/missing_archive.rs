//! An archive store that is always unavailable, until zimra-storage has one.
use zimra_protocol::{EntryVisitor, KeyValueStore, StoreError};
pub(crate) struct ArchiveStore;
impl ArchiveStore {
    pub(crate) fn new(_: std::path::PathBuf) -> Self {
        Self
    }
}
fn fail<T>() -> Result<T, StoreError> {
    Err(StoreError::Unavailable("not built".into()))
}
impl KeyValueStore for ArchiveStore {
    fn get(&self, _: &[u8]) -> Result<Option<Vec<u8>>, StoreError> {
        fail()
    }
    fn scan_range(&self, _: &[u8], _: &[u8], _: &mut EntryVisitor<'_>) -> Result<(), StoreError> {
        fail()
    }
    fn write_batch(&self, _: Vec<(Vec<u8>, Vec<u8>)>) -> Result<(), StoreError> {
        fail()
    }
    fn reset(&self) -> Result<(), StoreError> {
        fail()
    }
}
