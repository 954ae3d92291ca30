//! Selects a `restore_generation`, and decides which data of an earlier one may join it.
//!
//! A generation is the time of its selection in milliseconds. That of `zimra restore` is a whole second,
//! and that of `zimra mark-restored` never is. A further key in `cluster.toml` would be refused by 0.6.0.

use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Error, Result, anyhow};
use zimra_config::ClusterConfig;
use zimra_protocol::STRICT_GENERATION_FLAG;

use crate::maintenance::select_next_generation;

const BACKUP_GENERATION_STEP_MS: u64 = 1000;

/// Returns the generation for a backup that was taken with `config`.
pub(crate) async fn select_backup_generation(config: &ClusterConfig) -> Result<u64> {
    let time_ms = select_time_ms(config)?.next_multiple_of(BACKUP_GENERATION_STEP_MS);
    // The next restore must select a later generation.
    let delay = Duration::from_millis(time_ms + 1).saturating_sub(UNIX_EPOCH.elapsed()?);
    tokio::time::sleep(delay.min(Duration::from_millis(BACKUP_GENERATION_STEP_MS))).await;
    Ok(time_ms | STRICT_GENERATION_FLAG)
}

/// Returns the generation for copies of data directories that were written with `config`.
pub(crate) fn select_marked_generation(config: &ClusterConfig) -> Result<u64> {
    let generation = select_time_ms(config)? | STRICT_GENERATION_FLAG;
    Ok(generation + u64::from(is_backup_generation(generation)))
}

/// Returns whether `zimra restore` has selected `generation`. It writes every data directory anew, so
/// no host of that generation has data that ran under an earlier one.
pub(crate) fn is_backup_generation(generation: u64) -> bool {
    generation & STRICT_GENERATION_FLAG != 0
        && (generation & !STRICT_GENERATION_FLAG).is_multiple_of(BACKUP_GENERATION_STEP_MS)
}

/// Returns the time since the Unix epoch at which `generation` was selected.
pub(crate) fn get_selection_time(generation: u64) -> Duration {
    Duration::from_millis(generation & !STRICT_GENERATION_FLAG)
}

/// Returns the refusal of the satellites' `directory` of a host that has missed a restore.
pub(crate) fn create_abandoned_error(directory: &Path) -> Error {
    anyhow!(
        "{} is of a history that a restore has abandoned, and would damage the restored cluster: \
         restore this host like the others, or delete that directory, after which it catches up",
        directory.display()
    )
}

fn select_time_ms(config: &ClusterConfig) -> Result<u64> {
    select_next_generation(config.restore_generation & !STRICT_GENERATION_FLAG)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn generation_of_mark_restored_is_never_that_of_a_backup() {
        let mut config = ClusterConfig::load_dev();
        config.restore_generation = 1 << 45;
        for _ in 0..=BACKUP_GENERATION_STEP_MS {
            let generation = select_marked_generation(&config).unwrap();
            assert!(generation > config.restore_generation && !is_backup_generation(generation));
            config.restore_generation = generation;
        }
    }
}
