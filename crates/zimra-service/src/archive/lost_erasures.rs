//! After a forced recovery, asks a partition's holders for the erasures that the cell has lost.

use futures::future::join_all;
use zimra_protocol::Error;
use zimra_social::recovery::RepeatErasures;

use super::PartitionId;
use super::calls::{BACKGROUND_OPTIONS, FindErasures};
use crate::Service;

/// Repeats the erasures that the reachable holders report. A range ends once all have answered.
pub(super) async fn repeat_lost_erasures(service: &Service, id: PartitionId) -> Result<(), Error> {
    let find_versions = || {
        let state = service.host.read_cell(id.cell);
        state.map(|state| state.streams.gaps.lost_batches.find_versions(id.number))
    };
    while let Some(mut versions) = find_versions()? {
        let call = FindErasures { partition: id, versions: versions.clone() };
        let holders = id.list_holders(service).into_iter().chain(id.find_used_spare(service)?);
        let calls =
            holders.map(|holder| service.call_worker(holder, call.clone(), BACKGROUND_OPTIONS));
        let replies = join_all(calls).await;
        let has_failure = replies.iter().any(Result::is_err);
        let erasures = match replies.into_iter().flatten().flatten().min_by_key(|it| it.version) {
            Some(manifest) => {
                versions.end = manifest.version + 1;
                manifest.erasures
            }
            None if has_failure => break,
            None => Vec::new(),
        };
        let now = service.host.get_time().wall;
        let command = RepeatErasures { partition: id.number, versions, erasures, now };
        service.propose_command(id.cell, command).await?;
    }
    Ok(())
}
