//! The launcher's control socket: one JSON request and one JSON reply per connection.
//!
//! Only the launcher signals satellites, because only a parent knows that a process id has not been
//! reused. The socket is in a directory that only the launcher's user can enter.

use std::collections::BTreeMap;
use std::fs::{self, DirBuilder, File, TryLockError};
use std::os::unix::fs::DirBuilderExt;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures::StreamExt;
use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{UnixListener, UnixStream};
use tokio::task::JoinSet;
use zimra_config::DataDirectory;
use zimra_protocol::admin::{AdminRequest, AdminResponse};
use zimra_protocol::{SatelliteId, Timestamp};

use super::supervisor::{ProcessCommand, SupervisorHandle};
use crate::{AdminClient, Cluster};

const MAX_MESSAGE_BYTES: u64 = 1 << 20;
const MAX_CONNECTIONS: usize = 256;
const MAX_RELAY_CANDIDATES: usize = 4;
const RELAY_TIMEOUT: Duration = Duration::from_secs(5);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

type Handles = BTreeMap<SatelliteId, SupervisorHandle>;
/// A command to execute, if any, before the processes are listed.
type Request = Option<(SatelliteId, ProcessCommand)>;
type Reply = Result<Pids, String>;
/// The process id of each running or paused satellite.
type Pids = BTreeMap<SatelliteId, u32>;

/// Asks the launcher of the host with index `host`, on this machine, for its process ids.
pub async fn list_pids(cluster: &Cluster, host: usize) -> Result<Pids> {
    send_request(cluster, host, None).await
}

/// Makes the launcher of `satellite` execute `command`: directly if it runs on this machine, and
/// otherwise through another satellite of its host.
pub(crate) async fn control_process(
    client: &AdminClient,
    satellite: SatelliteId,
    command: ProcessCommand,
) -> Result<()> {
    let cluster = client.get_cluster();
    let (host, request) = (cluster.schedule.get_host(satellite), Some((satellite, command)));
    if cluster.directory.get_launcher_directory(host).exists() {
        return send_request(cluster, host, request).await.map(drop);
    }
    let relay = find_relay(client, satellite).await.with_context(|| {
        format!(
            "no other satellite of host {} answers: run this command there",
            cluster.config.hosts[host]
        )
    })?;
    let request = AdminRequest::ControlLauncher(serde_json::to_vec(&request)?);
    let response = client.send_request(relay, request, RELAY_TIMEOUT).await?;
    let AdminResponse::LauncherReply(reply) = response else {
        bail!("satellite {relay} sent a response of the wrong type")
    };
    serde_json::from_slice::<Reply>(&reply)?.map(drop).map_err(|message| anyhow!(message))
}

/// Returns a running satellite that shares its host with `target`.
async fn find_relay(client: &AdminClient, target: SatelliteId) -> Option<SatelliteId> {
    let cluster = client.get_cluster();
    let satellites = cluster.list_host_satellites(cluster.schedule.get_host(target)).into_iter();
    let mut probes: FuturesUnordered<_> = satellites
        .filter(|&id| id != target)
        .take(MAX_RELAY_CANDIDATES)
        .map(|id| async move {
            // The reply is empty, and needs no worker.
            let request = AdminRequest::ListLeaseEvents { since: Timestamp(u64::MAX) };
            client.send_request(id, request, RELAY_TIMEOUT).await.map(|_| id)
        })
        .collect();
    loop {
        if let Ok(relay) = probes.next().await? {
            return Some(relay);
        }
    }
}

async fn send_request(cluster: &Cluster, host: usize, request: Request) -> Result<Pids> {
    let connect = async {
        let directory = File::open(cluster.directory.get_launcher_directory(host))?;
        UnixStream::connect(DataDirectory::get_control_socket_path(&directory)).await
    };
    let mut stream = connect.await.with_context(|| {
        format!(
            "cannot reach the `zimra up` of host {}: run this command on that machine, with the \
             same user and --data-dir",
            cluster.config.hosts[host]
        )
    })?;
    write_message(&mut stream, &request).await?;
    read_message::<Reply>(&mut stream).await?.map_err(|message| anyhow!(message))
}

