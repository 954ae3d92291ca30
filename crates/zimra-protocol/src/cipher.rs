//! Converts internal keys to public ids and back.
//!
//! An id is one AES-128 block: an 8-bit type tag, a 54-bit account key and a 64-bit value. The
//! permutation hides the home cell, and decryption rejects a block with another tag or with a value
//! out of range. Only the id of a file and an invitation grant access by themselves.
//!
//! A cluster that is restored from a backup assigns the lost keys and positions again. So that an
//! old id or cursor cannot name the new data, the block is XORed with the restore generation. A
//! session id is part of a token, which must stay valid, and whose secret already distinguishes a
//! reassigned session. So it has the generation inside the block, where a token's reader ignores it.

use aes::Aes128;
use aes::cipher::{BlockDecrypt, BlockEncrypt, KeyInit};

use crate::api::Media;
use crate::limits::MAX_FEED_ENTRIES;
use crate::{
    AccountId, AccountKey, ConversationId, ConversationKey, Cursor, ErrorCode, InviteToken,
    MediaId, MediaKey, PostId, PostKey, SessionId, SessionKey, UploadId,
};

/// The bit of a restore generation that makes it invalidate session ids and message cursors too.
/// The generations of versions up to 0.4.0 lack it, because those issued both without a generation.
pub const STRICT_GENERATION_FLAG: u64 = 1 << 52;

const ACCOUNT_TAG: u8 = 1;
const SESSION_TAG: u8 = 2;
const POST_TAG: u8 = 3;
const DIRECT_TAG: u8 = 4;
const GROUP_TAG: u8 = 5;
const MEDIA_TAG: u8 = 6;
const UPLOAD_TAG: u8 = 7;
const INVITE_TAG: u8 = 14;
const SECRET_TAG: u8 = 15;
/// This tag and all above it are [`CursorKind::EvictedPosts`] with a lifetime of 0, 1 and so on.
const FIRST_LIFETIME_TAG: u8 = (256 - MAX_FEED_ENTRIES) as u8;
const _: () = assert!(FIRST_LIFETIME_TAG > CursorKind::EvictedPosts as u8);

/// The list that a cursor belongs to. The discriminants are type tags, so they never change.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CursorKind {
    /// A reader's feed.
    Feed = 16,
    /// A reader's conversation list and event stream.
    Inbox = 17,
    /// An author's posts.
    Posts = 18,
    /// The replies to a post.
    Replies = 19,
    /// The accounts that a reader follows.
    Following = 20,
    /// The accounts that a reader blocks.
    Blocks = 21,
    /// The older pages of a reader's conversation list.
    InboxPage = 22,
    /// The posts that continue a reader's feed after its oldest entry.
    EvictedPosts = 23,
    /// The changes of a reader's likes.
    Likes = 26,
    /// A reader's notifications.
    Notifications = 27,
    /// The accounts that follow a reader.
    Followers = 28,
    /// The pages of an export that no other cursor or id names.
    Export = 40,
}

/// The cluster's secret permutation between keys and ids.
#[derive(Clone)]
pub struct IdCipher {
    permutation: Aes128,
    restore_generation: u64,
}

impl IdCipher {
    /// Creates the cipher from the cluster's id key.
    pub fn new(key: [u8; 16]) -> Self {
        Self { permutation: Aes128::new(&key.into()), restore_generation: 0 }
    }

    /// Sets the `restore_generation` of the cluster's configuration.
    pub fn with_restore_generation(self, restore_generation: u64) -> Self {
        Self { restore_generation, ..self }
    }

    /// Returns the id of an account.
    pub fn encrypt_account(&self, account: AccountKey) -> AccountId {
        AccountId(self.encrypt(ACCOUNT_TAG, account, 0))
    }

    /// Returns the id that an account had before any restore, as the secret input of stored hashes.
    pub fn encrypt_original_account(&self, account: AccountKey) -> AccountId {
        AccountId(self.to_original_id(self.encrypt_account(account).0))
    }

    /// Returns the value that any `id` but a session's had before any restore.
    pub(crate) fn to_original_id(&self, id: [u8; 16]) -> [u8; 16] {
        self.apply_generation(ACCOUNT_TAG, id)
    }

    /// Like [`Self::to_original_id`], for a session.
    pub(crate) fn to_original_session(&self, id: SessionId) -> SessionId {
        let Some(SessionKey { account, number }) = self.decrypt_session(id) else { return id };
        SessionId(self.encrypt(SESSION_TAG, account, number.into()))
    }

    /// Returns a secret of an account that no id reveals and no restore changes.
    pub fn derive_secret(&self, account: AccountKey) -> [u8; 16] {
        self.apply_generation(SECRET_TAG, self.encrypt(SECRET_TAG, account, 0))
    }

    /// Returns the key of an account id that this cluster issued.
    pub fn decrypt_account(&self, id: AccountId) -> Option<AccountKey> {
        let (account, value) = self.decrypt(ACCOUNT_TAG, id.0)?;
        (value == 0).then_some(account)
    }

