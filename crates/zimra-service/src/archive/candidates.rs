//! The satellites that may take a copy of a partition, or may have one that its cell does not know.
//!
//! All partitions of a shard prefer the same satellites, so they keep sharing connections.

use std::future::ready;

use futures::{StreamExt, stream};
use zimra_protocol::{Error, SatelliteId};
use zimra_social::streams::Membership;

use super::PartitionId;
use super::calls::{CopyState, probe_copy};
use super::placement::Placement;
use crate::Service;

/// A later satellite of a shard's ranking takes a copy only if none of this many answers.
const PREFERRED_CANDIDATE_COUNT: usize = 64;
const MAX_CONCURRENT_SELECTION_PROBES: usize = 16;

/// A satellite, and the index of the holder that it would replace.
pub(super) type Replacement = (SatelliteId, usize);

/// Which satellites a search for copies asks.
#[derive(Clone, Copy)]
pub(super) enum SearchScope {
    Preferred,
    All,
}

/// Lists the satellites that are not retired, in the order of the partition's shard.
pub(super) fn rank_candidates(
    service: &Service,
    id: PartitionId,
    scope: SearchScope,
) -> Vec<SatelliteId> {
    let shard = id.select_shard(service.cluster.archive_shard_count);
    let mut satellites = service.schedule.rank_archive_candidates(shard);
    let slots = service.host.get_slots();
    satellites.retain(|&satellite| !slots.is_retired(satellite));
    if let SearchScope::Preferred = scope {
        satellites.truncate(PREFERRED_CANDIDATE_COUNT);
    }
    satellites
}

fn count_distinct<T: PartialEq>(
    satellites: &[SatelliteId],
    get_key: impl Fn(SatelliteId) -> T,
) -> usize {
    let is_first = |index: &usize| {
        satellites[..*index].iter().all(|&earlier| get_key(earlier) != get_key(satellites[*index]))
    };
    (0..satellites.len()).filter(is_first).count()
}

fn count_hosts(service: &Service, satellites: &[SatelliteId]) -> usize {
    count_distinct(satellites, |satellite| service.schedule.get_host(satellite))
}

/// Counts the hosts and the planes that `satellites` lack for the widest spread of three copies.
fn count_conflicts(service: &Service, satellites: &[SatelliteId]) -> (usize, usize) {
    let constellation = service.schedule.get_constellation();
    let plane_count = count_distinct(satellites, |satellite| constellation.get_plane(satellite));
    let expected_host_count = service.cluster.hosts.len().min(3);
    (
        expected_host_count.saturating_sub(count_hosts(service, satellites)),
        3_usize.saturating_sub(plane_count),
    )
}

pub(super) fn count_conflicts_after(
    service: &Service,
    mut holders: [SatelliteId; 3],
    (satellite, index): Replacement,
) -> (usize, usize) {
    holders[index] = satellite;
    count_conflicts(service, &holders)
}

/// Lists the replacements of the holder at `index`, the best first. The last holder on a second host stays
/// unless only this host runs, because a slow or full one fails its probes too.
pub(super) fn list_replacements(
    service: &Service,
    id: PartitionId,
    holders: [SatelliteId; 3],
    index: usize,
) -> Vec<Replacement> {
    let satellites = rank_candidates(service, id, SearchScope::All).into_iter();
    let mut replacements =
        Vec::from_iter(satellites.filter(|it| !holders.contains(it)).map(|it| (it, index)));
    if count_hosts(service, &holders) > 1 && service.host.is_other_host_running() {
        replacements.retain(|&(satellite, index)| {
            let mut holders = holders;
            holders[index] = satellite;
            count_hosts(service, &holders) > 1
        });
    }
    for group in replacements.chunks_mut(PREFERRED_CANDIDATE_COUNT) {
        group.sort_by_cached_key(|&it| count_conflicts_after(service, holders, it));
    }
    replacements
}

