//! [`Search`]: finds a group that is not on the satellites where a caller expects it.
//!
//! Each guess of a vacant satellite costs a timeout, so a search queries a window of candidates at
//! once. Holders place a group on its first usable candidates. A search therefore continues past a
//! window only if none of its satellites accepts replicas, and a group that is merely unavailable
//! makes no caller connect to the whole constellation.
//!
//! Each query can cost a handshake, and all callers search at once when a cluster starts or lacks CPU
//! time. So only the expected voters are asked while most of them know the group, and a saturated
//! machine's rounds are further apart.
//!
//! A search for a cell outlasts the call or notice that started it, so that the next one finds the holder.

use std::collections::BTreeMap;
use std::time::Duration;

use smallvec::SmallVec;
use zimra_orbit::{NEAR_CANDIDATE_COUNT, Schedule};
use zimra_protocol::admin::KnownVoters;
use zimra_protocol::timing::ELECTION_TIMEOUT;
use zimra_protocol::{CellId, MonotonicTime, Now, Priority, SatelliteId, WorkerAddress};
use zimra_replication::Availability;

use super::budget::MIN_WORK_SHARE;
use super::router::Guesses;
use super::{ATTEMPT_MARGIN, Calls, Context};
use crate::health_table::HealthTable;
use crate::rpc::wire::{PeerMessage, Target};

/// The least time between two rounds of queries. It exceeds the longest round trip.
const ROUND_INTERVAL: Duration = ATTEMPT_MARGIN.saturating_mul(2);
/// From this round trip, a call has no time for a round of only the voters after its first timeout.
const FAR_ROUND_TRIP: Duration = ROUND_INTERVAL.checked_div(10).unwrap().saturating_mul(7);
/// The length of each window after the first. The second then reaches across a vacant plane.
const FAR_WINDOW_LENGTH: usize = 4 * NEAR_CANDIDATE_COUNT;
/// A holder has tried all owners ahead of it within this many tenures.
const PREVIOUS_OWNER_COUNT: u32 = 3;
/// A cell has a voter among this many of its first candidates that accept replicas, with a margin for late handoffs.
const MAX_ACCEPTING_COUNT: usize = 6;
/// The rounds that follow the last one that a caller has started. They reach across a quarter of the slots.
const FURTHER_ROUND_COUNT: u32 = 8;

/// The cells whose searches continue without a caller, by the time of the next round, each with the
/// number of rounds that are left.
#[derive(Default)]
pub(super) struct SearchRounds(BTreeMap<(MonotonicTime, CellId), u32>);

impl SearchRounds {
    pub(super) fn poll_timeout(&self) -> Option<MonotonicTime> {
        self.0.first_key_value().map(|((time, _), _)| *time)
    }
}

pub(super) fn compute_round_interval(work_share: f32) -> Duration {
    ROUND_INTERVAL.div_f32(work_share.max(MIN_WORK_SHARE))
}

#[derive(Default)]
pub(super) struct Search {
    started_at: Option<MonotonicTime>,
    /// The window that the last round queried besides the first, unless it queried only the voters.
    window_index: Option<usize>,
    /// The satellites of the windows that the last round queried.
    window: Box<[SatelliteId]>,
    /// The satellites that have reported themselves as voters since the last round.
    reporting_voters: SmallVec<[SatelliteId; 3]>,
    /// The newest report of the last round. A forced recovery can lower the lease number.
    newest_voters: Option<KnownVoters>,
}

