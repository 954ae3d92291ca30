//! [`CellState`]: the replicated state of one cell, and the dispatch of commands to its modules.

use bytes::Bytes;
use zimra_protocol::codec::{self, DecodeError, Encoded};
use zimra_protocol::{CellId, Error, ErrorCode, GroupId, StateMachine};

use crate::accounts::{self, AccountLimit, Accounts, Erasures, SignInLimits, TokenBucket};
use crate::checkpoint::{self, checkpoint_fields};
use crate::command::SendTarget;
use crate::engagement::{self, Engagement};
use crate::media::{self, MediaState};
use crate::messaging::{self, Messaging, SendIntents};
use crate::outbox::{self, DeliveryClass, Outbox};
use crate::publishing::{self, FollowHistories, Publishing};
use crate::push::{self, Subscriptions};
use crate::streams::Streams;
use crate::{
    Applied, CellClock, Command, Effect, Effects, Outcome, Table, clock, recorded_write, recovery,
    rules,
};

/// Marks the chunks of [`crate::Gaps`], and is no format version. They come first, because a table
/// by account index stores no keys.
const GAP_CHUNK_PREFIX: &[u8] = &[u8::MAX];

/// Everything that moves with a cell from satellite to satellite.
pub struct CellState {
    /// The cell.
    pub cell: CellId,
    /// Accounts and sessions.
    pub accounts: Accounts,
    /// Conversations and inboxes.
    pub messaging: Messaging,
    /// Follows, blocks and feeds.
    pub publishing: Publishing,
    /// The records of conversations, posts and reply lists.
    pub streams: Streams,
    /// The changes that other cells have yet to learn.
    pub outbox: Outbox,
    /// The sends to other cells that the inboxes may not reflect yet.
    pub send_intents: SendIntents,
    /// The time by which stored state expires.
    pub clock: CellClock,
    /// The failed and successful sign-ins of each account, by source.
    pub sign_in_limits: SignInLimits,
    /// What remains to be erased of deleted accounts.
    pub erasures: Erasures,
    /// The forced recoveries that the cell has acted on.
    pub announcements: recovery::Announcements,
    /// What the follows of each feed skipped and replaced.
    pub follow_histories: FollowHistories,
    /// The indexes of the accounts that may not own their handles.
    pub unfinished_sign_ups: Table<u32, ()>,
    /// By account index, the rate limits that a holder has found in heavy use.
    pub saved_buckets: Table<(u32, AccountLimit), TokenBucket>,
    /// The `memory_kib` and `iteration_count` of the hashes that password changes replaced at another cost.
    pub former_hash_costs: Table<(u32, u32), ()>,
    /// How often archived records may have changed without a notice.
    pub archive_mismatch_count: Option<u32>,
    /// By account index, the unfinished recounts of posts.
    pub post_recounts: Table<u32, publishing::PostRecount>,
    /// Uploads, quotas, expiries and avatars.
    pub media: MediaState,
    /// The push subscriptions of sessions.
    pub push: Subscriptions,
    /// Likes, the counts of posts, and notifications.
    pub engagement: Engagement,
    /// The hashes of the codes that replace forgotten passwords.
    pub recovery_codes: accounts::RecoveryCodes,
    /// The open reports of the cell's accounts.
    pub reports: crate::moderation::Reports,
    /// The files of the cell's accounts that open reports name.
    pub media_holds: crate::media::Holds,
    /// By sequence number, the files of each open report that has any.
    pub reported_files: Table<u64, Vec<zimra_protocol::MediaKey>>,
    /// The counts of posts that the cell's accounts may have seen.
    pub shown_counts: engagement::ShownCounts,
    /// The recently changed counts of other posts.
    pub uncached_counts: engagement::UncachedCounts,
    /// The reply links that are removed, and that the holder has yet to erase.
    pub removed_reply_links: Table<publishing::ReplyLink, ()>,
    /// By partition and end of a range of lost archive versions, its start. A former holder can still have its erasures.
    pub lost_batch_starts: Table<(u32, u64), u64>,
    /// The messages that can still be edited.
    pub edit_windows: messaging::EditWindows,
    /// The ranges of expiring files that later uploads may extend.
    pub open_expiry_ranges: crate::media_expiries::OpenRanges,
    /// By account index, the notifications that pages omit although they are not erased.
    pub omitted_notifications: Table<(u32, engagement::Omission), ()>,
    /// What messages and reports do to files.
    pub file_effects: crate::file_effects::FileEffects,
    /// How often each incomplete upload has discarded its parts, if it has.
    pub discard_counts: Table<zimra_protocol::MediaName, u32>,
    /// By the index of a deleted account, the retracted removals whose earlier additions are not retracted yet.
    pub unmatched_removals: Table<(u32, Option<engagement::CountKey>), u32>,
    /// The forced recoveries before [`crate::Rules::V0_7`], if any. No cursor of likes counts them.
    pub earlier_recovery_count: Option<u8>,
    /// The result of a [`crate::moderation::KeepPlainCursors`].
    pub plain_cursor_generation: Option<u64>,
}

