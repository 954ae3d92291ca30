//! The results of the writes whose keys no other record holds, for good.
//!
//! A copy of a write can arrive at any age, after an unblock, a removal or a reinstatement. It must
//! get the first copy's result and change nothing. A cell cannot keep every key, so each result is a
//! record of a [`StreamKey::Results`], which is archived and searched like a conversation.

use std::borrow::Cow;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zimra_protocol::hash::hash_value;
use zimra_protocol::{AccountKey, Error, ErrorCode, IdempotencyKey, Timestamp, codec};

use super::refusals::create_repeat_error;
use super::{Body, Record, StreamId, StreamKey, Streams};
use crate::CellClock;
use crate::messaging::remove_read_sequence;

/// Divides an account's results, so that a frequent write searches a stream that is usually empty.
/// The discriminants are part of a [`StreamId`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum ResultKind {
    /// All results of the writes that a late copy would apply again, such as an unblock.
    Changes = 3,
    /// The refusals of the writes whose success is safe to repeat, such as a send.
    Refusals = 4,
    /// The account's requests that its suspension refused.
    Suspensions = 5,
    /// The accepted deletions, revocations, read positions and direct conversations. Those are safe to
    /// repeat, so only a copy that a suspension has refused searches for one.
    Successes = 7,
}

/// The payload of a record of a [`StreamKey::Results`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WriteResult {
    /// The write was applied.
    Accepted,
    /// The write failed with this code and field.
    Refused(ErrorCode, Option<Cow<'static, str>>),
    /// A sign-in opened the session with this number, or failed. The bytes identify the account's
    /// password at that time.
    SignIn(Result<u32, ErrorCode>, [u8; 4]),
    /// The key of the query belongs to the accepted write whose identity has this hash.
    AcceptedIdentity([u8; 16]),
    /// The first [`crate::accounts::PinHashInputs`] of the query.
    HashInputs(crate::accounts::HashInputs),
}

impl WriteResult {
    /// Returns whether the result is that of an accepted write.
    pub fn is_accepted(&self) -> bool {
        matches!(self, Self::Accepted | Self::AcceptedIdentity(_))
    }

    /// Returns the error for a copy of the write, if that was refused.
    pub fn check_refusal(&self) -> Result<(), Error> {
        let Self::Refused(code, field) = self else { return Ok(()) };
        Err(Error { field: field.clone(), ..create_repeat_error(*code) })
    }
}

/// Names the result of one write, and holds what the proposer found of it in the archive.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ResultQuery {
    owner: AccountKey,
    kind: ResultKind,
    sender: AccountKey,
    /// It is XORed into the index of the record's sender, which selects the watermark.
    scope_hash: u32,
    /// The time field of the write's key, or 0. It proves a new key to be in no archived record.
    key_time_ms: u64,
    identity_hash: [u8; 16],
    created_at: Timestamp,
    /// `archived_result` is the newest result up to this sequence number.
    checked_sequence: u64,
    archived_result: Option<WriteResult>,
}

/// The outcome of a search for a [`WriteResult`].
pub(crate) enum ResultLookup {
    Complete(Option<WriteResult>),
    /// The result may be in archived records that the proposer did not search.
    NeedsArchiveCheck,
}

impl ResultQuery {
    /// `identity` covers the `key`, target and content of the write of `sender`. The result is
    /// stored under `owner`, in the cell that applies the write.
    pub fn new(
        location: (AccountKey, ResultKind),
        sender: AccountKey,
        key: &IdempotencyKey,
        identity: &impl Serialize,
        created_at: Timestamp,
    ) -> Self {
        Self::from_hash(location, sender, key, hash_value(identity), created_at)
    }

    /// Like [`Self::new`], with the hash of the identity.
    pub fn from_hash(
        (owner, kind): (AccountKey, ResultKind),
        sender: AccountKey,
        key: &IdempotencyKey,
        identity_hash: [u8; 16],
        created_at: Timestamp,
    ) -> Self {
        Self {
            owner,
            kind,
            sender,
            scope_hash: 0,
            key_time_ms: key.get_time_ms().unwrap_or(0),
            identity_hash,
            created_at,
            checked_sequence: 0,
            archived_result: None,
        }
    }

    /// Returns the query for the refusal of an append, unless `record` has no key.
    fn from_append(stream: StreamKey, record: &Record) -> Option<Self> {
        let (owner, key) = (stream.get_owner(), record.idempotency_key.as_ref()?);
        let former_record = remove_read_sequence(stream, record);
        let identity =
            (stream.to_id(), key, former_record.as_ref().unwrap_or(record).get_payload());
        let location = (owner, ResultKind::Refusals);
        Some(
            Self::new(location, record.sender, key, &identity, record.created_at)
                .with_scope(&stream.to_id()),
        )
    }

