//! Records each attempt of a request in the history, and checks what the history does not keep.

use rustc_hash::FxHashMap;
use zimra_history::{Record, Reply};
use zimra_protocol::api::{
    AccountRequest, ConversationRequest, MediaRequest, Operation, PostRequest, Request, Response,
    SyncPosition,
};
use zimra_protocol::{
    AccountId, ConversationKey, Error, ErrorCode, IdempotencyKey, SatelliteId, Timestamp, Token,
    WorkerAddress, codec,
};

use super::Checks;
use super::invariants::check_unique;
use crate::cluster::Cluster;
use crate::faults::FAILOVER_TIMEOUT;
use crate::parameters::LOW_WRITE_LIMIT;

/// The text of a write that reuses the idempotency key of an acknowledged write.
pub(crate) const CONFLICTING_TEXT: &str = "conflicting text";

/// One transmission of a request.
#[derive(Debug)]
pub(crate) struct Attempt {
    pub(crate) device: u32,
    pub(crate) address: WorkerAddress,
    pub(crate) start: Timestamp,
    pub(crate) request: Request,
    pub(crate) result: Option<Result<Response, Error>>,
    /// Whether the client waited for as long as a satellite may take to answer.
    pub(crate) has_timed_out: bool,
}

/// The account that each lowercase handle has named, and the reverse.
#[derive(Default)]
pub(super) struct Handles {
    accounts: FxHashMap<String, AccountId>,
    handles: FxHashMap<AccountId, String>,
}

/// The first final result of each key of a request with a password. A sign-in's has its token.
pub(super) type PasswordResults = FxHashMap<IdempotencyKey, Result<Option<Token>, ErrorCode>>;

impl Checks {
    /// Records and checks an attempt that has just ended.
    pub(crate) fn record_attempt(&mut self, cluster: &Cluster, attempt: &Attempt) {
        let end = cluster.get_time();
        tracing::debug!(time = end.0, ?attempt);
        // `check_password_repeat` checks password operations, which have a longer time limit.
        let token = attempt.request.token.filter(|_| !attempt.request.operation.hashes_password());
        if let Some(session) = token.and_then(|token| self.cipher.decrypt_session(token.session_id))
        {
            let call = self.translator.translate_request(session.account, &attempt.request);
            let reply = match &attempt.result {
                // A cell stores no retry signal, so it can accept the second copy of this request.
                Some(Err(error))
                    if error.code.is_retryable() && was_duplicated(cluster, attempt) =>
                {
                    Reply::Unanswered
                }
                Some(result) => self.translator.translate_result(&call, result),
                None => Reply::Unanswered,
            };
            tracing::trace!(time = end.0, account = ?session.account, ?call, ?reply);
            self.history.push(Record::Operation(zimra_history::Operation {
                account: session.account,
                device: attempt.device,
                clock: 0,
                start: attempt.start,
                end,
                first_retry_signal: None,
                call,
                reply,
            }));
            let result =
                self.expired_cursors.check_attempt(&self.cipher, session.account, attempt, end);
            self.record_result(end, result);
            let result = self.seen_counts.check_attempt(session.account, attempt, end);
            self.record_result(end, result);
        }
        let result = self.check_attempt(cluster, attempt).and(self.check_password_repeat(attempt));
        self.record_result(end, result.map_err(|reason| format!("{reason}: {attempt:?}")));
    }

    /// Fails if `satellite` had to serve a request sent at `start`.
    pub(crate) fn check_retry_signal(
        &self,
        satellite: SatelliteId,
        start: Timestamp,
    ) -> Result<(), String> {
        match self.available_since {
            Some(time) if time <= start && self.is_healthy(satellite, start) => {
                Err("a retry signal that no fault explains".into())
            }
            _ => Ok(()),
        }
    }

    fn is_healthy(&self, satellite: SatelliteId, time: Timestamp) -> bool {
        self.fault_ends.get(&satellite).is_none_or(|end| *end <= time)
    }

    /// Fails if `attempt` is a write within one cell that no impaired satellite has lately held.
    fn check_cell_isolation(&self, attempt: &Attempt) -> Result<(), String> {
        let Attempt { address, start, ref request, .. } = *attempt;
        let is_within_cell = matches!(
            request.operation,
            Operation::Post(PostRequest::CreatePost { reply_to: None, .. })
                | Operation::Account(AccountRequest::UpdateProfile { .. })
        );
        let session = request.token.and_then(|it| self.cipher.decrypt_session(it.session_id));
        let Some(holders) = session.and_then(|it| self.holders.get(&it.account.cell)) else {
            return Ok(());
        };
        let older_count = holders.partition_point(|(time, _)| *time + FAILOVER_TIMEOUT <= start);
        let first_index = older_count.saturating_sub(1);
        let recent_holders = holders[first_index..].iter().map(|(_, it)| *it);
        if is_within_cell
            && self.other_cells_available_since.is_some_and(|time| time <= start)
            && recent_holders.chain([address.satellite]).all(|it| self.is_healthy(it, start))
        {
            return Err("a retry signal in a cell whose holders have no fault".into());
        }
        Ok(())
    }

