//! The batches that a holder has stored and a forced recovery of their cell has lost.
//!
//! The first batch after a recovery continues the last one that the cell has kept, so versions form a
//! tree, and a holder follows one branch. It empties the batches that it leaves. A later recovery may
//! continue one of those, or one that the holder has never had. So across recoveries, a higher version
//! does not prove that the holder has a lower one.

use std::collections::BTreeSet;

use zimra_social::streams::Manifest;

use super::holder::{HolderError, StoredPartition};
use super::layout::{Entry, encode_entry};

impl StoredPartition<'_> {
    /// Returns the version before `version` at which the branch of `stored_version` has left that of
    /// `version`, or `None` if it includes `version`.
    pub(super) fn find_fork(
        &self,
        version: u64,
        stored_version: u64,
    ) -> Result<Option<u64>, HolderError> {
        let (mut fork, mut floor) = (version, Manifest::get_next_floor(version));
        while fork > 0
            && floor <= stored_version
            && let Some(first) = self.scan_manifests(floor..=stored_version, 1)?.pop()
        {
            (fork, floor) = (fork.min(first.base_version), Manifest::get_next_floor(first.version));
        }
        Ok((fork < version).then_some(fork))
    }

    /// Empties the batches after `fork` and up to `stored_version`, whose text the cell could never
    /// delete. Repair passes their manifests only to a holder that has `base_version`.
    pub(super) fn build_void_entries(
        &self,
        fork: u64,
        stored_version: u64,
        base_version: u64,
    ) -> Result<Vec<Entry>, HolderError> {
        let manifests = self.scan_manifests(fork + 1..=stored_version, usize::MAX)?;
        let lost_ids = BTreeSet::from_iter(manifests.iter().flat_map(Manifest::list_ids));
        let mut entries = Vec::new();
        for mut manifest in manifests {
            entries.extend(self.build_empty_chunks(&manifest)?);
            // The cell repeats the erasures of the records that it has kept.
            manifest.erasures.retain(|id| !lost_ids.contains(id));
            manifest.ranges.clear();
            manifest.base_version = manifest.base_version.max(base_version);
            entries
                .push(encode_entry(self.partition.build_manifest_key(manifest.version), &manifest));
        }
        Ok(entries)
    }
}
