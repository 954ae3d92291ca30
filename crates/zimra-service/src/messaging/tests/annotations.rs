//! Quotes, edits and reactions.

use futures::future::join;
use zimra_protocol::api::{MessageContent, SendOptions};
use zimra_protocol::limits::{MAX_ANNOTATION_DISTANCE, MAX_EDIT_AGE, MAX_EDITS};
use zimra_social::messaging::{
    AppendAnnotation, Content, EraseMessage, FoundEdits, encode_content, is_outdated_error,
};
use zimra_social::streams::Record;

use super::repeats::set_suspended;
use super::*;
use crate::testing::user::{LIMA, PASSWORD};

/// Long enough for every record to move to the archive.
pub(super) const ARCHIVE_TIME: Duration = Duration::from_secs(300);

/// Returns a cluster that archives a record long before [`MAX_EDIT_AGE`].
pub(super) fn create_archiving_cluster() -> TestCluster {
    create_cluster_with(|config| config.archive_tail_age_s = 5)
}

pub(super) fn build_edit(
    conversation_id: ConversationId,
    sequence: u64,
    text: &str,
) -> ConversationRequest {
    ConversationRequest::EditMessage { conversation_id, sequence, text: text.into() }
}

pub(super) fn build_reaction(
    conversation_id: ConversationId,
    sequence: u64,
    emoji: &str,
) -> ConversationRequest {
    let emoji = Some(emoji.to_owned()).filter(|it| !it.is_empty());
    ConversationRequest::SetReaction { conversation_id, sequence, emoji }
}

/// Returns the current text of `message`, followed by its reactions.
pub(super) fn describe_message(message: &Message) -> String {
    let MessageContent::Text(text) = &message.content else {
        return format!("{:?}", message.content);
    };
    let details = message.details.clone().unwrap_or_default();
    let text = details.edit.map_or(text.clone(), |edit| edit.text);
    details.reactions.iter().fold(text, |text, it| text + &it.emoji)
}

pub(super) fn describe_record(user: TestUser, id: ConversationId, sequence: u64) -> String {
    describe_message(&user.list_page(id, MessageRange::Before(sequence + 1), 1).unwrap().0[0])
}

/// Returns the last message, `last_sequence` and `unread_count` of the newest row.
pub(super) fn describe_row(user: TestUser) -> (String, u64, u64) {
    let row = &user.list_conversations(SyncPosition::Newest, 1).items[0];
    (describe_message(row.last_message.as_ref().unwrap()), row.last_sequence, row.unread_count)
}

#[test]
fn any_page_has_the_current_text_and_reactions() {
    let cluster = create_archiving_cluster();
    let (near, far, id) = create_far_pair(&cluster);
    far.send_text(id, "helo").unwrap();
    (0..300).for_each(|_| drop(near.send_text(id, "filler").unwrap()));
    for (user, request, expected) in [
        (near, build_reaction(id, 1, "👍"), "helo👍"),
        (far, build_edit(id, 1, "hello"), "hello👍"),
        (far, build_reaction(id, 1, "🎉"), "hello👍🎉"),
        (near, build_reaction(id, 1, "❤️"), "hello🎉❤️"),
        (far, build_reaction(id, 1, ""), "hello❤️"),
        (far, build_edit(id, 1, "hello!"), "hello!❤️"),
    ] {
        let request = user.build_request(request);
        let record = to_message(cluster.execute_request(&request).unwrap());
        assert_eq!([near, far].map(|it| describe_record(it, id, 1)), [expected; 2]);
        cluster.advance_time(ARCHIVE_TIME / 3);
        cluster.move_lease(near.key.cell);
        assert_eq!(to_message(cluster.execute_request(&request).unwrap()), record);
        assert_eq!(describe_record(far, id, 1), expected);
    }
    assert_eq!(describe_record(near, id, 2), "filler");
}

#[test]
fn annotations_change_neither_the_unread_count_nor_the_last_message() {
    let cluster = create_archiving_cluster();
    let (near, far, id) = create_far_pair(&cluster);
    let stream = far.subscribe(None);
    for text in ["first", "secnd"] {
        near.send_text(id, text).unwrap();
    }
    near.execute(build_edit(id, 2, "second")).unwrap();
    near.execute(build_edit(id, 1, "First")).unwrap();
    for _ in 0..20 {
        far.execute(build_reaction(id, 2, "👍")).unwrap();
    }
    let assert_rows = || {
        assert_eq!(describe_row(far), ("second".into(), 24, 2));
        assert_eq!(describe_row(near), ("second".into(), 24, 0));
    };
    assert_rows();
    cluster.advance_time(ARCHIVE_TIME);
    assert_eq!(list_sequences(&select_messages(&stream.take_events())), Vec::from_iter(1..=24));
    assert_eq!(
        far.get_conversation(id).unwrap().last_message.map(|it| describe_message(&it)).unwrap(),
        "second"
    );
    near.set_cell_reachable(false);
    assert_rows();
    near.set_cell_reachable(true);

    // A long edit has no preview.
    let text = "x".repeat(1000);
    near.execute(build_edit(id, 2, &text)).unwrap();
    far.execute(build_reaction(id, 2, "")).unwrap();
    assert_eq!(describe_row(far), (text, 26, 2));
    near.execute(ConversationRequest::DeleteMessage { conversation_id: id, sequence: 2 }).unwrap();
    cluster.advance_time(DELIVERY_TIME);
    assert_eq!([far, near].map(describe_row), [1, 0].map(|it| ("Deleted".into(), 26, it)));
}

