//! [`Outputs`]: the summary, the JSON report and the plot of a run, which only part 0 writes.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::path::Path;

use anyhow::Result;

use crate::history_files::create_file;
use crate::parts::Part;
use crate::progress;
use crate::report::{Observations, Outcome, Report, render_plot};

pub(super) struct Outputs {
    is_reporter: bool,
    has_plot: bool,
    report_file: Option<BufWriter<File>>,
    plot_file: Option<BufWriter<File>>,
}

impl Outputs {
    pub(super) fn create_files(
        report_path: Option<&Path>,
        plot_path: Option<&Path>,
        part: Part,
    ) -> Result<Self> {
        let is_reporter = part.index == 0;
        let create_output =
            |path: Option<&Path>| path.filter(|_| is_reporter).map(create_file).transpose();
        Ok(Self {
            is_reporter,
            has_plot: plot_path.is_some(),
            report_file: create_output(report_path)?,
            plot_file: create_output(plot_path)?,
        })
    }

    /// Every part must call it, because the analysis merges the samples of all parts.
    pub(super) fn write_results(self, observations: Observations<'_>) -> Result<Outcome> {
        let progress = progress::start_stage("analysing the samples", 1);
        let plot = self.has_plot.then(|| render_plot(&observations)).transpose()?;
        if let Some((mut file, plot)) = self.plot_file.zip(plot) {
            file.write_all(plot.as_bytes())?;
            file.flush()?;
        }
        let report = Report::new(observations)?;
        drop(progress);
        if !self.is_reporter {
            return Ok(Outcome::Passed);
        }
        if let Some(mut file) = self.report_file {
            serde_json::to_writer_pretty(&mut file, &report)?;
            file.flush()?;
        }
        writeln!(io::stdout(), "{report}")?;
        Ok(report.outcome)
    }
}
