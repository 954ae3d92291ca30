//! Builds the satellites' directories of one host, without a running cluster.
//!
//! Each cell is built by the product's own state machine, archiver and encoders, from the seed and a
//! time alone. So all hosts that have a replica or an archive copy of a cell build the same one.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, mpsc};
use std::{mem, thread};

use anyhow::{Result, bail};
use futures::executor::block_on;
use indicatif::ProgressBar;
use rayon::prelude::*;
use tokio::sync::Semaphore;
use zimra_admin::Cluster;
use zimra_core::ReplicaImage;
use zimra_protocol::import::{ImportBatch, ImportedAccount};
use zimra_protocol::{CellId, SatelliteId, Timestamp};
use zimra_service::{PartitionImage, select_first_archive_shard};
use zimra_social::streams::StreamId;
use zimra_social::{CellState, Command, Outcome};

use super::disks::Disks;
use super::identity::compute_attempt;
use super::items::{Content, ItemSource};
use super::{list_blocks, start_progress};
use crate::cluster::load_cipher;
use crate::population::{AccountBlock, Population};

/// Bounds the memory of the cells that are built at once, which is about 10 KB for each account.
const ACCOUNTS_PER_THREAD: u32 = 16 * 1024;
/// The blocks of one cell that are generated while their predecessors are applied.
const BLOCKS_PER_STEP: usize = 8;
/// Lets the feeds proceed while a partition is archived.
const QUEUED_STEP_COUNT: usize = 3;

/// A cell of which this host has a replica or an archive copy.
struct CellJob {
    cell: CellId,
    account_count: u32,
    voters: [SatelliteId; 3],
    content: Content,
    /// The archive holders on this host.
    holders: BTreeSet<SatelliteId>,
}

struct Builder<'a> {
    cluster: &'a Cluster,
    source: ItemSource,
    disks: &'a Disks,
    attempt: u32,
    time: Timestamp,
    progress: ProgressBar,
}

/// Writes `population` to the satellites of the host with index `host`, for a start at about `time`.
pub(super) fn build_host(
    cluster: &Cluster,
    host: usize,
    population: &Arc<Population>,
    time: Timestamp,
) -> Result<()> {
    let (cipher, jobs) = (load_cipher(cluster)?, plan_jobs(cluster, host, population, time));
    let list_cells = |is_listed: fn(&&CellJob) -> bool| {
        Vec::from_iter(jobs.iter().filter(is_listed).map(|job| job.cell))
    };
    let (attempt, shard_count) =
        (compute_attempt(population, time), cluster.config.directory_shard_count);
    let holders = jobs.iter().flat_map(|job| job.holders.iter().copied());
    Disks::write_directories(cluster, host, holders, |disks| {
        let progress = start_progress("preloading", population, &list_cells(|_| true));
        let cells = population.list_cell_ids();
        for image in ReplicaImage::build_directory(&cluster.schedule, shard_count, &cells, attempt)
        {
            disks.add_replica(image);
        }
        let replicated_cells = list_cells(|job| job.content == Content::All);
        let source = ItemSource::new(population.clone(), cipher, time, &replicated_cells);
        Builder { cluster, source, disks, attempt, time, progress }.run_jobs(&jobs)
    })
}

fn plan_jobs(
    cluster: &Cluster,
    host: usize,
    population: &Population,
    time: Timestamp,
) -> Vec<CellJob> {
    let schedule = &cluster.schedule;
    let is_local = |satellite: &SatelliteId| schedule.get_host(*satellite) == host;
    let plan_job = |cell| {
        let account_count = population.count_accounts(cell);
        let voters = ReplicaImage::select_voters(schedule, cell, time);
        let mut holders = PartitionImage::list_cell_holders(schedule, cell, account_count);
        holders.retain(is_local);
        let content = if voters.iter().any(is_local) { Content::All } else { Content::Records };
        (content == Content::All || !holders.is_empty()).then_some(CellJob {
            cell,
            account_count,
            voters,
            content,
            holders,
        })
    };
    let mut jobs: Vec<_> =
        population.list_cell_ids().into_par_iter().filter_map(plan_job).collect();
    // Cells with several partitions take longest. The others complete one archive shard after
    // another, so that the disk writes throughout.
    jobs.sort_by_cached_key(|job| {
        let shard = select_first_archive_shard(job.cell, cluster.config.archive_shard_count);
        (Reverse((find_partition(job.account_count) > 0).then_some(job.account_count)), shard)
    });
    jobs
}

