//! Live files whose completion is a tombstone, for example after `zimra recover` has replaced its batch.
//!
//! No index has such a file, so no repair would copy it. A holder that still has it reports it in its
//! sweep, and the cell appends a new completion.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use zimra_protocol::{Error, ErrorCode, MediaName};
use zimra_social::Rules;
use zimra_social::media::RepeatCompletions;

use super::calls::run_media_job;
use crate::Service;
use crate::archive::PartitionId;
use crate::archive::calls::BACKGROUND_OPTIONS;

/// Names the intact files that a holder with `version` has declared, but not indexed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportUnindexedFiles {
    partition: PartitionId,
    version: u64,
    names: Vec<MediaName>,
}

/// Reports those of `names` that are intact, declared and not indexed.
pub(super) async fn report_unindexed_files(
    service: &Service,
    partition: PartitionId,
    names: Vec<MediaName>,
) -> Result<(), Error> {
    if !super::has_release_7(service) {
        return Ok(());
    }
    let build_call = run_media_job(service, partition, None, move |holder| {
        let (version, files) = holder.read_partition(partition, 0, |stored| {
            let mut files = Vec::new();
            for name in names {
                if !stored.is_file_indexed(name)? && stored.find_declaration(name)?.is_some() {
                    files.extend(stored.resolve_file(name, None)?);
                }
            }
            Ok((stored.get_version()?, files))
        })?;
        let names = files.iter().filter(|it| holder.media.has_file(it)).map(|it| it.name).collect();
        Ok(ReportUnindexedFiles { partition, version, names })
    });
    let call = build_call.await?;
    if call.names.is_empty() {
        return Ok(());
    }
    service.call_cell_with(partition.cell, call, BACKGROUND_OPTIONS).await
}

/// Runs on the cell's holder. It fails if a batch has followed the reported version.
pub(in crate::archive) async fn repeat_completions(
    service: &Service,
    call: &ReportUnindexedFiles,
) -> Result<(), Error> {
    let PartitionId { cell, number } = call.partition;
    let mut names = BTreeSet::from_iter(call.names.iter().copied());
    {
        let state = service.host.read_cell(cell)?;
        state.list_unarchived_files(number).for_each(|(name, _)| _ = names.remove(&name));
        names.retain(|&name| state.media.find_upload(name).is_none());
        if names.is_empty() || state.clock.get_rules() < Rules::V0_7 {
            return Ok(());
        }
        // The completions may be in batches that the holder lacked.
        if state.streams.get_partition(number).is_none_or(|it| it.version > call.version) {
            return Err(ErrorCode::Unavailable.into());
        }
    }
    service.propose_command(cell, RepeatCompletions(Vec::from_iter(names))).await
}
