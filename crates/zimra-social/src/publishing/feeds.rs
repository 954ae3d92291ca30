//! The feeds of one cell, and the expansion of an author's head into them.
//!
//! The order of the follower index differs between replicas. No replicated state depends on it: a
//! command delivers either to all followers of an author or to those that it lists.

use std::ops::Range;
use std::sync::LazyLock;

use serde::{Deserialize, Serialize};
use zimra_protocol::AccountKey;
use zimra_protocol::codec::{self, DecodeError};

use super::feed::FormerEntries;
use super::follower_index::FollowerIndex;
use super::{AuthorHead, Effect, Feed, FollowHistories, Follower, Publishing};
use crate::checkpoint::{Encoder, Section};
use crate::{CellState, DenseTable, Effects};

/// A notice for more followers than this is expanded by separate commands.
const MAX_INLINE_FOLLOWERS: usize = 128;
/// So is one that would raise the deliveries of its command above this.
const MAX_INLINE_DELIVERIES: usize = 2048;
const PREFETCH_BATCH_LENGTH: usize = 64;

/// Delivers a head to the listed followers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeliverHead {
    /// The author.
    pub author: AccountKey,
    /// A head that the author's cell has committed.
    pub head: AuthorHead,
    /// The feeds to deliver to. Those that no longer follow the author are skipped.
    pub followers: Vec<Follower>,
}

/// A head that has yet to reach all followers.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PendingExpansion {
    /// The newest head received.
    pub head: AuthorHead,
    /// Changes with every notice, even a repeated one, which may be meant for a new follower.
    pub version: u64,
}

/// Removes a pending expansion, unless another notice has arrived since it started.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FinishExpansion {
    /// The author.
    pub author: AccountKey,
    /// The [`PendingExpansion::version`] at which the holder listed the followers.
    pub version: u64,
}

/// The feeds by account index, and an index of their active sources.
#[derive(Default)]
pub struct Feeds {
    feeds: DenseTable<Feed>,
    /// An account that has posted is listed as its own follower.
    followers: FollowerIndex,
}

impl Feeds {
    /// Returns the feed of the account `index`.
    pub fn get_feed(&self, index: u32) -> &Feed {
        static EMPTY_FEED: LazyLock<Feed> = LazyLock::new(Feed::default);
        self.feeds.get(index).unwrap_or_else(|| &EMPTY_FEED)
    }

    /// Lists the feeds that receive the posts of `author`, including the author's own. It reads no
    /// feed, and so may list a few others, which a delivery skips.
    pub fn list_followers(&self, author: AccountKey) -> impl Iterator<Item = Follower> {
        self.followers.list_candidates(author)
    }

    /// Returns the exact number of feeds that receive the posts of `author`.
    pub(super) fn count_followers(&self, author: AccountKey) -> usize {
        self.followers.get_count(author).unwrap_or_else(|| {
            let candidates = Vec::from_iter(self.list_followers(author));
            let count_batch = |batch: &[Follower]| {
                self.prefetch_deliveries(|| batch.iter().copied());
                batch.iter().filter(|&&it| get_author(&self.feeds, it) == author).count()
            };
            candidates.chunks(PREFETCH_BATCH_LENGTH).map(count_batch).sum()
        })
    }

    pub(crate) fn set_index_gaps(&mut self, gaps: &[Range<u32>]) {
        self.feeds.set_gaps(gaps);
    }

    pub(crate) fn skip_positions(&mut self, index: u32) {
        self.feeds.get_or_default(index).skip_positions();
    }

    /// Delivers `head` to one feed, first making `author` an active source if it is not. Returns
    /// whether it was not.
    pub(super) fn activate_source(
        &mut self,
        index: u32,
        author: AccountKey,
        (head, post_count): (&AuthorHead, u32),
        former_entries: FormerEntries,
        histories: &mut FollowHistories,
    ) -> bool {
        let feed = self.feeds.get_or_default(index);
        if let Some((slot, _)) = feed.find_active_source(author) {
            histories.record_replacement(
                index,
                feed.deliver_head(slot, author, head),
                former_entries,
            );
            return false;
        }
        let backfill = feed.activate_source(author, (head, post_count), former_entries);
        let follows = [(author, Follower { index, slot: backfill.slot })];
        self.followers.extend(&follows, |follower| get_author(&self.feeds, follower));
        if former_entries == FormerEntries::ReplaceAndRecord {
            histories.record_backfill(index, backfill);
        }
        true
    }

