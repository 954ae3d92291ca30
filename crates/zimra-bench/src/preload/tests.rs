//! Compares the directories of offline preloads with each other, and with those of an online import.
//! The latter needs the `zimra` binary, which `cargo test --workspace` builds.

#[path = "../../tests/support/ports.rs"]
mod ports;

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use zimra_admin::{AdminClient, Cluster, Launcher};
use zimra_config::ClusterConfig;
use zimra_core::{CoreConfig, NodeCore, SharedState};
use zimra_protocol::import::ImportBatch;
use zimra_protocol::{
    CellId, GroupId, KeyValueStore, LogRecord, MonotonicTime, Now, SatelliteId, StateMachine,
    Timestamp, WorkerAddress, codec,
};
use zimra_service::MemoryStore;
use zimra_social::streams::{Audit, RecordAudit, SealBatch, TrimBatch};
use zimra_social::{AdvanceClock, CellState};
use zimra_storage::{ARCHIVE_DIRECTORY, ArchiveStore, SatelliteDirectory, Wal, WalConfig};

use self::ports::reserve_ports;
use super::offline::build_host;
use super::{HISTORY_AGE, ImportClient, import_population};
use crate::clock;
use crate::cluster::{load_cipher, wait_until_healthy};
use crate::local_cluster::LocalCluster;
use crate::parts::Part;
use crate::population::Population;
use crate::scenario::Scenario;

/// Every kind of account, small cells, and one cell with two partitions and several blocks.
const SCENARIO: &str = "
    scale = 0.00001
    [population]
    following_count = { mean = 20, sigma = 1 }
    centres = [{ location = { latitude = 23.8, longitude = 90.4 }, cell_count = 12, weight = 1 },
               { location = { latitude = -12.0, longitude = -77.0 }, cell_count = 12, weight = 1 }]
    celebrities = [{ location = { latitude = 6.5, longitude = 3.4 }, follower_count = 40, cell_count = 5, post_times_s = [] }]
    hot_groups = [{ location = { latitude = 6.5, longitude = 3.4 }, member_count = 6, cell_count = 2, sends_per_s = 1 }]
    regions.large = { location = { latitude = 6.5, longitude = 3.4 }, cell_count = 1, account_count = 2500 }
    regions.deep = { location = { latitude = 48.8, longitude = 2.3 }, cell_count = 1, account_count = 8, messages_per_conversation = 600 }";
const DAY: Duration = Duration::from_hours(24);
/// Later than every time that a test uses.
const FUTURE_TIME: Timestamp = Timestamp(1 << 53);

type Entries = Vec<(Vec<u8>, Vec<u8>)>;

fn create_population(cluster: &Cluster) -> Arc<Population> {
    Arc::new(Population::new(&Scenario::parse(SCENARIO, &[]).unwrap(), &cluster.schedule).unwrap())
}

fn read_log(cluster: &Cluster, satellite: SatelliteId) -> Vec<LogRecord> {
    let path = cluster.directory.get_satellite_directory(satellite);
    let directory = SatelliteDirectory::open(&path, &cluster.config.cluster_id, satellite).unwrap();
    let config = WalConfig {
        deleted_text_retention: DAY,
        may_erase_text: |_| false,
        verification_interval: DAY,
    };
    Wal::open(&directory, config, drop).unwrap().1.records
}

fn read_archive(cluster: &Cluster, satellite: SatelliteId) -> Entries {
    let path = cluster.directory.get_satellite_directory(satellite).join(ARCHIVE_DIRECTORY);
    let mut entries = Entries::new();
    let mut visit = |key: &[u8], value: &[u8]| {
        entries.push((key.to_vec(), value.to_vec()));
        ControlFlow::Continue(())
    };
    ArchiveStore::open(&path, DAY, DAY).unwrap().scan_range(&[0], &[u8::MAX], &mut visit).unwrap();
    entries
}

