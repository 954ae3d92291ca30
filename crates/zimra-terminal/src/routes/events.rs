//! The stream of server-sent events.

use std::convert::Infallible;
use std::future::ready;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use axum::body::Body;
use axum::extract::State;
use axum::http::{Extensions, HeaderMap, HeaderName, header};
use axum::response::{AppendHeaders, IntoResponse, Response};
use futures::{FutureExt, Stream, StreamExt, stream};
use serde::{Deserialize, Serialize};
use tokio::time;
use utoipa::IntoParams;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;
use zimra_client::api::{Event, EventBody, PeerPositions};
use zimra_client::{Client, Error, ErrorCode, EventStream};

use crate::caller::{READ_TIMEOUT, require_token};
use crate::client_stream::StreamState;
use crate::extract::{Query, create_syntax_problem, get_header};
use crate::model::{
    ConversationEvent, ConversationId, Cursor, GapEvent, Message, PeerPositionEvent, ReadEvent,
    SettingsEvent,
};
use crate::problem::{Problem, Result, create_field_problem};
use crate::stream_compression::{accepts_gzip, compress_stream};

pub(crate) const SINCE_CURSOR_HEADER: HeaderName = HeaderName::from_static("since-cursor");
const LAST_EVENT_ID_HEADER: &str = "Last-Event-ID";
/// The first is the default.
const KEEP_ALIVE_INTERVALS_S: RangeInclusive<u64> = 10..=300;
/// Events that are already waiting are written, and compressed, together up to this size.
const PIECE_BYTES: usize = 32 * 1024;
/// As in `Retry-After`.
const MIN_RETRY_DELAY_MS: u32 = 1000;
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
    /// Replays only this many of each conversation's newest missed records.
    #[param(minimum = 0, maximum = 200)]
    backlog_limit: Option<u32>,
    /// The seconds without an event after which the stream sends a comment.
    #[param(minimum = 10, maximum = 300, default = 10)]
    keepalive_s: Option<u64>,
}

