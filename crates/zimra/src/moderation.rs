//! The commands that act on accounts and content, and those that print reports and the log.

use std::collections::BTreeSet;
use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use clap::ArgGroup;
use serde_json::{Value, json};
use zimra_admin::{AdminClient, CellListing, Moderator};
use zimra_protocol::admin::AccountSelector;
use zimra_protocol::moderation::{
    Act, ActKind, LoggedAct, ModerationRequest, ModerationResponse, OpenReport, PublicReportId,
    ReportId, Target,
};
use zimra_protocol::{AccountId, ConversationId, MediaId, PostId, Timestamp};

use crate::arguments::ClusterArguments;

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Suspend or reinstate an account
    Suspend {
        #[command(flatten)]
        account: AccountArguments,
        /// Reinstate the account
        #[arg(long)]
        undo: bool,
        #[command(flatten)]
        act: ActArguments,
    },
    /// Print a code with which an account's owner can set a new password within 24 hours
    IssueRecoveryCode {
        #[command(flatten)]
        account: AccountArguments,
        #[command(flatten)]
        act: ActArguments,
    },
    /// List or resolve users' reports
    Reports {
        #[command(subcommand)]
        command: ReportsCommand,
    },
    /// Delete one post, message or file
    TakeDown {
        #[command(flatten)]
        content: ContentArguments,
        #[command(flatten)]
        act: ActArguments,
    },
    /// Print an account's data, as JSON lines
    ExportAccount {
        #[command(flatten)]
        account: AccountArguments,
        #[command(flatten)]
        act: ActArguments,
    },
    /// Save a file, also a deleted one that an open report names, and print its content type
    ExportFile {
        /// The file
        #[arg(long, value_name = "ID", allow_hyphen_values = true)]
        media_id: MediaId,
        /// The path to write
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
        #[command(flatten)]
        act: ActArguments,
    },
    /// Delete an account, with its posts and the text of its messages
    DeleteAccount {
        #[command(flatten)]
        account: AccountArguments,
        /// Confirm that this cannot be undone
        #[arg(long)]
        yes: bool,
        #[command(flatten)]
        act: ActArguments,
    },
    /// Print what operators have done to accounts and content, as JSON lines, oldest first
    OperatorLog(ClusterArguments),
}

#[derive(clap::Args)]
#[command(group = ArgGroup::new("account").required(true).args(["handle", "account_id"]))]
pub(crate) struct AccountArguments {
    /// The account's handle
    handle: Option<String>,
    /// The account's id
    #[arg(long, value_name = "ID", allow_hyphen_values = true)]
    account_id: Option<AccountId>,
}

impl AccountArguments {
    fn into_target(self) -> Target<AccountSelector> {
        let handle = self.handle.map(|handle| handle.trim().trim_start_matches('@').to_owned());
        let account =
            handle.map(AccountSelector::Handle).or(self.account_id.map(AccountSelector::Id));
        Target::Account(account.expect("the argument group is required"))
    }
}

#[derive(clap::Subcommand)]
pub(crate) enum ReportsCommand {
    /// Print the open reports, as JSON lines, oldest first
    List(ClusterArguments),
    /// Close a report, and erase its evidence
    Resolve {
        /// The report's id
        report_id: PublicReportId,
        /// First delete the reported post or message
        #[arg(long)]
        delete: bool,
        #[command(flatten)]
        act: ActArguments,
    },
}

#[derive(clap::Args)]
#[command(group = ArgGroup::new("content").required(true).args(["post_id", "conversation_id", "media_id"]))]
pub(crate) struct ContentArguments {
    /// The post
    #[arg(long, value_name = "ID", allow_hyphen_values = true)]
    post_id: Option<PostId>,
    /// The conversation of the message
    #[arg(long, value_name = "ID", allow_hyphen_values = true, requires = "sequence")]
    conversation_id: Option<ConversationId>,
    /// The sequence number of the message
    #[arg(long, value_name = "N", conflicts_with_all = ["post_id", "media_id"])]
    sequence: Option<u64>,
    /// The file
    #[arg(long, value_name = "ID", allow_hyphen_values = true)]
    media_id: Option<MediaId>,
}

impl ContentArguments {
    fn into_target(self) -> Target<AccountSelector> {
        let message =
            self.conversation_id.zip(self.sequence).map(|(id, it)| Target::Message(id, it));
        let target = message.or(self.post_id.map(Target::Post)).or(self.media_id.map(Target::File));
        target.expect("the argument group is required")
    }
}

/// What the log records about a command.
#[derive(clap::Args)]
pub(crate) struct ActArguments {
    /// Your name, for the log
    #[arg(long, value_name = "NAME", env = "USER", default_value = "unknown")]
    operator: String,
    /// The reason, for the log
    #[arg(long, value_name = "TEXT", default_value = "", hide_default_value = true)]
    reason: String,
    #[command(flatten)]
    cluster: ClusterArguments,
}

