//! What one reader's feed must and must not contain, given follows, blocks and deletions.

use rustc_hash::FxHashMap;
use zimra_protocol::limits::MAX_FEED_ENTRIES;
use zimra_protocol::{AccountKey, PostKey, Timestamp};

use super::{AccountHistory, END_OF_TIME, Relations, Streams};
use crate::{AppendKind, Call, FeedPosition, Operation, Relation, Reply, StreamKey, ViolationKind};

/// The `due_at` of a post that was in the feed before the first operation.
pub(super) const IMPORT_TIME: Timestamp = Timestamp(0);

/// A post that the reader saw in the feed, or that had to reach it.
pub(super) struct FeedPost<'a> {
    pub(super) key: PostKey,
    /// The time at which the post was first sent, or 0 if that is unknown.
    pub(super) sent_at: Timestamp,
    /// A load that starts after this time finds the post in the feed.
    pub(super) due_at: Timestamp,
    /// A time by which the post had arrived. Unlike `due_at`, it does not assume the lag limit.
    pub(super) arrived_by: Timestamp,
    /// The violation that a load after `arrived_by` shows if it lacks the post.
    pub(super) regression_kind: ViolationKind,
    /// The time from which a deletion, unfollow or block may hide the post.
    pub(super) visible_until: Timestamp,
    /// Whether the post is never hidden or inserted again, so that it keeps its position.
    pub(super) is_stable: bool,
    /// Whether the reader followed the author when the post was sent.
    pub(super) is_fanned_out: bool,
    /// The earliest load to return the post.
    pub(super) first_load: Option<&'a Operation>,
}

impl FeedPost<'_> {
    /// Returns the violation that `load`, which started after `due_at`, shows by lacking the post.
    pub(super) fn classify_absence(&self, load: &Operation) -> ViolationKind {
        match self.first_load {
            Some(_) if self.arrived_by >= load.start => ViolationKind::LateFeedEntry,
            None if self.arrived_by >= load.start => ViolationKind::MissingFeedEntry,
            _ => self.regression_kind,
        }
    }
}

pub(super) struct FeedExpectations<'a> {
    history: &'a AccountHistory,
    streams: &'a Streams,
    relations: &'a Relations,
    /// An upper bound on the feed's entries that are hidden but count toward its capacity.
    hidden_entry_bound: usize,
    /// The time from which the feed may continue with evicted posts, which are ordered by time, not
    /// by arrival, and are a selection.
    sparse_from: Option<Timestamp>,
    /// In order of `due_at`.
    pub(super) posts: Vec<FeedPost<'a>>,
    /// The index of each element of `posts`.
    pub(super) indexes: FxHashMap<PostKey, usize>,
}

impl<'a> FeedExpectations<'a> {
    pub(super) fn new(
        history: &'a AccountHistory,
        streams: &'a Streams,
        relations: &'a Relations,
    ) -> Self {
        let (hidden_entry_bound, sparse_from, posts, indexes) = Default::default();
        let mut this =
            Self { history, streams, relations, hidden_entry_bound, sparse_from, posts, indexes };
        let mut hiding_times = Vec::new();
        let mut first_loads = find_first_loads(history);
        let mut authors = history.imported_following.clone();
        authors.extend(relations.list_targets(history.account).chain([history.account]));
        for author in authors {
            hiding_times.extend(this.list_hiding_times(author));
            for (sequence, ..) in streams.get(StreamKey::Posts(author)).list_acknowledged_after(0) {
                first_loads.entry(PostKey { author, sequence: sequence as u32 }).or_default();
            }
        }
        hiding_times.sort_unstable();
        for (time, entry_count) in hiding_times {
            this.hidden_entry_bound += entry_count;
            if this.hidden_entry_bound >= MAX_FEED_ENTRIES / 2 {
                this.sparse_from.get_or_insert(time);
            }
        }
        this.sparse_from
            .take_if(|_| first_loads.len() + this.hidden_entry_bound <= MAX_FEED_ENTRIES);
        this.posts = first_loads.iter().map(|(key, load)| this.build_post(*key, *load)).collect();
        this.posts.sort_by_key(|post| post.due_at);
        this.indexes = this.posts.iter().zip(0..).map(|(post, index)| (post.key, index)).collect();
        this
    }

    /// Returns whether a feed that shows `visible_count` posts cannot have dropped any.
    pub(super) fn is_below_capacity(&self, visible_count: usize) -> bool {
        visible_count + self.hidden_entry_bound < MAX_FEED_ENTRIES
    }

    /// Returns whether the page of `load` certainly has no evicted post.
    pub(super) fn is_in_arrival_order(&self, load: &Operation) -> bool {
        matches!(load.call, Call::GetFeed(FeedPosition::Since(_)))
            || self.sparse_from.is_none_or(|it| self.history.global_timing.is_before(load.end, it))
    }

    /// Returns whether the reader certainly did not follow `author`, or blocked it, during `load`.
    pub(super) fn is_foreign(&self, author: AccountKey, load: &Operation) -> bool {
        let AccountHistory { account, own_timing, .. } = *self.history;
        let is_certain = |relation, value, initial_value| {
            self.relations
                .get_timeline(account, relation, author)
                .find_certain_end(value, initial_value, load.start, own_timing)
                .is_some_and(|end| own_timing.is_before(load.end, end))
        };
        author != account
            && (is_certain(Relation::Follow, false, self.is_imported_follow(author))
                || is_certain(Relation::Block, true, false))
    }

