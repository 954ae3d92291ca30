//! Reduces API requests, responses and events to the calls and replies of a history.

use zimra_protocol::api::{
    self, Conversation, ConversationRequest, EventBody, FileBytes, MediaPurpose, MediaRequest,
    Message, MessageContent, Post, PostRequest, Request, Response, SyncPosition,
};
use zimra_protocol::codec::{self, Encoded};
use zimra_protocol::hash::hash_bytes;
use zimra_protocol::{
    AccountId, AccountKey, ConversationKey, Error, IdCipher, IdempotencyKey, PostId, PostKey,
    Timestamp,
};

use crate::{
    AppendKind, Call, Content, ConversationRow, Digest, Entry, FeedPosition, Fingerprint, Relation,
    Reply, StreamKey,
};

/// The fields of a [`Post`]. They have its encoding, and decode without its three allocations.
type BorrowedPost<'a> = (
    PostId,
    Option<api::PostCounts>,
    (AccountId, &'a str, &'a str),
    &'a str,
    Option<PostId>,
    Timestamp,
    Vec<api::Attachment>,
    Option<PostId>,
);

/// Converts API values to history values, with the cluster's id cipher.
#[derive(Clone)]
pub struct Translator {
    cipher: IdCipher,
}

impl Translator {
    /// Creates a translator for the cluster that uses `cipher`.
    pub fn new(cipher: IdCipher) -> Self {
        Self { cipher }
    }

    /// Translates a request of `account`. A write must already have its idempotency key.
    pub fn translate_request(&self, account: AccountKey, request: &Request) -> Call {
        let key = Fingerprint::new(match &request.idempotency_key {
            Some(IdempotencyKey::TimeOrdered(bytes)) => bytes,
            Some(IdempotencyKey::Text(text)) => text.as_bytes(),
            None => &[],
        });
        let call = match &request.operation {
            api::Operation::Account(_) => None,
            api::Operation::Media(request) => self.translate_media_request(request),
            api::Operation::Post(request) => self.translate_post_request(account, key, request),
            api::Operation::Conversation(request) => {
                self.translate_conversation_request(account, key, request)
            }
        };
        let is_write = request.operation.is_write();
        call.unwrap_or(if is_write { Call::OtherWrite } else { Call::OtherRead })
    }

    /// Lists the read positions of `request` after the first, which is that of its own call.
    pub fn list_further_calls(&self, request: &Request) -> Vec<Call> {
        match &request.operation {
            api::Operation::Conversation(ConversationRequest::SetPositions { items }) => {
                self.translate_positions(items).skip(1).collect()
            }
            _ => Vec::new(),
        }
    }

    fn translate_positions(&self, items: &[api::PositionUpdate]) -> impl Iterator<Item = Call> {
        items.iter().filter(|it| it.read_sequence > 0).filter_map(|item| {
            let conversation = self.cipher.decrypt_conversation(item.conversation_id)?;
            Some(Call::MarkRead { conversation, sequence: item.read_sequence })
        })
    }

    /// Translates the result of `call`.
    pub fn translate_result(&self, call: &Call, result: &Result<Response, Error>) -> Reply {
        match result {
            Ok(response) => self.translate_response(call, response).unwrap_or(Reply::Malformed),
            Err(error) => Reply::Failed(error.code),
        }
    }

    /// Translates an event to the reply of a [`Call::ReceiveEvent`].
    pub fn translate_event(&self, event: &EventBody) -> Reply {
        if matches!(event, EventBody::CaughtUp) {
            return Reply::CaughtUpEvent;
        }
        let Some(conversation_id) = event.get_conversation_id() else { return Reply::Done };
        let Some(conversation) = self.cipher.decrypt_conversation(conversation_id) else {
            return Reply::Malformed;
        };
        match *event {
            EventBody::Message(ref message) => {
                Reply::MessageEvent { conversation, entry: translate_message(message) }
            }
            EventBody::Read { sequence, .. } => Reply::ReadEvent { conversation, sequence },
            EventBody::Conversation { deleted_sequence, .. } => deleted_sequence
                .map_or(Reply::Done, |sequence| Reply::DeleteEvent { conversation, sequence }),
            EventBody::Gap { after, before, .. } => Reply::GapEvent { conversation, after, before },
            EventBody::PeerPosition { positions, .. } => {
                Reply::PositionEvent { conversation, positions }
            }
            EventBody::CaughtUp
            | EventBody::Settings { .. }
            | EventBody::Notification { .. }
            | EventBody::NotificationsRead { .. } => Reply::Done,
        }
    }

