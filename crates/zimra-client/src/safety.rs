//! The methods with which users protect their accounts.

use zimra_protocol::api::{
    AccountRequest, ContactPolicy, Conversation, ConversationRequest, ConversationState,
    ExportCursor, ExportPage, Password, PostRequest, Recovery, Request, Settings, SyncPage,
    SyncPosition,
};
use zimra_protocol::{ConversationId, Error, PostId, RecoveryCode, Timestamp};

use crate::{Client, FromResponse, ReportReason, ReportTarget, Session};

impl Client {
    /// Gives the account a new `password`, signs all of its devices out, and signs in as a new one.
    /// After [`crate::ErrorCode::OutcomeUnknown`], try to sign in with `password` before repeating this.
    pub async fn recover_account(
        &self,
        handle: &str,
        code: RecoveryCode,
        password: &str,
    ) -> Result<Recovery, Error> {
        let (handle, password) = (handle.to_owned(), Password(password.to_owned()));
        let operation = AccountRequest::Recover { handle, code, password }.into();
        Recovery::from_response(
            self.execute(Request { token: None, idempotency_key: None, operation }).await?,
        )
    }
}

/// Recovery and protection from other accounts.
impl Session {
    /// Returns a code for [`Client::recover_account`]. It replaces the last one, and works until the
    /// password changes.
    pub async fn create_recovery_code(&self, password: &str) -> Result<RecoveryCode, Error> {
        let password = Password(password.to_owned());
        self.execute(AccountRequest::CreateRecoveryCode { password }).await
    }

    /// Sets who may start a conversation with the account, or add it to a group.
    pub async fn set_contact_policy(&self, policy: ContactPolicy) -> Result<Settings, Error> {
        let conversations_from = Some(policy);
        self.execute(AccountRequest::UpdateSettings {
            share_read_position: None,
            conversations_from,
        })
        .await
    }

    /// Like [`Self::list_conversations`], for those in `state`.
    pub async fn list_conversations_in_state(
        &self,
        state: ConversationState,
        position: SyncPosition,
        limit: u32,
    ) -> Result<SyncPage<Conversation>, Error> {
        self.execute(ConversationRequest::ListConversationsInState {
            state,
            position,
            limit,
            allow_unresolved: false,
        })
        .await
    }

    /// Hides a conversation until its next record, or else shows it and accepts it if it is a request.
    pub async fn set_hidden(
        &self,
        conversation_id: ConversationId,
        is_hidden: bool,
    ) -> Result<(), Error> {
        let is_hidden = Some(is_hidden);
        self.execute(ConversationRequest::UpdateRow {
            conversation_id,
            is_hidden,
            muted_until: None,
        })
        .await
    }

    /// Mutes a conversation until `end`, or with `None` unmutes it.
    pub async fn set_muted(
        &self,
        conversation_id: ConversationId,
        end: Option<Timestamp>,
    ) -> Result<(), Error> {
        let muted_until = Some(end.unwrap_or_default());
        self.execute(ConversationRequest::UpdateRow {
            conversation_id,
            is_hidden: None,
            muted_until,
        })
        .await
    }

    /// Removes a reply from the list of one of the account's posts.
    pub async fn remove_reply(&self, post_id: PostId, reply_id: PostId) -> Result<(), Error> {
        self.execute(PostRequest::RemoveReply { post_id, reply_id }).await
    }

    /// Reports an account, post or message to the operators, who get a copy of its text.
    pub async fn create_report(
        &self,
        target: ReportTarget,
        reason: ReportReason,
        comment: impl Into<String>,
    ) -> Result<(), Error> {
        self.execute(AccountRequest::Report { target, reason, comment: comment.into() }).await
    }

    /// Returns the first page of the account's data, or the one at a page's `next_cursor`.
    pub async fn export_page(&self, cursor: Option<ExportCursor>) -> Result<ExportPage, Error> {
        self.execute(AccountRequest::Export { cursor }).await
    }
}
