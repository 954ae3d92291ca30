//! What the servers of all systems share: their cores, processes, certificate and CPU accounting.

use std::fs::{self, File};
use std::net::{Ipv4Addr, TcpListener};
use std::path::PathBuf;
use std::process::{Child, Command};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use rustls::crypto::{CryptoProvider, ring};
use rustls::pki_types::PrivateKeyDer;
use rustls::version::TLS13;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use tempfile::TempDir;
use tokio::io::BufReader;
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector};

use super::Trial;

pub(super) const REPLICA_COUNT: u16 = 3;
/// The self-signed certificate and its key, relative to a server's working directory.
pub(super) const PEM_PATH: &str = "../server.pem";
const READ_BUFFER_BYTES: usize = 16 * 1024;
const STARTUP_TIMEOUT: Duration = Duration::from_secs(60);
const STARTUP_POLL_INTERVAL: Duration = Duration::from_millis(100);

pub(super) type TlsStream = BufReader<tokio_rustls::client::TlsStream<BufReader<TcpStream>>>;

pub(super) struct Cores {
    servers: CpuSet,
    clients: CpuSet,
}

impl Cores {
    /// Reserves the first three available cores for the servers, and moves the calling thread to
    /// the others. With three cores or fewer, servers and clients share them.
    pub(super) fn partition_available() -> Result<Self> {
        let available = sched_getaffinity(None)?;
        let (mut servers, mut clients) = (CpuSet::new(), available);
        let cores = (0..CpuSet::MAX_CPU).filter(|&core| available.is_set(core));
        for core in cores.take(REPLICA_COUNT.into()) {
            servers.set(core);
            clients.unset(core);
        }
        let clients = if clients.count() == 0 { available } else { clients };
        sched_setaffinity(None, &clients)?;
        Ok(Self { servers, clients })
    }

    /// Runs `task` on the servers' cores, which the threads and processes that it starts inherit.
    /// The caller must be the runtime's root future, which never changes threads.
    pub(super) async fn start_servers<T>(
        &self,
        task: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        sched_setaffinity(None, &self.servers)?;
        let result = task.await;
        sched_setaffinity(None, &self.clients)?;
        result
    }
}

/// The processes of one peer. Dropping it kills them and deletes their data.
pub(super) struct Servers {
    processes: Vec<Child>,
    directory: TempDir,
    connector: TlsConnector,
    pub(super) acceptor: TlsAcceptor,
}

