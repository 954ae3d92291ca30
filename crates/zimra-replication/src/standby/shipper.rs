//! [`Shipper`]: chooses the standbys of a led group, and the times of their batches.
//!
//! The choice is volatile. Every leader tries the same candidates in the same order, so it finds the
//! copy that its predecessor fed. A copy is fed until the one that replaces it is current.

use std::time::Duration;

use zimra_protocol::hash::hash_integer;
use zimra_protocol::{GroupId, MonotonicTime, SatelliteId, StateMachine};

use super::feed::{CopyState, Feed, FeedRole};
use super::{Receipt, StandbyPolicy};
use crate::Event;
use crate::context::Context;
use crate::log::{Log, Position};
use crate::membership::{Member, ReplicaId};
use crate::message::CheckpointHeader;

/// The size at which committed entries stop waiting for the end of the interval.
const FULL_BATCH_BYTES: u64 = 256 << 10;
/// An awaited batch also goes to the successors of this many candidates that have yet to answer.
const MAX_SKIPPED_CANDIDATES: usize = 3;

/// The leader's state, as far as shipping needs it.
pub(crate) struct ShippingSource<'a, M> {
    pub(crate) group: GroupId,
    pub(crate) log: &'a Log,
    pub(crate) commit: Position,
    pub(crate) state: &'a M,
}

impl<M> ShippingSource<'_, M> {
    fn has_full_batch(&self, index: u64) -> bool {
        index < self.commit.index
            && self.log.count_bytes_after(index) - self.log.count_bytes_after(self.commit.index)
                >= FULL_BATCH_BYTES
    }
}

pub(crate) struct Shipper {
    /// The log keeps the entries after this index.
    pub(crate) retained_index: u64,
    /// The lowest index after which a feed could send entries now.
    ready_index: u64,
    /// Entries up to this index do not wait for the end of the interval, because a reply waits for them.
    awaited_index: u64,
    /// Until then, only a full batch needs any work.
    deadline: MonotonicTime,
    next_batch_at: Option<MonotonicTime>,
    started_at: MonotonicTime,
    /// The candidates for the present tenure, and for the next.
    candidates: [Vec<SatelliteId>; 2],
    feeds: Vec<Feed>,
}

impl Shipper {
    pub(crate) fn new(now: MonotonicTime) -> Self {
        Self {
            retained_index: u64::MAX,
            ready_index: u64::MAX,
            awaited_index: 0,
            deadline: now,
            next_batch_at: None,
            started_at: now,
            candidates: Default::default(),
            feeds: Vec::new(),
        }
    }

    /// Returns the age of the oldest commit that no standby is known to have, within this lease.
    pub(crate) fn measure_lag(&self, now: MonotonicTime) -> Duration {
        now - self.feeds.iter().filter_map(|it| it.confirmed_at).fold(self.started_at, Ord::max)
    }

    /// Makes the entries up to `index` due. Returns whether they wait for a standby that may still sync them.
    pub(crate) fn request_sync(&mut self, now: MonotonicTime, index: u64) -> bool {
        if index > self.awaited_index {
            (self.awaited_index, self.deadline) = (index, now);
        }
        let mut feeds = self.feeds.iter().filter(|it| self.candidates[0].contains(&it.satellite));
        self.next_batch_at.is_none()
            || !feeds
                .clone()
                .any(|it| matches!(it.state, CopyState::Following(end) if end >= index))
                && feeds.any(|it| it.takes_entries() && !it.is_overdue())
    }

    pub(crate) fn handle_receipt<M: StateMachine>(
        &mut self,
        context: &mut Context<M>,
        source: &ShippingSource<'_, M>,
        from: SatelliteId,
        receipt: Receipt,
    ) {
        if let Some(feed) = self.feeds.iter_mut().find(|feed| feed.satellite == from) {
            if feed.get_retained_index() < self.awaited_index {
                context.emit(Event::StandbyAnswered { group: source.group });
            }
            feed.handle_receipt(context, source, receipt);
            self.deadline = context.now;
        }
    }

    /// Sends what is due, and returns when to be called again. Each lease begins with a batch, because
    /// its predecessor may have ended just before one.
    pub(crate) fn advance<M: StateMachine>(
        &mut self,
        context: &mut Context<M>,
        source: &ShippingSource<'_, M>,
    ) -> Option<MonotonicTime> {
        let now = context.now;
        if now < self.deadline && !source.has_full_batch(self.ready_index) {
            return Some(self.deadline);
        }
        let policy = context.standby_policy.as_ref().filter(|_| source.state.needs_standby())?;
        if self.next_batch_at.is_none_or(|time| time <= now) {
            self.begin_interval(context, policy, source.group);
        }
        self.feeds.iter_mut().for_each(|feed| feed.check_receipt_deadline(now));
        self.select_feeds(now, policy);
        let timeout = policy.replacement_timeout;
        self.deadline = self.next_batch_at?;
        (self.retained_index, self.ready_index) = (u64::MAX, u64::MAX);
        for feed in &mut self.feeds {
            feed.is_due |= feed.is_ready() && feed.get_retained_index() < self.awaited_index;
            let deadline = advance_feed(context, source, feed);
            self.deadline = deadline.map_or(self.deadline, |it| it.min(self.deadline));
            if !feed.has_failed_for(now, timeout) || feed.is_ready() {
                self.retained_index = self.retained_index.min(feed.get_retained_index());
            }
            if feed.is_ready() && !feed.is_due {
                self.ready_index = self.ready_index.min(feed.get_retained_index());
            }
        }
        Some(self.deadline)
    }

