//! [`Satellite`]: what the threads of one satellite share, and the start of each thread.

use std::io;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Once};
use std::time::Duration;

use anyhow::{Context, Result};
use zimra_config::{ClusterConfig, DataDirectory};
use zimra_core::{Input, NodeCore, SharedState, has_log_entries};
use zimra_orbit::Schedule;
use zimra_protocol::{IdCipher, LogRecord, SatelliteId, WorkerAddress};
use zimra_storage::{ArchiveStore, SatelliteDirectory, Wal, WalConfig, WalEvent};
use zimra_transport::{Credential, Network, Role, Service};

use crate::clock::Clock;
use crate::event_loop::{EventLoop, Mailbox};
use crate::jobs::JobPools;
use crate::lease_events::LeaseEvents;
use crate::threads::Threads;
use crate::{admin, worker};

/// The subdirectory of a satellite's disk that holds its archive store.
pub(crate) const ARCHIVE_DIRECTORY: &str = "archive";

/// A thread that starts when it is first needed.
struct LazyThread<M> {
    mailbox: Arc<Mailbox<M>>,
    start: Once,
}

impl<M> LazyThread<M> {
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
    pub(crate) wal: Wal,
    pub(crate) archive: Arc<ArchiveStore>,
    pub(crate) clock: Clock,
    pub(crate) jobs: JobPools,
    pub(crate) threads: Threads,
    pub(crate) lease_events: LeaseEvents,
    is_draining: AtomicBool,
    is_disk_full: Arc<AtomicBool>,
    workers: Arc<[LazyThread<worker::Message>]>,
    admin: LazyThread<admin::Message>,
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
        let deleted_text_retention = Duration::from_secs(cluster.deleted_text_retention_s.into());
        let archive_path = directory.get_path().join(ARCHIVE_DIRECTORY);
        let archive = Arc::new(ArchiveStore::open(&archive_path, deleted_text_retention)?);

        let workers: Arc<[_]> = (0..cluster.worker_count).map(|_| LazyThread::new()).collect();
        let is_disk_full = Arc::<AtomicBool>::default();
        let wal_config = WalConfig { deleted_text_retention, may_erase_text: has_log_entries };
        let (wal, replay) = Wal::open(&directory, wal_config, {
            let (workers, is_disk_full, threads) =
                (workers.clone(), is_disk_full.clone(), threads.clone());
            move |event| dispatch_wal_event(event, &workers, &is_disk_full, &threads)
        })?;
        tracing::info!(satellite = %id, record_count = replay.records.len(), "replayed the log");

