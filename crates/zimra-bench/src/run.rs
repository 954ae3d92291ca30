//! `zimra-bench run`: starts or joins a cluster, preloads it, loads it, checks it and reports.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use rayon::prelude::*;
use tokio::runtime::Runtime;
use zimra_admin::{AdminClient, Cluster, ClusterStatus, Launcher};
use zimra_history::{CheckOptions, Findings, Record};
use zimra_protocol::admin::LeaseEvent;

use crate::faults::{self, PlannedFault};
use crate::host_faults::load_host_faults;
use crate::monitor::{Monitor, SatelliteLogs};
use crate::parts::Parts;
use crate::plan::{RunPlan, load_cipher};
use crate::population::Population;
use crate::report::{self, Observations, Outcome, Report};
use crate::scenario::{Override, Scenario};
use crate::{clock, distributed_check, generator, history_files, preload, progress};

const HEALTH_TIMEOUT: Duration = Duration::from_secs(120);
const SATELLITE_NICE_INCREMENT: i32 = 10;
/// The time that generators get to start.
const GENERATOR_START_DELAY: Duration = Duration::from_secs(1);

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
    /// Keep the history, for `zimra-bench check` [default: in --temp-dir, if a promise is broken]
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
    /// Use the running, empty cluster of this data directory instead of starting one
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
        let scenario = self.load_scenario()?;
        let directory = tempfile::tempdir_in(&self.temp_dir).context("invalid --temp-dir")?;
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
            load_start: clock::get_time(),
        };
        report::validate_criteria(plan, population, schedule)?;
        // A path that cannot be written must fail before the run, not after it.
        let is_reporter = parts.own.index == 0;
        let [report_file, plot_file] = [&self.report, &self.plot].map(|path| {
            path.as_deref().filter(|_| is_reporter).map(history_files::create_file).transpose()
        });
        let (report_file, plot_file) = (report_file?, plot_file?);
        let host_faults = self.host_faults.as_deref().filter(|_| is_reporter);
        let load_faults =
            || host_faults.map_or(Ok(Vec::new()), |it| load_host_faults(it, &cluster));
        load_faults()?;
        let history_file =
            self.history.as_deref().map(history_files::create_history).transpose()?;

        let initial_offset = runtime.block_on(parts.measure_clock_offset())?;
        let run = run_cluster(&cluster, self.join.is_none(), population, parts, plan);
        let (satellites, mut faults, unhealthy_group_count) =
            runtime.block_on(cancel_on_signal(run))?;
        if self.join.is_none() {
            remove_satellite_directories(&cluster);
        }
        faults.extend(load_faults()?);
        faults.sort_by_key(|fault| fault.start);
        let paths = list_histories(plan, &satellites)?;
        history_file.map(|file| history_files::merge_histories(&paths, file)).transpose()?;
        let check = check_histories(parts, &paths, options, initial_offset);
        let findings = runtime.block_on(cancel_on_signal(check))?;
        let is_broken = runtime.block_on(parts.broadcast_value(!findings.violations.is_empty()))?;
        if is_broken && self.history.is_none() {
            let path = history_files::keep_histories(&paths, &self.temp_dir)?;
            eprintln!("a promise is broken, so the history is kept in {}", path.display());
        }
        // A fault's tagged encoding needs a self-describing format.
        let (satellites, faults) = runtime
            .block_on(parts.broadcast_value((satellites, serde_json::to_string(&faults)?)))?;
        let faults = serde_json::from_str(&faults)?;
        let observations = Observations {
            plan,
            parts,
            population,
            schedule,
            satellites,
            faults,
            unhealthy_group_count,
            findings,
        };
        let progress = progress::start_stage("analysing the samples", 1);
        let plot = self.plot.is_some().then(|| report::render_plot(&observations)).transpose()?;
        if let Some((mut file, plot)) = plot_file.zip(plot) {
            file.write_all(plot.as_bytes())?;
            file.flush()?;
        }
        let report = Report::new(observations)?;
        drop(progress);
        if !is_reporter {
            return Ok(Outcome::Passed);
        }
        if let Some(mut file) = report_file {
            serde_json::to_writer_pretty(&mut file, &report)?;
            file.flush()?;
        }
        writeln!(std::io::stdout(), "{report}")?;
        Ok(report.outcome)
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

/// Adds the measured offset between the parts' clocks to the allowance, and checks all histories.
async fn check_histories(
    parts: &Parts,
    paths: &[PathBuf],
    mut options: CheckOptions,
    initial_offset: Duration,
) -> Result<Findings> {
    if parts.own.count == 1 {
        return history_files::check_histories(paths, options);
    }
    let offset = initial_offset.max(parts.measure_clock_offset().await?);
    eprintln!("the clocks of the parts differ by at most {offset:?}");
    options.clock_allowance += offset;
    distributed_check::check_histories(parts, paths, options).await
}

pub(crate) fn run_until_signal<T>(task: impl Future<Output = Result<T>>) -> Result<T> {
    Runtime::new()?.block_on(cancel_on_signal(task))
}

/// Cancels `task` on SIGINT or SIGTERM, so that its processes and files are cleaned up.
async fn cancel_on_signal<T>(task: impl Future<Output = Result<T>>) -> Result<T> {
    use tokio::signal::unix::{SignalKind, signal};
    let mut termination = signal(SignalKind::terminate())?;
    tokio::select! {
        result = task => result,
        _ = tokio::signal::ctrl_c() => bail!("interrupted by SIGINT"),
        _ = termination.recv() => bail!("interrupted by SIGTERM"),
    }
}

