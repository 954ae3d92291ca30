//! Eviction of old reply lists. Every post can have one, so their headers would grow with history.
//!
//! The header of a fully archived list becomes a record of its author's [`StreamKey::ReplyHeaders`].
//! That record's key is ordered by the post's number, so the archive's key index finds it, and the
//! stream's watermark proves that no later post's list was evicted. A list that may be evicted accepts
//! no append until its header is restored.

use serde::{Deserialize, Serialize};
use zimra_protocol::{AccountKey, IdempotencyKey, PostKey, Timestamp, codec};

use super::tail::{EvictedHeader, Tail};
use super::watermarks::Watermarks;
use super::{Body, Record, RecordId, StreamId, StreamKey, Streams};

/// The lists of an author's newest posts with replies, which are never evicted.
const RETAINED_LIST_COUNT: usize = 16;
const MAX_EVICTIONS_PER_AUTHOR: usize = 256;

/// Evicts the old reply lists of local accounts.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EvictReplyLists {
    /// Some of [`Streams::list_evictable_authors`].
    pub author_indexes: Vec<u32>,
    /// The holder's time.
    pub now: Timestamp,
}

/// Gives a reply list its header back. It does nothing if the search is out of date.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RestoreReplyList {
    /// The post that the list belongs to.
    pub post: PostKey,
    /// The newest record with the key of [`build_header_record`], if the list was ever evicted.
    pub record: Option<Record>,
    /// The last sequence number of the author's [`StreamKey::ReplyHeaders`] when the search began.
    pub checked_sequence: u64,
}

impl RestoreReplyList {
    /// Replaces a header that counts fewer than `record_count` records, which are all older than `now`.
    pub fn cover_records(&mut self, record_count: u32, now: Timestamp) {
        if self.decode_header().record_count < record_count {
            let header =
                EvictedHeader { record_count, watermarks: Watermarks::from_reply_time(now) };
            let body = Body::Payload(codec::encode(&header));
            self.record = Some(Record { body, ..build_header_record(self.post) });
        }
    }

    /// Returns the length of the list according to `record`.
    pub fn count_records(&self) -> u32 {
        self.decode_header().record_count
    }

    fn decode_header(&self) -> EvictedHeader {
        let payload = self.record.as_ref().and_then(Record::get_payload);
        payload.and_then(|payload| codec::decode(payload).ok()).unwrap_or_default()
    }
}

/// Returns a record without content that has the key of the evicted header of `post`.
pub fn build_header_record(post: PostKey) -> Record {
    let key = u128::from(post.sequence) << 80;
    Record {
        sender: post.author,
        idempotency_key: Some(IdempotencyKey::TimeOrdered(key.to_be_bytes())),
        created_at: Timestamp(0),
        body: Body::Payload(Default::default()),
    }
}

impl Streams {
    /// Returns whether `stream` reads as empty although it may have records.
    pub fn may_be_evicted(&self, stream: StreamKey) -> bool {
        let StreamKey::Replies(post) = stream else { return false };
        let (headers, record) = (StreamKey::ReplyHeaders(post.author), build_header_record(post));
        self.get_tail(stream).is_none()
            && (self.may_have_archived_key(headers, &record)
                || self.find_tail_key(headers, &record).is_some())
    }

    /// Lists the accounts of `partition` for which [`EvictReplyLists`] has an effect.
    pub fn list_evictable_authors(&self, partition: u32) -> Vec<u32> {
        let tails = self.tails.list_tails(StreamId::get_range(StreamId::list_owners(partition)));
        let lists = tails.filter(|tail| tail.stream.get_parent_sequence().is_some());
        let mut indexes = Vec::from_iter(lists.map(|tail| tail.stream.owner));
        indexes.dedup();
        indexes.retain(|&index| !self.list_evictable_posts(index).is_empty());
        indexes
    }

    fn list_evictable_posts(&self, index: u32) -> Vec<PostKey> {
        let author = AccountKey { cell: self.cell, index };
        let headers = StreamKey::ReplyHeaders(author);
        // A search of the tail assumes that no key is in it twice.
        if self.get_archived_sequence(headers) < self.get_last_sequence(headers) {
            return Vec::new();
        }
        (self.tails.list_tails(StreamId::get_range(index..=index)).rev())
            .filter_map(|tail| Some((tail.stream.get_parent_sequence()?, tail)))
            .skip(RETAINED_LIST_COUNT)
            .filter(|(_, tail)| tail.get_archived_sequence() == tail.get_last_sequence())
            .map(|(sequence, _)| PostKey { author, sequence })
            .take(MAX_EVICTIONS_PER_AUTHOR)
            .collect()
    }

    /// Lists the evicted reply lists whose headers are records of `tail`, each with its length.
    pub(super) fn list_evicted_ends(&self, tail: Tail) -> impl Iterator<Item = RecordId> {
        let author = AccountKey { cell: self.cell, index: tail.stream.owner };
        let has_headers = tail.stream == StreamKey::ReplyHeaders(author).to_id();
        let records = has_headers.then(|| tail.list_records(0..=u64::MAX)).into_iter().flatten();
        records.filter_map(move |(_, record)| {
            let sequence = record.idempotency_key.as_ref()?.get_time_ms()? as u32;
            let stream = StreamKey::Replies(PostKey { author, sequence });
            let header: EvictedHeader = codec::decode(record.get_payload()?).ok()?;
            self.get_tail(stream).is_none().then_some((stream.to_id(), header.record_count.into()))
        })
    }

    pub(super) fn evict_reply_lists(&mut self, command: &EvictReplyLists) {
        for &index in &command.author_indexes {
            for post in self.list_evictable_posts(index) {
                if let Some(header) = self.tails.remove_header(StreamKey::Replies(post).to_id()) {
                    let (created_at, body) = (command.now, Body::Payload(codec::encode(&header)));
                    let record = Record { created_at, body, ..build_header_record(post) };
                    self.push_record(StreamKey::ReplyHeaders(post.author), &record);
                }
            }
        }
    }

    pub(super) fn restore_reply_list(&mut self, command: &RestoreReplyList) {
        let stream = StreamKey::Replies(command.post);
        let last_sequence = self.get_last_sequence(StreamKey::ReplyHeaders(command.post.author));
        if self.may_be_evicted(stream) && last_sequence == command.checked_sequence {
            self.tails.insert_header(stream.to_id(), command.decode_header());
        }
    }
}
