//! [`Launcher`]: runs one host's satellites as child processes.
//!
//! No satellite outlives its launcher, even after SIGKILL: each asks the kernel to kill it when the
//! thread that started it ends. That is why all of them are started by one dedicated thread.
//! Satellites are stopped with SIGKILL too, since everything acknowledged is already synced.

mod control;
mod cpu_limit;
mod disk;
mod preflight;
mod supervisor;

use std::fs::{File, TryLockError};
use std::path::{Path, PathBuf};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::Result;
use tokio::net::TcpStream;
use tokio::sync::{oneshot, watch};
use tokio::task::JoinSet;
use tokio::time;
use zimra_protocol::SlotTable;

use self::control::ControlSocket;
pub(crate) use self::control::control_process;
pub use self::control::list_pids;
pub(crate) use self::cpu_limit::CpuLimit;
pub(crate) use self::disk::DiskDamage;
pub use self::preflight::raise_descriptor_limit;
pub(crate) use self::supervisor::ProcessCommand;
use self::supervisor::Supervisor;
use crate::Cluster;

const LISTEN_POLL_INTERVAL: Duration = Duration::from_millis(20);
const SLOT_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// How often a launcher with a vacant slot also asks other satellites, in case none of its own is told.
const SLOT_FETCH_INTERVAL: Duration = Duration::from_secs(5);

/// The running satellites of one host. Dropping it stops them and waits until they have exited.
#[derive(Debug)]
pub struct Launcher {
    cluster: Cluster,
    host: usize,
    running: Option<(oneshot::Sender<()>, JoinHandle<()>)>,
}

impl Launcher {
    /// Starts `executable node` for each slot of the host with index `host` that is not retired, after checking
    /// the data directory, the descriptor limit and the ports. It does not wait for the satellites.
    pub fn start(cluster: &Cluster, host: usize, executable: &Path) -> Result<Self> {
        preflight::check_executable(executable)?;
        let socket = ControlSocket::bind(cluster, host)?;
        cluster.check_preload_finished()?;
        cluster.check_satellite_data(host)?;
        raise_descriptor_limit(cluster)?;
        preflight::check_ports(cluster, host)?;
        let slots = cluster.load_slots()?;
        slots.check_release().map_err(anyhow::Error::msg)?;
        cluster.check_finalized(host)?;
        let (stop_sender, stop) = oneshot::channel();
        let supervision =
            supervise_host(cluster.clone(), host, executable.to_owned(), slots, socket, stop);
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let thread = thread::Builder::new()
            .name("launcher".to_owned())
            .spawn(move || runtime.block_on(supervision))?;
        Ok(Self { cluster: cluster.clone(), host, running: Some((stop_sender, thread)) })
    }

    /// Fails if a launcher for the host with index `host` uses the data directory of `cluster`.
    pub fn check_stopped(cluster: &Cluster, host: usize) -> Result<()> {
        control::lock_host(cluster, host).map(drop)
    }

    /// Returns whether a launcher for the host with index `host` uses the data directory of `cluster`.
    pub(crate) fn is_running(cluster: &Cluster, host: usize) -> bool {
        File::open(cluster.directory.get_launcher_directory(host)).is_ok_and(|directory| {
            matches!(directory.try_lock_shared(), Err(TryLockError::WouldBlock))
        })
    }

    /// Waits until every satellite of the host accepts connections. It needs no credential.
    pub async fn wait_until_listening(&self, timeout: Duration) -> Result<()> {
        let deadline = time::Instant::now() + timeout;
        for satellite in self.cluster.list_host_satellites(self.host) {
            let is_retired = || self.cluster.load_slots().is_ok_and(|it| it.is_retired(satellite));
            let address = self.cluster.config.get_address(&self.cluster.schedule, satellite);
            let connect = async {
                while TcpStream::connect(address).await.is_err() && !is_retired() {
                    time::sleep(LISTEN_POLL_INTERVAL).await;
                }
            };
            let is_listening = time::timeout_at(deadline, connect).await.is_ok();
            anyhow::ensure!(is_listening, "satellite {satellite} did not start within {timeout:?}");
        }
        Ok(())
    }
}

impl Drop for Launcher {
    fn drop(&mut self) {
        if let Some((stop_sender, thread)) = self.running.take() {
            drop(stop_sender);
            // After a panic of the thread, the kernel has killed the satellites.
            let _ = thread.join();
        }
    }
}

async fn supervise_host(
    cluster: Cluster,
    host: usize,
    executable: PathBuf,
    slots: SlotTable,
    mut socket: ControlSocket,
    stop: oneshot::Receiver<()>,
) {
    let slots = watch::Sender::new(slots);
    let mut supervisors = JoinSet::new();
    let handles = cluster.list_host_satellites(host).into_iter().map(|satellite| {
        let (supervisor, handle) =
            Supervisor::new(&cluster.directory, satellite, &executable, slots.subscribe());
        supervisors.spawn(supervisor.run());
        (satellite, handle)
    });
    let handles = handles.collect();
    // A supervisor stops its satellite when its handle is dropped, which happens with the server.
    tokio::select! {
        () = socket.serve(handles, cluster.config.emulation.enabled) => {}
        () = watch_slots(&cluster, host, &slots) => {}
        _ = stop => {}
    }
    supervisors.join_all().await;
}

/// Keeps `slots` equal to the host's stored table, until the future is dropped.
async fn watch_slots(cluster: &Cluster, host: usize, slots: &watch::Sender<SlotTable>) {
    let satellites = cluster.list_host_satellites(host);
    let poll_disk = async {
        loop {
            time::sleep(SLOT_POLL_INTERVAL).await;
            if let Ok(stored) = cluster.load_slots() {
                slots.send_if_modified(|table| table.merge_table(&stored));
            }
        }
    };
    let ask_satellites = async {
        loop {
            time::sleep(SLOT_FETCH_INTERVAL).await;
            let has_vacancy = satellites.iter().any(|it| slots.borrow().is_retired(*it));
            if has_vacancy && let Err(error) = cluster.refresh_slots().await {
                tracing::warn!("cannot read the slot table: {error:#}");
            }
        }
    };
    tokio::join!(poll_disk, ask_satellites);
}
