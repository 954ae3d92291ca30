//! The contract between replication and the state that it replicates.

use bytes::Bytes;

use crate::GroupId;
use crate::codec::DecodeError;

/// Where a forced recovery commits a command, relative to that of [`StateMachine::encode_data_loss`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RecoveryOrder {
    /// It gets the ids that it would have had without the recovery.
    BeforeDataLoss,
    /// It gets no id that a lost command had.
    AfterDataLoss,
}

/// A deterministic state machine: equal commands in equal order give equal state on every replica.
pub trait StateMachine: Send + 'static {
    /// The result of one command.
    type Output;

    /// Returns the empty state of `group`.
    fn new(group: GroupId) -> Self;

    /// Starts loading what each of the next `commands` accesses in its state into the processor's
    /// cache. Applying them one by one would wait for each cache miss in turn.
    fn prefetch_commands(_commands: &[(&Self, &[u8])]) {}

    /// Returns an error if `command`, which comes from a peer or a disk, does not decode in `group`.
    fn validate_command(_group: GroupId, _command: &[u8]) -> Result<(), DecodeError> {
        Ok(())
    }

    /// Applies a committed command. It may panic if the command does not decode.
    fn apply_command(&mut self, command: &Bytes) -> Self::Output;

    /// Returns whether the group's holder should feed a standby copy of this state.
    fn needs_standby(&self) -> bool {
        false
    }

    /// Returns the command that a forced recovery commits before any other. It tells the state that
    /// committed commands after its last one may have been lost.
    fn encode_data_loss(&self) -> Option<Bytes> {
        None
    }

    /// Returns how many commands of [`Self::encode_data_loss`] the state has applied, if it counts
    /// them. A forced recovery commits one for each recovery of the group beyond that number.
    fn count_data_losses(&self) -> u64 {
        0
    }

    /// Returns what a forced recovery commits, in `order`, for a valid `command` that the lost voters
    /// may have either committed or replaced.
    fn convert_uncertain_command(&self, command: &Bytes, _order: RecoveryOrder) -> Option<Bytes> {
        Some(command.clone())
    }

    /// Returns a checkpoint of the current state as lazily encoded chunks of about 64 KiB.
    ///
    /// The call copies no more than a page table, and later commands do not affect its chunks.
    fn take_checkpoint(&self) -> Box<dyn Iterator<Item = Bytes> + Send>;

    /// Adds the next chunk of a checkpoint to a state that began as [`StateMachine::new`].
    fn load_chunk(&mut self, chunk: &Bytes) -> Result<(), DecodeError>;
}
