//! [`Maintenance`]: the archive store's background thread. It flushes and compacts, and removes
//! deleted text in time. Without such work it waits, and has no timer.
//!
//! A marker file is synced before a batch with an erasure, so that a restart cannot cancel the
//! purge. A purge first renames the marker, so that an erasure during the purge gets a new one.

use std::fs::{self, File};
use std::mem;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use super::database::Database;
use super::error::Failure;
use super::migration::KEYSPACES_DIRECTORY;
use super::{Store, tables};
use crate::StorageError;
use crate::directory::{create_directory, remove_if_present, sync_parent};
use crate::error::IoContext;
use crate::purge_timer::PurgeTimer;

const DUE_MARKER: &str = "purge-due";
const RUNNING_MARKER: &str = "purge-running";
const RETRY_INTERVAL: Duration = Duration::from_secs(10);

pub(super) struct Maintenance {
    directory: PathBuf,
    /// Holds the files of the latest corrupt store for an operator, until they are purged.
    corrupt_directory: PathBuf,
    state: Mutex<State>,
    has_work: Condvar,
}

struct State {
    thread: Option<JoinHandle<()>>,
    is_closed: bool,
    is_flush_requested: bool,
    /// Whether the marker of the next purge is synced.
    has_due_marker: bool,
    /// Runs from the first erasure that no purge covers.
    purge_timer: PurgeTimer,
    /// Runs while `corrupt_directory` exists.
    corrupt_files_timer: PurgeTimer,
}

impl State {
    fn get_remaining_time(&self) -> Option<Duration> {
        let timers = [self.purge_timer, self.corrupt_files_timer];
        timers.iter().filter_map(PurgeTimer::get_remaining_time).min()
    }
}

/// The work that is due. Each part stays due until it succeeds.
#[derive(Default, PartialEq)]
struct Tasks {
    delete_corrupt_files: bool,
    flush: bool,
    purge: bool,
}

