//! What identifies a write besides its key. Cells store hashes of it for good, so its encoding never
//! changes, even if that of the request does.

use serde::{Serialize, Serializer};

use super::{AccountRequest, ConversationRequest, MediaRequest, Operation, PostRequest};
use crate::moderation::Target;
use crate::{AccountId, ConversationId, IdCipher, MediaId, PostId, UploadId};

/// Divides the variants of a request into reads and writes, and gives each write its content.
///
/// A content starts with a prefix that no other write has. It omits passwords, because a fast hash
/// of one would speed up an offline attack. A field of a later release is a [`crate::hash::AddedField`].
macro_rules! declare_writes {
    ($request:ident { reads: $($read:ident),+; $($write:ident $fields:tt => $content:expr,)+ }) => {
        impl $request {
            /// The names of the variants that are writes.
            pub const WRITE_NAMES: &[&str] = &[$(stringify!($write)),+];

            pub(super) fn is_write(&self) -> bool {
                !matches!(self, $(Self::$read { .. })|+)
            }

            pub(super) fn serialize_content<S: serde::Serializer>(
                &self,
                serializer: S,
            ) -> Result<S::Ok, S::Error> {
                match self {
                    $(Self::$read { .. })|+ => serializer.serialize_unit(),
                    $(Self::$write $fields => $content.serialize(serializer),)+
                }
            }
        }
    };
}
pub(super) use declare_writes;

impl Operation {
    /// Returns the target and content of a write, for hashing.
    pub fn get_content(&self) -> impl Serialize {
        Content(self)
    }

    /// Returns the write with the ids that its targets had before any restore, so that no restore
    /// changes the hash of its content.
    pub fn to_original_ids(&self, cipher: &IdCipher) -> Self {
        let mut operation = self.clone();
        if let Self::Account(AccountRequest::RevokeSession { session_id }) = &mut operation {
            *session_id = cipher.to_original_session(*session_id);
        }
        for id in operation.list_ids_mut() {
            *id = cipher.to_original_id(*id);
        }
        operation
    }

    /// Lists the ids in the content of a write, except that of a session.
    fn list_ids_mut(&mut self) -> Vec<&mut [u8; 16]> {
        match self {
            Self::Account(AccountRequest::Report { target, .. }) => match target {
                Target::Account(AccountId(id))
                | Target::Post(PostId(id))
                | Target::Message(ConversationId(id), _)
                | Target::File(MediaId(id)) => vec![id],
                Target::Report(_) => Vec::new(),
            },
            Self::Account(_) => Vec::new(),
            Self::Post(request) => list_post_ids(request),
            Self::Conversation(request) => list_conversation_ids(request),
            Self::Media(
                MediaRequest::CompleteUpload { upload_id: UploadId(id) }
                | MediaRequest::DeleteMedia { media_id: MediaId(id) }
                | MediaRequest::SetAvatar { media_id: Some(MediaId(id)) },
            ) => vec![id],
            Self::Media(_) => Vec::new(),
        }
    }
}

fn list_post_ids(request: &mut PostRequest) -> Vec<&mut [u8; 16]> {
    use PostRequest::*;
    match request {
        CreatePost { reply_to, attachments, .. } => {
            let files = attachments.iter_mut().map(|it| &mut it.file.0);
            files.chain(reply_to.as_mut().map(|it| &mut it.0)).collect()
        }
        Repost { post_id, .. } | SetLiked { post_id, .. } | DeletePost { post_id } => {
            vec![&mut post_id.0]
        }
        RemoveReply { post_id, reply_id } => vec![&mut post_id.0, &mut reply_id.0],
        FollowWithBackfill { account_id, .. }
        | SetFollowing { account_id, .. }
        | SetBlocked { account_id, .. } => vec![&mut account_id.0],
        _ => Vec::new(),
    }
}

fn list_conversation_ids(request: &mut ConversationRequest) -> Vec<&mut [u8; 16]> {
    use ConversationRequest::*;
    match request {
        SendMessage { conversation_id, options, .. } => {
            let attachments = options.iter_mut().flat_map(|it| &mut it.attachments);
            attachments.map(|it| &mut it.file.0).chain([&mut conversation_id.0]).collect()
        }
        CreateConversation { member_ids, .. } => {
            member_ids.iter_mut().map(|it| &mut it.0).collect()
        }
        SetPositions { items } => items.iter_mut().map(|it| &mut it.conversation_id.0).collect(),
        AcceptInvite { token } => vec![&mut token.0],
        AddMember { conversation_id, account_id, .. }
        | RemoveMember { conversation_id, account_id } => {
            vec![&mut conversation_id.0, &mut account_id.0]
        }
        CreateInvite { conversation_id }
        | RevokeInvite { conversation_id }
        | SetTitle { conversation_id, .. }
        | DeleteMessage { conversation_id, .. }
        | MarkRead { conversation_id, .. }
        | EditMessage { conversation_id, .. }
        | SetReaction { conversation_id, .. }
        | UpdateRow { conversation_id, .. } => vec![&mut conversation_id.0],
        _ => Vec::new(),
    }
}

struct Content<'a>(&'a Operation);

impl Serialize for Content<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.0 {
            Operation::Account(request) => request.serialize_content(serializer),
            Operation::Post(request) => request.serialize_content(serializer),
            Operation::Conversation(request) => request.serialize_content(serializer),
            Operation::Media(request) => request.serialize_content(serializer),
        }
    }
}