    /// Returns whether `author` was an active source.
    pub(super) fn deactivate_source(&mut self, index: u32, author: AccountKey) -> bool {
        let slot = self.feeds.get_mut(index).and_then(|feed| feed.deactivate_source(author));
        slot.inspect(|&slot| self.followers.remove(author, Follower { index, slot })).is_some()
    }

    /// A delivery's cost is mostly cache misses, so those of one batch are started together.
    pub(super) fn deliver_heads(
        &mut self,
        deliveries: &[(Follower, AccountKey, &AuthorHead)],
        former_entries: FormerEntries,
        histories: &mut FollowHistories,
    ) {
        for batch in deliveries.chunks(PREFETCH_BATCH_LENGTH) {
            self.prefetch_deliveries(|| batch.iter().map(|&(follower, ..)| follower));
            for &(follower, author, head) in batch {
                if let Some(feed) = self.feeds.get_mut(follower.index) {
                    let replacement = feed.deliver_head(follower.slot, author, head);
                    histories.record_replacement(follower.index, replacement, former_entries);
                }
            }
        }
    }

    fn prefetch_deliveries<I: Iterator<Item = Follower>>(&self, list_followers: impl Fn() -> I) {
        list_followers().for_each(|follower| _ = self.feeds.prefetch_write(follower.index));
        list_followers().for_each(|it| self.get_feed(it.index).prefetch_delivery(it.slot));
    }

    /// Returns whether `author` has over `count` followers. It reads about `count` feeds at most.
    fn has_more_followers(&self, author: AccountKey, count: usize) -> bool {
        self.followers.get_count(author).map(|total| total > count).unwrap_or_else(|| {
            self.prefetch_deliveries(|| self.list_followers(author).take(count + 1));
            self.list_exact_followers(author).nth(count).is_some()
        })
    }

    /// Lists the feeds that receive the posts of `author`.
    pub fn list_exact_followers(&self, author: AccountKey) -> impl Iterator<Item = Follower> {
        self.list_followers(author).filter(move |&it| get_author(&self.feeds, it) == author)
    }

    /// Stores `feed` in place of the empty feed of the account `index`.
    pub(super) fn insert_feed(&mut self, index: u32, mut feed: Feed) {
        let follows = feed.restore_sources(index);
        *self.feeds.get_or_default(index) = feed;
        self.followers.extend(&follows, |follower| get_author(&self.feeds, follower));
    }
}

/// Returns the author of an edge of the follower index.
fn get_author(feeds: &DenseTable<Feed>, follower: Follower) -> AccountKey {
    feeds.get(follower.index).expect("every edge has a feed").get_source(follower.slot).author
}

/// An entry is one feed. The first is preceded by the size of the index, so that loading splits no
/// bucket.
impl Section for Feeds {
    fn create_encoder(&self) -> Encoder {
        let mut encode_feed = self.feeds.create_encoder();
        let mut edge_count = (!self.feeds.is_empty()).then_some(self.followers.len());
        Box::new(move |buffer| {
            edge_count.take().inspect(|count| codec::encode_into(count, buffer));
            encode_feed(buffer)
        })
    }

    fn load_entry(&mut self, input: &mut &[u8]) -> Result<(), DecodeError> {
        if self.feeds.is_empty() {
            self.followers = FollowerIndex::with_capacity(codec::decode_next(input)?);
        }
        self.insert_feed(self.feeds.get_next_index(), codec::decode_next(input)?);
        Ok(())
    }

    #[cfg(test)]
    fn add_entry_type(&self, golden: &mut zimra_golden::Golden, name: &str) {
        self.feeds.add_entry_type(golden, name);
    }
}

fn deliver_heads(state: &mut CellState, deliveries: &[(Follower, AccountKey, &AuthorHead)]) {
    let former_entries = FormerEntries::from_rules(state.clock.get_rules());
    state.publishing.feeds.deliver_heads(deliveries, former_entries, &mut state.follow_histories);
}

pub(super) fn deliver_head(state: &mut CellState, command: &DeliverHead) {
    let DeliverHead { author, head, followers } = command;
    let deliveries: Vec<_> = followers.iter().map(|&follower| (follower, *author, head)).collect();
    deliver_heads(state, &deliveries);
}

