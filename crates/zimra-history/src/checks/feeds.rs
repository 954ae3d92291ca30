//! Checks one reader's feed.
//!
//! A feed is ordered by arrival and grows only at its newest end. Pages that a device joins by
//! their cursors form a *view*: a contiguous part of the feed. Cursors stay opaque, and four
//! facts replace positions:
//!
//! - No post is in a view twice, unless a new follow of its author came in between.
//! - Among stable posts, the next newer one is the same in every view.
//! - An author's posts arrive in order, so a first page that has one has the next once that is due.
//! - If a post of a view had arrived by some time, every post sent after that time is newer. A view
//!   that reaches the newest end must contain each such post once it is due. Older posts are not
//!   required, which allows for the feed's capacity.
//!
//! The last fact also applies to a post's deadline. But a post that misses its deadline can push
//! later ones off a page, so an absence that rests on a deadline shows only a late post.

use rustc_hash::{FxHashMap, FxHashSet};
use zimra_protocol::{PostKey, Timestamp};

use super::feed_expectations::{FeedExpectations, FeedPost, IMPORT_TIME};
use super::losses::find_lost_posts;
use super::{AccountHistory, Relations, Streams, Timing};
use crate::display::format_post;
use crate::{
    Call, FeedLag, FeedPosition, Findings, Fingerprint, Operation, Reply, ViolationKind, Violations,
};

/// Consecutive pages of one device. Posts are indexes into [`FeedExpectations::posts`].
#[derive(Default)]
struct View<'a> {
    /// Each post, with the last load that returned it.
    posts: FxHashMap<usize, &'a Operation>,
    /// The oldest and newest stable posts.
    stable_ends: Option<(usize, usize)>,
    since_cursor: Option<Fingerprint>,
    next_cursor: Option<Fingerprint>,
    /// Every post that was sent after this time is newer than the view's older end.
    certain_after: Timestamp,
    /// The same, provided that no post of the view was late.
    complete_after: Timestamp,
    /// The number of posts, in order of due time, whose presence has been checked.
    checked_count: usize,
}

/// The end of a view that a page extends.
#[derive(Clone, Copy)]
enum ViewEnd {
    Older,
    Newer,
}

