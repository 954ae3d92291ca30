//! The choice of satellite: handoffs, failures and hedges.

use std::collections::BTreeSet;

use zimra_protocol::ErrorCode;
use zimra_protocol::api::ServerFrame;

use super::harness::Harness;
use super::network::{Behaviour, ROUND_TRIP_MS};
use crate::ChangeCause;
use crate::dispatcher::requests::MAX_HEDGED_REQUESTS;

const ELECTION_MS: u64 = 800;

#[test]
fn handoff_delays_no_request_and_closes_old_connection() {
    let mut lead_times_ms = BTreeSet::new();
    for seed in 0..8 {
        let mut harness = Harness::start(seed);
        let (handoff_ms, next_owner) = (harness.get_handoff_ms(), harness.next_owner);
        harness.run_until(handoff_ms - 100);
        assert_eq!(harness.measure_worst_latency_ms(200, 1), ROUND_TRIP_MS);
        harness.run_for(3000);

        assert_eq!(harness.get_statistics().retry_count, 0);
        let network = harness.get_network();
        for received in &network.requests {
            assert_eq!(received.satellite == next_owner, received.time_ms >= handoff_ms);
        }
        assert_eq!(network.connections, BTreeSet::from([next_owner]));
        lead_times_ms.insert(handoff_ms - network.connect_times_ms[1]);
    }
    assert_eq!(lead_times_ms.len(), 8);
}

#[test]
fn client_changes_satellite_when_the_lease_moves_early_or_late() {
    for offset_ms in [-50, 50, 3000] {
        let mut harness = Harness::start(0);
        let release_ms = harness.get_handoff_ms().saturating_add_signed(offset_ms);
        harness.get_network().released_at_ms = Some(release_ms);
        harness.run_until(release_ms - 100);
        assert_eq!(harness.measure_worst_latency_ms(200, 1), ROUND_TRIP_MS);
        let next_owner = harness.next_owner;
        for received in &harness.get_network().requests {
            assert_eq!(received.satellite == next_owner, received.time_ms >= release_ms);
        }
    }
}

#[test]
fn client_leaves_a_late_holder_that_fails_or_sets() {
    for (behaviour, delay_ms) in [(Behaviour::Paused, 1000), (Behaviour::Healthy, 42_000)] {
        let mut harness = Harness::start(0);
        harness.get_network().released_at_ms = Some(2 * harness.get_handoff_ms());
        harness.run_until(harness.get_handoff_ms() + delay_ms);
        let owner = harness.tenure.owner;
        harness.get_network().set_behaviour(owner, behaviour);
        assert!(harness.measure_worst_latency_ms(100, 20) < 1500);
        assert_eq!(harness.status.lock().changes.back().unwrap().to, harness.next_owner);
    }
}

#[test]
fn owner_failure_stalls_writes_for_under_1500_ms_and_client_returns() {
    let failures = [
        Behaviour::Dead,
        Behaviour::Paused,
        Behaviour::CutOff,
        Behaviour::Failing(ErrorCode::Unavailable.into()),
    ];
    for failure in failures {
        for seed in 0..60 {
            let mut harness = Harness::start(seed);
            let owner = harness.tenure.owner;
            let interval_ms = [2, 40, 1000][seed as usize % 3];
            let network = harness.get_network();
            network.set_behaviour(owner, failure.clone());
            network.elected_at_ms = network.now_ms + ELECTION_MS;
            let stall_ms = harness.measure_worst_latency_ms(2000 / interval_ms, interval_ms);
            assert!(stall_ms < 1500, "{failure:?}, seed {seed}: stalled for {stall_ms} ms");
            // Probes of the failed owner delay nothing.
            assert!(harness.measure_worst_latency_ms(50, 100) <= 4 * ROUND_TRIP_MS);

            harness.get_network().set_behaviour(owner, Behaviour::Healthy);
            harness.measure_worst_latency_ms(60, 100);
            let last_change = *harness.status.lock().changes.back().unwrap();
            assert_eq!((last_change.to, last_change.cause), (owner, ChangeCause::Schedule));
        }
    }
}

