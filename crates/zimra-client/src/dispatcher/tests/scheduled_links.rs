//! Backlogs, large frames and stalls on a link with a scheduler.

use tokio::sync::oneshot;
use zimra_protocol::api::{
    AccountRequest, FileBytes, MediaRequest, PostRequest, Request, Response, SyncPosition,
};
use zimra_protocol::{ErrorCode, MediaId, UploadId};

use super::scheduled_network::{LinkHarness, SHARED_ACCOUNT_START, create_request};
use crate::dispatcher::Reply;
use crate::dispatcher::transfers::JOIN_TIMEOUT;

const FAST_KBIT_S: usize = 10_000_000;
const BYSTANDER: u16 = SHARED_ACCOUNT_START - 1;

fn create_post(session_index: u16, size_bytes: usize) -> Request {
    let (text, attachments) = ("a".repeat(size_bytes), Vec::new());
    create_request(session_index, PostRequest::CreatePost { text, reply_to: None, attachments })
}

fn create_feed_load(session_index: u16, limit: u32) -> Request {
    create_request(session_index, PostRequest::GetFeed { position: SyncPosition::Newest, limit })
}

fn create_export() -> Request {
    create_request(0, AccountRequest::Export { cursor: None })
}

fn create_download(session_index: u16, size_bytes: usize) -> Request {
    let (media_id, limit_bytes) = (MediaId(Default::default()), size_bytes as u32);
    create_request(session_index, MediaRequest::ReadMedia { media_id, offset: 0, limit_bytes })
}

fn create_upload(session_index: u16, size_bytes: usize) -> Request {
    let (upload_id, bytes) = (UploadId(Default::default()), FileBytes(vec![0; size_bytes].into()));
    create_request(session_index, MediaRequest::WritePart { upload_id, offset: 0, bytes })
}

#[derive(Debug, Default)]
struct Outcome {
    duration_ms: u64,
    failure_count: usize,
    responses: Vec<Response>,
}

/// Starts `requests`, and repeats each 1 to 2 s after a retry signal until all have succeeded. Meanwhile
/// another session posts twice a second, and must not fail.
fn drain_backlog(
    harness: &mut LinkHarness,
    requests: impl IntoIterator<Item = Request>,
) -> Outcome {
    let (start_ms, mut outcome) = (harness.get_time_ms(), Outcome::default());
    let mut pending: Vec<(Request, u64, Option<oneshot::Receiver<Reply>>)> =
        requests.into_iter().map(|request| (request, start_ms, None)).collect();
    let mut posts: Vec<oneshot::Receiver<Reply>> = Vec::new();
    while !pending.is_empty() {
        let now_ms = harness.get_time_ms();
        outcome.duration_ms = now_ms - start_ms;
        assert!(outcome.duration_ms < 100_000, "{} requests never succeed", pending.len());
        pending.retain_mut(|(request, start_ms, receiver)| {
            match receiver.as_mut().map(oneshot::Receiver::try_recv) {
                None if now_ms >= *start_ms => {
                    (*receiver, *start_ms) = (Some(harness.submit_request(request.clone())), now_ms)
                }
                Some(Ok((Ok(response), _))) => {
                    outcome.responses.push(response);
                    return false;
                }
                Some(Ok((Err(error), _))) => {
                    assert!(error.code.is_retryable(), "{error}");
                    assert!(!request.operation.is_write() || now_ms - *start_ms < 2000);
                    outcome.failure_count += 1;
                    let jitter_ms = outcome.failure_count as u64 * 617 % 1000;
                    (*receiver, *start_ms) = (None, now_ms + 1000 + jitter_ms);
                }
                _ => {}
            }
            true
        });
        if outcome.duration_ms % 500 == 250 {
            posts.push(harness.submit_request(create_post(BYSTANDER, 50)));
        }
        harness.run_for(10);
    }
    harness.run_for(2000);
    let description = harness.describe_link();
    for (index, mut post) in posts.into_iter().enumerate() {
        let result = post.try_recv().unwrap().0;
        assert!(result.is_ok(), "{description}: post {index} of another session got {result:?}");
    }
    outcome
}

/// Checks that a backlog of `duration_ms` on the link has drained in time, and has left nothing behind.
fn check_drain(harness: &mut LinkHarness, outcome: &Outcome, duration_ms: u64, description: &str) {
    let (actual_ms, hedge_count) = (outcome.duration_ms, harness.get_statistics().hedge_count);
    assert!(2 * actual_ms <= 3 * duration_ms, "{description}: {actual_ms} ms for {duration_ms} ms");
    assert_eq!(hedge_count, 0, "{description}");
    harness.run_for(JOIN_TIMEOUT.as_millis() as u64);
    assert_eq!(harness.get_network().count_held_bytes(), 0, "{description}");
}