/// Runs every stage that needs the cluster, and sets `plan.load_start`. Only part 0 has results.
async fn run_cluster(
    cluster: &Cluster,
    is_new: bool,
    population: &Arc<Population>,
    parts: &Parts,
    plan: &mut RunPlan,
) -> Result<(SatelliteLogs, Vec<PlannedFault>, usize)> {
    zimra_admin::raise_descriptor_limit(cluster)?;
    let _launcher = is_new.then(|| start_satellites(cluster)).transpose()?;
    let admin = AdminClient::new(cluster)?;
    if parts.own.index == 0 {
        let cell_count = wait_until_healthy(&admin, "waiting for the cluster").await?.cell_count;
        ensure!(
            cell_count == 0,
            "--join needs an empty cluster, but this one has {cell_count} cells"
        );
    }
    parts.share_value(&()).await?;
    let (cipher, history_path) = (load_cipher(cluster)?, get_preload_history_path(plan));
    preload::preload_population(&admin, cipher, population, parts, &history_path).await?;
    parts.share_value(&()).await?;
    if parts.own.index == 0 {
        wait_until_healthy(&admin, "waiting for replication").await?;
    }

    plan.load_start = parts.broadcast_value(clock::get_time() + GENERATOR_START_DELAY).await?;
    if parts.own.index > 0 {
        generator::run_generators(plan).await?;
        return Ok(Default::default());
    }
    let measurement = plan.get_measurement();
    let faults = faults::plan_faults(&plan.scenario, &measurement, population, &cluster.schedule)?;
    let monitor = Monitor::new(&admin, is_new);
    let (_, faults, _) = tokio::try_join!(
        generator::run_generators(plan),
        async { Ok(faults::inject_faults(faults, &admin, &monitor).await) },
        async {
            monitor.poll_during(measurement).await;
            Ok(())
        },
    )?;
    let _progress = progress::start_stage("checking the replicas", 1);
    let unhealthy_group_count = count_unhealthy_groups(&admin, &faults).await;
    Ok((monitor.into_logs(), faults, unhealthy_group_count))
}

/// Counts the groups that do not return to a holder and three voters after the last of `faults`.
async fn count_unhealthy_groups(admin: &AdminClient, faults: &[PlannedFault]) -> usize {
    if let Some(end) = faults.iter().map(|fault| fault.end).max() {
        clock::sleep_until(end).await;
    }
    let status = admin.wait_for_status(faults::RECOVERY_TIME, |status| status.healthy).await;
    status.unavailable.len() + status.under_replicated.len()
}

/// Satellites get a lower CPU priority than generators, which thousands of runnable satellite threads
/// would otherwise starve. On Linux a thread has its own priority, which its descendants inherit.
fn start_satellites(cluster: &Cluster) -> Result<Launcher> {
    let start_launcher = || {
        rustix::process::nice(SATELLITE_NICE_INCREMENT)?;
        Launcher::start(cluster, 0, &std::env::current_exe()?.with_file_name("zimra"))
    };
    std::thread::scope(|scope| {
        scope.spawn(start_launcher).join().expect("the thread does not panic")
    })
}

/// One thread would take several seconds. Whatever remains goes with the temporary directory.
fn remove_satellite_directories(cluster: &Cluster) {
    Vec::from_iter(cluster.config.constellation.list_satellites()).into_par_iter().for_each(|id| {
        let _ = std::fs::remove_dir_all(cluster.directory.get_satellite_directory(id));
    });
}

pub(crate) async fn wait_until_healthy(admin: &AdminClient, stage: &str) -> Result<ClusterStatus> {
    let _progress = progress::start_stage(stage, 1);
    let status = admin.wait_for_status(HEALTH_TIMEOUT, |status| status.healthy).await;
    ensure!(
        status.healthy,
        "the cluster is not healthy after {HEALTH_TIMEOUT:?}: {} satellites are unreachable, {} \
         groups unavailable and {} under-replicated, and the oldest outbox entry is {} ms old",
        status.unreachable.len(),
        status.unavailable.len(),
        status.under_replicated.len(),
        status.outbox_age_ms,
    );
    Ok(status)
}

fn get_preload_history_path(plan: &RunPlan) -> PathBuf {
    plan.output_directory.join("preload.history")
}

/// Writes the leases that the satellites reported as one more history, and returns all histories.
fn list_histories(plan: &RunPlan, satellites: &SatelliteLogs) -> Result<Vec<PathBuf>> {
    let lease_path = plan.output_directory.join("leases.history");
    write_lease_history(&lease_path, satellites)?;
    let generator_paths = plan.list_files().map(|files| files.history);
    Ok(generator_paths.chain([get_preload_history_path(plan), lease_path]).collect())
}

fn write_lease_history(path: &Path, satellites: &SatelliteLogs) -> Result<()> {
    let mut history = history_files::create_history(path)?;
    for (&holder, log) in satellites {
        for &(time, event) in &log.bounded_lease_events {
            if let LeaseEvent::Acquired { cell, lease_number, .. } = event {
                history.write_record(&Record::LeaseAcquired {
                    cell,
                    lease_number,
                    holder,
                    time,
                })?;
            }
        }
    }
    history.finish()?;
    Ok(())
}
