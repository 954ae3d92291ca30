//! `zimra backup` and `restore`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use zimra_admin::{Backup, BackupOptions, BackupProgress, BackupSummary};
use zimra_config::DataDirectory;

use crate::arguments::{ClusterArguments, DATA_DIRECTORY_VARIABLE, select_host};
use crate::init::parse_hosts;

const MIB: u64 = 1024 * 1024;

#[derive(clap::Args)]
pub(crate) struct BackupArguments {
    /// The directory to write, which must be absent or empty
    #[arg(value_name = "BACKUP")]
    output_directory: PathBuf,
    /// The limit on the download from all satellites together
    #[arg(long, value_name = "N", default_value_t = 200)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    max_mib_per_second: u32,
    #[command(flatten)]
    cluster: ClusterArguments,
}

impl BackupArguments {
    pub(crate) async fn run(self) -> Result<()> {
        let options = BackupOptions {
            max_bytes_per_second: u64::from(self.max_mib_per_second) * MIB,
            request_interval: Duration::ZERO,
        };
        let admin = self.cluster.create_admin_client()?;
        let summary = admin.create_backup(&self.output_directory, options, print_progress).await?;
        println!("Wrote {} to {}.", describe_backup(&summary), self.output_directory.display());
        Ok(())
    }
}

fn print_progress(progress: BackupProgress) {
    match progress {
        BackupProgress::Capturing { pending_count } => {
            print_note!("waiting for the snapshots of {pending_count} satellites")
        }
        BackupProgress::Copying { copied_bytes, total_bytes } => print_note!(
            "copied {} of {} ({}%)",
            format_size(copied_bytes),
            format_size(total_bytes),
            100 * copied_bytes / total_bytes.max(1)
        ),
        BackupProgress::Retrying(cause) => print_note!("starting again: {cause}"),
    }
}

fn format_size(size_bytes: u64) -> String {
    format!("{:.1} MiB", size_bytes as f64 / MIB as f64)
}

/// Also prints a note if satellites were omitted.
fn describe_backup(
    BackupSummary { satellite_count, size_bytes, omitted }: &BackupSummary,
) -> String {
    if !omitted.is_empty() {
        let ids = Vec::from_iter(omitted.iter().map(ToString::to_string)).join(", ");
        print_note!(
            "note: the other satellites have the data of these, which gave no snapshot: {ids}"
        );
    }
    format!("the snapshots of {satellite_count} satellites ({})", format_size(*size_bytes))
}

#[derive(clap::Args)]
pub(crate) struct RestoreArguments {
    /// The directory that `zimra backup` wrote
    #[arg(value_name = "BACKUP")]
    backup_directory: PathBuf,
    /// The data directory to create, which must be absent or empty
    #[arg(long, value_name = "DIR", env = DATA_DIRECTORY_VARIABLE)]
    #[arg(default_value = DataDirectory::DEFAULT_ROOT)]
    data_dir: PathBuf,
    /// This machine; required if the cluster has several hosts
    #[arg(long)]
    host: Option<String>,
    /// New names of all hosts, in the order of the old ones
    #[arg(long, value_name = "A,B,C")]
    hosts: Option<String>,
    /// Verify the snapshots of all hosts, and write nothing
    #[arg(long, conflicts_with_all = ["host", "hosts"])]
    verify_only: bool,
}

impl RestoreArguments {
    pub(crate) async fn run(self) -> Result<()> {
        let mut backup = Backup::open(&self.backup_directory)?;
        let first_host = backup.find_first_host()?;
        if self.verify_only {
            println!("Verified {}.", describe_backup(&backup.verify_snapshots()?));
            if first_host > 0 {
                let name = &backup.config.hosts[first_host];
                println!("Restore {name} first, because the hosts before it have no satellite.");
            }
            return Ok(());
        }
        if let Some(hosts) = self.hosts.as_deref().map(parse_hosts) {
            let expected_count = backup.config.hosts.len();
            ensure!(
                hosts.len() == expected_count,
                "--hosts has {} names, but the backup has {expected_count} hosts",
                hosts.len()
            );
            backup.config.hosts = hosts;
        }
        let host = select_host(&backup.config, self.host.as_deref())?;
        let cluster = backup.restore_host(&self.data_dir, host).await?;
        let (root, hosts) = (self.data_dir.display(), &cluster.config.hosts);
        let host_option = self.host.map(|name| format!(" --host {name}")).unwrap_or_default();
        println!("Restored {root}. Start it with:\n  zimra up --data-dir {root}{host_option}");
        if host == first_host && hosts.len() > 1 {
            let others = [&hosts[..host], &hosts[host + 1..]].concat();
            println!("Then restore and start the other hosts: {}.", others.join(", "));
        }
        Ok(())
    }
}
