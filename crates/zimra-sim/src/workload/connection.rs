//! [`Connection`]: the client's end of a ground link, which carries one request or event stream.

use std::future::ready;
use std::rc::Rc;
use std::time::Duration;

use futures::StreamExt;
use futures::channel::mpsc::UnboundedReceiver;
use zimra_core::ConnectionId;
use zimra_protocol::api::{ClientFrame, ServerFrame};
use zimra_protocol::{SatelliteId, WorkerAddress};

use crate::checks::Attempt;
use crate::simulation::Simulation;

/// How long a satellite repeats the report of its slow link to new connections.
const SLOW_LINK_DURATION: Duration = Duration::from_secs(9);

pub(super) enum ReceiveError {
    Timeout,
    Closed,
}

/// Dropping it closes the link and records its attempt, so the history omits no write.
pub(super) struct Connection {
    pub(super) attempt: Option<Attempt>,
    simulation: Rc<Simulation>,
    satellite: SatelliteId,
    id: ConnectionId,
    frames: UnboundedReceiver<ServerFrame>,
}

impl Connection {
    /// Connects to `address` and sends `frame`.
    pub(super) fn new(
        simulation: &Rc<Simulation>,
        address: WorkerAddress,
        frame: ClientFrame,
    ) -> Self {
        let (id, frames) = simulation.cluster.borrow_mut().open_connection(address, frame);
        Self {
            attempt: None,
            simulation: simulation.clone(),
            satellite: address.satellite,
            id,
            frames,
        }
    }

    pub(super) async fn receive_frame(
        &mut self,
        timeout: Duration,
    ) -> Result<ServerFrame, ReceiveError> {
        let Self { simulation, satellite, frames, .. } = self;
        // A device picks its satellites at random, so it takes no advice.
        let mut frames = frames.filter(|frame| {
            let is_report = *frame == ServerFrame::SlowLink;
            if is_report {
                let start = simulation.get_time() - SLOW_LINK_DURATION;
                let result = simulation.checks.borrow().check_retry_signal(*satellite, start);
                let describe =
                    |_| format!("satellite {satellite} reports a slow link without a fault");
                simulation.record_result(result.map_err(describe));
            }
            ready(!is_report)
        });
        let frame = simulation.run_with_timeout(timeout, frames.next()).await;
        frame.ok_or(ReceiveError::Timeout)?.ok_or(ReceiveError::Closed)
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        let mut cluster = self.simulation.cluster.borrow_mut();
        cluster.close_connection(self.id);
        if let Some(attempt) = &self.attempt {
            self.simulation.checks.borrow_mut().record_attempt(&cluster, attempt);
        }
    }
}
