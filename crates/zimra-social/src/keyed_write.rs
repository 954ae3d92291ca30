//! [`KeyedWrite`]: makes the refusal of a command hold for every later copy of its request.
//!
//! A command's own fingerprint is recorded only when it succeeds. Without this wrapper, a copy of a
//! refused follow or group change that arrives after an unblock would take effect, and could undo a
//! later write.

use serde::{Deserialize, Serialize};
use zimra_protocol::codec::Encoded;
use zimra_protocol::hash::hash_value;
use zimra_protocol::{AccountKey, Error, ErrorCode, Timestamp};

use crate::streams::{Body, Record, StreamId};
use crate::{CellState, Command, Effects, Outcome, Rules, TypedRequest};

/// The command of a request that has an idempotency key, but appends no record with that key.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeyedWrite<C = Encoded<Command>> {
    /// A tombstone with the hash of the request.
    request: Record,
    command: C,
}

impl<C> KeyedWrite<C> {
    /// Wraps `command`. `identity` covers the key, target and content of the request of `sender`.
    pub fn new(sender: AccountKey, identity: &impl Serialize, now: Timestamp, command: C) -> Self {
        let body = Body::Tombstone(hash_value(identity));
        Self { request: Record { sender, idempotency_key: None, created_at: now, body }, command }
    }
}

impl KeyedWrite {
    pub(crate) fn apply_command(
        self,
        state: &mut CellState,
        effects: &mut Effects,
    ) -> Result<Outcome, Error> {
        let command = state.require_command(self.command.decode());
        if matches!(command, Command::Keyed(_)) {
            return Err(Error::new(ErrorCode::Internal, "the wrapped command is invalid"));
        }
        let clock = state.clock;
        state.streams.refusals.check_earlier_copies(StreamId::NONE, &self.request, clock)?;
        state.dispatch_command(command, effects).inspect_err(|error| {
            // The write that used the key first keeps refusing this one.
            let is_conflict = error.code == ErrorCode::IdempotencyConflict;
            let is_retry_signal = clock.get_rules() >= Rules::V0_5 && error.code.is_retryable();
            if !is_conflict && !is_retry_signal {
                state.streams.refusals.insert_refusal(
                    StreamId::NONE,
                    &self.request,
                    error.code,
                    clock,
                );
            }
        })
    }
}

impl<C: Into<Command>> From<KeyedWrite<C>> for Command {
    fn from(KeyedWrite { request, command }: KeyedWrite<C>) -> Self {
        Self::Keyed(KeyedWrite { request, command: Encoded::new(&command.into()) })
    }
}

impl<C: TypedRequest<Command, Outcome>> TypedRequest<Command, Outcome> for KeyedWrite<C> {
    type Output = C::Output;

    fn extract_output(outcome: Outcome) -> Option<C::Output> {
        C::extract_output(outcome)
    }
}
