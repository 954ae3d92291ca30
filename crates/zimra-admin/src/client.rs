//! [`AdminClient`]: admin requests, multiplexed on one lazily opened connection per satellite.

use std::collections::HashMap;
use std::fmt::Display;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures::{StreamExt, stream};
use tokio::net::TcpStream;
use tokio::sync::{mpsc, oneshot};
use tokio::time;
use zimra_config::SharedSettings;
use zimra_protocol::admin::{AdminFrame, AdminRequest, AdminResponse};
use zimra_protocol::{Error, ErrorCode, SatelliteId};
use zimra_transport::{Connector, Role, TransportError};

use crate::Cluster;

/// Bounds the calls to one satellite that are queued, and separately those that are unanswered.
const MAX_PENDING_CALLS: usize = 1024;
/// Bounds the concurrent TLS handshakes of a broadcast, so that each fits in its timeout.
const MAX_CONCURRENT_SATELLITES: usize = 256;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);

type CallResult = Result<AdminResponse, Error>;
type Call = (AdminRequest, oneshot::Sender<CallResult>);

/// An operator's client of all satellites. Clones share their connections.
#[derive(Clone, Debug)]
pub struct AdminClient {
    pub(crate) cluster: Cluster,
    pub(crate) settings: Arc<SharedSettings>,
    connector: Connector,
    connections: Arc<Mutex<HashMap<SatelliteId, mpsc::Sender<Call>>>>,
}

impl AdminClient {
    /// Loads the admin credential of `cluster`. It opens no connection.
    pub fn new(cluster: &Cluster) -> anyhow::Result<Self> {
        let connector = cluster.create_connector(Role::Admin)?;
        let settings = Arc::new(connector.hash_settings());
        Ok(Self { cluster: cluster.clone(), settings, connector, connections: Arc::default() })
    }

    /// Returns the cluster.
    pub fn get_cluster(&self) -> &Cluster {
        &self.cluster
    }

    /// Sends `request` to `satellite` once. A connection failure or `timeout` gives the error
    /// `OutcomeUnknown`, and the next call reconnects if necessary.
    pub async fn send_request(
        &self,
        satellite: SatelliteId,
        request: AdminRequest,
        timeout: Duration,
    ) -> CallResult {
        let exchange = async {
            let (reply_sender, reply) = oneshot::channel();
            let (connection, new_task) = self.get_connection(satellite);
            connection.send((request, reply_sender)).await.ok()?;
            // Started earlier, it could fail before it has a call to report the cause to.
            if let Some(task) = new_task {
                tokio::spawn(task.run(self.connector.clone()));
            }
            reply.await.ok()
        };
        match time::timeout(timeout, exchange).await {
            Ok(Some(result)) => result,
            Ok(None) => Err(describe_failure(satellite, TransportError::Closed)),
            Err(_) => Err(describe_failure(satellite, format_args!("no reply within {timeout:?}"))),
        }
    }

    /// Sends `request` to each of `satellites` concurrently. The results are in no fixed order.
    pub(crate) async fn broadcast_request(
        &self,
        satellites: Vec<SatelliteId>,
        request: &AdminRequest,
        timeout: Duration,
    ) -> Vec<(SatelliteId, CallResult)> {
        stream::iter(satellites)
            .map(|satellite| async move {
                (satellite, self.send_request(satellite, request.clone(), timeout).await)
            })
            .buffer_unordered(MAX_CONCURRENT_SATELLITES)
            .collect()
            .await
    }

    /// Returns the lowest of `satellites` whose port accepts connections. Unlike a request, this finds
    /// a process that is paused, overloaded, or of another version.
    pub(crate) async fn find_listening(&self, satellites: Vec<SatelliteId>) -> Option<SatelliteId> {
        let probes = stream::iter(satellites).map(|satellite| async move {
            let address = self.cluster.config.get_address(&self.cluster.schedule, satellite);
            let result = time::timeout(CONNECT_TIMEOUT, TcpStream::connect(address)).await;
            matches!(result, Ok(Ok(_))).then_some(satellite)
        });
        let results: Vec<_> = probes.buffer_unordered(MAX_CONCURRENT_SATELLITES).collect().await;
        results.into_iter().flatten().min()
    }

    /// Returns every satellite of the cluster.
    pub fn list_satellites(&self) -> Vec<SatelliteId> {
        self.cluster.config.constellation.list_satellites().collect()
    }

    /// The caller must start the task of a new connection.
    fn get_connection(
        &self,
        satellite: SatelliteId,
    ) -> (mpsc::Sender<Call>, Option<ConnectionTask>) {
        let mut connections = self.connections.lock().expect("no holder of the lock panics");
        if let Some(connection) = connections.get(&satellite).filter(|sender| !sender.is_closed()) {
            return (connection.clone(), None);
        }
        let (connection, calls) = mpsc::channel(MAX_PENDING_CALLS);
        let task = ConnectionTask { satellite, calls, pending: HashMap::new() };
        connections.insert(satellite, connection.clone());
        (connection, Some(task))
    }
}

/// Owns one connection, until it fails or the last [`AdminClient`] is dropped.
struct ConnectionTask {
    satellite: SatelliteId,
    calls: mpsc::Receiver<Call>,
    pending: HashMap<u64, oneshot::Sender<CallResult>>,
}

impl ConnectionTask {
    async fn run(mut self, connector: Connector) {
        let Err(cause) = self.exchange_frames(&connector).await else { return };
        self.calls.close();
        let queued = std::iter::from_fn(|| Some(self.calls.try_recv().ok()?.1));
        for reply_sender in self.pending.into_values().chain(queued) {
            let _ = reply_sender.send(Err(describe_failure(self.satellite, &cause)));
        }
    }

    async fn exchange_frames(&mut self, connector: &Connector) -> Result<(), TransportError> {
        let mut connection = connector.connect_admin(self.satellite).await?;
        let mut id = 0;
        loop {
            tokio::select! {
                call = self.calls.recv(), if self.pending.len() < MAX_PENDING_CALLS => {
                    let Some((request, reply_sender)) = call else { return Ok(()) };
                    // A request whose caller has timed out is not sent late.
                    if !reply_sender.is_closed() {
                        id += 1;
                        self.pending.insert(id, reply_sender);
                        connection.send(&AdminFrame { id, request })?;
                    }
                }
                reply = connection.receive() => {
                    let reply = reply?;
                    if let Some(reply_sender) = self.pending.remove(&reply.id) {
                        let _ = reply_sender.send(reply.result);
                    }
                }
            }
        }
    }
}

fn describe_failure(satellite: SatelliteId, cause: impl Display) -> Error {
    Error::new(ErrorCode::OutcomeUnknown, format!("satellite {satellite}: {cause}"))
}
