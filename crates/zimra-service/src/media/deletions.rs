//! Deletes the files of a message or post. `zimra_social::file_effects` has the safety argument.

use std::time::Duration;

use zimra_protocol::api::Attachment;
use zimra_protocol::codec::Encoded;
use zimra_protocol::{AccountKey, CellId, Error, MediaKey};
use zimra_social::file_effects::{DeleteWithFiles, FileDeletion, FileNotice};
use zimra_social::media::DeleteMedia;
use zimra_social::outbox::{ApplyNotices, Notice};
use zimra_social::streams::StreamKey;
use zimra_social::{Command, Outcome};

use super::has_file_effects;
use super::uploads::compute_max_lifetime;
use crate::Service;

/// A cell remembers a deletion for this long after its files' expiry, for which an outage of their cell
/// stops the clock.
const OUTAGE_ALLOWANCE: Duration = Duration::from_secs(2 * 86_400);

/// A record that is being deleted, on the holder of its stream's cell.
#[derive(Clone, Copy)]
pub(crate) struct RecordDeletion<'a> {
    pub(crate) service: &'a Service,
    pub(crate) stream: StreamKey,
    pub(crate) sequence: u64,
    /// `None` for an operator.
    pub(crate) caller: Option<AccountKey>,
}

pub(super) fn build_call(notices: impl IntoIterator<Item = FileNotice>) -> ApplyNotices {
    ApplyNotices(notices.into_iter().map(Notice::Files).collect())
}

impl RecordDeletion<'_> {
    /// Passes `command`, which deletes the live record, to `propose` with the effect on its `attachments`.
    /// With the `reference` of a message, a file remains for as long as another message has it.
    pub(crate) async fn commit_deletion(
        self,
        command: Command,
        (attachments, reference): (&[Attachment<MediaKey>], Option<u64>),
        propose: impl AsyncFnOnce(Command) -> Result<Outcome, Error>,
    ) -> Result<(), Error> {
        let Some(first) = attachments.first() else { return propose(command).await.map(drop) };
        let names = attachments.iter().map(|attachment| attachment.file.get_name()).collect();
        let cell = first.file.owner.cell;
        if !has_file_effects(self.service, self.get_cell())? {
            // Earlier rules keep no name of a deleted record's files, so those go first.
            self.service.call_cell(cell, DeleteMedia(names)).await?;
            return propose(command).await.map(drop).map_err(Error::into_unknown_outcome);
        }
        let deletion = FileDeletion { cell, names, reference };
        propose(self.build_command(&command, deletion.clone())?.into()).await?;
        self.deliver_deletion(&deletion).await
    }

    /// Completes the effect of an earlier deletion of the record. An operator's removes shared files too.
    pub(crate) async fn repeat_deletion(self) -> Result<(), Error> {
        let (service, record) = (self.service, (self.stream.to_id(), self.sequence));
        let found = {
            let state = service.host.read_cell(self.get_cell())?;
            state.file_effects.deletions.find_deletion(record).cloned()
        };
        let Some(mut deletion) = found else { return Ok(()) };
        if deletion.reference.take_if(|_| self.caller.is_none()).is_some() {
            let command = self.build_command(&Command::NoOperation, deletion.clone())?;
            service.propose_command(self.get_cell(), command).await?;
        }
        self.deliver_deletion(&deletion).await
    }

    fn get_cell(self) -> CellId {
        self.stream.get_home_cell()
    }

    fn build_command(
        self,
        command: &Command,
        deletion: FileDeletion,
    ) -> Result<DeleteWithFiles, Error> {
        let (service, record) = (self.service, (self.stream.to_id(), self.sequence));
        let now = service.get_cell_time(&*service.host.read_cell(self.get_cell())?);
        let expiry = now + compute_max_lifetime(service) + OUTAGE_ALLOWANCE;
        Ok(DeleteWithFiles { command: Encoded::new(command), record, deletion, expiry })
    }

    /// Commits the notices of `deletion` ahead of the outbox, unless their cell is unreachable.
    async fn deliver_deletion(self, deletion: &FileDeletion) -> Result<(), Error> {
        let (service, cell) = (self.service, deletion.cell);
        // The reply to a caller in that cell needs it anyway.
        let is_skipped =
            || self.caller.is_none_or(|it| it.cell != cell) && service.check_unreachable(cell);
        if cell == self.get_cell() || is_skipped() {
            return Ok(());
        }
        let call = {
            let state = service.host.read_cell(self.get_cell())?;
            build_call(deletion.list_topics().map(|topic| topic.build_notice(&state)))
        };
        match service.call_monitored_cell(cell, call).await {
            Err(error) if !is_skipped() => Err(error.into_unknown_outcome()),
            _ => Ok(()),
        }
    }
}
