//! The last record and title of each conversation that a cell's accounts list, so that a list needs
//! no other cell and no archive.
//!
//! The table is a replicated cache. A preview of another cell's conversation comes with a notice,
//! and is valid only for a row with its sequence number and no later deletion. One of the cell's own
//! conversations is kept when its last record leaves the tail. A list fetches what has no preview.
//!
//! A list shows no edit or reaction as the last message. So such a record is in a preview only together
//! with its [`ShownRecords`], which follow the other fields.

use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use zimra_protocol::hash::hash_integer;
use zimra_protocol::{AccountKey, CellId, ConversationKey, Timestamp, codec};

use super::annotations::is_edit_of;
use super::row::Row;
use super::view::{Progress, Span};
use crate::checkpoint::checkpoint_fields;
use crate::streams::{Record, RecordRef};
use crate::table::{PackedTable, PackedValue};
use crate::{CellState, Rules, Table};

/// A longer message has no preview.
const MAX_PAYLOAD_BYTES: usize = 512;
/// The mean for a cell's accounts, which keeps a handoff of active ones below 4 KiB each.
const MAX_BYTES_PER_ACCOUNT: u64 = 1280;
/// The budget of a smaller cell is that of this many accounts.
const MIN_ACCOUNT_COUNT: u32 = 16;
/// An eviction samples this many previews for each that it removes.
const EVICTION_SAMPLE_COUNT: usize = 32;
/// The same before [`Rules::V0_5`], whose samples were adjacent.
const EVICTION_SAMPLE_COUNT_V0_4: usize = 8;
/// A sample visits every page. So a large table loses one preview for each this many, at once.
const PREVIEWS_PER_EVICTION: usize = 4096;
const MAX_EVICTION_COUNT: usize = 128;

/// The content of a [`Preview`].
#[derive(Serialize, Deserialize)]
pub(crate) struct Fields<'a, R> {
    /// The record reflects this many deletions, and no tombstone of a later one.
    progress: Progress,
    /// The record `progress.last_sequence`, unless it is long or was not at hand.
    record: Option<R>,
    /// The title of another cell's group.
    title: Option<&'a str>,
}

/// The last record that is no annotation, and then its latest edit if it has one, with their numbers.
pub type ShownRecords<Payload = bytes::Bytes> = Vec<(u64, Record<Payload>)>;

type ShownRefs<'a> = ShownRecords<&'a serde_bytes::Bytes>;

/// The end of a conversation, encoded in one allocation that notices share.
#[derive(Clone)]
pub struct Preview(Arc<[u8]>);

impl Preview {
    /// Creates the preview of a conversation whose last record is `record`.
    pub fn new(
        progress: Progress,
        title: Option<&str>,
        record: Option<&Record<impl AsRef<[u8]> + Serialize>>,
    ) -> Self {
        Self::with_shown_records(progress, title, record, &ShownRefs::new())
    }

    /// Like [`Self::new`], for a `record` that may be an annotation.
    pub fn with_shown_records(
        progress: Progress,
        title: Option<&str>,
        record: Option<&Record<impl AsRef<[u8]> + Serialize>>,
        shown: &[(u64, Record<impl AsRef<[u8]> + Serialize>)],
    ) -> Self {
        let is_short = |payload: Option<&[u8]>| payload.map_or(0, <[u8]>::len) <= MAX_PAYLOAD_BYTES;
        let is_complete = !shown.is_empty() && shown.iter().all(|it| is_short(it.1.get_payload()));
        let record =
            record.filter(|it| is_short(it.get_payload()) && (!it.is_auxiliary() || is_complete));
        let fields = Fields { progress, title, record };
        Self(match record.is_some_and(Record::is_auxiliary) {
            true => codec::encode(&(fields, shown))[..].into(),
            false => codec::encode(&fields)[..].into(),
        })
    }

    /// Returns the preview for the conversation's own cell, once `annotation` has followed this one.
    pub(super) fn add_annotation(&self, sequence: u64, annotation: &Record) -> Self {
        let (Fields { progress, record, .. }, shown) = self.as_view().decode_parts();
        let last = record.filter(|it| !it.is_auxiliary()).map(|it| (progress.last_sequence, it));
        let mut shown = convert_to_owned(last.into_iter().chain(shown));
        if shown.first().is_some_and(|(target, _)| is_edit_of(annotation, *target)) {
            shown.splice(1.., [(sequence, annotation.clone())]);
        }
        let progress = Progress { last_sequence: sequence, deletion_count: 0 };
        Self::with_shown_records(progress, None, Some(annotation), &shown)
    }

