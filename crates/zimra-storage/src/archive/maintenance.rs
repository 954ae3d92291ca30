//! [`Maintenance`]: starts the archive store's background thread, and tells it which tasks are due.
//!
//! A marker file is synced before a batch with an erasure, so that a restart cannot cancel the
//! purge. A purge first renames the marker, so that an erasure during the purge gets a new one.

use std::fs::{self, File};
use std::mem;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant, SystemTime};

use zimra_protocol::MemoryPart;

use super::Store;
use super::error::Failure;
use super::migration::KEYSPACES_DIRECTORY;
use super::old_tree::OLD_TREE_DIRECTORY;
use super::tasks::{RetryTimes, Task, run_tasks};
use crate::directory::{create_directory, remove_if_present, sync_parent};
use crate::error::IoContext;
use crate::purge_timer::{PurgeTimer, RetentionDeadline};
use crate::verification::draw_first_verification_time;
use crate::{Snapshot, StorageError};

const DUE_MARKER: &str = "purge-due";
const RUNNING_MARKER: &str = "purge-running";
/// The subdirectory of `corrupt_directory` that holds the files.
const CORRUPT_STORE_DIRECTORY: &str = "archive";

pub(super) struct Maintenance {
    directory: PathBuf,
    /// Holds the files of the latest corrupt store for an operator, until they are purged.
    corrupt_directory: PathBuf,
    pub(super) verification_interval: Duration,
    retention_deadline: RetentionDeadline,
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
    /// Has the deadline of the oldest purge that is incomplete.
    running_purge_timer: PurgeTimer,
    /// Runs while `corrupt_directory` exists.
    corrupt_files_timer: PurgeTimer,
    /// `None` while the store has no files.
    next_verification: Option<Instant>,
}

impl State {
    fn list_timers(&self) -> [PurgeTimer; 3] {
        [self.purge_timer, self.running_purge_timer, self.corrupt_files_timer]
    }

    /// Returns how long the thread may wait. An expired timer's task waits for `retry_time`.
    fn get_timeout(&self, retry_time: Option<Instant>) -> Option<Duration> {
        let timeouts = self.list_timers().map(|timer| timer.get_timeout());
        let timeouts =
            timeouts.into_iter().flatten().filter(|it| retry_time.is_none() || !it.is_zero());
        let times = self.next_verification.into_iter().chain(retry_time);
        timeouts.chain(times.map(|time| time.saturating_duration_since(Instant::now()))).min()
    }
}

impl Maintenance {
    pub(super) fn new(
        directory: &Path,
        deleted_text_retention: Duration,
        verification_interval: Duration,
    ) -> Self {
        let corrupt_directory = directory.with_extension("corrupt");
        let [mut purge_timer, running_purge_timer, mut corrupt_files_timer] =
            [PurgeTimer::new(deleted_text_retention); 3];
        // No store of an earlier format has ever been purged.
        for name in [DUE_MARKER, RUNNING_MARKER, KEYSPACES_DIRECTORY, OLD_TREE_DIRECTORY] {
            purge_timer.resume_from_file(&directory.join(name));
            corrupt_files_timer
                .resume_from_file(&corrupt_directory.join(CORRUPT_STORE_DIRECTORY).join(name));
        }
        corrupt_files_timer.resume_from_file(&corrupt_directory);
        let state = Mutex::new(State {
            thread: None,
            is_closed: false,
            is_flush_requested: false,
            has_due_marker: false,
            purge_timer,
            running_purge_timer,
            corrupt_files_timer,
            next_verification: directory
                .exists()
                .then(|| draw_first_verification_time(verification_interval)),
        });
        Self {
            directory: directory.into(),
            corrupt_directory,
            verification_interval,
            retention_deadline: RetentionDeadline::default(),
            state,
            has_work: Condvar::new(),
        }
    }

