//! What a [`PendingRequest`] does while it or its response waits for a full link.

use std::time::Duration;

use zimra_protocol::api::{ClientFrame, TrafficClass};
use zimra_transport::TransferState;

use super::{Attempt, AttemptState, HEDGE_POLL_INTERVAL, PendingRequest};
use crate::Client;
use crate::dispatcher::transfers::MAX_LINK_DELAY;
use crate::dispatcher::{Context, Network, ReplySender};

/// Any refusal has arrived by this age of an attempt, so its response is waiting for the link.
const MAX_REFUSAL_DELAY: Duration = Client::DEFAULT_WRITE_TIMEOUT.saturating_add(MAX_LINK_DELAY);
/// After this many retry signals, waiting for the link earns the time for no further attempt. A handoff causes none.
const MAX_SIGNAL_COUNT: u32 = 3;

impl<R: ReplySender> PendingRequest<R> {
    fn list_sent_attempts(&self) -> impl Iterator<Item = &Attempt> {
        self.attempts.iter().filter(|attempt| attempt.state == AttemptState::Sent)
    }

    fn get_transfer_state<N: Network>(
        &self,
        attempt: &Attempt,
        context: &Context<N>,
    ) -> TransferState {
        context.pool.read_network().get_transfer_state(attempt.satellite, self.id)
    }

    /// Returns whether a hedge must wait because of the link. If only the satellite's other answers can
    /// show that, it asks for one.
    pub(in crate::dispatcher) fn wait_for_link<N: Network>(
        &self,
        context: &mut Context<N>,
    ) -> bool {
        let is_waiting =
            |it: &&Attempt| context.is_waiting_for_link(it.satellite, self.id, it.started_at);
        let Some(attempt) = self.list_sent_attempts().find(is_waiting) else { return false };
        if let ClientFrame::Request { request, .. } = &self.frame
            && let Some(token) = request.token
            && self.id.get_class() != TrafficClass::File
            && self.get_transfer_state(attempt, context) == TransferState::Absent
        {
            context.probe_stalled_satellite(attempt.satellite, token);
        }
        true
    }

    /// Keeps a request for bytes of a file from timing out while it waits for a link that makes progress.
    pub(in crate::dispatcher) fn extend_deadline<N: Network>(&mut self, context: &Context<N>) {
        let (now, network) = (context.now.monotonic, context.pool.read_network());
        let is_waiting = |&&Attempt { satellite, .. }: &&Attempt| {
            self.id.get_class() == TrafficClass::File
                && (network.is_link_busy(satellite)
                    || context.pool.get_slow_rate(satellite, now).is_some())
        };
        let Some(attempt) = self.list_sent_attempts().find(is_waiting) else { return };
        let is_transferring = now - attempt.started_at >= MAX_REFUSAL_DELAY
            || self.get_transfer_state(attempt, context) == TransferState::Downloading;
        // Otherwise the next refusal may still come, and must not earn the time for another attempt.
        let may_retry = (is_transferring || self.trace.signal_count == 0)
            && self.trace.signal_count < MAX_SIGNAL_COUNT;
        let extension = if may_retry { self.timeout } else { HEDGE_POLL_INTERVAL };
        self.deadline = self.deadline.max(now + extension);
    }

    /// Stops the transfer of this request, which has expired, unless a repeat can join it.
    pub(super) fn leave_link<N: Network>(&mut self, context: &mut Context<N>) {
        let now = context.now.monotonic;
        let (mut state, mut unsent_count, mut has_slow_frame) = (TransferState::Absent, 0, false);
        for attempt in self.list_sent_attempts() {
            let attempt_state = self.get_transfer_state(attempt, context);
            state = state.max(attempt_state);
            unsent_count += u32::from(attempt_state == TransferState::Unsent);
            has_slow_frame |= context.pool.get_slow_rate(attempt.satellite, now).is_some();
        }
        // A request that was cancelled or refused has no repeat.
        let has_timed_out = now >= self.deadline && !self.reply.is_closed();
        let is_unanswered = self.list_sent_attempts().next().is_some();
        let ClientFrame::Request { request, .. } = &mut self.frame else { return };
        let is_repeat_shorter = has_timed_out
            && (has_slow_frame || state == TransferState::Downloading)
            && context.page_limits.record_timeout(request, now);
        if has_timed_out && state > TransferState::Unsent && !is_repeat_shorter {
            context.keep_transfer(self.id, request);
        } else {
            context.end_transfer(self.id, is_unanswered);
            self.transmission_count -= unsent_count;
        }
    }
}
