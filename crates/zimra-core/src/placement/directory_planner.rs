//! Keeps a held directory shard on three live voters, in three planes and on three hosts.
//!
//! A shard has no schedule that would name a replacement, and any number of its candidates may be
//! vacant. So while it lacks a voter, its holder queries many of them at once, and places it on those
//! that answer. As for a cell, a wrong suspicion causes a needless move and nothing worse.

use std::collections::BTreeMap;
use std::time::Duration;

use smallvec::SmallVec;
use zimra_orbit::{NEAR_CANDIDATE_COUNT, Schedule};
use zimra_protocol::{GroupId, MonotonicTime, SatelliteId};
use zimra_replication::Placement;

use super::planner::{Placer, READINESS_POLL_INTERVAL};
use crate::rpc::wire::Target;

/// How long a voter is suspected before it is replaced. A restart takes less, and copies nothing.
const REPLACEMENT_DELAY: Duration = Duration::from_secs(10);
/// The time in which a live candidate answers a query, and the interval between two searches.
const SEARCH_DURATION: Duration = Duration::from_secs(1);
/// How often the near candidates are told the voters, since their disks may have been replaced.
const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_secs(10);

/// One round of queries for further voters.
struct Search {
    started_at: MonotonicTime,
    queried: Vec<SatelliteId>,
}

struct DirectoryPlanner<'a> {
    placer: &'a Placer,
    schedule: &'a Schedule,
    shard: u16,
    candidates: Vec<SatelliteId>,
    /// The voters that are suspected, each with the start of that suspicion.
    suspicions: BTreeMap<SatelliteId, MonotonicTime>,
    /// The search that has not ended.
    search: Option<Search>,
    next_search_at: MonotonicTime,
    /// The number of searches since the shard last lacked nothing.
    search_count: usize,
    /// The satellites that accepted replicas in the last search, or were selected before it.
    available: Vec<SatelliteId>,
}

impl Placer {
    /// Keeps the placement of a held directory shard up to date. It runs until it is cancelled.
    pub(crate) async fn place_directory_shard(&self, shard: u16) {
        let (group, schedule) = (GroupId::Directory(shard), &*self.worker.schedule);
        let mut planner = DirectoryPlanner {
            placer: self,
            schedule,
            shard,
            candidates: schedule.list_directory_candidates(shard),
            suspicions: BTreeMap::new(),
            search: None,
            next_search_at: MonotonicTime::default(),
            search_count: 0,
            available: Vec::new(),
        };
        let mut announcement = (Vec::new(), MonotonicTime::default());
        while let Some(status) = self.groups.get_status(group) {
            let now = self.worker.get_time().monotonic;
            let is_steady = planner.update_placement(now, &status.voters);
            let is_committed = !status.is_joint
                && self.groups.get_served_lease(Target::Directory(shard)).is_some();
            if is_committed && (announcement.0 != status.voters || announcement.1 <= now) {
                let recipients = planner.list_announcement_recipients(&status.voters);
                self.groups.engine.borrow_mut().announce_voters(group, recipients);
                announcement = (status.voters, now + ANNOUNCEMENT_INTERVAL);
            }
            let deadline = if is_steady && is_committed {
                announcement.1
            } else {
                now + READINESS_POLL_INTERVAL
            };
            self.worker.timers.run_until(deadline, self.placement_outdated.listen()).await;
        }
    }
}

