//! Calls between workers: the messages, the caller's attempts, and the callee's execution.

pub(crate) mod callee;
pub(crate) mod caller;
pub(crate) mod calls;
pub(crate) mod failovers;
pub(crate) mod handlers;
pub(crate) mod outgoing;
mod receipts;
pub(crate) mod relay_routes;
pub(crate) mod slot_probes;
pub(crate) mod unreachable_targets;
pub(crate) mod wire;
