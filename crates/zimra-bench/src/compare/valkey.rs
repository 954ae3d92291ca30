//! Valkey: a primary with two replicas for sends, and one server without persistence for pages.
//!
//! The settings favour Valkey: it authenticates nobody, deduplicates nothing, keeps no inboxes, and
//! never rewrites its log.

use std::io::Write;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::rngs::SmallRng;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt};

use super::load::{Connection, Measurement};
use super::servers::{PEM_PATH, REPLICA_COUNT, Servers, TlsStream};
use super::workload::{PAGE_POST_COUNT, Workload};
use super::{Operation, Trial};

pub(super) const PROGRAM: &str = "valkey-server";
const PRELOAD_BATCH_SIZE: usize = 256;
const ACKNOWLEDGEMENT_POLL_INTERVAL: Duration = Duration::from_millis(5);

/// What the list of a feed holds.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum FeedLayout {
    Ids,
    Inline,
}

pub(super) async fn measure_servers(
    trial: &Trial<'_>,
    layout: FeedLayout,
) -> Result<Vec<Measurement>> {
    let (operation, primary_port) = (trial.workload.operation, trial.arguments.base_port);
    let server_count = if operation == Operation::Send { REPLICA_COUNT } else { 1 };
    let ports = primary_port..primary_port + server_count;
    let mut servers = Servers::new(trial)?;
    for port in ports.clone() {
        let config = build_config(operation, port, primary_port);
        servers.start_process(trial.cores, (PROGRAM, &[]), &[port], &config).await?;
    }
    let open_client = async |port| {
        let stream = servers.open_stream(port).await?;
        anyhow::Ok(Client { stream, layout, output: Vec::new(), input: Vec::new() })
    };
    for port in ports {
        servers.wait_until(async || open_client(port).await?.check_ready().await).await?;
    }
    let mut client = open_client(primary_port).await?;
    let stat_paths = servers.list_stat_paths();
    let load = trial.measure_load(&stat_paths, async || open_client(primary_port).await);
    match operation {
        Operation::Send => tokio::select! {
            result = load => result,
            Err(error) = client.poll_acknowledgements() => Err(error),
        },
        Operation::Page => {
            client.preload_feeds(&trial.workload).await?;
            load.await
        }
    }
}

fn build_config(operation: Operation, port: u16, primary_port: u16) -> String {
    let mut config = format!(
        "bind 127.0.0.1\nport 0\nsave \"\"\ntls-port {port}\ntls-cert-file {PEM_PATH}\n\
         tls-key-file {PEM_PATH}\ntls-ca-cert-file {PEM_PATH}\ntls-auth-clients no\n\
         tls-replication yes\ntls-ciphersuites TLS_AES_128_GCM_SHA256\n"
    );
    if operation == Operation::Send {
        config += "appendonly yes\nappendfsync always\nauto-aof-rewrite-percentage 0\n\
                   repl-diskless-sync-delay 0\n";
    }
    if port != primary_port {
        config += &format!("replicaof 127.0.0.1 {primary_port}\n");
    }
    config
}

/// A pipelining RESP2 client.
struct Client {
    stream: TlsStream,
    layout: FeedLayout,
    output: Vec<u8>,
    input: Vec<u8>,
}

impl Connection for Client {
    async fn execute_batch(
        &mut self,
        workload: &Workload,
        keys: &[u32],
        random: &mut SmallRng,
    ) -> Result<()> {
        match workload.operation {
            Operation::Send => self.append_messages(workload, keys, random).await,
            Operation::Page => self.read_pages(workload, keys).await,
        }
    }
}

impl Client {
    /// One WAITAOF covers the batch. The id `0-*` numbers a stream's entries consecutively.
    async fn append_messages(
        &mut self,
        workload: &Workload,
        keys: &[u32],
        random: &mut SmallRng,
    ) -> Result<()> {
        for key in keys {
            let text = workload.sample_text(random);
            self.push_command(&["XADD", &format!("c{key}"), "0-*", "t", text]);
        }
        self.push_command(&["WAITAOF", "1", "1", "0"]);
        self.flush_commands().await?;
        for &key in keys {
            let sequence = self.read_string().await?.trim_start_matches("0-").parse()?;
            workload.record_sequence(key, sequence);
        }
        self.expect_array(2).await?;
        let counts = [self.read_header(b':').await?, self.read_header(b':').await?];
        ensure!(!counts.contains(&0), "WAITAOF reported {counts:?} synced copies");
        Ok(())
    }

