//! Splits a history that is too large for one checker into partitions by account.
//!
//! A partition needs its accounts' operations, and every write to a stream that those accounts read
//! or should have received. Two rounds of routing supply both, with no step that sees all records:
//!
//! 1. [`Partitioning::route_record`] sends an operation to its account's partition, and a write or
//!    import to the partition that owns its stream.
//! 2. Each partition asks the owners for the streams that [`Record::visit_required_streams`] names,
//!    and an owner answers with the records for which [`Record::get_written_stream`] is one of them.
//!
//! Leases and the sequence numbers of unacknowledged writes are known only from several accounts'
//! replies. [`PartialFindings`] carries them to the final merge.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::BuildHasher;
use std::num::NonZeroU32;

use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Serialize};
use zimra_protocol::{AccountKey, ConversationKey};

use crate::checks::{Leases, Timing, UnacknowledgedEntry};
use crate::{
    Call, CheckOptions, Content, Findings, Record, Relation, Reply, StreamKey, ViolationKind,
};

/// An assignment of all accounts to this many partitions.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Partitioning(pub NonZeroU32);

/// One partition. The default is the whole history.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Partition {
    /// The assignment of accounts.
    pub partitioning: Partitioning,
    /// The index of this partition.
    pub index: u32,
}

impl Default for Partition {
    fn default() -> Self {
        Self { partitioning: Partitioning(NonZeroU32::MIN), index: 0 }
    }
}

impl Partition {
    /// Returns whether this partition checks `account`.
    pub fn contains(self, account: AccountKey) -> bool {
        self.partitioning.select_index(account) == self.index
    }

    /// Returns whether the first round of routing sends `record` to this partition.
    pub fn is_destination(self, record: &Record) -> bool {
        self.partitioning.route_record(record).any(|index| index == self.index)
    }
}

impl Partitioning {
    /// Returns the index of the partition that checks `account`.
    pub fn select_index(self, account: AccountKey) -> u32 {
        FxBuildHasher.hash_one(account) as u32 % self.0
    }

    /// Returns the indexes of the partitions that receive `record` in the first round: all for a stall,
    /// and otherwise one or two.
    pub fn route_record(self, record: &Record) -> impl Iterator<Item = u32> + use<> {
        let affected_account = match record {
            Record::Operation(operation) => match operation.call {
                Call::SetRelation { relation: Relation::Block, target, .. } => Some(target),
                Call::ChangeMember { member, .. } => Some(member),
                Call::ReadFile { owner, .. } => Some(owner),
                _ => None,
            },
            _ => None,
        };
        let owner = record.get_written_stream().map(StreamKey::get_owner);
        let [first, second] = [record.get_account(), owner.or(affected_account)]
            .map(|account| Some(self.select_index(account?)));
        let first = first.or(second).unwrap_or(0);
        let is_stall = matches!(record, Record::ClientStall { .. });
        let indexes = if is_stall { 0..self.0.get() } else { first..first + 1 };
        indexes.chain(second.filter(|index| *index != first))
    }
}

impl StreamKey {
    /// Returns the author, or a member whose home is the conversation's.
    pub fn get_owner(self) -> AccountKey {
        match self {
            Self::Posts(author) => author,
            Self::Conversation(ConversationKey::Group { creator, .. }) => creator,
            Self::Conversation(key @ ConversationKey::Direct(lower, higher)) => {
                if lower.cell == key.get_home_cell() { lower } else { higher }
            }
        }
    }
}

impl Record {
    /// Returns the account whose history this record is part of.
    pub fn get_account(&self) -> Option<AccountKey> {
        match self {
            Self::Operation(operation) => Some(operation.account),
            Self::ImportedAccount { account, .. } => Some(*account),
            Self::LeaseAcquired { .. } | Self::ImportedStream { .. } | Self::ClientStall { .. } => {
                None
            }
        }
    }

    /// Returns the stream that this record imports, opens, appends to or deletes from.
    pub fn get_written_stream(&self) -> Option<StreamKey> {
        match self {
            Self::Operation(operation) => match operation.call {
                Call::Append { stream, .. } | Call::Delete { stream, .. } => Some(stream),
                Call::OpenDirect(conversation) => Some(StreamKey::Conversation(conversation)),
                _ => None,
            },
            Self::ImportedStream { stream, .. } => Some(*stream),
            Self::LeaseAcquired { .. }
            | Self::ImportedAccount { .. }
            | Self::ClientStall { .. } => None,
        }
    }

