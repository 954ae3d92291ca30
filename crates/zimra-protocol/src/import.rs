//! Bulk import, which preloads a cluster through the cells' ordinary state machine.
//!
//! An import sends nothing between cells, so the importer supplies both sides of every relation.
//! It chooses account indexes, densely from 0 in each cell, and imports a cell's accounts in
//! ascending order, each before its conversations. Importing an item again changes nothing.

use serde::{Deserialize, Serialize};

use crate::{AccountKey, CellId, ConversationKey, PostKey, Timestamp};

/// Items for one cell, applied as one command. A batch should encode to at most 256 KiB.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ImportBatch {
    /// The creation time of every item.
    pub created_at: Timestamp,
    /// Accounts whose home is the cell.
    pub accounts: Vec<ImportedAccount>,
    /// Conversations whose home is the cell.
    pub conversations: Vec<ImportedConversation>,
    /// The accounts' conversations whose home is another cell. A list fetches those that are omitted.
    pub previews: Vec<ImportedPreview>,
    /// The handles of the accounts' peers in other cells. A list fetches those that are omitted.
    pub peer_handles: Vec<(AccountKey, String)>,
}

/// The end of an imported conversation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ImportedPreview {
    /// The conversation.
    pub key: ConversationKey,
    /// Its number of messages.
    pub last_sequence: u64,
    /// The sender and text of the last one.
    pub last_message: Option<(AccountKey, String)>,
}

/// An account without a password or a directory entry, which is reached by its tokens.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ImportedAccount {
    /// The account's index in its cell.
    pub index: u32,
    /// The handle.
    pub handle: String,
    /// [`crate::Token::hash_secret`] of the sessions numbered 0, 1 and so on.
    pub token_hashes: Vec<[u8; 16]>,
    /// The texts of the posts numbered 1, 2 and so on.
    pub posts: Vec<String>,
    /// The accounts followed, each with its number of imported posts.
    pub following: Vec<(AccountKey, u32)>,
    /// The cells that hold followers, including the account's own, each with its follower count.
    pub follower_cells: Vec<(CellId, u32)>,
    /// The feed, oldest first.
    pub feed: Vec<PostKey>,
    /// The account's conversations, each with its number of imported messages, all of them read.
    pub inbox: Vec<(ConversationKey, u64)>,
}

/// A conversation, or further messages of one that is already imported.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ImportedConversation {
    /// The conversation.
    pub key: ConversationKey,
    /// All members. A group's creator is its admin.
    pub members: Vec<AccountKey>,
    /// The sequence number of the first element of `messages`.
    pub first_sequence: u64,
    /// The sender and text of each message.
    pub messages: Vec<(AccountKey, String)>,
}
