//! Shared delivery and read positions, and the setting that keeps the latter private.

use axum::Json;
use axum::http::StatusCode;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;
use zimra_client::Client;
use zimra_client::api::{self, AccountRequest, ConversationRequest};

use super::execute_command;
use crate::caller::Caller;
use crate::extract::Body;
use crate::model::{ConversationId, convert_items};
use crate::problem::Result;

pub(super) fn build_router() -> OpenApiRouter<Client> {
    OpenApiRouter::new()
        .routes(routes!(set_positions))
        .routes(routes!(get_settings, update_settings))
}

/// How far the caller has received and read one conversation. A lower value than before changes nothing.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct PositionUpdate {
    conversation_id: ConversationId,
    /// The last record that this device has received.
    #[serde(default, deserialize_with = "crate::extract::deserialize_sequence")]
    delivered_sequence: Option<u64>,
    /// The last record that the caller has read. It counts as delivered too.
    #[serde(default, deserialize_with = "crate::extract::deserialize_sequence")]
    read_sequence: Option<u64>,
}

impl From<PositionUpdate> for api::PositionUpdate {
    fn from(item: PositionUpdate) -> Self {
        Self {
            conversation_id: item.conversation_id.0,
            delivered_sequence: item.delivered_sequence.unwrap_or(0),
            read_sequence: item.read_sequence.unwrap_or(0),
        }
    }
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct PositionsBody {
    #[schema(max_items = 100)]
    items: Vec<PositionUpdate>,
}

/// Raises the caller's positions, and shares those of direct conversations with their peers.
#[utoipa::path(
    put, path = "/v1/positions", tag = "messages", request_body = PositionsBody,
    responses((status = NO_CONTENT, description = "The positions are stored."))
)]
async fn set_positions(caller: Caller, Body(body): Body<PositionsBody>) -> Result<StatusCode> {
    execute_command(caller, ConversationRequest::SetPositions { items: convert_items(body.items) })
        .await
}

/// What the account has chosen for all of its devices.
#[derive(Serialize, ToSchema)]
struct Settings {
    /// Whether peers learn how far the account has read. They learn of deliveries regardless.
    share_read_position: bool,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct SettingsBody {
    share_read_position: Option<bool>,
}

/// Returns the caller's settings.
#[utoipa::path(
    get, path = "/v1/accounts/me/settings", tag = "accounts",
    responses((status = OK, description = "The settings.", body = Settings))
)]
async fn get_settings(caller: Caller) -> Result<Json<Settings>> {
    respond_with_settings(caller, AccountRequest::GetSettings).await
}

/// Changes the settings that are given.
#[utoipa::path(
    patch, path = "/v1/accounts/me/settings", tag = "accounts", request_body = Option<SettingsBody>,
    responses((status = OK, description = "All settings.", body = Settings))
)]
async fn update_settings(
    caller: Caller,
    Body(SettingsBody { share_read_position }): Body<SettingsBody>,
) -> Result<Json<Settings>> {
    respond_with_settings(caller, AccountRequest::UpdateSettings { share_read_position }).await
}

async fn respond_with_settings(caller: Caller, request: AccountRequest) -> Result<Json<Settings>> {
    let api::Settings { share_read_position } = caller.execute(request).await?;
    Ok(Json(Settings { share_read_position }))
}