#[test]
fn deletion_erases_the_edits_of_its_message_wherever_they_are() {
    for (first_wait, second_wait) in [(0, 0), (1, 0), (1, 1)] {
        let cluster = create_archiving_cluster();
        let (near, far, id) = create_far_pair(&cluster);
        far.send_text(id, "secret 0").unwrap();
        far.execute(build_edit(id, 1, "secret 1")).unwrap();
        far.send_text(id, "other").unwrap();
        cluster.advance_time(first_wait * ARCHIVE_TIME);
        far.execute(build_edit(id, 3, "kept")).unwrap();
        far.execute(build_edit(id, 1, "secret 2")).unwrap();
        cluster.advance_time(second_wait * ARCHIVE_TIME);
        let (cursor, stream) =
            (far.list_conversations(SyncPosition::Newest, 1).since_cursor, far.subscribe(None));
        far.execute(ConversationRequest::DeleteMessage { conversation_id: id, sequence: 1 })
            .unwrap();
        for _ in 0..2 {
            let expected = [
                "Deleted",
                "DeletedAnnotation",
                "kept",
                r#"Edit { target_sequence: 3, text: "kept" }"#,
                "DeletedAnnotation",
            ];
            assert_eq!(
                Vec::from_iter(near.list_history(id).iter().map(describe_message)),
                expected
            );
            assert_eq!(describe_row(near), ("kept".into(), 5, 1));
            cluster.advance_time(ARCHIVE_TIME);
        }
        for events in [stream.take_events(), far.subscribe(Some(cursor)).take_events()] {
            let expected = [1, 2, 5].map(|it| EventBody::Conversation {
                conversation_id: id,
                deleted_sequence: Some(it),
            });
            assert_eq!(Vec::from_iter(events.into_iter().map(|it| it.body)), expected);
        }
        for user in [near, far] {
            let checkpoint =
                zimra_protocol::StateMachine::take_checkpoint(&*cluster.get_state(user.key.cell));
            let bytes = Vec::from_iter(checkpoint).concat();
            assert!(!bytes.windows(6).any(|it| it == b"secret"));
        }
    }
}

#[test]
fn edit_that_races_with_a_deletion_is_refused_or_erased() {
    for (wait, is_edit_first) in [(0, false), (0, true), (1, false), (1, true)] {
        let cluster = create_archiving_cluster();
        let (near, _, id) = create_far_pair(&cluster);
        near.send_text(id, "text").unwrap();
        cluster.advance_time(wait * ARCHIVE_TIME);
        let deletion = ConversationRequest::DeleteMessage { conversation_id: id, sequence: 1 };
        let mut requests = [build_edit(id, 1, "secret"), deletion].map(|it| near.build_request(it));
        requests.rotate_left(usize::from(!is_edit_first));
        drop(cluster.block_on(join(
            cluster.send_request(&requests[0]),
            cluster.send_request(&requests[1]),
        )));
        let history = Vec::from_iter(near.list_history(id).iter().map(describe_message));
        assert!(history.iter().all(|it| it.starts_with("Deleted")), "{history:?}");
    }
}

#[test]
fn edit_is_outdated_once_the_tombstone_of_its_message_has_left_the_tail() {
    let cluster = create_archiving_cluster();
    let (near, far, id) = create_far_pair(&cluster);
    near.send_text(id, "text").unwrap();
    let conversation = ConversationKey::from_pair(near.key, far.key);
    let edits = FoundEdits::from_state(&cluster.get_state(near.key.cell), conversation);
    let created_at = cluster.get_time().wall;
    near.execute(ConversationRequest::DeleteMessage { conversation_id: id, sequence: 1 }).unwrap();
    cluster.advance_time(ARCHIVE_TIME);
    let stream = conversation.into();
    assert_eq!(cluster.get_state(near.key.cell).streams.get_archived_sequence(stream), 1);

    let body = encode_content(&Content::Edit { target_sequence: 1, text: "secret".into() });
    let record = Record { sender: near.key, idempotency_key: None, created_at, body };
    let target = Some((near.key, created_at));
    let build_command = |append| AppendAnnotation { append, target, edits: edits.clone() };
    let holder = cluster.get_holder(near.key.cell);
    let result = cluster.block_on(holder.append_record(stream, record, None, build_command));
    assert_eq!(Vec::from_iter(near.list_history(id).iter().map(describe_message)), ["Deleted"]);
    assert!(result.is_err_and(|error| is_outdated_error(&error)));
}

