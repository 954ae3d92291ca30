//! [`ActiveReaders`]: the accounts that recently loaded their feed. The cache serves these.

use std::time::Duration;

use rustc_hash::FxHashMap;
use zimra_protocol::{AccountKey, CellId, MonotonicTime};
use zimra_social::prefetch_value;

/// How long a reader stays active after a feed load.
pub(super) const ACTIVITY_S: u32 = 60;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Activation {
    New,
    /// It happens three times in `ACTIVITY_S`, so that a successor can keep the reader active too.
    Renewed,
    Unchanged,
}

#[derive(Default)]
pub(super) struct ActiveReaders {
    cells: FxHashMap<CellId, CellReaders>,
}

#[derive(Default)]
struct CellReaders {
    /// The monotonic time at which each account stops being active, by account index.
    expiry_times_s: Vec<u32>,
    last_expiry_time_s: u32,
}

impl ActiveReaders {
    /// Keeps `reader` active for at least `duration_s`, and returns how that changed it.
    pub(super) fn activate_reader(
        &mut self,
        reader: AccountKey,
        duration_s: u32,
        now: MonotonicTime,
    ) -> Activation {
        let (index, now_s) = (reader.index as usize, to_seconds(now));
        let readers = self.cells.entry(reader.cell).or_default();
        if index >= readers.expiry_times_s.len() {
            readers.expiry_times_s.resize(index + 1, 0);
        }
        let previous_s = readers.expiry_times_s[index];
        readers.expiry_times_s[index] = previous_s.max(now_s + duration_s);
        readers.last_expiry_time_s = readers.last_expiry_time_s.max(now_s + duration_s);
        let get_period = |time_s| time_s / (ACTIVITY_S / 3);
        if previous_s <= now_s {
            Activation::New
        } else if get_period(previous_s) < get_period(now_s + duration_s) {
            Activation::Renewed
        } else {
            Activation::Unchanged
        }
    }

    #[inline]
    pub(super) fn prefetch_reader(&self, reader: AccountKey) {
        let readers = self.cells.get(&reader.cell);
        readers.and_then(|it| it.expiry_times_s.get(reader.index as usize)).map(prefetch_value);
    }

    /// Returns whether any account of `cell` with one of `indexes` is active.
    pub(super) fn is_any_active(
        &self,
        cell: CellId,
        mut indexes: impl Iterator<Item = u32>,
        now: MonotonicTime,
    ) -> bool {
        let (Some(readers), now_s) = (self.cells.get(&cell), to_seconds(now)) else { return false };
        indexes.any(|index| readers.expiry_times_s.get(index as usize) > Some(&now_s))
    }

    /// Returns the index and the remaining seconds of each active reader of `cell`.
    pub(super) fn list_readers(&self, cell: CellId, now: MonotonicTime) -> Vec<(u32, u32)> {
        let (Some(readers), now_s) = (self.cells.get(&cell), to_seconds(now)) else {
            return Vec::new();
        };
        let active = (0..).zip(&readers.expiry_times_s).filter(|&(_, &time_s)| time_s > now_s);
        active.map(|(index, time_s)| (index, time_s - now_s)).collect()
    }

    pub(super) fn remove_inactive_cells(&mut self, now: MonotonicTime) {
        self.cells.retain(|_, readers| readers.last_expiry_time_s > to_seconds(now));
    }

    pub(super) fn is_empty(&self) -> bool {
        self.cells.is_empty()
    }
}

fn to_seconds(time: MonotonicTime) -> u32 {
    Duration::from_micros(time.0).as_secs() as u32
}
