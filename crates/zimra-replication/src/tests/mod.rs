//! Tests of whole engines on a simulated clock, network and disk. They are inside the crate so that
//! they can aim faults at particular messages.

mod checkpoints;
mod confirmation;
mod failover;
mod forced_recovery;
mod handoff;
mod harness;
mod model;
mod probes;
mod random;
mod restart;
mod retired_slots;
mod shared_hosts;
mod steady_state;
mod superseded;
mod time_limits;
