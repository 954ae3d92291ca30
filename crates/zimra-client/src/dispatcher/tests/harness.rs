//! Drives a dispatcher as its task does: only on input, or when the timer that it set is due.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::oneshot;
use zimra_orbit::{Location, Schedule, ScheduleParameters, Tenure};
use zimra_protocol::api::{AccountRequest, Operation, PostRequest, Request, ServerFrame};
use zimra_protocol::{MonotonicTime, Now, SatelliteId, SessionId, Token};

use super::network::{Input, MockNetwork};
use crate::dispatcher::{Command, Dispatcher, Reply};
use crate::status::SharedStatus;
use crate::{Statistics, generate_key};

pub(super) const TOKEN: Token = Token { session_id: SessionId([1; 16]), secret: [2; 16] };
pub(super) const TIMEOUT: Duration = Duration::from_secs(5);

pub(super) struct Harness {
    /// The tenure that starts at time 0.
    pub(super) tenure: Tenure,
    pub(super) next_owner: SatelliteId,
    pub(super) status: SharedStatus,
    dispatcher: Dispatcher<MockNetwork>,
    timeout: MonotonicTime,
}

impl Harness {
    /// Returns a client that has been connected for a second.
    pub(super) fn start(seed: u64) -> Self {
        let mut harness = Self::create(seed);
        harness.run_for(1000);
        harness
    }

    /// Returns a client that has no connection yet.
    pub(super) fn create(seed: u64) -> Self {
        let schedule = Arc::new(Schedule::new(ScheduleParameters::default()).unwrap());
        let (location, status) = (Location::LAGOS, SharedStatus::default());
        let tenures: Vec<_> = schedule
            .list_tenures(location.to_cell(), Default::default())
            .skip(1 + seed as usize)
            .take(2)
            .collect();
        let now = Now { monotonic: MonotonicTime(0), wall: tenures[0].start };
        let network = MockNetwork::default();
        Self {
            tenure: tenures[0],
            next_owner: tenures[1].owner,
            dispatcher: Dispatcher::new(schedule, location, network, status.clone(), seed, now),
            status,
            timeout: now.monotonic,
        }
    }

    pub(super) fn get_network(&mut self) -> &mut MockNetwork {
        self.dispatcher.get_network()
    }

    pub(super) fn get_statistics(&self) -> Statistics {
        self.status.get_statistics()
    }

    pub(super) fn get_primary(&self) -> SatelliteId {
        self.dispatcher.context.router.get_primary()
    }

    pub(super) fn get_handoff_ms(&self) -> u64 {
        (self.tenure.end - self.tenure.start).as_micros().div_ceil(1000) as u64
    }

    pub(super) fn run_until(&mut self, time_ms: u64) {
        let now_ms = self.get_network().now_ms;
        self.run_for(time_ms - now_ms);
    }

    pub(super) fn run_for(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms {
            self.get_network().now_ms += 1;
            self.get_network().publish_events();
            while let Some((satellite, input)) = self.get_network().take_input() {
                self.run_turn(|dispatcher| match input {
                    Input::Connected => dispatcher.handle_connected(satellite),
                    Input::Disconnected => dispatcher.handle_disconnected(satellite),
                    Input::Frame(frame) => dispatcher.handle_frame(satellite, frame),
                });
            }
            if self.read_clocks().monotonic >= self.timeout {
                self.run_turn(|_| {});
            }
        }
    }

    pub(super) fn send_command(&mut self, command: Command) {
        self.run_turn(|dispatcher| dispatcher.handle_command(command));
    }

    pub(super) fn receive_partial_reply(&mut self, satellite: SatelliteId) {
        self.run_turn(|dispatcher| dispatcher.handle_partial_reply(satellite, 16_000));
    }

    pub(super) fn receive_frame(&mut self, satellite: SatelliteId, frame: ServerFrame) {
        self.run_turn(|dispatcher| dispatcher.handle_frame(satellite, frame));
    }

    pub(super) fn submit_write(&mut self) -> oneshot::Receiver<Reply> {
        self.submit_write_with_timeout(TIMEOUT)
    }

    pub(super) fn submit_write_with_timeout(
        &mut self,
        timeout: Duration,
    ) -> oneshot::Receiver<Reply> {
        let operation = Operation::Post(PostRequest::CreatePost {
            text: "a".into(),
            reply_to: None,
            attachments: Vec::new(),
        });
        self.submit_operation(operation, timeout)
    }

    pub(super) fn submit_read(&mut self) -> oneshot::Receiver<Reply> {
        self.submit_operation(AccountRequest::ListSessions.into(), TIMEOUT)
    }

    pub(super) fn submit_operation(
        &mut self,
        operation: Operation,
        timeout: Duration,
    ) -> oneshot::Receiver<Reply> {
        let request =
            Request { token: Some(TOKEN), idempotency_key: Some(generate_key()), operation };
        let (reply, receiver) = oneshot::channel();
        self.send_command(Command::Execute { request, timeout, reply });
        receiver
    }

    pub(super) fn wait_for_reply(&mut self, mut receiver: oneshot::Receiver<Reply>) -> Reply {
        for _ in 0..TIMEOUT.as_millis() + 20 {
            if let Ok(reply) = receiver.try_recv() {
                return reply;
            }
            self.run_for(1);
        }
        panic!("no reply within the timeout");
    }

    pub(super) fn execute_write(&mut self) -> Reply {
        let receiver = self.submit_write();
        self.wait_for_reply(receiver)
    }

    /// Submits a write every `interval_ms`, checks that all succeed, and returns the longest latency.
    pub(super) fn measure_worst_latency_ms(&mut self, write_count: u64, interval_ms: u64) -> u64 {
        let (mut pending, mut worst_ms) = (Vec::new(), 0);
        let mut elapsed_ms = 0;
        while elapsed_ms <= (write_count - 1) * interval_ms || !pending.is_empty() {
            if elapsed_ms % interval_ms == 0 && elapsed_ms < write_count * interval_ms {
                pending.push((elapsed_ms, self.submit_write()));
            }
            self.run_for(1);
            elapsed_ms += 1;
            pending.retain_mut(|(submitted_ms, receiver)| {
                worst_ms = worst_ms.max(elapsed_ms - *submitted_ms);
                receiver.try_recv().map(|(result, _)| result.unwrap()).is_err()
            });
        }
        worst_ms
    }

    fn read_clocks(&mut self) -> Now {
        let elapsed = Duration::from_millis(self.get_network().now_ms);
        Now { monotonic: MonotonicTime(0) + elapsed, wall: self.tenure.start + elapsed }
    }

    fn run_turn(&mut self, handle_input: impl FnOnce(&mut Dispatcher<MockNetwork>)) {
        let now = self.read_clocks();
        self.dispatcher.set_time(now);
        handle_input(&mut self.dispatcher);
        self.timeout = self.dispatcher.advance();
    }
}
