//! Histories on disk, and checking several of them as one.

use std::fs::File;
use std::io::{BufReader, BufWriter};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use rayon::prelude::*;
use zimra_history::{CheckOptions, Checker, Findings, HistoryReader, HistoryWriter, Record};

use crate::progress;

const BUFFER_BYTES: usize = 256 * 1024;

pub(crate) type HistoryFile = HistoryWriter<BufWriter<File>>;

pub(crate) fn create_file(path: &Path) -> Result<BufWriter<File>> {
    let file = File::create(path).with_context(|| format!("cannot create {}", path.display()))?;
    Ok(BufWriter::with_capacity(BUFFER_BYTES, file))
}

pub(crate) fn create_history(path: &Path) -> Result<HistoryFile> {
    Ok(HistoryWriter::new(create_file(path)?)?)
}

/// Calls `visit` with each record of the history at `path`.
pub(crate) fn read_history(path: &Path, mut visit: impl FnMut(Record) -> Result<()>) -> Result<()> {
    let mut read_file = || -> Result<()> {
        let input = BufReader::with_capacity(BUFFER_BYTES, File::open(path)?);
        let mut reader = HistoryReader::new(input)?;
        while let Some(record) = reader.read_record()? {
            visit(record)?;
        }
        Ok(())
    };
    read_file().with_context(|| format!("cannot process {}", path.display()))
}

/// Writes the union of the histories at `paths` to `output`.
pub(crate) fn merge_histories(paths: &[PathBuf], mut output: HistoryFile) -> Result<()> {
    for path in paths {
        read_history(path, |record| Ok(output.write_record(&record)?))?;
    }
    Ok(output.finish().map(drop)?)
}

/// Moves the histories at `paths`, which are below `parent`, to a new directory there.
pub(crate) fn keep_histories(paths: &[PathBuf], parent: &Path) -> Result<PathBuf> {
    let directory = tempfile::Builder::new().prefix("zimra-history-").tempdir_in(parent)?.keep();
    for (index, path) in paths.iter().enumerate() {
        std::fs::rename(path, directory.join(format!("{index}.history")))
            .with_context(|| format!("cannot keep {}", path.display()))?;
    }
    Ok(directory)
}

/// Checks the union of the histories at `paths`.
pub(crate) fn check_histories(paths: &[PathBuf], options: CheckOptions) -> Result<Findings> {
    let progress = progress::start_stage("checking the history", paths.len() as u64);
    let read_file = |path: &PathBuf| {
        let mut checker = Checker::new(options);
        read_history(path, |record| {
            checker.add_record(record);
            Ok(())
        })?;
        progress.inc(1);
        Ok(checker)
    };
    let checkers: Vec<_> = paths.par_iter().map(read_file).collect::<Result<_>>()?;
    let mut merged = Checker::new(options);
    checkers.into_iter().for_each(|checker| merged.merge(checker));
    Ok(merged.finish())
}

#[cfg(test)]
mod tests {
    use zimra_history::ViolationKind;
    use zimra_protocol::{CellId, SatelliteId, Timestamp};

    use super::*;

    #[test]
    fn kept_histories_outlive_their_run_and_show_its_violation() {
        let parent = tempfile::tempdir().unwrap();
        let run_directory = tempfile::tempdir_in(&parent).unwrap();
        let paths = [1, 2].map(|number| {
            let path = run_directory.path().join(number.to_string());
            let (cell, holder, time) = (CellId(1), SatelliteId(number), Timestamp(0));
            let mut history = create_history(&path).unwrap();
            let record = Record::LeaseAcquired { cell, lease_number: 1, holder, time };
            history.write_record(&record).unwrap();
            history.finish().unwrap();
            path
        });
        let directory = keep_histories(&paths, parent.path()).unwrap();
        drop(run_directory);
        let paths = Vec::from_iter(directory.read_dir().unwrap().map(|it| it.unwrap().path()));
        let findings = check_histories(&paths, CheckOptions::default()).unwrap();
        assert_eq!(findings.violations.counts[&ViolationKind::TwoHolders], 1);
    }
}