impl ActArguments {
    fn build_act(
        &self,
        kind: ActKind,
        target: Target<AccountSelector>,
    ) -> Act<Target<AccountSelector>> {
        Act { kind, target, operator: self.operator.clone(), reason: self.reason.clone() }
    }

    fn build_request(&self, kind: ActKind, target: Target<AccountSelector>) -> ModerationRequest {
        ModerationRequest::Perform { act: self.build_act(kind, target), key: rand::random() }
    }

    async fn perform_act(
        &self,
        kind: ActKind,
        target: Target<AccountSelector>,
    ) -> Result<ModerationResponse> {
        let admin = self.cluster.create_admin_client()?;
        Moderator::new(&admin).await?.send_request(self.build_request(kind, target)).await
    }
}

impl Command {
    pub(crate) async fn run(self) -> Result<()> {
        match self {
            Self::Suspend { account, undo, act } => {
                let kind = if undo { ActKind::Reinstate } else { ActKind::Suspend };
                act.perform_act(kind, account.into_target()).await?;
                println!("The account is {}.", if undo { "reinstated" } else { "suspended" });
            }
            Self::IssueRecoveryCode { account, act } => {
                let response = act.perform_act(ActKind::IssueRecoveryCode, account.into_target());
                let ModerationResponse::RecoveryCode(code) = response.await? else {
                    bail!("expected a recovery code");
                };
                println!("{}", code.to_text());
            }
            Self::Reports { command: ReportsCommand::List(cluster) } => {
                print_reports(&cluster).await?
            }
            Self::Reports { command: ReportsCommand::Resolve { report_id, delete, act } } => {
                resolve_report(&act, report_id, delete).await?;
                println!("The report is resolved.");
            }
            Self::TakeDown { content, act } => {
                act.perform_act(ActKind::Delete, content.into_target()).await?;
                println!("It is deleted.");
            }
            Self::ExportAccount { account, act } => {
                print_export(&act, account.into_target()).await?
            }
            Self::ExportFile { media_id, output, act } => {
                save_file(&act, media_id, &output).await?
            }
            Self::DeleteAccount { account, yes, act } => {
                ensure!(
                    yes,
                    "deleting an account cannot be undone: pass --yes, or use `zimra suspend`"
                );
                act.perform_act(ActKind::Delete, account.into_target()).await?;
                println!("The account is deleted.");
            }
            Self::OperatorLog(cluster) => print_log(&cluster).await?,
        }
        Ok(())
    }
}

async fn print_export(arguments: &ActArguments, target: Target<AccountSelector>) -> Result<()> {
    let admin = arguments.cluster.create_admin_client()?;
    let (moderator, act, key) = (
        Moderator::new(&admin).await?,
        arguments.build_act(ActKind::Export, target),
        rand::random(),
    );
    let mut request = Some(ModerationRequest::Perform { act: act.clone(), key });
    while let Some(current) = request {
        let ModerationResponse::Export(page) = moderator.send_request(current).await? else {
            bail!("expected a page of the export")
        };
        request = page.next_cursor.map(|cursor| ModerationRequest::ContinueExport {
            act: act.clone(),
            key,
            cursor,
        });
        writeln!(std::io::stdout(), "{}", zimra_terminal::encode_export_page(*page)?)?;
    }
    Ok(())
}

async fn save_file(arguments: &ActArguments, media_id: MediaId, path: &Path) -> Result<()> {
    let admin = arguments.cluster.create_admin_client()?;
    let (moderator, mut content) = (Moderator::new(&admin).await?, Vec::new());
    let (act, key) = (arguments.build_act(ActKind::Export, Target::File(media_id)), rand::random());
    loop {
        let offset = content.len() as u32;
        let request = ModerationRequest::ExportFile { act: act.clone(), key, offset };
        let ModerationResponse::FilePart(file, bytes) = moderator.send_request(request).await?
        else {
            bail!("expected the part of the file at offset {offset}")
        };
        content.extend_from_slice(&bytes.0);
        if content.len() >= file.byte_count as usize {
            std::fs::write(path, content)
                .with_context(|| format!("cannot write {}", path.display()))?;
            println!("{}", file.media_type.as_str());
            return Ok(());
        }
    }
}

fn extract_reports(response: ModerationResponse) -> Option<Vec<(u64, OpenReport)>> {
    let ModerationResponse::Reports(reports) = response else { return None };
    Some(reports.into_iter().map(|it| (it.id.sequence, it)).collect())
}

