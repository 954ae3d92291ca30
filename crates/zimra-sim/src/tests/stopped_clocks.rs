//! A satellite whose monotonic clock stops during a pause gives no stale answer.

use std::time::Duration;

use zimra_config::ClusterConfig;
use zimra_orbit::Location;
use zimra_protocol::api::{
    AccountRequest, ClientFrame, ContactPolicy, ConversationRequest, Credentials, PageQuery,
    PostRequest, PushSubscription, Response, ServerFrame,
};
use zimra_protocol::{AccountId, ConversationId, SatelliteId, Token, WorkerAddress};

use super::assert_seeds_pass;
use super::failover::{HARDWARE, build_sign_up, run_for, start_cluster_on};
use super::requests::{send_request, sign_up};
use crate::cluster::{Cluster, Condition, Hardware};
use crate::parameters::Parameters;
use crate::workload::PUSH_ORIGIN;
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
    let mut config = ClusterConfig::load_dev();
    config.push.origins = vec![PUSH_ORIGIN.into()];
    config.push.contact = "mailto:operator@example.org".into();
    start_cluster_on(config, Hardware { pause_stops_clock: true, ..HARDWARE })
}

/// Runs the cluster until just after the next handoff of the cell of Lagos, and returns its voters.
fn wait_for_handoff(cluster: &mut Cluster) -> [SatelliteId; 3] {
    let cell = build_sign_up().0;
    let tenure_end = cluster.schedule.get_tenure(cell, cluster.get_time()).end;
    run_for(cluster, tenure_end - cluster.get_time() + Duration::from_secs(1));
    cluster.schedule.select_voters(cell, cluster.get_time(), |_| true)
}

/// Revokes `token` while its cell's holder is paused. Returns that holder, which has just resumed
/// and trusts its lease for 400 ms more, and another voter.
fn revoke_during_pause(cluster: &mut Cluster, token: Token) -> (SatelliteId, SatelliteId) {
    let voters = wait_for_handoff(cluster);
    pause_holder_and_revoke(cluster, voters, token)
}

fn pause_holder_and_revoke(
    cluster: &mut Cluster,
    [holder, followers @ ..]: [SatelliteId; 3],
    token: Token,
) -> (SatelliteId, SatelliteId) {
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

/// Returns the token of an account in Lagos, and a function that sends `count` messages to it.
fn create_recipient(cluster: &mut Cluster) -> (Token, impl Fn(&mut Cluster, usize) + use<>) {
    let Credentials { account_id, token, .. } = sign_up(cluster, "lagos", LAGOS.0, LAGOS.1);
    let conversations_from = Some(ContactPolicy::Everyone);
    let settings = AccountRequest::UpdateSettings { share_read_position: None, conversations_from };
    send_request(cluster, SatelliteId(0), Some(token), settings).unwrap();
    let sender = Some(sign_up(cluster, "peer", LAGOS.0, LAGOS.1).token);
    let creation =
        ConversationRequest::CreateConversation { member_ids: vec![account_id], title: None };
    let Ok(Response::Conversation(conversation)) =
        send_request(cluster, SatelliteId(0), sender, creation)
    else {
        panic!("the conversation was not created");
    };
    let conversation_id = conversation.conversation_id;
    let send_messages = move |cluster: &mut Cluster, count| {
        for _ in 0..count {
            let text = "text".into();
            let send = ConversationRequest::SendMessage { conversation_id, text, options: None };
            send_request(cluster, SatelliteId(0), sender, send).unwrap();
        }
    };
    (token, send_messages)
}

#[test]
fn resumed_holder_sends_no_event_to_a_revoked_token() {
    // Without credit a stream starts as one that is behind. With some it is live until its first event.
    for credit_bytes in [0, 1] {
        let cluster = &mut start_cluster();
        let (token, send_messages) = create_recipient(cluster);
        let voters = wait_for_handoff(cluster);
        let worker = build_sign_up().0.select_worker(cluster.config.get_worker_layout());
        let address = WorkerAddress { satellite: voters[0], worker };
        let mut subscribe = |since| {
            let (id, is_resumed, backlog_limit) = (0, false, None);
            let frame = ClientFrame::Subscribe {
                id,
                token,
                since,
                is_resumed,
                credit_bytes,
                backlog_limit,
            };
            let (connection, mut frames) = cluster.open_connection(address, frame);
            run_for(cluster, Duration::from_millis(200));
            let Ok(ServerFrame::Events { cursor, .. }) = frames.try_recv() else {
                panic!("the stream did not open");
            };
            (connection, frames, cursor)
        };
        let cursor = subscribe(None).2;
        let (connection, mut frames, _) = subscribe(Some(cursor));
        send_messages(cluster, 3);
        pause_holder_and_revoke(cluster, voters, token);
        while frames.try_recv().is_ok() {}

        let credit = ClientFrame::AddCredit { id: 0, credit_bytes: 4096 };
        cluster.send_client_frame(connection, credit);
        run_for(cluster, Duration::from_secs(3));
        let frame = frames.try_recv();
        assert!(
            matches!(frame, Ok(ServerFrame::StreamClosed { .. })),
            "credit_bytes = {credit_bytes}: {frame:?}"
        );
    }
}

#[test]
fn resumed_holder_sends_no_push_to_a_revoked_session() {
    for is_revoked in [false, true] {
        let cluster = &mut start_cluster();
        let (token, send_messages) = create_recipient(cluster);
        let other_token = sign_up(cluster, "lagos", LAGOS.0, LAGOS.1).token;
        let endpoint = format!("{PUSH_ORIGIN}/phone");
        let subscription = PushSubscription { endpoint, public_key: vec![4], auth_secret: [0; 16] };
        let change =
            AccountRequest::SetPushSubscription { subscription: Some(subscription.into()) };
        send_request(cluster, SatelliteId(0), Some(token), change).unwrap();
        let voters = wait_for_handoff(cluster);
        send_messages(cluster, 1);
        // The push is due a second after the message, and so just after the pause.
        run_for(cluster, Duration::from_millis(700));
        pause_holder_and_revoke(cluster, voters, if is_revoked { token } else { other_token });
        assert_eq!(cluster.push_sender.take_pushes().len(), 0);

        run_for(cluster, Duration::from_secs(3));
        assert_eq!(cluster.push_sender.take_pushes().len(), usize::from(!is_revoked));
    }
}
