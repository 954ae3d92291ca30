//! The state machine of a replication group: a cell or a directory shard.

use bytes::Bytes;
use zimra_protocol::codec::{self, DecodeError};
use zimra_protocol::prefetch::PrefetchBatch;
use zimra_protocol::{GroupId, MemoryPart, RecoveryOrder, StateMachine};
use zimra_social::{Applied, CellState, Command};

use crate::directory::{DirectoryEntry, DirectoryState};

/// The command that activates a cell. No command of [`CellState`] is empty.
pub(crate) const ACTIVATE_COMMAND: Bytes = Bytes::new();

pub(crate) enum GroupState {
    /// A creation attempt that has not won in the directory, as far as its log says. Its first
    /// command is the activation or that of a forced recovery, and its checkpoint has no chunks.
    InactiveCell(GroupId),
    Cell(Box<CellState>),
    Directory(DirectoryState),
}

pub(crate) enum GroupOutput {
    Activated,
    Cell(Applied),
    Directory(DirectoryEntry),
}

impl GroupState {
    pub(crate) fn as_cell(&self) -> Option<&CellState> {
        match self {
            Self::Cell(state) => Some(state),
            Self::InactiveCell(_) | Self::Directory(_) => None,
        }
    }

    pub(crate) fn is_active(&self) -> bool {
        !matches!(self, Self::InactiveCell(_))
    }

    fn activate_cell(&mut self) {
        if let Self::InactiveCell(group) = self {
            *self = Self::Cell(Box::new(CellState::new(*group)));
        }
    }
}

impl StateMachine for GroupState {
    type Output = GroupOutput;

    fn new(group: GroupId) -> Self {
        match group {
            GroupId::Cell { .. } => Self::InactiveCell(group),
            GroupId::Directory(_) => Self::Directory(DirectoryState::default()),
        }
    }

    fn prefetch_commands(commands: &[(&Self, &[u8])]) {
        let commands = commands.iter().filter_map(|&(state, it)| Some((state.as_cell()?, it)));
        CellState::prefetch_commands(&PrefetchBatch::from_iter(commands));
    }

    fn validate_command(group: GroupId, command: &[u8]) -> Result<(), DecodeError> {
        match group {
            GroupId::Cell { .. } if command == ACTIVATE_COMMAND => Ok(()),
            GroupId::Cell { .. } => Command::validate_encoding(command),
            GroupId::Directory(_) => DirectoryState::decode_claim(command).map(drop),
        }
    }

    fn apply_command(&mut self, command: &Bytes) -> GroupOutput {
        let _scope = MemoryPart::CellState.enter_scope();
        match self {
            Self::Directory(state) => GroupOutput::Directory(state.apply_claim(command)),
            Self::Cell(state) if *command != ACTIVATE_COMMAND => {
                GroupOutput::Cell(state.apply_command(command))
            }
            Self::Cell(_) | Self::InactiveCell(_) => {
                self.activate_cell();
                if *command != ACTIVATE_COMMAND {
                    self.apply_command(command);
                }
                GroupOutput::Activated
            }
        }
    }

    /// A directory shard's voters are in three planes.
    fn needs_standby(&self) -> bool {
        matches!(self, Self::Cell(_))
    }

    /// An inactive replica may have lost its activation too.
    fn encode_data_loss(&self) -> Option<Bytes> {
        Some(match self {
            Self::Cell(_) | Self::InactiveCell(_) => codec::encode(&Command::SkipLostNumbers),
            Self::Directory(_) => DirectoryState::encode_pending_registration(),
        })
    }

    fn count_data_losses(&self) -> u64 {
        match self {
            Self::InactiveCell(_) => 0,
            Self::Cell(state) => state.streams.gaps.count_recoveries().into(),
            Self::Directory(state) => state.count_recoveries().into(),
        }
    }

    fn convert_uncertain_command(&self, command: &Bytes, order: RecoveryOrder) -> Option<Bytes> {
        if matches!(self, Self::Directory(_)) {
            return DirectoryState::encode_provisional_claim(command);
        }
        let is_kept = *command == ACTIVATE_COMMAND
            || codec::decode(command).is_ok_and(|it: Command| it.is_kept_in_recovery(order));
        is_kept.then(|| command.clone())
    }

    fn take_checkpoint(&self) -> Box<dyn Iterator<Item = Bytes> + Send> {
        match self {
            Self::InactiveCell(_) => Box::new(std::iter::empty()),
            Self::Cell(state) => state.take_checkpoint(),
            Self::Directory(state) => Box::new(state.take_checkpoint()),
        }
    }

    fn load_chunk(&mut self, chunk: &Bytes) -> Result<(), DecodeError> {
        let _scope = MemoryPart::CellState.enter_scope();
        match self {
            Self::InactiveCell(_) => {
                self.activate_cell();
                self.load_chunk(chunk)
            }
            Self::Cell(state) => state.load_chunk(chunk),
            Self::Directory(state) => state.load_chunk(chunk),
        }
    }
}

#[cfg(test)]
mod tests {
    use zimra_protocol::CellId;

    use super::*;

    const GROUP: GroupId = GroupId::Cell { cell: CellId(1), attempt: 2 };

    fn copy_through_checkpoint(state: &GroupState) -> GroupState {
        let mut copy = GroupState::new(GROUP);
        state.take_checkpoint().for_each(|chunk| copy.load_chunk(&chunk).unwrap());
        copy
    }

    #[test]
    fn only_commands_that_decode_are_valid() {
        assert!(GroupState::validate_command(GROUP, &ACTIVATE_COMMAND).is_ok());
        for group in [GROUP, GroupId::Directory(0)] {
            assert!(GroupState::validate_command(group, &[0xff]).is_err());
        }
    }

    #[test]
    fn command_is_invalid_if_the_one_within_it_does_not_decode() {
        use zimra_protocol::{AccountKey, Timestamp};
        let sender = AccountKey { cell: CellId(1), index: 0 };
        let inner = codec::Encoded::new(&Command::SkipLostNumbers);
        let write = zimra_social::KeyedWrite::new(sender, &0, Timestamp(0), inner);
        let mut command = codec::encode(&Command::Keyed(write)).to_vec();
        assert!(GroupState::validate_command(GROUP, &command).is_ok());
        *command.last_mut().unwrap() = 0xff;
        assert!(GroupState::validate_command(GROUP, &command).is_err());
    }

    #[test]
    #[should_panic(expected = "does not decode")]
    fn committed_claim_that_does_not_decode_is_not_skipped() {
        GroupState::new(GroupId::Directory(0)).apply_command(&Bytes::from_static(&[0xff]));
    }

    #[test]
    fn new_cell_skips_one_range_for_each_recovery_of_its_shard() {
        let mut shard = GroupState::new(GroupId::Directory(0));
        for recovery_count in 1..=3 {
            shard.apply_command(&shard.encode_data_loss().unwrap());
            let skip = zimra_social::recovery::SkipLostCell(shard.count_data_losses() as u8);
            let mut cell = GroupState::new(GROUP);
            cell.apply_command(&codec::encode(&Command::from(skip)));
            assert_eq!(cell.count_data_losses(), recovery_count);
        }
    }

    #[test]
    fn checkpoint_of_empty_cell_preserves_activation() {
        let mut state = GroupState::new(GROUP);
        assert!(!copy_through_checkpoint(&state).is_active());
        state.apply_command(&ACTIVATE_COMMAND);
        assert!(copy_through_checkpoint(&state).is_active());
    }
}
