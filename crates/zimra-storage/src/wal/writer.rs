//! [`Writer`]: the log's thread. It commits batches and, between them, reclaims space.
//!
//! A segment is deleted only after the truncations that freed it are synced.
//!
//! A purge removes deleted text: it seals the current segment, and asks every group with a record
//! in a sealed one for a checkpoint. Only a record that may erase text, or garbage in a later
//! segment, starts the timer again, so an idle log is purged once.
//!
//! A purge also repairs a damaged segment, because checkpoints are written from memory.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;
use zimra_protocol::GroupId;

use super::queue::{Faults, Queue, Submission};
use super::retention::{Entry, Retention};
use super::sync_meter::SyncMeter;
use super::verifier::Verifier;
use super::{WalConfig, WalEvent};
use crate::free_space::{RESERVED_BYTES, measure_available_bytes};
use crate::log::SegmentLog;
use crate::purge_timer::{PurgeTimer, RetentionDeadline};
use crate::snapshot::Store;
use crate::{CurrentSnapshot, StorageError};

const MIB: u64 = 1024 * 1024;
/// A segment is sealed at an eighth of the live bytes, within these bounds.
const MIN_SEGMENT_BYTES: u64 = MIB;
const MAX_SEGMENT_BYTES: u64 = 64 * MIB;
/// Checkpoints are requested while the log is longer than this many times its live bytes, plus
/// `MIN_SEGMENT_BYTES`. Each checkpointed byte then frees at least one byte of garbage on average.
const MAX_SPACE_AMPLIFICATION: u64 = 2;
/// No further checkpoint is requested while those of groups of this total size are outstanding.
const MAX_REQUESTED_BYTES: u64 = 4 * MIB;
const CHECKPOINT_REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
const SPACE_CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// The archive store and other programs fill the disk while the log is idle too.
const IDLE_SPACE_CHECK_INTERVAL: Duration = Duration::from_secs(10);
const DELETION_POLL_INTERVAL: Duration = Duration::from_millis(50);

pub(super) fn compute_segment_limit(live_bytes: u64) -> u64 {
    match live_bytes {
        0 => 0,
        _ => (live_bytes / 8).clamp(MIN_SEGMENT_BYTES, MAX_SEGMENT_BYTES),
    }
}

#[derive(Default)]
pub(super) struct Metrics {
    pub(super) sync_count: AtomicU64,
    pub(super) sync_meter: SyncMeter,
    sync_time_us: AtomicU64,
    written_bytes: AtomicU64,
    checkpoint_request_count: AtomicU64,
    total_bytes: AtomicU64,
    live_bytes: AtomicU64,
    is_damaged: AtomicBool,
    repair_count: AtomicU64,
    retention_deadline: RetentionDeadline,
}

impl Metrics {
    pub(super) fn list_values(&self) -> Vec<(&'static str, u64)> {
        vec![
            ("wal_syncs_total", self.sync_count.load(Relaxed)),
            ("wal_sync_time_us_total", self.sync_time_us.load(Relaxed)),
            ("wal_written_bytes_total", self.written_bytes.load(Relaxed)),
            ("wal_checkpoint_requests_total", self.checkpoint_request_count.load(Relaxed)),
            ("wal_bytes", self.total_bytes.load(Relaxed)),
            ("wal_live_bytes", self.live_bytes.load(Relaxed)),
            ("damaged_stores", self.is_damaged.load(Relaxed).into()),
            ("repaired_logs_total", self.repair_count.load(Relaxed)),
            ("overdue_purges", self.retention_deadline.has_passed().into()),
        ]
    }
}

pub(super) struct Writer {
    log: SegmentLog,
    retention: Retention,
    queue: Arc<Queue>,
    metrics: Arc<Metrics>,
    on_event: Box<dyn Fn(WalEvent) + Send>,
    /// Whether a truncation or a sealed segment may have made a segment deletable.
    may_have_garbage: bool,
    /// The groups that were asked to free the oldest segment, and when to ask each again.
    checkpoint_requests: FxHashMap<GroupId, Instant>,
    may_erase_text: fn(&[u8]) -> bool,
    purge_timer: PurgeTimer,
    /// Has the deadline of the oldest purge that is incomplete.
    running_purge_timer: PurgeTimer,
    verifier: Verifier,
    /// The newest segment that is damaged and not yet deleted.
    damaged_segment: Option<u64>,
    /// The latest purge deletes the segments below this number.
    purge_end_segment: u64,
    next_space_check: Instant,
    is_space_low: bool,
    is_reported_full: bool,
}

