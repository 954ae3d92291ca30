//! Checks that pages of messages and posts omit nothing.

use std::ops::Range;

use zimra_protocol::api::MessageRange;
use zimra_protocol::{ErrorCode, PostKey};

use super::{AccountHistory, Relations, Streams};
use crate::{Call, Digest, Entry, Operation, Reply, StreamKey, ViolationKind, Violations};

/// Returns the stream that `read` listed, and the ranges of sequence numbers that it would have
/// returned if they existed. A gap between messages is not among them: it is always a violation.
pub(super) fn list_absent_ranges(read: &Operation) -> Option<(StreamKey, Vec<Range<u64>>)> {
    match (read.call, &read.reply) {
        (Call::ListMessages { conversation, range }, Reply::Messages { entries, has_more }) => {
            let last_sequence = entries.last().map(|entry| entry.sequence);
            let (last_sequence, end) = match range {
                MessageRange::Newest => (last_sequence.unwrap_or(0), u64::MAX),
                MessageRange::Before(end) => (last_sequence.unwrap_or(0), end),
                MessageRange::After(_) if *has_more => return None,
                MessageRange::After(sequence) => (last_sequence.unwrap_or(sequence), u64::MAX),
            };
            let absent_range = last_sequence.saturating_add(1)..end;
            Some((StreamKey::Conversation(conversation), vec![absent_range]))
        }
        (Call::ListPosts { author, is_first_page }, Reply::Posts { posts, has_more }) => {
            Some((StreamKey::Posts(author), list_absent_posts(posts, is_first_page, *has_more)))
        }
        (Call::GetPost(post), Reply::Failed(ErrorCode::NotFound)) => {
            let absent_range = u64::from(post.sequence)..u64::from(post.sequence) + 1;
            Some((StreamKey::Posts(post.author), vec![absent_range]))
        }
        _ => None,
    }
}

fn list_absent_posts(
    posts: &[(PostKey, Digest)],
    is_first_page: bool,
    has_more: bool,
) -> Vec<Range<u64>> {
    let sequences = posts.iter().map(|(post, _)| u64::from(post.sequence));
    let (upper_bound, lower_bound) = (is_first_page.then_some(u64::MAX), (!has_more).then_some(0));
    let bounds: Vec<_> = upper_bound.into_iter().chain(sequences).chain(lower_bound).collect();
    bounds.array_windows().map(|&[newer, older]| older + 1..newer).collect()
}

pub(super) fn check_pages(
    history: &AccountHistory,
    streams: &Streams,
    relations: &Relations,
    violations: &mut Violations,
) {
    for read in &history.operations {
        if let Some(stream) = find_page_gap(read, relations) {
            let description = format_args!("a page of {stream} has a gap or is out of order");
            violations.push(ViolationKind::PageGap, &[read], description);
        }
        if let Some((key, absent_ranges)) = list_absent_ranges(read)
            && relations.has_full_view(history.account, key)
            && let Some(sequence) = absent_ranges
                .into_iter()
                .find_map(|range| find_lost_entry(history, streams, key, range, read))
        {
            let description = format_args!("{key} does not have #{sequence}, which was saved");
            violations.push(ViolationKind::LostWrite, &[read], description);
        }
    }
}

/// Returns the stream that `read` listed, if the page's sequence numbers are wrong in themselves.
fn find_page_gap(read: &Operation, relations: &Relations) -> Option<StreamKey> {
    match (read.call, &read.reply) {
        (Call::ListMessages { conversation, range }, Reply::Messages { entries, has_more }) => {
            let stream = StreamKey::Conversation(conversation);
            let is_valid = if relations.has_full_view(read.account, stream) {
                is_consecutive(entries, range, *has_more)
            } else {
                entries.is_sorted_by(|older, newer| older.sequence < newer.sequence)
            };
            (!is_valid).then_some(stream)
        }
        (Call::ListPosts { author, .. }, Reply::Posts { posts, .. }) => {
            let is_valid = posts.is_sorted_by(|newer, older| newer.0 > older.0)
                && posts.iter().all(|(post, _)| post.author == author);
            (!is_valid).then_some(StreamKey::Posts(author))
        }
        _ => None,
    }
}

fn is_consecutive(entries: &[Entry], range: MessageRange, has_more: bool) -> bool {
    let (Some(first), Some(last)) = (entries.first(), entries.last()) else { return true };
    let is_within_range = match range {
        MessageRange::After(sequence) => Some(first.sequence) == sequence.checked_add(1),
        MessageRange::Before(end) if last.sequence >= end => false,
        MessageRange::Before(_) | MessageRange::Newest => has_more || first.sequence == 1,
    };
    is_within_range
        && entries.is_sorted_by(|older, newer| older.sequence.wrapping_add(1) == newer.sequence)
}

/// Returns an entry in `absent_range` that every account had to see when `read` started.
fn find_lost_entry(
    history: &AccountHistory,
    streams: &Streams,
    key: StreamKey,
    absent_range: Range<u64>,
    read: &Operation,
) -> Option<u64> {
    let stream = streams.get(key);
    let imported = absent_range.start..absent_range.end.min(stream.get_imported_count() + 1);
    let overdue = stream
        .list_acknowledged_after(absent_range.start.saturating_sub(1))
        .take_while(|&(sequence, _, acknowledged_at)| {
            sequence < absent_range.end
                && history.global_timing.get_deadline(acknowledged_at) < read.start
        })
        .map(|(sequence, ..)| sequence);
    // A deleted message leaves a tombstone, but a deleted post is omitted.
    imported.chain(overdue).find(|&sequence| {
        matches!(key, StreamKey::Conversation(_)) || stream.get_deletion_time(sequence).is_none()
    })
}
