//! [`Liveness`]: tells peers that this satellite is late for lack of CPU time, and has not failed.
//!
//! The thread that answers their probes has no other work, so even a saturated machine soon gives it
//! a core. It reports starvation only while a runner is late and runnable. One that is blocked, or
//! that has its core and ends no turn, must be replaced by an election.

use std::convert::Infallible;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, Weak};
use std::time::Duration;
use std::{fs, io};

use anyhow::{Context, Result};
use rustix::thread::gettid;
use zimra_core::ProbeAnswer;
use zimra_protocol::timing::{HEARTBEAT_INTERVAL, PROBE_INTERVAL};
use zimra_protocol::{MonotonicTime, SatelliteId};
use zimra_transport::{ProbeReply, ProbeResponder, Prober, read_monotonic_clock};

use crate::satellite::Satellite;

/// The progress of one runner's thread.
pub(crate) struct TurnClock {
    thread_id: i32,
    turn_ended_at_us: AtomicU64,
    /// The first time at which the thread was found late, and its CPU time then.
    first_late_sample: Mutex<(MonotonicTime, Duration)>,
}

impl TurnClock {
    pub(crate) fn record_turn_end(&self, now: MonotonicTime) {
        self.turn_ended_at_us.store(now.0, Relaxed);
    }

    /// Returns whether the thread is runnable and late for a heartbeat, and has lacked a core for most of that time.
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
        2 * (cpu_time - sample.1) <= (now - sample.0).max(HEARTBEAT_INTERVAL)
    }
}

#[derive(Default)]
pub(crate) struct Liveness {
    runners: Mutex<Vec<Weak<TurnClock>>>,
    log_thread_id: OnceLock<Option<i32>>,
    /// It is set when the satellite starts to listen.
    prober: OnceLock<Prober>,
    /// Reading the state of the threads costs more than a probe, so starvation is assumed to last.
    starved_until_us: AtomicU64,
}

impl Liveness {
    /// Watches the calling thread until the result is dropped.
    pub(crate) fn watch_thread(&self) -> Arc<TurnClock> {
        let clock = Arc::new(TurnClock {
            thread_id: gettid().as_raw_pid(),
            turn_ended_at_us: read_monotonic_clock().0.into(),
            first_late_sample: Mutex::default(),
        });
        let mut runners = lock_mutex(&self.runners);
        runners.retain(|runner| runner.strong_count() > 0);
        runners.push(Arc::downgrade(&clock));
        clock
    }

    fn is_any_runner_starved(&self) -> bool {
        let now = read_monotonic_clock();
        if self.starved_until_us.load(Relaxed) <= now.0 {
            let runners =
                Vec::from_iter(lock_mutex(&self.runners).iter().filter_map(Weak::upgrade));
            if !runners.iter().any(|runner| runner.is_starved(now)) {
                return false;
            }
            self.starved_until_us.store((now + PROBE_INTERVAL).0, Relaxed);
        }
        true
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
            for ProbeReply { from, started_at, is_starved } in prober.take_replies(&mut self.probes)
            {
                let is_local_starved = liveness.is_any_runner_starved();
                let answer = ProbeAnswer { from, started_at, is_local_starved };
                answers.extend((is_starved || is_local_starved).then_some(answer));
            }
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
    (responder.serve_probes(|| satellite.liveness.is_any_runner_starved()))
        .context("cannot receive a liveness probe")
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
    use std::sync::atomic::AtomicBool;
    use std::sync::mpsc;
    use std::thread;

    use super::*;

    /// Runs `check` on the clock of a thread that repeats `work` without ending a turn.
    fn watch_work(work: fn(), check: impl FnOnce(&TurnClock)) {
        let (liveness, is_finished) = (Liveness::default(), AtomicBool::new(false));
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
            result.unwrap();
        });
    }

    #[test]
    fn blocked_thread_is_not_starved() {
        watch_work(thread::park, |clock| {
            while read_runnable_cpu_time(clock.thread_id).is_some() {}
            assert!(!clock.is_starved(read_monotonic_clock() + HEARTBEAT_INTERVAL));
        });
    }

    #[test]
    fn runnable_thread_is_starved_while_it_is_late_and_gets_little_cpu_time() {
        watch_work(std::hint::spin_loop, |clock| {
            let start = read_monotonic_clock();
            clock.record_turn_end(start);
            assert!(!clock.is_starved(start));
            assert!(clock.is_starved(start + HEARTBEAT_INTERVAL));
            let limit = clock.first_late_sample.lock().unwrap().1 + 2 * HEARTBEAT_INTERVAL;
            while read_runnable_cpu_time(clock.thread_id) < Some(limit) {}
            assert!(!clock.is_starved(start + 3 * HEARTBEAT_INTERVAL));
            assert!(clock.is_starved(start + 1000 * HEARTBEAT_INTERVAL));
        });
    }
}
