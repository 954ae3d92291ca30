//! [`IdleMeter`]: how much of their time the cores of a thread are idle.

use std::fs;

use rustix::thread::sched_getaffinity;

/// The idle and the total clock ticks of some cores.
type Ticks = (u64, u64);

#[derive(Default)]
pub(crate) struct IdleMeter {
    last_ticks: Option<Ticks>,
}

impl IdleMeter {
    /// Returns the idle share since the previous call, if both had `is_needed`. Only then does it read `/proc`.
    pub(crate) fn measure_share(&mut self, is_needed: bool) -> Option<f32> {
        let ticks = is_needed.then(read_ticks).flatten();
        let (last, ticks) = std::mem::replace(&mut self.last_ticks, ticks).zip(ticks)?;
        let total = ticks.1.checked_sub(last.1).filter(|&it| it > 0)?;
        Some(ticks.0.saturating_sub(last.0) as f32 / total as f32)
    }
}

fn read_ticks() -> Option<Ticks> {
    let (statistics, cores) =
        (fs::read_to_string("/proc/stat").ok()?, sched_getaffinity(None).ok()?);
    Some(sum_ticks(&statistics, |core| {
        core < rustix::thread::CpuSet::MAX_CPU && cores.is_set(core)
    }))
}

/// Sums the lines of the selected cores in the content of `/proc/stat`. Stolen time is not idle.
fn sum_ticks(statistics: &str, is_selected: impl Fn(usize) -> bool) -> Ticks {
    let lines = statistics.lines().filter_map(|line| {
        let (core, fields) = line.strip_prefix("cpu")?.split_once(' ')?;
        core.parse().ok().filter(|&core| is_selected(core))?;
        // The fourth and fifth are `idle` and `iowait`. Those after the eighth repeat earlier ones.
        let ticks =
            Vec::from_iter(fields.split(' ').take(8).map_while(|it| it.parse::<u64>().ok()));
        Some((ticks.get(3..5)?.iter().sum::<u64>(), ticks.iter().sum::<u64>()))
    });
    lines.fold((0, 0), |sum, core| (sum.0 + core.0, sum.1 + core.1))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_selected_cores_count() {
        let statistics =
            "cpu  9 9 9 9 9 9 9 9 9 9\ncpu0 1 0 1 5 1 0 1 1 7 7\ncpu1 9 0 0 1 0 0 0 0 0 0\nintr 5";
        assert_eq!(sum_ticks(statistics, |core| core == 0), (6, 10));
        assert_eq!(sum_ticks(statistics, |_| true), (7, 20));
        assert!(read_ticks().is_some_and(|(idle, total)| idle <= total && total > 0));
    }
}