#[test]
fn all_requests_leave_an_owner_that_fails_just_before_its_handoff() {
    for failure in [Behaviour::Paused, Behaviour::CutOff] {
        let mut harness = Harness::start(0);
        let (owner, handoff_ms) = (harness.tenure.owner, harness.get_handoff_ms());
        harness.get_network().released_at_ms = Some(2 * handoff_ms);
        harness.run_until(handoff_ms - 50);
        let network = harness.get_network();
        network.set_behaviour(owner, failure.clone());
        network.elected_at_ms = network.now_ms + ELECTION_MS;
        let _hedged_write = harness.submit_write();
        harness.run_for(ELECTION_MS - 100);
        let stall_ms = harness.measure_worst_latency_ms(1, 1);
        assert!(stall_ms < 200, "{failure:?}: the second write stalled for {stall_ms} ms");
    }
}

#[test]
fn failure_of_the_first_alternative_too_stalls_writes_for_under_1100_ms() {
    for interval_ms in [2, 1000] {
        let [mut first_run, mut harness] = [0, 0].map(Harness::start);
        let owner = harness.tenure.owner;
        first_run.get_network().set_behaviour(owner, Behaviour::CutOff);
        first_run.execute_write().0.unwrap();
        let alternative = first_run.status.lock().changes.back().unwrap().to;
        for satellite in [owner, alternative] {
            harness.get_network().set_behaviour(satellite, Behaviour::CutOff);
        }
        assert!(harness.measure_worst_latency_ms(2000 / interval_ms, interval_ms) < 1100);
    }
}

#[test]
fn refusal_by_the_new_holder_stalls_a_write_for_under_1300_ms() {
    for seed in 0..20 {
        let mut harness = Harness::start(seed);
        let owner = harness.tenure.owner;
        let refusal = zimra_protocol::Error { retry_after_ms: 250, ..ErrorCode::Overloaded.into() };
        harness.get_network().set_behaviour(owner, Behaviour::Paused);
        harness.get_network().default_behaviour = Behaviour::Failing(refusal);
        let (start_ms, receiver) = (harness.get_network().now_ms, harness.submit_write());
        harness.run_for(700);
        harness.get_network().default_behaviour = Behaviour::Healthy;
        let (result, trace) = harness.wait_for_reply(receiver);
        let stall_ms = harness.get_network().now_ms - start_ms;
        assert!(stall_ms < 1300, "seed {seed}: stalled for {stall_ms} ms, with {trace:?}");
        assert!(result.is_ok() && trace.signal_count == 1);
    }
}

#[test]
fn client_stays_with_overloaded_owner() {
    let mut harness = Harness::start(0);
    let owner = harness.tenure.owner;
    harness.get_network().set_behaviour(owner, Behaviour::Failing(ErrorCode::Overloaded.into()));
    assert_eq!(harness.execute_write().0, Err(ErrorCode::Overloaded.into()));
    assert_eq!(harness.get_network().connections, BTreeSet::from([owner]));
}

#[test]
fn client_leaves_cut_off_owner_whose_queues_are_full() {
    let mut harness = Harness::start(0);
    let owner = harness.tenure.owner;
    harness.get_network().set_behaviour(
        owner,
        Behaviour::Failing(zimra_protocol::Error {
            retry_after_ms: 250,
            ..ErrorCode::Unavailable.into()
        }),
    );
    assert!(harness.measure_worst_latency_ms(1, 1) < 1500);
    assert_eq!(harness.get_statistics().failover_count, 1);
}

#[test]
fn one_request_is_enough_to_return_to_recovered_owner() {
    let mut harness = Harness::start(0);
    let owner = harness.tenure.owner;
    for behaviour in [Behaviour::Dead, Behaviour::Healthy] {
        harness.get_network().set_behaviour(owner, behaviour);
        harness.execute_write().0.unwrap();
        harness.run_for(10_000);
    }
    assert_eq!(harness.get_network().connections, BTreeSet::from([owner]));
}

#[test]
fn client_returns_to_the_owner_as_soon_as_its_substitute_releases_the_lease() {
    let mut harness = Harness::start(0);
    let (owner, network) = (harness.tenure.owner, harness.get_network());
    let released_at_ms = network.now_ms + 5000;
    network.released_at_ms = Some(released_at_ms);
    network.set_behaviour(owner, Behaviour::Dead);
    harness.measure_worst_latency_ms(30, 100);
    // No further request causes a probe.
    harness.run_until(released_at_ms - 100);
    harness.get_network().set_behaviour(owner, Behaviour::Healthy);
    let primaries = [99, 1 + ROUND_TRIP_MS].map(|duration_ms| {
        harness.run_for(duration_ms);
        harness.status.lock().changes.back().unwrap().to
    });
    assert_eq!(primaries.map(|it| it == owner), [false, true]);
}

