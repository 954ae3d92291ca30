//! Event streams.

use std::collections::BTreeSet;

use futures::{FutureExt, StreamExt};
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use zimra_protocol::ErrorCode;
use zimra_protocol::api::{Event, EventBody};
use zimra_protocol::limits::MAX_EVENT_STREAMS;

use super::harness::{Harness, TIMEOUT, TOKEN};
use super::network::Behaviour;
use crate::dispatcher::Command;
use crate::event_buffer::{
    BatchReceiver, MAX_EXTRA_BYTES, MAX_WINDOW_BYTES, MIN_WINDOW_BYTES, create_buffer,
};

pub(super) struct Reader {
    key: u64,
    batches: BatchReceiver,
    event_count: u64,
}

impl Reader {
    pub(super) fn open(harness: &mut Harness, key: u64) -> Self {
        let (batches, receiver) = create_buffer();
        let (token, timeout) = (TOKEN, TIMEOUT);
        harness.send_command(Command::OpenStream {
            key,
            token,
            since: None,
            backlog_limit: None,
            timeout,
            batches,
        });
        harness.run_for(20);
        Self { key, batches: receiver, event_count: 0 }
    }

    /// Checks that the buffered events are consecutive, and returns the number read in total.
    pub(super) fn read_events(&mut self, harness: &mut Harness) -> Result<u64, ErrorCode> {
        while let Some(Some(batch)) = self.batches.next().now_or_never() {
            for event in batch.map_err(|error| error.code)?.events {
                let EventBody::Read { sequence, .. } = event.body else { unreachable!() };
                self.event_count += 1;
                assert_eq!(sequence, self.event_count);
            }
        }
        if let Some(size_bytes) = self.batches.take_progress() {
            harness.send_command(Command::ReportProgress { key: self.key, size_bytes });
        }
        Ok(self.event_count)
    }
}

/// Publishes an event every 5 ms, so that some are always in flight.
fn publish_events(harness: &mut Harness, event_count: u64, readers: &mut [Reader]) {
    for _ in 0..event_count {
        harness.get_network().event_count += 1;
        harness.run_for(5);
        for reader in &mut *readers {
            reader.read_events(harness).unwrap();
        }
    }
    harness.run_for(100);
}

#[test]
fn events_from_a_cut_off_satellite_postpone_no_hedge() {
    let mut harness = Harness::start(0);
    let (owner, mut readers) = (harness.tenure.owner, [Reader::open(&mut harness, 0)]);
    harness.get_network().set_behaviour(owner, Behaviour::OutboundCutOff);
    let mut receiver = harness.submit_write();
    publish_events(&mut harness, 120, &mut readers);
    assert!(receiver.try_recv().unwrap().0.is_ok());
}

#[test]
fn r15_streams_move_gradually_without_gap_or_duplicate() {
    let mut harness = Harness::start(0);
    let (handoff_ms, next_owner) = (harness.get_handoff_ms(), harness.next_owner);
    harness.run_until(handoff_ms - 1100);
    let mut readers: Vec<_> = (0..50).map(|key| Reader::open(&mut harness, key)).collect();
    publish_events(&mut harness, 1000, &mut readers);

    assert!(readers.iter_mut().all(|reader| reader.read_events(&mut harness) == Ok(1000)));
    let network = harness.get_network();
    assert!(network.subscriptions.keys().all(|(satellite, _)| *satellite == next_owner));
    let move_times_ms = &network.subscribe_times_ms[50..];
    assert_eq!((move_times_ms.len(), network.resumed_count), (50, 50));
    assert!(move_times_ms[0] >= handoff_ms && move_times_ms[49] - move_times_ms[0] > 2000);
}

#[test]
fn stream_leaves_failed_satellite_without_any_request() {
    for failure in [Behaviour::Dead, Behaviour::Paused, Behaviour::CutOff] {
        let mut harness = Harness::start(0);
        let mut readers = [Reader::open(&mut harness, 0)];
        publish_events(&mut harness, 10, &mut readers);
        let owner = harness.tenure.owner;
        harness.get_network().set_behaviour(owner, failure.clone());
        publish_events(&mut harness, 800, &mut readers);
        assert_eq!(readers[0].read_events(&mut harness), Ok(810), "{failure:?}");
    }
}

