//! Compares an account's final reads with its acknowledged writes, and counts what they do not cover.
//!
//! `files` judges the bytes that a read returned, and `monotonic_reads` the positions.

use std::collections::{BTreeMap, BTreeSet};

use zimra_protocol::ErrorCode;

use super::{AccountHistory, Relations, Streams};
use crate::display::format_post;
use crate::{Call, Findings, Operation, Reply, StreamKey, ViolationKind};

pub(super) fn check_final_reads(
    history: &AccountHistory,
    streams: &Streams,
    relations: &Relations,
    findings: &mut Findings,
) {
    let operations = &history.operations;
    let start_index = operations.iter().position(|it| it.call == Call::StartReadBack);
    let start_index = start_index.unwrap_or(operations.len());
    let reads = &operations[start_index..];
    check_appends(history, start_index, streams, relations, findings);
    check_likes(operations, reads, findings);
    let unchecked = &mut findings.statistics.unchecked;
    unchecked.write_count += count_unread_files(operations, reads);
    unchecked.write_count += count_unread_positions(operations, reads);
    unchecked.reader_count += u64::from(!has_settled_reads(history));
}

fn check_appends(
    history: &AccountHistory,
    start_index: usize,
    streams: &Streams,
    relations: &Relations,
    findings: &mut Findings,
) {
    let (operations, mut unverified) = (&history.operations, BTreeMap::new());
    for (index, write) in operations.iter().enumerate() {
        if let (Call::Append { stream, .. }, Reply::Appended { entry, .. }) =
            (write.call, &write.reply)
        {
            unverified.entry((stream, entry.sequence)).or_insert(index);
        }
    }
    let (write_count, reads) = (unverified.len(), &operations[start_index..]);
    // Feeds and events may be served from caches, so they do not prove that a write is stored.
    for read in reads {
        if matches!(read.reply, Reply::Messages { .. } | Reply::Posts { .. }) {
            read.visit_entries(|stream, entry| _ = unverified.remove(&(stream, entry.sequence)));
        }
    }
    findings.statistics.read_back_write_count += (write_count - unverified.len()) as u64;
    for ((stream, sequence), index) in unverified {
        if streams.get(stream).get_deletion_time(sequence).is_some() {
            continue;
        }
        let is_declared_read = !reads.is_empty() && index < start_index;
        if is_declared_read && relations.has_full_view(history.account, stream) {
            let description = format_args!("no final read returned #{sequence} of {stream}");
            let last_read = reads.iter().rfind(|it| find_listed_stream(it.call) == Some(stream));
            let operations = Vec::from_iter([&operations[index]].into_iter().chain(last_read));
            findings.violations.push(ViolationKind::UnverifiedWrite, &operations, description);
        } else {
            findings.statistics.unchecked.write_count += 1;
        }
    }
}

fn find_listed_stream(call: Call) -> Option<StreamKey> {
    match call {
        Call::ListMessages { conversation, .. } => Some(StreamKey::Conversation(conversation)),
        Call::ListPosts { author, .. } => Some(StreamKey::Posts(author)),
        _ => None,
    }
}

/// The list of changes keeps a like after its removal, so a whole pass has every acknowledged one.
fn check_likes(operations: &[Operation], reads: &[Operation], findings: &mut Findings) {
    let mut unverified = BTreeMap::new();
    for write in operations.iter().filter(|it| it.reply == Reply::Done) {
        if let Call::SetLiked { post, is_liked: true } = write.call {
            unverified.entry(post).or_insert(write);
        }
    }
    let (mut first_pages, mut whole_pass) = (BTreeMap::new(), None);
    for read in reads {
        let (Call::ListLikes { is_first_page }, Reply::Likes { posts, has_more }) =
            (read.call, &read.reply)
        else {
            continue;
        };
        posts.iter().for_each(|post| _ = unverified.remove(post));
        if is_first_page {
            first_pages.insert(read.device, read);
        }
        whole_pass = first_pages.get(&read.device).copied().filter(|_| !has_more).or(whole_pass);
    }
    for (post, write) in unverified {
        match whole_pass.filter(|read| write.end < read.start) {
            Some(read) => {
                let description = format_args!("the likes lack {}", format_post(post));
                findings.violations.push(ViolationKind::LostWrite, &[write, read], description);
            }
            None => findings.statistics.unchecked.write_count += 1,
        }
    }
}

fn count_unread_files(operations: &[Operation], reads: &[Operation]) -> u64 {
    let mut files = BTreeSet::from_iter(operations.iter().filter_map(|write| match write.reply {
        Reply::File(file) => Some(file),
        _ => None,
    }));
    for read in reads {
        if let Call::ReadFile { file, .. } = read.call
            && let Reply::FileContent(Some(_)) | Reply::Failed(ErrorCode::NotFound) = read.reply
        {
            files.remove(&file);
        }
    }
    files.len() as u64
}

fn count_unread_positions(operations: &[Operation], reads: &[Operation]) -> u64 {
    let mut conversations =
        BTreeSet::from_iter(operations.iter().filter_map(|write| match write.call {
            Call::MarkRead { conversation, .. } if write.reply == Reply::Done => Some(conversation),
            _ => None,
        }));
    for read in reads {
        if let Reply::Conversations { rows, .. } = &read.reply {
            rows.iter().for_each(|row| _ = conversations.remove(&row.conversation));
        }
    }
    conversations.len() as u64
}

/// Returns whether the account expects no delivery, or its settled reads have all been answered.
fn has_settled_reads(history: &AccountHistory) -> bool {
    // By device, whether its last feed load and its last list succeeded.
    let mut results = BTreeMap::new();
    for read in history.list_settled_reads() {
        let [has_feed, has_list] = results.entry(read.device).or_insert([false, true]);
        match read.call {
            Call::GetFeed(_) => *has_feed = matches!(read.reply, Reply::Feed { .. }),
            Call::ListConversations { .. } => {
                *has_list = matches!(read.reply, Reply::Conversations { .. });
            }
            _ => {}
        }
    }
    if results.is_empty() {
        let is_reader = |it: &Operation| matches!(it.call, Call::GetFeed(_) | Call::Subscribe);
        return history.imported_following.is_empty() && !history.operations.iter().any(is_reader);
    }
    results.values().all(|it| *it == [true; 2])
}