    fn translate_post_request(
        &self,
        account: AccountKey,
        key: Fingerprint,
        request: &PostRequest,
    ) -> Option<Call> {
        let set_relation = |relation, target_id, is_set| {
            let target = self.cipher.decrypt_account(target_id)?;
            Some(Call::SetRelation { relation, target, is_set, key })
        };
        Some(match *request {
            PostRequest::GetFeed { position, .. } => Call::GetFeed(match position {
                SyncPosition::Newest => FeedPosition::Newest,
                SyncPosition::Before(cursor) => FeedPosition::Before(Fingerprint::new(&cursor.0)),
                SyncPosition::Since(cursor) => FeedPosition::Since(Fingerprint::new(&cursor.0)),
            }),
            PostRequest::CreatePost { ref text, reply_to, ref attachments } => Call::Append {
                stream: StreamKey::Posts(account),
                key,
                digest: Digest::new(self.cipher.encrypt_account(account), text.as_bytes()),
                kind: if reply_to.is_some() { AppendKind::Reply } else { AppendKind::Plain },
                attachment: attachments.first().map(|it| Fingerprint::new(&it.file.0)),
            },
            PostRequest::GetPost { post_id } => Call::GetPost(self.cipher.decrypt_post(post_id)?),
            PostRequest::DeletePost { post_id } => {
                let PostKey { author, sequence } = self.cipher.decrypt_post(post_id)?;
                Call::Delete { stream: StreamKey::Posts(author), sequence: sequence.into() }
            }
            PostRequest::ListPosts { account_id, page } => Call::ListPosts {
                author: account_id.map_or(Some(account), |id| self.cipher.decrypt_account(id))?,
                is_first_page: page.cursor.is_none(),
            },
            PostRequest::SetFollowing { account_id, is_following } => {
                set_relation(Relation::Follow, account_id, is_following)?
            }
            PostRequest::FollowWithBackfill { account_id, .. } => {
                set_relation(Relation::Follow, account_id, true)?
            }
            PostRequest::SetBlocked { account_id, is_blocked } => {
                set_relation(Relation::Block, account_id, is_blocked)?
            }
            PostRequest::Repost { ref text, .. } => Call::Append {
                stream: StreamKey::Posts(account),
                key,
                digest: Digest::new(self.cipher.encrypt_account(account), text.as_bytes()),
                kind: AppendKind::Reply,
                attachment: None,
            },
            PostRequest::SetLiked { post_id, is_liked } => {
                Call::SetLiked { post: self.cipher.decrypt_post(post_id)?, is_liked }
            }
            PostRequest::ListLikes { page } => {
                Call::ListLikes { is_first_page: page.cursor.is_none() }
            }
            PostRequest::ListReplies { .. }
            | PostRequest::GetPosts { .. }
            | PostRequest::ListFollowers { .. }
            | PostRequest::ListNotifications { .. }
            | PostRequest::MarkNotificationsRead { .. }
            | PostRequest::RemoveReply { .. }
            | PostRequest::ListFollowing { .. }
            | PostRequest::ListBlocks { .. } => return None,
        })
    }

