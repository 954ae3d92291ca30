//! [`Files`]: a file has the content that its upload declared, from its acknowledgement to its deletion.
//!
//! Only a complete file has an id, so every read follows the acknowledgement. The partition of a file's
//! owner gets all reads of it, and checks them.

use rustc_hash::FxHashMap;
use zimra_protocol::ErrorCode;

use super::Timing;
use crate::{Call, Fingerprint, Operation, Partition, Reply, StreamKey, ViolationKind, Violations};

/// The operations that concern files.
#[derive(Default)]
pub(crate) struct Files {
    declarations: FxHashMap<Fingerprint, Operation>,
    /// The file of each message or post that has one.
    attachments: FxHashMap<(StreamKey, u64), Fingerprint>,
    /// Those of files, messages and posts that were not refused.
    deletions: Vec<Operation>,
    reads: Vec<Operation>,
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
            _ => {}
        }
    }

    pub(crate) fn merge(&mut self, other: Self) {
        self.declarations.extend(other.declarations);
        self.attachments.extend(other.attachments);
        self.deletions.extend(other.deletions);
        self.reads.extend(other.reads);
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
    deletions: &[&Operation],
    timing: Timing,
    violations: &mut Violations,
) {
    let mut deletions = deletions.iter().copied();
    match read.reply {
        Reply::Failed(ErrorCode::NotFound)
            if deletions.clone().all(|deletion| timing.is_before(read.end, deletion.start)) =>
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
            if let Some(deletion) = deletions.find(is_earlier) {
                let description = format_args!("a file was read after its deletion");
                violations.push(ViolationKind::BackwardRead, &[deletion, read], description);
            }
        }
        _ => {}
    }
}
