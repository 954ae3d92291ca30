//! Faults of whole hosts that an operator injected during a run, such as a real power loss.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use serde::Deserialize;
use zimra_admin::{Cluster, FaultKind};
use zimra_protocol::Timestamp;

use crate::faults::PlannedFault;

#[derive(Deserialize)]
struct HostFault {
    /// Replaces `KIND` in the metrics `faults.KIND.*`.
    name: String,
    hosts: Vec<String>,
    start_unix_ms: u64,
    end_unix_ms: u64,
    #[serde(flatten)]
    kind: FaultKind,
}

/// Reads one JSON object a line, and returns a fault for each satellite of each of its hosts.
pub(crate) fn load_host_faults(path: &Path, cluster: &Cluster) -> Result<Vec<PlannedFault>> {
    let read_file = || -> Result<_> {
        let mut faults = Vec::new();
        for fault in serde_json::Deserializer::from_slice(&std::fs::read(path)?).into_iter() {
            let HostFault { name, hosts, start_unix_ms, end_unix_ms, kind } = fault?;
            let [start, end] =
                [start_unix_ms, end_unix_ms].map(|it| Timestamp(0) + Duration::from_millis(it));
            for host in hosts {
                for satellite in cluster.list_host_satellites(cluster.config.find_host(&host)?) {
                    faults.push(PlannedFault { name: name.clone(), kind, satellite, start, end });
                }
            }
        }
        Ok(faults)
    };
    read_file().with_context(|| format!("cannot read --host-faults {}", path.display()))
}