/// Recovers the replicas of all satellites, and returns the most advanced state of each cell.
fn read_cells(cluster: &Cluster) -> BTreeMap<CellId, CellState> {
    let mut replicas = BTreeMap::new();
    for satellite in cluster.config.constellation.list_satellites() {
        let config = CoreConfig {
            address: WorkerAddress { satellite, worker: 0 },
            cluster: cluster.config.clone(),
            schedule: cluster.schedule.clone(),
            shared: SharedState::in_memory(
                load_cipher(cluster).unwrap(),
                Arc::<MemoryStore>::default(),
            ),
            seed: [0; 32],
            replication: Default::default(),
            work_scale: 1,
        };
        let now = Now { wall: clock::get_time(), monotonic: MonotonicTime::default() };
        let core = NodeCore::new(config, read_log(cluster, satellite), now).unwrap();
        for group in core.list_groups() {
            let (GroupId::Cell { cell, .. }, Some(state)) = (group, core.get_cell_state(group))
            else {
                continue;
            };
            let mut copy = CellState::new(group);
            state.take_checkpoint().for_each(|chunk| copy.load_chunk(&chunk).unwrap());
            replicas.insert((cell, core.get_group_status(group).unwrap().last_position), copy);
        }
    }
    replicas.into_iter().map(|((cell, _), state)| (cell, state)).collect()
}

/// Returns the checkpoint of `state`, after commands have overwritten whatever depends on a clock.
fn encode_without_times(mut state: CellState) -> Vec<u8> {
    // The first advance dates the edit window of the import, unless a holder has. The second ends it.
    for hours in [1, 2] {
        state.execute_command(AdvanceClock(Timestamp(0) + Duration::from_hours(hours)).into());
    }
    for partition in Vec::from_iter(state.streams.list_partitions().map(|(number, _)| number)) {
        let manifest = state.streams.start_plan(partition, FUTURE_TIME).manifest;
        let version = manifest.version;
        state.execute_command(SealBatch { partition, manifest }.into());
        state.execute_command(TrimBatch { partition, version, is_under_replicated: false }.into());
        state.execute_command(RecordAudit { partition, audit: Audit::default() }.into());
    }
    state.take_checkpoint().flatten().collect()
}

/// Removes the versions, which are times, and the checksums over them. `docs/archive.md` has the layout.
fn remove_versions((mut key, value): (Vec<u8>, Vec<u8>)) -> (Vec<u8>, Vec<u8>) {
    const PARTITION_PREFIX_LENGTH: usize = 10;
    let version_count = if key[1] == b'm' { 2 } else { 1 };
    if key[1] == b'm' {
        key.truncate(PARTITION_PREFIX_LENGTH);
    }
    let mut encoding = &value[..value.len() - size_of::<u32>()];
    (0..version_count).for_each(|_| _ = codec::decode_next::<u64>(&mut encoding).unwrap());
    (key, encoding.to_vec())
}

async fn start_cluster(cluster: &Cluster) -> (Launcher, AdminClient) {
    let test_executable = std::env::current_exe().unwrap();
    let executable = test_executable.parent().unwrap().with_file_name("zimra");
    let launcher = Launcher::start(cluster, 0, &executable).unwrap();
    let admin = AdminClient::new(cluster).unwrap();
    wait_until_healthy(&admin, "waiting for the cluster").await.unwrap();
    (launcher, admin)
}

