//! The vocabulary that Zimra's crates share. Nothing here does I/O.
//!
//! - [`api`] is the protocol between a client and a satellite, and [`admin`] the one between an
//!   operator and a satellite. Both use the encoding in [`codec`] and fail with [`Error`].
//! - Satellites name users' data by keys such as [`AccountKey`], which contain the home cell. Users
//!   see only ids such as [`AccountId`], which [`IdCipher`] derives from keys.
//! - [`StateMachine`] and [`LogOperation`] connect replication to the state above it and to the
//!   disk below it.

pub mod admin;
pub mod api;
pub mod backup;
mod cipher;
pub mod codec;
mod error;
mod fair_queue;
pub mod hash;
mod histogram;
mod idempotency_key;
mod ids;
pub mod import;
mod key_value_store;
mod keys;
pub mod limits;
mod log;
mod media_store;
mod memory;
pub mod moderation;
pub mod prefetch;
mod public_ids;
mod push_sender;
mod recovery_code;
mod release;
mod scheduling;
mod slots;
mod state_machine;
mod time;
pub mod timing;
mod worker_layout;

pub use cipher::{CursorKind, IdCipher, STRICT_GENERATION_FLAG};
pub use error::{Error, ErrorCode};
pub use fair_queue::FairQueue;
pub use histogram::Histogram;
pub use idempotency_key::IdempotencyKey;
pub use ids::{CellId, GroupId, LEASES_PER_RECOVERY, LeaseNumber, SatelliteId, WorkerAddress};
pub use key_value_store::{EntryVisitor, KeyValueStore, StoreError, WriteKind};
pub use keys::{AccountKey, ConversationKey, MediaKey, PostKey, SessionKey};
pub use log::{LogOperation, LogRecord};
pub use media_store::{DISK_BLOCK_BYTES, MediaDirectory, MediaName, MediaStage, MediaStore};
pub use memory::{MemoryPart, MemoryScope};
pub use public_ids::{
    AccountId, ConversationId, Cursor, InviteToken, MediaId, ParseIdError, PostId, SessionId,
    Token, UploadId,
};
pub use push_sender::{PUSH_TIMEOUT, PushResult, PushResultSlot, PushSender};
pub use recovery_code::RecoveryCode;
pub use release::{OLDEST_PEER_RELEASE, RELEASE};
pub use scheduling::{JobPool, Priority, WorkClass};
pub use slots::{Slot, SlotTable};
pub use state_machine::{RecoveryOrder, StateMachine};
pub use time::{MonotonicTime, Now, Timestamp};
pub use worker_layout::{WorkerLayout, ZoneWorkers};
