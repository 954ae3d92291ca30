//! A feed has exactly the posts that its follows delivered, and never an older state than a profile.

use futures::FutureExt;

use super::*;

#[test]
fn follow_delivers_the_latest_twenty_live_posts() {
    let cluster = TestCluster::new();
    let [alice, bob, _] = sign_up_users(&cluster);
    create_posts(alice, 0..40)[20..].iter().for_each(|&it| delete_post(alice, it).unwrap());
    set_following(bob, alice, true).unwrap();
    wait_for_delivery(&cluster);
    assert_eq!(load_feed(bob), format_numbers((0..20).rev()), "the follow counted deleted posts");
}

#[test]
fn feed_continues_with_live_posts_behind_any_number_of_deleted_ones() {
    let cluster = TestCluster::with_config(|config| config.limits.account_writes.burst = u32::MAX);
    let [alice, bob, _] = sign_up_users(&cluster);
    set_following(bob, alice, true).unwrap();
    create_posts(alice, 0..410)[5..].iter().for_each(|&it| delete_post(alice, it).unwrap());
    wait_for_delivery(&cluster);
    assert_eq!(load_feed(bob), format_numbers((0..5).rev()), "the feed lacks the displaced posts");
}

#[test]
fn sparse_feed_continues_only_with_posts_that_it_had() {
    check_sparse_feed(false);
}

#[test]
#[should_panic(expected = "the feed has posts that the follow did not deliver")]
fn sparse_feed_has_no_post_from_before_an_old_follow() {
    check_sparse_feed(true);
}

fn check_sparse_feed(follows_under_old_rules: bool) {
    let cluster = TestCluster::new();
    cluster.set_old_rules(follows_under_old_rules);
    let [alice, bob, carol] = sign_up_users(&cluster);
    create_posts(carol, 0..30);
    [alice, carol].into_iter().for_each(|author| set_following(bob, author, true).unwrap());
    if follows_under_old_rules {
        cluster.set_old_rules(false);
        [alice, bob, carol].into_iter().for_each(|user| cluster.move_lease(user.key.cell));
    }
    let expected = load_feed(bob);
    create_posts(alice, 1000..1205);
    wait_for_delivery(&cluster);
    set_following(bob, alice, false).unwrap();
    assert_eq!(load_feed(bob), expected, "the feed has posts that the follow did not deliver");
}

#[test]
fn refresh_reports_a_deleted_post_whose_entry_a_second_follow_replaced() {
    let cluster = TestCluster::new();
    let [alice, bob, _] = sign_up_users(&cluster);
    set_following(bob, alice, true).unwrap();
    let post_id = create_post(alice, "deleted");
    wait_for_delivery(&cluster);
    let cursor = load_page(bob, SyncPosition::Newest, 20).unwrap().since_cursor;
    set_following(bob, alice, false).unwrap();
    delete_post(alice, post_id).unwrap();
    create_posts(alice, 0..30);
    set_following(bob, alice, true).unwrap();
    wait_for_delivery(&cluster);
    let refresh = load_page(bob, SyncPosition::Since(cursor), 200).unwrap();
    assert!(refresh.removed_post_ids.contains(&post_id), "removed_post_ids lacks the deleted post");
}

#[test]
fn cursor_outlasts_many_replaced_entries_until_a_full_feed_follows_it() {
    let cluster = TestCluster::new();
    let [alice, bob, _] = sign_up_users(&cluster);
    set_following(bob, alice, true).unwrap();
    create_posts(alice, 0..200);
    wait_for_delivery(&cluster);
    let cursor = load_page(bob, SyncPosition::Newest, 20).unwrap().since_cursor;
    for number in [200, 220] {
        set_following(bob, alice, false).unwrap();
        create_posts(alice, number..number + 20);
        set_following(bob, alice, true).unwrap();
    }
    let refresh = load_page(bob, SyncPosition::Since(cursor), 200).expect("the cursor expired");
    assert_eq!(list_texts(&refresh.items), format_numbers((220..240).rev()));
}

/// Runs `change` on the cell of an author whose one post a reader has loaded, and drops its notice.
/// Returns the author's profile and then the feed, as that reader gets them.
fn read_before_notice(change: impl FnOnce(TestUser)) -> (Result<Response, ErrorCode>, Vec<Post>) {
    let cluster = TestCluster::new();
    let [alice, bob, _] = sign_up_users(&cluster);
    create_post(alice, "post");
    set_following(bob, alice, true).unwrap();
    assert_eq!(load_feed(bob), ["post"]);
    alice.drop_notices(Duration::from_millis(500), || change(alice));
    let profile = bob.execute(AccountRequest::GetProfile { account_id: Some(alice.id) });
    (profile, decode_posts(&load_page(bob, SyncPosition::Newest, 20).unwrap().items))
}

#[test]
fn feed_has_the_name_that_a_profile_revealed() {
    let (profile, posts) = read_before_notice(|it| drop(it.execute(build_rename("New")).unwrap()));
    assert!(matches!(profile, Ok(Response::Profile(it)) if it.account.display_name == "New"));
    assert_eq!(posts[0].author.display_name, "New", "the feed has an older name");
}

#[test]
fn feed_omits_an_account_whose_profile_was_not_found() {
    let (profile, posts) = read_before_notice(|TestUser { cluster, id, key, .. }| {
        let holder = cluster.get_holder(key.cell);
        cluster.block_on(holder.suspend_account(AccountSelector::Id(id), true, [1; 16])).unwrap();
    });
    assert_eq!(profile, Err(ErrorCode::NotFound));
    assert_eq!(posts, [], "the feed has a post of the hidden account");
}

#[test]
fn load_ends_while_an_author_keeps_replacing_its_latest_post() {
    for interval_ms in [1, 7, 23, 50, 100] {
        check_load_during_replacements(Duration::from_millis(interval_ms));
    }
}

fn check_load_during_replacements(interval: Duration) {
    let cluster = TestCluster::with_config(|config| config.limits.account_writes.burst = u32::MAX);
    let [alice, bob, carol] = sign_up_users(&cluster);
    [alice, carol].into_iter().for_each(|author| set_following(bob, author, true).unwrap());
    create_post(carol, "quiet");
    let mut post_id = create_post(alice, "replaced");
    wait_for_delivery(&cluster);
    cluster.set_extra_delay(Duration::from_millis(150));
    let service = cluster.get_access_service();
    let replace_posts = async {
        loop {
            let request = alice.build_request(build_post("replaced", None));
            let Ok(Response::Post(post, _)) = cluster.send_request(&request).await else { return };
            let deletion = alice.build_request(PostRequest::DeletePost { post_id });
            cluster.send_request(&deletion).await.unwrap();
            post_id = post.decode().unwrap().post_id;
            service.sleep_for(interval).await;
        }
    };
    let load =
        bob.build_request(PostRequest::GetFeed { position: SyncPosition::Newest, limit: 20 });
    let load_page = async {
        service.sleep_for(Duration::from_secs(2)).await;
        cluster.send_request(&load).await
    };
    let response = cluster.block_on(async {
        futures::select_biased! {
            response = load_page.fuse() => response,
            () = replace_posts.fuse() => panic!("a post failed"),
            () = service.sleep_for(Duration::from_secs(4)).fuse() => panic!("the load took over 2 s"),
        }
    });
    let Ok(Response::Feed(page)) = response else { panic!("expected a feed, got {response:?}") };
    assert_eq!(page.items.decode().unwrap().last().unwrap().text, "quiet");
}
