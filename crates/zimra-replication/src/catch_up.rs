//! [`CatchUp`]: the led groups that owe a follower something for which no commit waits.
//!
//! That is entries for the replicas outside the chosen quorum, and the commit index. Groups send
//! them in batches, which share frames and syncs. A busy engine sends smaller batches more often,
//! so that applying one does not delay the follower's own cells. Its groups then take turns, so that
//! each message still carries many entries.

use std::collections::VecDeque;
use std::time::Duration;

use zimra_protocol::{GroupId, MonotonicTime};

/// A quiet engine sends all its groups after this many heartbeats.
const MAX_HEARTBEAT_COUNT: u64 = 4;
/// An engine that commits this many entries before then is busy.
const BUSY_ENTRY_COUNT: u64 = 96;
const MIN_BATCH_INTERVAL: Duration = Duration::from_millis(25);
/// The time in which each group of a busy engine has its turn.
const ROTATION_PERIOD: Duration = Duration::from_millis(600);

#[derive(Default)]
pub(crate) struct CatchUp {
    pub(crate) groups: VecDeque<GroupId>,
    /// The entries that have committed since the last batch.
    pub(crate) entry_count: u64,
    heartbeat_count: u64,
    last_batch_at: MonotonicTime,
}

impl CatchUp {
    /// Returns the groups of the next batch, if that is due. `heartbeat_index` is that of a heartbeat
    /// at `now`, by which the quiet engines of a satellite come to send their batches together.
    pub(crate) fn take_due_groups(
        &mut self,
        now: MonotonicTime,
        heartbeat_index: Option<u64>,
    ) -> Option<Vec<GroupId>> {
        self.heartbeat_count += u64::from(heartbeat_index.is_some());
        let elapsed = now - self.last_batch_at;
        let share = if self.heartbeat_count >= MAX_HEARTBEAT_COUNT {
            1.0
        } else if self.entry_count >= BUSY_ENTRY_COUNT && elapsed >= MIN_BATCH_INTERVAL {
            elapsed.div_duration_f64(ROTATION_PERIOD).min(1.0)
        } else {
            return None;
        };
        self.heartbeat_count = heartbeat_index.unwrap_or(0) % MAX_HEARTBEAT_COUNT;
        (self.entry_count, self.last_batch_at) = (0, now);
        Some(self.groups.drain(..(self.groups.len() as f64 * share).ceil() as usize).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn busy_engine_rotates_its_groups_and_sends_the_rest_once_quiet() {
        let groups: Vec<_> = (0..20).map(GroupId::Directory).collect();
        let mut catch_up = CatchUp { groups: groups.clone().into(), ..CatchUp::default() };
        let now = MonotonicTime(0) + ROTATION_PERIOD / 4;
        assert_eq!(catch_up.take_due_groups(now, None), None);
        catch_up.entry_count = BUSY_ENTRY_COUNT;
        assert_eq!(catch_up.take_due_groups(now, None).unwrap(), groups[..5]);
        let batches = [2, 3, 4, 5].map(|index| catch_up.take_due_groups(now, Some(index)));
        assert_eq!(batches, [None, None, None, Some(groups[5..].to_vec())]);
        let is_due = [6, 7, 8].map(|index| catch_up.take_due_groups(now, Some(index)).is_some());
        assert_eq!(is_due, [false, false, true]);
    }
}
