//! Healing: a cell replaces a holder that has failed every probe for one audit interval.
//!
//! The cell first records a candidate, which copies the partition by the ordinary repair and
//! receives the new batches. It takes the holder's place once it has the current version and
//! the files of the tail. A false suspicion therefore costs a copy, and nothing else.
//!
//! A probe of a silent holder can outlast a lease, so its result goes to the cell by a call. The
//! commands name the state that they are based on, and do nothing in another.

use std::time::Duration;

use futures::future::join_all;
use zimra_protocol::{Error, SatelliteId, Timestamp};
use zimra_social::streams::{Candidate, Membership, Partition, RecordProbe, ReplaceHolder};

use super::PartitionId;
use super::audit::get_audit_interval;
use super::calls::{CopyState, probe_copy};
use super::candidates::{
    Replacement, SearchScope, count_conflicts_after, list_replacements, list_wider_satellites,
    plan_wider_spread, probe_other_copies, select_reachable,
};
use super::media::{TailFiles, probe_files};
use crate::Service;

/// Starts an outage for each holder of `id` that is not among the `copies` of a batch or file, which were
/// collected under `membership_number`. It precedes the acknowledgement's commit, so that operators'
/// commands know at all times which two holders are current. The next probe ends the outage of one that is.
pub(super) async fn record_missing_copies(
    service: &Service,
    id: PartitionId,
    membership_number: u64,
    copies: &[SatelliteId],
) -> Result<(), Error> {
    let command = {
        let state = service.host.read_cell(id.cell)?;
        let previous = id.get_membership(service, &state);
        let mut membership = previous;
        for (start, holder) in membership.outage_starts.iter_mut().zip(previous.holders) {
            if !copies.contains(&holder) {
                start.get_or_insert(service.get_cell_time(&state));
            }
        }
        if membership == previous || previous.number != membership_number {
            return Ok(());
        }
        let version = state.streams.get_partition(id.number).map_or(0, |it| it.version);
        RecordProbe { partition: id.number, version, is_under_replicated: true, membership }
    };
    service.propose_command(id.cell, command).await
}

/// The state of a partition at the start of a probe, and the answers to that probe.
pub(super) struct Probe {
    id: PartitionId,
    pub(super) partition: Partition,
    membership: Membership,
    /// The files that the candidate needs beside the version.
    tail_files: TailFiles,
    /// The time on the cell's clock.
    time: Timestamp,
    search_scope: SearchScope,
    /// Whether each holder has confirmed the partition's version, and has stored a stalled batch.
    pub(super) is_holder_current: [bool; 3],
    /// Whether any holder has confirmed the partition's version.
    pub(super) is_readable: bool,
    pub(super) is_candidate_current: bool,
}

impl Probe {
    pub(super) fn new(service: &Service, id: PartitionId) -> Result<Self, Error> {
        let state = service.host.read_cell(id.cell)?;
        let is_recovered = state.streams.gaps.count_recoveries() > 0;
        let membership = id.get_membership(service, &state);
        let tail_files = membership.candidate.map(|_| TailFiles::from_state(service, id, &state));
        Ok(Self {
            id,
            partition: state.streams.get_partition(id.number).cloned().unwrap_or_default(),
            membership,
            tail_files: tail_files.unwrap_or_default(),
            time: service.get_cell_time(&state),
            search_scope: if is_recovered { SearchScope::All } else { SearchScope::Preferred },
            is_holder_current: [false; 3],
            is_readable: false,
            is_candidate_current: false,
        })
    }

    /// Commits the outages that the probe has found, and the next step of a replacement.
    pub(super) async fn heal_partition(mut self, service: &Service) -> Result<(), Error> {
        let (id, version, previous) = (self.id, self.partition.version, self.membership);
        for (start, is_current) in
            self.membership.outage_starts.iter_mut().zip(self.is_holder_current)
        {
            *start = start.or(Some(self.time)).filter(|_| !is_current);
        }
        // A holder that has returned keeps its place.
        self.membership.candidate = previous.candidate.filter(|candidate| {
            let index = usize::from(candidate.holder_index);
            previous.outage_starts[index].is_none() || !self.is_holder_current[index]
        });
        let is_ready = match self.membership.candidate.filter(|_| self.is_candidate_current) {
            Some(it) => self.tail_files.confirm_copies(service, &[it.satellite]).await,
            None => false,
        };
        if is_ready || self.advance_candidate(service).await {
            let command =
                ReplaceHolder { partition: id.number, membership_number: previous.number, version };
            return service.call_cell(id.cell, command).await;
        }
        let membership = self.membership;
        let is_under_replicated = self.is_holder_current.contains(&false)
            || !list_wider_satellites(service, id, &membership).is_empty();
        if membership == previous && is_under_replicated == self.partition.is_under_replicated {
            return Ok(());
        }
        let command =
            RecordProbe { partition: id.number, version, is_under_replicated, membership };
        service.call_cell(id.cell, command).await
    }

