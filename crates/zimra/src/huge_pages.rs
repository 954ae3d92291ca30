//! Backs the heap of a busy satellite with huge pages. See journal/huge-pages.md.
//!
//! A busy worker mostly waits for cache misses, and huge pages shorten each. But they would multiply
//! an idle satellite's memory, and the first access to one takes milliseconds in a virtual machine.
//! So while the process is busy, a background thread keeps a reserve of mapped huge pages among the free
//! memory of each large arena, which jemalloc uses before it maps more.

use std::convert::Infallible;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use rustix::mm::{Advice, madvise};
use rustix::thread::disable_transparent_huge_pages;
use rustix::time::{ClockId, clock_gettime};
use tikv_jemalloc_ctl::{Access, AsName, epoch};

const MIB: usize = 1 << 20;
/// The process is busy from this load, until it has a quarter of it. Below, mapping huge pages takes
/// as much CPU time as they save.
const BUSY_LOAD_CORES: f64 = 0.2;
/// A busy process's arena is large from this many bytes in use, until it has half as many.
const LARGE_ARENA_BYTES: usize = 32 * MIB;
/// The reserve has one page for each `LARGE_ARENA_BYTES` in use, up to this many. An arena that grows
/// by more in one `LARGE_HEAP_INTERVAL` gets small pages for the rest.
const MAX_RESERVE_PAGE_COUNT: usize = 8;
/// Beside its reserve, a large arena keeps at most its bytes in use divided by this as free memory.
const RETAINED_SHARE_DIVISOR: usize = 8;
/// More is returned once it has stayed free for this long, so a recurring buffer is not mapped anew.
const EXCESS_TIMEOUT: Duration = Duration::from_secs(1);
/// Below this load, a process is sampled only once in `IDLE_INTERVAL`.
const IDLE_LOAD_CORES: f64 = 0.01;
const IDLE_INTERVAL: Duration = Duration::from_secs(5);
const SMALL_HEAP_INTERVAL: Duration = Duration::from_secs(1);
const LARGE_HEAP_INTERVAL: Duration = Duration::from_millis(100);
/// The `dirty_decay_ms` of -1, at which jemalloc returns no memory.
const NO_DECAY: usize = usize::MAX;

#[repr(C, align(0x20_0000))]
struct HugePage(u8);

/// Starts the thread. Without kernel support for huge pages, it ends at the first large arena.
pub(crate) fn start_thread() -> Result<()> {
    thread::Builder::new().name("huge-pages".into()).spawn(|| {
        let Err(error) = maintain_arenas();
        tracing::warn!(%error, "cannot use huge pages");
    })?;
    Ok(())
}

fn maintain_arenas() -> Result<Infallible> {
    let (mut arenas, mut meter) = (Vec::new(), LoadMeter::new(Instant::now(), read_cpu_time()?));
    loop {
        meter.record_sample(Instant::now(), read_cpu_time()?);
        let had_large_arena = arenas.iter().any(|arena: &Arena| arena.is_large);
        // Gathering the allocator's statistics would be most of an idle satellite's work.
        if !meter.is_busy && !had_large_arena {
            thread::sleep(if meter.is_idle { IDLE_INTERVAL } else { SMALL_HEAP_INTERVAL });
            continue;
        }
        epoch::advance()?;
        let new_indexes = arenas.len() as u32..tikv_jemalloc_ctl::arenas::narenas::read()?;
        arenas.extend(new_indexes.map(|index| Arena {
            index,
            is_large: false,
            excess_start: None,
        }));
        arenas.iter_mut().try_for_each(|arena| arena.maintain(meter.is_busy))?;
        let has_large_arena = arenas.iter().any(|arena| arena.is_large);
        if had_large_arena && !has_large_arena {
            // The kernel would refill every former huge page in which one small page is still used.
            disable_transparent_huge_pages(true)?;
        }
        thread::sleep(if has_large_arena { LARGE_HEAP_INTERVAL } else { SMALL_HEAP_INTERVAL });
    }
}

fn read_cpu_time() -> Result<Duration> {
    Ok(clock_gettime(ClockId::ProcessCPUTime).try_into()?)
}

