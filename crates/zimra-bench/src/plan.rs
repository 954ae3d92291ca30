//! What the coordinator of a run tells its generators, and where they put their results.

use std::ops::Range;
use std::path::PathBuf;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use zimra_admin::Cluster;
use zimra_protocol::{IdCipher, Timestamp};
use zimra_transport::Role;

use crate::parts::Part;
use crate::scenario::Scenario;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RunPlan {
    pub(crate) scenario: Scenario,
    pub(crate) cluster_directory: PathBuf,
    pub(crate) output_directory: PathBuf,
    pub(crate) part: Part,
    /// The generators of all parts together.
    pub(crate) generator_count: u16,
    /// The start of the warm-up.
    pub(crate) load_start: Timestamp,
}

/// The files that one generator writes.
pub(crate) struct GeneratorFiles {
    pub(crate) history: PathBuf,
    pub(crate) samples: PathBuf,
    pub(crate) terminal_moves: PathBuf,
    /// One `Duration`: the CPU time of the process during the measurement.
    pub(crate) cpu_time: PathBuf,
}

impl RunPlan {
    /// Returns the measured interval. The load ends with it.
    pub(crate) fn get_measurement(&self) -> Range<Timestamp> {
        let start = self.load_start + self.scenario.warmup_s.to_duration();
        start..start + self.scenario.duration_s.to_duration()
    }

    pub(crate) fn get_files(&self, generator_index: u16) -> GeneratorFiles {
        let base = self.output_directory.join(format!("generator-{generator_index}"));
        GeneratorFiles {
            history: base.with_extension("history"),
            samples: base.with_extension("samples"),
            terminal_moves: base.with_extension("moves"),
            cpu_time: base.with_extension("cpu"),
        }
    }

    /// Returns the indexes of this part's generators.
    pub(crate) fn list_generators(&self) -> impl Iterator<Item = u16> {
        (0..self.generator_count).skip(self.part.index).step_by(self.part.count)
    }

    pub(crate) fn list_files(&self) -> impl Iterator<Item = GeneratorFiles> {
        self.list_generators().map(|index| self.get_files(index))
    }
}

/// Loads the cipher with which the ids and tokens of preloaded accounts are computed.
pub(crate) fn load_cipher(cluster: &Cluster) -> Result<IdCipher> {
    let key = cluster.load_credential(Role::Admin)?.get_id_key();
    let cipher = IdCipher::new(key.context("the admin credential has no id key")?);
    Ok(cipher.with_restore_generation(cluster.config.restore_generation))
}
