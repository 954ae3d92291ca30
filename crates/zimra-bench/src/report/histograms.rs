//! The satellites' own distributions: the lateness of threads, the stages of writes, and the confirmation of reads.

use zimra_protocol::Histogram;
use zimra_protocol::admin::{HistogramKey, WriteStage};

use super::metrics::{Distribution, Metrics};
use crate::monitor::SatelliteLogs;

/// The names of the threads, without a worker's index.
const THREAD_KINDS: [&str; 8] =
    ["workers", "links", "worker", "terminals", "wal", "archive", "password-hash", "cleanup"];
/// A histogram with fewer samples has no p99.
const MIN_WORST_SAMPLE_COUNT: u64 = 100;

pub(super) fn write_metrics(satellites: &SatelliteLogs, metrics: &mut Metrics) {
    for kind in THREAD_KINDS {
        let is_of_kind = |key: &HistogramKey| {
            matches!(key, HistogramKey::ThreadLateness(name)
                if name.trim_end_matches(|it: char| it == '-' || it.is_ascii_digit()) == kind)
        };
        let prefix = format!("thread_lateness.{}", kind.replace('-', "_"));
        write_distributions(&prefix, satellites, is_of_kind, metrics);
    }
    for stage in WriteStage::ALL {
        let is_stage = |key: &HistogramKey| *key == HistogramKey::WriteStage(stage);
        write_distributions(
            &format!("write_stage.{}", stage.as_str()),
            satellites,
            is_stage,
            metrics,
        );
    }
    let is_round_trip = |key: &HistogramKey| *key == HistogramKey::ConfirmationRoundTrip;
    write_distributions("confirmation_round_trip", satellites, is_round_trip, metrics);
}

/// Writes the union of the selected histograms, and the one with the highest p99.
fn write_distributions(
    prefix: &str,
    satellites: &SatelliteLogs,
    is_selected: impl Fn(&HistogramKey) -> bool,
    metrics: &mut Metrics,
) {
    let (mut union, mut worst, mut worst_id) =
        (Histogram::default(), Distribution::default(), None);
    for (id, log) in satellites {
        for (_, histogram) in log.histograms.iter().filter(|(key, _)| is_selected(key)) {
            union.add_histogram(histogram);
            let distribution = Distribution::from(histogram);
            if distribution.get_count() >= MIN_WORST_SAMPLE_COUNT
                && distribution.get_quantile_ms(0.99) > worst.get_quantile_ms(0.99)
            {
                (worst, worst_id) = (distribution, Some(f64::from(id.0)));
            }
        }
    }
    metrics.set_distribution(prefix, &Distribution::from(&union));
    metrics.set_distribution(&format!("{prefix}.worst"), &worst);
    metrics.set_value(format!("{prefix}.worst.satellite"), worst_id);
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use zimra_protocol::SatelliteId;

    use super::*;

    #[test]
    fn late_thread_is_found_among_timely_ones() {
        let (mut satellites, mut metrics) = (SatelliteLogs::new(), Metrics::default());
        for (id, thread, lateness_ms, count) in
            [(0, "worker-1", 1, 50_000), (7, "worker-12", 60, 200), (8, "workers", 500, 200)]
        {
            let log = satellites.entry(SatelliteId(id)).or_default();
            let histogram =
                log.histograms.entry(HistogramKey::ThreadLateness(thread.into())).or_default();
            (0..count).for_each(|_| histogram.add_sample(Duration::from_millis(lateness_ms)));
        }
        write_metrics(&satellites, &mut metrics);
        let get_value =
            |name| metrics.get_value(&format!("thread_lateness.worker.{name}")).unwrap();
        let values = ["count", "p99_ms", "worst.p99_ms", "worst.satellite"].map(get_value);
        assert_eq!(values.map(f64::round), [50_200.0, 1.0, 61.0, 7.0]);
    }
}
