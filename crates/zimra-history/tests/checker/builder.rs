//! Builds histories whose operations follow one another in time, unless a test moves them.

use std::time::Duration;

use zimra_history::{
    AppendKind, Call, CheckOptions, Checker, Content, Digest, Entry, Findings, Fingerprint,
    Operation, PartialFindings, Partition, Partitioning, Record, Reply, Statistics, StreamKey,
    ViolationKind,
};
use zimra_protocol::{AccountKey, CellId, ConversationKey, Timestamp};

pub(crate) const ALICE: AccountKey = AccountKey { cell: CellId(1), index: 0 };
pub(crate) const BOB: AccountKey = AccountKey { cell: CellId(2), index: 0 };
pub(crate) const CONVERSATION: ConversationKey = ConversationKey::Direct(ALICE, BOB);
pub(crate) const MESSAGES: StreamKey = StreamKey::Conversation(CONVERSATION);

/// Texts are numbers, and a write's idempotency key is by default the same number.
pub(crate) fn create_digest(text: u32) -> Digest {
    Digest(text.to_le_bytes())
}

pub(crate) fn create_fingerprint(number: u32) -> Fingerprint {
    Fingerprint::new(&number.to_le_bytes())
}

pub(crate) fn create_entry(sequence: u64, text: u32) -> Entry {
    Entry { sequence, content: Content::Text(create_digest(text)) }
}

pub(crate) fn create_append(stream: StreamKey, key: u32, text: u32) -> Call {
    let (key, digest) = (create_fingerprint(key), create_digest(text));
    Call::Append { stream, key, digest, kind: AppendKind::Plain, attachment: None }
}

#[derive(Clone, Default)]
pub(crate) struct History {
    pub(crate) options: CheckOptions,
    pub(crate) operations: Vec<Operation>,
    pub(crate) other_records: Vec<Record>,
    pub(crate) now: Timestamp,
}

impl History {
    pub(crate) fn advance_ms(&mut self, duration_ms: u64) -> Timestamp {
        self.now = self.now + Duration::from_millis(duration_ms);
        self.now
    }

    /// Adds an operation that starts 10 ms after the previous one ended, and takes 10 ms.
    pub(crate) fn push(&mut self, account: AccountKey, call: Call, reply: Reply) -> &mut Operation {
        let (start, end) = (self.advance_ms(10), self.advance_ms(10));
        let (device, clock, first_retry_signal) = (0, 0, None);
        let operation =
            Operation { account, device, clock, start, end, first_retry_signal, call, reply };
        self.operations.push_mut(operation)
    }

    pub(crate) fn append_text(
        &mut self,
        account: AccountKey,
        stream: StreamKey,
        text: u32,
        sequence: u64,
    ) -> &mut Operation {
        let reply = Reply::Appended { entry: create_entry(sequence, text), receipt: None };
        self.push(account, create_append(stream, text, text), reply)
    }

    fn list_records(&self) -> impl Iterator<Item = Record> {
        // The checker must not depend on the order of records.
        let operations = self.operations.iter().rev().cloned().map(Record::Operation);
        operations.chain(self.other_records.clone())
    }

    pub(crate) fn run_checker(&self) -> Findings {
        let mut checker = Checker::new(self.options);
        self.list_records().for_each(|record| checker.add_record(record));
        checker.finish()
    }

    fn run_merged_checkers(&self) -> Findings {
        let mut merged = Checker::new(self.options);
        for record in self.list_records() {
            let mut checker = Checker::new(self.options);
            checker.add_record(record);
            merged.merge(checker);
        }
        merged.finish()
    }

    fn run_partitioned_checkers(&self, partitioning: Partitioning) -> Findings {
        let mut findings = PartialFindings::default();
        for index in 0..partitioning.0.get() {
            let partition = Partition { partitioning, index };
            let mut streams = Vec::new();
            let is_own = |it: &Record| it.get_account().is_some_and(|it| partition.contains(it));
            for record in self.list_records().filter(is_own) {
                record.visit_required_streams(|stream| streams.push(Some(stream)));
            }
            let mut checker = Checker::with_partition(self.options, partition);
            self.list_records()
                .filter(|it| {
                    partition.is_destination(it) || streams.contains(&it.get_written_stream())
                })
                .for_each(|record| checker.add_record(record));
            findings.merge(checker.finish_partition());
        }
        findings.finish(self.options)
    }

    /// Checks the history as a whole, merged from one checker per record, and with [`ALICE`] and
    /// [`BOB`] in different partitions.
    #[track_caller]
    pub(crate) fn assert_violations(&self, expected: &[ViolationKind]) {
        let partitioning = Partitioning(7.try_into().unwrap());
        assert_ne!(partitioning.select_index(ALICE), partitioning.select_index(BOB));
        let results = [
            self.run_checker(),
            self.run_merged_checkers(),
            self.run_partitioned_checkers(partitioning),
        ];
        for Findings { violations, .. } in &results {
            let kinds: Vec<_> = violations.counts.keys().copied().collect();
            assert_eq!(kinds, expected, "\n{violations}");
        }
        let [whole, merged, partitioned] =
            results.map(|findings| Statistics { read_import_count: 0, ..findings.statistics });
        assert_eq!([merged, partitioned], [whole; 2]);
    }
}
