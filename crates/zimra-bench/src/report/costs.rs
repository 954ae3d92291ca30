//! The satellites' disk use and memory by part, and their CPU time and memory above those of an empty cluster.

use zimra_protocol::MemoryPart;

use super::Observations;
use super::metrics::Metrics;
use super::resources::CPU_TIME_US;
use crate::monitor::{MEMORY_GAUGE_SUFFIX, SatelliteLog};

/// Requires the metrics `operations.total`, `satellites.cores` and `population.accounts`.
pub(super) fn write_metrics(observations: &Observations<'_>, metrics: &mut Metrics) {
    let Observations { satellites, empty_cluster, plan, .. } = observations;
    let get_value = |name| metrics.get_value(name).unwrap_or(f64::NAN);
    let [operation_count, cores, account_count] =
        ["operations.total", "satellites.cores", "population.accounts"].map(get_value);

    let cpu_times_us =
        empty_cluster.values().filter_map(|log| log.totals.get(CPU_TIME_US).copied());
    let empty_cores = sum_values(cpu_times_us) / 1e6 / plan.scenario.empty_cluster_s.0;
    let cpu_time_us = (cores - empty_cores) * plan.scenario.duration_s.0 * 1e6;
    metrics.set_value("empty_cluster.cores", empty_cores);
    metrics.set_value("above_empty.cores", cores - empty_cores);
    metrics.set_value("above_empty.cpu_per_operation_us", cpu_time_us / operation_count);

    let [memory_mb, empty_mb] = [satellites, empty_cluster].map(|it| sum_memory_mb(it.values()));
    let excess_mb = Vec::from_iter(memory_mb.iter().zip(&empty_mb).map(|(all, it)| all - it));
    let largest = satellites.values().max_by_key(|log| get_memory_bytes(log, TOTAL_NAME));
    metrics.set_value("above_empty.memory_per_account_kb", excess_mb[0] * 1e3 / account_count);
    for (prefix, values_mb) in [
        ("memory", memory_mb),
        ("busiest_satellite.memory", sum_memory_mb(largest.into_iter())),
        ("empty_cluster.memory", empty_mb),
        ("above_empty.memory", excess_mb),
    ] {
        write_memory(prefix, &values_mb, metrics);
    }
    let measurement_end = plan.get_measurement().end;
    let footprints = (satellites.values()).filter_map(|log| {
        log.footprints.iter().min_by_key(|it| it.time.0.abs_diff(measurement_end.0))
    });
    for (name, size_bytes) in [
        ("disk.log_per_account_kb", sum_values(footprints.clone().map(|it| it.log_bytes))),
        ("disk.archive_per_account_kb", sum_values(footprints.map(|it| it.archive_bytes))),
    ] {
        metrics.set_value(name, size_bytes / 1e3 / account_count);
    }
}

/// The kernel's count of the private memory.
const TOTAL_NAME: &str = "private";

/// Lists the names of the gauges without their suffix: the total, and then its parts.
fn list_memory_names() -> impl Iterator<Item = &'static str> + Clone {
    let parts = MemoryPart::GAUGES.map(|(_, name)| name.trim_end_matches(MEMORY_GAUGE_SUFFIX));
    [TOTAL_NAME].into_iter().chain(parts).chain(["allocator"])
}

fn get_memory_bytes(log: &SatelliteLog, name: &str) -> Option<u64> {
    log.memory_gauges.get(&format!("{name}{MEMORY_GAUGE_SUFFIX}")).copied()
}

/// Returns the sum of each of [`list_memory_names`].
fn sum_memory_mb<'a>(logs: impl Iterator<Item = &'a SatelliteLog> + Clone) -> Vec<f64> {
    let sum_gauge = |name| sum_values(logs.clone().filter_map(|log| get_memory_bytes(log, name)));
    list_memory_names().map(|name| sum_gauge(name) / 1e6).collect()
}

/// Returns NaN, which makes a metric absent, if there is no value.
fn sum_values(values: impl Iterator<Item = u64>) -> f64 {
    values.reduce(|sum, value| sum + value).map_or(f64::NAN, |sum| sum as f64)
}

fn write_memory(prefix: &str, values_mb: &[f64], metrics: &mut Metrics) {
    let (total_mb, mut accounted_mb) = (values_mb[0], 0.0);
    for (name, &value_mb) in list_memory_names().zip(values_mb).skip(1) {
        metrics.set_value(format!("{prefix}.{name}_mb"), value_mb);
        if name != "unassigned" {
            accounted_mb += value_mb;
        }
    }
    metrics.set_value(format!("{prefix}.total_mb"), total_mb);
    metrics.set_value(format!("{prefix}.accounted_percent"), 100.0 * accounted_mb / total_mb);
}
