//! One of three hosts is drained or down, and a second one is slow. No write then depends on the third alone.

use std::time::Duration;

use zimra_config::ClusterConfig;
use zimra_protocol::api::PostRequest;
use zimra_replication::Role;

use super::failover::{find_cell_holder, run_for, start_cluster_with};
use super::forced_recovery::find_cell;
use super::requests::{send_request, sign_up};
use crate::cluster::{Cluster, Condition};

const FAULT_DURATION: Duration = Duration::from_secs(1000);

fn add_host_condition(cluster: &mut Cluster, host: usize, condition: Condition) {
    let schedule = cluster.schedule.clone();
    for satellite in schedule.get_constellation().list_satellites() {
        if schedule.get_host(satellite) == host {
            cluster.add_condition(satellite, condition, FAULT_DURATION);
        }
    }
}

/// Posts through six handoffs. Returns how many of the 60 posts were acknowledged.
fn count_posts_on_two_hosts(first: Condition, second: Condition, first_host: usize) -> usize {
    let hosts = (0..3).map(|index| format!("host{index}")).collect();
    let profile = ClusterConfig::load_dev();
    let tenure_s = profile.build_schedule().unwrap().get_tenure_length().as_secs_f64();
    let time_scale = profile.time_scale * tenure_s / 10.0;
    let mut cluster =
        start_cluster_with(ClusterConfig { hosts, worker_count: 1, time_scale, ..profile });
    let token = Some(sign_up(&mut cluster, "lagos", 6.5, 3.4).token);
    let group = find_cell(&cluster).1;
    add_host_condition(&mut cluster, first_host, first);
    run_for(&mut cluster, Duration::from_secs(15));
    add_host_condition(&mut cluster, (first_host + 1) % 3, second);
    let is_acknowledged = |_: &usize| {
        run_for(&mut cluster, Duration::from_secs(1));
        let Some(holder) = find_cell_holder(&cluster) else { return false };
        let post = PostRequest::CreatePost {
            text: "text".into(),
            reply_to: None,
            attachments: Vec::new(),
        };
        let result = send_request(&mut cluster, holder, token, post);
        let statuses = cluster.list_cores().filter_map(|(_, core)| core.get_group_status(group));
        for status in statuses.filter(|it| it.role == Role::Holder) {
            let host_count = cluster.schedule.measure_spread(&status.voters).host_count;
            assert!(host_count > 1, "{first:?} and {second:?}: {status:?}");
        }
        result.is_ok()
    };
    (0..60).filter(is_acknowledged).count()
}

#[test]
fn cell_keeps_a_voter_on_a_slow_second_host_and_takes_writes() {
    let slow_disk = Condition::SlowDisk { sync_delay: Duration::from_millis(200) };
    let slow_link = Condition::LinkThrottle { bytes_per_second: 20_000 };
    for first in [Condition::Draining, Condition::Stopped] {
        for (second, first_host) in
            [slow_disk, slow_link].into_iter().flat_map(|it| [0, 1, 2].map(|host| (it, host)))
        {
            let count = count_posts_on_two_hosts(first, second, first_host);
            assert!(count >= 55, "{first:?} on host {first_host} and {second:?}: {count} posts");
        }
    }
}

#[test]
fn drained_host_takes_a_voter_if_it_is_the_only_second_one() {
    for second in [Condition::Stopped, Condition::SlowDisk { sync_delay: FAULT_DURATION }] {
        // The host that fails must have only one voter, or the cell waits for it.
        let counts =
            [0, 1, 2].map(|host| count_posts_on_two_hosts(Condition::Draining, second, host));
        assert!(counts.iter().any(|count| *count >= 55), "{second:?}: {counts:?} posts");
    }
}
