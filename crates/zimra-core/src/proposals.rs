//! Commands on their way through the replication engine.
//!
//! A task may propose while it borrows a cell's state from the engine, so commands are queued and
//! handed over when the tasks have run. Each such round costs a frame each way and two log syncs,
//! whatever its size. So rounds are `commit_interval_ms` apart, and a command that no user waits for
//! joins the next round or heartbeat. After an idle interval, a command does not wait.
//!
//! A holder is also a follower of the satellite ahead. A round that is nearly due starts when that
//! one's entries arrive, so that both share a sync.

use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::channel::oneshot;
use rustc_hash::FxHashMap;
use zimra_protocol::api::Receipt;
use zimra_protocol::{Error, ErrorCode, GroupId, LeaseNumber, MonotonicTime, Priority};
use zimra_replication::{ProposalId, ProposeError};
use zimra_social::Outcome;

use crate::directory::DirectoryEntry;
use crate::worker::Worker;

/// Background commands of this total size are a round of their own.
const FULL_ROUND_BYTES: usize = 2 * 1024;
/// The time without a round after which a background command starts one.
const BACKGROUND_IDLE_INTERVAL: Duration = Duration::from_millis(200);
/// The part of its interval from which a round shares a log sync or heartbeat that happens anyway.
const EARLIEST_ROUND_PERCENT: u32 = 60;
/// The part of its interval for which a round waits for such a sync, if the last round shared one.
const LATEST_ROUND_PERCENT: u32 = 130;

pub(crate) enum ProposalResult {
    Activated,
    Cell(Outcome, Receipt),
    Directory(Option<DirectoryEntry>),
}

type ResultSender = oneshot::Sender<Result<ProposalResult, Error>>;

/// The engine bounds the uncommitted commands, and ends every proposal in bounded time.
#[derive(Default)]
pub(crate) struct Proposals {
    queued: Vec<(GroupId, Bytes, ResultSender)>,
    queued_bytes: usize,
    has_urgent_command: bool,
    last_round_at: MonotonicTime,
    was_sync_shared: bool,
    in_flight: FxHashMap<ProposalId, (LeaseNumber, ResultSender)>,
}

impl Proposals {
    /// Resolves `proposal` with the result built from the lease number under which it was made.
    pub(crate) fn complete_proposal(
        &mut self,
        proposal: Option<ProposalId>,
        build_result: impl FnOnce(LeaseNumber) -> ProposalResult,
    ) {
        if let Some((lease_number, sender)) = proposal.and_then(|id| self.in_flight.remove(&id)) {
            _ = sender.send(Ok(build_result(lease_number)));
        }
    }

    /// Resolves `proposal` with `NotHolder`.
    pub(crate) fn abandon_proposal(&mut self, proposal: ProposalId) {
        self.in_flight.remove(&proposal);
    }
}

impl Worker {
    /// Queues `command` now. After `NotHolder` the command may or may not be applied.
    pub(crate) fn propose_command(
        &self,
        group: GroupId,
        command: Bytes,
        priority: Priority,
    ) -> impl Future<Output = Result<ProposalResult, Error>> + use<> {
        let (sender, receiver) = oneshot::channel();
        let mut proposals = self.proposals.borrow_mut();
        proposals.queued_bytes += command.len();
        proposals.has_urgent_command |= priority < Priority::Bulk;
        proposals.queued.push((group, command, sender));
        receiver.map(|result| result.unwrap_or_else(|_| Err(ErrorCode::NotHolder.into())))
    }

    /// Returns when the queued commands are due, or `None` if there are none.
    pub(crate) fn get_round_deadline(&self) -> Option<MonotonicTime> {
        let proposals = self.proposals.borrow();
        proposals.queued.first()?;
        let now = self.get_time().monotonic;
        if proposals.last_round_at == now {
            return Some(now);
        }
        let engine = self.engine.borrow();
        let next_heartbeat = engine.get_next_heartbeat();
        if !proposals.has_urgent_command && proposals.queued_bytes < FULL_ROUND_BYTES {
            return Some(next_heartbeat.min(proposals.last_round_at + BACKGROUND_IDLE_INTERVAL));
        }
        let percent = if engine.has_log_batch() || next_heartbeat <= now {
            EARLIEST_ROUND_PERCENT
        } else if proposals.was_sync_shared {
            LATEST_ROUND_PERCENT
        } else {
            100
        };
        let interval = Duration::from_millis(self.cluster.commit_interval_ms.into());
        Some(proposals.last_round_at + interval * percent / 100)
    }

    /// Makes the queued commands due in this turn, so that they precede a transfer of their lease.
    pub(crate) fn expedite_round(&self) {
        self.proposals.borrow_mut().last_round_at = MonotonicTime::default();
    }

    /// Gives the due commands to the engine. Returns whether it refused any, which wakes a task.
    pub(crate) fn submit_proposals(&self) -> bool {
        let now = self.get_time().monotonic;
        if self.get_round_deadline().is_none_or(|deadline| now < deadline) {
            return false;
        }
        self.counters.commit_rounds.increment();
        let (mut proposals, mut engine) = (self.proposals.borrow_mut(), self.engine.borrow_mut());
        proposals.was_sync_shared = engine.has_log_batch();
        let Proposals {
            queued, queued_bytes, has_urgent_command, last_round_at, in_flight, ..
        } = &mut *proposals;
        (*queued_bytes, *has_urgent_command, *last_round_at) = (0, false, now);
        let mut is_any_refused = false;
        for (group, command, sender) in queued.drain(..) {
            self.counters.proposals.increment();
            match engine.propose(now, group, command) {
                Ok(proposal) => {
                    let lease_number = engine.get_lease(group).map_or(0, |hint| hint.lease_number);
                    in_flight.insert(proposal, (lease_number, sender));
                }
                Err(error) => {
                    let code = match error {
                        ProposeError::NotHolder => ErrorCode::NotHolder,
                        ProposeError::Overloaded => ErrorCode::Overloaded,
                    };
                    _ = sender.send(Err(code.into()));
                    is_any_refused = true;
                }
            }
        }
        is_any_refused
    }
}
