//! [`TimerWheel`]: timers with the resolution of one tick, in arrays instead of linked lists.
//!
//! A timer cannot be cancelled, so its owner ignores one that is obsolete.

use std::sync::LazyLock;
use std::time::Duration;

use tokio::time::Instant;

/// A generator polls its sockets and timers once in this time.
pub(super) const TICK_DURATION: Duration = Duration::from_millis(1);
/// A timer that is further ahead is passed over once in this many ticks.
const SLOT_COUNT: u64 = 512;

static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);

/// A time in units of [`TICK_DURATION`], from the first use of this type.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Tick(u64);

impl Tick {
    pub(super) const NEVER: Self = Self(u64::MAX);

    /// Returns the last tick that has started.
    pub(super) fn get_current() -> Self {
        Self(ORIGIN.elapsed().as_millis() as u64)
    }

    /// Returns the first tick that starts after `deadline`.
    pub(super) fn from_deadline(deadline: Instant) -> Self {
        Self((deadline - *ORIGIN).as_millis() as u64 + 1)
    }

    pub(super) fn get_end(self) -> Instant {
        *ORIGIN + Duration::from_millis(self.0 + 1)
    }
}

pub(super) struct TimerWheel<T> {
    slots: Vec<Vec<(Tick, T)>>,
    /// The first tick whose timers have not been taken.
    next_tick: Tick,
}

impl<T> Default for TimerWheel<T> {
    fn default() -> Self {
        Self { slots: (0..SLOT_COUNT).map(|_| Vec::new()).collect(), next_tick: Tick(0) }
    }
}

impl<T> TimerWheel<T> {
    /// A `tick` that has passed is due with the next one.
    pub(super) fn insert_timer(&mut self, tick: Tick, value: T) {
        self.slots[(tick.max(self.next_tick).0 % SLOT_COUNT) as usize].push((tick, value));
    }

    /// Removes the timers up to and including `now`, and passes each to `handle_timer`.
    pub(super) fn take_due_timers(&mut self, now: Tick, mut handle_timer: impl FnMut(Tick, T)) {
        for tick in (self.next_tick.0..=now.0).take(SLOT_COUNT as usize) {
            let slot = &mut self.slots[(tick % SLOT_COUNT) as usize];
            for (tick, value) in slot.extract_if(.., |(tick, _)| *tick <= now) {
                handle_timer(tick, value);
            }
        }
        self.next_tick = Tick(now.0 + 1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn take_due_values(wheel: &mut TimerWheel<u64>, now: u64) -> Vec<u64> {
        let mut values = Vec::new();
        wheel.take_due_timers(Tick(now), |_, value| values.push(value));
        values.sort_unstable();
        values
    }

    #[test]
    fn timer_is_due_once_and_never_early() {
        let mut wheel = TimerWheel::default();
        for tick in [3, 4, 3 + SLOT_COUNT, 5 * SLOT_COUNT, 9 * SLOT_COUNT] {
            wheel.insert_timer(Tick(tick), tick);
        }
        assert_eq!(take_due_values(&mut wheel, 3), [3]);
        wheel.insert_timer(Tick(1), 1);
        assert_eq!(take_due_values(&mut wheel, 4), [1, 4]);
        // The process was paused for several rotations.
        assert_eq!(take_due_values(&mut wheel, 8 * SLOT_COUNT), [3 + SLOT_COUNT, 5 * SLOT_COUNT]);
        assert_eq!(take_due_values(&mut wheel, 9 * SLOT_COUNT - 1), [0; 0]);
        assert_eq!(take_due_values(&mut wheel, 9 * SLOT_COUNT), [9 * SLOT_COUNT]);
    }

    #[test]
    fn deadline_is_rounded_up() {
        let deadline = Tick(6).get_end() + TICK_DURATION / 4;
        assert_eq!(Tick::from_deadline(deadline), Tick(8));
    }
}