impl Search {
    /// Returns the satellites to query, which are none if the last round is too recent.
    /// `voters` are those that the caller expects, and `work_share` is that of its machine.
    pub(super) fn start_round(
        &mut self,
        schedule: &Schedule,
        peers: &HealthTable,
        now: Now,
        target: Target,
        voters: &[SatelliteId],
        work_share: f32,
    ) -> Vec<SatelliteId> {
        let interval = compute_round_interval(work_share);
        if self.started_at.is_some_and(|time| now.monotonic < time + interval) {
            return Vec::new();
        }
        let previous_start = self.started_at.replace(now.monotonic);
        let reporting_voters = std::mem::take(&mut self.reporting_voters);
        self.newest_voters = None;
        let is_overdue = |it: &SatelliteId| peers.is_query_overdue(now.monotonic, *it, interval);
        let is_likely_voter = |satellite: &&SatelliteId| match previous_start {
            Some(_) => reporting_voters.contains(satellite),
            None if work_share < 1.0 => true,
            None => peers.is_responsive(now.monotonic, **satellite) && !is_overdue(satellite),
        };
        if 2 * voters.iter().filter(is_likely_voter).count() > voters.len() {
            (self.window_index, self.window) = Default::default();
            return voters.to_vec();
        }
        let mut candidates = match target {
            Target::Cell(cell) => schedule.list_cell_candidates(cell, now.wall),
            Target::Directory(shard) => schedule.list_directory_candidates(shard),
        };
        candidates.retain(|satellite| !peers.slots.is_retired(*satellite));
        let (near, far) = candidates.split_at(NEAR_CANDIDATE_COUNT.min(candidates.len()));
        let windows = Vec::from_iter([near].into_iter().chain(far.chunks(FAR_WINDOW_LENGTH)));
        // Three lost owners in a row are likely part of a longer run, and a request has no time for another round.
        let is_vacant = matches!(target, Target::Cell(_))
            && work_share >= 1.0
            && voters.iter().all(|it| is_overdue(it) || !peers.is_responsive(now.monotonic, *it));
        let first_index = usize::from(is_vacant).min(windows.len() - 1);
        let index = self.window_index.zip(previous_start).map_or(first_index, |(index, time)| {
            // Retirements shorten the list.
            let index = index % windows.len();
            let has_accepted = |index: &usize| {
                windows[*index].iter().any(|it| peers.has_accepted_since(*it, time))
            };
            [0, index].into_iter().find(has_accepted).unwrap_or((index + 1) % windows.len())
        });
        self.window_index = Some(index);
        let further = if index > 0 { windows[index] } else { &[] };
        let mut satellites = [windows[0], further].concat();
        if let Target::Cell(_) = target {
            remove_known_satellites(&mut satellites, peers, now.monotonic);
        }
        self.window = satellites.as_slice().into();
        satellites.extend(list_previous_owners(schedule, now, target));
        satellites
    }

    /// Returns whether another round would ask further satellites: the last has reached neither most of the
    /// voters, nor a window in which a holder could have placed them.
    pub(super) fn is_unfinished(&self, peers: &HealthTable) -> bool {
        let has_accepted = |it: &SatelliteId| {
            self.started_at.is_some_and(|time| peers.has_accepted_since(*it, time))
        };
        self.reporting_voters.len() < 2 && !self.window.iter().any(has_accepted)
    }

    /// Returns the satellites of `voters` if no report of this round is newer.
    pub(super) fn record_voters(
        &mut self,
        from: SatelliteId,
        voters: KnownVoters,
    ) -> Option<&[SatelliteId]> {
        if voters.voters.contains(&from) && !self.reporting_voters.contains(&from) {
            self.reporting_voters.push(from);
        }
        let is_newest = self.newest_voters.as_ref().is_none_or(|newest| *newest < voters);
        (is_newest && !voters.voters.is_empty())
            .then(|| self.newest_voters.insert(voters).voters.as_slice())
    }
}

/// Shortens `window` by what the searches for other cells have found, because vacant slots affect many at once.
fn remove_known_satellites(window: &mut Vec<SatelliteId>, peers: &HealthTable, now: MonotonicTime) {
    let mut accepting_count = 0;
    window.retain(|&satellite| {
        let (is_needed, availability) =
            (accepting_count < MAX_ACCEPTING_COUNT, peers.get_availability(now, satellite));
        accepting_count += usize::from(availability == Some(Availability::Accepting));
        is_needed
            && (availability != Some(Availability::Failed) || peers.is_query_due(now, satellite))
    });
}

/// A holder stays behind the schedule while it tries vacant owners. These satellites are in no window,
/// because they accept replicas although the cell has left them.
fn list_previous_owners(schedule: &Schedule, now: Now, target: Target) -> Vec<SatelliteId> {
    let Target::Cell(cell) = target else { return Vec::new() };
    let tenures = schedule.list_tenures_with_past(cell, now.wall, PREVIOUS_OWNER_COUNT);
    tenures.take(PREVIOUS_OWNER_COUNT as usize).map(|tenure| tenure.owner).collect()
}

impl<T> Calls<T> {
    /// Returns the probable holder of `cell`, for a message that has only one attempt.
    pub(crate) fn locate_cell(&mut self, context: &impl Context, cell: CellId) -> SatelliteId {
        let (now, target) = (context.get_time(), Target::Cell(cell));
        let guess = self.router.guess_holder(now, target, 0);
        if self.router.is_search_due(now.monotonic, target, &Guesses::default(), false) {
            self.run_search(context, target);
        }
        guess
    }

