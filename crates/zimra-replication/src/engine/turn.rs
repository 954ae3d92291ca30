//! One turn of the engine: timers, dirty replicas, heartbeats and a share of checkpoint work.

use std::time::Duration;

use zimra_protocol::prefetch::process_in_batches;
use zimra_protocol::{GroupId, MonotonicTime, SatelliteId, StateMachine};

use super::Engine;
use crate::Event;
use crate::replica::Replica;

/// The interval between scans for peers that no group uses any more.
const PEER_SWEEP_INTERVAL: Duration = Duration::from_secs(2);

impl<M: StateMachine> Engine<M> {
    /// Fires the timers that are due, and turns the work since the last call into frames and a log
    /// batch. Call it once per turn of the event loop, after the inputs and before polling.
    pub fn advance(&mut self, now: MonotonicTime) {
        self.set_time(now);
        let now = self.context.now;
        self.expire_grants();
        self.probe_late_threads();
        let is_heartbeat_due = self.context.next_heartbeat_at <= now;
        let heartbeat_index = is_heartbeat_due.then(|| self.context.heartbeat_grid.get_index(now));
        if is_heartbeat_due {
            self.context.next_heartbeat_at = self.context.heartbeat_grid.get_next_heartbeat(now);
            self.context.review_all_tickets();
            self.check_health();
        }
        while let Some(&(deadline, group)) = self.timers.first()
            && deadline <= now
        {
            self.timers.pop_first();
            self.update_replica(group, |replica, _| replica.deadline = None);
        }
        let due_groups = self.context.catch_up.take_due_groups(now, heartbeat_index);
        for &group in due_groups.iter().flatten() {
            self.update_replica(group, |replica, _| replica.start_catch_up());
        }
        self.context.shipping_pacer.begin_turn();
        self.standby_store.sweep_copies(&mut self.context);
        let mut groups = std::mem::take(&mut self.dirty_groups);
        let prefetch = |engine: &Self, it: &[GroupId]| engine.prefetch_replicas(it.iter().copied());
        process_in_batches(self, &mut groups, prefetch, |engine, group| {
            engine.advance_replica(group, is_heartbeat_due);
        });
        // A replica cannot mark another as dirty, so only the allocation is restored.
        self.dirty_groups = groups;
        let context = &mut self.context;
        if let Some(index) = heartbeat_index {
            context.peers.send_periodic_heartbeats(
                &context.config,
                now,
                index,
                &mut context.outbox,
            );
        } else {
            context.peers.send_first_heartbeats(&context.config, now, &mut context.outbox);
        }
        if due_groups.is_some() {
            context.peers.send_new_notices(&context.config, now, &mut context.outbox);
        }
        if !self.are_confirmations_postponed {
            self.send_confirmation_requests();
        }
        self.send_checkpoints();
        self.write_checkpoints();
    }

    /// Returns when [`Self::advance`] is next needed, which may be in the past.
    pub fn poll_timeout(&self) -> Option<MonotonicTime> {
        let context = &self.context;
        let grant_timeout = context.lease_grants.poll_timeout();
        let deadlines = [
            (!self.dirty_groups.is_empty()).then_some(context.now),
            (!context.peers.is_empty()).then_some(context.next_heartbeat_at),
            self.timers.first().map(|&(deadline, _)| deadline),
            grant_timeout,
            self.next_confirmation_request_at,
            (!context.disk.is_idle()).then(|| context.now + context.config.get_watchdog_interval()),
            self.standby_store.get_deadline(),
            context.checkpoint_sender.get_deadline(),
            context.checkpoint_writer.get_deadline(&context.disk),
        ];
        deadlines.into_iter().flatten().min()
    }

    /// Makes the timeouts allow for `queue_delay`, even while no round trip shows it.
    pub fn set_queue_delay(&mut self, queue_delay: Duration) {
        self.context.queue_delay = queue_delay;
        self.context.peers.set_queue_delay(queue_delay.min(self.context.config.election_timeout));
    }

    /// Returns when [`Self::advance`] next sends heartbeats, whose frames a proposal can share.
    pub fn get_next_heartbeat(&self) -> MonotonicTime {
        self.context.next_heartbeat_at
    }

