//! Where the key of a write is stored, and [`FenceWrite`], which decides the write there.
//!
//! A write that appends a record has its key in that record. Any other has a result under the hash of
//! its key and content, and may have a fingerprint that detects the same key with other content.

use serde::{Deserialize, Serialize};
use zimra_protocol::hash::hash_value;
use zimra_protocol::{
    AccountKey, CellId, ConversationKey, Error, ErrorCode, IdempotencyKey, Timestamp,
};
use zimra_social::CellState;
use zimra_social::accounts::{RefuseAppend, RefuseWrite, WriteFingerprint};
use zimra_social::messaging::locate_group;
use zimra_social::streams::{Body, Record, ResultKind, ResultQuery, StreamKey};

use super::Caller;
use crate::Service;
use crate::validation::require_key;

/// A record that the holder of its stream has yet to date.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct NewRecord {
    pub(crate) sender: AccountKey,
    key: IdempotencyKey,
    body: Body,
}

impl NewRecord {
    /// Fails without a key, because a retry would duplicate the record.
    pub(crate) fn new(caller: Caller<'_>, body: Body) -> Result<Self, Error> {
        Ok(Self { sender: caller.account, key: require_key(caller.key)?.clone(), body })
    }

    pub(crate) fn into_record(self, created_at: Timestamp) -> Record {
        Record { sender: self.sender, idempotency_key: Some(self.key), created_at, body: self.body }
    }
}

/// The list of fingerprints to which the command of a write adds [`WriteId::get_fingerprint`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum KeyScope {
    /// The caller's recent changes. It suits any write that a late copy would apply again.
    Account,
    /// The recent changes of a group, whose cell applies the write.
    Group(ConversationKey),
    GroupCreations,
    ReadPositions,
}

/// Names the stored result of a write that appends no record with its key.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WriteId {
    pub(super) sender: AccountKey,
    /// The conversation whose cell applies the write, unless that of `sender` does.
    conversation: Option<ConversationKey>,
    pub(crate) kind: ResultKind,
    /// The key, and a hash of it with the target and content. Without a key no result is stored.
    key: Option<(IdempotencyKey, [u8; 16])>,
    fingerprint: Option<(KeyScope, WriteFingerprint)>,
}

impl WriteId {
    /// Identifies a write whose key, with other content, is another write. `build_content` must return
    /// a value that covers the key, target and content.
    pub(crate) fn new<'a, C: Serialize>(
        caller: Caller<'a>,
        kind: ResultKind,
        build_content: impl FnOnce(&'a IdempotencyKey) -> C,
    ) -> Self {
        let key = caller.key.map(|key| (key.clone(), hash_value(&build_content(key))));
        Self { sender: caller.account, conversation: None, kind, key, fingerprint: None }
    }

    /// Identifies a write that is safe to repeat and that no state refuses, by its whole request.
    pub(crate) fn from_request(caller: Caller<'_>) -> Self {
        let operation = caller.normalize_operation();
        Self::new(caller, ResultKind::Successes, |key| (key, operation.get_content()))
    }

    /// Identifies a write whose key is refused with other `content` for the same `target` in `scope`.
    pub(crate) fn in_scope(
        caller: Caller<'_>,
        scope: KeyScope,
        target: &impl Serialize,
        content: &impl Serialize,
    ) -> Self {
        let (kind, conversation) = match scope {
            KeyScope::Account => (ResultKind::Changes, None),
            KeyScope::Group(group) => (ResultKind::Changes, Some(group)),
            KeyScope::GroupCreations | KeyScope::ReadPositions => (ResultKind::Refusals, None),
        };
        let fingerprint = caller.key.map(|key| WriteFingerprint::new(key, target, content));
        let hash = fingerprint.map(|write| match conversation {
            Some(group) => hash_value(&(write, group)),
            None => hash_value(&write),
        });
        let (key, fingerprint) = (caller.key.cloned().zip(hash), fingerprint.map(|it| (scope, it)));
        Self { sender: caller.account, conversation, kind, key, fingerprint }
    }

    /// Stores the result in the home cell of `conversation`, which applies the write.
    pub(crate) fn in_conversation(self, conversation: ConversationKey) -> Self {
        Self { conversation: Some(conversation), ..self }
    }

    pub(crate) fn with_kind(&self, kind: ResultKind) -> Self {
        Self { kind, ..self.clone() }
    }

    /// Replaces the content with one that is known only after a password is hashed.
    pub(crate) fn with_content(self, content: &impl Serialize) -> Self {
        Self { key: self.key.map(|(key, _)| (key, hash_value(content))), ..self }
    }

