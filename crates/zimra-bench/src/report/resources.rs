//! The CPU time, memory and link rate of the satellites, and the CPU time of the generators.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;

use super::Observations;
use super::merge::Merge;
use super::metrics::Metrics;
use crate::encoded_values::read_values;
use crate::monitor::SatelliteLog;

pub(super) const CPU_TIME_US: &str = "cpu_time_us_total";
const PRIVATE_MEMORY_BYTES: &str = "private_memory_bytes";
const REPAIRED_BATCHES: &str = "archive_repaired_batches_total";
const LINK_BYTES: [&str; 2] = ["peer_sent_bytes_total", "peer_received_bytes_total"];
const STEAL_TIME_US: &str = "host_steal_time_us_total";
/// The name of each count for an operation, and the counters that it sums.
const OPERATION_COUNTS: [(&str, &[&str]); 5] = [
    (
        "frames",
        &["sent_control_frames_total", "sent_interactive_frames_total", "sent_bulk_frames_total"],
    ),
    ("context_switches", &["context_switches_total"]),
    ("syncs", &["wal_syncs_total"]),
    ("calls", &["received_calls_total"]),
    ("tasks", &["started_tasks_total"]),
];

/// Requires the metric `operations.total`.
pub(super) fn write_metrics(observations: &Observations<'_>, metrics: &mut Metrics) {
    let Observations { satellites, faults, plan, .. } = observations;
    let duration_s = plan.scenario.duration_s.0;
    let list_sorted = |get_value: &dyn Fn(&SatelliteLog) -> Option<f64>| {
        let mut values: Vec<_> = satellites.values().filter_map(get_value).collect();
        values.sort_by(f64::total_cmp);
        values
    };
    let list_peaks = |name: &str, unit: f64| list_sorted(&|log| Some(log.peaks.get(name)? / unit));

    let cpu_times_s = list_sorted(&|log| Some(*log.totals.get(CPU_TIME_US)? as f64 / 1e6));
    let cpu_time_s: f64 = cpu_times_s.iter().sum();
    metrics.set_value("satellites.cores", cpu_time_s / duration_s);
    let operation_count = metrics.get_value("operations.total");
    metrics.set_value("operations.per_core_s", operation_count.map(|count| count / cpu_time_s));
    let sums = sum_counters(observations);
    for (name, counters) in OPERATION_COUNTS {
        let sum: Option<u64> = counters.iter().map(|counter| sums.get(*counter)).sum();
        let quotient = sum.zip(operation_count).map(|(sum, count)| sum as f64 / count);
        metrics.set_value(format!("per_operation.{name}"), quotient);
    }

    let memory_mb = list_peaks(PRIVATE_MEMORY_BYTES, 1e6);
    let link_rates = LINK_BYTES.iter().flat_map(|name| list_peaks(name, 1e6 / 8.0));
    metrics.set_value("busiest_satellite.cores", list_peaks(CPU_TIME_US, 1e6).pop());
    metrics.set_value("busiest_satellite.memory_mb", memory_mb.last().copied());
    metrics.set_value("busiest_satellite.link_mbit_per_s", link_rates.reduce(f64::max));

    let mut host_cpu_times_us = BTreeMap::<usize, u64>::new();
    let mut steal_times_us = BTreeMap::<usize, Option<u64>>::new();
    for (id, log) in satellites {
        let host = observations.schedule.get_host(*id);
        *host_cpu_times_us.entry(host).or_default() += log.totals.get(CPU_TIME_US).unwrap_or(&0);
        // Every satellite reports its whole host's, for as long as it runs.
        let steal_time_us = steal_times_us.entry(host).or_default();
        *steal_time_us = log.totals.get(STEAL_TIME_US).copied().max(*steal_time_us);
    }
    let steal_time_us = steal_times_us.into_values().flatten().reduce(|sum, time| sum + time);
    metrics.set_value("hosts.steal_cores", steal_time_us.map(|it| it as f64 / 1e6 / duration_s));
    let host_cores = host_cpu_times_us.values().max().map(|it| *it as f64 / 1e6 / duration_s);
    metrics.set_value("busiest_host.cores", host_cores);

    let get_median = |values: &[f64]| values.get(values.len() / 2).copied();
    let median_percent = get_median(&cpu_times_s).map(|time_s| 100.0 * time_s / duration_s);
    metrics.set_value("median_satellite.core_percent", median_percent);
    metrics.set_value("median_satellite.memory_mb", get_median(&memory_mb));

    let repair_counts = satellites.values().filter_map(|log| log.totals.get(REPAIRED_BATCHES));
    metrics.set_value("archive.repaired_batches", repair_counts.sum::<u64>() as f64);

    let crash_counts = satellites.iter().map(|(id, log)| {
        let restarts = faults.iter().filter(|fault| fault.satellite == *id && fault.is_restart());
        log.restart_count.saturating_sub(restarts.count())
    });
    metrics.set_value("satellites.crashes", crash_counts.sum::<usize>() as f64);
}

/// Requires the metric `operations.total`. Every part must call it.
pub(super) fn write_generator_metrics(
    Observations { plan, parts, .. }: &Observations<'_>,
    metrics: &mut Metrics,
) -> Result<()> {
    let (mut total_us, mut maximum) = (0, Duration::ZERO);
    let mut finished_count = 0_u64;
    for files in plan.list_files() {
        read_values(&files.cpu_time, |cpu_time: Duration| {
            finished_count += 1;
            total_us += cpu_time.as_micros() as u64;
            maximum = maximum.max(cpu_time);
        })?;
    }
    total_us.merge_parts(parts)?;
    maximum.merge_parts(parts)?;
    finished_count.merge_parts(parts)?;
    metrics
        .set_value("generators.stopped", f64::from(plan.generator_count) - finished_count as f64);
    let (total_us, duration_s) = (total_us as f64, plan.scenario.duration_s.0);
    let operation_count = metrics.get_value("operations.total");
    metrics.set_value("generators.cores", total_us / 1e6 / duration_s);
    metrics.set_value("generators.busiest_cores", maximum.as_secs_f64() / duration_s);
    metrics.set_value("generators.cpu_per_operation_us", operation_count.map(|it| total_us / it));
    Ok(())
}

/// Returns the increase of each of the satellites' own counters, summed over the fleet.
pub(super) fn sum_counters(observations: &Observations<'_>) -> BTreeMap<String, u64> {
    let mut sums = BTreeMap::new();
    for (name, total) in observations.satellites.values().flat_map(|log| &log.totals) {
        *sums.entry(name.clone()).or_default() += total;
    }
    sums.remove(STEAL_TIME_US);
    sums
}
