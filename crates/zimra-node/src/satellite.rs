//! [`Satellite`]: what the threads of one satellite share, and the start of each thread.

use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Once};
use std::time::Duration;

use anyhow::{Context, Result};
use zimra_config::{ClusterConfig, DataDirectory};
use zimra_core::{Input, NodeCore, SharedState, has_log_entries};
use zimra_orbit::Schedule;
use zimra_protocol::hash::hash_value;
use zimra_protocol::{IdCipher, LogRecord, MemoryPart, SatelliteId, WorkerAddress, WorkerLayout};
use zimra_push::WebPushSender;
use zimra_storage::{
    ARCHIVE_DIRECTORY, ArchiveStore, MediaFiles, SatelliteDirectory, UnsyncedRecords, Wal,
    WalConfig, WalEvent,
};
use zimra_transport::{Credential, Network, Role};

use crate::admin;
use crate::backup::Backups;
use crate::clock::Clock;
use crate::disk_usage::DiskUsage;
use crate::jobs::JobPools;
use crate::lease_events::LeaseEvents;
use crate::links::{self, Links};
use crate::liveness::Liveness;
use crate::mailbox::Mailbox;
use crate::runner::{Components, Owner, Runner, RunnerMetrics, ThreadLoads};
use crate::slots::StoredSlots;
use crate::sync_progress::SyncProgress;
use crate::terminals::{self, SHARD_COUNT, ShardId};
use crate::threads::Threads;
use crate::worker::{self, Worker};

pub(crate) const NO_EVENT_LOOP: &str = "cannot create the event loop";
/// The disk is verified about as often as the archive is audited: at this multiple of
/// `archive_tail_age_s`, within the bounds below.
const TAIL_AGES_PER_VERIFICATION: u64 = 10;
const MIN_VERIFICATION_INTERVAL_S: u64 = 10;
const MAX_VERIFICATION_INTERVAL_S: u64 = 600;

/// The mailbox of a component that starts when it is first needed.
pub(crate) struct LazyComponent<M> {
    pub(crate) mailbox: Arc<Mailbox<M>>,
    pub(crate) start: Once,
}

impl<M> LazyComponent<M> {
    fn new() -> Self {
        Self { mailbox: Arc::default(), start: Once::new() }
    }
}

pub(crate) struct Satellite {
    pub(crate) id: SatelliteId,
    pub(crate) cluster: Arc<ClusterConfig>,
    pub(crate) schedule: Arc<Schedule>,
    pub(crate) shared: SharedState,
    pub(crate) network: Arc<Network>,
    pub(crate) directory: SatelliteDirectory,
    pub(crate) launcher_directory: PathBuf,
    pub(crate) slots_directory: PathBuf,
    pub(crate) wal: Wal,
    /// By worker.
    pub(crate) sync_progress: Arc<[SyncProgress]>,
    pub(crate) archive: Arc<ArchiveStore>,
    pub(crate) backups: Backups,
    pub(crate) clock: Clock,
    pub(crate) jobs: JobPools,
    pub(crate) threads: Threads,
    pub(crate) lease_events: LeaseEvents,
    pub(crate) liveness: Liveness,
    pub(crate) runner_metrics: RunnerMetrics,
    pub(crate) thread_loads: ThreadLoads,
    is_draining: AtomicBool,
    pub(crate) unsynced_records: UnsyncedRecords,
    is_disk_full: Arc<AtomicBool>,
    disk_usage: DiskUsage,
    workers: Arc<[LazyComponent<worker::Message>]>,
    /// By worker.
    terminals: Vec<[Arc<Mailbox<terminals::Message>>; SHARD_COUNT]>,
    pub(crate) links: LazyComponent<links::Message>,
    admin: LazyComponent<admin::Message>,
}