    async fn read_pages(&mut self, workload: &Workload, keys: &[u32]) -> Result<()> {
        for key in keys {
            self.push_command(&["LRANGE", &format!("f{key}"), "0", "-1"]);
        }
        self.flush_commands().await?;
        if self.layout == FeedLayout::Ids {
            for _ in keys {
                let mut command = vec!["MGET".to_owned()];
                for _ in 0..self.read_header(b'*').await? {
                    command.push(self.read_string().await?.to_owned());
                }
                self.push_command(&command);
            }
            self.flush_commands().await?;
        }
        for &key in keys {
            self.expect_array(PAGE_POST_COUNT).await?;
            for author in workload.get_page(key) {
                let is_expected = self.read_string().await? == workload.get_post(author);
                ensure!(is_expected, "feed {key} has another post instead of post {author}");
            }
        }
        Ok(())
    }

    async fn preload_feeds(&mut self, workload: &Workload) -> Result<()> {
        for keys in Vec::from_iter(0..workload.key_count).chunks(PRELOAD_BATCH_SIZE) {
            for &key in keys {
                let mut command = vec!["RPUSH".to_owned(), format!("f{key}")];
                command.extend(workload.get_page(key).map(|author| match self.layout {
                    FeedLayout::Ids => format!("p{author}"),
                    FeedLayout::Inline => workload.get_post(author).to_owned(),
                }));
                self.push_command(&command);
                self.push_command(&["SETNX", &format!("p{key}"), workload.get_post(key)]);
            }
            self.flush_commands().await?;
            for _ in 0..2 * keys.len() {
                self.read_header(b':').await?;
            }
        }
        Ok(())
    }

    /// A replica answers the primary's request for its offset before it syncs, and otherwise
    /// reports it once a second. Without further requests, all clients could wait for that report.
    async fn poll_acknowledgements(&mut self) -> Result<()> {
        loop {
            // PUBLISH is replicated but not logged, so it causes no sync.
            self.push_command(&["PUBLISH", "poll", ""]);
            self.push_command(&["WAIT", "1", "0"]);
            self.flush_commands().await?;
            self.read_header(b':').await?;
            self.read_header(b':').await?;
            tokio::time::sleep(ACKNOWLEDGEMENT_POLL_INTERVAL).await;
        }
    }

    async fn check_ready(&mut self) -> Result<()> {
        self.push_command(&["INFO"]);
        self.flush_commands().await?;
        let information = self.read_string().await?;
        for line in
            ["master_link_status:down", "aof_rewrite_in_progress:1", "aof_rewrite_scheduled:1"]
        {
            ensure!(!information.contains(line), "INFO reports {line}");
        }
        Ok(())
    }

    fn push_command(&mut self, arguments: &[impl AsRef<str>]) {
        // Writing to a vector cannot fail.
        _ = write!(self.output, "*{}\r\n", arguments.len());
        for argument in arguments.iter().map(AsRef::as_ref) {
            _ = write!(self.output, "${}\r\n{argument}\r\n", argument.len());
        }
    }

    async fn flush_commands(&mut self) -> Result<()> {
        self.stream.write_all(&self.output).await?;
        self.output.clear();
        Ok(self.stream.flush().await?)
    }

    /// Reads a line that consists of `expected_type` and a number.
    async fn read_header(&mut self, expected_type: u8) -> Result<usize> {
        self.input.clear();
        self.stream.read_until(b'\n', &mut self.input).await?;
        let line = str::from_utf8(&self.input)?.trim_end();
        let number = line.strip_prefix(char::from(expected_type)).and_then(|it| it.parse().ok());
        number.with_context(|| format!("unexpected reply {line:?}"))
    }

    async fn expect_array(&mut self, expected_length: usize) -> Result<()> {
        let length = self.read_header(b'*').await?;
        ensure!(length == expected_length, "expected {expected_length} elements, got {length}");
        Ok(())
    }

    async fn read_string(&mut self) -> Result<&str> {
        let length = self.read_header(b'$').await?;
        self.input.resize(length + "\r\n".len(), 0);
        self.stream.read_exact(&mut self.input).await?;
        Ok(str::from_utf8(&self.input[..length])?)
    }
}
