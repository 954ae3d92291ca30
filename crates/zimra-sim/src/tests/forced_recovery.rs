//! A forced recovery from a holder whose last entries the other voters have replaced.

use std::time::Duration;

use zimra_config::ClusterConfig;
use zimra_protocol::admin::CoreRequest;
use zimra_protocol::api::{AccountRequest, PageQuery, PostRequest, Response};
use zimra_protocol::{ErrorCode, GroupId, SatelliteId, Token, WorkerAddress};
use zimra_replication::Role;

use super::failover::{run_for, start_cluster_with};
use super::requests::{build_sign_up_request, send_request, sign_up, start_request};
use crate::cluster::{Cluster, Condition};

const CUTOFF_DURATION: Duration = Duration::from_secs(10);
const LOSS_DURATION: Duration = Duration::from_secs(600);

pub(super) fn find_cell(cluster: &Cluster) -> (WorkerAddress, GroupId) {
    let mut cells = cluster.list_cores().filter_map(|(address, core)| {
        let group = core.list_groups().into_iter().find(|it| matches!(it, GroupId::Cell { .. }))?;
        (core.get_group_status(group)?.role == Role::Holder).then_some((address, group))
    });
    cells.next().unwrap()
}

pub(super) fn list_replicas(cluster: &Cluster, group: GroupId) -> Vec<SatelliteId> {
    let cores = cluster.list_cores().filter(|(_, core)| core.get_group_status(group).is_some());
    cores.map(|(address, _)| address.satellite).collect()
}

fn cut_links(cluster: &mut Cluster, satellite: SatelliteId) {
    let peers = Vec::from_iter(cluster.schedule.get_constellation().list_satellites());
    for peer in peers.into_iter().filter(|&peer| peer != satellite) {
        cluster.add_condition(satellite, Condition::LinkCut { peer }, CUTOFF_DURATION);
        cluster.add_condition(peer, Condition::LinkCut { peer: satellite }, CUTOFF_DURATION);
    }
}

pub(super) fn build_post(text: &str) -> PostRequest {
    PostRequest::CreatePost { text: text.into(), reply_to: None, attachments: Vec::new() }
}

/// Returns a cluster with one cell, and the token of its only account.
fn start_cell() -> (Cluster, Option<Token>) {
    let config = ClusterConfig { time_scale: 0.01, worker_count: 1, ..ClusterConfig::load_dev() };
    let mut cluster = start_cluster_with(config);
    let token = sign_up(&mut cluster, "lagos", 6.5, 3.4).token;
    run_for(&mut cluster, Duration::from_secs(2));
    (cluster, Some(token))
}

/// Returns what the ids of a lost account and a lost post give after the recovery, and the
/// author's posts. `conditions` begin 100 ms after the cut-off holder has received another sign-up and post.
fn read_after_recovery(conditions: &[Condition]) -> [Result<Response, ErrorCode>; 3] {
    let (ref mut cluster, token) = start_cell();
    let (address, group) = find_cell(cluster);
    let survivor = address.satellite;
    let get_last = |it: &Cluster| it.find_core(address)?.get_group_status(group)?.last_position;
    let previous_last = get_last(cluster);
    // A sign-up needs the directory before it creates its account.
    let _sign_up = start_request(cluster, survivor, None, build_sign_up_request("carl", 6.5, 3.4));
    while get_last(cluster) == previous_last {
        cluster.handle_next_event();
    }
    cut_links(cluster, survivor);
    let _post = start_request(cluster, survivor, token, build_post("replaced"));
    run_for(cluster, Duration::from_millis(100));
    conditions.iter().for_each(|&it| cluster.add_condition(survivor, it, Duration::from_secs(1)));
    run_for(cluster, Duration::from_secs(3));

    let successor = find_cell(cluster).0.satellite;
    let results = [
        send_request(cluster, successor, None, build_sign_up_request("dora", 6.5, 3.4)),
        send_request(cluster, successor, token, build_post("lost")),
    ];
    let [Ok(Response::Credentials(account)), Ok(Response::Post(post, _))] = results else {
        panic!("the successor answered {results:?}");
    };
    for satellite in list_replicas(cluster, group).into_iter().filter(|&it| it != survivor) {
        cluster.add_condition(satellite, Condition::Stopped, LOSS_DURATION);
    }
    run_for(cluster, CUTOFF_DURATION);
    let request = CoreRequest::ForceRecovery { group, previous_lease_number: 0 };
    let _reply = cluster.send_admin_request(address, request);
    run_for(cluster, Duration::from_secs(10));
    let (account_id, post_id) = (Some(account.account_id), post.decode().unwrap().post_id);
    let page = PageQuery { cursor: None, limit: 10 };
    [
        send_request(cluster, survivor, token, AccountRequest::GetProfile { account_id }),
        send_request(cluster, survivor, token, PostRequest::GetPost { post_id }),
        send_request(cluster, survivor, token, PostRequest::ListPosts { account_id: None, page }),
    ]
}

#[test]
fn recovery_from_a_cut_off_holder_omits_its_last_post_and_reuses_no_id() {
    let [account, post, posts] = read_after_recovery(&[]);
    assert_eq!([account, post], [const { Err(ErrorCode::NotFound) }; 2]);
    let Ok(Response::Posts(page)) = posts else { panic!("expected posts, got {posts:?}") };
    assert_eq!(page.items, []);
}

#[test]
fn lost_account_id_names_nobody_after_a_recovery_from_a_crashed_holder() {
    assert_eq!(read_after_recovery(&[Condition::Stopped])[0], Err(ErrorCode::NotFound));
}

#[test]
fn lost_id_names_no_post_that_a_crash_kept_from_the_other_voters() {
    assert!(read_after_recovery(&[Condition::Stopped])[1].is_err(), "the id names another post");
}

/// The holder has not stored its commit index yet, so the post may get a new id.
#[test]
fn recovery_from_a_holder_that_crashed_at_the_acknowledgement_keeps_the_post() {
    let (ref mut cluster, token) = start_cell();
    let (address, group) = find_cell(cluster);
    let survivor = address.satellite;
    send_request(cluster, survivor, token, build_post("acknowledged")).unwrap();
    for satellite in list_replicas(cluster, group) {
        let duration = if satellite == survivor { Duration::from_secs(1) } else { LOSS_DURATION };
        cluster.add_condition(satellite, Condition::Stopped, duration);
    }
    run_for(cluster, Duration::from_secs(10));
    let request = CoreRequest::ForceRecovery { group, previous_lease_number: 0 };
    let _reply = cluster.send_admin_request(address, request);
    run_for(cluster, Duration::from_secs(10));
    let page = PageQuery { cursor: None, limit: 10 };
    let request = PostRequest::ListPosts { account_id: None, page };
    let posts = send_request(cluster, survivor, token, request);
    let Ok(Response::Posts(page)) = posts else { panic!("expected posts, got {posts:?}") };
    let texts = Vec::from_iter(page.items.iter().map(|post| post.decode().unwrap().text));
    assert_eq!(texts, ["acknowledged"]);
}
