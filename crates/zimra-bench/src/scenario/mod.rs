//! The scenario file. Its defaults are the peak load, and `docs/benchmarks.md` describes every key.

mod document;
mod faults;
mod load;
mod overrides;
mod population;
mod values;

use std::collections::BTreeMap;
use std::num::NonZeroU16;
use std::path::Path;

use anyhow::{Context, Result, anyhow, ensure};
use serde::{Deserialize, Serialize};
use zimra_config::ClusterConfig;

pub(crate) use self::faults::{FaultSource, FaultTarget, Turnover};
pub(crate) use self::load::{Disconnect, Load, OperationKind, Outage};
pub(crate) use self::overrides::Override;
pub(crate) use self::population::{PopulationParameters, Region};
pub(crate) use self::values::{Quantity, Seconds, Share, SizeDistribution};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct Scenario {
    pub(crate) seed: u32,
    /// Multiplies `population.account_count`, `load.session_count` and the rates of `load`.
    pub(crate) scale: Quantity,
    pub(crate) profile: String,
    /// The load runs for this long before it is measured.
    pub(crate) warmup_s: Seconds,
    pub(crate) duration_s: Seconds,
    /// After the load, an empty cluster is measured for this long.
    pub(crate) empty_cluster_s: Seconds,
    pub(crate) generator_count: Option<NonZeroU16>,
    /// Whether the latency targets are pass criteria.
    pub(crate) enforce_targets: bool,
    /// Whether the final reads also cover every preloaded message and post.
    pub(crate) read_back_preload: bool,
    /// Keys of `cluster.toml` that replace those of the profile.
    pub(crate) cluster: toml::Table,
    pub(crate) population: PopulationParameters,
    pub(crate) load: Load,
    pub(crate) faults: Vec<FaultSource>,
    pub(crate) turnover: Option<Turnover>,
    /// Bounds on the report's metrics, by name.
    pub(crate) criteria: BTreeMap<String, Bounds>,
}

impl Default for Scenario {
    fn default() -> Self {
        Self {
            seed: 1,
            scale: Quantity(0.01),
            profile: "full".to_owned(),
            warmup_s: Seconds(60.0),
            duration_s: Seconds(300.0),
            empty_cluster_s: Seconds(10.0),
            generator_count: None,
            enforce_targets: true,
            read_back_preload: false,
            cluster: toml::Table::new(),
            population: PopulationParameters::default(),
            load: Load::default(),
            faults: Vec::new(),
            turnover: None,
            criteria: BTreeMap::new(),
        }
    }
}

/// The inclusive range in which a metric must lie.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Bounds {
    pub(crate) minimum: Option<f64>,
    pub(crate) maximum: Option<f64>,
}

impl Scenario {
    pub(crate) fn load(path: &Path, overrides: &[Override]) -> Result<Self> {
        document::load_document(path)
            .and_then(|document| Self::from_document(document, overrides))
            .with_context(|| format!("cannot load the scenario {}", path.display()))
    }

    #[cfg(test)]
    pub(crate) fn parse(text: &str, overrides: &[Override]) -> Result<Self> {
        Self::from_document(text.parse()?, overrides)
    }

    fn from_document(document: toml::Table, overrides: &[Override]) -> Result<Self> {
        let mut document = toml::Value::Table(document);
        overrides.iter().try_for_each(|it| it.apply_to(&mut document))?;
        let scenario = Self::deserialize(document)
            .map_err(|error| anyhow!("{}", error.to_string().trim_end().replace('\n', " ")))?;
        scenario.validate()?;
        Ok(scenario)
    }

    pub(crate) fn build_cluster_config(&self) -> Result<ClusterConfig> {
        let profile = ClusterConfig::load_profile(&self.profile)?;
        profile.apply_overrides(self.cluster.clone()).context("invalid key or value in `[cluster]`")
    }

    /// Checks the relations between keys. The types of the values check their ranges.
    fn validate(&self) -> Result<()> {
        let Self { load, population, duration_s, .. } = self;
        ensure!(duration_s.0 > 0.0, "`duration_s` must be positive");
        ensure!(load.session_duration_s.0 > 0.0, "`load.session_duration_s` must be positive");
        let references = (load.phases.iter().map(|phase| &phase.region))
            .chain(load.disconnects.iter().map(|disconnect| &disconnect.region))
            .chain(self.faults.iter().map(|fault| &fault.region));
        for name in references.flatten() {
            ensure!(
                population.regions.contains_key(name),
                "`region` is {name:?}, but there is no `[population.regions.{name}]`"
            );
        }
        for celebrity in &population.celebrities {
            let times = &celebrity.post_times_s;
            ensure!(
                times.iter().chain([duration_s]).is_sorted_by(|earlier, later| earlier.0 < later.0),
                "`post_times_s` must be ascending and below `duration_s`, which is {}",
                duration_s.0
            );
        }
        load.disconnects.iter().try_for_each(Disconnect::validate)?;
        self.faults.iter().try_for_each(FaultSource::validate)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn errors_name_the_key() {
        let cases = [
            ("duraton_s = 1", "duraton_s"),
            ("[load]\nsend_per_s = 1", "send_per_s"),
            ("[load]\nfull_page_share = 25", "full_page_share"),
            ("warmup_s = -1", "warmup_s"),
            ("[[faults]]\nkind = 'pause'\nat_s = 1\nduraton_s = 2", "duraton_s"),
            ("[[faults]]\nkind = 'explode'\nat_s = 1", "explode"),
            ("[[faults]]\nkind = 'kill'", "at_s"),
            (
                "[[load.phases]]\nregion = 'accra'\nat_s = 0\nduration_s = 1\nmultiplier = 2",
                "accra",
            ),
            ("[cluster]\nworkers = 2", "workers"),
        ];
        for (text, key) in cases {
            let result = Scenario::parse(text, &[]).and_then(|it| it.build_cluster_config());
            let message = format!("{:#}", result.unwrap_err());
            assert!(message.contains(key), "{message}");
        }
    }

    #[test]
    fn overrides_replace_and_add_keys() {
        let overrides = ["profile=dev", "load.sends_per_s = 7", "faults.0.at_s=2.5"];
        let overrides = overrides.map(|text| text.parse().unwrap());
        let scenario = Scenario::parse("[[faults]]\nkind = 'kill'\nat_s = 1", &overrides).unwrap();
        assert_eq!(scenario.profile, "dev");
        assert_eq!(scenario.load.sends_per_s.0, 7.0);
        assert_eq!(scenario.faults[0].at_s.unwrap().0, 2.5);
        assert!(Scenario::parse("faults = []", &overrides).is_err());
    }
}
