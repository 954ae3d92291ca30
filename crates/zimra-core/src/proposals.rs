//! Commands on their way through the replication engine.
//!
//! A task may propose while it borrows a cell's state from the engine, so commands are queued and
//! handed over when the tasks have run. Each such round costs a frame each way and two log syncs,
//! whatever its size. So rounds are `commit_interval_ms` apart, and a command that no user waits for
//! joins the next round or heartbeat. After an idle interval, a command does not wait.
//!
//! A request has one such batching delay. Its later commands start a round at once, unless rounds have
//! lately been so frequent that one is always in flight.
//!
//! A round also costs something for each of its cells. So a worker that has a backlog starts the next
//! when that has ended, or after `BACKLOG_ROUND_INTERVAL`.
//!
//! A holder is also a follower of the satellite ahead. A round that is nearly due starts when that
//! one's entries arrive, so that both share a sync. Cores that share a thread start their rounds
//! together, with [`Proposals::join_round`].

use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::channel::oneshot;
use rustc_hash::FxHashMap;
use zimra_protocol::admin::WriteStage;
use zimra_protocol::api::Receipt;
use zimra_protocol::{Error, ErrorCode, GroupId, LeaseNumber, MonotonicTime};
use zimra_replication::{Engine, ProposalId, ProposeError};
use zimra_social::Outcome;

use crate::directory::DirectoryEntry;
use crate::group_state::GroupState;
use crate::metrics::Counters;

/// Background commands of this total size are a round of their own.
const FULL_ROUND_BYTES: usize = 2 * 1024;
/// The time without a round after which a background command starts one.
const BACKGROUND_IDLE_INTERVAL: Duration = Duration::from_millis(200);
/// The time between the rounds of a saturated worker. See journal/short-turns.md.
const BACKLOG_ROUND_INTERVAL: Duration = Duration::from_millis(25);
/// The part of its interval from which a round shares a log sync or heartbeat that happens anyway.
const EARLIEST_ROUND_PERCENT: u32 = 60;
/// The part of its interval for which a round waits for such a sync, if the last round shared one.
const LATEST_ROUND_PERCENT: u32 = 130;
/// The least mean time between rounds with an [`Urgency::Continuation`], as a part of the interval.
const CONTINUATION_ROUND_PERCENT: u32 = 40;
/// The number of rounds by which they may be ahead of that rate.
const CONTINUATION_BURST_COUNT: u32 = 4;

/// Who waits for a command.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Urgency {
    /// No user.
    #[default]
    Background,
    /// A request that has not been batched yet.
    Request,
    /// A request that has already waited for a commit or a confirmation, here or in another cell.
    Continuation,
}

pub(crate) enum ProposalResult {
    Activated,
    Cell(Outcome, Receipt),
    Directory(DirectoryEntry),
}

/// A commit round that starts in the current turn, and that other cores can join.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Round {
    /// A core has started it. It tells whether the round shares a sync that happens anyway.
    Started(bool),
    /// A core's round is near enough to share the sync or the frames of any core.
    Early,
}

type ResultSender = oneshot::Sender<Result<ProposalResult, Error>>;

struct Waiter {
    sender: ResultSender,
    /// When the command was queued, and then submitted. It is `None` if no user waits.
    stage_started_at: Option<MonotonicTime>,
}

impl Waiter {
    fn finish_stage(&mut self, stage: WriteStage, now: MonotonicTime, counters: &Counters) {
        if let Some(started_at) = &mut self.stage_started_at {
            counters.write_stages.add_sample(stage, now - std::mem::replace(started_at, now));
        }
    }
}

/// The engine bounds the uncommitted commands, and ends every proposal at its commit or with its lease.
#[derive(Default)]
pub(crate) struct Proposals {
    round_interval: Duration,
    queued: Vec<(GroupId, Bytes, Waiter)>,
    queued_bytes: usize,
    /// The highest of the queued commands.
    urgency: Urgency,
    last_round_at: MonotonicTime,
    /// When the token bucket of all rounds next allows one for an [`Urgency::Continuation`].
    next_continuation_at: MonotonicTime,
    was_sync_shared: bool,
    in_flight: FxHashMap<ProposalId, (LeaseNumber, Waiter)>,
}

impl Proposals {
    pub(crate) fn new(round_interval: Duration) -> Self {
        Self { round_interval, ..Self::default() }
    }

    /// Resolves `proposal` with the result built from the lease number under which it was made.
    pub(crate) fn complete_proposal(
        &mut self,
        now: MonotonicTime,
        proposal: Option<ProposalId>,
        counters: &Counters,
        build_result: impl FnOnce(LeaseNumber) -> ProposalResult,
    ) {
        if let Some((lease_number, mut waiter)) = proposal.and_then(|id| self.in_flight.remove(&id))
        {
            waiter.finish_stage(WriteStage::Commit, now, counters);
            _ = waiter.sender.send(Ok(build_result(lease_number)));
        }
    }

