//! [`Deadlines`]: answers the writes that their worker has not answered in time.
//!
//! A worker answers a write at its deadline, but only if it has a turn then. Only the worker can say that
//! nothing was written, so a write waits for as long as its worker keeps replying. Each request
//! gets exactly one response, because the worker's later one is dropped.

use std::collections::hash_map::Entry;
use std::time::Duration;

use rustc_hash::FxHashMap;
use zimra_core::REQUEST_TIMEOUT;
use zimra_protocol::api::{ClientFrame, ServerFrame};
use zimra_protocol::{ErrorCode, MonotonicTime, WorkClass};
use zimra_transport::{ConnectionId, Event};

/// A worker that is not late answers within this time of a deadline, or of its last replies.
const GRACE_PERIOD: Duration = Duration::from_millis(100);
/// The least time between two scans of the unanswered writes.
const SCAN_INTERVAL: Duration = Duration::from_millis(20);

type RequestKey = (ConnectionId, u64);

#[derive(Default)]
pub(super) struct Deadlines {
    /// Each with its worker and its deadline.
    unanswered: FxHashMap<RequestKey, (u8, MonotonicTime)>,
    /// By worker.
    reply_times: FxHashMap<u8, MonotonicTime>,
    /// The responses to drop. A client repeats a request with the same id.
    dropped_counts: FxHashMap<RequestKey, u32>,
    /// It is valid while a write is unanswered.
    scan_at: MonotonicTime,
}

impl Deadlines {
    /// Starts the timeout of `event` at `now`, if it is a write without a password.
    pub(super) fn record_event(&mut self, worker: u8, event: &Event, now: MonotonicTime) {
        if let Event::TerminalFrame { connection, frame, queue_delay } = event
            && let ClientFrame::Request { id, request, elapsed_ms } = frame
            && request.operation.get_work_class() == WorkClass::Write
        {
            let elapsed = *queue_delay + Duration::from_millis((*elapsed_ms).into());
            let deadline = now + REQUEST_TIMEOUT.saturating_sub(elapsed);
            let due_at = deadline + GRACE_PERIOD;
            self.scan_at = self.poll_timeout().map_or(due_at, |it| it.min(due_at));
            self.unanswered.insert((*connection, *id), (worker, deadline));
        }
    }

    /// Records that a turn of `worker` has ended with replies.
    pub(super) fn record_turn(&mut self, worker: u8, now: MonotonicTime) {
        self.reply_times.insert(worker, now);
    }

    /// Returns whether the terminal gets this `frame` of a worker.
    pub(super) fn record_reply(&mut self, connection: ConnectionId, frame: &ServerFrame) -> bool {
        let ServerFrame::Response { id, .. } = *frame else { return true };
        if !self.dropped_counts.is_empty()
            && let Entry::Occupied(mut count) = self.dropped_counts.entry((connection, id))
        {
            *count.get_mut() -= 1;
            if *count.get() == 0 {
                count.remove();
            }
            return false;
        }
        self.unanswered.remove(&(connection, id));
        true
    }

    pub(super) fn poll_timeout(&self) -> Option<MonotonicTime> {
        (!self.unanswered.is_empty()).then_some(self.scan_at)
    }

    /// Passes the response to each write whose worker is silent beyond its deadline to `send_frame`.
    pub(super) fn answer_expired(
        &mut self,
        now: MonotonicTime,
        mut send_frame: impl FnMut(ConnectionId, ServerFrame),
    ) {
        if self.poll_timeout().is_none_or(|timeout| now < timeout) {
            return;
        }
        let get_due_time = |&(worker, deadline): &(u8, MonotonicTime)| {
            self.reply_times.get(&worker).map_or(deadline, |it| deadline.max(*it)) + GRACE_PERIOD
        };
        for (key @ (connection, id), _) in
            self.unanswered.extract_if(|_, it| get_due_time(it) <= now)
        {
            *self.dropped_counts.entry(key).or_default() += 1;
            let result = Err(ErrorCode::OutcomeUnknown.into());
            send_frame(connection, ServerFrame::Response { id, result });
        }
        let first_due_at = self.unanswered.values().map(get_due_time).min().unwrap_or(now);
        self.scan_at = first_due_at.max(now + SCAN_INTERVAL);
    }

    pub(super) fn release_memory(&mut self) {
        self.unanswered.shrink_to_fit();
        self.dropped_counts.shrink_to_fit();
    }
}

#[cfg(test)]
mod tests {
    use zimra_protocol::AccountId;
    use zimra_protocol::api::{PostRequest, Request, Response};

    use super::*;

    const CONNECTION: ConnectionId = ConnectionId(1);

    fn create_write(id: u64, elapsed_ms: u16) -> Event {
        let operation =
            PostRequest::SetFollowing { account_id: AccountId([0; 16]), is_following: true }.into();
        let request = Request { token: None, idempotency_key: None, operation };
        let frame = ClientFrame::Request { id, request, elapsed_ms };
        Event::TerminalFrame { connection: CONNECTION, frame, queue_delay: Duration::ZERO }
    }

    #[test]
    fn expired_write_waits_for_the_refusal_of_a_worker_that_keeps_replying() {
        let (mut deadlines, mut now) = (Deadlines::default(), MonotonicTime(0));
        deadlines.record_event(0, &create_write(1, 1800), now);
        deadlines.record_event(1, &create_write(2, 1800), now);
        let mut responses = Vec::new();
        for _ in 0..10 {
            deadlines.record_turn(0, now);
            now = now + GRACE_PERIOD / 2;
            deadlines.answer_expired(now, |_, frame| responses.push(frame));
        }
        let result = Err(ErrorCode::OutcomeUnknown.into());
        assert_eq!(responses, [ServerFrame::Response { id: 2, result }]);
    }

    #[test]
    fn each_attempt_of_a_write_gets_one_response_by_its_deadline() {
        let (mut deadlines, start) = (Deadlines::default(), MonotonicTime(0));
        let create_success = |id| ServerFrame::Response { id, result: Ok(Response::Done) };
        for (id, elapsed_ms) in [(1, 0), (2, 800), (3, 0)] {
            deadlines.record_event(0, &create_write(id, elapsed_ms), start);
        }
        assert!(deadlines.record_reply(CONNECTION, &create_success(3)));
        let mut responses = Vec::new();
        while let Some(now) = deadlines.poll_timeout() {
            deadlines.answer_expired(now, |_, frame| responses.push((frame, now - start)));
        }
        let expected_responses = [(2, 1100), (1, 1900)].map(|(id, time_ms)| {
            let result = Err(ErrorCode::OutcomeUnknown.into());
            (ServerFrame::Response { id, result }, Duration::from_millis(time_ms))
        });
        assert_eq!(responses, expected_responses);

        deadlines.record_event(0, &create_write(1, 0), start + REQUEST_TIMEOUT);
        let is_sent = [(); 2].map(|()| deadlines.record_reply(CONNECTION, &create_success(1)));
        assert_eq!((is_sent, deadlines.poll_timeout()), ([false, true], None));
    }
}
