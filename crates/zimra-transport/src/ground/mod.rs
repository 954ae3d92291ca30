//! The ground's end of a connection, on tokio: for terminals and operators.
//!
//! A process may have thousands of connections that are idle between requests. So a connection has
//! no task or timer of its own, and frees a buffer as soon as it is empty: the allocator then
//! returns memory that is still in the processor's cache.

mod batch_schedule;
mod connection;
mod connector;
mod link;
mod link_buffer;
mod scheduled_connection;
mod tls_stream;

pub use connection::Connection;
pub use connector::{AdminConnection, Connector, TerminalConnection};
pub use scheduled_connection::ScheduledConnection;