/// Delivers each head to all followers of its author, now or as a pending expansion.
pub(super) fn expand_heads(
    state: &mut CellState,
    heads: &[(AccountKey, AuthorHead)],
    effects: &mut Effects,
) {
    let publishing = &mut state.publishing;
    publishing.feeds.followers.prefetch_followers(heads.iter().map(|&(author, _)| author));
    // The deliveries from `exact_count` on may include followers of other authors. Those differ
    // between replicas, so they are removed before they can make a head exceed a limit.
    let (mut deliveries, mut exact_count) = (Vec::new(), 0);
    let get_limit = |count: usize| (count + MAX_INLINE_FOLLOWERS).min(MAX_INLINE_DELIVERIES);
    for &(author, ref head) in heads {
        let (feeds, previous_count) = (&publishing.feeds, deliveries.len());
        let to_delivery = |follower| (follower, author, head);
        let excess_count = get_limit(previous_count) + 1 - previous_count;
        deliveries.extend(feeds.list_followers(author).take(excess_count).map(to_delivery));
        if deliveries.len() <= get_limit(previous_count) {
            continue;
        }
        deliveries.truncate(previous_count);
        feeds.prefetch_deliveries(|| deliveries[exact_count..].iter().map(|it| it.0));
        let is_foreign = |it: &mut (_, AccountKey, _)| get_author(&feeds.feeds, it.0) != it.1;
        deliveries.extract_if(exact_count.., is_foreign).for_each(drop);
        if feeds.has_more_followers(author, get_limit(deliveries.len()) - deliveries.len()) {
            defer_expansion(publishing, author, head, effects);
        } else {
            deliveries.extend(feeds.list_exact_followers(author).map(to_delivery));
        }
        exact_count = deliveries.len();
    }
    deliver_heads(state, &deliveries);
}

fn defer_expansion(
    publishing: &mut Publishing,
    author: AccountKey,
    head: &AuthorHead,
    effects: &mut Effects,
) {
    let pending = publishing.pending_expansions.get_or_default(author);
    if head.get_version() > pending.head.get_version() {
        pending.head = head.clone();
    }
    publishing.expansion_version += 1;
    pending.version = publishing.expansion_version;
    effects.push(crate::Effect::Publishing(Effect::ExpansionPending));
}

pub(super) fn finish_expansion(publishing: &mut Publishing, command: FinishExpansion) {
    let pending = publishing.pending_expansions.get(&command.author);
    if pending.is_some_and(|pending| pending.version == command.version) {
        publishing.pending_expansions.remove(&command.author);
    }
}

#[cfg(test)]
mod tests {
    use zimra_protocol::CellId;

    use super::*;

    #[test]
    fn followers_of_other_authors_do_not_defer_a_head() {
        let (mut state, head) = (CellState::from_cell(CellId(1)), AuthorHead::default());
        let to_author = |index| AccountKey { cell: CellId(2), index };
        let follow_author = |state: &mut CellState, index, author| {
            let (feeds, histories) = (&mut state.publishing.feeds, &mut state.follow_histories);
            feeds.activate_source(index, author, (&head, 0), FormerEntries::Replace, histories);
        };
        let follower_count = MAX_INLINE_FOLLOWERS as u32;
        let authors =
            Vec::from_iter((0..=(MAX_INLINE_DELIVERIES as u32 / follower_count)).map(to_author));
        for &author in &authors {
            (0..follower_count).for_each(|index| follow_author(&mut state, index, author));
        }
        let mut others = (authors.len() as u32..).map(to_author);
        let other = others.find(|&it| state.publishing.feeds.list_followers(it).next().is_some());
        follow_author(&mut state, follower_count, other.unwrap());
        assert!(state.publishing.feeds.list_followers(other.unwrap()).count() > 1);
        assert_eq!(state.publishing.feeds.count_followers(other.unwrap()), 1);

        let posted = AuthorHead { sequence: 1, ..head.clone() };
        let heads = Vec::from_iter(authors.iter().map(|&author| (author, posted.clone())));
        expand_heads(&mut state, &heads, &mut Effects::new());
        let deferred = state.publishing.pending_expansions.iter().map(|(author, _)| author);
        assert!(deferred.eq(authors.last()));
        let get_boundary = |index| state.publishing.feeds.get_feed(index).get_newest_boundary();
        assert_eq!([0, follower_count].map(get_boundary), [authors.len() as u64 - 1, 0]);
    }
}
