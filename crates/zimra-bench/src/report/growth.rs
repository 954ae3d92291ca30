//! How memory, disk use and the size of handoffs change over a run.
//!
//! Each quantity is reported for every twelfth of the measurement. Its growth compares the last
//! third with the second, so the first third is left for caches and capped structures to fill.

use std::ops::Range;

use zimra_protocol::Timestamp;
use zimra_protocol::admin::LeaseEvent;

use super::Observations;
use super::metrics::Metrics;
use crate::monitor::Footprint;

const INTERVAL_COUNT: usize = 12;

/// One value for each interval; NaN for an interval without samples.
type Series = [f64; INTERVAL_COUNT];

pub(super) fn write_metrics(observations: &Observations<'_>, metrics: &mut Metrics) {
    let measurement = &observations.plan.get_measurement();
    let sum_fleet_mb = |get_bytes: fn(&Footprint) -> u64| {
        let means = observations.satellites.values().map(|log| {
            let samples = log.footprints.iter().map(|it| (it.time, get_bytes(it), 1_000_000));
            compute_ratios(measurement, samples)
        });
        means.fold([0.0; _], |sum: Series, mean| std::array::from_fn(|it| sum[it] + mean[it]))
    };
    let events = observations.satellites.values().flat_map(|log| &log.lease_events);
    let checkpoints = events.filter_map(|&(time, event)| match event {
        LeaseEvent::Staged { checkpoint_bytes, account_count, .. } => {
            Some((time, checkpoint_bytes, account_count.into()))
        }
        _ => None,
    });
    for (name, series) in [
        ("memory_mb", sum_fleet_mb(|it| it.memory_bytes)),
        ("log_mb", sum_fleet_mb(|it| it.log_bytes)),
        ("archive_mb", sum_fleet_mb(|it| it.archive_bytes)),
        ("handoff_bytes_per_account", compute_ratios(measurement, checkpoints)),
    ] {
        for (index, value) in series.into_iter().enumerate() {
            metrics.set_value(format!("growth.{name}.{index:02}"), value);
        }
        metrics.set_value(format!("growth.{name}.percent"), compute_growth_percent(&series));
    }
}

/// Divides the sum of each interval's numerators by the sum of its denominators.
fn compute_ratios(
    measurement: &Range<Timestamp>,
    samples: impl Iterator<Item = (Timestamp, u64, u64)>,
) -> Series {
    let mut sums = [(0, 0); INTERVAL_COUNT];
    for (time, numerator, denominator) in samples.filter(|sample| measurement.contains(&sample.0)) {
        let fraction =
            (time - measurement.start).div_duration_f64(measurement.end - measurement.start);
        let sum = &mut sums[(fraction * INTERVAL_COUNT as f64) as usize];
        *sum = (sum.0 + numerator, sum.1 + denominator);
    }
    sums.map(|(numerator, denominator)| numerator as f64 / denominator as f64)
}

fn compute_growth_percent(series: &Series) -> f64 {
    let (second_third, last_third) = series[INTERVAL_COUNT / 3..].split_at(INTERVAL_COUNT / 3);
    100.0 * (last_third.iter().sum::<f64>() / second_third.iter().sum::<f64>() - 1.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn growth_separates_a_leak_from_a_cache_that_fills() {
        let measure_growth = |get_value: fn(u64) -> u64| {
            let samples = (0..1200).map(|time| (Timestamp(time), get_value(time), 1));
            compute_growth_percent(&compute_ratios(&(Timestamp(0)..Timestamp(1200)), samples))
        };
        assert_eq!(measure_growth(|time| time.min(400)), 0.0);
        assert_eq!(measure_growth(|time| 1000 + time).round(), 25.0);
    }
}
