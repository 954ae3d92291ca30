//! The process's use of CPU and memory.

use std::fs;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::OnceLock;
use std::time::Duration;

use rustix::process::getpriority_process;
use rustix::thread::sched_getaffinity;
use rustix::time::{ClockId, clock_gettime};
use zimra_core::ThreadTimes;
use zimra_storage::{SchedulerClock, Wal};

use crate::memory;

/// Returns the metrics of the process, without any that is unreadable.
pub(crate) fn list_metrics() -> impl Iterator<Item = (&'static str, u64)> {
    let cpu_time = measure_cpu_time();
    let parts = memory::measure_parts();
    let metrics = [
        ("cpu_time_us_total", cpu_time.map(|time| time.as_micros() as u64)),
        ("context_switches_total", count_context_switches()),
        ("host_steal_time_us_total", measure_steal_time_us()),
        ("private_memory_bytes", measure_private_memory_bytes()),
    ];
    let metrics = metrics.into_iter().filter_map(|(name, value)| Some((name, value?)));
    metrics.chain(parts.into_iter().flatten())
}

pub(crate) fn measure_cpu_time() -> Option<Duration> {
    Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).ok()
}

/// Returns how often the process's threads have left a core, including those that have ended.
#[expect(unsafe_code, reason = "`rusage` has only integers, and the call writes nothing else")]
fn count_context_switches() -> Option<u64> {
    let mut usage: libc::rusage = unsafe { std::mem::zeroed() };
    (unsafe { libc::getrusage(libc::RUSAGE_SELF, &raw mut usage) } == 0)
        .then(|| (usage.ru_nvcsw + usage.ru_nivcsw) as u64)
}

/// Returns the CPU time that a hypervisor has withheld from the machine since the first call.
fn measure_steal_time_us() -> Option<u64> {
    static FIRST_TICK_COUNT: OnceLock<u64> = OnceLock::new();
    let statistics = fs::read_to_string("/proc/stat").ok()?;
    let tick_count: u64 = statistics.split_whitespace().nth(8)?.parse().ok()?;
    let tick_count = tick_count.saturating_sub(*FIRST_TICK_COUNT.get_or_init(|| tick_count));
    Some(tick_count * 1_000_000 / rustix::param::clock_ticks_per_second())
}

/// Returns the resident memory that is not backed by a file.
fn measure_private_memory_bytes() -> Option<u64> {
    let statistics = fs::read_to_string("/proc/self/statm").ok()?;
    let mut page_counts = statistics.split(' ').skip(1).map(|field| field.parse::<u64>().ok());
    let (resident_count, shared_count) = (page_counts.next()??, page_counts.next()??);
    Some(resident_count.saturating_sub(shared_count) * rustix::param::page_size() as u64)
}

/// Returns the times of the calling thread, or `None` on a kernel without `CONFIG_SCHED_INFO`.
pub(crate) fn read_thread_times(
    clock: &mut SchedulerClock,
    active: Duration,
    wal: &Wal,
) -> Option<ThreadTimes> {
    let ((running, waiting), (sync_count, sync_time)) =
        (clock.read_times()?, wal.get_sync_totals());
    let mut hasher = DefaultHasher::new();
    (sched_getaffinity(None).ok(), getpriority_process(None).ok()).hash(&mut hasher);
    let run_queue_id = hasher.finish() as u16;
    Some(ThreadTimes { running, waiting, active, run_queue_id, sync_count, sync_time })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn context_switches_of_an_ended_thread_stay_counted() {
        let measure_after_sleeps = || {
            (0..1000).for_each(|_| std::thread::sleep(Duration::from_micros(10)));
            count_context_switches().unwrap()
        };
        let count = std::thread::spawn(measure_after_sleeps).join().unwrap();
        // The kernel removes a thread from `/proc` only after it can be joined.
        std::thread::sleep(Duration::from_millis(10));
        assert!(count_context_switches().unwrap() >= count);
    }
}
