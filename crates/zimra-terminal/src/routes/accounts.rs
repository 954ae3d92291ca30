//! Sign-up, sessions and profiles.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use axum::extract::ConnectInfo;
use axum::http::{HeaderMap, StatusCode};
use axum::{Extension, Json};
use serde::Deserialize;
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;
use zimra_client::api::{self, AccountRequest, Page, Password};
use zimra_client::{AccountId, Client, SessionId};
use zimra_protocol::ParseIdError;

use super::{Created, execute_command, respond_created};
use crate::caller::{AnonymousCaller, Caller};
use crate::extract::{Body, EmptyBody, Path, Query, create_syntax_problem};
use crate::model::{Credentials, List, Profile, Session};
use crate::problem::Result;

pub(super) fn build_router() -> OpenApiRouter<Client> {
    OpenApiRouter::new()
        .routes(routes!(sign_up))
        .routes(routes!(sign_in, list_sessions))
        .routes(routes!(revoke_session))
        .routes(routes!(get_own_profile, update_profile, delete_account))
        .routes(routes!(get_profile))
        .routes(routes!(look_up_handle))
        .routes(routes!(change_password))
}

/// An account id in a path, or `me`, which is `None`.
pub(super) struct AccountSelector(pub(super) Option<AccountId>);

impl std::str::FromStr for AccountSelector {
    type Err = ParseIdError;

    fn from_str(text: &str) -> Result<Self, ParseIdError> {
        (text != "me").then(|| text.parse()).transpose().map(Self)
    }
}

/// The reverse proxies that the operator has named. Any other peer could invent addresses.
#[derive(Clone)]
pub(crate) struct TrustedProxies(pub(crate) Arc<[IpAddr]>);

/// Returns the address of the user. A trusted proxy appends it to `X-Forwarded-For`, whose earlier
/// entries come from the user.
fn find_client_address(
    peer: SocketAddr,
    proxies: Option<Extension<TrustedProxies>>,
    headers: &HeaderMap,
) -> IpAddr {
    let is_trusted = proxies.is_some_and(|Extension(it)| it.0.contains(&peer.ip().to_canonical()));
    let header = headers.get_all("x-forwarded-for").iter().next_back().filter(|_| is_trusted);
    let entry = header.and_then(|header| header.as_bytes().rsplit(|&byte| byte == b',').next());
    entry.and_then(parse_forwarded_address).unwrap_or(peer.ip())
}

/// Some proxies add the user's port, or enclose an IPv6 address in brackets.
fn parse_forwarded_address(entry: &[u8]) -> Option<IpAddr> {
    let text = str::from_utf8(entry).ok()?.trim();
    let address = text.parse().map(|address: SocketAddr| address.ip());
    address.or_else(|_| text.trim_matches(['[', ']']).parse()).ok()
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct SignUpBody {
    /// 3 to 30 of `a-z`, `0-9` and `_`, in any letter case.
    #[schema(pattern = r"^\s*[A-Za-z0-9_]{3,30}\s*$", example = "amara")]
    handle: String,
    /// 8 to 1,024 bytes.
    #[schema(format = Password, max_length = 1024, example = "correct horse")]
    password: String,
    /// The account's home, by default the terminal's location. It requires `longitude`.
    #[schema(minimum = -90, maximum = 90)]
    latitude: Option<f64>,
    #[schema(minimum = -180, maximum = 180)]
    longitude: Option<f64>,
}

/// Creates an account. A retry returns the same account and a fresh token.
#[utoipa::path(
    post, path = "/v1/accounts", tag = "accounts", security(()), request_body = SignUpBody,
    responses((status = CREATED, description = "The first session.", body = Credentials))
)]
async fn sign_up(
    caller: AnonymousCaller,
    ConnectInfo(peer): ConnectInfo<SocketAddr>,
    proxies: Option<Extension<TrustedProxies>>,
    headers: HeaderMap,
    Body(body): Body<SignUpBody>,
) -> Result<Created<Credentials>> {
    let terminal = caller.client.get_location();
    let (latitude, longitude) = match (body.latitude, body.longitude) {
        (Some(latitude), Some(longitude)) => (latitude, longitude),
        (None, None) => (terminal.latitude, terminal.longitude),
        (None, _) => return Err(create_syntax_problem("latitude", "is required with longitude")),
        (_, None) => return Err(create_syntax_problem("longitude", "is required with latitude")),
    };
    let (handle, password) = (body.handle, Password(body.password));
    let source = caller.client.compute_source(Some(find_client_address(peer, proxies, &headers)));
    let request = AccountRequest::SignUp { handle, password, latitude, longitude, source };
    open_session(caller, request).await
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct SignInBody {
    #[schema(pattern = r"^\s*[A-Za-z0-9_]{3,30}\s*$", example = "amara")]
    handle: String,
    #[schema(format = Password, example = "correct horse")]
    password: String,
}

/// Signs in as a new device.
#[utoipa::path(
    post, path = "/v1/sessions", tag = "accounts", security(()), request_body = SignInBody,
    responses((status = CREATED, description = "The new session.", body = Credentials))
)]
async fn sign_in(
    caller: AnonymousCaller,
    ConnectInfo(peer): ConnectInfo<SocketAddr>,
    proxies: Option<Extension<TrustedProxies>>,
    headers: HeaderMap,
    Body(body): Body<SignInBody>,
) -> Result<Created<Credentials>> {
    let (handle, password) = (body.handle, Password(body.password));
    let source = caller.client.compute_source(Some(find_client_address(peer, proxies, &headers)));
    open_session(caller, AccountRequest::SignIn { handle, password, source }).await
}

