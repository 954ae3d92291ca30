//! Many large sends whose keys have no time, so that each needs a search of the archive.

use std::time::Duration;

use zimra_config::ClusterConfig;
use zimra_protocol::api::{ClientFrame, ConversationRequest, Request, Response, ServerFrame};
use zimra_protocol::limits::MAX_TEXT_BYTES;
use zimra_protocol::{IdempotencyKey, WorkerAddress};

use super::failover::{HARDWARE, build_sign_up, run_for};
use super::requests::{send_request, sign_up};
use crate::cluster::{Cluster, MachineSize, NetworkQuality};
use crate::random::Random;

const STEP: Duration = Duration::from_millis(10);
const SENDS_PER_STEP: usize = 15;
const STEP_COUNT: usize = 1000;

/// Offers 1,500 sends of 16 KiB a second, and 100 short ones of another account. Returns the
/// successes of each account.
fn count_successes(has_random_keys: bool) -> [usize; 2] {
    let mut config = ClusterConfig {
        time_scale: 0.01,
        directory_shard_count: 1,
        archive_tail_age_s: 1,
        ..ClusterConfig::load_dev()
    };
    config.limits.account_writes.burst = u32::MAX;
    let random = Random::new(0);
    let cluster =
        &mut Cluster::new(config.into(), HARDWARE, NetworkQuality::default(), Random::new(0));
    cluster.install_machines(MachineSize {
        core_count: 2,
        packets_per_s: 1_000_000,
        cost_scale: 1,
    });
    run_for(cluster, Duration::from_secs(2));
    let cell = build_sign_up().0;
    let address = WorkerAddress {
        satellite: cluster.schedule.get_tenure(cell, cluster.get_time()).owner,
        worker: cell.select_worker(cluster.config.get_worker_layout()),
    };
    let senders = ["busy", "quiet"].map(|handle| {
        let token = Some(sign_up(cluster, handle, 6.5, 3.4).token);
        let creation = ConversationRequest::CreateConversation {
            member_ids: Vec::new(),
            title: Some("Notes".into()),
        };
        match send_request(cluster, address.satellite, token, creation) {
            Ok(Response::Conversation(it)) => (token, it.conversation_id),
            result => panic!("the creation got {result:?}"),
        }
    });
    cluster.start_charging();
    let (mut connections, mut counts) = (Vec::new(), [0; 2]);
    for _ in 0..STEP_COUNT {
        for index in 0..=SENDS_PER_STEP {
            let is_quiet = index == SENDS_PER_STEP;
            let (token, conversation_id) = senders[usize::from(is_quiet)];
            let key = match has_random_keys && !is_quiet {
                true => IdempotencyKey::Text(
                    uuid::Builder::from_random_bytes(random.draw_bytes())
                        .into_uuid()
                        .to_string()
                        .into(),
                ),
                false => IdempotencyKey::TimeOrdered(
                    (u128::from(cluster.get_time().0 / 1000) << 80 | index as u128).to_be_bytes(),
                ),
            };
            let text = "x".repeat(if is_quiet { 10 } else { MAX_TEXT_BYTES });
            let operation =
                ConversationRequest::SendMessage { conversation_id, text, options: None }.into();
            let request = Request { token, idempotency_key: Some(key), operation };
            let frame = ClientFrame::Request { id: 0, request, elapsed_ms: 0 };
            connections.push((is_quiet, cluster.open_connection(address, frame)));
        }
        run_for(cluster, STEP);
        connections.retain_mut(|(is_quiet, (connection, frames))| {
            let Ok(ServerFrame::Response { result, .. }) = frames.try_recv() else { return true };
            counts[usize::from(*is_quiet)] += usize::from(result.is_ok());
            cluster.close_connection(*connection);
            false
        });
    }
    counts
}

/// A known issue for the account with those keys, whose searches take CPU time.
#[test]
#[should_panic(expected = "random keys lower the goodput")]
fn large_sends_with_random_keys_keep_the_goodput_of_their_cell() {
    let [expected, actual] = [false, true].map(count_successes);
    assert!(expected[0] > 10_000, "the cell is overloaded with UUIDv7 keys too: {expected:?}");
    assert!(actual[1] >= STEP_COUNT * 19 / 20, "the other account's sends have failed: {actual:?}");
    assert!(2 * actual[0] > expected[0], "the large sends have collapsed: {actual:?}");
    let is_kept = (0..2).all(|index| 5 * actual[index] >= 4 * expected[index]);
    assert!(is_kept, "random keys lower the goodput from {expected:?} to {actual:?}");
}
