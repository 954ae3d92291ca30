//! Reads a scenario file, together with the file that its key `extends` names.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use toml::{Table, Value};

/// Ends a cycle of `extends`.
const MAX_FILE_COUNT: usize = 8;

pub(super) fn load_document(path: &Path) -> Result<Table> {
    let (mut path, mut documents) = (path.to_owned(), vec![read_table(path)?]);
    while let Some(name) = documents.last_mut().and_then(|document| document.remove("extends")) {
        ensure!(
            documents.len() < MAX_FILE_COUNT,
            "`extends` forms a cycle, or a chain of more than {MAX_FILE_COUNT} files"
        );
        path.set_file_name(name.as_str().context("`extends` must be the path of a file")?);
        let context = || format!("`extends` names {}", path.display());
        documents.push(read_table(&path).with_context(context)?);
    }
    Ok(documents.into_iter().rev().fold(Table::new(), merge_tables))
}

fn read_table(path: &Path) -> Result<Table> {
    Ok(fs::read_to_string(path)?.parse()?)
}

/// Merges tables key by key. Any other value of `changes`, an array too, replaces that of `base`.
fn merge_tables(mut base: Table, changes: Table) -> Table {
    for (key, value) in changes {
        let value = match (base.remove(&key), value) {
            (Some(Value::Table(inner)), Value::Table(changes)) => {
                merge_tables(inner, changes).into()
            }
            (_, value) => value,
        };
        base.insert(key, value);
    }
    base
}

#[cfg(test)]
mod tests {
    use super::*;

    fn load_files(base: &str, variant: &str) -> Result<Table> {
        let directory = tempfile::tempdir().unwrap();
        fs::write(directory.path().join("base.toml"), base).unwrap();
        fs::write(directory.path().join("variant.toml"), variant).unwrap();
        load_document(&directory.path().join("variant.toml"))
    }

    #[test]
    fn tables_are_merged_and_other_values_are_replaced() {
        let base = "seed = 1\nfaults = [1, 2]\nload = { a = 1, b = 1 }";
        let variant = "extends = 'base.toml'\nfaults = [3]\nload.b = 2";
        let expected = "seed = 1\nfaults = [3]\nload = { a = 1, b = 2 }";
        assert_eq!(load_files(base, variant).unwrap(), expected.parse().unwrap());
    }

    #[test]
    fn errors_name_the_cause() {
        for (base, variant, expected) in [
            ("extends = 'variant.toml'", "extends = 'base.toml'", "cycle"),
            ("", "extends = 'absent.toml'", "absent.toml"),
            ("seed =", "extends = 'base.toml'", "base.toml"),
            ("", "extends = 1", "must be the path"),
        ] {
            let message = format!("{:#}", load_files(base, variant).unwrap_err());
            assert!(message.contains(expected), "{message}");
        }
    }
}
