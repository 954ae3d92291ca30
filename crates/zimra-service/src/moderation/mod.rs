//! The requests of operators.
//!
//! An act is logged in the cell of its target before it is performed. So none is missing from the log,
//! and none needs a further cell to be available.

mod export;
mod export_cursors;
mod reports;
mod targets;
#[cfg(test)]
pub(crate) mod tests;

use serde::{Deserialize, Serialize};
use zimra_protocol::admin::AccountSelector;
use zimra_protocol::api::{ExportCursor, ExportPage, ExportedAccount};
use zimra_protocol::hash::hash_value;
use zimra_protocol::limits::MAX_PAGE_ITEMS;
use zimra_protocol::moderation::{
    Act, ActKind, LoggedAct, ModerationRequest, ModerationResponse, OpenReport, Target,
};
use zimra_protocol::{AccountKey, CellId, Error, IdempotencyKey, codec};
use zimra_social::media::DeleteMedia;
use zimra_social::moderation::{CloseAccount, LogAct, ResolveReport, TargetKey};
use zimra_social::streams::StreamKey;

pub(crate) use export::export_page;
use export::{ExportAccount, ReadAccount};
pub(crate) use export_cursors::keep_plain_cursors;
pub(crate) use reports::ReportWrite;
use reports::{ReadPostEvidence, ReadReports};
use targets::{encrypt_target, resolve_target};

use crate::calls::define_cell_calls;
use crate::messaging::TakeDownMessage;
use crate::publishing::TakeDownPost;
use crate::validation::{check_size, create_field_error};
use crate::{Service, accounts};

/// The greatest size of an operator's name, and of a reason.
const MAX_NOTE_BYTES: usize = 1024;

/// Asks for the entries of the called cell's log after this one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadActs(u64);

define_cell_calls! {
    Moderation(service, cell, call) {
        LogAct -> () = service.propose_command(cell, call.clone()).await,
        ReadActs -> Vec<LoggedAct> = read_acts(service, cell, call.0).await,
        ReadReports -> Vec<OpenReport> = reports::read_reports(service, cell, call.0).await,
        ResolveReport -> () = reports::resolve_report(service, cell, call).await,
        ReadPostEvidence -> Option<reports::Evidence> = reports::read_post(service, call.0).await,
        ReadAccount -> Option<Box<ExportedAccount>> = export::read_account(service, AccountKey { cell, index: call.0 }, None),
        ExportAccount -> Box<ExportPage> = export::export_account(service, cell, call).await,
        CloseAccount -> () = accounts::close_account(service, cell, call).await,
        TakeDownPost -> () = crate::publishing::take_down_post(service, call).await,
        TakeDownMessage -> () = crate::messaging::take_down_message(service, call).await,
    }
}

pub(crate) async fn handle_request(
    service: &Service,
    request: ModerationRequest,
) -> Result<ModerationResponse, Error> {
    match request {
        ModerationRequest::Perform { act, key } => perform_act(service, act, key, None, 0).await,
        ModerationRequest::ContinueExport { act, key, cursor } => {
            perform_act(service, Act { kind: ActKind::Export, ..act }, key, Some(cursor), 0).await
        }
        ModerationRequest::ExportFile { act, key, offset } => {
            perform_act(service, Act { kind: ActKind::Export, ..act }, key, None, offset).await
        }
        ModerationRequest::ListReports { cell, after } => {
            service.call_cell(cell, ReadReports(after)).await.map(ModerationResponse::Reports)
        }
        ModerationRequest::ListCells => {
            service.host.list_cells().await.map(ModerationResponse::Cells)
        }
        ModerationRequest::ListActs { cell, after } => {
            service.call_cell(cell, ReadActs(after)).await.map(ModerationResponse::Acts)
        }
    }
}

async fn perform_act(
    service: &Service,
    act: Act<Target<AccountSelector>>,
    key: [u8; 16],
    export_cursor: Option<ExportCursor>,
    file_offset: u32,
) -> Result<ModerationResponse, Error> {
    check_size("operator", &act.operator, MAX_NOTE_BYTES)?;
    check_size("reason", &act.reason, MAX_NOTE_BYTES)?;
    let (kind, (target, cell)) = (act.kind, resolve_target(service, &act.target).await?);
    // A recovery code follows from `key`, so the log must not have that.
    let (act, now) = (act.with_target(target.clone()), service.host.get_time().wall);
    service.call_cell(cell, LogAct { act, key: hash_value(&key), now }).await?;
    match (kind, target) {
        (ActKind::Suspend | ActKind::Reinstate, Target::Account(account)) => {
            accounts::suspend_account(service, account, kind == ActKind::Suspend, key).await?
        }
        (ActKind::IssueRecoveryCode, Target::Account(account)) => {
            let code = accounts::issue_code(service, account, key).await?;
            crate::standby::wait_for_standby(service, cell).await?;
            return Ok(ModerationResponse::RecoveryCode(code));
        }
        (ActKind::Export, Target::Account(account)) => {
            let page = service.call_cell(cell, ExportAccount(account.index, export_cursor)).await;
            return page.map(ModerationResponse::Export);
        }
        (ActKind::Export, Target::File(file)) => {
            let bytes = crate::media::read_evidence(service, file, file_offset).await?;
            return Ok(ModerationResponse::FilePart(
                service.shared.cipher.encrypt_media(file),
                bytes,
            ));
        }
        (ActKind::Delete, Target::Account(account)) => {
            service.call_cell(cell, CloseAccount(account.index)).await?
        }
        (ActKind::Delete, Target::Post(post)) => {
            service.call_cell(cell, TakeDownPost(post)).await?
        }
        (ActKind::Delete, Target::Message(conversation, sequence)) => {
            service.call_cell(cell, TakeDownMessage(conversation, sequence)).await?
        }
        (ActKind::Delete, Target::File(file)) => {
            service.call_cell(cell, DeleteMedia(vec![file.get_name()])).await?
        }
        (ActKind::Resolve, Target::Report(id)) => {
            service.call_cell(cell, ResolveReport(id.sequence)).await?
        }
        _ => {
            return Err(create_field_error(
                "target",
                format!("{kind:?} does not apply to this target"),
            ));
        }
    }
    if matches!(kind, ActKind::Suspend | ActKind::Delete) {
        crate::standby::wait_for_standby(service, cell).await?;
    }
    Ok(ModerationResponse::Done)
}

async fn read_acts(service: &Service, cell: CellId, after: u64) -> Result<Vec<LoggedAct>, Error> {
    let sequences = after.saturating_add(1)..=after.saturating_add(MAX_PAGE_ITEMS.into());
    let records = service.read_records(StreamKey::Acts(cell), sequences).await?;
    let entries = records.into_iter().map(|(sequence, record)| {
        let act = record.get_payload().and_then(|it| codec::decode::<Act<TargetKey>>(it).ok());
        let key = match record.idempotency_key {
            Some(IdempotencyKey::TimeOrdered(key)) => key,
            _ => hash_value(&(cell, sequence)),
        };
        let act = act.map(|it| {
            let target = encrypt_target(service, &it.target);
            it.with_target(target)
        });
        LoggedAct { sequence, key, created_at: record.created_at, act }
    });
    Ok(entries.collect())
}
