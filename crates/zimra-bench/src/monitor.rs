//! Polls every satellite for its counters and lease events during the measurement.
//!
//! Both end with their process. So the monitor accumulates increments, and a satellite is polled
//! once more just before a fault restarts it.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use zimra_admin::AdminClient;
use zimra_protocol::admin::{
    AdminRequest, AdminResponse, HistogramKey, LeaseEvent, NodeStatus, ReplicaFilter,
    TimedLeaseEvent,
};
use zimra_protocol::{Histogram, SatelliteId, Timestamp};

use crate::clock;
use crate::clock_offsets::ClockOffsets;

pub(crate) const MEMORY_GAUGE_SUFFIX: &str = "_memory_bytes";
const POLL_INTERVAL: Duration = Duration::from_secs(10);
/// Waking all satellites of a machine at once would delay the measured requests.
const POLL_SPREAD: Duration = Duration::from_secs(4);
const POLL_TIMEOUT: Duration = Duration::from_secs(2);
/// A shorter interval between two polls would exaggerate a peak rate.
const MIN_RATE_INTERVAL: Duration = Duration::from_secs(1);
const MAX_CONCURRENT_POLLS: usize = 16;
/// The largest relative difference between the rates of two machines' monotonic clocks.
const MAX_CLOCK_DRIFT: f64 = 0.001;

/// The space that one satellite used at one poll.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Footprint {
    pub(crate) time: Timestamp,
    pub(crate) memory_bytes: u64,
    /// Every file outside the archive, which is mostly the write-ahead log.
    pub(crate) log_bytes: u64,
    pub(crate) archive_bytes: u64,
}

/// What one satellite reported, over all of its processes.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct SatelliteLog {
    /// On the clock of the satellite's host, until [`Monitor::into_logs`] converts them to this
    /// machine's.
    pub(crate) lease_events: Vec<(Timestamp, LeaseEvent)>,
    /// The same events, each with a time on this machine's clock by which it had happened.
    #[serde(skip)]
    pub(crate) bounded_lease_events: Vec<(Timestamp, LeaseEvent)>,
    /// The increase of each counter.
    pub(crate) totals: BTreeMap<String, u64>,
    /// The highest value of each gauge, and the highest increase a second of each counter.
    pub(crate) peaks: BTreeMap<String, f64>,
    /// The samples that each histogram has gained.
    pub(crate) histograms: BTreeMap<HistogramKey, Histogram>,
    /// The gauges of memory at the last poll.
    pub(crate) memory_gauges: BTreeMap<String, u64>,
    pub(crate) footprints: Vec<Footprint>,
    pub(crate) restart_count: usize,
    #[serde(skip)]
    last_status: Option<(Timestamp, NodeStatus)>,
}

pub(crate) type SatelliteLogs = BTreeMap<SatelliteId, SatelliteLog>;

pub(crate) struct Monitor {
    admin: AdminClient,
    /// Whether the satellites run on this machine.
    has_shared_clock: bool,
    logs: RefCell<SatelliteLogs>,
    clock_offsets: RefCell<ClockOffsets>,
}

impl Monitor {
    pub(crate) fn new(admin: &AdminClient, has_shared_clock: bool) -> Self {
        Self {
            admin: admin.clone(),
            has_shared_clock,
            logs: RefCell::default(),
            clock_offsets: RefCell::default(),
        }
    }

    /// Polls at both ends of `measurement`, and regularly in between.
    pub(crate) async fn poll_during(&self, measurement: Range<Timestamp>) {
        self.poll_all(measurement.start, Duration::ZERO).await;
        let mut time = measurement.start + POLL_INTERVAL;
        while time + POLL_SPREAD < measurement.end {
            self.poll_all(time, POLL_SPREAD).await;
            time = time + POLL_INTERVAL;
        }
        self.poll_all(measurement.end, Duration::ZERO).await;
    }

    /// Polls each satellite once, at even intervals within `spread` after `start`.
    async fn poll_all(&self, start: Timestamp, spread: Duration) {
        let satellites = Vec::from_iter(self.admin.list_satellites());
        let step = spread / satellites.len() as u32;
        let poll = async |(index, satellite)| {
            clock::sleep_until(start + step * index).await;
            self.poll_satellite(satellite).await;
        };
        stream::iter((0_u32..).zip(satellites))
            .for_each_concurrent(MAX_CONCURRENT_POLLS, poll)
            .await;
    }

