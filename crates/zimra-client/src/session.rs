//! [`Session`]: a typed method for every operation that needs a token.

use zimra_protocol::api::{
    AccountRequest, AccountSummary, Attachment, Conversation, ConversationRequest, FeedPage,
    Message, MessageRange, Operation, Page, PageQuery, Password, PositionUpdate, Post, PostRequest,
    Profile, PushStatus, PushSubscription, Request, Role, SendOptions, SessionInfo, Settings,
    SyncPage, SyncPosition,
};
use zimra_protocol::{
    AccountId, ConversationId, Cursor, Error, IdempotencyKey, MediaId, PostId, SessionId, Token,
};

use crate::{Acknowledged, Client, EventStream, FromResponse, MessagePage};

/// One signed-in device. Every method retries and fails as [`Client::execute`] does.
///
/// A method that creates something takes a `key`. `None` generates one, which covers the retries of
/// that call. To repeat any write after a retry signal, call [`Self::with_key_of`]. To repeat one
/// after a restart, store a key from [`generate_key`](crate::generate_key) and pass it each time.
#[derive(Clone, Debug)]
pub struct Session {
    client: Client,
    token: Token,
    /// The key of a write that is given none.
    default_key: Option<Box<IdempotencyKey>>,
}

impl Session {
    pub(crate) fn new(client: Client, token: Token) -> Self {
        Self { client, token, default_key: None }
    }

    /// Returns a session for repeating the write that failed with `error`, and no other write.
    pub fn with_key_of(&self, error: &Error) -> Self {
        Self { default_key: error.idempotency_key.clone(), ..self.clone() }
    }

    /// Returns the session's token.
    pub fn get_token(&self) -> Token {
        self.token
    }

    /// Returns the client that carries the session.
    pub fn get_client(&self) -> &Client {
        &self.client
    }

    /// Opens the account's event stream at its current end, or after `since`, which is the cursor
    /// of an event or the `since_cursor` of the conversation list.
    pub async fn subscribe(&self, since: Option<Cursor>) -> Result<EventStream, Error> {
        self.client.subscribe(self.token, since, None).await
    }

    /// Like [`Self::subscribe`], but replays only the newest `backlog_limit` records of each
    /// conversation, from 0 to 200. A `Gap` event names the others, and `CaughtUp` ends the backlog.
    pub async fn subscribe_with_backlog_limit(
        &self,
        since: Option<Cursor>,
        backlog_limit: u32,
    ) -> Result<EventStream, Error> {
        self.client.subscribe(self.token, since, Some(backlog_limit)).await
    }

    pub(crate) fn get_default_key(&self) -> Option<IdempotencyKey> {
        self.default_key.as_deref().cloned()
    }

    pub(crate) async fn execute<T: FromResponse>(
        &self,
        operation: impl Into<Operation>,
    ) -> Result<T, Error> {
        self.execute_with_key(operation, None).await
    }

    pub(crate) async fn execute_with_key<T: FromResponse>(
        &self,
        operation: impl Into<Operation>,
        idempotency_key: Option<IdempotencyKey>,
    ) -> Result<T, Error> {
        let operation = operation.into();
        let idempotency_key = idempotency_key.or_else(|| self.get_default_key());
        let request = Request { token: Some(self.token), idempotency_key, operation };
        T::from_response(self.client.execute(request).await?)
    }
}

/// Accounts and devices.
impl Session {
    /// Lists the account's signed-in devices.
    pub async fn list_sessions(&self) -> Result<Vec<SessionInfo>, Error> {
        self.execute(AccountRequest::ListSessions).await
    }

    /// Signs a device out and closes its event streams.
    pub async fn revoke_session(&self, session_id: SessionId) -> Result<(), Error> {
        self.execute(AccountRequest::RevokeSession { session_id }).await
    }

    /// Returns the profile of this session's account.
    pub async fn get_own_profile(&self) -> Result<Profile, Error> {
        self.execute(AccountRequest::GetProfile { account_id: None }).await
    }

    /// Returns the profile of an account.
    pub async fn get_profile(&self, account_id: AccountId) -> Result<Profile, Error> {
        self.execute(AccountRequest::GetProfile { account_id: Some(account_id) }).await
    }

    /// Returns the profile of the account that has `handle`, in any letter case.
    pub async fn look_up_handle(&self, handle: &str) -> Result<Profile, Error> {
        self.execute(AccountRequest::LookUpHandle { handle: handle.to_owned() }).await
    }

    /// Changes the fields that are given.
    pub async fn update_profile(
        &self,
        display_name: Option<String>,
        bio: Option<String>,
    ) -> Result<Profile, Error> {
        self.execute(AccountRequest::UpdateProfile { display_name, bio }).await
    }

    /// Returns the account's settings.
    pub async fn get_settings(&self) -> Result<Settings, Error> {
        self.execute(AccountRequest::GetSettings).await
    }

    /// Sets whether [`Self::set_positions`] tells peers how far the account has read.
    pub async fn set_read_sharing(&self, is_shared: bool) -> Result<Settings, Error> {
        let share_read_position = Some(is_shared);
        self.execute(AccountRequest::UpdateSettings {
            share_read_position,
            conversations_from: None,
        })
        .await
    }

