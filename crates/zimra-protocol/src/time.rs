//! Clock readings as plain values, so that logic without I/O takes the time as an argument.

use std::ops::{Add, Sub};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use serde::{Deserialize, Serialize};

macro_rules! define_clock_reading {
    ($(#[$documentation:meta])* $name:ident) => {
        $(#[$documentation])*
        #[derive(
            Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
        )]
        pub struct $name(pub u64);

        impl Add<Duration> for $name {
            type Output = Self;

            fn add(self, duration: Duration) -> Self {
                Self(self.0.saturating_add(duration.as_micros().try_into().unwrap_or(u64::MAX)))
            }
        }

        /// Saturates at the clock's origin.
        impl Sub<Duration> for $name {
            type Output = Self;

            fn sub(self, duration: Duration) -> Self {
                Self(self.0.saturating_sub(duration.as_micros().try_into().unwrap_or(u64::MAX)))
            }
        }

        /// Saturates at zero.
        impl Sub for $name {
            type Output = Duration;

            fn sub(self, earlier: Self) -> Duration {
                Duration::from_micros(self.0.saturating_sub(earlier.0))
            }
        }
    };
}

define_clock_reading! {
    /// Microseconds on one process's monotonic clock. Timeouts and read leases use it.
    MonotonicTime
}

impl MonotonicTime {
    /// A time that no clock reaches.
    pub const NEVER: Self = Self(u64::MAX);
}

define_clock_reading! {
    /// Microseconds since the Unix epoch on a wall clock, which may be offset or step. The schedule
    /// and displayed times use it; no safety property does.
    Timestamp
}

impl From<SystemTime> for Timestamp {
    fn from(time: SystemTime) -> Self {
        Self(0) + time.duration_since(UNIX_EPOCH).unwrap_or_default()
    }
}

/// Both clocks, read together.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Now {
    /// The monotonic clock.
    pub monotonic: MonotonicTime,
    /// The wall clock.
    pub wall: Timestamp,
}
