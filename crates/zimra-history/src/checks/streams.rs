//! The one content of each sequence number of each stream, and the write that it came from.
//!
//! Acknowledged writes claim their sequence numbers first. An entry that a read reveals at another
//! number must then match a write with the same digest that has no number yet. Identical texts and
//! digest collisions are therefore not mistaken for duplicates.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Bound, Range};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use zimra_protocol::{AccountKey, CellId, LeaseNumber, Timestamp};

use super::{Leases, Timing};
use crate::display::{format_account, format_time};
use crate::{
    AppendKind, Call, Content, Digest, Entry, Findings, Fingerprint, Operation, Partition, Reply,
    Statistics, StreamKey, ViolationKind, Violations,
};

/// One attempt to append, or after [`Streams::index_writes`] all attempts with one key and text.
struct Write {
    digest: Digest,
    writer: AccountKey,
    key: Fingerprint,
    kind: AppendKind,
    is_refused: bool,
    sent_at: Timestamp,
    acknowledged_at: Option<Timestamp>,
    sequence: Option<u64>,
    lease: Option<(CellId, LeaseNumber)>,
}

/// What is known about an entry that was not imported.
pub(super) struct StoredEntry {
    content: Content,
    /// The writer, or for a group change the first account found to have read it.
    pub(super) account: AccountKey,
    pub(super) kind: AppendKind,
    /// A time before the entry was stored.
    pub(super) sent_at: Timestamp,
    /// The earliest time at which a client knew the entry's sequence number.
    observed_at_us: AtomicU64,
    pub(super) acknowledged_at: Option<Timestamp>,
}

impl StoredEntry {
    fn get_observation_time(&self) -> Timestamp {
        Timestamp(self.observed_at_us.load(Relaxed))
    }
}

/// An entry whose sequence number only a read revealed.
#[derive(Serialize, Deserialize)]
pub(crate) struct UnacknowledgedEntry {
    pub(crate) stream: StreamKey,
    pub(crate) entry: Entry,
    /// The writes that were neither acknowledged nor refused, and have the entry's text. For a
    /// tombstone, those that edit a message with a deletion.
    pub(crate) write_count: usize,
    /// Whether it is an edit of a message with a deletion, or a tombstone that must be one.
    pub(crate) is_erasable: bool,
}

#[derive(Default)]
pub(super) struct Stream {
    imported: Vec<Digest>,
    /// Whether a read has returned each imported entry.
    is_import_read: Vec<AtomicBool>,
    /// Sorted by digest after [`Streams::index_writes`].
    writes: Vec<Write>,
    entries: BTreeMap<u64, StoredEntry>,
    /// The start of the first request to delete each sequence number that was not refused.
    deletions: BTreeMap<u64, Timestamp>,
    /// The caller and the start of each [`Call::OpenDirect`] that was not refused.
    openings: Vec<(AccountKey, Timestamp)>,
    /// The target of each unacknowledged edit that a deletion may have erased.
    erasable_edit_targets: Vec<u64>,
    /// The tombstones that only those edits can explain. `check_erased_edits` matches the two.
    erased_edit_sequences: BTreeSet<u64>,
}

static EMPTY_STREAM: Stream = Stream {
    imported: Vec::new(),
    is_import_read: Vec::new(),
    writes: Vec::new(),
    entries: BTreeMap::new(),
    deletions: BTreeMap::new(),
    openings: Vec::new(),
    erasable_edit_targets: Vec::new(),
    erased_edit_sequences: BTreeSet::new(),
};

#[derive(Default)]
pub(crate) struct Streams(FxHashMap<StreamKey, Stream>);

impl Streams {
    pub(super) fn get(&self, key: StreamKey) -> &Stream {
        self.0.get(&key).unwrap_or(&EMPTY_STREAM)
    }

    pub(crate) fn add_import(&mut self, key: StreamKey, digests: Vec<Digest>) {
        let stream = self.0.entry(key).or_default();
        stream.is_import_read = digests.iter().map(|_| AtomicBool::default()).collect();
        stream.imported = digests;
    }