    /// Resolves `proposal` with `NotHolder`.
    pub(crate) fn abandon_proposal(&mut self, proposal: ProposalId) {
        self.in_flight.remove(&proposal);
    }

    /// Queues `command` now. After `NotHolder` the command may or may not be applied.
    pub(crate) fn queue_command(
        &mut self,
        now: MonotonicTime,
        group: GroupId,
        command: Bytes,
        urgency: Urgency,
    ) -> impl Future<Output = Result<ProposalResult, Error>> + use<> {
        let (sender, receiver) = oneshot::channel();
        self.queued_bytes += command.len();
        self.urgency = self.urgency.max(urgency);
        let stage_started_at = (urgency > Urgency::Background).then_some(now);
        self.queued.push((group, command, Waiter { sender, stage_started_at }));
        receiver.map(|result| result.unwrap_or_else(|_| Err(ErrorCode::NotHolder.into())))
    }

    /// Returns when the queued commands are due, or `None` if there are none.
    pub(crate) fn get_round_deadline(
        &self,
        now: MonotonicTime,
        engine: &Engine<GroupState>,
    ) -> Option<MonotonicTime> {
        self.queued.first()?;
        if self.last_round_at == now {
            return Some(now);
        }
        let next_heartbeat = engine.get_next_heartbeat();
        if self.urgency == Urgency::Background && self.queued_bytes < FULL_ROUND_BYTES {
            return Some(next_heartbeat.min(self.last_round_at + BACKGROUND_IDLE_INTERVAL));
        }
        if self.urgency == Urgency::Continuation {
            return Some(self.next_continuation_at);
        }
        let percent = if engine.has_log_batch() || next_heartbeat <= now {
            EARLIEST_ROUND_PERCENT
        } else if self.was_sync_shared {
            LATEST_ROUND_PERCENT
        } else {
            100
        };
        Some(self.last_round_at + self.round_interval * percent / 100)
    }

    /// Returns whether a turn at `now` that leaves a backlog is too early for a round.
    pub(crate) fn is_round_recent(&self, now: MonotonicTime) -> bool {
        self.last_round_at < now && now < self.last_round_at + BACKLOG_ROUND_INTERVAL
    }

    /// Returns the round that starts at `now`. `has_output` tells whether any core syncs or sends.
    pub(crate) fn find_round(&self, now: MonotonicTime, has_output: bool) -> Option<Round> {
        if self.last_round_at == now {
            return Some(Round::Started(self.was_sync_shared));
        }
        let earliest_start =
            self.last_round_at + self.round_interval * EARLIEST_ROUND_PERCENT / 100;
        (has_output && self.urgency > Urgency::Background && earliest_start <= now)
            .then_some(Round::Early)
    }

    /// Makes all commands of the turn at `now` due. Returns whether any is queued.
    pub(crate) fn join_round(&mut self, now: MonotonicTime, round: Round) -> bool {
        self.record_round(now);
        self.was_sync_shared = round != Round::Started(false);
        !self.queued.is_empty()
    }

    fn record_round(&mut self, now: MonotonicTime) {
        if std::mem::replace(&mut self.last_round_at, now) != now {
            let interval = self.round_interval * CONTINUATION_ROUND_PERCENT / 100;
            let earliest = now - interval * CONTINUATION_BURST_COUNT;
            self.next_continuation_at = self.next_continuation_at.clamp(earliest, now) + interval;
        }
    }

    /// Makes the queued commands due in this turn, so that they precede a transfer of their lease.
    pub(crate) fn expedite_round(&mut self) {
        (self.last_round_at, self.next_continuation_at) = Default::default();
    }