    /// Returns the current preview of a conversation whose home is the cell of `state`.
    pub fn from_state(state: &CellState, conversation: ConversationKey) -> Self {
        let conversations = &state.messaging.conversations;
        let progress = Progress {
            last_sequence: state.streams.get_last_sequence(conversation.into()),
            deletion_count: conversations.get_deletion_count(conversation),
        };
        let title = conversations.get_group(conversation).map(|group| &*group.title);
        let record = find_record(state, conversation, progress);
        let stored = record
            .as_ref()
            .filter(|it| it.is_auxiliary())
            .and_then(|_| state.messaging.previews.previews.get(&conversation));
        let shown =
            stored.map(|it| it.list_shown_records(progress.last_sequence)).unwrap_or_default();
        Self::with_shown_records(progress, title, record.as_ref(), &shown)
    }

    /// Returns the record, if there is one, with its number and the deletions that it reflects.
    pub fn get_record(&self) -> Option<(Progress, RecordRef<'_>)> {
        self.as_view().get_record()
    }

    /// Returns the preview for a cell whose accounts have `spans`. If none of them can read the
    /// record, that cell would not learn of its deletion, so it gets only the deletion count.
    pub(super) fn restrict_to_spans<'a>(&self, mut spans: impl Iterator<Item = &'a Span>) -> Self {
        let (_, last_sequence, _) = self.as_view().get_version();
        if last_sequence == 0 || spans.any(|span| span.contains_record(last_sequence)) {
            return self.clone();
        }
        self.omit_content()
    }

    /// Returns the preview for a cell whose inboxes have `rows`. If one counts a later deletion, the
    /// notice that would replace the record may have passed, so the cell gets only the deletion count.
    pub(super) fn restrict_to_rows<'a>(self, mut rows: impl Iterator<Item = &'a Row>) -> Self {
        let (deletion_count, ..) = self.as_view().get_version();
        if rows.any(|row| row.progress.deletion_count > deletion_count) {
            self.omit_content()
        } else {
            self
        }
    }

    fn omit_content(&self) -> Self {
        let (deletion_count, ..) = self.as_view().get_version();
        Self::new(Progress { last_sequence: 0, deletion_count }, None, None::<&Record>)
    }

    /// Returns the preview without its idempotency key, unless the sender, who alone sees that, is in `cell`.
    pub fn omit_foreign_key(&self, cell: CellId) -> Self {
        let preview = self.as_view().update_records(|_, record| {
            record.sender.cell != cell && record.idempotency_key.take().is_some()
        });
        preview.unwrap_or_else(|| self.clone())
    }

    /// Returns whether this preview replaces `other`.
    pub fn is_newer_than(&self, other: &Self) -> bool {
        other.as_view().get_version() < self.as_view().get_version()
    }

    /// Returns the preview for the conversation's own cell, unless it lacks any of `deletion_count`
    /// deletions. That cell erases a deleted record itself, so its previews count none.
    pub(super) fn convert_to_local(&self, deletion_count: u64) -> Option<Self> {
        let (progress, record) =
            self.get_record().filter(|it| it.0.deletion_count == deletion_count)?;
        let (progress, shown) =
            (Progress { deletion_count: 0, ..progress }, self.as_view().decode_parts().1);
        Some(Self::with_shown_records(progress, None, Some(&record), &shown))
    }

    fn as_view(&self) -> PreviewView<'_> {
        PreviewView(&self.0)
    }
}

impl PackedValue for Preview {
    type View<'a> = PreviewView<'a>;
}

/// A borrowed [`Preview`].
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct PreviewView<'a>(#[serde(with = "serde_bytes")] &'a [u8]);

impl<'a> PreviewView<'a> {
    fn get_record(self) -> Option<(Progress, RecordRef<'a>)> {
        let Fields { progress, record, .. } = self.decode_fields();
        Some((progress, record?))
    }

    /// A malformed preview reads as an empty one, so that loading need not decode it.
    fn decode_fields(self) -> Fields<'a, RecordRef<'a>> {
        let empty = Fields { progress: Progress::default(), record: None, title: None };
        codec::decode_next(&mut { self.0 }).unwrap_or(empty)
    }

