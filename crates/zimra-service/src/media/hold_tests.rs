//! A file is kept for exactly as long as an open report names it.

use std::time::Duration;

use futures::future::join;
use zimra_protocol::api::PostRequest;
use zimra_protocol::moderation::{Act, ActKind, ModerationRequest, Target};
use zimra_protocol::{ErrorCode, MediaId};
use zimra_social::moderation::ResolveReport;

use super::tests::{ERASURE_TIME, sign_up_pair};
use crate::moderation::tests::{build_report, list_reports, perform_act};
use crate::testing::TestCluster;

fn is_exportable(cluster: &TestCluster, media_id: MediaId) -> bool {
    let (kind, target) = (ActKind::Export, Target::File(media_id));
    let act = Act { kind, target, operator: "ngozi".into(), reason: String::new() };
    let request = ModerationRequest::ExportFile { act, key: [0; 16], offset: 0 };
    let result = cluster.block_on(cluster.get_access_service().moderate(request));
    result.map_err(|error| assert_eq!(error.code, ErrorCode::NotFound)).is_ok()
}

/// Runs `future` after `delay_ms`.
async fn run_after<T>(cluster: &TestCluster, delay_ms: u64, future: impl Future<Output = T>) -> T {
    cluster.get_access_service().sleep_for(Duration::from_millis(delay_ms)).await;
    future.await
}

#[test]
fn report_that_races_a_deletion_is_refused_or_keeps_its_file() {
    let mut accepted_count = 0;
    for delay_ms in (0..400).step_by(8) {
        let cluster = TestCluster::new();
        let [reporter, author] = sign_up_pair(&cluster);
        let (post_id, media_id) = author.post_photo();
        let report = build_report(reporter, Target::Post(post_id));
        let deletion = author.build_request(PostRequest::DeletePost { post_id });
        let deletion = run_after(&cluster, delay_ms, cluster.send_request(&deletion));
        let (report, deletion) = cluster.block_on(join(cluster.send_request(&report), deletion));
        deletion.unwrap();
        cluster.advance_time(ERASURE_TIME);
        assert_eq!(is_exportable(&cluster, media_id), report.is_ok(), "after {delay_ms} ms");
        accepted_count += u32::from(report.is_ok());
    }
    assert!((1..50).contains(&accepted_count), "{accepted_count} reports were accepted");
}

#[test]
fn resolution_that_races_another_report_leaves_no_hold() {
    for delay_ms in (0..150).step_by(3) {
        let cluster = TestCluster::new();
        let [reporter, author] = sign_up_pair(&cluster);
        let (post_id, media_id) = author.post_photo();
        let [first, second] = [(); 2].map(|()| build_report(reporter, Target::Post(post_id)));
        cluster.execute_request(&first).unwrap();
        let (kind, target) = (ActKind::Resolve, Target::Report(list_reports(reporter)[0].id));
        let act = Act { kind, target, operator: "ngozi".into(), reason: String::new() };
        let service = cluster.get_access_service();
        let resolution = service.moderate(ModerationRequest::Perform { act, key: [1; 16] });
        let report = run_after(&cluster, 50, cluster.send_request(&second));
        let results = cluster.block_on(join(report, run_after(&cluster, delay_ms, resolution)));
        assert!(results.0.is_ok() && results.1.is_ok());
        perform_act(&cluster, ActKind::Resolve, Target::Report(list_reports(reporter)[0].id));
        cluster.execute_request(&first).unwrap();
        author.execute(PostRequest::DeletePost { post_id }).unwrap();
        assert!(!is_exportable(&cluster, media_id), "after {delay_ms} ms");
    }
}

#[test]
fn finalization_of_an_upgrade_keeps_exactly_the_holds_of_open_reports() {
    let cluster = TestCluster::new();
    cluster.set_release(6);
    let [reporter, author] = sign_up_pair(&cluster);
    let posts = [(); 2].map(|()| author.post_photo());
    for (post_id, _) in posts {
        cluster.execute_request(&build_report(reporter, Target::Post(post_id))).unwrap();
        author.execute(PostRequest::DeletePost { post_id }).unwrap();
    }
    // Version 0.6.0 could start the hold of a report again just before its resolution.
    let (cell, reports) = (reporter.key.cell, list_reports(reporter));
    let resolution = ResolveReport(reports[0].id.sequence);
    cluster.block_on(cluster.get_holder(cell).propose_command(cell, resolution)).unwrap();
    let list_exportable = || posts.map(|(_, media_id)| is_exportable(&cluster, media_id));
    assert_eq!(list_exportable(), [true, true]);
    cluster.set_release(7);
    cluster.advance_time(ERASURE_TIME);
    assert_eq!(list_exportable(), [false, true]);
    perform_act(&cluster, ActKind::Resolve, Target::Report(reports[1].id));
    assert_eq!(list_exportable(), [false, false]);
}

#[test]
fn hold_follows_its_report_after_a_recovery_of_either_cell() {
    let cases = [(true, false), (true, true), (false, false), (false, true)];
    let results = cases.map(|(is_owner_recovered, is_resolved)| {
        let cluster = TestCluster::new();
        let [reporter, author] = sign_up_pair(&cluster);
        let (post_id, media_id) = author.post_photo();
        let report = build_report(reporter, Target::Post(post_id));
        if is_resolved {
            cluster.execute_request(&report).unwrap();
        }
        cluster.advance_time(ERASURE_TIME);
        let cell = if is_owner_recovered { author.key.cell } else { reporter.key.cell };
        let recover_cell = cluster.prepare_forced_recovery(cell);
        if is_resolved {
            perform_act(&cluster, ActKind::Resolve, Target::Report(list_reports(reporter)[0].id));
        } else {
            cluster.execute_request(&report).unwrap();
        }
        cluster.advance_time(Duration::from_secs(2));
        recover_cell();
        cluster.advance_time(ERASURE_TIME);
        author.execute(PostRequest::DeletePost { post_id }).unwrap();
        (list_reports(reporter).len(), is_exportable(&cluster, media_id))
    });
    assert_eq!(results, [(1, true), (0, false), (0, false), (1, true)]);
}