    /// Gives the due commands to the engine. Returns whether it refused any, which wakes a task.
    pub(crate) fn submit_proposals(
        &mut self,
        now: MonotonicTime,
        engine: &mut Engine<GroupState>,
        counters: &Counters,
    ) -> bool {
        if self.get_round_deadline(now, engine).is_none_or(|deadline| now < deadline) {
            return false;
        }
        if self.last_round_at != now {
            counters.commit_rounds.increment();
            self.was_sync_shared = engine.has_log_batch();
        }
        self.record_round(now);
        let Proposals { queued, queued_bytes, urgency, in_flight, .. } = self;
        (*queued_bytes, *urgency) = (0, Urgency::Background);
        let mut is_any_refused = false;
        for (group, command, mut waiter) in queued.drain(..) {
            waiter.finish_stage(WriteStage::Batching, now, counters);
            counters.proposals.increment();
            match engine.propose(now, group, command) {
                Ok(proposal) => {
                    let lease_number = engine.get_lease(group).map_or(0, |hint| hint.lease_number);
                    in_flight.insert(proposal, (lease_number, waiter));
                }
                Err(error) => {
                    let code = match error {
                        ProposeError::NotHolder => ErrorCode::NotHolder,
                        ProposeError::Overloaded => ErrorCode::Overloaded,
                        ProposeError::TooLarge => ErrorCode::TooLarge,
                    };
                    _ = waiter.sender.send(Err(code.into()));
                    is_any_refused = true;
                }
            }
        }
        is_any_refused
    }
}

#[cfg(test)]
mod tests {
    use zimra_protocol::SatelliteId;

    use super::*;

    fn to_time(time_ms: u64) -> MonotonicTime {
        MonotonicTime(time_ms * 1000)
    }

    /// The last round was at 100 ms, and the interval is 10 ms.
    fn create_proposals() -> (Proposals, Engine<GroupState>) {
        let engine =
            Engine::new(Default::default(), SatelliteId(0), 0, Vec::new(), to_time(900)).unwrap();
        let mut proposals = Proposals::new(Duration::from_millis(10));
        assert!(!proposals.join_round(to_time(100), Round::Started(false)));
        (proposals, engine)
    }

    #[test]
    fn most_urgent_command_sets_the_deadline() {
        use Urgency::{Background, Continuation, Request};
        let (mut proposals, engine) = create_proposals();
        let deadlines = [Background, Request, Continuation, Request].map(|urgency| {
            drop(proposals.queue_command(
                to_time(101),
                GroupId::Directory(0),
                Bytes::new(),
                urgency,
            ));
            proposals.get_round_deadline(to_time(101), &engine).unwrap()
        });
        assert_eq!(deadlines, [300, 110, 88, 88].map(to_time));
    }

    #[test]
    fn continuation_waits_only_after_a_burst_of_rounds() {
        let (mut proposals, engine) = create_proposals();
        let mut now = to_time(100);
        drop(proposals.queue_command(
            now,
            GroupId::Directory(0),
            Bytes::new(),
            Urgency::Continuation,
        ));
        let waits_ms = [(); 8].map(|()| {
            let queued_at = now + Duration::from_millis(1);
            now = proposals.get_round_deadline(queued_at, &engine).unwrap().max(queued_at);
            proposals.join_round(now, Round::Started(false));
            (now - queued_at).as_millis()
        });
        assert_eq!(waits_ms, [0, 0, 0, 0, 0, 2, 3, 3]);
    }

    #[test]
    fn backlog_postpones_a_round_for_a_bounded_time_and_never_past_a_transfer() {
        let (mut proposals, _) = create_proposals();
        let is_recent = [100, 101, 124, 125].map(|it| proposals.is_round_recent(to_time(it)));
        assert_eq!(is_recent, [false, true, true, false]);
        proposals.expedite_round();
        assert!(!proposals.is_round_recent(to_time(101)));
    }

    #[test]
    fn each_stage_starts_when_the_previous_one_ends() {
        let (counters, sender) = (Counters::default(), oneshot::channel().0);
        let mut waiter = Waiter { sender, stage_started_at: Some(to_time(100)) };
        waiter.finish_stage(WriteStage::Batching, to_time(107), &counters);
        waiter.finish_stage(WriteStage::Commit, to_time(120), &counters);
        let histograms = counters.write_stages.list_histograms();
        let sums_ms = Vec::from_iter(histograms.iter().map(|(_, it)| it.get_sum().as_millis()));
        assert_eq!(sums_ms, [0, 7, 13, 0]);
    }

    #[test]
    fn core_joins_the_round_or_the_sync_of_another_core() {
        let (mut proposals, engine) = create_proposals();
        drop(proposals.queue_command(
            to_time(101),
            GroupId::Directory(0),
            Bytes::new(),
            Urgency::Request,
        ));
        assert_eq!(proposals.get_round_deadline(to_time(101), &engine), Some(to_time(110)));

        assert_eq!(proposals.find_round(to_time(105), true), None);
        assert_eq!(proposals.find_round(to_time(106), false), None);
        assert_eq!(proposals.find_round(to_time(106), true), Some(Round::Early));
        assert!(proposals.join_round(to_time(106), Round::Early));
        assert_eq!(proposals.get_round_deadline(to_time(106), &engine), Some(to_time(106)));
        assert_eq!(proposals.find_round(to_time(106), false), Some(Round::Started(true)));
    }
}
