//! The routes under `/v1`. Each handler's attribute is both its route and its OpenAPI entry.

mod accounts;
mod annotations;
mod capabilities;
mod conversations;
mod downloads;
mod engagement;
mod events;
mod expansion;
mod export;
mod graph;
mod invites;
mod media;
mod messages;
mod moderation;
mod people;
mod positions;
mod posts;
mod push;
mod recovery;
mod settings;

use axum::body::Bytes;
use axum::http::{StatusCode, header};
use axum::routing::get;
use axum::{Json, Router};
use utoipa::OpenApi;
use utoipa_axum::router::OpenApiRouter;
use zimra_client::Client;
use zimra_client::api::Operation;

pub(crate) use self::accounts::TrustedProxies;
pub(crate) use self::engagement::NotificationEvent;
pub(crate) use self::events::SINCE_CURSOR_HEADER;
pub use self::export::encode_export_page;
use crate::caller::Caller;
use crate::openapi::{BaseDocument, complete_document};
use crate::problem::Result;

type Created<T> = (StatusCode, Json<T>);

/// Builds the API and `/openapi.json`.
pub(crate) fn build_router(client: Client) -> Router {
    let (router, mut document) = OpenApiRouter::with_openapi(BaseDocument::openapi())
        .merge(accounts::build_router())
        .merge(recovery::build_router())
        .merge(settings::build_router())
        .merge(moderation::build_router())
        .merge(export::build_router())
        .merge(graph::build_router())
        .merge(people::build_router())
        .merge(invites::build_router())
        .merge(posts::build_router())
        .merge(engagement::build_router())
        .merge(conversations::build_router())
        .merge(messages::build_router())
        .merge(annotations::build_router())
        .merge(positions::build_router())
        .merge(events::build_router())
        .merge(push::build_router())
        .merge(media::build_router())
        .merge(capabilities::build_router())
        .split_for_parts();
    complete_document(&mut document);
    let json = Bytes::from(document.to_json().expect("the document has only string keys"));
    let response = ([(header::CONTENT_TYPE, "application/json")], json);
    router.route("/openapi.json", get(response)).with_state(client)
}

fn respond_created<T>(value: impl Into<T>) -> Result<Created<T>> {
    Ok((StatusCode::CREATED, Json(value.into())))
}

/// Executes a write that has no result.
async fn execute_command(caller: Caller, operation: impl Into<Operation>) -> Result<StatusCode> {
    caller.execute(operation).await.map(|()| StatusCode::NO_CONTENT)
}
