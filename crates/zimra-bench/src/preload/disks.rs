//! [`Disks`]: collects what each satellite of a host stores, and writes it on background threads.

use std::sync::mpsc::{self, Receiver, SyncSender};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::{iter, mem, thread};

use anyhow::{Context, Error, Result, ensure};
use rustc_hash::FxHashMap;
use zimra_admin::Cluster;
use zimra_core::ReplicaImage;
use zimra_protocol::{LogRecord, SatelliteId};
use zimra_service::PartitionImage;
use zimra_storage::{ARCHIVE_DIRECTORY, ArchiveLoader, SatelliteDirectory, WalLoader};

/// They mostly wait for syncs, of which the file system commits many at once.
const MAX_THREAD_COUNT: usize = 512;
/// Bounds the log batches that wait for a thread.
const QUEUE_LENGTH: usize = 64;
/// A satellite's log is written in batches of this size.
const LOG_BATCH_BYTES: usize = 1024 * 1024;
/// Its archive is written when it is complete, or at this size. Each further write costs a compaction.
const ARCHIVE_BUFFER_BYTES: usize = 128 * 1024 * 1024;

/// The entries of one partition, which the holders on this host share.
type PartitionEntries = Arc<Vec<(Vec<u8>, Vec<u8>)>>;

#[derive(Default)]
struct Buffer {
    log_batches: Vec<Vec<LogRecord>>,
    /// The next batch, and its size.
    records: Vec<LogRecord>,
    log_bytes: usize,
    partitions: Vec<PartitionEntries>,
    archive_bytes: usize,
    /// The calls of [`Disks::finish_archived_cell`] that are still to come.
    archived_cell_count: usize,
}

impl Buffer {
    /// Returns whether there was a record.
    fn close_log_batch(&mut self) -> bool {
        self.log_bytes = 0;
        let has_records = !self.records.is_empty();
        self.log_batches.extend(has_records.then(|| mem::take(&mut self.records)));
        has_records
    }

    fn is_archive_due(&self) -> bool {
        self.archived_cell_count == 0 || self.archive_bytes >= ARCHIVE_BUFFER_BYTES
    }
}

struct Files {
    log: WalLoader,
    archive: ArchiveLoader,
    _directory: SatelliteDirectory,
}

#[derive(Default)]
struct Disk {
    buffer: Mutex<Buffer>,
    /// Its lock keeps the writes of the buffer in order.
    files: Mutex<Option<Files>>,
}

pub(super) struct Disks {
    cluster: Cluster,
    disks: FxHashMap<SatelliteId, Disk>,
    /// The satellites whose buffer is due. `None` ends a thread.
    queue: SyncSender<Option<SatelliteId>>,
    failure: OnceLock<Error>,
}

impl Disks {
    /// Creates the directories of the satellites of the host with index `host` from what `add_data`
    /// adds. `holders` lists a satellite once for each call of [`Self::finish_archived_cell`].
    pub(super) fn write_directories(
        cluster: &Cluster,
        host: usize,
        holders: impl Iterator<Item = SatelliteId>,
        add_data: impl FnOnce(&Self) -> Result<()>,
    ) -> Result<()> {
        cluster.check_preload_finished()?;
        let satellites = cluster.list_host_satellites(host);
        for path in satellites.iter().map(|id| cluster.directory.get_satellite_directory(*id)) {
            ensure!(
                !path.exists(),
                "cannot preload a cluster that has data, such as {}",
                path.display()
            );
        }
        zimra_admin::raise_descriptor_limit(cluster)?;
        cluster
            .preload_satellite_data(|| Self::run_writers(cluster, &satellites, holders, add_data))
    }

    fn run_writers(
        cluster: &Cluster,
        satellites: &[SatelliteId],
        holders: impl Iterator<Item = SatelliteId>,
        add_data: impl FnOnce(&Self) -> Result<()>,
    ) -> Result<()> {
        let (queue, receiver) = mpsc::sync_channel(QUEUE_LENGTH);
        let disks = satellites.iter().map(|id| (*id, Disk::default())).collect();
        let disks = Self { cluster: cluster.clone(), disks, queue, failure: OnceLock::new() };
        holders.for_each(|id| lock(&disks.disks[&id].buffer).archived_cell_count += 1);
        let receiver = Mutex::new(receiver);
        thread::scope(|scope| {
            let shares = satellites.chunks(satellites.len().div_ceil(MAX_THREAD_COUNT));
            let _end = QueueEnd { disks: &disks, thread_count: shares.len() };
            for share in shares {
                scope.spawn(|| disks.serve_queue(share, &receiver));
            }
            add_data(&disks)?;
            satellites.iter().for_each(|id| disks.update_buffer(*id, Buffer::close_log_batch));
            anyhow::Ok(())
        })?;
        disks.failure.into_inner().map_or(Ok(()), Err)
    }

