//! Records what clients sent and received, and checks the record against Zimra's promises.
//!
//! - A [`Translator`] reduces API requests, responses and events to a [`Call`] and a [`Reply`],
//!   which hold digests in place of text. With an account and times, they form an [`Operation`].
//! - A history is a set of [`Record`]s in any order. [`HistoryWriter`] and [`HistoryReader`] store it.
//! - A [`Checker`] takes the records of any number of generators and returns [`Findings`], with a
//!   short counterexample for each [`Violation`].
//! - A [`Partitioning`] splits a large history among checkers, whose [`PartialFindings`] are merged.
//!
//! The checker is sound only for a complete history: every write must be recorded, including those
//! that failed or were never answered.

mod checker;
mod checks;
mod client_stalls;
mod display;
mod feed_lag;
mod file;
mod findings;
mod partition;
mod record;
mod translator;
mod violation;

pub use checker::{CheckOptions, Checker};
pub use checks::Delivery;
pub use client_stalls::ClientStalls;
pub use feed_lag::FeedLag;
pub use file::{HistoryError, HistoryReader, HistoryWriter};
pub use findings::{Findings, Statistics, Unchecked};
pub use partition::{PartialFindings, Partition, Partitioning};
pub use record::{
    AppendKind, Call, Content, ConversationRow, Digest, Entry, FeedPosition, Fingerprint,
    Operation, Record, Relation, Reply, StreamKey,
};
pub use translator::Translator;
pub use violation::{Promise, Violation, ViolationKind, Violations};
