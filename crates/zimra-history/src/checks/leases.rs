//! Checks receipts and lease records: two copies, one holder per number, no superseded lease.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use zimra_protocol::api::Receipt;
use zimra_protocol::{CellId, LeaseNumber, SatelliteId, Timestamp};

use super::{END_OF_TIME, Timing};
use crate::display::format_time;
use crate::{Findings, Operation, Reply, ViolationKind, Violations};

#[derive(Serialize, Deserialize)]
struct Lease {
    holder: SatelliteId,
    /// The earliest time at which the lease is known to have existed.
    observed_at: Timestamp,
    /// The latest time at which a write that went through the lease was first sent.
    last_write_sent_at: Timestamp,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Leases(FxHashMap<CellId, BTreeMap<LeaseNumber, Lease>>);

impl Leases {
    pub(crate) fn add_operation(&mut self, operation: &Operation, findings: &mut Findings) {
        let Reply::Appended { receipt: Some(receipt), .. } = &operation.reply else { return };
        let Receipt { cell, lease_number, holder, ref stored_on } = *receipt;
        findings.statistics.receipt_count += 1;
        if stored_on.iter().all(|satellite| *satellite == stored_on[0]) {
            let description = format_args!("cell {cell} acknowledged a write on {stored_on:?}");
            findings.violations.push(ViolationKind::SingleCopy, &[operation], description);
        }
        self.add_holder(cell, lease_number, holder, operation.end, &mut findings.violations);
    }

    pub(crate) fn add_holder(
        &mut self,
        cell: CellId,
        lease_number: LeaseNumber,
        holder: SatelliteId,
        observed_at: Timestamp,
        violations: &mut Violations,
    ) {
        let new_lease = Lease { holder, observed_at, last_write_sent_at: Timestamp(0) };
        let lease = self.0.entry(cell).or_default().entry(lease_number).or_insert(new_lease);
        if lease.holder != holder {
            let description = format_args!(
                "lease {lease_number} of cell {cell} was held by satellite {} at {} and by \
                 satellite {holder} at {}",
                lease.holder,
                format_time(lease.observed_at),
                format_time(observed_at),
            );
            violations.push(ViolationKind::TwoHolders, &[], description);
        }
        lease.observed_at = lease.observed_at.min(observed_at);
    }

    /// Notes that a write whose first attempt started at `sent_at` went through a known lease.
    pub(super) fn add_write(&mut self, cell: CellId, number: LeaseNumber, sent_at: Timestamp) {
        if let Some(lease) = self.0.get_mut(&cell).and_then(|leases| leases.get_mut(&number)) {
            lease.last_write_sent_at = lease.last_write_sent_at.max(sent_at);
        }
    }

    pub(crate) fn merge(&mut self, other: Self, violations: &mut Violations) {
        for (cell, leases) in other.0 {
            for (number, lease) in leases {
                self.add_holder(cell, number, lease.holder, lease.observed_at, violations);
                self.add_write(cell, number, lease.last_write_sent_at);
            }
        }
    }

    pub(crate) fn check_stale_writes(&self, timing: Timing, findings: &mut Findings) {
        for (cell, leases) in &self.0 {
            findings.statistics.lease_count += leases.len() as u64;
            let mut earliest_successor = (END_OF_TIME, 0);
            for (&number, lease) in leases.iter().rev() {
                let (observed_at, successor) = earliest_successor;
                if timing.is_before(observed_at, lease.last_write_sent_at) {
                    let description = format_args!(
                        "satellite {} stored a write first sent at {} under lease {number} of cell \
                         {cell}, but lease {successor} existed at {}",
                        lease.holder,
                        format_time(lease.last_write_sent_at),
                        format_time(observed_at),
                    );
                    findings.violations.push(ViolationKind::StaleLeaseWrite, &[], description);
                }
                earliest_successor = earliest_successor.min((lease.observed_at, number));
            }
        }
    }
}
