//! `--set KEY=VALUE`, which replaces one key of a scenario.

use std::str::FromStr;

use anyhow::{Context, Result};
use toml::{Table, Value};

#[derive(Clone, Debug)]
pub(crate) struct Override {
    /// Table keys and array indexes, separated by dots.
    path: String,
    value: Value,
}

impl Override {
    pub(crate) fn new(path: &str, value: impl Into<Value>) -> Self {
        Self { path: path.to_owned(), value: value.into() }
    }

    pub(super) fn apply_to(&self, document: &mut Value) -> Result<()> {
        let target = self.path.split('.').try_fold(document, |parent, key| {
            let child = match parent {
                Value::Table(table) => Some(table.entry(key).or_insert(Table::new().into())),
                Value::Array(array) => key.parse().ok().and_then(|it: usize| array.get_mut(it)),
                _ => None,
            };
            child.with_context(|| format!("cannot set `{}`: there is no `{key}`", self.path))
        })?;
        *target = self.value.clone();
        Ok(())
    }
}

/// A value that is not TOML is a string, so that shells need no nested quotes.
impl FromStr for Override {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (path, value) = text.split_once('=').ok_or("expected KEY=VALUE")?;
        let value = value.trim();
        Ok(Self::new(path.trim(), value.parse().unwrap_or_else(|_| Value::from(value))))
    }
}
