//! A satellite that is slow, but loses no frame, gets each call and each notice once.

use std::time::Duration;

use zimra_config::ClusterConfig;
use zimra_protocol::api::{Credentials, PostRequest, ServerFrame};
use zimra_protocol::{SatelliteId, Token};

use super::failover::{build_sign_up, run_for, start_cluster_with};
use super::requests::{send_request, sign_up, start_request};
use crate::cluster::{Cluster, Condition};

const FAULT_DURATION: Duration = Duration::from_secs(60);
const POST_COUNT: usize = 20;
/// No multiple of a heartbeat interval or a tick, so that the posts meet all of their phases.
const POST_INTERVAL: Duration = Duration::from_millis(370);

struct Fixture {
    cluster: Cluster,
    /// An account in Lagos.
    account: Credentials,
    /// The voters of its cell, holder first.
    voters: [SatelliteId; 3],
    /// An account in Lima, and the holder of its cell.
    far_account: Credentials,
    far_holder: SatelliteId,
}

impl Fixture {
    fn new() -> Self {
        let mut cluster =
            start_cluster_with(ClusterConfig { time_scale: 0.001, ..ClusterConfig::load_dev() });
        let account = sign_up(&mut cluster, "lagos", 6.5, 3.4);
        let far_account = sign_up(&mut cluster, "lima", -12.0, -77.0);
        run_for(&mut cluster, Duration::from_secs(2));
        let (schedule, time) = (&cluster.schedule, cluster.get_time());
        let voters = schedule.select_voters(build_sign_up().0, time, |_| true);
        let far_cell = zimra_orbit::Location::new(-12.0, -77.0).unwrap().to_cell();
        let far_holder = schedule.get_tenure(far_cell, time).owner;
        assert!(!voters.contains(&far_holder));
        Self { cluster, account, voters, far_account, far_holder }
    }

    /// Posts with `token` through `satellite`. Returns the increase of each of the `counters`.
    fn count_during_posts<const N: usize>(
        &mut self,
        satellite: SatelliteId,
        token: Token,
        counters: [&str; N],
    ) -> [u64; N] {
        let cluster = &mut self.cluster;
        let initial_counts = counters.map(|name| sum_counter(cluster, name));
        let replies = [(); POST_COUNT].map(|()| {
            run_for(cluster, POST_INTERVAL);
            let post = PostRequest::CreatePost {
                text: "text".into(),
                reply_to: None,
                attachments: Vec::new(),
            };
            start_request(cluster, satellite, Some(token), post)
        });
        run_for(cluster, Duration::from_secs(5));
        for mut frames in replies {
            let mut frames = std::iter::from_fn(|| frames.try_recv().ok());
            assert!(frames.any(|it| matches!(it, ServerFrame::Response { result: Ok(_), .. })));
        }
        std::array::from_fn(|index| sum_counter(cluster, counters[index]) - initial_counts[index])
    }
}

fn sum_counter(cluster: &Cluster, name: &str) -> u64 {
    let metrics = cluster.list_cores().flat_map(|(_, core)| core.list_metrics());
    metrics
        .filter(|(other, _)| *other == name)
        .map(|(_, count)| count)
        .reduce(|a, b| a + b)
        .unwrap()
}

#[test]
fn holder_with_late_turns_gets_no_resent_call_from_its_follower() {
    let counts = [80, 150, 200].map(|delay_ms| {
        let mut fixture = Fixture::new();
        let [holder, _, follower] = fixture.voters;
        let condition = Condition::CpuShortage { run_queue_delay: Duration::from_millis(delay_ms) };
        fixture.cluster.add_condition(holder, condition, FAULT_DURATION);
        let counters = ["resent_calls_total", "forwarded_calls_total"];
        fixture.count_during_posts(follower, fixture.account.token, counters)
    });
    assert_eq!(counts, [[0, 0]; 3]);
}

#[test]
fn notice_whose_commit_is_slow_does_not_fail() {
    let mut fixture = Fixture::new();
    let Fixture { cluster, account, voters, far_account, .. } = &mut fixture;
    let follow =
        PostRequest::SetFollowing { account_id: far_account.account_id, is_following: true };
    send_request(cluster, voters[0], Some(account.token), follow).unwrap();
    run_for(cluster, Duration::from_secs(2));
    for satellite in *voters {
        let condition = Condition::SlowDisk { sync_delay: Duration::from_millis(1300) };
        cluster.add_condition(satellite, condition, FAULT_DURATION);
    }
    let counters = ["outbox_failed_notices_total", "outbox_bulk_notices_total"];
    let [failure_count, notice_count] =
        fixture.count_during_posts(fixture.far_holder, fixture.far_account.token, counters);
    assert_eq!(failure_count, 0, "of {notice_count} notices");
    assert!(notice_count >= POST_COUNT as u64 / 2);
}
