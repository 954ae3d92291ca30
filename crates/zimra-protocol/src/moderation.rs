//! What operators do to accounts and their content, the log of it, and users' reports.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::admin::AccountSelector;
use crate::api::{ExportCursor, ExportPage, FileBytes, Media};
use crate::{
    AccountId, CellId, ConversationId, MediaId, ParseIdError, PostId, RecoveryCode, Timestamp,
};

/// An operator's request, which any worker of any satellite routes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "each variant describes its fields")]
pub enum ModerationRequest {
    /// Logs `act` in the cell of its target, and then performs it. All attempts of one command have
    /// the same random `key`, so that a delayed one cannot reverse a later command.
    Perform { act: Act<Target<AccountSelector>>, key: [u8; 16] },
    /// Like `Perform` of an [`ActKind::Export`], for the `Export` page at `cursor`.
    ContinueExport { act: Act<Target<AccountSelector>>, key: [u8; 16], cursor: ExportCursor },
    /// Like `Perform` of an [`ActKind::Export`] of a file, for the `FilePart` at `offset`.
    ExportFile { act: Act<Target<AccountSelector>>, key: [u8; 16], offset: u32 },
    /// Returns all `Cells`.
    ListCells,
    /// Returns the next `Acts` of the log of `cell`. An empty page ends it.
    ListActs { cell: CellId, after: u64 },
    /// Returns the next open `Reports` of `cell`. An empty page ends them.
    ListReports { cell: CellId, after: u64 },
}

/// The result of a [`ModerationRequest`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the requests describe the variants")]
pub enum ModerationResponse {
    Done,
    RecoveryCode(RecoveryCode),
    Cells(Vec<CellId>),
    Acts(Vec<LoggedAct>),
    Reports(Vec<OpenReport>),
    Export(Box<ExportPage>),
    FilePart(Media, FileBytes),
}

/// What an operator does. A cell stores it with keys in place of the ids of `target`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Act<T = Target> {
    /// What happens to `target`.
    pub kind: ActKind,
    /// The subject of the act.
    pub target: T,
    /// The name that the operator gave. All operators share one credential.
    pub operator: String,
    /// The operator's explanation, which may be empty.
    pub reason: String,
}

impl<T> Act<T> {
    /// Returns the act with another form of its target.
    pub fn with_target<U>(self, target: U) -> Act<U> {
        Act { kind: self.kind, target, operator: self.operator, reason: self.reason }
    }
}

/// What an [`Act`] does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ActKind {
    /// Suspends an account.
    Suspend,
    /// Ends a suspension.
    Reinstate,
    /// Returns a `RecoveryCode` for an account.
    IssueRecoveryCode,
    /// Returns the first `Export` page of an account, or the first `FilePart` of a file.
    Export,
    /// Deletes an account, post, message or file, as its owner could.
    Delete,
    /// Closes a report, and erases its evidence.
    Resolve,
}

/// The subject of an [`Act`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Target<Account = AccountId, Post = PostId, Conversation = ConversationId, File = MediaId> {
    /// An account.
    Account(Account),
    /// A post.
    Post(Post),
    /// A record of a conversation.
    Message(Conversation, u64),
    /// A file.
    File(File),
    /// A report.
    Report(ReportId),
}

/// An entry of a cell's log of acts.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LoggedAct {
    /// The position in the log.
    pub sequence: u64,
    /// A retry can add another entry with this key.
    pub key: [u8; 16],
    /// The time of the request.
    pub created_at: Timestamp,
    /// `None` if the archive has lost the entry.
    pub act: Option<Act>,
}

/// Names a report by its reporter's cell, so only operators see it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ReportId {
    /// The cell that stores the report.
    pub cell: CellId,
    /// The position among that cell's reports.
    pub sequence: u64,
}

/// A [`ReportId`] as operators see it. A restored cluster assigns the lost sequence numbers again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PublicReportId {
    /// The report.
    pub id: ReportId,
    /// The `restore_generation` in which `id` was listed. The text form omits 0.
    pub restore_generation: u64,
}

impl fmt::Display for PublicReportId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:x}-{}", self.id.cell.0, self.id.sequence)?;
        match self.restore_generation {
            0 => Ok(()),
            generation => write!(formatter, "-{generation:x}"),
        }
    }
}

impl FromStr for PublicReportId {
    type Err = ParseIdError;

    fn from_str(text: &str) -> Result<Self, ParseIdError> {
        let (cell, rest) = text.trim().split_once('-').ok_or(ParseIdError)?;
        let (sequence, generation) = rest.split_once('-').unwrap_or((rest, "0"));
        let cell = u32::from_str_radix(cell, 16).ok().filter(|it| it >> CellId::BIT_COUNT == 0);
        let id = ReportId {
            cell: CellId(cell.ok_or(ParseIdError)?),
            sequence: sequence.parse().ok().ok_or(ParseIdError)?,
        };
        let restore_generation = u64::from_str_radix(generation, 16).ok().ok_or(ParseIdError)?;
        Ok(Self { id, restore_generation })
    }
}

/// Why a user reports something.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[expect(missing_docs, reason = "the names are those that users choose from")]
pub enum ReportReason {
    Spam,
    Harassment,
    Illegal,
    Other,
}

/// A report with its evidence. A cell stores it with keys in place of ids.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Report<Account = AccountId, T = Target, File = MediaId> {
    /// The account that made the report.
    pub reporter: Account,
    /// The reported account, or the author of the reported content.
    pub account: Account,
    /// An account, post or message.
    pub target: T,
    /// The reporter's reason.
    pub reason: ReportReason,
    /// The reporter's explanation, which may be empty.
    pub comment: String,
    /// Copies of a post's text, of a message's text and latest edit, or of an account's handle, display
    /// name and bio, and then of the attachments' descriptions.
    pub texts: Vec<String>,
    /// The attachments or the avatar. They are not erased while the report is open.
    pub files: Vec<File>,
}

/// A report that is neither resolved nor expired.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct OpenReport {
    /// The id.
    pub id: ReportId,
    /// The time of the report.
    pub created_at: Timestamp,
    /// `None` if the archive has lost the report.
    pub report: Option<Report>,
}