// Sections are numbered in this order, so a new one must come last.
checkpoint_fields!(CellState {
    accounts,
    messaging.conversations.groups,
    messaging.conversations.former_members,
    messaging.conversations.deletion_counts,
    messaging.inboxes.inboxes,
    publishing.authors,
    publishing.feeds,
    publishing.blocks.outgoing,
    publishing.blocks.ended,
    publishing.blocks.incoming,
    publishing.blocks.version,
    publishing.pending_expansions,
    publishing.expansion_version,
    publishing.pending_reply_links,
    publishing.follow_version,
    streams.tails,
    streams.erasures,
    streams.partitions,
    streams.refusals,
    outbox.interactive.end_position,
    outbox.interactive.entries,
    outbox.interactive.backlog,
    outbox.bulk,
    send_intents,
    messaging.applied_deletions_v2,
    messaging.applied_deletions,
    messaging.inboxes.exclusions.ranges,
    clock.time_us,
    sign_in_limits,
    messaging.previews,
    messaging.peer_names,
    erasures.accounts,
    erasures.conversations,
    clock.rules,
    erasures.rejoined_conversations,
    streams.audits,
    outbox.entry_times,
    messaging.inboxes.exclusions.blocks,
    messaging.inboxes.exclusions.recounts,
    messaging.inboxes.unused_rows,
    messaging.unsettled_records,
    messaging.peer_revisions,
    follow_histories.by_account,
    unfinished_sign_ups,
    saved_buckets,
    announcements,
    former_hash_costs,
    messaging.inboxes.exclusions.deferred_recounts,
    messaging.inboxes.evictions.order,
    messaging.inboxes.evictions.rows,
    outbox.interactive.series.topics,
    outbox.interactive.series.ranges,
    archive_mismatch_count,
    post_recounts,
    outbox.interactive.series.chunks,
    messaging.applied_names,
    messaging.succession,
    streams.memberships,
    messaging.inboxes.detached_rows,
    media,
    messaging.annotation_reaches,
    messaging.positions,
    push.accounts,
    engagement,
    follow_histories.backfills,
    recovery_codes,
    messaging.row_settings,
    reports,
    messaging.invites,
    media_holds,
    reported_files,
    shown_counts.entries,
    shown_counts.evictions,
    removed_reply_links,
    messaging.conversations.unconfirmed_members,
    messaging.inboxes.withheld.blocks,
    messaging.inboxes.withheld.recounts,
    lost_batch_starts,
    uncached_counts,
    edit_windows,
    streams.has_all_read_sequences,
    messaging.inboxes.withheld.deferred_recounts,
    messaging.inboxes.formerly_full_inboxes,
    publishing.blocks.replaced,
    messaging.conversations.unconfirmed_spans,
    messaging.adders,
    open_expiry_ranges,
    streams.under_replicated_completions,
    omitted_notifications,
    messaging.row_checks,
    messaging.lost_conversations,
    messaging.sent_positions,
    push.revisions,
    push.last_revision,
    file_effects,
    discard_counts,
    unmatched_removals,
    shown_counts.lower_bounds,
    earlier_recovery_count,
    plain_cursor_generation,
    messaging.erased_targets,
});

