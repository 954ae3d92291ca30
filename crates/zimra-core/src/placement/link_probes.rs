//! [`LinkProbes`]: keeps a lease from a satellite whose link cannot carry a holder's traffic.
//!
//! A follower only receives the log, so being caught up says nothing about what it can send. The
//! holder therefore has the next owner send a burst at a multiple of the holder's own rate. If that
//! is late twice, while another voter's burst is in time, the cause is neither the holder nor a
//! resource that all share. The next owner is told so, and accepts no replicas while that is repeated.
//! Late turns delay a burst too, so a worker that has them neither makes nor accepts a report.
//! A satellite that already sends more than the timely burst's rate ignores it too: no link was shown
//! to carry its cells, and its own traffic is what the late burst waited for.
//!
//! A holder whose frames queue although it has CPU time asks a follower for a similar check.

use std::rc::Rc;
use std::time::Duration;

use event_listener::Event;
use futures::future::join;
use zimra_protocol::timing::HEARTBEAT_INTERVAL;
use zimra_protocol::{CellId, GroupId, MonotonicTime, Priority, SatelliteId};

use crate::groups::Groups;
use crate::ingress::scheduler::Scheduler;
use crate::rpc::caller::CallSender;
use crate::rpc::calls::ATTEMPT_MARGIN;
use crate::rpc::wire::{LinkCheck, PeerMessage};
use crate::worker::Worker;

/// Covers a check, and the heartbeat that returns its result, before the handoff.
const CHECK_LEAD: Duration = Duration::from_secs(2);
/// The least time between a worker's checks of one satellite.
const CHECK_INTERVAL: Duration = Duration::from_secs(3);
/// How long a report of a slow link is valid. It outlasts one check that is lost or cancelled.
pub(crate) const SLOW_LINK_DURATION: Duration = CHECK_INTERVAL.saturating_mul(3);
/// The time for which the holder measures its own rate.
pub(super) const SAMPLE_DURATION: Duration = Duration::from_millis(400);
/// How long a burst may take beyond its round trip.
pub(crate) const BURST_TIMEOUT: Duration = HEARTBEAT_INTERVAL;
/// The multiple of the holder's rate that a link must have, for checkpoints and rising load.
const HEADROOM_FACTOR: f64 = 2.0;
/// A holder that would ask for less has too little traffic to need a check.
const MIN_BURST_BYTES: usize = 8 * 1024;
const MAX_BURST_BYTES: usize = 1024 * 1024;

pub(crate) struct LinkProbes {
    worker: Rc<Worker>,
    groups: Rc<Groups>,
    scheduler: Rc<Scheduler>,
    sender: Rc<CallSender>,
    burst_received: Event,
    link_congested: Event,
}

impl LinkProbes {
    pub(crate) fn new(
        worker: Rc<Worker>,
        groups: Rc<Groups>,
        scheduler: Rc<Scheduler>,
        sender: Rc<CallSender>,
    ) -> Self {
        let (burst_received, link_congested) = Default::default();
        Self { worker, groups, scheduler, sender, burst_received, link_congested }
    }

    /// Checks each other satellite that is due to own the held `cell`. It runs until it is cancelled.
    pub(crate) async fn check_owners(&self, group: GroupId, cell: CellId) {
        loop {
            let now = self.worker.get_time();
            let tenure = self.worker.schedule.get_tenure(cell, now.wall + CHECK_LEAD);
            let mut delay = tenure.end - CHECK_LEAD - now.wall;
            if tenure.owner != self.worker.address.satellite {
                delay = delay.min(CHECK_INTERVAL);
                if self.reserve_check(tenure.owner)
                    && let Some(check) = self.prepare_check(group, tenure.owner).await
                {
                    self.check_successor(tenure.owner, check).await;
                }
            }
            self.worker.timers.sleep_until(now.monotonic + delay.max(SAMPLE_DURATION)).await;
        }
    }

    /// Makes one held cell request a check of this satellite's link, unless one was requested lately.
    pub(crate) fn report_congestion(&self) {
        if !self.is_worker_late() && self.reserve_check(self.worker.address.satellite) {
            self.link_congested.notify(1);
        }
    }

    /// Has a follower of the held `group` check each reported congestion, until it is cancelled.
    pub(crate) async fn request_own_checks(&self, group: GroupId) {
        loop {
            self.link_congested.listen().await;
            if let Some(follower) = self.find_follower(group, self.worker.address.satellite)
                && let Some(check) = self.prepare_check(group, follower).await
                // A burst at the limit would not prove that the reference has the faster link.
                && check.size_bytes < MAX_BURST_BYTES
            {
                self.send_message(follower, &PeerMessage::CheckLink(check));
            }
        }
    }

    pub(crate) fn answer_probe(
        &self,
        from: SatelliteId,
        sent_at: MonotonicTime,
        size_bytes: usize,
    ) {
        let padding = vec![0; size_bytes.min(MAX_BURST_BYTES)];
        self.send_message(from, &PeerMessage::LinkBurst(sent_at, &padding));
        // Only a timer shows how late turns are, and a follower has few.
        let worker = self.worker.clone();
        self.worker.spawn_task(Box::pin(async move {
            for _ in 0..2 {
                worker.timers.sleep_until(worker.get_time().monotonic).await;
            }
        }));
    }

