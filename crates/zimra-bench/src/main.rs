//! `zimra-bench`: the load generator, fault injector and history checker.
//!
//! A [`scenario`] defines a [`population`], which [`preload`] puts into a cluster. [`generator`]
//! processes then run the load through the Rust client while [`faults`] are injected and a
//! [`monitor`] polls the satellites. Last, the history is checked and a [`report`] is built.
//! Several machines can share a run, as its [`parts`].

mod allocator;
mod clock;
mod clock_offsets;
mod cluster;
mod compare;
mod distributed_check;
mod empty_cluster;
mod encoded_values;
mod faults;
mod generator;
mod history_files;
mod host_faults;
mod init;
mod local_cluster;
mod monitor;
mod parts;
mod plan;
mod population;
mod preload;
mod progress;
mod random;
mod report;
mod routes;
mod run;
mod samples;
mod scenario;
mod signals;
mod turnover;

use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use clap::Parser;
use zimra_history::CheckOptions;

use crate::report::Outcome;

/// Loads a Zimra cluster, measures it and checks its promises.
#[derive(Parser)]
#[command(
    version,
    after_help = "Exit codes: 0 passed, 1 error, 2 bad usage, 3 broken promise, 4 failed criterion, \
                  5 unchecked."
)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
    /// The largest difference between the clocks of two generators
    #[arg(long, global = true, value_name = "MS", default_value_t = 1)]
    clock_allowance_ms: u32,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Start or join a cluster, run a scenario on it, and check the history
    Run(run::Arguments),
    /// Create a cluster for several hosts, with a scenario's profile and `[cluster]` keys
    Init(init::Arguments),
    /// Write a scenario's population to the satellites of one host, before its first `zimra up`
    Preload(preload::Arguments),
    /// Check a recorded history
    Check {
        /// The history, or all parts of it
        #[arg(required = true)]
        history: Vec<PathBuf>,
        /// The time within which posts and messages must be delivered
        #[arg(long, value_name = "SECONDS", default_value_t = 10)]
        lag_limit_s: u32,
    },
    /// Measure the CPU cost of sends and feed pages beside Valkey and NATS
    Compare(compare::Arguments),
    /// Time every route through the Rust client and HTTP, on small and large inputs
    Routes(routes::Arguments),
    /// Run one generator, for `run`
    #[command(hide = true)]
    Generate,
    /// Preload a new cluster, for `run`
    #[command(hide = true)]
    PreloadPlan,
    /// Report that a run was killed, for `run`
    #[command(hide = true)]
    Watch { directory: PathBuf },
}

fn main() -> ExitCode {
    let Arguments { command, clock_allowance_ms } = Arguments::parse();
    let clock_allowance = Duration::from_millis(clock_allowance_ms.into());
    let options = CheckOptions { clock_allowance, ..CheckOptions::default() };
    let result = match command {
        Command::Run(arguments) => arguments.run_scenario(options),
        Command::Init(arguments) => arguments.create_cluster().map(|()| Outcome::Passed),
        Command::Preload(arguments) => arguments.preload_host().map(|()| Outcome::Passed),
        Command::PreloadPlan => preload::serve_parent().map(|()| Outcome::Passed),
        Command::Watch { directory } => run::watch_parent(&directory).map(|()| Outcome::Passed),
        Command::Check { history, lag_limit_s } => {
            let lag_limit = Duration::from_secs(lag_limit_s.into());
            check_history(&history, CheckOptions { lag_limit, ..options })
        }
        Command::Compare(arguments) => arguments.compare_systems().map(|()| Outcome::Passed),
        Command::Routes(arguments) => arguments.measure_routes().map(|()| Outcome::Passed),
        Command::Generate => generator::serve_coordinator().map(|()| Outcome::Passed),
    };
    match result {
        Ok(outcome) => ExitCode::from(outcome as u8),
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}

fn check_history(paths: &[PathBuf], options: CheckOptions) -> Result<Outcome> {
    let findings = history_files::check_histories(paths, options)?;
    let verdict = report::format_check(&findings.statistics, &findings.violations);
    writeln!(std::io::stdout(), "{verdict}")?;
    Ok(Outcome::from_history(&findings.statistics, &findings.violations))
}
