//! Builds the replicas of cells and directory shards offline, with the commands that a running
//! cluster would commit. Satellites start from them by an ordinary recovery election.

use zimra_orbit::Schedule;
use zimra_protocol::{CellId, GroupId, LogRecord, SatelliteId, StateMachine, Timestamp};
use zimra_replication::encode_replica_image;
use zimra_social::{CellState, Rules, SetRules};

use crate::directory::{DirectoryEntry, DirectoryKey, DirectoryState};

/// The stored replica of one group.
pub struct ReplicaImage {
    /// The satellites that need it.
    pub voters: [SatelliteId; 3],
    /// What each of them has in its write-ahead log, encoded lazily.
    pub records: Box<dyn Iterator<Item = LogRecord>>,
}

impl ReplicaImage {
    /// Returns the state of a new `cell` at the start of its first lease.
    pub fn create_cell_state(cell: CellId) -> CellState {
        let mut state = CellState::from_cell(cell);
        state.execute_command(SetRules(Rules::CURRENT).into());
        state
    }

    /// Returns the satellites that replicate `cell` at `time`.
    pub fn select_voters(schedule: &Schedule, cell: CellId, time: Timestamp) -> [SatelliteId; 3] {
        schedule.select_voters(cell, time, |_| true)
    }

    /// Encodes `state` as the creation attempt `attempt` of its cell.
    pub fn from_cell(state: &CellState, attempt: u32, voters: [SatelliteId; 3]) -> Self {
        let group = GroupId::Cell { cell: state.cell, attempt };
        Self {
            voters,
            records: Box::new(encode_replica_image(group, voters, state.take_checkpoint())),
        }
    }

    /// Encodes all `shard_count` shards of a directory in which `attempt` has claimed each of `cells`.
    pub fn build_directory(
        schedule: &Schedule,
        shard_count: u16,
        cells: &[CellId],
        attempt: u32,
    ) -> Vec<Self> {
        let mut states = Vec::from_iter((0..shard_count).map(|_| DirectoryState::default()));
        for key in cells.iter().copied().map(DirectoryKey::Cell) {
            let claim = DirectoryState::encode_claim(&key, DirectoryEntry::Attempt(attempt));
            states[usize::from(key.select_shard(shard_count))].apply_claim(&claim);
        }
        let encode_shard = |(shard, state): (u16, DirectoryState)| {
            let (group, voters) =
                (GroupId::Directory(shard), schedule.get_directory_satellites(shard));
            let records = Box::new(encode_replica_image(group, voters, state.take_checkpoint()));
            Self { voters, records }
        };
        (0..).zip(states).map(encode_shard).collect()
    }
}
