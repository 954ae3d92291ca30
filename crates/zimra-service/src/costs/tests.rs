//! One account's costly requests beside those of an unrelated account in its cell.

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use zimra_protocol::api::{ConversationRequest, MessageRange, Operation, Response, SyncPosition};
use zimra_protocol::limits::MAX_TEXT_BYTES;
use zimra_protocol::{ConversationId, SatelliteId};

use super::*;
use crate::testing::TestCluster;
use crate::testing::user::{LAGOS, TestUser};

const BURST_LENGTH: usize = 200;

fn create_cluster() -> TestCluster {
    TestCluster::with_config(|config| {
        config.limits.account_writes.burst = u32::MAX;
        config.limits.account_new_conversations.burst = u32::MAX;
        config.archive_tail_age_s = 5;
    })
}

fn sign_up_users(cluster: &TestCluster, user_count: usize) -> Vec<TestUser<'_>> {
    (0..user_count)
        .map(|index| TestUser::sign_up(cluster, &format!("user{index}"), LAGOS))
        .collect()
}

fn build_send(conversation_id: ConversationId, text: &str) -> Operation {
    ConversationRequest::SendMessage { conversation_id, text: text.into(), options: None }.into()
}

/// Starts [`BURST_LENGTH`] requests of one account, and then one of another. Returns each result in the
/// order of completion, with whether it is the other's.
fn run_burst(
    (user, operation): (TestUser, Operation),
    (other, other_operation): (TestUser, Operation),
) -> Vec<(bool, Result<Response, Error>)> {
    let burst = (0..BURST_LENGTH).map(|_| (false, user.build_request(operation.clone())));
    let requests = burst.chain([(true, other.build_request(other_operation))]);
    let runs =
        FuturesUnordered::from_iter(requests.map(async |(is_other, request)| {
            (is_other, user.cluster.send_request(&request).await)
        }));
    user.cluster.block_on(runs.collect())
}

/// Checks that all requests succeed, and that under half of the burst precedes the other account's.
fn check_isolation(burst: (TestUser, Operation), other: (TestUser, Operation)) {
    let results = run_burst(burst, other);
    assert_eq!(results.iter().find_map(|it| it.1.as_ref().err()), None);
    let index = results.iter().position(|it| it.0).unwrap();
    assert!(index < BURST_LENGTH / 2, "the other account has waited for {index} requests");
}

#[test]
fn send_passes_a_burst_of_any_costly_write() {
    let cluster = create_cluster();
    let users = sign_up_users(&cluster, 202);
    let [user, other, members @ ..] = &users[..] else { unreachable!() };
    let notes = other.create_conversation(&[], Some("Notes")).unwrap();
    let conversation_id = user.create_conversation(members, Some("Group")).unwrap();
    let own_notes = user.create_conversation(&[], Some("Notes")).unwrap();
    user.send_text(conversation_id, "text").unwrap();
    let member_ids = members.iter().map(|it| it.id).collect();
    let (title, emoji) = (Some("Title".to_owned()), Some("👍".to_owned()));
    for operation in [
        build_send(conversation_id, "text"),
        build_send(own_notes, &"x".repeat(MAX_TEXT_BYTES)),
        ConversationRequest::CreateConversation { member_ids, title }.into(),
        ConversationRequest::SetReaction { conversation_id, sequence: 1, emoji }.into(),
        ConversationRequest::SetTitle { conversation_id, title: "Title".into() }.into(),
    ] {
        check_isolation((*user, operation), (*other, build_send(notes, "text")));
    }
}

#[test]
fn costly_writes_of_two_accounts_take_turns() {
    let cluster = create_cluster();
    let users = sign_up_users(&cluster, 2);
    let [first, second] = [users[0], users[1]].map(|user| {
        let id = user.create_conversation(&[], Some("Notes")).unwrap();
        (user, build_send(id, &"x".repeat(MAX_TEXT_BYTES)))
    });
    check_isolation(first, second);
}

#[test]
fn write_that_waits_too_long_gets_a_retry_signal_and_is_not_stored() {
    let cluster = create_cluster();
    let users = sign_up_users(&cluster, 2);
    let [id, notes] = [0, 1].map(|it| users[it].create_conversation(&[], Some("Notes")).unwrap());
    cluster.set_commit_delay(Duration::from_millis(700));
    let send = build_send(id, &"x".repeat(MAX_TEXT_BYTES));
    let results = run_burst((users[0], send), (users[1], build_send(notes, "text")));
    let errors =
        Vec::from_iter(results.iter().filter_map(|it| Some((it.0, it.1.clone().err()?.code))));
    assert!(!errors.is_empty() && errors.iter().all(|it| *it == (false, ErrorCode::Overloaded)));
    let stored_count = users[0].get_conversation(id).unwrap().last_sequence as usize;
    assert_eq!(stored_count + errors.len(), BURST_LENGTH);
}