    /// Adds the imports, writes and deletions of `other`. Neither may have been indexed.
    pub(crate) fn merge(&mut self, mut other: Self) {
        if self.0.len() < other.0.len() {
            std::mem::swap(self, &mut other);
        }
        for (key, other) in other.0 {
            let stream = self.0.entry(key).or_default();
            if !other.imported.is_empty() {
                (stream.imported, stream.is_import_read) = (other.imported, other.is_import_read);
            }
            stream.writes.extend(other.writes);
            stream.openings.extend(other.openings);
            for (sequence, requested_at) in other.deletions {
                stream.add_deletion(sequence, requested_at);
            }
        }
    }

    /// Counts the imported entries, and those of them that a checked read has returned.
    pub(crate) fn count_imports(&self, partition: Partition, statistics: &mut Statistics) {
        let owned_streams = self.0.iter().filter(|(key, _)| partition.contains(key.get_owner()));
        for is_read in owned_streams.flat_map(|(_, stream)| &stream.is_import_read) {
            statistics.import_count += 1;
            statistics.read_import_count += u64::from(is_read.load(Relaxed));
        }
    }

    pub(crate) fn list_unacknowledged_entries(&self) -> Vec<UnacknowledgedEntry> {
        let mut entries = Vec::new();
        for (&key, stream) in &self.0 {
            let stored = stream.entries.iter().filter(|(_, it)| it.acknowledged_at.is_none());
            entries.extend(stored.map(|(&sequence, &StoredEntry { content, kind, .. })| {
                UnacknowledgedEntry {
                    stream: key,
                    entry: Entry { sequence, content },
                    write_count: stream.count_unacknowledged_writes(content),
                    is_erasable: matches!(kind, AppendKind::Edit(target)
                        if stream.deletions.contains_key(&target)),
                }
            }));
            entries.extend(stream.erased_edit_sequences.iter().map(|&sequence| {
                UnacknowledgedEntry {
                    stream: key,
                    entry: Entry { sequence, content: Content::Deleted },
                    write_count: stream.erasable_edit_targets.len(),
                    is_erasable: true,
                }
            }));
        }
        entries
    }

    pub(crate) fn add_operation(&mut self, operation: &Operation, violations: &mut Violations) {
        match operation.call {
            Call::Append { stream, key, digest, kind, .. } => {
                let mut write = Write {
                    digest,
                    writer: operation.account,
                    key,
                    kind,
                    is_refused: operation.reply.is_refusal(),
                    sent_at: operation.start,
                    acknowledged_at: None,
                    sequence: None,
                    lease: None,
                };
                if let Reply::Appended { entry, receipt } = &operation.reply {
                    if ![Content::Text(digest), Content::Deleted].contains(&entry.content) {
                        let description = format_args!("{stream} acknowledged another text");
                        violations.push(ViolationKind::WrongText, &[operation], description);
                        return;
                    }
                    write.acknowledged_at = Some(operation.end);
                    write.sequence = Some(entry.sequence);
                    write.lease = receipt.as_ref().map(|found| (found.cell, found.lease_number));
                }
                self.0.entry(stream).or_default().writes.push(write);
            }
            Call::Delete { stream, sequence } if !operation.reply.is_refusal() => {
                self.0.entry(stream).or_default().add_deletion(sequence, operation.start);
            }
            Call::OpenDirect(conversation) if !operation.reply.is_refusal() => {
                let stream = self.0.entry(StreamKey::Conversation(conversation)).or_default();
                stream.openings.push((operation.account, operation.start));
            }
            _ => {}
        }
    }

    /// Merges retries, and gives acknowledged writes their sequence numbers.
    pub(crate) fn index_writes(
        &mut self,
        partition: Partition,
        leases: &mut Leases,
        findings: &mut Findings,
    ) {
        for (&key, stream) in &mut self.0 {
            stream.merge_retries(key, &mut findings.violations);
            stream.store_acknowledged_writes(key, partition, findings);
            stream.add_edit_deletions();
            for write in &stream.writes {
                if let Some((cell, lease_number)) = write.lease {
                    leases.add_write(cell, lease_number, write.sent_at);
                }
            }
            stream.writes.sort_by_key(|write| (write.digest, write.sent_at));
        }
    }