    fn translate_conversation_request(
        &self,
        account: AccountKey,
        key: Fingerprint,
        request: &ConversationRequest,
    ) -> Option<Call> {
        let decrypt_id = |conversation_id| self.cipher.decrypt_conversation(conversation_id);
        let sender = self.cipher.encrypt_account(account);
        let attachment = match request {
            ConversationRequest::SendMessage { options: Some(options), .. } => {
                options.attachments.first().map(|it| Fingerprint::new(&it.file.0))
            }
            _ => None,
        };
        let build_append = |conversation_id, digest, kind| {
            Some(Call::Append {
                stream: StreamKey::Conversation(decrypt_id(conversation_id)?),
                key,
                digest,
                kind,
                attachment,
            })
        };
        Some(match *request {
            ConversationRequest::SendMessage { conversation_id, ref text, ref options } => {
                let (quote, read_sequence) = options
                    .as_ref()
                    .map_or((None, None), |it| (it.reply_to_sequence, it.read_sequence));
                let kind = read_sequence.map_or(AppendKind::Plain, AppendKind::Queued);
                build_append(conversation_id, hash_message(sender, text, quote), kind)?
            }
            ConversationRequest::EditMessage { conversation_id, sequence, ref text } => {
                let content =
                    MessageContent::Edit { target_sequence: sequence, text: text.clone() };
                build_append(
                    conversation_id,
                    hash_content(sender, &content),
                    AppendKind::Edit(sequence),
                )?
            }
            ConversationRequest::SetReaction { conversation_id, sequence, ref emoji } => {
                let content =
                    MessageContent::Reaction { target_sequence: sequence, emoji: emoji.clone() };
                build_append(conversation_id, hash_content(sender, &content), AppendKind::Reaction)?
            }
            // A call has a fixed size, so it names only the first read position.
            ConversationRequest::SetPositions { ref items } => {
                self.translate_positions(items).next()?
            }
            ConversationRequest::ListMessages { conversation_id, range, .. } => {
                Call::ListMessages { conversation: decrypt_id(conversation_id)?, range }
            }
            ConversationRequest::ListConversations {
                position, allow_unresolved: false, ..
            } => Call::ListConversations { is_first_page: position == SyncPosition::Newest },
            ConversationRequest::GetConversation { .. } => {
                Call::ListConversations { is_first_page: false }
            }
            ConversationRequest::DeleteMessage { conversation_id, sequence } => {
                let stream = StreamKey::Conversation(decrypt_id(conversation_id)?);
                Call::Delete { stream, sequence }
            }
            ConversationRequest::MarkRead { conversation_id, sequence } => {
                Call::MarkRead { conversation: decrypt_id(conversation_id)?, sequence }
            }
            ConversationRequest::AddMember { conversation_id, account_id, .. }
            | ConversationRequest::RemoveMember { conversation_id, account_id } => {
                let member = self.cipher.decrypt_account(account_id)?;
                Call::ChangeMember { conversation: decrypt_id(conversation_id)?, member }
            }
            ConversationRequest::AcceptInvite { token } => Call::ChangeMember {
                conversation: self.cipher.decrypt_invite(token)?.0,
                member: account,
            },
            ConversationRequest::CreateConversation { ref member_ids, title: None } => {
                let &[peer_id] = member_ids.as_slice() else { return None };
                let peer = self.cipher.decrypt_account(peer_id)?;
                Call::OpenDirect(ConversationKey::from_pair(account, peer))
            }
            ConversationRequest::CreateConversation { .. }
            | ConversationRequest::CreateInvite { .. }
            | ConversationRequest::RevokeInvite { .. }
            | ConversationRequest::GetInvite { .. }
            | ConversationRequest::ListConversations { allow_unresolved: true, .. }
            | ConversationRequest::UpdateRow { .. }
            | ConversationRequest::ListConversationsInState { .. }
            | ConversationRequest::SetTitle { .. } => return None,
        })
    }

    fn translate_media_request(&self, request: &MediaRequest) -> Option<Call> {
        match *request {
            MediaRequest::CreateUpload { file, .. } => {
                Some(Call::DeclareFile { content: Fingerprint::new(&file.sha256) })
            }
            MediaRequest::ReadMedia { media_id, .. } => {
                // Another avatar deletes an avatar, which no call says.
                let key = self
                    .cipher
                    .decrypt_media(media_id)
                    .filter(|it| it.purpose != MediaPurpose::Avatar)?;
                Some(Call::ReadFile { owner: key.owner, file: Fingerprint::new(&media_id.0) })
            }
            MediaRequest::DeleteMedia { media_id } => {
                Some(Call::DeleteFile(Fingerprint::new(&media_id.0)))
            }
            _ => None,
        }
    }