impl Servers {
    pub(super) fn new(trial: &Trial<'_>) -> Result<Self> {
        let directory =
            tempfile::tempdir_in(&trial.arguments.temp_dir).context("invalid --temp-dir")?;
        let key = rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?;
        let parameters = rcgen::CertificateParams::new([Ipv4Addr::LOCALHOST.to_string()])?;
        let certificate = parameters.self_signed(&key)?;
        fs::write(directory.path().join("server.pem"), certificate.pem() + &key.serialize_pem())?;

        #[expect(deprecated, reason = "the key exchange is not measured")]
        let provider = Arc::new(CryptoProvider {
            cipher_suites: vec![ring::cipher_suite::TLS13_AES_128_GCM_SHA256],
            ..ring::default_provider()
        });
        let mut roots = RootCertStore::empty();
        roots.add(certificate.der().clone())?;
        let client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])?
            .with_root_certificates(roots)
            .with_no_client_auth();
        let key = PrivateKeyDer::Pkcs8(key.serialize_der().into());
        let server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&TLS13])?
            .with_no_client_auth()
            .with_single_cert(vec![certificate.into()], key)?;
        let (connector, acceptor) = (Arc::new(client).into(), Arc::new(server).into());
        Ok(Self { processes: Vec::new(), directory, connector, acceptor })
    }

    /// Starts `program` in a directory of its own, with the path of `config` as the last argument.
    /// `ports` must be free, or the benchmark could reach a server that it did not start.
    pub(super) async fn start_process(
        &mut self,
        cores: &Cores,
        (program, arguments): (&str, &[&str]),
        ports: &[u16],
        config: &str,
    ) -> Result<()> {
        for &port in ports {
            TcpListener::bind((Ipv4Addr::LOCALHOST, port))
                .with_context(|| format!("port {port} is not available: change --base-port"))?;
        }
        let directory = self.directory.path().join(self.processes.len().to_string());
        fs::create_dir(&directory)?;
        fs::write(directory.join("server.conf"), config)?;
        let log = File::options().create(true).append(true).open(self.get_log_path())?;
        let mut command = Command::new(program);
        command.args(arguments).arg("server.conf").current_dir(directory);
        command.stdout(log.try_clone()?).stderr(log);
        self.processes.push(cores.start_servers(async { Ok(command.spawn()?) }).await?);
        Ok(())
    }

    pub(super) fn list_stat_paths(&self) -> Vec<PathBuf> {
        self.processes.iter().map(|process| get_stat_path(process.id())).collect()
    }

    pub(super) async fn open_stream(&self, port: u16) -> Result<TlsStream> {
        let socket = TcpStream::connect((Ipv4Addr::LOCALHOST, port)).await?;
        socket.set_nodelay(true)?;
        let socket = BufReader::with_capacity(READ_BUFFER_BYTES, socket);
        let stream = self.connector.connect(Ipv4Addr::LOCALHOST.into(), socket).await?;
        Ok(BufReader::with_capacity(READ_BUFFER_BYTES, stream))
    }

    /// Repeats `attempt` until it succeeds. After a timeout, the error includes the servers' log.
    pub(super) async fn wait_until<T>(&self, attempt: impl AsyncFn() -> Result<T>) -> Result<T> {
        let deadline = Instant::now() + STARTUP_TIMEOUT;
        loop {
            let result = attempt().await;
            if result.is_ok() || Instant::now() >= deadline {
                return result.with_context(|| {
                    let log = fs::read_to_string(self.get_log_path()).unwrap_or_default();
                    format!("the servers are not ready after {STARTUP_TIMEOUT:?}:\n{log}")
                });
            }
            tokio::time::sleep(STARTUP_POLL_INTERVAL).await;
        }
    }

    fn get_log_path(&self) -> PathBuf {
        self.directory.path().join("servers.log")
    }
}

impl Drop for Servers {
    fn drop(&mut self) {
        for process in &mut self.processes {
            // Both calls succeed for a child process, even after it has exited.
            _ = process.kill().and_then(|()| process.wait());
        }
    }
}

pub(super) fn read_version(program: &str) -> Result<String> {
    let output = Command::new(program).arg("--version").output().with_context(|| {
        format!("cannot run `{program}`: add it to PATH, or select other systems with --system")
    })?;
    Ok(String::from_utf8_lossy(&output.stdout).trim().to_owned())
}

/// The default connection count exceeds the usual soft limit. Servers inherit the new limit.
pub(super) fn raise_descriptor_limit() -> Result<()> {
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    Ok(setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?)
}

pub(super) fn get_stat_path(pid: u32) -> PathBuf {
    format!("/proc/{pid}/stat").into()
}

/// Returns the sum of the user and system times in the stat files at `paths`.
pub(super) fn read_cpu_time(paths: &[PathBuf]) -> Result<Duration> {
    /// The index of `utime` among the fields that follow the command name. `stime` is the next.
    const USER_TIME_INDEX: usize = 11;
    let mut tick_count = 0;
    for path in paths {
        let stat = fs::read_to_string(path).context("a server has exited")?;
        let (_, fields) = stat.rsplit_once(')').context("a stat file has no command name")?;
        for field in fields.split_whitespace().skip(USER_TIME_INDEX).take(2) {
            tick_count += field.parse::<u64>()?;
        }
    }
    Ok(Duration::from_secs(tick_count) / rustix::param::clock_ticks_per_second() as u32)
}
