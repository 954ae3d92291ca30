//! What the fuzz targets share: a deterministic in-memory [`Cluster`] of real node cores, a
//! [`scenario`] whose traffic seeds the corpus, and access to a write-ahead [`log`].

mod cluster;
pub mod log;
pub mod scenario;

pub use cluster::{Cluster, FrameReplacement};
