//! [`Row`]: one conversation in an inbox.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use zimra_protocol::{AccountKey, ConversationKey};

use super::view::Progress;

/// A conversation's key without the inbox's owner, which saves about 7 bytes a row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum RowKey {
    Direct { peer: AccountKey },
    Group { creator: AccountKey, number: u32 },
}

impl RowKey {
    /// The lowest key, at which searches of tables start.
    pub(super) const FIRST: Self = Self::Direct { peer: super::FIRST_ACCOUNT };

    /// Returns `None` for a direct conversation of two other accounts.
    pub(super) fn new(owner: AccountKey, conversation: ConversationKey) -> Option<Self> {
        match conversation {
            ConversationKey::Direct(..) => {
                Some(Self::Direct { peer: conversation.find_peer(owner)? })
            }
            ConversationKey::Group { creator, number } => Some(Self::Group { creator, number }),
        }
    }

    /// Returns the lowest `max_count` of two ascending lists of keys, and reads only as many of each.
    pub(super) fn select_lowest(
        first: impl Iterator<Item = Self>,
        second: impl Iterator<Item = Self>,
        max_count: usize,
    ) -> BTreeSet<Self> {
        let keys = BTreeSet::from_iter(first.take(max_count).chain(second.take(max_count)));
        keys.into_iter().take(max_count).collect()
    }

    pub(super) fn get_peer(self) -> Option<AccountKey> {
        if let Self::Direct { peer } = self { Some(peer) } else { None }
    }

    pub(super) fn to_conversation(self, owner: AccountKey) -> ConversationKey {
        match self {
            Self::Direct { peer } => ConversationKey::from_pair(owner, peer),
            Self::Group { creator, number } => ConversationKey::Group { creator, number },
        }
    }
}

/// What an account's home cell has committed about one of its conversations.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Row {
    pub(super) key: RowKey,
    /// The highest version that the account may have seen.
    pub progress: Progress,
    /// The read position.
    pub read_sequence: u64,
    /// The position of the last record, or of joining. It orders the conversation list.
    pub activity_position: u64,
    /// The position of the last change of any kind.
    pub change_position: u64,
}

impl Row {
    pub(super) fn new(key: RowKey, position: u64) -> Self {
        Self {
            key,
            progress: Progress::default(),
            read_sequence: 0,
            activity_position: position,
            change_position: position,
        }
    }
}

/// Which rows a page of the conversation list holds.
#[derive(Clone, Copy, Debug)]
pub enum RowRange {
    /// The most recently active rows below an `activity_position`.
    ActiveBefore(u64),
    /// The least recently changed rows above a `change_position`.
    ChangedAfter(u64),
}
