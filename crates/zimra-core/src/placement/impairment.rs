//! [`Impairment`]: decides when a worker that lacks CPU time or has a slow disk gives up its leases.
//!
//! Only the worker itself decides, so its peers cannot disagree and pass a lease to and fro. For each
//! resource it compares its [`Pressure`] with the median of the [`Health`] that its peers report. A
//! worker that is only saturated by its own load is not stalled, and keeps that load: a peer would be
//! as slow. So would a peer in the same run queues, although it is hardly stalled while it is light.
//!
//! A host's run queues stall all its workers, and their successors share the next host. That has no room for
//! the load of a whole saturated host. So these workers leave in turns, and only while the peers' cores are idle.
//!
//! A thread that sleeps does not notice that it could not have run, nor an idle log a slow disk. So a
//! worker wakes or syncs regularly while a decision depends on its measurement.

use std::time::Duration;

use zimra_protocol::hash::hash_value;
use zimra_protocol::{MonotonicTime, SatelliteId};
use zimra_replication::Health;

use crate::ingress::admission::{BURST_DURATION, MAX_STANDING_DELAY, TARGET_LAG};
use crate::ingress::slowdown::{MAX_NORMAL_FACTOR, Pressure, SAMPLE_INTERVAL};

/// A worker is starved if it is stalled for this share of the time.
const STARVED_SHARE: f32 = 0.5;
/// The samples of which a worker reports the worst. A shortage must last as long, which also
/// leaves the peers time to measure and report.
const WINDOW_LENGTH: usize = BURST_DURATION.div_duration_f32(SAMPLE_INTERVAL) as usize;
/// From this factor a resource is short: a peer has no room, and this worker has not recovered.
const SHORTAGE_FACTOR: f32 = MAX_NORMAL_FACTOR * MAX_NORMAL_FACTOR;
/// How long a worker declines replicas after the last sample that calls for it.
const RECOVERY_DURATION: Duration = BURST_DURATION.saturating_mul(2);
/// A relapse within this time doubles that duration, up to this time. Otherwise an intermittent
/// shortage would move the leases away and back in each of its periods.
const MAX_RECOVERY_DURATION: Duration = RECOVERY_DURATION.saturating_mul(8);

/// The workers of a host take turns in this many samples. A quarter of them leave before the first are
/// reflected in their peers' idle time.
const TURN_COUNT: u8 = 4 * WINDOW_LENGTH as u8;

/// The report of one holder or follower.
#[derive(Clone, Copy)]
pub(crate) struct PeerReport {
    pub(crate) health: Health,
    pub(crate) is_on_same_host: bool,
}

/// One resource. A factor says how many times longer work takes for lack of it.
#[derive(Default)]
struct Resource {
    /// The factors of the latest samples, newest first.
    window: [f32; WINDOW_LENGTH],
    /// The end of the first of the latest consecutive samples that show starvation.
    starved_since: Option<MonotonicTime>,
    declines_until: MonotonicTime,
    recovery_duration: Duration,
}

impl Resource {
    fn record_sample(
        &mut self,
        now: MonotonicTime,
        is_starved: bool,
        factor: f32,
        peer_factor: f32,
    ) {
        self.window.rotate_right(1);
        self.window[0] = factor;
        self.starved_since = is_starved.then(|| self.starved_since.unwrap_or(now));
        let is_needed = if now < self.declines_until {
            is_starved || factor >= SHORTAGE_FACTOR
        } else {
            let is_lasting = |since| now - since + SAMPLE_INTERVAL >= BURST_DURATION;
            self.starved_since.is_some_and(is_lasting) && peer_factor < SHORTAGE_FACTOR
        };
        if is_needed && factor >= MAX_NORMAL_FACTOR * peer_factor {
            if self.declines_until <= now {
                let factor = if now - self.declines_until < MAX_RECOVERY_DURATION { 2 } else { 0 };
                self.recovery_duration = (factor * self.recovery_duration)
                    .clamp(RECOVERY_DURATION, MAX_RECOVERY_DURATION);
            }
            self.declines_until = now + self.recovery_duration;
        }
    }

    /// Returns the worst recent factor, less 1.
    fn get_excess(&self) -> f32 {
        self.window.into_iter().fold(1.0, f32::max) - 1.0
    }
}

