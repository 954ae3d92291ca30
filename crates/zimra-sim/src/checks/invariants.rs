//! The invariants that need a view of all disks and replicas.

use std::collections::BTreeSet;
use std::fmt::Debug;
use std::hash::Hash;

use memchr::memmem;
use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::xxh3_64_with_seed;
use zimra_core::NodeCore;
use zimra_protocol::admin::ReplicaFilter;
use zimra_protocol::api::{MessageContent, Response};
use zimra_protocol::{CellId, GroupId, LeaseNumber, LogRecord, SatelliteId, StateMachine};
use zimra_replication::Role;
use zimra_social::CellState;

use super::archive::TrimmedBatches;
use crate::cluster::{Cluster, Observation};

const TAG_PREFIX: &str = "<write ";
const TAG_DIGIT_COUNT: usize = 8;

type WriteTag = [u8; TAG_DIGIT_COUNT];

/// Returns the text by which the write numbered `number` is recognized in log records.
pub(crate) fn format_write_tag(number: u32) -> String {
    format!("{TAG_PREFIX}{number:0TAG_DIGIT_COUNT$}>")
}

fn find_write_tags(bytes: &[u8]) -> impl Iterator<Item = WriteTag> {
    memmem::find_iter(bytes, TAG_PREFIX)
        .filter_map(|index| bytes[index + TAG_PREFIX.len()..].first_chunk().copied())
}

#[derive(Default)]
pub(super) struct Invariants {
    state_comparison_interval: u64,
    synced_copies: FxHashMap<(CellId, WriteTag), BTreeSet<SatelliteId>>,
    holders: FxHashMap<(GroupId, LeaseNumber), SatelliteId>,
    active_groups: FxHashMap<CellId, GroupId>,
    trimmed_batches: TrimmedBatches,
    pub(super) state_hashes: FxHashMap<(GroupId, u64), u64>,
}

impl Invariants {
    pub(super) fn new(state_comparison_interval: u64) -> Self {
        Self { state_comparison_interval, ..Self::default() }
    }

    pub(super) fn check_observation(
        &mut self,
        cluster: &Cluster,
        observation: &Observation,
    ) -> Result<(), String> {
        match observation {
            Observation::Synced(satellite, record) => {
                self.record_copies(*satellite, record);
                Ok(())
            }
            Observation::Acknowledged(response) => self.check_durability(response),
            Observation::Written { address, group, .. } => {
                cluster.find_core(*address).map_or(Ok(()), |core| {
                    self.check_replica(cluster, core, address.satellite, *group)
                })
            }
            Observation::Lease(..) => Ok(()),
        }
    }

    fn record_copies(&mut self, satellite: SatelliteId, record: &LogRecord) {
        if let GroupId::Cell { cell, .. } = record.group {
            for tag in find_write_tags(&record.payload) {
                self.synced_copies.entry((cell, tag)).or_default().insert(satellite);
            }
        }
    }

    /// Checks the disks themselves, whatever the receipt says about them.
    fn check_durability(&self, response: &Response) -> Result<(), String> {
        let (bytes, receipt) = match response {
            Response::Post(post, Some(receipt)) => (post.as_bytes(), receipt),
            Response::Message(message, Some(receipt)) => match &message.content {
                MessageContent::Text(text) | MessageContent::Edit { text, .. } => {
                    (text.as_bytes(), receipt)
                }
                _ => return Ok(()),
            },
            _ => return Ok(()),
        };
        for tag in find_write_tags(bytes) {
            let copies = self.synced_copies.get(&(receipt.cell, tag));
            if copies.is_none_or(|copies| copies.len() < 2) {
                return Err(format!(
                    "write {} was acknowledged with {receipt:?}, but is synced only on {copies:?}",
                    tag.escape_ascii()
                ));
            }
        }
        Ok(())
    }

    fn check_replica(
        &mut self,
        cluster: &Cluster,
        core: &NodeCore,
        satellite: SatelliteId,
        group: GroupId,
    ) -> Result<(), String> {
        if group.is_standby_key() {
            return self.check_standby_copy(core, group.to_copied_group());
        }
        let Some(status) = core.get_group_status(group) else { return Ok(()) };
        if status.role == Role::Holder {
            check_unique(&mut self.holders, (group, status.lease_number), satellite, "holders")?;
        }
        let Some(state) = core.get_cell_state(group) else { return Ok(()) };
        check_unique(&mut self.active_groups, state.cell, group, "active groups")?;
        if status.role == Role::Holder {
            self.trimmed_batches.check_cell(cluster, &state)?;
        }
        if status.commit_index.is_multiple_of(self.state_comparison_interval) {
            self.check_state(group, status.commit_index, &state)?;
        }
        Ok(())
    }

    /// Checks that a standby copy is a state that the replicas have had.
    fn check_standby_copy(&mut self, core: &NodeCore, group: GroupId) -> Result<(), String> {
        let mut copies = core.list_standby_copies(&ReplicaFilter::All).into_iter();
        match copies.find(|copy| copy.group == group).map(|copy| copy.position.1) {
            Some(index) if index.is_multiple_of(self.state_comparison_interval) => {
                let state = core.decode_standby_copy(group).ok_or("a copy does not decode")?;
                self.check_state(group, index, &state)
            }
            _ => Ok(()),
        }
    }

    fn check_state(&mut self, group: GroupId, index: u64, state: &CellState) -> Result<(), String> {
        let hash = state.take_checkpoint().fold(0, |hash, chunk| xxh3_64_with_seed(&chunk, hash));
        check_unique(&mut self.state_hashes, (group, index), hash, "states")
    }
}

/// Records `value` for `key`, and fails if the key had another value.
pub(super) fn check_unique<K: Clone + Debug + Eq + Hash, V: Clone + Debug + PartialEq>(
    values: &mut FxHashMap<K, V>,
    key: K,
    value: V,
    plural_name: &str,
) -> Result<(), String> {
    let expected = values.entry(key.clone()).or_insert_with(|| value.clone());
    if *expected != value {
        return Err(format!("{key:?} has two {plural_name}: {expected:?} and {value:?}"));
    }
    Ok(())
}