    /// Returns whether a new follow of `author` may have inserted its posts again between two loads.
    pub(super) fn may_follow_again(&self, author: AccountKey, loads: [&Operation; 2]) -> bool {
        let AccountHistory { account, own_timing, .. } = *self.history;
        let follows = self.relations.get_timeline(account, Relation::Follow, author);
        !std::ptr::eq(loads[0], loads[1])
            && !self.is_stable_author(author)
            && follows.may_change_within(true, loads[0].start, loads[1].end, own_timing)
    }

    fn is_imported_follow(&self, author: AccountKey) -> bool {
        self.history.imported_following.contains(&author)
    }

    /// Returns whether the reader never unfollowed `author`, and neither ever blocked the other.
    fn is_stable_author(&self, author: AccountKey) -> bool {
        let reader = self.history.account;
        self.relations.get_timeline(reader, Relation::Follow, author).count_changes(false) == 0
            && self.relations.find_first_block([reader, author]).is_none()
    }

    /// Lists the times from which entries of `author` may be hidden, each with a bound on their number.
    fn list_hiding_times(&self, author: AccountKey) -> Vec<(Timestamp, usize)> {
        let (reader, stream) = (self.history.account, self.streams.get(StreamKey::Posts(author)));
        if self.is_stable_author(author) {
            return stream.list_deletion_times().map(|time| (time, 1)).collect();
        }
        let follows = self.relations.get_timeline(reader, Relation::Follow, author);
        let times = (stream.list_deletion_times().chain(follows.find_first_change(false)))
            .chain(self.relations.find_first_block([reader, author]));
        // Each new follow may insert the author's posts again.
        let entry_count = stream.count_possible_entries() * (1 + follows.count_changes(true));
        Vec::from_iter(times.min().map(|time| (time, entry_count)))
    }

    /// Returns the time until which the reader certainly follows `author`, if it does at `time`.
    fn find_follow_end(&self, author: AccountKey, time: Timestamp) -> Option<Timestamp> {
        let AccountHistory { account, global_timing, .. } = *self.history;
        if author == account {
            return Some(END_OF_TIME);
        }
        self.relations
            .get_timeline(account, Relation::Follow, author)
            .find_certain_end(true, self.is_imported_follow(author), time, global_timing)
            .filter(|end| global_timing.is_before(time, *end))
    }

    fn build_post(&self, key: PostKey, first_load: Option<&'a Operation>) -> FeedPost<'a> {
        let AccountHistory { account, global_timing, own_timing, .. } = *self.history;
        let stream = self.streams.get(StreamKey::Posts(key.author));
        let entry = stream.get_entry(key.sequence.into());
        let sent_at = entry.map_or(Timestamp(0), |entry| entry.sent_at);
        let deletion_time = stream.get_deletion_time(key.sequence.into());
        let is_stable_author = self.is_stable_author(key.author);
        let follow_end = self.find_follow_end(key.author, sent_at);
        let is_imported = u64::from(key.sequence) <= stream.get_imported_count();
        let acknowledged_at = entry
            .filter(|entry| entry.kind != AppendKind::Reply && follow_end.is_some())
            .and_then(|entry| entry.acknowledged_at);

        let own_allowance = own_timing.0.clock_allowance;
        let seen_at = first_load.map_or(END_OF_TIME, |load| load.end + own_allowance);
        let own_write = (acknowledged_at.filter(|_| key.author == account))
            .map(|time| (time + own_allowance, ViolationKind::UnreadOwnWrite));
        let (arrived_by, regression_kind) =
            own_write.into_iter().fold((seen_at, ViolationKind::BackwardRead), Ord::min);
        let deadline = match acknowledged_at {
            Some(time) => global_timing.get_deadline(time),
            // Only the import can have put such a post into the feed.
            None if is_imported && is_stable_author && follow_end.is_some() => IMPORT_TIME,
            None => END_OF_TIME,
        };

        let follow_end = match follow_end {
            _ if is_stable_author => END_OF_TIME,
            Some(end) => end,
            None => first_load
                .and_then(|load| self.find_follow_end(key.author, load.start))
                .unwrap_or(Timestamp(0)),
        };
        let block_time = self.relations.find_first_block([account, key.author]);
        let hiding_times = [deletion_time, block_time].into_iter().flatten();
        FeedPost {
            key,
            sent_at,
            due_at: deadline.min(arrived_by),
            arrived_by,
            regression_kind,
            visible_until: hiding_times.fold(follow_end, Timestamp::min),
            is_stable: is_stable_author && deletion_time.is_none(),
            is_fanned_out: acknowledged_at.is_some() && key.author != account,
            first_load,
        }
    }
}

fn find_first_loads(history: &AccountHistory) -> FxHashMap<PostKey, Option<&Operation>> {
    let mut first_loads = FxHashMap::<_, Option<&Operation>>::default();
    for load in &history.operations {
        let Reply::Feed { posts, .. } = &load.reply else { continue };
        for (post, _) in posts {
            let first_load = first_loads.entry(*post).or_default();
            if first_load.is_none_or(|first_load| load.end < first_load.end) {
                *first_load = Some(load);
            }
        }
    }
    first_loads
}
