//! The settings of an account, and of its conversations.

use axum::Json;
use axum::http::StatusCode;
use serde::{Deserialize, Deserializer, Serialize, de};
use utoipa::ToSchema;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;
use zimra_client::api::{self, AccountRequest, ConversationRequest};
use zimra_client::{Client, ConversationId};
use zimra_protocol::Timestamp;

use super::execute_command;
use crate::caller::Caller;
use crate::extract::{Body, EmptyBody, Path};
use crate::model::MAX_UNIX_US;
use crate::problem::Result;

pub(super) fn build_router() -> OpenApiRouter<Client> {
    OpenApiRouter::new()
        .routes(routes!(get_settings, update_settings))
        .routes(routes!(update_conversation_settings))
        .routes(routes!(hide_conversation))
}

/// Who may start a conversation with the account, or add it to a group. With `requests`, one from an
/// account that it does not follow has the `state` `request`. With `following`, that one gets 403.
#[derive(Clone, Copy, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum ContactPolicy {
    Everyone,
    Requests,
    Following,
}

impl From<api::Settings> for Settings {
    fn from(settings: api::Settings) -> Self {
        let conversations_from = match settings.conversations_from {
            api::ContactPolicy::Everyone => ContactPolicy::Everyone,
            api::ContactPolicy::Requests => ContactPolicy::Requests,
            api::ContactPolicy::Following => ContactPolicy::Following,
        };
        Self { share_read_position: settings.share_read_position, conversations_from }
    }
}

/// What the account has chosen for all of its devices.
#[derive(Serialize, ToSchema)]
pub(super) struct Settings {
    /// Whether peers learn how far the account has read. They learn of deliveries regardless.
    share_read_position: bool,
    conversations_from: ContactPolicy,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct SettingsBody {
    share_read_position: Option<bool>,
    conversations_from: Option<ContactPolicy>,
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
    Body(SettingsBody { share_read_position, conversations_from }): Body<SettingsBody>,
) -> Result<Json<Settings>> {
    let conversations_from = conversations_from.map(|policy| match policy {
        ContactPolicy::Everyone => api::ContactPolicy::Everyone,
        ContactPolicy::Requests => api::ContactPolicy::Requests,
        ContactPolicy::Following => api::ContactPolicy::Following,
    });
    respond_with_settings(
        caller,
        AccountRequest::UpdateSettings { share_read_position, conversations_from },
    )
    .await
}

async fn respond_with_settings(caller: Caller, request: AccountRequest) -> Result<Json<Settings>> {
    Ok(Json(caller.execute::<api::Settings>(request).await?.into()))
}

/// `active` also accepts a request. `hidden` lasts until the conversation's next record.
#[derive(Clone, Copy, PartialEq, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum Visibility {
    Active,
    Hidden,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct ConversationSettingsBody {
    state: Option<Visibility>,
    /// No push is sent until this time. Null, or a time in the past, unmutes the conversation.
    #[serde(default, deserialize_with = "deserialize_mute_end")]
    #[schema(value_type = Option<String>, format = DateTime)]
    muted_until: Option<Timestamp>,
}

fn deserialize_mute_end<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> std::result::Result<Option<Timestamp>, D::Error> {
    let time = Option::<String>::deserialize(deserializer)?.map(|it| parse_time(it.trim()));
    let convert_error = |error| de::Error::custom(format!("expected an RFC 3339 time: {error}"));
    let unix_us = time.transpose().map_err(convert_error)?.map_or(0, |it| it.as_microsecond());
    Ok(Some(Timestamp(unix_us.clamp(0, MAX_UNIX_US) as u64)))
}

/// Clamps a time in the last hours of the year 9999, which `jiff::Timestamp` cannot hold.
fn parse_time(text: &str) -> std::result::Result<jiff::Timestamp, jiff::Error> {
    text.parse().or_else(|error| {
        let pieces = jiff::fmt::temporal::Pieces::parse(text)?;
        let is_complete = pieces.time().is_some() && pieces.offset().is_some();
        (is_complete && pieces.date().year() == 9999).then_some(jiff::Timestamp::MAX).ok_or(error)
    })
}

/// Accepts, hides or mutes a conversation, for the caller alone. An absent field keeps its value.
#[utoipa::path(
    put, path = "/v1/conversations/{id}/settings", tag = "conversations",
    request_body = Option<ConversationSettingsBody>,
    responses((status = NO_CONTENT, description = "The settings are stored."))
)]
async fn update_conversation_settings(
    caller: Caller,
    Path(conversation_id): Path<ConversationId>,
    Body(ConversationSettingsBody { state, muted_until }): Body<ConversationSettingsBody>,
) -> Result<StatusCode> {
    let is_hidden = state.map(|it| it == Visibility::Hidden);
    execute_command(
        caller,
        ConversationRequest::UpdateRow { conversation_id, is_hidden, muted_until },
    )
    .await
}

/// Hides a conversation from the caller's list until its next record. The caller stays a member.
#[utoipa::path(
    delete, path = "/v1/conversations/{id}", tag = "conversations",
    responses((status = NO_CONTENT, description = "The conversation is hidden."))
)]
async fn hide_conversation(
    caller: Caller,
    Path(conversation_id): Path<ConversationId>,
    _: EmptyBody,
) -> Result<StatusCode> {
    let request = ConversationRequest::UpdateRow {
        conversation_id,
        is_hidden: Some(true),
        muted_until: None,
    };
    execute_command(caller, request).await
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;
    use crate::model::Time;

    #[test]
    fn mute_until_the_end_of_time_ends_at_the_latest_time_that_a_reply_can_show() {
        let parse_end = |text| {
            serde_json::from_value::<ConversationSettingsBody>(json!({"muted_until": text}))
                .map(|body| body.muted_until.unwrap())
        };
        let ends = ["9999-12-31T23:59:59Z", "9999-12-31T23:59:59.999-12:00"].map(parse_end);
        for end in ends.map(Result::unwrap).into_iter().chain([Timestamp(u64::MAX)]) {
            assert_eq!(json!(Time(end)), "9999-12-30T22:00:00.000Z");
        }
        for text in ["9999-12-31", "9999-12-31T23:59:59", "9999-12-32T00:00:00Z"] {
            assert!(parse_end(text).is_err(), "{text} is accepted");
        }
    }
}
