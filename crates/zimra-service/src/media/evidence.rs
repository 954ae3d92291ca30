//! Keeps the files that open reports name, and reads them for operators.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use zimra_protocol::api::FileBytes;
use zimra_protocol::limits::{MAX_MEDIA_PART_BYTES, REPORT_RETENTION};
use zimra_protocol::moderation::ReportId;
use zimra_protocol::{CellId, Error, MediaKey, MediaName};
use zimra_social::file_effects::{FIRST_RESERVATION, FileNotice, list_pending_notices};
use zimra_social::media::SetHold;

use super::deletions::build_call;
use crate::Service;
use crate::archive::FileLocation;

/// Asks the cell of their owner to start or end the holds of reports on files.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HoldFiles {
    names: Vec<MediaName>,
    reports: Vec<ReportId>,
    is_held: bool,
}

/// Asks the cell of its owner where a file can be read, even one that is hidden from users.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LocateEvidence(MediaName);

/// Asks the cell of their owner to keep files while a report on them is being committed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReserveFiles(Vec<MediaName>, ReportId);

/// The hold of one attempt to make a report. It lasts until the report's own has started.
pub(crate) struct Reservation {
    id: ReportId,
    /// They have one owner.
    files: Vec<MediaKey>,
}

impl Reservation {
    /// Returns one without files, for a reporter of `cell`.
    pub(crate) fn new(service: &Service, cell: CellId) -> Self {
        let sequence = u64::from_le_bytes(service.generate_random_bytes()) | FIRST_RESERVATION;
        Self { id: ReportId { cell, sequence }, files: Vec::new() }
    }

    /// Extends the hold to `files`, and returns whether it lacked any of them.
    pub(crate) async fn add_files(
        &mut self,
        service: &Service,
        files: &[MediaKey],
    ) -> Result<bool, Error> {
        let Some(first) = files.iter().find(|it| !self.files.contains(it)) else {
            return Ok(false);
        };
        self.files.extend(files);
        let names = files.iter().map(|it| it.get_name()).collect();
        service.call_cell(first.owner.cell, ReserveFiles(names, self.id)).await?;
        Ok(true)
    }

    /// Ends the hold, after that of every committed report has started.
    pub(crate) async fn release_files(self, service: &Service) -> Result<(), Error> {
        let ends = self.files.iter().map(|it| FileNotice::ReservationEnd(it.get_name(), self.id));
        deliver_holds(service, self.id.cell, &self.files, ends).await
    }
}

/// A reservation whose attempt has failed expires, early enough for the erasure of a deleted file.
pub(super) async fn reserve_files(
    service: &Service,
    cell: CellId,
    call: &ReserveFiles,
) -> Result<(), Error> {
    let ReserveFiles(names, id) = call.clone();
    let now = service.get_cell_time(&*service.host.read_cell(cell)?);
    let retention = Duration::from_secs(service.cluster.deleted_text_retention_s.into());
    let command = SetHold { names, reports: vec![id], expiry: Some(now + retention / 4) };
    service.propose_command(cell, command).await
}

/// Commits what the outbox of `cell` has for `files`, and then `further_notices`, in their owner's cell.
pub(crate) async fn deliver_holds(
    service: &Service,
    cell: CellId,
    files: &[MediaKey],
    further_notices: impl IntoIterator<Item = FileNotice>,
) -> Result<(), Error> {
    let Some(destination) = files.first().map(|it| it.owner.cell) else { return Ok(()) };
    let call = {
        let state = service.host.read_cell(cell)?;
        let list_notices = |it: &MediaKey| list_pending_notices(&state, destination, it.get_name());
        build_call(files.iter().flat_map(list_notices).chain(further_notices))
    };
    if call.0.is_empty() { Ok(()) } else { service.call_monitored_cell(destination, call).await }
}

/// Starts or ends the holds of `reports` on `files`, which have one owner, under rules without notices.
pub(crate) async fn set_files_held(
    service: &Service,
    reports: Vec<ReportId>,
    files: &[MediaKey],
    is_held: bool,
) -> Result<(), Error> {
    let Some(first) = files.first() else { return Ok(()) };
    let names = files.iter().map(|it| it.get_name()).collect();
    service.call_cell(first.owner.cell, HoldFiles { names, reports, is_held }).await
}

pub(super) async fn hold_files(
    service: &Service,
    cell: CellId,
    call: &HoldFiles,
) -> Result<(), Error> {
    let HoldFiles { names, reports, is_held } = call.clone();
    let now = service.get_cell_time(&*service.host.read_cell(cell)?);
    let expiry = is_held.then_some(now + REPORT_RETENTION);
    service.propose_command(cell, SetHold { names, reports, expiry }).await
}

pub(super) fn locate_evidence(
    service: &Service,
    cell: CellId,
    &LocateEvidence(name): &LocateEvidence,
) -> Result<FileLocation, Error> {
    FileLocation::from_state(service, &*service.host.read_cell(cell)?, name)
}

/// Returns the part of `file` that starts at `offset`, for an operator.
pub(crate) async fn read_evidence(
    service: &Service,
    file: MediaKey,
    offset: u32,
) -> Result<FileBytes, Error> {
    let location = service.call_cell(file.owner.cell, LocateEvidence(file.get_name())).await?;
    location
        .read_range(service, super::files::select_range(file, offset, MAX_MEDIA_PART_BYTES))
        .await
}
