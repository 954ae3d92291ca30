//! [`Checker`]: indexes the writes of a history, then checks each account.
//!
//! Servers number every entry, so no check searches for an order. Operations stay encoded, grouped
//! by account, until their account is checked. Time and memory are therefore linear in the size of
//! the history, apart from sorting within an account or stream.
//!
//! Accounts may be checked in any order. Those that change no index come first, on all cores.

use std::collections::hash_map;
use std::sync::Arc;
use std::time::Duration;

use rayon::prelude::*;
use rustc_hash::FxHashMap;
use zimra_protocol::{AccountKey, ConversationKey, Timestamp, codec};

use crate::checks::{self, AccountHistory, Files, Leases, Relations, Streams, Timing};
use crate::{
    Call, ClientStalls, Findings, Operation, PartialFindings, Partition, Record, Reply,
    ViolationKind,
};

/// A history with fewer accounts, such as a simulation's, is checked on the calling thread.
const MIN_ACCOUNTS_PER_TASK: usize = 64;

/// The limits that a history is checked against. The default is the product's promises.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CheckOptions {
    /// The largest difference between two clocks of the history.
    pub clock_allowance: Duration,
    /// The time after its acknowledgement within which a write must reach other accounts.
    pub lag_limit: Duration,
    /// The time within which a write must get a result or a retry signal.
    pub write_timeout: Duration,
    /// Neither time limit runs before this time. A test whose faults exceed those that the product
    /// tolerates without delay sets it to their end.
    pub time_limits_start: Timestamp,
}

impl Default for CheckOptions {
    fn default() -> Self {
        Self {
            clock_allowance: Duration::ZERO,
            lag_limit: Duration::from_secs(10),
            write_timeout: Duration::from_secs(2),
            time_limits_start: Timestamp(0),
        }
    }
}

#[derive(Default)]
struct AccountRecords {
    following: Vec<AccountKey>,
    conversations: Vec<ConversationKey>,
    encoded_operations: Vec<u8>,
}

impl AccountRecords {
    fn merge(&mut self, other: Self) {
        if self.following.is_empty() && self.conversations.is_empty() {
            (self.following, self.conversations) = (other.following, other.conversations);
        }
        self.encoded_operations.extend(other.encoded_operations);
    }
}

/// Checks a history. Records may be added in any order, except that one device's operations with
/// equal start times must be added in the order in which they happened.
#[derive(Default)]
pub struct Checker {
    options: CheckOptions,
    partition: Partition,
    accounts: FxHashMap<AccountKey, AccountRecords>,
    streams: Streams,
    relations: Relations,
    leases: Leases,
    files: Files,
    stalls: ClientStalls,
    /// The writes that are late unless their client was stalled, which a later record may show.
    late_writes: Vec<Operation>,
    findings: Findings,
}

impl Checker {
    /// Creates a checker with an empty history.
    pub fn new(options: CheckOptions) -> Self {
        Self { options, ..Self::default() }
    }

    /// Creates a checker for the accounts of `partition`. It only indexes other accounts' writes.
    pub fn with_partition(options: CheckOptions, partition: Partition) -> Self {
        Self { partition, ..Self::new(options) }
    }

    /// Adds `record` to the history.
    pub fn add_record(&mut self, record: Record) {
        match record {
            Record::Operation(operation) => self.add_operation(&operation),
            Record::LeaseAcquired { cell, lease_number, holder, time } => {
                let violations = &mut self.findings.violations;
                self.leases.add_holder(cell, lease_number, holder, time, violations);
            }
            Record::ImportedStream { stream, digests } => self.streams.add_import(stream, digests),
            Record::ImportedAccount { account, following, conversations } => {
                let records = self.accounts.entry(account).or_default();
                records.following = following;
                records.conversations = conversations;
            }
            Record::ClientStall { clock, start, end } => self.stalls.add_stall(clock, start..end),
        }
    }

    /// Adds all records of `other`, so that the files of a history can be read concurrently.
    pub fn merge(&mut self, other: Self) {
        self.streams.merge(other.streams);
        self.relations.merge(other.relations);
        self.files.merge(other.files);
        self.stalls.merge(other.stalls);
        self.late_writes.extend(other.late_writes);
        self.findings.merge(other.findings);
        self.leases.merge(other.leases, &mut self.findings.violations);
        for (account, records) in other.accounts {
            match self.accounts.entry(account) {
                hash_map::Entry::Occupied(entry) => entry.into_mut().merge(records),
                hash_map::Entry::Vacant(entry) => _ = entry.insert(records),
            }
        }
    }

