//! A generator: one single-threaded process that runs a share of the terminals.
//!
//! Generators are processes because each terminal needs up to two sockets, and the descriptor limit
//! applies per process. They share nothing but the plan, and write their results to files.

mod actions;
mod arrivals;
mod assignment;
mod celebrities;
mod device;
mod files;
mod likes;
mod processes;
mod reactor;
mod read_back;
mod responses;
mod session;
mod settled_reads;
mod sign_ins;
mod stall_meter;
mod terminal;
mod timer_wheel;
mod totals;
mod workload;
mod writes;

use std::cell::{Cell, RefCell};
use std::fs::File;
use std::io::{BufWriter, Write};
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Result, anyhow};
use tokio::sync::oneshot;
use tokio_util::task::TaskTracker;
use zimra_history::{ClientStalls, Record, Translator};
use zimra_protocol::{AccountKey, IdCipher, Timestamp};

pub(crate) use self::assignment::select_generator_count;
pub(crate) use self::processes::{run_generators, serve_coordinator};
use self::reactor::Reactor;
use self::read_back::WriteLog;
use self::settled_reads::Readers;
use self::stall_meter::StallMeter;
use self::terminal::{SESSION_START_SHARE, Terminal};
use self::totals::{Phase, Progress};
pub(crate) use self::workload::list_terminal_cells;
use crate::clock;
use crate::cluster::load_cipher;
use crate::encoded_values::write_value;
use crate::history_files::{HistoryFile, create_file, create_history};
use crate::plan::RunPlan;
use crate::population::Population;
use crate::samples::{Sample, TerminalMove};

const PROGRESS_INTERVAL: Duration = Duration::from_secs(1);
/// A generator that is this far behind stops its load, which would measure only its own backlog.
const MAX_LAG: Duration = Duration::from_secs(5);

struct Outputs {
    history: HistoryFile,
    samples: BufWriter<File>,
    terminal_moves: BufWriter<File>,
    cpu_time: BufWriter<File>,
}

/// The state that the tasks of one generator share.
struct Generator {
    index: u16,
    plan: RunPlan,
    measurement: Range<Timestamp>,
    population: Population,
    cluster: zimra_client::Cluster,
    cipher: IdCipher,
    translator: Translator,
    reactor: Rc<Reactor>,
    tasks: TaskTracker,
    /// The sessions that start with the warm-up and have not opened their event stream yet.
    session_starts: TaskTracker,
    device_count: Cell<u32>,
    /// The account of the newest ordinary session.
    last_account: Cell<Option<AccountKey>>,
    progress: RefCell<Progress>,
    write_log: RefCell<WriteLog>,
    readers: RefCell<Readers>,
    final_read_answered_at: Cell<Timestamp>,
    /// Set once the lag has exceeded [`MAX_LAG`]. Open streams continue, and the final reads follow.
    is_load_stopped: Cell<bool>,
    stall_meter: RefCell<StallMeter>,
    stalls: RefCell<ClientStalls>,
    /// A fatal error replaces the outputs, which ends the generator.
    outputs: RefCell<Result<Outputs>>,
}

/// Runs the load and the final reads of generator `index`.
async fn run_generator(
    plan: RunPlan,
    index: u16,
    is_settled: oneshot::Receiver<bool>,
    report: impl Fn(&Progress),
) -> Result<()> {
    let generator = Rc::new(Generator::new(plan, index)?);
    tokio::task::spawn_local(generator.reactor.clone().run());
    let run_stages = async {
        let terminals = generator.start_terminals();
        let ((), cpu_time) =
            tokio::join!(generator.wait_for_session_starts(), generator.measure_cpu_time());
        generator.tasks.close();
        generator.tasks.wait().await;
        if !generator.is_load_stopped.get() {
            generator.write_output(|it| write_value(&cpu_time, &mut it.cpu_time));
        }
        generator.finish_phase(Phase::Load);
        read_back::read_back_writes(&generator, &terminals).await;
        generator.finish_phase(Phase::ReadBack);
        settled_reads::read_deliveries(&generator, &terminals, is_settled.await == Ok(true)).await;
        generator.finish_phase(Phase::SettledReads);
        terminals.iter().for_each(|terminal| terminal.disconnect());
        report(&generator.progress.borrow());
    };
    let report_progress = async {
        while generator.outputs.borrow().is_ok() {
            report(&generator.progress.borrow());
            tokio::time::sleep(PROGRESS_INTERVAL).await;
        }
    };
    let detect_stalls = async {
        loop {
            generator.detect_stall();
            tokio::time::sleep(stall_meter::SAMPLE_INTERVAL).await;
        }
    };
    tokio::select! {
        () = detect_stalls => {}
        () = run_stages => {}
        () = report_progress => {}
    }
    generator.detect_stall();
    let mut outputs = generator.outputs.replace(Err(anyhow!("the outputs are closed")))?;
    outputs.history.finish()?;
    outputs.samples.flush()?;
    outputs.cpu_time.flush()?;
    Ok(outputs.terminal_moves.flush()?)
}

