//! The vocabulary that Zimra's crates share. Nothing here does I/O.

pub mod codec;
mod ids;
mod log;
mod state_machine;
mod time;

pub use ids::{CellId, GroupId, LeaseNumber, SatelliteId, WorkerAddress};
pub use log::{LogOperation, LogRecord};
pub use state_machine::StateMachine;
pub use time::{MonotonicTime, Now, Timestamp};