    fn advance_replica(&mut self, group: GroupId, is_heartbeat_due: bool) {
        let Some(replica) = self.replicas.get_mut(&group) else { return };
        replica.is_dirty = false;
        let deadline = replica.advance(&mut self.context, is_heartbeat_due);
        if replica.is_removed() {
            return self.destroy_replica(group);
        }
        if deadline != replica.deadline {
            if let Some(previous) = std::mem::replace(&mut replica.deadline, deadline) {
                self.timers.remove(&(previous, group));
            }
            self.timers.extend(deadline.map(|deadline| (deadline, group)));
        }
    }

    fn expire_grants(&mut self) {
        let context = &mut self.context;
        for leader in context.lease_grants.remove_expired(context.now) {
            let groups = self.find_groups(|replica| replica.is_following(leader));
            if !groups.is_empty() {
                self.mark_unreachable(leader.satellite);
            }
            for group in groups {
                self.update_replica(group, Replica::become_leaderless);
            }
        }
    }

    fn mark_unreachable(&mut self, satellite: SatelliteId) {
        if self.context.peers.mark_unreachable(satellite) {
            self.context.emit(Event::SuspicionChanged { satellite });
        }
        self.wake_leaders_of(satellite);
    }

    /// Checks the peers and the local disk, once per heartbeat interval.
    fn check_health(&mut self) {
        if self.context.peers.is_empty() {
            return;
        }
        for satellite in self.context.peers.list_timed_out(&self.context.config) {
            self.mark_unreachable(satellite);
        }
        self.probes.extend(self.context.peers.list_overdue(&self.context.config));
        if self.context.is_disk_stalled() {
            self.wake_replicas(Replica::is_leader);
        }
        self.context.peers.set_sync_late(self.context.is_sync_late());
        self.context.probe_idle_disk(false);

        let now = self.context.now;
        if self.context.peers.iter().any(|(_, peer)| !peer.is_reachable()) {
            // A stream continues after a transfer.
            let sources = self.replicas.iter().filter(|&(&group, replica)| {
                replica.is_leader() || self.context.checkpoint_sender.is_sending(group)
            });
            let held_bytes = sources.map(|(_, replica)| replica.estimate_state_bytes()).sum();
            self.repair.record_failure(&self.context.config, now, held_bytes);
        }
        if self.next_peer_sweep_at <= now {
            self.next_peer_sweep_at = now + PEER_SWEEP_INTERVAL;
            self.context.retired_leases.remove_expired(now);
            let used =
                self.replicas.values().flat_map(|replica| replica.list_followers()).collect();
            for satellite in self.context.peers.remove_unused(now, &used, !self.replicas.is_empty())
            {
                self.context.emit(Event::SuspicionChanged { satellite });
            }
        }
    }

    fn send_checkpoints(&mut self) {
        let context = &mut self.context;
        context.checkpoint_sender.remove_timed_out(context.now);
        let mut postponed_requests = Vec::new();
        while let Some((group, to)) = context.checkpoint_sender.pop_request() {
            match self.replicas.get_mut(&group) {
                Some(replica) if replica.is_unconfirmed_leader(context) => {
                    postponed_requests.push((group, to));
                }
                Some(replica) => replica.start_stream(context, to),
                None => {}
            }
        }
        for (group, to) in postponed_requests {
            context.checkpoint_sender.enqueue(group, to);
        }
        let repair_slowdown = self.repair.get_slowdown(context.now);
        context.checkpoint_sender.send_parts(
            context.now,
            context.peers.compute_staging_slowdown(&context.config).max(repair_slowdown),
            &mut context.outbox,
            |group, satellite| {
                self.replicas.get(&group).and_then(|replica| replica.is_planned_learner(satellite))
            },
        );
    }

    fn write_checkpoints(&mut self) {
        let context = &mut self.context;
        if !context.checkpoint_writer.begin_turn(&context.disk) {
            return;
        }
        while let Some(group) = context.checkpoint_writer.get_next_group(context.now) {
            let chunk = match self.replicas.get_mut(&group) {
                Some(replica) => replica.write_next_chunk(context),
                None => self.standby_store.write_next_chunk(context, group),
            };
            context.checkpoint_writer.record_step(context.now, &context.disk, chunk);
        }
    }
}