impl Satellite {
    /// Opens the satellite's disk. Also returns the records for [`Self::start_initial_workers`].
    pub(crate) fn open(
        data_directory: &DataDirectory,
        cluster: ClusterConfig,
        id: SatelliteId,
        threads: Threads,
    ) -> Result<(Arc<Self>, Vec<LogRecord>)> {
        let (schedule, cluster) = (Arc::new(cluster.build_schedule()?), Arc::new(cluster));
        let launcher_directory = data_directory.get_launcher_directory(schedule.get_host(id));
        let credential = Credential::load(&data_directory.get_credentials_directory(), Role::Host)?;
        let id_key = credential.get_id_key().context("the host credential has no id key")?;
        let cipher = IdCipher::new(id_key).with_restore_generation(cluster.restore_generation);
        let path = data_directory.get_satellite_directory(id);
        let directory = SatelliteDirectory::open(&path, &cluster.cluster_id, id)?;
        let slots = StoredSlots::open(data_directory, &directory, &cluster, &schedule, id)?;
        let deleted_text_retention = Duration::from_secs(cluster.deleted_text_retention_s.into());
        let verification_interval = Duration::from_secs(
            (TAIL_AGES_PER_VERIFICATION * u64::from(cluster.archive_tail_age_s))
                .clamp(MIN_VERIFICATION_INTERVAL_S, MAX_VERIFICATION_INTERVAL_S),
        );
        let media = Arc::new(
            MediaFiles::open(directory.get_path())?
                .with_snapshots(directory.get_current_snapshot()),
        );
        let backups = Backups::new(data_directory, media.clone());
        let archive_path = directory.get_path().join(ARCHIVE_DIRECTORY);
        let archive_scope = MemoryPart::Archive.enter_scope();
        let archive = Arc::new(
            ArchiveStore::open(&archive_path, deleted_text_retention, verification_interval)?
                .with_snapshots(directory.get_current_snapshot()),
        );
        drop(archive_scope);

        let workers: Arc<[_]> = (0..cluster.worker_count).map(|_| LazyComponent::new()).collect();
        let sync_progress: Arc<[_]> = workers.iter().map(|_| SyncProgress::default()).collect();
        let is_disk_full = Arc::<AtomicBool>::default();
        let layout = cluster.get_worker_layout();
        let wal_config = WalConfig {
            deleted_text_retention,
            may_erase_text: has_log_entries,
            verification_interval,
        };
        let (wal, mut replay) = Wal::open(&directory, wal_config, {
            let (workers, is_disk_full, threads) =
                (workers.clone(), is_disk_full.clone(), threads.clone());
            let progress = sync_progress.clone();
            move |event| {
                crate::enable_thread_cache();
                dispatch_wal_event(event, layout, &workers, &progress, &is_disk_full, &threads)
            }
        })?;
        tracing::info!(satellite = %id, record_count = replay.records.len(), "replayed the log");
        let unsynced_records = UnsyncedRecords::open(&directory, &mut replay.records);

        let links = LazyComponent::new();
        let slots = slots.share(threads.clone(), {
            let (workers, links) = (workers.clone(), links.mailbox.clone());
            move || {
                workers.iter().for_each(|worker| worker.mailbox.request_turn());
                links.request_turn();
            }
        });
        let mut shared = SharedState::new(cipher, archive.clone(), media);
        if !cluster.push.origins.is_empty() {
            // Subscriptions are bound to this key, so it never changes.
            let secret = hash_value(&("push signing key", id_key));
            let sender = WebPushSender::new(secret, cluster.push.contact.clone())?;
            shared = shared.with_push_sender(Arc::new(sender));
        }
        let satellite = Arc::new(Self {
            id,
            shared,
            network: Arc::new(Network::new(
                &credential,
                cluster.clone(),
                schedule.clone(),
                id,
                slots,
            )),
            clock: Clock::new(cluster.get_emulation()),
            jobs: JobPools::new(threads.clone()),
            launcher_directory,
            lease_events: LeaseEvents::default(),
            liveness: Liveness::default(),
            is_draining: AtomicBool::new(false),
            runner_metrics: RunnerMetrics::default(),
            thread_loads: ThreadLoads::default(),
            slots_directory: data_directory.get_slots_directory(),
            terminals: workers.iter().map(|_| Default::default()).collect(),
            links,
            admin: LazyComponent::new(),
            cluster,
            schedule,
            directory,
            wal,
            sync_progress,
            archive,
            backups,
            threads,
            unsynced_records,
            is_disk_full,
            disk_usage: DiskUsage::default(),
            workers,
        });
        Ok((satellite, replay.records))
    }

    /// Starts the workers that have `records` or a directory shard. Each replays its records on a
    /// thread of its own.
    pub(crate) fn start_initial_workers(self: &Arc<Self>, records: Vec<LogRecord>) {
        let mut records_by_worker = vec![Vec::new(); self.workers.len()];
        for record in records {
            let index = record.group.select_worker(self.cluster.get_worker_layout());
            records_by_worker[usize::from(index)].push(record);
        }
        // A worker that starts must not find another one unstarted, or that would lose its records.
        let mut replays = Vec::new();
        for (index, records) in (0..self.cluster.worker_count).zip(records_by_worker) {
            let address = WorkerAddress { satellite: self.id, worker: index };
            if !records.is_empty()
                || NodeCore::is_needed_at_start(&self.cluster, &self.schedule, address)
            {
                self.workers[usize::from(index)].start.call_once(|| replays.push((index, records)));
            }
        }
        for (index, records) in replays {
            let satellite = self.clone();
            self.threads.spawn_finite_thread(&format!("worker-{index}"), move || {
                crate::enable_thread_cache();
                let components = satellite.create_worker(index, records);
                Runner::new(satellite).context(NO_EVENT_LOOP)?.run_components(components)
            });
        }
    }

    fn create_worker(self: &Arc<Self>, index: u8, records: Vec<LogRecord>) -> Components {
        let _scope = MemoryPart::Workers.enter_scope();
        let mailbox = self.workers[usize::from(index)].mailbox.clone();
        let workers = vec![Worker::new(self.clone(), index, mailbox, records)];
        Components { workers, ..Components::default() }
    }

