//! [`ShownCounts`]: the counts that the readers of a cell may have seen, so that no holder shows earlier ones.
//!
//! Safety argument: a holder reveals only counts that equal their entry, and an entry only rises. A post
//! without an entry has been shown without counts, unless it is as old as an evicted one. Such a post gets
//! an entry only from a read of its author's cell that began after the last eviction, whose counts are at
//! least the evicted ones. Creation times only order the posts, so a wrong clock costs fetches at worst.
//!
//! A read that spans an eviction cannot create such an entry, and any account can cause evictions. So it reads
//! those posts again, and records their counts only as *lower bounds* of later entries.

use serde::{Deserialize, Serialize};
use zimra_protocol::api::PostCounts;
use zimra_protocol::{AccountKey, Error, ErrorCode, PostKey};

use crate::checkpoint::checkpoint_fields;
use crate::{CellState, Table};

/// An entry adds about 20 bytes to a handoff.
const MAX_ENTRIES_PER_ACCOUNT: usize = 8;
/// The capacity of a smaller cell is that of this many accounts.
const MIN_ACCOUNT_COUNT: u32 = 128;
/// An eviction removes this fraction of the entries, so that few reads span one.
const EVICTION_DIVISOR: usize = 8;
/// Lower bounds beyond this fraction of the capacity are evicted together.
const LOWER_BOUND_DIVISOR: usize = 2;
const EVICTION_DETAIL: &str = "counts were evicted during the read";
const MAX_UNCACHED_PER_ACCOUNT: u32 = 2;
/// A new holder looks each of both generations up in its cache, in one turn.
const MAX_UNCACHED_COUNT: u32 = 8192;

/// The counts of a post, with its age.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct DatedCounts {
    /// The `version` is 0 for a post without counts.
    pub counts: PostCounts,
    /// The post's creation time, in seconds since the Unix epoch.
    pub created_at_s: u32,
}

/// Raises the entries of posts that a reader is about to see. The outcome has their counts in order.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShowCounts {
    /// The [`ShownCounts::get_eviction_count`] from before the posts were read.
    pub eviction_count: u32,
    /// The posts, as they were read.
    pub posts: Vec<(PostKey, DatedCounts)>,
}

/// Like [`ShowCounts`], for counts that are at least those of any read that had ended before theirs began.
/// No eviction refuses it. It needs [`crate::Rules::V0_7`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShowLowerBounds(pub Vec<(PostKey, DatedCounts)>);

/// The changed counts of one post, in a notice from its author's cell.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CountsUpdate {
    /// The number of the post.
    pub sequence: u32,
    /// Its counts. In the reply to a follow, a `version` of 0 stands for archived ones.
    pub counts: PostCounts,
    /// A receiver that has the post in its cache sets this. Other posts go to the [`UncachedCounts`].
    pub created_at_s: Option<u32>,
}

/// The counts that one cell has committed for its readers.
#[derive(Default)]
pub struct ShownCounts {
    pub(crate) entries: Table<PostKey, DatedCounts>,
    /// The number of evictions, and the highest `created_at_s` that any has removed.
    pub(crate) evictions: Option<(u32, u32)>,
    /// Counts that were shown since the last eviction, of posts that it may have removed.
    pub(crate) lower_bounds: Table<PostKey, PostCounts>,
}

/// The latest counts of posts that the holder had not cached, in two generations. No reader has seen
/// them, but a later holder may have an earlier copy of such a post, which no further notice would update.
#[derive(Default)]
pub struct UncachedCounts {
    older: Table<PostKey, PostCounts>,
    newer: Table<PostKey, PostCounts>,
}

checkpoint_fields!(UncachedCounts { older, newer });

impl UncachedCounts {
    /// Lists the counts. A post can appear twice.
    pub fn list_counts(&self) -> impl Iterator<Item = (PostKey, PostCounts)> {
        self.older.iter().chain(self.newer.iter()).map(|(&post, &counts)| (post, counts))
    }

