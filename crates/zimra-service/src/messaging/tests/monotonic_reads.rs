//! A list never loses a title, name or last message that the same account has read.

use zimra_protocol::api::{AccountRequest, ConversationKind, PageQuery, Post};
use zimra_protocol::codec::Encoded;

use super::*;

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

/// The reads that show an account's display name.
#[derive(Clone, Copy, Debug)]
enum Route {
    Profile,
    List,
    Conversation,
    Following,
    Posts,
    Feed,
}

fn read_name(
    reader: TestUser,
    peer: TestUser,
    conversation_id: ConversationId,
    route: Route,
) -> Option<String> {
    let get_peer = |kind| match kind {
        ConversationKind::Direct { peer } => Some(peer),
        _ => None,
    };
    let page = PageQuery { cursor: None, limit: 1 };
    let response = match route {
        Route::Profile => reader.execute(AccountRequest::GetProfile { account_id: Some(peer.id) }),
        Route::List => return Some(get_peer(get_listed_kind(reader))?.display_name),
        Route::Conversation => {
            reader.execute(ConversationRequest::GetConversation { conversation_id })
        }
        Route::Following => reader.execute(PostRequest::ListFollowing { page }),
        Route::Posts => reader.execute(PostRequest::ListPosts { account_id: Some(peer.id), page }),
        Route::Feed => {
            reader.execute(PostRequest::GetFeed { position: SyncPosition::Newest, limit: 1 })
        }
    };
    let get_author = |post: &Encoded<Post>| post.decode().unwrap().author;
    let summary = match response.unwrap() {
        Response::Profile(profile) => Some(profile.account),
        Response::Conversation(conversation) => get_peer(conversation.kind),
        Response::Accounts(mut page) => page.items.pop(),
        Response::Posts(page) => page.items.first().map(get_author),
        Response::Feed(page) => page.items.decode().unwrap().pop().map(|post| post.author),
        response => panic!("expected a name, got {response:?}"),
    };
    Some(summary?.display_name)
}

#[test]
fn no_route_has_an_older_name_than_any_other_has_revealed() {
    use Route::*;
    let routes = [Profile, List, Conversation, Following, Posts, Feed];
    for (home, is_following) in [(DHAKA, true), (DHAKA, false), (LAGOS, true)] {
        let cluster = create_cluster();
        let [reader, peer] = [("amara", LAGOS), ("bashir", home)]
            .map(|(handle, home)| TestUser::sign_up(&cluster, handle, home));
        let conversation_id = reader.create_conversation(&[peer], None).unwrap();
        peer.execute(PostRequest::CreatePost { text: "post".into(), reply_to: None }).unwrap();
        reader.execute(PostRequest::SetFollowing { account_id: peer.id, is_following }).unwrap();
        for (index, first) in (0..).zip(routes.iter().flat_map(|&route| [route; 20])) {
            cluster.advance_time(2 * DELIVERY_TIME);
            read_name(reader, peer, conversation_id, Feed);
            let display_name = Some(format!("Name {index}"));
            let rename =
                AccountRequest::UpdateProfile { display_name: display_name.clone(), bio: None };
            peer.execute(rename).unwrap();
            cluster.advance_time(index % 20 * DELIVERY_TIME / 20);
            if read_name(reader, peer, conversation_id, first) == display_name {
                for second in [[List, Feed], [Feed, List]][index as usize % 2] {
                    let name = read_name(reader, peer, conversation_id, second);
                    assert!(name.is_none() || name == display_name, "{second:?} after {first:?}");
                }
            }
        }
    }
}
