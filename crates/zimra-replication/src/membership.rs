//! Voters and quorums.
//!
//! A voter is a satellite together with the id of one instantiation of a replica on it. A replica
//! never reads its id from disk, so a restarted or recreated one is a different member, whatever its
//! disk holds. To Raft, a restart is therefore a permanent crash, and a voter never forgets a vote,
//! a grant or an entry.

use serde::{Deserialize, Serialize};
use smallvec::{SmallVec, smallvec};
use zimra_protocol::SatelliteId;

/// Identifies one instantiation of a replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ReplicaId {
    pub(crate) nonce: u64,
    /// A lower bound of the commit index of the replica's first state. It reveals a later rollback.
    pub(crate) first_index: u64,
}

impl ReplicaId {
    /// The id of a voter that never existed, which reserves its satellite's position.
    pub(crate) const PLACEHOLDER: Self = Self { nonce: 0, first_index: 0 };
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Member {
    pub(crate) satellite: SatelliteId,
    pub(crate) replica: ReplicaId,
}

/// Voters on distinct satellites.
pub(crate) type Voters = SmallVec<[Member; 3]>;

pub(crate) type Satellites = SmallVec<[SatelliteId; 6]>;

/// A Raft configuration.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Membership {
    pub(crate) voters: Voters,
    /// The previous voters while the configuration is joint; otherwise empty.
    pub(crate) outgoing: Voters,
}

impl Membership {
    pub(crate) fn from_voters(voters: Voters) -> Self {
        Self { voters, outgoing: Voters::new() }
    }

    pub(crate) fn from_single_voter(voter: Member) -> Self {
        Self::from_voters(smallvec![voter])
    }

    pub(crate) fn is_joint(&self) -> bool {
        !self.outgoing.is_empty()
    }

    pub(crate) fn has_single_voter(&self) -> bool {
        self.voters.len() == 1
    }

    /// Iterates over both sets. A member of both appears twice.
    pub(crate) fn iter(&self) -> impl Iterator<Item = Member> {
        self.voters.iter().chain(&self.outgoing).copied()
    }

    pub(crate) fn contains(&self, member: Member) -> bool {
        self.iter().any(|voter| voter == member)
    }

    pub(crate) fn find_voter(&self, satellite: SatelliteId) -> Option<Member> {
        self.iter().find(|voter| voter.satellite == satellite)
    }

    pub(crate) fn contains_satellite(&self, satellite: SatelliteId) -> bool {
        self.find_voter(satellite).is_some()
    }

    /// Returns the distinct satellites of both sets, in ascending order.
    pub(crate) fn list_satellites(&self) -> Satellites {
        let mut satellites: Satellites = self.iter().map(|voter| voter.satellite).collect();
        satellites.sort_unstable();
        satellites.dedup();
        satellites
    }

    /// Returns whether `predicate` holds for a majority of each set.
    pub(crate) fn has_quorum(&self, predicate: impl Fn(Member) -> bool) -> bool {
        let has_majority = |voters: &Voters| {
            voters.iter().filter(|&&voter| predicate(voter)).nth(voters.len() / 2).is_some()
        };
        has_majority(&self.voters) && (!self.is_joint() || has_majority(&self.outgoing))
    }

    /// Returns the highest index that a majority of each set has reached.
    pub(crate) fn compute_quorum_index(&self, get_index: impl Fn(Member) -> u64) -> u64 {
        let compute_median = |voters: &Voters| {
            let mut indexes: SmallVec<[u64; 3]> = voters.iter().copied().map(&get_index).collect();
            indexes.sort_unstable();
            indexes.iter().rev().nth(voters.len() / 2).copied()
        };
        let index = compute_median(&self.voters).unwrap_or(0);
        compute_median(&self.outgoing).map_or(index, |outgoing_index| outgoing_index.min(index))
    }
}