    /// Returns the id of a session.
    pub fn encrypt_session(&self, session: SessionKey) -> SessionId {
        let is_strict = self.restore_generation & STRICT_GENERATION_FLAG != 0;
        let generation = if is_strict { self.restore_generation } else { 0 };
        let value = generation << u32::BITS | u64::from(session.number);
        SessionId(self.encrypt(SESSION_TAG, session.account, value))
    }

    /// Returns the key of the session id in a token, which may be of an earlier restore generation.
    pub fn decrypt_session(&self, id: SessionId) -> Option<SessionKey> {
        let (account, value) = self.decrypt(SESSION_TAG, id.0)?;
        let is_valid = self.restore_generation != 0 || value >> u32::BITS == 0;
        is_valid.then_some(SessionKey { account, number: value as u32 })
    }

    /// Returns the key of a session id that this cluster issued in its current restore generation.
    pub fn decrypt_current_session(&self, id: SessionId) -> Option<SessionKey> {
        self.decrypt_session(id).filter(|session| self.encrypt_session(*session) == id)
    }

    /// Returns the id of a post.
    pub fn encrypt_post(&self, post: PostKey) -> PostId {
        PostId(self.encrypt(POST_TAG, post.author, post.sequence.into()))
    }

    /// Returns the key of a post id that this cluster issued.
    pub fn decrypt_post(&self, id: PostId) -> Option<PostKey> {
        let (author, value) = self.decrypt(POST_TAG, id.0)?;
        Some(PostKey { author, sequence: value.try_into().ok()? })
    }

    /// Returns a complete file as users see it.
    pub fn encrypt_media(&self, key: MediaKey) -> Media {
        let media_id = MediaId(self.encrypt(MEDIA_TAG, key.owner, key.to_bits()));
        Media { media_id, media_type: key.media_type, byte_count: key.byte_count }
    }

    /// Returns the key of a media id that this cluster issued.
    pub fn decrypt_media(&self, id: MediaId) -> Option<MediaKey> {
        self.decrypt(MEDIA_TAG, id.0).and_then(|(owner, bits)| MediaKey::from_bits(owner, bits))
    }

    /// Returns the id of the upload of a file.
    pub fn encrypt_upload(&self, key: MediaKey) -> UploadId {
        UploadId(self.encrypt(UPLOAD_TAG, key.owner, key.to_bits()))
    }

    /// Returns the key of an upload id that this cluster issued.
    pub fn decrypt_upload(&self, id: UploadId) -> Option<MediaKey> {
        self.decrypt(UPLOAD_TAG, id.0).and_then(|(owner, bits)| MediaKey::from_bits(owner, bits))
    }

    /// Returns the id of a conversation.
    pub fn encrypt_conversation(&self, conversation: ConversationKey) -> ConversationId {
        ConversationId(match conversation {
            ConversationKey::Direct(lower, higher) => {
                self.encrypt(DIRECT_TAG, lower, higher.to_bits())
            }
            ConversationKey::Group { creator, number } => {
                self.encrypt(GROUP_TAG, creator, number.into())
            }
        })
    }

    /// Returns the key of a conversation id that this cluster issued.
    pub fn decrypt_conversation(&self, id: ConversationId) -> Option<ConversationKey> {
        if let Some((lower, value)) = self.decrypt(DIRECT_TAG, id.0) {
            let higher = AccountKey::from_bits(value)?;
            return (lower <= higher).then_some(ConversationKey::Direct(lower, higher));
        }
        let (creator, value) = self.decrypt(GROUP_TAG, id.0)?;
        Some(ConversationKey::Group { creator, number: value.try_into().ok()? })
    }

    /// Returns the token of the invitation `nonce` to `group`, or `None` for a direct conversation.
    pub fn encrypt_invite(&self, group: ConversationKey, nonce: u32) -> Option<InviteToken> {
        let ConversationKey::Group { creator, number } = group else { return None };
        Some(InviteToken(self.encrypt(
            INVITE_TAG,
            creator,
            u64::from(number) << 32 | u64::from(nonce),
        )))
    }

    /// Returns the group and nonce of a token that this cluster issued.
    pub fn decrypt_invite(&self, token: InviteToken) -> Option<(ConversationKey, u32)> {
        let (creator, value) = self.decrypt(INVITE_TAG, token.0)?;
        Some((ConversationKey::Group { creator, number: (value >> 32) as u32 }, value as u32))
    }

    /// Returns the cursor for `position` in the list `kind` of the account `owner`.
    pub fn encrypt_cursor(&self, kind: CursorKind, owner: AccountKey, position: u64) -> Cursor {
        Cursor(self.encrypt(kind as u8, owner, position))
    }