#[derive(Default)]
pub(crate) struct Impairment {
    cpu: Resource,
    disk: Resource,
    run_queue_id: u16,
    idle_share: f32,
    /// It is 0 in this worker's turn.
    turn_index: u8,
    /// Whether the worker is starved, and its peers may have room.
    needs_reports: bool,
    /// Whether this worker or a peer lacks CPU time.
    pub(crate) is_measuring_cpu: bool,
    pub(crate) is_measuring_idle_time: bool,
    pub(crate) is_measuring_disk: bool,
}

impl Impairment {
    pub(crate) fn new(satellite: SatelliteId) -> Self {
        let [hash] = hash_value(&satellite);
        Self { turn_index: hash % TURN_COUNT, ..Self::default() }
    }

    /// Returns the time until which the worker must decline replicas, if that is after `now`.
    pub(crate) fn record_sample(
        &mut self,
        now: MonotonicTime,
        pressure: Pressure,
        peers: &[PeerReport],
    ) -> Option<MonotonicTime> {
        self.record_cpu_sample(now, pressure, peers);
        self.record_disk_sample(now, pressure.sync_delay, peers);
        Some(self.cpu.declines_until.max(self.disk.declines_until)).filter(|end| now < *end)
    }

    fn record_cpu_sample(&mut self, now: MonotonicTime, pressure: Pressure, peers: &[PeerReport]) {
        let Pressure { stalled_share, stolen_share, stall_ratio, run_queue_id, .. } = pressure;
        let wait_ratio = stall_ratio * (1.0 - stolen_share / stalled_share).max(0.0);
        let get_shared_factor = |peer: &PeerReport| {
            let is_shared = peer.is_on_same_host && peer.health.run_queue_id == run_queue_id;
            1.0 + if is_shared { wait_ratio } else { 0.0 }
        };
        self.turn_index = (self.turn_index + 1) % TURN_COUNT;
        let has_room = |peer: &PeerReport| {
            let is_idle = f32::from(peer.health.idle_percent) >= 100.0 * STARVED_SHARE;
            peer.is_on_same_host
                || now < self.cpu.declines_until
                || (is_idle && self.turn_index == 0)
        };
        let peer_factor = compute_median(peers, |peer| {
            let factor = if has_room(peer) { get_shared_factor(peer) } else { 1.0 + wait_ratio };
            factor.max(1.0 + f32::from(peer.health.stall_percent) / 100.0)
        });
        let is_starved = stalled_share >= STARVED_SHARE;
        self.cpu.record_sample(now, is_starved, 1.0 + stall_ratio, peer_factor);
        (self.run_queue_id, self.idle_share) = (run_queue_id, pressure.idle_share);
        self.is_measuring_idle_time =
            peers.iter().any(|it| it.health.is_starved && !it.is_on_same_host);
        self.needs_reports = is_starved
            && MAX_NORMAL_FACTOR * compute_median(peers, get_shared_factor) <= 1.0 + stall_ratio;
        // A follower has few timers, so it notices only a part of the time that is stolen from it.
        let has_stolen_time = SAMPLE_INTERVAL.mul_f32(stolen_share) > MAX_STANDING_DELAY / 2;
        self.is_measuring_cpu = self.needs_reports
            || has_stolen_time
            || now < self.cpu.declines_until
            || peers.iter().any(|peer| peer.health.is_starved);
    }

    fn record_disk_sample(
        &mut self,
        now: MonotonicTime,
        sync_delay: Option<Duration>,
        peers: &[PeerReport],
    ) {
        let get_factor = |peer: &PeerReport| {
            compute_disk_factor(Duration::from_millis(peer.health.sync_delay_ms.into()))
        };
        // A sync can outlast the interval, so a recovery needs one that has ended in time.
        let last_factor = (now < self.disk.declines_until).then_some(self.disk.window[0]);
        let starved_factor = compute_disk_factor(MAX_STANDING_DELAY);
        if let Some(factor) = sync_delay.map(compute_disk_factor).or(last_factor) {
            let peer_factor = compute_median(peers, get_factor);
            self.disk.record_sample(now, factor >= starved_factor, factor, peer_factor);
        }
        let slower_factor = starved_factor.max(MAX_NORMAL_FACTOR * (1.0 + self.disk.get_excess()));
        self.is_measuring_disk = now < self.disk.declines_until
            || peers.iter().any(|peer| get_factor(peer) >= slower_factor);
    }