#[test]
fn lists_of_large_inboxes_take_turns() {
    let cluster = create_cluster();
    let users = sign_up_users(&cluster, 2);
    (0..4200).for_each(|_| _ = users[0].create_conversation(&users[1..], Some("Group")).unwrap());
    let (position, allow_unresolved) = (SyncPosition::Newest, false);
    let list =
        || ConversationRequest::ListConversations { position, limit: 1, allow_unresolved }.into();
    check_isolation((users[0], list()), (users[1], list()));
}

/// Archives all records of the cell of `user`, and moves its lease off the archive's holders.
fn archive_records(user: TestUser) {
    let (cluster, cell) = (user.cluster, user.key.cell);
    cluster.advance_time(Duration::from_secs(300));
    let holders: [SatelliteId; 3] = cluster.get_holder(cell).list_archive_holders(cell)[0].holders;
    while holders.contains(&cluster.get_holder(cell).address.satellite) {
        cluster.move_lease(cell);
    }
}

fn build_reaction(conversation_id: ConversationId, sequence: u64) -> ConversationRequest {
    ConversationRequest::SetReaction { conversation_id, sequence, emoji: Some("👍".into()) }
}

fn build_first_page(conversation_id: ConversationId) -> Operation {
    let range = MessageRange::After(0);
    ConversationRequest::ListMessages { conversation_id, range, limit: 1 }.into()
}

/// The archive's link carries 30 of the long texts within the timeout of a call.
#[test]
fn searches_for_annotations_and_senders_transfer_no_other_text() {
    let cluster = create_cluster();
    let users = sign_up_users(&cluster, 3);
    let [author, reader, blocked] = users[..] else { unreachable!() };
    let id = author.create_conversation(&[reader, blocked], Some("Group")).unwrap();
    author.send_text(id, "first").unwrap();
    (0..300).for_each(|_| _ = blocked.send_text(id, &"x".repeat(MAX_TEXT_BYTES)).unwrap());
    author.send_text(id, "last").unwrap();
    let build_edit = |sequence, text: &str| ConversationRequest::EditMessage {
        conversation_id: id,
        sequence,
        text: text.into(),
    };
    author.execute(build_edit(302, "last, edited")).unwrap();
    author.execute(build_edit(1, "first, edited")).unwrap();
    (0..20).for_each(|_| _ = reader.execute(build_reaction(id, 1)).unwrap());
    archive_records(author);
    cluster.set_link_rate(500_000);

    let get_edit = |message: &zimra_protocol::api::Message| {
        message.details.clone().and_then(|it| it.edit).map(|it| it.text)
    };
    let (page, _) = reader.list_page(id, MessageRange::After(0), 1).unwrap();
    assert_eq!(get_edit(&page[0]).as_deref(), Some("first, edited"));
    assert_eq!(page[0].details.as_ref().unwrap().reactions.len(), 1);
    let block =
        zimra_protocol::api::PostRequest::SetBlocked { account_id: blocked.id, is_blocked: true };
    reader.execute(block).unwrap();
    let conversation = reader.get_conversation(id).unwrap();
    assert_eq!(get_edit(&conversation.last_message.unwrap()).as_deref(), Some("last, edited"));
    assert_eq!(conversation.unread_count, 2);
    author
        .execute(ConversationRequest::DeleteMessage { conversation_id: id, sequence: 1 })
        .unwrap();
    let (page, _) = reader.list_page(id, MessageRange::After(303), 1).unwrap();
    assert_eq!(page[0].content, zimra_protocol::api::MessageContent::DeletedAnnotation);
}

#[test]
fn searches_of_two_accounts_take_turns_at_the_archive() {
    let cluster = create_cluster();
    let users = sign_up_users(&cluster, 2);
    let id = users[0].create_conversation(&users[1..], Some("Group")).unwrap();
    (0..200).for_each(|_| _ = users[0].send_text(id, "text").unwrap());
    users[0].execute(build_reaction(id, 1)).unwrap();
    archive_records(users[0]);
    check_isolation((users[0], build_first_page(id)), (users[1], build_first_page(id)));
}

#[test]
fn slow_reads_of_one_account_keep_few_permits_of_their_class() {
    let cluster = create_cluster();
    let users = sign_up_users(&cluster, 2);
    let id = users[0].create_conversation(&users[1..], Some("Group")).unwrap();
    for round_count in 1..=2 {
        run_burst((users[0], build_first_page(id)), (users[1], build_first_page(id)));
        let expected = round_count * (BURST_LENGTH - MAX_COUNTED_READS);
        assert_eq!(cluster.count_released_permits(), expected);
    }
}