    /// Runs the checks.
    pub fn finish(self) -> Findings {
        let options = self.options;
        self.finish_partition().finish(options)
    }

    /// Runs the checks that need no other partition.
    pub fn finish_partition(self) -> PartialFindings {
        let Self {
            options,
            partition,
            accounts,
            mut streams,
            relations,
            mut leases,
            files,
            stalls,
            late_writes,
            mut findings,
        } = self;
        let (timing, stalls) = (Timing(options), Arc::new(stalls));
        for write in &late_writes {
            let wait = measure_wait(write, options, &stalls);
            if wait > options.write_timeout {
                let description = format_args!("a write had no answer for {wait:?}");
                findings.violations.push(ViolationKind::UnansweredWrite, &[write], description);
            }
        }
        streams.index_writes(partition, &mut leases, &mut findings);
        let unchecked =
            check_concurrently(accounts, &streams, &relations, timing, &stalls, &mut findings);
        for history in unchecked {
            checks::check_account(&history, &mut streams, &relations, &mut findings);
        }
        streams.check_order(timing, &mut findings.violations);
        files.check_reads(partition, timing, &mut findings.violations);
        streams.count_imports(partition, &mut findings.statistics);
        let unacknowledged_entries = streams.list_unacknowledged_entries();
        PartialFindings { findings, leases, unacknowledged_entries }
    }

    fn add_operation(&mut self, operation: &Operation) {
        self.streams.add_operation(operation, &mut self.findings.violations);
        self.relations.add_operation(operation);
        self.files.add_operation(operation);
        if !self.partition.contains(operation.account) {
            return;
        }
        self.findings.statistics.operation_count += 1;
        self.check_reply(operation);
        self.leases.add_operation(operation, &mut self.findings);
        if operation.call != Call::OtherWrite {
            let records = self.accounts.entry(operation.account).or_default();
            codec::encode_into(operation, &mut records.encoded_operations);
        }
    }

    fn check_reply(&mut self, operation: &Operation) {
        let violations = &mut self.findings.violations;
        if operation.reply == Reply::Malformed {
            let description = format_args!("the response does not answer the request");
            violations.push(ViolationKind::MalformedReply, &[operation], description);
        }
        if operation.call.is_write()
            && measure_wait(operation, self.options, &self.stalls) > self.options.write_timeout
        {
            self.late_writes.push(operation.clone());
        }
    }
}

/// Returns the time until the first answer to `write` in which its client could have received one.
fn measure_wait(write: &Operation, options: CheckOptions, stalls: &ClientStalls) -> Duration {
    let start = write.start.max(options.time_limits_start);
    let first_answer = write.first_retry_signal.unwrap_or(write.end);
    (first_answer - start)
        .saturating_sub(stalls.measure_stalled_time(write.clock, start..first_answer))
}

/// Checks the accounts that leave `streams` unchanged, and returns the others.
fn check_concurrently(
    accounts: FxHashMap<AccountKey, AccountRecords>,
    streams: &Streams,
    relations: &Relations,
    timing: Timing,
    stalls: &Arc<ClientStalls>,
    findings: &mut Findings,
) -> Vec<AccountHistory> {
    type TaskResult = (Findings, Vec<AccountHistory>);
    let check_account = |(mut findings, mut unchecked): TaskResult, (account, records)| {
        let history = decode_history(account, records, timing, stalls.clone());
        if !checks::try_check_account(&history, streams, relations, &mut findings) {
            unchecked.push(history);
        }
        (findings, unchecked)
    };
    let tasks = Vec::from_iter(accounts).into_par_iter().with_min_len(MIN_ACCOUNTS_PER_TASK);
    let (task_findings, unchecked): (Vec<_>, Vec<_>) =
        tasks.fold(TaskResult::default, check_account).unzip();
    task_findings.into_iter().for_each(|other| findings.merge(other));
    unchecked.into_iter().flatten().collect()
}

fn decode_history(
    account: AccountKey,
    records: AccountRecords,
    timing: Timing,
    stalls: Arc<ClientStalls>,
) -> AccountHistory {
    let (mut remaining, mut operations) = (records.encoded_operations.as_slice(), Vec::new());
    while !remaining.is_empty() {
        operations.push(codec::decode_next(&mut remaining).expect("the checker encoded it"));
    }
    AccountHistory::new(
        account,
        operations,
        records.following,
        records.conversations,
        timing,
        stalls,
    )
}
