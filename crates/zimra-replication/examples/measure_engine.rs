//! Measures the engine's own cost: four engines in one thread, with instant links and disks.
//!
//! `cargo run --release -p zimra-replication --example measure_engine`

use std::time::{Duration, Instant};

use bytes::Bytes;
use zimra_protocol::codec::DecodeError;
use zimra_protocol::{CellId, GroupId, MonotonicTime, SatelliteId, StateMachine};
use zimra_replication::{Config, Engine, Placement};

const ENGINE_COUNT: usize = 4;
const COMMAND: Bytes = Bytes::from_static(&[1; 150]);
/// A command that adds `LARGE_STATE_CHUNK_COUNT` chunks to the state.
const GROW_COMMAND: Bytes = Bytes::new();
const LARGE_STATE_CHUNK_COUNT: usize = 32_768;
static CHUNK: [u8; 64 << 10] = [2; 64 << 10];

#[derive(Default)]
struct Counter {
    command_count: u64,
    chunk_count: usize,
}

impl StateMachine for Counter {
    type Output = ();

    fn new(_: GroupId) -> Self {
        Self::default()
    }

    fn apply_command(&mut self, command: &Bytes) {
        self.command_count += 1;
        if *command == GROW_COMMAND {
            self.chunk_count += LARGE_STATE_CHUNK_COUNT;
        }
    }

    fn take_checkpoint(&self) -> Box<dyn Iterator<Item = Bytes> + Send> {
        let chunks = std::iter::repeat_n(Bytes::from_static(&CHUNK), self.chunk_count);
        Box::new(chunks.chain([Bytes::copy_from_slice(&self.command_count.to_le_bytes())]))
    }

    fn load_chunk(&mut self, chunk: &Bytes) -> Result<(), DecodeError> {
        match chunk[..].try_into() {
            Ok(count) => self.command_count = u64::from_le_bytes(count),
            Err(_) => self.chunk_count += 1,
        }
        Ok(())
    }
}

struct Fleet {
    engines: Vec<Engine<Counter>>,
    groups: Vec<GroupId>,
    holder: usize,
    now: MonotonicTime,
    /// The number of commands written to each group.
    command_count: u64,
    frame_count: usize,
    frame_bytes: usize,
}

impl Fleet {
    fn start(group_count: u32) -> Self {
        let now = MonotonicTime(0);
        let start_engine = |index: u16| {
            Engine::new(Config::default(), SatelliteId(index), index.into(), Vec::new(), now)
                .unwrap()
        };
        let mut fleet = Self {
            engines: (0..ENGINE_COUNT as u16).map(start_engine).collect(),
            groups: Vec::new(),
            holder: 0,
            now,
            command_count: 0,
            frame_count: 0,
            frame_bytes: 0,
        };
        for cell in (0..group_count).map(CellId) {
            let (group, placement) =
                (GroupId::Cell { cell, attempt: !0 }, fleet.build_placement(0));
            fleet.groups.push(group);
            fleet.engines[0].create_group(fleet.now, group);
            fleet.engines[0].set_placement(fleet.now, group, placement);
            fleet.run_for(Duration::from_millis(1));
        }
        fleet.run_for(Duration::from_millis(300));
        fleet
    }

    fn build_placement(&self, learner_count: usize) -> Placement {
        let get_satellite = |offset| SatelliteId(((self.holder + offset) % ENGINE_COUNT) as u16);
        Placement {
            leader: get_satellite(0),
            voters: [0, 1, 2].map(get_satellite),
            learners: (3..3 + learner_count).map(get_satellite).collect(),
        }
    }

    /// Runs one turn of each engine, and returns whether any produced output.
    fn run_turns(&mut self) -> bool {
        let mut has_output = false;
        for index in 0..ENGINE_COUNT {
            let engine = &mut self.engines[index];
            engine.advance(self.now);
            while engine.poll_event().is_some() {}
            while let Some((batch_number, _)) = engine.poll_log_batch() {
                engine.handle_synced(self.now, batch_number);
                has_output = true;
            }
            while let Some(outgoing) = self.engines[index].poll_message() {
                self.frame_count += 1;
                self.frame_bytes += outgoing.frame.len();
                self.engines[usize::from(outgoing.to.0)]
                    .handle_message(self.now, SatelliteId(index as u16), outgoing.frame)
                    .expect("engines send valid frames");
                has_output = true;
            }
        }
        has_output
    }