#[test]
fn deletion_that_a_forced_recovery_repeats_erases_the_edits_too() {
    for edit_wait in [Duration::ZERO, ARCHIVE_TIME] {
        let cluster = create_archiving_cluster();
        let (near, far, id) = create_far_pair(&cluster);
        near.send_text(id, "text").unwrap();
        cluster.advance_time(ARCHIVE_TIME);
        near.execute(build_edit(id, 1, "secret")).unwrap();
        cluster.advance_time(edit_wait);
        let recover_cell = cluster.prepare_forced_recovery(near.key.cell);
        near.execute(ConversationRequest::DeleteMessage { conversation_id: id, sequence: 1 })
            .unwrap();
        cluster.advance_time(ARCHIVE_TIME);
        recover_cell();
        cluster.advance_time(ARCHIVE_TIME);
        let history = Vec::from_iter(far.list_history(id).iter().map(describe_message));
        assert_eq!(history, ["Deleted", "DeletedAnnotation"], "edit_wait={edit_wait:?}");
    }
}

#[test]
fn repeated_deletion_erases_an_archived_edit_that_no_lost_batch_names() {
    let cluster = create_archiving_cluster();
    let (near, far, id) = create_far_pair(&cluster);
    near.send_text(id, "text").unwrap();
    near.execute(build_edit(id, 1, "secret")).unwrap();
    cluster.advance_time(ARCHIVE_TIME);
    let (cell, now) = (near.key.cell, cluster.get_time().wall);
    let recover_cell = cluster.prepare_forced_recovery(cell);
    // A full batch can end between the erasure of a message and that of its edit.
    let conversation = ConversationKey::from_pair(near.key, far.key);
    let erasure = EraseMessage { conversation, sequence: 1, now };
    cluster.block_on(cluster.get_holder(cell).propose_command(cell, erasure)).unwrap();
    cluster.advance_time(ARCHIVE_TIME);
    recover_cell();
    cluster.advance_time(ARCHIVE_TIME);
    let history = Vec::from_iter(far.list_history(id).iter().map(describe_message));
    assert_eq!(history, ["Deleted", "DeletedAnnotation"]);
}

#[test]
fn annotation_needs_a_live_recent_message_that_its_sender_may_read() {
    use ErrorCode::{Forbidden, InvalidRequest, LimitExceeded, NotFound};
    let cluster = create_archiving_cluster();
    let (admin, member, id) = create_far_group(&cluster);
    let newcomer = TestUser::sign_up(&cluster, "chidi", LIMA);
    admin.send_text(id, "early").unwrap();
    admin
        .execute(ConversationRequest::AddMember {
            conversation_id: id,
            account_id: newcomer.id,
            role: None,
        })
        .unwrap();
    admin.send_text(id, "text").unwrap();
    let build_quote = |sequence| {
        let options = SendOptions { reply_to_sequence: Some(sequence), ..SendOptions::default() };
        ConversationRequest::SendMessage {
            conversation_id: id,
            text: "quote".into(),
            options: options.into_field(),
        }
    };
    let early = member.build_request(build_reaction(id, 4, "👍"));
    assert_eq!(cluster.execute_request(&early).unwrap_err().code, NotFound);
    for (user, request, code) in [
        (member, build_edit(id, 3, "foreign"), Forbidden),
        (member, build_reaction(id, 2, "👍"), NotFound),
        (member, build_reaction(id, 0, "👍"), NotFound),
        (member, build_reaction(id, u64::MAX, "👍"), NotFound),
        (member, build_reaction(id, 3, "yes"), InvalidRequest),
        (member, build_reaction(id, 3, &"👍".repeat(17)), InvalidRequest),
        (admin, build_edit(id, 3, ""), InvalidRequest),
        (newcomer, build_reaction(id, 1, "👍"), NotFound),
        (newcomer, build_quote(1), NotFound),
        (member, build_quote(4), NotFound),
    ] {
        assert_eq!(user.execute(request.clone()).err(), Some(code), "{request:?}");
    }
    let quote = to_message(member.execute(build_quote(3)).unwrap());
    assert_eq!(quote.details.unwrap().reply_to_sequence, Some(3));
    assert_eq!(cluster.execute_request(&early).unwrap_err().code, NotFound, "a refusal is final");

    for index in 0..=MAX_EDITS {
        let expected = (index == MAX_EDITS).then_some(LimitExceeded);
        assert_eq!(admin.execute(build_edit(id, 3, "edit")).err(), expected);
        cluster.advance_time(ARCHIVE_TIME / 3);
    }
    cluster.advance_time(MAX_EDIT_AGE);
    assert_eq!(admin.execute(build_edit(id, 1, "late")).err(), Some(LimitExceeded));
    while admin.send_text(id, "filler").unwrap().sequence < MAX_ANNOTATION_DISTANCE + 2 {}
    member.execute(build_reaction(id, 3, "1️⃣")).unwrap();
    assert_eq!(member.execute(build_reaction(id, 3, "👍")).err(), Some(LimitExceeded));
    assert_eq!(describe_record(newcomer, id, 3), "edit1️⃣");
}

