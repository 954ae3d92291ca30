//! `zimra-bench routes`: the latency of every route, through the Rust client and through HTTP, on a
//! small and on a large [`fixture`]. One request is in flight at a time.

mod cases;
mod fixture;
mod http;
mod timer;

use std::io::Write;
use std::num::NonZero;
use std::path::PathBuf;

use anyhow::Result;

use self::fixture::{Fixture, InputSize};
use self::timer::{RouteTimer, Timing};
use crate::local_cluster::LocalCluster;
use crate::signals::run_until_signal;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The number of requests for each route, interface and input size
    #[arg(long = "samples", value_name = "N", default_value = "21")]
    sample_count: NonZero<u16>,
    /// Omit the large input
    #[arg(long)]
    small_only: bool,
    /// The port of satellite 0
    #[arg(long, value_name = "PORT", default_value_t = 21_000)]
    base_port: u16,
    /// Where the cluster's data is stored until the run ends
    #[arg(long, value_name = "DIR", default_value_os_t = std::env::temp_dir())]
    temp_dir: PathBuf,
}

impl Arguments {
    pub(crate) fn measure_routes(self) -> Result<()> {
        let sizes = [Some(InputSize::SMALL), (!self.small_only).then_some(InputSize::LARGE)];
        let mut columns = Vec::new();
        for size in sizes.into_iter().flatten() {
            columns.push((size.name, run_until_signal(self.measure_size(size))?));
        }
        Ok(write_table(&mut std::io::stdout(), &columns)?)
    }

    async fn measure_size(&self, size: InputSize) -> Result<Vec<Timing>> {
        let config = LocalCluster::build_config(self.base_port);
        let fixture = Fixture::create(LocalCluster::start(config, &self.temp_dir).await?, size);
        let fixture = fixture.await?;
        let mut timer = RouteTimer::start(&fixture.client, self.sample_count.get().into()).await?;
        cases::measure_cases(&fixture, &mut timer).await?;
        Ok(timer.timings)
    }
}

/// Writes a Markdown table. All `columns` have the same cases in the same order.
fn write_table(output: &mut impl Write, columns: &[(&str, Vec<Timing>)]) -> std::io::Result<()> {
    write!(output, "| Median (maximum), ms |")?;
    for (size_name, _) in columns {
        write!(output, " {size_name}, Rust | {size_name}, HTTP |")?;
    }
    writeln!(output, "\n|---|{}", "--:|--:|".repeat(columns.len()))?;
    for (index, Timing { name, .. }) in columns[0].1.iter().enumerate() {
        write!(output, "| {name} |")?;
        for latencies in columns.iter().flat_map(|(_, timings)| &timings[index].latencies) {
            write!(output, " {latencies} |")?;
        }
        writeln!(output)?;
    }
    Ok(())
}
