//! The cost of TLS and the socket alone: one thread that answers each request with a constant page.

use std::fs;
use std::net::Ipv4Addr;
use std::sync::LazyLock;

use anyhow::{Result, ensure};
use rand::rngs::SmallRng;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::TlsAcceptor;

use super::Trial;
use super::load::{Connection, Measurement};
use super::servers::{Servers, TlsStream};
use super::workload::{PAGE_POST_COUNT, POST_BYTES, Workload};

/// The size of Zimra's request.
const REQUEST_BYTES: usize = 48;
const PAGE_BYTES: usize = PAGE_POST_COUNT * POST_BYTES;
const MAX_BATCH_SIZE: usize = u8::MAX as usize;
static PAGES: LazyLock<Vec<u8>> = LazyLock::new(|| vec![b'p'; MAX_BATCH_SIZE * PAGE_BYTES]);

pub(super) async fn measure_server(trial: &Trial<'_>) -> Result<Vec<Measurement>> {
    let servers = Servers::new(trial)?;
    let listener = std::net::TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
    listener.set_nonblocking(true)?;
    let port = listener.local_addr()?.port();
    let (path_sender, stat_path) = tokio::sync::oneshot::channel();
    let (_stop_sender, stop) = tokio::sync::oneshot::channel::<()>();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build()?;
    runtime.spawn(accept_connections(listener, servers.acceptor.clone()));
    let run_server = move || {
        _ = path_sender.send(fs::canonicalize("/proc/thread-self/stat"));
        _ = runtime.block_on(stop);
    };
    trial.cores.start_servers(async { Ok(std::thread::spawn(run_server)) }).await?;
    let open_connection = async || Ok(Client(servers.open_stream(port).await?));
    trial.measure_load(&[stat_path.await??], open_connection).await
}

async fn accept_connections(listener: std::net::TcpListener, acceptor: TlsAcceptor) -> Result<()> {
    let listener = TcpListener::from_std(listener)?;
    loop {
        tokio::spawn(serve_connection(listener.accept().await?.0, acceptor.clone()));
    }
}

/// Answers all requests of one read with one write.
async fn serve_connection(socket: TcpStream, acceptor: TlsAcceptor) -> Result<()> {
    socket.set_nodelay(true)?;
    let mut stream = acceptor.accept_with(socket, |tls| tls.set_buffer_limit(None)).await?;
    let (mut buffer, mut unanswered_bytes) = ([0; 4096], 0);
    while let byte_count @ 1.. = stream.read(&mut buffer).await? {
        unanswered_bytes += byte_count;
        stream.write_all(&PAGES[..unanswered_bytes / REQUEST_BYTES * PAGE_BYTES]).await?;
        stream.flush().await?;
        unanswered_bytes %= REQUEST_BYTES;
    }
    Ok(())
}

struct Client(TlsStream);

impl Connection for Client {
    async fn execute_batch(&mut self, _: &Workload, keys: &[u32], _: &mut SmallRng) -> Result<()> {
        self.0.write_all(&vec![0; keys.len() * REQUEST_BYTES]).await?;
        self.0.flush().await?;
        let mut page = [0; PAGE_BYTES];
        for _ in keys {
            self.0.read_exact(&mut page).await?;
            ensure!(PAGES.starts_with(&page), "a page differs from the constant page");
        }
        Ok(())
    }
}
