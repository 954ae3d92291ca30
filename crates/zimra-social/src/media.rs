//! Files, as the cell of their owner knows them. Their bytes are on the holders of its archive partition.
//!
//! An upload appends a record that declares its file, and the file exists for as long as that record is
//! no tombstone. Its completion appends a second record, and a holder accepts the batch with that one
//! only once it has the file. So the archive's versions, healing and erasures cover files too, and the
//! cell keeps nothing for a single complete file.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use zimra_protocol::api::{FileDescriptor, MediaPurpose};
use zimra_protocol::moderation::ReportId;
use zimra_protocol::{
    AccountKey, CellId, Error, ErrorCode, IdempotencyKey, MediaKey, MediaName, Timestamp, codec,
};

use crate::accounts::WriteFingerprint;
use crate::checkpoint::checkpoint_fields;
use crate::media_expiries::{self, ExpiryKey, ExpiryRanges};
use crate::streams::{Append, AppendOutcome, Body, Record, StreamId, StreamKey};
use crate::{CellClock, CellState, Rules, Table, define_requests};

/// An account's quota is for each such period of its cell's clock.
const QUOTA_PERIOD: Duration = Duration::from_secs(86_400);
/// The least that a file takes of the quota, which therefore bounds the number of files too.
const MIN_CHARGED_BYTES: u32 = 16 * 1024;
/// The records that one [`ExpireMedia`] erases.
const STEP_RECORD_COUNT: usize = 256;

/// The payload of a record in a [`StreamKey::Media`] stream.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum MediaRecord {
    /// An upload has started.
    Declaration(FileDescriptor),
    /// The upload with this sequence number is complete.
    Completion(u32),
}

impl MediaRecord {
    /// Returns the content of `record`, or `None` if it is a tombstone.
    pub fn from_record(record: &Record<impl AsRef<[u8]>>) -> Option<Self> {
        codec::decode(record.get_payload()?).ok()
    }

    /// Returns the file that `record` declares, unless it is deleted.
    pub fn find_descriptor(record: &Record<impl AsRef<[u8]>>) -> Option<FileDescriptor> {
        match Self::from_record(record)? {
            Self::Declaration(file) => Some(file),
            Self::Completion(_) => None,
        }
    }

    /// Returns the body of a record with this content.
    pub fn to_body(self) -> Body {
        Body::Payload(codec::encode(&self))
    }
}

/// A fact about a file that outlasts its declaration. It is the key of a record of a
/// [`StreamKey::FileMarkers`] stream, so the discriminants never change.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FileMarker {
    /// A send has named the file.
    Attachment = 0,
    /// The upload was deleted before its completion.
    Abandonment = 1,
}

impl FileMarker {
    /// Returns a record without a payload that has the key of this marker for the file `name` of `owner`.
    pub fn build_record(self, owner: AccountKey, name: MediaName) -> Record {
        // The time field proves that no archived record has the attachment of a newer file.
        let time = if self == Self::Attachment { name.sequence } else { 0 };
        let suffix = (self as u64) << 40 | (name.purpose as u64) << 32 | u64::from(name.sequence);
        let key = (u128::from(time) << 80 | u128::from(suffix)).to_be_bytes();
        Record {
            sender: owner,
            idempotency_key: Some(IdempotencyKey::TimeOrdered(key)),
            created_at: CellClock::UNUSED_WALL_TIME,
            body: Body::Payload(Default::default()),
        }
    }
}

/// What one cell stores of files besides their records. Times are those of its clock.
#[derive(Default)]
pub struct MediaState {
    /// The incomplete uploads, each with its expiry.
    uploads: Table<MediaName, (FileDescriptor, Timestamp)>,
    pub(crate) expiries: ExpiryRanges,
    /// The number of the [`QUOTA_PERIOD`] that `charged_bytes` is for.
    quota_period: u64,
    charged_bytes: Table<u32, u64>,
    avatars: Table<u32, MediaKey>,
}

checkpoint_fields!(MediaState { uploads, expiries, quota_period, charged_bytes, avatars });

/// The files that open reports name. Their deletion hides them from users, and their erasure waits.
#[derive(Default)]
pub struct Holds {
    /// The expiry of each report's hold.
    pub(crate) expiries: Table<(MediaName, ReportId), Timestamp>,
    deleted_files: Table<MediaName, ()>,
}

checkpoint_fields!(Holds { expiries, deleted_files });

