//! A child process that reports the end of a run that could not report it itself.
//!
//! The kernel kills a process without a message when memory is short, and a full disk can take no
//! message. Every other end of a run removes its temporary directory first.

use std::io;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, bail};

/// The satellites end with the run, but can still create files for a moment.
const REMOVAL_ATTEMPT_COUNT: usize = 10;
const REMOVAL_RETRY_DELAY: Duration = Duration::from_millis(200);

/// Starts the watcher of this process, whose temporary directory is `directory`.
pub(super) fn start_watcher(directory: &Path) -> Result<()> {
    let mut command = Command::new(std::env::current_exe()?);
    // In its own group, it survives a signal to that of the run.
    command.arg("watch").arg(directory).stdin(Stdio::piped()).process_group(0);
    // Its input stays open until this process ends.
    command.spawn().map(std::mem::forget).context("cannot start the watcher of the run")
}

/// Waits for the end of the parent, and fails if that has left `directory` behind.
pub(crate) fn watch_parent(directory: &Path) -> Result<()> {
    io::copy(&mut io::stdin(), &mut io::sink())?;
    if !directory.exists() {
        return Ok(());
    }
    for _ in 0..REMOVAL_ATTEMPT_COUNT {
        if std::fs::remove_dir_all(directory).is_ok() {
            break;
        }
        std::thread::sleep(REMOVAL_RETRY_DELAY);
    }
    bail!(
        "the run was killed or has crashed, and is UNCHECKED; if no cause is shown above, the machine \
         may have run out of memory, or of disk space in --temp-dir"
    )
}
