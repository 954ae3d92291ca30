//! [`Transfers`]: the requests that have timed out while they or their responses were crossing the link.
//!
//! Such a transfer continues for [`JOIN_TIMEOUT`]. An identical request meanwhile gets an id with the
//! same key, so the link carries only the bytes that are still missing or have changed. The satellite
//! executes it like any repeat. Every other request stops using the link when it ends.

use std::collections::VecDeque;
use std::time::Duration;

use rustc_hash::FxHashMap;
use zimra_protocol::api::{FrameId, Request, TrafficClass};
use zimra_protocol::hash::hash_value;
use zimra_protocol::{MonotonicTime, SatelliteId};
use zimra_transport::TransferState;

use super::pool::Work;
use super::{Context, NEVER, Network};

/// Exceeds a retry delay and an application's backoff.
pub(super) const JOIN_TIMEOUT: Duration = Duration::from_secs(10);
/// A small frame and its answer cross a full link within this time.
pub(super) const MAX_LINK_DELAY: Duration = Duration::from_millis(1200);

type RequestHash = [u8; 16];

struct Transfer {
    hash: RequestHash,
    /// `NEVER` while a repeat is pending.
    expires_at: MonotonicTime,
}

#[derive(Default)]
pub(super) struct Transfers {
    by_key: FxHashMap<u64, Transfer>,
    /// The id of the next repeat of each transfer that has no pending one.
    repeat_ids: FxHashMap<RequestHash, FrameId>,
    /// Oldest first. An entry is obsolete unless it has its transfer's `expires_at`.
    expiries: VecDeque<(MonotonicTime, FrameId)>,
}

impl<N: Network> Context<N> {
    /// Returns the id with which `request` joins a transfer, or else a new one.
    pub(super) fn allocate_request_id(&mut self, request: &Request) -> u64 {
        let Transfers { by_key, repeat_ids, .. } = &mut self.transfers;
        if !repeat_ids.is_empty()
            && let Some(id) = repeat_ids.remove(&hash_value(request))
            && let Some(transfer) = by_key.get_mut(&id.get_key())
        {
            transfer.expires_at = NEVER;
            return id.0;
        }
        self.allocate_frame_id(TrafficClass::from_operation(&request.operation), request.token)
    }

    /// Lets the transfer of `request`, which has timed out, continue.
    pub(super) fn keep_transfer(&mut self, id: FrameId, request: &Request) {
        let (hash, expires_at) = (hash_value(request), self.now.monotonic + JOIN_TIMEOUT);
        let Transfers { by_key, repeat_ids, expiries } = &mut self.transfers;
        let Some(repeat_id) = id.create_repeat().filter(|_| !repeat_ids.contains_key(&hash)) else {
            return self.end_transfer(id, true);
        };
        repeat_ids.insert(hash, repeat_id);
        by_key.insert(id.get_key(), Transfer { hash, expires_at });
        expiries.push_back((expires_at, id));
    }

    /// Stops the transfer of a request that has ended. After a part of a file, it reports the windows for the next.
    pub(super) fn end_transfer(&mut self, id: FrameId, is_unanswered: bool) {
        if id.get_class() == TrafficClass::File {
            let windows = self.pool.read_network().get_windows(self.router.get_primary());
            self.status.lock().windows = windows;
        }
        self.transfers.by_key.remove(&id.get_key());
        self.pool.get_network().release_transfer(id, is_unanswered);
    }

    /// Handles input with an `id` that no pending request or subscription has.
    pub(super) fn handle_unexpected_input(&mut self, id: FrameId) {
        if !self.transfers.by_key.contains_key(&id.get_key()) {
            self.end_transfer(id, false);
        }
    }

    /// Stops the transfers that no repeat has joined. Returns when to do that again.
    pub(super) fn expire_transfers(&mut self) -> MonotonicTime {
        let now = self.now.monotonic;
        while let Some((time, id)) = self.transfers.expiries.pop_front_if(|(time, _)| *time <= now)
        {
            let Transfers { by_key, repeat_ids, .. } = &mut self.transfers;
            if let Some(transfer) = by_key.get(&id.get_key()).filter(|it| it.expires_at == time) {
                repeat_ids.remove(&transfer.hash);
                self.end_transfer(id, true);
            }
        }
        self.transfers.expiries.front().map_or(NEVER, |&(time, _)| time)
    }

    /// Returns whether the full link explains why `satellite` has not answered the attempt of `id` that was
    /// sent at `sent_at`. A copy to another satellite would then only share that link.
    pub(super) fn is_waiting_for_link(
        &self,
        satellite: SatelliteId,
        id: FrameId,
        sent_at: MonotonicTime,
    ) -> bool {
        let (network, now) = (self.pool.read_network(), self.now.monotonic);
        network.is_link_busy(satellite)
            && (id.get_class() == TrafficClass::File
                || network.get_transfer_state(satellite, id) != TransferState::Absent
                || self.pool.get_idle_time(satellite, Work::Requests, now).min(now - sent_at)
                    < MAX_LINK_DELAY)
    }
}
