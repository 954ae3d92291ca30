//! [`TransferWindow`]: limits the bytes of files that are on a client's link, in one direction.
//!
//! A connection delivers in order, so a message waits for every part before it. The window holds what
//! the link carries in [`TARGET_DELAY`]. That is longer than a round trip to any holder, so the link
//! stays busy, and it leaves a write half of its timeout.

use std::collections::VecDeque;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use tokio::sync::Notify;
use tokio::time::{self, Instant};
use zimra_protocol::limits::{MAX_MEDIA_PART_BYTES, MEDIA_BLOCK_BYTES};

const TARGET_DELAY: Duration = Duration::from_millis(800);
/// The window for a link of unknown rate, which suits 64 kbit/s.
const INITIAL_BYTES: u32 = 6 * 1024;
/// A request's other fields and its packets' headers add 8% to this.
const MIN_PART_BYTES: u32 = 2 * MEDIA_BLOCK_BYTES;
const MAX_WINDOW_BYTES: u32 = 8 * 1024 * 1024;
/// A part of this age waits for a satellite, and no longer for the link.
const MAX_PART_AGE: Duration = Duration::from_secs(3);
/// The rate of a link is forgotten after this time without a part.
const IDLE_DURATION: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct TransferWindow {
    /// Transfers take turns.
    queue: tokio::sync::Mutex<()>,
    state: Mutex<WindowState>,
    has_room: Notify,
}

#[derive(Default)]
struct WindowState {
    /// The measured size, and the time of the measurement.
    estimate: Option<(u32, Instant)>,
    next_number: u64,
    /// The latest part that has succeeded.
    last_finished_number: Option<u64>,
    /// The number, size and start of each part that may be on the link, oldest first.
    parts: VecDeque<(u64, u32, Instant)>,
    used_bytes: u32,
}

/// Room for one part, until it is dropped.
pub(crate) struct Reservation<'a> {
    window: &'a TransferWindow,
    number: u64,
    pub(crate) size_bytes: u32,
    /// The bytes of earlier parts that were on the link at `start`.
    earlier_bytes: u32,
    start: Instant,
}

impl WindowState {
    fn get_size(&self) -> u32 {
        let estimate = self.estimate.filter(|(_, time)| time.elapsed() < IDLE_DURATION);
        estimate.map_or(INITIAL_BYTES, |(size_bytes, _)| size_bytes)
    }

    /// Removes the oldest parts for as long as `is_gone` holds for their number and start.
    fn remove_parts(&mut self, is_gone: impl Fn(u64, Instant) -> bool) {
        while let Some(part) = self.parts.pop_front_if(|part| is_gone(part.0, part.2)) {
            self.used_bytes -= part.1;
        }
    }
}

impl TransferWindow {
    fn lock_state(&self) -> MutexGuard<'_, WindowState> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Returns the size of the largest file that one request may carry.
    pub(crate) fn get_request_limit(&self) -> u32 {
        self.lock_state().get_size().min(MAX_MEDIA_PART_BYTES)
    }

    /// Returns the size of the next part of a larger file.
    pub(crate) fn get_part_size(&self) -> u32 {
        let size_bytes = self.lock_state().get_size() / 4 / MEDIA_BLOCK_BYTES * MEDIA_BLOCK_BYTES;
        size_bytes.clamp(MIN_PART_BYTES, MAX_MEDIA_PART_BYTES)
    }

    /// Waits for room for the size that `select_size` then returns.
    pub(crate) async fn reserve_part(&self, select_size: impl Fn() -> u32) -> Reservation<'_> {
        let _turn = self.queue.lock().await;
        loop {
            let (size_bytes, start) = (select_size(), Instant::now());
            let oldest_start = {
                let mut state = self.lock_state();
                state.remove_parts(|_, part_start| start - part_start >= MAX_PART_AGE);
                // A part may exceed the window, or rounding would keep that from growing.
                let excess_bytes = size_bytes.saturating_sub(MIN_PART_BYTES);
                let is_full = state.used_bytes + excess_bytes >= state.get_size();
                let Some(oldest) = state.parts.front().filter(|_| is_full) else {
                    let (number, earlier_bytes) = (state.next_number, state.used_bytes);
                    state.parts.push_back((number, size_bytes, start));
                    (state.next_number, state.used_bytes) =
                        (number + 1, earlier_bytes + size_bytes);
                    return Reservation { window: self, number, size_bytes, earlier_bytes, start };
                };
                oldest.2
            };
            _ = time::timeout_at(oldest_start + MAX_PART_AGE, self.has_room.notified()).await;
        }
    }
}

