//! What a cell does after a forced recovery: it skips every number that it may have issued and lost.
//!
//! Other cells, caches, the archive and users' devices still hold those numbers. Issuing one again
//! would give a new account a lost one's conversations, hide a new message behind a lost one, or make
//! a new block look outdated. The cell cannot know how many it lost, so it skips a fixed range of
//! each counter, which is far more than a replica can lag behind.
//!
//! Counters of accounts jump at once. A stream may have been lost whole, so it jumps with its next
//! record, to a floor that follows from the number of recoveries.

mod announcements;
mod distances;
mod lost_batches;
mod lost_records;
mod uncertain_commands;

use std::ops::{Range, RangeInclusive};

pub(crate) use announcements::apply_notices;
pub use announcements::{AnnounceRecovery, Announcements, RecoveryNotice};
pub use lost_batches::{
    DeleteRecords, LostBatches, RepeatErasures, build_deletion, list_reported_versions,
};
pub use lost_records::ReserveVersions;
use serde::{Deserialize, Serialize};

use crate::checkpoint::checkpoint_fields;
use crate::publishing::{RecountPosts, recount_posts, start_post_recount};
use crate::rules::{SetRules, set_rules};
use crate::streams::{RecordId, StreamId, StreamKey};
use crate::{CellState, Effects, Rules, Table, define_requests};

/// The bits of a post's sequence number, and of its author's revision, below the recovery count.
pub const POST_NUMBER_BITS: u32 = 24;
/// Users see these numbers, so the floor is a round one.
pub(crate) const MESSAGES_PER_RECOVERY: u64 = 1_000_000_000;
/// Account indexes of the cell, and session numbers of each account.
const SKIPPED_INDEX_COUNT: u32 = 1_000_000;
/// Positions of each inbox and feed, and versions of the cell's follows and blocks.
pub(crate) const SKIPPED_POSITION_COUNT: u64 = 64_000_000;
/// Keeps account indexes within 28 bits, and inbox positions within 34.
const MAX_RECOVERY_COUNT: u8 = 250;

/// The numbers that forced recoveries have skipped. It is empty in almost every cell.
#[derive(Default)]
pub struct Gaps {
    /// For each recovery, the first account index that it skipped.
    account_indexes: Table<u32, ()>,
    /// By the first record after a gap, the first sequence number in that gap.
    sequences: Table<RecordId, u64>,
    /// The archive batches that may have been lost, until their erasures are repeated.
    pub lost_batches: LostBatches,
}

checkpoint_fields!(Gaps { account_indexes, sequences, lost_batches.ends });

impl Gaps {
    /// Returns whether the cell has never had a forced recovery.
    #[inline]
    pub(crate) fn is_empty(&self) -> bool {
        self.account_indexes.is_empty()
    }

    /// Lists the sequence numbers that `stream` has skipped, in ascending order.
    pub fn list_sequences(&self, stream: StreamKey) -> impl Iterator<Item = Range<u64>> {
        let id = stream.to_id();
        let rows = (!self.is_empty()).then(|| self.sequences.range((id, 0)..=(id, u64::MAX)));
        rows.into_iter().flatten().map(|(&(_, end), &start)| start..end)
    }

    pub(crate) fn contains_sequence(&self, stream: StreamKey, sequence: u64) -> bool {
        self.list_sequences(stream).any(|gap| gap.contains(&sequence))
    }

    /// Returns whether a recovery has skipped the account `index`, which it may have lost.
    pub(crate) fn contains_account(&self, index: u32) -> bool {
        self.list_account_indexes().any(|gap| gap.contains(&index))
    }

    /// Returns the number of the cell's forced recoveries.
    pub fn count_recoveries(&self) -> u8 {
        self.list_account_indexes().count() as u8
    }

    /// Returns the number above which new records and versions of `stream` are numbered.
    #[inline]
    pub(crate) fn get_floor(&self, stream: StreamKey) -> u64 {
        if self.is_empty() || self.list_account_indexes().all(|gap| gap.end <= stream.to_id().owner)
        {
            // The owner signed up after the last recovery, so nothing of the stream was lost.
            return 0;
        }
        let recovery_count = u64::from(self.count_recoveries());
        match stream {
            StreamKey::Conversation(_) | StreamKey::Reports(_) | StreamKey::Notifications(_) => {
                recovery_count * MESSAGES_PER_RECOVERY
            }
            StreamKey::Posts(_) | StreamKey::Media(..) => recovery_count << POST_NUMBER_BITS,
            // In the archive the newest record wins, and a cursor of replies or likes has the recovery count.
            StreamKey::Replies(_)
            | StreamKey::Changes(_)
            | StreamKey::Passes(_)
            | StreamKey::FileMarkers(_)
            | StreamKey::Acts(_)
            | StreamKey::DeferredDeletions(_)
            | StreamKey::ReplyHeaders(_)
            | StreamKey::Contributions(_)
            | StreamKey::Counts(_)
            | StreamKey::Results(..) => 0,
        }
    }

