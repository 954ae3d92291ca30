//! Checks that turn a start-up failure of many satellites into one message.

use std::io::ErrorKind;
use std::net::TcpListener;
use std::path::Path;
use std::process::Command;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::Cluster;

/// How long the satellites of a launcher that was just killed may take to release their ports.
const PORT_RELEASE_TIMEOUT: Duration = Duration::from_secs(2);
const PORT_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Raises this process's descriptor limit to its hard limit, which child processes inherit, and
/// fails if that is too low for `cluster`.
pub fn raise_descriptor_limit(cluster: &Cluster) -> Result<()> {
    // A process descriptor and an admin connection for each satellite, and a reserve.
    let satellite_count = cluster.config.constellation.get_satellite_count();
    let required = 2 * satellite_count as u64 + 512;
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Some(limit) = maximum.filter(|limit| *limit < required) {
        bail!(
            "{satellite_count} satellites need {required} file descriptors, but the hard limit is \
             {limit}: raise it with `ulimit -n` or systemd's LimitNOFILE"
        );
    }
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })
        .context("cannot raise the file descriptor limit")
}

/// Runs `executable` once, which also moves its code to huge pages while no satellite runs it.
pub(super) fn check_executable(executable: &Path) -> Result<()> {
    ensure!(executable.is_file(), "the zimra executable {} does not exist", executable.display());
    let output = Command::new(executable).arg("--version").output();
    output.map(drop).with_context(|| format!("cannot run {}", executable.display()))
}

pub(super) fn check_ports(cluster: &Cluster, host: usize) -> Result<()> {
    let start = Instant::now();
    for satellite in cluster.list_host_satellites(host) {
        let (name, port) = cluster.config.get_address(&cluster.schedule, satellite);
        while let Err(error) = TcpListener::bind((name, port)) {
            ensure!(
                error.kind() == ErrorKind::AddrInUse,
                "cannot listen on {name}:{port} ({error}): --host must name this machine, and \
                 `base_port` must be a port that this user may bind"
            );
            ensure!(
                start.elapsed() < PORT_RELEASE_TIMEOUT,
                "port {port} on {name} is in use: stop the program that uses it, or pass \
                 --base-port with the first of {} free consecutive ports",
                cluster.config.constellation.get_satellite_count()
            );
            thread::sleep(PORT_POLL_INTERVAL);
        }
    }
    Ok(())
}
