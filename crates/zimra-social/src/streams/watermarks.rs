//! [`Watermarks`]: the proof that an idempotency key is not in the archive.
//!
//! Each archived key raises the watermark of its bucket to the key's time field, so a key above its
//! bucket's watermark was never archived. No clock is compared with a key. Senders that share a
//! bucket can cause a needless archive lookup, but never a wrong answer.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use zimra_protocol::hash::hash_integer;

use super::{Record, RecordRef, StreamId};

/// With a time field of 41 significant bits, a watermark encodes to 8 bytes.
const BUCKET_BITS: u32 = 15;
const BUCKET_MASK: u64 = (1 << BUCKET_BITS) - 1;
/// All keys without an order share bucket 0 and the time 0, which encodes to 1 byte.
const UNORDERED_WATERMARK: u64 = 0;
/// A reply list has any number of senders, so they share a bucket.
const REPLY_BUCKET: u64 = 1;

/// For each bucket of senders, `time << BUCKET_BITS | bucket`, in bucket order.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Watermarks(SmallVec<[u64; 2]>);

impl Watermarks {
    /// Returns the watermarks of a reply list whose replies are no newer than `time`.
    pub(super) fn from_reply_time(time: zimra_protocol::Timestamp) -> Self {
        Self(SmallVec::from_slice(&[(time.0 / 1000) << BUCKET_BITS | REPLY_BUCKET]))
    }

    /// Returns `false` only if no archived record has the sender and key of `record`.
    pub(super) fn may_contain_key(&self, stream: StreamId, record: &Record) -> bool {
        compute_watermark(stream, record).is_some_and(|watermark| {
            self.find_bucket(watermark).is_ok_and(|index| watermark <= self.0[index])
        })
    }

    pub(super) fn add_key(&mut self, stream: StreamId, record: &RecordRef) {
        let Some(watermark) = compute_watermark(stream, record) else { return };
        match self.find_bucket(watermark) {
            Ok(index) => self.0[index] = self.0[index].max(watermark),
            Err(index) => self.0.insert(index, watermark),
        }
    }

    fn find_bucket(&self, watermark: u64) -> Result<usize, usize> {
        self.0.binary_search_by_key(&(watermark & BUCKET_MASK), |other| other & BUCKET_MASK)
    }
}

/// The result is part of the checkpoint format, so it uses no library hasher.
fn compute_watermark(stream: StreamId, record: &Record<impl AsRef<[u8]>>) -> Option<u64> {
    let Some(time_ms) = record.idempotency_key.as_ref()?.get_time_ms() else {
        return Some(UNORDERED_WATERMARK);
    };
    let sender_hash = hash_integer(record.sender.to_bits());
    let bucket =
        stream.get_parent_sequence().map_or(1 + sender_hash % BUCKET_MASK, |_| REPLY_BUCKET);
    Some(time_ms << BUCKET_BITS | bucket)
}
