//! Inboxes: each account's conversations, as rows of numbers, with the log of their changes.
//!
//! A row's `last_sequence` means that every record up to it that the account may read has been
//! logged exactly once, in order. An update carries all of the account's spans, so it preserves this
//! whichever updates were lost, repeated or reordered before it.

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap};
use std::ops::Range;
use std::sync::LazyLock;

use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use zimra_protocol::limits::MAX_LISTED_CONVERSATIONS;
use zimra_protocol::{AccountKey, CellId, ConversationKey, Error, ErrorCode, Timestamp};

use super::Effect;
use super::change_log::{ChangeKind, ChangeLog, NO_ROW};
use super::changes::{Change, OldChanges};
use super::commands::{MarkRead, Recount};
use super::evictions::Evictions;
use super::pending::PendingRecords;
use super::row::{Row, RowKey, RowRange};
use super::unread::{Exclusions, RowId};
use super::view::{
    Progress, Span, find_lost_membership, has_later_join, is_continuation, list_absences,
};
use crate::accounts::{RecentWrites, WriteFingerprint};
use crate::recovery::SKIPPED_POSITION_COUNT;
use crate::table::Lazy;
use crate::{CellClock, DenseTable, Effects, PrefetchBatch, Rules, Table, prefetch_value};

/// An inbox grows by this fraction of its rows, so a small one has no spare row.
const SPARE_ROW_DIVISOR: usize = 32;

/// A change of a conversation, as each member's inbox merges it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Update {
    pub(super) conversation: ConversationKey,
    pub(super) progress: Progress,
    /// A message whose deletion becomes an event.
    pub(super) deleted_sequence: Option<u64>,
    /// The author of the last record, who has thereby read the conversation.
    pub(super) sender: Option<AccountKey>,
    pub(super) now: Timestamp,
}

/// The conversation that an update has added to an inbox, and the one that it has evicted.
#[derive(Default)]
pub(super) struct RowChanges {
    /// Whether the owner has joined the conversation, for the first time or again.
    pub(super) has_joined: bool,
    pub(super) added_peer: Option<AccountKey>,
    pub(super) evicted_peer: Option<AccountKey>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Inbox {
    /// In key order.
    rows: Vec<Row>,
    log: ChangeLog,
    /// A read position only rises, so these serve only to detect a reused key.
    recent_reads: RecentWrites<4>,
}

/// The inboxes of one cell's accounts.
#[derive(Default)]
pub struct Inboxes {
    pub(crate) inboxes: DenseTable<Lazy<Inbox>>,
    pub(crate) exclusions: Exclusions,
    /// The messages that blocks withhold from the rows' owners.
    pub(crate) withheld: Exclusions,
    /// The rows that another account has added, or added again, until their owner sends to them or marks them read.
    pub(crate) unused_rows: Table<RowId, ()>,
    pub(crate) evictions: Evictions,
    /// The rows after a [`super::DetachReadPosition`].
    pub(crate) detached_rows: Table<RowId, ()>,
    /// The accounts whose inboxes were full at the change to [`Rules::V0_7`]. Only those can have lost
    /// a row to the rules before [`Rules::V0_5`].
    pub(crate) formerly_full_inboxes: Table<u32, ()>,
}

impl Inboxes {
    /// Returns the position of the last change of the inbox of `owner`, or 0.
    pub fn get_last_position(&self, owner: AccountKey) -> u64 {
        self.get_inbox(owner).log.get_last_position()
    }

    /// Counts the rows of `owner`, without the evicted ones.
    pub fn count_rows(&self, owner: AccountKey) -> u32 {
        self.get_inbox(owner).rows.len() as u32
    }

    /// Lists the conversations of `owner`, including the evicted ones.
    pub fn list_conversations(&self, owner: AccountKey) -> impl Iterator<Item = ConversationKey> {
        let keys = self.get_inbox(owner).rows.iter().map(|row| row.key);
        keys.chain(self.evictions.list_keys(owner.index, RowKey::FIRST))
            .map(move |key| key.to_conversation(owner))
    }

    /// Returns the lowest `max_count` keys from `first_key` on of the rows of `owner`, including the evicted ones.
    pub(super) fn select_keys(
        &self,
        owner: AccountKey,
        first_key: RowKey,
        max_count: usize,
    ) -> BTreeSet<RowKey> {
        let rows = &self.get_inbox(owner).rows;
        let listed =
            rows[rows.partition_point(|row| row.key < first_key)..].iter().map(|row| row.key);
        RowKey::select_lowest(listed, self.evictions.list_keys(owner.index, first_key), max_count)
    }

    /// Lists the conversations of `owner` whose `activity_position` is above `position`.
    pub fn list_active_conversations(
        &self,
        owner: AccountKey,
        position: u64,
    ) -> impl Iterator<Item = ConversationKey> {
        let rows = self.get_inbox(owner).rows.iter();
        let rows = rows.filter(move |row| row.activity_position > position);
        rows.map(move |row| row.key.to_conversation(owner))
    }

