//! The counts of posts, in their authors' cells.
//!
//! The cell keeps those that have changed last. Older ones become records of the author's
//! [`StreamKey::Counts`], with a key that is ordered by the post's number. A change of such counts starts
//! an *incomplete* entry from zero, to which the holder adds the archived ones. It is never evicted
//! before that, so its post gets no newer record meanwhile.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use zimra_protocol::api::PostCounts;
use zimra_protocol::limits::MAX_FEED_ENTRIES;
use zimra_protocol::{AccountKey, PostKey, codec};

use super::{CountKind, CountsUpdate, start_task};
use crate::outbox::DeliveryClass;
use crate::publishing::{Effect, Topic};
use crate::streams::{Body, Record, StreamKey, build_header_record};
use crate::{CellState, Effects, Rules, outbox};

/// The entries of an author that stay in the cell when they no longer change.
const RETAINED_ENTRY_COUNT: usize = 8;
/// The counts in one notice, which keeps it under 100 KB. It has the newest posts, and so all that a feed
/// can have. A read of any other post fetches its counts.
const MAX_NOTICE_ENTRY_COUNT: usize = 4096;
const _: () = assert!(MAX_NOTICE_ENTRY_COUNT >= MAX_FEED_ENTRIES);
/// The bits of a `change_count` below the number of forced recoveries.
const CHANGE_COUNT_BITS: u32 = 24;

/// The sums of the changes to the counts of a post.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct StoredCounts {
    /// By [`CountKind`]. That of replies has only their removals, because `link_count` has the rest.
    sums: [i32; 3],
    /// The length of the post's reply list when that was last in the cell.
    link_count: u32,
    change_count: u32,
}

impl StoredCounts {
    /// Returns zeros if `record` is absent or lost.
    pub fn from_record(record: Option<&Record<impl AsRef<[u8]>>>) -> Self {
        record.and_then(|it| codec::decode(it.get_payload()?).ok()).unwrap_or_default()
    }

    /// Returns the counts after the reply list has had `link_count` links.
    pub fn with_links(self, link_count: u32) -> Self {
        Self { link_count: self.link_count.max(link_count), ..self }
    }

    /// Returns the counts after the changes of `other` too.
    pub fn add_changes(self, other: Self) -> Self {
        let sums = std::array::from_fn(|it| self.sums[it].saturating_add(other.sums[it]));
        let change_count = self.change_count.saturating_add(other.change_count);
        Self { sums, change_count, ..self.with_links(other.link_count) }
    }

    /// Returns whether the post's reply list has lost a link.
    pub fn has_removed_replies(self) -> bool {
        self.sums[CountKind::Replies as usize] < 0
    }

    /// Returns what a reader sees, or `None` if nothing has ever changed.
    pub fn to_counts(self) -> Option<PostCounts> {
        let [likes, reposts, replies] = self.sums;
        let version = self.change_count.saturating_add(self.link_count);
        (version > 0).then_some(PostCounts {
            like_count: 0_u32.saturating_add_signed(likes),
            repost_count: 0_u32.saturating_add_signed(reposts),
            reply_count: self.link_count.saturating_add_signed(replies),
            version,
        })
    }
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct CountEntry {
    counts: StoredCounts,
    /// The cell's `count_version` at the last change.
    version: u64,
}

/// Which counts of an author the next two rounds publish. Each change is published twice, because
/// a cache can miss the first notice while it fetches the post.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ChangedVersions([u64; 2]);

/// Sends the changed counts of the authors with these indexes to their followers' cells.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PublishCounts(pub Vec<u32>);

/// Adds its archived part to an incomplete entry. It does nothing if the search is out of date.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CompleteCounts {
    /// The post.
    pub post: PostKey,
    /// The newest record of the post, and the length of its reply list.
    pub archived: StoredCounts,
    /// The length of the author's [`StreamKey::Counts`] when the search began.
    pub checked_sequence: u64,
}

/// Returns a record without content that has the key of the evicted counts of `post`.
pub fn build_counts_record(post: PostKey) -> Record {
    build_header_record(post)
}