    /// Returns the cluster's key for subscribing to pushes, and this session's subscription.
    pub async fn get_push_status(&self) -> Result<PushStatus, Error> {
        self.execute(AccountRequest::GetPushStatus).await
    }

    /// Sets or removes where this session gets pushes while it has no event stream.
    pub async fn set_push_subscription(
        &self,
        subscription: Option<PushSubscription>,
    ) -> Result<(), Error> {
        let subscription = subscription.map(Box::new);
        self.execute(AccountRequest::SetPushSubscription { subscription }).await
    }

    /// Changes the password and revokes the account's other sessions.
    pub async fn change_password(
        &self,
        current_password: &str,
        password: &str,
    ) -> Result<(), Error> {
        let request = AccountRequest::ChangePassword {
            current_password: Password(current_password.to_owned()),
            password: Password(password.to_owned()),
        };
        self.execute(request).await
    }

    /// Deletes the account for good. Its messages become tombstones, and its handle stays taken.
    pub async fn delete_account(&self, password: &str) -> Result<(), Error> {
        let password = Password(password.to_owned());
        self.execute(AccountRequest::DeleteAccount { password }).await
    }
}

/// Posts and the social graph.
impl Session {
    /// Returns a page of the account's own and followed posts, newest first.
    pub async fn get_feed(&self, position: SyncPosition, limit: u32) -> Result<FeedPage, Error> {
        self.execute(PostRequest::GetFeed { position, limit }).await
    }

    /// Publishes a post.
    pub async fn create_post(
        &self,
        text: impl Into<String>,
        reply_to: Option<PostId>,
        key: Option<IdempotencyKey>,
    ) -> Result<Acknowledged<Post>, Error> {
        self.create_post_with_attachments(text, reply_to, Vec::new(), key).await
    }

    /// Like [`Self::create_post`], with files from [`Self::upload_media`].
    pub async fn create_post_with_attachments(
        &self,
        text: impl Into<String>,
        reply_to: Option<PostId>,
        attachments: Vec<Attachment<MediaId>>,
        key: Option<IdempotencyKey>,
    ) -> Result<Acknowledged<Post>, Error> {
        let request = PostRequest::CreatePost { text: text.into(), reply_to, attachments };
        self.execute_with_key(request, key).await
    }

    /// Returns a post.
    pub async fn get_post(&self, post_id: PostId) -> Result<Post, Error> {
        self.execute(PostRequest::GetPost { post_id }).await
    }

    /// Deletes one of the account's posts.
    pub async fn delete_post(&self, post_id: PostId) -> Result<(), Error> {
        self.execute(PostRequest::DeletePost { post_id }).await
    }

    /// Lists the replies to a post, oldest first.
    pub async fn list_replies(
        &self,
        post_id: PostId,
        page: PageQuery,
    ) -> Result<Page<Post>, Error> {
        self.execute(PostRequest::ListReplies { post_id, page }).await
    }

    /// Lists the posts of `account_id`, by default this session's account, newest first.
    pub async fn list_posts(
        &self,
        account_id: Option<AccountId>,
        page: PageQuery,
    ) -> Result<Page<Post>, Error> {
        self.execute(PostRequest::ListPosts { account_id, page }).await
    }

    /// Follows or unfollows an account.
    pub async fn set_following(
        &self,
        account_id: AccountId,
        is_following: bool,
    ) -> Result<(), Error> {
        self.execute(PostRequest::SetFollowing { account_id, is_following }).await
    }

    /// Follows an account, and brings only `backfill_count` of its latest posts, up to 20, into the feed.
    pub async fn follow_with_backfill(
        &self,
        account_id: AccountId,
        backfill_count: u32,
    ) -> Result<(), Error> {
        self.execute(PostRequest::FollowWithBackfill { account_id, backfill_count }).await
    }

    /// Lists the accounts that the account follows.
    pub async fn list_following(&self, page: PageQuery) -> Result<Page<AccountSummary>, Error> {
        self.execute(PostRequest::ListFollowing { page }).await
    }

    /// Blocks or unblocks an account.
    pub async fn set_blocked(&self, account_id: AccountId, is_blocked: bool) -> Result<(), Error> {
        self.execute(PostRequest::SetBlocked { account_id, is_blocked }).await
    }

    /// Lists the accounts that the account blocks.
    pub async fn list_blocks(&self, page: PageQuery) -> Result<Page<AccountSummary>, Error> {
        self.execute(PostRequest::ListBlocks { page }).await
    }
}

/// Conversations.
impl Session {
    /// Returns the direct conversation with `peer`, and creates it if necessary.
    pub async fn open_direct_conversation(&self, peer: AccountId) -> Result<Conversation, Error> {
        let request =
            ConversationRequest::CreateConversation { member_ids: vec![peer], title: None };
        self.execute(request).await
    }

