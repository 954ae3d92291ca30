//! Histories on disk, and checking several of them as one.

use std::fs::File;
use std::io::{BufReader, BufWriter};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use zimra_history::{CheckOptions, Checker, Findings, HistoryReader, HistoryWriter};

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

/// Checks the union of the histories at `paths`, and writes that union to `merged_output`.
pub(crate) fn check_histories(
    paths: &[PathBuf],
    options: CheckOptions,
    mut merged_output: Option<HistoryFile>,
) -> Result<Findings> {
    let total_bytes = paths.iter().flat_map(|path| path.metadata()).map(|it| it.len()).sum();
    let progress = progress::start_stage("checking the history", total_bytes);
    let mut checker = Checker::new(options);
    let mut add_history = |path: &Path| -> Result<()> {
        let input = BufReader::with_capacity(BUFFER_BYTES, progress.wrap_read(File::open(path)?));
        let mut reader = HistoryReader::new(input)?;
        while let Some(record) = reader.read_record()? {
            if let Some(output) = &mut merged_output {
                output.write_record(&record)?;
            }
            checker.add_record(record);
        }
        Ok(())
    };
    for path in paths {
        add_history(path).with_context(|| format!("cannot check {}", path.display()))?;
    }
    merged_output.map(HistoryWriter::finish).transpose()?;
    Ok(checker.finish())
}
