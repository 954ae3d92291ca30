//! [`LoadReport`]: the busiest satellites, cells and accounts.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use serde::Serialize;
use zimra_protocol::admin::{AdminRequest, AdminResponse, CoreRequest, RequestCounts};
use zimra_protocol::{CellId, SatelliteId, SlotTable};

use crate::{AdminClient, serialize_cell};

/// The time for which a satellite's answer is awaited, beyond the measurement.
const REPLY_TIMEOUT: Duration = Duration::from_secs(3);

/// The load during one measurement. Each list has the busiest first.
#[derive(Debug, Default, PartialEq, Serialize)]
pub struct LoadReport {
    /// By CPU time.
    pub satellites: Vec<SatelliteRates>,
    /// By requests and calls together.
    pub cells: Vec<CellRates>,
    /// By requests.
    pub accounts: Vec<AccountRates>,
    /// The satellites that did not answer, retired ones included, whose load is missing.
    pub unreachable: Vec<SatelliteId>,
}

/// The load of a satellite.
#[derive(Debug, PartialEq, Serialize)]
pub struct SatelliteRates {
    /// The satellite.
    pub id: SatelliteId,
    /// Its CPU time for each second.
    pub cores: f64,
    /// The requests from terminals, refused ones included.
    pub requests_per_s: f64,
    /// The calls that its cells received from other workers.
    pub calls_per_s: f64,
}

/// The load of a cell.
#[derive(Debug, PartialEq, Serialize)]
pub struct CellRates {
    /// The cell.
    #[serde(serialize_with = "serialize_cell")]
    pub cell: CellId,
    /// The requests of its accounts.
    pub requests_per_s: f64,
    /// The calls that it received from other workers.
    pub calls_per_s: f64,
}

/// The load of an account.
#[derive(Debug, PartialEq, Serialize)]
pub struct AccountRates {
    /// The account's id.
    pub account_id: String,
    /// Its home cell.
    #[serde(serialize_with = "serialize_cell")]
    pub cell: CellId,
    /// The requests with a token that names it.
    pub requests_per_s: f64,
}

impl AdminClient {
    /// Makes all satellites count their requests for `duration_ms`, and keeps `row_count` rows of each list.
    pub async fn measure_load(&self, duration_ms: u32, row_count: usize) -> LoadReport {
        // This opens the connections a few at a time, so that all measurements then start together.
        let read_slots = AdminRequest::MergeSlots(SlotTable::default());
        let replies =
            self.broadcast_request(self.list_satellites(), &read_slots, REPLY_TIMEOUT).await;
        let duration = Duration::from_millis(duration_ms.into());
        let request = &AdminRequest::Core(CoreRequest::CountRequests { duration_ms });
        let measurements = replies.into_iter().map(async |(satellite, reply)| {
            let reply = match reply {
                Ok(_) => {
                    self.send_request(satellite, request.clone(), duration + REPLY_TIMEOUT).await
                }
                failure => failure,
            };
            match reply {
                Ok(AdminResponse::RequestCounts(counts)) => (satellite, Some(counts)),
                _ => (satellite, None),
            }
        });
        LoadReport::from_counts(
            join_all(measurements).await.into_iter().collect(),
            duration,
            row_count,
        )
    }
}

impl LoadReport {
    fn from_counts(
        counts: BTreeMap<SatelliteId, Option<RequestCounts>>,
        duration: Duration,
        row_count: usize,
    ) -> Self {
        let to_rate = |count: u64| count as f64 / duration.as_secs_f64();
        let (mut report, mut cells, mut accounts) =
            (Self::default(), BTreeMap::new(), BTreeMap::new());
        for (id, counts) in counts {
            let Some(counts) = counts else {
                report.unreachable.push(id);
                continue;
            };
            report.satellites.push(SatelliteRates {
                id,
                cores: counts.cpu_time.div_duration_f64(duration),
                requests_per_s: to_rate(counts.request_count),
                calls_per_s: to_rate(counts.cells.iter().map(|it| it.call_count).sum()),
            });
            for load in counts.cells {
                let (request_count, call_count) = cells.entry(load.cell).or_insert((0, 0));
                *request_count += load.request_count;
                *call_count += load.call_count;
            }
            for load in counts.accounts {
                *accounts.entry((load.account_id, load.cell)).or_insert(0) += load.request_count;
            }
        }
        report.cells.extend(cells.into_iter().map(|(cell, (request_count, call_count))| {
            CellRates {
                cell,
                requests_per_s: to_rate(request_count),
                calls_per_s: to_rate(call_count),
            }
        }));
        report.accounts.extend(accounts.into_iter().map(|((account_id, cell), count)| {
            AccountRates {
                account_id: account_id.to_string(),
                cell,
                requests_per_s: to_rate(count),
            }
        }));
        keep_busiest(&mut report.satellites, row_count, |it| it.cores);
        keep_busiest(&mut report.cells, row_count, |it| it.requests_per_s + it.calls_per_s);
        keep_busiest(&mut report.accounts, row_count, |it| it.requests_per_s);
        report
    }
}

fn keep_busiest<T>(rows: &mut Vec<T>, row_count: usize, get_load: impl Fn(&T) -> f64) {
    rows.sort_by(|left, right| get_load(right).total_cmp(&get_load(left)));
    rows.truncate(row_count);
}

#[cfg(test)]
mod tests {
    use zimra_protocol::AccountId;
    use zimra_protocol::admin::{AccountLoad, CellLoad};

    use super::*;

    /// Each account is alone in the cell with its number.
    fn build_counts(cpu_time_ms: u64, requests_by_account: &[(u8, u64)]) -> Option<RequestCounts> {
        let mut counts =
            RequestCounts { cpu_time: Duration::from_millis(cpu_time_ms), ..Default::default() };
        for &(number, request_count) in requests_by_account {
            let cell = CellId(number.into());
            counts.request_count += request_count;
            counts.cells.push(CellLoad { cell, request_count, call_count: 2 });
            counts.accounts.push(AccountLoad {
                account_id: AccountId([number; 16]),
                cell,
                request_count,
            });
        }
        Some(counts)
    }

    #[test]
    fn load_that_a_handoff_divides_is_summed_before_the_busiest_are_selected() {
        let counts = [build_counts(100, &[(1, 6), (2, 10)]), None, build_counts(500, &[(1, 6)])];
        let counts = (0..).map(SatelliteId).zip(counts).collect();
        let (cell, account_id) = (CellId(1), AccountId([1; 16]).to_string());
        let expected = LoadReport {
            satellites: vec![SatelliteRates {
                id: SatelliteId(2),
                cores: 0.25,
                requests_per_s: 3.0,
                calls_per_s: 1.0,
            }],
            cells: vec![CellRates { cell, requests_per_s: 6.0, calls_per_s: 2.0 }],
            accounts: vec![AccountRates { account_id, cell, requests_per_s: 6.0 }],
            unreachable: vec![SatelliteId(1)],
        };
        assert_eq!(LoadReport::from_counts(counts, Duration::from_secs(2), 1), expected);
    }
}
