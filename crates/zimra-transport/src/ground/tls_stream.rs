//! [`TlsStream`]: TLS over a tokio socket, with one system call per read and per write.

use std::io;
use std::pin::{Pin, pin};
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use rustls::client::UnbufferedClientConnection;
use rustls::unbuffered::{ConnectionState, UnbufferedStatus};
use tokio::io::{AsyncReadExt, AsyncWrite};
use tokio::net::TcpStream;

use crate::handshake::Preamble;
use crate::tls::TlsConfig;
use crate::{Role, TransportError};

/// One system call reads a whole feed page.
const MIN_READ_BYTES: usize = 14 * 1024;
const MAX_RECORD_BYTES: usize = 16 * 1024;
/// Covers a record's header and tag, and a key update before it.
const MAX_RECORD_OVERHEAD_BYTES: usize = 128;
/// Linux keeps delaying its acknowledgements until one has waited this long for a write.
const DELAYED_ACK_TIMEOUT: Duration = Duration::from_millis(40);

pub(super) struct TlsStream {
    socket: TcpStream,
    /// Ciphertext that does not form a whole record yet.
    input: Vec<u8>,
    /// Ciphertext that the socket has not taken yet.
    output: Vec<u8>,
    last_write_at: Option<Instant>,
    session: UnbufferedClientConnection,
}

impl TlsStream {
    /// Starts the handshake. `preamble` shares a packet with its first message.
    pub(super) fn new(
        socket: TcpStream,
        tls: &TlsConfig,
        preamble: Preamble,
    ) -> Result<Self, TransportError> {
        let session =
            UnbufferedClientConnection::new(tls.client.clone(), Role::Host.to_server_name())?;
        let mut stream = Self {
            socket,
            input: Vec::new(),
            output: preamble.into(),
            last_write_at: None,
            session,
        };
        stream.process_records(&[], &mut Vec::new())?;
        Ok(stream)
    }

    /// Authenticates the satellite. The last messages are written with the first plaintext.
    pub(super) fn poll_handshake(
        &mut self,
        context: &mut Context<'_>,
    ) -> Poll<Result<(), TransportError>> {
        while self.session.is_handshaking() {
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
            _ => self.process_records(&[], plaintext),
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
        // `poll_read` leaves no whole record, so nothing is received here.
        self.process_records(plaintext, &mut Vec::new())
    }

    pub(super) fn poll_flush(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        while !self.output.is_empty() {
            let length = ready!(Pin::new(&mut self.socket).poll_write(context, &self.output))?;
            self.output = self.output[length..].to_vec();
        }
        Poll::Ready(Ok(()))
    }

    /// Decrypts the whole records of `input` into `received`, then encrypts `sent` into `output`.
    fn process_records(
        &mut self,
        sent: &[u8],
        received: &mut Vec<u8>,
    ) -> Result<(), TransportError> {
        let (mut offset, mut is_blocked) = (0, false);
        while !is_blocked {
            let UnbufferedStatus { discard, state } =
                self.session.process_tls_records(&mut self.input[offset..]);
            offset += discard;
            match state? {
                ConnectionState::ReadTraffic(mut state) => {
                    while let Some(record) = state.next_record().transpose()? {
                        received.extend_from_slice(record.payload);
                        offset += record.discard;
                    }
                }
                ConnectionState::EncodeTlsData(mut state) => {
                    append_records(&mut self.output, MAX_RECORD_BYTES, |it| state.encode(it))?;
                }
                ConnectionState::TransmitTlsData(state) => state.done(),
                ConnectionState::WriteTraffic(mut state) if !sent.is_empty() => {
                    append_records(&mut self.output, sent.len(), |it| state.encrypt(sent, it))?;
                    is_blocked = true;
                }
                ConnectionState::WriteTraffic(_) | ConnectionState::BlockedHandshake => {
                    is_blocked = true;
                }
                _ => return Err(TransportError::Closed),
            }
        }
        if offset > 0 {
            self.input = self.input[offset..].to_vec();
        }
        Ok(())
    }
}

/// Appends what `write_records` produces from at most `plaintext_bytes`.
fn append_records<E: std::error::Error + Send + Sync + 'static>(
    output: &mut Vec<u8>,
    plaintext_bytes: usize,
    write_records: impl FnOnce(&mut [u8]) -> Result<usize, E>,
) -> io::Result<()> {
    let overhead_bytes = plaintext_bytes.div_ceil(MAX_RECORD_BYTES) * MAX_RECORD_OVERHEAD_BYTES;
    let start = output.len();
    output.resize(start + plaintext_bytes + overhead_bytes, 0);
    let result = write_records(&mut output[start..]);
    output.truncate(start + result.as_ref().unwrap_or(&0));
    result.map(drop).map_err(io::Error::other)
}