    fn decode_parts(self) -> (Fields<'a, RecordRef<'a>>, ShownRefs<'a>) {
        match self.decode_fields() {
            fields if fields.record.as_ref().is_some_and(Record::is_auxiliary) => {
                codec::decode(self.0).unwrap_or((fields, Vec::new()))
            }
            fields => (fields, Vec::new()),
        }
    }

    /// Calls `update` with each record and its number. That returns whether it has changed the record,
    /// and the result is `None` if it has changed none.
    fn update_records(
        self,
        mut update: impl FnMut(u64, &mut RecordRef<'_>) -> bool,
    ) -> Option<Preview> {
        let (Fields { progress, mut record, title }, mut shown) = self.decode_parts();
        let last = record.iter_mut().map(|it| (progress.last_sequence, it));
        let records = last.chain(shown.iter_mut().map(|(sequence, it)| (*sequence, it)));
        let has_changed = records.fold(false, |any, (sequence, it)| update(sequence, it) | any);
        has_changed.then(|| Preview::with_shown_records(progress, title, record.as_ref(), &shown))
    }

    /// Returns none unless the preview ends with the annotation `last_sequence`.
    fn list_shown_records(self, last_sequence: u64) -> ShownRefs<'a> {
        let (Fields { progress, .. }, shown) = self.decode_parts();
        if progress.last_sequence == last_sequence { shown } else { Vec::new() }
    }

    /// Decodes only `progress`, and the tag of `record` that follows it.
    fn get_version(self) -> (u64, u64, bool) {
        let (progress, has_record): (Progress, bool) =
            codec::decode_next(&mut { self.0 }).unwrap_or_default();
        (progress.deletion_count, progress.last_sequence, has_record)
    }

    fn get_time(self) -> Option<Timestamp> {
        self.get_record().map(|(_, record)| record.created_at)
    }

    fn measure_entry(self) -> u64 {
        (size_of::<ConversationKey>() + self.0.len()) as u64
    }
}

/// It omits users' text.
impl std::fmt::Debug for Preview {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "Preview({} bytes)", self.0.len())
    }
}

impl Serialize for Preview {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&self.0)
    }
}

impl<'de> Deserialize<'de> for Preview {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        <&[u8]>::deserialize(deserializer).map(|bytes| Self(bytes.into()))
    }
}

/// A preview that a list has fetched, or that version 0.4.0 committed after its notice.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LatePreview {
    /// An account that lists the conversation.
    pub index: u32,
    /// The conversation.
    pub conversation: ConversationKey,
    /// The preview.
    pub preview: Preview,
}

impl LatePreview {
    /// Returns whether the recipient knows of no later record or deletion. Only then is the notice of
    /// the record's deletion, which replaces the preview, certain to be still ahead.
    pub fn is_current(&self, state: &CellState) -> bool {
        let (deletion_count, last_sequence, _) = self.preview.as_view().get_version();
        let recipient = AccountKey { cell: state.cell, index: self.index };
        state.messaging.inboxes.get_row(recipient, self.conversation).is_some_and(|row| {
            row.progress.last_sequence <= last_sequence
                && row.progress.deletion_count <= deletion_count
        })
    }
}

/// The previews of one cell.
#[derive(Default)]
pub struct Previews {
    previews: PackedTable<ConversationKey, Preview>,
    size_bytes: u64,
    /// The key after which the next eviction samples.
    eviction_key: Table<(), ConversationKey>,
}

checkpoint_fields!(Previews { previews, size_bytes, eviction_key });

impl Previews {
    /// Returns whether `preview` would replace the stored one.
    pub fn is_newer(&self, conversation: ConversationKey, preview: &Preview) -> bool {
        self.previews
            .get(&conversation)
            .is_none_or(|it| it.get_version() < preview.as_view().get_version())
    }

    /// Starts loading the stored previews of `conversations`.
    pub(super) fn prefetch_previews(&self, conversations: impl Iterator<Item = ConversationKey>) {
        self.previews.prefetch_entries(conversations);
    }

    /// Stores `preview` if it is newer, in a cell of `account_count` accounts.
    pub(crate) fn merge_preview(
        &mut self,
        conversation: ConversationKey,
        preview: Preview,
        account_count: u32,
        rules: Rules,
    ) {
        let preview = preview.as_view();
        self.store_preview(conversation, preview, |it| it.get_version() < preview.get_version());
        let max_bytes = u64::from(account_count.max(MIN_ACCOUNT_COUNT)) * MAX_BYTES_PER_ACCOUNT;
        while self.size_bytes > max_bytes && !self.previews.is_empty() {
            if rules >= Rules::V0_5 {
                self.evict_previews(conversation);
            } else {
                self.evict_adjacent_preview();
            }
        }
    }

