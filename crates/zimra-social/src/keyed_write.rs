//! [`KeyedWrite`]: what versions up to 0.4.0 logged instead of a [`crate::RecordedWrite`]. It keeps a
//! refusal for a few minutes. Only replay uses it.

use serde::{Deserialize, Serialize};
use zimra_protocol::codec::Encoded;
use zimra_protocol::hash::hash_value;
use zimra_protocol::{AccountKey, Error, ErrorCode, Timestamp};

use crate::streams::{Body, Record, StreamId};
use crate::{CellState, Command, Effects, Outcome};

/// The command of a request that has an idempotency key, but appends no record with that key.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeyedWrite<C = Encoded<Command>> {
    /// A tombstone with the hash of the request.
    request: Record,
    pub(crate) command: C,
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
        let command = state.unwrap_command(&self.command)?;
        let clock = state.clock;
        state.streams.refusals.check_earlier_copies(StreamId::NONE, &self.request, clock)?;
        state.dispatch_command(command, effects).inspect_err(|error| {
            // The write that used the key first keeps refusing this one.
            if error.code != ErrorCode::IdempotencyConflict {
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
