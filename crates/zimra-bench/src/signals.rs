//! SIGINT and SIGTERM, which cancel a benchmark so that its processes and files are cleaned up.

use anyhow::{Result, bail};
use tokio::runtime::Runtime;
use tokio::signal::unix::{SignalKind, signal};

pub(crate) fn run_until_signal<T>(task: impl Future<Output = Result<T>>) -> Result<T> {
    Runtime::new()?.block_on(cancel_on_signal(task))
}

pub(crate) async fn cancel_on_signal<T>(task: impl Future<Output = Result<T>>) -> Result<T> {
    let mut termination = signal(SignalKind::terminate())?;
    tokio::select! {
        result = task => result,
        _ = tokio::signal::ctrl_c() => bail!("interrupted by SIGINT"),
        _ = termination.recv() => bail!("interrupted by SIGTERM"),
    }
}