    /// Calls `visit`, possibly repeatedly, with each stream whose writes are needed to check this
    /// record's account.
    pub fn visit_required_streams(&self, mut visit: impl FnMut(StreamKey)) {
        match self {
            Self::Operation(operation) => {
                operation.visit_entries(|stream, _| visit(stream));
                if let Reply::GapEvent { conversation, .. } = operation.reply {
                    visit(StreamKey::Conversation(conversation));
                }
                visit(match operation.call {
                    Call::Append { stream, .. } | Call::Delete { stream, .. } => stream,
                    Call::ListMessages { conversation, .. } | Call::OpenDirect(conversation) => {
                        StreamKey::Conversation(conversation)
                    }
                    Call::ListPosts { author, .. } | Call::SetRelation { target: author, .. } => {
                        StreamKey::Posts(author)
                    }
                    Call::GetPost(post) => StreamKey::Posts(post.author),
                    Call::GetFeed(_) => StreamKey::Posts(operation.account),
                    _ => return,
                });
            }
            Self::ImportedAccount { following, conversations, .. } => {
                following.iter().for_each(|author| visit(StreamKey::Posts(*author)));
                conversations.iter().for_each(|key| visit(StreamKey::Conversation(*key)));
            }
            Self::LeaseAcquired { .. } | Self::ImportedStream { .. } | Self::ClientStall { .. } => {
            }
        }
    }
}

/// The result of checking some of the partitions.
#[derive(Default, Serialize, Deserialize)]
pub struct PartialFindings {
    /// What the checks within those partitions found.
    pub findings: Findings,
    pub(crate) leases: Leases,
    pub(crate) unacknowledged_entries: Vec<UnacknowledgedEntry>,
}

impl PartialFindings {
    /// Adds the results of other partitions.
    pub fn merge(&mut self, other: Self) {
        self.findings.merge(other.findings);
        self.leases.merge(other.leases, &mut self.findings.violations);
        self.unacknowledged_entries.extend(other.unacknowledged_entries);
    }

    /// Runs the checks that span partitions, all of which must have been merged. A violation in a
    /// stream's writes counts once for each partition that required the stream.
    pub fn finish(mut self, options: CheckOptions) -> Findings {
        self.check_unacknowledged_entries();
        self.check_erased_edits();
        self.leases.check_stale_writes(Timing(options), &mut self.findings);
        self.findings
    }

    fn check_unacknowledged_entries(&mut self) {
        let violations = &mut self.findings.violations;
        let (mut contents, mut entry_counts) = (BTreeMap::new(), BTreeMap::new());
        let entries = self.unacknowledged_entries.iter();
        for &UnacknowledgedEntry { stream, entry, write_count, .. } in
            entries.filter(|it| it.entry.content != Content::Deleted)
        {
            match (contents.insert((stream, entry.sequence), entry.content), entry.content) {
                (Some(other), content) if other != content => {
                    let description = format_args!("{stream} returned {entry}, but it was {other}");
                    violations.push(ViolationKind::DivergentOrder, &[], description);
                }
                (None, Content::Text(digest)) => {
                    let entry_count = entry_counts.entry((stream, digest)).or_insert(0);
                    *entry_count += 1;
                    if *entry_count > write_count {
                        let description =
                            format_args!("{stream} has {entry} under another number too");
                        violations.push(ViolationKind::DuplicateWrite, &[], description);
                    }
                }
                _ => {}
            }
        }
    }

    /// Checks that each tombstone that no deletion names can be another unacknowledged edit.
    fn check_erased_edits(&mut self) {
        let mut streams = BTreeMap::<_, Vec<_>>::new();
        for entry in &self.unacknowledged_entries {
            streams.entry(entry.stream).or_default().push(entry);
        }
        for (stream, entries) in streams {
            let (edits, others): (Vec<_>, Vec<_>) = entries.iter().partition(|it| it.is_erasable);
            let get_sequence = |it: &&UnacknowledgedEntry| it.entry.sequence;
            let [edit_sequences, other_sequences] =
                [&edits, &others].map(|it: &Vec<&UnacknowledgedEntry>| {
                    BTreeSet::from_iter(it.iter().map(get_sequence))
                });
            for tombstone in edits.iter().filter(|it| it.entry.content == Content::Deleted) {
                let UnacknowledgedEntry { entry, write_count, .. } = tombstone;
                if other_sequences.contains(&entry.sequence) || edit_sequences.len() > *write_count
                {
                    let description =
                        format_args!("{stream} returned {entry}, but no client deleted it");
                    self.findings.violations.push(ViolationKind::LostWrite, &[], description);
                }
            }
        }
    }
}
