//! The `zimra-sim` command.

use std::cell::Cell;
use std::num::{NonZeroU64, NonZeroUsize};
use std::process::ExitCode;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc;
use std::{panic, thread};

use clap::Parser;
use tracing::Level;
use zimra_sim::{
    LoadOptions, LoadScenario, Summary, simulate_archive_healing, simulate_file_faults,
    simulate_load, simulate_missed_retirement, simulate_plane_loss, simulate_seed,
    simulate_turnover,
};

thread_local! {
    static CURRENT_SEED: Cell<Option<u64>> = const { Cell::new(None) };
}

/// Simulates clusters under faults and checks Zimra's promises. Exits with 1 if a seed fails.
#[derive(Parser)]
#[command(version)]
struct Arguments {
    /// The first seed
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// The number of consecutive seeds
    #[arg(long, default_value = "1")]
    count: NonZeroU64,
    /// The number of seeds that run at once [default: the number of cores]
    #[arg(long)]
    threads: Option<NonZeroUsize>,
    /// Print one seed's faults and replica changes (info), or its requests too (debug)
    #[arg(long, value_name = "LEVEL", num_args = 0..=1, default_missing_value = "info")]
    #[arg(conflicts_with = "count")]
    trace: Option<Level>,
    /// First damage the logs of two retired voters, one after the other, while the third is down
    #[arg(long, conflicts_with = "load")]
    missed_retirement: bool,
    /// First take three archive holders away, one after the other, until each is replaced
    #[arg(long, conflicts_with_all = ["load", "missed_retirement"])]
    archive_healing: bool,
    /// Also destroy satellites in turn, retire them, and give their slots to new ones
    #[arg(long, conflicts_with_all = ["load", "missed_retirement", "archive_healing"])]
    turnover: bool,
    /// After the random faults, destroy a whole plane under load, and recover its cells
    #[arg(long, conflicts_with_all = ["load", "missed_retirement", "archive_healing", "turnover"])]
    plane_loss: bool,
    /// First hit the holders of a file between its acknowledgement and its batch
    #[arg(long, conflicts_with_all = ["load", "missed_retirement", "archive_healing", "turnover", "plane_loss"])]
    file_faults: bool,
    /// Run a load scenario, in which work takes time, in place of random faults
    #[arg(long, value_name = "SCENARIO")]
    load: Option<LoadScenario>,
    #[command(flatten)]
    load_options: LoadOptions,
    /// Add a counter of the cores, such as forwarded_calls_total, to one seed's timeline
    #[arg(long = "counter", value_name = "NAME", requires = "load", conflicts_with = "count")]
    counters: Vec<String>,
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    if let Some(level) = arguments.trace {
        tracing_subscriber::fmt().with_max_level(level).without_time().with_target(false).init();
    }
    let default_hook = panic::take_hook();
    panic::set_hook(Box::new(move |information| {
        if let Some(seed) = CURRENT_SEED.get() {
            eprintln!("seed {seed} panicked");
        }
        default_hook(information);
    }));
    let mut summary = Summary::default();
    if let Some(scenario) = arguments.load {
        let simulate = |seed| simulate_load(scenario, seed, arguments.load_options);
        simulate_seeds(&arguments, simulate, |load| {
            if arguments.count.get() == 1 {
                println!("{}\n{load}", load.format_timeline(&arguments.counters));
            } else if !load.report.violations.is_empty() {
                println!("{load}");
            }
            summary.add_report(&load.report);
        });
    } else {
        let simulate = if arguments.missed_retirement {
            simulate_missed_retirement
        } else if arguments.archive_healing {
            simulate_archive_healing
        } else if arguments.file_faults {
            simulate_file_faults
        } else if arguments.plane_loss {
            simulate_plane_loss
        } else if arguments.turnover {
            simulate_turnover
        } else {
            simulate_seed
        };
        simulate_seeds(&arguments, simulate, |report| {
            if !report.violations.is_empty() {
                println!("{report}");
            }
            summary.add_report(&report);
        });
    }
    println!("{summary}");
    if summary.failed_seeds.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

/// Calls `handle_report` for each seed as soon as it has ended.
fn simulate_seeds<R: Send>(
    arguments: &Arguments,
    simulate: impl Fn(u64) -> R + Copy + Send,
    handle_report: impl FnMut(R),
) {
    let thread_count = arguments.threads.or(thread::available_parallelism().ok());
    let thread_count = thread_count.map_or(1, NonZeroUsize::get);
    let next_index = AtomicU64::new(0);
    let take_seed = || {
        let index = next_index.fetch_add(1, Ordering::Relaxed);
        (index < arguments.count.get()).then(|| arguments.seed.wrapping_add(index))
    };
    let (sender, reports) = mpsc::sync_channel(thread_count);
    thread::scope(|scope| {
        for sender in std::iter::repeat_n(sender, thread_count) {
            scope.spawn(move || {
                std::iter::from_fn(take_seed).try_for_each(|seed| {
                    CURRENT_SEED.set(Some(seed));
                    sender.send(simulate(seed)).ok()
                })
            });
        }
        reports.into_iter().for_each(handle_report);
    });
}
