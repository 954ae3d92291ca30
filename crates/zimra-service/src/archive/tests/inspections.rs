//! When partitions are inspected and audited, whatever the times of the handoffs.

use super::*;

/// Shorter than a tick of the archiver.
const SHORT_TENURE: Duration = Duration::from_millis(700);

impl Chat<'_> {
    pub(super) fn run_short_tenures(&self, duration: Duration) {
        for _ in 0..duration.div_duration_f64(SHORT_TENURE) as u32 {
            self.move_lease();
            self.cluster.advance_time(SHORT_TENURE);
        }
    }
}

#[test]
fn no_handoff_skips_an_audit() {
    let cluster = create_cluster();
    let chat = Chat::new(&cluster);
    chat.archive_texts(&["first"]);
    for index in 0..3 {
        chat.edit_store(index, Entries::clear);
        chat.run_short_tenures(AUDIT_TIME);
        chat.assert_three_equal_copies();
    }
    chat.send_request(&chat.build_send("second")).unwrap();
    chat.run_short_tenures(AUDIT_TIME);
    assert_eq!(chat.count_copies("second"), 3);
}

#[test]
fn audit_that_a_handoff_interrupts_is_repeated() {
    let cluster = create_slow_cluster();
    let chat = Chat::new(&cluster);
    chat.archive_at_audit("first");
    // No tenure lasts until the call to the unreachable holder times out.
    chat.set_reachable_holders(&[1, 2]);
    let get_period = || cluster.get_state(chat.user.key.cell).streams.get_last_audit(0).period;
    let period = get_period();
    chat.run_short_tenures(Duration::from_secs(660));
    assert_eq!(get_period(), period);
    cluster.advance_time(Duration::from_secs(6));
    assert!(get_period() > period && chat.get_partition().is_under_replicated);
}

#[test]
fn audit_waits_for_the_end_of_a_shortage_of_cpu_time() {
    let cluster = create_cluster();
    let chat = Chat::new(&cluster);
    chat.archive_texts(&["first"]);
    let get_period = || cluster.get_state(chat.user.key.cell).streams.get_last_audit(0).period;
    let period = get_period();
    cluster.set_queue_delay(Duration::from_millis(500));
    cluster.advance_time(2 * AUDIT_TIME);
    assert_eq!(get_period(), period);
    cluster.set_queue_delay(Duration::ZERO);
    cluster.advance_time(AUDIT_TIME / 10);
    assert!(get_period() > period);
}

#[test]
fn audits_continue_after_a_wall_clock_was_ahead() {
    let cluster = create_cluster();
    let chat = Chat::new(&cluster);
    cluster.set_clock_offset(48);
    chat.archive_texts(&["first"]);
    cluster.set_clock_offset(0);
    chat.edit_store(0, Entries::clear);
    cluster.advance_time(AUDIT_TIME);
    chat.assert_three_equal_copies();
}

#[test]
fn audits_reach_the_last_batch_although_holders_restart_between_them() {
    let cluster = create_cluster();
    let chat = Chat::new(&cluster);
    let text = "x".repeat(4000);
    // An audit verifies one of these batches.
    for _ in 0..3 {
        chat.archive_texts(&[text.as_str(); 40]);
    }
    chat.archive_texts(&["last"]);
    chat.edit_store(0, |entries| corrupt_record(entries, "last"));
    for _ in 0..8 {
        cluster.restart_satellite(chat.holders[0]);
        chat.move_lease();
        cluster.advance_time(Duration::from_secs(30));
    }
    chat.assert_three_equal_copies();
}

#[test]
fn no_handoff_delays_an_erasure() {
    let cluster = create_slow_cluster();
    let chat = Chat::new(&cluster);
    chat.archive_at_audit("secret");
    chat.delete_message(1).unwrap();
    chat.run_short_tenures(Duration::from_secs(15));
    assert_eq!(chat.count_copies("secret"), 0);
}

#[test]
fn erasure_reaches_the_holders_within_a_quarter_of_the_retention() {
    for retention_s in [2, 4, 30] {
        let cluster = TestCluster::with_config(|config| {
            (config.archive_tail_age_s, config.deleted_text_retention_s) = (60, retention_s);
        });
        let chat = Chat::new(&cluster);
        let texts = ["first", "second", "third"];
        texts.iter().for_each(|text| chat.archive_at_audit(text));
        for (sequence, text) in (1..).zip(texts) {
            chat.delete_message(sequence).unwrap();
            cluster.advance_time(Duration::from_secs(retention_s.into()) / 4);
            assert_eq!(chat.count_copies(text), 0, "retention {retention_s} s");
        }
    }
}

impl Chat<'_> {
    /// Leaves one holder reachable, and seals a batch with the message `text`.
    fn stall_batch(&self, text: &str) {
        self.set_reachable_holders(&[0]);
        self.send_request(&self.build_send(text)).unwrap();
        self.cluster.advance_time(AUDIT_TIME);
        assert!(self.get_partition().sealed_batch.is_some());
    }
}

#[test]
fn only_reachable_holder_erases_deleted_text_behind_a_stalled_batch() {
    let cluster = create_cluster();
    let chat = Chat::new(&cluster);
    chat.archive_texts(&["archived", "kept"]);
    chat.stall_batch("sealed");
    let count_copies = || ["archived", "kept", "sealed"].map(|text| chat.count_copies(text));
    assert_eq!(count_copies(), [3, 3, 1]);
    for sequence in [1, 3] {
        chat.delete_message(sequence).unwrap();
    }
    chat.run_short_tenures(Duration::from_secs(10));
    assert_eq!(count_copies(), [2, 3, 0]);

    chat.set_reachable_holders(&[0, 1, 2]);
    chat.archive_texts(&[]);
    assert_eq!(count_copies(), [0, 3, 0]);
    assert_eq!(chat.read_history().unwrap(), "- kept -");
}

#[test]
fn deletions_behind_a_stalled_batch_are_repeated_after_a_recovery_lost_them() {
    let cluster = create_cluster();
    let chat = Chat::new(&cluster);
    chat.archive_texts(&["secret", "secret", "kept"]);
    let recover_cell = cluster.prepare_forced_recovery(chat.user.key.cell);
    chat.stall_batch("lost");
    for sequence in [1, 2] {
        chat.delete_message(sequence).unwrap();
        cluster.advance_time(Duration::from_secs(15));
    }
    assert_eq!(chat.count_copies("secret"), 2);
    recover_cell();
    chat.set_reachable_holders(&[0, 1, 2]);
    chat.archive_texts(&[]);
    assert_eq!(chat.count_copies("secret"), 0);
    assert_eq!(chat.read_history().unwrap(), "- - kept");
}