impl Writer {
    pub(super) fn new(
        log: SegmentLog,
        retention: Retention,
        config: WalConfig,
        queue: Arc<Queue>,
        metrics: Arc<Metrics>,
        on_event: Box<dyn Fn(WalEvent) + Send>,
    ) -> Self {
        let mut purge_timer = PurgeTimer::new(config.deleted_text_retention);
        purge_timer.resume_from_file(&log.get_oldest_path());
        Self {
            log,
            retention,
            queue,
            metrics,
            on_event,
            may_have_garbage: true,
            checkpoint_requests: FxHashMap::default(),
            may_erase_text: config.may_erase_text,
            purge_timer,
            running_purge_timer: PurgeTimer::new(config.deleted_text_retention),
            verifier: Verifier::new(config.verification_interval),
            damaged_segment: None,
            purge_end_segment: 0,
            next_space_check: Instant::now(),
            is_space_low: false,
            is_reported_full: false,
        }
    }

    pub(super) fn run(mut self, current_snapshot: &CurrentSnapshot) {
        if let Err(error) = self.serve_queue(current_snapshot).and(self.log.finish_deletion()) {
            (self.on_event)(WalEvent::Failed(error));
        }
    }

    fn serve_queue(&mut self, current_snapshot: &CurrentSnapshot) -> Result<(), StorageError> {
        let mut submissions = Vec::new();
        while let Some(faults) = self.queue.take_submissions(&mut submissions, self.get_timeout()) {
            if let Some(snapshot) = current_snapshot.get_snapshot() {
                let link_files = || self.log.link_segments(&snapshot).map_err(|it| it.to_string());
                snapshot.capture_store(Store::Wal, link_files);
            }
            self.commit_submissions(&mut submissions, faults)?;
            submissions.clear();
            self.repair_damage();
            self.reclaim_space()?;
            self.check_free_space(faults)?;
            self.metrics.total_bytes.store(self.log.get_total_bytes(), Relaxed);
            self.metrics.live_bytes.store(self.retention.get_live_bytes(), Relaxed);
            self.metrics
                .retention_deadline
                .update_from(&[self.purge_timer, self.running_purge_timer]);
        }
        Ok(())
    }

    fn get_timeout(&self) -> Duration {
        let timeouts = [
            self.may_have_garbage.then_some(DELETION_POLL_INTERVAL),
            self.is_reported_full.then_some(SPACE_CHECK_INTERVAL),
            self.is_purging().then_some(CHECKPOINT_REQUEST_TIMEOUT),
            self.purge_timer.get_timeout(),
            Some(self.verifier.get_timeout()),
        ];
        timeouts.into_iter().flatten().fold(IDLE_SPACE_CHECK_INTERVAL, Duration::min)
    }

    fn start_purge(&mut self) {
        self.log.seal_current();
        self.purge_end_segment = self.log.get_current().number;
    }

    fn repair_damage(&mut self) {
        let oldest_number = self.log.get_oldest_number();
        if !self.log.is_deleting()
            && self.damaged_segment.take_if(|number| *number < oldest_number).is_some()
        {
            self.metrics.repair_count.fetch_add(1, Relaxed);
        }
        let damaged_segment = self.verifier.poll_damage(&self.log);
        if damaged_segment > self.damaged_segment {
            let directory = self.log.get_directory().display();
            tracing::warn!(%directory, damaged_segment, "the log is damaged; rewriting it from memory");
            self.damaged_segment = damaged_segment;
            self.start_purge();
        }
        self.metrics.is_damaged.store(self.damaged_segment.is_some(), Relaxed);
    }

    fn is_purging(&self) -> bool {
        self.log.get_oldest_sealed().is_some_and(|oldest| oldest.number < self.purge_end_segment)
    }

    fn commit_submissions(
        &mut self,
        submissions: &mut [Submission],
        faults: Faults,
    ) -> Result<(), StorageError> {
        if submissions.is_empty() && !faults.is_fatal() {
            return Ok(());
        }
        let segment = self.log.get_current().number;
        let operations = submissions.iter_mut().flat_map(|each| each.operations.drain(..));
        let entries: Vec<_> = operations
            .filter_map(|operation| self.retention.apply_operation(operation, segment))
            .collect();
        self.may_have_garbage |=
            entries.iter().any(|entry| matches!(entry, Entry::Truncate { .. }));
        if !self.purge_timer.is_running() && self.may_have_deleted_text(&entries) {
            self.purge_timer.start();
        }

        // A worker probes the disk with a batch without entries.
        let is_probe = entries.is_empty() && self.log.can_probe();
        let batch_bytes = if is_probe { 0 } else { self.log.encode_batch(&entries) };
        if faults.is_sync_failing {
            self.log.inject_sync_failure();
        }
        if faults.has_lost_power {
            self.log.tear_batch();
            self.write_batch()?;
            return Err(StorageError::PowerLoss);
        }
        let start = Instant::now();
        self.write_batch()?;
        self.metrics.sync_meter.record_sync(faults.emulated_delay + start.elapsed());
        self.metrics.sync_count.fetch_add(1, Relaxed);
        self.metrics.sync_time_us.fetch_add(start.elapsed().as_micros() as u64, Relaxed);
        self.metrics.written_bytes.fetch_add(batch_bytes as u64, Relaxed);
        for &Submission { worker, batch_number, .. } in &*submissions {
            (self.on_event)(WalEvent::Synced { worker, batch_number });
        }
        Ok(())
    }