impl DirectoryPlanner<'_> {
    /// Returns whether the shard needs no change until a suspicion does.
    fn update_placement(&mut self, now: MonotonicTime, voters: &[SatelliteId]) -> bool {
        let kept = self.list_kept_voters(now, voters);
        let is_complete = self.is_complete(&kept);
        if is_complete {
            (self.search, self.search_count, self.available) = (None, 0, Vec::new());
        } else {
            self.advance_search(now, &kept);
        }
        let mut targets = self.select_voters(&kept, None);
        let holder = self.placer.worker.address.satellite;
        // The engine adds no voter on the holder's host, so a successor must be on another one.
        targets.sort_by_key(|&target| {
            let shares_host = self.schedule.get_host(target) == self.schedule.get_host(holder);
            (
                !self.placer.is_usable(target),
                target != holder,
                !voters.contains(&target),
                shares_host,
            )
        });
        // A successor would wait for a lost voter again, so the holder leaves after that one.
        if kept.len() < voters.len() && kept.contains(&holder) && !targets.contains(&holder) {
            targets = [holder, targets[0], targets[1]];
        }
        self.placer.add_second_host(&mut targets, || [voters, &self.candidates].concat());
        // A single voter would fill its placement with satellites that the search may find vacant.
        if voters.len() > 1 || self.search_count > 0 {
            let placement =
                Placement { leader: targets[0], voters: targets, learners: SmallVec::new() };
            let mut engine = self.placer.groups.engine.borrow_mut();
            engine.set_placement(now, GroupId::Directory(self.shard), placement);
        }
        is_complete && self.suspicions.is_empty() && voters.len() == targets.len()
    }

    fn list_near_candidates(&self) -> &[SatelliteId] {
        &self.candidates[..NEAR_CANDIDATE_COUNT.min(self.candidates.len())]
    }

    /// Returns the near candidates, and any others at which a caller's search could end before a voter.
    fn list_announcement_recipients(&self, voters: &[SatelliteId]) -> &[SatelliteId] {
        let preceding_count = self.candidates.iter().take_while(|it| !voters.contains(it)).count();
        &self.candidates[..preceding_count.max(self.list_near_candidates().len())]
    }

    /// Returns those of `voters` that are not retired, nor suspected for `REPLACEMENT_DELAY`.
    fn list_kept_voters(&mut self, now: MonotonicTime, voters: &[SatelliteId]) -> Vec<SatelliteId> {
        let suspected = voters.iter().filter(|voter| !self.placer.is_usable(**voter));
        let get_start = |voter| self.suspicions.get(voter).copied().unwrap_or(now);
        self.suspicions = suspected.map(|voter| (*voter, get_start(voter))).collect();
        let is_kept = |voter: &SatelliteId| {
            self.suspicions.get(voter).is_none_or(|start| now < *start + REPLACEMENT_DELAY)
                && !self.placer.worker.get_slots().is_retired(*voter)
        };
        voters.iter().copied().filter(is_kept).collect()
    }

    /// Returns whether `voters` are near, and as spread as the first three candidates.
    fn is_complete(&self, voters: &[SatelliteId]) -> bool {
        voters.len() == 3
            && voters.iter().all(|voter| self.list_near_candidates().contains(voter))
            && self.schedule.measure_spread(voters)
                >= self.schedule.measure_spread(&self.candidates[..3])
    }

    /// Selects among `kept`, the available satellites and `additional`.
    fn select_voters(
        &self,
        kept: &[SatelliteId],
        additional: Option<SatelliteId>,
    ) -> [SatelliteId; 3] {
        self.schedule.select_directory_voters(&self.candidates, kept, |satellite| {
            kept.contains(&satellite)
                || additional == Some(satellite)
                || (self.available.contains(&satellite) && self.placer.is_usable(satellite))
        })
    }

    /// Ends the search once it has timed out or can find nothing better, and starts the next.
    fn advance_search(&mut self, now: MonotonicTime, kept: &[SatelliteId]) {
        if let Some(Search { started_at, queried }) = &self.search {
            let peers = &self.placer.sender.calls.borrow().router.peers;
            let has_accepted = |satellite| peers.has_accepted_since(satellite, *started_at);
            let best = self.schedule.select_directory_voters(&self.candidates, kept, |it| {
                kept.contains(&it) || (queried.contains(&it) && self.placer.is_usable(it))
            });
            if now < self.next_search_at
                && !best.iter().all(|it| kept.contains(it) || has_accepted(*it))
            {
                return;
            }
            // A copy in progress continues, although this search may not have queried its receiver.
            let mut selected = self.select_voters(kept, None).to_vec();
            selected.retain(|it| self.available.contains(it));
            self.available = queried.iter().copied().filter(|it| has_accepted(*it)).collect();
            self.available.extend(selected);
            (self.search, self.search_count) = (None, self.search_count + 1);
        }
        if self.next_search_at <= now {
            self.start_search(now, kept);
        }
    }

    /// Queries the near candidates, and those of the next window that would become voters.
    fn start_search(&mut self, now: MonotonicTime, kept: &[SatelliteId]) {
        let windows = self.candidates.chunks(NEAR_CANDIDATE_COUNT);
        let window_index = self.search_count % windows.len();
        let window = windows.skip(window_index).take(usize::from(window_index > 0)).flatten();
        let useful = window.filter(|it| self.select_voters(kept, Some(**it)).contains(it));
        let queried = self.list_near_candidates().iter().chain(useful);
        let queried = Vec::from_iter(queried.copied().filter(|it| !kept.contains(it)));
        let sender = &*self.placer.sender;
        sender.calls.borrow_mut().send_queries(sender, Target::Directory(self.shard), &queried);
        self.search = Some(Search { started_at: now, queried });
        self.next_search_at = now + SEARCH_DURATION;
    }
}
