//! The closed loop: each connection sends a batch, checks its answers, and sends the next.

use std::fmt;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use rand::rngs::SmallRng;
use tokio::task::JoinSet;

use super::Trial;
use super::servers::read_cpu_time;
use super::workload::Workload;
use crate::random::create_rng;

const MAX_CONCURRENT_HANDSHAKES: usize = 64;
/// How long a phase may last beyond its duration.
const PHASE_TIMEOUT: Duration = Duration::from_secs(120);

/// The client of one system.
pub(super) trait Connection: Send + 'static {
    /// Sends one request for each of `keys` at once, and checks all answers.
    fn execute_batch(
        &mut self,
        workload: &Workload,
        keys: &[u32],
        random: &mut SmallRng,
    ) -> impl Future<Output = Result<()>> + Send;
}

pub(super) struct Measurement {
    pub(super) batch_size: usize,
    pub(super) operations_per_s: f64,
    /// Over the user and system time of all server processes.
    pub(super) operations_per_core_s: f64,
}

impl fmt::Display for Measurement {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { batch_size, operations_per_s, operations_per_core_s } = self;
        let cpu_time_us = 1e6 / operations_per_core_s;
        write!(formatter, "batch {batch_size}, {operations_per_s:.0}/s, {cpu_time_us:.2} us of CPU")
    }
}

#[derive(Clone, Copy)]
enum Phase {
    /// Uses each key once, so that every stream exists and every cache is filled.
    Sweep,
    /// Uses Zipf-distributed keys until the deadline.
    Sample(Instant),
}

impl Trial<'_> {
    /// Measures each batch size. `stat_paths` are the `/proc` stat files of all servers.
    pub(super) async fn measure_load<C: Connection>(
        &self,
        stat_paths: &[PathBuf],
        open_connection: impl AsyncFn() -> Result<C>,
    ) -> Result<Vec<Measurement>> {
        let mut measurements = Vec::new();
        for batch_size in self.arguments.batch_sizes.iter().map(|size| size.get().into()) {
            let default_count = if batch_size == 1 { 1024 } else { 256 };
            let count = self.arguments.connection_count.map_or(default_count, |count| count.get());
            let handshakes = stream::iter(0..count).map(|_| open_connection());
            let connections =
                &mut handshakes.buffer_unordered(MAX_CONCURRENT_HANDSHAKES).try_collect().await?;
            if measurements.is_empty() {
                self.run_phase(connections, batch_size, Phase::Sweep).await?;
            }
            let duration = self.arguments.duration;
            let warm_up = Phase::Sample(Instant::now() + duration / 5);
            self.run_phase(connections, batch_size, warm_up).await?;

            let (start, initial_cpu_time) = (Instant::now(), read_cpu_time(stat_paths)?);
            let phase = Phase::Sample(start + duration);
            let operation_count = self.run_phase(connections, batch_size, phase).await? as f64;
            let cpu_time = read_cpu_time(stat_paths)? - initial_cpu_time;
            measurements.push(Measurement {
                batch_size,
                operations_per_s: operation_count / start.elapsed().as_secs_f64(),
                operations_per_core_s: operation_count / cpu_time.as_secs_f64(),
            });
        }
        self.workload.check_sequences()?;
        Ok(measurements)
    }

    /// Returns the number of operations, all of which are answered and checked.
    async fn run_phase<C: Connection>(
        &self,
        connections: &mut Vec<C>,
        batch_size: usize,
        phase: Phase,
    ) -> Result<usize> {
        let (mut tasks, connection_count) = (JoinSet::new(), connections.len());
        for (index, mut connection) in (0..).zip(connections.drain(..)) {
            let workload = self.workload.clone();
            // The time gives each phase its own keys, and its own idempotency keys.
            let mut random = create_rng(workload.seed, (index, Instant::now()));
            let mut swept_keys = (index..workload.key_count).step_by(connection_count);
            tasks.spawn(async move {
                let mut operation_count = 0;
                loop {
                    let keys: Vec<_> = match phase {
                        Phase::Sweep => swept_keys.by_ref().take(batch_size).collect(),
                        Phase::Sample(deadline) if Instant::now() >= deadline => Vec::new(),
                        Phase::Sample(_) => {
                            (0..batch_size).map(|_| workload.sample_key(&mut random)).collect()
                        }
                    };
                    if keys.is_empty() {
                        return anyhow::Ok((connection, operation_count));
                    }
                    connection.execute_batch(&workload, &keys, &mut random).await?;
                    operation_count += keys.len();
                }
            });
        }
        let timeout = self.arguments.duration + PHASE_TIMEOUT;
        let mut total_count = 0;
        while let Some(result) = (tokio::time::timeout(timeout, tasks.join_next()).await)
            .with_context(|| format!("no answer within {timeout:?}"))?
        {
            let (connection, operation_count) = result??;
            connections.push(connection);
            total_count += operation_count;
        }
        Ok(total_count)
    }
}
