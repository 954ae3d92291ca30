//! Accounts, profiles and sessions.

use serde::Serialize;
use utoipa::ToSchema;
use zimra_client::api;

use super::{AccountId, Media, SessionId, Time};

/// A new session.
#[derive(Serialize, ToSchema)]
pub(crate) struct Credentials {
    account_id: AccountId,
    session_id: SessionId,
    /// The bearer token, which is valid at any terminal until the session is revoked.
    token: String,
}

impl From<api::Credentials> for Credentials {
    fn from(api::Credentials { account_id, token }: api::Credentials) -> Self {
        Self {
            account_id: AccountId(account_id),
            session_id: SessionId(token.session_id),
            token: token.to_text(),
        }
    }
}

/// A signed-in device.
#[derive(Serialize, ToSchema)]
pub(crate) struct Session {
    session_id: SessionId,
    created_at: Time,
    /// Whether this session made the request.
    current: bool,
}

impl From<api::SessionInfo> for Session {
    fn from(session: api::SessionInfo) -> Self {
        Self {
            session_id: SessionId(session.session_id),
            created_at: Time(session.created_at),
            current: session.is_current,
        }
    }
}

/// The id and names of an account.
#[derive(Serialize, ToSchema)]
pub(crate) struct Account {
    account_id: AccountId,
    /// The unique handle, in lowercase.
    handle: String,
    /// The handle, until a name is set.
    display_name: String,
}

impl From<api::AccountSummary> for Account {
    fn from(account: api::AccountSummary) -> Self {
        let api::AccountSummary { account_id, handle, display_name } = account;
        Self { account_id: AccountId(account_id), handle, display_name }
    }
}

/// An account as the caller sees it.
#[derive(Serialize, ToSchema)]
pub(crate) struct Profile {
    #[serde(flatten)]
    account: Account,
    bio: String,
    created_at: Time,
    /// May lag like a feed.
    follower_count: u64,
    following_count: u32,
    post_count: u32,
    /// Whether the caller follows the account.
    following: bool,
    /// Whether the caller blocks the account.
    blocked: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    avatar: Option<Media>,
}

impl From<api::Profile> for Profile {
    fn from(profile: api::Profile) -> Self {
        Self {
            account: profile.account.into(),
            bio: profile.bio,
            created_at: Time(profile.created_at),
            follower_count: profile.follower_count,
            following_count: profile.following_count,
            post_count: profile.post_count,
            following: profile.following,
            blocked: profile.blocked,
            avatar: profile.avatar.map(Media::from),
        }
    }
}
