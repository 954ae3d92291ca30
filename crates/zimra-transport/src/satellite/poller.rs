//! [`Poller`]: waits for sockets, for another thread, or for a tick.

use std::io::{self, ErrorKind};
use std::os::fd::{AsRawFd, OwnedFd};
use std::time::Duration;

use mio::event::Event;
use mio::net::TcpStream;
use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token, Waker};
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use zimra_protocol::MonotonicTime;

use super::ConnectionId;
use crate::clock::{read_clocks, round_up_to_tick};

/// The token of the waker and the timer, whose events only end a wait.
const WAKE_TOKEN: Token = Token(usize::MAX);
const MAX_EVENTS_PER_WAIT: usize = 1024;

pub(super) struct Poller {
    poll: Poll,
    events: Events,
    /// An absolute timer expires on the tick, where epoll's relative timeout would not, and stays
    /// armed across waits. It is edge-triggered, so it is never read.
    timer: OwnedFd,
    timer_expiry: MonotonicTime,
    pub(super) blocking_wait_count: u64,
}

impl Poller {
    pub(super) fn new() -> io::Result<(Self, Waker)> {
        let poll = Poll::new()?;
        let waker = Waker::new(poll.registry(), WAKE_TOKEN)?;
        let timer = timerfd_create(TimerfdClockId::Boottime, TimerfdFlags::CLOEXEC)?;
        poll.registry().register(
            &mut SourceFd(&timer.as_raw_fd()),
            WAKE_TOKEN,
            Interest::READABLE,
        )?;
        let events = Events::with_capacity(MAX_EVENTS_PER_WAIT);
        let timer_expiry = MonotonicTime(0);
        Ok((Self { poll, events, timer, timer_expiry, blocking_wait_count: 0 }, waker))
    }

    pub(super) fn register_socket(&self, socket: &TcpStream, id: ConnectionId) -> io::Result<()> {
        let interest = Interest::READABLE | Interest::WRITABLE;
        self.poll.registry().register(
            &mut SourceFd(&socket.as_raw_fd()),
            Token(id.0 as usize),
            interest,
        )
    }

    pub(super) fn deregister_socket(&self, socket: &TcpStream) -> io::Result<()> {
        self.poll.registry().deregister(&mut SourceFd(&socket.as_raw_fd()))
    }

    /// Waits for events until the first tick at or after `deadline`. It may return earlier.
    pub(super) fn wait_until(&mut self, deadline: Option<MonotonicTime>) -> io::Result<()> {
        let now = read_clocks().monotonic;
        let is_due = deadline.is_some_and(|deadline| deadline <= now);
        if !is_due {
            self.blocking_wait_count += 1;
            if let Some(tick) = deadline.map(round_up_to_tick)
                && (self.timer_expiry <= now || tick < self.timer_expiry)
            {
                self.arm_timer(tick)?;
            }
        }
        match self.poll.poll(&mut self.events, is_due.then_some(Duration::ZERO)) {
            Err(error) if error.kind() != ErrorKind::Interrupted => Err(error),
            _ => Ok(()),
        }
    }

    /// Returns the socket events of the last wait.
    pub(super) fn list_events(&self) -> impl Iterator<Item = (ConnectionId, &Event)> {
        let events = self.events.iter().filter(|event| event.token() != WAKE_TOKEN);
        events.map(|event| (ConnectionId(event.token().0 as u64), event))
    }

    fn arm_timer(&mut self, expiry: MonotonicTime) -> io::Result<()> {
        let it_value = (expiry - MonotonicTime(0)).try_into().map_err(io::Error::other)?;
        let setting = Itimerspec { it_value, it_interval: Timespec::default() };
        timerfd_settime(&self.timer, TimerfdTimerFlags::ABSTIME, &setting)?;
        self.timer_expiry = expiry;
        Ok(())
    }
}
