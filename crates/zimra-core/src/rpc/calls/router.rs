//! Guesses the holder of a group that has no local replica.
//!
//! The first guess is the satellite that last answered, or else the scheduled owner. A wrong guess
//! costs time but is safe: any replica forwards a call to its holder, and only a holder executes it.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use zimra_orbit::Schedule;
use zimra_protocol::admin::KnownVoters;
use zimra_protocol::timing::{FAILOVER_TIMEOUT, USUAL_FAILOVER_DURATION};
use zimra_protocol::{
    CellId, LeaseNumber, MonotonicTime, Now, SatelliteId, SlotTable, Timestamp, WorkerAddress,
    WorkerLayout,
};

use super::search::{Search, compute_round_interval};
use crate::health_table::HealthTable;
use crate::rpc::wire::{Holder, Target};

const VOTER_COUNT: usize = 3;
/// The cache is emptied at this size.
const MAX_ENTRY_COUNT: usize = 128 * 1024;
/// It outlasts the calls that were sent during the entry's tenure.
const EXPIRED_ENTRY_RETENTION: Duration = Duration::from_secs(10);
/// How long before a target's handoff the connection to its next owner is opened.
const CONNECTION_LEAD: Duration = Duration::from_secs(3);
/// A satellite that has sent no frame for this long may have failed and been replaced.
const SILENCE_DURATION: Duration = FAILOVER_TIMEOUT;
/// Indexes into [`Entry::candidates`]. After one pass the likely cause is a failover, so the call
/// waits at the two voters that elect the next holder, for as long as an election takes.
const GUESS_ORDER: [usize; 8] = [0, 1, 2, 3, 1, 2, 1, 2];

pub(crate) struct Router {
    schedule: Arc<Schedule>,
    worker_layout: WorkerLayout,
    entries: FxHashMap<Target, Entry>,
    pub(crate) peers: HealthTable,
    /// The next owners of targets in use, to which connections should be opened.
    pub(crate) expected_peers: Vec<SatelliteId>,
}

/// What is known about one target during one tenure.
struct Entry {
    /// The scheduled voters that are not retired, owner first, then the previous owner, which may hand
    /// off late. A search replaces them with the voters that it finds.
    candidates: SmallVec<[SatelliteId; 4]>,
    validity: Range<Timestamp>,
    /// The newest holder that has answered a call, or was reported as elected.
    last_holder: Option<Holder>,
    is_successor_expected: bool,
    search: Option<Box<Search>>,
    next_holder_query_at: MonotonicTime,
}

impl Entry {
    fn new(schedule: &Schedule, slots: &SlotTable, target: Target, time: Timestamp) -> Self {
        let (candidates, validity) = match target {
            Target::Cell(cell) => {
                let tenure = schedule.get_tenure(cell, time);
                let previous = schedule.get_tenure(cell, tenure.start - Duration::from_micros(1));
                let voters = schedule.select_voters(cell, time, |it| !slots.is_retired(it));
                (voters.into_iter().chain([previous.owner]).collect(), tenure.start..tenure.end)
            }
            Target::Directory(shard) => (
                schedule.get_directory_satellites(shard).into_iter().collect(),
                Timestamp(0)..Timestamp(u64::MAX),
            ),
        };
        Self {
            candidates,
            validity,
            last_holder: None,
            is_successor_expected: false,
            search: None,
            next_holder_query_at: MonotonicTime::default(),
        }
    }
}

/// The guesses of one call.
#[derive(Default)]
pub(crate) struct Guesses {
    count: usize,
    last: Option<SatelliteId>,
    started_at: MonotonicTime,
}

impl Guesses {
    /// Returns the next guess. It skips the last one, which the first may have taken out of order.
    pub(crate) fn guess_next(
        &mut self,
        router: &mut Router,
        now: Now,
        target: Target,
    ) -> SatelliteId {
        if self.count == 0 {
            self.started_at = now.monotonic;
        }
        let mut guess = router.guess_holder(now, target, self.count);
        if self.last == Some(guess) {
            self.count += 1;
            guess = router.guess_holder(now, target, self.count);
        }
        self.count += 1;
        *self.last.insert(guess)
    }
}

