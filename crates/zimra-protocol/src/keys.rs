//! Internal names of users' data. They reveal home cells, so only satellites and operators see them.

use serde::{Deserialize, Serialize};

use crate::CellId;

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
