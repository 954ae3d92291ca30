//! The `[[faults]]` and `[turnover]` tables.

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use zimra_admin::FaultKind;
use zimra_orbit::Location;

use super::{Seconds, Share};

/// One fault, or a series of faults of one kind.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct FaultSource {
    #[serde(flatten)]
    pub(crate) fault: NamedFault,
    #[serde(default)]
    pub(crate) target: FaultTarget,
    /// Selects the target's cell. Without it, each fault draws a cell, weighted by sessions.
    pub(crate) location: Option<Location>,
    /// Restricts the drawn cells.
    pub(crate) region: Option<String>,
    /// The time of the fault, or the start of the series.
    pub(crate) at_s: Option<Seconds>,
    /// The period of a regular series.
    pub(crate) interval_s: Option<Seconds>,
    /// The mean period of a Poisson series.
    pub(crate) mean_interval_s: Option<Seconds>,
    /// Moves each fault to a random offset in this range from its cell's next handoff.
    pub(crate) handoff_offset_ms: Option<[i32; 2]>,
    #[serde(default)]
    pub(crate) duration_s: Seconds,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum FaultTarget {
    /// The scheduled owner of the cell; at a handoff, the departing one.
    #[default]
    Owner,
    /// The owner after that.
    Successor,
    /// The satellite that owns the most sessions of the region, or of all cells, during the fault.
    BusiestOwner,
    /// One of the three satellites that store the cell's archived records.
    ArchiveHolder,
    /// Any satellite, most of which are idle.
    Random,
}

/// The destruction of every satellite in turn.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Turnover {
    /// The time of the first destruction.
    #[serde(default)]
    pub(crate) at_s: Seconds,
    /// A slot gets its new satellite only when more than this share of all would be vacant.
    pub(crate) vacant_share: Share,
}

/// A [`FaultKind`] with the value of its `kind` key.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(try_from = "toml::Table", into = "FaultKind")]
pub(crate) struct NamedFault {
    pub(crate) name: String,
    pub(crate) kind: FaultKind,
}

/// Receives every key that [`FaultSource`] does not have, and rejects those that the kind does not
/// have either. Serde's `deny_unknown_fields` does not work on flattened fields.
impl TryFrom<toml::Table> for NamedFault {
    type Error = anyhow::Error;

    fn try_from(table: toml::Table) -> Result<Self> {
        let kind = FaultKind::deserialize(table.clone())?;
        kind.validate()?;
        let known = toml::Table::try_from(kind)?;
        let name = String::deserialize(known["kind"].clone())?;
        for key in table.keys() {
            ensure!(known.contains_key(key), "unknown field `{key}` for a fault of kind `{name}`");
        }
        Ok(Self { name, kind })
    }
}

impl From<NamedFault> for FaultKind {
    fn from(fault: NamedFault) -> Self {
        fault.kind
    }
}

impl FaultSource {
    pub(super) fn validate(&self) -> Result<()> {
        let name = &self.fault.name;
        let interval = self.interval_s.or(self.mean_interval_s);
        ensure!(
            self.at_s.or(interval).is_some(),
            "the fault `{name}` needs `at_s`, `interval_s` or `mean_interval_s`"
        );
        ensure!(
            self.interval_s.and(self.mean_interval_s).is_none(),
            "the fault `{name}` has both `interval_s` and `mean_interval_s`"
        );
        ensure!(
            interval.is_none_or(|interval| interval.0 >= 0.01),
            "`interval_s` or `mean_interval_s` of the fault `{name}` must be at least 0.01"
        );
        ensure!(
            self.handoff_offset_ms.is_none_or(|range| range.is_sorted()),
            "`handoff_offset_ms` of the fault `{name}` must be [earliest, latest]"
        );
        Ok(())
    }
}
