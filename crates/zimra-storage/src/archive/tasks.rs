//! What the archive store's background thread does. A task that fails is repeated later, and holds
//! up no other task meanwhile.

use std::error::Error;
use std::fs;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use lsm_tree::AbstractTree;
use rustc_hash::FxHashMap;
use zimra_protocol::StoreError;

use super::database::Database;
use super::error::Failure;
use super::old_tree::{OldTree, estimate_copy_bytes};
use super::reservation::Reservation;
use super::{Store, tables};
use crate::directory::remove_if_present;
use crate::error::IoContext;

const RETRY_INTERVAL: Duration = Duration::from_secs(10);
/// A compaction rewrites a whole level, so a store that flushes often gathers more tables for each.
const MIN_COMPACTION_AGE: Duration = Duration::from_secs(20);
/// Each verification reads this much of the tables for each second since the previous one.
const VERIFIED_BYTES_PER_SECOND: f64 = 1024.0 * 1024.0;
/// Holds the id of the last table that was verified, while a pass over the tables is incomplete.
const CURSOR_FILE: &str = "verification-cursor";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Task {
    DeleteCorruptFiles,
    Verify,
    /// Flushes the memtable if it is full, and runs the compactions that are due.
    Flush,
    Purge,
}

pub(super) type RetryTimes = FxHashMap<Task, Instant>;

pub(super) fn run_tasks(store: &Arc<Store>) {
    let mut retry_times = RetryTimes::default();
    let mut reservation = None;
    while let Some(tasks) = store.maintenance.wait_for_tasks(&mut retry_times) {
        // A reset of the store ends a purge between two steps.
        reservation.take_if(|_| !tasks.contains(&Task::Purge));
        for task in tasks {
            let Err(error) = run_task(store, task, &mut reservation) else { continue };
            tracing::warn!(?task, %error, "the maintenance of the archive store failed");
            if task == Task::DeleteCorruptFiles || !discard_if_corrupt(store) {
                // Purges that refused one another's reservation must not retry together.
                let delay = rand::random_range(RETRY_INTERVAL / 2..RETRY_INTERVAL);
                retry_times.insert(task, Instant::now() + delay);
            }
        }
    }
}

fn run_task(
    store: &Arc<Store>,
    task: Task,
    reservation: &mut Option<Reservation>,
) -> Result<(), Box<dyn Error>> {
    match task {
        Task::DeleteCorruptFiles => store.maintenance.delete_corrupt_files()?,
        Task::Verify => verify_files(store)?,
        Task::Flush => write_tables(store, |database| flush_and_compact(store, database))?,
        Task::Purge => *reservation = purge_deleted_text(store, reservation.take())?,
    }
    Ok(())
}

/// Moves a corrupt store's files away, so that their deletion does not wait for its reset. Returns
/// whether it did.
fn discard_if_corrupt(store: &Arc<Store>) -> bool {
    let mut database = store.lock_database();
    store.is_corrupt()
        && (store.discard_corrupt_files(&mut database))
            .inspect_err(|error| tracing::warn!(%error, "cannot move the corrupt archive store"))
            .is_ok()
}

/// Runs `operation`, and closes the database if it fails. The next opening deletes the files of an
/// incomplete flush or compaction.
fn write_tables<T>(
    store: &Arc<Store>,
    operation: impl FnOnce(&Database) -> Result<T, Failure>,
) -> Result<T, StoreError> {
    store.run_operation(operation).inspect_err(|_| store.close_database())
}

fn flush_and_compact(store: &Store, database: &Database) -> Result<(), Failure> {
    // A flush frees as much of the journal as it writes.
    if database.needs_flush() {
        database.flush_memtable()?;
    }
    // A copy has reserved no space for tables that wait.
    let min_age = if database.old_tree.is_some() { Duration::ZERO } else { MIN_COMPACTION_AGE };
    // Compactions stop for the next flush, which resumes them. A full disk admits no new batch.
    while store.require_space(0).is_ok()
        && tables::compact_next_level(&database.tree, min_age)?
        && !database.needs_flush()
    {}
    Ok(())
}