    pub(super) fn is_purge_overdue(&self) -> bool {
        self.retention_deadline.has_passed()
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Makes the thread notice new work or a new deadline, and starts it if there is any.
    pub(super) fn wake_thread(store: &Arc<Store>) -> Result<(), StorageError> {
        let maintenance = &store.maintenance;
        let mut state = maintenance.lock_state();
        maintenance.retention_deadline.update_from(&state.list_timers());
        if state.thread.is_some() || state.is_closed {
            maintenance.has_work.notify_one();
        } else if state.is_flush_requested || state.get_timeout(None).is_some() {
            let (builder, store) = (thread::Builder::new(), store.clone());
            let thread = builder.name("archive-tables".into()).spawn(move || {
                let _scope = MemoryPart::Archive.enter_scope();
                run_tasks(&store)
            });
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

    pub(super) fn schedule_verification(&self) {
        let draw_time = || draw_first_verification_time(self.verification_interval);
        self.lock_state().next_verification.get_or_insert_with(draw_time);
    }

    /// Has the files of a corrupt store deleted now, if there are any.
    pub(super) fn expire_corrupt_files(&self) {
        self.lock_state().corrupt_files_timer.expire_early();
        self.has_work.notify_one();
    }

    /// Durably schedules a purge that starts after `erase` has returned. Its timer runs from
    /// `start_time`, or from now.
    pub(super) fn run_erasure<T>(
        &self,
        start_time: Option<SystemTime>,
        erase: impl FnOnce() -> Result<T, Failure>,
    ) -> Result<T, Failure> {
        let (mut state, path) = (self.lock_state(), self.directory.join(DUE_MARKER));
        let marker_time = fs::metadata(&path).and_then(|it| it.modified()).ok();
        let earlier_time =
            start_time.filter(|&it| it < marker_time.unwrap_or_else(SystemTime::now));
        if !state.has_due_marker || earlier_time.is_some() {
            let write_marker = || {
                let marker = File::options().append(true).create(true).open(&path)?;
                earlier_time.map_or(Ok(()), |time| marker.set_modified(time))?;
                marker.sync_all()
            };
            write_marker().describe_error("write", &path)?;
            sync_parent(&path)?;
            state.has_due_marker = true;
        }
        if earlier_time.is_some() {
            state.purge_timer.resume_from_file(&path);
        }
        state.purge_timer.start();
        erase()
    }

    /// Moves the closed store's files out of the way, in place of those of an earlier corrupt store.
    /// They are deleted no later than they would have been purged.
    pub(super) fn move_corrupt_files(&self) -> Result<(), StorageError> {
        let mut state = self.lock_state();
        (state.has_due_marker, state.next_verification) = (false, None);
        let timers = state.list_timers();
        timers.into_iter().for_each(|timer| state.corrupt_files_timer.merge_deadline(timer));
        state.purge_timer.stop();
        state.running_purge_timer.stop();
        if !self.directory.try_exists().describe_error("find", &self.directory)? {
            return Ok(());
        }
        state.corrupt_files_timer.start();
        remove_if_present(&self.corrupt_directory)?;
        create_directory(&self.corrupt_directory)?;
        fs::rename(&self.directory, self.corrupt_directory.join(CORRUPT_STORE_DIRECTORY))
            .describe_error("rename", &self.directory)?;
        sync_parent(&self.directory)
    }

    /// Waits until tasks are due, and returns them, or `None` once the store is closed. A task in
    /// `retry_times` is due at its time there, and is then removed.
    pub(super) fn wait_for_tasks(&self, retry_times: &mut RetryTimes) -> Option<Vec<Task>> {
        let mut guard = self.lock_state();
        while !guard.is_closed {
            let (state, now) = (&mut *guard, Instant::now());
            state.purge_timer.transfer_expiry(&mut state.running_purge_timer);
            self.retention_deadline.update_from(&state.list_timers());
            let is_verification_due = state.next_verification.is_some_and(|time| time <= now);
            if is_verification_due {
                state.next_verification = Some(now + self.verification_interval);
            }
            let requests = [
                (Task::DeleteCorruptFiles, state.corrupt_files_timer.has_expired()),
                (Task::Verify, is_verification_due),
                (Task::Flush, mem::take(&mut state.is_flush_requested)),
                (Task::Purge, state.running_purge_timer.is_running()),
            ];
            let tasks = Vec::from_iter(requests.into_iter().filter_map(|(task, is_requested)| {
                retry_times.get(&task).map_or(is_requested, |time| *time <= now).then_some(task)
            }));
            if !tasks.is_empty() {
                retry_times.retain(|task, _| !tasks.contains(task));
                return Some(tasks);
            }
            let timeout = state.get_timeout(retry_times.values().min().copied());
            let result = self.has_work.wait_timeout(guard, timeout.unwrap_or(Duration::MAX));
            guard = result.unwrap_or_else(PoisonError::into_inner).0;
        }
        None
    }

    pub(super) fn delete_corrupt_files(&self) -> Result<(), StorageError> {
        let mut state = self.lock_state();
        remove_if_present(&self.corrupt_directory)?;
        sync_parent(&self.corrupt_directory)?;
        state.corrupt_files_timer.stop();
        Ok(())
    }

    /// Makes a purge due in `snapshot`, if one is due or running here.
    pub(super) fn link_purge_marker(&self, snapshot: &Snapshot) -> Result<(), StorageError> {
        // The first is renamed to the second.
        let paths = [DUE_MARKER, RUNNING_MARKER].map(|name| self.directory.join(name));
        if paths.iter().any(|path| path.exists()) {
            snapshot.add_empty_file(&paths[0])?;
        }
        Ok(())
    }

    pub(super) fn start_purge(&self) -> Result<(), StorageError> {
        let [due_path, running_path] =
            [DUE_MARKER, RUNNING_MARKER].map(|name| self.directory.join(name));
        let mut state = self.lock_state();
        state.has_due_marker = false;
        if running_path.exists() {
            remove_if_present(&due_path)?;
        } else if due_path.exists() {
            fs::rename(&due_path, &running_path).describe_error("rename", &due_path)?;
        }
        Ok(())
    }

    pub(super) fn finish_purge(&self) -> Result<(), StorageError> {
        let (mut state, running_path) = (self.lock_state(), self.directory.join(RUNNING_MARKER));
        remove_if_present(&running_path)?;
        // The purge does not cover an erasure that followed its start, even if that is due by now.
        state.purge_timer.resume_from_file(&self.directory.join(DUE_MARKER));
        sync_parent(&running_path)?;
        state.running_purge_timer.stop();
        Ok(())
    }
}
