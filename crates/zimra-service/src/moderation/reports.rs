//! Making reports, and listing them for operators.
//!
//! The satellite copies the evidence, so a reporter cannot forge it, and its author cannot delete it. The
//! copy ignores blocks, or else an account could prevent reports by blocking its target. Files stay where
//! they are, under a hold in their owner's cell.

use serde::{Deserialize, Serialize};
use zimra_protocol::ErrorCode::{NotHolder, OutcomeUnknown};
use zimra_protocol::api::{Attachment, MessageContent, MessageRange, Response};
use zimra_protocol::limits::MAX_COMMENT_BYTES;
use zimra_protocol::moderation::{OpenReport, Report, ReportId, ReportReason, Target};
use zimra_protocol::{
    AccountKey, CellId, ConversationKey, Error, ErrorCode, MediaKey, PostKey, codec,
};
use zimra_social::moderation::{FileReport, ResolveReport, StoredReport, TargetKey};
use zimra_social::publishing::PostContent;
use zimra_social::streams::StreamKey;

use super::export::ReadAccount;
use super::targets::{decrypt_target, encrypt_target};
use crate::media::{Reservation, deliver_holds, has_file_effects, set_files_held};
use crate::validation::{check_size, create_field_error};
use crate::writes::{Caller, KeyScope, WriteId, WriteOperation};
use crate::{Service, messaging};

/// A report has up to two of the longest texts.
const PAGE_REPORT_COUNT: usize = 50;

/// Asks for the open reports of the called cell after this one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadReports(pub(super) u64);

/// Asks for the evidence of a post of the called cell, even if its author is suspended.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadPostEvidence(pub(super) PostKey);

/// The fields of a report that the satellite supplies.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Evidence {
    account: AccountKey,
    texts: Vec<String>,
    files: Vec<MediaKey>,
}

pub(crate) struct ReportWrite<'a>(TargetKey, ReportReason, &'a str);

impl<'a> WriteOperation<'a> for ReportWrite<'a> {
    type Input = (&'a Target, ReportReason, &'a str);
    type Identity = WriteId;

    fn prepare_write(
        caller: Caller<'a>,
        (target, reason, comment): Self::Input,
    ) -> Result<(Self, WriteId), Error> {
        check_size("comment", comment, MAX_COMMENT_BYTES)?;
        let target = decrypt_target(caller.service, target, |&id| {
            caller.service.shared.cipher.decrypt_account(id)
        })?;
        let id =
            WriteId::in_scope(caller, KeyScope::Account, &"report", &(&target, reason, comment));
        Ok((Self(target, reason, comment), id))
    }

    async fn apply_write(self, caller: Caller<'a>, id: WriteId) -> Result<Response, Error> {
        let (service, cell) = (caller.service, caller.account.cell);
        if !has_file_effects(service, cell)? {
            let evidence = self.read_evidence(caller).await?;
            let files = list_files(&evidence).to_vec();
            self.commit_report(caller, &id, evidence).await?;
            hold_files(service, cell, &files).await.map_err(Error::into_unknown_outcome)?;
            return Ok(Response::Done);
        }
        let mut reservation = Reservation::new(service, cell);
        let commit = async {
            // A record is deleted before its files, so one that outlasts their reservation had them then.
            let mut evidence = self.read_evidence(caller).await?;
            while reservation.add_files(service, list_files(&evidence)).await? {
                evidence = self.read_evidence(caller).await?;
            }
            Ok::<_, Error>(self.commit_report(caller, &id, evidence).await)
        };
        match commit.await {
            Ok(Ok(())) => {
                reservation.release_files(service).await.map_err(Error::into_unknown_outcome)?;
                Ok(Response::Done)
            }
            // The report may yet be committed.
            Ok(Err(error)) if matches!(error.code, OutcomeUnknown | NotHolder) => Err(error),
            Ok(Err(error)) | Err(error) => {
                service.spawn_task(async move |it| _ = reservation.release_files(&it).await);
                Err(error)
            }
        }
    }
}

impl ReportWrite<'_> {
    async fn read_evidence(&self, caller: Caller<'_>) -> Result<Option<Evidence>, Error> {
        let service = caller.service;
        match self.0 {
            Target::Account(account) => read_profile(service, account).await,
            Target::Post(post) => service.call_cell(post.author.cell, ReadPostEvidence(post)).await,
            Target::Message(conversation, sequence) => {
                read_message(service, caller.account, conversation, sequence).await
            }
            Target::File(_) | Target::Report(_) => {
                Err(create_field_error("target", "target must be an account, a post or a message"))
            }
        }
    }

    async fn commit_report(
        &self,
        Caller { service, account: reporter, .. }: Caller<'_>,
        id: &WriteId,
        evidence: Option<Evidence>,
    ) -> Result<(), Error> {
        let report = evidence.map(|Evidence { account, texts, files }| Report {
            reporter,
            account,
            target: self.0.clone(),
            reason: self.1,
            comment: self.2.into(),
            texts,
            files,
        });
        let (write, now) = (id.get_fingerprint(), service.host.get_time().wall);
        service.advance_clock(reporter.cell);
        let command = FileReport { index: reporter.index, report, write, now };
        service.propose_write(id, command).await.map(drop)
    }
}

