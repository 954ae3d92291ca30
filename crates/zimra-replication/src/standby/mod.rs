//! Standby copies: a group's committed log on a satellite that fails independently of its voters.
//!
//! A standby is no replica. It has no vote and gets no heartbeat, and no commit waits for it. The
//! leader ships committed entries in rare batches (`shipper.rs`), and the standby stores them without
//! applying them (`store.rs`). Only an operator turns a copy into a replica, for a forced recovery,
//! because voters that are merely cut off still commit.
//!
//! Safety argument: a copy is a checkpoint and the committed entries that follow it without a gap, so
//! it is a state that the group has had. Its position only rises. It is deleted only after another
//! standby has reported a copy that is current and at least as new.

mod content;
mod feed;
mod shipper;
mod store;

use std::time::Duration;

use serde::{Deserialize, Serialize};
use zimra_protocol::{GroupId, MonotonicTime, SatelliteId};

pub use self::content::{StandbyCheckpoint, StandbyContent};
pub(crate) use self::shipper::{Shipper, ShippingSource};
pub(crate) use self::store::StandbyStore;
use crate::log::{Entry, Position};

/// Given a group and a number of handoffs from now, returns the satellites that should then have its
/// standby copy, in order of preference.
pub type StandbySelector = Box<dyn Fn(GroupId, usize) -> Vec<SatelliteId>>;

/// Returns the failure domain of a satellite. A holder uses no standby in its own.
pub type DomainSelector = Box<dyn Fn(SatelliteId) -> u16>;

/// Where and how often the groups of an engine are copied.
pub struct StandbyPolicy {
    /// The time between two batches of a group.
    pub interval: Duration,
    /// How long a standby is silent or declines replicas before the next candidate gets a checkpoint.
    pub replacement_timeout: Duration,
    /// Lists the candidates.
    pub list_candidates: StandbySelector,
    /// Tells which of them would fail together with the holder.
    pub get_domain: DomainSelector,
}

impl StandbyPolicy {
    /// Returns the age at which a copy has missed a batch.
    fn get_stale_age(&self) -> Duration {
        self.interval * 7 / 3
    }
}

/// Its group in a frame is `GroupId::to_standby_key`, as is that of a standby's checkpoint stream.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum StandbyMessage {
    /// Committed entries. `is_complete` tells whether the last is the sender's last committed one.
    Entries {
        previous: Position,
        entries: Vec<Entry>,
        is_complete: bool,
    },
    ReceiptRequest {
        id: u64,
    },
    Receipt(Receipt),
    /// Asks whether the receiver has a current copy that reaches `position`.
    CopyQuery {
        position: Position,
        fed_at: MonotonicTime,
    },
    /// Affirms the `CopyQuery` with this `fed_at`.
    CopySuperseded {
        fed_at: MonotonicTime,
    },
}

/// What a standby has synced.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Receipt {
    /// That of the request, or `None` at the end of a checkpoint.
    id: Option<u64>,
    position: Option<Position>,
    /// The position of the checkpoint that the standby is receiving.
    installing: Option<Position>,
    is_accepting_replicas: bool,
}
