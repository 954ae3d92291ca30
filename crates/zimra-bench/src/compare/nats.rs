//! NATS JetStream: one file stream with three replicas, synced writes and deduplication.
//!
//! Its CPU cost is lowest with one stream, one scheduler thread in each server, and clients
//! that connect to the stream's leader.

use std::io::Write;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use rand::Rng;
use rand::rngs::SmallRng;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt};

use super::Trial;
use super::load::{Connection, Measurement};
use super::servers::{PEM_PATH, REPLICA_COUNT, Servers, TlsStream};
use super::workload::Workload;

pub(super) const PROGRAM: &str = "nats-server";
/// A cluster without a leader may ignore a request.
const API_TIMEOUT: Duration = Duration::from_secs(2);

pub(super) async fn measure_servers(trial: &Trial<'_>) -> Result<Vec<Measurement>> {
    let ports = Vec::from_iter((trial.arguments.base_port..).take(REPLICA_COUNT.into()));
    let mut servers = Servers::new(trial)?;
    for &port in &ports {
        let command = ("env", ["GOMAXPROCS=1", PROGRAM, "--config"].as_slice());
        let (own_ports, config) = ([port, get_route_port(port)], build_config(port, &ports));
        servers.start_process(trial.cores, command, &own_ports, &format!("{config:#}")).await?;
    }
    let open_client = async |port| Client::open(servers.open_stream(port).await?).await;
    let create_stream = async || {
        tokio::time::timeout(API_TIMEOUT, open_client(ports[0]).await?.create_stream()).await?
    };
    let leader_port = servers.wait_until(create_stream).await?;
    trial.measure_load(&servers.list_stat_paths(), async || open_client(leader_port).await).await
}

fn get_route_port(client_port: u16) -> u16 {
    client_port + REPLICA_COUNT
}

/// A server's name is its client port.
fn build_config(port: u16, ports: &[u16]) -> Value {
    let tls = json!({"cert_file": PEM_PATH, "key_file": PEM_PATH, "ca_file": PEM_PATH});
    let routes = ports.iter().map(|&port| format!("nats://127.0.0.1:{}", get_route_port(port)));
    json!({
        "server_name": port.to_string(),
        "listen": format!("127.0.0.1:{port}"),
        "tls": {"cert_file": PEM_PATH, "key_file": PEM_PATH, "handshake_first": true},
        "jetstream": {"store_dir": "store", "sync_interval": "always"},
        "cluster": {
            "name": "comparison",
            "listen": format!("127.0.0.1:{}", get_route_port(port)),
            "routes": Vec::from_iter(routes),
            "tls": tls,
        },
    })
}

#[derive(Deserialize)]
struct PublishAcknowledgement {
    seq: u64,
    #[serde(default)]
    duplicate: bool,
}

#[derive(Deserialize)]
struct StreamInformation {
    cluster: ClusterInformation,
}

#[derive(Deserialize)]
struct ClusterInformation {
    leader: String,
}

struct Client {
    stream: TlsStream,
    reply_subject: String,
}

impl Connection for Client {
    async fn execute_batch(
        &mut self,
        workload: &Workload,
        keys: &[u32],
        random: &mut SmallRng,
    ) -> Result<()> {
        let mut output = Vec::new();
        for key in keys {
            let header = format!("NATS/1.0\r\nNats-Msg-Id: {:x}\r\n\r\n", random.random::<u64>());
            let text = workload.sample_text(random);
            let (header_bytes, total_bytes) = (header.len(), header.len() + text.len());
            write!(output, "HPUB c.{key} {} {header_bytes} {total_bytes}", self.reply_subject)?;
            write!(output, "\r\n{header}{text}\r\n")?;
        }
        self.send_bytes(&output).await?;
        for _ in keys {
            let PublishAcknowledgement { seq, duplicate } = self.read_reply().await?;
            ensure!(seq > 0 && !duplicate, "a message was refused or taken for a duplicate");
            workload.record_sequence(0, seq);
        }
        Ok(())
    }
}

impl Client {
    async fn open(stream: TlsStream) -> Result<Self> {
        let reply_subject = format!("r.{:x}", rand::random::<u64>());
        let commands =
            format!("CONNECT {{\"verbose\":false,\"headers\":true}}\r\nSUB {reply_subject} 1\r\n");
        let mut client = Self { stream, reply_subject };
        client.send_bytes(commands.as_bytes()).await?;
        Ok(client)
    }

    /// Creates the stream unless it exists, and returns its leader's port.
    async fn create_stream(mut self) -> Result<u16> {
        let config = json!({"name": "c", "subjects": ["c.*"], "storage": "file", "num_replicas": REPLICA_COUNT});
        let (config, reply) = (config.to_string(), &self.reply_subject);
        let command =
            format!("PUB $JS.API.STREAM.CREATE.c {reply} {}\r\n{config}\r\n", config.len());
        self.send_bytes(command.as_bytes()).await?;
        Ok(self.read_reply::<StreamInformation>().await?.cluster.leader.parse()?)
    }

    async fn send_bytes(&mut self, bytes: &[u8]) -> Result<()> {
        self.stream.write_all(bytes).await?;
        Ok(self.stream.flush().await?)
    }

    async fn read_reply<T: DeserializeOwned>(&mut self) -> Result<T> {
        loop {
            let mut line = String::new();
            self.stream.read_line(&mut line).await?;
            let mut fields = line.split_whitespace();
            match (fields.next(), fields.next_back()) {
                (Some("MSG"), Some(length)) => {
                    let mut payload = vec![0; length.parse::<usize>()? + "\r\n".len()];
                    self.stream.read_exact(&mut payload).await?;
                    let describe = || format!("unexpected reply {}", payload.escape_ascii());
                    return serde_json::from_slice(&payload).with_context(describe);
                }
                (Some("PING"), _) => self.send_bytes(b"PONG\r\n").await?,
                (Some("INFO"), _) => {}
                _ => bail!("unexpected reply {line:?}"),
            }
        }
    }
}
