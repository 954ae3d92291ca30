//! One worker of a satellite is blocked, while its other workers go on answering.

use std::time::Duration;

use zimra_config::ClusterConfig;
use zimra_orbit::Location;
use zimra_protocol::api::{
    AccountRequest, Credentials, PostRequest, Response, ServerFrame, SyncPosition,
};
use zimra_protocol::{CellId, SatelliteId};

use super::failover::{run_for, start_cluster_with};
use super::requests::{send_request, sign_up, start_request};
use crate::cluster::{Cluster, Condition};

const WORKER_COUNT: u8 = 3;

struct Fixture {
    cluster: Cluster,
    /// By worker, an account whose cell has the first of `voters` as its owner.
    accounts: Vec<Credentials>,
    voters: [SatelliteId; 3],
    far_account: Credentials,
    far_holder: SatelliteId,
}

impl Fixture {
    fn new() -> Self {
        let config = ClusterConfig {
            time_scale: 0.001,
            worker_count: WORKER_COUNT,
            ..ClusterConfig::load_dev()
        };
        let layout = config.get_worker_layout();
        let mut cluster = start_cluster_with(config);
        let (schedule, time) = (cluster.schedule.clone(), cluster.get_time());
        let list_voters = |cell: CellId| schedule.select_voters(cell, time, |_| true);
        let voters = list_voters(Location::LAGOS.to_cell());
        let mut sign_up_for_worker = |worker| {
            let offsets = (0..400).map(|it| (f64::from(it / 20) * 0.2, f64::from(it % 20) * 0.2));
            let locations = offsets.map(|it| Location::new(6.5 + it.0, 3.4 + it.1).unwrap());
            let mut locations = locations.filter(|it| list_voters(it.to_cell()) == voters);
            let home = locations.find(|it| it.to_cell().select_worker(layout) == worker).unwrap();
            sign_up(&mut cluster, &format!("user{worker}"), home.latitude, home.longitude)
        };
        let accounts = Vec::from_iter((0..WORKER_COUNT).map(&mut sign_up_for_worker));
        let far_account = sign_up(&mut cluster, "lima", -12.0, -77.0);
        let far_holder = list_voters(Location::new(-12.0, -77.0).unwrap().to_cell())[0];
        assert!(!voters.contains(&far_holder));
        for account in &accounts {
            let account_id = far_account.account_id;
            let follow = PostRequest::SetFollowing { account_id, is_following: true };
            send_request(&mut cluster, voters[0], Some(account.token), follow).unwrap();
        }
        run_for(&mut cluster, Duration::from_secs(5));
        Self { cluster, accounts, voters, far_account, far_holder }
    }

    /// Returns after the failover of the cell of `worker`.
    fn block_worker(&mut self, worker: u8) {
        let condition = Condition::BlockedWorker { worker };
        self.cluster.add_condition(self.voters[0], condition, Duration::from_secs(60));
        run_for(&mut self.cluster, Duration::from_secs(3));
    }
}

#[test]
fn post_reaches_every_cell_of_a_satellite_with_a_blocked_worker() {
    // Worker 0 relays the notices of posts.
    for blocked_worker in [1, 0] {
        let mut fixture = Fixture::new();
        fixture.block_worker(blocked_worker);
        let Fixture { cluster, accounts, voters, far_account, far_holder } = &mut fixture;
        for post_count in 1..=3 {
            let (text, attachments) = ("text".into(), Vec::new());
            let post = PostRequest::CreatePost { text, reply_to: None, attachments };
            send_request(cluster, *far_holder, Some(far_account.token), post).unwrap();
            // These replies show the sender that the satellite is running.
            for _ in 0..100 {
                let account_id = Some(accounts[2].account_id);
                let read = AccountRequest::GetProfile { account_id };
                start_request(cluster, *far_holder, Some(far_account.token), read);
                run_for(cluster, Duration::from_millis(50));
            }
            let counts = Vec::from_iter(accounts.iter().map(|account| {
                let read = PostRequest::GetFeed { position: SyncPosition::Newest, limit: 10 };
                match send_request(cluster, voters[1], Some(account.token), read) {
                    Ok(Response::Feed(page)) => page.items.decode().unwrap().len(),
                    result => panic!("expected a feed, got {result:?}"),
                }
            }));
            assert_eq!(counts, [post_count; 3], "worker {blocked_worker} is blocked");
        }
    }
}

#[test]
fn far_calls_leave_a_blocked_worker_whose_satellite_answers_others() {
    let mut fixture = Fixture::new();
    fixture.block_worker(1);
    let Fixture { cluster, accounts, far_account, far_holder, .. } = &mut fixture;
    let mut replies = Vec::new();
    for account in accounts.iter().cycle().take(300) {
        let read = AccountRequest::GetProfile { account_id: Some(account.account_id) };
        replies.push(start_request(cluster, *far_holder, Some(far_account.token), read));
        run_for(cluster, Duration::from_millis(20));
    }
    run_for(cluster, Duration::from_secs(2));
    replies.retain_mut(|frames| {
        let mut frames = std::iter::from_fn(|| frames.try_recv().ok());
        !frames.any(|it| matches!(it, ServerFrame::Response { result: Ok(_), .. }))
    });
    assert_eq!(replies.len(), 0, "reads have failed");
}