impl Reservation<'_> {
    /// Adapts the window to the time that the part took. `carried_bytes` is `None` if it has failed.
    pub(crate) fn record_result(self, carried_bytes: Option<u32>) {
        let (mut state, delay) = (self.window.lock_state(), self.start.elapsed());
        // If a later part has overtaken this one, a satellite delayed it, and not the link.
        if delay > TARGET_DELAY && state.last_finished_number > Some(self.number) {
            return;
        }
        let (previous, now) = (state.get_size(), Instant::now());
        let Some(carried_bytes) = carried_bytes else {
            state.estimate = state.estimate.filter(|_| delay <= MAX_PART_AGE);
            return;
        };
        let total_bytes = self.earlier_bytes + carried_bytes;
        let growth = (TARGET_DELAY.as_secs_f64() / delay.as_secs_f64()).min(2.0);
        let measured = (f64::from(total_bytes) * growth) as u32;
        let size_bytes = if growth < 1.0 { measured.min(previous) } else { measured.max(previous) };
        state.estimate = Some((size_bytes.clamp(2 * MIN_PART_BYTES, MAX_WINDOW_BYTES), now));
        state.last_finished_number = state.last_finished_number.max(Some(self.number));
        state.remove_parts(|number, _| number <= self.number);
    }
}

impl Drop for Reservation<'_> {
    fn drop(&mut self) {
        let mut state = self.window.lock_state();
        if let Ok(index) = state.parts.binary_search_by_key(&self.number, |part| part.0) {
            state.parts.remove(index);
            state.used_bytes -= self.size_bytes;
        }
        self.window.has_room.notify_one();
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::{StreamExt, stream};

    use super::*;

    /// Sends 1 MiB over a link whose replies take `round_trip` more. Returns the duration, and the
    /// longest time that any bytes waited for the link.
    async fn simulate_upload(bytes_per_second: u32, round_trip: Duration) -> (Duration, Duration) {
        let (window, start) = (TransferWindow::default(), Instant::now());
        let (link_idle_time, longest_wait) = (Cell::new(start), Cell::new(Duration::ZERO));
        let parts = stream::unfold(1 << 20, async |remainder: u32| {
            let part = window.reserve_part(|| window.get_part_size().min(remainder)).await;
            let remainder = remainder - part.size_bytes;
            (part.size_bytes > 0).then_some((part, remainder))
        });
        let send_part = async |part: Reservation| {
            let (now, size_bytes) = (Instant::now(), part.size_bytes);
            let duration = Duration::from_secs(1) * (size_bytes + 160) / bytes_per_second;
            link_idle_time.set(link_idle_time.get().max(now) + duration);
            longest_wait.update(|wait| wait.max(link_idle_time.get() - now));
            time::sleep_until(link_idle_time.get() + round_trip).await;
            part.record_result(Some(size_bytes));
        };
        parts.for_each_concurrent(None, send_part).await;
        (start.elapsed(), longest_wait.get())
    }

    #[tokio::test(start_paused = true)]
    async fn slow_link_is_used_fully_and_delays_no_write_beyond_its_timeout() {
        for round_trip_ms in [20, 150, 300, 450] {
            let round_trip = Duration::from_millis(round_trip_ms);
            let (duration, longest_wait) = simulate_upload(8000, round_trip).await;
            let link_share = f64::from(1 << 20) / 8000.0 / duration.as_secs_f64();
            assert!(link_share > 0.85, "{link_share} of the link at {round_trip_ms} ms");
            assert!(longest_wait + round_trip < Duration::from_millis(1400), "{longest_wait:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn window_doubles_in_each_round_trip_of_a_fast_link() {
        let (duration, _) = simulate_upload(10_000_000, Duration::from_millis(200)).await;
        assert!(duration < Duration::from_secs(2), "{duration:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn part_that_waits_for_a_satellite_holds_back_no_other_transfer() {
        let window = TransferWindow::default();
        let stalled_part = window.reserve_part(|| 4096).await;
        window.reserve_part(|| 4096).await.record_result(Some(4096));
        let (size_bytes, start) = (window.get_request_limit(), Instant::now());
        window.reserve_part(|| 2 * size_bytes).await;
        assert_eq!(start.elapsed(), Duration::ZERO);
        time::sleep(Duration::from_secs(10)).await;
        stalled_part.record_result(None);
        assert_eq!(window.get_request_limit(), size_bytes);
    }
}
