//! Event streams that omit the older part of their backlog.

use super::*;

/// Returns the numbers that `events` deliver, and those that they report as omitted.
fn split_sequences(events: &[Event], id: ConversationId) -> (Vec<u64>, Vec<u64>) {
    let (mut delivered, mut omitted) = (Vec::new(), Vec::new());
    for event in events.iter().filter(|it| it.body.get_conversation_id() == Some(id)) {
        match event.body {
            EventBody::Message(ref message) => delivered.push(message.sequence),
            EventBody::Gap { after, before, .. } => omitted.extend(after + 1..before),
            _ => {}
        }
    }
    (delivered, omitted)
}

#[test]
fn stream_delivers_the_newest_records_and_reports_the_others_once() {
    let cluster = create_cluster();
    let (near, far, direct_id) = create_far_pair(&cluster);
    let ids = [direct_id, near.create_conversation(&[far], Some("Group")).unwrap()];
    near.send_text(direct_id, "seen").unwrap();
    cluster.advance_time(DELIVERY_TIME);
    let cursor = far.list_conversations(SyncPosition::Newest, 20).since_cursor;
    for index in 0..1400 {
        near.send_text(ids[index % 2], "missed").unwrap();
    }
    near.execute(ConversationRequest::DeleteMessage { conversation_id: direct_id, sequence: 1 })
        .unwrap();
    far.execute(ConversationRequest::MarkRead { conversation_id: direct_id, sequence: 9 }).unwrap();
    cluster.advance_time(200 * DELIVERY_TIME);

    for limit in [0, 3, 200] {
        let stream = far.subscribe_with_backlog_limit(Some(cursor), limit);
        cluster.advance_time(10 * DELIVERY_TIME);
        let events = stream.take_events();
        for (id, first, last) in [(ids[0], 2, 701), (ids[1], 1, 700)] {
            let boundary = last + 1 - u64::from(limit);
            let expected = (Vec::from_iter(boundary..=last), Vec::from_iter(first..boundary));
            assert_eq!(split_sequences(&events, id), expected, "{limit}");
        }
        let others =
            events.iter().map(|it| &it.body).filter(|it| !matches!(it, EventBody::Message(_)));
        let others = Vec::from_iter(others.filter(|it| !matches!(it, EventBody::Gap { .. })));
        assert_eq!(events.len(), 2 * limit as usize + 5, "each conversation has one gap");
        assert!(others.contains(&&EventBody::Read { conversation_id: direct_id, sequence: 9 }));
        let deletion =
            EventBody::Conversation { conversation_id: direct_id, deleted_sequence: Some(1) };
        assert!(others.contains(&&deletion));
        assert_eq!(events.last().unwrap().body, EventBody::CaughtUp);

        // Every cursor resumes without a record that is neither delivered nor reported.
        for index in [0, 1, events.len() / 2, events.len() - 1] {
            let resumed = far.subscribe_with_backlog_limit(Some(events[index].cursor), limit);
            cluster.advance_time(10 * DELIVERY_TIME);
            let all = [&events[..=index], &resumed.take_events()].concat();
            let (delivered, mut omitted) = split_sequences(&all, ids[1]);
            omitted.sort_unstable();
            omitted.dedup();
            assert_eq!([omitted, delivered].concat(), Vec::from_iter(1..=700), "{limit}, {index}");
        }
    }
}

#[test]
fn stream_omits_nothing_after_it_has_caught_up() {
    let cluster = create_cluster();
    let (near, far, conversation_id) = create_far_pair(&cluster);
    let stream = far.subscribe_with_backlog_limit(None, 0);
    near.drop_notices(DELIVERY_TIME, || {
        (0..40).for_each(|_| drop(near.send_text(conversation_id, "new")))
    });
    cluster.advance_time(30 * DELIVERY_TIME);
    let events = stream.take_events();
    assert_eq!(events[0].body, EventBody::CaughtUp);
    assert_eq!(list_sequences(&select_messages(&events[1..])), Vec::from_iter(1..=40));
    assert_eq!(events.len(), 41);
    assert_eq!(
        far.subscribe_with_backlog_limit(None, 201).take_error(),
        Some(ErrorCode::InvalidRequest)
    );
}
