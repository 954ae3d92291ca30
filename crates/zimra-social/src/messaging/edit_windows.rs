//! [`EditWindows`]: which messages are young enough for an edit, by the cell's clock.
//!
//! A record has only a wall time, which may be wrong. The cell uses it as a label: for each interval
//! of wall times, it stores when it last appended a message of that interval.
//!
//! Safety argument: the committed time lags, so an append is dated by the next [`crate::AdvanceClock`].
//! That is never before the append, and so a window never ends early.

use zimra_protocol::Timestamp;
use zimra_protocol::limits::MAX_EDIT_AGE;

use crate::Table;
use crate::checkpoint::checkpoint_fields;

const INTERVAL_US: u64 = 10_000_000;
/// Stands for the messages that an import or earlier rules appended.
const UNDATED_INTERVAL: u64 = u64::MAX;

/// The open windows of one cell's conversations. A cell without recent messages has none.
#[derive(Default)]
pub struct EditWindows {
    /// By interval of `created_at`, the end of the window. It is `None` until the append is dated.
    ends: Table<u64, Option<Timestamp>>,
    /// An interval whose end is `None`. It only saves most sends the search of `ends`.
    last_interval: Option<u64>,
}

checkpoint_fields!(EditWindows { ends });

impl EditWindows {
    /// Returns whether advancing the cell's clock to `now` would date an append or end a window.
    pub fn needs_time(&self, now: Timestamp) -> bool {
        self.ends.iter().any(|(_, &end)| end <= Some(now))
    }

    /// Opens the window of a message that is appended now, and has the wall time `created_at`.
    pub(super) fn admit_message(&mut self, created_at: Timestamp) {
        let interval = created_at.0 / INTERVAL_US;
        if self.last_interval.replace(interval) != Some(interval) {
            self.ends.insert(interval, None);
        }
    }

    /// Lets wall times decide on the messages that have no window, until all of them are too old.
    pub(crate) fn admit_undated_messages(&mut self) {
        self.ends.insert(UNDATED_INTERVAL, None);
    }

    /// Returns whether the window of a message with the wall time `created_at` is open.
    pub(super) fn is_open(&self, created_at: Timestamp) -> bool {
        self.ends.contains_key(&(created_at.0 / INTERVAL_US))
    }

    pub(super) fn has_undated_messages(&self) -> bool {
        self.ends.contains_key(&UNDATED_INTERVAL)
    }

    pub(crate) fn advance_time(&mut self, now: Timestamp) {
        self.last_interval = None;
        let due = self.ends.iter().filter(|&(_, &end)| end <= Some(now));
        for (interval, end) in Vec::from_iter(due.map(|(&interval, &end)| (interval, end))) {
            match end {
                None => self.ends.insert(interval, Some(now + MAX_EDIT_AGE)),
                Some(_) => self.ends.remove(&interval),
            };
        }
    }
}