    /// Lists each conversation of `owner` with the position of its last change.
    pub fn list_last_changes(
        &self,
        owner: AccountKey,
    ) -> impl Iterator<Item = (ConversationKey, u64)> {
        let rows = self.get_inbox(owner).rows.iter();
        rows.map(move |row| (row.key.to_conversation(owner), row.change_position))
    }

    /// Returns the row of a conversation, once this cell knows that `owner` joined it.
    pub fn get_row(&self, owner: AccountKey, conversation: ConversationKey) -> Option<&Row> {
        Some(&self.get_inbox(owner).rows[self.find_row(owner, conversation)?])
    }

    /// Returns whether the record `sequence` counts as unread for `owner`, once `row` has it.
    pub fn is_unread(&self, owner: AccountKey, row: &Row, sequence: u64) -> bool {
        sequence > row.read_sequence
            && !self.exclusions.contains_sequence((owner.index, row.key), sequence)
    }

    /// Returns whether the messages of `owner` leave its read position in `conversation` unchanged.
    pub fn is_read_position_detached(
        &self,
        owner: AccountKey,
        conversation: ConversationKey,
    ) -> bool {
        RowKey::new(owner, conversation)
            .is_some_and(|key| self.detached_rows.contains_key(&(owner.index, key)))
    }

    pub(super) fn detach_read_position(
        &mut self,
        owner: AccountKey,
        conversation: ConversationKey,
    ) {
        RowKey::new(owner, conversation)
            .map(|key| self.detached_rows.insert((owner.index, key), ()));
    }

    /// Returns whether `write` is among the last read positions of `owner`.
    pub fn has_recent_read(&self, owner: AccountKey, write: WriteFingerprint) -> bool {
        self.is_repeated_read(owner, Some(write)) == Ok(true)
    }

    /// Returns whether the message `sequence` is among the last deletions that `owner` was notified of.
    pub fn is_recently_deleted(
        &self,
        owner: AccountKey,
        conversation: ConversationKey,
        sequence: u64,
    ) -> bool {
        self.contains_change(owner, conversation, (ChangeKind::Deleted, sequence))
    }

    /// Returns whether the record `sequence` is among the last events of `owner`, who may then read it.
    pub fn is_recently_logged(
        &self,
        owner: AccountKey,
        conversation: ConversationKey,
        sequence: u64,
    ) -> bool {
        self.contains_change(owner, conversation, (ChangeKind::Message, sequence))
    }

    fn contains_change(
        &self,
        owner: AccountKey,
        conversation: ConversationKey,
        (kind, sequence): (ChangeKind, u64),
    ) -> bool {
        self.find_row(owner, conversation).is_some_and(|row_index| {
            self.get_inbox(owner).log.contains_change(row_index as u32, kind, sequence)
        })
    }

    /// Returns the records for which the row of `conversation` needs a [`Recount`].
    pub fn get_recount(
        &self,
        owner: AccountKey,
        conversation: ConversationKey,
    ) -> Option<Range<u64>> {
        self.exclusions
            .recounts
            .get(&(owner.index, self.get_row(owner, conversation)?.key))
            .cloned()
    }

    /// Lists the conversations of `owner` that need a [`Recount`].
    pub fn list_recounts(&self, owner: AccountKey) -> impl Iterator<Item = ConversationKey> {
        let rows =
            self.exclusions.recounts.range((owner.index, RowKey::FIRST)..).map(|(row, _)| row);
        rows.take_while(move |row| row.0 == owner.index)
            .map(move |row| row.1.to_conversation(owner))
    }

    /// Returns up to `limit` rows that `is_selected`, most recently active first, and whether `range` has more.
    /// Each of the `unresolved` conversations gets an empty row at the position after the last.
    /// It tests only the rows up to the first beyond the page.
    pub fn select_rows(
        &self,
        owner: AccountKey,
        range: RowRange,
        limit: usize,
        unresolved: &[ConversationKey],
        is_selected: impl Fn(&Row) -> bool,
    ) -> (Vec<(ConversationKey, Row)>, bool) {
        let measure_distance = |row: &Row| match range {
            RowRange::ActiveBefore(position) => position.saturating_sub(row.activity_position),
            RowRange::ChangedAfter(position) => row.change_position.saturating_sub(position),
        };
        let Inbox { rows, log, .. } = self.get_inbox(owner);
        let keys = unresolved.iter().filter_map(|&conversation| RowKey::new(owner, conversation));
        let empty_rows = Vec::from_iter(keys.map(|key| Row::new(key, log.get_last_position() + 1)));
        let distances = rows.iter().chain(&empty_rows).map(measure_distance).zip(0..);
        let mut nearest = BinaryHeap::from_iter(distances.filter(|it| it.0 > 0).map(Reverse));
        let indexes = std::iter::from_fn(|| nearest.pop().map(|Reverse((_, index))| index));
        let selected = indexes.filter_map(|index: usize| match rows.get(index) {
            Some(row) => Some(row)
                .filter(|row| empty_rows.iter().all(|it| it.key != row.key) && is_selected(row)),
            None => empty_rows.get(index - rows.len()),
        });
        let mut page = Vec::from_iter(selected.take(limit + 1));
        let has_more = page.len() > limit;
        page.truncate(limit);
        page.sort_by_key(|row| Reverse(row.activity_position));
        (page.iter().map(|row| (row.key.to_conversation(owner), **row)).collect(), has_more)
    }

