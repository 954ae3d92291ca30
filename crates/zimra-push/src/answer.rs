//! [`Answer`]: what the response of a push service means, and what the operator learns of it.

use std::sync::Mutex;
use std::time::{Duration, Instant, SystemTime};

use anyhow::Result;
use bytes::Bytes;
use http::{HeaderMap, Response, StatusCode, header};
use http_body_util::BodyExt;
use zimra_protocol::PushResult;

use crate::TIME_TO_LIVE;

/// The start of a body that is logged. Services name the reason for a refusal there.
const MAX_REASON_BYTES: usize = 200;
const WARNING_INTERVAL: Duration = Duration::from_secs(60);

pub(crate) struct Answer {
    pub(crate) result: PushResult,
    status: StatusCode,
    reason: Vec<u8>,
}

impl Answer {
    pub(crate) async fn read_response(
        response: Response<impl BodyExt<Data = Bytes> + Unpin>,
    ) -> Self {
        let ((head, mut body), mut reason) = (response.into_parts(), Vec::new());
        // HTTP/1.1 reuses a connection only after the whole body.
        while let Some(Ok(frame)) = body.frame().await {
            let bytes = frame.data_ref().into_iter().flatten();
            reason.extend(bytes.take(MAX_REASON_BYTES - reason.len()));
        }
        let result = match head.status.as_u16() {
            200..300 => PushResult::Accepted,
            404 | 410 => PushResult::Expired,
            // Windows' service throttles with 406.
            406 | 408 | 429 | 500.. => parse_retry_delay(&head.headers)
                .map_or(PushResult::Unavailable, PushResult::Throttled),
            _ => PushResult::Refused,
        };
        Self { result, status: head.status, reason }
    }
}

fn parse_retry_delay(headers: &HeaderMap) -> Option<Duration> {
    let text = headers.get(header::RETRY_AFTER)?.to_str().ok()?;
    let parse_date =
        || httpdate::parse_http_date(text).ok()?.duration_since(SystemTime::now()).ok();
    Some(text.parse().ok().map(Duration::from_secs).or_else(parse_date)?.min(TIME_TO_LIVE))
}

/// The time of the last warning about one origin.
#[derive(Default)]
pub(crate) struct FailureLog(Mutex<Option<Instant>>);

impl FailureLog {
    /// Logs a warning, unless there was one within [`WARNING_INTERVAL`].
    pub(crate) fn log_failure(&self, origin: &str, answer: &Result<Answer>) {
        let mut warned_at = self.0.lock().expect("no thread panics while it holds the lock");
        if warned_at.is_some_and(|it| it.elapsed() < WARNING_INTERVAL) {
            return;
        }
        *warned_at = Some(Instant::now());
        match answer {
            Ok(Answer { status, reason, .. }) => {
                let reason = String::from_utf8_lossy(reason);
                tracing::warn!(origin, %status, ?reason, "a push service has refused a push");
            }
            Err(error) => {
                tracing::warn!(origin, error = format!("{error:#}"), "a push has no answer")
            }
        }
    }
}
