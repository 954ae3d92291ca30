//! [`Liveness`]: tells peers that this satellite is late for lack of CPU time, and has not failed.
//!
//! The thread that answers their probes has no other work, so even a saturated machine soon gives it
//! a core. It reports starvation only while a runner is late and runnable. One that is blocked, or
//! that has its core and ends no turn, must be replaced by an election. So no probe is answered then,
//! whatever the other runners of either satellite lack.

use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, Weak};
use std::time::Duration;
use std::{fs, io};

use anyhow::{Context, Result};
use rustix::thread::gettid;
use zimra_core::ProbeAnswer;
use zimra_protocol::timing::{ELECTION_TIMEOUT, HEARTBEAT_INTERVAL, PROBE_INTERVAL};
use zimra_protocol::{MonotonicTime, SatelliteId};
use zimra_transport::{ProbeReply, ProbeResponder, Prober, read_monotonic_clock};

use crate::satellite::Satellite;

/// The state of one runner, or the greatest of a satellite's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Progress {
    OnTime,
    Starved,
    /// Its timer is overdue, although it is not waiting for a core.
    Hung,
}

/// The progress of one runner's thread.
pub(crate) struct TurnClock {
    thread_id: i32,
    turn_ended_at_us: AtomicU64,
    next_turn_at_us: AtomicU64,
    has_links: AtomicBool,
    /// The first time at which the thread was found late, and its CPU time then.
    first_late_sample: Mutex<(MonotonicTime, Duration)>,
}

impl TurnClock {
    /// `timeout` is the first one of the thread's workers.
    pub(crate) fn record_turn_end(
        &self,
        now: MonotonicTime,
        timeout: Option<MonotonicTime>,
        has_links: bool,
    ) {
        self.turn_ended_at_us.store(now.0, Relaxed);
        self.next_turn_at_us.store(timeout.unwrap_or(MonotonicTime::NEVER).max(now).0, Relaxed);
        self.has_links.store(has_links, Relaxed);
    }

    fn get_progress(&self, now: MonotonicTime) -> Progress {
        if self.is_starved(now) {
            Progress::Starved
        } else if now - MonotonicTime(self.next_turn_at_us.load(Relaxed)) >= HEARTBEAT_INTERVAL {
            Progress::Hung
        } else {
            Progress::OnTime
        }
    }

    /// Returns whether the thread is runnable and late for a heartbeat, and has lacked a core for most of that time.
    /// A turn that would cause an election on an idle machine is no starvation.
    fn is_starved(&self, now: MonotonicTime) -> bool {
        let turn_ended_at = MonotonicTime(self.turn_ended_at_us.load(Relaxed));
        // The calling thread has a core, and its long sleep would look like a late turn.
        if now - turn_ended_at < HEARTBEAT_INTERVAL || self.thread_id == gettid().as_raw_pid() {
            return false;
        }
        let Some(cpu_time) = read_runnable_cpu_time(self.thread_id) else { return false };
        let Ok(mut sample) = self.first_late_sample.try_lock() else { return true };
        if sample.0 <= turn_ended_at {
            *sample = (now, cpu_time);
        }
        // Another thread may have stored a sample since `cpu_time` was read.
        let used_time = cpu_time.saturating_sub(sample.1);
        used_time < ELECTION_TIMEOUT && 2 * used_time <= (now - sample.0).max(HEARTBEAT_INTERVAL)
    }
}

#[derive(Default)]
pub(crate) struct Liveness {
    runners: Mutex<Vec<Weak<TurnClock>>>,
    log_thread_id: OnceLock<Option<i32>>,
    /// The last result of `get_recent_progress`, and when it expires.
    recent_progress: Mutex<Option<(Progress, MonotonicTime)>>,
    /// It is set when the satellite starts to listen.
    prober: OnceLock<Prober>,
}

impl Liveness {
    /// Watches the calling thread until the result is dropped.
    pub(crate) fn watch_thread(&self) -> Arc<TurnClock> {
        let clock = Arc::new(TurnClock {
            thread_id: gettid().as_raw_pid(),
            turn_ended_at_us: read_monotonic_clock().0.into(),
            next_turn_at_us: MonotonicTime::NEVER.0.into(),
            has_links: false.into(),
            first_late_sample: Mutex::default(),
        });
        let mut runners = lock_mutex(&self.runners);
        runners.retain(|runner| runner.strong_count() > 0);
        runners.push(Arc::downgrade(&clock));
        clock
    }

    fn list_runners(&self) -> Vec<Arc<TurnClock>> {
        lock_mutex(&self.runners).iter().filter_map(Weak::upgrade).collect()
    }

    fn get_progress(&self, now: MonotonicTime) -> Progress {
        let runners = self.list_runners();
        runners.iter().map(|runner| runner.get_progress(now)).max().unwrap_or(Progress::OnTime)
    }

