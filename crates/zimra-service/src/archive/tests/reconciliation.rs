//! A holder's proof that its store is current, and its repair without a call from the cell.

use super::*;

const REPAIR_TIME: Duration = Duration::from_secs(8);

impl Chat<'_> {
    /// Returns just after the audit that archives `text`.
    pub(super) fn archive_at_audit(&self, text: &str) {
        self.send_request(&self.build_send(text)).unwrap();
        while self.get_partition().tail_bytes > 0 {
            self.cluster.advance_time(Duration::from_secs(5));
        }
        self.cluster.advance_time(Duration::from_secs(5));
    }

    pub(super) fn is_confirmed(&self, index: usize) -> bool {
        self.cluster.get_metric(self.holders[index], "unconfirmed_archive_stores") == 0
    }
}

#[test]
fn holders_that_restart_empty_or_old_in_turn_lose_nothing() {
    let cluster = create_slow_cluster();
    let chat = Chat::new(&cluster);
    chat.archive_at_audit("first");
    let old_entries = chat.edit_store(0, |entries| entries.clone());
    chat.archive_at_audit("second");
    for replacement in [Entries::new(), old_entries] {
        for index in 0..3 {
            chat.edit_store(index, |entries| entries.clone_from(&replacement));
            cluster.restart_satellite(chat.holders[index]);
            assert!(!chat.is_confirmed(index));
            for _ in 0..100 {
                cluster.advance_time(Duration::from_millis(10));
                assert!(!chat.is_confirmed(index) || chat.count_copies("second") == 3);
            }
            chat.assert_three_equal_copies();
            assert!(chat.is_confirmed(index));
        }
    }
    assert_eq!(chat.read_history().unwrap(), "first second");
}

#[test]
fn holder_copies_from_one_peer_but_is_confirmed_only_by_both() {
    let cluster = create_slow_cluster();
    let chat = Chat::new(&cluster);
    chat.archive_at_audit("first");
    chat.edit_store(0, Entries::clear);
    cluster.restart_satellite(chat.holders[0]);
    chat.set_reachable_holders(&[0, 2]);
    cluster.advance_time(Duration::from_secs(1));
    assert_eq!(chat.count_copies("first"), 3);
    cluster.advance_time(Duration::from_secs(60));
    assert!(!chat.is_confirmed(0));
    chat.set_reachable_holders(&[0, 1, 2]);
    cluster.advance_time(REPAIR_TIME);
    assert!(chat.is_confirmed(0));
}

#[test]
fn holder_that_is_emptied_after_its_acknowledgement_is_repaired_at_once() {
    let cluster = create_slow_cluster();
    let chat = Chat::new(&cluster);
    chat.archive_at_audit("first");
    chat.send_request(&chat.build_send(&"second".repeat(1000))).unwrap();
    while chat.count_copies("second") < 3 {
        cluster.advance_time(Duration::from_millis(5));
    }
    // The holder stays confirmed, as after a comparison that preceded its peers' writes.
    chat.edit_store(0, Entries::clear);
    cluster.advance_time(Duration::from_secs(1));
    assert_eq!(chat.count_copies("second"), 3);
}

#[test]
fn empty_holders_of_a_new_cluster_confirm_one_another() {
    let cluster = create_slow_cluster();
    let chat = Chat::new(&cluster);
    chat.holders.into_iter().for_each(|holder| cluster.restart_satellite(holder));
    cluster.advance_time(Duration::from_millis(500));
    assert!((0..3).all(|index| chat.is_confirmed(index)));
}

#[test]
fn corrupt_store_is_reset_and_repaired_without_a_call() {
    let cluster = create_slow_cluster();
    let chat = Chat::new(&cluster);
    chat.archive_at_audit("first");
    cluster.restart_satellite(chat.holders[0]);
    cluster.advance_time(REPAIR_TIME);
    cluster.get_archive_store(chat.holders[0]).inject_read_failure();
    assert!(!chat.is_confirmed(0));
    cluster.advance_time(crate::service::EXPIRY_INTERVAL);
    chat.assert_three_equal_copies();
    assert!(chat.is_confirmed(0));
}

