//! [`ScheduledConnection`]: a terminal's connection, with its end of the link's scheduler.

use std::task::{Context, Poll};

use zimra_protocol::MonotonicTime;
use zimra_protocol::api::{ClientFrame, FrameId, ServerFrame};

use super::TerminalConnection;
use crate::{LinkEstimate, TerminalScheduler, TransportError};

/// Sends and receives frames through a [`TerminalScheduler`]. Every `now` is on one clock.
pub struct ScheduledConnection {
    /// For its timer and for flushing. No frame may bypass the scheduler.
    pub connection: TerminalConnection,
    /// For its queries.
    pub scheduler: TerminalScheduler,
}

impl ScheduledConnection {
    /// Takes a `connection` that has carried no frame yet.
    pub fn new(connection: TerminalConnection, estimate: LinkEstimate, now: MonotonicTime) -> Self {
        let scheduler = TerminalScheduler::new(connection.get_release(), estimate, now);
        Self { connection, scheduler }
    }

    /// Queues `frame`, unless the satellite's release lacks it.
    pub fn send_frame(
        &mut self,
        frame: &ClientFrame,
        now: MonotonicTime,
    ) -> Result<(), TransportError> {
        let Self { connection, scheduler } = self;
        if !frame.is_supported_by(connection.get_release()) {
            return Ok(());
        }
        connection.check_capacity()?;
        connection.set_record_bytes(scheduler.get_record_bytes());
        connection.append_output(|output| scheduler.send_frame(frame, now, output))
    }

    /// Calls [`TerminalScheduler::release_transfer`].
    pub fn release_transfer(&mut self, id: FrameId, is_unanswered: bool, now: MonotonicTime) {
        let Self { connection, scheduler } = self;
        connection
            .append_output(|output| scheduler.release_transfer(id, is_unanswered, now, output));
    }

    /// Returns the next frame, or a fragment that completes none. Any error ends the connection.
    pub fn poll_frame(
        &mut self,
        now: MonotonicTime,
        context: &mut Context<'_>,
    ) -> Poll<Result<ServerFrame, TransportError>> {
        let Self { connection, scheduler } = self;
        while let Poll::Ready((frame, size_bytes)) = connection.poll_sized_frame(context)? {
            let frame = connection
                .append_output(|output| scheduler.handle_frame(frame, size_bytes, now, output))?;
            if let Some(frame) = frame {
                return Poll::Ready(Ok(frame));
            }
        }
        let partial_bytes = connection.count_partial_bytes();
        connection.append_output(|output| scheduler.finish_input(partial_bytes, now, output));
        connection.set_record_bytes(scheduler.get_record_bytes());
        Poll::Pending
    }
}
