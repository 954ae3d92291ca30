//! Alice posts and Bob reads. A post's text is its sequence number, and so is the cursor beside it.

use std::time::Duration;

use zimra_history::ViolationKind::*;
use zimra_history::{Call, Digest, FeedPosition, Operation, Record, Relation, Reply, StreamKey};
use zimra_protocol::{AccountKey, ErrorCode, PostKey};

use crate::builder::*;

const POSTS: StreamKey = StreamKey::Posts(ALICE);

fn create_posts(sequences: &[u32]) -> Vec<(PostKey, Digest)> {
    let create_post = |&sequence| (PostKey { author: ALICE, sequence }, create_digest(sequence));
    sequences.iter().map(create_post).collect()
}

impl History {
    fn publish_post(&mut self, sequence: u32) {
        self.append_text(ALICE, POSTS, sequence, sequence.into());
    }

    fn set_relation(&mut self, relation: Relation, is_set: bool) -> &mut Operation {
        let key = create_fingerprint(self.operations.len() as u32);
        self.push(BOB, Call::SetRelation { relation, target: ALICE, is_set, key }, Reply::Done)
    }

    fn load_page(
        &mut self,
        position: FeedPosition,
        page: &[u32],
        has_more: bool,
    ) -> &mut Operation {
        let since_cursor = match (page.first(), position) {
            (None, FeedPosition::Since(cursor)) => cursor,
            (newest, _) => create_fingerprint(newest.copied().unwrap_or(0)),
        };
        let next_cursor = page.last().copied().map(create_fingerprint);
        let reply = Reply::Feed { posts: create_posts(page), next_cursor, since_cursor, has_more };
        self.push(BOB, Call::GetFeed(position), reply)
    }

    fn load_feed(&mut self, page: &[u32]) -> &mut Operation {
        self.load_page(FeedPosition::Newest, page, false)
    }

    fn refresh_feed(&mut self, since: u32, page: &[u32]) -> &mut Operation {
        self.load_page(FeedPosition::Since(create_fingerprint(since)), page, false)
    }
}

/// Bob follows Alice, who has published `post_count` posts.
fn create_history(post_count: u32) -> History {
    let mut history = History::default();
    let (following, conversations) = (vec![ALICE], Vec::new());
    history.other_records.push(Record::ImportedAccount { account: BOB, following, conversations });
    (1..=post_count).for_each(|sequence| history.publish_post(sequence));
    history
}

#[test]
fn paging_in_both_directions_is_legal() {
    let mut history = create_history(6);
    history.load_page(FeedPosition::Newest, &[3, 4], true);
    history.load_page(FeedPosition::Before(create_fingerprint(4)), &[2, 1], false);
    history.advance_ms(20_000);
    history.load_page(FeedPosition::Since(create_fingerprint(3)), &[5], true);
    history.refresh_feed(5, &[6]);
    history.refresh_feed(6, &[]);
    history.load_feed(&[6, 5, 3, 4, 2, 1]);
    history.assert_violations(&[]);
}

#[test]
fn overdue_post_is_missing_or_late() {
    let mut history = create_history(2);
    history.load_feed(&[1]);
    history.advance_ms(9_000);
    history.refresh_feed(1, &[]);
    history.assert_violations(&[]);
    history.advance_ms(1_000);
    history.refresh_feed(1, &[]);
    history.assert_violations(&[MissingFeedEntry]);
    history.refresh_feed(1, &[2]);
    history.assert_violations(&[LateFeedEntry]);
}

#[test]
fn settled_load_tells_a_late_post_from_a_lost_one() {
    for (page, expected) in [(&[2][..], LateFeedEntry), (&[], LostFeedEntry)] {
        let mut history = create_history(1);
        history.load_page(FeedPosition::Newest, &[1], true);
        history.publish_post(2);
        history.advance_ms(10_000);
        history.refresh_feed(1, &[]);
        history.push(BOB, Call::StartSettledReads, Reply::Done);
        history.refresh_feed(1, page);
        history.assert_violations(&[expected]);
    }
}

#[test]
fn full_feed_has_lost_its_newest_post_but_not_its_oldest() {
    for (sequences, expected) in [(2..=201, &[][..]), (1..=200, &[LostFeedEntry])] {
        let mut history = create_history(201);
        history.advance_ms(10_000);
        history.push(BOB, Call::StartSettledReads, Reply::Done);
        history.load_feed(&Vec::from_iter(sequences.rev()));
        history.assert_violations(expected);
    }
}

/// Another author's post arrives in time, but Bob never sees it, because a late one is above it.
#[test]
fn post_that_a_late_post_pushes_off_the_page_is_neither_missing_nor_lost() {
    let (mut history, author) = (History::default(), AccountKey { index: 1, ..ALICE });
    let (following, conversations) = (vec![ALICE, author], Vec::new());
    history.other_records.push(Record::ImportedAccount { account: BOB, following, conversations });
    history.publish_post(1);
    history.advance_ms(20_000);
    history.append_text(author, StreamKey::Posts(author), 1, 1);
    history.advance_ms(120_000);
    history.push(BOB, Call::StartSettledReads, Reply::Done);
    history.load_page(FeedPosition::Newest, &[1], true);
    history.assert_violations(&[LateFeedEntry]);
}