    /// Returns the latest counts of `post`.
    pub fn find_counts(&self, post: PostKey) -> Option<PostCounts> {
        self.newer.get(&post).or_else(|| self.older.get(&post)).copied()
    }

    /// Returns whether a post may have changed although it has neither counts here nor an entry.
    pub fn may_lack_changes(&self) -> bool {
        !self.older.is_empty() || self.newer.iter().any(|(_, counts)| counts.version == 0)
    }
}

impl ShownCounts {
    /// Returns whether no reader has ever seen a count.
    #[inline]
    pub fn is_unused(&self) -> bool {
        self.evictions.is_none() && self.entries.is_empty()
    }

    /// Returns whether `post` has an entry, which every notice of its counts raises.
    pub fn has_entry(&self, post: PostKey) -> bool {
        self.entries.contains_key(&post)
    }

    /// Returns how often entries have been evicted.
    pub fn get_eviction_count(&self) -> u32 {
        self.evictions.map_or(0, |(eviction_count, _)| eviction_count)
    }

    /// Returns the latest counts of `post` that a reader may have seen, or `None` if they may have been evicted.
    #[inline]
    pub fn find_counts(
        &self,
        post: PostKey,
        get_created_at_s: impl FnOnce() -> u32,
    ) -> Option<PostCounts> {
        match self.entries.get(&post) {
            Some(entry) => Some(entry.counts),
            None => (self.evictions.is_none_or(|(_, time_s)| get_created_at_s() > time_s))
                .then(PostCounts::default),
        }
    }

    fn find_raised_entry(
        &self,
        author: AccountKey,
        update: &CountsUpdate,
    ) -> Option<(PostKey, DatedCounts)> {
        let post = PostKey { author, sequence: update.sequence };
        let created_at_s =
            self.entries.get(&post).map(|it| it.created_at_s).or(update.created_at_s)?;
        // A late notice can be older than evicted counts.
        (self.find_counts(post, || created_at_s)?.version < update.counts.version)
            .then_some((post, DatedCounts { counts: update.counts, created_at_s }))
    }

    /// Evicts the oldest posts if a cell of `account_count` accounts has too many.
    fn limit_entries(&mut self, account_count: u32) {
        let capacity = account_count.max(MIN_ACCOUNT_COUNT) as usize * MAX_ENTRIES_PER_ACCOUNT;
        if self.entries.len() <= capacity {
            if self.lower_bounds.len() > capacity / LOWER_BOUND_DIVISOR {
                self.record_eviction(0);
            }
            return;
        }
        let mut posts =
            Vec::from_iter(self.entries.iter().map(|(key, it)| (it.created_at_s, *key)));
        let last_index = posts.len() - capacity + capacity / EVICTION_DIVISOR;
        let (_, &mut (time_s, _), _) = posts.select_nth_unstable(last_index);
        posts[..=last_index].iter().for_each(|(_, post)| _ = self.entries.remove(post));
        self.record_eviction(time_s);
    }

    fn record_eviction(&mut self, time_s: u32) {
        let (eviction_count, previous_time_s) = self.evictions.unwrap_or_default();
        self.evictions = Some((eviction_count + 1, previous_time_s.max(time_s)));
        self.lower_bounds = Table::default();
    }

    /// Raises what is stored for `post` to `read`, and returns the greater counts. A post that may have
    /// been evicted gets an entry only if `is_after_eviction`.
    fn raise_counts(
        &mut self,
        post: PostKey,
        read: DatedCounts,
        is_after_eviction: bool,
    ) -> PostCounts {
        let known = self.find_counts(post, || read.created_at_s);
        let previous = known.or_else(|| self.lower_bounds.get(&post).copied());
        let counts = previous.filter(|it| it.version >= read.counts.version).unwrap_or(read.counts);
        if known.is_none() && !is_after_eviction {
            if counts.version > 0 {
                self.lower_bounds.insert(post, counts);
            }
        } else if known != Some(counts) {
            self.lower_bounds.remove(&post);
            self.entries.insert(post, DatedCounts { counts, ..read });
        }
        counts
    }
}

