//! The id of each reply, and the log of slow requests. See journal/request-diagnosis.md.

use std::cell::Cell;
use std::hash::{BuildHasher, RandomState};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, LazyLock, Mutex};
use std::time::{Duration, Instant};

use axum::extract::{MatchedPath, Request, State};
use axum::http::{HeaderName, HeaderValue};
use axum::middleware::Next;
use axum::response::Response;
use zimra_client::RetryTrace;

pub(crate) const REQUEST_ID_HEADER: HeaderName = HeaderName::from_static("request-id");
/// In an overload every request is slow, and the log must not add to it.
const MAX_LINES_PER_SECOND: u32 = 20;

tokio::task_local! {
    /// The duration and trace of the slowest call of the running request.
    static SLOWEST_CALL: Cell<(Duration, RetryTrace)>;
}

/// Returns 16 hexadecimal digits. A plain counter would show users the terminal's request rate.
pub(crate) fn generate_request_id() -> String {
    static HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::new);
    static COUNTER: AtomicU64 = AtomicU64::new(0);
    format!("{:016x}", HASHER.hash_one(COUNTER.fetch_add(1, Ordering::Relaxed)))
}

/// Records a call to a satellite that the running request has made.
pub(crate) fn record_call(duration: Duration, trace: RetryTrace) {
    _ = SLOWEST_CALL.try_with(|slowest| {
        if duration > slowest.get().0 {
            slowest.set((duration, trace));
        }
    });
}

pub(crate) struct SlowRequestLog {
    threshold: Duration,
    budget: Mutex<LineBudget>,
}

impl SlowRequestLog {
    pub(crate) fn new(threshold: Duration) -> Arc<Self> {
        Arc::new(Self { threshold, budget: Mutex::new(LineBudget::new(Instant::now())) })
    }
}

struct LineBudget {
    started_at: Instant,
    line_count: u32,
    omitted_count: u64,
}

impl LineBudget {
    fn new(now: Instant) -> Self {
        Self { started_at: now, line_count: 0, omitted_count: 0 }
    }

    /// Returns the number of lines omitted since the previous one, or `None` to omit this one.
    fn take_line(&mut self, now: Instant) -> Option<u64> {
        if now - self.started_at >= Duration::from_secs(1) {
            (self.started_at, self.line_count) = (now, 0);
        }
        if self.line_count == MAX_LINES_PER_SECOND {
            self.omitted_count += 1;
            return None;
        }
        self.line_count += 1;
        Some(std::mem::take(&mut self.omitted_count))
    }
}

/// A line names the route and not the path, which can have an invitation's token.
pub(crate) async fn trace_request(
    State(log): State<Arc<SlowRequestLog>>,
    request: Request,
    next: Next,
) -> Response {
    let (started_at, method) = (Instant::now(), request.method().clone());
    let route = request.extensions().get::<MatchedPath>().cloned();
    let handler = async { (next.run(request).await, SLOWEST_CALL.with(Cell::get)) };
    let (mut response, (call_duration, trace)) = SLOWEST_CALL.scope(Cell::default(), handler).await;
    let (request_id, now) = (generate_request_id(), Instant::now());
    let duration = now - started_at;
    if duration >= log.threshold
        && let Some(omitted_count) =
            { log.budget.lock().expect("no holder of the lock panics").take_line(now) }
    {
        let to_ms = |duration: Duration| duration.as_millis() as u64;
        let (call_ms, attempt) = (to_ms(call_duration), trace.attempt);
        let retry_ms = attempt.map_or(call_ms, |it| it.delay_ms.into());
        let timing = attempt.and_then(|it| it.timing);
        tracing::warn!(
            request_id,
            %method,
            route = route.as_ref().map(MatchedPath::as_str),
            status = response.status().as_u16(),
            duration_ms = to_ms(duration),
            terminal_ms = to_ms(duration).saturating_sub(call_ms),
            retry_ms,
            attempt_ms = call_ms.saturating_sub(retry_ms),
            queue_ms = timing.map(|it| it.queue_ms),
            execution_ms = timing.map(|it| it.execution_ms),
            satellite = attempt.map(|it| it.satellite.0),
            retry_count = trace.retry_count,
            first_signal = trace.first_signal.map(|(code, _)| code.as_str()),
            omitted_count = (omitted_count > 0).then_some(omitted_count),
            "slow request"
        );
    }
    let request_id = HeaderValue::try_from(request_id).expect("digits form a header value");
    response.headers_mut().insert(REQUEST_ID_HEADER, request_id);
    response
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lines_beyond_the_budget_are_counted_in_the_next_second() {
        let now = Instant::now();
        let mut budget = LineBudget::new(now);
        assert!((0..MAX_LINES_PER_SECOND).all(|_| budget.take_line(now) == Some(0)));
        let lines =
            [0, 999, 1000, 1001].map(|ms| budget.take_line(now + Duration::from_millis(ms)));
        assert_eq!(lines, [None, None, Some(2), Some(0)]);
    }
}