    /// A satellite that does not answer reports its increments at a later poll.
    pub(crate) async fn poll_satellite(&self, satellite: SatelliteId) {
        let since = self.logs.borrow_mut().entry(satellite).or_default().get_last_event_time();
        let send_request = async |request| {
            (self.admin.send_request(satellite, request, POLL_TIMEOUT).await, clock::get_time())
        };
        let (status, events) = tokio::join!(
            send_request(AdminRequest::GetStatus(ReplicaFilter::None)),
            send_request(AdminRequest::ListLeaseEvents { since }),
        );
        let mut logs = self.logs.borrow_mut();
        let log = logs.entry(satellite).or_default();
        if let (Ok(AdminResponse::Status(status)), received_at) = status {
            log.add_status(received_at, status);
        }
        if let (Ok(AdminResponse::LeaseEvents(mut events)), received_at) = events {
            if let Some(event) = events.last().filter(|_| !self.has_shared_clock) {
                let host = self.admin.get_cluster().schedule.get_host(satellite);
                self.clock_offsets.borrow_mut().add_reply(
                    host,
                    event.time + event.age,
                    received_at,
                );
            }
            // A concurrent poll may have stored some of them.
            events.retain(|it| it.time > log.get_last_event_time());
            for TimedLeaseEvent { time, age, event } in events {
                let bound =
                    if self.has_shared_clock { time } else { bound_event_time(received_at, age) };
                log.lease_events.push((time, event));
                log.bounded_lease_events.push((bound, event));
            }
        }
    }

    pub(crate) fn into_logs(self) -> SatelliteLogs {
        let (mut logs, clock_offsets) = (self.logs.into_inner(), self.clock_offsets.into_inner());
        for (satellite, log) in &mut logs {
            let host = self.admin.get_cluster().schedule.get_host(*satellite);
            for (time, _) in &mut log.lease_events {
                *time = clock_offsets.convert_time(host, *time);
            }
        }
        logs
    }
}

/// Returns the latest time of an event whose `age` another machine measured before `received_at`.
fn bound_event_time(received_at: Timestamp, age: Duration) -> Timestamp {
    received_at - age.mul_f64(1.0 - MAX_CLOCK_DRIFT)
}

impl Footprint {
    fn new(time: Timestamp, status: &NodeStatus) -> Self {
        let [memory_bytes, disk_bytes, archive_bytes] =
            ["private_memory_bytes", "disk_used_bytes", "archive_disk_bytes"]
                .map(|name| status.metrics.get(name).copied().unwrap_or(0));
        let log_bytes = disk_bytes.saturating_sub(archive_bytes);
        Self { time, memory_bytes, log_bytes, archive_bytes }
    }
}

impl SatelliteLog {
    fn get_last_event_time(&self) -> Timestamp {
        self.lease_events.last().map_or(Timestamp(0), |(time, _)| *time)
    }

    fn add_status(&mut self, time: Timestamp, status: NodeStatus) {
        self.footprints.push(Footprint::new(time, &status));
        self.memory_gauges = status.metrics.clone();
        self.memory_gauges.retain(|name, _| name.ends_with(MEMORY_GAUGE_SUFFIX));
        let previous = self.last_status.replace((time, status.clone()));
        let Some((previous_time, mut previous)) = previous else { return };
        if previous.pid != status.pid {
            self.restart_count += 1;
            previous.metrics.clear();
            previous.histograms.clear();
        }
        for (key, histogram) in status.histograms {
            let earlier = previous.histograms.remove(&key).unwrap_or_default();
            self.histograms.entry(key).or_default().add_increase(&earlier, &histogram);
        }
        let interval_s = (time - previous_time).max(MIN_RATE_INTERVAL).as_secs_f64();
        for (name, value) in status.metrics {
            let level = if name.ends_with("_total") {
                let increase = value.saturating_sub(*previous.metrics.get(&name).unwrap_or(&0));
                *self.totals.entry(name.clone()).or_default() += increase;
                increase as f64 / interval_s
            } else {
                value as f64
            };
            let peak = self.peaks.entry(name).or_default();
            *peak = peak.max(level);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counters_accumulate_across_a_restart() {
        let mut log = SatelliteLog::default();
        for (time_s, pid, value) in [(0, 1, 500), (10, 1, 600), (20, 2, 30), (30, 2, 70)] {
            let status = NodeStatus {
                release: 0,
                standby_copies: Vec::new(),
                slot_digest: 0,
                compared_archive_peers: Vec::new(),
                setting_hashes: Vec::new(),
                satellite: SatelliteId(0),
                pid,
                data_directory: String::new(),
                is_draining: false,
                replicas: Vec::new(),
                metrics: [("requests_total".to_owned(), value)].into(),
                histograms: BTreeMap::new(),
            };
            log.add_status(Timestamp(time_s * 1_000_000), status);
        }
        assert_eq!((log.totals["requests_total"], log.restart_count), (170, 1));
        assert_eq!(log.peaks["requests_total"], 10.0);
    }
}