    /// Searches for a satellite that can create `cell` in place of its owner, which has been silent since
    /// `start`. Returns whether the next call goes to one.
    pub(crate) fn search_for_creator(
        &mut self,
        context: &impl Context,
        cell: CellId,
        start: MonotonicTime,
    ) -> bool {
        let (now, work_share) = (context.get_time(), self.budget.work_share);
        if now.monotonic >= start + compute_round_interval(work_share) + ATTEMPT_MARGIN
            && self.router.select_creators(now, cell, start)
        {
            return true;
        }
        self.send_round(context, Target::Cell(cell), 0);
        false
    }

    /// Asks the other voters of a very distant cell whether they run, together with the first attempt to its
    /// silent `owner`. A search can then skip that round.
    pub(super) fn query_far_voters(
        &mut self,
        context: &impl Context,
        target: Target,
        owner: SatelliteId,
    ) {
        if matches!(target, Target::Cell(_))
            && self.estimate_round_trip(owner) >= FAR_ROUND_TRIP
            && self.budget.work_share >= 1.0
        {
            let mut voters = self.router.list_silent_voters(context.get_time().monotonic, target);
            voters.retain(|voter| *voter != owner);
            self.query_availability(context, target, voters.into_iter());
        }
    }

    pub(super) fn run_search(&mut self, context: &impl Context, target: Target) {
        self.send_round(context, target, FURTHER_ROUND_COUNT);
    }

    pub(super) fn continue_searches(&mut self, context: &impl Context) {
        let now = context.get_time().monotonic;
        while let Some(entry) = self.search_rounds.0.first_entry().filter(|it| it.key().0 <= now) {
            let ((_, cell), round_count) = entry.remove_entry();
            if self.router.is_search_unfinished(now, Target::Cell(cell)) {
                self.send_round(context, Target::Cell(cell), round_count - 1);
            }
        }
    }

    /// Sends a round of queries unless the last is too recent. Up to `further_count` follow it for a cell.
    fn send_round(&mut self, context: &impl Context, target: Target, further_count: u32) {
        let (now, work_share) = (context.get_time(), self.budget.work_share);
        let satellites = self.router.start_search(now, target, work_share);
        self.send_queries(context, target, &satellites);
        if let (Target::Cell(cell), 1.., false) = (target, further_count, satellites.is_empty()) {
            let next_at = now.monotonic + compute_round_interval(work_share);
            self.search_rounds.0.insert((next_at, cell), further_count);
        }
    }

    /// Asks each of `satellites` whether it accepts replicas, and what it knows about `target`.
    pub(crate) fn send_queries(
        &mut self,
        context: &impl Context,
        target: Target,
        satellites: &[SatelliteId],
    ) {
        let (now, query) =
            (context.get_time().monotonic, PeerMessage::VoterQuery(self.address, target));
        let worker = target.to_group(0).select_worker(self.worker_layout);
        let timeout = ELECTION_TIMEOUT + 4 * context.get_queue_delay();
        for &satellite in satellites {
            self.router.peers.record_query(now, satellite, timeout);
            context.send_message(
                WorkerAddress { satellite, worker },
                Priority::Interactive,
                &query,
            );
        }
    }

    /// Queries those of `satellites` that no search has asked lately. Returns when the next query times out
    /// or is due.
    pub(crate) fn query_availability(
        &mut self,
        context: &impl Context,
        target: Target,
        satellites: impl Iterator<Item = SatelliteId>,
    ) -> Option<MonotonicTime> {
        let (now, mut deadline) = (context.get_time().monotonic, None);
        // A saturated machine opens fewer connections at once.
        let work_share = self.budget.work_share.max(MIN_WORK_SHARE);
        let max_count = if work_share < 1.0 {
            (FAR_WINDOW_LENGTH as f32 * work_share) as usize
        } else {
            usize::MAX
        };
        let mut count = 0;
        for satellite in satellites {
            if self.router.peers.is_query_due(now, satellite) && count < max_count {
                self.send_queries(context, target, &[satellite]);
                count += 1;
            }
            let time = self.router.peers.get_query_deadline(now, satellite);
            deadline = Some(deadline.map_or(time, |it| time.min(it)));
        }
        deadline
    }
}
