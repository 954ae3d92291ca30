//! [`Waiter`]: one thread's wait for any number of endpoints, for another thread, or for a tick.
//!
//! An endpoint is not registered with a waiter, so it can move between threads at no cost.

use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;

use rustix::event::{EventfdFlags, PollFd, PollFlags, eventfd, poll};
use rustix::io::Errno;
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use smallvec::SmallVec;
use zimra_protocol::MonotonicTime;

use super::Endpoint;
use crate::clock::{read_monotonic_clock, round_up_to_tick};

/// Ends the current or next wait of a [`Waiter`].
#[derive(Clone)]
pub struct Waker(Arc<OwnedFd>);

impl Waker {
    /// Makes one system call.
    pub fn wake(&self) {
        rustix::io::write(&self.0, &1_u64.to_ne_bytes()).expect("an open eventfd accepts a write");
    }
}

/// Blocks a thread until one of its endpoints has work.
pub struct Waiter {
    waker: Waker,
    /// An absolute timer expires on the tick, where a relative timeout would not, and stays armed
    /// across waits. Arming it again resets it, so it is never read.
    timer: OwnedFd,
    timer_expiry: MonotonicTime,
}

impl Waiter {
    /// Opens two file descriptors.
    pub fn new() -> io::Result<Self> {
        Ok(Self {
            waker: Waker(eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?.into()),
            timer: timerfd_create(TimerfdClockId::Boottime, TimerfdFlags::CLOEXEC)?,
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
        let deadline = endpoints.iter().filter_map(|it| it.poll_timeout()).chain(deadline).min();
        let now = read_monotonic_clock();
        let is_due = deadline.is_some_and(|deadline| deadline <= now);
        let tick = deadline.filter(|_| !is_due).map(round_up_to_tick);
        if let Some(tick) = tick
            && (self.timer_expiry <= now || tick < self.timer_expiry)
        {
            self.arm_timer(tick)?;
        }

        let mut descriptors: SmallVec<[PollFd; 16]> = (endpoints.iter())
            .map(|endpoint| endpoint.get_descriptor())
            .chain([self.waker.0.as_fd()])
            .chain(tick.map(|_| self.timer.as_fd()))
            .map(|descriptor| PollFd::from_borrowed_fd(descriptor, PollFlags::IN))
            .collect();
        match poll(&mut descriptors, is_due.then_some(&Timespec::default())) {
            Ok(_) | Err(Errno::INTR) => {}
            Err(error) => return Err(error.into()),
        }
        let readiness: SmallVec<[bool; 16]> =
            descriptors.into_iter().map(|it| !it.revents().is_empty()).collect();
        if readiness[endpoints.len()] {
            rustix::io::read(&self.waker.0, &mut [0; 8])?;
        }

        let now = read_monotonic_clock();
        for (endpoint, has_socket_events) in endpoints.iter_mut().zip(readiness) {
            if has_socket_events || endpoint.poll_timeout().is_some_and(|timeout| timeout <= now) {
                endpoint.receive_events(has_socket_events)?;
            }
        }
        Ok(!is_due)
    }

    fn arm_timer(&mut self, expiry: MonotonicTime) -> io::Result<()> {
        let it_value = (expiry - MonotonicTime(0)).try_into().map_err(io::Error::other)?;
        let setting = Itimerspec { it_value, it_interval: Timespec::default() };
        timerfd_settime(&self.timer, TimerfdTimerFlags::ABSTIME, &setting)?;
        self.timer_expiry = expiry;
        Ok(())
    }
}
