//! The round trips that a request makes to a distant cell, in simulated time.

use std::time::Duration;

use zimra_config::ClusterConfig;
use zimra_protocol::api::{AccountRequest, ConversationRequest, Operation, Response};
use zimra_protocol::{SatelliteId, Token};

use super::failover::{build_sign_up, run_for, start_cluster_with};
use super::requests::{send_request, sign_up};
use crate::cluster::Cluster;

/// A request that starts this long before a handoff ends before it.
const LONG_LEAD_TIME: Duration = Duration::from_secs(3);

/// Returns the duration of a request that reaches the holder of Lagos `lead_time` before a handoff.
fn measure_request(
    cluster: &mut Cluster,
    lead_time: Duration,
    token: Token,
    operation: impl Into<Operation>,
) -> Duration {
    let tenure = cluster.schedule.get_tenure(build_sign_up().0, cluster.get_time() + lead_time);
    let start = tenure.end - lead_time;
    run_for(cluster, start - cluster.get_time());
    send_request(cluster, tenure.owner, Some(token), operation).unwrap();
    cluster.get_time() - start
}

#[test]
fn handoff_does_not_repeat_the_read_of_a_far_profile() {
    let cluster = &mut start_cluster_with(ClusterConfig::load_full());
    let token = sign_up(cluster, "lagos", 6.5, 3.4).token;
    let account_id = Some(sign_up(cluster, "suva", -18.1, 178.4).account_id);
    let read = || AccountRequest::GetProfile { account_id };
    let round_trip = measure_request(cluster, LONG_LEAD_TIME, token, read());
    let duration = measure_request(cluster, round_trip / 2, token, read());
    assert!(duration < 3 * round_trip / 2, "{duration:?}, with a round trip of {round_trip:?}");
}

#[test]
fn far_conversation_and_its_members_take_one_round_trip() {
    let cluster = &mut start_cluster_with(ClusterConfig::load_full());
    let member = sign_up(cluster, "lagos", 6.5, 3.4);
    let owner = sign_up(cluster, "suva", -18.1, 178.4);
    let (member_ids, title) = (vec![member.account_id], Some("group".into()));
    let creation = ConversationRequest::CreateConversation { member_ids, title };
    let Ok(Response::Conversation(group)) =
        send_request(cluster, SatelliteId(0), Some(owner.token), creation)
    else {
        panic!("the group was not created");
    };
    let read = AccountRequest::GetProfile { account_id: Some(owner.account_id) };
    let round_trip = measure_request(cluster, LONG_LEAD_TIME, member.token, read);
    let read = ConversationRequest::GetConversation { conversation_id: group.conversation_id };
    let duration = measure_request(cluster, LONG_LEAD_TIME, member.token, read);
    assert!(duration < 3 * round_trip / 2, "{duration:?}, with a round trip of {round_trip:?}");
}