    pub(super) fn has_failed(&self) -> bool {
        self.failure.get().is_some()
    }

    pub(super) fn add_replica(&self, image: ReplicaImage) {
        for record in image.records {
            for satellite in image.voters {
                self.update_buffer(satellite, |buffer| {
                    buffer.log_bytes += record.payload.len();
                    buffer.records.push(record.clone());
                    buffer.log_bytes >= LOG_BATCH_BYTES && buffer.close_log_batch()
                });
            }
        }
    }

    pub(super) fn add_partition(&self, image: PartitionImage) {
        let holders = image.holders;
        if holders.iter().any(|holder| self.disks.contains_key(holder)) {
            let entries = Arc::new(image.encode_entries());
            let size_bytes: usize =
                entries.iter().map(|(key, value)| key.len() + value.len()).sum();
            for satellite in holders {
                self.update_buffer(satellite, |buffer| {
                    buffer.partitions.push(entries.clone());
                    buffer.archive_bytes += size_bytes;
                    buffer.is_archive_due()
                });
            }
        }
    }

    /// Records that all partitions of a cell were added, some of which `holder` may store.
    pub(super) fn finish_archived_cell(&self, holder: SatelliteId) {
        self.update_buffer(holder, |buffer| {
            buffer.archived_cell_count -= 1;
            buffer.archived_cell_count == 0
        });
    }

    /// Runs `update` if `satellite` is on this host. It returns whether the buffer is due.
    fn update_buffer(&self, satellite: SatelliteId, update: impl FnOnce(&mut Buffer) -> bool) {
        if self.disks.get(&satellite).is_some_and(|disk| update(&mut lock(&disk.buffer))) {
            self.request_write(Some(satellite));
        }
    }

    /// Blocks while the disk is behind, which bounds the buffers.
    fn request_write(&self, satellite: Option<SatelliteId>) {
        self.queue.send(satellite).expect("the receiver outlives the writers");
    }

    /// First creates the files of `satellites`, whose syncs are quick while no data is ready.
    fn serve_queue(
        &self,
        satellites: &[SatelliteId],
        receiver: &Mutex<Receiver<Option<SatelliteId>>>,
    ) {
        let pop_satellite = || lock(receiver).recv().ok().flatten();
        let satellites = satellites.iter().copied().chain(iter::from_fn(pop_satellite));
        for satellite in satellites.filter(|_| !self.has_failed()) {
            let result = self.write_buffer(satellite);
            if let Err(error) =
                result.with_context(|| format!("cannot preload satellite {satellite}"))
            {
                let _ = self.failure.set(error);
            }
        }
    }

    fn write_buffer(&self, satellite: SatelliteId) -> Result<()> {
        let disk = &self.disks[&satellite];
        let mut open_files = lock(&disk.files);
        let files = match &mut *open_files {
            Some(files) => files,
            files => files.insert(self.create_files(satellite)?),
        };
        let mut buffer = lock(&disk.buffer);
        let (log_batches, mut partitions) = (mem::take(&mut buffer.log_batches), Vec::new());
        if buffer.is_archive_due() {
            (partitions, buffer.archive_bytes) = (mem::take(&mut buffer.partitions), 0);
        }
        let is_archive_complete = buffer.archived_cell_count == 0;
        drop(buffer);
        log_batches.into_iter().try_for_each(|records| files.log.write_records(records))?;
        let entries = partitions.iter().flat_map(|entries| entries.iter());
        let entries = Vec::from_iter(entries.map(|(key, value)| (&key[..], &value[..])));
        if is_archive_complete {
            files.archive.finish(entries)?;
        } else if !entries.is_empty() {
            files.archive.write_entries(entries)?;
        }
        Ok(())
    }

    fn create_files(&self, satellite: SatelliteId) -> Result<Files> {
        let path = self.cluster.directory.get_satellite_directory(satellite);
        let directory =
            SatelliteDirectory::open(&path, &self.cluster.config.cluster_id, satellite)?;
        Ok(Files {
            log: WalLoader::open(&directory)?,
            archive: ArchiveLoader::new(&directory.get_path().join(ARCHIVE_DIRECTORY)),
            _directory: directory,
        })
    }
}

/// Ends the writing threads when it is dropped, also by a panic.
struct QueueEnd<'a> {
    disks: &'a Disks,
    thread_count: usize,
}

impl Drop for QueueEnd<'_> {
    fn drop(&mut self) {
        (0..self.thread_count).for_each(|_| self.disks.request_write(None));
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder of the lock panics")
}