impl Holds {
    /// Returns whether the file `name` is deleted, and remains only as the evidence of a report.
    pub fn is_evidence_only(&self, name: MediaName) -> bool {
        self.deleted_files.contains_key(&name)
    }

    fn is_held(&self, name: MediaName) -> bool {
        let first = (name, ReportId { cell: CellId(0), sequence: 0 });
        self.expiries.range(first..).next().is_some_and(|(key, _)| key.0 == name)
    }

    fn list_expired(&self, now: Timestamp) -> impl Iterator<Item = (MediaName, ReportId)> {
        self.expiries.iter().filter(move |&(_, &expiry)| expiry <= now).map(|(key, _)| *key)
    }
}

/// Starts an upload, unless that exceeds the quota of its sender.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CreateUpload {
    /// A [`MediaRecord::Declaration`].
    pub append: Append,
    /// The time on the cell's clock.
    pub now: Timestamp,
    /// The quota of an account.
    pub quota_bytes: u64,
    /// When the upload is deleted if it is incomplete.
    pub upload_expiry: Timestamp,
    /// When the file is deleted. Consecutive files share an entry if their expiries are equal.
    pub file_expiry: Option<Timestamp>,
}

/// Records that two holders have a file. It is refused if the membership has changed since.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CompleteUpload {
    /// The file.
    pub name: MediaName,
    /// The number of the membership whose holders have the file.
    pub membership_number: u64,
    /// Whether a member has not confirmed the file.
    pub is_under_replicated: bool,
    /// The holder's time.
    pub now: Timestamp,
}

/// Deletes files of the cell's accounts.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeleteMedia(pub Vec<MediaName>);

/// Replaces or removes an avatar, and deletes the previous one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SetAvatar {
    /// The account.
    pub index: u32,
    /// The new avatar.
    pub avatar: Option<MediaKey>,
    /// Whether the handler has found `avatar` to be deleted. A repeat succeeds regardless.
    pub is_deleted: bool,
    /// Identifies a repeat.
    pub write: Option<WriteFingerprint>,
}

/// Takes one step in erasing what has expired at this time on the cell's clock.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExpireMedia(pub Timestamp);

/// Starts or ends the holds of reports on files of the cell's accounts.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SetHold {
    /// The files.
    pub names: Vec<MediaName>,
    /// The reports.
    pub reports: Vec<ReportId>,
    /// The end of the hold on the cell's clock. `None` ends it now.
    pub expiry: Option<Timestamp>,
}

/// Deletes those of these files whose upload is incomplete.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AbortUploads(pub Vec<MediaName>);

/// Appends a new completion of each of these files that is complete, so that repairs copy it again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RepeatCompletions(pub Vec<MediaName>);

/// Discards all parts of an upload that has done so this often before.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DiscardParts(pub MediaName, pub u32);

define_requests! {
    Media: Command -> Outcome {
        CreateUpload -> AppendOutcome,
        CompleteUpload -> (),
        DeleteMedia -> (),
        SetAvatar -> (),
        ExpireMedia -> (),
        SetHold -> (),
        AbortUploads -> (),
        RepeatCompletions -> (),
        DiscardParts -> (),
    }
}

/// Returns the error for a file that is deleted, has expired or is hidden.
pub fn create_not_found_error() -> Error {
    Error::new(ErrorCode::NotFound, "the file does not exist")
}

/// Returns the error for an upload whose key belongs to one with another purpose.
pub fn create_purpose_error() -> Error {
    Error::from(ErrorCode::IdempotencyConflict).with_field("Idempotency-Key")
}

fn compute_quota_period(time: Timestamp) -> u64 {
    time.0 / QUOTA_PERIOD.as_micros() as u64
}

impl MediaState {
    /// Returns the file of an incomplete upload.
    pub fn find_upload(&self, name: MediaName) -> Option<FileDescriptor> {
        Some(self.uploads.get(&name)?.0)
    }

    /// Lists the incomplete uploads of the archive partition `number`.
    pub fn list_uploads(&self, number: u32) -> impl Iterator<Item = MediaName> {
        let names = self.uploads.iter().map(|(name, _)| *name);
        names.filter(move |&name| StreamId::from_media_name(name).get_partition() == number)
    }

    /// Returns the avatar of the account `index`.
    pub fn find_avatar(&self, index: u32) -> Option<MediaKey> {
        self.avatars.get(&index).copied()
    }

