//! Commands on their way through the replication engine.
//!
//! A task may propose while it borrows a cell's state from the engine, so commands are queued and
//! handed over when the tasks have run, within the same turn.

use bytes::Bytes;
use futures::FutureExt;
use futures::channel::oneshot;
use rustc_hash::FxHashMap;
use zimra_protocol::api::Receipt;
use zimra_protocol::{Error, ErrorCode, GroupId, LeaseNumber};
use zimra_replication::{ProposalId, ProposeError};
use zimra_social::Outcome;

use crate::directory::DirectoryEntry;
use crate::worker::Worker;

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
    ) -> impl Future<Output = Result<ProposalResult, Error>> + use<> {
        let (sender, receiver) = oneshot::channel();
        self.proposals.borrow_mut().queued.push((group, command, sender));
        receiver.map(|result| result.unwrap_or_else(|_| Err(ErrorCode::NotHolder.into())))
    }

    /// Gives the queued commands to the engine. Returns whether it refused any, which wakes a task.
    pub(crate) fn submit_proposals(&self) -> bool {
        let now = self.get_time().monotonic;
        let Proposals { queued, in_flight } = &mut *self.proposals.borrow_mut();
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