/// Returns the counts of the local `post`, or `None` if they need a search of the archive.
pub fn find_counts(state: &CellState, post: PostKey) -> Option<StoredCounts> {
    let (key, replies) = ((post.author.index, post.sequence), StreamKey::Replies(post));
    let counts = match state.engagement.count_entries.get(&key) {
        Some(_) if state.engagement.incomplete_counts.contains_key(&key) => return None,
        Some(entry) => entry.counts,
        None => {
            let (stream, probe) = (StreamKey::Counts(post.author), build_counts_record(post));
            let record = state.streams.find_newest_tail_record(stream, &probe);
            let may_be_archived = state.streams.may_have_archived_key(stream, &probe)
                || state.streams.may_be_evicted(replies);
            (record.is_some() || !may_be_archived).then_some(())?;
            StoredCounts::from_record(record.as_ref())
        }
    };
    Some(counts.with_links(state.streams.get_last_sequence(replies) as u32))
}

/// Returns what the cell has of the counts of a post for which [`find_counts`] has none.
pub fn get_partial_counts(state: &CellState, post: PostKey) -> StoredCounts {
    let entry = state.engagement.count_entries.get(&(post.author.index, post.sequence));
    let link_count = state.streams.get_last_sequence(StreamKey::Replies(post)) as u32;
    entry.map(|it| it.counts).unwrap_or_default().with_links(link_count)
}

/// Records that the reply list of the local `post` has grown, with a `change` of 0, or lost a link, with -1.
/// The list may leave the cell before its entry.
pub(crate) fn record_link(
    state: &mut CellState,
    post: PostKey,
    change: i32,
    effects: &mut Effects,
) {
    if state.clock.get_rules() >= Rules::V0_6 {
        change_count(state, post, (CountKind::Replies, change), effects);
    }
}

pub(super) fn change_count(
    state: &mut CellState,
    post: PostKey,
    (kind, change): (CountKind, i32),
    effects: &mut Effects,
) {
    let mut changes = StoredCounts { change_count: 1, ..StoredCounts::default() };
    changes.sums[kind as usize] = change;
    let counts = find_counts(state, post).unwrap_or_else(|| {
        let (key, stream) = ((post.author.index, post.sequence), StreamKey::Counts(post.author));
        let length = state.streams.get_last_sequence(stream);
        state.engagement.incomplete_counts.get_or_insert_with(key, || length);
        start_task(effects, Effect::CountsIncomplete);
        get_partial_counts(state, post)
    });
    store_counts(state, post, counts.add_changes(changes), effects);
}

fn store_counts(
    state: &mut CellState,
    post: PostKey,
    mut counts: StoredCounts,
    effects: &mut Effects,
) {
    let (engagement, index) = (&mut state.engagement, post.author.index);
    if !engagement.incomplete_counts.contains_key(&(index, post.sequence)) {
        // The counts must supersede those that a forced recovery lost, which other cells keep.
        let floor = u32::from(state.streams.gaps.count_recoveries()) << CHANGE_COUNT_BITS;
        counts.change_count = counts.change_count.max(floor);
    }
    engagement.count_version += 1;
    let version = engagement.count_version;
    engagement.count_entries.insert((index, post.sequence), CountEntry { counts, version });
    if !engagement.changed_authors.contains_key(&index) {
        engagement.changed_authors.insert(index, ChangedVersions([version; 2]));
        start_task(effects, Effect::RoundPending);
    }
}

pub(super) fn complete_counts(
    state: &mut CellState,
    CompleteCounts { post, archived, checked_sequence }: CompleteCounts,
    effects: &mut Effects,
) {
    let key = (post.author.index, post.sequence);
    if state.engagement.incomplete_counts.get(&key).is_some_and(|&it| it <= checked_sequence) {
        state.engagement.incomplete_counts.remove(&key);
        store_counts(state, post, get_partial_counts(state, post).add_changes(archived), effects);
    }
}