    fn run_for(&mut self, duration: Duration) {
        let deadline = self.now + duration;
        loop {
            while self.run_turns() {}
            match self.engines.iter().filter_map(Engine::poll_timeout).min() {
                Some(timeout) if timeout <= deadline => self.now = self.now.max(timeout),
                _ => break,
            }
        }
        self.now = deadline;
    }

    /// Writes one command to each group, `batch_size` groups at a time.
    fn write_to_all(&mut self, command: &Bytes, batch_size: usize) {
        for (index, group) in self.groups.clone().into_iter().enumerate() {
            let engine = &mut self.engines[self.holder];
            engine.propose(self.now, group, command.clone()).expect("the holder accepts proposals");
            if (index + 1) % batch_size == 0 {
                while self.run_turns() {}
            }
        }
        self.command_count += 1;
    }

    fn set_placements(&mut self, engine_index: usize, placement: &Placement) {
        for &group in &self.groups {
            self.engines[engine_index].set_placement(self.now, group, placement.clone());
        }
        self.run_for(Duration::from_millis(300));
    }

    /// Stages a learner, transfers the lease, and replaces the old holder, in every group.
    fn rotate(&mut self) {
        let old_holder = self.holder;
        self.set_placements(old_holder, &self.build_placement(1));
        self.holder = (old_holder + 1) % ENGINE_COUNT;
        self.set_placements(old_holder, &self.build_placement(0));
        self.set_placements(self.holder, &self.build_placement(0));
    }

    fn count_replicas(&self) -> usize {
        self.engines.iter().map(|engine| engine.list_groups().len()).sum()
    }

    fn verify_groups(&self) {
        assert_eq!(self.count_replicas(), 3 * self.groups.len());
        for &group in &self.groups {
            let state = self.engines[self.holder].read_state(self.now, group);
            assert_eq!(state.map(|state| state.command_count), Some(self.command_count));
        }
    }

    /// Prints the cost of `work`, over all engines, divided by `unit_count`.
    fn measure(&mut self, name: &str, unit_count: usize, work: impl FnOnce(&mut Self)) {
        (self.frame_count, self.frame_bytes) = (0, 0);
        let started_at = Instant::now();
        work(self);
        let duration_us = started_at.elapsed().as_micros() as usize;
        self.verify_groups();
        let [duration_us, frames, bytes] = [duration_us, self.frame_count, self.frame_bytes]
            .map(|total| total as f64 / unit_count as f64);
        println!("{name}: {duration_us:.2} us, {frames:.3} frames, {bytes:.0} bytes");
    }
}

fn read_resident_bytes() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").expect("/proc is mounted");
    let line = status.lines().find_map(|line| line.strip_prefix("RssAnon:"));
    let size_kib = line.and_then(|line| line.trim_end_matches("kB").trim().parse::<usize>().ok());
    size_kib.expect("/proc/self/status has a line RssAnon") * 1024
}

fn main() {
    let initial_bytes = read_resident_bytes();
    let large_fleet = Fleet::start(10_000);
    let replica_bytes = (read_resident_bytes() - initial_bytes) / large_fleet.count_replicas();
    println!("memory per replica: {replica_bytes} bytes");

    let mut fleet = Fleet::start(1000);
    for batch_size in [1, 100] {
        fleet.measure(&format!("write, {batch_size} per turn"), 500_000, |fleet| {
            (0..500).for_each(|_| fleet.write_to_all(&COMMAND, batch_size));
        });
    }
    fleet.measure("idle second, 1000 groups", 1000, |fleet| {
        fleet.run_for(Duration::from_secs(1000))
    });
    fleet.measure("rotation, 1000 at once", 20_000, |fleet| (0..20).for_each(|_| fleet.rotate()));

    let mut fleet = Fleet::start(1);
    fleet.measure("rotation, alone", 2000, |fleet| (0..2000).for_each(|_| fleet.rotate()));
    fleet.write_to_all(&GROW_COMMAND, 1);
    let started_at = fleet.now;
    fleet.measure("rotation of 2 GiB at 1000 writes/s", 1, |fleet| {
        fleet.rotate();
        while fleet.count_replicas() > 3 {
            fleet.write_to_all(&COMMAND, 1);
            fleet.run_for(Duration::from_millis(1));
        }
    });
    println!("simulated duration of that rotation: {:?}", fleet.now - started_at);
}

#[test]
fn many_groups_rotate_at_once_in_few_frames() {
    let mut fleet = Fleet::start(500);
    for _ in 0..5 {
        fleet.frame_count = 0;
        fleet.write_to_all(&COMMAND, 500);
        assert!(fleet.frame_count <= 6);
        fleet.rotate();
        fleet.verify_groups();
        assert!(fleet.frame_count < 500);
    }
}
