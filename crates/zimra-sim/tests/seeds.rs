//! A fixed set of seeds passes, covers every fault and step, and replays exactly.

use std::collections::BTreeSet;
use std::process::Command;
use std::sync::{LazyLock, OnceLock};
use std::{env, thread};

use strum::VariantArray;
use zimra_sim::{
    FaultKind, Injection, Report, Step, Target, simulate_plane_loss, simulate_seed,
    simulate_turnover,
};

const SEED_COUNT: u64 = 120;
const THREAD_COUNT: u64 = 4;

static REPORTS: LazyLock<Vec<Report>> = LazyLock::new(|| {
    let spawn_thread = |first_seed| {
        let seeds = (first_seed..SEED_COUNT).step_by(THREAD_COUNT as usize);
        thread::spawn(|| Vec::from_iter(seeds.map(simulate_seed)))
    };
    let threads = Vec::from_iter((0..THREAD_COUNT).map(spawn_thread));
    threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
});

fn collect_distinct<T: Ord>(select: impl Fn(&Injection) -> T) -> Vec<T> {
    let injections = REPORTS.iter().flat_map(|report| &report.injections);
    injections.map(select).collect::<BTreeSet<_>>().into_iter().collect()
}

#[test]
fn fixed_seeds_pass() {
    for report in REPORTS.iter() {
        assert!(report.violations.is_empty(), "{report}");
    }
    let read_back_counts = REPORTS.iter().map(|report| report.statistics.read_back_write_count);
    assert!(read_back_counts.sum::<u64>() > 30 * SEED_COUNT);
}

#[test]
fn fixed_seeds_pass_while_satellites_are_destroyed_in_turn() {
    for report in (0..8).map(simulate_turnover) {
        assert!(report.violations.is_empty(), "{report}");
        assert!(report.statistics.read_back_write_count > 0, "{report}");
    }
}

#[test]
fn fixed_seeds_survive_the_loss_of_a_plane() {
    for report in (0..4).map(simulate_plane_loss) {
        assert!(report.violations.is_empty(), "{report}");
    }
}

#[test]
#[ignore = "takes up to two hours in a release build"]
#[should_panic(expected = "a retry signal that no fault explains")]
fn far_requests_succeed_in_100_000_seeds() {
    let failure = OnceLock::new();
    thread::scope(|scope| {
        for first_seed in 0..THREAD_COUNT {
            let failure = &failure;
            scope.spawn(move || {
                let seeds = (first_seed..100_000).step_by(THREAD_COUNT as usize);
                let mut reports = seeds.take_while(|_| failure.get().is_none()).map(simulate_seed);
                if let Some(report) = reports.find(|report| !report.violations.is_empty()) {
                    failure.get_or_init(|| report);
                }
            });
        }
    });
    if let Some(report) = failure.get() {
        panic!("{report}");
    }
}

#[test]
fn fixed_seeds_cover_every_fault_step_and_target() {
    assert_eq!(collect_distinct(|injection| injection.kind), FaultKind::VARIANTS);
    assert_eq!(collect_distinct(|injection| injection.step), Step::VARIANTS);
    assert_eq!(collect_distinct(|injection| injection.target), Target::VARIANTS);
}

#[test]
fn seed_replays_exactly() {
    for report in &REPORTS[..8] {
        assert_eq!(simulate_seed(report.seed), *report);
    }
    assert_ne!(REPORTS[0].traffic_hash, REPORTS[1].traffic_hash);
}

#[test]
fn trace_is_equal_in_two_processes() {
    let [first, second] = [(); 2].map(|()| {
        let mut command = Command::new(env::var_os("CARGO_BIN_EXE_zimra-sim").unwrap());
        let output = command.args(["--seed", "1", "--trace", "debug"]).output().unwrap();
        assert!(output.status.success());
        String::from_utf8(output.stdout).unwrap()
    });
    assert!(first.contains("SendMessage") && first.ends_with("1 of 1 seeds passed\n"));
    assert!(first == second, "the traces differ");
}
