//! Keeps the files that open reports name, and reads them for operators.

use serde::{Deserialize, Serialize};
use zimra_protocol::api::FileBytes;
use zimra_protocol::limits::{MAX_MEDIA_PART_BYTES, REPORT_RETENTION};
use zimra_protocol::moderation::ReportId;
use zimra_protocol::{CellId, Error, MediaKey, MediaName};
use zimra_social::media::SetHold;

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

/// Starts or ends the holds of `reports` on `files`, which have one owner.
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