    /// Checks an `entry` that `read` returned, and remembers it if it is new.
    pub(super) fn check_entry(
        &mut self,
        key: StreamKey,
        entry: Entry,
        read: &Operation,
        violations: &mut Violations,
    ) {
        if let Err((kind, reason)) = self.0.entry(key).or_default().observe_entry(entry, read) {
            violations.push(kind, &[read], format_args!("{key} returned {entry}, but {reason}"));
        }
    }

    /// Checks that sequence numbers agree with real time.
    pub(crate) fn check_order(&self, timing: Timing, violations: &mut Violations) {
        for (key, stream) in &self.0 {
            let mut earliest_successor = (super::END_OF_TIME, 0);
            for (&sequence, entry) in stream.entries.iter().rev() {
                let (observed_at, successor) = earliest_successor;
                if timing.is_before(observed_at, entry.sent_at) {
                    let description = format_args!(
                        "#{sequence} of {key} was first sent at {}, but #{successor} existed at {}",
                        format_time(entry.sent_at),
                        format_time(observed_at),
                    );
                    violations.push(ViolationKind::ReorderedWrite, &[], description);
                }
                earliest_successor =
                    earliest_successor.min((entry.get_observation_time(), sequence));
            }
        }
    }
}

/// The kind of a violation, and the fact that an entry contradicts.
type Contradiction = (ViolationKind, String);

impl Stream {
    pub(super) fn get_imported_count(&self) -> u64 {
        self.imported.len() as u64
    }

    /// Returns an upper bound on the number of messages or posts.
    pub(super) fn count_possible_entries(&self) -> usize {
        self.imported.len() + self.writes.len()
    }

    pub(super) fn list_deletion_times(&self) -> impl Iterator<Item = Timestamp> {
        self.deletions.values().copied()
    }

    pub(super) fn get_entry(&self, sequence: u64) -> Option<&StoredEntry> {
        self.entries.get(&sequence)
    }

    /// Lists the messages that the entry `sequence` may edit.
    pub(super) fn list_edit_targets(&self, sequence: u64) -> impl Iterator<Item = u64> {
        let is_acknowledged =
            self.get_entry(sequence).is_some_and(|it| it.acknowledged_at.is_some());
        let expected = is_acknowledged.then_some(sequence);
        self.writes.iter().filter_map(move |write| match write.kind {
            AppendKind::Edit(target) if write.sequence == expected && target < sequence => {
                Some(target)
            }
            _ => None,
        })
    }

    /// Returns the known entry with the highest number up to `sequence`.
    pub(super) fn find_last_entry(&self, sequence: u64) -> Option<&StoredEntry> {
        self.entries.range(..=sequence).next_back().map(|(_, entry)| entry)
    }

    /// Returns the time from which `account` may have opened the conversation, or sent to it.
    pub(super) fn find_initiation_time(&self, account: AccountKey) -> Option<Timestamp> {
        let writes = self.writes.iter().filter(|it| !it.is_refused);
        let calls = writes.map(|it| (it.writer, it.sent_at)).chain(self.openings.iter().copied());
        let times = calls.filter(|(caller, _)| *caller == account).map(|(_, time)| time);
        times.chain(self.imported.first().map(|_| Timestamp(0))).min()
    }

    /// Returns the time from which the entry numbered `sequence` may be deleted.
    pub(super) fn get_deletion_time(&self, sequence: u64) -> Option<Timestamp> {
        self.deletions.get(&sequence).copied()
    }

    /// Returns the acknowledged entries above `sequence`, each with its number and the time of its
    /// acknowledgement.
    pub(super) fn list_acknowledged_after(
        &self,
        sequence: u64,
    ) -> impl Iterator<Item = (u64, &StoredEntry, Timestamp)> {
        self.entries
            .range((Bound::Excluded(sequence), Bound::Unbounded))
            .filter_map(|(&sequence, entry)| Some((sequence, entry, entry.acknowledged_at?)))
    }

