//! Creating, retrying, deleting and listing posts and replies.

use zimra_protocol::PostKey;
use zimra_protocol::limits::MAX_TEXT_BYTES;
use zimra_social::outbox::{self, ApplyNotices};
use zimra_social::publishing::{Notice, ReplyLink};
use zimra_social::streams::StreamKey;

use super::*;

#[test]
fn text_is_returned_unchanged_within_its_limits() {
    let cluster = TestCluster::new();
    let [alice, ..] = sign_up_users(&cluster);
    let texts = [" مرحبا ሰላም হ্যালো 🛰️\r\n\0".to_owned(), "x".repeat(MAX_TEXT_BYTES)];
    for text in texts.iter().rev() {
        create_post(alice, text);
    }
    assert_eq!(load_feed(alice), texts);
    assert_eq!(create_reply(alice, "", None), Err(ErrorCode::InvalidRequest));
    assert_eq!(
        create_reply(alice, &"x".repeat(MAX_TEXT_BYTES + 1), None),
        Err(ErrorCode::TooLarge)
    );
}

#[test]
fn r24_retry_after_deletion_returns_the_first_result_and_stays_deleted() {
    let cluster = TestCluster::new();
    let [alice, ..] = sign_up_users(&cluster);
    let mut request = alice.build_request(build_post("once", None));
    let execute_request = |request: &_| match cluster.execute_request(request) {
        Ok(Response::Post(post, _)) => Ok(post.decode().unwrap()),
        result => Err(result.unwrap_err().code),
    };
    let first = execute_request(&request).unwrap();
    for _ in 0..2 {
        delete_post(alice, first.post_id).unwrap();
        assert_eq!(execute_request(&request).as_ref(), Ok(&first));
        let result = alice.execute(PostRequest::GetPost { post_id: first.post_id });
        assert_eq!(result, Err(ErrorCode::NotFound));
        assert_eq!((load_feed(alice).len(), get_profile(alice).post_count), (0, 0));
        wait_for_archiving(&cluster);
    }
    request.operation = build_post("other content", None).into();
    assert_eq!(execute_request(&request), Err(ErrorCode::IdempotencyConflict));
}

#[test]
fn list_spans_archive_and_tail_and_skips_deleted_posts() {
    let cluster = TestCluster::new();
    let [alice, bob, _] = sign_up_users(&cluster);
    let post_ids = create_posts(alice, 0..40);
    wait_for_archiving(&cluster);
    let stream = StreamKey::Posts(alice.key);
    assert_eq!(cluster.get_state(alice.key.cell).streams.get_archived_sequence(stream), 40);
    create_posts(alice, 40..45);
    assert_eq!(delete_post(bob, post_ids[0]), Err(ErrorCode::Forbidden));
    post_ids[3..35].iter().for_each(|&post_id| delete_post(alice, post_id).unwrap());

    let expected = format_numbers((0..3).chain(35..45).rev());
    assert_eq!(load_posts(bob, Some(alice.id)), expected);
    assert_eq!(load_posts(alice, None), expected);
    assert_eq!(get_profile(alice).post_count, 13);
}

#[test]
fn replies_are_listed_at_once_without_deleted_or_blocked_ones() {
    let cluster = TestCluster::new();
    let [alice, bob, carol] = sign_up_users(&cluster);
    let parent = create_post(alice, "parent");
    let reply_ids: Vec<_> = (format_numbers(0..10).iter().zip([bob, carol].into_iter().cycle()))
        .map(|(text, user)| create_reply(user, text, Some(parent)).unwrap())
        .collect();
    assert_eq!(load_replies(carol, parent), format_numbers(0..10));

    delete_post(bob, reply_ids[2]).unwrap();
    set_blocked(alice, carol, true).unwrap();
    wait_for_archiving(&cluster);
    assert_eq!(load_replies(alice, parent), ["0", "4", "6", "8"]);
    assert_eq!(create_reply(carol, "refused", Some(parent)), Err(ErrorCode::Blocked));
}

#[test]
fn reply_to_a_deleted_post_is_refused_unless_it_is_a_retry() {
    let cluster = TestCluster::new();
    let [alice, bob, _] = sign_up_users(&cluster);
    let post_id = create_post(alice, "parent");
    let request = bob.build_request(build_post("reply", Some(post_id)));
    cluster.execute_request(&request).unwrap();
    delete_post(alice, post_id).unwrap();

    cluster.execute_request(&request).unwrap();
    assert_eq!(create_reply(bob, "new", Some(post_id)), Err(ErrorCode::NotFound));
    assert_eq!(load_posts(bob, None), ["reply"]);
    let page = PageQuery { cursor: None, limit: 20 };
    assert_eq!(bob.execute(PostRequest::ListReplies { post_id, page }), Err(ErrorCode::NotFound));
}

/// Returns a post with the reply "first", and the undelivered link of the earlier reply "late".
fn create_late_link(author: TestUser, replier: TestUser) -> (PostId, ReplyLink) {
    let parent_id = create_post(author, "parent");
    let cipher = author.cluster.get_access_service().shared.cipher.clone();
    let link = ReplyLink {
        parent: cipher.decrypt_post(parent_id).unwrap(),
        reply: cipher.decrypt_post(create_post(replier, "late")).unwrap(),
        created_at: author.cluster.get_time().wall,
    };
    create_reply(replier, "first", Some(parent_id)).unwrap();
    (parent_id, link)
}