impl Builder<'_> {
    fn run_jobs(&self, jobs: &[CellJob]) -> Result<()> {
        let thread_count = rayon::current_num_threads();
        let max_account_count = ACCOUNTS_PER_THREAD * thread_count as u32;
        let (queue, accounts) =
            (Mutex::new(jobs.iter()), Semaphore::new(max_account_count as usize));
        let pop_job = || queue.lock().expect("no holder of the lock panics").next();
        let run_thread = || {
            while let Some(job) = pop_job().filter(|_| !self.disks.has_failed()) {
                let _permit =
                    block_on(accounts.acquire_many(job.account_count.min(max_account_count)));
                self.build_cell(job)?;
            }
            Ok(())
        };
        // They are not rayon's threads, because they wait for those and for the disk.
        thread::scope(|scope| {
            let threads = Vec::from_iter((0..thread_count).map(|_| scope.spawn(run_thread)));
            threads.into_iter().try_for_each(|it| it.join().expect("the thread does not panic"))
        })
    }

    fn build_cell(&self, job: &CellJob) -> Result<()> {
        let blocks = Vec::from_iter(list_blocks(&self.source.population, job.cell));
        let state = match &blocks[..] {
            [block] => {
                let batches = self.source.generate_batches(block, job.content);
                self.import_records(job, [batches], |image| self.disks.add_partition(image))?
            }
            _ => self.build_large_cell(job, &blocks)?,
        };
        job.holders.iter().for_each(|holder| self.disks.finish_archived_cell(*holder));
        if job.content == Content::All {
            self.disks.add_replica(ReplicaImage::from_cell(&state, self.attempt, job.voters));
        }
        self.progress.inc(job.account_count.into());
        if blocks.len() > 1 {
            discard_state(state);
        }
        Ok(())
    }

    /// A state machine is sequential, so two of them divide a large cell: one has the follows and
    /// feeds, and the other all else. All other threads generate their input.
    fn build_large_cell(&self, job: &CellJob, blocks: &[AccountBlock]) -> Result<CellState> {
        let (feed_sender, feed_steps) = mpsc::sync_channel(QUEUED_STEP_COUNT);
        let (record_sender, record_steps) = mpsc::sync_channel(QUEUED_STEP_COUNT);
        let generate_steps = move || {
            blocks.chunks(BLOCKS_PER_STEP).try_for_each(|step| {
                let (feeds, records): (Vec<_>, Vec<_>) = (step.par_iter())
                    .flat_map_iter(|block| self.source.generate_batches(block, job.content))
                    .map(|mut batch| (split_off_feeds(&mut batch), batch))
                    .unzip();
                if job.content == Content::All {
                    feed_sender.send(feeds).ok()?;
                }
                record_sender.send(records).ok()
            })
        };
        thread::scope(|scope| {
            scope.spawn(generate_steps);
            let feed_thread = scope.spawn(|| {
                let mut state = ReplicaImage::create_cell_state(job.cell);
                feed_steps
                    .into_iter()
                    .try_for_each(|it| apply_batches(&mut state, it))
                    .map(|()| state)
            });
            let mut state = self.import_records(job, record_steps, |image| {
                scope.spawn(|| self.disks.add_partition(image));
            })?;
            let mut feed_state = feed_thread.join().expect("the thread does not panic")?;
            mem::swap(&mut state.publishing, &mut feed_state.publishing);
            discard_state(feed_state);
            Ok(state)
        })
    }

    /// Applies `steps`, and archives each partition as soon as it is complete, so that its memory is reused.
    fn import_records(
        &self,
        job: &CellJob,
        steps: impl IntoIterator<Item = Vec<ImportBatch>>,
        store_partition: impl Fn(PartitionImage),
    ) -> Result<CellState> {
        let Cluster { config, schedule, .. } = self.cluster;
        let (mut state, mut next_number) = (ReplicaImage::create_cell_state(job.cell), 0);
        for batches in steps {
            apply_batches(&mut state, batches)?;
            let owner = state.get_account_count();
            let open_number = find_partition(owner);
            let end_number = open_number + u32::from(owner == job.account_count);
            for number in mem::replace(&mut next_number, end_number)..end_number {
                if state.streams.get_partition(number).is_some() {
                    store_partition(PartitionImage::take_records(
                        &mut state, number, config, schedule, self.time,
                    ));
                }
            }
        }
        Ok(state)
    }
}

/// Returns the number of the partition with the streams of the account whose index is `owner`.
fn find_partition(owner: u32) -> u32 {
    StreamId { owner, discriminator: 0 }.get_partition()
}

fn apply_batches(state: &mut CellState, batches: Vec<ImportBatch>) -> Result<()> {
    for batch in batches {
        if let Outcome::Refused(error) = state.execute_command(Command::Import(batch)).outcome {
            bail!("cannot import into cell {}: {error}", state.cell);
        }
    }
    Ok(())
}

/// Moves the follows and feeds of `batch` to a batch of their own, whose posts have no text.
fn split_off_feeds(batch: &mut ImportBatch) -> ImportBatch {
    let accounts = batch.accounts.iter_mut().map(|account| ImportedAccount {
        index: account.index,
        posts: vec![String::new(); account.posts.len()],
        following: mem::take(&mut account.following),
        follower_cells: mem::take(&mut account.follower_cells),
        feed: mem::take(&mut account.feed),
        ..ImportedAccount::default()
    });
    ImportBatch {
        created_at: batch.created_at,
        accounts: accounts.collect(),
        ..ImportBatch::default()
    }
}

/// Freeing a large state takes seconds, for which nothing needs to wait.
fn discard_state(state: CellState) {
    rayon::spawn(|| drop(state));
}