    fn translate_response(&self, call: &Call, response: &Response) -> Option<Reply> {
        Some(match (*call, response) {
            (
                Call::Append { stream: StreamKey::Conversation(conversation), .. },
                Response::Message(message, receipt),
            ) => Reply::Appended {
                entry: self.translate_message_of(conversation, message)?,
                receipt: receipt.clone(),
            },
            (Call::Append { stream, .. }, Response::Post(post, receipt)) => {
                let (key, digest) = self
                    .translate_encoded_post(post)
                    .filter(|(key, _)| stream == StreamKey::Posts(key.author))?;
                Reply::Appended { entry: Entry::from_post(key, digest), receipt: receipt.clone() }
            }
            (Call::ListMessages { conversation, .. }, Response::Messages { items, has_more }) => {
                let entries = map_all(items, |item| self.translate_message_of(conversation, item))?;
                Reply::Messages { entries, has_more: *has_more }
            }
            (Call::ListConversations { .. }, Response::Conversations(page)) => {
                let rows = map_all(&page.items, |item| self.translate_conversation(item))?;
                Reply::Conversations { rows, has_more: page.has_more }
            }
            (Call::ListConversations { .. }, Response::Conversation(conversation)) => {
                let rows = vec![self.translate_conversation(conversation)?];
                Reply::Conversations { rows, has_more: false }
            }
            (Call::ListPosts { .. } | Call::OtherRead, Response::Posts(page)) => Reply::Posts {
                posts: map_all(&page.items, |item| self.translate_encoded_post(item))?,
                has_more: page.next_cursor.is_some(),
            },
            (Call::GetPost(requested), Response::Post(post, _)) => Reply::Posts {
                posts: vec![
                    self.translate_encoded_post(post).filter(|(key, _)| *key == requested)?,
                ],
                has_more: false,
            },
            (Call::GetFeed(_), Response::Feed(page)) => Reply::Feed {
                posts: map_all(&codec::decode::<Vec<_>>(page.items.as_bytes()).ok()?, |post| {
                    self.translate_post(post)
                })?,
                next_cursor: page.next_cursor.map(|cursor| Fingerprint::new(&cursor.0)),
                since_cursor: Fingerprint::new(&page.since_cursor.0),
                has_more: page.has_more,
            },
            (Call::ListLikes { .. }, Response::Likes(page)) => Reply::Likes {
                posts: (page.items.iter().filter(|it| it.is_liked))
                    .map(|it| self.cipher.decrypt_post(it.post_id))
                    .collect::<Option<_>>()?,
                has_more: page.next_cursor.is_some(),
            },
            (Call::DeclareFile { .. }, Response::Upload(upload)) => {
                let media =
                    self.cipher.encrypt_media(self.cipher.decrypt_upload(upload.upload_id)?);
                Reply::File(Fingerprint::new(&media.media_id.0))
            }
            (Call::ReadFile { .. }, Response::MediaPart(media, FileBytes(bytes))) => {
                let is_whole = bytes.len() == media.byte_count as usize;
                Reply::FileContent(is_whole.then(|| Fingerprint::new(&hash_bytes::<32>(bytes))))
            }
            (Call::Append { .. } | Call::DeclareFile { .. }, _) => return None,
            _ if call.is_write() || *call == Call::OtherRead => Reply::Done,
            _ => return None,
        })
    }

    fn translate_encoded_post(&self, post: &Encoded<Post>) -> Option<(PostKey, Digest)> {
        self.translate_post(&codec::decode(post.as_bytes()).ok()?)
    }

    fn translate_post(&self, post: &BorrowedPost<'_>) -> Option<(PostKey, Digest)> {
        let &(post_id, _, (author_id, ..), text, ..) = post;
        Some((self.cipher.decrypt_post(post_id)?, Digest::new(author_id, text.as_bytes())))
    }

    fn translate_conversation(&self, item: &Conversation) -> Option<ConversationRow> {
        Some(ConversationRow {
            conversation: self.cipher.decrypt_conversation(item.conversation_id)?,
            last_sequence: item.last_sequence,
            read_sequence: item.read_sequence,
            peer_positions: item.peer_positions,
            last_entry: item.last_message.as_ref().map(translate_message),
        })
    }

    /// Returns `None` unless `message` belongs to `conversation`.
    fn translate_message_of(
        &self,
        conversation: ConversationKey,
        message: &Message,
    ) -> Option<Entry> {
        (self.cipher.encrypt_conversation(conversation) == message.conversation_id)
            .then(|| translate_message(message))
    }
}

fn translate_message(message: &Message) -> Entry {
    let sender = message.sender_id;
    let content = match &message.content {
        _ if message.is_withheld() => Content::Withheld,
        MessageContent::Text(text) => {
            let quote = message.details.as_ref().and_then(|it| it.reply_to_sequence);
            Content::Text(hash_message(sender, text, quote))
        }
        MessageContent::Deleted | MessageContent::DeletedAnnotation => Content::Deleted,
        annotation if annotation.get_target().is_some() => {
            Content::Text(hash_content(sender, annotation))
        }
        change => Content::GroupChange(hash_content(sender, change)),
    };
    Entry { sequence: message.sequence, content }
}

fn hash_message(sender: AccountId, text: &str, quote: Option<u64>) -> Digest {
    match quote {
        Some(sequence) => Digest::new(sender, &codec::encode(&(sequence, text))),
        None => Digest::new(sender, text.as_bytes()),
    }
}

fn hash_content(sender: AccountId, content: &MessageContent) -> Digest {
    Digest::new(sender, &codec::encode(content))
}

fn map_all<T, U>(items: &[T], translate: impl Fn(&T) -> Option<U>) -> Option<Vec<U>> {
    let mut results = Vec::with_capacity(items.len());
    for item in items {
        results.push(translate(item)?);
    }
    Some(results)
}
