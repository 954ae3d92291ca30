//! The cluster's health and every satellite's metrics, for Prometheus. No label names a cell.

use std::collections::BTreeSet;
use std::fmt;
use std::sync::Arc;

use axum::extract::State;
use axum::response::Response;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric, NoLabelSet};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;
use zimra_admin::{ClusterStatus, SatelliteStatus};
use zimra_protocol::admin::HistogramKey;

use crate::Console;

/// Each is also a bound of the satellites' finer buckets.
const BUCKET_BOUNDS_S: [f64; 7] =
    [0.001024, 0.004096, 0.016384, 0.065536, 0.262144, 1.048576, f64::INFINITY];

pub(crate) async fn get_metrics(State(console): State<Arc<Console>>) -> Response {
    let (status, _) = console.poller.lock().await.get_status().await;
    let mut registry = Registry::with_prefix("zimra");
    let cluster_collector = Box::new(ClusterCollector(status.clone()));
    registry.sub_registry_with_prefix("cluster").register_collector(cluster_collector);
    let satellite_collector = Box::new(SatelliteCollector(status));
    registry.sub_registry_with_prefix("satellite").register_collector(satellite_collector);
    zimra_terminal::encode_registry(&registry)
}

#[derive(Debug)]
struct ClusterCollector(Arc<ClusterStatus>);

impl Collector for ClusterCollector {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let status = &self.0;
        let mut encode_gauge = |name, help, value: f64| {
            encoder.encode_descriptor(name, help, None, MetricType::Gauge)?.encode_gauge(&value)
        };
        for (name, help, count) in [
            ("healthy", "Whether `zimra status` succeeds", status.healthy.into()),
            ("cells", "Cells that exist", status.cell_count),
            ("unavailable_groups", "Groups that no satellite serves", status.unavailable.len()),
            (
                "under_replicated_groups",
                "Groups that lack a voter or host",
                status.under_replicated.len(),
            ),
            (
                "under_replicated_archive_shards",
                "Archive shards that lack a current copy",
                status.under_replicated_archive_shards.len(),
            ),
            (
                "misconfigured_satellites",
                "Satellites with other settings",
                status.misconfigured.len(),
            ),
            ("lagging_standbys", "Cells whose standby copy lags", status.lagging_standbys.len()),
            ("retired_satellites", "Slots that are vacant", status.retired.len()),
            ("satellite_faults", "Faults that satellites report", status.faults.len()),
            ("late_handoffs", "Cells whose handoff is overdue", status.late_handoffs.len()),
        ] {
            encode_gauge(name, help, count as f64)?;
        }
        let outbox_age_s = status.outbox_age_ms as f64 / 1e3;
        encode_gauge("outbox_age_seconds", "Age of the oldest undelivered entry", outbox_age_s)
    }
}

#[derive(Debug)]
struct SatelliteCollector(Arc<ClusterStatus>);

impl Collector for SatelliteCollector {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let encoder = &mut encoder;
        self.encode_family(encoder, "up", |satellite| {
            (!satellite.is_retired).then_some(satellite.error.is_none().into())
        })?;
        self.encode_family(encoder, "draining", |satellite| Some(satellite.is_draining.into()))?;
        let names = self.0.satellites.iter().flat_map(|satellite| satellite.metrics.keys());
        BTreeSet::from_iter(names).into_iter().try_for_each(|name| {
            self.encode_family(encoder, name, |satellite| satellite.metrics.get(name).copied())
        })?;
        self.encode_histograms(encoder, "thread_lateness_seconds", |key| match key {
            HistogramKey::ThreadLateness(thread) => Some(vec![("thread", thread)]),
            _ => None,
        })?;
        self.encode_histograms(encoder, "write_stage_seconds", |key| match key {
            HistogramKey::WriteStage(stage) => Some(vec![("stage", stage.as_str())]),
            _ => None,
        })?;
        self.encode_histograms(encoder, "confirmation_round_trip_seconds", |key| {
            (*key == HistogramKey::ConfirmationRoundTrip).then(Vec::new)
        })
    }
}

impl SatelliteCollector {
    /// Encodes each histogram for which `get_labels` returns labels as the metric `name`.
    fn encode_histograms(
        &self,
        encoder: &mut DescriptorEncoder,
        name: &str,
        get_labels: impl Fn(&HistogramKey) -> Option<Vec<(&str, &str)>>,
    ) -> fmt::Result {
        let help = name.replace('_', " ");
        let mut family = encoder.encode_descriptor(name, &help, None, MetricType::Histogram)?;
        for satellite in &self.0.satellites {
            let id = satellite.id.to_string();
            for (key, histogram) in &satellite.histograms {
                let Some(labels) = get_labels(key) else { continue };
                let labels =
                    [vec![("satellite", &*id), ("host", &satellite.host)], labels].concat();
                let mut buckets = BUCKET_BOUNDS_S.map(|bound_s| (bound_s, 0));
                for (bound, count) in histogram.list_buckets() {
                    buckets[BUCKET_BOUNDS_S
                        .partition_point(|it| *it < bound.as_micros() as f64 / 1e6)]
                    .1 += count;
                }
                let (sum_s, count) =
                    (histogram.get_sum().as_secs_f64(), buckets.iter().map(|it| it.1).sum());
                (family.encode_family(&labels)?)
                    .encode_histogram::<NoLabelSet>(sum_s, count, &buckets, None)?;
            }
        }
        Ok(())
    }

    /// Encodes the metric `name` of each satellite for which `get_value` returns a value.
    fn encode_family(
        &self,
        encoder: &mut DescriptorEncoder,
        name: &str,
        get_value: impl Fn(&SatelliteStatus) -> Option<u64>,
    ) -> fmt::Result {
        let (name, metric_type) = match name.strip_suffix("_total") {
            Some(name) => (name, MetricType::Counter),
            None => (name, MetricType::Gauge),
        };
        let help = name.replace('_', " ");
        let mut family = encoder.encode_descriptor(name, &help, None, metric_type)?;
        for satellite in &self.0.satellites {
            let Some(value) = get_value(satellite) else { continue };
            let id = satellite.id.to_string();
            let labels = [("satellite", id.as_str()), ("host", satellite.host.as_str())];
            let series = family.encode_family(&labels)?;
            match metric_type {
                MetricType::Counter => ConstCounter::new(value).encode(series)?,
                _ => ConstGauge::new(value).encode(series)?,
            }
        }
        Ok(())
    }
}
