//! Unix time that never steps: the wall clock at start-up plus the monotonic time since.

use std::sync::LazyLock;
use std::time::{Duration, SystemTime};

use rustix::time::{ClockId, clock_gettime};
use tokio::time::{self, Instant, Sleep};
use zimra_protocol::Timestamp;

static ORIGIN: LazyLock<(Instant, Timestamp)> = LazyLock::new(|| {
    // Preemption between the two readings would offset this process's clock from the others'.
    let read_clocks = |_| {
        let (instant, wall_time) = (Instant::now(), SystemTime::now());
        (instant.elapsed(), (instant, wall_time.into()))
    };
    (0..3).map(read_clocks).min().expect("the range is not empty").1
});

pub(crate) fn get_time() -> Timestamp {
    let (instant, time) = *ORIGIN;
    time + instant.elapsed()
}

pub(crate) fn to_instant(time: Timestamp) -> Instant {
    let (instant, origin) = *ORIGIN;
    instant + (time - origin)
}

pub(crate) fn sleep_until(deadline: Timestamp) -> Sleep {
    time::sleep_until(to_instant(deadline))
}

/// Returns the user and system time of this process.
pub(crate) fn get_cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().expect("CPU time is not negative")
}
