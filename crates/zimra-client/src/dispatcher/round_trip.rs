//! [`RoundTripEstimator`]: what the pings of one connection show about its link and its satellite.
//!
//! A pong waits for the link and for the satellite's thread, but for no admission, commit or far cell.
//! So a slow satellite gets longer timeouts instead of further connections, and a far cell changes none.

use std::time::Duration;

use zimra_protocol::MonotonicTime;
use zimra_protocol::api::ServerFrame;

/// A satellite drops the pings that a blocked worker has not taken, so one of this age is repeated.
const LOST_PING_TIMEOUT: Duration = Duration::from_secs(2);
/// The least time after which TCP resends a lost packet, which holds up all frames behind it.
pub(super) const MIN_RESPONSE_TIMEOUT: Duration = Duration::from_millis(200);
/// Leaves a write that waits for a failed satellite the time for its hedge.
const MAX_RESPONSE_TIMEOUT: Duration = Duration::from_millis(800);

/// The smoothed round trip and its variation are those of RFC 6298.
#[derive(Clone, Copy, Default)]
pub(super) struct RoundTripEstimator {
    latest: Duration,
    smoothed: Duration,
    variation: Duration,
    minimum: Duration,
    /// At most one ping is unanswered.
    ping_sent_at: Option<MonotonicTime>,
    next_ping_at: MonotonicTime,
    is_ping_sampled: bool,
}

impl RoundTripEstimator {
    pub(super) fn from_handshake(duration: Duration) -> Self {
        // TCP, TLS and the hello take one round trip each.
        let round_trip = duration / 3;
        Self { latest: round_trip, smoothed: round_trip, minimum: round_trip, ..Self::default() }
    }

    /// Returns whether to send a ping, which is so unless the last one is recent or may still be answered.
    pub(super) fn try_start_ping(&mut self, now: MonotonicTime) -> bool {
        let is_due = self.ping_sent_at.is_none_or(|it| now - it >= LOST_PING_TIMEOUT)
            && now >= self.next_ping_at;
        if is_due {
            (self.ping_sent_at, self.next_ping_at) = (Some(now), now + self.get_response_timeout());
        }
        is_due
    }

    pub(super) fn is_ping_unanswered(&self) -> bool {
        self.ping_sent_at.is_some()
    }

    /// Records a `frame`, or with `None` a part of one. The silence after a ping is a sample of the round trip.
    pub(super) fn record_input(&mut self, frame: Option<&ServerFrame>, now: MonotonicTime) {
        let Some(sent_at) = self.ping_sent_at else { return };
        let (elapsed, is_pong) = (now - sent_at, matches!(frame, Some(ServerFrame::Pong)));
        if !is_pong && elapsed < self.minimum {
            return;
        }
        if !std::mem::replace(&mut self.is_ping_sampled, !is_pong) {
            self.latest = elapsed;
            self.variation = (3 * self.variation + self.smoothed.abs_diff(elapsed)) / 4;
            self.smoothed = (7 * self.smoothed + elapsed) / 8;
        }
        if is_pong {
            self.ping_sent_at = None;
            self.minimum = self.minimum.min(elapsed);
        }
    }

    pub(super) fn get_round_trip(&self) -> Duration {
        self.smoothed.max(self.latest)
    }

    /// Returns how much earlier a satellite must answer a write, in case it is slow or both the request and
    /// the answer lose a packet. Each retransmission takes `MIN_RESPONSE_TIMEOUT` and a round trip. The satellite's
    /// own timeout allows for one of the former, and three further round trips here are for jitter.
    pub(super) fn get_answer_allowance(&self) -> Duration {
        (self.get_response_timeout() + 6 * self.minimum).min(MAX_RESPONSE_TIMEOUT)
    }

    /// Returns the time within which a live satellite answers a frame that needs no work.
    pub(super) fn get_response_timeout(&self) -> Duration {
        (self.smoothed + 4 * self.variation).clamp(MIN_RESPONSE_TIMEOUT, MAX_RESPONSE_TIMEOUT)
    }
}
