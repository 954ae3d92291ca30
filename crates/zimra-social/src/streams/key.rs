//! The names of streams, and their division into archive partitions.

use std::cmp::Ordering;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use zimra_protocol::api::MediaPurpose;
use zimra_protocol::{AccountKey, CellId, ConversationKey, MediaName, PostKey};

use super::ResultKind;

/// The accounts of partition 0, which is a small cell's only partition. These two sizes decide
/// where records are stored, so changing them breaks existing clusters.
const FIRST_PARTITION_ACCOUNTS: u32 = 2048;
/// The accounts of each further partition.
const PARTITION_ACCOUNTS: u32 = 32_768;

const KIND_BITS: u32 = 2;
const ACCOUNT_KIND: u64 = 0;
const REPLIES_KIND: u64 = 1;
const GROUP_KIND: u64 = 2;
const DIRECT_KIND: u64 = 3;
/// Above the discriminant of every [`ResultKind`].
const PASSES_VALUE: u64 = 31;
const DEFERRED_DELETIONS_VALUE: u64 = 30;
const CONTRIBUTIONS_VALUE: u64 = 19;
const COUNTS_VALUE: u64 = 20;
const NOTIFICATIONS_VALUE: u64 = 21;
const ACTS_VALUE: u64 = 23;
const REPORTS_VALUE: u64 = 22;
/// The first of one value for each [`MediaPurpose`].
const FIRST_MEDIA_VALUE: u64 = 24;
const FILE_MARKERS_VALUE: u64 = 27;

/// A stream of numbered records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum StreamKey {
    /// The messages of a conversation.
    Conversation(ConversationKey),
    /// The posts of an author.
    Posts(AccountKey),
    /// The references to the replies to a post.
    Replies(PostKey),
    /// The old entries of an account's change log.
    Changes(AccountKey),
    /// The headers of an author's evicted reply lists.
    ReplyHeaders(AccountKey),
    /// The results of writes to an account and to the conversations that are stored under it.
    Results(AccountKey, ResultKind),
    /// The passes of an account's event streams.
    Passes(AccountKey),
    /// Deletions that other cells lack, in the conversations that are stored under an account.
    DeferredDeletions(AccountKey),
    /// The declarations and completions of an account's files.
    Media(AccountKey, MediaPurpose),
    /// An account's likes, reposts and replies, and their removals.
    Contributions(AccountKey),
    /// The evicted counts of an author's posts.
    Counts(AccountKey),
    /// An account's notifications.
    Notifications(AccountKey),
    /// The log of operators' acts. It is stored under the cell's first account.
    Acts(CellId),
    /// The reports of a cell's accounts, stored likewise.
    Reports(CellId),
    /// The [`crate::media::FileMarker`]s of an account's files.
    FileMarkers(AccountKey),
}

impl StreamKey {
    /// Returns the cell that stores the stream.
    pub fn get_home_cell(self) -> CellId {
        match self {
            Self::Conversation(conversation) => conversation.get_home_cell(),
            Self::Posts(account)
            | Self::Changes(account)
            | Self::Passes(account)
            | Self::DeferredDeletions(account)
            | Self::ReplyHeaders(account)
            | Self::Contributions(account)
            | Self::Counts(account)
            | Self::Notifications(account)
            | Self::Media(account, _)
            | Self::FileMarkers(account)
            | Self::Results(account, _) => account.cell,
            Self::Replies(post) => post.author.cell,
            Self::Acts(cell) | Self::Reports(cell) => cell,
        }
    }

    /// Returns the account under which the stream is stored.
    pub fn get_owner(self) -> AccountKey {
        AccountKey { cell: self.get_home_cell(), index: self.to_id().owner }
    }

    /// Returns the stream's name within its home cell.
    pub fn to_id(self) -> StreamId {
        let (owner, kind, value) = match self {
            Self::Posts(author) => (author, ACCOUNT_KIND, 0),
            Self::Changes(account) => (account, ACCOUNT_KIND, 1),
            Self::ReplyHeaders(author) => (author, ACCOUNT_KIND, 2),
            Self::Results(account, kind) => (account, ACCOUNT_KIND, kind as u64),
            Self::Contributions(account) => (account, ACCOUNT_KIND, CONTRIBUTIONS_VALUE),
            Self::Counts(author) => (author, ACCOUNT_KIND, COUNTS_VALUE),
            Self::Notifications(account) => (account, ACCOUNT_KIND, NOTIFICATIONS_VALUE),
            Self::Passes(account) => (account, ACCOUNT_KIND, PASSES_VALUE),
            Self::DeferredDeletions(account) => (account, ACCOUNT_KIND, DEFERRED_DELETIONS_VALUE),
            Self::Media(owner, purpose) => {
                (owner, ACCOUNT_KIND, FIRST_MEDIA_VALUE + purpose as u64)
            }
            Self::FileMarkers(owner) => (owner, ACCOUNT_KIND, FILE_MARKERS_VALUE),
            Self::Acts(cell) => (AccountKey { cell, index: 0 }, ACCOUNT_KIND, ACTS_VALUE),
            Self::Reports(cell) => (AccountKey { cell, index: 0 }, ACCOUNT_KIND, REPORTS_VALUE),
            Self::Replies(post) => (post.author, REPLIES_KIND, post.sequence.into()),
            Self::Conversation(ConversationKey::Group { creator, number }) => {
                (creator, GROUP_KIND, number.into())
            }
            Self::Conversation(ConversationKey::Direct(lower, higher)) => {
                let is_lower_local = lower.cell == self.get_home_cell();
                let (owner, peer) = if is_lower_local { (lower, higher) } else { (higher, lower) };
                // It is 0 for a peer in the same cell, which shortens the encoding.
                let cell_difference = u64::from(peer.cell.0 ^ owner.cell.0);
                (owner, DIRECT_KIND, cell_difference << 32 | u64::from(peer.index))
            }
        };
        StreamId { owner: owner.index, discriminator: value << KIND_BITS | kind }
    }
}