    /// Reads the state of late threads at most once in a heartbeat interval.
    pub(crate) fn get_recent_progress(&self, now: MonotonicTime) -> Progress {
        let recent = lock_mutex(&self.recent_progress).filter(|(_, expires_at)| now < *expires_at);
        recent.map(|(progress, _)| progress).unwrap_or_else(|| {
            let progress = self.get_progress(now);
            *lock_mutex(&self.recent_progress) = Some((progress, now + HEARTBEAT_INTERVAL));
            progress
        })
    }

    /// Returns the `replies` that explain a silence: the peer is starved, or its frames may be unread.
    fn select_answers(&self, replies: Vec<ProbeReply>, now: MonotonicTime) -> Vec<ProbeAnswer> {
        let mut starved_runners = if replies.is_empty() { Vec::new() } else { self.list_runners() };
        starved_runners.retain(|runner| runner.is_starved(now));
        let is_input_late = starved_runners.iter().any(|runner| runner.has_links.load(Relaxed));
        let is_local_starved = !starved_runners.is_empty();
        (replies.into_iter().filter(|reply| reply.is_starved || is_input_late))
            .map(|it| ProbeAnswer { from: it.from, started_at: it.started_at, is_local_starved })
            .collect()
    }

    /// Returns whether the log thread needs a core. It does not while it waits for the disk.
    fn is_log_thread_runnable(&self) -> bool {
        self.log_thread_id
            .get_or_init(|| find_thread("wal"))
            .and_then(read_runnable_cpu_time)
            .is_some()
    }
}

/// The probes of one worker that have no reply yet, each with its time.
#[derive(Default)]
pub(crate) struct PendingProbes {
    probes: Vec<(SatelliteId, MonotonicTime)>,
    is_log_thread_starved: bool,
}

impl PendingProbes {
    /// If `to` is `satellite` itself, this examines its log thread.
    pub(crate) fn send_probe(&mut self, satellite: &Satellite, to: SatelliteId) {
        if to == satellite.id {
            self.is_log_thread_starved = satellite.liveness.is_log_thread_runnable();
        } else if let Some(prober) = satellite.liveness.prober.get() {
            let probed_at = prober.send_probe(to);
            if self.probes.iter().all(|(other, _)| *other != to) {
                self.probes.push((to, probed_at));
            }
        }
    }

    /// Returns the results that explain a silence. No reply causes a turn, because the next probe does.
    pub(crate) fn take_answers(&mut self, satellite: &Satellite) -> Vec<ProbeAnswer> {
        let (liveness, mut answers) = (&satellite.liveness, Vec::new());
        if std::mem::take(&mut self.is_log_thread_starved) {
            let (from, started_at) = (satellite.id, MonotonicTime(0));
            answers.push(ProbeAnswer { from, started_at, is_local_starved: true });
        }
        if let Some(prober) = liveness.prober.get().filter(|_| !self.probes.is_empty()) {
            let replies = prober.take_replies(&mut self.probes);
            answers.extend(liveness.select_answers(replies, read_monotonic_clock()));
        }
        answers
    }
}

/// Binds the UDP sockets, and starts the thread that answers probes.
pub(crate) fn start_probes(satellite: &Arc<Satellite>) -> io::Result<()> {
    let responder = ProbeResponder::bind(satellite.network.clone())?;
    _ = satellite.liveness.prober.set(Prober::bind(satellite.network.clone())?);
    satellite.threads.spawn_thread("liveness", {
        let satellite = satellite.clone();
        move || serve_probes(&satellite, responder)
    });
    Ok(())
}

fn serve_probes(satellite: &Satellite, responder: ProbeResponder) -> Result<Infallible> {
    shorten_time_slice();
    // Reading the state of the threads costs more than a probe, so starvation is assumed to last.
    let mut starved_until = MonotonicTime(0);
    let check_starvation = || {
        let now = read_monotonic_clock();
        if starved_until <= now {
            match satellite.liveness.get_progress(now) {
                Progress::OnTime => {}
                Progress::Starved => starved_until = now + PROBE_INTERVAL,
                Progress::Hung => return None,
            }
        }
        Some(now < starved_until)
    };
    responder.serve_probes(check_starvation).context("cannot receive a liveness probe")
}

/// Makes Linux 6.12 and later run the calling thread ahead of those with the default slice, within
/// the same share of CPU time. It would otherwise wait for the slices of all other runnable threads.
#[expect(unsafe_code, reason = "`sched_attr` has only integers, and the call only reads it")]
fn shorten_time_slice() {
    const SHORTEST_SLICE_NS: u64 = 100_000;
    let mut attributes: libc::sched_attr = unsafe { std::mem::zeroed() };
    attributes.size = size_of_val(&attributes) as u32;
    attributes.sched_nice = rustix::process::getpriority_process(None).unwrap_or_default();
    attributes.sched_runtime = SHORTEST_SLICE_NS;
    // A failure only makes the answers slower.
    unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) };
}

/// Returns the CPU time of a thread of this process, if that is running or in a run queue.
fn read_runnable_cpu_time(thread_id: i32) -> Option<Duration> {
    let statistics = fs::read_to_string(format!("/proc/self/task/{thread_id}/stat")).ok()?;
    let fields = statistics.rsplit_once(") ")?.1.strip_prefix("R ")?.split(' ');
    // The fields `utime` and `stime` of proc_pid_stat(5).
    let tick_count: u64 =
        fields.skip(10).take(2).map(|it| it.parse::<u64>().ok()).sum::<Option<_>>()?;
    Some(Duration::from_millis(1000 * tick_count / rustix::param::clock_ticks_per_second()))
}

