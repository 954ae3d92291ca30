//! [`Files`]: a file has the content that its upload declared, from its acknowledgement to its deletion.
//!
//! Only a complete file has an id, so every read follows the acknowledgement. The partition of a file's
//! owner gets all reads of it, and checks them.

use rustc_hash::FxHashMap;
use zimra_protocol::{ErrorCode, Timestamp};

use super::Timing;
use crate::{
    Call, Content, Fingerprint, Operation, Partition, Reply, StreamKey, ViolationKind, Violations,
};

/// The operations that concern files.
#[derive(Default)]
pub(crate) struct Files {
    declarations: FxHashMap<Fingerprint, Operation>,
    /// The file of each message or post that has one.
    attachments: FxHashMap<(StreamKey, u64), Fingerprint>,
    /// Those of files, messages and posts that were not refused.
    deletions: Vec<Operation>,
    reads: Vec<Operation>,
    /// The latest start of a read that showed each message or post as live.
    live_times: FxHashMap<(StreamKey, u64), Timestamp>,
}

impl Files {
    pub(crate) fn add_operation(&mut self, operation: &Operation) {
        match (operation.call, &operation.reply) {
            (Call::DeclareFile { .. }, &Reply::File(file)) => {
                self.declarations.insert(file, operation.clone());
            }
            (
                Call::Append { stream, attachment: Some(file), .. },
                Reply::Appended { entry, .. },
            ) => {
                self.attachments.insert((stream, entry.sequence), file);
            }
            (Call::Delete { .. } | Call::DeleteFile(_), reply) if !reply.is_refusal() => {
                self.deletions.push(operation.clone());
            }
            (Call::ReadFile { .. }, _) => self.reads.push(operation.clone()),
            (Call::ListMessages { conversation, .. }, Reply::Messages { entries, .. }) => {
                let stream = StreamKey::Conversation(conversation);
                for entry in entries.iter().filter(|it| matches!(it.content, Content::Text(_))) {
                    self.record_live_read((stream, entry.sequence), operation.start);
                }
            }
            (Call::GetPost(_) | Call::ListPosts { .. }, Reply::Posts { posts, .. }) => {
                for (post, _) in posts {
                    let record = (StreamKey::Posts(post.author), post.sequence.into());
                    self.record_live_read(record, operation.start);
                }
            }
            _ => {}
        }
    }

    fn record_live_read(&mut self, record: (StreamKey, u64), start: Timestamp) {
        let time = self.live_times.entry(record).or_insert(start);
        *time = start.max(*time);
    }

    /// Returns a time before which `deletion` has had no effect. A record goes before its files.
    fn find_earliest_effect(&self, deletion: &Operation) -> Timestamp {
        let Call::Delete { stream, sequence } = deletion.call else { return deletion.start };
        self.live_times
            .get(&(stream, sequence))
            .map_or(deletion.start, |&it| it.max(deletion.start))
    }

    pub(crate) fn merge(&mut self, other: Self) {
        self.declarations.extend(other.declarations);
        self.attachments.extend(other.attachments);
        self.deletions.extend(other.deletions);
        self.reads.extend(other.reads);
        other.live_times.into_iter().for_each(|(record, time)| self.record_live_read(record, time));
    }

    pub(crate) fn check_reads(
        &self,
        partition: Partition,
        timing: Timing,
        violations: &mut Violations,
    ) {
        let mut deletions = FxHashMap::<_, Vec<_>>::default();
        for deletion in &self.deletions {
            let file = match deletion.call {
                Call::Delete { stream, sequence } => self.attachments.get(&(stream, sequence)),
                Call::DeleteFile(ref file) => Some(file),
                _ => None,
            };
            let deletion = (deletion, self.find_earliest_effect(deletion));
            file.into_iter().for_each(|file| deletions.entry(file).or_default().push(deletion));
        }
        for read in &self.reads {
            let Call::ReadFile { owner, file } = read.call else { continue };
            if partition.contains(owner) {
                let deletions = deletions.get(&file).map_or(&[][..], Vec::as_slice);
                check_read(read, self.declarations.get(&file), deletions, timing, violations);
            }
        }
    }
}

fn check_read(
    read: &Operation,
    declaration: Option<&Operation>,
    deletions: &[(&Operation, Timestamp)],
    timing: Timing,
    violations: &mut Violations,
) {
    let deletions = deletions.iter().copied();
    match read.reply {
        Reply::Failed(ErrorCode::NotFound)
            if deletions
                .clone()
                .all(|(_, earliest_effect)| timing.is_before(read.end, earliest_effect)) =>
        {
            let description = format_args!("a file is gone, although nobody has deleted it");
            violations.push(ViolationKind::LostWrite, &[read], description);
        }
        Reply::FileContent(actual) => {
            if let Some(declaration @ Operation { call: Call::DeclareFile { content }, .. }) =
                declaration
                && actual.is_some_and(|actual| actual != *content)
            {
                let description = format_args!("a file has other bytes than its upload declared");
                violations.push(ViolationKind::WrongText, &[declaration, read], description);
            }
            let is_earlier =
                |it: &&Operation| it.reply == Reply::Done && timing.is_before(it.end, read.start);
            if let Some(deletion) = deletions.map(|it| it.0).find(is_earlier) {
                let description = format_args!("a file was read after its deletion");
                violations.push(ViolationKind::BackwardRead, &[deletion, read], description);
            }
        }
        _ => {}
    }
}