#[test]
fn dead_next_owner_is_skipped() {
    let mut harness = Harness::start(0);
    let next_owner = harness.next_owner;
    harness.get_network().set_behaviour(next_owner, Behaviour::Dead);
    harness.run_until(harness.get_handoff_ms() - 100);
    assert!(harness.measure_worst_latency_ms(100, 10) <= 4 * ROUND_TRIP_MS);
    assert_eq!(harness.get_statistics().retry_count, 0);
}

#[test]
fn slow_satellite_is_hedged_only_until_it_answers() {
    let mut harness = Harness::start(0);
    harness.get_network().processing_ms = 1200;
    harness.measure_worst_latency_ms(1000, 10);
    let statistics = harness.get_statistics();
    assert_eq!(
        (statistics.retry_count, statistics.failover_count),
        (2 * MAX_HEDGED_REQUESTS as u64, 0)
    );
}

#[test]
fn reads_from_a_satellite_that_is_known_to_be_slow_cause_only_one_ping_each() {
    let mut harness = Harness::start(0);
    (harness.get_network().processing_ms, harness.get_network().read_ms) = (700, 700);
    let mut count_extra_work = |read_count| {
        harness.get_network().probe_count = 0;
        harness.get_network().connect_times_ms.clear();
        for _ in 0..read_count {
            let reply = harness.submit_read();
            harness.wait_for_reply(reply).0.unwrap();
        }
        (harness.get_network().probe_count, harness.get_network().connect_times_ms.len())
    };
    count_extra_work(5);
    assert_eq!(count_extra_work(10), (10, 0));
}

#[test]
fn client_reconnects_at_bounded_rate_after_whole_cluster_stops() {
    let mut harness = Harness::start(0);
    let owner = harness.tenure.owner;
    harness.get_network().default_behaviour = Behaviour::Dead;
    harness.get_network().set_behaviour(owner, Behaviour::Dead);
    harness.run_for(10_000);
    assert!(!harness.status.lock().is_connected);
    assert!(harness.get_network().connect_times_ms.len() < 200);

    harness.get_network().default_behaviour = Behaviour::Healthy;
    harness.run_for(1000);
    assert!(harness.status.lock().is_connected);
}

#[test]
fn attempts_carry_the_elapsed_time_until_the_first_signal() {
    let mut harness = Harness::start(0);
    let owner = harness.tenure.owner;
    let network = harness.get_network();
    network.set_behaviour(owner, Behaviour::Paused);
    network.default_behaviour = Behaviour::Failing(ErrorCode::Unavailable.into());
    assert!(harness.execute_write().0.is_err());

    let network = harness.get_network();
    let hedge_delay_ms = network.requests[1].time_ms - network.requests[0].time_ms;
    assert!(hedge_delay_ms >= 500);
    let allowance_ms = 200 + 6 * ROUND_TRIP_MS;
    assert_eq!(network.elapsed_times_ms[..3], [allowance_ms, hedge_delay_ms + allowance_ms, 0]);
}

#[test]
fn slow_write_is_not_hedged_while_its_satellite_answers_probes() {
    let mut harness = Harness::start(0);
    harness.get_network().commit_ms = 1500;
    assert_eq!(harness.measure_worst_latency_ms(1, 1), 1500 + ROUND_TRIP_MS);
    assert_eq!(harness.get_network().connect_times_ms.len(), 1);
}

#[test]
fn page_that_takes_seconds_on_its_link_fails_no_write() {
    let mut harness = Harness::start(0);
    let owner = harness.tenure.owner;
    harness.get_network().processing_ms = 2500;
    let receiver = harness.submit_write_with_timeout(crate::Client::DEFAULT_WRITE_TIMEOUT);
    // Only the reply that is behind the page is late. Another connection would answer in time.
    harness.get_network().processing_ms = 0;
    for _ in 0..50 {
        harness.run_for(50);
        harness.receive_partial_reply(owner);
    }
    harness.wait_for_reply(receiver).0.expect("the write waits for the page");
    assert_eq!(harness.get_statistics().failover_count, 0);
}

