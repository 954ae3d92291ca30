//! The text form of a report.

use std::fmt::{self, Display, Formatter};

use zimra_history::{Statistics, Unchecked, Violations};

use super::criteria::{Evaluation, Verdict, is_void};
use super::latency::OPERATION_CLASSES;
use super::{Outcome, Report};

const NAME_WIDTH: usize = 50;
const COLUMNS: [&str; 5] = ["count", "p50_ms", "p99_ms", "p999_ms", "maximum_ms"];
/// The classes whose handoff and steady periods are listed separately.
const SPLIT_CLASSES: [&str; 3] = ["local_send", "far_send", "feed_load"];
/// Further distributions are listed if their names start with one of these.
const DISTRIBUTION_PREFIXES: [&str; 12] = [
    "worst_city",
    "handoffs",
    "feed_lag",
    "celebrity_posts",
    "fan_outs",
    "phases",
    "reconnects",
    "faults",
    "generator_lag",
    "thread_lateness",
    "confirmation_round_trip",
    "write_stage",
];

/// Formats the verdict of the history checker.
pub(crate) fn format_check(statistics: &Statistics, violations: &Violations) -> impl Display {
    fmt::from_fn(move |formatter| {
        writeln!(
            formatter,
            "Checked {} operations, {} receipts and {} leases. Read back {} of {} acknowledged \
             messages and posts.",
            statistics.operation_count,
            statistics.receipt_count,
            statistics.lease_count,
            statistics.read_back_write_count,
            statistics.acknowledged_write_count,
        )?;
        write!(formatter, "{violations}")?;
        let Unchecked { write_count, reader_count, truncated_file_count } = statistics.unchecked;
        if truncated_file_count > 0 {
            writeln!(
                formatter,
                "{truncated_file_count} histories are truncated. Their missing writes can cause false \
                 violations."
            )?;
        }
        if write_count + reader_count > 0 {
            writeln!(
                formatter,
                "{write_count} acknowledged writes had no final read. {reader_count} accounts did \
                 not read their feeds and lists in a settled cluster."
            )?;
        }
        match Outcome::from_history(statistics, violations) {
            Outcome::PromiseBroken => {
                let count: u64 = violations.counts.values().sum();
                write!(formatter, "BROKEN PROMISE: {count} violations.")
            }
            Outcome::Unchecked => write!(formatter, "UNCHECKED: the history is incomplete."),
            _ => write!(formatter, "Promises P1 to P5 were kept."),
        }
    })
}

fn format_number(value: Option<f64>) -> String {
    match value {
        None => "-".to_owned(),
        Some(value) if value.fract() == 0.0 || value.abs() >= 1000.0 => format!("{value:.0}"),
        Some(value) if value.abs() >= 1.0 => format!("{value:.1}"),
        Some(value) if value.abs() >= 0.1 => format!("{value:.2}"),
        Some(value) => format!("{value:.3}"),
    }
}

impl Display for Report {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        self.write_distributions(formatter)?;
        writeln!(formatter, "\n{:NAME_WIDTH$} {:>10} {:>10}", "target", "measured", "bound")?;
        self.criteria.iter().try_for_each(|criterion| writeln!(formatter, "{criterion}"))?;
        self.write_totals(formatter)?;
        self.write_headlines(formatter)?;
        writeln!(formatter, "{}", format_check(&self.history, &self.violations))?;
        let failed = self.criteria.iter().filter(|criterion| criterion.verdict == Verdict::Failed);
        match self.outcome {
            Outcome::Passed => write!(formatter, "PASSED."),
            Outcome::PromiseBroken | Outcome::Unchecked => {
                write!(formatter, "The figures of this run are void.")
            }
            Outcome::CriterionFailed => write!(formatter, "FAILED CRITERIA: {}.", failed.count()),
        }
    }
}

impl Report {
    fn format_metric(&self, name: &str) -> String {
        format_number(self.metrics.get_value(name))
    }