#[test]
fn slow_reader_pauses_stream_and_misses_nothing() {
    let mut harness = Harness::start(0);
    let mut reader = Reader::open(&mut harness, 0);
    publish_events(&mut harness, 1000, &mut []);
    // A move grants no further credit.
    harness.run_until(harness.get_handoff_ms() + 5000);
    assert_eq!(harness.get_network().resumed_count, 1);
    let event_count = reader.read_events(&mut harness).unwrap();
    assert!(event_count <= (MIN_WINDOW_BYTES / size_of::<Event>()) as u64);
    harness.run_for(100);
    assert_eq!(reader.read_events(&mut harness), Ok(1000));
    publish_events(&mut harness, 20, std::slice::from_mut(&mut reader));
    assert_eq!(reader.read_events(&mut harness), Ok(1020));
}

#[test]
fn window_grows_for_a_fast_reader_and_is_divided_among_the_streams_of_an_account() {
    for stream_count in [1, 8] {
        let mut harness = Harness::start(0);
        let mut readers =
            Vec::from_iter((0..stream_count).map(|key| Reader::open(&mut harness, key)));
        let network = harness.get_network();
        (network.event_count, network.max_batch_length) = (u64::MAX, Some(150));
        let mut window_bytes = 0;
        for _ in 0..60 {
            harness.run_for(50);
            let previous_count = readers[0].event_count;
            let event_count = readers[0].read_events(&mut harness).unwrap() - previous_count;
            window_bytes = event_count as usize * size_of::<Event>();
        }
        let max_bytes = MAX_WINDOW_BYTES / stream_count as usize;
        assert!((max_bytes / 4..=max_bytes).contains(&window_bytes), "{window_bytes}");
        assert_eq!(harness.get_network().subscribe_times_ms.len() as u64, stream_count);
    }
}

#[test]
fn windows_of_many_accounts_have_a_common_bound() {
    let mut harness = Harness::start(0);
    harness.get_network().has_many_accounts = true;
    let mut readers = Vec::from_iter((0..80).map(|key| Reader::open(&mut harness, key)));
    for size_bytes in [4 * MAX_WINDOW_BYTES, MIN_WINDOW_BYTES] {
        harness.get_network().event_count += (size_bytes / size_of::<Event>()) as u64;
        harness.run_for(20);
        readers.iter_mut().for_each(|reader| _ = reader.read_events(&mut harness).unwrap());
    }
    let sum_credit = |harness: &mut Harness| -> usize {
        harness.get_network().subscriptions.values().map(|(_, credit)| *credit as usize).sum()
    };
    assert_eq!(sum_credit(&mut harness), MAX_EXTRA_BYTES + 80 * MIN_WINDOW_BYTES);

    (0..79).for_each(|key| harness.send_command(Command::CloseStream { key }));
    harness.get_network().event_count += (MIN_WINDOW_BYTES / size_of::<Event>()) as u64;
    harness.run_for(20);
    readers[79].read_events(&mut harness).unwrap();
    assert_eq!(sum_credit(&mut harness), MAX_WINDOW_BYTES);
}

#[test]
fn stream_limit_of_an_account_includes_paused_streams() {
    let mut harness = Harness::start(0);
    let keys = 1..=MAX_EVENT_STREAMS as u64;
    let mut paused_readers = Vec::from_iter(keys.map(|key| Reader::open(&mut harness, key)));
    for _ in 0..2 {
        harness.get_network().event_count += (MIN_WINDOW_BYTES / size_of::<Event>()) as u64;
        harness.run_for(100);
    }
    assert!(harness.get_network().subscriptions.values().all(|(_, credit)| *credit <= 0));
    assert_eq!(
        Reader::open(&mut harness, 0).read_events(&mut harness),
        Err(ErrorCode::RateLimited)
    );

    harness.send_command(Command::CloseStream { key: 1 });
    assert_eq!(Reader::open(&mut harness, 0).read_events(&mut harness), Ok(0));
    assert!(paused_readers[1].read_events(&mut harness).is_ok());
}

#[test]
fn permanent_error_ends_stream() {
    let mut harness = Harness::start(0);
    let mut reader = Reader::open(&mut harness, 0);
    harness.get_network().default_behaviour = Behaviour::Failing(ErrorCode::Unauthenticated.into());
    harness.run_for(3000);
    assert_eq!(reader.read_events(&mut harness), Err(ErrorCode::Unauthenticated));
    assert_eq!(harness.get_network().subscribe_times_ms.len(), 1);
}

#[test]
fn outage_fails_opening_stream_but_not_open_one() {
    let mut harness = Harness::start(0);
    let mut readers = [Reader::open(&mut harness, 0)];
    harness.get_network().default_behaviour = Behaviour::CutOff;
    let mut opening_reader = Reader::open(&mut harness, 1);
    harness.run_for(20_000);
    assert_eq!(opening_reader.read_events(&mut harness), Err(ErrorCode::Unavailable));

    harness.get_network().default_behaviour = Behaviour::Healthy;
    publish_events(&mut harness, 600, &mut readers);
    assert_eq!(readers[0].read_events(&mut harness), Ok(600));
}

