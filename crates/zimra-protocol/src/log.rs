//! The contract between replication and the satellite's shared write-ahead log.
//!
//! Log entries, votes and checkpoint chunks are all opaque records of one log. Operations become
//! durable in the order of submission, so a crash keeps a prefix of them.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::GroupId;

/// One record of one group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogRecord {
    /// The group that wrote the record.
    pub group: GroupId,
    /// The content, which only replication interprets.
    pub payload: Bytes,
}

/// A change to the write-ahead log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LogOperation {
    /// Appends a record.
    Append(LogRecord),
    /// Marks the position at which a checkpoint of the group begins.
    Mark(GroupId),
    /// Discards the group's records that precede its latest mark. A mark followed directly by a
    /// truncation removes the group from the log.
    TruncateToMark(GroupId),
}
