//! Replaces one frame between satellites. The input is the frame's 16-bit index and its content.

#![no_main]

use std::time::Duration;

use bytes::Bytes;
use zimra_fuzz::{Cluster, FrameReplacement, scenario};

/// Bounds the duration of one run. The first handoffs come before this frame.
const FRAME_COUNT: usize = 4096;
const STEP_DURATION: Duration = Duration::from_millis(250);

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some((index, frame)) = input.split_first_chunk() else { return };
    let index = usize::from(u16::from_le_bytes(*index)) % FRAME_COUNT;
    let mut cluster = Cluster::start();
    cluster.replacement = Some(FrameReplacement { index, frame: Bytes::copy_from_slice(frame) });
    // A wrong frame may make requests fail, but must not crash a satellite.
    _ = scenario::run_scenario(&mut cluster);
    while cluster.replacement.is_some() {
        cluster.advance_time(STEP_DURATION);
    }
    cluster.advance_time(STEP_DURATION);
});
