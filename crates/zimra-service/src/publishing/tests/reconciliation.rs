//! After a forced recovery, the recovered cell and the other cells agree again.

use zimra_protocol::api::{MessageContent, MessageRange};

use super::*;
use crate::testing::user::PASSWORD;

/// Runs `write`, whose effects on the cell of `user` a forced recovery then loses.
fn lose_writes<T>([user, other]: [TestUser; 2], write: impl FnOnce() -> T) {
    let cluster = user.cluster;
    // Like each handoff, this removes the delivered entries, which a holder could send again.
    let settle_outboxes = || {
        wait_for_delivery(cluster);
        for cell in [user.key.cell, other.key.cell] {
            crate::outbox::settle_delivered(&cluster.get_holder(cell), cell);
        }
        wait_for_delivery(cluster);
    };
    settle_outboxes();
    let recover_cell = cluster.prepare_forced_recovery(user.key.cell);
    write();
    settle_outboxes();
    recover_cell();
    wait_for_delivery(cluster);
}

#[test]
fn lost_block_can_be_lifted_in_the_other_cell() {
    let cluster = TestCluster::new();
    let [alice, bob, _] = sign_up_users(&cluster);
    lose_writes([alice, bob], || set_blocked(alice, bob, true).unwrap());
    set_blocked(alice, bob, false).unwrap();
    let result = set_following(bob, alice, true);
    assert_eq!(result, Ok(()), "the other cell still enforces the lost block");
}

#[test]
fn repeated_block_reaches_the_recovered_cell() {
    let cluster = TestCluster::new();
    let [alice, bob, _] = sign_up_users(&cluster);
    lose_writes([alice, bob], || set_blocked(bob, alice, true).unwrap());
    set_blocked(bob, alice, true).unwrap();
    let result = set_following(alice, bob, true);
    assert_eq!(result, Err(ErrorCode::Blocked), "the recovered cell does not enforce the block");
}

#[test]
fn repeated_follow_reaches_the_recovered_cell() {
    let cluster = TestCluster::new();
    let [alice, bob, _] = sign_up_users(&cluster);
    lose_writes([alice, bob], || set_following(bob, alice, true).unwrap());
    set_following(bob, alice, true).unwrap();
    create_post(alice, "new");
    wait_for_delivery(&cluster);
    assert_eq!(load_feed(bob), ["new"], "the follower gets no post of the recovered cell");
}

#[test]
fn lost_follow_can_be_ended_in_the_other_cell() {
    let cluster = TestCluster::new();
    let [alice, bob, _] = sign_up_users(&cluster);
    lose_writes([alice, bob], || set_following(alice, bob, true).unwrap());
    set_following(alice, bob, false).unwrap();
    wait_for_delivery(&cluster);
    assert_eq!(get_profile(bob).follower_count, 0, "the other cell still counts the lost follow");
}

#[test]
fn recovered_feed_has_the_posts_that_other_cells_had_delivered() {
    let cluster = TestCluster::new();
    let [alice, bob, _] = sign_up_users(&cluster);
    set_following(alice, bob, true).unwrap();
    lose_writes([alice, bob], || create_post(bob, "kept"));
    assert_eq!(load_feed(alice), ["kept"], "the feed lacks a post of a healthy cell");
}

#[test]
fn lost_post_leaves_the_feeds_of_other_cells() {
    let cluster = TestCluster::new();
    let [alice, bob, _] = sign_up_users(&cluster);
    set_following(bob, alice, true).unwrap();
    let recover_cell = cluster.prepare_forced_recovery(alice.key.cell);
    create_post(alice, "lost");
    wait_for_delivery(&cluster);
    assert_eq!(load_feed(bob), ["lost"]);
    recover_cell();
    wait_for_delivery(&cluster);
    assert!(load_feed(bob).is_empty(), "the feed has a lost post");
}

#[test]
fn lost_notices_are_repaired_without_a_request() {
    let cluster = TestCluster::new();
    let [alice, bob, _] = sign_up_users(&cluster);
    set_following(bob, alice, true).unwrap();
    lose_writes([alice, bob], || set_following(bob, alice, false).unwrap());
    assert_eq!(get_profile(alice).follower_count, 0);
    set_blocked(bob, alice, true).unwrap();
    lose_writes([alice, bob], || set_blocked(bob, alice, false).unwrap());
    assert_eq!(set_following(alice, bob, true), Ok(()));
}

