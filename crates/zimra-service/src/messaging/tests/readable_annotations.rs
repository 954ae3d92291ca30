//! A member gets the current annotations of each message that it can read, and no text of any other.

use zimra_protocol::api::MessageContent;
use zimra_protocol::limits::MAX_ANNOTATION_DISTANCE;

use super::annotations::{
    build_edit, build_reaction, describe_message, describe_record, describe_row,
};
use super::*;
use crate::messaging::{TakeDownMessage, take_down_message};
use crate::testing::user::{LIMA, PASSWORD};

fn set_membership(admin: TestUser, conversation_id: ConversationId, member: TestUser, is_in: bool) {
    let account_id = member.id;
    let request = match is_in {
        true => ConversationRequest::AddMember { conversation_id, account_id, role: None },
        false => ConversationRequest::RemoveMember { conversation_id, account_id },
    };
    admin.execute(request).unwrap();
}

/// Returns the text of each edit among `records`, or `None` if it is withheld.
fn list_edit_texts(records: &[Message]) -> Vec<Option<String>> {
    let texts = records.iter().filter_map(|record| match &record.content {
        MessageContent::Edit { text, .. } => {
            assert_eq!(text.is_empty(), record.is_withheld(), "{record:?}");
            Some(Some(text.clone()).filter(|it| !it.is_empty()))
        }
        _ => None,
    });
    texts.collect()
}

#[test]
fn edit_is_withheld_from_a_member_that_cannot_read_its_message() {
    // The newcomer shares a cell with the group, with an earlier member, or with nobody.
    for (home, was_member) in [(LAGOS, false), (DHAKA, false), (LIMA, false), (DHAKA, true)] {
        let cluster = create_cluster();
        let (admin, member, id) = create_far_group(&cluster);
        let newcomer = TestUser::sign_up(&cluster, "chidi", home);
        if was_member {
            [true, false].into_iter().for_each(|it| set_membership(admin, id, newcomer, it));
        }
        let users = [newcomer, member];
        let cursors = users.map(|it| it.list_conversations(SyncPosition::Newest, 1).since_cursor);
        let streams = users.map(|it| it.subscribe(None));
        let early_sequence = admin.send_text(id, "early").unwrap().sequence;
        set_membership(admin, id, newcomer, true);
        let late_sequence = admin.send_text(id, "late").unwrap().sequence;
        for (sequence, text) in [(late_sequence, "public"), (early_sequence, "secret")] {
            admin.execute(build_edit(id, sequence, text)).unwrap();
            cluster.advance_time(DELIVERY_TIME);
        }
        for (index, secret) in [None, Some("secret".to_owned())].into_iter().enumerate() {
            let (user, expected) = (users[index], [Some("public".to_owned()), secret]);
            assert_eq!(list_edit_texts(&user.list_history(id)), expected);
            assert_eq!(list_edit_texts(&select_messages(&streams[index].take_events())), expected);
            cluster.move_lease(user.key.cell);
            let stream = user.subscribe(Some(cursors[index]));
            cluster.advance_time(DELIVERY_TIME);
            assert_eq!(list_edit_texts(&select_messages(&stream.take_events())), expected);
        }
    }
}

#[test]
fn event_of_an_edit_of_a_recent_message_needs_no_fetch() {
    let cluster = create_cluster();
    let (admin, member, id) = create_far_group(&cluster);
    let stream = member.subscribe(None);
    admin.send_text(id, "helo").unwrap();
    admin.execute(build_edit(id, 1, "hello")).unwrap();
    cluster.advance_time(DELIVERY_TIME);
    assert_eq!(list_edit_texts(&select_messages(&stream.take_events())), [Some("hello".into())]);
    let satellite = cluster.get_holder(member.key.cell).address.satellite;
    assert_eq!(cluster.get_metric(satellite, "event_fetches_total"), 0);
}

