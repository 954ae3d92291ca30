//! The listener's thread, which passes each accepted socket to the thread that it names.
//!
//! All terminals of a failed satellite connect to its successor at once, and their handshakes would
//! take a third of that worker's time. So a burst starts a thread for the worker's handshakes.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use zimra_transport::{AcceptedSocket, Handshaker, Listener, Service, read_monotonic_clock};

use crate::satellite::Satellite;
use crate::window_counter::WindowCounter;
use crate::{admin, worker};

const BURST_SOCKET_COUNT: usize = 16;
const BURST_DURATION: Duration = Duration::from_millis(100);

pub(crate) fn dispatch_sockets(
    satellite: &Arc<Satellite>,
    mut listener: Listener,
) -> Result<Infallible> {
    let mut workers = vec![WorkerSockets::default(); satellite.cluster.worker_count.into()];
    loop {
        for (service, socket) in listener.accept_sockets().context("cannot wait for sockets")? {
            match service {
                Service::Worker(index) => {
                    workers[usize::from(index)].dispatch_socket(satellite, index, socket)
                }
                Service::Admin => {
                    satellite.start_admin().offer_message(admin::Message::Socket(socket))
                }
            }
        }
    }
}

#[derive(Clone, Default)]
struct WorkerSockets {
    recent_sockets: WindowCounter,
    /// `None` until the first burst.
    handshaker: Option<Handshaker>,
}

impl WorkerSockets {
    fn dispatch_socket(&mut self, satellite: &Arc<Satellite>, index: u8, socket: AcceptedSocket) {
        let socket_count = self.recent_sockets.add_count(1, read_monotonic_clock(), BURST_DURATION);
        if socket_count == BURST_SOCKET_COUNT && self.handshaker.is_none() {
            self.handshaker = start_handshaker(satellite, index);
        }
        let satellite = satellite.clone();
        let offer_socket = move |it| satellite.offer_to_worker(index, worker::Message::Socket(it));
        match &self.handshaker {
            Some(handshaker) => handshaker.start_handshake(socket, offer_socket),
            None => offer_socket(socket),
        }
    }
}

/// Returns `None` if the process is out of file descriptors, which must not stop the satellite.
fn start_handshaker(satellite: &Satellite, worker_index: u8) -> Option<Handshaker> {
    let handshaker = Handshaker::new().ok()?;
    satellite.threads.spawn_thread(&format!("handshakes-{worker_index}"), {
        let handshaker = handshaker.clone();
        move || Ok(handshaker.run_handshakes())
    });
    Some(handshaker)
}
