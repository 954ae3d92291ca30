//! A list never loses a title, name or last message that the same account has read.

use futures::FutureExt;
use zimra_protocol::api::{AccountRequest, ConversationKind, PageQuery, Post};
use zimra_protocol::codec::Encoded;
use zimra_social::publishing::DeliverHead;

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
        peer.execute(PostRequest::CreatePost {
            text: "post".into(),
            reply_to: None,
            attachments: Vec::new(),
        })
        .unwrap();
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

/// Returns a reader, a peer in another cell with one post, and their conversation.
fn create_posting_peer(cluster: &TestCluster) -> (TestUser<'_>, TestUser<'_>, ConversationId) {
    let reader = TestUser::sign_up(cluster, "amara", LAGOS);
    let peer = TestUser::sign_up(cluster, "bashir", DHAKA);
    let conversation_id = reader.create_conversation(&[peer], None).unwrap();
    cluster.advance_time(DELIVERY_TIME);
    peer.execute(PostRequest::CreatePost {
        text: "post".into(),
        reply_to: None,
        attachments: Vec::new(),
    })
    .unwrap();
    (reader, peer, conversation_id)
}

fn set_new_name(user: TestUser) {
    user.execute(AccountRequest::UpdateProfile { display_name: Some("New".into()), bio: None })
        .unwrap();
}

#[test]
fn list_has_the_name_that_the_feed_had_before_an_unfollow() {
    let cluster = create_cluster();
    let (reader, peer, conversation_id) = create_posting_peer(&cluster);
    let set_following = |is_following| {
        reader.execute(PostRequest::SetFollowing { account_id: peer.id, is_following }).unwrap()
    };
    set_following(true);
    cluster.advance_time(10 * DELIVERY_TIME);
    peer.drop_notices(DELIVERY_TIME, || set_new_name(peer));
    // The feed's notice arrives, as with a later post, while that of the names awaits its retry.
    let head = cluster.get_state(peer.key.cell).publishing.get_head(peer.key.index);
    let followers =
        cluster.get_state(reader.key.cell).publishing.feeds.list_followers(peer.key).collect();
    let (holder, command) =
        (cluster.get_holder(reader.key.cell), DeliverHead { author: peer.key, head, followers });
    cluster.block_on(holder.propose_command(reader.key.cell, command)).unwrap();
    set_following(false);
    assert_eq!(read_name(reader, peer, conversation_id, Route::List).unwrap(), "New");
}

#[test]
fn feed_has_the_name_that_a_list_showed_during_the_follow() {
    let cluster = create_cluster();
    let (reader, peer, conversation_id) = create_posting_peer(&cluster);
    // Another follower leaves the post with the old name in the holder's cache.
    let other = TestUser::sign_up(&cluster, "chidi", LAGOS);
    let follow = PostRequest::SetFollowing { account_id: peer.id, is_following: true };
    other.execute(follow.clone()).unwrap();
    read_name(other, peer, conversation_id, Route::Feed);
    // The follow reads the head, and is not polled again until the new name has arrived.
    let follow = reader.build_request(follow);
    let mut follow = Box::pin(cluster.send_request(&follow));
    assert!(follow.as_mut().now_or_never().is_none());
    cluster.advance_time(DELIVERY_TIME / 10);
    set_new_name(peer);
    cluster.advance_time(2 * DELIVERY_TIME);
    let (position, allow_unresolved) = (SyncPosition::Newest, false);
    let list = reader.build_request(ConversationRequest::ListConversations {
        position,
        limit: 1,
        allow_unresolved,
    });
    let mut list = Box::pin(cluster.send_request(&list).fuse());
    let early_page = list.as_mut().now_or_never();
    peer.set_cell_reachable(early_page.is_none());
    cluster.block_on(follow).unwrap();
    early_page.unwrap_or_else(|| cluster.block_on(list)).unwrap();
    assert_eq!(read_name(reader, peer, conversation_id, Route::Feed).unwrap(), "New");
}

#[test]
fn active_row_of_an_unreachable_cell_stays_complete_across_a_failover() {
    let cluster = create_cluster();
    let (admin, member, conversation_id) = create_far_group(&cluster);
    for _ in 0..5 {
        admin.send_text(conversation_id, "hello").unwrap();
        cluster.advance_time(DELIVERY_TIME / 2);
    }
    [admin, member].iter().for_each(|user| user.set_cell_reachable(false));
    cluster.move_lease(member.key.cell);
    assert_eq!(get_listed_kind(member), build_group_kind("Old"), "the row lost its title");
}

#[test]
fn row_of_a_followed_peer_stays_complete_across_an_upgrade() {
    let cluster = create_cluster();
    cluster.set_old_rules(true);
    let (reader, peer, conversation_id) = create_posting_peer(&cluster);
    reader.execute(PostRequest::SetFollowing { account_id: peer.id, is_following: true }).unwrap();
    // Under those rules, the deletion of a post raises only the feed's revision.
    let request =
        PostRequest::CreatePost { text: "deleted".into(), reply_to: None, attachments: Vec::new() };
    let Ok(Response::Post(post, _)) = peer.execute(request) else { panic!("expected a post") };
    peer.execute(PostRequest::DeletePost { post_id: post.decode().unwrap().post_id }).unwrap();
    cluster.advance_time(10 * DELIVERY_TIME);
    peer.set_cell_reachable(false);
    cluster.set_old_rules(false);
    cluster.move_lease(reader.key.cell);
    cluster.advance_time(DELIVERY_TIME);
    assert_eq!(read_name(reader, peer, conversation_id, Route::List).as_deref(), Some("bashir"));
}

#[test]
fn list_has_the_name_of_a_post_whose_cell_then_became_unreachable() {
    let mut success_count = 0;
    for delay_ms in (0..300).step_by(20) {
        let cluster = create_cluster();
        let (reader, peer, conversation_id) = create_posting_peer(&cluster);
        cluster.advance_time(10 * DELIVERY_TIME);
        peer.drop_notices(DELIVERY_TIME, || set_new_name(peer));
        let page = PageQuery { cursor: None, limit: 1 };
        let read = reader.build_request(PostRequest::ListPosts { account_id: Some(peer.id), page });
        let outage = cluster.get_access_service().sleep_for(Duration::from_millis(delay_ms));
        let outage = outage.map(|()| peer.set_cell_reachable(false));
        if cluster.block_on(futures::future::join(cluster.send_request(&read), outage)).0.is_ok() {
            success_count += 1;
            assert_eq!(read_name(reader, peer, conversation_id, Route::List).unwrap(), "New");
        }
    }
    assert!(success_count > 0);
}

#[test]
fn paging_through_old_rows_leaves_the_newest_complete() {
    let cluster = create_cluster();
    let (reader, peer, _) = create_far_group(&cluster);
    for (creator, members, count) in [(reader, &[][..], 120), (peer, &[reader], 20)] {
        for _ in 0..count {
            let conversation_id = creator.create_conversation(members, Some("Old")).unwrap();
            creator.send_text(conversation_id, &"x".repeat(200)).unwrap();
        }
    }
    cluster.advance_time(Duration::from_secs(1800));
    peer.set_cell_reachable(false);
    for _ in 0..4 {
        let rows = reader.list_conversations(SyncPosition::Newest, 200).items;
        assert!(rows.iter().all(|row| row.kind == build_group_kind("Old")));
        cluster.advance_time(DELIVERY_TIME);
    }
}