#[test]
fn read_is_hedged_only_behind_a_slow_frame_that_is_not_its_own_reply() {
    let mut harness = Harness::start(0);
    let owner = harness.tenure.owner;
    harness.get_network().processing_ms = 60_000;
    let [mut first, mut second] = [(); 2].map(|()| {
        let receiver = harness.submit_read();
        harness.receive_partial_reply(owner);
        receiver
    });
    harness.get_network().processing_ms = 0;
    for _ in 0..80 {
        harness.run_for(50);
        harness.receive_partial_reply(owner);
    }
    assert!(first.try_recv().is_err(), "the link carries the page twice");
    second.try_recv().unwrap().0.unwrap();
}

#[test]
fn burst_of_slow_events_fails_no_write() {
    let mut harness = Harness::start(0);
    let owner = harness.tenure.owner;
    harness.get_network().set_behaviour(owner, Behaviour::Paused);
    let mut receiver = harness.submit_write_with_timeout(crate::Client::DEFAULT_WRITE_TIMEOUT);
    for part_index in 1..=30 {
        harness.run_for(50);
        harness.receive_partial_reply(owner);
        if part_index % 3 == 0 {
            let (events, cursor) = (Vec::new(), zimra_protocol::Cursor([0; 16]));
            harness.receive_frame(
                owner,
                ServerFrame::Events { id: 0, events, cursor, account_id: None },
            );
        }
    }
    receiver.try_recv().expect("the write waits for the events").0.unwrap();
    assert_eq!(harness.get_statistics().failover_count, 0);
}

#[test]
fn slow_connection_is_left_only_if_another_carries_a_large_reply_faster() {
    for (reply_bytes, expected_failover_count) in [(300, 0), (40_000, 1)] {
        let mut harness = Harness::start(0);
        let owner = harness.tenure.owner;
        harness.get_network().set_behaviour(owner, Behaviour::Paused);
        harness.get_network().reply_bytes = Some(reply_bytes);
        harness.receive_partial_reply(owner);
        let mut receiver = harness.submit_read();
        while receiver.try_recv().is_err() {
            harness.run_for(50);
            harness.receive_partial_reply(owner);
        }
        assert_eq!(harness.get_statistics().failover_count, expected_failover_count);
    }
}

#[test]
fn events_that_span_two_reads_keep_no_write_on_a_satellite_that_is_cut_off() {
    let mut harness = Harness::start(0);
    let owner = harness.tenure.owner;
    harness.get_network().set_behaviour(owner, Behaviour::OutboundCutOff);
    let mut receiver = harness.submit_write();
    for _ in 0..20 {
        harness.run_for(50);
        harness.receive_partial_reply(owner);
        let (events, cursor) = (Vec::new(), zimra_protocol::Cursor([0; 16]));
        harness
            .receive_frame(owner, ServerFrame::Events { id: 0, events, cursor, account_id: None });
    }
    receiver.try_recv().unwrap().0.unwrap();
}

#[test]
fn large_reply_on_a_slow_link_causes_no_hedge_and_no_failover() {
    let mut harness = Harness::start(0);
    let owner = harness.tenure.owner;
    harness.get_network().processing_ms = 1500;
    let receiver = harness.submit_write();
    for _ in 0..30 {
        harness.run_for(50);
        harness.receive_partial_reply(owner);
    }
    harness.wait_for_reply(receiver).0.unwrap();
    assert_eq!(harness.get_network().requests.len(), 1);
    assert_eq!(harness.get_statistics().failover_count, 0);
}

#[test]
fn client_leaves_a_satellite_with_a_slow_link_until_it_answers_a_probe() {
    let mut harness = Harness::start(0);
    let owner = harness.tenure.owner;
    let receiver = harness.submit_write();
    harness.receive_frame(owner, ServerFrame::SlowLink);
    harness.run_for(ROUND_TRIP_MS);
    harness.wait_for_reply(receiver).0.unwrap();
    let satellites = [(); 2].map(|()| {
        harness.execute_write().0.unwrap();
        harness.get_network().requests.last().unwrap().satellite
    });
    assert_eq!(satellites.map(|satellite| satellite == owner), [false, true]);
}
