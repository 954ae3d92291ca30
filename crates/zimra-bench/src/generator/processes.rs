//! Both ends of the pipes between a coordinator and its generators.
//!
//! The coordinator writes one line of JSON with the plan, and a generator answers with one line of
//! progress a second. A second line says whether all deliveries have ended after the load.
//! A generator exits when its input closes, so none outlives its coordinator.

use std::cell::{Cell, RefCell};
use std::fs::File;
use std::io::{self, IsTerminal, Write};
use std::process::Stdio;

use anyhow::{Context, Result};
use futures::FutureExt;
use indicatif::ProgressBar;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::process::Command;
use tokio::runtime::{LocalOptions, LocalRuntime};
use tokio::time::Instant;
use zimra_admin::AdminClient;

use super::settled_reads::wait_until_settled;
use super::timer_wheel::Tick;
use super::{PROGRESS_INTERVAL, Phase, Progress, run_generator};
use crate::plan::RunPlan;
use crate::{clock, progress};

/// Without a terminal, progress is printed once in this many intervals.
const INTERVALS_PER_LINE: u64 = 10;

/// Runs this part's generators as child processes, and shows their progress.
pub(crate) async fn run_generators(plan: &RunPlan, admin: &AdminClient) -> Result<()> {
    let is_settled = wait_until_settled(admin, plan.get_measurement().end).shared();
    let totals = vec![RefCell::default(); plan.list_generators().count()];
    let printed_phase = Cell::new(None);
    let children = plan
        .list_generators()
        .zip(&totals)
        .map(|(index, total)| run_child(plan, index, total, is_settled.clone()));
    tokio::select! {
        result = futures::future::try_join_all(children) => result?,
        never = show_progress(plan, &totals, &printed_phase) => never,
    };
    print_finished_phases(&Progress::sum_generators(&totals), &printed_phase);
    Ok(())
}

/// A terminal shows only the progress bars.
fn print_finished_phases(total: &Progress, printed_phase: &Cell<Option<Phase>>) {
    if !io::stderr().is_terminal() {
        for name in total.list_finished_phases(printed_phase.replace(total.finished_phase)) {
            eprintln!("  finished: {name}");
        }
    }
}

async fn run_child(
    plan: &RunPlan,
    index: u16,
    total: &RefCell<Progress>,
    is_settled: impl Future<Output = bool>,
) -> Result<()> {
    let mut child = Command::new(std::env::current_exe()?)
        .arg("generate")
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .kill_on_drop(true)
        .spawn()
        .context("cannot start a generator")?;
    let mut input = child.stdin.take().expect("stdin is piped");
    input.write_all((serde_json::to_string(&(plan, index))? + "\n").as_bytes()).await?;
    let mut lines = BufReader::new(child.stdout.take().expect("stdout is piped")).lines();
    let read_progress = async {
        while let Some(line) = lines.next_line().await? {
            total.replace(serde_json::from_str(&line)?);
        }
        anyhow::Ok(())
    };
    let report_settlement = async {
        // A generator that has exited reports its own failure.
        let _ = input.write_all(format!("{}\n", is_settled.await).as_bytes()).await;
        std::future::pending().await
    };
    tokio::select! {
        result = read_progress => result?,
        () = report_settlement => {}
    }
    let status = child.wait().await?;
    if !status.success() {
        eprintln!("generator {index} failed with {status}, so its figures are discarded");
        let files = plan.get_files(index);
        // Its history stays, and counts as truncated even if the file did not exist.
        File::options().create(true).append(true).open(files.history)?;
        for path in [files.samples, files.terminal_moves, files.cpu_time] {
            File::create(path)?;
        }
        total.borrow_mut().finished_phase = Some(Phase::SettledReads);
    }
    Ok(())
}

async fn show_progress(
    plan: &RunPlan,
    totals: &[RefCell<Progress>],
    printed_phase: &Cell<Option<Phase>>,
) -> ! {
    let measurement = plan.get_measurement();
    let stages = [("warming up", plan.load_start..measurement.start), ("measuring", measurement)];
    let mut ticks = tokio::time::interval(PROGRESS_INTERVAL);
    let (mut tick_count, mut previous) = (0, Progress::default());
    let mut show_next_totals = async |bar: &ProgressBar| {
        ticks.tick().await;
        tick_count += 1;
        let total = Progress::sum_generators(totals);
        print_finished_phases(&total, printed_phase);
        let interval_count = if bar.is_hidden() { INTERVALS_PER_LINE } else { 1 };
        if tick_count % interval_count == 0 {
            let interval_s = interval_count * PROGRESS_INTERVAL.as_secs();
            bar.set_message(total.format_increase(&previous, interval_s));
            previous = total;
            if bar.is_hidden() {
                eprintln!("  {}", bar.message());
            }
        }
    };
    for (name, interval) in stages {
        let bar = progress::start_stage(name, (interval.end - interval.start).as_secs());
        while clock::get_time() < interval.end {
            show_next_totals(&bar).await;
            bar.set_position((clock::get_time() - interval.start).as_secs());
        }
    }
    let bar = progress::start_stage("reading every write back", 1);
    loop {
        show_next_totals(&bar).await;
    }
}

/// Builds a runtime that polls its sockets once per tick of its timer, instead of waking for each
/// response. That adds half a millisecond on average to every measured latency.
fn build_runtime() -> io::Result<LocalRuntime> {
    let sleep_until_tick = || std::thread::sleep(Tick::get_current().get_end() - Instant::now());
    let mut builder = tokio::runtime::Builder::new_current_thread();
    let runtime =
        builder.enable_all().on_thread_park(sleep_until_tick).build_local(LocalOptions::default());
    // This aligns the ticks with those of the runtime.
    Tick::get_current();
    runtime
}

/// The main function of a generator process.
pub(crate) fn serve_coordinator() -> Result<()> {
    let line = io::stdin().lines().next().context("expected a plan on standard input")??;
    let (plan, index) = serde_json::from_str(&line)?;
    let (sender, is_settled) = tokio::sync::oneshot::channel();
    std::thread::spawn(|| {
        let line = io::stdin().lines().next().and_then(Result::ok);
        let _ = sender.send(line.is_some_and(|line| line == "true"));
        // Both the end of the input and a read error mean that the coordinator has exited.
        let _ = io::copy(&mut io::stdin(), &mut io::sink());
        std::process::exit(1);
    });
    let report_progress = |progress: &Progress| {
        let _ = writeln!(io::stdout(), "{}", serde_json::json!(progress));
    };
    build_runtime()?.block_on(run_generator(plan, index, is_settled, report_progress))
}