impl Maintenance {
    pub(super) fn new(directory: &Path, deleted_text_retention: Duration) -> Self {
        let corrupt_directory = directory.with_extension("corrupt");
        let [mut purge_timer, mut corrupt_files_timer] =
            [PurgeTimer::new(deleted_text_retention); 2];
        // No store of an earlier format has ever been purged.
        for name in [DUE_MARKER, RUNNING_MARKER, KEYSPACES_DIRECTORY] {
            purge_timer.resume_from_file(&directory.join(name));
        }
        corrupt_files_timer.resume_from_file(&corrupt_directory);
        let state = Mutex::new(State {
            thread: None,
            is_closed: false,
            is_flush_requested: false,
            has_due_marker: false,
            purge_timer,
            corrupt_files_timer,
        });
        Self { directory: directory.into(), corrupt_directory, state, has_work: Condvar::new() }
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Makes the thread notice new work or a new deadline, and starts it if there is any.
    pub(super) fn wake_thread(store: &Arc<Store>) -> Result<(), StorageError> {
        let maintenance = &store.maintenance;
        let mut state = maintenance.lock_state();
        if state.thread.is_some() {
            maintenance.has_work.notify_one();
        } else if state.is_flush_requested || state.get_remaining_time().is_some() {
            let (builder, store) = (thread::Builder::new(), store.clone());
            let thread = builder.name("archive-tables".into()).spawn(move || run_tasks(&store));
            state.thread = Some(
                thread.describe_error("start the thread that maintains", &maintenance.directory)?,
            );
        }
        Ok(())
    }

    /// Waits for the current task, and ends the thread.
    pub(super) fn stop_thread(&self) {
        let mut state = self.lock_state();
        state.is_closed = true;
        let thread = state.thread.take();
        drop(state);
        self.has_work.notify_one();
        if let Some(thread) = thread {
            // The panic hook has already reported a panic of the thread.
            let _ = thread.join();
        }
    }

    pub(super) fn request_flush(&self) {
        self.lock_state().is_flush_requested = true;
    }

    /// Durably schedules a purge that starts after `erase` has returned.
    pub(super) fn run_erasure<T>(
        &self,
        erase: impl FnOnce() -> Result<T, Failure>,
    ) -> Result<T, Failure> {
        let mut state = self.lock_state();
        if !state.has_due_marker {
            let path = self.directory.join(DUE_MARKER);
            let marker = File::options().append(true).create(true).open(&path);
            marker.and_then(|marker| marker.sync_all()).describe_error("write", &path)?;
            sync_parent(&path)?;
            state.has_due_marker = true;
        }
        state.purge_timer.start();
        erase()
    }

    /// Moves the closed store's files out of the way, in place of those of an earlier corrupt store.
    pub(super) fn move_corrupt_files(&self) -> Result<(), StorageError> {
        let mut state = self.lock_state();
        state.has_due_marker = false;
        if !self.directory.try_exists().describe_error("find", &self.directory)? {
            return Ok(());
        }
        state.corrupt_files_timer.start();
        remove_if_present(&self.corrupt_directory)?;
        create_directory(&self.corrupt_directory)?;
        fs::rename(&self.directory, self.corrupt_directory.join("archive"))
            .describe_error("rename", &self.directory)?;
        sync_parent(&self.directory)
    }

    /// Waits until work is due, and adds it to `tasks`. Returns false once the store is closed.
    fn wait_for_tasks(&self, tasks: &mut Tasks) -> bool {
        let mut state = self.lock_state();
        if *tasks != Tasks::default() {
            let result =
                self.has_work.wait_timeout_while(state, RETRY_INTERVAL, |it| !it.is_closed);
            state = result.unwrap_or_else(PoisonError::into_inner).0;
        }
        loop {
            tasks.delete_corrupt_files |= state.corrupt_files_timer.take_expiry();
            tasks.flush |= mem::take(&mut state.is_flush_requested);
            tasks.purge |= state.purge_timer.take_expiry();
            if state.is_closed || *tasks != Tasks::default() {
                return !state.is_closed;
            }
            let timeout = state.get_remaining_time().unwrap_or(Duration::MAX);
            let result = self.has_work.wait_timeout(state, timeout);
            state = result.unwrap_or_else(PoisonError::into_inner).0;
        }
    }

    fn purge_deleted_text(&self, database: &Database) -> Result<(), Failure> {
        let [due_path, running_path] =
            [DUE_MARKER, RUNNING_MARKER].map(|name| self.directory.join(name));
        {
            let mut state = self.lock_state();
            state.has_due_marker = false;
            if due_path.exists() && !running_path.exists() {
                fs::rename(&due_path, &running_path).describe_error("rename", &due_path)?;
            }
        }
        database.purge_overwritten_values()?;
        remove_if_present(&running_path)?;
        Ok(sync_parent(&running_path)?)
    }
}

fn run_tasks(store: &Store) {
    let mut tasks = Tasks::default();
    while store.maintenance.wait_for_tasks(&mut tasks) {
        if let Err(error) = run_due_tasks(store, &mut tasks) {
            tracing::warn!(%error, "the maintenance of the archive store failed");
            // The next opening deletes the files of an incomplete flush or compaction.
            store.close_database();
        }
    }
}

fn run_due_tasks(store: &Store, tasks: &mut Tasks) -> Result<(), Box<dyn std::error::Error>> {
    let maintenance = &store.maintenance;
    if tasks.delete_corrupt_files {
        let _state = maintenance.lock_state();
        remove_if_present(&maintenance.corrupt_directory)?;
        sync_parent(&maintenance.corrupt_directory)?;
        tasks.delete_corrupt_files = false;
    }
    if tasks.flush {
        store.run_operation(|database| {
            // Compactions stop for the next flush, which resumes them.
            if database.needs_flush() {
                database.flush_memtable()?;
            }
            while tables::compact_next_level(&database.tree)? && !database.needs_flush() {}
            Ok(())
        })?;
        tasks.flush = false;
    }
    if tasks.purge {
        store.run_operation(|database| maintenance.purge_deleted_text(database))?;
        tasks.purge = false;
    }
    Ok(())
}