#[test]
fn post_skipped_within_a_partial_page_is_missing() {
    let mut history = create_history(2);
    history.load_page(FeedPosition::Newest, &[2], true);
    history.publish_post(3);
    history.publish_post(4);
    history.advance_ms(10_000);
    history.load_page(FeedPosition::Newest, &[4], true);
    history.assert_violations(&[]);
    history.load_page(FeedPosition::Newest, &[4, 2], true);
    history.assert_violations(&[MissingFeedEntry]);
}

#[test]
fn only_a_full_feed_may_drop_its_oldest_post() {
    for (post_count, expected) in [(201, &[][..]), (200, &[MissingFeedEntry])] {
        let mut history = create_history(post_count);
        history.advance_ms(10_000);
        history.load_feed(&(2..=post_count).rev().collect::<Vec<_>>());
        history.assert_violations(expected);
    }
}

#[test]
fn own_post_is_due_at_once() {
    let mut history = create_history(2);
    history.load_feed(&[1]).account = ALICE;
    history.assert_violations(&[UnreadOwnWrite]);
}

#[test]
fn feed_never_goes_backward_across_devices() {
    for has_more in [false, true] {
        let mut history = create_history(2);
        history.load_page(FeedPosition::Newest, &[2, 1], has_more);
        history.load_page(FeedPosition::Newest, &[1], has_more).device = 1;
        history.assert_violations(&[BackwardRead]);
    }
}

#[test]
fn feed_keeps_its_order() {
    let mut history = create_history(3);
    history.load_feed(&[3, 2, 1]);
    history.load_feed(&[2, 3, 1]);
    history.assert_violations(&[ReorderedFeed]);
}

#[test]
fn refresh_must_not_repeat_a_post() {
    let mut history = create_history(2);
    history.load_feed(&[1]);
    history.refresh_feed(1, &[2, 1]);
    history.assert_violations(&[DuplicateFeedEntry]);
}

#[test]
fn post_of_an_unfollowed_or_blocked_author_is_foreign() {
    for (relation, is_set) in [(Relation::Follow, false), (Relation::Block, true)] {
        let mut history = create_history(1);
        history.load_feed(&[1]);
        history.set_relation(relation, is_set);
        history.advance_ms(20_000);
        history.load_feed(&[]);
        history.assert_violations(&[]);
        history.load_feed(&[1]);
        history.assert_violations(&[ForeignFeedEntry]);
        history.operations[2].reply = Reply::Failed(ErrorCode::OutcomeUnknown);
        history.assert_violations(&[]);
    }
}

#[test]
fn post_restored_by_a_second_follow_must_reach_every_view() {
    let mut history = History::default();
    history.publish_post(1);
    history.set_relation(Relation::Follow, true);
    history.set_relation(Relation::Follow, false);
    history.load_feed(&[]);
    history.set_relation(Relation::Follow, true);
    history.load_feed(&[1]).device = 1;
    history.refresh_feed(0, &[]);
    history.assert_violations(&[BackwardRead]);
}

#[test]
fn each_follow_may_deliver_a_post_once() {
    let mut history = create_history(1);
    history.load_feed(&[1]);
    let mut without_unfollow = history.clone();
    history.set_relation(Relation::Follow, false);
    for history in [&mut history, &mut without_unfollow] {
        history.set_relation(Relation::Follow, true);
        history.refresh_feed(1, &[1]);
    }
    without_unfollow.assert_violations(&[DuplicateFeedEntry]);
    history.assert_violations(&[]);
    history.refresh_feed(1, &[1]);
    history.assert_violations(&[DuplicateFeedEntry]);
}

/// A post is on Bob's first page when an earlier one, 10 s overdue, pushes it off.
#[test]
fn late_post_that_displaces_another_breaks_only_the_lag_limit() {
    for author in [AccountKey { index: 1, ..ALICE }, BOB] {
        let mut history = create_history(1);
        if let Record::ImportedAccount { following, .. } = &mut history.other_records[0] {
            following.extend((author != BOB).then_some(author));
        }
        history.advance_ms(20_000);
        history.append_text(author, StreamKey::Posts(author), 2, 2);
        let load = history.load_page(FeedPosition::Newest, &[2], true);
        let Reply::Feed { posts, .. } = &mut load.reply else { unreachable!() };
        posts[0].0.author = author;
        history.load_page(FeedPosition::Newest, &[1], true);
        history.assert_violations(&[LateFeedEntry]);
    }
}

#[test]
fn earlier_post_of_the_same_author_displaces_none_however_late_it_is() {
    for interval_ms in [0, 20_000] {
        let mut history = create_history(1);
        history.advance_ms(interval_ms);
        history.publish_post(2);
        history.load_page(FeedPosition::Newest, &[2], true);
        history.load_page(FeedPosition::Newest, &[1], true);
        history.assert_violations(&[BackwardRead]);
    }
}