impl CellState {
    /// Returns the empty state of `cell`.
    pub fn from_cell(cell: CellId) -> Self {
        Self {
            cell,
            accounts: Accounts::default(),
            messaging: Messaging::default(),
            publishing: Publishing::default(),
            streams: Streams::new(cell),
            outbox: Outbox::default(),
            send_intents: SendIntents::default(),
            clock: CellClock::default(),
            sign_in_limits: SignInLimits::default(),
            erasures: Erasures::default(),
            announcements: Default::default(),
            follow_histories: FollowHistories::default(),
            unfinished_sign_ups: Table::default(),
            saved_buckets: Table::default(),
            former_hash_costs: Table::default(),
            archive_mismatch_count: None,
            post_recounts: Table::default(),
            media: MediaState::default(),
            push: Subscriptions::default(),
            engagement: Engagement::default(),
            recovery_codes: Table::default(),
            reports: Default::default(),
            media_holds: Default::default(),
            file_effects: Default::default(),
            discard_counts: Table::default(),
            reported_files: Table::default(),
            shown_counts: Default::default(),
            uncached_counts: Default::default(),
            removed_reply_links: Table::default(),
            lost_batch_starts: Table::default(),
            edit_windows: Default::default(),
            open_expiry_ranges: Table::default(),
            omitted_notifications: Table::default(),
            unmatched_removals: Table::default(),
            earlier_recovery_count: None,
            plain_cursor_generation: None,
        }
    }

    /// Returns the number of accounts whose home is the cell.
    pub fn get_account_count(&self) -> u32 {
        self.accounts.get_account_count()
    }

    /// Returns the index that the next account gets.
    pub fn get_next_account_index(&self) -> u32 {
        self.accounts.get_next_index()
    }

    /// Applies a decoded command.
    pub fn execute_command(&mut self, command: Command) -> Applied {
        let get_end = |state: &Self, class| state.outbox.get_queue(class).get_end_position();
        let previous_ends = DeliveryClass::ALL.map(|class| (class, get_end(self, class)));
        let mut effects = Effects::new();
        let outcome = recorded_write::apply_entry(self, command, &mut effects)
            .unwrap_or_else(Outcome::Refused);
        messaging::archive_full_logs(self, &effects);
        push::remove_closed_sessions(self, &effects);
        for (class, previous_end) in previous_ends {
            if get_end(self, class) != previous_end {
                effects.push(Effect::Outbox(class));
            }
        }
        Applied { outcome, effects }
    }

    /// Stops the satellite if a committed command does not decode. A replica that skipped it would
    /// differ from those that applied it.
    fn require_command(&self, command: Result<Command, DecodeError>) -> Command {
        command.unwrap_or_else(|error| {
            panic!("a committed command of cell {:?} does not decode: {error}", self.cell)
        })
    }

    /// Decodes the command within another. The nesting has one level, which bounds the recursion.
    pub(crate) fn unwrap_command(&self, command: &Encoded<Command>) -> Result<Command, Error> {
        match self.require_command(command.decode()) {
            Command::Keyed(_) | Command::Recorded(_) | Command::Exclusive(_) => {
                Err(Error::new(ErrorCode::Internal, "the wrapped command is invalid"))
            }
            command => Ok(command),
        }
    }