impl Router {
    pub(crate) fn new(schedule: Arc<Schedule>, worker_layout: WorkerLayout) -> Self {
        Self {
            schedule,
            worker_layout,
            entries: FxHashMap::default(),
            peers: HealthTable::default(),
            expected_peers: Vec::new(),
        }
    }

    /// Returns the satellite to try after `guess_count` guesses have failed.
    pub(crate) fn guess_holder(
        &mut self,
        now: Now,
        target: Target,
        guess_count: usize,
    ) -> SatelliteId {
        if self.entries.len() >= MAX_ENTRY_COUNT {
            self.entries.clear();
        }
        let create_entry = || Entry::new(&self.schedule, &self.peers.slots, target, now.wall);
        let entry = self.entries.entry(target).or_insert_with(create_entry);
        if !entry.validity.contains(&now.wall) {
            let expired = std::mem::replace(entry, create_entry());
            // A holder that took a search to find stands in for the owners before its own tenure.
            if expired.search.is_some()
                && expired.validity.end == entry.validity.start
                && expired
                    .last_holder
                    .is_some_and(|it| Some(&it.satellite) != entry.candidates.last())
            {
                (entry.last_holder, entry.search) = (expired.last_holder, expired.search);
            }
        }
        // The entry, or the report of a search, is from before the loss of a plane.
        if matches!(target, Target::Cell(_))
            && entry.candidates.iter().take(VOTER_COUNT).all(|it| self.peers.slots.is_retired(*it))
        {
            entry.candidates = create_entry().candidates;
        }
        if !entry.is_successor_expected && now.wall + CONNECTION_LEAD >= entry.validity.end {
            entry.is_successor_expected = true;
            self.expected_peers.extend(entry.candidates.get(1));
        }
        if guess_count > 0 {
            // A forced recovery can lower the lease number, so a failed guess also forgets it.
            entry.last_holder = None;
        }
        let last_holder = entry.last_holder.map(|holder| holder.satellite);
        let worker = target.to_group(0).select_worker(self.worker_layout);
        let is_responsive = |&satellite: &SatelliteId| {
            self.peers.is_responsive(now.monotonic, satellite)
                && self
                    .peers
                    .is_worker_responsive(now.monotonic, WorkerAddress { satellite, worker })
        };
        let responsive = last_holder.iter().chain(&entry.candidates).copied().find(is_responsive);
        let index = GUESS_ORDER[guess_count % GUESS_ORDER.len()];
        let scheduled = entry.candidates[index % entry.candidates.len()];
        responsive.filter(|_| guess_count == 0).unwrap_or(scheduled)
    }

    /// Removes entries that the next guess would replace. A search outlives its entry's tenure.
    pub(crate) fn remove_expired_entries(&mut self, time: Timestamp) {
        let oldest_end = time - EXPIRED_ENTRY_RETENTION;
        self.entries.retain(|_, entry| entry.validity.end > oldest_end || entry.search.is_some());
        self.entries.shrink_to_fit();
    }

    /// Returns the voters of `shard` that the last search found, or else its first candidates.
    pub(crate) fn list_directory_voters(&self, shard: u16) -> Vec<SatelliteId> {
        match self.entries.get(&Target::Directory(shard)) {
            Some(entry) => entry.candidates.to_vec(),
            None => self.schedule.get_directory_satellites(shard).into(),
        }
    }

    /// Returns another candidate for `target` if `destination` is silent.
    pub(crate) fn find_backup(
        &self,
        now: MonotonicTime,
        target: Target,
        destination: SatelliteId,
    ) -> Option<SatelliteId> {
        if !self.peers.is_silent(now, destination, SILENCE_DURATION) {
            return None;
        }
        self.entries.get(&target)?.candidates.iter().copied().find(|other| *other != destination)
    }