    pub(crate) fn get_health(&self) -> Health {
        let sync_delay = MAX_STANDING_DELAY.mul_f32(self.disk.get_excess() / SHORTAGE_FACTOR);
        Health {
            stall_percent: (100.0 * self.cpu.get_excess()) as u16,
            sync_delay_ms: sync_delay.as_millis().try_into().unwrap_or(u16::MAX),
            run_queue_id: self.run_queue_id,
            idle_percent: (100.0 * self.idle_share) as u8,
            is_starved: self.needs_reports,
        }
    }

    /// Returns when the worker must wake after a turn at `now`, so that its next sample is valid.
    pub(crate) fn get_wake_time(&self, now: MonotonicTime) -> Option<MonotonicTime> {
        let cpu_time = self.is_measuring_cpu.then(|| now + TARGET_LAG);
        cpu_time.or(self.is_measuring_disk.then(|| now + SAMPLE_INTERVAL))
    }
}

/// A sync that takes as long as a standing queue's wait is just beyond `SHORTAGE_FACTOR`.
fn compute_disk_factor(sync_delay: Duration) -> f32 {
    1.0 + SHORTAGE_FACTOR * sync_delay.div_duration_f32(MAX_STANDING_DELAY)
}

/// Of two peers, the median is the slower one. Without any, no lease can move.
fn compute_median(peers: &[PeerReport], get_factor: impl Fn(&PeerReport) -> f32) -> f32 {
    let mut factors = Vec::from_iter(peers.iter().map(get_factor));
    factors.sort_unstable_by(f32::total_cmp);
    factors.get(factors.len() / 2).copied().unwrap_or(f32::INFINITY)
}

#[cfg(test)]
mod tests {
    use super::*;

    const IDLE: Pressure = create_pressure(0.0, 0.0);
    const THROTTLED: Pressure = create_pressure(0.85, 5.7);

    /// All of its stall is stolen.
    const fn create_pressure(stalled_share: f32, stall_ratio: f32) -> Pressure {
        let stolen_share = stalled_share;
        Pressure {
            stalled_share,
            stolen_share,
            stall_ratio,
            run_queue_id: 0,
            sync_delay: None,
            idle_share: 0.0,
        }
    }

    fn create_sync(delay_ms: u64) -> Pressure {
        Pressure { sync_delay: Some(Duration::from_millis(delay_ms)), ..IDLE }
    }

    fn create_peer(health: Health) -> PeerReport {
        PeerReport { health, is_on_same_host: true }
    }

    fn list_cpu_refusals(samples: &[Pressure], peer_percents: &[u16]) -> Vec<usize> {
        let create_health = |&stall_percent| Health { stall_percent, ..Health::default() };
        list_refusals(samples, peer_percents.iter().map(create_health).map(create_peer))
    }

    fn list_disk_refusals(samples: &[Pressure], sync_delay_ms: u16) -> Vec<usize> {
        list_refusals(samples, [create_peer(Health { sync_delay_ms, ..Health::default() })])
    }

    /// Returns the indexes of the `samples` that start or prolong a refusal of replicas.
    fn list_refusals(
        samples: &[Pressure],
        peers: impl IntoIterator<Item = PeerReport>,
    ) -> Vec<usize> {
        let (mut impairment, peers) = (Impairment::default(), Vec::from_iter(peers));
        let is_refusal = |&index: &usize| {
            let now = MonotonicTime(0) + SAMPLE_INTERVAL * index as u32;
            impairment.record_sample(now, samples[index], &peers) == Some(now + RECOVERY_DURATION)
        };
        (0..samples.len()).filter(is_refusal).collect()
    }

    #[test]
    fn starvation_must_last_a_second() {
        assert_eq!(list_cpu_refusals(&[THROTTLED; 5], &[0, 10]), [3, 4]);
        assert_eq!(list_cpu_refusals(&[THROTTLED, THROTTLED, THROTTLED, IDLE].repeat(3), &[0]), []);
    }

    #[test]
    fn leases_stay_unless_most_peers_have_room() {
        for peer_percents in [&[][..], &[0, 570], &[0, 250, 250]] {
            assert_eq!(list_cpu_refusals(&[THROTTLED; 8], peer_percents), []);
        }
        assert_eq!(list_cpu_refusals(&[create_pressure(0.9, 40.0); 8], &[400, 400]), []);
        assert_eq!(list_cpu_refusals(&[THROTTLED; 4], &[0, 0, 570]), [3]);
    }

