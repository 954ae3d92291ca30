//! What other accounts see of a suspended or deleted account.

use zimra_protocol::StateMachine;
use zimra_social::streams::StreamKey;

use super::engagement::{create_repost, get_texts, set_liked};
use super::*;
use crate::testing::user::PASSWORD;

#[test]
fn suspension_hides_posts_and_profile_until_it_is_lifted() {
    let cluster = TestCluster::new();
    let [alice, bob, carol] = sign_up_users(&cluster);
    let parent = create_post(bob, "parent");
    set_following(bob, alice, true).unwrap();
    delete_post(alice, create_post(alice, "deleted")).unwrap();
    let post_id = create_reply(alice, "reply", Some(parent)).unwrap();
    let (account_id, page) = (Some(alice.id), PageQuery { cursor: None, limit: 20 });
    let list_errors = || {
        [
            carol.execute(AccountRequest::GetProfile { account_id }).err(),
            carol.execute(AccountRequest::LookUpHandle { handle: "alice".into() }).err(),
            carol.execute(PostRequest::GetPost { post_id }).err(),
            carol.execute(PostRequest::ListPosts { account_id, page }).err(),
            carol.execute(PostRequest::ListReplies { post_id, page }).err(),
            create_reply(carol, "answer", Some(post_id)).err(),
            set_following(carol, alice, true).err(),
        ]
    };
    let load_lists = || {
        let following = load_list(bob, 20, |page| PostRequest::ListFollowing { page });
        [load_feed(bob), load_replies(bob, parent), following]
    };
    wait_for_delivery(&cluster);
    let visible_lists = load_lists();
    assert_eq!(visible_lists, [&["reply", "parent"][..], &["reply"], &["alice"]]);

    set_suspended(alice, true);
    assert_eq!(list_errors(), [Some(ErrorCode::NotFound); 7]);
    wait_for_delivery(&cluster);
    assert_eq!(load_lists(), [&["parent"][..], &[], &[""]]);
    [alice, bob].iter().for_each(|user| cluster.move_lease(user.key.cell));
    assert_eq!(load_feed(bob), ["parent"]);

    set_suspended(alice, false);
    assert_eq!(list_errors(), [None; 7]);
    wait_for_delivery(&cluster);
    assert_eq!(load_lists(), visible_lists);
    assert_eq!(load_feed(alice), ["reply"]);
}

#[test]
fn suspension_that_a_read_revealed_is_applied_to_the_feed_before_its_notice_arrives() {
    let cluster = TestCluster::new();
    let [alice, bob, _] = sign_up_users(&cluster);
    create_post(alice, "hidden");
    set_following(bob, alice, true).unwrap();
    assert_eq!(load_feed(bob), ["hidden"]);
    alice.set_cell_reachable(false);
    let holder = cluster.get_holder(alice.key.cell);
    cluster
        .block_on(holder.suspend_account(
            AccountSelector::Id(alice.id),
            true,
            holder.generate_random_bytes(),
        ))
        .unwrap();
    cluster.advance_time(Duration::from_millis(500));
    alice.set_cell_reachable(true);
    let page = PageQuery { cursor: None, limit: 20 };
    let result = bob.execute(PostRequest::ListPosts { account_id: Some(alice.id), page });
    assert_eq!((result, load_feed(bob).len()), (Err(ErrorCode::NotFound), 0));
}

#[test]
fn deletion_hides_an_account_at_once_and_erases_its_posts_and_follows_across_failovers() {
    let cluster = TestCluster::with_config(|config| config.limits.account_writes.burst = u32::MAX);
    let [alice, bob, _] = sign_up_users(&cluster);
    let authors =
        Vec::from_iter((0..70).map(|it| TestUser::sign_up(&cluster, &format!("user_{it}"), LIMA)));
    authors.iter().for_each(|&author| set_following(alice, author, true).unwrap());
    set_following(bob, alice, true).unwrap();
    let (display_name, bio) = (Some("secret name".into()), Some("secret bio".into()));
    alice.execute(AccountRequest::UpdateProfile { display_name, bio }).unwrap();
    let archived_id = create_posts(alice, 0..600)[0];
    wait_for_archiving(&cluster);
    let recent_id = create_post(alice, "secret post");
    wait_for_delivery(&cluster);
    assert_eq!(load_feed(bob).len(), 200);

    alice.delete_account(PASSWORD).unwrap();
    for _ in 0..10 {
        cluster.advance_time(Duration::from_millis(3));
        cluster.move_lease(alice.key.cell);
    }
    wait_for_delivery(&cluster);
    assert!(load_feed(bob).is_empty());
    let (account_id, page) = (Some(alice.id), PageQuery { cursor: None, limit: 20 });
    let errors = [
        bob.execute(AccountRequest::GetProfile { account_id }).err(),
        bob.execute(AccountRequest::LookUpHandle { handle: "alice".into() }).err(),
        bob.execute(PostRequest::GetPost { post_id: archived_id }).err(),
        bob.execute(PostRequest::GetPost { post_id: recent_id }).err(),
        bob.execute(PostRequest::ListPosts { account_id, page }).err(),
        set_following(authors[0], alice, true).err(),
    ];
    assert_eq!(errors, [Some(ErrorCode::NotFound); 6]);
    assert!(authors.iter().all(|&author| get_profile(author).follower_count == 0));
    let checkpoint = Vec::from_iter(cluster.get_state(alice.key.cell).take_checkpoint()).concat();
    let checkpoint = String::from_utf8_lossy(&checkpoint);
    assert!(!checkpoint.contains("secret") && !checkpoint.contains("alice"));

    wait_for_archiving(&cluster);
    let holder = cluster.get_holder(alice.key.cell);
    assert_eq!(cluster.get_state(alice.key.cell).streams.count_pending_erasures(), 0);
    for first in [1, 201, 401, 601] {
        let read = holder.read_records(StreamKey::Posts(alice.key), first..=first + 199);
        let records = cluster.block_on(read).unwrap();
        assert!(!records.is_empty() && records.iter().all(|(_, it)| it.get_payload().is_none()));
    }
}

#[test]
fn posts_whose_notice_follows_a_suspension_are_hidden_on_every_path() {
    let cluster = TestCluster::new();
    let [alice, bob, _] = sign_up_users(&cluster);
    let neighbour = TestUser::sign_up(&cluster, "neighbour", DHAKA);
    set_following(bob, alice, true).unwrap();
    wait_for_delivery(&cluster);
    load_feed(bob);
    let post_ids = create_posts(alice, 0..3);
    set_suspended(alice, true);
    wait_for_delivery(&cluster);
    // The first read of an account that is no follower confirms the author's revision.
    for reader in [neighbour, neighbour, bob] {
        assert_eq!(get_texts(reader, &post_ids), [""; 0]);
        assert_eq!(set_liked(reader, post_ids[2], true), Err(ErrorCode::NotFound));
        assert_eq!(create_repost(reader, post_ids[2], "").err(), Some(ErrorCode::NotFound));
    }
}