    /// Returns whether the log has deleted text that the latest purge misses, after `entries`.
    fn may_have_deleted_text(&self, entries: &[Entry]) -> bool {
        let may_erase_text = |entry: &Entry| match entry {
            Entry::Append { payload, .. } => (self.may_erase_text)(payload),
            Entry::Truncate { .. } => false,
        };
        self.retention.get_newest_garbage_segment() >= Some(self.purge_end_segment)
            || entries.iter().any(may_erase_text)
    }

    fn write_batch(&mut self) -> Result<(), StorageError> {
        self.log.write_batch(|| {
            if !std::mem::replace(&mut self.is_reported_full, true) {
                (self.on_event)(WalEvent::DiskFull(true));
            }
            true
        })
    }

    fn reclaim_space(&mut self) -> Result<(), StorageError> {
        let live_bytes = self.retention.get_live_bytes();
        let limit_bytes = compute_segment_limit(live_bytes);
        if self.log.get_current().length_bytes > limit_bytes {
            self.log.seal_current();
            self.may_have_garbage = true;
        }
        if self.purge_timer.transfer_expiry(&mut self.running_purge_timer) {
            self.start_purge();
        }
        if !self.is_purging() {
            self.running_purge_timer.stop();
        }
        self.may_have_garbage |= self.is_purging();
        if self.log.is_deleting() || !std::mem::take(&mut self.may_have_garbage) {
            return Ok(());
        }
        let Some(oldest) = self.log.get_oldest_sealed() else { return Ok(()) };
        let needing_bytes: u64 =
            self.retention.list_groups_needing(oldest.number).map(|(_, bytes)| bytes).sum();
        if needing_bytes == 0 {
            self.checkpoint_requests.clear();
            self.may_have_garbage = true;
            return self.log.start_deletion(self.retention.get_oldest_needed_segment());
        }
        let allowed_bytes = MAX_SPACE_AMPLIFICATION * live_bytes + MIN_SEGMENT_BYTES;
        // Tombstones and directory shards are small, but stay after the cells around them have left.
        let is_cheap = oldest.length_bytes >= MIN_SEGMENT_BYTES
            && oldest.length_bytes >= MAX_SPACE_AMPLIFICATION * needing_bytes;
        if is_cheap || self.is_purging() || self.log.get_total_bytes() > allowed_bytes {
            self.request_checkpoints(oldest.number);
        }
        Ok(())
    }

    /// Asks the groups that need `oldest_segment`: many small ones at once, or one large one.
    fn request_checkpoints(&mut self, oldest_segment: u64) {
        let (now, mut requested_bytes) = (Instant::now(), 0);
        for (group, live_bytes) in self.retention.list_groups_needing(oldest_segment) {
            let next_request = self.checkpoint_requests.entry(group).or_insert(now);
            if *next_request <= now {
                *next_request = now + CHECKPOINT_REQUEST_TIMEOUT;
                self.metrics.checkpoint_request_count.fetch_add(1, Relaxed);
                (self.on_event)(WalEvent::CheckpointRequested(group));
            }
            requested_bytes += live_bytes;
            if requested_bytes >= MAX_REQUESTED_BYTES {
                break;
            }
        }
    }

    fn check_free_space(&mut self, faults: Faults) -> Result<(), StorageError> {
        let now = Instant::now();
        if now >= self.next_space_check {
            self.next_space_check = now + SPACE_CHECK_INTERVAL;
            let required_bytes = RESERVED_BYTES * if self.is_space_low { 2 } else { 1 };
            self.is_space_low = measure_available_bytes(self.log.get_directory())? < required_bytes;
        }
        let is_full = self.is_space_low || faults.full_until.is_some_and(|end| now < end);
        if std::mem::replace(&mut self.is_reported_full, is_full) != is_full {
            (self.on_event)(WalEvent::DiskFull(is_full));
        }
        Ok(())
    }
}
