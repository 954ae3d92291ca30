//! Accounts, sessions and profiles.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::content::declare_writes;
use super::{ExportCursor, Media, PushSubscription};
use crate::hash::AddedField;
use crate::moderation::{ReportReason, Target};
use crate::{AccountId, RecoveryCode, SessionId, Timestamp, Token};

/// A request about an account.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "each variant describes its fields")]
pub enum AccountRequest {
    /// Creates an account whose home is the cell at the location. Returns `Credentials`.
    SignUp { handle: String, password: Password, latitude: f64, longitude: f64, source: u64 },
    /// Opens a session. Returns `Credentials`. `source`, here and in a sign-up, tells the sender's
    /// users apart, so that the wrong passwords of one do not throttle the others.
    SignIn { handle: String, password: Password, source: u64 },
    /// Returns the account's `Sessions`.
    ListSessions,
    /// Revokes a session and closes its event streams. Returns `Done`.
    RevokeSession { session_id: SessionId },
    /// Returns the `Profile` of an account, or the caller's own.
    GetProfile { account_id: Option<AccountId> },
    /// Returns the `Profile` of the account with the handle.
    LookUpHandle { handle: String },
    /// Changes the given fields. Returns the caller's `Profile`.
    UpdateProfile { display_name: Option<String>, bio: Option<String> },
    /// Returns the session's `Push`.
    GetPushStatus,
    /// Replaces or removes the session's subscription. Returns `Done`.
    SetPushSubscription { subscription: Option<Box<PushSubscription>> },
    /// Changes the password and revokes the other sessions. Returns `Done`.
    ChangePassword { current_password: Password, password: Password },
    /// Deletes the caller's account for good. Returns `Done`, also for a repeat by the same session.
    DeleteAccount { password: Password },
    /// Returns the visible `Accounts` with these ids and then with these handles, in order.
    GetAccounts { account_ids: Vec<AccountId>, handles: Vec<String> },
    /// Returns the visible `Accounts` whose handles start with `prefix`, by handle.
    SearchAccounts { prefix: String, limit: u32 },
    /// Returns the caller's `Settings`.
    GetSettings,
    /// Changes the given settings. Returns all `Settings`.
    UpdateSettings { share_read_position: Option<bool>, conversations_from: Option<ContactPolicy> },
    /// Returns a `RecoveryCode`, which replaces the caller's last one and ends with its password.
    CreateRecoveryCode { password: Password },
    /// Sets the password, revokes all sessions and opens one. It needs no token, and returns `Recovery`.
    Recover { handle: String, code: RecoveryCode, password: Password },
    /// Reports an account, post or message to the operators, with a copy of its text. Returns `Done`.
    Report { target: Target, reason: ReportReason, comment: String },
    /// Returns an `Export` page of the caller's data.
    Export { cursor: Option<ExportCursor> },
}

declare_writes! {
    AccountRequest {
        reads: Export, GetPushStatus, GetSettings, ListSessions, GetProfile, LookUpHandle, GetAccounts, SearchAccounts;
        SignUp { handle, password: _, latitude, longitude, source: _ } =>
            ([0_u8, 0], handle, latitude, longitude),
        SignIn { handle, password: _, source: _ } => ([0_u8, 1], handle),
        RevokeSession { session_id } => ([0_u8, 3], session_id),
        UpdateProfile { display_name, bio } => ([0_u8, 6], display_name, bio),
        SetPushSubscription { subscription } => ("push", subscription),
        ChangePassword { current_password: _, password: _ } => "password",
        DeleteAccount { password: _ } => "deletion",
        UpdateSettings { share_read_position, conversations_from } => (
            "settings",
            share_read_position,
            AddedField("conversations_from", *conversations_from),
        ),
        Report { target, reason, comment } => ("report", target, reason, comment),
        CreateRecoveryCode { password: _ } => "recovery code",
        Recover { handle, code: _, password: _ } => ("recovery", handle),
    }
}

/// A password. Its `Debug` form is redacted.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Password(pub String);

impl fmt::Debug for Password {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Password(redacted)")
    }
}

/// The result of a sign-up or sign-in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Credentials {
    /// The account.
    pub account_id: AccountId,
    /// The new session's token, which contains its id.
    pub token: Token,
}

/// The result of a recovery.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recovery {
    /// The account's only session.
    pub credentials: Credentials,
    /// The account's new code.
    pub code: RecoveryCode,
}

/// What an account has chosen for all of its devices.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settings {
    /// Whether peers learn how far the account has read. They learn of deliveries regardless.
    pub share_read_position: bool,
    /// Who may start a conversation with the account.
    pub conversations_from: ContactPolicy,
}

/// Who may start a conversation with an account, or add it to a group.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum ContactPolicy {
    /// Any account.
    Everyone,
    /// Any account, but it is a request unless the account follows that one.
    #[default]
    Requests,
    /// Only the accounts that it follows.
    Following,
}

/// One signed-in device.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SessionInfo {
    /// The session.
    pub session_id: SessionId,
    /// The time of sign-in.
    pub created_at: Timestamp,
    /// Whether this session made the request.
    pub is_current: bool,
}

/// The part of a profile that appears beside posts and conversations.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccountSummary {
    /// The account.
    pub account_id: AccountId,
    /// The unique handle, in lowercase.
    pub handle: String,
    /// The name to display, which is the handle until it is set.
    pub display_name: String,
}

/// An account as the caller sees it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Profile {
    /// The id and names.
    pub account: AccountSummary,
    /// The biography.
    pub bio: String,
    /// The time of sign-up.
    pub created_at: Timestamp,
    /// The number of followers, which may lag like a feed.
    pub follower_count: u64,
    /// The number of accounts followed.
    pub following_count: u32,
    /// The number of posts that are not deleted.
    pub post_count: u32,
    /// Whether the caller follows the account.
    pub following: bool,
    /// Whether the caller blocks the account.
    pub blocked: bool,
    /// The account's image.
    pub avatar: Option<Media>,
}