    pub(crate) fn has_key(&self) -> bool {
        self.key.is_some()
    }

    pub(crate) fn get_fingerprint(&self) -> Option<WriteFingerprint> {
        self.fingerprint.map(|(_, fingerprint)| fingerprint)
    }

    /// Returns the account under which the result is stored.
    pub(super) fn get_owner(&self) -> AccountKey {
        self.conversation.map_or(self.sender, |it| StreamKey::from(it).get_owner())
    }

    pub(crate) fn to_query(&self, service: &Service) -> Option<ResultQuery> {
        let ((key, hash), now) = (self.key.as_ref()?, service.host.get_time().wall);
        Some(ResultQuery::from_hash((self.get_owner(), self.kind), self.sender, key, *hash, now))
    }

    /// Returns whether the write is in [`KeyScope::Account`], and its account does not know its key.
    pub(super) fn lacks_account_fingerprint(&self, service: &Service) -> bool {
        let state = service.host.peek_cell(self.sender.cell);
        matches!(self.fingerprint, Some((KeyScope::Account, _)))
            && state.is_some_and(|state| self.is_repeat(&state) == Ok(false))
    }

    /// Returns whether its scope in `state` has the write, or an error if that has only its key.
    pub(crate) fn is_repeat(&self, state: &CellState) -> Result<bool, Error> {
        let Some((scope, write)) = self.fingerprint else { return Ok(false) };
        match scope {
            KeyScope::Account => state.accounts.is_repeated_write(self.sender.index, Some(write)),
            KeyScope::Group(group) => {
                state.messaging.conversations.is_repeated_change(group, write)
            }
            KeyScope::GroupCreations => Ok(locate_group(state, self.sender.index, write)?.1),
            KeyScope::ReadPositions => {
                Ok(state.messaging.inboxes.has_recent_read(self.sender, write))
            }
        }
    }
}

/// Asks the target of a write whether it has accepted the key. The write's handler then changes
/// nothing. Otherwise the target refuses every call of the write that is still in flight.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FenceWrite(Identity);

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Identity {
    Record(StreamKey, NewRecord),
    Result(WriteId),
}

impl<S: Into<StreamKey>> From<(S, NewRecord)> for FenceWrite {
    fn from((stream, record): (S, NewRecord)) -> Self {
        Self(Identity::Record(stream.into(), record))
    }
}

impl From<WriteId> for FenceWrite {
    fn from(id: WriteId) -> Self {
        Self(Identity::Result(id))
    }
}

impl FenceWrite {
    pub(super) fn get_cell(&self) -> CellId {
        match &self.0 {
            Identity::Record(stream, _) => stream.get_home_cell(),
            Identity::Result(id) => id.get_owner().cell,
        }
    }

    /// Returns whether the target, which this worker holds, may have accepted the write. It stores nothing.
    pub(super) async fn is_stored(&self, service: &Service) -> Result<bool, Error> {
        match &self.0 {
            Identity::Record(stream, record) => {
                let probe = record.clone().into_record(Timestamp(0));
                Ok(service.find_key(*stream, &probe).await?.0.is_some())
            }
            Identity::Result(id) => {
                let is_recent =
                    id.is_repeat(&*service.host.read_cell(self.get_cell())?) != Ok(false);
                Ok(is_recent || service.has_success(id).await?)
            }
        }
    }
}

pub(crate) async fn fence_write(service: &Service, call: &FenceWrite) -> Result<bool, Error> {
    match &call.0 {
        Identity::Record(stream, record) => {
            let record = record.clone().into_record(service.host.get_time().wall);
            is_accepted(service.append_record(*stream, record, None, RefuseAppend).await)
        }
        Identity::Result(id) => {
            // Versions up to 0.4.0 stored only the fingerprint of an accepted write.
            if id.is_repeat(&*service.host.read_cell(call.get_cell())?) != Ok(false) {
                return Ok(true);
            }
            // No call carries a write that its sender's cell applies.
            if id.conversation.is_some()
                && is_accepted(service.propose_write(id, RefuseWrite).await)?
            {
                return Ok(true);
            }
            service.has_success(id).await
        }
    }
}

/// Returns whether the `result` of proposing a refusal shows that a write with its key was accepted.
fn is_accepted<T>(result: Result<T, Error>) -> Result<bool, Error> {
    match result {
        Ok(_) => Ok(true),
        Err(error) if error.code.is_retryable() || error.code == ErrorCode::Internal => Err(error),
        Err(error) => Ok(error.code == ErrorCode::IdempotencyConflict),
    }
}
