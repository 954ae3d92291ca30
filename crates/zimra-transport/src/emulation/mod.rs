//! Emulation of the links between satellites: route delays, bandwidth and faults.
//!
//! Satellites connect directly. The sender writes each frame at once, with the delay of the current
//! shortest route, and the receiver holds it for that long. Emulation only delays and drops frames.
//! It never tells the layers above why, nor closes a connection.

mod conditions;
mod delay_queue;
mod shaper;
mod transit;

pub(crate) use conditions::Links;
pub use conditions::NetworkFault;
pub(crate) use delay_queue::DelayQueue;
pub(crate) use transit::{RemoteClock, Transit};

/// Whether a frame comes from or goes to another satellite.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Direction {
    Inbound,
    Outbound,
}
