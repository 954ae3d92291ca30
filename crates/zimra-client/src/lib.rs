//! The Rust client of Zimra.
//!
//! - A [`Cluster`] holds what all clients of a process share: the schedule and the credential.
//! - A [`Client`] serves one ground location. It follows the satellites that pass over it, retries
//!   requests with the same idempotency key, and leaves a satellite that has failed.
//! - A [`Session`] is a client with a token, and has a method for every operation. Any number of
//!   sessions share their client's connection.
//! - An [`EventStream`] delivers a session's events, without gaps or duplicates.
//!
//! `examples/chat.rs` is a complete program.

mod client;
mod cluster;
mod command_queue;
#[expect(missing_docs, reason = "only the simulator uses its public items")]
mod dispatcher;
mod driver;
mod engagement;
#[expect(missing_docs, reason = "only the simulator uses its public items")]
mod event_buffer;
mod event_stream;
mod file_parts;
mod media;
mod response;
mod safety;
mod session;
mod sockets;
mod status;

pub use client::Client;
pub use cluster::{Cluster, OpenError};
pub use event_stream::EventStream;
pub use response::{Acknowledged, FromResponse, MessagePage};
pub use session::Session;
pub use status::{AttemptTrace, ChangeCause, RetryTrace, SatelliteChange, Statistics};
pub use zimra_orbit::Location;
pub use zimra_protocol::moderation::{ReportReason, Target as ReportTarget};
pub use zimra_protocol::{
    AccountId, ConversationId, Cursor, Error, ErrorCode, IdempotencyKey, InviteToken, MediaId,
    PostId, RecoveryCode, SessionId, Token, UploadId, api,
};

/// The client's logic without a task, for the simulator and the benchmark. It is no stable interface.
#[doc(hidden)]
pub mod sans_io {
    pub use crate::dispatcher::{Command, Dispatcher, Network, Reply, ReplySender};
    pub use crate::driver::Driver;
    pub use crate::event_buffer::create_buffer;
    pub use crate::status::SharedStatus;
}

/// Generates a UUIDv7 key that is greater than all that this process generated before.
pub fn generate_key() -> IdempotencyKey {
    IdempotencyKey::TimeOrdered(uuid::Uuid::now_v7().into_bytes())
}
