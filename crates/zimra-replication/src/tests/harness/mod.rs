//! A deterministic cluster of engines that replicate one group, checked after every step.

mod checker;
mod cluster;
mod command_log;
mod disk;
mod scenario;

use std::time::Duration;

use zimra_protocol::{CellId, GroupId};

pub(super) use checker::Checker;
pub(super) use cluster::{Cluster, Frame, Input};
pub(super) use command_log::CommandLog;
pub(super) use scenario::build_placement;

pub(super) const GROUP: GroupId = GroupId::Cell { cell: CellId(7), attempt: 1 };

pub(super) const fn from_ms(duration_ms: u64) -> Duration {
    Duration::from_millis(duration_ms)
}

/// Returns the number in the environment variable `name`, or `default` if it is not set.
pub(super) fn read_option(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |value| {
        value.parse().unwrap_or_else(|_| panic!("{name} must be a number, but is {value:?}"))
    })
}