    fn has_expired_entries(&self, now: Timestamp) -> bool {
        self.find_due_expiry(now).is_some()
            || self.list_expired_uploads(now).next().is_some()
            || (!self.charged_bytes.is_empty() && self.quota_period < compute_quota_period(now))
    }

    fn find_due_expiry(&self, now: Timestamp) -> Option<(ExpiryKey, (u32, u32))> {
        self.expiries.iter().next().map(|(key, range)| (*key, *range)).filter(|it| it.0.0 <= now)
    }

    fn list_expired_uploads(&self, now: Timestamp) -> impl Iterator<Item = MediaName> {
        self.uploads.iter().filter(move |(_, upload)| upload.1 <= now).map(|(name, _)| *name)
    }

    fn advance_quota_period(&mut self, now: Timestamp) {
        if self.quota_period < compute_quota_period(now) {
            (self.quota_period, self.charged_bytes) = (compute_quota_period(now), Table::default());
        }
    }
}

impl CellState {
    /// Returns whether an [`ExpireMedia`] with `now` would change anything.
    pub fn has_expired_media(&self, now: Timestamp) -> bool {
        self.media.has_expired_entries(now) || self.media_holds.list_expired(now).next().is_some()
    }

    /// Returns how often the incomplete upload of `name` has discarded its parts.
    pub fn count_discards(&self, name: MediaName) -> u32 {
        self.discard_counts.get(&name).copied().unwrap_or(0)
    }

    /// Returns the stream of the file `name`.
    pub fn get_media_stream(&self, name: MediaName) -> StreamKey {
        StreamKey::Media(AccountKey { cell: self.cell, index: name.owner }, name.purpose)
    }

    /// Lists the undeleted files whose completion is in the tail of the archive partition `number`, each
    /// with its declaration unless that is archived.
    pub fn list_unarchived_files(
        &self,
        number: u32,
    ) -> impl Iterator<Item = (MediaName, Option<FileDescriptor>)> {
        let names = self.streams.list_media_records(number).filter_map(|(stream, record)| {
            match MediaRecord::from_record(&record)? {
                MediaRecord::Completion(sequence) => stream.to_media_name(sequence.into()),
                MediaRecord::Declaration(_) => None,
            }
        });
        names.filter(|&name| !self.is_media_deleted(name)).map(|name| {
            let (stream, sequence) = (self.get_media_stream(name), name.sequence.into());
            let record = self.streams.get_tail_record(stream, sequence);
            (name, record.as_ref().and_then(MediaRecord::find_descriptor))
        })
    }

    /// Like [`Self::is_media_deleted`], but also if a report still keeps the deleted file.
    pub(crate) fn is_media_unreadable(&self, name: MediaName) -> bool {
        self.is_media_deleted(name) || self.media_holds.is_evidence_only(name)
    }

    /// Returns whether the file `name` is deleted or lost, as far as the cell knows without the archive.
    pub fn is_media_deleted(&self, name: MediaName) -> bool {
        let (stream, sequence) = (self.get_media_stream(name), name.sequence.into());
        let record = self.streams.get_tail_record(stream, sequence);
        !self.streams.has_record(stream, sequence)
            || self.streams.is_erasure_pending((stream.to_id(), sequence))
            || record.is_some_and(|record| MediaRecord::find_descriptor(&record).is_none())
    }
}

pub(crate) fn apply_command(state: &mut CellState, command: Command) -> Result<Outcome, Error> {
    match command {
        Command::CreateUpload(command) => create_upload(state, command).map(Outcome::CreateUpload),
        Command::CompleteUpload(command) => {
            complete_upload(state, &command).map(Outcome::CompleteUpload)
        }
        Command::DeleteMedia(DeleteMedia(names)) => {
            names.into_iter().for_each(|name| delete_file(state, name));
            Ok(Outcome::DeleteMedia(()))
        }
        Command::SetAvatar(command) => set_avatar(state, &command).map(Outcome::SetAvatar),
        Command::ExpireMedia(ExpireMedia(now)) => {
            expire_media(state, now);
            Ok(Outcome::ExpireMedia(()))
        }
        Command::SetHold(SetHold { names, reports, expiry }) => {
            for key in names.iter().flat_map(|&name| reports.iter().map(move |&it| (name, it))) {
                match expiry {
                    Some(it) => _ = state.media_holds.expiries.insert(key, it),
                    None => release_hold(state, key),
                }
            }
            Ok(Outcome::SetHold(()))
        }
        Command::DiscardParts(DiscardParts(name, count)) => {
            if state.media.find_upload(name).is_some() && state.count_discards(name) == count {
                state.discard_counts.insert(name, count + 1);
            }
            Ok(Outcome::DiscardParts(()))
        }
        Command::AbortUploads(AbortUploads(mut names)) => {
            names.retain(|&name| state.media.find_upload(name).is_some());
            names.into_iter().for_each(|name| delete_file(state, name));
            Ok(Outcome::AbortUploads(()))
        }
        Command::RepeatCompletions(RepeatCompletions(names)) => {
            names.into_iter().for_each(|name| repeat_completion(state, name));
            Ok(Outcome::RepeatCompletions(()))
        }
    }
}