/// Archiving starts only after all imports, because otherwise its timing would select the batches.
async fn import_online(cluster: &Cluster, population: &Arc<Population>, time: Timestamp) {
    let (launcher, admin) = start_cluster(cluster).await;
    import_population(&admin, population, Part { index: 0, count: 1 }, time).await.unwrap();
    drop(launcher);
    let config = ClusterConfig { archive_tail_age_s: 1, ..(*cluster.config).clone() };
    let (_launcher, admin) = start_cluster(&cluster.update_config(config).unwrap()).await;
    let client = ImportClient::new(&admin);
    let imports = population.list_cell_ids().into_iter().map(async |cell| {
        client.archive_cell(cell).await?;
        // A further entry records on disk that its predecessors are committed.
        client.import_batches(cell, vec![ImportBatch::default()]).await
    });
    futures::future::try_join_all(imports).await.unwrap();
    wait_until_healthy(&admin, "waiting for replication").await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn offline_preload_equals_online_import() {
    let (directory, reservation) = (tempfile::tempdir().unwrap(), reserve_ports());
    let config = LocalCluster::build_config(reservation.local_addr().unwrap().port() + 1);
    let config = ClusterConfig { archive_tail_age_s: 3600, ..config };
    let online = Cluster::create(&directory.path().join("online"), config).unwrap();
    let offline = online.copy_to(&directory.path().join("offline")).unwrap();
    // The records are 10 s old.
    let time = clock::get_time() + HISTORY_AGE - Duration::from_secs(10);
    let population = create_population(&online);
    import_online(&online, &population, time).await;
    build_host(&offline, 0, &population, time).unwrap();

    let (mut expected_cells, cells) = (read_cells(&online), read_cells(&offline));
    assert_eq!(Vec::from_iter(cells.keys().copied()), population.list_cell_ids());
    for (cell, state) in cells {
        assert_eq!(state.get_account_count(), population.count_accounts(cell));
        let expected = encode_without_times(expected_cells.remove(&cell).unwrap());
        assert!(encode_without_times(state) == expected, "the states of cell {cell} differ");
    }
    let mut entry_count = 0;
    for satellite in online.config.constellation.list_satellites() {
        let [expected, entries] = [&online, &offline]
            .map(|it| Vec::from_iter(read_archive(it, satellite).into_iter().map(remove_versions)));
        assert!(entries == expected, "the archives of satellite {satellite} differ");
        entry_count += entries.len();
    }
    assert!(entry_count > 30_000, "the archives have only {entry_count} entries");
}

fn build_separate_hosts(root: &Path, time: Timestamp) -> Vec<Cluster> {
    let hosts = Vec::from_iter((1..=8).map(|number| format!("127.0.0.{number}")));
    let config = ClusterConfig { hosts, ..ClusterConfig::load_dev() };
    let cluster = Cluster::create(&root.join("original"), config).unwrap();
    let population = create_population(&cluster);
    let build_copy = |host: usize| {
        let copy = cluster.copy_to(&root.join(host.to_string())).unwrap();
        build_host(&copy, host, &population, time).map(|()| copy).unwrap()
    };
    (0..cluster.config.hosts.len()).map(build_copy).collect()
}

/// A host computes only the followers of its own cells, and only the records of those that it archives.
#[test]
fn separate_hosts_build_three_equal_copies_of_every_replica_and_archive_entry() {
    let directory = tempfile::tempdir().unwrap();
    let hosts = build_separate_hosts(directory.path(), clock::get_time());
    let (mut logs, mut entry_counts) = (BTreeMap::<_, BTreeMap<_, Vec<_>>>::new(), BTreeMap::new());
    for satellite in hosts[0].config.constellation.list_satellites() {
        let host = hosts[0].schedule.get_host(satellite);
        for (other, cluster) in hosts.iter().enumerate().filter(|(other, _)| *other != host) {
            let path = cluster.directory.get_satellite_directory(satellite);
            assert!(!path.exists(), "host {other} has satellite {satellite}");
        }
        for LogRecord { group, payload } in read_log(&hosts[host], satellite) {
            logs.entry(group).or_default().entry(satellite).or_default().push(payload);
        }
        for entry in read_archive(&hosts[host], satellite) {
            *entry_counts.entry(entry).or_insert(0) += 1;
        }
    }
    let cell_count = create_population(&hosts[0]).list_cell_ids().len();
    assert_eq!(logs.len(), cell_count + usize::from(hosts[0].config.directory_shard_count));
    for (group, replicas) in logs {
        let replicas = Vec::from_iter(replicas.into_values());
        let are_equal = replicas.iter().all(|replica| *replica == replicas[0]);
        assert!(replicas.len() == 3 && are_equal, "{group:?} lacks three equal replicas");
    }
    assert!(entry_counts.len() > 10_000 && entry_counts.values().all(|count| *count == 3));
}
