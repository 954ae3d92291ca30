//! The deterministic state machine of one cell. It knows nothing of satellites and does no I/O.
//!
//! - [`CellState`] applies a [`Command`] and returns an [`Outcome`] for the proposer and
//!   [`Effects`] for the holder. [`accounts`], [`messaging`], [`publishing`], [`engagement`] and [`media`] hold the rules.
//! - [`streams`] stores the numbered records of conversations, posts and reply lists.
//! - [`outbox`] records what other cells have yet to learn.
//! - [`CellClock`] is the only time by which stored state expires.
//! - [`Rules`] keep a logged command's result the same in every later release.
//! - All state is in a [`Table`] or [`DenseTable`], whose pages a checkpoint shares.

pub mod accounts;
mod checkpoint;
mod clock;
mod command;
mod command_cost;
#[cfg(feature = "defects")]
pub mod defects;
pub mod engagement;
mod exclusive_write;
pub mod file_effects;
#[cfg(test)]
mod golden_tests;
mod keyed_write;
pub mod media;
mod media_expiries;
pub mod messaging;
pub mod moderation;
pub mod outbox;
mod outbox_series;
pub mod publishing;
pub mod push;
mod recorded_write;
pub mod recovery;
mod rules;
mod state;
pub mod streams;
mod table;
mod typed_request;
mod upgrade;

use zimra_protocol::prefetch;

pub use clock::{AdvanceClock, CellClock};
pub use command::{Applied, Command, Effect, Effects, Outcome};
pub use exclusive_write::{ConflictSource, ExclusiveWrite};
pub use keyed_write::KeyedWrite;
pub use prefetch::{PREFETCH_BATCH_LENGTH, PrefetchBatch, prefetch_value, prefetch_values};
pub use recorded_write::{AppendCommand, RecordedWrite};
pub use recovery::{Gaps, POST_NUMBER_BITS};
pub use rules::{Rules, SetRules};
pub use state::CellState;
pub use table::{DenseTable, Shared, Table};
pub use typed_request::TypedRequest;