impl EventQuery {
    fn get_keep_alive_interval(&self) -> Result<Duration> {
        let (min, max) = KEEP_ALIVE_INTERVALS_S.into_inner();
        let interval_s = self.keepalive_s.unwrap_or(min);
        if !KEEP_ALIVE_INTERVALS_S.contains(&interval_s) {
            let reason = format!("must be {min} to {max}, but is {interval_s}");
            return Err(create_syntax_problem("keepalive_s", reason));
        }
        Ok(Duration::from_secs(interval_s))
    }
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
        description = "Events named `message` (a Message), `read` (a ReadEvent), `conversation` \
            (a ConversationEvent), `settings` (a SettingsEvent) and `peer_position` (a PeerPositionEvent). \
            `notification` and `notifications_read` have a NotificationEvent. \
            Without a cursor, `ready` (an empty object) comes first. \
            With `backlog_limit`, `gap` (a GapEvent) names omitted records, and `caught_up` (an empty \
            object) ends the backlog. \
            An `error` event (a Problem) ends the stream.",
        headers(("Since-Cursor" = String, description = "The `since` at which the stream starts.")),
    ))
)]
async fn stream_events(
    State(client): State<Client>,
    headers: HeaderMap,
    mut extensions: Extensions,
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
    let keep_alive_interval = query.get_keep_alive_interval()?;
    // A client that reconnects repeats its first URL, so the header is the newer position.
    let since = last_event_id.or(query.since.map(|cursor| cursor.0));
    let session = client.with_timeout(READ_TIMEOUT).create_session(token);
    let events = match query.backlog_limit {
        Some(limit) => session.subscribe_with_backlog_limit(since, limit).await,
        None => session.subscribe(since).await,
    };
    let events = match events {
        Ok(events) => events,
        // `EventSource` reconnects after the end of a stream, but never after an error status.
        Err(error) if error.code.is_retryable() && query.access_token.is_some() => {
            return Ok(respond_with_stream(
                &headers,
                stream::once(ready(format_event(Err(error)))),
            ));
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
    let events = ForwardedEvents { events: Some(events), connection: extensions.remove() };
    let texts = stream::unfold(events, move |events| read_next_text(events, keep_alive_interval));
    let texts = stream::iter(ready_event).chain(texts);
    let start_header = start.map(|cursor| (SINCE_CURSOR_HEADER, cursor.to_string()));
    Ok((AppendHeaders(start_header), respond_with_stream(&headers, texts)).into_response())
}

fn respond_with_stream(
    request_headers: &HeaderMap,
    texts: impl Stream<Item = String> + Send + 'static,
) -> Response {
    let headers = [
        (header::CONTENT_TYPE, "text/event-stream"),
        (header::CACHE_CONTROL, "no-store, no-transform"),
        // By default, nginx holds a response back until its buffer is full.
        (HeaderName::from_static("x-accel-buffering"), "no"),
    ];
    if accepts_gzip(request_headers) {
        let body = Body::from_stream(compress_stream(texts).map(Ok::<_, Infallible>));
        return (headers, [(header::CONTENT_ENCODING, "gzip")], body).into_response();
    }
    (headers, Body::from_stream(texts.map(Ok::<_, Infallible>))).into_response()
}

/// The events of a response. If its connection fails, they count as not received.
struct ForwardedEvents {
    /// `None` only in `drop`.
    events: Option<EventStream>,
    connection: Option<Arc<StreamState>>,
}

impl Drop for ForwardedEvents {
    fn drop(&mut self) {
        if self.connection.as_ref().is_some_and(|it| it.has_lost_output.load(Ordering::Relaxed)) {
            self.events.take().into_iter().for_each(EventStream::abort_stream);
        }
    }
}

async fn read_next_text(
    mut forwarded: ForwardedEvents,
    keep_alive_interval: Duration,
) -> Option<(String, ForwardedEvents)> {
    let events = forwarded.events.as_mut()?;
    let mut text = match time::timeout(keep_alive_interval, events.next()).await {
        Ok(event) => format_event(event?),
        Err(_) => KEEP_ALIVE_COMMENT.to_owned(),
    };
    while text.len() < PIECE_BYTES
        && let Some(Some(event)) = events.next().now_or_never()
    {
        text += &format_event(event);
    }
    Some((text, forwarded))
}

/// `retry` is the delay after which an `EventSource` reconnects.
fn format_error(error: Error) -> String {
    let delay_ms =
        error.code.is_retryable().then_some(error.retry_after_ms.max(MIN_RETRY_DELAY_MS));
    let retry_field = delay_ms.map(|it| format!("retry: {it}\n")).unwrap_or_default();
    format!("{retry_field}event: error\ndata: {}\n\n", encode_json(Problem::from(error)))
}

fn format_event(event: Result<Event, Error>) -> String {
    let Event { cursor, body } = match event {
        Ok(event) => event,
        Err(error) => return format_error(error),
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
        EventBody::Gap { conversation_id, after, before } => {
            let conversation_id = ConversationId(conversation_id);
            ("gap", encode_json(GapEvent { conversation_id, after, before }))
        }
        EventBody::PeerPosition { conversation_id, positions } => {
            let (conversation_id, PeerPositions { delivered_sequence, read_sequence }) =
                (ConversationId(conversation_id), positions);
            (
                "peer_position",
                encode_json(PeerPositionEvent {
                    conversation_id,
                    delivered_sequence,
                    read_sequence,
                }),
            )
        }
        EventBody::Notification { sequence } => {
            ("notification", encode_json(super::NotificationEvent { sequence }))
        }
        EventBody::NotificationsRead { sequence } => {
            ("notifications_read", encode_json(super::NotificationEvent { sequence }))
        }
        EventBody::Settings { conversation_id } => {
            let conversation_id = ConversationId(conversation_id);
            ("settings", encode_json(SettingsEvent { conversation_id }))
        }
        EventBody::CaughtUp => ("caught_up", "{}".to_owned()),
    };
    format!("id: {cursor}\nevent: {name}\ndata: {data}\n\n")
}

/// The result is one line, because JSON escapes line breaks.
fn encode_json(data: impl Serialize) -> String {
    serde_json::to_string(&data).expect("event data has only string keys and valid times")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_retry_signal_sets_the_reconnection_delay() {
        let signal = Error::from(ErrorCode::RateLimited).with_retry_after(Duration::from_secs(5));
        assert!(format_error(signal).starts_with("retry: 5000\nevent: error\n"));
        assert!(format_error(ErrorCode::Unavailable.into()).starts_with("retry: 1000\n"));
        assert!(format_error(ErrorCode::Unauthenticated.into()).starts_with("event: error\n"));
    }
}
