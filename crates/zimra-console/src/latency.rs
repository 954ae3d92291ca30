//! [`LatencyRecorder`]: the measured durations of this process's most recent requests.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant, SystemTime};

use axum::extract::{MatchedPath, Request, State};
use axum::middleware::Next;
use axum::response::Response;
use serde::Serialize;
use zimra_admin::serialize_cell;
use zimra_protocol::{CellId, Timestamp};

use crate::ring::{Ring, Tail};

type Samples = Ring<Sample, 8192>;

/// The requests that the map charts.
#[derive(Clone, Copy, Debug, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum RequestKind {
    /// Sending a message.
    Send,
    /// Creating a post.
    Post,
    /// Loading a feed.
    Feed,
}

#[derive(Clone, Serialize)]
pub(crate) struct Sample {
    /// The cell from which the request was sent.
    #[serde(serialize_with = "serialize_cell")]
    cell: CellId,
    kind: RequestKind,
    start_us: Timestamp,
    duration_us: u64,
    is_success: bool,
}

/// Collects latency samples. Clones share them.
#[derive(Clone, Default)]
pub struct LatencyRecorder(Arc<Mutex<Samples>>);

impl LatencyRecorder {
    /// Records a request from `cell` that has just ended, after `duration` including retries.
    pub fn record_request(
        &self,
        cell: CellId,
        kind: RequestKind,
        duration: Duration,
        is_success: bool,
    ) {
        let start_us = Timestamp::from(SystemTime::now()) - duration;
        let duration_us = duration.as_micros() as u64;
        self.lock_samples().append_item(Sample { cell, kind, start_us, duration_us, is_success });
    }

    pub(crate) fn read_samples(&self, position: u64) -> Tail<Sample> {
        self.lock_samples().read_tail(position)
    }

    fn lock_samples(&self) -> MutexGuard<'_, Samples> {
        self.0.lock().expect("no holder of the lock panics")
    }
}

/// The middleware that records the API requests of the terminal in `cell`, except those with a 4xx.
pub(crate) async fn measure_request(
    State((recorder, cell)): State<(LatencyRecorder, CellId)>,
    request: Request,
    next: Next,
) -> Response {
    let (kind, started_at) = (classify_request(&request), Instant::now());
    let response = next.run(request).await;
    if let Some(kind) = kind.filter(|_| !response.status().is_client_error()) {
        recorder.record_request(cell, kind, started_at.elapsed(), response.status().is_success());
    }
    response
}

fn classify_request(request: &Request) -> Option<RequestKind> {
    match (request.method().as_str(), request.extensions().get::<MatchedPath>()?.as_str()) {
        ("POST", "/v1/conversations/{id}/messages") => Some(RequestKind::Send),
        ("POST", "/v1/posts") => Some(RequestKind::Post),
        ("GET", "/v1/feed") => Some(RequestKind::Feed),
        _ => None,
    }
}