    /// Creates a group of `member_ids` and this session's account, which is its admin.
    pub async fn create_group(
        &self,
        member_ids: Vec<AccountId>,
        title: impl Into<String>,
        key: Option<IdempotencyKey>,
    ) -> Result<Conversation, Error> {
        let request =
            ConversationRequest::CreateConversation { member_ids, title: Some(title.into()) };
        self.execute_with_key(request, key).await
    }

    /// Lists the account's conversations, most recent first.
    pub async fn list_conversations(
        &self,
        position: SyncPosition,
        limit: u32,
    ) -> Result<SyncPage<Conversation>, Error> {
        self.execute(ConversationRequest::ListConversations {
            position,
            limit,
            allow_unresolved: false,
        })
        .await
    }

    /// Like [`Self::list_conversations`], but also while a send to an unreachable cell is unresolved.
    /// The numbers of a conversation of the kind `Unresolved` are unknown.
    pub async fn list_conversations_with_unresolved(
        &self,
        position: SyncPosition,
        limit: u32,
    ) -> Result<SyncPage<Conversation>, Error> {
        self.execute(ConversationRequest::ListConversations {
            position,
            limit,
            allow_unresolved: true,
        })
        .await
    }

    /// Returns a conversation with its members.
    pub async fn get_conversation(
        &self,
        conversation_id: ConversationId,
    ) -> Result<Conversation, Error> {
        self.execute(ConversationRequest::GetConversation { conversation_id }).await
    }

    /// Changes a group's title.
    pub async fn set_title(
        &self,
        conversation_id: ConversationId,
        title: impl Into<String>,
    ) -> Result<Conversation, Error> {
        self.execute(ConversationRequest::SetTitle { conversation_id, title: title.into() }).await
    }

    /// Appends a message to a conversation.
    pub async fn send_message(
        &self,
        conversation_id: ConversationId,
        text: impl Into<String>,
        key: Option<IdempotencyKey>,
    ) -> Result<Acknowledged<Message>, Error> {
        self.send_message_with_options(conversation_id, text, SendOptions::default(), key).await
    }

    /// Like [`Self::send_message`], with optional fields such as a quote, attachments or the read position.
    pub async fn send_message_with_options(
        &self,
        conversation_id: ConversationId,
        text: impl Into<String>,
        options: SendOptions,
        key: Option<IdempotencyKey>,
    ) -> Result<Acknowledged<Message>, Error> {
        let (text, options) = (text.into(), options.into_field());
        let request = ConversationRequest::SendMessage { conversation_id, text, options };
        self.execute_with_key(request, key).await
    }

    /// Lists messages, oldest first.
    pub async fn list_messages(
        &self,
        conversation_id: ConversationId,
        range: MessageRange,
        limit: u32,
    ) -> Result<MessagePage, Error> {
        self.execute(ConversationRequest::ListMessages { conversation_id, range, limit }).await
    }

    /// Gives one of the account's messages a new text, and returns the record of the edit.
    pub async fn edit_message(
        &self,
        conversation_id: ConversationId,
        sequence: u64,
        text: impl Into<String>,
    ) -> Result<Acknowledged<Message>, Error> {
        self.execute(ConversationRequest::EditMessage {
            conversation_id,
            sequence,
            text: text.into(),
        })
        .await
    }

    /// Replaces the account's reaction to a message, or removes it. Returns the record of that change.
    pub async fn set_reaction(
        &self,
        conversation_id: ConversationId,
        sequence: u64,
        emoji: Option<&str>,
    ) -> Result<Acknowledged<Message>, Error> {
        let emoji = emoji.map(str::to_owned);
        self.execute(ConversationRequest::SetReaction { conversation_id, sequence, emoji }).await
    }

    /// Replaces a message and its edits with tombstones, as its sender or as an admin of its group.
    pub async fn delete_message(
        &self,
        conversation_id: ConversationId,
        sequence: u64,
    ) -> Result<(), Error> {
        self.execute(ConversationRequest::DeleteMessage { conversation_id, sequence }).await
    }

    /// Raises the positions of up to 100 conversations, and shares those of direct ones with their peers.
    /// Collect them for about 2 s, because each call is one write.
    pub async fn set_positions(&self, items: Vec<PositionUpdate>) -> Result<(), Error> {
        self.execute(ConversationRequest::SetPositions { items }).await
    }

    /// Raises the account's read position to `sequence`, and shares it with nobody.
    pub async fn mark_read(
        &self,
        conversation_id: ConversationId,
        sequence: u64,
    ) -> Result<(), Error> {
        self.execute(ConversationRequest::MarkRead { conversation_id, sequence }).await
    }

    /// Adds an account to a group, or changes a member's role if `role` is given.
    pub async fn add_member(
        &self,
        conversation_id: ConversationId,
        account_id: AccountId,
        role: Option<Role>,
    ) -> Result<(), Error> {
        self.execute(ConversationRequest::AddMember { conversation_id, account_id, role }).await
    }

    /// Removes a member from a group. Members leave by removing themselves.
    pub async fn remove_member(
        &self,
        conversation_id: ConversationId,
        account_id: AccountId,
    ) -> Result<(), Error> {
        self.execute(ConversationRequest::RemoveMember { conversation_id, account_id }).await
    }
}
