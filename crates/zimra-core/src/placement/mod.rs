//! The life of a group: its creation, the satellites of its replicas, and its leases.

mod candidates;
pub(crate) mod creation;
mod directory_planner;
pub(crate) mod impairment;
pub(crate) mod leases;
pub(crate) mod link_probes;
pub(crate) mod planner;
pub(crate) mod send_rate;
pub(crate) mod standby;
pub(crate) mod witnesses;