#[test]
fn feeds_keep_surviving_posts_and_lose_those_of_a_lost_account() {
    let cluster = TestCluster::new();
    let [alice, bob, _] = sign_up_users(&cluster);
    set_following(bob, alice, true).unwrap();
    create_post(alice, "kept");
    lose_writes([alice, bob], || {
        let lost = TestUser::sign_up(&cluster, "lost", crate::testing::user::LAGOS);
        assert_eq!(lost.key.cell, alice.key.cell);
        set_following(bob, lost, true).unwrap();
        create_post(lost, "lost account");
        create_post(alice, "lost post");
        wait_for_delivery(&cluster);
        assert_eq!(load_feed(bob).len(), 3);
    });
    assert_eq!(load_feed(bob), ["kept"]);
}

#[test]
fn refresh_reports_the_deletion_of_a_post_that_survived_a_recovery() {
    let cluster = TestCluster::new();
    let [alice, bob, _] = sign_up_users(&cluster);
    set_following(bob, alice, true).unwrap();
    let post_id = create_post(alice, "kept");
    lose_writes([alice, bob], || ());
    let pages =
        [alice, bob].map(|reader| (reader, load_page(reader, SyncPosition::Newest, 20).unwrap()));
    create_post(alice, "new");
    delete_post(alice, post_id).unwrap();
    wait_for_delivery(&cluster);
    for (reader, page) in pages {
        assert_eq!(list_texts(&page.items), ["kept"]);
        let refresh = load_page(reader, SyncPosition::Since(page.since_cursor), 20).unwrap();
        assert!(
            refresh.removed_post_ids.contains(&post_id),
            "removed_post_ids lacks the deleted post"
        );
    }
}

#[test]
fn new_name_and_deletion_after_a_recovery_hide_no_other_post() {
    let cluster = TestCluster::new();
    let [alice, bob, _] = sign_up_users(&cluster);
    set_following(bob, alice, true).unwrap();
    let post_ids = create_posts(alice, 0..2);
    lose_writes([alice, bob], || create_post(alice, "lost"));
    let cursor = load_page(bob, SyncPosition::Newest, 20).unwrap().since_cursor;
    alice
        .execute(AccountRequest::UpdateProfile { display_name: Some("New".into()), bio: None })
        .unwrap();
    delete_post(alice, post_ids[1]).unwrap();
    wait_for_delivery(&cluster);
    assert_eq!([load_feed(alice), load_feed(bob)], [["0"]; 2]);
    let refresh = load_page(bob, SyncPosition::Since(cursor), 20).unwrap();
    assert_eq!(refresh.removed_post_ids, [post_ids[1]]);
}

#[test]
fn direct_conversation_opens_again_only_if_the_recovery_lost_the_deletion() {
    for (is_deletion_lost, deleted_index) in [(true, 0), (true, 1), (false, 0), (false, 1)] {
        let cluster = TestCluster::new();
        let users = sign_up_users(&cluster);
        let (user, peer) = (users[deleted_index], users[1 - deleted_index]);
        let conversation_id = user.create_conversation(&[peer], None).unwrap();
        user.send_text(conversation_id, "first").unwrap();
        if !is_deletion_lost {
            user.delete_account(PASSWORD).unwrap();
        }
        lose_writes([user, peer], || user.delete_account(PASSWORD).unwrap());
        let error = peer.send_text(conversation_id, "second").err();
        assert_eq!(error, (!is_deletion_lost).then_some(ErrorCode::Blocked));
    }
}

#[test]
fn lost_erasure_of_an_account_of_another_cell_is_repeated() {
    let cluster = TestCluster::new();
    let [alice, bob, _] = sign_up_users(&cluster);
    let group = alice.create_conversation(&[bob], Some("title")).unwrap();
    let sequence = bob.send_text(group, "secret").unwrap().sequence;
    lose_writes([alice, bob], || bob.delete_account(PASSWORD).unwrap());
    let (messages, _) = alice.list_page(group, MessageRange::After(sequence - 1), 20).unwrap();
    assert_eq!(messages[0].content, MessageContent::Deleted);
    assert_eq!(messages.len(), 2, "the deleted account has not left the group");
}

#[test]
fn follows_end_when_their_cell_is_lost_with_its_entry() {
    let cluster = TestCluster::new();
    let [alice, bob, _] = sign_up_users(&cluster);
    set_following(bob, alice, true).unwrap();
    wait_for_delivery(&cluster);
    let mut state = zimra_social::CellState::from_cell(bob.key.cell);
    state.execute_command(zimra_social::recovery::SkipLostCell(1).into());
    cluster.replace_state(state);
    (0..3).for_each(|_| wait_for_delivery(&cluster));
    assert_eq!(get_profile(alice).follower_count, 0, "a lost account counts as a follower");
}
