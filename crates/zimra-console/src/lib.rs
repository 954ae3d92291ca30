//! The operator's console: a live map and Prometheus metrics, which a terminal serves under `/admin/`.
//!
//! A [`Console`] exists only where the admin credential does, and its data routes require a token
//! derived from that credential. It asks the satellites only while it answers a request, so it costs
//! them nothing when nobody watches. A [`LatencyRecorder`] collects the requests that the map charts.

mod authentication;
mod console;
mod latency;
mod map;
mod metrics;
mod poller;
mod ring;

pub use console::{Console, Site};
pub use latency::{LatencyRecorder, RequestKind};
