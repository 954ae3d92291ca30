use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Duration;

use zimra_config::{ClusterConfig, DataDirectory};
use zimra_orbit::Location;
use zimra_protocol::api::{ClientFrame, ServerFrame};
use zimra_protocol::{ErrorCode, SatelliteId, WorkerAddress};
use zimra_transport::{
    Connector, Credential, Event, Listener, Role, generate_credentials, read_monotonic_clock,
};

use super::{TerminalThreads, WorkerMailbox};
use crate::satellite::Satellite;
use crate::threads::Threads;
use crate::worker::Message;

const ADDRESS: WorkerAddress = WorkerAddress { satellite: SatelliteId(0), worker: 0 };
const TERMINAL_COUNT: u64 = 4;
/// The frames of one terminal take several turns to read.
const FRAME_COUNT: u64 = 20_000;
const TIMEOUT: Duration = Duration::from_secs(60);

fn start_satellite(directory: &DataDirectory) -> Arc<Satellite> {
    let mut cluster = ClusterConfig::load_dev();
    let free_address = std::net::TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
    (cluster.base_port, cluster.emulation.enabled) = (free_address.port(), false);
    (cluster.cluster_id, cluster.epoch_unix_ms) = ("test".into(), 1);
    generate_credentials(&directory.get_credentials_directory()).unwrap();
    Satellite::open(directory, cluster, ADDRESS.satellite, Threads::new().0).unwrap().0
}

fn start_listener(satellite: &Satellite, mailbox: Arc<WorkerMailbox>) {
    let mut listener = Listener::bind(satellite.network.clone()).unwrap();
    thread::spawn(move || {
        while let Ok(sockets) = listener.accept_sockets() {
            sockets.into_iter().for_each(|(_, it)| mailbox.send_message(Message::Socket(it)));
        }
    });
}

fn create_reply(id: u64) -> ServerFrame {
    ServerFrame::StreamClosed { id, error: ErrorCode::NotFound.into() }
}

#[tokio::main(flavor = "current_thread")]
async fn run_terminals(connector: Connector) {
    for _ in 0..TERMINAL_COUNT {
        let mut connection = connector.connect_terminal(ADDRESS, Location::LAGOS).await.unwrap();
        (0..FRAME_COUNT).for_each(|id| connection.send(&ClientFrame::Unsubscribe { id }).unwrap());
        for id in 0..FRAME_COUNT {
            assert_eq!(connection.receive().await.unwrap(), create_reply(id));
        }
    }
}

#[test]
fn moved_connections_keep_their_order_and_report_their_closure_and_traffic() {
    let root = tempfile::tempdir().unwrap();
    let directory = DataDirectory::new(root.path());
    let satellite = start_satellite(&directory);
    let mut event_loop = satellite.create_event_loop(0, Arc::default()).unwrap();
    start_listener(&satellite, event_loop.mailbox.clone());
    let credential = Credential::load(&directory.get_credentials_directory(), Role::Terminal);
    let connector =
        Connector::new(credential.unwrap(), satellite.cluster.clone(), satellite.schedule.clone());
    let terminals = thread::spawn(|| run_terminals(connector));

    let mut threads = TerminalThreads::new(satellite, 0, event_loop.mailbox.clone());
    let deadline = read_monotonic_clock() + TIMEOUT;
    assert!(threads.load.record_reads(usize::MAX / 2, deadline), "busy until the deadline");
    let (mut messages, mut events, mut closed_count) = (Vec::new(), Vec::new(), 0);
    while closed_count < TERMINAL_COUNT && read_monotonic_clock() < deadline {
        event_loop.wait_for_input(Some(deadline), &mut messages).unwrap();
        let endpoint = &mut event_loop.endpoint;
        while let Some(Message::Socket(socket)) = messages.pop() {
            endpoint.adopt_socket(socket);
        }
        threads.receive_events(endpoint, &mut events);
        for event in events.drain(..) {
            match event {
                Event::TerminalFrame {
                    connection, frame: ClientFrame::Unsubscribe { id }, ..
                } => threads.send_frame(endpoint, connection, create_reply(id)),
                Event::TerminalClosed { .. } => closed_count += 1,
                _ => {}
            }
        }
        threads.flush_replies();
        endpoint.flush_output();
    }
    assert_eq!([closed_count, threads.count_moved_connections()], [TERMINAL_COUNT; 2]);
    terminals.join().unwrap();

    let (sender, receiver) = mpsc::channel();
    threads.collect_metrics(Vec::new(), Box::new(move |metrics| sender.send(metrics).unwrap()));
    let mut metrics = receiver.recv().unwrap();
    metrics.retain(|&(name, value)| name == "ground_received_bytes_total" && value > FRAME_COUNT);
    assert_eq!(metrics.len(), 2);
}