    /// All groups with one standby send at the same wall time, rounded up to a heartbeat. So they share
    /// a frame and a sync, and cause no wake-up of their own.
    fn begin_interval<M: StateMachine>(
        &mut self,
        context: &Context<M>,
        policy: &StandbyPolicy,
        group: GroupId,
    ) {
        self.candidates = [0, 1].map(|count| (policy.list_candidates)(group, count));
        let own_domain = (policy.get_domain)(context.satellite);
        self.candidates[0].retain(|candidate| (policy.get_domain)(*candidate) != own_domain);
        self.candidates[1].retain(|candidate| *candidate != context.satellite);
        let interval_us = policy.interval.as_micros() as u64;
        let phase = self.candidates[0].first().map_or(0, |it| hash_integer(it.0.into()));
        let elapsed_us = (context.read_wall_clock)().0.wrapping_add(phase) % interval_us;
        let time = context.now + Duration::from_micros(interval_us - elapsed_us);
        self.next_batch_at = Some(context.heartbeat_grid.round_up(time));
        self.feeds.iter_mut().for_each(|feed| feed.is_due = true);
    }

    /// Feeds the candidates of each tenure up to the first that has not failed. Once a reply waits, a
    /// candidate that has not answered in this lease does not delay the next, which may have replaced it.
    fn select_feeds(&mut self, now: MonotonicTime, policy: &StandbyPolicy) {
        let mut selected = Vec::<Feed>::with_capacity(1);
        let mut is_settled = false;
        for (tenure_index, candidates) in self.candidates.iter().enumerate() {
            let (first_index, mut role) = (selected.len(), FeedRole::Primary);
            for (rank, &satellite) in candidates.iter().enumerate() {
                let index = selected.iter().position(|it| it.satellite == satellite);
                let index = index.unwrap_or_else(|| {
                    let index = self.feeds.iter().position(|it| it.satellite == satellite);
                    let feed = index.map_or(Feed::new(satellite), |it| self.feeds.remove(it));
                    selected.push(Feed { role, ..feed });
                    selected.len() - 1
                });
                let feed = &selected[index];
                let is_awaited =
                    tenure_index == 0 && self.awaited_index > 0 && rank < MAX_SKIPPED_CANDIDATES;
                if is_awaited && feed.state == CopyState::Unknown && feed.failed_at.is_none() {
                    role = FeedRole::Fallback;
                    continue;
                }
                if feed.failed_at.is_none() {
                    if feed.confirmed_at.is_some_and(|time| now - time < policy.get_stale_age()) {
                        is_settled |= tenure_index == 0;
                        let replaced = selected.iter_mut().take(index).skip(first_index);
                        replaced.for_each(|feed| feed.role = FeedRole::Replaced);
                    }
                    break;
                }
                if !feed.has_failed_for(now, policy.replacement_timeout) {
                    role = FeedRole::Fallback;
                }
            }
        }
        let former = self.feeds.drain(..).filter(|it| !is_settled && it.confirmed_at.is_some());
        selected.extend(former.map(|feed| Feed { role: FeedRole::Fallback, ..feed }));
        self.feeds = selected;
    }
}

/// Sends the checkpoint or batch that `feed` is due, and returns when it next needs a turn.
fn advance_feed<M: StateMachine>(
    context: &mut Context<M>,
    source: &ShippingSource<'_, M>,
    feed: &mut Feed,
) -> Option<MonotonicTime> {
    let ShippingSource { group, log, commit, state } = *source;
    if feed.needs_checkpoint() {
        if !context.checkpoint_sender.can_start_standby_stream() {
            return Some(context.heartbeat_grid.round_up(context.now));
        }
        let membership = log.get_membership_at(commit.index).clone();
        let header = Box::new(CheckpointHeader { position: commit, membership });
        let (id, key) = (context.allocate_id(), group.to_standby_key());
        let receiver = Member { satellite: feed.satellite, replica: ReplicaId::PLACEHOLDER };
        let sender = &mut context.checkpoint_sender;
        sender.cancel_stream(key, feed.satellite);
        sender.start_stream(context.now, id, key, receiver, (header, state.take_checkpoint()));
        feed.begin_checkpoint(commit.index);
    }
    feed.is_due |= feed.is_ready() && source.has_full_batch(feed.get_retained_index());
    if feed.is_due {
        if !context.shipping_pacer.is_ready(context.now) {
            return Some(context.shipping_pacer.get_wake_time().max(context.now));
        }
        let size_bytes = feed.send_batch(context, source);
        context.shipping_pacer.consume(context.now, size_bytes);
    }
    feed.get_receipt_deadline().map(|deadline| context.heartbeat_grid.round_up(deadline))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn standby_that_declines_replicas_is_awaited() {
        let (now, satellite) = (MonotonicTime(0), SatelliteId(1));
        let feed =
            Feed { failed_at: Some(now), state: CopyState::Following(4), ..Feed::new(satellite) };
        let mut shipper = Shipper {
            next_batch_at: Some(now),
            candidates: [vec![satellite], Vec::new()],
            feeds: vec![feed],
            ..Shipper::new(now)
        };
        assert_eq!([4, 5].map(|index| shipper.request_sync(now, index)), [false, true]);
    }
}