/// Lists the caller's signed-in devices.
#[utoipa::path(
    get, path = "/v1/sessions", tag = "accounts",
    responses((status = OK, description = "All sessions.", body = List<Session>))
)]
async fn list_sessions(caller: Caller) -> Result<Json<List<Session>>> {
    let items: Vec<api::SessionInfo> = caller.execute(AccountRequest::ListSessions).await?;
    Ok(Json(Page { items, next_cursor: None }.into()))
}

/// Revokes a session and closes its event streams.
#[utoipa::path(
    delete, path = "/v1/sessions/{id}", tag = "accounts",
    responses((status = NO_CONTENT, description = "The session is revoked."))
)]
async fn revoke_session(
    caller: Caller,
    Path(session_id): Path<SessionId>,
    _: EmptyBody,
) -> Result<StatusCode> {
    execute_command(caller, AccountRequest::RevokeSession { session_id }).await
}

/// Returns the caller's profile.
#[utoipa::path(
    get, path = "/v1/accounts/me", tag = "accounts",
    responses((status = OK, description = "The profile.", body = Profile))
)]
async fn get_own_profile(caller: Caller) -> Result<Json<Profile>> {
    request_profile(caller, AccountRequest::GetProfile { account_id: None }).await
}

/// Returns an account's profile.
#[utoipa::path(
    get, path = "/v1/accounts/{id}", tag = "accounts",
    responses((status = OK, description = "The profile.", body = Profile))
)]
async fn get_profile(caller: Caller, Path(account_id): Path<AccountId>) -> Result<Json<Profile>> {
    request_profile(caller, AccountRequest::GetProfile { account_id: Some(account_id) }).await
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct LookupQuery {
    /// A handle, in any letter case.
    #[param(pattern = r"^\s*[A-Za-z0-9_]{3,30}\s*$")]
    handle: String,
}

/// Returns the profile of the account that has a handle.
#[utoipa::path(
    get, path = "/v1/accounts/lookup", tag = "accounts", params(LookupQuery),
    responses((status = OK, description = "The profile.", body = Profile))
)]
async fn look_up_handle(caller: Caller, Query(query): Query<LookupQuery>) -> Result<Json<Profile>> {
    request_profile(caller, AccountRequest::LookUpHandle { handle: query.handle }).await
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct ProfileBody {
    /// At most 256 bytes on one line, in any script, with a visible character and no direction override.
    display_name: Option<String>,
    /// At most 2,048 bytes.
    bio: Option<String>,
}

/// Changes the given fields of the caller's profile.
#[utoipa::path(
    patch, path = "/v1/accounts/me", tag = "accounts", request_body = Option<ProfileBody>,
    responses((status = OK, description = "The changed profile.", body = Profile))
)]
async fn update_profile(caller: Caller, Body(body): Body<ProfileBody>) -> Result<Json<Profile>> {
    let ProfileBody { display_name, bio } = body;
    request_profile(caller, AccountRequest::UpdateProfile { display_name, bio }).await
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct PasswordBody {
    #[schema(format = Password)]
    current_password: String,
    /// 8 to 1,024 bytes.
    #[schema(format = Password, max_length = 1024)]
    password: String,
}

/// Changes the password and revokes the caller's other sessions.
#[utoipa::path(
    put, path = "/v1/accounts/me/password", tag = "accounts", request_body = PasswordBody,
    responses((status = NO_CONTENT, description = "The password is changed."))
)]
async fn change_password(caller: Caller, Body(body): Body<PasswordBody>) -> Result<StatusCode> {
    let request = AccountRequest::ChangePassword {
        current_password: Password(body.current_password),
        password: Password(body.password),
    };
    execute_command(caller, request).await
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct DeletionBody {
    #[schema(format = Password)]
    password: String,
}

/// Deletes the caller's account, with its posts and the text of its messages.
#[utoipa::path(
    delete, path = "/v1/accounts/me", tag = "accounts", request_body = DeletionBody,
    responses((status = NO_CONTENT, description = "The account is deleted."))
)]
async fn delete_account(caller: Caller, Body(body): Body<DeletionBody>) -> Result<StatusCode> {
    let request = AccountRequest::DeleteAccount { password: Password(body.password) };
    execute_command(caller, request).await
}

async fn open_session(
    caller: AnonymousCaller,
    request: AccountRequest,
) -> Result<Created<Credentials>> {
    respond_created(caller.execute::<api::Credentials>(request).await?)
}

async fn request_profile(caller: Caller, request: AccountRequest) -> Result<Json<Profile>> {
    Ok(Json(caller.execute::<api::Profile>(request).await?.into()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn forwarded_address_may_have_a_port_or_brackets() {
        let peer = SocketAddr::from(([127, 0, 0, 1], 1));
        for (entry, expected) in [
            ("192.0.2.1", "192.0.2.1"),
            ("192.0.2.9, 192.0.2.1:4711", "192.0.2.1"),
            ("2001:db8::1", "2001:db8::1"),
            ("[2001:db8::1]", "2001:db8::1"),
            ("[2001:db8::1]:4711", "2001:db8::1"),
            ("unknown", "127.0.0.1"),
        ] {
            let mut headers = HeaderMap::new();
            headers.insert("x-forwarded-for", entry.parse().unwrap());
            let proxies = Some(Extension(TrustedProxies([peer.ip()].into())));
            assert_eq!(find_client_address(peer, proxies, &headers).to_string(), expected);
        }
    }
}
