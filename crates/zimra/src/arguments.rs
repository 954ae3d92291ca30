//! Arguments that several subcommands share.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use zimra_admin::{AdminClient, Cluster, raise_descriptor_limit};
use zimra_config::{ClusterConfig, DataDirectory};
use zimra_orbit::Location;
use zimra_protocol::CellId;

pub(crate) const DATA_DIRECTORY_VARIABLE: &str = "ZIMRA_DATA_DIR";

/// Selects an existing cluster.
#[derive(clap::Args)]
pub(crate) struct ClusterArguments {
    /// The directory with the cluster's cluster.toml and credentials
    #[arg(long, global = true, value_name = "DIR", env = DATA_DIRECTORY_VARIABLE)]
    #[arg(default_value = DataDirectory::DEFAULT_ROOT)]
    data_dir: PathBuf,
}

impl ClusterArguments {
    pub(crate) fn open_cluster(&self) -> Result<Cluster> {
        let cluster = Cluster::open(&self.data_dir)?;
        raise_descriptor_limit(&cluster)?;
        Ok(cluster)
    }

    pub(crate) fn create_admin_client(&self) -> Result<AdminClient> {
        AdminClient::new(&self.open_cluster()?)
    }
}

/// The configuration of a new cluster.
#[derive(clap::Args)]
pub(crate) struct ProfileArguments {
    /// `dev`, `full` or a TOML file [default for a new cluster: dev]
    #[arg(long, value_name = "dev|full|FILE")]
    pub(crate) profile: Option<String>,
    /// The port of satellite 0; satellite N listens N ports higher [default: 20000]
    #[arg(long, value_name = "N")]
    base_port: Option<u16>,
    /// Speed up the orbits by this factor; timeouts and link delays stay the same [default: 1]
    #[arg(long, value_name = "X", allow_negative_numbers = true)]
    time_scale: Option<f64>,
}

impl ProfileArguments {
    pub(crate) fn load_profile(&self) -> Result<ClusterConfig> {
        Ok(ClusterConfig::load_profile(self.profile.as_deref().unwrap_or("dev"))?)
    }

    pub(crate) fn apply_overrides(&self, config: ClusterConfig) -> ClusterConfig {
        ClusterConfig {
            base_port: self.base_port.unwrap_or(config.base_port),
            time_scale: self.time_scale.unwrap_or(config.time_scale),
            ..config
        }
    }
}

/// Selects at most one cell.
#[derive(clap::Args)]
pub(crate) struct CellArguments {
    /// The cell that contains this location
    #[arg(long, global = true, value_name = "LAT,LON", allow_hyphen_values = true)]
    #[arg(conflicts_with = "cell")]
    at: Option<Location>,
    /// The cell with this H3 index, as `zimra status` prints it
    #[arg(long, global = true, value_name = "INDEX", value_parser = parse_cell_centre)]
    cell: Option<Location>,
}

impl CellArguments {
    pub(crate) fn find_cell(&self, cluster: &Cluster) -> Result<Option<CellId>> {
        self.at.or(self.cell).map(|location| find_covered_cell(cluster, location)).transpose()
    }
}

/// Returns the index of the host that `--host` names, which only a single host may omit.
pub(crate) fn select_host(config: &ClusterConfig, name: Option<&str>) -> Result<usize> {
    let Some(name) = name else {
        ensure!(config.hosts.len() == 1, "pass --host with one of {}", config.hosts.join(", "));
        return Ok(0);
    };
    Ok(config.find_host(name)?)
}

/// Returns the cell of `location`, or an error if the constellation does not cover it.
pub(crate) fn find_covered_cell(cluster: &Cluster, location: Location) -> Result<CellId> {
    cluster.schedule.find_covered_location(location).map(Location::to_cell).with_context(|| {
        format!(
            "latitude {} is outside the coverage, which ends {} degrees from the equator",
            location.latitude, cluster.config.constellation.latitude_limit_degrees
        )
    })
}

fn parse_cell_centre(text: &str) -> Result<Location, &'static str> {
    u64::from_str_radix(text.trim(), 16)
        .ok()
        .filter(|index| CellId::from_h3(*index).to_h3() == *index)
        .and_then(|index| Location::from_cell(CellId::from_h3(index)))
        .ok_or("expected an H3 index of resolution 5, such as 85589c87fffffff")
}
