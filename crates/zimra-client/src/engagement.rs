//! The methods of [`Session`] for likes, reposts and notifications, and for finding people and groups.

use zimra_protocol::api::{
    AccountRequest, AccountSummary, Conversation, ConversationRequest, Invite, LikeChange,
    NotificationPage, Page, PageQuery, Post, PostRequest,
};
use zimra_protocol::{AccountId, ConversationId, Error, IdempotencyKey, InviteToken, PostId};

use crate::{Acknowledged, Session};

/// Likes, reposts and notifications.
impl Session {
    /// Publishes a post that shows the post `post_id`. `text` may be empty.
    pub async fn create_repost(
        &self,
        post_id: PostId,
        text: impl Into<String>,
        key: Option<IdempotencyKey>,
    ) -> Result<Acknowledged<Post>, Error> {
        self.execute_with_key(PostRequest::Repost { post_id, text: text.into() }, key).await
    }

    /// Returns up to 200 posts in order, such as the parents and originals of a page. It omits those
    /// that are deleted, hidden or unreachable, and those of blocked and blocking accounts.
    pub async fn get_posts(&self, post_ids: Vec<PostId>) -> Result<Vec<Post>, Error> {
        Ok(self.execute::<Page<Post>>(PostRequest::GetPosts { post_ids }).await?.items)
    }

    /// Likes a post, or removes the like.
    pub async fn set_liked(&self, post_id: PostId, is_liked: bool) -> Result<(), Error> {
        self.execute(PostRequest::SetLiked { post_id, is_liked }).await
    }

    /// Lists the changes of the account's likes, newest first.
    pub async fn list_likes(&self, page: PageQuery) -> Result<Page<LikeChange>, Error> {
        self.execute(PostRequest::ListLikes { page }).await
    }

    /// Lists the account's notifications, newest first.
    pub async fn list_notifications(&self, page: PageQuery) -> Result<NotificationPage, Error> {
        self.execute(PostRequest::ListNotifications { page }).await
    }

    /// Marks the notifications up to `sequence` as read.
    pub async fn mark_notifications_read(&self, sequence: u64) -> Result<(), Error> {
        self.execute(PostRequest::MarkNotificationsRead { sequence }).await
    }
}

/// Finding people. These methods omit accounts that are hidden, unreachable, blocked or blocking.
impl Session {
    /// Returns up to `limit` accounts, at most 20, whose handles start with `prefix`, by handle.
    pub async fn search_accounts(
        &self,
        prefix: impl Into<String>,
        limit: u32,
    ) -> Result<Vec<AccountSummary>, Error> {
        let request = AccountRequest::SearchAccounts { prefix: prefix.into(), limit };
        Ok(self.execute::<Page<AccountSummary>>(request).await?.items)
    }

    /// Lists the accounts that follow this one.
    pub async fn list_followers(&self, page: PageQuery) -> Result<Page<AccountSummary>, Error> {
        self.execute(PostRequest::ListFollowers { page }).await
    }

    /// Returns the accounts with up to 200 ids, and then those with up to 100 handles.
    pub async fn get_accounts(
        &self,
        account_ids: Vec<AccountId>,
        handles: Vec<String>,
    ) -> Result<Vec<AccountSummary>, Error> {
        let request = AccountRequest::GetAccounts { account_ids, handles };
        Ok(self.execute::<Page<AccountSummary>>(request).await?.items)
    }
}

/// Invitations to a group.
impl Session {
    /// Replaces the invitation of a group whose admin this account is.
    pub async fn create_invite(
        &self,
        conversation_id: ConversationId,
    ) -> Result<InviteToken, Error> {
        self.execute(ConversationRequest::CreateInvite { conversation_id }).await
    }

    /// Ends that invitation.
    pub async fn revoke_invite(&self, conversation_id: ConversationId) -> Result<(), Error> {
        self.execute(ConversationRequest::RevokeInvite { conversation_id }).await
    }

    /// Describes the group of an invitation that this account can accept.
    pub async fn get_invite(&self, token: InviteToken) -> Result<Invite, Error> {
        self.execute(ConversationRequest::GetInvite { token }).await
    }

    /// Joins the group of an invitation.
    pub async fn accept_invite(&self, token: InviteToken) -> Result<Conversation, Error> {
        self.execute(ConversationRequest::AcceptInvite { token }).await
    }
}
