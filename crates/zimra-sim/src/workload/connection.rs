//! [`Connection`]: the client's end of a ground link, which carries one request or event stream.

use std::future::ready;
use std::rc::Rc;
use std::time::Duration;

use futures::StreamExt;
use futures::channel::mpsc::UnboundedReceiver;
use zimra_core::ConnectionId;
use zimra_protocol::WorkerAddress;
use zimra_protocol::api::{ClientFrame, ServerFrame};

use crate::checks::Attempt;
use crate::simulation::Simulation;

pub(super) enum ReceiveError {
    Timeout,
    Closed,
}

/// Dropping it closes the link and records its attempt, so the history omits no write.
pub(super) struct Connection {
    pub(super) attempt: Option<Attempt>,
    simulation: Rc<Simulation>,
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
        Self { attempt: None, simulation: simulation.clone(), id, frames }
    }

    pub(super) async fn receive_frame(
        &mut self,
        timeout: Duration,
    ) -> Result<ServerFrame, ReceiveError> {
        // A device picks its satellites at random, so it takes no advice.
        let mut frames = (&mut self.frames).filter(|frame| ready(*frame != ServerFrame::SlowLink));
        let frame = self.simulation.run_with_timeout(timeout, frames.next()).await;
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