    fn write_distributions(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let mut names = Vec::new();
        for class in OPERATION_CLASSES {
            if SPLIT_CLASSES.contains(&class) {
                names.extend(["handoff", "steady"].map(|period| format!("{class}.{period}")));
            } else {
                names.push(class.to_owned());
            }
        }
        for prefix in DISTRIBUTION_PREFIXES {
            let matches = self.metrics.list_values().filter(|(name, _)| name.starts_with(prefix));
            names.extend(matches.filter_map(|(name, _)| Some(name.strip_suffix(".count")?.into())));
        }
        names.retain(|name| self.metrics.get_value(&format!("{name}.count")) != Some(0.0));
        let mut write_row = |name: &str, cells: [String; COLUMNS.len()]| {
            write!(formatter, "{name:NAME_WIDTH$}")?;
            cells.iter().try_for_each(|cell| write!(formatter, " {cell:>10}"))?;
            writeln!(formatter)
        };
        write_row("latency", COLUMNS.map(String::from))?;
        names.iter().try_for_each(|name| {
            write_row(name, COLUMNS.map(|column| self.format_metric(&format!("{name}.{column}"))))
        })
    }

    fn write_totals(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let Self { scenario, core_count, generator_count, .. } = self;
        writeln!(
            formatter,
            "\nProfile {} at scale {} for {} s, on {core_count} cores with {generator_count} \
             generators.",
            scenario.profile, scenario.scale.0, scenario.duration_s.0,
        )?;
        let groups = [
            "population",
            "handoffs",
            "faults",
            "errors",
            "retry_signals",
            "per_operation",
            "busiest_satellite",
            "memory",
            "busiest_satellite.memory",
            "empty_cluster",
            "above_empty",
            "above_empty.memory",
            "generators",
            "worst_city",
        ];
        for group in groups {
            let format_value = |(name, value): (&str, f64)| {
                let (parent, key) = name.rsplit_once('.')?;
                (parent == group && value != 0.0)
                    .then(|| format!("{key} {}", format_number(Some(value))))
            };
            let values: Vec<_> = self.metrics.list_values().filter_map(format_value).collect();
            if !values.is_empty() {
                writeln!(formatter, "  {group}: {}", values.join(", "))?;
            }
        }
        Ok(())
    }

    fn write_headlines(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        writeln!(formatter)?;
        for distance in ["local", "far"] {
            let get_name = |suffix| format!("{distance}_send.{suffix}");
            let [handoff, steady, penalty, timeouts] =
                ["handoff.p99_ms", "steady.p99_ms", "handoff_penalty_ms", "timeouts"]
                    .map(|suffix| self.format_metric(&get_name(suffix)));
            let penalty = if is_void(&get_name("handoff_penalty_ms"), &self.metrics) {
                format!("void: {timeouts} sends timed out")
            } else {
                format!("{penalty} ms")
            };
            writeln!(
                formatter,
                "Handoff send p99, {distance}: {handoff} ms ({steady} ms outside handoffs, penalty \
                 {penalty})."
            )?;
        }
        let [memory_kb, log_kb, archive_kb] = [
            "above_empty.memory_per_account_kb",
            "disk.log_per_account_kb",
            "disk.archive_per_account_kb",
        ]
        .map(|name| self.format_metric(name));
        writeln!(
            formatter,
            "KB per account, in all copies: memory {memory_kb}, log {log_kb}, archive {archive_kb}."
        )?;
        let [efficiency, rate, cores, steal_cores] =
            ["operations.per_core_s", "operations.per_s", "satellites.cores", "hosts.steal_cores"]
                .map(|name| self.format_metric(name));
        writeln!(
            formatter,
            "Operations per server core-second: {efficiency} ({rate} a second on {cores} cores, with \
             {steal_cores} cores of steal time)."
        )
    }
}

impl Display for Evaluation {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let bounds: Vec<_> = [(">=", self.bounds.minimum), ("<=", self.bounds.maximum)]
            .into_iter()
            .filter_map(|(relation, bound)| Some(format!("{relation} {}", bound?)))
            .collect();
        let verdict = match self.verdict {
            Verdict::Met => "met",
            Verdict::Failed => "FAILED",
            Verdict::Missed => "missed (not a pass criterion)",
            Verdict::NotMeasured => "no samples",
        };
        let (value, bounds) = (format_number(self.value), bounds.join(", "));
        write!(formatter, "{:NAME_WIDTH$} {value:>10} {bounds:>10}  {verdict}", self.metric)
    }
}