    /// Returns the stream that holds the result.
    pub fn get_stream(&self) -> StreamKey {
        StreamKey::Results(self.owner, self.kind)
    }

    /// Returns the account that has sent the write.
    pub fn get_sender(&self) -> AccountKey {
        self.sender
    }

    pub(crate) fn get_identity_hash(&self) -> [u8; 16] {
        self.identity_hash
    }

    pub(crate) fn get_kind(&self) -> ResultKind {
        self.kind
    }

    /// Gives the sender's writes in `scope` a watermark of their own, so that a key of the future makes
    /// no other write search the archive. Equal identities must have equal scopes.
    pub fn with_scope(self, scope: &impl Serialize) -> Self {
        Self { scope_hash: u32::from_le_bytes(hash_value(scope)), ..self }
    }

    /// Returns a record that has the sender and key of the result's.
    pub fn build_probe(&self) -> Record {
        let hash = u128::from_be_bytes(self.identity_hash) >> 48;
        let key = (u128::from(self.key_time_ms) << 80 | hash).to_be_bytes();
        Record {
            sender: AccountKey { index: self.sender.index ^ self.scope_hash, ..self.sender },
            idempotency_key: Some(IdempotencyKey::TimeOrdered(key)),
            created_at: self.created_at,
            body: Body::Payload(Bytes::new()),
        }
    }

    /// Adds the newest `record` up to `checked_sequence` that matches [`Self::build_probe`].
    pub fn set_search_result(&mut self, record: Option<&Record>, checked_sequence: u64) {
        self.archived_result = record.and_then(decode_result);
        self.checked_sequence = checked_sequence;
    }

    /// Returns the result that [`Self::set_search_result`] has added.
    pub fn get_search_result(&self) -> Option<&WriteResult> {
        self.archived_result.as_ref()
    }
}

fn decode_result(record: &Record<impl AsRef<[u8]>>) -> Option<WriteResult> {
    codec::decode(record.get_payload()?).ok()
}

impl Streams {
    /// Returns the query for the refusal of an append, unless there can be none.
    pub fn build_refusal_query(&self, stream: StreamKey, record: &Record) -> Option<ResultQuery> {
        self.get_tail(StreamKey::Results(stream.get_owner(), ResultKind::Refusals))?;
        ResultQuery::from_append(stream, record)
    }

    /// Returns the newest result of a write, or the error of a refusal under earlier rules.
    pub(crate) fn find_result(
        &self,
        query: &ResultQuery,
        clock: CellClock,
    ) -> Result<ResultLookup, Error> {
        self.require_local_stream(query.get_stream())?;
        if query.kind == ResultKind::Successes {
            // A copy is applied again, because a forced recovery may have undone the first.
            return Ok(ResultLookup::Complete(None));
        }
        let probe = query.build_probe();
        let body = Body::Tombstone(query.identity_hash);
        let request = Record { sender: query.sender, idempotency_key: None, body, ..probe };
        self.refusals.check_earlier_copies(StreamId::NONE, &request, clock)?;
        let Some(tail) = self.get_tail(query.get_stream()) else {
            return Ok(ResultLookup::Complete(None));
        };
        if let Some((_, record)) = tail.find_original(&probe) {
            return Ok(ResultLookup::Complete(decode_result(&record)));
        }
        if query.checked_sequence < tail.get_archived_sequence()
            && tail.may_have_archived_key(&probe)
        {
            return Ok(ResultLookup::NeedsArchiveCheck);
        }
        Ok(ResultLookup::Complete(query.archived_result.clone()))
    }

    /// Stores that the append of `record` to `stream` has failed with `error`, and returns that.
    pub(super) fn push_refusal(
        &mut self,
        stream: StreamKey,
        record: &Record,
        error: Error,
    ) -> Error {
        match ResultQuery::from_append(stream, record) {
            Some(query) => self.push_error(&query, error),
            None => error,
        }
    }

    /// Stores `error` unless it is a retry signal, which a later copy must not get again.
    pub(crate) fn push_error(&mut self, query: &ResultQuery, error: Error) -> Error {
        if !error.code.is_retryable() {
            self.push_result(query, &WriteResult::Refused(error.code, error.field.clone()));
        }
        error.into_final()
    }

    /// Adds the write of `query` to [`ResultKind::Successes`], unless that stream's tail has it.
    pub(crate) fn push_success(&mut self, query: ResultQuery) {
        let query = ResultQuery { kind: ResultKind::Successes, ..query };
        if self.find_tail_key(query.get_stream(), &query.build_probe()).is_none() {
            self.push_result(&query, &WriteResult::Accepted);
        }
    }

    pub(crate) fn push_result(&mut self, query: &ResultQuery, result: &WriteResult) {
        let record = Record { body: Body::Payload(codec::encode(result)), ..query.build_probe() };
        self.push_record(query.get_stream(), &record);
    }
}
