//! Search, batch lookups, followers, and what follows do to a feed.

use std::collections::BTreeSet;

use super::*;
use crate::testing::user::{PASSWORD, build_sign_up};

fn find_handles(user: TestUser, request: AccountRequest) -> Result<Vec<String>, ErrorCode> {
    match user.execute(request)? {
        Response::Accounts(page) => Ok(page.items.into_iter().map(|it| it.handle).collect()),
        response => panic!("expected accounts, got {response:?}"),
    }
}

#[test]
fn search_and_lookup_omit_hidden_and_blocked_accounts() {
    let cluster = TestCluster::new();
    let [alice, bob, _] = sign_up_users(&cluster);
    let users = ["ama", "amal", "amani", "amara", "amari", "amaya"]
        .map(|it| TestUser::sign_up(&cluster, it, LIMA));
    set_suspended(users[1], true);
    users[2].delete_account(PASSWORD).unwrap();
    set_blocked(users[3], alice, true).unwrap();
    let search = |user, prefix: &str, limit| {
        find_handles(user, AccountRequest::SearchAccounts { prefix: prefix.into(), limit })
    };
    assert_eq!(search(alice, " @AMA", 2).unwrap(), ["ama", "amari"]);
    assert_eq!(search(bob, "amar", 20).unwrap(), ["amara", "amari"]);
    let handles = ["@Bob", "nobody", "no handle", "amaya"].map(String::from).to_vec();
    let account_ids = users.iter().rev().map(|user| user.id).collect();
    let found = find_handles(alice, AccountRequest::GetAccounts { account_ids, handles });
    assert_eq!(found.unwrap(), ["amaya", "amari", "ama", "bob"]);
    assert!((0..100).any(|_| search(bob, "ama", 1) == Err(ErrorCode::RateLimited)));
}

#[test]
fn reserved_handle_cannot_be_taken() {
    let cluster = TestCluster::with_config(|it| it.reserved_handles = vec!["Staff".into()]);
    let result = TestUser::open_session(&cluster, &build_sign_up("sTAFF", PASSWORD, LAGOS));
    assert_eq!(result.err(), Some(ErrorCode::HandleTaken));
    TestUser::sign_up(&cluster, "staffan", LAGOS);
}

#[test]
fn pages_have_each_follower_once_and_are_not_grouped_by_cell() {
    let cluster = TestCluster::new();
    let [alice, ..] = sign_up_users(&cluster);
    create_post(alice, "post");
    let get_home = |index: u32| {
        if index < 20 { [LAGOS, LIMA][index as usize % 2] } else { (f64::from(index) - 40.0, 20.0) }
    };
    let users = Vec::from_iter(
        (0..60).map(|it| TestUser::sign_up(&cluster, &format!("fan{it:02}"), get_home(it))),
    );
    users.iter().for_each(|&user| set_following(user, alice, true).unwrap());
    set_following(users[0], alice, false).unwrap();
    set_blocked(alice, users[1], true).unwrap();
    set_suspended(users[2], true);
    wait_for_delivery(&cluster);
    let handles = load_list(alice, 7, |page| PostRequest::ListFollowers { page });
    let expected = BTreeSet::from_iter((3..60).map(|index| format!("fan{index:02}")));
    assert_eq!((handles.len(), BTreeSet::from_iter(handles.clone())), (57, expected));
    let is_in_lima = |handle: &String| get_home(handle[3..].parse().unwrap()) == LIMA;
    assert!(handles.chunk_by(|first, second| is_in_lima(first) == is_in_lima(second)).count() > 3);
}

#[test]
fn short_pages_of_many_followers_end_and_have_each_once() {
    let cluster = TestCluster::with_config(|it| it.limits.terminal_sign_ups.burst = u32::MAX);
    let [alice, ..] = sign_up_users(&cluster);
    let expected = Vec::from_iter((0..300).map(|index| format!("fan{index:03}")));
    for (handle, home) in expected.iter().zip([LAGOS, LIMA].into_iter().cycle()) {
        set_following(TestUser::sign_up(&cluster, handle, home), alice, true).unwrap();
    }
    wait_for_delivery(&cluster);
    for limit in [1, 5, 20] {
        let (mut handles, mut cursor) = (Vec::new(), None);
        while handles.is_empty() || cursor.is_some() && handles.len() <= expected.len() {
            cluster.advance_time(Duration::from_secs(1));
            let request = PostRequest::ListFollowers { page: PageQuery { cursor, limit } };
            let Ok(Response::Accounts(page)) = alice.execute(request) else { panic!("no page") };
            assert!(page.items.len() <= limit as usize);
            handles.extend(page.items.into_iter().map(|it| it.handle));
            cursor = page.next_cursor;
        }
        handles.sort();
        assert_eq!(handles, expected, "with limit {limit}");
    }
}

#[test]
fn feed_keeps_the_name_that_a_post_by_id_has_shown() {
    let cluster = TestCluster::new();
    let [reader, author, _] = sign_up_users(&cluster);
    let neighbour = TestUser::sign_up(&cluster, "neighbour", LAGOS);
    neighbour.send_text(neighbour.create_conversation(&[author], None).unwrap(), "text").unwrap();
    set_following(reader, author, true).unwrap();
    let post_ids = create_posts(author, 0..2);
    wait_for_delivery(&cluster);
    load_feed(reader);
    let rename = AccountRequest::UpdateProfile { display_name: Some("new".into()), bio: None };
    let deliver_notices = cluster.delay_messages(|| {
        author.execute(rename).unwrap();
        cluster.advance_time(Duration::from_millis(500));
    });
    neighbour.execute(AccountRequest::GetProfile { account_id: Some(author.id) }).unwrap();
    for user in [neighbour, reader] {
        let request = PostRequest::GetPosts { post_ids: post_ids[..1].to_vec() };
        let Ok(Response::Posts(page)) = user.execute(request) else { panic!("no page") };
        assert_eq!(decode_posts(&page.items)[0].author.display_name, "new");
    }
    let page = load_page(reader, SyncPosition::Newest, 1).unwrap();
    assert_eq!(decode_posts(&page.items)[0].author.display_name, "new");
    deliver_notices();
}

#[test]
fn many_follows_push_no_newer_post_out_of_the_feed() {
    for (backfill_count, expected_index) in [(20, 200), (3, 30), (0, 0)] {
        let cluster = TestCluster::new();
        let [alice, bob, _] = sign_up_users(&cluster);
        let authors = Vec::from_iter(
            (0..10).map(|it| TestUser::sign_up(&cluster, &format!("author{it}"), LIMA)),
        );
        authors.iter().for_each(|&author| _ = create_posts(author, 0..20));
        set_following(alice, bob, true).unwrap();
        create_post(bob, "newest");
        wait_for_delivery(&cluster);
        for author in &authors {
            alice
                .execute(PostRequest::FollowWithBackfill { account_id: author.id, backfill_count })
                .unwrap();
        }
        let mut page = load_page(alice, SyncPosition::Newest, 70).unwrap();
        let mut texts = list_texts(&page.items);
        while let Some(cursor) = page.next_cursor {
            page = load_page(alice, SyncPosition::Before(cursor), 70).unwrap();
            texts.extend(list_texts(&page.items));
        }
        assert_eq!((texts.len(), &texts[expected_index][..]), (expected_index + 1, "newest"));
    }
}
