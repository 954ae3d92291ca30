//! The emulated ground link: slant-range delay, jitter and retransmission of lost packets.
//!
//! Both directions are delayed in the terminal's process, so they cost the satellite nothing.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use tokio::time::Instant;
use zimra_config::EmulationConfig;
use zimra_orbit::{Location, Schedule};
use zimra_protocol::SatelliteId;

const PACKET_BYTES: usize = 1400;
/// Linux retransmits a lost packet after the round-trip time plus this.
const MINIMUM_RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);
/// tokio rounds a deadline up to a millisecond, which adds this much on average.
const MEAN_TIMER_ROUNDING: Duration = Duration::from_micros(500);
const RANGE_UPDATE_INTERVAL: Duration = Duration::from_millis(500);

pub(super) struct GroundLink {
    schedule: Arc<Schedule>,
    location: Location,
    satellite: SatelliteId,
    fixed_delay: Duration,
    maximum_jitter: Duration,
    packet_loss_probability: f64,
    propagation_delay: Duration,
    next_range_update: Instant,
}

impl GroundLink {
    pub(super) fn new(
        emulation: &EmulationConfig,
        schedule: Arc<Schedule>,
        location: Location,
        satellite: SatelliteId,
    ) -> Self {
        let now = Instant::now();
        let mut link = Self {
            schedule,
            location,
            satellite,
            fixed_delay: Duration::from_secs_f64(emulation.ground_delay_ms / 1e3),
            maximum_jitter: Duration::from_secs_f64(emulation.ground_jitter_ms / 1e3),
            packet_loss_probability: emulation.ground_loss_percent / 100.0,
            propagation_delay: Duration::ZERO,
            next_range_update: now,
        };
        link.update_range(now);
        link
    }

    pub(super) fn get_round_trip_time(&self) -> Duration {
        2 * (self.propagation_delay + self.fixed_delay)
    }

    /// Returns the timer deadline at which a frame sent at `sent_at` leaves the link.
    pub(super) fn sample_arrival(&mut self, sent_at: Instant, length_bytes: usize) -> Instant {
        if sent_at >= self.next_range_update {
            self.update_range(sent_at);
        }
        let mut delay = self.propagation_delay + self.fixed_delay;
        if !self.maximum_jitter.is_zero() {
            delay += self.maximum_jitter.mul_f64(rand::random());
        }
        let mut packets = 0..length_bytes.div_ceil(PACKET_BYTES);
        if self.packet_loss_probability > 0.0
            && packets.any(|_| rand::random::<f64>() < self.packet_loss_probability)
        {
            delay += self.get_round_trip_time() + MINIMUM_RETRANSMISSION_TIMEOUT;
        }
        sent_at + delay.saturating_sub(MEAN_TIMER_ROUNDING)
    }

    /// Keeps the last delay once the satellite has set, until the satellite closes the link.
    fn update_range(&mut self, now: Instant) {
        let time = SystemTime::now().into();
        if let Some(delay) = self.schedule.get_ground_delay(self.location, self.satellite, time) {
            self.propagation_delay = delay;
        }
        self.next_range_update = now + RANGE_UPDATE_INTERVAL;
    }
}