/// The compact name of a stream within its home cell.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StreamId {
    /// The index of the local account under which the stream is stored.
    pub owner: u32,
    /// Distinguishes the streams of one owner.
    pub discriminator: u64,
}

/// The order of the fields, without the derived comparison's unpredictable branch.
impl Ord for StreamId {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        let pack_id = |id: &Self| u128::from(id.owner) << u64::BITS | u128::from(id.discriminator);
        pack_id(self).cmp(&pack_id(other))
    }
}

impl PartialOrd for StreamId {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl StreamId {
    /// The id of no stream of this cell.
    pub(crate) const NONE: Self = Self { owner: u32::MAX, discriminator: u64::MAX };

    /// Returns the number of the archive partition that holds the stream's old records. Account
    /// indexes are dense, so a cell gains partitions as it grows and no stream ever moves.
    pub fn get_partition(self) -> u32 {
        self.owner
            .checked_sub(FIRST_PARTITION_ACCOUNTS)
            .map_or(0, |offset| offset / PARTITION_ACCOUNTS + 1)
    }

    /// Returns the owners of the streams in `partition`.
    pub(crate) fn list_owners(partition: u32) -> RangeInclusive<u32> {
        let last = (FIRST_PARTITION_ACCOUNTS - 1)
            .saturating_add(partition.saturating_mul(PARTITION_ACCOUNTS));
        last.saturating_sub(PARTITION_ACCOUNTS - 1)..=last
    }

    /// Returns the range that contains exactly the streams of `owners`.
    pub(crate) fn get_range(owners: RangeInclusive<u32>) -> RangeInclusive<Self> {
        let first = Self { owner: *owners.start(), discriminator: 0 };
        first..=Self { owner: *owners.end(), discriminator: u64::MAX }
    }

    /// Reverses [`StreamKey::to_id`] in `cell`, if the stream is a conversation.
    pub fn to_conversation(self, cell: CellId) -> Option<ConversationKey> {
        let (owner, value) =
            (AccountKey { cell, index: self.owner }, self.discriminator >> KIND_BITS);
        match self.discriminator % (1 << KIND_BITS) {
            GROUP_KIND => Some(ConversationKey::Group { creator: owner, number: value as u32 }),
            DIRECT_KIND => {
                let cell = CellId(cell.0 ^ (value >> 32) as u32);
                Some(ConversationKey::from_pair(owner, AccountKey { cell, index: value as u32 }))
            }
            _ => None,
        }
    }

    /// Returns whether the stream holds an author's posts.
    pub fn is_post_list(self) -> bool {
        self.discriminator == ACCOUNT_KIND
    }

    /// Returns whether the stream holds refusals, for which every append and every write searches.
    pub(super) fn is_refusal_list(self) -> bool {
        let kinds = [ResultKind::Refusals, ResultKind::Suspensions];
        kinds.map(|kind| (kind as u64) << KIND_BITS | ACCOUNT_KIND).contains(&self.discriminator)
    }

    /// Returns the stream of the file `name`.
    pub fn from_media_name(name: MediaName) -> Self {
        let value = FIRST_MEDIA_VALUE + name.purpose as u64;
        Self { owner: name.owner, discriminator: value << KIND_BITS | ACCOUNT_KIND }
    }

    /// Returns the name of the file that the record `sequence` would declare, if the stream holds files.
    pub fn to_media_name(self, sequence: u64) -> Option<MediaName> {
        let index = (self.discriminator >> KIND_BITS).checked_sub(FIRST_MEDIA_VALUE)?;
        let purpose = *MediaPurpose::ALL.get(usize::try_from(index).ok()?)?;
        let name = MediaName { owner: self.owner, purpose, sequence: sequence as u32 };
        (Self::from_media_name(name) == self).then_some(name)
    }

    /// Returns whether the stream holds an account's files.
    pub fn is_media(self) -> bool {
        self.to_media_name(0).is_some()
    }

    /// Returns the number of the post whose replies the stream holds, if it is a reply list.
    pub(super) fn get_parent_sequence(self) -> Option<u32> {
        let is_reply_list = self.discriminator % (1 << KIND_BITS) == REPLIES_KIND;
        is_reply_list.then_some((self.discriminator >> KIND_BITS) as u32)
    }
}