/// Returns requests of several sessions, whose `size_bytes` each take `duration_ms` together.
fn create_backlog(
    rate_kbit_s: usize,
    duration_ms: u64,
    size_bytes: usize,
    create_request: fn(u16, usize) -> Request,
) -> impl Iterator<Item = Request> {
    let count = rate_kbit_s * duration_ms as usize / 8 / size_bytes;
    (0..count).map(move |index| create_request(index as u16 % 300, size_bytes))
}

/// A rate of 0 stands for a fast direction without parts.
fn check_file_parts(uplink_kbit_s: usize, downlink_kbit_s: usize, duration_ms: u64) {
    let select_rate = |rate| if rate == 0 { FAST_KBIT_S } else { rate };
    let harness = &mut LinkHarness::start(select_rate(uplink_kbit_s), select_rate(downlink_kbit_s));
    let create_parts = |rate: usize, create_request| {
        create_backlog(rate, duration_ms, (rate * 32).clamp(8000, 128_000), create_request)
    };
    let uploads = create_parts(uplink_kbit_s, create_upload as fn(_, _) -> _);
    let outcome =
        drain_backlog(harness, uploads.chain(create_parts(downlink_kbit_s, create_download)));
    let description = harness.describe_link();
    assert_eq!(outcome.failure_count, 0, "{description}");
    // Credit waits behind the opposite direction's frames, so the times of both directions count.
    let direction_count = u64::from(uplink_kbit_s > 0) + u64::from(downlink_kbit_s > 0);
    check_drain(harness, &outcome, direction_count * duration_ms, &description);
}

#[test]
fn parts_of_files_fill_either_direction_at_any_rate() {
    for rate in [64, 256, 1000, 5000, 20_000, 100_000] {
        check_file_parts(rate, 0, 8000);
        check_file_parts(0, rate, 8000);
    }
}

#[test]
fn parts_of_files_fill_both_directions_at_once() {
    const RATES_KBIT_S: [usize; 5] = [64, 128, 256, 1000, 10_000];
    for uplink in RATES_KBIT_S {
        RATES_KBIT_S.into_iter().for_each(|downlink| check_file_parts(uplink, downlink, 40_000));
    }
}

#[test]
fn burst_of_writes_drains_although_failed_ones_are_repeated() {
    for (rate, size_bytes) in [(64, 1000), (256, 1000), (128, 8000), (1000, 16_000), (5000, 2000)] {
        let harness = &mut LinkHarness::start(rate, rate);
        let outcome = drain_backlog(harness, create_backlog(rate, 30_000, size_bytes, create_post));
        check_drain(harness, &outcome, 30_000, &format!("{size_bytes} bytes at {rate} kbit/s"));
    }
}

#[test]
fn burst_of_reads_drains_although_failed_ones_are_repeated() {
    for (rate, size_bytes) in [(64, 2000), (256, 5000), (1000, 20_000), (20_000, 200_000)] {
        let harness = &mut LinkHarness::start(rate, rate);
        let create_read = |index, size_bytes| create_feed_load(index, size_bytes as u32 / 1000);
        let outcome = drain_backlog(harness, create_backlog(rate, 30_000, size_bytes, create_read));
        check_drain(harness, &outcome, 30_000, &format!("{size_bytes} bytes at {rate} kbit/s"));
    }
}

#[test]
fn write_whose_upload_outlasts_its_timeout_is_acknowledged_at_a_repeat() {
    let harness = &mut LinkHarness::start(64, 64);
    let outcome = drain_backlog(harness, [create_post(0, 16_000)]);
    assert!((1..=2).contains(&outcome.failure_count), "{} failures", outcome.failure_count);
    let network = harness.get_network();
    let carried_bytes = [network.uplink.carried_bytes, network.downlink.carried_bytes];
    assert!(carried_bytes.iter().all(|it| *it < 20_000), "{carried_bytes:?}");
}

#[test]
fn write_behind_a_slow_page_is_acknowledged() {
    for rate in [64, 128, 256] {
        drain_backlog(&mut LinkHarness::start(rate, rate), [create_feed_load(0, 200)]);
    }
}

#[test]
fn repeat_joins_a_page_that_cannot_be_shortened() {
    let harness = &mut LinkHarness::start(64, 64);
    let outcome = drain_backlog(harness, [create_export()]);
    check_drain(harness, &outcome, 7500, "an export");
}

#[test]
fn repeat_never_gets_the_outdated_reply_of_its_transfer() {
    for delay_ms in [0, 3000, 6000] {
        let harness = &mut LinkHarness::start(64, 64);
        let mut receiver = harness.submit_request(create_export());
        harness.run_for(4100 + delay_ms);
        receiver.try_recv().unwrap().0.unwrap_err();
        harness.get_network().content = 1;
        let responses = drain_backlog(harness, [create_export()]).responses;
        let [Response::Post(content, _)] = &responses[..] else { panic!("{responses:?}") };
        assert!(content.as_bytes() == [1; 60_000], "the reply after {delay_ms} ms is outdated");
    }
}

