//! [`Handshaker`]: completes the TLS handshakes of accepted sockets on a thread of its own.
//!
//! It decides nothing. The endpoint that adopts a socket checks its certificate and its hello, and
//! closes it if the handshake has failed.

use std::convert::Infallible;
use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::sync::Arc;

use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::runtime::{Builder, Runtime};

use super::AcceptedSocket;
use super::stream::Stream;
use crate::TransportError;
use crate::handshake::HANDSHAKE_TIMEOUT;

/// Exceeds either flight of a client's handshake.
const READ_BYTES: usize = 4096;

/// Clones share one thread.
#[derive(Clone)]
pub struct Handshaker(Arc<Runtime>);

impl Handshaker {
    /// Creates a handshaker, which works once a thread calls [`Self::run_handshakes`].
    pub fn new() -> io::Result<Self> {
        Ok(Self(Builder::new_current_thread().enable_all().build()?.into()))
    }

    /// Runs all handshakes on the calling thread.
    pub fn run_handshakes(&self) -> Infallible {
        self.0.block_on(std::future::pending())
    }

    /// Passes `socket` to `on_end` when its handshake succeeds or fails. A timeout closes it instead.
    pub fn start_handshake(
        &self,
        mut socket: AcceptedSocket,
        on_end: impl FnOnce(AcceptedSocket) + Send + 'static,
    ) {
        self.0.spawn(async move {
            let handshake = complete_handshake(&mut socket.stream);
            if tokio::time::timeout(HANDSHAKE_TIMEOUT, handshake).await.is_ok() {
                on_end(socket);
            }
        });
    }
}

async fn complete_handshake(stream: &mut Stream) -> Result<(), TransportError> {
    #[expect(unsafe_code, reason = "`stream` keeps its socket open until `readiness` is dropped")]
    let readiness =
        unsafe { AsyncFd::register(stream.socket.as_raw_fd()) }.map_err(io::Error::from)?;
    while stream.is_handshaking() {
        let read_input = |_: &_| match stream.read_input(&mut [0; READ_BYTES]) {
            Ok(0) => Err(ErrorKind::WouldBlock.into()),
            result => Ok(result),
        };
        readiness.async_io(Interest::READABLE, read_input).await??;
        readiness.async_io(Interest::WRITABLE, |_| stream.flush_output(&mut 0)).await?;
    }
    Ok(())
}
