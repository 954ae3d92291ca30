//! Emulation of the links between satellites: route delays, bandwidth and faults.
//!
//! Satellites connect directly, and the sender holds each frame for as long as the current
//! shortest route would take. Emulation only delays and drops frames. It never tells the layers
//! above why, nor closes a connection.

mod conditions;
mod delay_queue;
mod shaper;

pub(crate) use conditions::Links;
pub use conditions::NetworkFault;
pub(crate) use delay_queue::DelayQueue;

/// Whether a frame comes from or goes to another satellite.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Direction {
    Inbound,
    Outbound,
}
