//! The checks. [`Streams`], [`Relations`], [`Files`] and [`Leases`] index the writes of the whole history;
//! the other modules each check one account's operations against them.

mod blocks;
mod delivery;
mod feed_expectations;
mod feeds;
mod files;
mod final_reads;
mod leases;
mod losses;
mod monotonic_reads;
mod pages;
mod relations;
mod streams;

use std::sync::Arc;

use rustc_hash::FxHashSet;
use zimra_protocol::{AccountKey, ConversationKey, Timestamp};

pub use delivery::Delivery;
pub(crate) use files::Files;
pub(crate) use leases::Leases;
pub(crate) use relations::Relations;
pub(crate) use streams::{Streams, UnacknowledgedEntry};

use crate::{Call, CheckOptions, ClientStalls, Entry, Findings, Operation, Reply, StreamKey};

/// A time after every time of a history.
const END_OF_TIME: Timestamp = Timestamp(u64::MAX);

/// Compares times that may come from different clocks.
#[derive(Clone, Copy)]
pub(crate) struct Timing(pub(crate) CheckOptions);

impl Timing {
    /// Returns whether `earlier` certainly precedes `later`.
    fn is_before(self, earlier: Timestamp, later: Timestamp) -> bool {
        earlier + self.0.clock_allowance < later
    }

    /// Returns the time, on any clock, after which all accounts must see an acknowledged write.
    fn get_deadline(self, acknowledged_at: Timestamp) -> Timestamp {
        acknowledged_at.max(self.0.time_limits_start) + self.0.lag_limit + self.0.clock_allowance
    }
}

/// Everything that one account did, on all of its devices.
pub(crate) struct AccountHistory {
    account: AccountKey,
    /// In order of start time.
    operations: Vec<Operation>,
    imported_following: FxHashSet<AccountKey>,
    imported_conversations: Vec<ConversationKey>,
    /// Compares times of different accounts.
    global_timing: Timing,
    /// Compares times of this account, with no allowance if they all come from one clock.
    own_timing: Timing,
    stalls: Arc<ClientStalls>,
}

impl AccountHistory {
    pub(crate) fn new(
        account: AccountKey,
        mut operations: Vec<Operation>,
        imported_following: Vec<AccountKey>,
        imported_conversations: Vec<ConversationKey>,
        global_timing: Timing,
        stalls: Arc<ClientStalls>,
    ) -> Self {
        operations.sort_by_key(|operation| operation.start);
        let mut own_timing = global_timing;
        if operations.windows(2).all(|pair| pair[0].clock == pair[1].clock) {
            own_timing.0.clock_allowance = std::time::Duration::ZERO;
        }
        Self {
            account,
            operations,
            imported_following: imported_following.into_iter().collect(),
            imported_conversations,
            global_timing,
            own_timing,
            stalls,
        }
    }

    /// Lists the operations that follow a [`Call::StartSettledReads`] of their device.
    fn list_settled_reads(&self) -> impl Iterator<Item = &Operation> {
        let mut devices = Vec::new();
        self.operations.iter().filter(move |operation| {
            devices.extend((operation.call == Call::StartSettledReads).then_some(operation.device));
            devices.contains(&operation.device)
        })
    }
}

/// Checks an account that received only entries that `streams` already knows. Such accounts can be
/// checked concurrently. For any other, it returns false and adds nothing to `findings`.
pub(crate) fn try_check_account(
    history: &AccountHistory,
    streams: &Streams,
    relations: &Relations,
    findings: &mut Findings,
) -> bool {
    let mut are_entries_known = true;
    visit_received_entries(history, |stream, entry, read| {
        are_entries_known &= streams.get(stream).observe_known_entry(entry, read);
    });
    if are_entries_known {
        check_operations(history, streams, relations, findings);
    }
    are_entries_known
}

/// Checks any account, and adds the entries that only its reads reveal to `streams`.
pub(crate) fn check_account(
    history: &AccountHistory,
    streams: &mut Streams,
    relations: &Relations,
    findings: &mut Findings,
) {
    visit_received_entries(history, |stream, entry, read| {
        streams.check_entry(stream, entry, read, &mut findings.violations);
    });
    check_operations(history, streams, relations, findings);
}

fn check_operations(
    history: &AccountHistory,
    streams: &Streams,
    relations: &Relations,
    findings: &mut Findings,
) {
    pages::check_pages(history, streams, relations, &mut findings.violations);
    final_reads::check_final_reads(history, streams, relations, findings);
    monotonic_reads::check_monotonic_reads(history, streams, relations, &mut findings.violations);
    blocks::check_hidden_post_lists(history, relations, &mut findings.violations);
    blocks::check_withheld_entries(history, streams, relations, &mut findings.violations);
    delivery::check_delivery(history, streams, relations, findings);
    feeds::check_feed(history, streams, relations, findings);
}

fn visit_received_entries(
    history: &AccountHistory,
    mut visit: impl FnMut(StreamKey, Entry, &Operation),
) {
    // Feed pages mostly repeat posts. A small set is far cheaper to search than all streams.
    let mut visited_posts = FxHashSet::default();
    for operation in &history.operations {
        if let Reply::Feed { posts, .. } = &operation.reply {
            for &(post, digest) in posts.iter().filter(|item| visited_posts.insert(**item)) {
                visit(StreamKey::Posts(post.author), Entry::from_post(post, digest), operation);
            }
        } else {
            operation.visit_entries(|stream, entry| visit(stream, entry, operation));
        }
    }
}
