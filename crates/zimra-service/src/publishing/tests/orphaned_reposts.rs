//! Reposts without a text whose original is deleted.

use super::engagement::create_repost;
use super::*;
use crate::testing::user::PASSWORD;

/// Gives bob's feed two reposts by carol of one post by alice. Returns the post and the repost without a text.
fn repost_twice([alice, bob, carol]: [TestUser; 3]) -> (PostId, PostId) {
    set_following(bob, carol, true).unwrap();
    let post_id = create_post(alice, "original");
    let [repost, _] = ["", "quote"].map(|text| create_repost(carol, post_id, text).unwrap());
    wait_for_delivery(bob.cluster);
    assert_eq!(load_feed(bob), ["quote", ""]);
    (post_id, repost.post_id)
}

#[test]
fn no_read_returns_a_repost_of_a_deleted_post() {
    let deletions: [fn(TestUser, PostId); 2] = [
        |author, post_id| delete_post(author, post_id).unwrap(),
        |author, _| author.delete_account(PASSWORD).unwrap(),
    ];
    let reads: [fn(TestUser, TestUser, PostId) -> bool; 4] = [
        |reader, _, _| load_feed(reader) == ["quote"],
        |reader, author, _| load_posts(reader, Some(author.id)) == ["quote"],
        |reader, _, post_id| {
            reader.execute(PostRequest::GetPost { post_id }) == Err(ErrorCode::NotFound)
        },
        |reader, _, post_id| {
            let response = reader.execute(PostRequest::GetPosts { post_ids: vec![post_id] });
            matches!(response, Ok(Response::Posts(page)) if page.items.is_empty())
        },
    ];
    for delete_original in deletions {
        for (index, is_omitted) in reads.into_iter().enumerate() {
            let cluster = TestCluster::new();
            let users @ [alice, bob, carol] = sign_up_users(&cluster);
            let (post_id, repost_id) = repost_twice(users);
            let cursor = load_page(bob, SyncPosition::Newest, 20).unwrap().since_cursor;
            delete_original(alice, post_id);
            wait_for_delivery(&cluster);
            assert!(is_omitted(bob, carol, repost_id), "read {index} returned the repost");

            alice.set_cell_reachable(false);
            assert_eq!(load_feed(bob), ["quote"], "the outage restored the repost");
            let refresh = load_page(bob, SyncPosition::Since(cursor), 20).unwrap();
            assert_eq!(refresh.removed_post_ids, [repost_id]);
        }
    }
}

#[test]
fn repost_outlasts_an_outage_and_a_suspension_of_its_original() {
    let faults: [fn(TestUser, bool); 2] =
        [|author, is_active| author.set_cell_reachable(!is_active), set_suspended];
    for set_fault in faults {
        let cluster = TestCluster::new();
        let users @ [alice, bob, carol] = sign_up_users(&cluster);
        repost_twice(users);
        for is_active in [true, false] {
            set_fault(alice, is_active);
            wait_for_delivery(&cluster);
            assert_eq!(load_feed(bob), ["quote", ""]);
            assert_eq!(load_posts(bob, Some(carol.id)), ["quote", ""]);
        }
    }
}

#[test]
#[should_panic(expected = "removed_post_ids lacks the repost")]
fn refresh_reports_a_repost_that_no_read_has_deleted() {
    let cluster = TestCluster::new();
    let users @ [alice, bob, _] = sign_up_users(&cluster);
    let (post_id, repost_id) = repost_twice(users);
    let cursor = load_page(bob, SyncPosition::Newest, 20).unwrap().since_cursor;
    delete_post(alice, post_id).unwrap();
    wait_for_delivery(&cluster);
    let refresh = load_page(bob, SyncPosition::Since(cursor), 20).unwrap();
    assert_eq!(refresh.removed_post_ids, [repost_id], "removed_post_ids lacks the repost");
}