#[test]
fn member_that_is_added_again_sees_the_annotations_from_its_absence() {
    let cluster = create_cluster();
    let (admin, member, id) = create_far_group(&cluster);
    for text in ["at 5", "other"] {
        admin.send_text(id, text).unwrap();
    }
    admin.execute(build_reaction(id, 1, "👍")).unwrap();
    set_membership(admin, id, member, false);
    let unreadable_sequence = admin.send_text(id, "secret").unwrap().sequence;
    for request in [
        build_edit(id, 1, "at 7"),
        build_reaction(id, 1, ""),
        build_edit(id, 2, "replaced"),
        build_edit(id, unreadable_sequence, "secret too"),
    ] {
        admin.execute(request).unwrap();
    }
    assert_eq!(describe_record(member, id, 1), "at 5👍");
    set_membership(admin, id, member, true);
    admin.execute(build_edit(id, 2, "latest")).unwrap();
    // A second departure undoes nothing that the member has read.
    for is_member in [true, false] {
        set_membership(admin, id, member, is_member);
        let history = Vec::from_iter(member.list_history(id).iter().map(describe_message));
        assert_eq!(history[..2], ["at 7", "latest"]);
        assert!(history.iter().all(|it| !it.contains("secret")), "{history:?}");
        assert_eq!([1, 2].map(|it| describe_record(member, id, it)), ["at 7", "latest"]);
    }
}

#[test]
fn erasure_of_an_annotation_from_an_absence_is_an_event() {
    for (home, delay_s) in [(LAGOS, 1), (LIMA, 1), (LAGOS, 60), (LIMA, 60)] {
        let cluster = super::annotations::create_archiving_cluster();
        let (admin, reactor, id) = create_far_group(&cluster);
        let [reader, former] = ["reader", "former"].map(|it| TestUser::sign_up(&cluster, it, home));
        [reader, former].into_iter().for_each(|it| set_membership(admin, id, it, true));
        let target = admin.send_text(id, "old").unwrap().sequence;
        [reader, former].into_iter().for_each(|it| set_membership(admin, id, it, false));
        let sequence = admin.send_text(id, "unreadable").unwrap().sequence;
        admin.execute(build_edit(id, target, "new")).unwrap();
        reactor.execute(build_reaction(id, target, "👍")).unwrap();
        reactor.execute(build_reaction(id, sequence, "👎")).unwrap();
        admin.execute(build_edit(id, sequence, "still unreadable")).unwrap();
        set_membership(admin, id, reader, true);
        assert_eq!(describe_record(reader, id, target), "new👍");
        cluster.advance_time(Duration::from_secs(delay_s));

        let streams = [reader, former].map(|it| it.subscribe(None));
        admin
            .execute(ConversationRequest::DeleteMessage { conversation_id: id, sequence })
            .unwrap();
        let group = cluster.get_access_service().shared.cipher.decrypt_conversation(id).unwrap();
        let call = TakeDownMessage(group, sequence + 1);
        cluster.block_on(take_down_message(&cluster.get_holder(admin.key.cell), &call)).unwrap();
        reactor.delete_account(PASSWORD).unwrap();
        cluster.advance_time(10 * DELIVERY_TIME);
        let deleted_sequences = streams.map(|stream| {
            Vec::from_iter(stream.take_events().into_iter().filter_map(|it| match it.body {
                EventBody::Conversation { deleted_sequence, .. } => deleted_sequence,
                _ => None,
            }))
        });
        assert_eq!(deleted_sequences, [vec![sequence + 1, sequence + 2], vec![]]);
        assert_eq!(describe_record(reader, id, target), "old");
    }
}