/// Rewrites all tables at once if there is room for that, and otherwise starts or continues a copy.
/// Returns the `reservation` of a copy that is incomplete.
fn purge_deleted_text(
    store: &Arc<Store>,
    reservation: Option<Reservation>,
) -> Result<Option<Reservation>, StoreError> {
    if store.run_operation(|database| Ok(database.old_tree.is_some()))? {
        return continue_copy(store).map(|has_more| reservation.filter(|_| has_more));
    }
    drop(reservation);
    // The space is tested before any flush, or each attempt would add a table.
    let (reservation, needs_copy) = store.run_operation(|Database { tree, .. }| {
        let (size_bytes, copy_bytes) = (tree.disk_space(), estimate_copy_bytes(tree));
        let plan = match reserve_space(store, size_bytes) {
            Err(_) if copy_bytes < size_bytes => (reserve_space(store, copy_bytes)?, true),
            reservation => (reservation?, false),
        };
        store.maintenance.start_purge()?;
        Ok(plan)
    })?;
    if needs_copy {
        store.run_exclusive_operation(|database| {
            database.empty_journal()?;
            drop(database);
            OldTree::create(&store.directory).map(|()| None)
        })?;
        return Ok(Some(reservation));
    }
    write_tables(store, Database::purge_overwritten_values)?;
    store.run_exclusive_operation(|database| {
        tables::delete_replaced_tables(&database.tree)?;
        drop(reservation);
        store.maintenance.finish_purge()?;
        Ok(Some(database))
    })?;
    Ok(None)
}

/// Fails unless `size_bytes` are free beside what the host's other purges have reserved.
fn reserve_space(store: &Store, size_bytes: u64) -> Result<Reservation, Failure> {
    // A full disk gets no further file.
    store.require_space(size_bytes)?;
    let reservation = Reservation::create(&store.directory, size_bytes)?;
    store.require_space(size_bytes + reservation.sum_other_reservations())?;
    Ok(reservation)
}

/// Runs one step of the copy, so that other tasks can run between steps. Returns whether more follow.
fn continue_copy(store: &Arc<Store>) -> Result<bool, StoreError> {
    store.run_operation(|_| store.require_space(0))?;
    let has_more = write_tables(store, |database| {
        flush_and_compact(store, database)?;
        database.copy_old_entries()
    })?;
    if has_more {
        return Ok(true);
    }
    store.run_exclusive_operation(|database| {
        // A reset may have replaced the store since the last step.
        if database.old_tree.is_none() {
            return Ok(Some(database));
        }
        database.empty_journal()?;
        drop(database);
        OldTree::delete(&store.directory)?;
        store.maintenance.finish_purge()?;
        Ok(None)
    })?;
    Ok(false)
}

fn verify_files(store: &Arc<Store>) -> Result<(), StoreError> {
    // The database stays open after a failure, because its memory may have the only intact copy.
    let is_repaired = store.run_operation(|database| {
        let mut is_repaired = database.repair_journal()?;
        for tree in database.list_trees() {
            is_repaired |= tables::repair_table_list(tree)?;
        }
        Ok(is_repaired)
    })?;
    if is_repaired {
        let directory = store.directory.display();
        tracing::warn!(%directory, "rewrote damaged files of the archive store from memory");
        store.repair_count.fetch_add(1, Relaxed);
        store.maintenance.request_flush();
    }
    store.run_operation(|database| verify_tables(store, database))
}

/// Continues the pass over the tables. It goes from the newest to the oldest, so that new tables
/// cannot keep it from ending, and its cursor survives a restart.
fn verify_tables(store: &Store, database: &Database) -> Result<(), Failure> {
    let cursor_path = store.directory.join(CURSOR_FILE);
    let cursor = fs::read_to_string(&cursor_path).ok().and_then(|text| text.parse().ok());
    let mut end_id = cursor.unwrap_or(u64::MAX);
    let interval = store.maintenance.verification_interval;
    let mut remaining_bytes = interval.as_secs_f64() * VERIFIED_BYTES_PER_SECOND;
    while remaining_bytes > 0.0 {
        let Some((id, size_bytes)) = tables::verify_next_table(&database.list_trees(), end_id)?
        else {
            return Ok(remove_if_present(&cursor_path)?);
        };
        (end_id, remaining_bytes) = (id, remaining_bytes - size_bytes as f64);
    }
    Ok(fs::write(&cursor_path, end_id.to_string()).describe_error("write", &cursor_path)?)
}
