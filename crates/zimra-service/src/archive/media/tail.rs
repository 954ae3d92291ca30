//! The files that only the cell's tail knows: those without a batch, and open uploads.
//!
//! Safety argument: a version proves nothing about them. So before a candidate becomes a holder, and
//! before a former holder drops its copy, the members that take over confirm each complete one. A
//! file that is completed after the candidate's selection needs two copies beside the leaving holder's.

use futures::StreamExt;
use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use zimra_protocol::{Error, SatelliteId};
use zimra_social::media::AbortUploads;
use zimra_social::{CellState, Rules};

use super::calls::{CopyFiles, FindCompletedFiles};
use crate::Service;
use crate::archive::PartitionId;
use crate::archive::calls::{BACKGROUND_OPTIONS, call_holder};
use crate::steps::STEP_ITEM_COUNT;

/// A member reads or copies this many files within the timeout of a call.
const MAX_FILES_PER_CALL: usize = 16;

/// The complete files in the tail of a partition. It lists none until the upgrade to release 7 is finalized.
#[derive(Default)]
pub(in crate::archive) struct TailFiles(Vec<CopyFiles>);

impl TailFiles {
    pub(in crate::archive) fn from_state(
        service: &Service,
        partition: PartitionId,
        state: &CellState,
    ) -> Self {
        if !super::has_release_7(service) {
            return Self::default();
        }
        let version = state.streams.get_partition(partition.number).map_or(0, |it| it.version);
        let placement = partition.get_placement(service, state);
        let files = Vec::from_iter(state.list_unarchived_files(partition.number));
        let build_call = |it: &[_]| CopyFiles { partition, placement, version, files: it.to_vec() };
        Self(files.chunks(MAX_FILES_PER_CALL).map(build_call).collect())
    }

    /// Returns whether each of `members` has all files, other than lost ones. It makes them copy those
    /// that they lack.
    pub(in crate::archive) async fn confirm_copies(
        &self,
        service: &Service,
        members: &[SatelliteId],
    ) -> bool {
        for call in &self.0 {
            let copy_files =
                |&it| call_holder(service, call.partition, it, call.clone(), BACKGROUND_OPTIONS);
            if try_join_all(members.iter().map(copy_files)).await.is_err() {
                return false;
            }
        }
        true
    }
}

/// Deletes the open uploads whose completion a forced recovery has lost, as far as a member knows.
pub(in crate::archive) async fn abort_lost_uploads(
    service: &Service,
    partition: PartitionId,
) -> Result<(), Error> {
    let (names, placement, revision) = {
        let state = service.host.read_cell(partition.cell)?;
        let revision = state.streams.get_version_floor();
        if revision == 0 || state.clock.get_rules() < Rules::V0_7 {
            return Ok(());
        }
        let names = Vec::from_iter(state.media.list_uploads(partition.number));
        (names, partition.get_placement(service, &state), revision)
    };
    for names in names.chunks(STEP_ITEM_COUNT) {
        let call = FindCompletedFiles { partition, names: names.to_vec(), revision };
        let find_files = |it| call_holder(service, partition, it, call.clone(), BACKGROUND_OPTIONS);
        // The lease may end before the call to a silent member does.
        let mut replies = FuturesUnordered::from_iter(placement.list_members().map(find_files));
        while let Some(reply) = replies.next().await {
            if let Some(names) = reply.ok().filter(|names| !names.is_empty()) {
                service.propose_command(partition.cell, AbortUploads(names)).await?;
            }
        }
    }
    Ok(())
}
