//! Histories on disk, and checking several of them as one.

use std::fs::File;
use std::io::{BufReader, BufWriter};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use rayon::prelude::*;
use zimra_history::{
    CheckOptions, Checker, Findings, HistoryError, HistoryReader, HistoryWriter, Record,
};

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

/// Calls `visit` with each record of the history at `path`. Returns whether the file is truncated.
pub(crate) fn read_history(
    path: &Path,
    mut visit: impl FnMut(Record) -> Result<()>,
) -> Result<bool> {
    let mut read_file = || -> Result<()> {
        let input = BufReader::with_capacity(BUFFER_BYTES, File::open(path)?);
        let mut reader = HistoryReader::new(input)?;
        while let Some(record) = reader.read_record()? {
            visit(record)?;
        }
        Ok(())
    };
    match read_file() {
        Err(error) if matches!(error.downcast_ref(), Some(HistoryError::Truncated)) => Ok(true),
        result => {
            result.map(|()| false).with_context(|| format!("cannot process {}", path.display()))
        }
    }
}

/// Writes the union of the histories at `paths` to `output`, which is truncated if one of them is.
pub(crate) fn merge_histories(paths: &[PathBuf], mut output: HistoryFile) -> Result<()> {
    let mut is_truncated = false;
    for path in paths {
        is_truncated |= read_history(path, |record| Ok(output.write_record(&record)?))?;
    }
    Ok(if is_truncated { output.finish_truncated() } else { output.finish() }.map(drop)?)
}

/// Checks the union of the histories at `paths`.
pub(crate) fn check_histories(paths: &[PathBuf], options: CheckOptions) -> Result<Findings> {
    let progress = progress::start_stage("checking the history", paths.len() as u64);
    let read_file = |path: &PathBuf| {
        let mut checker = Checker::new(options);
        let is_truncated = read_history(path, |record| {
            checker.add_record(record);
            Ok(())
        })?;
        progress.inc(1);
        Ok((checker, u64::from(is_truncated)))
    };
    let (checkers, truncations): (Vec<_>, Vec<_>) =
        paths.par_iter().map(read_file).collect::<Result<_>>()?;
    let mut merged = Checker::new(options);
    checkers.into_iter().for_each(|checker| merged.merge(checker));
    let mut findings = merged.finish();
    findings.statistics.unchecked.truncated_file_count = truncations.iter().sum();
    Ok(findings)
}