    /// Returns the changes after `position` in order, or `CursorExpired` if it is outside the log.
    pub fn list_changes(
        &self,
        owner: AccountKey,
        position: u64,
    ) -> Result<impl Iterator<Item = Change>, Error> {
        let inbox = self.get_inbox(owner);
        let changes = inbox.log.list_changes(position).ok_or(ErrorCode::CursorExpired)?;
        Ok(changes.map(move |it| Change::new(it, inbox.get_row_key(it.row_index, owner), owner)))
    }

    /// Starts loading what [`Self::merge_update`] accesses for each account index of `targets`.
    pub(super) fn prefetch_updates<'a>(targets: impl Iterator<Item = (&'a Self, u32)>) {
        let inboxes = targets.filter_map(|(cell, index)| cell.inboxes.prefetch_write(index));
        let inboxes =
            PrefetchBatch::from_iter(inboxes).into_iter().filter_map(Lazy::prefetch_target);
        for inbox in PrefetchBatch::from_iter(inboxes) {
            prefetch_value(inbox.rows.as_slice());
            inbox.log.prefetch_last_entry();
        }
    }

    /// Merges `update` into the inbox of an existing account. The records `excluded_sequences` are
    /// no live messages.
    pub(super) fn merge_update(
        &mut self,
        owner: AccountKey,
        spans: &[Span],
        update: &Update,
        excluded_sequences: &[u64],
        clock: CellClock,
        effects: &mut Effects,
    ) -> RowChanges {
        // An update from before the account joined must not create its row.
        let has_joined = spans.first().is_some_and(|span| {
            span.previous_sequence == 0 || span.previous_sequence < update.progress.last_sequence
        });
        let Some(key) = RowKey::new(owner, update.conversation).filter(|_| has_joined) else {
            return RowChanges::default();
        };
        let (has_current_rules, rules, row_id) =
            (clock.is_running(), clock.get_rules(), (owner.index, key));
        let inbox = &mut **self.inboxes.get_or_default(owner.index);
        if rules < Rules::V0_5 {
            inbox.log.remove_expired_entries(clock.resolve_time(update.now));
        }
        let previous_position = inbox.log.get_last_position();
        let was_full = inbox.rows.len() >= MAX_LISTED_CONVERSATIONS
            && (rules < Rules::V0_7 || self.formerly_full_inboxes.contains_key(&owner.index));
        let (inbox, row_index, mut changes) = match inbox.find_row(key) {
            Ok(row_index) => (inbox, row_index, RowChanges::default()),
            Err(_) => {
                let is_own_group = matches!(key, RowKey::Group { creator, .. } if creator == owner);
                let (row_index, changes) = self.add_row(row_id, is_own_group, clock);
                (&mut **self.inboxes.get_or_default(owner.index), row_index, changes)
            }
        };
        let (may_be_returning, exclusions) = (was_full && changes.has_joined, &mut self.exclusions);
        let Row { progress: previous, read_sequence: previous_read, .. } = inbox.rows[row_index];
        let last_sequence = update.progress.last_sequence;
        let is_own_record = update.sender == Some(owner);
        if is_own_record && last_sequence > previous.last_sequence && rules < Rules::V0_5 {
            // These rules log no event for the read position.
            inbox.rows[row_index].read_sequence = last_sequence;
        }
        let has_rejoined = inbox.merge_records(row_index, spans, last_sequence, rules);
        changes.has_joined |= has_rejoined;
        if has_rejoined && rules >= Rules::V0_7 {
            self.unused_rows.insert(row_id, ());
        }
        inbox.merge_deletions(row_index, update);
        let is_detached = is_own_record && self.detached_rows.contains_key(&row_id);
        if is_own_record {
            if !is_detached {
                inbox.raise_read_sequence(row_index, last_sequence);
            }
            // Only its owner raises a read position beyond the start of a span, which marks the row.
            let is_used = rules >= Rules::V0_6
                && spans.last().is_some_and(|span| previous_read > span.previous_sequence);
            if !(is_used || rules >= Rules::V0_7 && has_later_join(spans, last_sequence)) {
                self.unused_rows.remove(&row_id);
            }
        }
        let row = inbox.rows[row_index];
        if previous_read < row.read_sequence.min(previous.last_sequence) {
            exclusions.remove_read_ranges(row_id, row.read_sequence);
            self.withheld.remove_read_ranges(row_id, row.read_sequence);
        }
        if may_be_returning && rules >= Rules::V0_5 {
            // A row that earlier rules evicted has lost its exclusions.
            exclusions.require_recount(owner.index, &row);
        }
        if has_current_rules {
            let passed = previous.last_sequence..row.progress.last_sequence;
            let sequences = excluded_sequences.iter().chain(&update.deleted_sequence);
            let sequences = sequences.filter(|&&sequence| {
                rules < Rules::V0_5 || spans.iter().any(|span| span.contains_record(sequence))
            });
            let mut has_new_exclusion = is_detached
                && exclusions.exclude_own_message(
                    row_id,
                    &row,
                    previous.last_sequence,
                    last_sequence,
                    rules,
                );
            let lost = find_lost_membership(spans, &passed).filter(|_| rules >= Rules::V0_5);
            let absences = lost.into_iter().chain(list_absences(spans, passed));
            for range in absences.chain(sequences.map(|&it| it..it + 1)) {
                has_new_exclusion |=
                    exclusions.exclude_range(row_id, row.read_sequence, range, rules);
            }
            if has_new_exclusion {
                inbox.mark_changed(row_index, previous_position);
            }
        }
        if inbox.log.get_last_position() > previous_position {
            effects.push(crate::Effect::Messaging(Effect::InboxChanged(owner.index)));
        }
        inbox.limit_log(owner, rules, effects);
        changes
    }

    /// Adds a new or evicted row to its inbox, and returns its index.
    fn add_row(&mut self, row_id: RowId, is_used: bool, clock: CellClock) -> (usize, RowChanges) {
        let (index, key) = row_id;
        let evicted_key = self.evict_row(row_id, clock.get_rules());
        let returning = self.evictions.rows.remove(&row_id);
        if clock.get_rules() >= Rules::V0_5 && !returning.map_or(is_used, |(_, was_used)| was_used)
        {
            self.unused_rows.insert(row_id, ());
        }
        let changes = RowChanges {
            has_joined: returning.is_none(),
            added_peer: key.get_peer().filter(|_| clock.is_running()),
            evicted_peer: evicted_key.and_then(RowKey::get_peer).filter(|_| clock.is_running()),
        };
        (self.inboxes.get_or_default(index).insert_row(key, returning.map(|(row, _)| row)), changes)
    }

    /// Removes a row from the inbox of `new_row` if that is full: an unused group of a creator of very many,
    /// or else the least recently changed row, and a used one only if there is no other.
    fn evict_row(&mut self, new_row: RowId, rules: Rules) -> Option<RowKey> {
        let (index, _) = new_row;
        let Inbox { rows, log, .. } = &mut **self.inboxes.get_or_default(index);
        if rows.len() < MAX_LISTED_CONVERSATIONS {
            return None;
        }
        let row_index = if rules < Rules::V0_5 {
            (0..rows.len()).min_by_key(|&it| rows[it].change_position)?
        } else {
            // An entry of the log needs its row until it is archived.
            let logged_indexes = FxHashSet::from_iter(log.list_row_indexes());
            let is_evictable = |row_index| !logged_indexes.contains(&(row_index as u32));
            let get_rank = |row: &Row| {
                (!self.unused_rows.contains_key(&(index, row.key)), row.change_position)
            };
            (rules >= Rules::V0_7)
                .then(|| {
                    self.evictions.replace_excess_row(
                        new_row,
                        rows,
                        &self.unused_rows,
                        is_evictable,
                    )
                })
                .flatten()
                .or_else(|| {
                    self.evictions.replace_lowest_row(new_row, rows, get_rank, is_evictable)
                })?
        };
        log.remove_row(row_index as u32);
        let row = rows.remove(row_index);
        if rules < Rules::V0_5 {
            self.exclusions.remove_read_ranges((index, row.key), u64::MAX);
        } else {
            let is_used = self.unused_rows.remove(&(index, row.key)).is_none();
            self.evictions.rows.insert((index, row.key), (row, is_used));
        }
        Some(row.key)
    }

    /// Excludes the changes of `pending` that the row has just passed, from `known_sequence` on.
    pub(super) fn exclude_changes(
        &mut self,
        owner: AccountKey,
        conversation: ConversationKey,
        pending: &PendingRecords,
        known_sequence: u64,
    ) {
        let Some(&row) = self.get_row(owner, conversation) else { return };
        let passed = known_sequence.max(row.read_sequence) + 1..row.progress.last_sequence + 1;
        for sequences in pending.list_changes(passed) {
            self.exclusions.set_bits((owner.index, row.key), sequences);
        }
    }

    /// Excludes the messages `sequences` of `owner` from a detached row that an update has just changed.
    pub(super) fn exclude_own_messages(
        &mut self,
        owner: AccountKey,
        conversation: ConversationKey,
        spans: &[Span],
        sequences: &[u64],
    ) {
        let Some(&row) = self.get_row(owner, conversation) else { return };
        for &sequence in sequences.iter().filter(|&&it| it > row.read_sequence) {
            self.exclusions.set_bits((owner.index, row.key), sequence..sequence + 1);
        }
        if sequences
            .iter()
            .any(|&it| it <= row.progress.last_sequence && !has_later_join(spans, it))
        {
            self.mark_row_used(owner, conversation);
        }
    }

    /// Precedes a view that ends at the message `sequence` of `owner`, and names no other exclusion. Its
    /// proposer expected that to raise the read position, which is wrong if the row was detached since.
    pub(super) fn require_detached_recount(
        &mut self,
        owner: AccountKey,
        conversation: ConversationKey,
        sequence: u64,
    ) {
        if self.is_read_position_detached(owner, conversation)
            && let Some(key) = RowKey::new(owner, conversation)
        {
            let known = self.get_row(owner, conversation).map_or(0, |it| it.progress.last_sequence);
            self.exclusions.extend_recount((owner.index, key), known + 1..sequence);
        }
    }

    pub(super) fn record_full_inboxes(&mut self) {
        let inboxes = self.inboxes.iter().filter(|it| it.1.rows.len() >= MAX_LISTED_CONVERSATIONS);
        inboxes.for_each(|(index, _)| _ = self.formerly_full_inboxes.insert(index, ()));
    }

    /// Makes a list by `since` return the row of `conversation` again. No rules before 0.5.0 do so.
    pub(super) fn mark_row_changed(
        &mut self,
        owner: AccountKey,
        conversation: ConversationKey,
        effects: &mut Effects,
    ) {
        self.log_row_change(owner, conversation, (ChangeKind::RowChanged, 0), effects);
    }

    /// Like [`Self::mark_row_changed`], with any kind and number.
    pub(super) fn log_row_change(
        &mut self,
        owner: AccountKey,
        conversation: ConversationKey,
        (kind, number): (ChangeKind, u64),
        effects: &mut Effects,
    ) {
        let Some(row_index) = self.find_row(owner, conversation) else { return };
        let inbox = &mut **self.inboxes.get_or_default(owner.index);
        inbox.rows[row_index].change_position =
            inbox.log.push_change(row_index as u32, kind, number);
        effects.push(crate::Effect::Messaging(Effect::InboxChanged(owner.index)));
        inbox.limit_log(owner, Rules::V0_5, effects);
    }

    /// Logs a change of `owner` that concerns no conversation.
    pub(crate) fn log_account_change(
        &mut self,
        owner: AccountKey,
        kind: ChangeKind,
        number: u64,
        effects: &mut Effects,
    ) {
        let inbox = &mut **self.inboxes.get_or_default(owner.index);
        inbox.log.push_change(NO_ROW, kind, number);
        effects.push(crate::Effect::Messaging(Effect::InboxChanged(owner.index)));
        inbox.limit_log(owner, Rules::V0_5, effects);
    }

    /// Protects the row of a conversation that `owner` has opened, from those that others add.
    pub(super) fn mark_row_used(&mut self, owner: AccountKey, conversation: ConversationKey) {
        RowKey::new(owner, conversation).map(|key| self.unused_rows.remove(&(owner.index, key)));
    }

    /// Requires a [`Recount`] of every row that has unread records.
    pub(crate) fn require_recounts(&mut self) {
        for (index, inbox) in self.inboxes.iter() {
            inbox.rows.iter().for_each(|row| self.exclusions.require_recount(index, row));
        }
    }

    /// Replaces the exclusions of a row with a [`Recount`], after which `since` delivers the row.
    pub(super) fn reset_count(&mut self, owner: AccountKey, conversation: ConversationKey) {
        let Some(row_id) = RowKey::new(owner, conversation).map(|key| (owner.index, key)) else {
            return;
        };
        let evicted_row = self.evictions.rows.get(&row_id).map(|(row, _)| row);
        let Some(&row) = self.get_row(owner, conversation).or(evicted_row) else { return };
        if row.read_sequence < row.progress.last_sequence {
            self.exclusions.remove_read_ranges(row_id, u64::MAX);
            self.exclusions.require_recount(owner.index, &row);
            self.exclusions.deferred_recounts.insert(row_id, ());
        }
    }

    /// Changes the row of `conversation` with its [`Recount`] and its [`super::ExcludeWithheld`], or now
    /// if both have finished. A change at each read would keep a pass by `since` from ending.
    pub(super) fn defer_recount(
        &mut self,
        owner: AccountKey,
        conversation: ConversationKey,
        rules: Rules,
        effects: &mut Effects,
    ) {
        let Some(key) = RowKey::new(owner, conversation) else { return };
        let is_check_deferred =
            rules >= Rules::V0_7 && self.withheld.defer_recount((owner.index, key));
        if !self.exclusions.defer_recount((owner.index, key)) && !is_check_deferred {
            self.mark_row_changed(owner, conversation, effects);
        }
    }

    pub(super) fn apply_recount(
        &mut self,
        owner: AccountKey,
        command: &Recount,
        effects: &mut Effects,
    ) {
        let Some(&row) = self.get_row(owner, command.conversation) else { return };
        let (row_id, Range { mut start, end }) =
            ((owner.index, row.key), command.sequences.clone());
        let mut has_new_exclusion = false;
        for &next in command.live_sequences.iter().chain([&end]) {
            has_new_exclusion |=
                self.exclusions.exclude_range(row_id, row.read_sequence, start..next, Rules::V0_5);
            start = next.saturating_add(1);
        }
        let is_deferred = self.exclusions.deferred_recounts.contains_key(&row_id);
        // The recount may have started again since this step was built.
        if self
            .exclusions
            .recounts
            .get(&row_id)
            .is_some_and(|it| command.sequences.start <= it.start)
        {
            self.exclusions.limit_recount(row_id, end);
        }
        if has_new_exclusion || is_deferred {
            self.mark_row_changed(owner, command.conversation, effects);
        }
    }

    /// Lists the peers of `owner` that live in `cell`.
    pub(super) fn list_peers(
        &self,
        owner: AccountKey,
        cell: CellId,
    ) -> impl Iterator<Item = AccountKey> {
        let (rows, peer) = (&self.get_inbox(owner).rows, AccountKey { cell, index: 0 });
        let rows = &rows[rows.partition_point(|row| row.key < RowKey::Direct { peer })..];
        rows.iter().map_while(move |row| row.key.get_peer().filter(|peer| peer.cell == cell))
    }

    /// Lists the cells that hold a peer of `owner`.
    pub(super) fn list_peer_cells(&self, owner: AccountKey) -> Vec<CellId> {
        // Direct conversations come first, in the order of their peers' cells.
        let mut rows = self.get_inbox(owner).rows.as_slice();
        let cells = std::iter::from_fn(|| {
            let cell = rows.first()?.key.get_peer()?.cell;
            let is_in_cell = |row: &Row| row.key.get_peer().is_some_and(|peer| peer.cell == cell);
            rows = &rows[rows.partition_point(is_in_cell)..];
            Some(cell)
        });
        cells.collect()
    }

    /// Removes and returns the oldest changes of `owner`, if its log is full.
    pub(super) fn take_old_changes(&mut self, owner: AccountKey) -> Option<OldChanges> {
        let inbox = &mut **self.inboxes.get_mut(owner.index)?;
        let log = inbox.log.split_off_oldest()?;
        let keys = log.list_row_indexes().map(|it| (it, inbox.get_row_key(it, owner))).collect();
        Some(OldChanges { keys, log })
    }

    pub(crate) fn reset_times(&mut self, index: u32) {
        if let Some(inbox) = self.inboxes.get_mut(index) {
            inbox.log.reset_times();
        }
    }

    pub(crate) fn set_index_gaps(&mut self, gaps: &[Range<u32>]) {
        self.inboxes.set_gaps(gaps);
    }

    /// Restarts the log of the account `index` at a higher position, which expires every cursor.
    pub(crate) fn skip_positions(&mut self, index: u32) {
        let log = &mut self.inboxes.get_or_default(index).log;
        *log = ChangeLog::from_position(log.get_last_position() + SKIPPED_POSITION_COUNT);
    }

    pub(super) fn mark_read(
        &mut self,
        owner: AccountKey,
        command: &MarkRead,
        rules: Rules,
        effects: &mut Effects,
    ) -> Result<(), Error> {
        let row_index =
            self.find_row(owner, command.conversation).ok_or_else(super::create_not_found_error)?;
        let inbox = &mut **self.inboxes.get_or_default(owner.index);
        if inbox.recent_reads.is_repeat(command.write)? {
            return Ok(());
        }
        let (sequence, last) = (command.sequence, inbox.rows[row_index].progress.last_sequence);
        if sequence > last {
            let detail = format!("sequence must be at most {last}, but is {sequence}");
            return Err(Error::new(ErrorCode::InvalidRequest, detail).with_field("sequence"));
        }
        self.record_read(owner, command.write);
        self.raise_read_position(owner, command.conversation, sequence, rules, effects);
        Ok(())
    }

    /// Returns whether `write` is among the last read positions of `owner`, or an error if only its key is.
    pub(super) fn is_repeated_read(
        &self,
        owner: AccountKey,
        write: Option<WriteFingerprint>,
    ) -> Result<bool, Error> {
        self.get_inbox(owner).recent_reads.is_repeat(write)
    }

    pub(super) fn record_read(&mut self, owner: AccountKey, write: Option<WriteFingerprint>) {
        self.inboxes.get_or_default(owner.index).recent_reads.record_write(write);
    }

    /// Marks a row as read up to `sequence`, which it has. Returns whether its position has risen.
    pub(super) fn raise_read_position(
        &mut self,
        owner: AccountKey,
        conversation: ConversationKey,
        sequence: u64,
        rules: Rules,
        effects: &mut Effects,
    ) -> bool {
        let Some(row_index) = self.find_row(owner, conversation) else { return false };
        let inbox = &mut **self.inboxes.get_or_default(owner.index);
        let has_risen = sequence > inbox.rows[row_index].read_sequence;
        inbox.raise_read_sequence(row_index, sequence);
        let row_id = (owner.index, inbox.rows[row_index].key);
        self.exclusions.remove_read_ranges(row_id, sequence);
        self.withheld.remove_read_ranges(row_id, sequence);
        if self.unused_rows.remove(&row_id).is_some() && !has_risen && rules >= Rules::V0_6 {
            // The row is no longer a request.
            inbox.mark_changed(row_index, inbox.log.get_last_position());
        }
        inbox.limit_log(owner, rules, effects);
        has_risen
    }

    /// Fills an inbox that has never changed with fully read rows, which have no events.
    pub(super) fn import_rows(&mut self, owner: AccountKey, rows: &[(ConversationKey, u64)]) {
        let inbox = &mut **self.inboxes.get_or_default(owner.index);
        if inbox.log.get_last_position() > 0 {
            return;
        }
        inbox.log = ChangeLog::from_position(rows.len() as u64);
        inbox.rows.reserve_exact(rows.len());
        for (&(conversation, last_sequence), position) in rows.iter().zip(1..) {
            inbox.rows.extend(RowKey::new(owner, conversation).map(|key| Row {
                progress: Progress { last_sequence, deletion_count: 0 },
                read_sequence: last_sequence,
                ..Row::new(key, position)
            }));
        }
        inbox.rows.sort_by_key(|row| row.key);
        inbox.rows.dedup_by_key(|row| row.key);
    }

    fn find_row(&self, owner: AccountKey, conversation: ConversationKey) -> Option<usize> {
        self.get_inbox(owner).find_row(RowKey::new(owner, conversation)?).ok()
    }

    fn get_inbox(&self, owner: AccountKey) -> &Inbox {
        static EMPTY: LazyLock<Inbox> = LazyLock::new(Inbox::default);
        self.inboxes.get(owner.index).map_or(&EMPTY, |inbox| inbox)
    }
}

