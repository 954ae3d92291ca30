//! A satellite whose monotonic clock stops during a pause gives no stale answer.

use std::time::Duration;

use zimra_config::ClusterConfig;
use zimra_protocol::SatelliteId;
use zimra_protocol::api::{AccountRequest, ConversationRequest, Credentials, Response};

use super::assert_seeds_pass;
use super::failover::{HARDWARE, build_sign_up, run_for, start_cluster_on};
use super::requests::{send_request, sign_up};
use crate::cluster::{Condition, Hardware};
use crate::parameters::Parameters;
use crate::{FaultKind, Step, Target};

pub(super) fn stop_clocks_of_owners(parameters: &mut Parameters) {
    parameters.hardware.pause_stops_clock = true;
    parameters.fault_kinds = vec![FaultKind::Pause, FaultKind::Pause, FaultKind::Cutoff];
    parameters.fault_targets = vec![Target::Owner];
    parameters.fault_steps = vec![Step::Any];
    parameters.fault_durations_ms = vec![1000..1500, 1500..2500];
    parameters.max_action_interval_ms = 100;
    parameters.long_text_probability = 0.0;
}

#[test]
fn holder_whose_clock_stopped_breaks_no_promise() {
    assert!(assert_seeds_pass(24, stop_clocks_of_owners) > 50);
}

#[test]
fn resumed_holder_passes_no_write_of_a_revoked_token_to_another_cell() {
    let hardware = Hardware { pause_stops_clock: true, ..HARDWARE };
    let cluster = &mut start_cluster_on(ClusterConfig::load_dev(), hardware);
    let cell = build_sign_up().0;
    let Credentials { account_id, token, .. } = sign_up(cluster, "lagos", 6.5, 3.4);
    let peer = sign_up(cluster, "suva", -18.1, 178.4);
    let creation = ConversationRequest::CreateConversation {
        member_ids: vec![account_id],
        title: Some("group".into()),
    };
    let Ok(Response::Conversation(conversation)) =
        send_request(cluster, SatelliteId(0), Some(peer.token), creation)
    else {
        panic!("the conversation was not created");
    };
    let (conversation_id, last_sequence) =
        (conversation.conversation_id, conversation.last_sequence);
    let tenure_end = cluster.schedule.get_tenure(cell, cluster.get_time()).end;
    run_for(cluster, tenure_end - cluster.get_time() + Duration::from_secs(1));

    let [holder, followers @ ..] =
        cluster.schedule.select_voters(cell, cluster.get_time(), |_| true);
    let pause_end = cluster.get_time() + Duration::from_secs(3);
    cluster.add_condition(holder, Condition::Paused, Duration::from_secs(3));
    for peer in followers {
        cluster.add_condition(holder, Condition::LinkCut { peer }, Duration::from_millis(3400));
    }
    run_for(cluster, Duration::from_secs(2));
    let revocation = AccountRequest::RevokeSession { session_id: token.session_id };
    send_request(cluster, followers[0], Some(token), revocation).unwrap();
    run_for(cluster, pause_end - cluster.get_time());

    let send = ConversationRequest::SendMessage { conversation_id, text: "text".into() };
    assert!(send_request(cluster, holder, Some(token), send).is_err());
    run_for(cluster, Duration::from_secs(2));
    let read = ConversationRequest::GetConversation { conversation_id };
    let Ok(Response::Conversation(conversation)) =
        send_request(cluster, followers[0], Some(peer.token), read)
    else {
        panic!("the peer cannot read the conversation");
    };
    assert_eq!(conversation.last_sequence, last_sequence, "the revoked token has sent a message");
}