impl ShowCounts {
    /// Refuses a read that began before the last eviction, if that may have removed one of its posts.
    pub fn check_evictions(&self, shown: &ShownCounts) -> Result<(), Error> {
        let is_evicted = |(post, it): &(PostKey, DatedCounts)| {
            shown.find_counts(*post, || it.created_at_s).is_none()
        };
        if self.eviction_count != shown.get_eviction_count() && self.posts.iter().any(is_evicted) {
            return Err(Error::new(ErrorCode::Unavailable, EVICTION_DETAIL));
        }
        Ok(())
    }

    /// Returns whether `error` is from [`Self::check_evictions`].
    pub fn is_eviction_error(error: &Error) -> bool {
        error.detail == EVICTION_DETAIL
    }
}

pub(super) fn show_counts(
    state: &mut CellState,
    command: ShowCounts,
) -> Result<Vec<PostCounts>, Error> {
    command.check_evictions(&state.shown_counts)?;
    Ok(raise_all_counts(state, command.posts, true))
}

pub(super) fn raise_all_counts(
    state: &mut CellState,
    posts: Vec<(PostKey, DatedCounts)>,
    is_after_eviction: bool,
) -> Vec<PostCounts> {
    let (account_count, shown) = (state.get_account_count(), &mut state.shown_counts);
    let results = posts.into_iter().map(|it| shown.raise_counts(it.0, it.1, is_after_eviction));
    let results = results.collect();
    shown.limit_entries(account_count);
    results
}

/// Returns whether a notice of `author` with `update` changes `state`.
pub fn is_update_new(state: &CellState, author: AccountKey, update: &CountsUpdate) -> bool {
    state.shown_counts.find_raised_entry(author, update).is_some()
        || is_new_uncached(state, author, update)
}

fn is_new_uncached(state: &CellState, author: AccountKey, update: &CountsUpdate) -> bool {
    let post = PostKey { author, sequence: update.sequence };
    let counts = state.uncached_counts.find_counts(post);
    update.created_at_s.is_none()
        && !state.shown_counts.entries.contains_key(&post)
        && counts.is_none_or(|it| it.version < update.counts.version)
}

pub(crate) fn apply_updates(state: &mut CellState, author: AccountKey, updates: &[CountsUpdate]) {
    let account_count = state.get_account_count();
    let max_uncached_count =
        (account_count.max(MIN_ACCOUNT_COUNT) * MAX_UNCACHED_PER_ACCOUNT).min(MAX_UNCACHED_COUNT);
    for update in updates {
        if let Some((post, entry)) = state.shown_counts.find_raised_entry(author, update) {
            state.shown_counts.entries.insert(post, entry);
        } else if is_new_uncached(state, author, update) {
            let UncachedCounts { older, newer } = &mut state.uncached_counts;
            if newer.len() >= max_uncached_count as usize {
                *older = std::mem::take(newer);
            }
            newer.insert(PostKey { author, sequence: update.sequence }, update.counts);
        }
    }
    state.shown_counts.limit_entries(account_count);
}

#[cfg(test)]
mod tests {
    use zimra_protocol::CellId;

    use super::*;

    #[test]
    fn lower_bound_is_no_entry_but_raises_the_next() {
        let post = PostKey { author: AccountKey { cell: CellId(1), index: 0 }, sequence: 1 };
        let read = |version| DatedCounts {
            counts: PostCounts { version, ..PostCounts::default() },
            created_at_s: 5,
        };
        let mut shown = ShownCounts::default();
        shown.record_eviction(5);
        assert_eq!(shown.raise_counts(post, read(4), false).version, 4);
        assert_eq!(shown.find_counts(post, || 5), None);
        assert_eq!(shown.raise_counts(post, read(3), true).version, 4);
        assert_eq!(shown.find_counts(post, || 5), Some(read(4).counts));
    }
}
