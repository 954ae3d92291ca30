//! A state machine that keeps every command.

use bytes::Bytes;
use zimra_protocol::codec::DecodeError;
use zimra_protocol::{GroupId, StateMachine};

/// Precedes a command's id, so that the command can be found in an encoded record.
const MARKER: &[u8] = b"\xffCMD";

/// The command of a forced recovery. It is counted apart from the others.
const DATA_LOSS_COMMAND: &[u8] = MARKER;

pub(super) fn build_command(id: u32, padding_bytes: usize) -> Bytes {
    [MARKER, &id.to_le_bytes(), &vec![0; padding_bytes]].concat().into()
}

pub(super) fn find_command_ids(bytes: &[u8]) -> impl Iterator<Item = u32> {
    let ids = bytes.windows(MARKER.len() + 4).filter_map(|window| window.strip_prefix(MARKER));
    ids.map(|id| u32::from_le_bytes(id.try_into().unwrap()))
}

#[derive(Default)]
pub(crate) struct CommandLog {
    pub(crate) commands: Vec<Bytes>,
    /// For each command, a hash of the ids up to it.
    pub(super) prefix_hashes: Vec<u64>,
    /// For each data loss, the number of commands before it.
    pub(crate) data_loss_offsets: Vec<usize>,
}

impl StateMachine for CommandLog {
    /// The command's id, and the number of commands up to it.
    type Output = (u32, usize);

    fn new(_: GroupId) -> Self {
        Self::default()
    }

    fn validate_command(_: GroupId, command: &[u8]) -> Result<(), DecodeError> {
        let body = command.strip_prefix(MARKER);
        body.map(drop).ok_or_else(|| DecodeError("command has no marker".into()))
    }

    fn apply_command(&mut self, command: &Bytes) -> Self::Output {
        let id = find_command_ids(command).next().unwrap_or(0);
        if command == DATA_LOSS_COMMAND {
            self.data_loss_offsets.push(self.commands.len());
            return (id, self.commands.len());
        }
        let previous_hash = self.prefix_hashes.last().copied().unwrap_or(0);
        self.prefix_hashes.push((previous_hash ^ u64::from(id)).wrapping_mul(0x0100_0000_01b3));
        self.commands.push(command.clone());
        (id, self.commands.len())
    }

    fn take_checkpoint(&self) -> Box<dyn Iterator<Item = Bytes> + Send> {
        let mut chunks = self.commands.clone();
        for &offset in self.data_loss_offsets.iter().rev() {
            chunks.insert(offset, DATA_LOSS_COMMAND.into());
        }
        Box::new(chunks.into_iter())
    }

    fn encode_data_loss(&self) -> Option<Bytes> {
        Some(DATA_LOSS_COMMAND.into())
    }

    fn count_data_losses(&self) -> u64 {
        self.data_loss_offsets.len() as u64
    }

    fn load_chunk(&mut self, chunk: &Bytes) -> Result<(), DecodeError> {
        if !chunk.starts_with(MARKER) {
            return Err(DecodeError("chunk is not a command".into()));
        }
        self.apply_command(chunk);
        Ok(())
    }
}