fn deliver_after_archiving(cluster: &TestCluster, link: ReplyLink) {
    wait_for_archiving(cluster);
    let notices = ApplyNotices(vec![outbox::Notice::Publishing(Notice::Reply(link))]);
    let cell = link.parent.author.cell;
    cluster.block_on(cluster.get_holder(cell).propose_command(cell, notices)).unwrap();
    assert_eq!(cluster.get_state(cell).publishing.pending_reply_links.len(), 1);
}

#[test]
fn reply_notice_that_is_older_than_the_archive_is_stored_once() {
    let cluster = TestCluster::new();
    let [alice, bob, _] = sign_up_users(&cluster);
    let (parent_id, link) = create_late_link(alice, bob);
    let cell = alice.key.cell;
    for _ in 0..2 {
        deliver_after_archiving(&cluster, link);
        cluster.move_lease(cell);
        wait_for_delivery(&cluster);
        assert_eq!(load_replies(alice, parent_id), ["first", "late"]);
        assert!(cluster.get_state(cell).publishing.pending_reply_links.is_empty());
    }
}

#[test]
fn author_reads_a_reply_whose_link_is_delivered_but_still_pending() {
    let cluster = TestCluster::new();
    let [alice, bob, _] = sign_up_users(&cluster);
    let (parent_id, link) = create_late_link(alice, bob);
    deliver_after_archiving(&cluster, link);
    let holder = cluster.get_holder(alice.key.cell);
    crate::publishing::pending::stop_tasks(&holder, alice.key.cell);
    assert_eq!(load_replies(bob, parent_id), ["first", "late"]);
}

#[test]
fn retry_of_an_archived_reply_does_not_search_the_reply_list() {
    let cluster = TestCluster::new();
    let [alice, bob, _] = sign_up_users(&cluster);
    let parent_id = create_post(alice, "parent");
    let request = bob.build_request(build_post("reply", Some(parent_id)));
    cluster.execute_request(&request).unwrap();
    wait_for_archiving(&cluster);

    cluster.execute_request(&request).unwrap();
    // The one query reads the parent.
    let metrics = cluster.get_holder(alice.key.cell).list_metrics();
    assert!(metrics.contains(&("archive_queries_total", 1)), "{metrics:?}");
    assert_eq!(load_replies(bob, parent_id), ["reply"]);
}

#[test]
fn old_reply_lists_leave_the_cell_and_still_take_each_reply_once() {
    let cluster = TestCluster::new();
    let [alice, bob, _] = sign_up_users(&cluster);
    let unanswered_id = create_post(alice, "unanswered");
    let (parent_id, link) = create_late_link(alice, bob);
    let post_ids = create_posts(alice, 0..30);
    for &post_id in &post_ids {
        create_reply(bob, "reply", Some(post_id)).unwrap();
    }
    let count_resident_lists = || {
        let streams = &cluster.get_state(alice.key.cell).streams;
        let lists =
            (1..=32).map(|sequence| StreamKey::Replies(PostKey { sequence, ..link.parent }));
        lists.filter(|&list| streams.get_last_sequence(list) > 0).count()
    };
    for _ in 0..3 {
        wait_for_archiving(&cluster);
        assert_eq!(count_resident_lists(), 16);
        assert_eq!(load_replies(bob, post_ids[0]), ["reply"]);
        assert!(load_replies(bob, unanswered_id).is_empty());
        deliver_after_archiving(&cluster, link);
        cluster.move_lease(alice.key.cell);
        wait_for_delivery(&cluster);
        assert_eq!(load_replies(alice, parent_id), ["first", "late"]);
    }
    wait_for_archiving(&cluster);
    for (post_id, expected) in [(unanswered_id, &["new"][..]), (post_ids[1], &["reply", "new"])] {
        create_reply(bob, "new", Some(post_id)).unwrap();
        assert_eq!(load_replies(bob, post_id), expected);
    }
}

#[test]
fn old_reply_list_is_read_from_one_archive_holder() {
    let cluster = TestCluster::new();
    let [alice, ..] = sign_up_users(&cluster);
    let post_ids = create_posts(alice, 0..30);
    for &post_id in &post_ids {
        create_reply(alice, "reply", Some(post_id)).unwrap();
    }
    (0..2).for_each(|_| wait_for_archiving(&cluster));
    let list = StreamKey::Replies(PostKey { author: alice.key, sequence: 1 });
    assert!(cluster.get_state(alice.key.cell).streams.may_be_evicted(list));
    let schedule = cluster.get_access_service().schedule.clone();
    let shard =
        crate::select_first_archive_shard(alice.key.cell, schedule.get_archive_shard_count());
    let [survivor, stopped @ ..] = schedule.get_archive_satellites(shard);
    cluster.move_lease_to(alice.key.cell, survivor);
    stopped.into_iter().for_each(|holder| cluster.set_reachable(holder, false));
    let (post_id, page) = (post_ids[0], PageQuery { cursor: None, limit: 10 });
    alice.execute(PostRequest::GetPost { post_id }).unwrap();
    let result = alice.execute(PostRequest::ListReplies { post_id, page });
    result.expect("the list needs a second holder");
}
