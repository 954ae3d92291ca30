use zimra_history::ViolationKind::*;
use zimra_history::{Record, Reply};
use zimra_protocol::SatelliteId;
use zimra_protocol::api::Receipt;

use crate::builder::*;

impl History {
    /// Adds a write that the first of `satellites` acknowledged.
    fn send_with_receipt(&mut self, sequence: u32, lease_number: u64, satellites: &[u16]) {
        let stored_on = satellites.iter().copied().map(SatelliteId).collect();
        let holder = SatelliteId(satellites[0]);
        let receipt = Some(Receipt { cell: ALICE.cell, lease_number, holder, stored_on });
        let reply = Reply::Appended { entry: create_entry(sequence.into(), sequence), receipt };
        self.push(ALICE, create_append(MESSAGES, sequence, sequence), reply);
    }

    fn acquire_lease(&mut self, lease_number: u64, satellite: u16) {
        let (cell, holder, time) = (ALICE.cell, SatelliteId(satellite), self.advance_ms(1));
        self.other_records.push(Record::LeaseAcquired { cell, lease_number, holder, time });
    }
}

#[test]
fn acknowledgement_needs_two_distinct_satellites() {
    for satellites in [&[1][..], &[1, 1]] {
        let mut history = History::default();
        history.send_with_receipt(1, 1, satellites);
        history.assert_violations(&[SingleCopy]);
    }
}

#[test]
fn lease_number_has_one_holder() {
    let mut history = History::default();
    history.acquire_lease(1, 1);
    history.send_with_receipt(1, 1, &[1, 2]);
    history.assert_violations(&[]);
    history.send_with_receipt(2, 1, &[2, 3]);
    history.assert_violations(&[TwoHolders]);
}

#[test]
fn only_a_retry_may_report_an_older_lease() {
    let mut history = History::default();
    history.push(ALICE, create_append(MESSAGES, 1, 1), Reply::Unanswered);
    history.acquire_lease(2, 2);
    history.send_with_receipt(1, 1, &[1, 2]);
    history.assert_violations(&[]);
    history.send_with_receipt(2, 1, &[1, 2]);
    history.assert_violations(&[StaleLeaseWrite]);
}