    /// Returns the highest lease number under which `target` has lately answered, or 0.
    pub(crate) fn get_lease_number(&self, target: Target) -> LeaseNumber {
        let last_holder = self.entries.get(&target).and_then(|entry| entry.last_holder);
        last_holder.map_or(0, |holder| holder.lease_number)
    }

    pub(crate) fn record_holder(&mut self, target: Target, holder: Holder) {
        if let Some(entry) = self.entries.get_mut(&target) {
            entry.last_holder = entry.last_holder.max(Some(holder));
        }
    }

    /// Returns whether the `guesses` of a call make a search for the voters of `target` due.
    ///
    /// Nothing predicts the moves of a directory shard, so one failure suffices. A cell's call waits
    /// out a failover, which would otherwise make all its callers search, unless a whole pass of its
    /// guesses fails first, or the next owner is silent too. A search then continues with every call
    /// until it has found a holder.
    pub(super) fn is_search_due(
        &self,
        now: MonotonicTime,
        target: Target,
        guesses: &Guesses,
        has_failed: bool,
    ) -> bool {
        let Some(entry) = self.entries.get(&target) else { return false };
        match (&entry.search, target) {
            (Some(_), _) => has_failed || !self.has_responsive_holder(now, entry),
            (None, Target::Directory(_)) => has_failed,
            (None, Target::Cell(_)) => {
                let is_silent = |it: &SatelliteId| self.peers.is_silent(now, *it, SILENCE_DURATION);
                guesses.count > GUESS_ORDER.len()
                    || (guesses.count > 2 && now >= guesses.started_at + USUAL_FAILOVER_DURATION)
                    || (!self.has_responsive_holder(now, entry)
                        && !self.peers.is_responsive(now, entry.candidates[0])
                        && entry.candidates.iter().take(2).all(is_silent))
            }
        }
    }

    /// Returns the expected voters of `target` if all are silent, and no holder has answered in this tenure.
    pub(super) fn list_silent_voters(
        &self,
        now: MonotonicTime,
        target: Target,
    ) -> SmallVec<[SatelliteId; VOTER_COUNT]> {
        let entry = self.entries.get(&target).filter(|entry| entry.last_holder.is_none());
        let voters = entry.into_iter().flat_map(|entry| entry.candidates.iter().take(VOTER_COUNT));
        let are_silent = voters.clone().all(|it| self.peers.is_silent(now, *it, SILENCE_DURATION));
        voters.copied().filter(|_| are_silent).collect()
    }

    fn has_responsive_holder(&self, now: MonotonicTime, entry: &Entry) -> bool {
        entry.last_holder.is_some_and(|holder| self.peers.is_responsive(now, holder.satellite))
    }

    /// Returns whether the search for `target` has found no holder, and can go further.
    pub(super) fn is_search_unfinished(&self, now: MonotonicTime, target: Target) -> bool {
        self.entries.get(&target).is_some_and(|entry| {
            !self.has_responsive_holder(now, entry)
                && entry.search.as_ref().is_some_and(|search| search.is_unfinished(&self.peers))
        })
    }

    /// Returns the satellites of the next round of the search for `target`, if it is time for one.
    pub(super) fn start_search(
        &mut self,
        now: Now,
        target: Target,
        work_share: f32,
    ) -> Vec<SatelliteId> {
        let Some(entry) = self.entries.get_mut(&target) else { return Vec::new() };
        let (search, voters) = (entry.search.get_or_insert_default(), &entry.candidates);
        let voters = &voters[..voters.len().min(VOTER_COUNT)];
        search.start_round(&self.schedule, &self.peers, now, target, voters, work_share)
    }

