//! [`Waiter`]: one thread's wait for any number of endpoints, for another thread, or for a tick.
//!
//! The sockets of all its endpoints share one epoll instance, so a wait is one system call whose cost
//! depends only on the sockets with events. An endpoint moves its sockets when its waiter changes.

use std::io::{self, ErrorKind};
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::Arc;
use std::time::Duration;

use mio::event::Event;
use mio::unix::SourceFd;
use mio::{Events, Interest, Poll};
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use zimra_protocol::MonotonicTime;

use super::poller::{EndpointId, Poller, decode_token, encode_token};
use super::{ConnectionId, Endpoint};
use crate::clock::{read_monotonic_clock, round_up_to_tick};

pub(super) const MAX_EVENTS_PER_POLL: usize = 1024;

/// Ends the current or next wait of a [`Waiter`].
#[derive(Clone)]
pub struct Waker(Arc<mio::Waker>);

impl Waker {
    /// Makes one system call.
    pub fn wake(&self) {
        self.0.wake().expect("an open eventfd accepts a write");
    }
}

/// Blocks a thread until one of its endpoints has work.
pub struct Waiter {
    poll: Poll,
    poller: Poller,
    events: Events,
    waker: Waker,
    /// An absolute timer expires on the tick, where a relative timeout would not. It follows a later
    /// deadline too: most are timeouts that get cancelled, and a wake-up costs more than arming.
    timer: OwnedFd,
    timer_expiry: MonotonicTime,
}

impl Waiter {
    /// Opens four file descriptors.
    pub fn new() -> io::Result<Self> {
        let poll = Poll::new()?;
        let timer = timerfd_create(TimerfdClockId::Boottime, TimerfdFlags::CLOEXEC)?;
        // No endpoint has this token, so its events only end the wait.
        let token = encode_token(EndpointId::allocate(), ConnectionId(0));
        poll.registry().register(&mut SourceFd(&timer.as_raw_fd()), token, Interest::READABLE)?;
        Ok(Self {
            poller: Poller(poll.registry().try_clone()?.into()),
            waker: Waker(mio::Waker::new(poll.registry(), token)?.into()),
            poll,
            events: Events::with_capacity(MAX_EVENTS_PER_POLL),
            timer,
            timer_expiry: MonotonicTime(0),
        })
    }

    /// Returns the waker for other threads.
    pub fn get_waker(&self) -> Waker {
        self.waker.clone()
    }

    /// Waits for input or the waker, at most until the first tick at or after `deadline`, and
    /// queues the resulting events in `endpoints`. It may return early and without events.
    /// Returns whether the wait was allowed to block.
    pub fn receive_events(
        &mut self,
        endpoints: &mut [&mut Endpoint],
        deadline: Option<MonotonicTime>,
    ) -> io::Result<bool> {
        endpoints.iter_mut().for_each(|endpoint| endpoint.register_sockets(&self.poller));
        let deadline = endpoints.iter().filter_map(|it| it.poll_timeout()).chain(deadline).min();
        let now = read_monotonic_clock();
        let is_due = deadline.is_some_and(|deadline| deadline <= now);
        let tick = deadline.map(round_up_to_tick).unwrap_or_default();
        if !is_due && tick != self.timer_expiry {
            self.arm_timer(tick)?;
        }

        let mut timeout = is_due.then_some(Duration::ZERO);
        while self.poll_sockets(endpoints, timeout)? == MAX_EVENTS_PER_POLL {
            timeout = Some(Duration::ZERO);
        }

        let now = read_monotonic_clock();
        for endpoint in endpoints {
            if endpoint.poll_timeout().is_some_and(|timeout| timeout <= now) {
                endpoint.receive_events();
            }
        }
        Ok(!is_due)
    }

    /// Passes the sockets' events to their `endpoints`, and returns the number of events.
    fn poll_sockets(
        &mut self,
        endpoints: &mut [&mut Endpoint],
        timeout: Option<Duration>,
    ) -> io::Result<usize> {
        match self.poll.poll(&mut self.events, timeout) {
            Err(error) if error.kind() == ErrorKind::Interrupted => return Ok(0),
            result => result?,
        }
        let now = read_monotonic_clock();
        self.visit_events(endpoints, |endpoint, id, _| endpoint.prefetch_connection(id));
        self.visit_events(endpoints, |it, id, event| it.queue_ready_connection(id, event, now));
        Ok(self.events.iter().count())
    }

    /// Skips the events of an endpoint that has left this thread.
    fn visit_events(
        &self,
        endpoints: &mut [&mut Endpoint],
        visit: impl Fn(&mut Endpoint, ConnectionId, &Event),
    ) {
        for event in &self.events {
            let (endpoint_id, connection) = decode_token(event.token());
            if let Some(endpoint) = endpoints.iter_mut().find(|it| it.id == endpoint_id) {
                visit(endpoint, connection, event);
            }
        }
    }

    /// An `expiry` of zero stops the timer.
    fn arm_timer(&mut self, expiry: MonotonicTime) -> io::Result<()> {
        let it_value = (expiry - MonotonicTime(0)).try_into().map_err(io::Error::other)?;
        let setting = Itimerspec { it_value, it_interval: Timespec::default() };
        timerfd_settime(&self.timer, TimerfdTimerFlags::ABSTIME, &setting)?;
        self.timer_expiry = expiry;
        Ok(())
    }
}
