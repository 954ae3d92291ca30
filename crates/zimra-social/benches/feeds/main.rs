//! Measures the CPU time that feeds cost one cell during one lease at peak load.
//!
//! `cargo bench -p zimra-social --bench feeds -- ACCOUNT_COUNT`

mod workload;

use std::time::Duration;

use bytes::Bytes;
use workload::{CELL, FLEET_ACCOUNT_COUNT, LEASE_S, Workload};
use zimra_protocol::import::{ImportBatch, ImportedAccount};
use zimra_protocol::{AccountKey, PostKey, StateMachine};
use zimra_social::CellState;
use zimra_social::outbox::{self, ApplyNotices};
use zimra_social::publishing::{AuthorHead, DeliverHead, FeedRange, Notice};

const DEFAULT_ACCOUNT_COUNT: u32 = 2_000;
/// The posts of this period fill the feeds before the measured lease.
const HISTORY_S: f64 = 4000.0;
const REPLICA_COUNT: u32 = 3;

fn import_follows(following: &[Vec<AccountKey>]) -> CellState {
    let mut state = CellState::from_cell(CELL);
    for (index, authors) in (0..).zip(following) {
        let following = authors.iter().map(|&author| (author, 0)).collect();
        let accounts = vec![ImportedAccount { index, following, ..Default::default() }];
        state.execute_command(ImportBatch { accounts, ..Default::default() }.into());
    }
    state
}

/// Applies the notices of `posts`, and the commands by which a holder completes large expansions.
fn apply_posts(state: &mut CellState, posts: &[PostKey]) {
    for batch in posts.chunks(128) {
        let notices = batch.iter().map(|&PostKey { author, sequence }| {
            let head = AuthorHead { sequence, ..AuthorHead::default() };
            outbox::Notice::Publishing(Notice::Head(author, head))
        });
        state.execute_command(ApplyNotices(notices.collect()).into());
        for (&author, pending) in std::mem::take(&mut state.publishing.pending_expansions).iter() {
            let followers = state.publishing.feeds.list_followers(author).collect();
            let command = DeliverHead { author, head: pending.head.clone(), followers };
            state.execute_command(command.into());
        }
    }
}

fn select_pages(state: &CellState, loads: &[(u32, bool)], boundaries: &mut [u64]) {
    for &(index, is_full_page) in loads {
        let boundary = &mut boundaries[index as usize];
        let range = if is_full_page { FeedRange::Newest } else { FeedRange::Since(*boundary) };
        let page = state.publishing.feeds.get_feed(index).select_page(range, 20).unwrap();
        *boundary = std::hint::black_box(&page).newer_boundary;
    }
}

fn measure_time<T>(total: &mut Duration, run: impl FnOnce() -> T) -> T {
    let start = cpu_time::ThreadTime::now();
    let result = run();
    *total += start.elapsed();
    result
}

fn main() {
    let account_count = std::env::args()
        .find_map(|argument| argument.parse().ok())
        .unwrap_or(DEFAULT_ACCOUNT_COUNT);
    let mut workload = Workload::new(account_count);
    let mut previous = import_follows(&workload.following);
    apply_posts(&mut previous, &workload.generate_posts(HISTORY_S));

    let [mut encoding, mut loading, mut applying, mut reading] = [Duration::ZERO; 4];
    let chunks: Vec<_> = measure_time(&mut encoding, || previous.take_checkpoint().collect());
    let mut state = CellState::from_cell(CELL);
    measure_time(&mut loading, || chunks.iter().for_each(|chunk| state.load_chunk(chunk).unwrap()));

    let mut boundaries = vec![0; account_count as usize];
    let first_loads: Vec<_> = workload.online_indexes.iter().map(|&index| (index, true)).collect();
    select_pages(&state, &first_loads, &mut boundaries);
    let (mut post_count, mut load_count) = (0, 0);
    for _ in 0..LEASE_S as u32 {
        let (posts, loads) = (workload.generate_posts(1.0), workload.generate_loads(1.0));
        post_count += posts.len() as u32;
        load_count += loads.len() as u32;
        measure_time(&mut applying, || apply_posts(&mut state, &posts));
        measure_time(&mut reading, || select_pages(&state, &loads, &mut boundaries));
    }

    let checkpoint_bytes: usize = chunks.iter().map(Bytes::len).sum();
    println!("checkpoint bytes per account: {}", checkpoint_bytes / account_count as usize);
    let cell_count = FLEET_ACCOUNT_COUNT / f64::from(account_count);
    for (name, duration, count, run_count) in [
        ("apply a notice", applying, post_count, REPLICA_COUNT),
        ("encode an account", encoding, account_count, 1),
        ("load an account", loading, account_count, 1),
        ("select a page", reading, load_count, 1),
    ] {
        let core_count = (duration * run_count).as_secs_f64() / LEASE_S * cell_count;
        println!(
            "{name:<18}{:>7} ns{core_count:>7.2} cores at peak",
            (duration / count).as_nanos()
        );
    }
}
