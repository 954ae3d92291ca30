//! The request handlers of a satellite, as async functions without I/O.
//!
//! - [`Service`] is the entry point, one for each worker. [`SharedState`] is what the workers of a
//!   satellite share.
//! - [`Host`] is all that a handler can do: read and propose to local cells, and send a
//!   [`CellCall`] or [`WorkerCall`]. The node core implements it.
//! - The modules `accounts`, `messaging`, `publishing` and `media` implement the API. `writes` runs their
//!   writes, `outbox` delivers notices between cells, `archive` stores old records, and `costs` makes accounts take turns at costly work.
//!
//! The core runs a request again on the next holder after a lease change, so every handler is
//! idempotent.

mod account_versions;
mod accounts;
mod archive;
mod batching;
mod block_filter;
mod calls;
mod clock;
mod costs;
mod dispatch;
mod handoff_flush;
mod host;
mod media;
mod messaging;
mod moderation;
mod names;
mod notices;
mod outbox;
mod page_position;
mod post_bodies;
mod publishing;
mod push;
mod reachability;
mod records;
mod recovery;
mod reply_lists;
mod reply_window;
mod service;
mod standby;
mod steps;
#[cfg(test)]
mod testing;
mod validation;
mod writes;

pub use archive::{
    MemoryStore, PartitionImage, is_archive_monitor, select_archive_shard,
    select_first_archive_shard,
};
pub use calls::{CellCall, CellReply, WorkerCall, WorkerReply};
pub use host::{CallOptions, Host, JobOutput, Permit, REQUEST_TIMEOUT, RETRY_DELAY};
pub use messaging::{StreamCredit, StreamProgress, StreamRequest};
pub use page_position::PagePosition;
pub use publishing::CachedPage;
pub use push::MemoryPushSender;
pub use recovery::{CellProgress, CellReplica, KnownCells};
pub use reply_window::ReplyWindow;
pub use service::{Service, SharedState};
