//! Orders evicted posts by time, and finds the newest of all sources.
//!
//! Only a body has a time, so the search merges the sources in rounds. A source takes part in the next
//! round while all of its live posts so far are among the newest. After each has read `n` live posts,
//! at most `max_count / n` take part, so a round of constant length reads ever more of each.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use zimra_protocol::api::Post;
use zimra_protocol::codec::Encoded;
use zimra_protocol::{Error, Timestamp};
use zimra_social::publishing::PostVersion;

use super::evicted_posts::{BLOCK_LENGTH, BodyRead};

/// Five rounds suffice for any number of sources. The others pass deleted posts.
const MAX_ROUND_COUNT: usize = 8;

pub(super) struct LivePost {
    /// Its `created_at`, which [`sort_posts`] may lower.
    pub(super) time: Timestamp,
    pub(super) sequence: u32,
    /// The slot of its source.
    pub(super) slot: u16,
    pub(super) body: Encoded<Post>,
}

/// Sorts `posts`, newest first. Those of one source stay in the order of their numbers, although
/// the wall clocks that dated them may disagree.
pub(super) fn sort_posts(posts: &mut [LivePost]) {
    posts.sort_unstable_by_key(|it| Reverse((it.slot, it.sequence)));
    for source_posts in posts.chunk_by_mut(|left, right| left.slot == right.slot) {
        for index in 1..source_posts.len() {
            source_posts[index].time = source_posts[index].time.min(source_posts[index - 1].time);
        }
    }
    posts.sort_unstable_by_key(|it| Reverse((it.time, it.sequence, it.slot)));
}

/// Returns the newest `max_count` live posts of `sources`, sorted, or `None` if a cell is unreachable.
/// Each source lists its posts newest first.
pub(super) async fn read_newest_posts(
    read: BodyRead<'_>,
    sources: Vec<impl Iterator<Item = (u16, PostVersion)>>,
    max_count: usize,
) -> Result<Option<Vec<LivePost>>, Error> {
    let mut sources = Vec::from_iter(sources.into_iter().map(Iterator::peekable));
    let mut posts = Vec::new();
    for _ in 0..MAX_ROUND_COUNT {
        let Some(share) = BLOCK_LENGTH.checked_div(sources.len()) else { break };
        let share = share.min(max_count).max(1);
        let candidates = Vec::from_iter(sources.iter_mut().flat_map(|it| it.take(share)));
        let Some(live_posts) = read.read_live_posts(&candidates).await? else { return Ok(None) };
        posts.extend(live_posts);
        sort_posts(&mut posts);
        // The successors of the last retained post are too old as well.
        let last_posts = posts.iter().skip(max_count.saturating_sub(1));
        let finished_slots = BTreeSet::from_iter(last_posts.map(|it| it.slot));
        posts.truncate(max_count);
        sources.retain_mut(|it| it.peek().is_some_and(|(slot, _)| !finished_slots.contains(slot)));
    }
    Ok(Some(posts))
}
