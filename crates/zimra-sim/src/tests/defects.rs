//! The checks can fail: each deliberate defect is caught, with the violation that it should cause.

use std::sync::Arc;

use zimra_replication::Defect as ReplicationDefect;
use zimra_social::defects::Defect as SocialDefect;

use super::simulate_seeds;
use super::stopped_clocks::stop_clocks_of_owners;
use crate::cluster::NetworkQuality;
use crate::{FaultKind, Report, Step, Target, simulate_missed_retirement};

const MAX_SEED_COUNT: u64 = 1000;

/// Asserts that some seed with `fault_kinds` has a violation that contains one of `expected_texts`.
fn assert_caught(fault_kinds: &[FaultKind], expected_texts: &[&str]) {
    let reports = simulate_seeds(MAX_SEED_COUNT, |parameters| {
        parameters.fault_kinds = fault_kinds.to_vec();
        parameters.fault_targets = vec![Target::Owner, Target::Voter];
        parameters.fault_steps = vec![Step::Any];
        parameters.fault_durations_ms = vec![1..300, 1000..2500];
        parameters.max_action_interval_ms = 200;
        parameters.long_text_probability = 0.0;
        // Followers lag, and no further disk fault has to wait for a repair of the archive.
        parameters.network = NetworkQuality {
            loss_probability: 0.1,
            long_delay_probability: 0.03,
            ..NetworkQuality::default()
        };
        Arc::make_mut(&mut parameters.config).archive_tail_age_s = 3600;
    });
    assert_any_report(reports, expected_texts);
}

fn assert_any_report(mut reports: impl Iterator<Item = Report>, expected_texts: &[&str]) {
    let is_expected = |violation: &String| expected_texts.iter().any(|it| violation.contains(it));
    let report = reports.find(|report| report.violations.iter().any(is_expected));
    println!("{}", report.unwrap_or_else(|| panic!("no seed reported {expected_texts:?}")));
}

#[test]
fn acknowledging_before_second_sync_is_caught() {
    zimra_replication::set_defect(Some(ReplicationDefect::AcknowledgeBeforeSecondSync));
    assert_caught(&[FaultKind::PowerLoss], &["is synced only on"]);
}

#[test]
fn accepting_old_lease_is_caught() {
    zimra_replication::set_defect(Some(ReplicationDefect::AcceptOldLease));
    assert_caught(
        &[FaultKind::Cutoff],
        &["StaleLeaseWrite", "DivergentOrder", "LostWrite", "two states"],
    );
}

#[test]
fn reading_without_lease_is_caught() {
    zimra_replication::set_defect(Some(ReplicationDefect::ReadWithoutLease));
    assert_caught(&[FaultKind::Cutoff], &["UnreadOwnWrite", "BackwardRead"]);
}

#[test]
fn reading_without_confirmation_is_caught() {
    zimra_replication::set_defect(Some(ReplicationDefect::ReadWithoutConfirmation));
    let reports = simulate_seeds(MAX_SEED_COUNT, stop_clocks_of_owners);
    assert_any_report(reports, &["UnreadOwnWrite", "BackwardRead"]);
}

#[test]
fn voting_from_old_disk_is_caught() {
    zimra_replication::set_defect(Some(ReplicationDefect::VoteFromOldDisk));
    assert_caught(
        &[FaultKind::OldDisk, FaultKind::Cutoff],
        &["DivergentOrder", "LostWrite", "two holders", "two states"],
    );
}

#[test]
fn recovering_without_witnesses_is_caught() {
    zimra_replication::set_defect(Some(ReplicationDefect::RecoverWithoutWitnesses));
    let reports = (0..MAX_SEED_COUNT).map(simulate_missed_retirement);
    assert_any_report(reports, &["LostWrite", "DivergentOrder", "two holders", "two states"]);
}

#[test]
fn dropping_idempotency_keys_is_caught() {
    zimra_social::defects::set_defect(Some(SocialDefect::DropIdempotencyKeys));
    assert_caught(&[FaultKind::Kill], &["DuplicateWrite"]);
}

#[test]
fn dropping_outbox_entry_is_caught() {
    zimra_social::defects::set_defect(Some(SocialDefect::DropOutboxEntry));
    assert_caught(&[FaultKind::Kill], &["LostDelivery", "LostFeedEntry"]);
}

#[test]
fn mismatch_in_the_final_reads_leaves_no_write_unverified() {
    zimra_social::defects::set_defect(Some(SocialDefect::DropOutboxEntry));
    let has_text = |report: &Report, text| report.violations.iter().any(|it| it.contains(text));
    let reports = simulate_seeds(MAX_SEED_COUNT, |_| {});
    let reports = Vec::from_iter(reports.filter(|it| has_text(it, "last_sequence is")).take(5));
    assert_eq!(reports.len(), 5);
    reports.iter().for_each(|report| assert!(!has_text(report, "UnverifiedWrite"), "{report}"));
}

#[test]
fn dropping_sender_view_is_caught() {
    zimra_social::defects::set_defect(Some(SocialDefect::DropSenderView));
    assert_caught(&[FaultKind::Kill], &["UnreadOwnWrite"]);
}