struct LoadMeter {
    sampled_at: Instant,
    cpu_time: Duration,
    is_busy: bool,
    is_idle: bool,
}

impl LoadMeter {
    fn new(now: Instant, cpu_time: Duration) -> Self {
        Self { sampled_at: now, cpu_time, is_busy: false, is_idle: false }
    }

    fn record_sample(&mut self, now: Instant, cpu_time: Duration) {
        let interval = now - self.sampled_at;
        if interval >= SMALL_HEAP_INTERVAL {
            let load_cores = (cpu_time - self.cpu_time).div_duration_f64(interval);
            let is_busy = load_cores >= BUSY_LOAD_CORES / if self.is_busy { 4.0 } else { 1.0 };
            *self =
                Self { sampled_at: now, cpu_time, is_busy, is_idle: load_cores < IDLE_LOAD_CORES };
        }
    }
}

struct Arena {
    index: u32,
    is_large: bool,
    /// Since when the arena has had too much free memory.
    excess_start: Option<Instant>,
}

impl Arena {
    /// Refills the reserve if the arena is large.
    fn maintain(&mut self, is_busy: bool) -> Result<()> {
        let used_bytes = self.measure_bytes("pactive");
        let was_large = self.is_large;
        self.is_large = is_busy && used_bytes >= LARGE_ARENA_BYTES / if was_large { 2 } else { 1 };
        if self.is_large {
            disable_transparent_huge_pages(false)?;
            let page_count = (used_bytes / LARGE_ARENA_BYTES).clamp(1, MAX_RESERVE_PAGE_COUNT);
            // Returning a part of a huge page splits it, so free memory is returned only in bulk.
            let max_bytes =
                page_count * size_of::<HugePage>() + used_bytes / RETAINED_SHARE_DIVISOR;
            if self.measure_bytes("pdirty") <= max_bytes {
                self.excess_start = None;
            } else if self.excess_start.get_or_insert_with(Instant::now).elapsed() > EXCESS_TIMEOUT
            {
                self.set_decay_ms(0)?;
                self.excess_start = None;
            }
            self.set_decay_ms(NO_DECAY)?;
            self.refill_reserve(page_count)?;
        } else if was_large {
            self.set_decay_ms(0)?;
            self.set_decay_ms("opt.dirty_decay_ms\0".name().read()?)?;
        }
        Ok(())
    }

    /// Allocates, maps and frees the reserve. If it is still unused, that maps nothing new.
    fn refill_reserve(&self, page_count: usize) -> Result<()> {
        "thread.arena\0".name().write(self.index)?;
        let mut pages = Vec::<HugePage>::with_capacity(page_count);
        let pages = pages.spare_capacity_mut();
        #[expect(unsafe_code, reason = "`pages` is owned, and neither call reads its content")]
        unsafe {
            madvise(pages.as_mut_ptr().cast(), size_of_val(pages), Advice::LinuxHugepage)?;
            pages.iter_mut().for_each(|page| page.as_mut_ptr().cast::<u8>().write_volatile(0));
        }
        Ok(())
    }

    /// Reads a page count of jemalloc. An arena that no thread has used has none.
    fn measure_bytes(&self, counter: &str) -> usize {
        let name = format!("stats.arenas.{}.{counter}\0", self.index);
        name.name().read().unwrap_or(0_usize) * rustix::param::page_size()
    }

    fn set_decay_ms(&self, decay_ms: usize) -> Result<()> {
        Ok(format!("arena.{}.dirty_decay_ms\0", self.index).name().write(decay_ms)?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn process_stays_busy_until_its_load_has_fallen_to_a_quarter() {
        let (mut now, mut cpu_time) = (Instant::now(), Duration::ZERO);
        let mut meter = LoadMeter::new(now, cpu_time);
        let states = [190, 210, 60, 40, 190].map(|cpu_time_ms| {
            now += Duration::from_secs(1);
            cpu_time += Duration::from_millis(cpu_time_ms);
            meter.record_sample(now, cpu_time);
            meter.is_busy
        });
        assert_eq!(states, [false, true, true, false, false]);
    }
}