        let satellite = Arc::new(Self {
            id,
            shared: SharedState::new(cipher, archive.clone()),
            network: Arc::new(Network::new(&credential, cluster.clone(), schedule.clone(), id)),
            clock: Clock::new(cluster.get_emulation()),
            jobs: JobPools::new(threads.clone()),
            launcher_directory,
            lease_events: LeaseEvents::default(),
            is_draining: AtomicBool::new(false),
            admin: LazyThread::new(),
            cluster,
            schedule,
            directory,
            wal,
            archive,
            threads,
            is_disk_full,
            workers,
        });
        Ok((satellite, replay.records))
    }

    /// Starts the workers that have `records` or a directory shard.
    pub(crate) fn start_initial_workers(self: &Arc<Self>, records: Vec<LogRecord>) {
        let mut records_by_worker = vec![Vec::new(); self.workers.len()];
        for record in records {
            let index = record.group.select_worker(self.cluster.worker_count);
            records_by_worker[usize::from(index)].push(record);
        }
        for (index, records) in (0..self.cluster.worker_count).zip(records_by_worker) {
            let address = WorkerAddress { satellite: self.id, worker: index };
            if !records.is_empty()
                || NodeCore::is_needed_at_start(&self.cluster, &self.schedule, address)
            {
                self.start_worker(index, records);
            }
        }
    }

    /// Starts the worker `index` with `records` unless it is running, and returns its mailbox.
    fn start_worker(
        self: &Arc<Self>,
        index: u8,
        records: Vec<LogRecord>,
    ) -> Option<&Mailbox<worker::Message>> {
        let thread = self.workers.get(usize::from(index))?;
        thread.start.call_once(|| {
            let (satellite, mailbox) = (self.clone(), thread.mailbox.clone());
            let body = move || worker::run_worker(satellite, index, mailbox, records);
            self.threads.spawn_thread(&format!("worker-{index}"), body);
        });
        Some(&thread.mailbox)
    }

    /// Starts the admin thread unless it is running, and returns its mailbox.
    pub(crate) fn start_admin(self: &Arc<Self>) -> &Mailbox<admin::Message> {
        self.admin.start.call_once(|| {
            let (satellite, mailbox) = (self.clone(), self.admin.mailbox.clone());
            self.threads.spawn_thread("admin", move || admin::run_admin(satellite, mailbox));
        });
        &self.admin.mailbox
    }

    /// Delivers `message` to the worker `index`, if the cluster has such a worker.
    pub(crate) fn send_to_worker(self: &Arc<Self>, index: u8, message: worker::Message) {
        if let Some(mailbox) = self.start_worker(index, Vec::new()) {
            mailbox.send_message(message);
        }
    }

    /// Like [`Self::send_to_worker`], but drops `message` if the worker's mailbox is full.
    pub(crate) fn offer_to_worker(self: &Arc<Self>, index: u8, message: worker::Message) {
        if let Some(mailbox) = self.start_worker(index, Vec::new()) {
            mailbox.offer_message(message);
        }
    }

    /// Creates the event loop of the worker `index`, or of one of its terminal threads.
    pub(crate) fn create_event_loop<M>(
        &self,
        index: u8,
        mailbox: Arc<Mailbox<M>>,
    ) -> io::Result<EventLoop<M>> {
        let poll_interval = Duration::from_millis(self.cluster.poll_interval_ms.into());
        EventLoop::new(self.network.clone(), Service::Worker(index), mailbox, poll_interval)
    }

    pub(crate) fn list_running_workers(&self) -> Vec<u8> {
        let is_running = |index: &u8| self.workers[usize::from(*index)].start.is_completed();
        (0..self.cluster.worker_count).filter(is_running).collect()
    }

    pub(crate) fn set_draining(&self, is_draining: bool) {
        tracing::info!(is_draining, "an operator changed the draining state");
        self.is_draining.store(is_draining, Relaxed);
        self.workers.iter().for_each(|thread| thread.mailbox.request_turn());
    }

    pub(crate) fn is_draining(&self) -> bool {
        self.is_draining.load(Relaxed)
    }

    pub(crate) fn is_disk_full(&self) -> bool {
        self.is_disk_full.load(Relaxed)
    }
}

fn dispatch_wal_event(
    event: WalEvent,
    workers: &[LazyThread<worker::Message>],
    is_disk_full: &AtomicBool,
    threads: &Threads,
) {
    let send_input = |index: u8, input| {
        workers[usize::from(index)].mailbox.send_message(worker::Message::Input(input));
    };
    match event {
        WalEvent::Synced { worker, batch_number } => {
            send_input(worker, Input::LogSynced { batch_number })
        }
        WalEvent::CheckpointRequested(group) => {
            send_input(group.select_worker(workers.len() as u8), Input::CheckpointRequested(group));
        }
        WalEvent::DiskFull(is_full) => {
            if is_full {
                tracing::error!("the disk is nearly full; refusing writes and giving cells away");
            } else {
                tracing::info!("the disk has free space again");
            }
            is_disk_full.store(is_full, Relaxed);
            workers.iter().for_each(|thread| thread.mailbox.request_turn());
        }
        WalEvent::Failed(error) => threads.report_failure(error.into()),
    }
}