    fn add_deletion(&mut self, sequence: u64, requested_at: Timestamp) {
        let earliest = self.deletions.entry(sequence).or_insert(requested_at);
        *earliest = requested_at.min(*earliest);
    }

    /// Lets each edit be deleted from the time at which its message may be.
    fn add_edit_deletions(&mut self) {
        for write in self.writes.iter().filter(|it| !it.is_refused) {
            let AppendKind::Edit(target) = write.kind else { continue };
            match (self.get_deletion_time(target), write.sequence) {
                (Some(time), Some(sequence)) => _ = self.deletions.insert(sequence, time),
                (Some(_), None) => self.erasable_edit_targets.push(target),
                (None, _) => {}
            }
        }
    }

    fn merge_retries(&mut self, key: StreamKey, violations: &mut Violations) {
        // Within one key, the attempt that was acknowledged first comes first and absorbs the others.
        self.writes.sort_by_key(|write| {
            (write.writer, write.key, write.acknowledged_at.unwrap_or(super::END_OF_TIME))
        });
        for [first, second] in self.writes.array_windows() {
            if (first.writer, first.key) == (second.writer, second.key)
                && let (Some(first_sequence), Some(sequence)) = (first.sequence, second.sequence)
                && first_sequence != sequence
            {
                let description = format_args!(
                    "{key} acknowledged one idempotency key of {} as #{first_sequence} and \
                     #{sequence}",
                    format_account(first.writer),
                );
                violations.push(ViolationKind::DuplicateWrite, &[], description);
            }
        }
        let get_identity = |write: &Write| (write.writer, write.key, write.digest);
        self.writes.sort_by_key(get_identity);
        self.writes.dedup_by(|retry, first| {
            let is_retry = get_identity(retry) == get_identity(first);
            if is_retry {
                first.sent_at = first.sent_at.min(retry.sent_at);
                first.is_refused &= retry.is_refused;
            }
            is_retry
        });
    }

    fn store_acknowledged_writes(
        &mut self,
        key: StreamKey,
        partition: Partition,
        findings: &mut Findings,
    ) {
        for write in &self.writes {
            let (Some(sequence), Some(observed_at)) = (write.sequence, write.acknowledged_at)
            else {
                continue;
            };
            findings.statistics.acknowledged_write_count +=
                u64::from(partition.contains(write.writer));
            let content = Content::Text(write.digest);
            if let Some((_, holder)) = self.find_conflict(Entry { sequence, content }) {
                let description = format_args!(
                    "{key} acknowledged {content} as #{sequence} at {}, but {holder}",
                    format_time(observed_at),
                );
                findings.violations.push(ViolationKind::DivergentOrder, &[], description);
                continue;
            }
            let Write { writer: account, kind, sent_at, acknowledged_at, .. } = *write;
            let observed_at_us = observed_at.0.into();
            let entry =
                StoredEntry { content, account, kind, sent_at, observed_at_us, acknowledged_at };
            self.entries.insert(sequence, entry);
        }
    }

    /// Records that `read` returned `entry`. Returns false, and changes nothing, if `entry` is new
    /// or contradicts the stream.
    pub(super) fn observe_known_entry(&self, entry: Entry, read: &Operation) -> bool {
        if entry.content == Content::Withheld {
            // `check_withheld_entries` checks its cause.
            return true;
        }
        if entry.content == Content::Deleted {
            return self.get_deletion_time(entry.sequence).is_some()
                || self.erased_edit_sequences.contains(&entry.sequence);
        }
        match (self.get_imported(entry.sequence), self.get_entry(entry.sequence)) {
            (Some(content), _) if content == entry.content => {
                self.is_import_read[entry.sequence as usize - 1].store(true, Relaxed);
            }
            (None, Some(stored)) if stored.content == entry.content => {
                stored.observed_at_us.fetch_min(read.end.0, Relaxed);
            }
            _ => return false,
        }
        true
    }

