//! Logs with the hashes of their results.

use std::fs;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zimra_protocol::hash::hash_value;
use zimra_protocol::{CellId, StateMachine, codec};
use zimra_social::{CellState, Command, Outcome};

const MIN_SEGMENT_LENGTH: usize = 10;
const MAX_SEGMENT_COUNT: usize = 50;

#[derive(Serialize, Deserialize)]
pub(crate) struct Log {
    pub(crate) name: String,
    pub(crate) cell: CellId,
    pub(crate) segments: Vec<(Vec<Bytes>, Hashes)>,
}

/// The hashes of the outcomes of consecutive commands, and of the checkpoint after them.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Hashes {
    outcomes: [u8; 8],
    checkpoint: [u8; 8],
}

pub(crate) fn apply_commands(state: &mut CellState, commands: &[Bytes]) -> Hashes {
    let outcomes = commands.iter().map(|command| match state.apply_command(command).outcome {
        Outcome::Accounts(outcome) => Ok(codec::encode(&outcome)),
        Outcome::Messaging(outcome) => Ok(codec::encode(&outcome)),
        Outcome::Publishing(outcome) => Ok(codec::encode(&outcome)),
        Outcome::Streams(outcome) => Ok(codec::encode(&outcome)),
        Outcome::Outbox(outcome) => Ok(codec::encode(&outcome)),
        Outcome::Media(outcome) => Ok(codec::encode(&outcome)),
        Outcome::Push(outcome) => Ok(codec::encode(&outcome)),
        Outcome::Engagement(outcome) => Ok(codec::encode(&outcome)),
        Outcome::Moderation(outcome) => Ok(codec::encode(&outcome)),
        Outcome::Refused(error) => Err(error.code),
        _ => Ok(Bytes::new()),
    });
    let outcomes = hash_value(&Vec::from_iter(outcomes));
    Hashes { outcomes, checkpoint: hash_value(&Vec::from_iter(state.take_checkpoint())) }
}

/// Reads one cell and its commands from each file of `CAPTURE_DIRECTORY`, and omits the commands
/// that this release does not have.
#[test]
#[ignore = "it writes the record of a release; see docs/testing.md"]
fn write_record() {
    let directory = std::env::var("CAPTURE_DIRECTORY").unwrap();
    let logs = fs::read_dir(&directory).unwrap().map(Result::unwrap).map(|file| {
        let encoding = Bytes::from(fs::read(file.path()).unwrap());
        let (cell, mut commands): (CellId, Vec<Bytes>) = codec::decode(&encoding).unwrap();
        commands.retain(|command| codec::decode::<Command>(command).is_ok());
        let mut state = CellState::from_cell(cell);
        let length = commands.len().div_ceil(MAX_SEGMENT_COUNT).max(MIN_SEGMENT_LENGTH);
        let segments =
            commands.chunks(length).map(|it| (it.to_vec(), apply_commands(&mut state, it)));
        Log { name: file.file_name().into_string().unwrap(), cell, segments: segments.collect() }
    });
    let mut logs = Vec::from_iter(logs);
    logs.sort_by(|first, second| first.name.cmp(&second.name));
    fs::write(format!("{directory}.bin"), codec::encode(&logs)).unwrap();
}
