//! [`Coverage`]: decides whether a cached post has had every notice of its counts that a cell has had.
//!
//! A holder commits the counts of a post that it has cached. Those of other posts are kept only up to a number, so
//! the next holder's earlier copy may lack a change, and each read would renew it. Such a cell therefore trusts only
//! copies that were fetched or shown during its lease, or that its previous holder has sent.

use rustc_hash::FxHashMap;
use zimra_protocol::CellId;

/// A holder renews its successor's readers in every tick. After this many without that, it has another successor.
const WARMING_TIMEOUT_TICKS: u32 = 3;

/// When a copy was last known to be current, in the epochs of its [`Coverage`].
#[derive(Clone, Copy, Default)]
pub(super) struct Epochs {
    /// That of its last fetch, or of the last feed load that trusted it.
    pub(super) used: u32,
    /// That of its last arrival from another holder.
    pub(super) warmed: u32,
}

impl Epochs {
    /// Returns whether a cell that needs the `minimum` may trust the copy.
    #[inline]
    pub(super) fn reaches(self, minimum: Self) -> bool {
        self.used >= minimum.used || self.warmed >= minimum.warmed
    }
}

pub(super) struct Coverage {
    /// It rises at each tick, and at the start and end of each lease. A copy has 0 for "never".
    pub(super) epoch: u32,
    /// The epochs of the last two ticks, oldest first.
    tick_epochs: [u32; 2],
    /// For each cell that may be coming, the first epoch whose copies are from its holder, and the ticks since its last batch.
    warmings: FxHashMap<CellId, (u32, u32)>,
    /// For each held cell that may lack changes, what a copy must reach.
    minimums: FxHashMap<CellId, Epochs>,
}

impl Default for Coverage {
    fn default() -> Self {
        let (warmings, minimums) = Default::default();
        Self { epoch: 1, tick_epochs: [1; 2], warmings, minimums }
    }
}

impl Coverage {
    #[inline]
    pub(super) fn get_minimum(&self, cell: CellId) -> Epochs {
        self.minimums.get(&cell).copied().unwrap_or_default()
    }

    /// Records that the holder of `cell` is sending its readers. It omits the posts that it has sent
    /// for another cell within one tick.
    pub(super) fn record_warming(&mut self, cell: CellId) {
        self.warmings.entry(cell).or_insert((self.tick_epochs[0], 0)).1 = 0;
    }

    pub(super) fn start_lease(&mut self, cell: CellId, may_lack_changes: bool) {
        self.epoch += 1;
        let warmed = self.warmings.remove(&cell).map_or(self.epoch, |(epoch, _)| epoch);
        if may_lack_changes {
            self.minimums.insert(cell, Epochs { used: self.epoch, warmed });
        }
    }

    pub(super) fn end_lease(&mut self, cell: CellId) {
        self.epoch += 1;
        self.warmings.insert(cell, (self.epoch, 0));
        self.minimums.remove(&cell);
    }

    pub(super) fn advance_clock(&mut self) {
        self.epoch += 1;
        self.tick_epochs = [self.tick_epochs[1], self.epoch];
        self.warmings.retain(|_, (_, idle_ticks)| {
            *idle_ticks += 1;
            *idle_ticks <= WARMING_TIMEOUT_TICKS
        });
    }
}