    pub(crate) fn handle_burst(&self, from: SatelliteId, sent_at: MonotonicTime) {
        self.sender.borrow_health().record_link_burst(from, sent_at);
        self.burst_received.notify(usize::MAX);
    }

    pub(crate) fn is_worker_late(&self) -> bool {
        self.scheduler.admission.borrow().can_lag_explain(BURST_TIMEOUT)
    }

    fn reserve_check(&self, satellite: SatelliteId) -> bool {
        let now = self.worker.get_time().monotonic;
        self.sender.borrow_health().reserve_link_check(now, satellite, now + CHECK_INTERVAL)
    }

    fn find_follower(&self, group: GroupId, excluded: SatelliteId) -> Option<SatelliteId> {
        let is_other = |voter: &_| ![excluded, self.worker.address.satellite].contains(voter);
        self.groups.get_status(group)?.voters.into_iter().find(is_other)
    }

    /// Returns the check of the link between this satellite and `peer`, if its traffic needs one.
    async fn prepare_check(&self, group: GroupId, peer: SatelliteId) -> Option<LinkCheck> {
        let size_bytes = self.measure_burst_bytes().await;
        let reference = self.find_follower(group, peer)?;
        (size_bytes >= MIN_BURST_BYTES && !self.is_worker_late())
            .then_some(LinkCheck { reference, size_bytes })
    }

    /// Tells `satellite` if its link is slow.
    async fn check_successor(&self, satellite: SatelliteId, check: LinkCheck) {
        if self.is_burst_late(satellite, check.size_bytes).await
            && self.is_burst_timely(check.reference, check.size_bytes).await
            && self.is_burst_late(satellite, check.size_bytes).await
        {
            self.report_slow_link(satellite, check);
        }
    }

    /// Tells the congested `holder` if the cause is its own link. A queue that both share comes and
    /// goes under overload, so their bursts are simultaneous, and the holder's is the smaller one.
    pub(crate) async fn check_holder(&self, holder: SatelliteId, check: LinkCheck) {
        for _ in 0..2 {
            let is_late = self.is_burst_late(holder, check.size_bytes / 2);
            let is_timely = self.is_burst_timely(check.reference, check.size_bytes);
            if join(is_late, is_timely).await != (true, true) {
                return;
            }
        }
        self.report_slow_link(holder, check);
    }

    fn report_slow_link(&self, satellite: SatelliteId, check: LinkCheck) {
        if !self.is_worker_late() {
            self.send_message(satellite, &PeerMessage::SlowLink(check.size_bytes));
        }
    }

    /// All workers share the link, and each is assumed to send as much as this one.
    async fn measure_burst_bytes(&self) -> usize {
        let get_sent_bytes = || self.worker.outgoing.borrow().sent_bytes;
        let (start, initial_bytes) = (self.worker.get_time().monotonic, get_sent_bytes());
        self.worker.timers.sleep_until(start + SAMPLE_DURATION).await;
        let share = BURST_TIMEOUT.div_duration_f64(self.worker.get_time().monotonic - start);
        let factor = HEADROOM_FACTOR * f64::from(self.worker.cluster.worker_count) * share;
        (((get_sent_bytes() - initial_bytes) as f64 * factor) as usize).min(MAX_BURST_BYTES)
    }

    /// A satellite that sends nothing at all has failed or is paused, which the engine detects.
    /// The burst itself may silence a slow link, so that takes a whole `CHECK_LEAD` to tell.
    async fn is_burst_late(&self, satellite: SatelliteId, size_bytes: usize) -> bool {
        let start = self.worker.get_time().monotonic;
        if self.is_burst_timely(satellite, size_bytes).await {
            return false;
        }
        let mut check_at = start + 2 * ATTEMPT_MARGIN;
        while check_at < start + CHECK_LEAD {
            self.worker.timers.sleep_until(check_at).await;
            let now = self.worker.get_time().monotonic;
            if !self.sender.borrow_health().is_silent(now, satellite, now - start) {
                return true;
            }
            check_at = now + BURST_TIMEOUT;
        }
        false
    }

    async fn is_burst_timely(&self, satellite: SatelliteId, size_bytes: usize) -> bool {
        let Worker { address, schedule, timers, .. } = &*self.worker;
        let sent_at = self.worker.get_time().monotonic;
        let round_trip = 2 * schedule.estimate_delay(address.satellite, satellite);
        self.send_message(satellite, &PeerMessage::LinkProbe(sent_at, size_bytes));
        let burst = Box::pin(async {
            while !self.sender.borrow_health().has_link_burst_since(satellite, sent_at) {
                self.burst_received.listen().await;
            }
        });
        timers.run_until(sent_at + round_trip + BURST_TIMEOUT, burst).await.is_some()
    }

    /// A burst has the lowest priority, so it measures the spare capacity and delays no other frame.
    fn send_message(&self, to: SatelliteId, message: &PeerMessage) {
        let is_burst = matches!(message, PeerMessage::LinkBurst(..));
        let priority = if is_burst { Priority::Bulk } else { Priority::Control };
        self.worker.send_message(self.worker.get_peer_address(to), priority, message);
    }
}
