//! Shared delivery and read positions.

use axum::http::StatusCode;
use serde::Deserialize;
use utoipa::ToSchema;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;
use zimra_client::Client;
use zimra_client::api::{self, ConversationRequest};

use super::execute_command;
use crate::caller::Caller;
use crate::extract::Body;
use crate::model::{ConversationId, convert_items};
use crate::problem::Result;

pub(super) fn build_router() -> OpenApiRouter<Client> {
    OpenApiRouter::new().routes(routes!(set_positions))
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