fn list_entries(state: &CellState, index: u32) -> impl Iterator<Item = (PostKey, u64)> {
    let author = AccountKey { cell: state.cell, index };
    let entries = state.engagement.count_entries.range((index, 0)..=(index, u32::MAX)).rev();
    entries.map(move |(&(_, sequence), entry)| (PostKey { author, sequence }, entry.version))
}

/// Returns the counts of the local `post` for other cells, if it has any and they need no search.
fn build_counts_update(state: &CellState, post: PostKey) -> Option<CountsUpdate> {
    let counts = find_counts(state, post)?.to_counts()?;
    Some(CountsUpdate { sequence: post.sequence, counts, created_at_s: None })
}

/// Returns the counts of the author `index` that changed at `first_version` or later.
pub(crate) fn list_changed_counts(
    state: &CellState,
    index: u32,
    first_version: u64,
) -> Vec<CountsUpdate> {
    let posts = list_entries(state, index).filter(|&(_, version)| version >= first_version);
    let updates = posts.filter_map(|(post, _)| build_counts_update(state, post));
    updates.take(MAX_NOTICE_ENTRY_COUNT).collect()
}

fn to_topic(author_index: u32) -> outbox::Topic {
    outbox::Topic::Publishing(Topic::Counts { author_index })
}

pub(super) fn publish_counts(state: &mut CellState, PublishCounts(indexes): PublishCounts) {
    let undelivered_versions = match state.clock.get_rules() >= Rules::V0_7 {
        true => find_undelivered_versions(state, &indexes),
        false => BTreeMap::new(),
    };
    for index in indexes {
        publish_author_counts(state, index, undelivered_versions.get(&to_topic(index)).copied());
    }
}

/// Returns, for the topic of each author in `indexes`, the lowest version that a cell may lack.
fn find_undelivered_versions(state: &CellState, indexes: &[u32]) -> BTreeMap<outbox::Topic, u64> {
    let queue = state.outbox.get_queue(DeliveryClass::Bulk);
    let mut versions = BTreeMap::from_iter(indexes.iter().map(|&it| (to_topic(it), u64::MAX)));
    let (Some(&first), Some(&last)) = (versions.keys().next(), versions.keys().next_back()) else {
        return versions;
    };
    let backlog = queue.list_backlog_destinations();
    let backlog = backlog.flat_map(|cell| queue.list_backlog_range(cell, first..=last));
    let unsettled = queue.list_entries(0).map(|(_, topic, version)| (topic, version));
    for (topic, version) in unsettled.chain(backlog.map(|(topic, it)| (topic, it.versions.first))) {
        versions.entry(topic).and_modify(|lowest| *lowest = version.min(*lowest));
    }
    versions
}

/// A retry builds its notice from the entries. So those from `undelivered_version` on stay, if a feed can have their posts.
fn publish_author_counts(state: &mut CellState, index: u32, undelivered_version: Option<u64>) {
    let Some(ChangedVersions([first_version, next_version])) =
        state.engagement.changed_authors.remove(&index)
    else {
        return;
    };
    let entries = Vec::from_iter(list_entries(state, index));
    let mut needs_round = entries.iter().any(|&(_, version)| version >= first_version);
    if needs_round {
        state.outbox.publish_topic(to_topic(index), first_version);
    }
    let newest_sequence = state.publishing.get_head(index).sequence;
    for &(post, version) in entries.iter().skip(RETAINED_ENTRY_COUNT) {
        if undelivered_version.is_some_and(|it| it <= version)
            && (newest_sequence.saturating_sub(post.sequence) as usize) < MAX_FEED_ENTRIES
        {
            needs_round = true;
        } else if let Some(counts) = find_counts(state, post).filter(|_| version < first_version) {
            state.engagement.count_entries.remove(&(index, post.sequence));
            let body = Body::Payload(codec::encode(&counts));
            let record = Record { body, ..build_counts_record(post) };
            state.streams.push_record(StreamKey::Counts(post.author), &record);
        }
    }
    if needs_round {
        let versions = ChangedVersions([next_version, state.engagement.count_version + 1]);
        state.engagement.changed_authors.insert(index, versions);
    }
}
