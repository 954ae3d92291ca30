//! The Web Push subscription of the caller's session.

use axum::Json;
use axum::http::StatusCode;
use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;
use zimra_client::Client;
use zimra_client::api::{self, AccountRequest};
use zimra_protocol::{Error, ErrorCode};

use super::execute_command;
use crate::caller::Caller;
use crate::extract::{Body, EmptyBody};
use crate::problem::Result;

pub(super) fn build_router() -> OpenApiRouter<Client> {
    OpenApiRouter::new().routes(routes!(get_push_status, subscribe_to_push, unsubscribe_from_push))
}

/// What a session needs to subscribe, and whether it has.
#[derive(Serialize, ToSchema)]
struct PushStatus {
    /// The cluster's VAPID public key in base64url, or `null` if the cluster sends no pushes.
    #[schema(required)]
    application_server_key: Option<String>,
    /// The endpoint of the session's subscription, if it has one.
    #[schema(required)]
    endpoint: Option<String>,
}

/// A subscription, as a browser converts its `PushSubscription` to JSON.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct PushSubscription {
    /// The URL to which pushes are posted. The cluster must permit its origin.
    #[schema(max_length = 1024)]
    endpoint: String,
    /// It is ignored: the push service reports an expired subscription.
    #[serde(default, rename = "expirationTime")]
    _expiration_time: Option<f64>,
    keys: PushKeys,
}

/// The device's keys, in base64url.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct PushKeys {
    /// An uncompressed P-256 public key, of 65 bytes.
    p256dh: String,
    /// The authentication secret, of 16 bytes.
    auth: String,
}

/// Also accepts padding and the standard alphabet, which `btoa` returns.
fn decode_key<const N: usize>(name: &str, text: &str) -> Result<[u8; N], Error> {
    let text = text.trim().trim_end_matches('=').replace('+', "-").replace('/', "_");
    URL_SAFE_NO_PAD.decode(text).ok().and_then(|it| it.try_into().ok()).ok_or_else(|| {
        let detail = format!("keys.{name} must be {N} bytes in base64url");
        Error::new(ErrorCode::InvalidRequest, detail).with_field("keys")
    })
}

/// Returns the cluster's key for subscribing, and the session's subscription.
#[utoipa::path(
    get, path = "/v1/push", tag = "events",
    responses((status = OK, description = "The key and the subscription.", body = PushStatus))
)]
async fn get_push_status(caller: Caller) -> Result<Json<PushStatus>> {
    let api::PushStatus { application_server_key: key, endpoint } =
        caller.execute(AccountRequest::GetPushStatus).await?;
    let application_server_key = key.map(|it| URL_SAFE_NO_PAD.encode(it));
    Ok(Json(PushStatus { application_server_key, endpoint }))
}

/// Sets where the session gets pushes while it has no event stream.
#[utoipa::path(
    put, path = "/v1/push", tag = "events", request_body = PushSubscription,
    responses((status = NO_CONTENT, description = "The subscription is stored."))
)]
async fn subscribe_to_push(
    caller: Caller,
    Body(PushSubscription { endpoint, keys, .. }): Body<PushSubscription>,
) -> Result<StatusCode> {
    let subscription = Some(Box::new(api::PushSubscription {
        endpoint: endpoint.trim().to_owned(),
        public_key: decode_key::<65>("p256dh", &keys.p256dh)?.to_vec(),
        auth_secret: decode_key("auth", &keys.auth)?,
    }));
    execute_command(caller, AccountRequest::SetPushSubscription { subscription }).await
}

/// Removes the session's subscription.
#[utoipa::path(
    delete, path = "/v1/push", tag = "events",
    responses((status = NO_CONTENT, description = "The session has no subscription."))
)]
async fn unsubscribe_from_push(caller: Caller, _: EmptyBody) -> Result<StatusCode> {
    execute_command(caller, AccountRequest::SetPushSubscription { subscription: None }).await
}
