//! Delivers one frame from a peer to a satellite that has just started.

#![no_main]

use std::time::Duration;

use bytes::Bytes;
use zimra_fuzz::Cluster;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let mut cluster = Cluster::default();
    cluster.inject_peer_frame(Bytes::copy_from_slice(input));
    cluster.advance_time(Duration::from_millis(200));
});