fn find_thread(name: &str) -> Option<i32> {
    fs::read_dir("/proc/self/task").ok()?.flatten().find_map(|entry| {
        let has_name = fs::read_to_string(entry.path().join("comm")).ok()?.trim_end() == name;
        has_name.then(|| entry.file_name().to_str()?.parse().ok())?
    })
}

fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no thread panics while it holds the lock")
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::thread;

    use super::*;

    /// Runs `check` on the clock of a thread that repeats `work` without ending a turn.
    fn watch_work(liveness: &Liveness, work: fn(), check: impl FnOnce(&TurnClock)) {
        let is_finished = AtomicBool::new(false);
        let (sender, clocks) = mpsc::channel();
        thread::scope(|scope| {
            let worker = scope.spawn(|| {
                sender.send(liveness.watch_thread()).unwrap();
                while !is_finished.load(Relaxed) {
                    work();
                }
            });
            let check = std::panic::AssertUnwindSafe(|| check(&clocks.recv().unwrap()));
            let result = std::panic::catch_unwind(check);
            is_finished.store(true, Relaxed);
            worker.thread().unpark();
            result.unwrap_or_else(|payload| std::panic::resume_unwind(payload));
        });
    }

    #[test]
    fn blocked_thread_is_not_starved() {
        watch_work(&Liveness::default(), thread::park, |clock| {
            while read_runnable_cpu_time(clock.thread_id).is_some() {}
            assert!(!clock.is_starved(read_monotonic_clock() + HEARTBEAT_INTERVAL));
        });
    }

    #[test]
    fn runnable_thread_is_starved_while_it_is_late_and_gets_little_cpu_time() {
        watch_work(&Liveness::default(), std::hint::spin_loop, |clock| {
            let start = read_monotonic_clock();
            clock.record_turn_end(start, None, false);
            assert!(!clock.is_starved(start));
            assert!(clock.is_starved(start + HEARTBEAT_INTERVAL));
            let limit = clock.first_late_sample.lock().unwrap().1 + 2 * HEARTBEAT_INTERVAL;
            while read_runnable_cpu_time(clock.thread_id) < Some(limit) {}
            assert!(!clock.is_starved(start + 3 * HEARTBEAT_INTERVAL));
            assert!(clock.is_starved(start + 1000 * HEARTBEAT_INTERVAL));
            while read_runnable_cpu_time(clock.thread_id) < Some(limit + ELECTION_TIMEOUT) {}
            assert!(!clock.is_starved(start + 1000 * HEARTBEAT_INTERVAL));
        });
    }

    /// A known issue. Until it has had enough CPU time, such a thread is like one with a long turn.
    #[test]
    #[should_panic(expected = "the runner keeps its leases")]
    fn runner_that_computes_without_end_on_a_saturated_machine_is_hung_within_2_s() {
        let (liveness, start) = (&Liveness::default(), read_monotonic_clock());
        watch_work(liveness, std::hint::spin_loop, |clock| {
            clock.record_turn_end(start, Some(start), false);
            // The thread has had almost none of that time, as on a saturated machine.
            let progress = liveness.get_progress(start + Duration::from_secs(2));
            assert_eq!(progress, Progress::Hung, "the runner keeps its leases");
        });
    }

    #[test]
    fn overdue_runner_that_is_blocked_is_hung_although_another_is_starved() {
        let (liveness, start) = (&Liveness::default(), read_monotonic_clock());
        let later = start + 1000 * HEARTBEAT_INTERVAL;
        watch_work(liveness, thread::park, |blocked| {
            while read_runnable_cpu_time(blocked.thread_id).is_some() {}
            assert_eq!(liveness.get_progress(later), Progress::OnTime);
            watch_work(liveness, std::hint::spin_loop, |_| {
                assert_eq!(liveness.get_progress(later), Progress::Starved);
                blocked.record_turn_end(start, Some(start + HEARTBEAT_INTERVAL), false);
                assert_eq!(liveness.get_progress(later), Progress::Hung);
            });
        });
    }

    #[test]
    fn starved_prober_excuses_a_peer_that_is_not_starved_only_while_its_links_are_late() {
        let (liveness, start) = (&Liveness::default(), read_monotonic_clock());
        watch_work(liveness, std::hint::spin_loop, |clock| {
            for (is_starved, has_links, expected_count) in
                [(false, false, 0), (false, true, 1), (true, false, 1)]
            {
                clock.record_turn_end(start, None, has_links);
                let reply = ProbeReply { from: SatelliteId(1), started_at: start, is_starved };
                let answers = liveness.select_answers(vec![reply], start + 1000 * PROBE_INTERVAL);
                assert_eq!(answers.len(), expected_count, "{reply:?}, has_links = {has_links}");
            }
        });
    }
}