async fn resolve_report(
    arguments: &ActArguments,
    public_id: PublicReportId,
    deletes_content: bool,
) -> Result<()> {
    let admin = arguments.cluster.create_admin_client()?;
    // Its satellites have this machine's `restore_generation`.
    let moderator = Moderator::new(&admin).await?;
    ensure!(
        public_id == build_public_id(&admin, public_id.id),
        "report {public_id} is from before a restore, which changed all ids: see `zimra reports list`"
    );
    if deletes_content {
        let target = find_reported_content(&moderator, public_id).await?;
        moderator.send_request(arguments.build_request(ActKind::Delete, target)).await?;
    }
    let request = arguments.build_request(ActKind::Resolve, Target::Report(public_id.id));
    moderator.send_request(request).await.map(drop)
}

fn build_public_id(admin: &AdminClient, id: ReportId) -> PublicReportId {
    PublicReportId { id, restore_generation: admin.get_cluster().config.restore_generation }
}

async fn find_reported_content(
    moderator: &Moderator<'_>,
    public_id @ PublicReportId { id, .. }: PublicReportId,
) -> Result<Target<AccountSelector>> {
    let request =
        ModerationRequest::ListReports { cell: id.cell, after: id.sequence.saturating_sub(1) };
    let reports = extract_reports(moderator.send_request(request).await?);
    let report =
        reports.into_iter().flatten().find_map(|(_, it)| it.report.filter(|_| it.id == id));
    match report.map(|it| it.target) {
        Some(Target::Post(id)) => Ok(Target::Post(id)),
        Some(Target::Message(id, sequence)) => Ok(Target::Message(id, sequence)),
        Some(_) => {
            bail!(
                "report {public_id} is about an account: use `zimra suspend` or `zimra delete-account`"
            )
        }
        None => bail!("report {public_id} is not open"),
    }
}

async fn print_reports(cluster: &ClusterArguments) -> Result<()> {
    let admin = cluster.create_admin_client()?;
    let build_request = |cell, after| ModerationRequest::ListReports { cell, after };
    let listing =
        Moderator::new(&admin).await?.read_all_cells(build_request, extract_reports).await?;
    print_listing(listing, |OpenReport { id, created_at, report }| {
        let id = build_public_id(&admin, id);
        let Some(report) = report else {
            return (created_at, json!({"report_id": id.to_string(), "reason": "lost"}));
        };
        let line = json!({
            "report_id": id.to_string(),
            "reporter_id": report.reporter.to_string(),
            "account_id": report.account.to_string(),
            "target": describe_target(&admin, &report.target),
            "reason": report.reason,
            "comment": report.comment,
            "texts": report.texts,
            "media_ids": Vec::from_iter(report.files.iter().map(MediaId::to_string)),
        });
        (created_at, line)
    })
}

async fn print_log(cluster: &ClusterArguments) -> Result<()> {
    let admin = cluster.create_admin_client()?;
    let extract_page = |response| match response {
        ModerationResponse::Acts(acts) => {
            Some(acts.into_iter().map(|it| (it.sequence, it)).collect())
        }
        _ => None,
    };
    let build_request = |cell, after| ModerationRequest::ListActs { cell, after };
    let mut listing: CellListing<LoggedAct> =
        Moderator::new(&admin).await?.read_all_cells(build_request, extract_page).await?;
    let mut keys = BTreeSet::new();
    listing.items.retain(|entry| keys.insert(entry.key));
    print_listing(listing, |LoggedAct { created_at, act, .. }| {
        let Some(Act { kind, target, operator, reason }) = act else {
            return (created_at, json!({"act": "lost"}));
        };
        let target = describe_target(&admin, &target);
        (created_at, json!({"act": kind, "target": target, "operator": operator, "reason": reason}))
    })
}

fn describe_target(admin: &AdminClient, target: &Target) -> Value {
    match target {
        Target::Account(id) => json!({"account_id": id.to_string()}),
        Target::Post(id) => json!({"post_id": id.to_string()}),
        Target::Message(id, sequence) => {
            json!({"conversation_id": id.to_string(), "sequence": sequence})
        }
        Target::File(id) => json!({"media_id": id.to_string()}),
        Target::Report(id) => json!({"report_id": build_public_id(admin, *id).to_string()}),
    }
}

/// Prints one line for each item, oldest first, and then fails if a cell did not answer.
fn print_listing<T>(
    listing: CellListing<T>,
    describe_item: impl Fn(T) -> (Timestamp, Value),
) -> Result<()> {
    let mut lines = Vec::from_iter(listing.items.into_iter().map(describe_item));
    lines.sort_by_key(|(time, _)| *time);
    for (Timestamp(unix_us), mut line) in lines {
        line["created_at"] =
            format!("{:.3}", jiff::Timestamp::from_microsecond(unix_us as i64)?).into();
        writeln!(std::io::stdout(), "{line}")?;
    }
    let failures =
        Vec::from_iter(listing.failures.iter().map(|(cell, error)| format!("{cell} ({error:#})")));
    ensure!(failures.is_empty(), "the list lacks these cells: {}", failures.join(", "));
    Ok(())
}
