//! The calls between services: one variant for each module.
#![expect(missing_docs, reason = "the modules describe their calls")]

use std::time::Duration;

use serde::{Deserialize, Serialize};
use zimra_protocol::import::ImportBatch;

use crate::{accounts, archive, media, messaging, outbox, publishing, push, recovery};

/// The round trip from a cell to the nearest holder of most archive partitions.
const ARCHIVE_ROUND_TRIP: Duration = Duration::from_millis(150);

/// Defines a module's `CellCall` and `CellReply`, and its `handle_cell_call`. In the expression that
/// answers a call, the three names are the service, the called cell and that call.
macro_rules! define_cell_calls {
    ($module:ident($service:ident, $cell:ident, $call:ident) {
        $($name:ident -> $output:ty = $handler:expr,)*
    }) => {
        zimra_social::define_requests! { $module: CellCall -> CellReply { $($name -> $output,)* } }

        pub(crate) async fn handle_cell_call(
            $service: &crate::Service,
            $cell: zimra_protocol::CellId,
            call: &CellCall,
        ) -> Result<CellReply, zimra_protocol::Error> {
            match call {
                $(CellCall::$name($call) => $handler.map(CellReply::$name),)*
            }
        }
    };
}
pub(crate) use define_cell_calls;

/// A call to the holder of a cell.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CellCall {
    Accounts(accounts::CellCall),
    Messaging(messaging::CellCall),
    Publishing(publishing::CellCall),
    Outbox(outbox::CellCall),
    Import(ImportBatch),
    Archive(archive::CellCall),
    ArchiveDueRecords,
    ReplaceLostRecords,
    Recovery(recovery::CellCall),
    Media(media::CellCall),
    Push(push::CellCall),
    Moderation(crate::moderation::CellCall),
    SyncStandby,
}

/// The reply to a [`CellCall`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CellReply {
    Accounts(accounts::CellReply),
    Messaging(messaging::CellReply),
    Publishing(publishing::CellReply),
    Outbox(outbox::CellReply),
    Imported,
    Archive(archive::CellReply),
    Archived,
    Recovery(recovery::CellReply),
    Media(media::CellReply),
    Push(push::CellReply),
    Moderation(crate::moderation::CellReply),
    StandbySynced,
}

/// A call to one worker of one satellite.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum WorkerCall {
    Publishing(publishing::WorkerCall),
    Outbox(outbox::WorkerCall),
    Archive(archive::WorkerCall),
    Accounts(accounts::WorkerCall),
    Recovery(recovery::WorkerCall),
    Media(archive::MediaCall),
}

/// The reply to a [`WorkerCall`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum WorkerReply {
    Publishing(publishing::WorkerReply),
    Outbox(outbox::WorkerReply),
    Archive(archive::WorkerReply),
    Accounts(accounts::WorkerReply),
    Recovery(recovery::WorkerReply),
    Media(archive::MediaReply),
}

impl WorkerReply {
    /// Returns whether no user waits for this reply, so that it can wait for a shared frame.
    pub fn is_deferrable(&self) -> bool {
        use outbox::WorkerReply::{CommitNow, RelayOnTick};
        matches!(self, Self::Outbox(CommitNow(it) | RelayOnTick(it)) if it.is_deferrable())
    }
}

impl CellCall {
    /// Returns whether this is a read that can precede a write, and has no effect.
    pub fn is_preliminary_read(&self) -> bool {
        use publishing::CellCall::{FetchParent, FetchPosts, PrepareFollow, ReadHead};
        matches!(
            self,
            Self::Publishing(FetchPosts(_) | FetchParent(_) | PrepareFollow(_) | ReadHead(_))
                | Self::Archive(_)
        )
    }

    /// Returns whether a copy of this call could be accepted after another was refused. A cell
    /// stores its refusals of writes that have a key.
    pub fn may_write_after_refusal(&self) -> bool {
        matches!(self, Self::Messaging(messaging::CellCall::CommitChange(it)) if !it.id.has_key())
    }

    /// Returns whether the call asks for nothing, and only tests whether its cell is reachable.
    pub fn is_probe(&self) -> bool {
        matches!(self, Self::Accounts(accounts::CellCall::GetSummaries(it)) if it.0.is_empty())
    }

    /// Returns how long the handler usually waits for other satellites, if it has to.
    pub fn estimate_handler_time(&self) -> Duration {
        match self {
            Self::Messaging(
                messaging::CellCall::ReadPages(_) | messaging::CellCall::EraseSender(_),
            )
            | Self::Publishing(
                publishing::CellCall::FetchPosts(_) | publishing::CellCall::FetchParent(_),
            ) => ARCHIVE_ROUND_TRIP,
            // The directory is as far away as the archive.
            Self::Accounts(accounts::CellCall::CreateAccount(_)) => ARCHIVE_ROUND_TRIP,
            Self::SyncStandby => crate::standby::STANDBY_TIMEOUT,
            _ => Duration::ZERO,
        }
    }
}