    fn check_attempt(&mut self, cluster: &Cluster, attempt: &Attempt) -> Result<(), String> {
        use AccountRequest::{SignIn, SignUp};
        let responsive_since = cluster.satellites[&attempt.address.satellite].responsive_since;
        match (&attempt.request.operation, &attempt.result) {
            (_, None) if attempt.has_timed_out && responsive_since <= attempt.start => {
                Err("a running satellite did not answer in time".into())
            }
            (_, Some(Err(error))) if error.code == ErrorCode::NotHolder => {
                Err("an internal error code".into())
            }
            (operation, Some(Err(error))) if is_rate_limited(cluster, operation, error) => Ok(()),
            (_, Some(Err(error))) if self.is_outcome_undecidable(cluster, attempt, error) => Ok(()),
            (_, Some(Err(error))) if error.code.is_retryable() => {
                self.check_retry_signal(attempt.address.satellite, attempt.start)?;
                self.check_cell_isolation(attempt)
            }
            (operation, Some(Err(error))) if self.has_deleted_attachment(operation, error) => {
                Ok(())
            }
            (operation, Some(Err(error))) if !self.is_expected_error(operation, error.code) => {
                Err("an unexpected error".into())
            }
            (
                Operation::Account(SignUp { handle, .. } | SignIn { handle, .. }),
                Some(Ok(Response::Credentials(credentials))),
            ) => {
                let handle = handle.to_lowercase();
                let Handles { accounts, handles } = &mut self.handles;
                check_unique(handles, credentials.account_id, handle.clone(), "handles")?;
                check_unique(accounts, handle, credentials.account_id, "accounts")
            }
            _ => Ok(()),
        }
    }

    /// Returns whether a fault dropped a forwarded copy of a write whose token a recovery has revoked.
    ///
    /// The forwarder cannot tell that from a copy that was saved before the revocation, and whose answer
    /// was dropped. So `unauthenticated`, which promises that the request saved nothing, could be false.
    fn is_outcome_undecidable(&self, cluster: &Cluster, attempt: &Attempt, error: &Error) -> bool {
        let Request { token: Some(token), idempotency_key: Some(key), .. } = &attempt.request
        else {
            return false;
        };
        error.code == ErrorCode::OutcomeUnknown
            && self.recovered_tokens.contains(token)
            && cluster.has_dropped(&codec::encode(key), attempt.start)
    }

    /// Checks that all attempts of a sign-in or password change have the same final result.
    fn check_password_repeat(&mut self, attempt: &Attempt) -> Result<(), String> {
        let Request { operation, idempotency_key: Some(key), .. } = &attempt.request else {
            return Ok(());
        };
        // A repeat is authenticated like any request.
        if let (
            Operation::Account(
                AccountRequest::SignIn { password, .. } | AccountRequest::Recover { password, .. },
            ),
            Some(Err(error)),
        ) = (operation, &attempt.result)
            && error.code == ErrorCode::InvalidCredentials
            && self.replaced_passwords.contains(password)
        {
            return Ok(());
        }
        // A recovery revokes the session that made the earlier requests.
        if let Some(Err(error)) = &attempt.result
            && error.code == ErrorCode::Unauthenticated
            && attempt.request.token.is_some_and(|it| self.recovered_tokens.contains(&it))
        {
            return Ok(());
        }
        // A sign-up has no key: each attempt with the account's password opens a session.
        let is_sign_up = matches!(operation, Operation::Account(AccountRequest::SignUp { .. }));
        let result = match &attempt.result {
            _ if is_sign_up || !operation.hashes_password() => return Ok(()),
            Some(Ok(Response::Credentials(credentials))) => Ok(Some(credentials.token)),
            Some(Ok(Response::Recovery(recovery))) => Ok(Some(recovery.credentials.token)),
            Some(Ok(_)) => Ok(None),
            Some(Err(error)) if !error.code.is_retryable() => Err(error.code),
            _ => return Ok(()),
        };
        check_unique(&mut self.password_results, key.clone(), result, "results")
    }

    /// Returns whether `error` refuses an attachment whose deletion the workload has requested. That
    /// happens to the repeat of an unanswered write.
    fn has_deleted_attachment(&self, operation: &Operation, error: &Error) -> bool {
        let attachments = match operation {
            Operation::Post(PostRequest::CreatePost { attachments, .. }) => attachments,
            Operation::Conversation(ConversationRequest::SendMessage {
                options: Some(options),
                ..
            }) => &options.attachments,
            _ => return false,
        };
        error.code == ErrorCode::NotFound
            && error.field.as_deref() == Some("attachments")
            && attachments.iter().any(|it| self.deleted_files.contains(&it.file))
    }

