//! [`LinkProbes`]: keeps a lease from a satellite whose link cannot carry a holder's traffic.
//!
//! A follower only receives the log, so being caught up says nothing about what it can send. The
//! holder therefore has the next owner send a burst at a multiple of the holder's own rate. If that
//! is late twice, while another voter's burst is in time, the cause is neither the holder nor a
//! resource that all share. The next owner is told so, and accepts no replicas while that is repeated.
//! A burst is late only against a pong that leaves just ahead of it: a stalled thread or host delays
//! both, and only a slow link separates them. A large burst takes several turns, so a worker that
//! lacks CPU time still neither makes nor accepts a report.
//! A satellite that already sends more than the timely burst's rate ignores it too: no link was shown
//! to carry its cells, and its own traffic is what the late burst waited for.
//!
//! A holder whose frames queue although it has CPU time asks a follower for a similar check.

use std::cell::Cell;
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
/// How long a burst may take beyond its round trip, or after its pong.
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
    answer_received: Event,
    link_congested: Event,
    /// The size of the bursts for the last reported congestion.
    own_burst_bytes: Cell<usize>,
}

impl LinkProbes {
    pub(crate) fn new(
        worker: Rc<Worker>,
        groups: Rc<Groups>,
        scheduler: Rc<Scheduler>,
        sender: Rc<CallSender>,
    ) -> Self {
        let (answer_received, link_congested, own_burst_bytes) = Default::default();
        Self { worker, groups, scheduler, sender, answer_received, link_congested, own_burst_bytes }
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
    /// `sent_bytes` is what it has lately sent in a [`BURST_TIMEOUT`]. A later sample would show
    /// nothing, because admission pauses during a congestion.
    pub(crate) fn report_congestion(&self, sent_bytes: usize) {
        let size_bytes = (HEADROOM_FACTOR * sent_bytes as f64) as usize;
        // A burst at the limit would not prove that the reference has the faster link.
        if (MIN_BURST_BYTES..MAX_BURST_BYTES).contains(&size_bytes)
            && !self.is_worker_late()
            && self.reserve_check(self.worker.address.satellite)
        {
            self.own_burst_bytes.set(size_bytes);
            self.link_congested.notify(1);
        }
    }

    /// Has a follower of the held `group` check each reported congestion, until it is cancelled.
    pub(crate) async fn request_own_checks(&self, group: GroupId) {
        loop {
            self.link_congested.listen().await;
            if let Some(follower) = self.find_follower(group, self.worker.address.satellite)
                && let Some(reference) = self.find_follower(group, follower)
            {
                let check = LinkCheck { reference, size_bytes: self.own_burst_bytes.get() };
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
        self.answer_received.notify(usize::MAX);
    }

    pub(crate) fn handle_pong(&self, from: SatelliteId, sent_at: MonotonicTime) {
        self.sender.borrow_health().record_pong(from, sent_at);
        self.answer_received.notify(usize::MAX);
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
    /// goes under overload, so their bursts are simultaneous.
    pub(crate) async fn check_holder(&self, holder: SatelliteId, check: LinkCheck) {
        for _ in 0..2 {
            let is_late = self.is_burst_late(holder, check.size_bytes);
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

    /// Returns whether the burst of `satellite` arrives over [`BURST_TIMEOUT`] after its pong. A long
    /// queue holds up the pong too, and shows in the frames that keep arriving ahead of it. A satellite
    /// that sends nothing at all has failed or is paused, which the engine detects.
    async fn is_burst_late(&self, satellite: SatelliteId, size_bytes: usize) -> bool {
        let sent_at = self.worker.get_time().monotonic;
        self.send_message(satellite, &PeerMessage::Ping(self.worker.address, sent_at));
        self.send_message(satellite, &PeerMessage::LinkProbe(sent_at, size_bytes));
        let overdue_at = sent_at + 2 * ATTEMPT_MARGIN;
        loop {
            let now = self.worker.get_time().monotonic;
            if self.sender.borrow_health().has_pong_since(satellite, sent_at)
                || !self.sender.borrow_health().is_silent(now, satellite, now - overdue_at)
            {
                return !self.wait_for_burst(satellite, sent_at, now + BURST_TIMEOUT).await;
            }
            if now >= sent_at + CHECK_LEAD {
                return false;
            }
            self.worker.timers.run_until(now + BURST_TIMEOUT, self.answer_received.listen()).await;
        }
    }

    async fn is_burst_timely(&self, satellite: SatelliteId, size_bytes: usize) -> bool {
        let Worker { address, schedule, .. } = &*self.worker;
        let sent_at = self.worker.get_time().monotonic;
        let round_trip = 2 * schedule.estimate_delay(address.satellite, satellite);
        self.send_message(satellite, &PeerMessage::LinkProbe(sent_at, size_bytes));
        self.wait_for_burst(satellite, sent_at, sent_at + round_trip + BURST_TIMEOUT).await
    }

    /// Returns whether `satellite` answers the probe from `sent_at` by `deadline`.
    async fn wait_for_burst(
        &self,
        satellite: SatelliteId,
        sent_at: MonotonicTime,
        deadline: MonotonicTime,
    ) -> bool {
        let burst = Box::pin(async {
            while !self.sender.borrow_health().has_link_burst_since(satellite, sent_at) {
                self.answer_received.listen().await;
            }
        });
        self.worker.timers.run_until(deadline, burst).await.is_some()
    }

    /// A burst has the lowest priority, so it measures the spare capacity and delays no other frame.
    fn send_message(&self, to: SatelliteId, message: &PeerMessage) {
        let is_burst = matches!(message, PeerMessage::LinkBurst(..));
        let priority = if is_burst { Priority::Bulk } else { Priority::Control };
        self.worker.send_message(self.worker.get_peer_address(to), priority, message);
    }
}
