//! `zimra-bench compare`: operations per server core-second of Zimra and of its peers.
//!
//! Every system gets the same [`workload`] from the same closed [`load`] loop, over TLS 1.3 with
//! AES-128-GCM, with its servers on the same cores. The systems run alternately.

mod bare_socket;
mod load;
mod nats;
mod results;
mod servers;
mod valkey;
mod workload;
mod zimra;

use std::io::Write;
use std::num::NonZero;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;

use self::load::Measurement;
use self::results::Results;
use self::servers::Cores;
use self::workload::Workload;
use crate::signals::run_until_signal;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The operations to measure [default: all]
    #[arg(long = "operation", value_name = "NAME", value_delimiter = ',', ignore_case = true)]
    operations: Vec<Operation>,
    /// The systems to measure [default: all]. `valkey-server` and `nats-server` must be on PATH
    #[arg(long = "system", value_name = "NAME", value_delimiter = ',', ignore_case = true)]
    systems: Vec<System>,
    /// The numbers of requests that a connection sends at once
    #[arg(long = "batch", value_name = "N", value_delimiter = ',', default_value = "1,16")]
    batch_sizes: Vec<NonZero<u8>>,
    /// The number of connections [default: 1024 for --batch 1, otherwise 256]
    #[arg(long = "connections", value_name = "N")]
    connection_count: Option<NonZero<u16>>,
    /// The number of conversations, and of feeds
    #[arg(long = "keys", value_name = "N", default_value_t = 100_000)]
    #[arg(value_parser = clap::value_parser!(u32).range(100..=1_000_000))]
    key_count: u32,
    /// The number of times that each system is started and measured
    #[arg(long = "runs", value_name = "N", default_value = "3")]
    run_count: NonZero<u8>,
    /// The duration of one measurement
    #[arg(long, value_name = "SECONDS", default_value = "5", value_parser = parse_duration)]
    duration: Duration,
    /// The first of the 32 ports that the servers use
    #[arg(long, value_name = "PORT", default_value_t = 21_000)]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=65_504))]
    base_port: u16,
    /// Where the servers store their data until the run ends
    #[arg(long, value_name = "DIR", default_value_os_t = std::env::temp_dir())]
    temp_dir: PathBuf,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum)]
enum Operation {
    /// Append a message that two of three servers sync before the acknowledgement
    Send,
    /// Read a page of 20 posts
    Page,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum)]
enum System {
    /// Zimra with all accounts in one cell
    Zimra,
    /// Zimra with 64 cells, and the two members of each conversation in different cells
    ZimraCells,
    /// Valkey: XADD and WAITAOF; LRANGE of ids and MGET
    Valkey,
    /// Valkey with the posts copied into each feed: one LRANGE
    ValkeyInline,
    /// NATS JetStream with one stream of three replicas
    Nats,
    /// A TLS server that answers with a constant page, as an upper bound
    BareSocket,
}

impl System {
    fn supports_operation(self, operation: Operation) -> bool {
        match self {
            Self::Zimra | Self::Valkey => true,
            Self::ZimraCells | Self::Nats => operation == Operation::Send,
            Self::ValkeyInline | Self::BareSocket => operation == Operation::Page,
        }
    }

    fn get_peer_program(self) -> Option<&'static str> {
        match self {
            Self::Valkey | Self::ValkeyInline => Some(valkey::PROGRAM),
            Self::Nats => Some(nats::PROGRAM),
            Self::Zimra | Self::ZimraCells | Self::BareSocket => None,
        }
    }
}

/// One start of one system, which is measured once for each batch size.
struct Trial<'a> {
    arguments: &'a Arguments,
    cores: &'a Cores,
    workload: Arc<Workload>,
}

impl Trial<'_> {
    async fn measure_system(&self, system: System) -> Result<Vec<Measurement>> {
        match system {
            System::Zimra => zimra::measure_cluster(self, 1).await,
            System::ZimraCells => zimra::measure_cluster(self, 64).await,
            System::Valkey => valkey::measure_servers(self, valkey::FeedLayout::Ids).await,
            System::ValkeyInline => valkey::measure_servers(self, valkey::FeedLayout::Inline).await,
            System::Nats => nats::measure_servers(self).await,
            System::BareSocket => bare_socket::measure_server(self).await,
        }
    }
}

impl Arguments {
    pub(crate) fn compare_systems(self) -> Result<()> {
        let cases = self.list_cases();
        ensure!(!cases.is_empty(), "no selected --system supports a selected --operation");
        for program in [valkey::PROGRAM, nats::PROGRAM] {
            if cases.iter().any(|(_, system)| system.get_peer_program() == Some(program)) {
                eprintln!("{}", servers::read_version(program)?);
            }
        }
        servers::raise_descriptor_limit()?;
        let cores = Cores::partition_available()?;
        let results = run_until_signal(self.run_trials(&cases, &cores))?;
        Ok(write!(std::io::stdout(), "{results}")?)
    }

    fn list_cases(&self) -> Vec<(Operation, System)> {
        let cases = select_values(&self.operations).iter().flat_map(|&operation| {
            select_values(&self.systems).iter().map(move |&system| (operation, system))
        });
        cases.filter(|&(operation, system)| system.supports_operation(operation)).collect()
    }

    async fn run_trials(&self, cases: &[(Operation, System)], cores: &Cores) -> Result<Results> {
        let mut results = Results::default();
        for seed in 0..self.run_count.get() {
            for &(operation, system) in cases {
                let name = format!("{} {}", get_name(system), get_name(operation));
                let workload = Arc::new(Workload::new(operation, self.key_count, seed.into()));
                let trial = Trial { arguments: self, cores, workload };
                for measurement in trial.measure_system(system).await.context(name.clone())? {
                    eprintln!("{name}: {measurement}");
                    results.add_measurement(operation, system, measurement);
                }
            }
        }
        Ok(results)
    }
}

/// Returns `selection`, or all values if it is empty.
fn select_values<T: ValueEnum>(selection: &[T]) -> &[T] {
    if selection.is_empty() { T::value_variants() } else { selection }
}

fn get_name(value: impl ValueEnum) -> String {
    value.to_possible_value().expect("no variant is skipped").get_name().to_owned()
}

fn parse_duration(text: &str) -> Result<Duration> {
    let duration_s = text.trim().parse()?;
    ensure!((0.1..=600.0).contains(&duration_s), "expected 0.1 to 600 seconds");
    Ok(Duration::from_secs_f64(duration_s))
}