    fn store_preview(
        &mut self,
        conversation: ConversationKey,
        preview: PreviewView<'_>,
        should_replace: impl FnOnce(PreviewView<'_>) -> bool,
    ) {
        self.size_bytes += preview.measure_entry();
        self.previews.insert_if(conversation, &preview, |stored| {
            let is_replaced = should_replace(stored);
            self.size_bytes -=
                if is_replaced { stored.measure_entry() } else { preview.measure_entry() };
            is_replaced
        });
    }

    pub(super) fn remove_preview(&mut self, conversation: ConversationKey) {
        self.size_bytes -= self.previews.get(&conversation).map_or(0, PreviewView::measure_entry);
        self.previews.remove(&conversation);
    }

    pub(super) fn remove_previews(&mut self, is_selected: impl Fn(&ConversationKey) -> bool) {
        let selected = self.previews.iter().map(|(key, _)| key).filter(is_selected);
        Vec::from_iter(selected).into_iter().for_each(|key| self.remove_preview(key));
    }

    /// Replaces the record `sequence` of one of the cell's own conversations with its tombstone.
    pub(super) fn erase_record(&mut self, conversation: ConversationKey, sequence: u64) {
        let Some(stored) = self.previews.get(&conversation) else { return };
        let preview = stored.update_records(|number, record| {
            (number == sequence).then(|| record.erase_payload()).is_some()
        });
        if let Some(preview) = preview {
            self.store_preview(conversation, preview.as_view(), |_| true);
        }
    }

    /// Removes the oldest previews of a sample that has `merged_key` and spans the whole table. Adjacent
    /// keys have one home cell, and so often a similar age.
    fn evict_previews(&mut self, merged_key: ConversationKey) {
        let length = self.previews.len();
        let eviction_count = length.div_ceil(PREVIEWS_PER_EVICTION).min(MAX_EVICTION_COUNT);
        let step = (length / (eviction_count * EVICTION_SAMPLE_COUNT)).max(1);
        let start = (hash_integer(self.size_bytes) % step as u64) as usize;
        let entries = self.previews.sample_entries(start, step);
        let entries = entries.chain(self.previews.get(&merged_key).map(|it| (merged_key, it)));
        let mut sample = Vec::from_iter(entries.map(|(key, preview)| (preview.get_time(), key)));
        sample.sort_unstable();
        sample.iter().take(eviction_count).for_each(|&(_, key)| self.remove_preview(key));
    }

    fn evict_adjacent_preview(&mut self) -> Option<()> {
        let start = self.eviction_key.get(&()).copied();
        let unbounded = start.is_none().then(|| self.previews.iter()).into_iter().flatten();
        let bounded = start.into_iter().flat_map(|key| self.previews.iter_after(key));
        let entries = unbounded.chain(bounded).chain(self.previews.iter());
        let sample = entries.take(EVICTION_SAMPLE_COUNT_V0_4).map(|(key, it)| (it.get_time(), key));
        let sample = Vec::from_iter(sample);
        self.eviction_key.insert((), sample.last()?.1);
        self.remove_preview(sample.iter().min()?.1);
        Some(())
    }
}

/// Returns the record `progress.last_sequence` if the cell of `state` has a copy that an account may
/// see whose inbox counts `progress.deletion_count` deletions.
pub fn find_record(
    state: &CellState,
    conversation: ConversationKey,
    progress: Progress,
) -> Option<RecordRef<'_>> {
    let find_preview = || state.messaging.previews.previews.get(&conversation);
    find_record_with(state, conversation, progress, find_preview)
}

fn find_record_with<'a>(
    state: &'a CellState,
    conversation: ConversationKey,
    progress: Progress,
    find_preview: impl FnOnce() -> Option<PreviewView<'a>>,
) -> Option<RecordRef<'a>> {
    let is_local = conversation.get_home_cell() == state.cell;
    let read_tail = || state.streams.get_tail_record(conversation.into(), progress.last_sequence);
    is_local.then(read_tail).flatten().or_else(|| {
        let fields = find_preview()?.decode_fields();
        let Progress { last_sequence, deletion_count } = fields.progress;
        fields.record.filter(|record| {
            last_sequence == progress.last_sequence
                && (is_local || is_copy_current(record, deletion_count, progress.deletion_count))
        })
    })
}