    /// Returns the position of a cursor that was issued for the list `kind` of `owner`. In a
    /// restored cluster, any other cursor may be of an earlier generation, and so counts as expired.
    pub fn decrypt_cursor(
        &self,
        kind: CursorKind,
        owner: AccountKey,
        cursor: Cursor,
    ) -> Result<u64, ErrorCode> {
        match self.decrypt(kind as u8, cursor.0) {
            Some((account, position)) if account == owner => Ok(position),
            _ if self.restore_generation == 0 => Err(ErrorCode::InvalidCursor),
            _ => Err(ErrorCode::CursorExpired),
        }
    }

    /// Returns a cursor of [`CursorKind::EvictedPosts`] that also holds `lifetime`, the number of new
    /// feed entries for which it is valid. That is reduced to below `MAX_FEED_ENTRIES`.
    pub fn encrypt_evicted_cursor(
        &self,
        owner: AccountKey,
        position: u64,
        lifetime: Option<u8>,
    ) -> Cursor {
        let tag = lifetime.map(|entry_count| FIRST_LIFETIME_TAG.saturating_add(entry_count));
        Cursor(self.encrypt(tag.unwrap_or(CursorKind::EvictedPosts as u8), owner, position))
    }

    /// Reverses [`Self::encrypt_evicted_cursor`]. Returns `None` for any other cursor.
    pub fn decrypt_evicted_cursor(
        &self,
        owner: AccountKey,
        cursor: Cursor,
    ) -> Option<(u64, Option<u8>)> {
        let (tag, account, position) =
            self.decrypt_fields(CursorKind::EvictedPosts as u8, cursor.0)?;
        let lifetime = tag.checked_sub(FIRST_LIFETIME_TAG);
        let is_evicted = lifetime.is_some() || tag == CursorKind::EvictedPosts as u8;
        (is_evicted && account == owner).then_some((position, lifetime))
    }

    fn apply_generation(&self, tag: u8, block: [u8; 16]) -> [u8; 16] {
        let generation = if tag == SESSION_TAG { 0 } else { self.restore_generation };
        (u128::from_le_bytes(block) ^ u128::from(generation)).to_le_bytes()
    }

    fn encrypt(&self, tag: u8, account: AccountKey, value: u64) -> [u8; 16] {
        let header = u64::from(tag) << 56 | account.to_bits();
        let mut block = (u128::from(header) << 64 | u128::from(value)).to_le_bytes().into();
        self.permutation.encrypt_block(&mut block);
        self.apply_generation(tag, block.into())
    }

    fn decrypt(&self, expected_tag: u8, ciphertext: [u8; 16]) -> Option<(AccountKey, u64)> {
        let (tag, account, value) = self.decrypt_fields(expected_tag, ciphertext)?;
        (tag == expected_tag).then_some((account, value))
    }

    /// Returns the tag, account and value. `expected_tag` only selects the generation.
    fn decrypt_fields(
        &self,
        expected_tag: u8,
        ciphertext: [u8; 16],
    ) -> Option<(u8, AccountKey, u64)> {
        let mut block = self.apply_generation(expected_tag, ciphertext).into();
        self.permutation.decrypt_block(&mut block);
        let plaintext = u128::from_le_bytes(block.into());
        let header = (plaintext >> 64) as u64;
        Some(((header >> 56) as u8, AccountKey::from_bits(header % (1 << 56))?, plaintext as u64))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::CellId;

    const FIRST: AccountKey = AccountKey { cell: CellId(0x3f_ffff), index: u32::MAX };
    const SECOND: AccountKey = AccountKey { cell: CellId(7), index: 0 };

    #[test]
    fn keys_round_trip_through_text() {
        let cipher = IdCipher::new([1; 16]);
        let text = cipher.encrypt_account(FIRST).to_string();
        assert_eq!(cipher.decrypt_account(text.parse().unwrap()), Some(FIRST));
        for key in [
            ConversationKey::from_pair(FIRST, SECOND),
            ConversationKey::Group { creator: FIRST, number: 3 },
        ] {
            assert_eq!(cipher.decrypt_conversation(cipher.encrypt_conversation(key)), Some(key));
        }
    }

    #[test]
    fn id_of_another_type_or_cluster_is_rejected() {
        let cipher = IdCipher::new([1; 16]);
        let id = cipher.encrypt_account(SECOND);
        assert_eq!(cipher.decrypt_post(PostId(id.0)), None);
        assert_eq!(IdCipher::new([2; 16]).decrypt_account(id), None);
    }

    #[test]
    fn cursor_is_bound_to_its_list_and_owner() {
        let cipher = IdCipher::new([1; 16]);
        let cursor = cipher.encrypt_cursor(CursorKind::Feed, FIRST, 9);
        assert_eq!(cipher.decrypt_cursor(CursorKind::Feed, FIRST, cursor), Ok(9));
        assert_eq!(
            cipher.decrypt_cursor(CursorKind::Inbox, FIRST, cursor),
            Err(ErrorCode::InvalidCursor)
        );
        assert_eq!(
            cipher.decrypt_cursor(CursorKind::Feed, SECOND, cursor),
            Err(ErrorCode::InvalidCursor)
        );
    }
}
