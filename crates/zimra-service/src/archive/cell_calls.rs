//! The archive's calls to the holder of a cell.

use zimra_protocol::{CellId, Error, MediaName};
use zimra_social::define_requests;
use zimra_social::streams::{RecordId, RecordProbe, ReplaceHolder};

use super::lost_erasures::{ReportErasures, delete_live_records};
use super::media::{
    FindDeletedMedia, ReportUnindexedFiles, find_deleted_media, repeat_completions,
};
use super::obsolete_copies::{CheckCopy, CopyUse, check_copy};
use super::reader::ArchiveRead;
use crate::Service;

define_requests! {
    Archive: CellCall -> CellReply {
        ArchiveRead -> Option<Vec<RecordId>>,
        RecordProbe -> (),
        ReplaceHolder -> (),
        CheckCopy -> CopyUse,
        FindDeletedMedia -> Vec<MediaName>,
        ReportErasures -> (),
        ReportUnindexedFiles -> (),
    }
}

pub(crate) async fn handle_cell_call(
    service: &Service,
    cell: CellId,
    call: &CellCall,
) -> Result<CellReply, Error> {
    match call {
        CellCall::ArchiveRead(read) => {
            Ok(CellReply::ArchiveRead(read.list_pending_erasures(&*service.host.read_cell(cell)?)))
        }
        CellCall::RecordProbe(command) => {
            service.propose_command(cell, command.clone()).await.map(CellReply::RecordProbe)
        }
        CellCall::ReplaceHolder(command) => {
            service.propose_command(cell, command.clone()).await.map(CellReply::ReplaceHolder)
        }
        CellCall::FindDeletedMedia(call) => {
            find_deleted_media(service, cell, call).map(CellReply::FindDeletedMedia)
        }
        CellCall::ReportErasures(call) => {
            Box::pin(delete_live_records(service, cell, call)).await.map(CellReply::ReportErasures)
        }
        CellCall::ReportUnindexedFiles(call) => {
            Box::pin(repeat_completions(service, call)).await.map(CellReply::ReportUnindexedFiles)
        }
        CellCall::CheckCopy(call) => {
            Box::pin(check_copy(service, call)).await.map(CellReply::CheckCopy)
        }
    }
}
