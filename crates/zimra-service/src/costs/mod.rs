//! Charges costly work to the account that causes it, so that other accounts never wait for much of it.
//!
//! The node core admits requests by their number. But one of them can cost a thousand times as much
//! as another, so such work also waits here for its [`Resource`]:
//!
//! - **Only a window of it is unfinished.** Cheap work passes, and so waits for at most one window
//!   and one further operation. No rate is limited: an account alone gets all that the worker can do.
//! - **Accounts take turns.** An account's backlog delays only its own costly work, which is refused
//!   once it has waited too long.
//!
//! A cost is an estimate of processor time from sizes that are known in advance. No charge is held while its
//! work waits for another charge of the same resource, or for another cell.

mod requests;
#[cfg(test)]
mod tests;
mod window;

use std::cell::{Cell, RefCell};
use std::collections::hash_map::Entry;
use std::time::Duration;

use futures::future::{Either, select};
use rustc_hash::FxHashMap;
use zimra_protocol::api::Request;
use zimra_protocol::{AccountKey, CellId, Error, ErrorCode, WorkClass, codec};
use zimra_social::Command;

use crate::accounts::{authenticate_request, decrypt_session};
use crate::{RETRY_DELAY, Service};
pub(crate) use requests::may_be_costly;
use window::{Charge, Windows};

/// With this cost of a byte, the commands of one window are two thirds of the log that a cell may have uncommitted.
const LOG_BYTE_TIME: Duration = Duration::from_nanos(6);
/// To read and decode an archived record of the greatest size.
const RECORD_SCAN_TIME: Duration = Duration::from_micros(8);
/// The reads of one account that count toward the unfinished work of their class.
const MAX_COUNTED_READS: usize = 64;

/// The account that is charged. Operators share `None`.
pub(crate) type Payer = Option<AccountKey>;

/// What costly work occupies.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Resource {
    /// This worker, until its next turn.
    Turn,
    /// The log and the replicas of a cell, until the command is applied.
    Commit(CellId),
    /// The thread of this satellite's archive, until the job ends.
    Archive,
}

impl Resource {
    fn get_capacity(self) -> Duration {
        Duration::from_millis(if self == Self::Turn { 2 } else { 8 })
    }

    /// Returns the cost up to which work passes. A batch of the core's admission or an account's
    /// burst of writes has a few hundred such operations.
    fn get_min_cost(self) -> Duration {
        Duration::from_micros(match self {
            Self::Turn => 200,
            Self::Commit(_) => 16,
            Self::Archive => 0,
        })
    }

    /// Returns the longest wait, after which a refusal still precedes the caller's timeout.
    fn get_max_wait(self) -> Duration {
        Duration::from_millis(if self == Self::Archive { 500 } else { 1000 })
    }
}

#[derive(Default)]
pub(crate) struct WorkerState {
    windows: Windows,
    /// The running requests of the class `Fill`, by the account that their tokens name.
    read_counts: RefCell<FxHashMap<AccountKey, usize>>,
    wait_count: Cell<u64>,
    refusal_count: Cell<u64>,
}

/// Counts a read of an account as running until it is dropped.
pub(crate) struct RunningRead<'a>(&'a WorkerState, AccountKey);

impl Drop for RunningRead<'_> {
    fn drop(&mut self) {
        if let Entry::Occupied(mut entry) = self.0.read_counts.borrow_mut().entry(self.1) {
            *entry.get_mut() -= 1;
            if *entry.get() == 0 {
                entry.remove();
            }
        }
    }
}

