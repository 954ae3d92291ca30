//! [`Driver`]: the task that connects a client's [`Dispatcher`] to sockets and the clock.
//!
//! The task has one timer, for the dispatcher and the emulated links, which is moved only to an
//! earlier time. So without emulation, a request that is answered promptly costs no timer operation.

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::Weak;
use std::task::{Context, Poll};
use std::time::{Duration, SystemTime};

use tokio::time::{self, Instant, Sleep};
use zimra_orbit::Location;
use zimra_protocol::prefetch::{prefetch_range, prefetch_whole_value};
use zimra_protocol::{MonotonicTime, Now};

use crate::Cluster;
use crate::client::Shared;
use crate::dispatcher::Dispatcher;
use crate::sockets::{SocketEvent, Sockets};
use crate::status::SharedStatus;

pub(crate) struct Driver {
    dispatcher: Dispatcher<Sockets>,
    handles: Weak<Shared>,
    status: SharedStatus,
    /// The dispatcher's monotonic time 0.
    origin: Instant,
}

impl Driver {
    pub(crate) fn new(
        cluster: &Cluster,
        location: Location,
        handles: Weak<Shared>,
        status: SharedStatus,
    ) -> Self {
        let (schedule, sockets) = (cluster.get_schedule().clone(), Sockets::new(cluster, location));
        let now = Now { monotonic: MonotonicTime(0), wall: SystemTime::now().into() };
        let dispatcher =
            Dispatcher::new(schedule, location, sockets, status.clone(), rand::random(), now);
        Self { dispatcher, handles, status, origin: Instant::now() }
    }

    /// Runs until every handle is dropped.
    pub(crate) async fn run(mut self) {
        let mut timer = pin!(time::sleep_until(self.origin));
        poll_fn(|context| self.poll_turn(timer.as_mut(), context)).await;
    }

    fn poll_turn(&mut self, mut timer: Pin<&mut Sleep>, context: &mut Context<'_>) -> Poll<()> {
        // Among thousands of clients, each turn finds its state out of the processor's cache.
        prefetch_range(self.handles.as_ptr().cast(), size_of::<Shared>());
        prefetch_whole_value(self);
        let Some(handles) = self.handles.upgrade() else { return Poll::Ready(()) };
        let (has_timer_expired, now) = (timer.is_elapsed(), Instant::now());
        let monotonic = MonotonicTime(0) + (now - self.origin);
        self.dispatcher.set_time(Now { monotonic, wall: SystemTime::now().into() });
        if has_timer_expired {
            self.dispatcher.get_network().handle_timeout(now);
        }
        self.dispatch_events(context);
        for command in handles.commands.take_commands(context.waker()) {
            self.dispatcher.handle_command(command);
        }
        let timeout = self.origin + Duration::from_micros(self.dispatcher.advance().0);
        let sockets = self.dispatcher.get_network();
        sockets.write_frames(context);
        let timeout = sockets.get_timeout().map_or(timeout, |arrival| arrival.min(timeout));
        if has_timer_expired || timeout < timer.deadline() {
            timer.as_mut().reset(timeout);
        }
        if timer.poll(context).is_ready() || sockets.needs_poll() {
            context.waker().wake_by_ref();
        }
        Poll::Pending
    }

    /// Tokio's cooperative budget bounds the loop.
    fn dispatch_events(&mut self, context: &mut Context<'_>) {
        let dispatcher = &mut self.dispatcher;
        while let Poll::Ready((satellite, event)) = dispatcher.get_network().poll_event(context) {
            match event {
                Ok(SocketEvent::Established) => dispatcher.handle_connected(satellite),
                Ok(SocketEvent::PartialReply { buffered_bytes }) => {
                    dispatcher.handle_partial_reply(satellite, buffered_bytes)
                }
                Ok(SocketEvent::Frame(frame)) => dispatcher.handle_frame(satellite, frame),
                Err(error) => {
                    tracing::debug!(%satellite, %error, "connection ended");
                    self.status.lock().connection_error =
                        Some(format!("satellite {satellite}: {error}"));
                    dispatcher.handle_disconnected(satellite);
                }
            }
        }
    }
}

/// Fails the requests of handles that outlive the runtime.
impl Drop for Driver {
    fn drop(&mut self) {
        if let Some(handles) = self.handles.upgrade() {
            handles.commands.close();
        }
    }
}
