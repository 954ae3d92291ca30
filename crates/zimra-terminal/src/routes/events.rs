//! The stream of server-sent events.

use std::time::Duration;

use axum::http::HeaderMap;
use axum::response::sse::{self, KeepAlive, Sse};
use axum::response::{AppendHeaders, IntoResponse};
use futures::StreamExt;
use serde::Deserialize;
use utoipa::IntoParams;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;
use zimra_client::api::{Event, EventBody};
use zimra_client::{Client, Error, ErrorCode};

use crate::caller::Caller;
use crate::extract::{Query, get_header};
use crate::model::{ConversationEvent, ConversationId, Cursor, Message, ReadEvent};
use crate::problem::{Problem, Result, create_field_problem};

const LAST_EVENT_ID_HEADER: &str = "Last-Event-ID";
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(10);

pub(super) fn build_router() -> OpenApiRouter<Client> {
    OpenApiRouter::new().routes(routes!(stream_events))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct EventQuery {
    /// The `since_cursor` of the conversation list, or the id of an event.
    since: Option<Cursor>,
}

/// Streams the caller's events, in order per conversation, by default from now on.
#[utoipa::path(
    get, path = "/v1/events", tag = "messages",
    params(
        EventQuery,
        ("Last-Event-ID" = Option<String>, Header, nullable = false,
            description = "Resumes after this event. It takes precedence over `since`."),
    ),
    responses((
        status = OK, content_type = "text/event-stream",
        description = "Events named `message` (a Message), `read` (a ReadEvent) and `conversation` \
            (a ConversationEvent). An `error` event (a Problem) ends the stream.",
        headers(("Since-Cursor" = String, description = "The `since` at which the stream starts.")),
    ))
)]
async fn stream_events(
    caller: Caller,
    headers: HeaderMap,
    Query(query): Query<EventQuery>,
) -> Result<impl IntoResponse> {
    let last_event_id =
        get_header(&headers, LAST_EVENT_ID_HEADER)?.map(str::parse).transpose().map_err(
            |error| create_field_problem(ErrorCode::InvalidCursor, LAST_EVENT_ID_HEADER, error),
        )?;
    // A client that reconnects repeats its first URL, so the header is the newer position.
    let since = last_event_id.or(query.since.map(|cursor| cursor.0));
    let events = caller.subscribe(since).await.map_err(|error| match error.code {
        ErrorCode::InvalidCursor | ErrorCode::CursorExpired if last_event_id.is_some() => {
            error.with_field(LAST_EVENT_ID_HEADER)
        }
        _ => error,
    })?;
    let start = since.or(events.get_cursor()).map(|cursor| ("Since-Cursor", cursor.to_string()));
    let keep_alive = KeepAlive::new().interval(KEEP_ALIVE_INTERVAL);
    Ok((AppendHeaders(start), Sse::new(events.map(format_event)).keep_alive(keep_alive)))
}

fn format_event(event: Result<Event, Error>) -> Result<sse::Event, axum::Error> {
    let Event { cursor, body } = match event {
        Ok(event) => event,
        Err(error) => return sse::Event::default().event("error").json_data(Problem::from(error)),
    };
    let event = sse::Event::default().id(cursor.to_string());
    match body {
        EventBody::Message(message) => event.event("message").json_data(Message::from(message)),
        EventBody::Read { conversation_id, sequence } => {
            let conversation_id = ConversationId(conversation_id);
            event.event("read").json_data(ReadEvent { conversation_id, sequence })
        }
        EventBody::Conversation { conversation_id, deleted_sequence } => {
            let conversation_id = ConversationId(conversation_id);
            let data = ConversationEvent { conversation_id, deleted_sequence };
            event.event("conversation").json_data(data)
        }
    }
}
