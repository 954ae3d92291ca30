//! Internal names of users' data. They reveal home cells, so only satellites and operators see them.

use serde::{Deserialize, Serialize};

use crate::api::{MediaPurpose, MediaType};
use crate::{CellId, MediaName};

/// An account.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct AccountKey {
    /// The home cell, fixed at sign-up.
    pub cell: CellId,
    /// The account's index in its cell. Indexes start at 0, and only a forced recovery skips any.
    pub index: u32,
}

impl AccountKey {
    /// Packs the key into the low 54 bits of an integer.
    #[inline]
    pub fn to_bits(self) -> u64 {
        u64::from(self.cell.0) << 32 | u64::from(self.index)
    }

    /// Reverses [`Self::to_bits`]. Returns `None` if a higher bit is set.
    pub(crate) fn from_bits(bits: u64) -> Option<Self> {
        let cell = (bits >> 32) as u32;
        (cell >> CellId::BIT_COUNT == 0).then_some(Self { cell: CellId(cell), index: bits as u32 })
    }
}

/// One signed-in device.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SessionKey {
    /// The session's account.
    pub account: AccountKey,
    /// The session's number within the account, from 0. It is never reused.
    pub number: u32,
}

/// A post.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PostKey {
    /// The author, in whose cell the post is stored.
    pub author: AccountKey,
    /// The post's sequence number in the author's stream, from 1.
    pub sequence: u32,
}

/// A file. It has all that a message or post shows of it, so attaching it needs no lookup.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MediaKey {
    /// The account that uploaded the file, whose archive holders store it.
    pub owner: AccountKey,
    /// What the file is for.
    pub purpose: MediaPurpose,
    /// The number of the record that declares the file.
    pub sequence: u32,
    /// The content type.
    pub media_type: MediaType,
    /// The size.
    pub byte_count: u32,
}

impl MediaKey {
    /// Returns the file's name within the cell of its owner.
    pub fn get_name(self) -> MediaName {
        MediaName { owner: self.owner.index, purpose: self.purpose, sequence: self.sequence }
    }

    /// Packs all but the owner: 32 bits of `sequence`, 2 of `purpose`, 6 of the type and 24 of the size.
    pub(crate) fn to_bits(self) -> u64 {
        let Self { purpose, sequence, media_type, byte_count, .. } = self;
        let low_bits = (purpose as u32) << 30 | u32::from(media_type.0) << 24 | byte_count;
        u64::from(sequence) << 32 | u64::from(low_bits)
    }

    /// Reverses [`Self::to_bits`].
    pub(crate) fn from_bits(owner: AccountKey, bits: u64) -> Option<Self> {
        let (sequence, bits) = ((bits >> 32) as u32, bits as u32);
        let purpose = *MediaPurpose::ALL.get(bits as usize >> 30)?;
        let (media_type, byte_count) = (MediaType((bits >> 24) as u8 % 64), bits % (1 << 24));
        Some(Self { owner, purpose, sequence, media_type, byte_count })
    }
}

/// A conversation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum ConversationKey {
    /// The conversation of two accounts, in ascending order. See [`ConversationKey::from_pair`].
    Direct(AccountKey, AccountKey),
    /// A group.
    Group {
        /// The account that created the group.
        creator: AccountKey,
        /// Distinguishes the groups of one creator.
        number: u32,
    },
}

impl ConversationKey {
    /// Returns the direct conversation of two accounts, given in either order.
    pub fn from_pair(first: AccountKey, second: AccountKey) -> Self {
        Self::Direct(first.min(second), first.max(second))
    }

    /// Returns the other member, if this is a direct conversation of `account`.
    pub fn find_peer(self, account: AccountKey) -> Option<AccountKey> {
        match self {
            Self::Direct(own, peer) | Self::Direct(peer, own) if own == account => Some(peer),
            _ => None,
        }
    }

    /// Returns the cell that orders the conversation's messages.
    pub fn get_home_cell(self) -> CellId {
        match self {
            // The parity spreads direct conversations evenly over both members' cells.
            Self::Direct(lower, higher) if (lower.index ^ higher.index) & 1 == 0 => lower.cell,
            Self::Direct(_, higher) => higher.cell,
            Self::Group { creator, .. } => creator.cell,
        }
    }
}
