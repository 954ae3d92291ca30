//! A satellite whose monotonic clock stops during a pause gives no stale answer.

use std::time::Duration;

use zimra_config::ClusterConfig;
use zimra_orbit::Location;
use zimra_protocol::api::{
    AccountRequest, ConversationRequest, Credentials, PageQuery, PostRequest, Response,
};
use zimra_protocol::{AccountId, ConversationId, SatelliteId, Token};

use super::assert_seeds_pass;
use super::failover::{HARDWARE, build_sign_up, run_for, start_cluster_on};
use super::requests::{send_request, sign_up};
use crate::cluster::{Cluster, Condition, Hardware};
use crate::parameters::Parameters;
use crate::{FaultKind, Step, Target};

const LAGOS: (f64, f64) = (6.5, 3.4);
const SUVA: (f64, f64) = (-18.1, 178.4);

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

fn start_cluster() -> Cluster {
    start_cluster_on(ClusterConfig::load_dev(), Hardware { pause_stops_clock: true, ..HARDWARE })
}

/// Revokes `token` while its cell's holder is paused. Returns that holder, which has just resumed
/// and trusts its lease for 400 ms more, and another voter.
fn revoke_during_pause(cluster: &mut Cluster, token: Token) -> (SatelliteId, SatelliteId) {
    let cell = build_sign_up().0;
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
    (holder, followers[0])
}

/// Sends the result of `build_write` with a revoked token, for a group created at `group_home`.
fn assert_group_is_unchanged(
    group_home: (f64, f64),
    build_write: impl Fn(ConversationId, AccountId) -> ConversationRequest,
) {
    let cluster = &mut start_cluster();
    let Credentials { account_id, token, .. } = sign_up(cluster, "lagos", LAGOS.0, LAGOS.1);
    let peer = sign_up(cluster, "peer", group_home.0, group_home.1);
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
    let (holder, follower) = revoke_during_pause(cluster, token);

    let write = build_write(conversation_id, account_id);
    assert!(send_request(cluster, holder, Some(token), write).is_err());
    run_for(cluster, Duration::from_secs(2));
    let read = ConversationRequest::GetConversation { conversation_id };
    let Ok(Response::Conversation(conversation)) =
        send_request(cluster, follower, Some(peer.token), read)
    else {
        panic!("the peer cannot read the conversation");
    };
    assert_eq!(conversation.last_sequence, last_sequence, "the revoked token has added a record");
}

#[test]
fn resumed_holder_passes_no_write_of_a_revoked_token_to_another_cell() {
    assert_group_is_unchanged(SUVA, |conversation_id, _| ConversationRequest::SendMessage {
        conversation_id,
        text: "text".into(),
        options: None,
    });
}

#[test]
fn resumed_holder_passes_no_write_of_a_revoked_token_to_its_successor() {
    assert_group_is_unchanged(LAGOS, |conversation_id, account_id| {
        ConversationRequest::RemoveMember { conversation_id, account_id }
    });
}

#[test]
fn resumed_holder_commits_no_write_of_a_revoked_token_under_its_next_lease() {
    let cluster = &mut start_cluster();
    let token = sign_up(cluster, "lagos", LAGOS.0, LAGOS.1).token;
    let other_token = sign_up(cluster, "lagos", LAGOS.0, LAGOS.1).token;
    let account_id = sign_up(cluster, "peer", SUVA.0, SUVA.1).account_id;
    let (holder, follower) = revoke_during_pause(cluster, token);

    // The follow first reads the author's cell, which answers after the lease has returned.
    let author_cell = Location::new(SUVA.0, SUVA.1).unwrap().to_cell();
    for voter in cluster.schedule.select_voters(author_cell, cluster.get_time(), |_| true) {
        cluster.add_condition(voter, Condition::Paused, Duration::from_millis(1100));
    }
    let follow = PostRequest::SetFollowing { account_id, is_following: true };
    assert!(send_request(cluster, holder, Some(token), follow).is_err());
    run_for(cluster, Duration::from_secs(2));
    let read = PostRequest::ListFollowing { page: PageQuery { cursor: None, limit: 1 } };
    let Ok(Response::Accounts(page)) = send_request(cluster, follower, Some(other_token), read)
    else {
        panic!("the other session cannot list the follows");
    };
    assert_eq!(page.items, [], "the revoked token has followed an account");
}
