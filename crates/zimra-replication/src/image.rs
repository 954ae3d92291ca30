//! Encodes the replica of a group that was built offline, as a stopped cluster would have left it.

use std::iter;

use bytes::Bytes;
use zimra_protocol::{GroupId, LogRecord, SatelliteId};

use crate::log::Position;
use crate::membership::{Member, Membership, ReplicaId};
use crate::message::CheckpointHeader;
use crate::record::Record;

/// A position after the initial one, which would mark a group that has never had a holder.
const POSITION: Position = Position { term: 2, index: 2 };

/// Returns the log that each of `voters` needs to recover `group` from the checkpoint `chunks`.
/// `group` must never have existed anywhere.
pub fn encode_replica_image(
    group: GroupId,
    voters: [SatelliteId; 3],
    chunks: impl Iterator<Item = Bytes>,
) -> impl Iterator<Item = LogRecord> {
    let replica = ReplicaId { nonce: 1, first_index: POSITION.index };
    let membership =
        Membership::from_voters(voters.map(|satellite| Member { satellite, replica }).into());
    let header = Box::new(CheckpointHeader { position: POSITION, membership });
    // `None` stands for the end.
    let records = chunks.map(Some).chain([None]).scan(0, |size_bytes, chunk| {
        let end = Record::CheckpointEnd { size_bytes: *size_bytes };
        *size_bytes += chunk.as_ref().map_or(0, |chunk| chunk.len() as u64);
        Some(chunk.map_or(end, Record::CheckpointChunk))
    });
    (iter::once(Record::CheckpointBegin { term: POSITION.term, header }).chain(records))
        .map(move |record| LogRecord { group, payload: record.encode() })
}
