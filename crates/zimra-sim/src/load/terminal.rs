//! A terminal: the real client's dispatcher, on simulated ground links and time.

use std::rc::Rc;
use std::task::{Context, Poll};
use std::time::Duration;

use futures::channel::mpsc::{self, UnboundedReceiver, UnboundedSender};
use futures::future::poll_fn;
use futures::{FutureExt, StreamExt};
use zimra_client::sans_io::{Command, Dispatcher, Network, SharedStatus};
use zimra_core::ConnectionId;
use zimra_orbit::Location;
use zimra_protocol::api::{ClientFrame, ServerFrame};
use zimra_protocol::{CellId, MonotonicTime, Now, SatelliteId, WorkerAddress};

use crate::simulation::Simulation;

pub(super) type CommandSender = UnboundedSender<Command>;

/// The ground links of every terminal.
#[derive(Clone, Copy, Debug)]
pub(super) struct GroundQuality {
    /// One way.
    pub(super) delay: Duration,
    pub(super) loss_probability: f64,
    /// Whether a terminal learns that a satellite has stopped. A host without power sends no reset.
    pub(super) has_resets: bool,
}

struct Socket {
    satellite: SatelliteId,
    connection: ConnectionId,
    frames: UnboundedReceiver<ServerFrame>,
    is_established: bool,
}

struct Sockets {
    simulation: Rc<Simulation>,
    cell: CellId,
    quality: GroundQuality,
    sockets: Vec<Socket>,
    has_new_socket: bool,
}

impl Sockets {
    /// `None` closes the connection.
    fn send_input(&self, satellite: SatelliteId, frame: Option<ClientFrame>) {
        if let Some(socket) = self.sockets.iter().find(|socket| socket.satellite == satellite) {
            let mut cluster = self.simulation.cluster.borrow_mut();
            cluster.send_terminal_frame(self.cell, socket.connection, frame);
        }
    }

    /// Returns a satellite, whether its connection was established, and its next frame or its end.
    fn poll_frame(
        &mut self,
        context: &mut Context<'_>,
    ) -> Option<(SatelliteId, bool, Option<ServerFrame>)> {
        self.has_new_socket = false;
        self.sockets.iter_mut().find_map(|socket| {
            let Poll::Ready(frame) = socket.frames.poll_next_unpin(context) else { return None };
            if frame.is_none() && !self.quality.has_resets {
                return None;
            }
            Some((socket.satellite, std::mem::replace(&mut socket.is_established, true), frame))
        })
    }
}

impl Network for Sockets {
    fn open_connection(&mut self, satellite: SatelliteId) {
        let worker = self.cell.select_worker(self.simulation.parameters.config.get_worker_layout());
        let address = WorkerAddress { satellite, worker };
        let GroundQuality { delay, loss_probability, .. } = self.quality;
        let (connection, frames) =
            self.simulation.cluster.borrow_mut().connect_terminal(address, delay, loss_probability);
        self.sockets.push(Socket { satellite, connection, frames, is_established: false });
        self.has_new_socket = true;
    }

    fn send_frame(&mut self, satellite: SatelliteId, frame: &ClientFrame) {
        self.send_input(satellite, Some(frame.clone()));
    }

    fn close_connection(&mut self, satellite: SatelliteId) {
        self.send_input(satellite, None);
        self.sockets.retain(|socket| socket.satellite != satellite);
    }
}

pub(super) fn start_terminal(
    simulation: &Rc<Simulation>,
    cell: CellId,
    quality: GroundQuality,
    status: SharedStatus,
) -> CommandSender {
    let (sender, commands) = mpsc::unbounded();
    simulation.spawn_task(async move |simulation| {
        let sockets =
            Sockets { simulation, cell, quality, sockets: Vec::new(), has_new_socket: false };
        run_terminal(sockets, status, commands).await
    });
    sender
}

async fn run_terminal(
    sockets: Sockets,
    status: SharedStatus,
    mut commands: UnboundedReceiver<Command>,
) {
    let simulation = sockets.simulation.clone();
    let read_clocks = || {
        let wall = simulation.get_time();
        Now { monotonic: MonotonicTime(wall.0), wall }
    };
    let location = Location::from_cell(sockets.cell).expect("the cell is that of a location");
    let (schedule, seed) =
        (simulation.schedule.clone(), simulation.random.draw_number(0..u64::MAX));
    let mut dispatcher: Dispatcher<_> =
        Dispatcher::new(schedule, location, sockets, status, seed, read_clocks());
    let (mut timer, mut timer_deadline) = (simulation.sleep_for(Duration::ZERO).fuse(), None);
    poll_fn(|context| {
        let now = read_clocks();
        dispatcher.set_time(now);
        while let Some(input) = dispatcher.get_network().poll_frame(context) {
            match input {
                (satellite, _, None) => dispatcher.handle_disconnected(satellite),
                (satellite, false, Some(_)) => dispatcher.handle_connected(satellite),
                (satellite, true, Some(frame)) => dispatcher.handle_frame(satellite, frame),
            }
        }
        while let Poll::Ready(Some(command)) = commands.poll_next_unpin(context) {
            dispatcher.handle_command(command);
        }
        let deadline = dispatcher.advance();
        if timer.poll_unpin(context).is_ready() || timer_deadline.is_none_or(|it| deadline < it) {
            let duration = (deadline - now.monotonic).max(Duration::from_micros(100));
            (timer, timer_deadline) = (simulation.sleep_for(duration).fuse(), Some(deadline));
            _ = timer.poll_unpin(context);
        }
        if dispatcher.get_network().has_new_socket {
            context.waker().wake_by_ref();
        }
        Poll::Pending
    })
    .await
}
