//! The table of all measurements, in Markdown.

use std::collections::BTreeMap;
use std::fmt;

use super::load::Measurement;
use super::{Operation, System, get_name};

/// The runs of each operation, batch size and system, from the worst to the best.
#[derive(Default)]
pub(super) struct Results(BTreeMap<(Operation, usize, System), Vec<Measurement>>);

impl Results {
    pub(super) fn add_measurement(
        &mut self,
        operation: Operation,
        system: System,
        measurement: Measurement,
    ) {
        let runs = self.0.entry((operation, measurement.batch_size, system)).or_default();
        runs.push(measurement);
        runs.sort_by_key(|run| run.operations_per_core_s as u64);
    }
}

impl fmt::Display for Results {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            formatter,
            "| Operation | Batch | System | Per core-second: worst | Median | Best | \
             Per second, worst run | Zimra's worst / worst | Zimra's worst / best |\n\
             |---|--:|---|--:|--:|--:|--:|--:|--:|"
        )?;
        for (&(operation, batch_size, system), runs) in &self.0 {
            let [worst, median, best] =
                [0, runs.len() / 2, runs.len() - 1].map(|index| runs[index].operations_per_core_s);
            let is_zimra = matches!(system, System::Zimra | System::ZimraCells);
            let zimra = self.0.get(&(operation, batch_size, System::Zimra)).filter(|_| !is_zimra);
            let [worst_ratio, best_ratio] = [worst, best].map(|rate| {
                let ratio = zimra.map(|runs| runs[0].operations_per_core_s / rate);
                ratio.map(|ratio| format!("{ratio:.2}")).unwrap_or_default()
            });
            writeln!(
                formatter,
                "| {} | {batch_size} | {} | {worst:.0} | {median:.0} | {best:.0} | {:.0} | \
                 {worst_ratio} | {best_ratio} |",
                get_name(operation),
                get_name(system),
                runs[0].operations_per_s,
            )?;
        }
        Ok(())
    }
}