struct FeedCheck<'a> {
    expectations: FeedExpectations<'a>,
    /// They are reported already.
    lost_posts: FxHashSet<PostKey>,
    timing: Timing,
    /// For each stable post, the next newer one and the load that showed it.
    successors: Vec<Option<(usize, &'a Operation)>>,
    /// The loads that reached the newest end, each with its view's `complete_after`.
    current_loads: Vec<(&'a Operation, Timestamp)>,
    violations: &'a mut Violations,
}

pub(super) fn check_feed(
    history: &AccountHistory,
    streams: &Streams,
    relations: &Relations,
    findings: &mut Findings,
) {
    let expectations = FeedExpectations::new(history, streams, relations);
    let mut check = FeedCheck {
        successors: vec![None; expectations.posts.len()],
        lost_posts: find_lost_posts(history, &expectations, &mut findings.violations),
        expectations,
        timing: history.global_timing,
        current_loads: Vec::new(),
        violations: &mut findings.violations,
    };
    let mut views = FxHashMap::<u32, View<'_>>::default();
    for load in &history.operations {
        if let Call::GetFeed(position) = load.call {
            check.check_load(views.entry(load.device).or_default(), position, load);
        }
    }
    check.measure_lag(&mut findings.feed_lag);
}

impl<'a> FeedCheck<'a> {
    fn check_load(&mut self, view: &mut View<'a>, position: FeedPosition, load: &'a Operation) {
        let Reply::Feed { ref posts, next_cursor, since_cursor, has_more } = load.reply else {
            return;
        };
        let extends_view = match position {
            FeedPosition::Newest => false,
            FeedPosition::Before(cursor) => view.next_cursor == Some(cursor),
            FeedPosition::Since(cursor) => view.since_cursor == Some(cursor),
        };
        if !extends_view {
            let mut posts = std::mem::take(&mut view.posts);
            posts.clear();
            *view = View {
                posts,
                certain_after: load.end,
                complete_after: load.end,
                ..View::default()
            };
        }
        let keys = posts.iter().map(|(key, _)| *key);
        if let FeedPosition::Since(_) = position {
            keys.rev().for_each(|key| self.add_post(view, key, ViewEnd::Newer, load));
        } else {
            keys.for_each(|key| self.add_post(view, key, ViewEnd::Older, load));
            view.next_cursor = next_cursor;
        }
        match position {
            FeedPosition::Before(_) => return,
            FeedPosition::Since(_) if has_more => {}
            FeedPosition::Since(_) => self.check_due_posts(view, load),
            FeedPosition::Newest => {
                if !has_more && self.expectations.is_below_capacity(posts.len()) {
                    (view.certain_after, view.complete_after) = (Timestamp(0), Timestamp(0));
                }
                self.check_due_posts(view, load);
            }
        }
        view.since_cursor = Some(since_cursor);
    }

    fn add_post(&mut self, view: &mut View<'a>, key: PostKey, end: ViewEnd, load: &'a Operation) {
        let index = self.expectations.indexes[&key];
        let name = format_post(key);
        if let Some(earlier_load) = view.posts.insert(index, load)
            && !self.expectations.may_follow_again(key.author, [earlier_load, load])
        {
            let description = format_args!("consecutive feed pages have {name} twice");
            return self.violations.push(ViolationKind::DuplicateFeedEntry, &[load], description);
        }
        if self.expectations.is_foreign(key.author, load) {
            let description = format_args!("a feed has {name}, who is blocked or not followed");
            return self.violations.push(ViolationKind::ForeignFeedEntry, &[load], description);
        }
        let post = &self.expectations.posts[index];
        if !post.is_stable || !self.expectations.is_in_arrival_order(load) {
            return;
        }
        let arrived_by = if post.due_at == IMPORT_TIME { IMPORT_TIME } else { post.arrived_by };
        view.certain_after = view.certain_after.min(arrived_by);
        view.complete_after = view.complete_after.min(post.due_at);
        view.stable_ends = Some(match (view.stable_ends, end) {
            (None, _) => (index, index),
            (Some((oldest, newest)), ViewEnd::Older) => {
                self.check_successor(index, oldest, load);
                (index, newest)
            }
            (Some((oldest, newest)), ViewEnd::Newer) => {
                self.check_successor(newest, index, load);
                (oldest, index)
            }
        });
    }

    fn check_successor(&mut self, older: usize, newer: usize, load: &'a Operation) {
        if let Some((expected, earlier_load)) = self.successors[older].replace((newer, load))
            && expected != newer
        {
            let [older, expected, newer] = [older, expected, newer]
                .map(|index| format_post(self.expectations.posts[index].key));
            let description = format_args!("{older} was followed by {expected}, then by {newer}");
            self.violations.push(ViolationKind::ReorderedFeed, &[earlier_load, load], description);
        }
    }

    /// Checks a view that `load` extended to the newest end of the feed.
    fn check_due_posts(&mut self, view: &mut View<'a>, load: &'a Operation) {
        self.current_loads.push((load, view.complete_after));
        let posts = &self.expectations.posts;
        let first_index = posts.partition_point(|post| post.due_at < view.complete_after);
        let due_count = posts.partition_point(|post| post.due_at < load.start);
        let absent = (first_index.max(view.checked_count)..due_count)
            .filter(|&index| self.is_in_range(&posts[index], load, view.complete_after))
            .map(|index| (index, self.timing.is_before(view.certain_after, posts[index].sent_at)));
        view.checked_count = due_count;
        // A known successor is newer than the view even if the time at which it was sent is not.
        let successor = view.stable_ends.and_then(|(_, newest)| self.successors[newest]);
        let newer = successor.map(|(index, _)| index).into_iter().chain(self.list_next_posts(load));
        let absence = (newer.map(|index| (index, true)).chain(absent))
            .filter(|(index, _)| *index < due_count && !view.posts.contains_key(index))
            .filter(|(index, _)| !self.lost_posts.contains(&posts[*index].key))
            .map(|(index, is_certain)| match posts[index].classify_absence(load) {
                kind if is_certain => (kind, false, index),
                _ => (ViolationKind::LateFeedEntry, true, index),
            })
            .min();
        if let Some((kind, is_displaced, index)) = absence {
            let post = &posts[index];
            let operations: Vec<_> = post.first_load.into_iter().chain([load]).collect();
            let (name, overdue) = (format_post(post.key), load.start - post.due_at);
            let description = if is_displaced {
                format_args!("a page lacks {name}, which is late or was displaced by a late post")
            } else {
                format_args!("a feed lacks {name}, {overdue:?} after it was due")
            };
            self.violations.push(kind, &operations, description);
        }
    }

    /// Lists the stable posts that follow, in their authors' streams, those of the first page `load`.
    fn list_next_posts(&self, load: &Operation) -> impl Iterator<Item = usize> {
        let page = match (load.call, &load.reply) {
            (Call::GetFeed(FeedPosition::Newest), Reply::Feed { posts, .. })
                if self.expectations.is_in_arrival_order(load) =>
            {
                &posts[..]
            }
            _ => &[],
        };
        let FeedExpectations { posts, indexes, .. } = &self.expectations;
        let next_keys = page.iter().map(|&(key, _)| PostKey { sequence: key.sequence + 1, ..key });
        next_keys.filter_map(|key| indexes.get(&key).copied()).filter(|&it| posts[it].is_stable)
    }

    /// Returns whether the view that `load` completed would contain `post` if it had arrived.
    fn is_in_range(&self, post: &FeedPost<'_>, load: &Operation, start: Timestamp) -> bool {
        self.timing.is_before(start, post.sent_at)
            && self.timing.is_before(load.end, post.visible_until)
    }

    fn measure_lag(&self, feed_lag: &mut FeedLag) {
        for post in self.expectations.posts.iter().filter(|post| post.is_fanned_out) {
            let first_index = self.current_loads.partition_point(|it| it.0.start < post.sent_at);
            for &(load, complete_after) in &self.current_loads[first_index..] {
                let age = load.start - post.sent_at;
                if age > self.timing.0.lag_limit {
                    break;
                }
                if self.is_in_range(post, load, complete_after) {
                    let is_absent = post.first_load.is_none_or(|first| load.end < first.end);
                    feed_lag.record_load(age, is_absent);
                }
            }
        }
    }
}
