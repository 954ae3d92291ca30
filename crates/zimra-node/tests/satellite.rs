//! One satellite without replicas, run in this process and used through its port.

use std::net::TcpListener;
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};

use tempfile::TempDir;
use zimra_config::{ClusterConfig, DataDirectory};
use zimra_core::NodeCore;
use zimra_orbit::Location;
use zimra_protocol::admin::{
    AdminFrame, AdminRequest, AdminResponse, Fault, NodeStatus, ReplicaFilter,
};
use zimra_protocol::api::{ClientFrame, ServerFrame};
use zimra_protocol::{Error, ErrorCode, SatelliteId, WorkerAddress};
use zimra_transport::{Connector, Credential, Role, generate_credentials};

struct TestSatellite {
    _root: TempDir,
    directory: DataDirectory,
    id: SatelliteId,
}

impl TestSatellite {
    /// Also returns a socket that occupies the satellite's port.
    fn create(is_emulated: bool) -> (Self, TcpListener) {
        let mut cluster = ClusterConfig::load_dev();
        let schedule = cluster.build_schedule().unwrap();
        let is_idle = |&satellite: &SatelliteId| {
            !NodeCore::is_needed_at_start(
                &cluster,
                &schedule,
                WorkerAddress { satellite, worker: 1 },
            )
        };
        let id = cluster.constellation.list_satellites().find(is_idle).unwrap();
        let reservation = TcpListener::bind("127.0.0.1:0").unwrap();
        cluster.base_port = reservation.local_addr().unwrap().port() - id.0;
        (cluster.cluster_id, cluster.epoch_unix_ms) = ("test".into(), 1);
        cluster.emulation.enabled = is_emulated;

        let root = tempfile::tempdir().unwrap();
        let directory = DataDirectory::new(root.path());
        std::fs::write(directory.get_config_path(), cluster.to_toml()).unwrap();
        generate_credentials(&directory.get_credentials_directory()).unwrap();
        (Self { _root: root, directory, id }, reservation)
    }

    /// Waits until the satellite is ready or has failed. The thread returns its failure.
    fn start_thread(&self) -> JoinHandle<String> {
        let (directory, id) = (self.directory.clone(), self.id);
        let (sender, receiver) = mpsc::channel::<()>();
        let thread = thread::spawn(move || {
            let Err(error) = zimra_node::run(&directory, id, || drop(sender));
            error.to_string()
        });
        receiver.recv().unwrap_err();
        thread
    }

    fn create_connector(&self, role: Role) -> Connector {
        let cluster = self.directory.load_config().unwrap();
        let schedule = Arc::new(cluster.build_schedule().unwrap());
        let credential =
            Credential::load(&self.directory.get_credentials_directory(), role).unwrap();
        Connector::new(credential, Arc::new(cluster), schedule)
    }

    async fn execute_request(&self, request: AdminRequest) -> Result<AdminResponse, Error> {
        let mut connection =
            self.create_connector(Role::Admin).connect_admin(self.id).await.unwrap();
        connection.send(&AdminFrame { id: 7, request }).unwrap();
        let reply = connection.receive().await.unwrap();
        assert_eq!(reply.id, 7);
        reply.result
    }

    async fn get_status(&self) -> NodeStatus {
        match self.execute_request(AdminRequest::GetStatus(ReplicaFilter::All)).await {
            Ok(AdminResponse::Status(status)) => status,
            result => panic!("unexpected {result:?}"),
        }
    }
}

const POWER_LOSS: AdminRequest =
    AdminRequest::InjectFault { fault: Fault::PowerLoss, duration_ms: u64::MAX };

fn create_drain_request(is_draining: bool, issued_at_us: u64) -> AdminRequest {
    AdminRequest::SetDraining { is_draining, issued_at: zimra_protocol::Timestamp(issued_at_us) }
}

#[tokio::test]
async fn delayed_request_does_not_end_a_later_drain() {
    let satellite = TestSatellite::create(false).0;
    satellite.start_thread();
    satellite.execute_request(create_drain_request(true, 2)).await.unwrap();
    satellite.execute_request(create_drain_request(false, 1)).await.unwrap_err();
    assert!(satellite.get_status().await.is_draining);
    satellite.execute_request(create_drain_request(false, 3)).await.unwrap();
    assert!(!satellite.get_status().await.is_draining);
}

#[tokio::test]
async fn worker_starts_at_its_first_connection_and_status_sums_the_running_ones() {
    let satellite = TestSatellite::create(false).0;
    satellite.start_thread();
    assert_eq!(
        satellite.execute_request(create_drain_request(true, 1)).await,
        Ok(AdminResponse::Done)
    );
    let status = satellite.get_status().await;
    assert!(status.is_draining && status.metrics["private_memory_bytes"] > 0);
    // The first worker watches the archive store from the start.
    assert_eq!(status.metrics["workers"], 1);

    let (connector, mut connections) = (satellite.create_connector(Role::Terminal), Vec::new());
    for (worker, expected_worker_count) in [(0, 1), (1, 2), (1, 2)] {
        let address = WorkerAddress { satellite: satellite.id, worker };
        let mut connection = connector.connect_terminal(address, Location::LAGOS).await.unwrap();
        connection.send(&ClientFrame::Ping).unwrap();
        assert_eq!(connection.receive().await.unwrap(), ServerFrame::Pong);
        connections.push(connection);
        let metrics = satellite.get_status().await.metrics;
        assert_eq!(metrics["workers"], expected_worker_count);
        assert_eq!(metrics["terminal_connections"], connections.len() as u64);
    }
}

#[tokio::test]
async fn fault_is_refused_without_emulation() {
    let satellite = TestSatellite::create(false).0;
    satellite.start_thread();
    assert_eq!(satellite.execute_request(POWER_LOSS).await.unwrap_err().code, ErrorCode::Forbidden);
}

#[tokio::test]
async fn failure_of_the_log_stops_the_satellite() {
    let satellite = TestSatellite::create(true).0;
    let thread = satellite.start_thread();
    let mut connection =
        satellite.create_connector(Role::Admin).connect_admin(satellite.id).await.unwrap();
    connection.send(&AdminFrame { id: 1, request: POWER_LOSS }).unwrap();
    connection.flush().await;
    let message = tokio::task::spawn_blocking(|| thread.join().unwrap()).await.unwrap();
    assert!(message.contains("cut the power"), "{message}");
}

#[test]
fn busy_port_is_an_error_that_names_the_port_and_the_setting() {
    let (satellite, reservation) = TestSatellite::create(false);
    let message = satellite.start_thread().join().unwrap();
    let expected = format!("port {} is in use", reservation.local_addr().unwrap().port());
    assert!(message.contains(&expected) && message.contains("base_port"), "{message}");
}
