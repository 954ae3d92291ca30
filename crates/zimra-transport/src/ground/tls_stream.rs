//! [`TlsStream`]: TLS over a tokio socket, with one system call per read and per write.

use std::io;
use std::pin::{Pin, pin};
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use tokio::io::{AsyncReadExt, AsyncWrite};
use tokio::net::TcpStream;

use crate::TransportError;
use crate::handshake::Preamble;
use crate::tls::{Session, TlsConfig};

/// One system call reads a whole feed page.
const MIN_READ_BYTES: usize = 14 * 1024;
/// Linux keeps delaying its acknowledgements until one has waited this long for a write.
const DELAYED_ACK_TIMEOUT: Duration = Duration::from_millis(40);

pub(super) struct TlsStream {
    socket: TcpStream,
    /// Ciphertext that does not form a whole record yet.
    input: Vec<u8>,
    /// Ciphertext that the socket has not taken yet.
    output: Vec<u8>,
    last_write_at: Option<Instant>,
    pub(super) session: Session,
}

impl TlsStream {
    /// Starts the handshake. `preamble` shares a packet with its first message.
    pub(super) fn new(
        socket: TcpStream,
        tls: &TlsConfig,
        preamble: Preamble,
    ) -> Result<Self, TransportError> {
        let mut output = preamble.into();
        let session = Session::connect(tls, &mut output)?;
        Ok(Self { socket, input: Vec::new(), output, last_write_at: None, session })
    }

    /// Authenticates the satellite. The last messages are written with the first plaintext.
    pub(super) fn poll_handshake(
        &mut self,
        context: &mut Context<'_>,
    ) -> Poll<Result<(), TransportError>> {
        while !self.session.is_established() {
            ready!(self.poll_flush(context))?;
            ready!(self.poll_read(context, &mut Vec::new()))?;
        }
        Poll::Ready(Ok(()))
    }

    /// Reads once, and appends the result to `plaintext`. It may do that and also fail.
    pub(super) fn poll_read(
        &mut self,
        context: &mut Context<'_>,
        plaintext: &mut Vec<u8>,
    ) -> Poll<Result<(), TransportError>> {
        ready!(self.socket.poll_read_ready(context))?;
        self.input.reserve(MIN_READ_BYTES);
        Poll::Ready(match ready!(pin!(self.socket.read_buf(&mut self.input)).poll(context))? {
            0 => Err(TransportError::Closed),
            _ => self.decrypt_input(plaintext),
        })
    }

    /// Returns the size of the record that is partly read.
    pub(super) fn count_input_bytes(&self) -> usize {
        self.input.len()
    }

    /// Queues `plaintext` for the next [`Self::poll_flush`]. The handshake must be complete.
    pub(super) fn encrypt_bytes(&mut self, plaintext: &[u8]) -> Result<(), TransportError> {
        // After a pause, Linux would acknowledge the reply at once instead of with the next request.
        let now = Instant::now();
        if self.last_write_at.replace(now).is_none_or(|it| now - it >= DELAYED_ACK_TIMEOUT) {
            self.socket.set_quickack(false)?;
        }
        let is_encrypted = self.session.encrypt_bytes(plaintext, &mut self.output);
        if is_encrypted { Ok(()) } else { Err(TransportError::Closed) }
    }

    pub(super) fn poll_flush(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        while !self.output.is_empty() {
            let length = ready!(Pin::new(&mut self.socket).poll_write(context, &self.output))?;
            self.output = self.output[length..].to_vec();
        }
        Poll::Ready(Ok(()))
    }

    fn decrypt_input(&mut self, plaintext: &mut Vec<u8>) -> Result<(), TransportError> {
        let Self { input, output, session, .. } = self;
        let length_bytes = input.len();
        let rest = session.decrypt_bytes(input, plaintext, output)?;
        if rest.len() < length_bytes {
            *input = rest.to_vec();
        }
        if session.has_remote_finished() { Err(TransportError::Closed) } else { Ok(()) }
    }
}
