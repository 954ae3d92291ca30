//! Commands on their way through the replication engine.
//!
//! A task may propose while it borrows a cell's state from the engine, so commands are queued and
//! handed over when the tasks have run. Each such round costs a frame each way and two log syncs,
//! whatever its size. So rounds are `commit_interval_ms` apart, and a command that no user waits for
//! joins the next round or heartbeat. After an idle interval, a command does not wait.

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
        let interval = if proposals.last_round_at == now {
            Duration::ZERO
        } else if proposals.has_urgent_command || proposals.queued_bytes >= FULL_ROUND_BYTES {
            Duration::from_millis(self.cluster.commit_interval_ms.into())
        } else {
            BACKGROUND_IDLE_INTERVAL
        };
        Some(self.engine.borrow().get_next_heartbeat().min(proposals.last_round_at + interval))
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
        let Proposals { queued, queued_bytes, has_urgent_command, last_round_at, in_flight } =
            &mut *self.proposals.borrow_mut();
        (*queued_bytes, *has_urgent_command, *last_round_at) = (0, false, now);
        let mut engine = self.engine.borrow_mut();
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
