//! The logs of every release replay to the outcomes and checkpoints that it computed itself.

mod limits;
mod record;

use std::collections::BTreeSet;
use std::io::Read;

use bytes::Bytes;
use flate2::read::GzDecoder;
use zimra_protocol::{CellId, StateMachine, codec};
use zimra_social::{CellState, Command, Rules, SetRules};

use record::{Log, apply_commands};

const RECORD_V0_3: &[u8] = include_bytes!("0.3.0.bin.gz");
const RECORD_V0_4: &[u8] = include_bytes!("0.4.0.bin.gz");
const RECORD_V0_5: &[u8] = include_bytes!("0.5.0.bin.gz");
const RECORD_V0_6: &[u8] = include_bytes!("0.6.0.bin.gz");

fn load_logs(record: &[u8]) -> Vec<Log> {
    let mut encoding = Vec::new();
    GzDecoder::new(record).read_to_end(&mut encoding).unwrap();
    codec::decode(&encoding).unwrap()
}

fn reload_state(state: &CellState) -> CellState {
    let mut loaded = CellState::from_cell(state.cell);
    state.take_checkpoint().for_each(|chunk| loaded.load_chunk(&chunk).unwrap());
    loaded
}

/// One replica replays each log from its start, and another restarts from each checkpoint.
fn check_replay(record: &[u8]) {
    let upgrade = [codec::encode(&Command::from(SetRules(Rules::CURRENT)))];
    for Log { name, cell, segments } in load_logs(record) {
        let mut replicas = [cell; 2].map(CellState::from_cell);
        for (index, (commands, expected)) in segments.iter().enumerate() {
            for state in &mut replicas {
                assert_eq!(apply_commands(state, commands), *expected, "segment {index} of {name}");
            }
            replicas[1] = reload_state(&replicas[1]);
        }
        let [first, second] = replicas.map(|mut state| apply_commands(&mut state, &upgrade));
        assert_eq!(first, second, "the upgrade after {name}");
    }
}

#[test]
fn logs_of_0_3_0_replay_to_their_results() {
    check_replay(RECORD_V0_3);
}

#[test]
fn logs_of_0_4_0_replay_to_their_results() {
    check_replay(RECORD_V0_4);
}

#[test]
fn logs_of_0_5_0_replay_to_their_results() {
    check_replay(RECORD_V0_5);
}

#[test]
fn logs_of_0_6_0_replay_to_their_results() {
    check_replay(RECORD_V0_6);
}

#[test]
fn record_of_0_4_0_has_every_command_of_that_release() {
    // For each variant of `Command` that holds a module's enum, the number of that enum's variants.
    let module_variant_counts = [10, 16, 10, 4, 2];
    let modules = (0..).zip(module_variant_counts);
    let nested = modules.flat_map(|(module, count)| (0..count).map(move |index| [module, index]));
    let expected = BTreeSet::from_iter(nested.chain((5..10).map(|index| [index, 0])));
    let segments = load_logs(RECORD_V0_4).into_iter().flat_map(|log| log.segments);
    let commands = segments.flat_map(|(commands, _)| commands);
    let variants = commands.map(|it| [it[0], if it[0] < 5 { it[1] } else { 0 }]);
    assert_eq!(&expected - &variants.collect(), BTreeSet::new());
}

#[test]
#[should_panic(expected = "does not decode")]
fn command_of_a_later_release_stops_the_replica() {
    CellState::from_cell(CellId(1)).apply_command(&Bytes::from_static(&[100]));
}
