//! A list never loses a title, name or last message that the same account has read.

use zimra_protocol::api::{AccountRequest, ConversationKind};

use super::*;

/// Returns an admin in the home cell of the group "Old", a member in another cell, and the group.
fn create_far_group(cluster: &TestCluster) -> (TestUser<'_>, TestUser<'_>, ConversationId) {
    let admin = TestUser::sign_up(cluster, "amara", LAGOS);
    let member = TestUser::sign_up(cluster, "bashir", DHAKA);
    let conversation_id = admin.create_conversation(&[member], Some("Old")).unwrap();
    cluster.advance_time(60 * DELIVERY_TIME);
    (admin, member, conversation_id)
}

fn get_listed_kind(user: TestUser) -> ConversationKind {
    user.list_conversations(SyncPosition::Newest, 1).items.remove(0).kind
}

fn build_group_kind(title: &str) -> ConversationKind {
    ConversationKind::Group { title: title.into() }
}

/// Starts to set the title "New", and does not wait for the reply.
fn start_rename(admin: TestUser, conversation_id: ConversationId) {
    let change = ConversationRequest::SetTitle { conversation_id, title: "New".into() };
    let (change, holder) = (admin.build_request(change), admin.cluster.get_holder(admin.key.cell));
    holder.spawn_task(async move |it| drop(it.handle_request(&change, 0).await.unwrap()));
}

#[test]
#[should_panic(expected = "the title went backward")]
fn title_does_not_go_backward_when_a_rename_follows_a_message() {
    for delay_ms in (0..100).step_by(10) {
        let cluster = create_cluster();
        let (admin, member, conversation_id) = create_far_group(&cluster);
        cluster.advance_time(Duration::from_millis(delay_ms));
        member.send_text(conversation_id, "hello").unwrap();
        start_rename(admin, conversation_id);
        let is_new = Vec::from_iter((0..100).map(|_| {
            let kind = get_listed_kind(member);
            cluster.advance_time(DELIVERY_TIME / 100);
            kind == build_group_kind("New")
        }));
        assert_eq!(is_new.last(), Some(&true));
        assert!(is_new.is_sorted(), "the title went backward");
    }
}

#[test]
#[should_panic(expected = "the list has an older name")]
fn list_has_the_name_that_a_read_of_the_conversation_revealed() {
    let cluster = create_cluster();
    let (reader, peer, conversation_id) = create_far_pair(&cluster);
    peer.send_text(conversation_id, "hello").unwrap();
    cluster.advance_time(10 * DELIVERY_TIME);
    for number in 0..10 {
        let display_name = Some(format!("Name {number}"));
        peer.execute(AccountRequest::UpdateProfile { display_name, bio: None }).unwrap();
        let expected = reader.get_conversation(conversation_id).unwrap().kind;
        assert_eq!(get_listed_kind(reader), expected, "the list has an older name");
    }
}

#[test]
#[should_panic(expected = "the row lost its title")]
fn active_row_of_an_unreachable_cell_stays_complete_across_a_planned_handoff() {
    let cluster = create_cluster();
    let (admin, member, conversation_id) = create_far_group(&cluster);
    for _ in 0..5 {
        admin.send_text(conversation_id, "hello").unwrap();
        cluster.advance_time(DELIVERY_TIME / 2);
    }
    admin.set_cell_reachable(false);
    assert_eq!(get_listed_kind(member), build_group_kind("Old"));
    let (cell, successor) = (member.key.cell, zimra_protocol::SatelliteId(9));
    let handoff_time = cluster.get_time().monotonic + DELIVERY_TIME;
    cluster.get_holder(cell).prepare_handoff(cell, successor, handoff_time);
    cluster.advance_time(DELIVERY_TIME);
    cluster.move_lease_to(cell, successor);
    cluster.advance_time(DELIVERY_TIME);
    assert_eq!(get_listed_kind(member), build_group_kind("Old"), "the row lost its title");
}

#[test]
#[should_panic(expected = "a former member reads a later title")]
fn former_member_reads_no_title_that_the_list_of_a_member_fetched() {
    let cluster = create_cluster();
    let admin = TestUser::sign_up(&cluster, "amara", LAGOS);
    let [member, former] = ["bashir", "chidi"].map(|it| TestUser::sign_up(&cluster, it, DHAKA));
    let conversation_id = admin.create_conversation(&[member, former], Some("Old")).unwrap();
    admin.drop_notices(DELIVERY_TIME / 10, || {
        let account_id = former.id;
        admin.execute(ConversationRequest::RemoveMember { conversation_id, account_id }).unwrap();
    });
    assert_eq!([member, former].map(|user| user.list_history(conversation_id).len()), [1; 2]);
    admin.drop_notices(DELIVERY_TIME / 10, || start_rename(admin, conversation_id));
    get_listed_kind(member);
    for _ in 0..100 {
        let kind = get_listed_kind(former);
        assert_ne!(kind, build_group_kind("New"), "a former member reads a later title");
        cluster.advance_time(DELIVERY_TIME / 100);
    }
}