#[test]
fn batch_that_no_two_holders_store_is_reported_as_stalled() {
    let cluster = create_cluster();
    let chat = Chat::new(&cluster);
    let satellite = cluster.get_holder(chat.user.key.cell).address.satellite;
    chat.set_reachable_holders(&[0]);
    chat.send_request(&chat.build_send(&"x".repeat(5000))).unwrap();
    cluster.advance_time(Duration::from_secs(30));
    assert_eq!(cluster.get_metric(satellite, "archive_stalled_partitions"), 1);
    chat.set_reachable_holders(&[0, 1, 2]);
    cluster.advance_time(REPAIR_TIME);
    assert_eq!(cluster.get_metric(satellite, "archive_stalled_partitions"), 0);
}

#[test]
fn stall_is_reported_after_a_clock_was_ahead() {
    let cluster = create_cluster();
    let chat = Chat::new(&cluster);
    cluster.set_clock_offset(1);
    chat.archive_texts(&["first"]);
    cluster.set_clock_offset(0);
    let satellite = cluster.get_holder(chat.user.key.cell).address.satellite;
    chat.send_request(&chat.build_send(&"x".repeat(5000))).unwrap();
    while chat.get_partition().tail_bytes > 0 {
        assert_eq!(cluster.get_metric(satellite, "archive_stalled_partitions"), 0);
        cluster.advance_time(Duration::from_millis(10));
    }
    chat.set_reachable_holders(&[0]);
    chat.send_request(&chat.build_send(&"x".repeat(5000))).unwrap();
    cluster.advance_time(Duration::from_secs(30));
    assert_eq!(cluster.get_metric(satellite, "archive_stalled_partitions"), 1);
}

#[test]
fn batch_that_takes_longer_than_a_call_is_repaired_over_a_slow_link() {
    let cluster = create_slow_cluster();
    let chat = Chat::new(&cluster);
    for _ in 0..60 {
        chat.send_request(&chat.build_send(&"x".repeat(16_000))).unwrap();
    }
    chat.archive_at_audit("last");
    cluster.set_link_rate(20_000);
    chat.edit_store(0, Entries::clear);
    cluster.restart_satellite(chat.holders[0]);
    cluster.advance_time(Duration::from_secs(200));
    chat.assert_three_equal_copies();
    assert!(chat.is_confirmed(0));
}

#[test]
fn missed_batch_is_reported_although_a_status_request_spans_a_handoff() {
    let cluster = create_cluster();
    let chat = Chat::new(&cluster);
    chat.set_reachable_holders(&[1, 2]);
    chat.archive_texts(&["first"]);
    let get_holder = || cluster.get_holder(chat.user.key.cell).address.satellite;
    let old_holder = get_holder();
    chat.move_lease();
    for expected in [[1, 1], [0, 1]] {
        let read_gauge = |it| cluster.get_metric(it, "archive_under_replicated_partitions");
        assert_eq!([old_holder, get_holder()].map(read_gauge), expected);
        cluster.advance_time(Duration::from_secs(4));
    }
}

#[test]
fn deletion_that_a_recovery_lost_reaches_the_holder_that_missed_it() {
    let cluster = create_cluster();
    let chat = Chat::new(&cluster);
    chat.archive_texts(&["secret", "kept"]);
    let recover_cell = cluster.prepare_forced_recovery(chat.user.key.cell);
    chat.set_reachable_holders(&[1, 2]);
    chat.delete_message(1).unwrap();
    cluster.advance_time(Duration::from_secs(5));
    assert_eq!(chat.count_copies("secret"), 1);
    chat.set_reachable_holders(&[0]);
    recover_cell();
    chat.move_lease();
    chat.send_request(&chat.build_send(&"x".repeat(5000))).unwrap();
    cluster.advance_time(Duration::from_secs(10));
    chat.set_reachable_holders(&[0, 1, 2]);
    cluster.advance_time(AUDIT_TIME);
    assert_eq!((chat.count_copies("secret"), chat.count_copies("kept")), (0, 3));
    assert!(!chat.get_partition().is_under_replicated);
}
