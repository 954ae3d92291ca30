//! `zimra-bench run`: starts or joins a cluster, preloads it, loads it, checks it and reports.

mod check;
mod outputs;
mod stages;
mod watcher;

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use tokio::runtime::Runtime;
use zimra_admin::Cluster;
use zimra_history::CheckOptions;

use self::outputs::Outputs;
use self::stages::ClusterResults;
pub(crate) use self::watcher::watch_parent;
use crate::cluster::load_cipher;
use crate::empty_cluster::measure_empty_cluster;
use crate::host_faults::load_host_faults;
use crate::monitor::SatelliteLogs;
use crate::parts::Parts;
use crate::plan::RunPlan;
use crate::population::Population;
use crate::report::{self, Observations, Outcome};
use crate::scenario::{Override, Scenario};
use crate::signals::{cancel_on_signal, exit_on_signal};
use crate::{clock, generator, history_files, preload, progress};

/// Starts the error of a run whose load had started.
pub(crate) const NO_VERDICT_TEXT: &str = "the run is UNCHECKED";

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The scenario file
    scenario: PathBuf,
    /// Multiplies accounts, sessions and rates; 1 is the whole peak
    #[arg(long, value_name = "X")]
    scale: Option<f64>,
    /// Write the report as JSON
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
    /// Plot latency and handoffs over time as SVG, for the first region if there is one
    #[arg(long, value_name = "FILE")]
    plot: Option<PathBuf>,
    /// Merge the histories into this file, for `zimra-bench check` [default: keep them in --temp-dir]
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
    /// The measured time
    #[arg(long, value_name = "SECONDS")]
    duration: Option<f64>,
    /// The cluster's profile: dev, full or a file
    #[arg(long)]
    profile: Option<String>,
    /// The port of satellite 0
    #[arg(long, value_name = "PORT")]
    base_port: Option<u16>,
    /// Replace a key of the scenario, as in load.full_page_share=1
    #[arg(long = "set", value_name = "KEY=VALUE")]
    overrides: Vec<Override>,
    /// Use the running cluster of this data directory, empty or preloaded, instead of starting one
    #[arg(long, value_name = "DIR", conflicts_with_all = ["profile", "base_port"])]
    join: Option<PathBuf>,
    /// Share the run among machines that each run this command and listen on one of these addresses
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', requires_all = ["join", "part"])]
    parts: Vec<String>,
    /// This machine's index in --parts; part 0 writes the report
    #[arg(long, value_name = "INDEX", requires = "parts")]
    part: Option<usize>,
    /// Faults of whole hosts that were injected by other means; part 0 reads it after the load
    #[arg(long, value_name = "FILE", requires = "join")]
    host_faults: Option<PathBuf>,
    /// Where the cluster's data and the samples are stored until the run ends
    #[arg(long, value_name = "DIR", default_value_os_t = std::env::temp_dir())]
    temp_dir: PathBuf,
}

impl Arguments {
    pub(crate) fn run_scenario(self, options: CheckOptions) -> Result<Outcome> {
        progress::start_clock();
        let scenario = self.load_scenario()?;
        let directory = tempfile::Builder::new().prefix("zimra-run-").tempdir_in(&self.temp_dir);
        let directory = directory.context("invalid --temp-dir")?;
        watcher::start_watcher(directory.path())?;
        let cluster = match &self.join {
            Some(data_directory) => Cluster::open(data_directory)?,
            None => Cluster::create(
                &directory.path().join("cluster"),
                scenario.build_cluster_config()?,
            )?,
        };
        let schedule = &cluster.schedule;
        let population = &Arc::new(Population::new(&scenario, schedule)?);
        // The runtime drives the connections of `parts`, also while the report is built.
        let runtime = Runtime::new()?;
        let parts = &runtime.block_on(self.connect_parts(&scenario, &cluster))?;
        let plan = &mut RunPlan {
            part: parts.own,
            generator_count: generator::select_generator_count(
                &scenario,
                population,
                parts.own.count,
            ),
            scenario,
            cluster_directory: cluster.directory.get_root().to_owned(),
            output_directory: directory.path().to_owned(),
            history_directory: directory.path().with_extension("history"),
            load_start: clock::get_time(),
        };
        report::validate_criteria(plan, population, schedule)?;
        // A path that cannot be written must fail before the run, not after it.
        let outputs =
            Outputs::create_files(self.report.as_deref(), self.plot.as_deref(), parts.own)?;
        let history_directory = plan.history_directory.clone();
        let run = self.observe_run(&cluster, population, parts, plan, options);
        let result =
            runtime.block_on(cancel_on_signal(run)).and_then(|it| outputs.write_results(it));
        if history_directory.exists() { result.context(NO_VERDICT_TEXT) } else { result }
    }

