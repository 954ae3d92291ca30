//! Histories on disk, and checking several of them as one.

use std::fs::File;
use std::io::{BufReader, BufWriter};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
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

/// Checks the union of the histories at `paths`.
pub(crate) fn check_histories(paths: &[PathBuf], options: CheckOptions) -> Result<Findings> {
    let progress = progress::start_stage("checking the history", paths.len() as u64);
    let mut checker = Checker::new(options);
    for path in progress.wrap_iter(paths.iter()) {
        read_history(path, |record| {
            checker.add_record(record);
            Ok(())
        })?;
    }
    Ok(checker.finish())
}
