//! Identifiers of the infrastructure: satellites, workers, cells and replication groups.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::WorkerLayout;

/// The number of a cell's lease, which is the Raft term of its group.
pub type LeaseNumber = u64;

/// A lease number divided by this is the number of its group's forced recoveries.
pub const LEASES_PER_RECOVERY: LeaseNumber = 35_000_000_000_000;

/// A satellite: `plane * slots_per_plane + slot`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SatelliteId(pub u16);

impl fmt::Display for SatelliteId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// One worker thread of one satellite. Each worker runs its own node core.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct WorkerAddress {
    /// The satellite that runs the worker.
    pub satellite: SatelliteId,
    /// The worker's index, below the cluster's `worker_count`.
    pub worker: u8,
}

/// An H3 cell of resolution 5, reduced to its 22 significant bits: the base cell and five digits.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CellId(pub u32);

impl CellId {
    /// The number of significant bits.
    pub const BIT_COUNT: u32 = 22;
    const H3_SHIFT: u32 = 30;
    /// Cell mode, resolution 5, and the ten unused digits set to 7.
    const H3_CONSTANT_BITS: u64 = 0x0850_0000_3fff_ffff;

    /// Converts an H3 index of resolution 5.
    pub const fn from_h3(index: u64) -> Self {
        Self((index >> Self::H3_SHIFT) as u32 & ((1 << Self::BIT_COUNT) - 1))
    }

    /// Returns the 64-bit H3 index.
    pub const fn to_h3(self) -> u64 {
        Self::H3_CONSTANT_BITS | (self.0 as u64) << Self::H3_SHIFT
    }

    /// Returns the central cell of this cell's ancestor at the H3 `resolution`, which is at most 5.
    pub const fn get_centre_cell(self, resolution: u8) -> Self {
        let finer_digit_bits = 3 * (5 - resolution as u32);
        Self(self.0 >> finer_digit_bits << finer_digit_bits)
    }

    /// Returns the index of the worker that carries this cell, which is the same on every satellite.
    #[inline]
    pub fn select_worker(self, layout: WorkerLayout) -> u8 {
        layout.select_worker(self)
    }
}

impl fmt::Display for CellId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:x}", self.to_h3())
    }
}

impl fmt::Debug for CellId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

/// A replication group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum GroupId {
    /// One attempt to create a cell. The directory activates at most one attempt per cell.
    Cell {
        /// The cell whose state the group replicates.
        cell: CellId,
        /// A random number chosen by the creator.
        attempt: u32,
    },
    /// A directory shard, by index.
    Directory(u16),
}

impl GroupId {
    /// No cell id has this bit.
    const STANDBY_BIT: u32 = 1 << CellId::BIT_COUNT;

    /// Returns the key of a cell's standby copy in logs and frames. It is the id of no group.
    pub const fn to_standby_key(self) -> Self {
        self.replace_standby_bit(Self::STANDBY_BIT)
    }

    /// Reverses [`Self::to_standby_key`].
    pub const fn to_copied_group(self) -> Self {
        self.replace_standby_bit(0)
    }

    /// Returns whether this is a result of [`Self::to_standby_key`].
    pub const fn is_standby_key(self) -> bool {
        matches!(self, Self::Cell { cell, .. } if cell.0 & Self::STANDBY_BIT != 0)
    }

    const fn replace_standby_bit(self, bit: u32) -> Self {
        let Self::Cell { cell, attempt } = self else { return self };
        Self::Cell { cell: CellId(cell.0 & !Self::STANDBY_BIT | bit), attempt }
    }

    /// Returns the index of the worker that carries this group. Directory shards use worker 0, so
    /// that a satellite without cells runs one worker.
    pub fn select_worker(self, layout: WorkerLayout) -> u8 {
        match self.to_copied_group() {
            Self::Cell { cell, .. } => cell.select_worker(layout),
            Self::Directory(_) => 0,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cell_id_round_trips_through_h3_index() {
        let index = 0x0852_8347_3fff_ffff;
        assert_eq!(CellId::from_h3(index).to_h3(), index);
        assert_eq!(CellId::from_h3(index).to_string(), "85283473fffffff");
    }
}
