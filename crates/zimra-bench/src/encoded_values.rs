//! Values that are encoded one after another, in a generator's file or in a message between parts.

use std::io::Write;
use std::path::Path;

use anyhow::{Context, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;
use zimra_protocol::codec;

/// Appends `value` to `output`. Unlike `postcard::to_io`, it does not flush `output`.
pub(crate) fn write_value(value: &impl Serialize, output: &mut impl Write) -> Result<()> {
    const MAX_VALUE_BYTES: usize = 128;
    Ok(output.write_all(postcard::to_slice(value, &mut [0; MAX_VALUE_BYTES])?)?)
}

/// Returns the values in `bytes`, up to the first error.
pub(crate) fn decode_values<T: DeserializeOwned>(
    mut bytes: &[u8],
) -> impl Iterator<Item = Result<T>> {
    std::iter::from_fn(move || {
        let result = (!bytes.is_empty()).then(|| codec::decode_next(&mut bytes))?;
        Some(result.inspect_err(|_| bytes = &[]).map_err(anyhow::Error::from))
    })
}

/// Calls `visit` with each value in the file at `path`.
pub(crate) fn read_values<T: DeserializeOwned>(
    path: &Path,
    mut visit: impl FnMut(T),
) -> Result<()> {
    let mut read_file =
        || decode_values(&std::fs::read(path)?).try_for_each(|value| value.map(&mut visit));
    read_file().with_context(|| format!("cannot read {}", path.display()))
}