    /// Starts the worker `index`, which is below `worker_count`, unless it is running. Returns its
    /// mailbox.
    pub(crate) fn start_worker(self: &Arc<Self>, index: u8) -> &Mailbox<worker::Message> {
        let worker = &self.workers[usize::from(index)];
        worker.start.call_once(|| {
            let components = self.create_worker(index, Vec::new());
            self.send_components(self.thread_loads.select_thread(), components);
        });
        &worker.mailbox
    }

    /// Moves `components` to the thread that runs `owner`.
    pub(crate) fn send_components(self: &Arc<Self>, owner: Owner, components: Components) {
        let components = Box::new(components);
        match owner {
            Owner::Links => self.start_links().send_message(links::Message::Components(components)),
            Owner::Worker(index) => (self.workers[usize::from(index)].mailbox)
                .send_message(worker::Message::Components(components)),
            Owner::Terminals(id) => self
                .get_terminals_mailbox(id)
                .send_message(terminals::Message::Components(components)),
        }
    }

    /// Returns whether `owner` has taken all its messages.
    pub(crate) fn is_running(&self, owner: Owner) -> bool {
        !match owner {
            Owner::Links => self.links.mailbox.is_pending(),
            Owner::Worker(index) => self.workers[usize::from(index)].mailbox.is_pending(),
            Owner::Terminals(id) => self.get_terminals_mailbox(id).is_pending(),
        }
    }

    pub(crate) fn get_terminals_mailbox(&self, id: ShardId) -> &Arc<Mailbox<terminals::Message>> {
        &self.terminals[usize::from(id.worker_index)][id.index]
    }

    /// Starts the thread of the links unless it is running, and returns their mailbox.
    pub(crate) fn start_links(self: &Arc<Self>) -> &Mailbox<links::Message> {
        self.links.start.call_once(|| {
            let (satellite, mailbox) = (self.clone(), self.links.mailbox.clone());
            self.threads.spawn_finite_thread("workers", move || {
                let links = Links::new(satellite.clone(), mailbox);
                Runner::new(satellite).context(NO_EVENT_LOOP)?.run_main_thread(links)
            });
        });
        &self.links.mailbox
    }

    /// Starts the admin thread unless it is running, and returns its mailbox.
    pub(crate) fn start_admin(self: &Arc<Self>) -> &Mailbox<admin::Message> {
        self.admin.start.call_once(|| {
            let (satellite, mailbox) = (self.clone(), self.admin.mailbox.clone());
            self.threads.spawn_thread("admin", move || admin::run_admin(satellite, mailbox));
        });
        &self.admin.mailbox
    }

    pub(crate) fn has_links(&self) -> bool {
        self.links.start.is_completed()
    }

    pub(crate) fn list_running_workers(&self) -> Vec<u8> {
        let is_running = |index: &u8| self.workers[usize::from(*index)].start.is_completed();
        (0..self.cluster.worker_count).filter(is_running).collect()
    }

    pub(crate) fn set_draining(&self, is_draining: bool) {
        tracing::info!(is_draining, "an operator changed the draining state");
        self.is_draining.store(is_draining, Relaxed);
        self.workers.iter().for_each(|worker| worker.mailbox.request_turn());
    }

    pub(crate) fn is_draining(&self) -> bool {
        self.is_draining.load(Relaxed)
    }

    pub(crate) fn is_disk_full(&self) -> bool {
        self.is_disk_full.load(Relaxed)
    }

    /// Returns the metrics of the disk. The values of equal names are to be added.
    pub(crate) fn list_storage_metrics(&self) -> Vec<(&'static str, u64)> {
        let is_full = self.is_disk_full() || self.directory.is_space_low();
        let lacks_upload_space = !is_full && self.directory.lacks_upload_space();
        let space =
            vec![("full_disks", is_full.into()), ("nearly_full_disks", lacks_upload_space.into())];
        let usage = self.disk_usage.list_metrics(self.directory.get_path());
        [space, usage, self.wal.list_metrics(), self.archive.list_metrics()].concat()
    }
}

fn dispatch_wal_event(
    event: WalEvent,
    layout: WorkerLayout,
    workers: &[LazyComponent<worker::Message>],
    sync_progress: &[SyncProgress],
    is_disk_full: &AtomicBool,
    threads: &Threads,
) {
    match event {
        WalEvent::Synced { worker, batch_number } => {
            if sync_progress[usize::from(worker)].record_sync(batch_number) {
                workers[usize::from(worker)].mailbox.request_turn();
            }
        }
        WalEvent::CheckpointRequested(group) => {
            let message = worker::Message::Input(Input::CheckpointRequested(group));
            workers[usize::from(group.select_worker(layout))].mailbox.send_message(message);
        }
        WalEvent::DiskFull(is_full) => {
            if is_full {
                tracing::error!("the disk is nearly full; refusing writes and giving cells away");
            } else {
                tracing::info!("the disk has free space again");
            }
            is_disk_full.store(is_full, Relaxed);
            workers.iter().for_each(|worker| worker.mailbox.request_turn());
        }
        WalEvent::Failed(error) => threads.report_failure(error.into()),
    }
}
