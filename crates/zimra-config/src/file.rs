//! Reading and writing `cluster.toml` and profiles. A file is laid over the defaults key by key.

use std::path::{Path, PathBuf};
use std::{fs, io};

use toml::{Table, Value};
use zimra_orbit::ParameterError;

use crate::ClusterConfig;

const FORMAT_VERSION: i64 = 1;
const DEV_PROFILE: &str = include_str!("../profiles/dev.toml");
const FULL_PROFILE: &str = include_str!("../profiles/full.toml");

/// Why a configuration cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    /// The file cannot be read.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// The text is not TOML, or has an unknown key or a value of the wrong type.
    #[error("{}", .0.to_string().trim_end())]
    Syntax(toml::de::Error),
    /// A value is out of range.
    #[error(transparent)]
    Parameter(#[from] ParameterError),
    /// The profile is neither built in nor a file.
    #[error("unknown profile {0:?}: expected `dev`, `full` or the path of an existing TOML file")]
    UnknownProfile(String),
    /// Another error, in the file at the given path.
    #[error("{path}: {1}", path = .0.display())]
    File(PathBuf, Box<ConfigError>),
}

impl ClusterConfig {
    /// Returns the `dev` profile, with no identity and the epoch at wall time zero.
    pub fn load_dev() -> Self {
        Self::parse("").expect("the dev profile is valid")
    }

    /// Returns the `full` profile, with no identity and the epoch at wall time zero.
    pub fn load_full() -> Self {
        Self::parse(FULL_PROFILE).expect("the full profile is valid")
    }

    /// Loads `profile`, which is `dev`, `full` or the path of a file.
    pub fn load_profile(profile: &str) -> Result<Self, ConfigError> {
        match find_built_in_profile(profile) {
            Some(text) => Self::parse(text),
            None if Path::new(profile).exists() => Self::load(Path::new(profile)),
            None => Err(ConfigError::UnknownProfile(profile.to_owned())),
        }
    }

    /// Reads and validates the file at `path`.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        fs::read_to_string(path)
            .map_err(ConfigError::from)
            .and_then(|text| Self::parse(&text))
            .map_err(|error| ConfigError::File(path.to_owned(), Box::new(error)))
    }

    /// Parses and validates `text`. Absent keys come from the built-in profile that its `extends`
    /// key names, by default `dev`.
    pub fn parse(text: &str) -> Result<Self, ConfigError> {
        let mut overrides = parse_table(text)?;
        if let Some(version) = overrides.get("format_version").and_then(Value::as_integer)
            && version != FORMAT_VERSION
        {
            let message = format!(
                "`format_version` is {version}, but this version of Zimra reads {FORMAT_VERSION}"
            );
            return Err(ParameterError(message).into());
        }
        let mut defaults = parse_table(DEV_PROFILE)?;
        if let Some(name) = overrides.remove("extends") {
            let profile = name.as_str().and_then(find_built_in_profile).ok_or_else(|| {
                ParameterError(format!("`extends` must be \"dev\" or \"full\", but is {name}"))
            })?;
            merge_tables(&mut defaults, parse_table(profile)?);
        }
        Self::from_tables(defaults, overrides)
    }

    /// Returns a validated copy in which the keys of `overrides` replace the current values.
    pub fn apply_overrides(&self, overrides: Table) -> Result<Self, ConfigError> {
        Self::from_tables(parse_table(&self.to_toml())?, overrides)
    }

    /// Returns the text of a `cluster.toml` that lists every key.
    pub fn to_toml(&self) -> String {
        toml::to_string(self).expect("every field has a TOML representation")
    }

    fn from_tables(mut defaults: Table, overrides: Table) -> Result<Self, ConfigError> {
        merge_tables(&mut defaults, overrides);
        let config: Self = defaults.try_into().map_err(ConfigError::Syntax)?;
        config.validate()?;
        Ok(config)
    }
}

fn find_built_in_profile(name: &str) -> Option<&'static str> {
    match name.trim().to_ascii_lowercase().as_str() {
        "dev" => Some(DEV_PROFILE),
        "full" => Some(FULL_PROFILE),
        _ => None,
    }
}

fn parse_table(text: &str) -> Result<Table, ConfigError> {
    text.parse().map_err(ConfigError::Syntax)
}

fn merge_tables(base: &mut Table, overrides: Table) {
    for (key, value) in overrides {
        match (base.get_mut(&key), value) {
            (Some(Value::Table(base)), Value::Table(overrides)) => merge_tables(base, overrides),
            (_, value) => drop(base.insert(key, value)),
        }
    }
}
