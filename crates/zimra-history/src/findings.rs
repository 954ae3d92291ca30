//! [`Findings`]: what checking a history returns.

use serde::{Deserialize, Serialize};

use crate::{Delivery, FeedLag, Violations};

/// The result of checking a history.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Findings {
    /// The broken promises.
    pub violations: Violations,
    /// The size of the history.
    pub statistics: Statistics,
    /// The live deliveries of messages to accounts other than their senders.
    pub deliveries: Vec<Delivery>,
    /// The lag of feeds.
    pub feed_lag: FeedLag,
}

impl Findings {
    pub(crate) fn merge(&mut self, Self { violations, statistics, deliveries, feed_lag }: Self) {
        self.violations.merge(violations);
        self.statistics.merge(statistics);
        self.deliveries.extend(deliveries);
        self.feed_lag.merge(&feed_lag);
    }
}

/// How much a history contained, which shows what the checks had to work on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Statistics {
    /// All operations, including events.
    pub operation_count: u64,
    /// The distinct messages and posts that were acknowledged.
    pub acknowledged_write_count: u64,
    /// Those of them that their writer read after [`crate::Call::StartReadBack`].
    pub read_back_write_count: u64,
    /// The preloaded messages and posts.
    pub import_count: u64,
    /// Those of them that a read returned with the right text, within the stream owner's partition.
    pub read_import_count: u64,
    /// The receipts.
    pub receipt_count: u64,
    /// The distinct leases in receipts and lease records.
    pub lease_count: u64,
    /// What the history cannot show to be kept.
    pub unchecked: Unchecked,
}

/// The gaps of a history. With any, the absence of violations proves no promise.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unchecked {
    /// The acknowledged messages, posts, files, likes and read positions without a final read.
    pub write_count: u64,
    /// The accounts that did not read their feeds and lists after all deliveries had ended.
    pub reader_count: u64,
    /// The history files without their end. A missing write can also cause a false violation.
    pub truncated_file_count: u64,
}

impl Statistics {
    pub(crate) fn merge(&mut self, other: Self) {
        *self = Self {
            operation_count: self.operation_count + other.operation_count,
            acknowledged_write_count: self.acknowledged_write_count
                + other.acknowledged_write_count,
            read_back_write_count: self.read_back_write_count + other.read_back_write_count,
            import_count: self.import_count + other.import_count,
            read_import_count: self.read_import_count + other.read_import_count,
            receipt_count: self.receipt_count + other.receipt_count,
            lease_count: self.lease_count + other.lease_count,
            unchecked: Unchecked {
                write_count: self.unchecked.write_count + other.unchecked.write_count,
                reader_count: self.unchecked.reader_count + other.unchecked.reader_count,
                truncated_file_count: self.unchecked.truncated_file_count
                    + other.unchecked.truncated_file_count,
            },
        };
    }
}