    /// Returns whether the workload's own blocks, deletions and membership changes explain `code`.
    fn is_expected_error(&self, operation: &Operation, code: ErrorCode) -> bool {
        use ErrorCode::{Blocked, IdempotencyConflict, NotFound};
        match operation {
            // The workload compares the first result of these with its own model.
            Operation::Account(_) => matches!(
                code,
                ErrorCode::HandleTaken | ErrorCode::InvalidCredentials | ErrorCode::Unauthenticated
            ),
            Operation::Post(PostRequest::CreatePost { text, .. })
            | Operation::Conversation(ConversationRequest::SendMessage { text, .. })
                if code == IdempotencyConflict =>
            {
                text == CONFLICTING_TEXT
            }
            Operation::Post(request) => match request {
                PostRequest::CreatePost { reply_to: Some(_), .. }
                | PostRequest::GetPost { .. }
                | PostRequest::Repost { .. }
                | PostRequest::SetLiked { .. }
                | PostRequest::ListReplies { .. } => matches!(code, NotFound | Blocked),
                PostRequest::SetFollowing { .. } => code == Blocked,
                // The history checks that a block is the cause.
                PostRequest::ListPosts { account_id, .. } => {
                    code == NotFound && account_id.is_some()
                }
                // `ExpiredCursors` checks the cause.
                PostRequest::GetFeed { position, .. } => {
                    code == ErrorCode::CursorExpired && *position != SyncPosition::Newest
                }
                _ => false,
            },
            // The history checks the cause of a missing file.
            Operation::Media(MediaRequest::ReadMedia { .. }) => code == NotFound,
            // A late copy can follow the deletion, and the uploader checks the cause of a missing part.
            Operation::Media(MediaRequest::CreateUpload { .. }) => code == NotFound,
            Operation::Media(MediaRequest::CompleteUpload { .. }) => {
                matches!(code, NotFound | ErrorCode::InvalidRequest)
            }
            Operation::Media(_) => false,
            Operation::Conversation(request) => self.is_expected_conversation_error(request, code),
        }
    }

    fn is_expected_conversation_error(
        &self,
        request: &ConversationRequest,
        code: ErrorCode,
    ) -> bool {
        use ConversationRequest::*;
        use ErrorCode::{Blocked, Forbidden, NotFound};
        match request {
            CreateConversation { .. }
            | SendMessage { .. }
            | SetTitle { .. }
            | AddMember { .. }
            | EditMessage { .. }
            | SetReaction { .. }
                if code == Blocked =>
            {
                true
            }
            SetTitle { .. } | AddMember { .. } | RemoveMember { .. } => {
                matches!(code, NotFound | Forbidden)
            }
            CreateInvite { .. } | RevokeInvite { .. } => matches!(code, NotFound | Forbidden),
            GetInvite { .. } | AcceptInvite { .. } => matches!(code, NotFound | Blocked),
            // The target may be deleted, or be no message.
            SetReaction { .. } => code == NotFound,
            EditMessage { .. } => matches!(code, NotFound | ErrorCode::LimitExceeded),
            SendMessage { conversation_id, .. }
            | ListMessages { conversation_id, .. }
            | GetConversation { conversation_id }
            | DeleteMessage { conversation_id, .. }
            | MarkRead { conversation_id, .. } => {
                let conversation = self.cipher.decrypt_conversation(*conversation_id);
                code == NotFound && matches!(conversation, Some(ConversationKey::Group { .. }))
            }
            CreateConversation { .. }
            | ListConversations { .. }
            | ListConversationsInState { .. }
            | UpdateRow { .. }
            | SetPositions { .. } => false,
        }
    }
}

/// A rate limit that refuses a resent request is reported as `OutcomeUnknown`, with its delay.
fn is_rate_limited(cluster: &Cluster, operation: &Operation, error: &Error) -> bool {
    let has_low_limit = cluster.config.limits.account_writes == LOW_WRITE_LIMIT;
    let is_refused_resend = error.code == ErrorCode::OutcomeUnknown && error.retry_after_ms > 0;
    has_low_limit
        && operation.is_write()
        && (error.code == ErrorCode::RateLimited || is_refused_resend)
}

/// Returns whether the network, unlike the real transport, duplicated a frame with the write's key.
fn was_duplicated(cluster: &Cluster, attempt: &Attempt) -> bool {
    let key = attempt.request.idempotency_key.as_ref();
    key.is_some_and(|key| cluster.has_duplicated(&codec::encode(key), attempt.start))
}