#[test]
fn abandoned_transfers_stop() {
    let harness = &mut LinkHarness::start(512, 512);
    let requests =
        (0..20).flat_map(|it| [create_download(it, 128_000), create_upload(it, 128_000)]);
    let receivers = Vec::from_iter(requests.map(|request| harness.submit_request(request)));
    harness.run_for(50);
    drop(receivers);
    harness.run_for(30_000);
    let network = harness.get_network();
    let carried_bytes = [network.uplink.carried_bytes, network.downlink.carried_bytes];
    assert!(carried_bytes.iter().all(|it| *it < 200_000), "{carried_bytes:?}");
    assert_eq!(network.count_held_bytes(), 0);
}

#[test]
fn write_that_never_left_is_refused() {
    let harness = &mut LinkHarness::start(64, 64);
    let receivers = [(); 4].map(|()| harness.submit_request(create_post(0, 16_000)));
    harness.run_for(1900);
    let codes = receivers.map(|mut receiver| receiver.try_recv().unwrap().0.unwrap_err().code);
    assert_eq!([codes[0], codes[3]], [ErrorCode::OutcomeUnknown, ErrorCode::Unavailable]);
}

#[test]
fn backlog_of_an_account_with_many_sessions_delays_another_by_one_turn() {
    let harness = &mut LinkHarness::start(5000, 5000);
    let create_parts =
        |size_bytes| (0..64).map(move |it| create_download(SHARED_ACCOUNT_START + it, size_bytes));
    drain_backlog(harness, create_parts(1));
    let _backlog = Vec::from_iter(create_parts(128_000).map(|it| harness.submit_request(it)));
    harness.run_for(1000);
    let outcome = drain_backlog(harness, [(); 2].map(|()| create_download(1, 128_000)));
    assert!(outcome.duration_ms < 2000, "{} ms", outcome.duration_ms);
}

#[test]
fn transfers_leave_a_paused_satellite_and_its_connection_closes() {
    let harness = &mut LinkHarness::start(1000, 1000);
    let requests = (0..16).flat_map(|it| [create_download(it, 32_000), create_upload(it, 32_000)]);
    let receivers = Vec::from_iter(requests.map(|request| harness.submit_request(request)));
    harness.run_for(3500);
    let primary = harness.get_primary();
    harness.get_network().paused_satellite = Some(primary);
    drain_backlog(harness, []);
    harness.run_for(10_000);
    receivers.into_iter().for_each(|mut it| drop(it.try_recv().unwrap().0.unwrap()));
    assert_eq!(harness.get_network().count_connections(), 1);
}

/// Each millisecond has four feed loads and one post, which are 60 Mbit/s of replies.
#[test]
fn stalled_process_on_a_fast_link_fails_no_request() {
    for turn_intervals_ms in [[1, 1], [300, 1], [1, 300], [150, 170], [700, 1]] {
        let harness = &mut LinkHarness::start(FAST_KBIT_S, FAST_KBIT_S);
        let mut receivers = Vec::new();
        for index in 0..8000 {
            harness.turn_intervals_ms = if index < 1000 { [1, 1] } else { turn_intervals_ms };
            let loads = [(); 4].map(|()| create_feed_load(index, 2));
            let requests = loads.into_iter().chain([create_post(index, 100)]);
            receivers.extend(requests.map(|request| harness.submit_request(request)));
            harness.run_for(1);
        }
        harness.run_for(4000);
        let errors = receivers.into_iter().filter_map(|mut it| it.try_recv().unwrap().0.err());
        assert_eq!(errors.count(), 0, "turns of {turn_intervals_ms:?} ms");
    }
}

#[test]
#[should_panic(expected = "of another session got")]
fn write_is_acknowledged_after_a_sudden_fall_of_the_rate() {
    let harness = &mut LinkHarness::start(100_000, 100_000);
    drain_backlog(harness, [(); 32].map(|()| create_download(0, 128_000)));
    harness.get_network().downlink.bytes_per_second = 125_000;
    drain_backlog(harness, [(); 8].map(|()| create_download(0, 128_000)));
}

#[test]
fn fast_link_is_measured_within_a_few_round_trips() {
    let harness = &mut LinkHarness::start(FAST_KBIT_S, FAST_KBIT_S);
    let durations_ms = [(); 2].map(|()| {
        drain_backlog(harness, [(); 8].map(|()| create_download(0, 128_000))).duration_ms
    });
    assert!(durations_ms[0] <= 200 && durations_ms[1] <= 70, "{durations_ms:?}");
}

#[test]
fn downloads_that_wait_for_the_link_outlast_several_connections() {
    let harness = &mut LinkHarness::start(64, 64);
    let replies =
        Vec::from_iter((0..24).map(|_| harness.submit_request(create_download(0, 16_000))));
    for _ in 0..10 {
        harness.run_for(10_000);
        harness.drop_connections();
    }
    for (index, mut reply) in replies.into_iter().enumerate() {
        assert_eq!(reply.try_recv().unwrap().0.err(), None, "download {index}");
    }
}
