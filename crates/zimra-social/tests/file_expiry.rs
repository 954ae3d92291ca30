//! No record of a file is erased before that file's expiry, however the retention changes.

use std::collections::BTreeMap;

use zimra_protocol::api::{FileDescriptor, MediaPurpose};
use zimra_protocol::import::{ImportBatch, ImportedAccount};
use zimra_protocol::moderation::ReportId;
use zimra_protocol::{AccountKey, CellId, MediaName, Timestamp};
use zimra_social::media::{CompleteUpload, CreateUpload, ExpireMedia, MediaRecord, SetHold};
use zimra_social::streams::{Append, Record, StreamKey};
use zimra_social::{CellState, Command, Outcome, Rules, SetRules};

const OWNER: AccountKey = AccountKey { cell: CellId(1), index: 0 };
const STREAM: StreamKey = StreamKey::Media(OWNER, MediaPurpose::Message);
const EXPIRIES_S: [u64; 3] = [10, 20, 30];

struct Cell {
    state: CellState,
    /// By sequence number of its declaration, the expiry of each file.
    expiries_s: BTreeMap<u32, u64>,
    /// By sequence number of its completion, the declaration of each file.
    completions: BTreeMap<u64, u32>,
}

fn build_name(sequence: u32) -> MediaName {
    MediaName { owner: OWNER.index, purpose: MediaPurpose::Message, sequence }
}

impl Cell {
    fn new(rules: Rules) -> Self {
        let state = CellState::from_cell(OWNER.cell);
        let mut cell = Self { state, expiries_s: BTreeMap::new(), completions: BTreeMap::new() };
        cell.execute_command(SetRules(rules));
        let accounts = vec![ImportedAccount { handle: "alice".into(), ..Default::default() }];
        cell.execute_command(ImportBatch { accounts, ..ImportBatch::default() });
        cell
    }

    fn execute_command(&mut self, command: impl Into<Command>) {
        let outcome = self.state.execute_command(command.into()).outcome;
        assert!(!matches!(outcome, Outcome::Refused(_)), "{outcome:?}");
    }

    fn start_upload(&mut self, expiry_s: u64) -> u32 {
        let file = FileDescriptor::new("image/png".parse().unwrap(), b"content");
        let (now, body) = (Timestamp(0), MediaRecord::Declaration(file).to_body());
        let record = Record { sender: OWNER, idempotency_key: None, created_at: now, body };
        self.execute_command(CreateUpload {
            append: Append { stream: STREAM, record, checked_sequence: 0 },
            now,
            quota_bytes: u64::MAX,
            upload_expiry: Timestamp(u64::MAX),
            file_expiry: Some(Timestamp(expiry_s * 1_000_000)),
        });
        let sequence = self.state.streams.get_last_sequence(STREAM) as u32;
        self.expiries_s.insert(sequence, expiry_s);
        sequence
    }

    fn complete_upload(&mut self, sequence: u32) {
        let (name, now) = (build_name(sequence), Timestamp(0));
        let command =
            CompleteUpload { name, membership_number: 0, is_under_replicated: false, now };
        self.execute_command(command);
        self.completions.insert(self.state.streams.get_last_sequence(STREAM), sequence);
    }

    /// Checks each file a second after each expiry. It may be late only if `allows_delay`.
    fn check_expiries(mut self, allows_delay: bool) {
        for time_s in EXPIRIES_S.map(|expiry_s| expiry_s + 1) {
            self.execute_command(ExpireMedia(Timestamp(time_s * 1_000_000)));
            for (&completion, &sequence) in &self.completions {
                let context = format!("file {sequence} of {:?} at {time_s} s", self.expiries_s);
                let is_deleted = self.state.is_media_deleted(build_name(sequence));
                if self.expiries_s[&sequence] > time_s {
                    let record = self.state.streams.get_tail_record(STREAM, completion).unwrap();
                    assert!(!is_deleted && record.get_payload().is_some(), "{context} is erased");
                } else if !allows_delay || time_s > EXPIRIES_S[2] {
                    assert!(is_deleted, "{context} remains");
                }
            }
        }
    }
}

/// Lists every sequence of five expiries.
fn list_expiry_orders() -> impl Iterator<Item = [u64; 5]> {
    (0..3_usize.pow(5)).map(|it| [1, 3, 9, 27, 81].map(|unit| EXPIRIES_S[it / unit % 3]))
}

#[test]
fn each_file_expires_at_its_own_time_in_every_order_of_expiries_and_completions() {
    for (expiries_s, open_count) in list_expiry_orders().flat_map(|it| (0..3).map(move |n| (it, n)))
    {
        let (mut cell, mut open) = (Cell::new(Rules::V0_7), Vec::new());
        for expiry_s in expiries_s {
            open.push(cell.start_upload(expiry_s));
            if open.len() > open_count {
                cell.complete_upload(open.remove(0));
            }
        }
        open.into_iter().for_each(|sequence| cell.complete_upload(sequence));
        cell.check_expiries(false);
    }
}

#[test]
fn upgrade_keeps_each_file_of_overlapping_ranges_until_its_expiry() {
    for expiries_s in list_expiry_orders() {
        let mut cell = Cell::new(Rules::V0_6);
        for (index, expiry_s) in expiries_s.into_iter().enumerate() {
            if index == 4 {
                cell.execute_command(SetRules(Rules::V0_7));
            }
            let sequence = cell.start_upload(expiry_s);
            cell.complete_upload(sequence);
        }
        cell.check_expiries(true);
    }
}

#[test]
fn held_file_keeps_a_completion_after_its_expiry() {
    for rules in [Rules::V0_6, Rules::V0_7] {
        let mut cell = Cell::new(rules);
        let sequences = [10, 10].map(|expiry_s| {
            let sequence = cell.start_upload(expiry_s);
            cell.complete_upload(sequence);
            sequence
        });
        let (names, expiry) = (vec![build_name(sequences[0])], Some(Timestamp(u64::MAX)));
        // The migration would end the hold of a report that its own cell lacks.
        let reports = vec![ReportId { cell: CellId(2), sequence: 1 }];
        cell.execute_command(SetHold { names: names.clone(), reports, expiry });
        cell.execute_command(ExpireMedia(Timestamp(11_000_000)));
        cell.execute_command(SetRules(Rules::V0_7));
        assert_eq!(Vec::from_iter(cell.state.list_unarchived_files(0).map(|it| it.0)), names);
    }
}
