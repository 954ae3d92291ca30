//! [`CatchUp`]: the led groups that owe a follower something for which no commit waits.
//!
//! That is entries for the replicas outside the chosen quorum, and the commit index. All groups
//! send them in the same turn, so that they share frames and syncs.

use zimra_protocol::GroupId;

const MAX_HEARTBEAT_COUNT: u32 = 4;
/// A follower applies a batch in one turn, which must not delay the requests of its own cells.
const MAX_ENTRY_COUNT: u64 = 96;

#[derive(Default)]
pub(crate) struct CatchUp {
    pub(crate) groups: Vec<GroupId>,
    /// The entries that have committed since the last batch.
    pub(crate) entry_count: u64,
    heartbeat_count: u32,
}

impl CatchUp {
    /// Returns the groups of the next batch, if that is due.
    pub(crate) fn take_due_groups(&mut self, is_heartbeat_due: bool) -> Option<Vec<GroupId>> {
        self.heartbeat_count += u32::from(is_heartbeat_due);
        (self.heartbeat_count >= MAX_HEARTBEAT_COUNT || self.entry_count >= MAX_ENTRY_COUNT)
            .then(|| std::mem::take(self).groups)
    }
}
