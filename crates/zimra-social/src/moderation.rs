//! The reports of a cell's accounts, and the log of operators' acts on its accounts and content.
//!
//! Both are streams of the cell itself, so they move to the archive, and no account's deletion erases them.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use zimra_protocol::limits::{MAX_DAILY_REPORTS, REPORT_RETENTION};
use zimra_protocol::moderation::{Act, Report, Target};
use zimra_protocol::{
    AccountKey, ConversationKey, Error, ErrorCode, IdempotencyKey, MediaKey, PostKey, Timestamp,
    codec,
};

use crate::accounts::{BucketRate, TokenBucket, WriteFingerprint, close_account};
use crate::checkpoint::checkpoint_fields;
use crate::file_effects::publish_holds;
use crate::streams::{Body, Record, StreamKey};
use crate::{CellState, Effects, Table, define_requests};

const REPORT_RATE: BucketRate = BucketRate {
    interval_us: Duration::from_secs(24 * 3600).as_micros() as u64 / MAX_DAILY_REPORTS as u64,
    burst: MAX_DAILY_REPORTS,
};
/// The reports that one advance of the clock erases at most.
const MAX_EXPIRY_COUNT: usize = 1024;

/// A [`Target`] as a cell stores it. Ids change with a restore.
pub type TargetKey = Target<AccountKey, PostKey, ConversationKey, MediaKey>;
/// The payload of a record of [`StreamKey::Reports`].
pub type StoredReport = Report<AccountKey, TargetKey, MediaKey>;

/// It is empty in a cell without recent reports.
#[derive(Default)]
pub struct Reports {
    /// By sequence number, the expiry of each open report on the cell's clock.
    pub open: Table<u64, Timestamp>,
    /// By account index, the limits on reports that are not full.
    buckets: Table<u32, TokenBucket>,
}

checkpoint_fields!(Reports { open, buckets });

/// Appends a report.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FileReport {
    /// The reporter.
    pub index: u32,
    /// `None` if the handler did not find the target. A repeat succeeds regardless.
    pub report: Option<StoredReport>,
    /// Identifies a repeat.
    pub write: Option<WriteFingerprint>,
    /// The holder's time.
    pub now: Timestamp,
}

/// Erases the report with this sequence number, if it is open.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ResolveReport(pub u64);

/// Deletes the account with this index, without its password.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CloseAccount(pub u32);

/// Appends to [`StreamKey::Acts`], unless that has `key` in its tail.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LogAct {
    /// The payload of the record.
    pub act: Act<TargetKey>,
    /// The key of the operator's command.
    pub key: [u8; 16],
    /// The time of the request.
    pub now: Timestamp,
}

/// Precedes the change to [`crate::Rules::V0_7`] in the restored cluster with this generation, whose
/// exports have issued plain cursors until then. They stay valid until the next restore.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeepPlainCursors(pub u64);

define_requests! {
    Moderation: Command -> Outcome {
        LogAct -> (),
        FileReport -> (),
        ResolveReport -> (),
        CloseAccount -> (),
        KeepPlainCursors -> (),
    }
}

pub(crate) fn apply_command(
    state: &mut CellState,
    command: Command,
    effects: &mut Effects,
) -> Result<Outcome, Error> {
    match command {
        Command::FileReport(command) => file_report(state, command).map(Outcome::FileReport),
        Command::ResolveReport(ResolveReport(sequence)) => {
            if !state.streams.has_record(StreamKey::Reports(state.cell), sequence) {
                return Err(Error::new(ErrorCode::NotFound, "the report does not exist"));
            }
            erase_report(state, sequence);
            Ok(Outcome::ResolveReport(()))
        }
        Command::CloseAccount(CloseAccount(index)) => {
            if crate::messaging::is_lost(state, index) {
                crate::messaging::erase_lost_account(state, index, effects)?;
            } else if !state.accounts.get(index).is_some_and(|it| it.is_deleted()) {
                close_account(state, index, None, effects)?;
                effects
                    .push(crate::Effect::Accounts(crate::accounts::Effect::AccessChanged(index)));
            }
            Ok(Outcome::CloseAccount(()))
        }
        Command::LogAct(command) => {
            log_act(state, &command);
            Ok(Outcome::LogAct(()))
        }
        Command::KeepPlainCursors(KeepPlainCursors(generation)) => {
            state.plain_cursor_generation = Some(generation);
            Ok(Outcome::KeepPlainCursors(()))
        }
    }
}

fn log_act(state: &mut CellState, LogAct { act, key, now }: &LogAct) {
    let stream = StreamKey::Acts(state.cell);
    let record = Record {
        sender: stream.get_owner(),
        idempotency_key: Some(IdempotencyKey::TimeOrdered(*key)),
        created_at: *now,
        body: Body::Payload(codec::encode(act)),
    };
    if state.streams.find_tail_key(stream, &record).is_none() {
        state.streams.push_record(stream, &record);
    }
}

fn file_report(
    state: &mut CellState,
    FileReport { index, report, write, now }: FileReport,
) -> Result<(), Error> {
    if state.accounts.is_repeated_write(index, write)? {
        return Ok(());
    }
    let detail = "the account, post or message does not exist, or is deleted";
    let report = report.ok_or_else(|| Error::new(ErrorCode::NotFound, detail))?;
    let time = state.clock.get_time();
    state.reports.buckets.get_or_default(index).take_token(REPORT_RATE, time.0)?;
    state.accounts.record_write(index, write, now, state.clock);
    let body = Body::Payload(codec::encode(&report));
    let record = Record { sender: report.reporter, idempotency_key: None, created_at: now, body };
    let sequence = state.streams.push_record(StreamKey::Reports(state.cell), &record);
    state.reports.open.insert(sequence, time + REPORT_RETENTION);
    if !report.files.is_empty() {
        state.reported_files.insert(sequence, report.files.clone());
        publish_holds(state, sequence, &report.files);
    }
    Ok(())
}

fn erase_report(state: &mut CellState, sequence: u64) {
    if state.reports.open.remove(&sequence).is_some() {
        let files = state.reported_files.remove(&sequence);
        publish_holds(state, sequence, &files.unwrap_or_default());
        state.streams.delete_record(StreamKey::Reports(state.cell), sequence);
    }
}

/// Follows each advance of the cell's clock.
pub(crate) fn expire_reports(state: &mut CellState) {
    let (time, Reports { open, buckets }) = (state.clock.get_time(), &mut state.reports);
    let full = buckets.iter().filter(|(_, bucket)| bucket.is_full(time.0)).map(|(&index, _)| index);
    Vec::from_iter(full).iter().for_each(|index| _ = buckets.remove(index));
    let expired = open.iter().take(MAX_EXPIRY_COUNT).take_while(|&(_, &expiry)| expiry <= time);
    for sequence in Vec::from_iter(expired.map(|(&sequence, _)| sequence)) {
        erase_report(state, sequence);
    }
}
