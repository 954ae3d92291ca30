//! Likes, the counts of posts, and notifications.
//!
//! An account's cell logs what the account adds to others' posts, and gathers the resulting
//! [`Activity`] by target. A target's cell applies each batch of it exactly once. No like is sent to a
//! follower: the author's cell publishes the changed counts in rounds, and each follower cell commits those that it shows.

mod activity;
mod contributions;
mod counts;
mod mention_parser;
mod mentions;
mod notifications;
mod omissions;
mod shown_counts;

use zimra_protocol::api::PostCounts;
use zimra_protocol::{CellId, Error, PostKey};

pub(crate) use activity::{
    Activity, Subject, apply_batch, finish_batches, list_settled_batches, record_activity,
};
pub use activity::{ActivityBatch, MAX_BATCH_ROW_COUNT};
pub use contributions::{
    Contribution, CountKind, RetractContributions, SetLiked, build_like_record, find_recent_like,
};
pub(crate) use contributions::{CountKey, record_post, record_post_deletion, start_retraction};
pub use counts::{
    ChangedVersions, CompleteCounts, PublishCounts, StoredCounts, build_counts_record, find_counts,
    get_partial_counts,
};
pub(crate) use counts::{list_changed_counts, record_link};
pub use mention_parser::parse_mentions;
pub use mentions::{PendingMentions, ResolveMentions};
pub use notifications::{
    FlushNotifications, MarkNotificationsRead, StoredNotification, count_unread_records,
};
pub(crate) use omissions::record_omissions;
pub use omissions::{Omission, RecordOmissions};
pub(crate) use shown_counts::apply_updates;
pub use shown_counts::{
    CountsUpdate, DatedCounts, ShowCounts, ShowLowerBounds, ShownCounts, UncachedCounts,
    is_update_new,
};

use crate::checkpoint::checkpoint_fields;
use crate::{CellState, Effects, Table, define_requests, publishing};

/// The engagement state of one cell. Its history is in streams.
#[derive(Default)]
pub struct Engagement {
    /// The activity that is in no batch yet, by the cell and index of its target.
    open_activities: Table<(CellId, u32, Subject), Activity>,
    /// By destination, the one batch that may be undelivered.
    sealed_batches: Table<CellId, ActivityBatch>,
    last_batch_number: u64,
    /// By source cell, the number of the last batch that was applied.
    applied_batches: Table<CellId, u64>,
    /// By author index and post number, the counts that have changed last.
    count_entries: Table<(u32, u32), counts::CountEntry>,
    /// Rises with every change of `count_entries`.
    count_version: u64,
    /// The entries that lack their archived part, with the length of the author's stream at their creation.
    pub incomplete_counts: Table<(u32, u32), u64>,
    /// By author index, the counts that [`PublishCounts`] has yet to publish.
    pub changed_authors: Table<u32, ChangedVersions>,
    /// By recipient index, the notifications that merge until a [`FlushNotifications`].
    merging_notifications: Table<(u32, Subject), Activity>,
    /// By account index, the last notification that is read.
    read_sequences: Table<u32, u64>,
    /// The local posts whose mentions have yet to be looked up.
    pub pending_mentions: Table<PostKey, PendingMentions>,
    /// By the index of a deleted account, its newest contribution that still counts.
    pub retractions: Table<u32, u64>,
}

checkpoint_fields!(Engagement {
    open_activities,
    sealed_batches,
    last_batch_number,
    applied_batches,
    count_entries,
    count_version,
    incomplete_counts,
    changed_authors,
    merging_notifications,
    read_sequences,
    pending_mentions,
    retractions,
});

impl Engagement {
    /// Returns the batch that `destination` may lack.
    pub(crate) fn get_batch(&self, destination: CellId) -> ActivityBatch {
        self.sealed_batches.get(&destination).cloned().unwrap_or_default()
    }

    /// Returns whether a [`PublishCounts`] or a [`FlushNotifications`] is due.
    pub fn has_pending_round(&self) -> bool {
        !self.changed_authors.is_empty() || !self.merging_notifications.is_empty()
    }
}

define_requests! {
    Engagement: Command -> Outcome {
        SetLiked -> (),
        RetractContributions -> (),
        CompleteCounts -> (),
        PublishCounts -> (),
        FlushNotifications -> (),
        MarkNotificationsRead -> (),
        ResolveMentions -> (),
        ShowCounts -> Vec<PostCounts>,
        RecordOmissions -> (),
        ShowLowerBounds -> Vec<PostCounts>,
    }
}

pub(crate) fn apply_command(
    state: &mut CellState,
    command: Command,
    effects: &mut Effects,
) -> Result<Outcome, Error> {
    Ok(match command {
        Command::SetLiked(it) => Outcome::SetLiked(contributions::set_liked(state, it, effects)?),
        Command::MarkNotificationsRead(it) => {
            Outcome::MarkNotificationsRead(notifications::mark_read(state, it, effects)?)
        }
        Command::ShowCounts(it) => Outcome::ShowCounts(shown_counts::show_counts(state, it)?),
        Command::ShowLowerBounds(it) => {
            Outcome::ShowLowerBounds(shown_counts::raise_all_counts(state, it.0, false))
        }
        Command::RetractContributions(it) => {
            contributions::retract_contributions(state, it, effects);
            Outcome::RetractContributions(())
        }
        Command::CompleteCounts(it) => {
            counts::complete_counts(state, it, effects);
            Outcome::CompleteCounts(())
        }
        Command::PublishCounts(it) => {
            counts::publish_counts(state, it);
            Outcome::PublishCounts(())
        }
        Command::FlushNotifications(it) => {
            it.0.into_iter().for_each(|index| notifications::flush_merged(state, index, effects));
            Outcome::FlushNotifications(())
        }
        Command::RecordOmissions(it) => {
            record_omissions(state, it);
            Outcome::RecordOmissions(())
        }
        Command::ResolveMentions(it) => {
            mentions::resolve_mentions(state, it, effects);
            Outcome::ResolveMentions(())
        }
    })
}

/// Starts the holder's task for `effect`.
fn start_task(effects: &mut Effects, effect: publishing::Effect) {
    if !matches!(effects.last(), Some(crate::Effect::Publishing(last)) if *last == effect) {
        effects.push(crate::Effect::Publishing(effect));
    }
}