impl Inbox {
    fn find_row(&self, key: RowKey) -> Result<usize, usize> {
        self.rows.binary_search_by_key(&key, |row| row.key)
    }

    fn get_row_key(&self, row_index: u32, owner: AccountKey) -> RowKey {
        match row_index {
            NO_ROW => RowKey::Direct { peer: owner },
            _ => self.rows[row_index as usize].key,
        }
    }

    fn limit_log(&mut self, owner: AccountKey, rules: Rules, effects: &mut Effects) {
        if rules < Rules::V0_5 {
            self.log.remove_excess_entries();
        } else if self.log.is_full() {
            effects.push(crate::Effect::Messaging(Effect::ChangeLogFull(owner.index)));
        }
    }

    /// Inserts a new row with `key`, or else the `returning` one, which is no event.
    fn insert_row(&mut self, key: RowKey, returning: Option<Row>) -> usize {
        let row_index = self.rows.partition_point(|row| row.key < key);
        self.log.shift_row_indexes(row_index as u32);
        let kind = if returning.is_some() { ChangeKind::RowChanged } else { ChangeKind::Joined };
        let change_position = self.log.push_change(row_index as u32, kind, 0);
        let row = returning.unwrap_or(Row::new(key, change_position));
        if self.rows.len() == self.rows.capacity() {
            self.rows.reserve_exact(1 + self.rows.len() / SPARE_ROW_DIVISOR);
        }
        self.rows.insert(row_index, Row { change_position, ..row });
        row_index
    }