    pub(crate) fn insert_sequences(&mut self, stream: StreamId, sequences: Range<u64>) {
        self.sequences.insert((stream, sequences.end), sequences.start);
    }

    fn list_account_indexes(&self) -> impl Iterator<Item = Range<u32>> {
        let starts = self.account_indexes.iter().take(MAX_RECOVERY_COUNT.into());
        starts.map(|(&start, ())| start..start.saturating_add(SKIPPED_INDEX_COUNT))
    }
}

pub(crate) fn skip_lost_numbers(state: &mut CellState) {
    for index in Vec::from_iter(state.accounts.list_indexes()) {
        state.accounts.skip_session_numbers(index, SKIPPED_INDEX_COUNT);
        state.messaging.inboxes.skip_positions(index);
        state.publishing.feeds.skip_positions(index);
    }
    state.publishing.skip_versions();
    crate::messaging::forget_suspensions(state, |_, _| true);
    state.streams.gaps.account_indexes.insert(state.accounts.get_next_index(), ());
    apply_index_gaps(state);
    if state.clock.get_rules() >= Rules::V0_5 {
        lost_batches::record_lost_batches(state);
    }
}

/// Does for a forced recovery under earlier rules what [`Rules::V0_5`] does at once. The archive may
/// have applied deletions that the cell lost, and may no longer list them.
pub(crate) fn complete_earlier_recovery(state: &mut CellState) {
    if state.streams.gaps.is_empty() {
        return;
    }
    lost_batches::record_lost_batches(state);
    announcements::record_archive_mismatch(state);
    for index in Vec::from_iter(state.accounts.list_indexes()) {
        start_post_recount(state, index);
    }
}

/// The first command of a new cell that may have existed before, and was lost with its directory entry.
/// It skips one range for each forced recovery of its directory shard, and of the lost cell.
/// The cell announces that like a recovery, so that the others drop their copies of the lost state.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SkipLostCell(pub u8);

/// [`SkipLostCell`] as 0.5.0 logged it, which no other cell hears of. Only replay uses it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SkipLostCellV1(u8);

fn skip_lost_cell(state: &mut CellState, range_count: u8, effects: &mut Effects) {
    set_rules(state, SetRules(Rules::V0_5), effects);
    for _ in state.streams.gaps.count_recoveries()..range_count {
        skip_lost_numbers(state);
    }
}

define_requests! {
    Recovery: Command -> Outcome {
        RepeatErasures -> (),
        AnnounceRecovery -> (),
        ReserveVersions -> Option<RangeInclusive<u64>>,
        DeleteRecords -> (),
        RecountPosts -> (),
        SkipLostCellV1 -> (),
        SkipLostCell -> (),
    }
}

pub(crate) fn apply_command(
    state: &mut CellState,
    command: Command,
    effects: &mut Effects,
) -> Outcome {
    match command {
        Command::AnnounceRecovery(command) => {
            announcements::announce_recovery(state, command, effects);
            Outcome::AnnounceRecovery(())
        }
        Command::RepeatErasures(command) => {
            lost_batches::repeat_erasures(state, command, effects);
            Outcome::RepeatErasures(())
        }
        Command::ReserveVersions(command) => {
            Outcome::ReserveVersions(lost_records::reserve_versions(state, command, effects))
        }
        Command::DeleteRecords(command) => {
            lost_batches::delete_records(state, command, effects);
            Outcome::DeleteRecords(())
        }
        Command::SkipLostCellV1(SkipLostCellV1(range_count)) => {
            skip_lost_cell(state, range_count, effects);
            state.announcements.record_notice(RecoveryNotice::from_state(state));
            Outcome::SkipLostCellV1(())
        }
        Command::SkipLostCell(SkipLostCell(range_count)) => {
            skip_lost_cell(state, range_count, effects);
            Outcome::SkipLostCell(())
        }
        Command::RecountPosts(command) => {
            recount_posts(state, command);
            Outcome::RecountPosts(())
        }
    }
}

/// Tells each table by account index which indexes it has no values for.
pub(crate) fn apply_index_gaps(state: &mut CellState) {
    let gaps = Vec::from_iter(state.streams.gaps.list_account_indexes());
    state.accounts.set_index_gaps(&gaps);
    state.messaging.inboxes.set_index_gaps(&gaps);
    state.publishing.authors.set_gaps(&gaps);
    state.publishing.feeds.set_index_gaps(&gaps);
}

#[cfg(test)]
mod tests {
    use super::*;

    /// It does not end if a recovery visits the indexes that earlier ones have skipped.
    #[test]
    fn cell_survives_every_permitted_recovery() {
        let mut state = CellState::from_cell(zimra_protocol::CellId(1));
        (0..MAX_RECOVERY_COUNT).for_each(|_| skip_lost_numbers(&mut state));
        assert_eq!(state.streams.gaps.count_recoveries(), MAX_RECOVERY_COUNT);
    }
}
