//! Writes the scenario's frames, logs and checkpoints to `corpus/`, as the targets' seeds.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::time::Duration;

use bytes::Bytes;
use zimra_fuzz::{Cluster, log, scenario};
use zimra_protocol::{CellId, LogOperation, StateMachine, codec};
use zimra_social::CellState;

/// Long enough for a handoff of each cell.
const HANDOFF_DURATION: Duration = Duration::from_secs(12);
/// An export's cursor, a key, an id, a content type, a recovery code and a report's id.
const TEXT_SEEDS: [&str; 6] = [
    "AwU",
    "018f3c5e-7a10-7000-8000-000000000001",
    "AAAAAAAAAAAAAAAAAAAAAA",
    "audio/ogg; codecs=opus",
    "0123-4567-89ab-cdef-0123-4567-89AB-CDEF",
    "1f-7",
];

fn main() {
    let mut cluster = Cluster::start();
    scenario::run_scenario(&mut cluster).expect("the scenario succeeds");
    cluster.advance_time(HANDOFF_DURATION);
    let Cluster { client_frames, peer_frames, logs, .. } = cluster;

    write_seeds("client_frame", client_frames.iter().map(codec::encode));
    // Most frames are heartbeats, so one frame of each length is kept.
    let peer_frames = (0..=u16::MAX).zip(peer_frames);
    let peer_frames = BTreeMap::from_iter(peer_frames.map(|pair| (pair.1.len(), pair)));
    write_seeds("peer_frame", peer_frames.values().map(|(_, frame)| frame));
    write_seeds(
        "peer_traffic",
        peer_frames.values().map(|(index, frame)| [&index.to_le_bytes()[..], frame].concat()),
    );
    write_seeds("checkpoint", logs.values().flatten().filter_map(extract_chunk));
    let segments = logs.into_iter().map(|(satellite, operations)| {
        let (_, segment) = log::write_segment(operations);
        let records = log::replay_segment(&segment);
        let has_started = Cluster::default().restart_satellite(satellite, records);
        assert!(has_started, "the log of satellite {satellite} does not decode");
        [vec![satellite.0 as u8], segment].concat()
    });
    write_seeds("log", segments);
    write_seeds("text", TEXT_SEEDS.iter());
}

/// A chunk's log record is a version, a variant number and the chunk.
fn extract_chunk(operation: &LogOperation) -> Option<Bytes> {
    let LogOperation::Append(record) = operation else { return None };
    let (_, _, chunk): (u8, u8, Bytes) = codec::decode(&record.payload).ok()?;
    CellState::from_cell(CellId(0)).load_chunk(&chunk).is_ok().then_some(chunk)
}

fn write_seeds(target: &str, seeds: impl Iterator<Item: AsRef<[u8]>>) {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("corpus").join(target);
    fs::create_dir_all(&directory).unwrap();
    let mut seed_count = 0;
    for seed in seeds {
        fs::write(directory.join(format!("seed-{seed_count}")), seed).unwrap();
        seed_count += 1;
    }
    assert!(seed_count > 0, "the scenario yields no seed for {target}");
    println!("{target}: {seed_count} seeds");
}
