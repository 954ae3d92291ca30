//! One satellite: the threads that connect its node cores to the network, the disk and the clock.
//!
//! [`run`] is the entry point, and [`TaggingAllocator`] lets it report its memory by part.
//! A satellite runs these threads, each from its first use:
//!
//! | Thread | Job |
//! |---|---|
//! | `listener` | accepts sockets, and passes each to the service that it names |
//! | `liveness` | answers peers that probe whether this satellite is starved or has failed |
//! | `workers` | runs the links to other satellites, and all workers with their terminals while light |
//! | `links` | runs the links, while the satellite is busy |
//! | `worker-N` | runs worker `N` and possibly others, with their terminals, while the satellite is busy |
//! | `terminals-N` | runs terminals of worker `N` and possibly of others, while their workers are busy |
//! | `wal` | commits the log batches of all workers together |
//! | `wal-deletion` | deletes log segments, and then ends |
//! | `slots` | stores a change of the slot table, and then ends |
//! | `snapshot` | links the files for a backup, and ends when it has deleted the links |
//! | `admin` | serves operators |
//! | `password-hash`, `archive`, `cleanup` | run the cores' blocking jobs |
//!
//! There is no shutdown procedure. Everything acknowledged is on disk, so the process may be killed
//! at any time.

mod admin;
mod arenas;
mod backup;
mod clock;
mod disk_usage;
mod event_loop;
mod faults;
mod idle_meter;
mod jobs;
mod lateness;
mod launcher_relay;
mod lease_events;
mod links;
mod liveness;
mod mailbox;
mod memory;
mod pacer;
mod process;
mod runner;
mod satellite;
mod slots;
mod sync_progress;
mod terminals;
mod threads;
mod worker;

use std::convert::Infallible;
use std::io::ErrorKind;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, ensure};
use zimra_config::DataDirectory;
use zimra_protocol::{MemoryPart, SatelliteId};
use zimra_transport::{Listener, Service};

pub use crate::arenas::enable_thread_cache;
pub use crate::memory::TaggingAllocator;
use crate::satellite::Satellite;
use crate::terminals::SocketDistributor;
use crate::threads::Threads;

/// Runs the satellite `id` of the cluster in `directory`, and calls `on_ready` once it has read its
/// log and listens. It returns only when one of its threads fails, and the process must then exit.
pub fn run(
    directory: &DataDirectory,
    id: SatelliteId,
    on_ready: impl FnOnce(),
) -> Result<Infallible> {
    let cluster = directory.load_config()?;
    let satellite_count = cluster.constellation.get_satellite_count();
    ensure!(
        cluster.constellation.contains(id),
        "the satellite must be below {satellite_count}, but is {id}"
    );
    let (threads, failures) = Threads::new();
    let (satellite, records) = Satellite::open(directory, cluster, id, threads)?;
    satellite.resume_snapshots()?;
    satellite.start_initial_workers(records);
    let listener = bind_listener(&satellite)?;
    if let Err(error) = liveness::start_probes(&satellite) {
        tracing::warn!(%error, "cannot bind a UDP port, so a shortage of CPU time can cause elections");
    }
    satellite.threads.spawn_thread("listener", {
        let satellite = satellite.clone();
        move || dispatch_sockets(&satellite, listener)
    });
    on_ready();
    Err(failures.recv()?)
}

fn dispatch_sockets(satellite: &Arc<Satellite>, mut listener: Listener) -> Result<Infallible> {
    let _scope = MemoryPart::Connections.enter_scope();
    let mut distributor = SocketDistributor::default();
    loop {
        for (service, socket) in listener.accept_sockets().context("cannot wait for sockets")? {
            match service {
                Service::Worker(index) => distributor.send_socket(satellite, index, socket),
                Service::Peers => {
                    satellite.start_links().offer_messages([links::Message::Socket(socket)])
                }
                Service::Admin => {
                    satellite.start_admin().offer_messages([admin::Message::Socket(socket)])
                }
            }
        }
    }
}

fn bind_listener(satellite: &Satellite) -> Result<Listener> {
    let (host, port) = satellite.cluster.get_address(&satellite.schedule, satellite.id);
    Listener::bind(satellite.network.clone()).map_err(|error| match error.kind() {
        ErrorKind::AddrInUse => anyhow!(
            "port {port} is in use; stop the program that uses it, or change `base_port` in \
             cluster.toml on every host"
        ),
        _ => anyhow!("cannot listen on port {port} of {host}: {error}"),
    })
}
