//! Measures what feeds cost one cell during one lease at peak load.
//!
//! `cargo bench -p zimra-social --bench feeds -- ACCOUNT_COUNT expand|merge`

mod merge_on_read;
mod workload;

use std::hash::{Hash, Hasher};
use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHasher;
use workload::{CELL, FLEET_ACCOUNT_COUNT, LEASE_S, Workload};
use zimra_protocol::import::{ImportBatch, ImportedAccount};
use zimra_protocol::{AccountKey, PostKey, StateMachine};
use zimra_social::CellState;
use zimra_social::outbox::{self, ApplyNotices};
use zimra_social::publishing::{AuthorHead, FeedPage, FeedRange, Notice};

const HISTORY_S: f64 = 4000.0;
const REPLICA_COUNT: u32 = 3;

trait Design {
    fn from_follows(following: &[Vec<AccountKey>]) -> Self;
    /// Runs on every replica.
    fn apply_posts(&mut self, posts: &[PostKey]);
    /// Runs on the holder only, after `apply_posts`.
    fn notify_readers(&mut self) {}
    /// Runs on every replica, once in ten leases.
    fn collect_garbage(&mut self) {}
    fn encode_checkpoint(&self) -> Vec<Bytes>;
    fn load_checkpoint(chunks: &[Bytes]) -> Self;
    fn select_page(&mut self, index: u32, range: FeedRange) -> FeedPage;
}

impl Design for CellState {
    fn from_follows(following: &[Vec<AccountKey>]) -> Self {
        let mut state = Self::from_cell(CELL);
        for (index, authors) in (0..).zip(following) {
            let following = authors.iter().map(|&author| (author, 0)).collect();
            let accounts = vec![ImportedAccount { index, following, ..Default::default() }];
            state.execute_command(ImportBatch { accounts, ..Default::default() }.into());
        }
        state
    }

    fn apply_posts(&mut self, posts: &[PostKey]) {
        for batch in posts.chunks(128) {
            let notices = batch.iter().map(|&PostKey { author, sequence }| {
                let head = AuthorHead { sequence, ..AuthorHead::default() };
                outbox::Notice::Publishing(Notice::Head(author, head))
            });
            self.execute_command(ApplyNotices(notices.collect()).into());
            for (&author, pending) in std::mem::take(&mut self.publishing.pending_expansions).iter()
            {
                let followers = self.publishing.feeds.list_followers(author).collect();
                let head = pending.head.clone();
                self.execute_command(
                    zimra_social::publishing::DeliverHead { author, head, followers }.into(),
                );
            }
        }
    }

    fn encode_checkpoint(&self) -> Vec<Bytes> {
        self.take_checkpoint().collect()
    }

    fn load_checkpoint(chunks: &[Bytes]) -> Self {
        let mut state = Self::from_cell(CELL);
        chunks.iter().for_each(|chunk| state.load_chunk(chunk).unwrap());
        state
    }

    fn select_page(&mut self, index: u32, range: FeedRange) -> FeedPage {
        self.publishing.feeds.get_feed(index).select_page(range, 20).unwrap()
    }
}

fn measure_time<T>(total: &mut Duration, run: impl FnOnce() -> T) -> T {
    let start = cpu_time::ThreadTime::now();
    let result = run();
    *total += start.elapsed();
    result
}

fn measure_lease<D: Design>(account_count: u32) {
    let mut workload = Workload::new(account_count);
    let [mut collecting, mut encoding, mut loading, mut first_loads] = [Duration::ZERO; 4];
    let [mut applying, mut notifying, mut reading] = [Duration::ZERO; 3];
    let mut previous = D::from_follows(&workload.following);
    previous.apply_posts(&workload.generate_posts(HISTORY_S));
    measure_time(&mut collecting, || previous.collect_garbage());
    let chunks = measure_time(&mut encoding, || previous.encode_checkpoint());
    let mut state = measure_time(&mut loading, || D::load_checkpoint(&chunks));

    let (mut boundaries, mut checksum) = (vec![0; account_count as usize], FxHasher::default());
    measure_time(&mut first_loads, || {
        for &index in &workload.online_indexes {
            boundaries[index as usize] = state.select_page(index, FeedRange::Newest).newer_boundary;
        }
    });
    let (mut post_count, mut load_count) = (0, 0);
    for _ in 0..LEASE_S as u32 {
        let (posts, loads) = (workload.generate_posts(1.0), workload.generate_loads(1.0));
        (post_count, load_count) = (post_count + posts.len(), load_count + loads.len());
        measure_time(&mut applying, || state.apply_posts(&posts));
        measure_time(&mut notifying, || state.notify_readers());
        measure_time(&mut reading, || {
            for (index, is_full_page) in loads {
                let boundary = &mut boundaries[index as usize];
                let range =
                    if is_full_page { FeedRange::Newest } else { FeedRange::Since(*boundary) };
                let page = state.select_page(index, range);
                *boundary = page.newer_boundary;
                std::hint::black_box(&page.items).len().hash(&mut checksum);
            }
        });
    }

    let accounts = account_count as usize;
    let checkpoint_bytes: usize = chunks.iter().map(Bytes::len).sum();
    println!("authors per account: {}", workload.newest_posts.len() / accounts);
    println!("checkpoint bytes per account: {}", checkpoint_bytes / accounts);
    println!("checksum of page lengths: {:016x}", checksum.finish());
    let replicas = f64::from(REPLICA_COUNT);
    for (name, duration, count, runs_per_lease) in [
        ("apply a notice", applying, post_count, replicas),
        ("notify readers", notifying, post_count, 1.0),
        ("collect an account", collecting, accounts, replicas / 10.0),
        ("encode an account", encoding, accounts, 1.0),
        ("load an account", loading, accounts, 1.0),
        ("first page of a lease", first_loads, workload.online_indexes.len(), 1.0),
        ("select a page", reading, load_count, 1.0),
    ] {
        let cores = duration.as_secs_f64() * runs_per_lease / LEASE_S * FLEET_ACCOUNT_COUNT
            / f64::from(account_count);
        println!(
            "{name:<22}{:>7} ns{cores:>7.2} cores at peak",
            duration.as_nanos() / count as u128
        );
    }
}

fn main() {
    let arguments: Vec<_> = std::env::args().collect();
    let account_count =
        arguments.iter().find_map(|argument| argument.parse().ok()).unwrap_or(2_000);
    if arguments.iter().any(|argument| argument == "merge") {
        measure_lease::<merge_on_read::MergingCell>(account_count);
    } else {
        measure_lease::<CellState>(account_count);
    }
}