    /// Returns whether the records include the owner's return to the conversation.
    fn merge_records(
        &mut self,
        row_index: usize,
        spans: &[Span],
        last_sequence: u64,
        rules: Rules,
    ) -> bool {
        let (row, mut has_rejoined) = (&mut self.rows[row_index], false);
        for span in spans {
            let known_sequence = row.progress.last_sequence;
            let sequences = span.select_sequences(known_sequence, last_sequence);
            if sequences.is_empty() {
                continue;
            }
            let is_rejoining = (1..=span.previous_sequence).contains(&known_sequence)
                && !(rules >= Rules::V0_7 && is_continuation(spans, span));
            if is_rejoining {
                has_rejoined = true;
                self.log.push_change(row_index as u32, ChangeKind::Joined, 0);
            }
            if known_sequence == 0 || rules < Rules::V0_4 {
                row.read_sequence = row.read_sequence.max(span.previous_sequence);
            }
            row.progress.last_sequence = *sequences.end();
            row.activity_position = self.log.push_messages(row_index as u32, sequences);
            row.change_position = row.activity_position;
        }
        has_rejoined
    }

    fn merge_deletions(&mut self, row_index: usize, update: &Update) {
        let (row, row_index) = (&mut self.rows[row_index], row_index as u32);
        let is_count_new = update.progress.deletion_count > row.progress.deletion_count;
        // The notice of a `Topic::DeletionV1` has no number, so only the log identifies its repeat.
        let new_deletion = update.deleted_sequence.filter(|&sequence| {
            !self.log.contains_change(row_index, ChangeKind::Deleted, sequence)
        });
        if let Some(sequence) = new_deletion {
            self.log.push_change(row_index, ChangeKind::Deleted, sequence);
        } else if is_count_new {
            self.log.push_change(row_index, ChangeKind::RowChanged, 0);
        }
        if is_count_new {
            row.progress.deletion_count = update.progress.deletion_count;
            row.change_position = self.log.get_last_position();
        }
    }

