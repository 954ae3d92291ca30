//! What a satellite remembers of the replicas that it has removed.
//!
//! Ordinary elections need no tombstones, since a removed member never votes again. A recovery
//! election does: it tolerates one satellite that has lost its data, and without a tombstone a
//! retired satellite would look like that one, leaving no tolerance for a real bad disk. Tombstones
//! also direct a replica that missed its own retirement toward newer memberships.

use std::time::Duration;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use zimra_protocol::{GroupId, LogOperation, MonotonicTime, SatelliteId};

use crate::LeaseHint;
use crate::disk::Disk;
use crate::log::{Position, Term};
use crate::membership::Satellites;
use crate::record::Record;

/// After this time the holder that retired a replica has most likely retired too.
const HINT_LIFETIME: Duration = Duration::from_secs(300);

/// What a satellite knows to be committed in a group.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum History {
    /// The satellite never had a replica, or has lost it.
    #[default]
    Unknown,
    /// `position` is committed, and the voters at that position are on `satellites`.
    Committed { position: Position, satellites: Satellites },
    /// The group is a creation attempt that lost. None of its replicas is needed.
    Dissolved,
}

impl History {
    pub(crate) fn get_position(&self) -> Position {
        match self {
            Self::Committed { position, .. } => *position,
            Self::Unknown | Self::Dissolved => Position::default(),
        }
    }

    pub(crate) fn list_satellites(&self) -> impl Iterator<Item = SatelliteId> {
        let satellites = match self {
            Self::Committed { satellites, .. } => satellites.as_slice(),
            Self::Unknown | Self::Dissolved => &[],
        };
        satellites.iter().copied()
    }

    /// Returns whether a log that ends at `last` can contain everything known to be committed.
    pub(crate) fn is_covered_by(&self, last: Position) -> bool {
        *self != Self::Dissolved && last >= self.get_position()
    }
}

#[derive(Clone, Default)]
pub(crate) struct Tombstone {
    pub(crate) term: Term,
    /// The highest term in which this satellite may have voted before its restart. It is not
    /// written to disk.
    pub(crate) skipped_term: Term,
    pub(crate) history: History,
    /// The holder of `term`. It is not written to disk.
    pub(crate) holder: Option<SatelliteId>,
    pub(crate) created_at: MonotonicTime,
}

/// The tombstones of groups without a local replica.
pub(crate) struct Tombstones {
    by_group: FxHashMap<GroupId, Tombstone>,
    max_count: usize,
}

impl Tombstones {
    pub(crate) fn new(max_count: usize) -> Self {
        Self { by_group: FxHashMap::default(), max_count }
    }

    pub(crate) fn get(&self, group: GroupId) -> Option<&Tombstone> {
        self.by_group.get(&group)
    }

    pub(crate) fn list_terms(&self) -> impl Iterator<Item = (GroupId, Term)> {
        self.by_group.iter().map(|(&group, tombstone)| (group, tombstone.term))
    }

    pub(crate) fn get_hint(&self, now: MonotonicTime, group: GroupId) -> Option<LeaseHint> {
        let Tombstone { term, holder, created_at, .. } = *self.get(group)?;
        (holder.is_some() && now - created_at < HINT_LIFETIME)
            .then_some(LeaseHint { lease_number: term, holder })
    }

    /// Removes a tombstone from memory. It stays on disk until a checkpoint replaces it.
    pub(crate) fn remove(&mut self, group: GroupId) {
        self.by_group.remove(&group);
    }

    /// Adds a tombstone that is already on disk.
    pub(crate) fn restore(&mut self, group: GroupId, tombstone: Tombstone) {
        self.by_group.insert(group, tombstone);
    }

    /// Replaces all records of `group` by `tombstone`.
    pub(crate) fn write(
        &mut self,
        disk: &mut Disk,
        now: MonotonicTime,
        group: GroupId,
        tombstone: Tombstone,
    ) {
        let record = Record::Tombstone { term: tombstone.term, history: tombstone.history.clone() };
        disk.push(now, LogOperation::Mark(group));
        disk.append(now, group, &record);
        disk.push(now, LogOperation::TruncateToMark(group));
        self.by_group.insert(group, tombstone);

        if self.by_group.len() > self.max_count
            && let Some((_, oldest)) =
                self.by_group.iter().map(|(&group, entry)| (entry.created_at, group)).min()
        {
            self.by_group.remove(&oldest);
            disk.push(now, LogOperation::Mark(oldest));
            disk.push(now, LogOperation::TruncateToMark(oldest));
        }
    }
}
