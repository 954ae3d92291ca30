//! Loads a checkpoint chunk. A state that loads must survive another checkpoint unchanged.

#![no_main]

use bytes::Bytes;
use zimra_protocol::{CellId, StateMachine};
use zimra_social::CellState;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let mut state = CellState::from_cell(CellId(0));
    if state.load_chunk(&Bytes::copy_from_slice(input)).is_err() {
        return;
    }
    let mut copy = CellState::from_cell(CellId(0));
    for chunk in state.take_checkpoint() {
        copy.load_chunk(&chunk).expect("a state's own checkpoint loads");
    }
    assert!(state.take_checkpoint().eq(copy.take_checkpoint()));
});