    /// Gives a row a `change_position` after `position`, so that a list by `since` returns it.
    fn mark_changed(&mut self, row_index: usize, position: u64) {
        if self.log.get_last_position() == position {
            self.log.push_change(row_index as u32, ChangeKind::RowChanged, 0);
        }
        self.rows[row_index].change_position = self.log.get_last_position();
    }

    fn raise_read_sequence(&mut self, row_index: usize, sequence: u64) {
        let row = &mut self.rows[row_index];
        if sequence > row.read_sequence {
            row.read_sequence = sequence;
            row.change_position =
                self.log.push_change(row_index as u32, ChangeKind::Read, sequence);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repeated_deletion_notice_with_a_higher_count_adds_no_event() {
        let owner = AccountKey { cell: CellId(1), index: 0 };
        let mut inboxes = Inboxes::default();
        for deletion_count in [1, 2] {
            let update = Update {
                conversation: ConversationKey::Group { creator: owner, number: 0 },
                progress: Progress { last_sequence: 8, deletion_count },
                deleted_sequence: Some(8),
                sender: None,
                now: Timestamp(0),
            };
            inboxes.merge_update(
                owner,
                &[Span::ALL],
                &update,
                &[],
                CellClock::default(),
                &mut Effects::new(),
            );
        }
        let changes = inboxes.list_changes(owner, 0).unwrap();
        assert_eq!(changes.filter(|change| change.kind == ChangeKind::Deleted).count(), 1);
    }

    #[test]
    fn page_tests_only_its_own_rows_and_one_more() {
        let owner = AccountKey { cell: CellId(1), index: 0 };
        let to_group = |number| ConversationKey::Group { creator: owner, number };
        let mut inboxes = Inboxes::default();
        inboxes.import_rows(owner, &Vec::from_iter((0..1000).map(|it| (to_group(it), 0))));
        for (range, expected) in
            [(RowRange::ActiveBefore(501), [499, 497]), (RowRange::ChangedAfter(500), [503, 501])]
        {
            let test_count = std::cell::Cell::new(0);
            let (page, has_more) = inboxes.select_rows(owner, range, 2, &[], |row| {
                test_count.update(|count| count + 1);
                row.activity_position.is_multiple_of(2)
            });
            assert_eq!(Vec::from_iter(page.iter().map(|it| it.0)), expected.map(to_group));
            assert!(has_more && test_count.get() <= 6, "test_count is {}", test_count.get());
        }
    }

    #[test]
    fn full_inbox_replaces_its_least_recently_changed_row() {
        let owner = AccountKey { cell: CellId(1), index: 0 };
        let to_group = |number| ConversationKey::Group { creator: owner, number };
        let row_count = MAX_LISTED_CONVERSATIONS as u32;
        let mut inboxes = Inboxes::default();
        let rows = Vec::from_iter((0..row_count).map(|number| (to_group(number), 0)));
        inboxes.import_rows(owner, &rows);
        let progress = Progress { last_sequence: 1, deletion_count: 0 };
        for conversation in [0, 5, row_count].map(to_group) {
            let now = Timestamp(0);
            let update =
                Update { conversation, progress, deleted_sequence: None, sender: None, now };
            inboxes.merge_update(
                owner,
                &[Span::ALL],
                &update,
                &[],
                CellClock::default(),
                &mut Effects::new(),
            );
        }
        assert_eq!(inboxes.get_inbox(owner).rows.len(), MAX_LISTED_CONVERSATIONS);
        assert!(inboxes.get_row(owner, to_group(1)).is_none());
        let changes = inboxes.list_changes(owner, row_count.into()).unwrap();
        let expected = [0, 5, row_count, row_count].map(to_group);
        assert_eq!(Vec::from_iter(changes.map(|change| change.conversation)), expected);
    }
}
