//! SIGINT and SIGTERM, which cancel a benchmark so that its processes and files are cleaned up.

use std::path::PathBuf;

use anyhow::{Error, Result, anyhow};
use tokio::runtime::Runtime;
use tokio::signal::unix::{SignalKind, signal};

use crate::run::NO_VERDICT_TEXT;

pub(crate) fn run_until_signal<T>(task: impl Future<Output = Result<T>>) -> Result<T> {
    Runtime::new()?.block_on(cancel_on_signal(task))
}

pub(crate) async fn cancel_on_signal<T>(task: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::select! {
        result = task => result,
        error = wait_for_signal()? => Err(error),
    }
}

/// Makes a signal remove `directory` and end the process. Computation and file I/O cannot be
/// cancelled, so call it before those, once no child process is left.
pub(crate) fn exit_on_signal(directory: PathBuf) -> Result<()> {
    let interruption = wait_for_signal()?;
    tokio::spawn(async move {
        eprintln!("error: {NO_VERDICT_TEXT}: {}", interruption.await);
        _ = std::fs::remove_dir_all(directory);
        std::process::exit(1);
    });
    Ok(())
}

fn wait_for_signal() -> Result<impl Future<Output = Error>> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut termination = signal(SignalKind::terminate())?;
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => anyhow!("interrupted by SIGINT"),
            _ = termination.recv() => anyhow!("interrupted by SIGTERM"),
        }
    })
}
