//! Decodes a frame of a client connection, and sends a client's frame to a cluster that has data.

#![no_main]

use std::time::Duration;

use zimra_fuzz::{Cluster, scenario};
use zimra_protocol::api::{ClientFrame, ServerFrame};
use zimra_protocol::{ErrorCode, codec};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    _ = codec::decode::<ServerFrame>(input);
    let Ok(frame) = codec::decode::<ClientFrame>(input) else { return };
    let mut cluster = Cluster::start();
    scenario::run_scenario(&mut cluster).expect("the scenario succeeds");
    if let Some(ServerFrame::Response { result: Err(error), .. }) = cluster.exchange_frame(frame) {
        assert_ne!(error.code, ErrorCode::Internal, "{error}");
    }
    cluster.advance_time(Duration::from_millis(100));
});