/// Opens the launcher directory of `host` with an exclusive lock, which ends with the process.
pub(super) fn lock_host(cluster: &Cluster, host: usize) -> Result<File> {
    let path = cluster.directory.get_launcher_directory(host);
    let directory = DirBuilder::new()
        .recursive(true)
        .mode(0o700)
        .create(&path)
        .and_then(|()| File::open(&path))
        .with_context(|| format!("cannot create {}", path.display()))?;
    match directory.try_lock() {
        Err(TryLockError::WouldBlock) => bail!(
            "another `zimra up` is using {}: stop it, or pass another --data-dir",
            cluster.directory.get_root().display()
        ),
        result => Ok(result.map(|()| directory)?),
    }
}

/// The listening socket, and the lock that makes this process the host's only launcher.
pub(super) struct ControlSocket {
    locked_directory: File,
    /// Without a free inode, the host runs without it.
    listener: Option<std::os::unix::net::UnixListener>,
}

impl ControlSocket {
    pub(super) fn bind(cluster: &Cluster, host: usize) -> Result<Self> {
        let mut socket = Self { locked_directory: lock_host(cluster, host)?, listener: None };
        match socket.create_listener() {
            Ok(listener) => socket.listener = Some(listener),
            Err(error) => tracing::warn!(%error, "cannot create the control socket yet"),
        }
        Ok(socket)
    }

    fn create_listener(&self) -> std::io::Result<std::os::unix::net::UnixListener> {
        let path = DataDirectory::get_control_socket_path(&self.locked_directory);
        if path.exists() {
            fs::remove_file(&path)?;
        }
        let listener = std::os::unix::net::UnixListener::bind(path)?;
        listener.set_nonblocking(true)?;
        Ok(listener)
    }

    /// Answers requests until the future is dropped.
    pub(super) async fn serve(&mut self, handles: Handles, allows_faults: bool) {
        let listener = loop {
            let listener = self.listener.take().map_or_else(|| self.create_listener(), Ok);
            match listener.and_then(UnixListener::from_std) {
                Ok(listener) => break listener,
                Err(_) => tokio::time::sleep(ACCEPT_RETRY_DELAY).await,
            }
        };
        let handles = Arc::new(handles);
        let mut connections = JoinSet::new();
        loop {
            if connections.len() == MAX_CONNECTIONS {
                connections.join_next().await;
            }
            match listener.accept().await {
                Ok((stream, _)) => {
                    connections.spawn(serve_connection(stream, handles.clone(), allows_faults));
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a control connection");
                    tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                }
            }
        }
    }
}

impl Drop for ControlSocket {
    fn drop(&mut self) {
        // A socket file that remains is removed at the next start.
        let _ = fs::remove_file(DataDirectory::get_control_socket_path(&self.locked_directory));
    }
}

async fn serve_connection(
    mut stream: UnixStream,
    handles: Arc<Handles>,
    allows_faults: bool,
) -> Result<()> {
    let request = read_message(&mut stream).await?;
    let reply: Reply = execute_request(request, &handles, allows_faults)
        .await
        .map_err(|error| format!("{error:#}"));
    write_message(&mut stream, &reply).await
}

async fn execute_request(request: Request, handles: &Handles, allows_faults: bool) -> Result<Pids> {
    if let Some((satellite, command)) = request {
        ensure!(allows_faults, "the cluster was started without emulation");
        let handle = handles.get(&satellite).context("the satellite belongs to another host")?;
        if let ProcessCommand::LimitCpu { is_host_wide: true, .. } = command {
            try_join_all(handles.values().map(|handle| handle.execute_command(command))).await?;
        } else {
            handle.execute_command(command).await?;
        }
    }
    Ok(handles.iter().filter_map(|(id, handle)| Some((*id, handle.get_pid()?))).collect())
}

async fn write_message(stream: &mut UnixStream, message: &impl Serialize) -> Result<()> {
    stream.write_all(&serde_json::to_vec(message)?).await?;
    Ok(stream.shutdown().await?)
}

async fn read_message<T: DeserializeOwned>(stream: &mut UnixStream) -> Result<T> {
    let mut bytes = Vec::new();
    stream.take(MAX_MESSAGE_BYTES).read_to_end(&mut bytes).await?;
    serde_json::from_slice(&bytes).context("malformed message on the control socket")
}