#[test]
fn stream_opens_although_every_satellite_confirms_slowly() {
    let mut harness = Harness::start(0);
    harness.get_network().batch_ms = 1600;
    let mut reader = Reader::open(&mut harness, 0);
    harness.run_for(3000);
    harness.get_network().event_count += 1;
    harness.run_for(20_000);
    assert_eq!(reader.read_events(&mut harness), Ok(1));
}

#[test]
fn first_batch_may_take_the_whole_timeout() {
    let mut harness = Harness::start(0);
    harness.get_network().batch_ms = TIMEOUT.as_millis() as u64 - 100;
    let mut reader = Reader::open(&mut harness, 0);
    harness.get_network().event_count += 1;
    harness.run_for(20_000);
    assert_eq!(reader.read_events(&mut harness), Ok(1), "the stream does not open");
    assert_eq!(harness.get_network().subscriptions.len(), 1);
}

#[test]
fn closing_stream_unsubscribes() {
    let mut harness = Harness::start(0);
    let _reader = Reader::open(&mut harness, 7);
    assert_eq!(harness.get_network().subscriptions.len(), 1);
    harness.send_command(Command::CloseStream { key: 7 });
    assert!(harness.get_network().subscriptions.is_empty());
}

#[test]
fn idle_stream_leaves_a_paused_satellite_within_two_seconds() {
    let mut harness = Harness::start(0);
    let (owner, mut reader) = (harness.tenure.owner, Reader::open(&mut harness, 0));
    harness.get_network().set_behaviour(owner, Behaviour::Paused);
    harness.get_network().event_count += 1;
    harness.run_for(2000);
    assert_eq!(
        reader.read_events(&mut harness),
        Ok(1),
        "the stream is still on the paused satellite"
    );
}

#[test]
fn idle_stream_stays_on_a_satellite_that_becomes_slow() {
    let mut harness = Harness::start(0);
    let _reader = Reader::open(&mut harness, 0);
    for processing_ms in [500, 1400, 2400] {
        harness.get_network().processing_ms = processing_ms;
        harness.run_for(5000);
    }
    assert_eq!(harness.get_network().subscribe_times_ms.len(), 1);
}

#[test]
fn every_stream_catches_up_after_any_sequence_of_faults() {
    for seed in 0..40 {
        let (mut harness, mut rng) = (Harness::start(seed % 4), SmallRng::seed_from_u64(seed));
        let mut readers: Vec<_> = (0..4).map(|key| Reader::open(&mut harness, key)).collect();
        let mut faulty_satellites = BTreeSet::new();
        for _ in 0..30 {
            let behaviour = match rng.random_range(0..8) {
                0 => Behaviour::Dead,
                1 => Behaviour::CutOff,
                2 => Behaviour::OutboundCutOff,
                3 => Behaviour::Failing(ErrorCode::Overloaded.into()),
                4 => Behaviour::Failing(ErrorCode::Unavailable.into()),
                _ => Behaviour::Healthy,
            };
            let network = harness.get_network();
            if let Some(&satellite) = network.connections.iter().choose(&mut rng) {
                network.set_behaviour(satellite, behaviour);
                faulty_satellites.insert(satellite);
            }
            // A longer delay than before keeps the frames of a connection in order.
            network.batch_ms += rng.random_range(0..2) * rng.random_range(0..200);
            network.processing_ms = rng.random_range(0..2) * rng.random_range(0..2000);
            network.event_count += rng.random_range(0..1000);
            // Requests make a satellite count as working, and a reader that waits pauses its stream.
            (0..rng.random_range(0..3)).for_each(|_| drop(harness.submit_write()));
            harness.run_for(rng.random_range(1..4000));
            readers
                .iter_mut()
                .skip(rng.random_range(0..4))
                .for_each(|it| _ = it.read_events(&mut harness).unwrap());
        }
        harness.get_network().processing_ms = 0;
        for satellite in faulty_satellites {
            harness.get_network().set_behaviour(satellite, Behaviour::Healthy);
        }
        let event_count = harness.get_network().event_count + 100;
        publish_events(&mut harness, 100, &mut readers);
        for _ in 0..100 {
            harness.run_for(100);
            readers.iter_mut().for_each(|reader| _ = reader.read_events(&mut harness).unwrap());
        }
        assert!(readers.iter().all(|reader| reader.event_count == event_count), "seed {seed}");
    }
}
