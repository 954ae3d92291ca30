//! [`SyncTimer`]: delays the log batches that nothing waits for yet, so that they share a later sync.
//!
//! A holder's commit waits a round trip for its follower, and the holder's own sync takes a fraction of
//! that. Meanwhile a busy satellite often receives entries as a follower, which it must sync at once.
//! A batch is only delayed until the end of a pause, so it causes no wake-up of its own.

use zimra_protocol::MonotonicTime;

#[derive(Default)]
pub(super) struct SyncTimer(Option<Delay>);

#[derive(Clone, Copy)]
struct Delay {
    /// The latest time at which the sync of the delayed batches may start.
    deadline: MonotonicTime,
    pause_end: MonotonicTime,
}

impl SyncTimer {
    /// Returns whether the unsubmitted batches may wait for the turn at `pause_end`. That must not be
    /// after `deadline`, nor after the deadline of any call since the last false result.
    pub(super) fn try_delay(
        &mut self,
        deadline: MonotonicTime,
        pause_end: Option<MonotonicTime>,
    ) -> bool {
        let deadline = self.0.map_or(deadline, |delay| delay.deadline.min(deadline));
        self.0 =
            pause_end.filter(|it| *it <= deadline).map(|pause_end| Delay { deadline, pause_end });
        self.0.is_some()
    }

    /// Returns when the delayed batches need a turn.
    pub(super) fn poll_timeout(&self) -> Option<MonotonicTime> {
        self.0.map(|delay| delay.pause_end)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each call has a deadline and the end of a pause. Returns the timeout after each.
    fn list_timeouts<const N: usize>(calls: [(u64, Option<u64>); N]) -> [Option<u64>; N] {
        let mut timer = SyncTimer::default();
        calls.map(|(deadline, pause_end)| {
            let is_delayed = timer.try_delay(MonotonicTime(deadline), pause_end.map(MonotonicTime));
            assert_eq!(is_delayed, timer.poll_timeout().is_some());
            timer.poll_timeout().map(|timeout| timeout.0)
        })
    }

    #[test]
    fn later_batches_do_not_extend_the_deadline_of_the_first() {
        let calls = [(5, Some(3)), (6, Some(4)), (8, Some(6)), (9, Some(7))];
        assert_eq!(list_timeouts(calls), [Some(3), Some(4), None, Some(7)]);
    }

    #[test]
    fn awaited_batch_or_end_of_pauses_ends_the_delay() {
        assert_eq!(list_timeouts([(5, Some(3)), (1, Some(4))]), [Some(3), None]);
        assert_eq!(list_timeouts([(5, Some(3)), (6, None), (7, None)]), [Some(3), None, None]);
    }
}
