//! [`Device`]: sends requests, with retries, hedges and late duplicates.
//!
//! It is deliberately less careful than `zimra_client`: it stays attached to satellites that have
//! lost their cell, and it tries satellites that never had it.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use futures::channel::oneshot;
use futures::future::select_all;
use zimra_orbit::Location;
use zimra_protocol::api::{ClientFrame, Operation, Request, Response, ServerFrame};
use zimra_protocol::{CellId, Error, ErrorCode, IdempotencyKey, SatelliteId, Token, WorkerAddress};

use super::connection::{Connection, ReceiveError};
use super::spawn_writer;
use crate::checks::Attempt;
use crate::simulation::Simulation;

/// The times within which a satellite must answer.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);
const PASSWORD_ANSWER_TIMEOUT: Duration = Duration::from_secs(9);

#[derive(Clone)]
pub(super) struct Device {
    pub(super) simulation: Rc<Simulation>,
    pub(super) number: u32,
    pub(super) token: Option<Token>,
    /// The cell in which the device is.
    pub(super) cell: Cell<CellId>,
    /// Whether its attempts enter the history.
    pub(super) is_recorded: bool,
    address: Cell<Option<WorkerAddress>>,
    /// The probability of choosing a satellite again before an attempt.
    reattachment_probability: f64,
    /// The offset of the clock from which the device generates time-ordered keys.
    clock_offset_ms: u64,
}

impl Device {
    pub(super) fn new(simulation: &Rc<Simulation>, location: Location) -> Self {
        Self {
            simulation: simulation.clone(),
            number: simulation.workload.allocate_number(),
            token: None,
            cell: location.to_cell().into(),
            is_recorded: true,
            address: Cell::new(None),
            reattachment_probability: simulation.random.choose_item(&[0.1, 0.5, 1.0]),
            clock_offset_ms: simulation.random.choose_item(&[0, 0, 60_000]),
        }
    }

    pub(super) fn with_token(&self, token: Token) -> Self {
        Self { token: Some(token), ..self.clone() }
    }

    pub(super) fn build_request(&self, operation: impl Into<Operation>) -> Request {
        let operation = operation.into();
        let idempotency_key = operation.is_write().then(|| self.generate_key());
        Request { token: self.token, idempotency_key, operation }
    }

    /// Retries `operation` until its result is not a retry signal.
    pub(super) async fn execute_operation(
        &self,
        operation: impl Into<Operation>,
    ) -> Result<Response, Error> {
        self.send_request(&self.build_request(operation), u32::MAX).await
    }

    /// Returns the first result that is not a retry signal, or the last retry signal.
    pub(super) async fn send_request(
        &self,
        request: &Request,
        max_retry_count: u32,
    ) -> Result<Response, Error> {
        let Simulation { random, parameters, .. } = &*self.simulation;
        let is_duplicated = || {
            request.operation.is_write()
                && random.draw_bool(parameters.duplicate_request_probability)
        };
        let mut retry_count = 0;
        let result = loop {
            let hedge_delay = is_duplicated().then(|| random.draw_duration(0..30));
            let delays = [Duration::ZERO].into_iter().chain(hedge_delay);
            let attempts = delays.map(|delay| self.start_attempt(request, delay));
            let answer = select_all(attempts).await.0;
            match answer.unwrap_or_else(|_| Err(ErrorCode::OutcomeUnknown.into())) {
                Err(error) if error.code.is_retryable() && retry_count < max_retry_count => {}
                result => break result,
            }
            retry_count += 1;
            self.wait_to_reconnect().await;
        };
        if is_duplicated() {
            drop(self.start_attempt(request, random.draw_duration(0..8000)));
        }
        result
    }

    /// Detaches from the satellite and backs off.
    pub(super) async fn wait_to_reconnect(&self) {
        let simulation = &self.simulation;
        self.address.set(None);
        simulation.sleep_for(simulation.random.draw_duration(10..300)).await;
        simulation.wait_until(|| !simulation.cluster.borrow().is_stopped()).await;
    }

    pub(super) fn select_address(&self) -> WorkerAddress {
        let Simulation { random, schedule, parameters, .. } = &*self.simulation;
        if let Some(address) = self.address.get()
            && !random.draw_bool(self.reattachment_probability)
        {
            return address;
        }
        let (cell, now) = (self.cell.get(), self.simulation.get_time());
        let layout = parameters.config.get_worker_layout();
        let satellite_count = schedule.get_constellation().get_satellite_count() as u16;
        let satellite = match random.draw_number(0..20) {
            0 => SatelliteId(random.draw_number(0..satellite_count)),
            1..4 => schedule.get_tenure(cell, now - schedule.get_tenure_length()).owner,
            4..8 => random.choose_item(&schedule.select_voters(cell, now, |_| true)[1..]),
            _ => schedule.get_tenure(cell, now).owner,
        };
        let worker = if random.draw_bool(0.1) {
            random.draw_number(0..layout.worker_count)
        } else {
            cell.select_worker(layout)
        };
        let address = WorkerAddress { satellite, worker };
        self.address.set(Some(address));
        address
    }

    /// Sends `request` once after `delay`, even if the receiver is dropped. The receiver is
    /// cancelled if there is no answer.
    fn start_attempt(
        &self,
        request: &Request,
        delay: Duration,
    ) -> oneshot::Receiver<Result<Response, Error>> {
        let device = self.is_recorded.then_some(self.number);
        let (address, request) = (self.select_address(), request.clone());
        let (sender, receiver) = oneshot::channel();
        spawn_writer(&self.simulation, async move |simulation| {
            simulation.sleep_for(delay).await;
            if let Some(result) = run_attempt(&simulation, device, address, request).await {
                _ = sender.send(result);
            }
            Ok(())
        });
        receiver
    }

    fn generate_key(&self) -> IdempotencyKey {
        let Simulation { random, parameters, .. } = &*self.simulation;
        if random.draw_bool(parameters.unordered_key_probability) {
            return IdempotencyKey::Text(format!("{:x}", random.draw_number(0..u64::MAX)).into());
        }
        let time_ms = self.simulation.get_time().0 / 1000 + self.clock_offset_ms;
        let builder = uuid::Builder::from_unix_timestamp_millis(time_ms, &random.draw_bytes());
        IdempotencyKey::TimeOrdered(builder.into_uuid().into_bytes())
    }
}

/// Without a `device`, the attempt is not recorded.
async fn run_attempt(
    simulation: &Rc<Simulation>,
    device: Option<u32>,
    address: WorkerAddress,
    request: Request,
) -> Option<Result<Response, Error>> {
    let hashes_password = request.operation.hashes_password();
    let timeout = if hashes_password { PASSWORD_ANSWER_TIMEOUT } else { ANSWER_TIMEOUT };
    let frame = ClientFrame::Request { id: 0, request: request.clone(), elapsed_ms: 0 };
    let mut connection = Connection::new(simulation, address, frame);
    let start = simulation.get_time();
    let to_attempt =
        |device| Attempt { device, address, start, request, result: None, has_timed_out: false };
    connection.attempt = device.map(to_attempt);
    let (result, has_timed_out) = match connection.receive_frame(timeout).await {
        Ok(ServerFrame::Response { result, .. }) => (Some(result), false),
        Ok(frame) => {
            simulation.record_result(Err(format!("{frame:?} answered a request")));
            (None, false)
        }
        Err(error) => (None, matches!(error, ReceiveError::Timeout)),
    };
    if let Some(attempt) = &mut connection.attempt {
        (attempt.result, attempt.has_timed_out) = (result.clone(), has_timed_out);
    }
    result
}
