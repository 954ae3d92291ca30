//! What the coordinator of a run tells its generators, and where they put their results.

use std::ops::Range;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use zimra_protocol::Timestamp;

use crate::parts::Part;
use crate::scenario::Scenario;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RunPlan {
    pub(crate) scenario: Scenario,
    pub(crate) cluster_directory: PathBuf,
    /// It is removed when the run ends.
    pub(crate) output_directory: PathBuf,
    /// It is created when the load starts, and outlives the run.
    pub(crate) history_directory: PathBuf,
    pub(crate) part: Part,
    /// The generators of all parts together.
    pub(crate) generator_count: u16,
    /// The start of the warm-up.
    pub(crate) load_start: Timestamp,
}

/// The files that one generator writes.
pub(crate) struct GeneratorFiles {
    pub(crate) history: PathBuf,
    /// The operations of the measurement, and the failed ones of the warm-up.
    pub(crate) samples: PathBuf,
    pub(crate) terminal_moves: PathBuf,
    /// One `Duration`: the CPU time of the process during the measurement. It is empty if the
    /// generator stopped its load early.
    pub(crate) cpu_time: PathBuf,
}

impl RunPlan {
    /// Returns the measured interval. The load ends with it.
    pub(crate) fn get_measurement(&self) -> Range<Timestamp> {
        let start = self.load_start + self.scenario.warmup_s.to_duration();
        start..start + self.scenario.duration_s.to_duration()
    }

    pub(crate) fn get_files(&self, generator_index: u16) -> GeneratorFiles {
        let name = format!("generator-{generator_index}");
        let base = self.output_directory.join(&name);
        GeneratorFiles {
            history: self.history_directory.join(name).with_extension("history"),
            samples: base.with_extension("samples"),
            terminal_moves: base.with_extension("moves"),
            cpu_time: base.with_extension("cpu"),
        }
    }

    pub(crate) fn get_preload_history_path(&self) -> PathBuf {
        self.history_directory.join("preload.history")
    }

    /// Returns the indexes of this part's generators.
    pub(crate) fn list_generators(&self) -> impl Iterator<Item = u16> {
        (0..self.generator_count).skip(self.part.index).step_by(self.part.count)
    }

    pub(crate) fn list_files(&self) -> impl Iterator<Item = GeneratorFiles> {
        self.list_generators().map(|index| self.get_files(index))
    }
}