    fn observe_entry(&mut self, entry: Entry, read: &Operation) -> Result<(), Contradiction> {
        if self.observe_known_entry(entry, read) {
            Ok(())
        } else if entry.content == Content::Deleted {
            self.store_erased_edit(entry.sequence)
        } else if let Some(contradiction) = self.find_conflict(entry) {
            Err(contradiction)
        } else {
            self.store_unacknowledged_entry(entry, read)
        }
    }

    fn store_erased_edit(&mut self, sequence: u64) -> Result<(), Contradiction> {
        let may_be_edit = self.erasable_edit_targets.iter().any(|&target| target < sequence)
            && self.get_imported(sequence).is_none()
            && self.get_entry(sequence).is_none_or(|it| it.acknowledged_at.is_none());
        if !may_be_edit {
            return Err((ViolationKind::LostWrite, "no client deleted it".into()));
        }
        self.erased_edit_sequences.insert(sequence);
        Ok(())
    }

    fn get_imported(&self, sequence: u64) -> Option<Content> {
        let index = usize::try_from(sequence.checked_sub(1)?).ok()?;
        self.imported.get(index).copied().map(Content::Text)
    }

    /// Returns a contradiction if the sequence number of `entry` has another content.
    fn find_conflict(&self, entry: Entry) -> Option<Contradiction> {
        if let Some(imported) = self.get_imported(entry.sequence) {
            return (imported != entry.content)
                .then(|| (ViolationKind::WrongText, format!("it was imported as {imported}")));
        }
        let stored = self.get_entry(entry.sequence).filter(|it| it.content != entry.content)?;
        let kind = match entry.content {
            Content::Text(digest) if self.find_writes(digest).is_empty() => {
                ViolationKind::WrongText
            }
            _ if stored.acknowledged_at.is_some() => ViolationKind::LostWrite,
            _ => ViolationKind::DivergentOrder,
        };
        let observed_at = format_time(stored.get_observation_time());
        Some((kind, format!("it was {} at {observed_at}", stored.content)))
    }

    fn count_unacknowledged_writes(&self, content: Content) -> usize {
        let Content::Text(digest) = content else { return 0 };
        let writes = self.writes[self.find_writes(digest)].iter();
        writes.filter(|write| write.acknowledged_at.is_none() && !write.is_refused).count()
    }

    fn find_writes(&self, digest: Digest) -> Range<usize> {
        self.writes.partition_point(|write| write.digest < digest)
            ..self.writes.partition_point(|write| write.digest <= digest)
    }

    fn store_unacknowledged_entry(
        &mut self,
        Entry { sequence, content }: Entry,
        read: &Operation,
    ) -> Result<(), Contradiction> {
        let mut stored = StoredEntry {
            content,
            account: read.account,
            kind: AppendKind::Plain,
            sent_at: Timestamp(0),
            observed_at_us: read.end.0.into(),
            acknowledged_at: None,
        };
        if let Content::Text(digest) = content {
            let range = self.find_writes(digest);
            let writes = &mut self.writes[range];
            let is_unmatched = |write: &Write| write.sequence.is_none() && !write.is_refused;
            let index = writes.iter().position(is_unmatched);
            let index = index.ok_or_else(|| explain_unmatched_entry(writes))?;
            writes[index].sequence = Some(sequence);
            // Writes of one text are indistinguishable, so only the earliest start is certain.
            stored.sent_at = writes[0].sent_at;
            stored.account = writes[index].writer;
            stored.kind = writes[index].kind;
        }
        self.entries.insert(sequence, stored);
        Ok(())
    }
}

/// Explains why none of `writes`, which all have an entry's digest, can be that entry.
fn explain_unmatched_entry(writes: &[Write]) -> Contradiction {
    match writes.iter().find_map(|write| write.sequence) {
        Some(sequence) => (ViolationKind::DuplicateWrite, format!("that write is #{sequence}")),
        None if writes.is_empty() => (ViolationKind::WrongText, "no client sent that".into()),
        None => (ViolationKind::RefusedWriteStored, "that write was refused".into()),
    }
}