    /// Returns the candidates to ask whether they have replaced `silent_holder`, once in each round interval.
    pub(crate) fn start_holder_query(
        &mut self,
        now: MonotonicTime,
        target: Target,
        silent_holder: SatelliteId,
        work_share: f32,
    ) -> Vec<SatelliteId> {
        let entry = self.entries.get_mut(&target).filter(|it| it.next_holder_query_at <= now);
        let Some(entry) = entry else { return Vec::new() };
        entry.next_holder_query_at = now + compute_round_interval(work_share);
        entry.candidates.iter().copied().filter(|it| *it != silent_holder).collect()
    }

    /// Directs the guesses for the new `cell` to the first satellites that have accepted replicas since
    /// `start`. Returns whether there are any.
    pub(super) fn select_creators(&mut self, now: Now, cell: CellId, start: MonotonicTime) -> bool {
        let candidates = self.schedule.list_cell_candidates(cell, now.wall).into_iter();
        let creators = candidates.filter(|it| self.peers.has_accepted_since(*it, start));
        let creators = SmallVec::from_iter(creators.take(VOTER_COUNT));
        let entry = self.entries.get_mut(&Target::Cell(cell)).filter(|_| !creators.is_empty());
        entry.map(|entry| entry.candidates = creators).is_some()
    }

    /// Directs the guesses for `target` to `voters`, if they are the newest result of its search.
    pub(crate) fn record_voters(&mut self, target: Target, from: SatelliteId, voters: KnownVoters) {
        if let Some(Entry { candidates, search: Some(search), .. }) = self.entries.get_mut(&target)
            && let Some(satellites) = search.record_voters(from, voters)
        {
            *candidates = satellites.into();
        }
    }
}

#[cfg(test)]
mod tests {
    use zimra_orbit::{Location, ScheduleParameters, Tenure};

    use super::*;

    fn create_router() -> (Router, Target, Vec<Tenure>) {
        let schedule = Schedule::new(ScheduleParameters::default()).unwrap();
        let cell = Location::LAGOS.to_cell();
        let tenures = schedule.list_tenures(cell, Timestamp(1_000_000_000)).take(3).collect();
        let layout = WorkerLayout { worker_count: 1, zone_resolution: 5, has_worker_table: false };
        (Router::new(schedule.into(), layout), Target::Cell(cell), tenures)
    }

    fn create_time(wall: Timestamp) -> Now {
        Now { monotonic: MonotonicTime(wall.0), wall }
    }

    #[test]
    fn last_answer_overrides_schedule_until_tenure_ends() {
        let (mut router, target, tenures) = create_router();
        let now = create_time(tenures[0].start);
        assert_eq!(router.guess_holder(now, target, 0), tenures[0].owner);
        router.record_holder(target, Holder { lease_number: 5, satellite: tenures[2].owner });
        router.record_holder(target, Holder { lease_number: 4, satellite: tenures[0].owner });
        assert_eq!(router.guess_holder(now, target, 0), tenures[2].owner);
        assert_eq!(router.guess_holder(create_time(tenures[1].start), target, 0), tenures[1].owner);
    }

    #[test]
    fn first_guess_is_no_retired_satellite_although_all_known_voters_were_retired_since() {
        let (mut router, target, tenures) = create_router();
        let now = create_time(tenures[0].start);
        router.guess_holder(now, target, 0);
        let slot = zimra_protocol::Slot { is_retired: true, ..Default::default() };
        let retirements = router.entries[&target].candidates.iter().map(|&it| (it, slot));
        Arc::make_mut(&mut router.peers.slots).merge_entries(retirements);
        let guess = router.guess_holder(now, target, 0);
        assert!(!router.peers.slots.is_retired(guess), "satellite {guess} is retired");
    }

