//! [`Supervisor`]: keeps one satellite's process running, and applies process-level faults to it.

use std::io;
use std::path::{Path, PathBuf};
use std::process::{ExitStatus, Stdio};
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, kill_process};
use serde::{Deserialize, Serialize};
use tokio::process::{Child, Command};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task;
use tokio::time::{self, Instant};
use zimra_config::DataDirectory;
use zimra_protocol::{SatelliteId, Slot, SlotTable};

use super::cpu_limit::{ActiveLimit, CpuLimit};
use super::disk::{self, DiskDamage};

const MIN_BACKOFF: Duration = Duration::from_millis(100);
/// Also the uptime after which the backoff returns to its minimum.
const MAX_BACKOFF: Duration = Duration::from_secs(10);

/// A fault, or a step of one, that only the parent process can apply.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum ProcessCommand {
    /// Kills the process, applies `damage`, and restarts the process after `downtime`.
    Kill { downtime: Duration, damage: Option<DiskDamage> },
    /// Kills the process and erases its disk. The next process is that of a new satellite.
    Destroy,
    /// Stops the process for this long.
    Pause(Duration),
    /// Makes the restart after the next exit wait for `downtime`.
    ExpectExit { downtime: Duration },
    /// Copies the disk, for a later [`DiskDamage::RollBack`].
    SaveDisk,
    /// Replaces any earlier limit, on every process of the launcher if `is_host_wide`.
    LimitCpu { limit: CpuLimit, duration: Duration, is_host_wide: bool },
}

type QueuedCommand = (ProcessCommand, oneshot::Sender<Result<()>>);

/// Controls a [`Supervisor`], which stops its process when this is dropped.
pub(super) struct SupervisorHandle {
    commands: mpsc::Sender<QueuedCommand>,
    pid: watch::Receiver<Option<u32>>,
}

impl SupervisorHandle {
    pub(super) async fn execute_command(&self, command: ProcessCommand) -> Result<()> {
        let (result_sender, result) = oneshot::channel();
        self.commands.send((command, result_sender)).await?;
        result.await?
    }

    pub(super) fn get_pid(&self) -> Option<u32> {
        *self.pid.borrow()
    }
}

pub(super) struct Supervisor {
    satellite: SatelliteId,
    disk: PathBuf,
    slots_directory: PathBuf,
    slots: watch::Receiver<SlotTable>,
    /// The entry for which the process was started, or is not.
    slot: Slot,
    command_line: Command,
    commands: mpsc::Receiver<QueuedCommand>,
    pid: watch::Sender<Option<u32>>,
    child: Option<Child>,
    /// When to start the process if there is none, or to resume it if there is one.
    resume_at: Option<Instant>,
    started_at: Instant,
    backoff: Duration,
    expected_downtime: Option<Duration>,
    cpu_limit: Option<ActiveLimit>,
}

impl Supervisor {
    pub(super) fn new(
        directory: &DataDirectory,
        satellite: SatelliteId,
        executable: &Path,
        slots: watch::Receiver<SlotTable>,
    ) -> (Self, SupervisorHandle) {
        let mut command_line = Command::new(executable);
        command_line
            .args(["node", "--satellite", &satellite.to_string(), "--data-dir"])
            .arg(directory.get_root())
            .args(["--parent-pid", &std::process::id().to_string()])
            .stdin(Stdio::null())
            .stdout(Stdio::null())
            // In its own group, a satellite does not receive the SIGINT of the launcher's terminal.
            .process_group(0);
        let (command_sender, commands) = mpsc::channel(1);
        let (pid, pid_receiver) = watch::channel(None);
        let slot = slots.borrow().get_slot(satellite);
        let supervisor = Self {
            satellite,
            disk: directory.get_satellite_directory(satellite),
            slots_directory: directory.get_slots_directory(),
            slots,
            slot,
            command_line,
            commands,
            pid,
            child: None,
            resume_at: Some(Instant::now()),
            started_at: Instant::now(),
            backoff: MIN_BACKOFF,
            expected_downtime: None,
            cpu_limit: None,
        };
        (supervisor, SupervisorHandle { commands: command_sender, pid: pid_receiver })
    }

    pub(super) async fn run(mut self) {
        loop {
            let resume_at = self.resume_at.unwrap_or(self.started_at);
            let step_at = self.cpu_limit.as_ref().map_or(self.started_at, |it| it.next_step_at);
            tokio::select! {
                biased;
                Some(status) = wait_for_exit(&mut self.child) => self.handle_exit(status),
                Ok(()) = self.slots.changed() => self.apply_slot().await,
                queued = self.commands.recv() => {
                    let Some((command, result_sender)) = queued else { break };
                    let _ = result_sender.send(self.execute_command(command).await);
                }
                () = time::sleep_until(resume_at), if self.resume_at.is_some() => self.resume_process(),
                () = time::sleep_until(step_at), if self.cpu_limit.is_some() => self.advance_cpu_limit(),
            }
        }
        self.stop_process().await;
    }