    /// Selects a candidate if one is needed, or records the progress of the present one. Returns
    /// whether it is to replace its holder without a copy.
    async fn advance_candidate(&mut self, service: &Service) -> bool {
        let is_unavailable = self.partition.version > 0 && !self.is_readable;
        if is_unavailable && let Some(source) = self.find_source(service).await {
            let Some(candidate) = self.membership.candidate.filter(|it| it.satellite == source.0)
            else {
                self.set_candidate(Some(source));
                return false;
            };
            // If all holders are retired, none would ever copy from it.
            return self.is_replacing_retired_holder(service, candidate);
        }
        let previous = self.membership.candidate;
        if let Some(candidate) = previous {
            let copy = probe_copy(service, self.id, candidate.satellite, u64::MAX).await;
            // Nobody can supply a copy, and `zimra recover` needs holders that answer.
            if is_unavailable
                && copy.is_ok()
                && self.is_replacing_retired_holder(service, candidate)
            {
                return true;
            }
            let stored_version = copy.map_or(0, |copy| copy.stored_version);
            if stored_version > candidate.stored_version {
                self.membership.candidate =
                    Some(Candidate { stored_version, progress_time: self.time, ..candidate });
                return false;
            }
            if !self.has_timed_out(service, candidate.satellite, candidate.progress_time) {
                return false;
            }
            if let Some(progress_time) = self.find_file_progress(service, candidate).await {
                self.membership.candidate = Some(Candidate { progress_time, ..candidate });
                return false;
            }
        }
        let failed_candidate = previous.map(|candidate| candidate.satellite);
        self.set_candidate(self.select_candidate(service, is_unavailable, failed_candidate).await);
        false
    }

    /// Returns when `candidate` last made progress with files, unless that has timed out.
    async fn find_file_progress(
        &self,
        service: &Service,
        candidate: Candidate,
    ) -> Option<Timestamp> {
        let state = probe_files(service, self.id, candidate.satellite).await.ok()?;
        // It lacks only files whose holders are silent, and so would any other candidate.
        let idle_time = if self.is_candidate_current { Duration::ZERO } else { state.idle_time? };
        (!state.has_write_failure && idle_time < get_audit_interval(&service.cluster))
            .then(|| self.time - idle_time)
    }

    fn set_candidate(&mut self, replacement: Option<Replacement>) {
        self.membership.candidate = replacement.map(|(satellite, index)| Candidate {
            satellite,
            holder_index: index as u8,
            stored_version: 0,
            progress_time: self.time,
        });
    }

    fn is_replacing_retired_holder(&self, service: &Service, candidate: Candidate) -> bool {
        let holder = self.membership.holders[usize::from(candidate.holder_index)];
        service.host.get_slots().is_retired(holder)
    }

    fn has_timed_out(&self, service: &Service, satellite: SatelliteId, start: Timestamp) -> bool {
        service.host.get_slots().is_retired(satellite)
            || start + get_audit_interval(&service.cluster) <= self.time
    }

    /// While the partition `is_unavailable`, a silent holder may have its last copy, and stays.
    async fn select_candidate(
        &self,
        service: &Service,
        is_unavailable: bool,
        failed_candidate: Option<SatelliteId>,
    ) -> Option<Replacement> {
        if !self.is_holder_current.contains(&false) {
            return plan_wider_spread(service, self.id, &self.membership, failed_candidate).await;
        }
        let Membership { holders, outage_starts, .. } = self.membership;
        let failed_index = (0..holders.len()).find(|&index| {
            outage_starts[index].is_some_and(|it| self.has_timed_out(service, holders[index], it))
                && (!is_unavailable || service.host.get_slots().is_retired(holders[index]))
        })?;
        let mut replacements = list_replacements(service, self.id, holders, failed_index);
        // A candidate that answers but cannot store the copy must not be selected again.
        if let Some(index) = replacements.iter().position(|it| Some(it.0) == failed_candidate) {
            replacements.rotate_left(index + 1);
        }
        select_reachable(service, self.id, replacements).await
    }

    /// Returns another satellite whose copy is more recent than that of any holder that answers. As
    /// the candidate, it supplies their repairs.
    async fn find_source(&self, service: &Service) -> Option<Replacement> {
        let (id, version, holders) = (self.id, self.partition.version, self.membership.holders);
        let (own_copies, other_copies) = futures::join!(
            join_all(holders.map(|holder| probe_copy(service, id, holder, version))),
            probe_other_copies(service, id, holders, version, self.search_scope),
        );
        let rank_copy = |copy: &CopyState| (copy.has_version, copy.stored_version);
        let own_rank = own_copies.iter().flatten().map(rank_copy).max().unwrap_or_default();
        let candidate = self.membership.candidate.map(|it| it.satellite);
        let (rank, _, source) = (other_copies.into_iter())
            .filter_map(|(it, copy)| Some((rank_copy(&copy.ok()?), candidate == Some(it), it)))
            .max()?;
        // A silent holder may have batches that the source lacks, and is replaced last.
        let replacement = (0..holders.len()).map(|index| (source, index)).min_by_key(|&it| {
            (count_conflicts_after(service, holders, it), own_copies[it.1].is_err())
        });
        replacement.filter(|_| rank > own_rank)
    }
}
