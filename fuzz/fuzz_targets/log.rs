//! Replays a log segment and starts a satellite from it. The input is the satellite's id and the
//! segment. Checksums are repaired first, unless the id's highest bit is set.

#![no_main]

use std::time::Duration;

use zimra_fuzz::{Cluster, log};
use zimra_protocol::SatelliteId;

const SATELLITE_COUNT: u8 = 32;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some((&id, segment)) = input.split_first() else { return };
    let mut segment = segment.to_vec();
    if id < 0x80 {
        log::repair_checksums(&mut segment);
    }
    let mut cluster = Cluster::default();
    let satellite = SatelliteId((id % SATELLITE_COUNT).into());
    cluster.restart_satellite(satellite, log::replay_segment(&segment));
    cluster.advance_time(Duration::from_secs(1));
});
