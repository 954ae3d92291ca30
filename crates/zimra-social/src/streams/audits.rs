//! The last completed audit of each partition. It is replicated, so that a holder of the cell runs
//! the audit that its predecessor missed or did not finish.

use serde::{Deserialize, Serialize};

use super::Streams;

/// A completed audit of a partition.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Audit {
    /// The number of the audit interval in which it began, by the holder's wall clock.
    pub period: u64,
    /// The next audit verifies the batches after this version.
    pub verified_version: u64,
    /// Written only by version 0.5.0, whose checkpoints and commands must replay alike.
    outage_v5: Option<(u8, u64)>,
    /// Likewise.
    spared_holder_v5: Option<u8>,
}

impl Audit {
    /// Creates the record of the audit of `period`.
    pub fn new(period: u64, verified_version: u64) -> Self {
        Self { period, verified_version, ..Self::default() }
    }
}

/// Replaces the last audit of a partition.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RecordAudit {
    /// The partition's number.
    pub partition: u32,
    /// The audit.
    pub audit: Audit,
}

impl Streams {
    pub(super) fn record_audit(&mut self, RecordAudit { partition, audit }: RecordAudit) {
        let last = self.audits.get_or_default(partition);
        *last =
            Audit { spared_holder_v5: last.spared_holder_v5.or(audit.spared_holder_v5), ..audit };
    }

    /// Returns the default if `partition` was never audited.
    pub fn get_last_audit(&self, partition: u32) -> Audit {
        self.audits.get(&partition).copied().unwrap_or_default()
    }
}