#[test]
fn pages_across_long_absences_are_shorter_and_omit_no_record() {
    let cluster = create_cluster();
    let (admin, member, id) = create_far_group(&cluster);
    for _ in 0..3 {
        let sequence = admin.send_text(id, "old").unwrap().sequence;
        set_membership(admin, id, member, false);
        (0..MAX_ANNOTATION_DISTANCE * 2 / 3).for_each(|_| drop(admin.send_text(id, "x").unwrap()));
        admin.execute(build_edit(id, sequence, "new")).unwrap();
        set_membership(admin, id, member, true);
    }
    for mut range in [MessageRange::After(0), MessageRange::Newest] {
        let (mut records, mut page_count) = (Vec::new(), 0);
        loop {
            let (page, has_more) = member.list_page(id, range, 200).unwrap();
            range = match range {
                MessageRange::After(_) => MessageRange::After(page[page.len() - 1].sequence),
                _ => MessageRange::Before(page[0].sequence),
            };
            page_count += 1;
            records.extend(page);
            if !has_more {
                break;
            }
        }
        let new_count = records.iter().filter(|it| describe_message(it) == "new").count();
        assert_eq!((records.len(), new_count, page_count), (9, 3, 2));
    }
}

#[test]
fn list_shows_the_previous_edit_after_the_takedown_of_the_latest() {
    for has_later_reaction in [false, true] {
        let cluster = create_cluster();
        let (near, far, id) = create_far_pair(&cluster);
        near.send_text(id, "original").unwrap();
        for text in ["first", "second"] {
            near.execute(build_edit(id, 1, text)).unwrap();
        }
        if has_later_reaction {
            far.execute(build_reaction(id, 1, "👍")).unwrap();
        }
        let call = TakeDownMessage(ConversationKey::from_pair(near.key, far.key), 3);
        cluster.block_on(take_down_message(&cluster.get_holder(near.key.cell), &call)).unwrap();
        for _ in 0..2 {
            cluster.advance_time(DELIVERY_TIME);
            assert_eq!([near, far].map(|it| describe_row(it).0), ["first"; 2]);
            far.execute(build_reaction(id, 1, "🎉")).unwrap();
        }
    }
}

/// 0.6.0 logs no change here, and its replicas apply the same command.
#[test]
fn block_of_a_third_account_changes_no_row_whose_edit_is_erased() {
    let cluster = create_cluster();
    let (admin, _, id) = create_far_group(&cluster);
    admin.send_text(id, "original").unwrap();
    admin.execute(build_edit(id, 1, "edited")).unwrap();
    let group = cluster.get_access_service().shared.cipher.decrypt_conversation(id).unwrap();
    let call = TakeDownMessage(group, 2);
    cluster.block_on(take_down_message(&cluster.get_holder(admin.key.cell), &call)).unwrap();
    let stranger = TestUser::sign_up(&cluster, "stranger", LAGOS);
    cluster.advance_time(DELIVERY_TIME);
    let cursor = admin.list_conversations(SyncPosition::Newest, 1).since_cursor;
    admin.set_blocked(stranger, true);
    assert_eq!(admin.list_conversations(SyncPosition::Since(cursor), 20).items, []);
}

#[test]
fn erasure_of_a_deleted_account_restores_no_replaced_text_or_reaction() {
    let cluster = create_cluster();
    let (admin, member, id) = create_far_group(&cluster);
    admin.send_text(id, "kept").unwrap();
    member.send_text(id, "replaced").unwrap();
    for (text, emoji) in [("first", "👎"), ("second", "🎉"), ("latest", "")] {
        (0..250).for_each(|_| drop(admin.send_text(id, "filler").unwrap()));
        member.execute(build_edit(id, 2, text)).unwrap();
        member.execute(build_reaction(id, 1, emoji)).unwrap();
    }
    member.delete_account(PASSWORD).unwrap();
    let mut texts = Vec::new();
    for _ in 0..300 {
        let (page, _) = admin.list_page(id, MessageRange::After(0), 2).unwrap();
        texts.push(Vec::from_iter(page.iter().map(describe_message)).join(" "));
        cluster.advance_time(DELIVERY_TIME / 100);
    }
    texts.dedup();
    assert_eq!(texts, ["kept latest", "kept Deleted"]);
    for sequence in [253, 254, 505, 506, 757, 758] {
        assert_eq!(describe_record(admin, id, sequence), "DeletedAnnotation");
    }
}
