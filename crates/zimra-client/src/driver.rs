//! [`Driver`]: connects a client's [`Dispatcher`] to sockets and the clock.
//!
//! It runs as a task, or in the turns that the benchmark's reactor gives it.
//!
//! It has one timer, for the dispatcher and the emulated links, which is moved only to an
//! earlier time. So without emulation, a request that is answered promptly costs no timer operation.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Weak;
use std::task::{Context, Poll};
use std::time::{Duration, SystemTime};

use tokio::sync::oneshot;
use tokio::time::{self, Instant};
use zimra_orbit::Location;
use zimra_protocol::api::Request;
use zimra_protocol::prefetch::{prefetch_shared_value, prefetch_whole_value};
use zimra_protocol::{MonotonicTime, Now};

use crate::client::{
    MAX_PENDING_REQUESTS, MAX_UNCOUNTED_BYTES, Shared, check_size, create_capacity_error,
};
use crate::dispatcher::{Dispatcher, Reply, ReplySender};
use crate::sockets::{SocketEvent, Sockets};
use crate::status::SharedStatus;
use crate::{Cluster, RetryTrace};

/// One client's dispatcher and sockets. `R` receives the result of a request.
pub struct Driver<R: ReplySender> {
    dispatcher: Dispatcher<Sockets, R>,
    handles: Weak<Shared>,
    status: SharedStatus,
    /// The dispatcher's monotonic time 0.
    origin: Instant,
}

impl Driver<oneshot::Sender<Reply>> {
    /// Runs until every handle is dropped.
    pub(crate) async fn run(mut self) {
        let mut timer = pin!(time::sleep_until(self.origin));
        poll_fn(|context| {
            // Among thousands of clients, each turn finds its state out of the processor's cache.
            prefetch_whole_value(&self);
            let has_timer_expired = timer.is_elapsed();
            let Some(timeout) = self.run_turn(has_timer_expired, context) else {
                return Poll::Ready(());
            };
            if has_timer_expired || timeout < timer.deadline() {
                timer.as_mut().reset(timeout);
            }
            if timer.as_mut().poll(context).is_ready() {
                context.waker().wake_by_ref();
            }
            Poll::Pending
        })
        .await;
    }
}

impl<R: ReplySender> Driver<R> {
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

    /// Handles the sockets and the handles' commands. Returns when the timer must next expire, or
    /// `None` once every handle is dropped. The timer must round up to a millisecond, as Tokio's does.
    pub fn run_turn(
        &mut self,
        has_timer_expired: bool,
        context: &mut Context<'_>,
    ) -> Option<Instant> {
        prefetch_shared_value(self.handles.as_ptr());
        let now = self.start_turn();
        if has_timer_expired {
            self.dispatcher.get_network().handle_timeout(now);
        }
        self.dispatch_events(context);
        for command in self.handles.upgrade()?.commands.take_commands(context.waker()) {
            self.dispatcher.handle_command(command);
        }
        Some(self.finish_turn(context))
    }

    /// Returns whether `request` may go to [`Self::submit_request`]. A large one needs a handle, which
    /// waits until the connection's queue has room.
    pub fn is_small_request(request: &Request) -> bool {
        check_size(request).is_ok_and(|size_bytes| size_bytes <= MAX_UNCOUNTED_BYTES)
    }

    /// Starts a small `request` in a turn of its own, and returns when the timer must next expire. A
    /// write must have its idempotency key.
    pub fn submit_request(
        &mut self,
        request: Request,
        timeout: Duration,
        reply: R,
        context: &mut Context<'_>,
    ) -> Instant {
        self.start_turn();
        if self.dispatcher.count_pending_requests() < MAX_PENDING_REQUESTS {
            self.dispatcher.submit_request(request, timeout, reply);
        } else {
            reply.send_reply((Err(create_capacity_error()), RetryTrace::default()));
        }
        self.finish_turn(context)
    }

    fn start_turn(&mut self) -> Instant {
        let now = Instant::now();
        let monotonic = MonotonicTime(0) + (now - self.origin);
        self.dispatcher.get_network().set_time(monotonic);
        self.dispatcher.set_time(Now { monotonic, wall: SystemTime::now().into() });
        now
    }

    fn finish_turn(&mut self, context: &mut Context<'_>) -> Instant {
        let timeout = self.origin + Duration::from_micros(self.dispatcher.advance().0);
        let sockets = self.dispatcher.get_network();
        sockets.write_frames(context);
        if sockets.needs_poll() {
            context.waker().wake_by_ref();
        }
        sockets.get_timeout().map_or(timeout, |arrival| arrival.min(timeout))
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
impl<R: ReplySender> Drop for Driver<R> {
    fn drop(&mut self) {
        if let Some(handles) = self.handles.upgrade() {
            handles.commands.close();
        }
    }
}
