//! [`Handlers`]: executes a call on the holder of its target.

use std::cell::RefCell;
use std::pin::pin;
use std::rc::Rc;

use futures::future::join;
use zimra_protocol::{Error, ErrorCode, GroupId, Priority};
use zimra_service::Service;

use crate::directory::{DirectoryCall, DirectoryReply, DirectoryState};
use crate::group_state::GroupState;
use crate::groups::Groups;
use crate::proposals::ProposalResult;
use crate::rpc::wire::{CallTraits, HolderCall, Reply, Target};
use crate::worker::{TaskTicket, Worker};

pub(crate) struct Handlers {
    worker: Rc<Worker>,
    groups: Rc<Groups>,
    /// The service refers to the core's parts in turn, so the core clears this when it is dropped.
    pub(crate) service: RefCell<Option<Service>>,
}

impl Handlers {
    pub(crate) fn new(worker: Rc<Worker>, groups: Rc<Groups>) -> Self {
        Self { worker, groups, service: RefCell::default() }
    }

    pub(crate) fn get_service(&self) -> Service {
        self.service.borrow().clone().expect("tasks run only while the core has its service")
    }

    /// Runs the handler of `call` on this worker, which serves `target`. Returns `None`, in a later
    /// turn, if the lease ended first, so that the call must be routed again.
    pub(crate) async fn execute_call(
        &self,
        target: Target,
        call: &HolderCall,
    ) -> Option<Result<Reply, Error>> {
        let result = self.run_confirmed_handler(target, call).await;
        if !result.as_ref().is_err_and(|error| error.code == ErrorCode::NotHolder) {
            return Some(result);
        }
        self.worker.timers.sleep_until(self.worker.get_time().monotonic).await;
        None
    }

    /// Withholds the handler's result until the lease is confirmed. A client's read asks the voters
    /// while it runs. Any other call may commit, which confirms the lease at no cost.
    async fn run_confirmed_handler(
        &self,
        target: Target,
        call: &HolderCall,
    ) -> Result<Reply, Error> {
        let ticket = self.groups.create_ticket(target).ok_or(ErrorCode::NotHolder)?;
        let handler = pin!(self.run_handler(target, call));
        // The ticket of the calling request covers a call to its own group.
        if self.worker.get_task_ticket().is_some_and(|outer| outer.ticket.group == ticket.group) {
            return handler.await;
        }
        let CallTraits { is_read, request_class, .. } = call.get_traits();
        let is_client_write = request_class.is_some() && !is_read;
        let handler = self.worker.run_with_ticket(TaskTicket { ticket, is_client_write }, handler);
        let confirmation = async { is_read && self.groups.confirm_ticket(ticket).await };
        let (result, is_confirmed) = join(handler, confirmation).await;
        let reveals_nothing =
            |error: &Error| error.code == ErrorCode::NotHolder || error.code.is_retryable();
        if is_confirmed
            || result.as_ref().is_err_and(reveals_nothing)
            || self.groups.confirm_ticket(ticket).await
        {
            return result;
        }
        Err(ErrorCode::NotHolder.into())
    }

    async fn run_handler(&self, target: Target, call: &HolderCall) -> Result<Reply, Error> {
        let service = self.get_service();
        match (target, call) {
            (_, HolderCall::Client { request, .. })
                if request.operation.is_write()
                    && !self.groups.has_write_capacity(target, request.operation.is_deletion()) =>
            {
                self.worker.counters.overload_refusals.increment();
                Err(Error::from(ErrorCode::Overloaded).into_shed())
            }
            (_, HolderCall::Client { request, terminal }) => {
                match service.handle_request(request, *terminal).await {
                    Err(error) if error.code != ErrorCode::NotHolder => {
                        Err(convert_to_retry_signal(error, request.operation.is_write()))
                    }
                    result => result.map(Reply::Client),
                }
            }
            (Target::Cell(cell), HolderCall::Cell(call)) => {
                service.handle_cell_call(cell, call).await.map(Reply::Cell)
            }
            (Target::Cell(_), HolderCall::CreateCell) => Ok(Reply::CellCreated),
            (Target::Directory(shard), HolderCall::Directory(call)) => self
                .execute_directory_call(GroupId::Directory(shard), call)
                .await
                .map(Reply::Directory),
            (Target::Directory(shard), HolderCall::ListCells) => {
                self.read_directory(shard, |state| Reply::Cells(state.list_cells()))
            }
            (Target::Directory(shard), HolderCall::SearchHandles { prefix, limit }) => {
                self.read_directory(shard, |it| Reply::Handles(it.search_handles(prefix, *limit)))
            }
            _ => Err(ErrorCode::Internal.into()),
        }
    }

    fn read_directory(
        &self,
        shard: u16,
        read: impl FnOnce(&crate::directory::DirectoryState) -> Reply,
    ) -> Result<Reply, Error> {
        let group = GroupId::Directory(shard);
        match self.groups.engine.borrow().get_held_state(group) {
            Some(GroupState::Directory(state)) if state.is_registration_pending() => {
                Err(ErrorCode::Unavailable.into())
            }
            Some(GroupState::Directory(state)) => Ok(read(state)),
            _ => Err(ErrorCode::NotHolder.into()),
        }
    }

    async fn execute_directory_call(
        &self,
        group: GroupId,
        call: &DirectoryCall,
    ) -> Result<DirectoryReply, Error> {
        let (existing, claim, recovery_count) =
            match self.groups.engine.borrow().get_held_state(group) {
                Some(GroupState::Directory(state)) => match state.get_entry(&call.key) {
                    None if state.may_have_lost(&call.key) => {
                        let detail =
                            "the directory shard has not registered its cells after a recovery";
                        return Err(Error::new(ErrorCode::Unavailable, detail));
                    }
                    entry => {
                        let claim =
                            call.claim.filter(|&claim| state.accepts_claim(&call.key, claim));
                        (entry, claim, state.count_skipped_ranges(&call.key))
                    }
                },
                _ => return Err(ErrorCode::NotHolder.into()),
            };
        let Some(claim) = claim else {
            return Ok(DirectoryReply { entry: existing, recovery_count });
        };
        let command = DirectoryState::encode_claim(&call.key, claim);
        match self.groups.propose_command(group, command, Priority::Interactive).await? {
            ProposalResult::Directory(entry) => {
                Ok(DirectoryReply { entry: Some(entry), recovery_count })
            }
            _ => Err(ErrorCode::Internal.into()),
        }
    }
}

/// Makes the code of a started request's transient failure true of the whole request. A write may
/// have committed in one cell before a later step failed, and a read has no outcome.
pub(crate) fn convert_to_retry_signal(error: Error, is_write: bool) -> Error {
    use ErrorCode::{NotHolder, OutcomeUnknown, Overloaded, Unavailable};
    match error.code {
        Overloaded | Unavailable | NotHolder if is_write => error.with_code(OutcomeUnknown),
        OutcomeUnknown | NotHolder if !is_write => error.with_code(Unavailable),
        _ => error,
    }
}