#[test]
fn page_that_returns_to_a_post_seen_earlier_is_a_backward_read() {
    let mut history = create_history(1);
    history.load_page(FeedPosition::Newest, &[1], true);
    history.advance_ms(20_000);
    history.publish_post(2);
    history.load_page(FeedPosition::Newest, &[2], true);
    history.load_page(FeedPosition::Newest, &[1], true);
    history.assert_violations(&[BackwardRead]);
}

#[test]
fn post_that_disappears_is_a_backward_read_even_if_it_was_first_seen_after_its_deadline() {
    let mut history = create_history(1);
    history.advance_ms(20_000);
    history.load_feed(&[1]);
    history.load_feed(&[]);
    history.assert_violations(&[BackwardRead]);
}

#[test]
fn second_follow_does_not_excuse_a_late_post() {
    let mut history = create_history(1);
    history.advance_ms(10_000);
    history.load_feed(&[]);
    history.set_relation(Relation::Follow, false);
    history.set_relation(Relation::Follow, true);
    history.load_feed(&[1]);
    history.assert_violations(&[LateFeedEntry]);
}

#[test]
fn late_duplicate_of_a_follow_undoes_nothing() {
    let mut history = History::default();
    let follow = history.set_relation(Relation::Follow, true).call;
    history.set_relation(Relation::Follow, false);
    history.push(BOB, follow, Reply::Done);
    history.publish_post(1);
    history.load_feed(&[1]);
    history.assert_violations(&[ForeignFeedEntry]);
}

#[test]
fn post_is_required_only_after_a_follow() {
    let mut history = History::default();
    history.publish_post(1);
    history.set_relation(Relation::Follow, true);
    history.advance_ms(20_000);
    history.load_feed(&[]);
    history.assert_violations(&[]);
    history.publish_post(2);
    history.advance_ms(20_000);
    history.load_feed(&[]);
    history.assert_violations(&[MissingFeedEntry]);
}

#[test]
fn only_a_deleted_post_may_disappear() {
    let list_call = Call::ListPosts { author: ALICE, is_first_page: true };
    let reads = [
        (list_call, Reply::Posts { posts: create_posts(&[3, 1]), has_more: false }),
        (Call::GetPost(PostKey { author: ALICE, sequence: 2 }), Reply::Failed(ErrorCode::NotFound)),
    ];
    for (call, reply) in reads {
        let mut history = create_history(3);
        history.load_feed(&[3, 2, 1]);
        history.advance_ms(10_000);
        let mut without_delete = history.clone();
        without_delete.push(BOB, call, reply.clone());
        without_delete.assert_violations(&[LostWrite]);

        history.push(ALICE, Call::Delete { stream: POSTS, sequence: 2 }, Reply::Done);
        history.push(BOB, call, reply);
        history.load_feed(&[3, 1]);
        history.assert_violations(&[]);
    }
}

#[test]
fn lag_estimate_does_not_depend_on_the_polling_interval() {
    // Every post arrives after 300 ms, and Bob loads the feed once per post, up to 5 s after it.
    let mut history = create_history(0);
    history.load_feed(&[]);
    for sequence in 1..=250 {
        history.publish_post(sequence);
        history.advance_ms(u64::from(sequence - 1) * 20);
        if sequence * 20 < 300 {
            history.refresh_feed(sequence - 1, &[]);
            history.advance_ms(5_000);
        }
        history.refresh_feed(sequence - 1, &[sequence]);
    }
    let feed_lag = history.run_checker().feed_lag;
    assert_eq!(feed_lag.get_maximum(), Duration::from_millis(280));
    assert!((280..=375).contains(&feed_lag.estimate_quantile(0.99).as_millis()));
}

#[test]
fn only_a_feed_with_mostly_hidden_entries_may_change_its_order() {
    for (hidden_count, expected) in [(99, &[ReorderedFeed][..]), (200, &[])] {
        let mut history = create_history(0);
        for sequence in 1..=3 {
            history.append_text(BOB, StreamKey::Posts(BOB), sequence, sequence.into());
        }
        (1..=hidden_count).for_each(|sequence| history.publish_post(sequence));
        history.set_relation(Relation::Follow, false);
        for page in [[3, 2, 1], [2, 3, 1]] {
            if let Reply::Feed { posts, .. } = &mut history.load_feed(&page).reply {
                posts.iter_mut().for_each(|(post, _)| post.author = BOB);
            }
        }
        history.assert_violations(expected);
    }
}

#[test]
fn order_is_checked_until_a_feed_may_be_sparse() {
    let mut history = create_history(200);
    for sequence in 1..=3 {
        history.append_text(BOB, StreamKey::Posts(BOB), sequence, sequence.into());
    }
    for page in [[3, 2, 1], [2, 3, 1]] {
        let load = history.load_page(FeedPosition::Newest, &page, true);
        if let Reply::Feed { posts, .. } = &mut load.reply {
            posts.iter_mut().for_each(|(post, _)| post.author = BOB);
        }
    }
    history.set_relation(Relation::Follow, false);
    history.assert_violations(&[ReorderedFeed]);
}
