//! Health checks and Prometheus metrics.

use std::sync::Arc;
use std::time::Instant;

use axum::Router;
use axum::extract::{MatchedPath, Request, State};
use axum::http::{StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeLabelSet, EncodeMetric, text};
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use zimra_client::{Client, Error, ErrorCode};

use crate::problem::Result;

const METRICS_CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// Both labels are empty for a request that matches no operation, so senders cannot add series.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, EncodeLabelSet)]
struct OperationLabels {
    method: String,
    route: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, EncodeLabelSet)]
struct ResponseLabels {
    status: u16,
    #[prometheus(flatten)]
    operation: OperationLabels,
}

/// The metrics of one terminal. Clones share them.
#[derive(Clone)]
pub(crate) struct Monitor {
    client: Client,
    registry: Arc<Registry>,
    request_counts: Family<ResponseLabels, Counter>,
    durations: Family<OperationLabels, Histogram>,
}

impl Monitor {
    pub(crate) fn new(client: Client) -> Self {
        let request_counts = Family::default();
        let durations: Family<_, _> =
            Family::new_with_constructor(|| Histogram::new(exponential_buckets(0.001, 2.0, 14)));
        let mut registry = Registry::with_prefix("zimra_terminal");
        registry.register("http_requests", "Requests answered", request_counts.clone());
        registry.register(
            "http_request_duration_seconds",
            "Time from a request's headers to its response's headers",
            durations.clone(),
        );
        registry.register_collector(Box::new(ClientCollector(client.clone())));
        Self { client, registry: Arc::new(registry), request_counts, durations }
    }
}

#[derive(Debug)]
struct ClientCollector(Client);

impl Collector for ClientCollector {
    fn encode(&self, mut encoder: DescriptorEncoder) -> std::fmt::Result {
        let mut encode_metric = |name, help, metric: &dyn EncodeMetric| {
            metric.encode(encoder.encode_descriptor(name, help, None, metric.metric_type())?)
        };
        let statistics = self.0.get_statistics();
        for (name, help, count) in [
            ("retries", "Requests sent to a satellite again", statistics.retry_count),
            ("hedges", "Retries sent while an attempt was unanswered", statistics.hedge_count),
            ("connections", "Connections made to satellites", statistics.connection_count),
            ("satellite_changes", "Changes of satellite", statistics.satellite_change_count),
            ("failovers", "Changes away from a failed satellite", statistics.failover_count),
        ] {
            encode_metric(name, help, &ConstCounter::new(count))?;
        }
        let connected = ConstGauge::new(i64::from(self.0.is_connected()));
        encode_metric("connected", "Whether a satellite is connected", &connected)
    }
}

pub(crate) fn build_router(monitor: Monitor) -> Router {
    Router::new()
        .route("/healthz", get("ok\n"))
        .route("/readyz", get(check_readiness))
        .route("/metrics", get(encode_metrics))
        .with_state(monitor)
}

pub(crate) async fn record_request(
    State(monitor): State<Monitor>,
    request: Request,
    next: Next,
) -> Response {
    let started_at = Instant::now();
    let method = request.method().to_string();
    let route = request.extensions().get::<MatchedPath>().map(|path| path.as_str().to_owned());
    let response = next.run(request).await;
    let status = response.status();
    let operation = route
        .filter(|_| status != StatusCode::METHOD_NOT_ALLOWED)
        .map_or_else(OperationLabels::default, |route| OperationLabels { method, route });
    monitor.durations.get_or_create(&operation).observe(started_at.elapsed().as_secs_f64());
    monitor
        .request_counts
        .get_or_create(&ResponseLabels { status: status.as_u16(), operation })
        .inc();
    response
}

async fn check_readiness(State(monitor): State<Monitor>) -> Result<&'static str> {
    if monitor.client.is_connected() {
        return Ok("ready\n");
    }
    let cause = monitor.client.get_connection_error().unwrap_or_else(|| "connecting".to_owned());
    Err(Error::new(ErrorCode::Unavailable, format!("no satellite is connected: {cause}")).into())
}

async fn encode_metrics(State(monitor): State<Monitor>) -> Response {
    encode_registry(&monitor.registry)
}

/// Returns the metrics of `registry` in the OpenMetrics text format.
pub fn encode_registry(registry: &Registry) -> Response {
    let mut body = String::new();
    text::encode(&mut body, registry).expect("writing to a string cannot fail");
    ([(header::CONTENT_TYPE, METRICS_CONTENT_TYPE)], body).into_response()
}
