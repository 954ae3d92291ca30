//! [`Starvation`]: decides when a worker that is denied CPU time gives up its leases and replicas.
//!
//! Only the worker itself decides, so its peers cannot disagree and pass a lease to and fro. It
//! compares its [`CpuPressure`] with the median of the [`Health`] that its peers report. A worker that
//! is only saturated by its own load is not stalled, and keeps that load: a peer would be as slow.
//!
//! A thread that sleeps does not notice that it could not have run. So a worker wakes regularly while
//! a result depends on its measurement: while a peer is starved, and until it has recovered itself.

use std::time::Duration;

use zimra_protocol::MonotonicTime;
use zimra_replication::Health;

use crate::ingress::admission::{BURST_DURATION, TARGET_LAG};
use crate::ingress::slowdown::{CpuPressure, MAX_NORMAL_FACTOR, SAMPLE_INTERVAL};

/// A worker is starved if it is stalled for this share of the time.
const STARVED_SHARE: f32 = 0.5;
/// The samples of which a worker reports the worst. A starvation must last as long, which also
/// leaves the peers time to measure and report.
const WINDOW_LENGTH: usize = BURST_DURATION.div_duration_f32(SAMPLE_INTERVAL) as usize;
/// From this factor a worker is short of CPU time: it has no room, and has not recovered.
const SHORTAGE_FACTOR: f32 = MAX_NORMAL_FACTOR * MAX_NORMAL_FACTOR;
/// How long a worker declines replicas after the last sample that calls for it.
const RECOVERY_DURATION: Duration = BURST_DURATION.saturating_mul(2);

#[derive(Default)]
pub(crate) struct Starvation {
    /// The newest sample is the first.
    window: [CpuPressure; WINDOW_LENGTH],
    /// The end of the first of the latest consecutive samples that show starvation.
    starved_since: Option<MonotonicTime>,
    declines_until: MonotonicTime,
    is_probing: bool,
}

impl Starvation {
    /// Returns the time until which the worker must decline replicas, if `pressure` prolongs that.
    pub(crate) fn record_sample(
        &mut self,
        now: MonotonicTime,
        pressure: CpuPressure,
        peers: &[Health],
    ) -> Option<MonotonicTime> {
        self.window.rotate_right(1);
        self.window[0] = pressure;
        let is_starved = pressure.stalled_share >= STARVED_SHARE;
        self.starved_since = is_starved.then(|| self.starved_since.unwrap_or(now));
        let is_declining = now < self.declines_until;
        self.is_probing = is_starved || is_declining || peers.iter().any(|it| it.is_starved);

        let (factor, peer_factor) = (1.0 + pressure.stall_ratio, compute_median_factor(peers)?);
        let is_needed = if is_declining {
            is_starved || factor >= SHORTAGE_FACTOR
        } else {
            let is_lasting = |since| now - since + SAMPLE_INTERVAL >= BURST_DURATION;
            self.starved_since.is_some_and(is_lasting) && peer_factor < SHORTAGE_FACTOR
        };
        (is_needed && factor >= MAX_NORMAL_FACTOR * peer_factor).then(|| {
            self.declines_until = now + RECOVERY_DURATION;
            self.declines_until
        })
    }

    pub(crate) fn get_health(&self) -> Health {
        let stall_ratio = self.window.iter().map(|it| it.stall_ratio).fold(0.0, f32::max);
        let is_starved = self.starved_since.is_some();
        Health { stall_percent: (100.0 * stall_ratio) as u16, is_starved }
    }

    /// Returns when the worker must wake after a turn at `now`, so that a stall shows.
    pub(crate) fn get_probe_time(&self, now: MonotonicTime) -> Option<MonotonicTime> {
        self.is_probing.then(|| now + TARGET_LAG)
    }
}

/// Returns how many times longer work takes on the median of `peers`. Of two, that is the slower one.
fn compute_median_factor(peers: &[Health]) -> Option<f32> {
    let mut percents = Vec::from_iter(peers.iter().map(|peer| peer.stall_percent));
    percents.sort_unstable();
    percents.get(percents.len() / 2).map(|&percent| 1.0 + f32::from(percent) / 100.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    const IDLE: (f32, f32) = (0.0, 0.0);
    const THROTTLED: (f32, f32) = (0.85, 5.7);

    /// Returns the indexes of the `samples`, each a stalled share and a stall ratio, that start or
    /// prolong a refusal of replicas.
    fn list_refusals(samples: &[(f32, f32)], peer_percents: &[u16]) -> Vec<usize> {
        let create_health = |&stall_percent| Health { stall_percent, is_starved: false };
        let peers = Vec::from_iter(peer_percents.iter().map(create_health));
        let mut starvation = Starvation::default();
        let is_refusal = |&index: &usize| {
            let (stalled_share, stall_ratio) = samples[index];
            let pressure = CpuPressure { stalled_share, stolen_share: 0.0, stall_ratio };
            let now = MonotonicTime(0) + SAMPLE_INTERVAL * index as u32;
            starvation.record_sample(now, pressure, &peers).is_some()
        };
        (0..samples.len()).filter(is_refusal).collect()
    }

    #[test]
    fn starvation_must_last_a_second() {
        assert_eq!(list_refusals(&[THROTTLED; 5], &[0, 10]), [3, 4]);
        assert_eq!(list_refusals(&[THROTTLED, THROTTLED, THROTTLED, IDLE].repeat(3), &[0]), []);
    }

    #[test]
    fn leases_stay_unless_most_peers_have_room() {
        for peer_percents in [&[][..], &[0, 570], &[0, 250, 250]] {
            assert_eq!(list_refusals(&[THROTTLED; 8], peer_percents), []);
        }
        assert_eq!(list_refusals(&[(0.9, 40.0); 8], &[400, 400]), []);
        assert_eq!(list_refusals(&[THROTTLED; 4], &[0, 0, 570]), [3]);
    }

    #[test]
    fn light_stalls_start_no_refusal_but_prolong_one() {
        let light = (0.2, 10.0);
        assert_eq!(list_refusals(&[light; 8], &[0]), []);
        assert_eq!(
            list_refusals(&[&[THROTTLED; 4][..], &[IDLE, light, IDLE]].concat(), &[0]),
            [3, 5]
        );
    }

    #[test]
    fn worker_probes_only_while_a_peer_is_starved() {
        let (mut starvation, now) = (Starvation::default(), MonotonicTime(0));
        for is_starved in [false, true, false] {
            let peers = [Health { stall_percent: 570, is_starved }];
            starvation.record_sample(now, CpuPressure::default(), &peers);
            assert_eq!(starvation.get_probe_time(now).is_some(), is_starved);
        }
    }
}
