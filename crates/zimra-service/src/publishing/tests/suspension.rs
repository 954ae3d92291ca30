//! What other accounts see of a suspended account.

use super::*;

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
    cluster.block_on(holder.suspend_account(AccountSelector::Id(alice.id), true)).unwrap();
    cluster.advance_time(Duration::from_millis(500));
    alice.set_cell_reachable(true);
    let page = PageQuery { cursor: None, limit: 20 };
    let result = bob.execute(PostRequest::ListPosts { account_id: Some(alice.id), page });
    assert_eq!((result, load_feed(bob).len()), (Err(ErrorCode::NotFound), 0));
}
