//! The commands that change accounts. Each may be applied twice, or late.

use serde::{Deserialize, Serialize};
use zimra_protocol::Timestamp;

use super::{
    BucketRate, CreateRecoveryCode, DeleteAccount, EraseAccountData, FinishSignUp,
    IssueRecoveryCode, PasswordHash, RecordErasure, RecoverAccount, SaveBucket, SourceHash,
    TokenHash, WriteFingerprint,
};
use crate::define_requests;
use crate::streams::{Append, AppendOutcome};

/// Adds an account and returns its index. Nobody can reach it until its handle is claimed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CreateAccount {
    /// The normalized handle.
    pub handle: String,
    /// Its random salt also identifies a repeat of this command.
    pub password: PasswordHash,
    /// The holder's time.
    pub now: Timestamp,
}

/// The result of verifying a password, which takes effect only when it is committed.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PasswordCheck {
    /// The salt of the hash that the password matched, or `None` for a wrong password.
    pub matched_salt: Option<[u8; 16]>,
    /// An unpredictable number that identifies the attempt.
    pub attempt: u32,
    /// The limit on failed logins.
    pub rate: BucketRate,
    /// The time of the attempt.
    pub now: Timestamp,
}

/// Opens a session and returns its number.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OpenSession {
    /// The account, the verdict and the token.
    pub sign_in: OpenSessionV1,
    /// Where the sign-in comes from.
    pub source: SourceHash,
}

/// [`OpenSession`] as versions up to 0.3.0 logged it, with one limit for all sources.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OpenSessionV1 {
    /// The account.
    pub index: u32,
    /// The verification of the account's password.
    pub check: PasswordCheck,
    /// The hash of the new token.
    pub token_hash: TokenHash,
}

/// Closes a session.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RevokeSession {
    /// The account.
    pub index: u32,
    /// The session.
    pub session_number: u32,
}

/// Replaces the password, and closes all sessions but the caller's.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChangePassword {
    /// The account.
    pub index: u32,
    /// The caller's session.
    pub session_number: u32,
    /// The verification of the current password.
    pub check: PasswordCheck,
    /// The hash of the new password.
    pub password: PasswordHash,
    /// Identifies a repeat.
    pub write: Option<WriteFingerprint>,
}

/// Replaces the hash of a password in another Unicode form, unless the password has changed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NormalizePassword {
    /// The account.
    pub index: u32,
    /// The hash of the password in NFC, with the stored salt.
    pub password: PasswordHash,
}

/// What identifies a write that has a password, besides its request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HashInputs {
    /// The caller's session.
    pub session_number: u32,
    /// The `memory_kib` and `iteration_count` with which its passwords are hashed.
    pub cost: (u32, u32),
}

/// Returns the inputs of the first [`crate::RecordedWrite`] of this command that had the same query.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PinHashInputs(pub HashInputs);

/// Changes the given fields of a profile.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UpdateProfile {
    /// The account.
    pub index: u32,
    /// The new display name. An empty one restores the handle.
    pub display_name: Option<String>,
    /// The new biography.
    pub bio: Option<String>,
    /// Identifies a repeat.
    pub write: Option<WriteFingerprint>,
    /// The holder's time.
    pub now: Timestamp,
}

/// Suspends or reinstates an account.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SetSuspended {
    /// The account.
    pub index: u32,
    /// Whether the account's requests are refused.
    pub is_suspended: bool,
    /// Identifies a repeat.
    pub write: WriteFingerprint,
    /// The time of the request.
    pub now: Timestamp,
}

/// Changes nothing, and is refused while the account with this index is suspended.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RequireUnsuspended(pub u32);

/// Is refused as `Suspended`, which a [`crate::RecordedWrite`] stores for the copies still in flight.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RefuseWrite;

/// Like [`RefuseWrite`], for a message or post whose key is new.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RefuseAppend(pub Append);

define_requests! {
    Accounts: Command -> Outcome {
        CreateAccount -> u32,
        OpenSessionV1 -> u32,
        RevokeSession -> (),
        ChangePassword -> (),
        UpdateProfile -> (),
        SetSuspended -> (),
        OpenSession -> u32,
        DeleteAccount -> (),
        EraseAccountData -> (),
        RecordErasure -> (),
        NormalizePassword -> (),
        RequireUnsuspended -> (),
        FinishSignUp -> (),
        SaveBucket -> (),
        RefuseWrite -> (),
        RefuseAppend -> AppendOutcome,
        CreateRecoveryCode -> (),
        IssueRecoveryCode -> (),
        RecoverAccount -> (),
        PinHashInputs -> HashInputs,
    }
}
