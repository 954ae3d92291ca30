//! Seeded random placements and faults.
//!
//! `ZIMRA_SEED_COUNT` and `ZIMRA_FIRST_SEED` select the seeds. `ZIMRA_TRACE=1` prints every frame.

use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};

use super::harness::{Cluster, GROUP, build_placement, from_ms, read_option};
use crate::{Config, Defect, set_defect};

const ROUND_COUNT: usize = 3;
const FAULTS_PER_ROUND: usize = 25;

/// Runs rounds of faults, each with one satellite whose disk may be bad, and each followed by
/// convergence.
fn run_seed(seed: u64, defect: Option<Defect>) -> (Cluster, Result<(), String>) {
    run_rounds(defect, |config| match seed % 4 {
        0 => Cluster::start_fixed(config, seed),
        extra_count => Cluster::start_with(3 + extra_count as usize, config, seed),
    })
}

fn run_rounds(
    defect: Option<Defect>,
    start_cluster: impl FnOnce(Config) -> Cluster,
) -> (Cluster, Result<(), String>) {
    // Small bounds make compaction and checkpoints frequent.
    let config = Config {
        max_log_bytes: 2000,
        checkpoint_interval_bytes: 1500,
        staging_bytes_per_second: 2 << 20,
        ..Config::default()
    };
    let mut cluster = start_cluster(config);
    cluster.panics_on_violation = false;
    // A defect must show in what a client can observe.
    cluster.checker.ignores_hints = defect.is_some();
    set_defect(defect);
    let result = (0..ROUND_COUNT).try_for_each(|_| {
        cluster.latency = from_ms(*[1, 3, 3, 15, 150].choose(&mut cluster.random).unwrap());
        let bad_node = cluster.random.random_range(0..cluster.nodes.len());
        for _ in 0..FAULTS_PER_ROUND {
            if cluster.nodes.len() > 3 && cluster.random.random_bool(0.4) {
                change_placement(&mut cluster);
                run_briefly(&mut cluster);
            }
            inject_fault(&mut cluster, bad_node);
            run_briefly(&mut cluster);
        }
        cluster.heal_and_check()
    });
    set_defect(None);
    (cluster, result)
}

/// Cuts the holder off for a whole failover under load, which the short faults rarely do.
fn depose_holder(cluster: &mut Cluster) -> Result<(), String> {
    cluster.isolate(cluster.find_readable().unwrap());
    cluster.run_under_load(from_ms(3000), from_ms(200), 0);
    cluster.heal_and_check()
}

fn run_briefly(cluster: &mut Cluster) {
    let max_duration = from_ms(*[2, 10, 50, 700].choose(&mut cluster.random).unwrap());
    for _ in 0..cluster.random.random_range(0..4) {
        if cluster.random.random_bool(0.6) {
            cluster.propose_everywhere(0);
        }
        let duration = cluster.random.random_range(from_ms(0)..max_duration);
        cluster.run_for(duration);
    }
}

fn change_placement(cluster: &mut Cluster) {
    let mut nodes: Vec<usize> = (0..cluster.nodes.len()).collect();
    nodes.shuffle(&mut cluster.random);
    let learners = &nodes[3..cluster.random.random_range(3..=4)];
    cluster.set_placement(build_placement(nodes[0], [nodes[0], nodes[1], nodes[2]], learners));
}

fn inject_fault(cluster: &mut Cluster, bad_node: usize) {
    let [mut node, other] = [(); 2].map(|()| cluster.random.random_range(0..cluster.nodes.len()));
    if cluster.random.random_bool(0.3) {
        node = cluster.find_readable().unwrap_or(node);
    }
    match cluster.random.random_range(0..40) {
        0..3 => cluster.crash(node),
        3..7 => cluster.restart(node),
        7..9 => cluster.restart_all(),
        9..13 => {
            let operation_count = cluster.count_operations(bad_node);
            let max_lost_count = *[5, 50, 2 * operation_count].choose(&mut cluster.random).unwrap();
            let lost_count = cluster.random.random_range(0..=max_lost_count);
            cluster.restart_with_old_disk(bad_node, operation_count.saturating_sub(lost_count));
        }
        13..16 => cluster.isolate(node),
        16..20 => _ = cluster.cut_links.insert((node, other)),
        20..22 => cluster.loss_probability = cluster.random.random_range(0.0..0.3),
        22..24 => {
            let duration = from_ms(cluster.random.random_range(0..2000));
            cluster.nodes[node].paused_until = cluster.now + duration;
        }
        24..26 => {
            let latency_ms = *[5, 100, 3000].choose(&mut cluster.random).unwrap();
            cluster.nodes[node].disk.latency = from_ms(latency_ms);
        }
        26..28 => cluster.nodes[node].engine.iter_mut().for_each(|it| it.request_checkpoint(GROUP)),
        28 => cluster.run_for(cluster.config.orphan_timeout),
        _ => cluster.heal(),
    }
}

#[test]
fn random_faults_preserve_safety_and_progress() {
    let first_seed = read_option("ZIMRA_FIRST_SEED", 0);
    for seed in first_seed..first_seed + read_option("ZIMRA_SEED_COUNT", 200) {
        let (mut cluster, result) = run_seed(seed, None);
        if let Err(error) = result.and_then(|()| depose_holder(&mut cluster)) {
            panic!("seed {seed}: {error}");
        }
    }
}

#[test]
fn random_faults_preserve_a_fixed_group_that_leaves_its_founders() {
    let first_seed = read_option("ZIMRA_FIRST_SEED", 0);
    for seed in first_seed..first_seed + read_option("ZIMRA_SEED_COUNT", 100) {
        let (_, result) = run_rounds(None, |config| {
            let mut cluster = Cluster::new(4 + seed as usize % 4, config, seed);
            cluster.is_fixed = true;
            cluster.heal_and_check().unwrap();
            cluster
        });
        assert_eq!(result, Ok(()), "seed {seed}");
    }
}

#[test]
fn random_faults_expose_each_deliberate_defect() {
    for defect in [
        Defect::AcknowledgeBeforeSecondSync,
        Defect::AcceptOldLease,
        Defect::ReadWithoutLease,
        Defect::VoteFromOldDisk,
    ] {
        let violation = (0..200)
            .find_map(|seed| Some((seed, run_seed(seed, Some(defect)).0.checker.violation?)));
        println!("{defect:?}: {violation:?}");
        assert!(violation.is_some(), "{defect:?} caused no violation");
    }
}
