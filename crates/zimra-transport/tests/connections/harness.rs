//! A cluster whose satellites are bare endpoints that the test drives.

use std::net::TcpListener;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use tempfile::TempDir;
use zimra_config::ClusterConfig;
use zimra_orbit::{Location, Schedule};
use zimra_protocol::{SatelliteId, SlotTable, Timestamp, WorkerAddress};
use zimra_transport::{
    AcceptedSocket, Connector, Credential, Endpoint, Event, Listener, Network, Role, Service,
    Slots, Waiter, generate_credentials, read_clocks,
};

pub(crate) const TIMEOUT: Duration = Duration::from_secs(30);
/// Two neighbours in one plane.
pub(crate) const FIRST: WorkerAddress = WorkerAddress { satellite: SatelliteId(0), worker: 0 };
pub(crate) const SECOND: WorkerAddress = WorkerAddress { satellite: SatelliteId(1), worker: 0 };

pub(crate) struct TestCluster {
    pub(crate) credentials: TempDir,
    pub(crate) config: Arc<ClusterConfig>,
    pub(crate) schedule: Arc<Schedule>,
    /// The table with which the next satellite starts.
    pub(crate) slots: SlotTable,
    /// Keeps other tests off each satellite's port until the satellite starts.
    pub(crate) reservations: [Option<TcpListener>; 2],
}

impl TestCluster {
    pub(crate) fn new(configure: impl FnOnce(&mut ClusterConfig)) -> Self {
        let credentials = tempfile::tempdir().unwrap();
        generate_credentials(credentials.path()).unwrap();
        let mut config = ClusterConfig::load_full();
        config.epoch_unix_ms = Timestamp::from(SystemTime::now()).0 / 1000;
        let reservations = loop {
            let first = TcpListener::bind("127.0.0.1:0").unwrap();
            config.base_port = first.local_addr().unwrap().port();
            if let Ok(second) = TcpListener::bind(("127.0.0.1", config.base_port.saturating_add(1)))
            {
                break [Some(first), Some(second)];
            }
        };
        configure(&mut config);
        let schedule = Arc::new(config.build_schedule().unwrap());
        Self {
            credentials,
            config: Arc::new(config),
            schedule,
            slots: SlotTable::default(),
            reservations,
        }
    }

    pub(crate) fn without_emulation() -> Self {
        Self::new(|config| config.emulation.enabled = false)
    }

    pub(crate) fn load_credential(&self, role: Role) -> Credential {
        Credential::load(self.credentials.path(), role).unwrap()
    }

    pub(crate) fn create_connector(&self, role: Role) -> Connector {
        Connector::new(self.load_credential(role), self.config.clone(), self.schedule.clone())
    }

    pub(crate) fn locate_first_satellite(&self) -> Location {
        self.schedule.get_position(FIRST.satellite, SystemTime::now().into())
    }

    pub(crate) fn start_worker(&mut self, address: WorkerAddress) -> TestSatellite {
        self.start_satellite(address.satellite, Service::Worker(address.worker), Role::Host)
    }

    pub(crate) fn start_links(&mut self, address: WorkerAddress) -> TestSatellite {
        self.start_satellite(address.satellite, Service::Peers, Role::Host)
    }

    pub(crate) fn start_satellite(
        &mut self,
        id: SatelliteId,
        service: Service,
        role: Role,
    ) -> TestSatellite {
        let credential = self.load_credential(role);
        let mut table = self.slots.clone();
        table.merge_table(&self.config.build_slot_table(&self.schedule));
        let slots = Slots::new(id, table.get_slot(id), table, drop);
        let network = Arc::new(Network::new(
            &credential,
            self.config.clone(),
            self.schedule.clone(),
            id,
            slots,
        ));
        self.reservations[usize::from(id.0)] = None;
        let mut listener = Listener::bind(network.clone()).unwrap();
        let (sender, sockets) = mpsc::channel();
        thread::spawn(move || {
            for (_, socket) in
                std::iter::repeat_with(|| listener.accept_sockets().unwrap()).flatten()
            {
                _ = sender.send(socket);
            }
        });
        let endpoint = Endpoint::new(network.clone(), service);
        TestSatellite { network, endpoint, waiter: Waiter::new().unwrap(), sockets }
    }
}

pub(crate) struct TestSatellite {
    pub(crate) network: Arc<Network>,
    pub(crate) endpoint: Endpoint,
    waiter: Waiter,
    sockets: mpsc::Receiver<AcceptedSocket>,
}

impl TestSatellite {
    /// Runs one turn, which waits for at most a millisecond, and returns its events.
    pub(crate) fn run_turn(&mut self) -> Vec<Event> {
        self.sockets.try_iter().for_each(|socket| self.endpoint.adopt_socket(socket));
        self.endpoint.flush_output();
        let deadline = read_clocks().monotonic + Duration::from_micros(100);
        self.waiter.receive_events(&mut [&mut self.endpoint], Some(deadline)).unwrap();
        self.endpoint.drain_events().collect()
    }

    /// Passes events to `handle_event` until `client`, which runs on another thread, has finished.
    pub(crate) fn serve_client<T: Send + 'static>(
        &mut self,
        client: impl Future<Output = T> + Send + 'static,
        mut handle_event: impl FnMut(&mut Endpoint, Event),
    ) -> T {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let client = thread::spawn(move || runtime.block_on(client));
        repeat_until(|| {
            self.run_turn().into_iter().for_each(|event| handle_event(&mut self.endpoint, event));
            client.is_finished()
        });
        client.join().unwrap()
    }

    pub(crate) fn get_metric(&self, name: &str) -> u64 {
        self.endpoint.list_metrics().into_iter().find(|metric| metric.0 == name).unwrap().1
    }
}

pub(crate) fn repeat_until(mut run_step: impl FnMut() -> bool) {
    let start = Instant::now();
    while !run_step() {
        assert!(start.elapsed() < TIMEOUT, "the condition is still false after {TIMEOUT:?}");
    }
}