fn create_upload(state: &mut CellState, command: CreateUpload) -> Result<AppendOutcome, Error> {
    let CreateUpload { append, now, quota_bytes, upload_expiry, file_expiry } = command;
    let (StreamKey::Media(AccountKey { index: owner, .. }, purpose), Some(file)) =
        (append.stream, MediaRecord::find_descriptor(&append.record))
    else {
        return Err(Error::new(ErrorCode::Internal, "the record declares no file"));
    };
    state.accounts.require_account(owner)?;
    let has_key = |purpose| {
        let stream = StreamKey::Media(append.stream.get_owner(), purpose);
        state.streams.find_tail_key(stream, &append.record).is_some()
    };
    if state.clock.get_rules() >= Rules::V0_7
        && !state.streams.may_be_repeat(&append)
        && MediaPurpose::ALL.into_iter().any(has_key)
    {
        return Err(create_purpose_error());
    }
    state.media.advance_quota_period(now);
    let used_bytes = state.media.charged_bytes.get(&owner).copied().unwrap_or(0);
    let total_bytes = used_bytes + u64::from(file.byte_count.max(MIN_CHARGED_BYTES));
    // This refusal is a retry signal, so it is not stored.
    if total_bytes > quota_bytes && !state.streams.may_be_repeat(&append) {
        let end = Timestamp((state.media.quota_period + 1) * QUOTA_PERIOD.as_micros() as u64);
        let detail = format!(
            "an account uploads at most {quota_bytes} bytes a day, and this one has used {used_bytes}"
        );
        return Err(Error::new(ErrorCode::RateLimited, detail)
            .with_field("byte_count")
            .with_retry_after(end - now));
    }
    let outcome = state.streams.append_record(append, Ok(()), state.clock)?;
    if let AppendOutcome::Appended(sequence) = outcome {
        let name = MediaName { owner, purpose, sequence: sequence as u32 };
        state.media.charged_bytes.insert(owner, total_bytes);
        state.media.uploads.insert(name, (file, upload_expiry));
        if let Some(expiry) = file_expiry {
            media_expiries::add_declaration(state, name, expiry);
        }
    }
    Ok(outcome)
}

fn complete_upload(state: &mut CellState, command: &CompleteUpload) -> Result<(), Error> {
    let CompleteUpload { name, membership_number, is_under_replicated, now } = *command;
    if state.is_media_deleted(name) {
        return Err(create_not_found_error());
    }
    if state.media.find_upload(name).is_none() {
        return Ok(());
    }
    let stream = state.get_media_stream(name);
    let partition = stream.to_id().get_partition();
    if state.streams.get_membership_number(partition) != membership_number {
        return Err(Error::new(ErrorCode::Unavailable, "a holder of the file has been replaced"));
    }
    state.media.uploads.remove(&name);
    state.discard_counts.remove(&name);
    let sequence = append_completion(state, name, now);
    if is_under_replicated && state.clock.get_rules() >= Rules::V0_7 {
        state.streams.under_replicated_completions.insert(stream.to_id(), sequence);
    }
    state.streams.partitions.get_or_default(partition).is_under_replicated |= is_under_replicated;
    Ok(())
}

fn append_completion(state: &mut CellState, name: MediaName, now: Timestamp) -> u64 {
    media_expiries::add_completion(state, name);
    let (stream, body) =
        (state.get_media_stream(name), MediaRecord::Completion(name.sequence).to_body());
    let record =
        Record { sender: stream.get_owner(), idempotency_key: None, created_at: now, body };
    state.streams.push_record(stream, &record)
}

