//! The stream of server-sent events.

use std::convert::Infallible;
use std::future::ready;
use std::time::Duration;

use axum::body::Body;
use axum::extract::State;
use axum::http::{HeaderMap, HeaderName, header};
use axum::response::{AppendHeaders, IntoResponse, Response};
use futures::{Stream, StreamExt, stream};
use serde::{Deserialize, Serialize};
use tokio::time;
use utoipa::IntoParams;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;
use zimra_client::api::{Event, EventBody};
use zimra_client::{Client, Error, ErrorCode, EventStream};

use crate::caller::{READ_TIMEOUT, require_token};
use crate::extract::{Query, get_header};
use crate::model::{ConversationEvent, ConversationId, Cursor, Message, ReadEvent};
use crate::problem::{Problem, Result, create_field_problem};

pub(crate) const SINCE_CURSOR_HEADER: HeaderName = HeaderName::from_static("since-cursor");
const LAST_EVENT_ID_HEADER: &str = "Last-Event-ID";
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(10);
/// No empty line follows it, because some libraries take every empty line for the end of an event.
const KEEP_ALIVE_COMMENT: &str = ": keep-alive\n";

pub(super) fn build_router() -> OpenApiRouter<Client> {
    OpenApiRouter::new().routes(routes!(stream_events))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct EventQuery {
    /// The `since_cursor` of the conversation list, or the id of an event.
    since: Option<Cursor>,
    /// Replaces `Authorization`, which a browser's `EventSource` cannot send.
    access_token: Option<String>,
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
            (a ConversationEvent). Without a cursor, `ready` (an empty object) comes first. \
            An `error` event (a Problem) ends the stream.",
        headers(("Since-Cursor" = String, description = "The `since` at which the stream starts.")),
    ))
)]
async fn stream_events(
    State(client): State<Client>,
    headers: HeaderMap,
    Query(query): Query<EventQuery>,
) -> Result<Response> {
    let token = match &query.access_token {
        Some(text) => text.parse().map_err(|error| {
            create_field_problem(ErrorCode::Unauthenticated, "access_token", error)
        })?,
        None => require_token(&headers)?,
    };
    let last_event_id =
        get_header(&headers, LAST_EVENT_ID_HEADER)?.map(str::parse).transpose().map_err(
            |error| create_field_problem(ErrorCode::InvalidCursor, LAST_EVENT_ID_HEADER, error),
        )?;
    // A client that reconnects repeats its first URL, so the header is the newer position.
    let since = last_event_id.or(query.since.map(|cursor| cursor.0));
    let session = client.with_timeout(READ_TIMEOUT).create_session(token);
    let events = match session.subscribe(since).await {
        Ok(events) => events,
        // `EventSource` reconnects after the end of a stream, but never after an error status.
        Err(error) if error.code.is_retryable() && query.access_token.is_some() => {
            return Ok(respond_with_stream(stream::once(ready(format_event(Err(error))))));
        }
        Err(error) => {
            let is_cursor =
                matches!(error.code, ErrorCode::InvalidCursor | ErrorCode::CursorExpired);
            let is_header = is_cursor && last_event_id.is_some();
            return Err(
                if is_header { error.with_field(LAST_EVENT_ID_HEADER) } else { error }.into()
            );
        }
    };
    let start = since.or(events.get_cursor());
    // Without an id, a client that reconnects before its first event would start at the new end.
    // Some libraries take an id only from an event that has data.
    let ready_event = start
        .filter(|_| since.is_none())
        .map(|it| format!("event: ready\nid: {it}\ndata: {{}}\n\n"));
    let texts = stream::iter(ready_event).chain(stream::unfold(events, read_next_text));
    let start_header = start.map(|cursor| (SINCE_CURSOR_HEADER, cursor.to_string()));
    Ok((AppendHeaders(start_header), respond_with_stream(texts)).into_response())
}

fn respond_with_stream(texts: impl Stream<Item = String> + Send + 'static) -> Response {
    let headers = [
        (header::CONTENT_TYPE, "text/event-stream"),
        (header::CACHE_CONTROL, "no-store, no-transform"),
        // By default, nginx holds a response back until its buffer is full.
        (HeaderName::from_static("x-accel-buffering"), "no"),
    ];
    (headers, Body::from_stream(texts.map(Ok::<_, Infallible>))).into_response()
}

async fn read_next_text(mut events: EventStream) -> Option<(String, EventStream)> {
    let text = match time::timeout(KEEP_ALIVE_INTERVAL, events.next()).await {
        Ok(event) => format_event(event?),
        Err(_) => KEEP_ALIVE_COMMENT.to_owned(),
    };
    Some((text, events))
}

fn format_event(event: Result<Event, Error>) -> String {
    let Event { cursor, body } = match event {
        Ok(event) => event,
        Err(error) => {
            return format!("event: error\ndata: {}\n\n", encode_json(Problem::from(error)));
        }
    };
    let (name, data) = match body {
        EventBody::Message(message) => ("message", encode_json(Message::from(message))),
        EventBody::Read { conversation_id, sequence } => {
            let conversation_id = ConversationId(conversation_id);
            ("read", encode_json(ReadEvent { conversation_id, sequence }))
        }
        EventBody::Conversation { conversation_id, deleted_sequence } => {
            let conversation_id = ConversationId(conversation_id);
            ("conversation", encode_json(ConversationEvent { conversation_id, deleted_sequence }))
        }
    };
    format!("id: {cursor}\nevent: {name}\ndata: {data}\n\n")
}

/// The result is one line, because JSON escapes line breaks.
fn encode_json(data: impl Serialize) -> String {
    serde_json::to_string(&data).expect("event data has only string keys and valid times")
}