    #[test]
    fn unresponsive_owner_is_skipped_until_it_sends_a_reply() {
        let (mut router, target, tenures) = create_router();
        let now = create_time(tenures[0].start);
        router.peers.record_timeout(now.monotonic, tenures[0].owner, MonotonicTime(0));
        router.peers.record_frame(now.monotonic, tenures[0].owner);
        assert_eq!(router.guess_holder(now, target, 0), tenures[1].owner);
        router.peers.record_reply(now.monotonic, tenures[0].owner);
        assert_eq!(router.guess_holder(now, target, 0), tenures[0].owner);
    }

    #[test]
    fn impaired_owner_is_skipped_for_a_while_although_it_replies() {
        let (mut router, target, tenures) = create_router();
        let now = create_time(tenures[0].start);
        router.peers.record_impairment(now.monotonic, tenures[0].owner);
        router.peers.record_reply(now.monotonic, tenures[0].owner);
        assert_eq!(router.guess_holder(now, target, 0), tenures[1].owner);
        let later = create_time(now.wall + Duration::from_secs(10));
        assert_eq!(router.guess_holder(later, target, 0), tenures[0].owner);
    }

    #[test]
    fn second_guess_differs_from_a_first_that_skipped_the_owner() {
        let (mut router, target, tenures) = create_router();
        let (now, mut guesses) = (create_time(tenures[0].start), Guesses::default());
        router.peers.record_timeout(now.monotonic, tenures[0].owner, MonotonicTime(0));
        for tenure in &tenures[1..] {
            assert_eq!(guesses.guess_next(&mut router, now, target), tenure.owner);
        }
    }

    #[test]
    fn voters_that_timed_out_during_a_cutoff_of_the_caller_are_tried_again() {
        let (mut router, target, tenures) = create_router();
        let (now, mut guesses) = (create_time(tenures[0].start), Guesses::default());
        for tenure in &tenures {
            router.peers.record_timeout(now.monotonic, tenure.owner, MonotonicTime(0));
        }
        let guesses = [(); 10].map(|()| guesses.guess_next(&mut router, now, target));
        assert!(tenures.iter().all(|tenure| guesses.contains(&tenure.owner)), "{guesses:?}");
    }

    #[test]
    fn search_asks_only_the_voters_while_most_of_them_report_or_the_machine_is_saturated() {
        let (mut router, _, tenures) = create_router();
        let target = Target::Directory(0);
        let voters = router.list_directory_voters(0);
        let count_queries = |router: &mut Router, time_s, work_share| {
            let now = create_time(tenures[0].start + Duration::from_secs(time_s));
            router.guess_holder(now, target, 0);
            router.start_search(now, target, work_share).len()
        };
        assert_eq!(count_queries(&mut router, 0, 1.0), 3);
        for &from in &voters[..2] {
            let report = KnownVoters { position: (1, 1), voters: voters.clone() };
            router.record_voters(target, from, report);
        }
        assert_eq!(count_queries(&mut router, 1, 1.0), 3);
        assert_eq!(count_queries(&mut router, 2, 0.1), 0);
        assert_eq!(count_queries(&mut router, 6, 0.1), zimra_orbit::NEAR_CANDIDATE_COUNT);
    }

    #[test]
    fn only_a_silent_destination_has_a_backup() {
        let (mut router, target, tenures) = create_router();
        let now = create_time(tenures[0].start);
        let owner = router.guess_holder(now, target, 0);
        router.peers.record_frame(now.monotonic, owner);
        assert_eq!(router.find_backup(now.monotonic, target, owner), None);
        let later = now.monotonic + SILENCE_DURATION;
        assert_eq!(router.find_backup(later, target, owner), Some(tenures[1].owner));
    }

    #[test]
    fn successor_is_expected_once_before_handoff() {
        let (mut router, target, tenures) = create_router();
        router.guess_holder(create_time(tenures[0].start), target, 0);
        assert_eq!(router.expected_peers, []);
        for _ in 0..2 {
            router.guess_holder(create_time(tenures[0].end - Duration::from_secs(1)), target, 0);
        }
        assert_eq!(router.expected_peers, [tenures[1].owner]);
    }
}