/// Returns whether an account whose inbox counts `inbox_count` deletions may see `record`, a copy that
/// reflects `copy_count`. An inbox must count a deletion before its account sees the tombstone.
pub fn is_copy_current(record: &RecordRef<'_>, copy_count: u64, inbox_count: u64) -> bool {
    match record.get_payload() {
        Some(_) => copy_count >= inbox_count,
        None => copy_count == inbox_count,
    }
}

/// What a list shows of a conversation, apart from its numbers and its peer.
pub struct Summary {
    /// The title of a group, for [`super::split_title`].
    pub title: Option<Arc<str>>,
    /// The last record that the reader's row has, or 0.
    pub last_sequence: u64,
    /// It is empty if there is no record.
    pub shown_records: ShownRecords,
}

/// Returns the summary that a list shows of `row`, if the cell of `state` has all of it. A live message
/// whose latest edit is erased must be fetched, because an earlier edit may take its position.
pub fn find_summary(state: &CellState, reader: AccountKey, row: &Row) -> Option<Summary> {
    find_stored_summary(state, reader, row).filter(|summary| {
        !matches!(&summary.shown_records[..], [(_, message), (_, edit)]
            if message.get_payload().is_some() && edit.get_payload().is_none())
    })
}

/// Returns what the cell of `state` has of `row`. Commands read it, so only new [`Rules`] may change it.
/// A tombstone that still counts as unread must be fetched, which excludes it.
pub(super) fn find_stored_summary(
    state: &CellState,
    reader: AccountKey,
    row: &Row,
) -> Option<Summary> {
    let (conversation, sequence) = (row.key.to_conversation(reader), row.progress.last_sequence);
    let preview = state.messaging.previews.previews.get(&conversation);
    let title = match conversation {
        ConversationKey::Direct(..) => None,
        _ if conversation.get_home_cell() == state.cell => {
            Some(state.messaging.conversations.get_title(conversation, reader)?)
        }
        ConversationKey::Group { .. } => {
            let fields = preview?.decode_fields();
            Some(fields.title.filter(|_| fields.progress.last_sequence == sequence)?.into())
        }
    };
    let shown = match sequence {
        0 => Vec::new(),
        _ => match find_record_with(state, conversation, row.progress, || preview)? {
            record if !record.is_auxiliary() => vec![(sequence, record)],
            _ => {
                let (shown, (count, ..)) =
                    (preview?.list_shown_records(sequence), preview?.get_version());
                let is_current = conversation.get_home_cell() == state.cell
                    || shown
                        .iter()
                        .all(|it| is_copy_current(&it.1, count, row.progress.deletion_count));
                (is_current && !shown.is_empty()).then_some(shown)?
            }
        },
    };
    if let Some((sequence, record)) = shown.first()
        && record.get_payload().is_none()
        && state.messaging.inboxes.is_unread(reader, row, *sequence)
    {
        return None;
    }
    Some(Summary { title, last_sequence: sequence, shown_records: convert_to_owned(shown) })
}

fn convert_to_owned<'a>(records: impl IntoIterator<Item = (u64, RecordRef<'a>)>) -> ShownRecords {
    records.into_iter().map(|(sequence, record)| (sequence, record.into_owned())).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::messaging::encode_text;

    #[test]
    fn previews_stay_within_the_budget_and_keep_the_newest() {
        let (mut previews, sender) =
            (Previews::default(), AccountKey { cell: CellId(1), index: 0 });
        let to_key =
            |time: u32| ConversationKey::Group { creator: sender, number: time * 7919 % 5000 };
        for time in 0..5000 {
            let (created_at, body) = (Timestamp(time.into()), encode_text(&"x".repeat(500)));
            let record = Record { sender, idempotency_key: None, created_at, body };
            let progress = Progress { last_sequence: 1, deletion_count: 0 };
            previews.merge_preview(
                to_key(time),
                Preview::new(progress, None, Some(&record)),
                100,
                Rules::CURRENT,
            );
        }
        let size_bytes = previews.previews.iter().map(|(_, it)| it.measure_entry()).sum::<u64>();
        assert_eq!(previews.size_bytes, size_bytes);
        assert!((99..100).contains(&(size_bytes / MAX_BYTES_PER_ACCOUNT)), "{size_bytes}");
        assert!((4900..5000).all(|time| previews.previews.get(&to_key(time)).is_some()));
    }
}