    /// Runs the load, checks its history, and gives every part the observations of part 0.
    async fn observe_run<'a>(
        &self,
        cluster: &'a Cluster,
        population: &'a Arc<Population>,
        parts: &'a Parts,
        plan: &'a mut RunPlan,
        options: CheckOptions,
    ) -> Result<Observations<'a>> {
        let host_faults = self.host_faults.as_deref().filter(|_| parts.own.index == 0);
        let load_faults = || host_faults.map_or(Ok(Vec::new()), |it| load_host_faults(it, cluster));
        // The file is complete only after the load, but a wrong path must fail before it.
        load_faults()?;
        let history_file =
            self.history.as_deref().map(history_files::create_history).transpose()?;

        let (initial_offset, is_new) = (parts.measure_clock_offset().await?, self.join.is_none());
        let ClusterResults { satellites, mut faults, unhealthy_group_count } =
            stages::run_stages(cluster, is_new, population, parts, plan).await?;
        exit_on_signal(plan.output_directory.clone())?;
        let mut empty_cluster = SatelliteLogs::new();
        if is_new {
            stages::remove_satellite_directories(cluster);
            empty_cluster = measure_empty_cluster(plan).await;
        }
        faults.extend(load_faults()?);
        faults.sort_by_key(|fault| fault.start);

        let (cipher, path) = (load_cipher(cluster)?, plan.get_preload_history_path());
        preload::write_history(population, &cipher, parts.own, &path)?;
        let paths = check::collect_histories(plan, &satellites)?;
        let findings = check::check_histories(parts, &paths, options, initial_offset).await?;
        if let Some(file) = history_file {
            history_files::merge_histories(&paths, file)?;
            std::fs::remove_dir_all(&plan.history_directory)?;
        }

        // A fault's tagged encoding needs a self-describing format.
        let (satellites, faults) =
            parts.broadcast_value((satellites, serde_json::to_string(&faults)?)).await?;
        Ok(Observations {
            plan,
            parts,
            population,
            schedule: &cluster.schedule,
            satellites,
            empty_cluster,
            faults: serde_json::from_str(&faults)?,
            unhealthy_group_count,
            findings,
        })
    }

    async fn connect_parts(&self, scenario: &Scenario, cluster: &Cluster) -> Result<Parts> {
        let Some(index) = self.part else { return Ok(Parts::default()) };
        let _progress = progress::start_stage("waiting for the other parts", 1);
        let parts = Parts::connect(&self.parts, index).await?;
        // The profile is the path of the joined directory, which may differ.
        let scenario = Scenario { profile: String::new(), ..scenario.clone() };
        let settings = (scenario, &cluster.config, &self.parts, self.plot.is_some());
        let settings = parts.share_value(&serde_json::to_string(&settings)?).await?;
        if let Some(other) = settings.iter().position(|it| *it != settings[index]) {
            bail!("parts {index} and {other} differ in scenario, cluster.toml, --parts or --plot");
        }
        Ok(parts)
    }

    fn load_scenario(&self) -> Result<Scenario> {
        let joined_profile = self.join.as_ref().map(|directory| directory.display().to_string());
        let options = [
            self.scale.map(|scale| Override::new("scale", scale)),
            self.duration.map(|duration_s| Override::new("duration_s", duration_s)),
            self.profile.clone().or(joined_profile).map(|it| Override::new("profile", it)),
            self.base_port.map(|port| Override::new("cluster.base_port", i64::from(port))),
        ];
        let overrides: Vec<_> =
            options.into_iter().flatten().chain(self.overrides.clone()).collect();
        Scenario::load(&self.scenario, &overrides)
    }
}