/// Lists the satellites on a host or in a plane that the holders lack. There are some after a holder
/// was replaced while those were down.
pub(super) fn list_wider_satellites(
    service: &Service,
    id: PartitionId,
    &Membership { number, holders, .. }: &Membership,
) -> Vec<SatelliteId> {
    let conflicts = count_conflicts(service, &holders);
    if number == 0 || conflicts == (0, 0) {
        return Vec::new();
    }
    let mut satellites = rank_candidates(service, id, SearchScope::Preferred);
    satellites.retain(|&it| {
        count_conflicts(service, &[holders[0], holders[1], holders[2], it]) < conflicts
    });
    satellites
}

/// Returns the next step towards the widest spread that the reachable satellites other than
/// `excluded` permit. That may take two steps, of which the first alone gains nothing.
pub(super) async fn plan_wider_spread(
    service: &Service,
    id: PartitionId,
    membership: &Membership,
    excluded: Option<SatelliteId>,
) -> Option<Replacement> {
    let (holders, wider) = (membership.holders, list_wider_satellites(service, id, membership));
    select_reachable(service, id, wider.into_iter().map(|it| (it, 0)).collect()).await?;
    let others = probe_other_copies(service, id, holders, u64::MAX, SearchScope::Preferred).await;
    let others = others.into_iter().filter(|(it, copy)| copy.is_ok() && Some(*it) != excluded);
    let satellites = Vec::from_iter(holders.into_iter().chain(others.map(|it| it.0)));
    let satellites = &satellites;
    let triples = (0..satellites.len()).flat_map(|third| {
        (0..third).flat_map(move |second| {
            (0..second).map(move |first| [first, second, third].map(|index| satellites[index]))
        })
    });
    let count_moves =
        |triple: &[SatelliteId]| triple.iter().filter(|it| !holders.contains(it)).count();
    let target = triples.min_by_key(|it| (count_conflicts(service, it), count_moves(it)))?;
    let leaving = (0..holders.len()).filter(|&index| !target.contains(&holders[index]));
    let steps = leaving.flat_map(|index| target.map(|satellite| (satellite, index)));
    steps
        .filter(|(satellite, _)| !holders.contains(satellite))
        .min_by_key(|&step| count_conflicts_after(service, holders, step))
}

/// Returns the first of `replacements` whose satellite answers.
pub(super) async fn select_reachable(
    service: &Service,
    id: PartitionId,
    replacements: Vec<Replacement>,
) -> Option<Replacement> {
    let probes = stream::iter(replacements)
        .map(async |it| probe_copy(service, id, it.0, u64::MAX).await.ok().map(|_| it));
    std::pin::pin!(probes.buffered(MAX_CONCURRENT_SELECTION_PROBES).filter_map(ready)).next().await
}

/// Compares the copy of each satellite of `scope`, other than `holders`, with `version`. A former
/// holder may have one, and so may a holder whose assignment a forced recovery has lost.
pub(super) async fn probe_other_copies(
    service: &Service,
    id: PartitionId,
    holders: [SatelliteId; 3],
    version: u64,
    scope: SearchScope,
) -> Vec<(SatelliteId, Result<CopyState, Error>)> {
    let ranking = rank_candidates(service, id, scope);
    let others = ranking.iter().copied().filter(|it| !holders.contains(it));
    let probes =
        stream::iter(others).map(async |it| (it, probe_copy(service, id, it, version).await));
    let mut replies: Vec<_> = probes.buffer_unordered(PREFERRED_CANDIDATE_COUNT).collect().await;
    replies.sort_by_cached_key(|(satellite, _)| ranking.iter().position(|it| it == satellite));
    replies
}

/// Returns whether `copies` has two holders of `placement`, on two hosts in a cluster of three or more.
pub(super) fn is_quorum(service: &Service, placement: Placement, copies: &[SatelliteId]) -> bool {
    // While one of three hosts is down, two holders may share another.
    let required_host_count = match service.cluster.hosts.len() {
        ..3 => 1,
        _ => count_hosts(service, &placement.holders).min(2),
    };
    let holders = Vec::from_iter(placement.holders.into_iter().filter(|it| copies.contains(it)));
    holders.len() >= 2 && count_hosts(service, &holders) >= required_host_count
}
