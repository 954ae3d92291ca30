//! [`Inbox`]: the events that a share of the terminals has sent, until its worker takes them.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard};

use zimra_core::BURST_DURATION;
use zimra_protocol::api::{ClientFrame, ServerFrame};
use zimra_protocol::{Error, ErrorCode, MonotonicTime};
use zimra_transport::{ConnectionId, Event};

#[derive(Default)]
pub(super) struct Inbox {
    state: Mutex<State>,
    /// Changes only under the lock of `state`.
    is_pending: AtomicBool,
    /// As of the worker's last turn.
    pub(super) is_worker_late_but_serving: AtomicBool,
}

#[derive(Default)]
struct State {
    /// What overdue batches held besides requests: closures, and frames that need no answer.
    control_events: Vec<Event>,
    /// Each with the time at which it was read.
    batches: VecDeque<(MonotonicTime, Vec<Event>)>,
}

impl Inbox {
    pub(super) fn push_events(&self, now: MonotonicTime, events: Vec<Event>) {
        let mut state = self.lock_state();
        state.batches.push_back((now, events));
        self.is_pending.store(true, Relaxed);
    }

    /// The lock of the worker's mailbox orders this call after the push that requested its turn.
    pub(super) fn is_pending(&self) -> bool {
        self.is_pending.load(Relaxed)
    }

    /// Appends all events to `events`, and adds their wait here to their queue delays.
    pub(super) fn take_events(&self, now: MonotonicTime, events: &mut Vec<Event>) {
        let State { control_events, batches } = &mut *self.lock_state();
        self.is_pending.store(false, Relaxed);
        events.append(control_events);
        for (received_at, mut batch) in batches.drain(..) {
            for event in &mut batch {
                if let Event::TerminalFrame { queue_delay, .. } = event {
                    *queue_delay += now - received_at;
                }
            }
            events.append(&mut batch);
        }
    }

    /// Returns when the oldest event is overdue.
    pub(super) fn poll_timeout(&self) -> Option<MonotonicTime> {
        self.lock_state().batches.front().map(|(received_at, _)| *received_at + BURST_DURATION)
    }

    /// Removes the overdue frames, and passes their refusals and pongs to `send_frame`. Unless it `is_starved`,
    /// a worker that takes nothing for so long has lost its leases, so its clients must try other satellites.
    pub(super) fn refuse_overdue(
        &self,
        now: MonotonicTime,
        is_starved: bool,
        mut send_frame: impl FnMut(ConnectionId, ServerFrame),
    ) {
        let State { control_events, batches } = &mut *self.lock_state();
        while let Some((_, batch)) = batches.pop_front_if(|(time, _)| now - *time >= BURST_DURATION)
        {
            for event in batch {
                let error = match is_starved {
                    true => Error::from(ErrorCode::Overloaded)
                        .with_retry_after(BURST_DURATION)
                        .into_shed(),
                    false => ErrorCode::Unavailable.into(),
                };
                match event {
                    Event::TerminalFrame {
                        connection,
                        frame: ClientFrame::Request { id, .. },
                        ..
                    } => send_frame(connection, ServerFrame::Response { id, result: Err(error) }),
                    Event::TerminalFrame {
                        connection,
                        frame: ClientFrame::Subscribe { id, .. },
                        ..
                    } => send_frame(connection, ServerFrame::StreamClosed { id, error }),
                    Event::TerminalFrame { connection, frame: ClientFrame::Ping, .. } => {
                        send_frame(connection, ServerFrame::Pong)
                    }
                    Event::TerminalFrame { frame: ClientFrame::Probe { .. }, .. } => {}
                    event => control_events.push(event),
                }
            }
        }
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no thread panics while it holds the lock")
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use zimra_protocol::api::{AccountRequest, Request};

    use super::*;

    const CONNECTION: ConnectionId = ConnectionId(1);

    fn create_request(id: u64, queue_delay: Duration) -> Event {
        let operation = AccountRequest::ListSessions.into();
        let request = Request { token: None, idempotency_key: None, operation };
        let frame = ClientFrame::Request { id, request, elapsed_ms: 0 };
        Event::TerminalFrame { connection: CONNECTION, frame, queue_delay }
    }

    #[test]
    fn refusal_for_a_starved_worker_keeps_its_client_and_slows_it_down() {
        let (inbox, mut refusals) = (Inbox::default(), Vec::new());
        inbox.push_events(MonotonicTime(0), vec![create_request(1, Duration::ZERO)]);
        inbox.refuse_overdue(inbox.poll_timeout().unwrap(), true, |_, frame| refusals.push(frame));
        let [ServerFrame::Response { result: Err(error), .. }] = &refusals[..] else {
            panic!("unexpected {refusals:?}")
        };
        assert!(error.code == ErrorCode::Overloaded && error.is_shed && error.retry_after_ms > 0);
    }

    #[test]
    fn requests_that_the_worker_does_not_take_are_refused_and_never_reach_it() {
        let (inbox, start) = (Inbox::default(), MonotonicTime(0));
        let create_closure = || Event::TerminalClosed { connection: ConnectionId(2) };
        inbox.push_events(start, vec![create_request(1, Duration::ZERO), create_closure()]);
        inbox.push_events(start + BURST_DURATION / 2, vec![create_request(2, Duration::ZERO)]);

        let (now, mut refusals) = (inbox.poll_timeout().unwrap(), Vec::new());
        inbox.refuse_overdue(now, false, |connection, frame| refusals.push((connection, frame)));
        let refusal = ServerFrame::Response { id: 1, result: Err(ErrorCode::Unavailable.into()) };
        assert_eq!(refusals, [(CONNECTION, refusal)]);

        let mut events = Vec::new();
        inbox.take_events(now, &mut events);
        assert_eq!(events, [create_closure(), create_request(2, BURST_DURATION / 2)]);
        assert_eq!(inbox.poll_timeout(), None);
    }
}
