//! [`Account`]: one user's profile, password hash and sessions.

use std::fmt;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use zimra_protocol::hash::hash_bytes;
use zimra_protocol::limits::MAX_SESSIONS;
use zimra_protocol::{Error, ErrorCode, Timestamp};

use super::TokenBucket;
use super::recent_writes::AccountWrites;
use crate::Rules;

/// Starts the output of a [`PasswordHash::to_verifier`]. One in 2^64 other outputs has it too.
const VERIFIER_PREFIX: [u8; 8] = *b"verifier";

/// The truncated SHA-256 hash of a token's secret.
pub type TokenHash = [u8; 16];

/// An Argon2id hash with its parameters, so that a change of configuration invalidates no password.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct PasswordHash {
    /// The memory that the hash fills.
    pub memory_kib: u32,
    /// The number of passes over that memory.
    pub iteration_count: u32,
    /// The salt.
    pub salt: [u8; 16],
    /// The output of Argon2id, or its hash after [`Self::to_verifier`].
    pub output: [u8; 32],
}

impl PasswordHash {
    /// Returns `memory_kib` and `iteration_count`.
    pub fn get_cost(&self) -> (u32, u32) {
        (self.memory_kib, self.iteration_count)
    }

    /// Replaces the output with its hash, unless it is one. That still verifies a password, but no
    /// longer reveals the tokens, which derive from the output.
    pub fn to_verifier(mut self) -> Self {
        if !self.output.starts_with(&VERIFIER_PREFIX) {
            let hash: [u8; 24] = hash_bytes(&self.output);
            self.output.copy_from_slice(&[&VERIFIER_PREFIX[..], &hash].concat());
        }
        self
    }

    /// Returns the form in which a cell with `rules` stores the hash.
    pub fn to_stored(self, rules: Rules) -> Self {
        if rules >= Rules::V0_7 { self.to_verifier() } else { self }
    }
}

impl fmt::Debug for PasswordHash {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("PasswordHash(redacted)")
    }
}

/// One signed-in device.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Session {
    /// The session's number within its account.
    pub number: u32,
    /// The time of sign-in.
    pub created_at: Timestamp,
    /// Apart from failed logins, so that nobody else can keep this session from confirming the password.
    pub failed_password_changes: TokenBucket,
    token_hash: TokenHash,
}

/// An account in its home cell.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Account {
    /// The handle, in lowercase. It is empty once the account is deleted.
    pub handle: Box<str>,
    /// Empty until it is set.
    pub(super) display_name: Box<str>,
    /// The biography.
    pub bio: Box<str>,
    /// The time of sign-up.
    pub created_at: Timestamp,
    /// An imported account has no password.
    pub password: Option<Box<PasswordHash>>,
    /// The open sessions, oldest first.
    pub sessions: SmallVec<[Session; 1]>,
    /// The number of sessions ever opened.
    pub next_session_number: u32,
    /// The shared bucket of [`super::SignInLimits`].
    pub failed_logins: TokenBucket,
    /// Identifies the last failed login, so that a repeated command takes no second token.
    pub(super) last_failed_attempt: u32,
    pub(super) is_suspended: bool,
    pub(super) recent_writes: AccountWrites,
}

impl Account {
    /// Returns what remains of an account that `session` has deleted. The session can only repeat that.
    pub(super) fn from_deletion(session: Option<Session>) -> Self {
        Self { is_suspended: true, sessions: session.into_iter().collect(), ..Self::default() }
    }

    /// Returns whether the account is deleted. It is then suspended for good.
    pub fn is_deleted(&self) -> bool {
        self.is_suspended && self.handle.is_empty()
    }

    /// Returns the display name, which is the handle until it is set.
    pub fn get_display_name(&self) -> &str {
        if self.display_name.is_empty() { &self.handle } else { &self.display_name }
    }

    /// Returns an error unless the session is open with `token_hash` and the account may act.
    pub fn check_session(&self, number: u32, token_hash: &TokenHash) -> Result<(), Error> {
        if !self.has_token(number, token_hash) || self.is_deleted() {
            return Err(ErrorCode::Unauthenticated.into());
        }
        self.check_not_suspended()
    }

    /// Returns whether the session `number` exists and has `token_hash`.
    #[inline]
    pub fn has_token(&self, number: u32, token_hash: &TokenHash) -> bool {
        // The timing of this comparison can reveal only a prefix of a hash, not of the secret.
        self.get_session(number).is_some_and(|session| session.token_hash == *token_hash)
    }

    /// Like [`Self::has_token`], for the token whose secret is the hash of the session's secret.
    pub fn has_revocation_token(&self, number: u32, token_hash: &TokenHash) -> bool {
        self.get_session(number)
            .is_some_and(|session| hash_bytes(&session.token_hash) == *token_hash)
    }

    /// Returns the number of the open session that has `token_hash`.
    pub fn find_session_number(&self, token_hash: &TokenHash) -> Option<u32> {
        self.sessions.iter().find(|it| it.token_hash == *token_hash).map(|it| it.number)
    }

    /// Returns an open session.
    pub fn get_session(&self, number: u32) -> Option<&Session> {
        self.sessions.iter().find(|session| session.number == number)
    }

    pub(super) fn reset_times(&mut self) {
        self.recent_writes.reset_times();
        self.failed_logins = TokenBucket::default();
        for session in &mut self.sessions {
            session.failed_password_changes = TokenBucket::default();
        }
    }

    pub(super) fn check_not_suspended(&self) -> Result<(), Error> {
        if self.is_suspended { Err(ErrorCode::Suspended.into()) } else { Ok(()) }
    }

    /// Returns the number of the session with `token_hash`, after opening it if necessary. At the
    /// limit, a new session replaces the oldest.
    pub(super) fn open_session(&mut self, token_hash: TokenHash, created_at: Timestamp) -> u32 {
        if let Some(number) = self.find_session_number(&token_hash) {
            return number;
        }
        if self.sessions.len() >= MAX_SESSIONS {
            self.sessions.remove(0);
        }
        let number = self.next_session_number;
        self.next_session_number = number.saturating_add(1);
        let failed_password_changes = TokenBucket::default();
        self.sessions.push(Session { number, created_at, failed_password_changes, token_hash });
        number
    }
}
