//! How work enters a worker: clients' requests, and the admission of all work.

pub(crate) mod admission;
pub(crate) mod clients;
mod frequent_readers;
pub(crate) mod request_counts;
pub(crate) mod scheduler;
pub(crate) mod slowdown;
pub(crate) mod unconfirmed_reads;
