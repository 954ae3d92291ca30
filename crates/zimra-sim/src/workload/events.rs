//! A device's event stream, which it resumes from its cursor on one satellite after another.

use std::rc::Rc;
use std::time::Duration;

use zimra_history::{Call, Operation, Record, Reply};
use zimra_protocol::api::{ClientFrame, Event, EventBody, ServerFrame};
use zimra_protocol::{Cursor, Timestamp};

use super::Session;
use super::connection::{Connection, ReceiveError};

/// How often a stream without events checks whether it should end.
const IDLE_INTERVAL: Duration = Duration::from_millis(500);
/// The time in which the pings of `zimra_client` make a stream leave a paused satellite.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(2);

pub(super) fn start_stream(session: Rc<Session>) {
    let simulation = session.device.simulation.clone();
    simulation.workload.stream_count.update(|count| count + 1);
    simulation.spawn_task(async move |simulation| {
        let mut cursor = None;
        while !simulation.workload.are_streams_closing.get() {
            simulation.record_result(session.receive_events(&mut cursor).await);
            session.device.wait_to_reconnect().await;
        }
        session.record_operation(simulation.get_time(), Call::Unsubscribe, Reply::Done);
        simulation.workload.stream_count.update(|count| count - 1);
    });
}

impl Session {
    /// Records an operation that ends now and is not a request.
    pub(super) fn record_operation(&self, start: Timestamp, call: Call, reply: Reply) {
        let simulation = &self.device.simulation;
        let account = simulation.cipher.decrypt_account(self.user.account_id);
        let operation = Operation {
            account: account.expect("the cluster issued account_id"),
            device: self.device.number,
            clock: 0,
            start,
            end: simulation.get_time(),
            first_retry_signal: None,
            call,
            reply,
        };
        tracing::debug!(time = operation.end.0, "{operation}");
        simulation.checks.borrow_mut().history.push(Record::Operation(operation));
    }

    /// Receives events on one connection, for a random time or until the stream fails.
    async fn receive_events(&self, since: &mut Option<Cursor>) -> Result<(), String> {
        let simulation = &self.device.simulation;
        let token = self.device.token.expect("a session's device has a token");
        let (is_resumed, credit_bytes) = (false, u32::MAX);
        let has_limit = simulation.parameters.has_rich_actions && simulation.random.draw_bool(0.5);
        let backlog_limit = has_limit.then(|| simulation.random.draw_number(0..3));
        let frame = ClientFrame::Subscribe {
            id: 0,
            token,
            since: *since,
            is_resumed,
            credit_bytes,
            backlog_limit,
        };
        let address = self.device.select_address();
        let mut connection = Connection::new(simulation, address, frame);
        let start = simulation.get_time();
        let end = start + simulation.random.draw_duration(500..10_000);
        let (mut is_first_frame, mut pong_time) = (true, start);
        while simulation.get_time() < end && !simulation.workload.are_streams_closing.get() {
            match connection.receive_frame(IDLE_INTERVAL).await {
                Ok(ServerFrame::Events { events, cursor, .. }) => {
                    if since.is_none() {
                        self.record_operation(start, Call::Subscribe, Reply::Done);
                    }
                    if std::mem::take(&mut is_first_frame) {
                        let call = Call::SetBacklogLimit(backlog_limit);
                        self.record_operation(simulation.get_time(), call, Reply::Done);
                    }
                    for event in events {
                        self.handle_event(&event);
                        // A connection may break between any two events.
                        if simulation.random.draw_bool(0.02) {
                            *since = Some(event.cursor);
                            return Ok(());
                        }
                    }
                    *since = Some(cursor);
                }
                Ok(ServerFrame::StreamClosed { error, .. }) if error.code.is_retryable() => {
                    let result =
                        simulation.checks.borrow().check_retry_signal(address.satellite, start);
                    return result.map_err(|reason| format!("{reason} closed a stream: {error}"));
                }
                Ok(frame) => return Err(format!("an event stream received {frame:?}")),
                Err(ReceiveError::Closed) => break,
                Err(ReceiveError::Timeout) => {}
            }
            let now = simulation.get_time();
            if simulation.cluster.borrow().satellites[&address.satellite].responsive_since <= now {
                pong_time = now;
            } else if now - pong_time >= SILENCE_TIMEOUT {
                break;
            }
        }
        Ok(())
    }

    fn handle_event(&self, event: &Event) {
        let simulation = &self.device.simulation;
        let reply = simulation.checks.borrow().translator.translate_event(&event.body);
        self.record_operation(simulation.get_time(), Call::ReceiveEvent, reply);
        if let EventBody::Message(message) = &event.body {
            self.user.record_sequence(message.conversation_id, message.sequence);
        }
    }
}
