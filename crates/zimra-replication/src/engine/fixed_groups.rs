//! The engine's interface for fixed groups: `replica/fixed_group.rs`.

use zimra_protocol::{GroupId, MonotonicTime, SatelliteId, StateMachine};

use super::Engine;
use crate::replica::Replica;
use crate::tombstones::{History, Tombstone};

impl<M: StateMachine> Engine<M> {
    /// Declares a group whose first election needs all of `founders`. Every satellite calls this at
    /// every start, before it handles a message.
    pub fn ensure_fixed_group(
        &mut self,
        now: MonotonicTime,
        group: GroupId,
        founders: [SatelliteId; 3],
    ) {
        self.set_time(now);
        self.context.founders.insert(group, founders);
        if founders.contains(&self.context.satellite)
            && self.context.tombstones.get(group).is_none()
        {
            self.ensure_fixed_replica(now, group);
        }
    }

    /// Creates an empty replica of a fixed group that has none here. If the group has existed, only
    /// [`Self::force_recovery`] can make it the holder.
    pub fn ensure_fixed_replica(&mut self, now: MonotonicTime, group: GroupId) {
        self.set_time(now);
        if let Some(&founders) = self.context.founders.get(&group)
            && !self.replicas.contains_key(&group)
        {
            let term = self.context.tombstones.get(group).map_or(0, |tombstone| tombstone.term);
            let replica = Replica::create_initial(&mut self.context, group, founders, term);
            self.insert_replica(group, replica);
        }
    }

    /// Makes those of `satellites` that have no part in a held group remove any replica, and store
    /// the voters for [`Self::get_known_voters`]. The messages may be lost, so the caller repeats this.
    pub fn announce_voters(&mut self, group: GroupId, satellites: &[SatelliteId]) {
        if let Some(replica) = self.replicas.get(&group) {
            replica.announce_voters(&mut self.context, satellites);
        }
    }

    /// Stores an announced `history` in place of `tombstone`, if it has a later term or other voters.
    pub(super) fn record_voters(&mut self, group: GroupId, tombstone: Tombstone, history: History) {
        let History::Committed { position, satellites } = &history else { return };
        let is_known = matches!(&tombstone.history, History::Committed { position: known, satellites: voters }
            if known >= position || (known.term == position.term && voters == satellites));
        if !is_known && tombstone.history != History::Dissolved {
            let (term, created_at) = (tombstone.term.max(position.term), self.context.now);
            let tombstone = Tombstone { term, history, holder: None, created_at, ..tombstone };
            self.context.write_tombstone(group, tombstone);
        }
    }
}