impl Generator {
    fn new(plan: RunPlan, index: u16) -> Result<Self> {
        let admin_view = zimra_admin::Cluster::open(&plan.cluster_directory)?;
        zimra_admin::raise_descriptor_limit(&admin_view)?;
        let cipher = load_cipher(&admin_view)?;
        let batch_interval = Duration::from_millis(plan.scenario.load.batch_interval_ms.into());
        let files = plan.get_files(index);
        Ok(Self {
            index,
            measurement: plan.get_measurement(),
            population: Population::new(&plan.scenario, &admin_view.schedule)?,
            cluster: zimra_client::Cluster::open_with_receipts(&plan.cluster_directory)?
                .with_batch_interval(batch_interval),
            translator: Translator::new(cipher.clone()),
            cipher,
            plan,
            reactor: Rc::default(),
            tasks: TaskTracker::new(),
            session_starts: TaskTracker::new(),
            device_count: Cell::default(),
            last_account: Cell::default(),
            progress: RefCell::default(),
            write_log: RefCell::default(),
            readers: RefCell::default(),
            final_read_answered_at: Cell::default(),
            is_load_stopped: Cell::default(),
            stall_meter: RefCell::default(),
            stalls: RefCell::default(),
            outputs: RefCell::new(Ok(Outputs {
                history: create_history(&files.history)?,
                samples: create_file(&files.samples)?,
                terminal_moves: create_file(&files.terminal_moves)?,
                cpu_time: create_file(&files.cpu_time)?,
            })),
        })
    }

    fn start_terminals(self: &Rc<Self>) -> Vec<Rc<Terminal>> {
        let terminals = workload::list_terminals(&self.plan.scenario, &self.population);
        let mut terminals: Vec<_> = (0..).zip(terminals).collect();
        // Terminals are assigned round-robin in order of size, which balances the generators.
        terminals.sort_by_key(|(_, (_, workload))| workload.count_ordinary_sessions());
        let pools = assignment::TerminalPools::new(&self.plan.scenario, &self.population);
        let mut assign_terminal = pools.into_assigner(self.plan.generator_count.into());
        terminals
            .into_iter()
            .filter(|(id, _)| assign_terminal(*id) == Some(self.index.into()))
            .map(|(id, (cell, workload))| Terminal::start(self, id, cell, workload))
            .collect()
    }

    async fn wait_for_session_starts(&self) {
        let warmup = self.plan.scenario.warmup_s.to_duration();
        clock::sleep_until(self.plan.load_start + warmup.mul_f64(SESSION_START_SHARE)).await;
        self.session_starts.close();
        self.session_starts.wait().await;
        self.finish_phase(Phase::SessionStart);
    }

    fn finish_phase(&self, phase: Phase) {
        self.progress.borrow_mut().finished_phase = Some(phase);
    }

    async fn measure_cpu_time(&self) -> Duration {
        clock::sleep_until(self.measurement.start).await;
        let start = clock::get_cpu_time();
        clock::sleep_until(self.measurement.end).await;
        clock::get_cpu_time() - start
    }

    /// Returns a device number that no generator of the run has used.
    fn allocate_device_number(&self) -> u32 {
        let count = self.device_count.replace(self.device_count.get() + 1);
        count * u32::from(self.plan.generator_count) + u32::from(self.index)
    }

    fn write_record(&self, record: &Record) {
        self.write_output(|outputs| Ok(outputs.history.write_record(record)?));
    }

    fn detect_stall(&self) {
        let (now, mut meter) = (clock::get_time(), self.stall_meter.borrow_mut());
        if meter.is_sample_due(now)
            && let Some(Range { start, end }) = meter.add_sample(now, clock::get_cpu_time())
        {
            self.stalls.borrow_mut().add_stall(self.index, start..end);
            self.write_record(&Record::ClientStall { clock: self.index, start, end });
        }
    }

    fn write_sample(&self, sample: &Sample) {
        // After a stall, a reply can be handled before the task that samples the meter.
        self.detect_stall();
        let interval = sample.scheduled_at..sample.scheduled_at + sample.latency;
        let is_generator_stalled = sample.error.is_none_or(|it| it.is_retryable())
            && self.stalls.borrow().is_mostly_stalled(self.index, interval);
        let sample = &Sample { is_generator_stalled, ..*sample };
        if sample.generator_lag > MAX_LAG && !self.is_load_stopped.replace(true) {
            eprintln!(
                "generator {} is over {MAX_LAG:?} behind its schedule, and stops its load: lower \
                 --scale, raise `generator_count` or use a machine with more idle cores",
                self.index
            );
        }
        self.progress.borrow_mut().add_sample(sample);
        let is_warmup_error =
            sample.error.is_some() && sample.scheduled_at < self.measurement.start;
        if is_warmup_error || self.measurement.contains(&sample.scheduled_at) {
            self.write_output(|outputs| write_value(sample, &mut outputs.samples));
        }
    }

    fn write_terminal_move(&self, change: TerminalMove) {
        self.write_output(|it| write_value(&change, &mut it.terminal_moves));
    }

    fn write_output(&self, write: impl FnOnce(&mut Outputs) -> Result<()>) {
        let mut outputs = self.outputs.borrow_mut();
        if let Ok(Err(error)) = outputs.as_mut().map(write) {
            let directory = self.plan.output_directory.display();
            *outputs = Err(error.context(format!("cannot write results to {directory}")));
        }
    }
}
