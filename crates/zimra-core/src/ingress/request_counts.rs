//! [`RequestCounters`]: counts requests by account and cell, only while an operator asks for that.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use rustc_hash::FxHashMap;
use zimra_protocol::admin::{AccountLoad, CellLoad, RequestCounts};
use zimra_protocol::{AccountKey, CellId, IdCipher};

use crate::timers::Timers;

/// It bounds the memory of a measurement, which has an entry for each account that it sees.
const MAX_DURATION: Duration = Duration::from_millis(RequestCounts::MAX_DURATION_MS as u64);

#[derive(Default)]
struct Measurement {
    request_count: u64,
    requests_by_account: FxHashMap<AccountKey, u64>,
    calls_by_cell: FxHashMap<CellId, u64>,
}

/// The running measurements.
#[derive(Default)]
pub(crate) struct RequestCounters(RefCell<Vec<Rc<RefCell<Measurement>>>>);

impl RequestCounters {
    pub(crate) fn count_request(&self, find_account: impl Fn() -> Option<AccountKey>) {
        for measurement in self.0.borrow().iter() {
            let mut measurement = measurement.borrow_mut();
            measurement.request_count += 1;
            if let Some(account) = find_account() {
                *measurement.requests_by_account.entry(account).or_default() += 1;
            }
        }
    }

    pub(crate) fn count_call(&self, cell: CellId) {
        for measurement in self.0.borrow().iter() {
            *measurement.borrow_mut().calls_by_cell.entry(cell).or_default() += 1;
        }
    }

    /// Counts for `duration`, and returns all cells and the busiest accounts.
    pub(crate) async fn measure_load(
        &self,
        duration: Duration,
        timers: &Timers,
        cipher: &IdCipher,
    ) -> RequestCounts {
        let measurement = Rc::<RefCell<Measurement>>::default();
        self.0.borrow_mut().push(measurement.clone());
        timers.sleep_until(timers.get_time().monotonic + duration.min(MAX_DURATION)).await;
        self.0.borrow_mut().retain(|it| !Rc::ptr_eq(it, &measurement));
        let Measurement { request_count, requests_by_account, calls_by_cell } = measurement.take();
        let mut cells = FxHashMap::from_iter(
            calls_by_cell
                .into_iter()
                .map(|(cell, call_count)| (cell, CellLoad { cell, request_count: 0, call_count })),
        );
        for (&AccountKey { cell, .. }, count) in &requests_by_account {
            cells
                .entry(cell)
                .or_insert(CellLoad { cell, request_count: 0, call_count: 0 })
                .request_count += count;
        }
        let mut accounts = Vec::from_iter(requests_by_account);
        accounts.sort_unstable_by_key(|&(account, count)| (std::cmp::Reverse(count), account));
        let accounts = accounts.into_iter().take(RequestCounts::MAX_ACCOUNT_COUNT).map(
            |(account, request_count)| AccountLoad {
                account_id: cipher.encrypt_account(account),
                cell: account.cell,
                request_count,
            },
        );
        RequestCounts {
            request_count,
            cpu_time: Duration::ZERO,
            cells: cells.into_values().collect(),
            accounts: accounts.collect(),
        }
    }
}