/// Appends a new completion of the file `name`, whose first one is erased or lost. A repair copies only
/// files with a completion.
fn repeat_completion(state: &mut CellState, name: MediaName) {
    if !state.is_media_deleted(name) && state.media.find_upload(name).is_none() {
        append_completion(state, name, state.clock.get_time());
    }
}

/// Converts the expiries of files to [`Rules::V0_7`].
pub(crate) fn migrate_expiries(state: &mut CellState) {
    media_expiries::separate_ranges(state);
    for name in Vec::from_iter(state.media_holds.deleted_files.iter().map(|(name, ())| *name)) {
        repeat_completion(state, name);
    }
}

pub(crate) fn delete_file(state: &mut CellState, name: MediaName) {
    if state.media.uploads.remove(&name).is_some() && state.clock.get_rules() >= Rules::V0_7 {
        let owner = AccountKey { cell: state.cell, index: name.owner };
        let marker = FileMarker::Abandonment.build_record(owner, name);
        state.streams.push_record(StreamKey::FileMarkers(owner), &marker);
    }
    state.discard_counts.remove(&name);
    crate::file_effects::remove_references(state, name);
    if state.media.find_avatar(name.owner).is_some_and(|avatar| avatar.get_name() == name) {
        state.media.avatars.remove(&name.owner);
    }
    if state.media_holds.is_held(name) {
        state.media_holds.deleted_files.insert(name, ());
        return;
    }
    // No holder could erase a record that a forced recovery has lost.
    let (stream, sequence) = (state.get_media_stream(name), name.sequence.into());
    if state.streams.has_record(stream, sequence) {
        state.streams.delete_record(stream, sequence);
    }
}

pub(crate) fn release_hold(state: &mut CellState, key @ (name, _): (MediaName, ReportId)) {
    state.media_holds.expiries.remove(&key);
    if state.media_holds.deleted_files.remove(&name).is_some() {
        delete_file(state, name);
    }
}

fn set_avatar(state: &mut CellState, command: &SetAvatar) -> Result<(), Error> {
    let SetAvatar { index, avatar, is_deleted, write } = *command;
    if state.accounts.is_repeated_write(index, write)? {
        return Ok(());
    }
    if is_deleted || avatar.is_some_and(|avatar| state.is_media_unreadable(avatar.get_name())) {
        return Err(create_not_found_error().with_field("media_id"));
    }
    if let Some(previous) = state.media.find_avatar(index).filter(|&it| Some(it) != avatar) {
        delete_file(state, previous.get_name());
    }
    if let Some(avatar) = avatar {
        state.media.avatars.insert(index, avatar);
    }
    state.accounts.record_write(index, write, CellClock::UNUSED_WALL_TIME, state.clock);
    Ok(())
}

fn expire_media(state: &mut CellState, now: Timestamp) {
    state.media.advance_quota_period(now);
    for key in Vec::from_iter(state.media_holds.list_expired(now).take(STEP_RECORD_COUNT)) {
        release_hold(state, key);
    }
    let mut names = Vec::from_iter(state.media.list_expired_uploads(now).take(STEP_RECORD_COUNT));
    while names.len() < STEP_RECORD_COUNT
        && let Some((key @ (_, owner, purpose), (first, last))) = state.media.find_due_expiry(now)
    {
        let name = MediaName { owner, purpose, sequence: first };
        names.push(name);
        if state.clock.get_rules() >= Rules::V0_7 && state.media_holds.is_held(name) {
            repeat_completion(state, name);
        }
        let stream = state.get_media_stream(name);
        let gap = state.streams.gaps.list_sequences(stream).find(|it| it.contains(&first.into()));
        let next = gap.map_or(first + 1, |gap| gap.end as u32);
        if next <= last {
            state.media.expiries.insert(key, (next, last));
        } else {
            media_expiries::remove_range(state, key);
        }
    }
    names.into_iter().for_each(|name| delete_file(state, name));
}

/// Makes all files of the deleted account `owner` expire at once.
pub(crate) fn expire_account(state: &mut CellState, owner: u32) {
    for purpose in MediaPurpose::ALL {
        let stream = state.get_media_stream(MediaName { owner, purpose, sequence: 0 });
        if let last @ 1.. = state.streams.get_last_sequence(stream) as u32 {
            state.media.expiries.insert((Timestamp(0), owner, purpose), (1, last));
        }
    }
}