    /// Stops the satellite once it is retired, and starts the one that takes its slot.
    async fn apply_slot(&mut self) {
        let slot = self.slots.borrow().get_slot(self.satellite);
        if slot.has_retired(self.slot) {
            self.stop_process().await;
            (self.slot, self.resume_at) = (slot, Some(Instant::now()));
        }
    }

    async fn stop_process(&mut self) {
        if let Err(error) = self.kill_process().await {
            tracing::error!(satellite = %self.satellite, %error, "cannot stop the satellite");
        }
    }

    fn resume_process(&mut self) {
        self.resume_at = None;
        if self.child.is_some() {
            return self.apply_run_state();
        }
        if self.slot.is_retired {
            return;
        }
        self.started_at = Instant::now();
        match self.command_line.spawn() {
            Ok(child) => self.set_child(Some(child)),
            Err(error) => self.handle_exit(Err(error)),
        }
    }

    fn advance_cpu_limit(&mut self) {
        self.cpu_limit = self.cpu_limit.take().and_then(|limit| limit.advance(self.get_pid()));
        self.apply_run_state();
    }

    /// Stops the process while a pause or a throttle requires it, and resumes it otherwise.
    fn apply_run_state(&self) {
        let is_throttled = self.cpu_limit.as_ref().is_some_and(|limit| limit.is_stopped);
        let is_stopped = is_throttled || self.resume_at.is_some();
        self.send_signal(if is_stopped { Signal::STOP } else { Signal::CONT });
    }

    fn handle_exit(&mut self, status: io::Result<ExitStatus>) {
        // A satellite ends when it learns of its retirement, which it stores first.
        let slot =
            zimra_storage::load_slots(&self.slots_directory).map(|it| it.get_slot(self.satellite));
        if let Ok(slot) = slot
            && slot.has_retired(self.slot)
        {
            (self.slot, self.expected_downtime) = (slot, Some(Duration::ZERO));
        }
        let delay = self.expected_downtime.unwrap_or_else(|| {
            let delay =
                if self.started_at.elapsed() >= MAX_BACKOFF { MIN_BACKOFF } else { self.backoff };
            self.backoff = (delay * 2).min(MAX_BACKOFF);
            let cause = status.map_or_else(|error| error.to_string(), |status| status.to_string());
            tracing::warn!(satellite = %self.satellite, cause, ?delay, "restarting the satellite");
            delay
        });
        self.set_child(None);
        self.resume_at = Some(Instant::now() + delay);
    }

    async fn execute_command(&mut self, command: ProcessCommand) -> Result<()> {
        let disk = self.disk.clone();
        match command {
            ProcessCommand::Kill { downtime, damage } => {
                self.kill_process().await?;
                self.resume_at = Some(Instant::now() + downtime);
                if let Some(damage) = damage {
                    task::spawn_blocking(move || disk::damage_disk(&disk, damage)).await??;
                }
            }
            ProcessCommand::Destroy => {
                self.kill_process().await?;
                self.resume_at = None;
                task::spawn_blocking(move || disk::damage_disk(&disk, DiskDamage::Erase)).await??;
            }
            ProcessCommand::Pause(duration) => {
                self.check_running()?;
                self.send_signal(Signal::STOP);
                self.resume_at = Some(Instant::now() + duration);
            }
            ProcessCommand::ExpectExit { downtime } => {
                self.check_running()?;
                self.expected_downtime = Some(downtime);
            }
            ProcessCommand::SaveDisk => {
                // The process is stopped, so that the copy is a state that a crash could leave.
                self.send_signal(Signal::STOP);
                self.resume_at.get_or_insert_with(Instant::now);
                task::spawn_blocking(move || disk::save_disk(&disk)).await??;
            }
            ProcessCommand::LimitCpu { limit, duration, .. } => {
                if let Some(earlier) = self.cpu_limit.replace(ActiveLimit::new(limit, duration)) {
                    earlier.release(self.get_pid());
                }
            }
        }
        Ok(())
    }

    fn check_running(&self) -> Result<()> {
        self.child
            .as_ref()
            .map(drop)
            .with_context(|| format!("satellite {} is not running", self.satellite))
    }

    async fn kill_process(&mut self) -> io::Result<()> {
        if let Some(child) = &mut self.child {
            child.kill().await?;
        }
        self.set_child(None);
        Ok(())
    }

    fn set_child(&mut self, child: Option<Child>) {
        self.pid.send_replace(child.as_ref().and_then(Child::id));
        self.child = child;
        self.expected_downtime = None;
        if let Some(limit) = &mut self.cpu_limit {
            limit.next_step_at = Instant::now();
        }
    }

    fn get_pid(&self) -> Option<Pid> {
        Pid::from_raw(self.child.as_ref()?.id()? as i32)
    }

    fn send_signal(&self, signal: Signal) {
        if let Some(Err(error)) = self.get_pid().map(|pid| kill_process(pid, signal)) {
            tracing::error!(satellite = %self.satellite, ?signal, %error, "cannot signal the satellite");
        }
    }
}

/// Returns `None` at once if there is no process.
async fn wait_for_exit(child: &mut Option<Child>) -> Option<io::Result<ExitStatus>> {
    Some(child.as_mut()?.wait().await)
}
