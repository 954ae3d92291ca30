//! The records that accompany notices, so that live delivery needs no call to their home cell.
//!
//! A copy is tagged with its conversation's deletion count at the time it was read. It is valid for
//! an account whose inbox has no higher count, so a deletion needs no invalidation message. A
//! tombstone also waits until the inbox counts it, or a list could show the text afterwards.

use std::mem;

use rustc_hash::FxHashMap;
use serde::Serialize;
use zimra_protocol::{ConversationKey, MemoryPart, codec};
use zimra_social::messaging::is_copy_current;
use zimra_social::streams::{Record, RecordRef};

use crate::Service;

/// The cache holds one to two generations. A record is needed for about one commit.
const GENERATION_BYTES: usize = 384 * 1024;

/// Records are encoded in one buffer, so that discarding them frees nothing one by one.
#[derive(Default)]
struct Generation {
    /// Pairs of a deletion count and a record.
    bytes: Vec<u8>,
    /// By conversation and sequence number.
    offsets: FxHashMap<(ConversationKey, u64), usize>,
}

#[derive(Default)]
pub(super) struct RecordCache {
    current: Generation,
    previous: Generation,
    /// Whether a generation has filled since the last expiry tick.
    has_filled: bool,
}

impl RecordCache {
    pub(super) fn is_empty(&self) -> bool {
        self.current.bytes.is_empty() && self.previous.bytes.is_empty()
    }

    fn insert_record(
        &mut self,
        conversation: ConversationKey,
        sequence: u64,
        record: &Record<impl AsRef<[u8]> + Serialize>,
        deletion_count: u64,
    ) {
        let _scope = MemoryPart::Caches.enter_scope();
        if self.current.bytes.len() >= GENERATION_BYTES {
            self.has_filled = true;
            mem::swap(&mut self.current, &mut self.previous);
            self.current.bytes.clear();
            self.current.offsets.clear();
        }
        self.current.offsets.insert((conversation, sequence), self.current.bytes.len());
        codec::encode_into(&(deletion_count, record), &mut self.current.bytes);
    }

    /// Returns a copy for an account whose inbox counts `inbox_count` deletions.
    pub(super) fn get_record(
        &self,
        conversation: ConversationKey,
        sequence: u64,
        inbox_count: u64,
    ) -> Option<RecordRef<'_>> {
        let mut encoding = [&self.current, &self.previous].into_iter().find_map(|generation| {
            Some(&generation.bytes[*generation.offsets.get(&(conversation, sequence))?..])
        })?;
        let (deletion_count, record): (u64, _) = codec::decode_next(&mut encoding).ok()?;
        is_copy_current(&record, deletion_count, inbox_count).then_some(record)
    }
}

pub(super) fn cache_record(
    service: &Service,
    conversation: ConversationKey,
    sequence: u64,
    record: &Record<impl AsRef<[u8]> + Serialize>,
    deletion_count: u64,
) {
    let mut cache = service.messaging.record_cache.borrow_mut();
    if cache.is_empty() {
        service.spawn_task(async |service| expire_generations(&service).await);
    }
    cache.insert_record(conversation, sequence, record, deletion_count);
}

/// Ends at least one generation in each tick, so an idle worker keeps nothing.
async fn expire_generations(service: &Service) {
    while !service.messaging.record_cache.borrow().is_empty() {
        service.wait_for_expiry_tick().await;
        let mut cache = service.messaging.record_cache.borrow_mut();
        if !mem::take(&mut cache.has_filled) {
            cache.previous = mem::take(&mut cache.current);
        }
    }
}