#[test]
fn former_member_sees_no_later_annotation() {
    let cluster = create_archiving_cluster();
    let (admin, member, id) = create_far_group(&cluster);
    admin.send_text(id, "before").unwrap();
    admin
        .execute(ConversationRequest::RemoveMember { conversation_id: id, account_id: member.id })
        .unwrap();
    admin.execute(build_edit(id, 1, "after")).unwrap();
    assert_eq!([member, admin].map(|it| describe_record(it, id, 1)), ["before", "after"]);
    assert_eq!(member.execute(build_reaction(id, 1, "👍")).err(), Some(ErrorCode::NotFound));
}

#[test]
fn blocks_suspensions_and_account_deletions_apply_to_annotations() {
    let cluster = create_archiving_cluster();
    let (near, far, id) = create_far_pair(&cluster);
    near.send_text(id, "near").unwrap();
    far.send_text(id, "far").unwrap();
    let requests = [build_reaction(id, 1, "👍"), build_edit(id, 2, "secret")];
    let list_errors = || requests.clone().map(|it| far.execute(it).err());
    near.set_blocked(far, true);
    assert_eq!(list_errors(), [Some(ErrorCode::Blocked); 2]);
    near.set_blocked(far, false);
    set_suspended(far, true);
    assert_eq!(list_errors(), [Some(ErrorCode::Suspended); 2]);
    set_suspended(far, false);
    assert_eq!(list_errors(), [None; 2]);

    far.delete_account(PASSWORD).unwrap();
    assert_eq!(near.execute(build_edit(id, 1, "late")).err(), Some(ErrorCode::Blocked));
    cluster.advance_time(60 * DELIVERY_TIME);
    let history = Vec::from_iter(near.list_history(id).iter().map(describe_message));
    assert_eq!(history, ["near", "Deleted", "DeletedAnnotation", "DeletedAnnotation"]);
}

#[test]
fn search_for_an_archived_key_shares_the_round_trip_of_an_archived_target() {
    let cluster = create_archiving_cluster();
    let (user, _, id) = create_far_pair(&cluster);
    user.send_text(id, "hello").unwrap();
    user.measure_write(Some("first"), build_reaction(id, 1, "👍"));
    cluster.advance_time(ARCHIVE_TIME);
    let [fresh_duration, text_duration] =
        [None, Some("second")].map(|key| user.measure_write(key, build_edit(id, 1, "edited")));
    let limit = fresh_duration + crate::testing::LINK_DELAY;
    assert!(text_duration < limit, "{text_duration:?}, {fresh_duration:?}");
}

#[test]
fn edit_can_remove_a_caption_and_a_reaction_can_be_the_longest_emoji() {
    use zimra_protocol::api::{Attachment, MediaPurpose};
    let cluster = create_cluster();
    let (near, far, id) = create_far_pair(&cluster);
    let file =
        far.upload_file(MediaPurpose::Message, &crate::media::tests::generate_content(1, 99));
    let options = SendOptions { attachments: vec![Attachment::new(file)], ..Default::default() };
    let (text, options) = ("caption".into(), options.into_field());
    far.execute(ConversationRequest::SendMessage { conversation_id: id, text, options }).unwrap();
    let kiss =
        "\u{1f469}\u{1f3fd}\u{200d}\u{2764}\u{fe0f}\u{200d}\u{1f48b}\u{200d}\u{1f468}\u{1f3ff}";
    let requests = [(far, build_edit(id, 1, "")), (near, build_reaction(id, 1, kiss))];
    assert_eq!(requests.map(|(user, request)| user.execute(request).err()), [None; 2]);
    cluster.advance_time(Duration::from_secs(1));
    for user in [near, far] {
        assert_eq!([describe_record(user, id, 1), describe_row(user).0], [kiss, ""]);
    }
}
