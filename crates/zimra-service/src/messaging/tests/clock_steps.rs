//! No wall clock decides what a conversation stores.

use zimra_protocol::Timestamp;
use zimra_protocol::limits::MAX_EDIT_AGE;

use super::*;

fn edit_message(
    user: TestUser,
    conversation_id: ConversationId,
    sequence: u64,
) -> Option<ErrorCode> {
    let text = "edit".into();
    user.execute(ConversationRequest::EditMessage { conversation_id, sequence, text }).err()
}

#[test]
fn ended_mute_is_omitted_until_the_finalization_of_an_upgrade() {
    let cluster = create_cluster();
    cluster.set_release(6);
    let (user, _, conversation_id) = create_far_pair(&cluster);
    let (is_hidden, muted_until) = (None, Some(cluster.get_time().wall + Duration::from_secs(2)));
    user.execute(ConversationRequest::UpdateRow { conversation_id, is_hidden, muted_until })
        .unwrap();
    for expected in [muted_until, None] {
        let rows = user.list_conversations(SyncPosition::Newest, 20).items;
        for row in [&rows[0], &user.get_conversation(conversation_id).unwrap()] {
            assert_eq!(row.status.muted_until, expected);
        }
        cluster.advance_time(Duration::from_secs(3));
    }
}

#[test]
fn client_of_release_6_gets_no_ended_mute_after_the_finalization() {
    let cluster = create_cluster();
    let (user, _, conversation_id) = create_far_pair(&cluster);
    let end = cluster.get_time().wall + DELIVERY_TIME;
    let (is_hidden, muted_until) = (None, Some(end));
    user.execute(ConversationRequest::UpdateRow { conversation_id, is_hidden, muted_until })
        .unwrap();
    let cursor = Some(zimra_protocol::api::ExportCursor::Messages(conversation_id, 0));
    let responses = [
        user.execute(ConversationRequest::GetConversation { conversation_id }).unwrap(),
        Response::Conversations(user.list_conversations(SyncPosition::Newest, 20)),
        user.execute(zimra_protocol::api::AccountRequest::Export { cursor }).unwrap(),
    ];
    for (release, now, expected) in
        [(6, end - DELIVERY_TIME, muted_until), (6, end, None), (7, end, muted_until)]
    {
        for mut response in responses.clone() {
            response.adapt_to_release(release, || now);
            let status = match response {
                Response::Conversations(page) => page.items[0].status,
                Response::Export(page) => page.conversation.unwrap().status,
                response => to_conversation(response).status,
            };
            assert_eq!(status.muted_until, expected);
        }
    }
}

#[test]
fn clock_that_is_ahead_ends_no_mute() {
    let cluster = create_cluster();
    let (user, _, conversation_id) = create_far_pair(&cluster);
    let end = Some(cluster.get_time().wall + Duration::from_secs(1800));
    for (is_hidden, muted_until, expected) in
        [(None, end, end), (Some(false), None, end), (None, Some(Timestamp(0)), None)]
    {
        cluster.set_clock_offset(1);
        user.execute(ConversationRequest::UpdateRow { conversation_id, is_hidden, muted_until })
            .unwrap();
        for offset_hours in [1, 0] {
            cluster.set_clock_offset(offset_hours);
            let rows = user.list_conversations(SyncPosition::Newest, 20).items;
            for row in [&rows[0], &user.get_conversation(conversation_id).unwrap()] {
                assert_eq!(row.status.muted_until, expected);
            }
        }
    }
}

#[test]
fn time_for_an_edit_depends_on_no_wall_clock() {
    for (send_offset, edit_offset) in [(0, 0), (0, 1), (0, -1), (1, 0), (-1, 0)] {
        let cluster = create_cluster();
        let (near, far, id) = create_far_pair(&cluster);
        cluster.advance_time(Duration::from_secs(55));
        cluster.set_clock_offset(send_offset);
        let sequence = far.send_text(id, "helo").unwrap().sequence;
        cluster.move_lease(near.key.cell);
        cluster.set_clock_offset(edit_offset);
        cluster.advance_time(MAX_EDIT_AGE - Duration::from_secs(1));
        assert_eq!(edit_message(far, id, sequence), None);
        cluster.advance_time(Duration::from_secs(60));
        assert_eq!(edit_message(far, id, sequence), Some(ErrorCode::LimitExceeded));
    }
}

#[test]
fn finalization_of_an_upgrade_keeps_the_time_for_an_edit() {
    let cluster = create_cluster_with(|_| {});
    cluster.set_release(6);
    let (near, _, id) = create_far_pair(&cluster);
    let old = near.send_text(id, "old").unwrap().sequence;
    cluster.advance_time(MAX_EDIT_AGE);
    let new = near.send_text(id, "new").unwrap().sequence;
    cluster.set_release(7);
    cluster.advance_time(Duration::from_secs(60));
    let errors = [old, new].map(|sequence| edit_message(near, id, sequence));
    assert_eq!(errors, [Some(ErrorCode::LimitExceeded), None]);
}
