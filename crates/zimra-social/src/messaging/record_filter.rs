//! [`RecordFilter`]: selects the few records that a search of a conversation needs, where they are stored.

use std::ops::RangeInclusive;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zimra_protocol::AccountKey;

use super::annotations::is_edit_of;
use super::content::{find_annotation_target, is_live_message};
use crate::streams::{Body, Record};

/// Each part of a search is filtered by itself, and an archive holder of 0.6.0 filters nothing. So a
/// searcher must accept further records.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RecordFilter {
    /// The records with these numbers, their edits and reactions, and all tombstones.
    Annotated(Vec<RangeInclusive<u64>>),
    /// The last record that is no annotation, and the edits of the last edited one among these numbers.
    LastShown(Vec<RangeInclusive<u64>>),
    /// The messages that are not deleted, each with only the first byte of its payload.
    LiveHeaders,
    /// The records of this sender.
    Sender(AccountKey),
}

impl RecordFilter {
    /// Returns copies of the selected `records`, which are those of one conversation in ascending order.
    pub fn select_records<Payload: AsRef<[u8]>>(
        &self,
        mut records: Vec<(u64, Record<Payload>)>,
    ) -> Vec<(u64, Record)> {
        let contains = |ranges: &[RangeInclusive<u64>], sequence: u64| {
            ranges.iter().any(|range| range.contains(&sequence))
        };
        let mut max_payload_bytes = usize::MAX;
        match self {
            Self::Annotated(ranges) => records.retain(|(sequence, record)| {
                contains(ranges, *sequence)
                    || record.get_payload().is_none()
                    || find_annotation_target(record).is_some_and(|it| contains(ranges, it))
            }),
            Self::LastShown(ranges) => {
                let shown = records.iter().rfind(|it| !it.1.is_auxiliary()).map(|it| it.0);
                let targets = records.iter().filter_map(|it| find_annotation_target(&it.1));
                let target = targets.filter(|&it| contains(ranges, it)).max();
                records.retain(|(sequence, record)| {
                    Some(*sequence) == shown
                        || find_annotation_target(record)
                            .is_some_and(|it| Some(it) == target && is_edit_of(record, it))
                });
            }
            Self::LiveHeaders => {
                records.retain(|(_, record)| is_live_message(record));
                max_payload_bytes = 1;
            }
            Self::Sender(sender) => records.retain(|(_, record)| record.sender == *sender),
        }
        let copy_record = |Record::<Payload> { sender, idempotency_key, created_at, body }| {
            let body = match body {
                Body::Payload(payload) => {
                    let length = payload.as_ref().len().min(max_payload_bytes);
                    Body::Payload(Bytes::copy_from_slice(&payload.as_ref()[..length]))
                }
                Body::Tombstone(hash) => Body::Tombstone(hash),
            };
            Record { sender, idempotency_key, created_at, body }
        };
        records.into_iter().map(|(sequence, record)| (sequence, copy_record(record))).collect()
    }
}
