//! [`Waiter`]: one thread's wait for any number of endpoints, for another thread, or for a tick.
//!
//! The sockets of its terminals share one epoll instance, and all others a second one. So a wait's cost
//! depends only on the sockets with events, and a wait without the terminals is not ended by their
//! input. An endpoint moves its sockets when its waiter changes.

use std::io::{self, ErrorKind};
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::Arc;
use std::time::Duration;

use mio::event::Event;
use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token};
use rustix::event::epoll::{self, EventData, EventFlags};
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use zimra_protocol::MonotonicTime;

use super::poller::{EndpointId, Poller, decode_token, encode_token};
use super::{ConnectionId, Endpoint};
use crate::clock::{read_monotonic_clock, round_up_to_tick};

pub(super) const MAX_EVENTS_PER_POLL: usize = 1024;
/// No connection has the id that this encodes.
const TERMINALS_TOKEN: Token = Token(usize::MAX);
const TERMINALS_DATA: EventData = EventData::new_u64(TERMINALS_TOKEN.0 as u64);
const TERMINALS_FLAGS: EventFlags = EventFlags::IN.union(EventFlags::ONESHOT);

/// Ends the current or next wait of a [`Waiter`].
#[derive(Clone)]
pub struct Waker(Arc<mio::Waker>);

impl Waker {
    /// Makes one system call.
    pub fn wake(&self) {
        self.0.wake().expect("an open eventfd accepts a write");
    }
}

/// An epoll instance.
struct SocketSet {
    poll: Poll,
    poller: Poller,
}

impl SocketSet {
    fn new() -> io::Result<Self> {
        let poll = Poll::new()?;
        Ok(Self { poller: Poller(poll.registry().try_clone()?.into()), poll })
    }

    /// Passes the sockets' events to their `endpoints`. Returns whether one had [`TERMINALS_TOKEN`].
    fn poll_sockets(
        &mut self,
        events: &mut Events,
        endpoints: &mut [&mut Endpoint],
        mut timeout: Option<Duration>,
    ) -> io::Result<bool> {
        let mut are_terminals_ready = false;
        loop {
            match self.poll.poll(events, timeout) {
                Err(error) if error.kind() == ErrorKind::Interrupted => break,
                result => result?,
            }
            let now = read_monotonic_clock();
            visit_events(events, endpoints, |endpoint, id, _| endpoint.prefetch_connection(id));
            visit_events(events, endpoints, |it, id, event| {
                it.queue_ready_connection(id, event, now)
            });
            are_terminals_ready |= events.iter().any(|event| event.token() == TERMINALS_TOKEN);
            if events.iter().count() < MAX_EVENTS_PER_POLL {
                break;
            }
            timeout = Some(Duration::ZERO);
        }
        Ok(are_terminals_ready)
    }
}

/// Skips the events of an endpoint that has left this thread.
fn visit_events(
    events: &Events,
    endpoints: &mut [&mut Endpoint],
    visit: impl Fn(&mut Endpoint, ConnectionId, &Event),
) {
    for event in events {
        let (endpoint_id, connection) = decode_token(event.token());
        if let Some(endpoint) = endpoints.iter_mut().find(|it| it.id == endpoint_id) {
            visit(endpoint, connection, event);
        }
    }
}

/// Blocks a thread until one of its endpoints has work.
pub struct Waiter {
    /// It also has the waker, the timer and `terminal_sockets`.
    sockets: SocketSet,
    terminal_sockets: SocketSet,
    /// Whether `sockets` will report, once, that `terminal_sockets` has events.
    are_terminals_armed: bool,
    events: Events,
    waker: Waker,
    /// An absolute timer expires on the tick, where a relative timeout would not. It follows a later
    /// deadline too: most are timeouts that get cancelled, and a wake-up costs more than arming.
    timer: OwnedFd,
    timer_expiry: MonotonicTime,
}

impl Waiter {
    /// Opens six file descriptors.
    pub fn new() -> io::Result<Self> {
        let (sockets, terminal_sockets) = (SocketSet::new()?, SocketSet::new()?);
        let timer = timerfd_create(TimerfdClockId::Boottime, TimerfdFlags::CLOEXEC)?;
        // No endpoint has this token, so its events only end the wait.
        let token = encode_token(EndpointId::allocate(), ConnectionId(0));
        let registry = sockets.poll.registry();
        registry.register(&mut SourceFd(&timer.as_raw_fd()), token, Interest::READABLE)?;
        epoll::add(registry, terminal_sockets.poll.registry(), TERMINALS_DATA, TERMINALS_FLAGS)?;
        Ok(Self {
            waker: Waker(mio::Waker::new(registry, token)?.into()),
            sockets,
            terminal_sockets,
            are_terminals_armed: true,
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
    /// Returns whether the wait was allowed to block. `endpoints` has all of the thread's terminals
    /// or none. If it lacks the other endpoints, `deadline` must have passed.
    pub fn receive_events(
        &mut self,
        endpoints: &mut [&mut Endpoint],
        deadline: Option<MonotonicTime>,
    ) -> io::Result<bool> {
        let mut terminal_count = 0;
        for endpoint in endpoints.iter_mut() {
            let has_terminals = endpoint.serves_terminals();
            terminal_count += usize::from(has_terminals);
            let sockets = if has_terminals { &self.terminal_sockets } else { &self.sockets };
            endpoint.register_sockets(&sockets.poller);
        }
        let deadline = endpoints.iter().filter_map(|it| it.poll_timeout()).chain(deadline).min();
        let now = read_monotonic_clock();
        let is_due = deadline.is_some_and(|deadline| deadline <= now);
        let tick = deadline.map(round_up_to_tick).unwrap_or_default();
        if !is_due && tick != self.timer_expiry {
            self.arm_timer(tick)?;
        }

        if !is_due && terminal_count > 0 && !std::mem::replace(&mut self.are_terminals_armed, true)
        {
            let [outer, inner] =
                [&self.sockets, &self.terminal_sockets].map(|it| it.poll.registry());
            epoll::modify(outer, inner, TERMINALS_DATA, TERMINALS_FLAGS)?;
        }

        let polls_only_terminals = is_due && terminal_count == endpoints.len();
        let timeout = is_due.then_some(Duration::ZERO);
        if !polls_only_terminals
            && self.sockets.poll_sockets(&mut self.events, endpoints, timeout)?
        {
            self.are_terminals_armed = false;
        }
        if terminal_count > 0 && (polls_only_terminals || !self.are_terminals_armed) {
            self.terminal_sockets.poll_sockets(
                &mut self.events,
                endpoints,
                Some(Duration::ZERO),
            )?;
        }

        let now = read_monotonic_clock();
        for endpoint in endpoints {
            if endpoint.poll_timeout().is_some_and(|timeout| timeout <= now) {
                endpoint.receive_events();
            }
        }
        Ok(!is_due)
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