impl Service {
    /// Waits until the handler of `request` may start, on the holder of its home cell.
    pub(crate) async fn admit_request(
        &self,
        request: &Request,
    ) -> Result<Option<RunningRead<'_>>, Error> {
        let session = request.token.and_then(|token| decrypt_session(self, &token).ok());
        let Some(account) = session.map(|it| it.account) else { return Ok(None) };
        let running_read = (request.operation.get_work_class() == WorkClass::Fill).then(|| {
            let mut counts = self.costs.read_counts.borrow_mut();
            let count = counts.entry(account).or_default();
            *count += 1;
            if *count > MAX_COUNTED_READS {
                // One account's slow reads must not fill the window of their class.
                self.host.release_permit();
            }
            RunningRead(&self.costs, account)
        });
        let cost = self.host.read_cell(account.cell).map_or(Duration::ZERO, |state| {
            requests::estimate_handler_time(self, &state, account, &request.operation)
        });
        // The handler refuses a wrong token, which must not use the turns of its account.
        if cost > Resource::Turn.get_min_cost() && authenticate_request(self, request).is_ok() {
            // `Overloaded` would make the client slow the requests of all its accounts.
            let admission = self.admit_computation(Some(account), cost).await;
            admission.map_err(|error| error.with_code(ErrorCode::RateLimited))?;
        }
        Ok(running_read)
    }

    /// Waits for a turn of this worker in which `payer` may compute for `cost`.
    pub(crate) async fn admit_computation(
        &self,
        payer: Payer,
        cost: Duration,
    ) -> Result<(), Error> {
        if let Some(charge) = self.wait_for_charge(Resource::Turn, payer, cost).await? {
            self.spawn_task(async move |service| {
                service.sleep_for(Duration::ZERO).await;
                drop(charge);
            });
        }
        Ok(())
    }

    /// Waits until `payer` may make the archive's thread read `record_count` records that it does not return.
    pub(crate) async fn admit_scan(
        &self,
        payer: Payer,
        record_count: usize,
    ) -> Result<Option<Charge>, Error> {
        self.wait_for_charge(Resource::Archive, payer, RECORD_SCAN_TIME * record_count as u32).await
    }

    /// Returns the cost of the `command` of a user's write, unless that needs no [`Self::admit_command`].
    pub(crate) fn estimate_command_cost(
        &self,
        cell: CellId,
        command: &Command,
    ) -> Option<Duration> {
        let cost = command.estimate_apply_time(&*self.host.read_cell(cell).ok()?)
            + LOG_BYTE_TIME * codec::measure_size(command) as u32;
        (cost > Resource::Commit(cell).get_min_cost()).then_some(cost)
    }

    /// Waits until `payer` may propose a command of `cost` in `cell`. It keeps the result until that is applied.
    pub(crate) async fn admit_command(
        &self,
        cell: CellId,
        payer: Payer,
        cost: Duration,
    ) -> Result<Option<Charge>, Error> {
        self.wait_for_charge(Resource::Commit(cell), payer, cost).await
    }

    /// Returns `None` for cheap work, and `Overloaded` if `payer` has waited too long.
    async fn wait_for_charge(
        &self,
        resource: Resource,
        payer: Payer,
        cost: Duration,
    ) -> Result<Option<Charge>, Error> {
        if cost <= resource.get_min_cost() {
            return Ok(None);
        }
        let WorkerState { windows, wait_count, refusal_count, .. } = &self.costs;
        let receiver = match windows.request_charge(resource, payer, cost) {
            Either::Left(charge) => return Ok(Some(charge)),
            Either::Right(receiver) => receiver,
        };
        wait_count.update(|count| count + 1);
        if let Either::Left((Ok(charge), _)) =
            select(receiver, self.sleep_for(resource.get_max_wait())).await
        {
            return Ok(Some(charge));
        }
        windows.remove_cancelled(resource);
        refusal_count.update(|count| count + 1);
        let detail = "the account has too many costly requests in progress";
        Err(Error::new(ErrorCode::Overloaded, detail).with_retry_after(RETRY_DELAY))
    }
}

pub(crate) fn list_metrics(service: &Service) -> Vec<(&'static str, u64)> {
    vec![
        ("costly_waits_total", service.costs.wait_count.get()),
        ("costly_refusals_total", service.costs.refusal_count.get()),
    ]
}