    pub(crate) fn dispatch_command(
        &mut self,
        command: Command,
        effects: &mut Effects,
    ) -> Result<Outcome, Error> {
        match command {
            Command::Accounts(command) => {
                accounts::apply_command(self, command, effects).map(Outcome::Accounts)
            }
            Command::Messaging(command) => {
                messaging::apply_command(self, command, effects).map(Outcome::Messaging)
            }
            Command::Publishing(command) => {
                publishing::apply_command(self, command, effects).map(Outcome::Publishing)
            }
            Command::Streams(command) => {
                Ok(Outcome::Streams(messaging::apply_stream_command(self, command)))
            }
            Command::Outbox(command) => {
                let batches = engagement::list_settled_batches(self, &command);
                let outcome = outbox::apply_command(self, command, effects);
                engagement::finish_batches(self, batches);
                Ok(Outcome::Outbox(outcome))
            }
            Command::Engagement(command) => {
                engagement::apply_command(self, command, effects).map(Outcome::Engagement)
            }
            Command::ImportV1(batch) => {
                self.dispatch_command(Command::Import(batch.into()), effects)
            }
            Command::Import(batch) => {
                accounts::import_batch(self, &batch)?;
                publishing::import_batch(self, &batch)?;
                messaging::import_batch(self, &batch)?;
                if self.clock.get_rules() >= crate::Rules::V0_7 && !batch.conversations.is_empty() {
                    self.edit_windows.admit_undated_messages();
                }
                Ok(Outcome::Imported)
            }
            Command::SkipLostNumbers => {
                recovery::skip_lost_numbers(self);
                Ok(Outcome::Skipped)
            }
            Command::Recovery(command) => {
                Ok(Outcome::Recovery(recovery::apply_command(self, command, effects)))
            }
            Command::Media(command) => media::apply_command(self, command).map(Outcome::Media),
            Command::Push(command) => push::apply_command(self, command).map(Outcome::Push),
            Command::Moderation(command) => {
                crate::moderation::apply_command(self, command, effects).map(Outcome::Moderation)
            }
            Command::Files(command) => {
                crate::file_effects::apply_command(self, command, effects).map(Outcome::Files)
            }
            Command::NoOperation => Ok(Outcome::Repeated),
            Command::Keyed(write) => write.apply_command(self, effects),
            Command::Recorded(write) => write.apply_command(self, effects),
            Command::Exclusive(write) => write.apply_command(self, effects),
            Command::AdvanceClock(command) => {
                clock::advance_clock(self, command);
                self.edit_windows.advance_time(self.clock.get_time());
                crate::moderation::expire_reports(self);
                crate::file_effects::expire_entries(self);
                Ok(Outcome::ClockAdvanced)
            }
            Command::SetRules(command) => {
                rules::set_rules(self, command, effects);
                Ok(Outcome::RulesSet)
            }
        }
    }
}

impl StateMachine for CellState {
    type Output = Applied;

    fn new(group: GroupId) -> Self {
        match group {
            GroupId::Cell { cell, .. } => Self::from_cell(cell),
            GroupId::Directory(_) => unreachable!("a directory shard has its own state machine"),
        }
    }

    fn prefetch_commands(commands: &[(&Self, &[u8])]) {
        for run in commands.chunk_by(|first, second| std::ptr::eq(first.0, second.0)) {
            crate::prefetch_value(run[0].0);
        }
        let find_target = |&(state, command)| Some((state, SendTarget::from_command(command)?));
        messaging::prefetch_sends(commands.iter().filter_map(find_target));
    }

    fn apply_command(&mut self, command: &Bytes) -> Applied {
        self.execute_command(self.require_command(codec::decode(command)))
    }

    fn take_checkpoint(&self) -> Box<dyn Iterator<Item = Bytes> + Send> {
        let gaps = Some(&self.streams.gaps).filter(|gaps| !gaps.is_empty());
        let gap_chunks = gaps.map(|gaps| checkpoint::take_checkpoint(gaps)).into_iter().flatten();
        let gap_chunks = gap_chunks.map(|chunk| Bytes::from([GAP_CHUNK_PREFIX, &chunk].concat()));
        Box::new(gap_chunks.chain(checkpoint::take_checkpoint(self)))
    }

    fn load_chunk(&mut self, chunk: &Bytes) -> Result<(), DecodeError> {
        let Some(chunk) = chunk.strip_prefix(GAP_CHUNK_PREFIX) else {
            return checkpoint::load_chunk(self, chunk);
        };
        checkpoint::load_chunk(&mut self.streams.gaps, chunk)?;
        recovery::apply_index_gaps(self);
        Ok(())
    }
}