    #[test]
    fn light_peer_in_the_same_run_queues_has_no_room() {
        let samples = [Pressure { stolen_share: 0.0, ..THROTTLED }; 4];
        let peer = create_peer(Health::default());
        assert_eq!(list_refusals(&samples, [peer]), []);
        let confined_peer = create_peer(Health { run_queue_id: 1, ..Health::default() });
        assert_eq!(list_refusals(&samples, [confined_peer]), [3]);
    }

    /// Returns how many of a host's 160 workers have left after each second of `pressure`.
    fn count_departures(pressure: Pressure, idle_percent: u8) -> [usize; 5] {
        let health = Health { idle_percent, ..Health::default() };
        let peers = [PeerReport { health, is_on_same_host: false }];
        let mut workers = Vec::from_iter((0..160).map(|it| Impairment::new(SatelliteId(16 * it))));
        let mut now = MonotonicTime(0);
        [(); 5].map(|()| {
            let counts = [(); WINDOW_LENGTH].map(|()| {
                now = now + SAMPLE_INTERVAL;
                workers.iter_mut().filter_map(|it| it.record_sample(now, pressure, &peers)).count()
            });
            counts[WINDOW_LENGTH - 1]
        })
    }

    #[test]
    fn saturated_host_sheds_in_turns_and_only_to_idle_hosts() {
        let saturated = Pressure { stolen_share: 0.0, ..THROTTLED };
        assert_eq!(count_departures(saturated, 30), [0; 5]);
        let counts = count_departures(saturated, 80);
        assert!(
            counts.is_sorted() && (20..80).contains(&counts[1]) && counts[4] == 160,
            "{counts:?}"
        );
        assert_eq!(count_departures(THROTTLED, 0), [160; 5], "stolen time is no load");
    }

    #[test]
    fn light_stalls_start_no_refusal_but_prolong_one() {
        let light = create_pressure(0.2, 10.0);
        assert_eq!(list_cpu_refusals(&[light; 8], &[0]), []);
        let samples = [&[THROTTLED; 4][..], &[IDLE, light, IDLE]].concat();
        assert_eq!(list_cpu_refusals(&samples, &[0]), [3, 5]);
    }

    #[test]
    fn intermittent_starvation_returns_the_leases_only_once_until_it_has_ended() {
        let period = [[THROTTLED; 6].as_slice(), &[IDLE; 10]].concat();
        let samples = [period.repeat(10), vec![IDLE; 100], period].concat();
        let (mut impairment, peers) = (Impairment::default(), [create_peer(Health::default())]);
        let mut states = Vec::from_iter(samples.into_iter().zip(0..).map(|(pressure, index)| {
            let now = MonotonicTime(0) + SAMPLE_INTERVAL * index;
            impairment.record_sample(now, pressure, &peers).is_some()
        }));
        states.dedup();
        assert_eq!(states, [false, true, false, true, false, true, false]);
    }

    #[test]
    fn slow_disk_moves_leases_until_a_sync_is_timely_unless_the_peers_share_it() {
        let (slow, fast) = (create_sync(400), create_sync(2));
        assert_eq!(list_disk_refusals(&[slow, IDLE, IDLE, slow, IDLE, fast, IDLE], 2), [3, 4]);
        assert_eq!(list_disk_refusals(&[slow; 8], 80), []);
        assert_eq!(list_disk_refusals(&[slow, IDLE, IDLE, IDLE, IDLE, fast, slow], 2), []);
        assert_eq!(list_disk_refusals(&[create_sync(90); 8], 2), []);
    }

    #[test]
    fn worker_wakes_only_while_a_peer_is_starved_or_its_own_time_is_stolen() {
        let (mut impairment, now) = (Impairment::default(), MonotonicTime(0));
        let waiting = Pressure { stolen_share: 0.0, ..THROTTLED };
        let cases = [
            (IDLE, true, true),
            (waiting, false, false),
            (create_pressure(0.3, 9.0), false, true),
            (IDLE, false, false),
        ];
        for (pressure, is_starved, expects_wake) in cases {
            let peers = [create_peer(Health { is_starved, ..Health::default() })];
            impairment.record_sample(now, pressure, &peers);
            assert_eq!(impairment.get_wake_time(now).is_some(), expects_wake, "{pressure:?}");
        }
    }
}