fn list_files(evidence: &Option<Evidence>) -> &[MediaKey] {
    evidence.as_ref().map_or(&[], |it| &it.files)
}

/// Starts the holds of the open reports of `cell` that name `files`, under rules without notices.
async fn hold_files(service: &Service, cell: CellId, files: &[MediaKey]) -> Result<(), Error> {
    let sequences = {
        let state = service.host.read_cell(cell)?;
        let reports = state.reported_files.iter().filter(|(_, it)| *it == files);
        Vec::from_iter(reports.map(|(&sequence, _)| sequence))
    };
    let reports = Vec::from_iter(sequences.into_iter().map(|sequence| ReportId { cell, sequence }));
    set_files_held(service, reports, files, true).await
}

pub(super) async fn resolve_report(
    service: &Service,
    cell: CellId,
    &ResolveReport(sequence): &ResolveReport,
) -> Result<(), Error> {
    let files = service.host.read_cell(cell)?.reported_files.get(&sequence).cloned();
    let files = files.unwrap_or_default();
    if !has_file_effects(service, cell)? {
        // Earlier rules keep no name of a resolved report's files, so its hold ends first.
        set_files_held(service, vec![ReportId { cell, sequence }], &files, false).await?;
    }
    service.propose_command(cell, ResolveReport(sequence)).await?;
    if let Some(file) = files.first() {
        // After a failure, the outbox ends the hold.
        let delivery = deliver_holds(service, cell, &files, []);
        let _ = service.skip_if_unreachable(file.owner.cell, delivery).await;
    }
    Ok(())
}

fn list_descriptions<File>(attachments: &[Attachment<File>]) -> impl Iterator<Item = String> {
    attachments.iter().filter_map(|it| it.description.clone())
}

async fn read_profile(service: &Service, account: AccountKey) -> Result<Option<Evidence>, Error> {
    Ok(service.call_cell(account.cell, ReadAccount(account.index)).await?.map(|it| Evidence {
        account,
        files: Vec::from_iter(
            it.avatar.and_then(|it| service.shared.cipher.decrypt_media(it.media_id)),
        ),
        texts: vec![it.names.handle, it.names.display_name, it.bio],
    }))
}

pub(super) async fn read_post(service: &Service, post: PostKey) -> Result<Option<Evidence>, Error> {
    let record = service.read_record(StreamKey::Posts(post.author), post.sequence.into()).await?;
    Ok(record.as_ref().and_then(PostContent::from_record).map(|content| Evidence {
        account: post.author,
        texts: [content.text.into()]
            .into_iter()
            .chain(list_descriptions(&content.list_attachments()))
            .collect(),
        files: content.list_attachments().iter().map(|it| it.file).collect(),
    }))
}

/// Returns `None` unless `reporter` can read the record, and it has a text.
async fn read_message(
    service: &Service,
    reporter: AccountKey,
    conversation: ConversationKey,
    sequence: u64,
) -> Result<Option<Evidence>, Error> {
    let range = MessageRange::After(sequence.saturating_sub(1));
    let messages = match messaging::read_messages(service, reporter, conversation, range, 1).await {
        Err(error) if error.code == ErrorCode::NotFound => return Ok(None),
        result => result?.0,
    };
    let Some(message) = messages.into_iter().find(|it| it.sequence == sequence) else {
        return Ok(None);
    };
    let (MessageContent::Text(text)
    | MessageContent::TitleChanged(text)
    | MessageContent::Edit { text, .. }
    | MessageContent::Reaction { emoji: Some(text), .. }) = message.content
    else {
        return Ok(None);
    };
    let (cipher, details) = (&service.shared.cipher, message.details.unwrap_or_default());
    Ok(Some(Evidence {
        account: service.decrypt_account(message.sender_id)?,
        files: details
            .attachments
            .iter()
            .filter_map(|it| cipher.decrypt_media(it.file.media_id))
            .collect(),
        texts: [text]
            .into_iter()
            .chain(details.edit.map(|it| it.text))
            .chain(list_descriptions(&details.attachments))
            .collect(),
    }))
}

pub(super) async fn read_reports(
    service: &Service,
    cell: CellId,
    after: u64,
) -> Result<Vec<OpenReport>, Error> {
    let ranges = {
        let state = service.host.read_cell(cell)?;
        let open = state.reports.open.range(after.saturating_add(1)..).take(PAGE_REPORT_COUNT);
        Vec::from_iter(open.map(|(&it, _)| (StreamKey::Reports(cell), it..=it)))
    };
    let records = service.read_ranges(cell, &ranges).await?.concat();
    let reports = records.into_iter().map(|(sequence, record)| OpenReport {
        id: ReportId { cell, sequence },
        created_at: record.created_at,
        report: record
            .get_payload()
            .and_then(|it| codec::decode(it).ok())
            .map(|it| encrypt_report(service, it)),
    });
    Ok(reports.collect())
}

fn encrypt_report(service: &Service, report: StoredReport) -> Report {
    let cipher = &service.shared.cipher;
    Report {
        reporter: cipher.encrypt_account(report.reporter),
        account: cipher.encrypt_account(report.account),
        target: encrypt_target(service, &report.target),
        reason: report.reason,
        comment: report.comment,
        texts: report.texts,
        files: report.files.into_iter().map(|it| cipher.encrypt_media(it).media_id).collect(),
    }
}
