//! [`Stream`]: TLS over a non-blocking socket, with one system call per read and per flush.

use std::io::{self, BufRead, ErrorKind, IoSlice, Read, Write};
use std::mem;

use mio::net::TcpStream;
use rustls::pki_types::CertificateDer;
use rustls::{ClientConnection, ServerConnection};

use crate::handshake::{Preamble, Service};
use crate::tls::TlsConfig;
use crate::{Role, TransportError};

/// The most plaintext that is encrypted before the socket has taken it.
const MAX_WRITE_BYTES: usize = 256 * 1024;

pub(super) struct Stream {
    pub(super) socket: TcpStream,
    tls: rustls::Connection,
    /// Decrypted bytes that do not form a whole frame yet.
    pub(super) input: Vec<u8>,
    /// Bytes to send, of which the first `encrypted_bytes` have been passed to TLS.
    pub(super) output: Vec<u8>,
    encrypted_bytes: usize,
    unsent_preamble: Option<Preamble>,
    /// Whether the remote end has announced that it sends nothing more.
    pub(super) has_remote_finished: bool,
}

impl Stream {
    pub(super) fn accept(socket: TcpStream, tls: &TlsConfig) -> Result<Self, TransportError> {
        Ok(Self::new(socket, ServerConnection::new(tls.server.clone())?.into(), None))
    }

    pub(super) fn connect(
        socket: TcpStream,
        tls: &TlsConfig,
        service: Service,
    ) -> Result<Self, TransportError> {
        let tls = ClientConnection::new(tls.client.clone(), Role::Host.to_server_name())?;
        Ok(Self::new(socket, tls.into(), Some(service.to_preamble())))
    }

    fn new(socket: TcpStream, mut tls: rustls::Connection, preamble: Option<Preamble>) -> Self {
        tls.set_buffer_limit(None);
        Self {
            socket,
            tls,
            input: Vec::new(),
            output: Vec::new(),
            encrypted_bytes: 0,
            unsent_preamble: preamble,
            has_remote_finished: false,
        }
    }

    /// Returns the remote end's verified certificate, if it also negotiated a wire version.
    pub(super) fn get_remote_certificate(&self) -> Result<&CertificateDer<'_>, TransportError> {
        self.tls.alpn_protocol().ok_or(TransportError::OtherVersion)?;
        let certificate = self.tls.peer_certificates().and_then(<[_]>::first);
        Ok(certificate.ok_or(rustls::Error::NoCertificatesPresented)?)
    }

    pub(super) fn count_unsent_bytes(&self) -> usize {
        self.output.len() - self.encrypted_bytes
    }

    /// Returns whether TLS has records of its own to send.
    pub(super) fn has_tls_output(&self) -> bool {
        self.tls.wants_write()
    }

    /// Reads once through `scratch`, appends the plaintext to `input`, and returns the number of
    /// bytes read. If that is less than the length of `scratch`, the socket has no more data.
    pub(super) fn read_input(&mut self, scratch: &mut [u8]) -> Result<usize, TransportError> {
        let byte_count = match self.socket.read(scratch) {
            Ok(0) => return Err(TransportError::Closed),
            Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(0),
            result => result?,
        };
        let mut ciphertext = &scratch[..byte_count];
        let tls = &mut self.tls;
        while !ciphertext.is_empty() && !self.has_remote_finished {
            tls.read_tls(&mut ciphertext)?;
            self.has_remote_finished = tls.process_new_packets()?.peer_has_closed();
            let mut reader = tls.reader();
            while let Ok(plaintext @ [_, ..]) = reader.fill_buf() {
                let length = plaintext.len();
                self.input.extend(plaintext);
                reader.consume(length);
            }
        }
        Ok(byte_count)
    }

    /// Removes the first `byte_count` bytes of `input`.
    pub(super) fn consume_input(&mut self, byte_count: usize) {
        self.input.drain(..byte_count);
        release_if_empty(&mut self.input);
    }

    /// Writes all output, or fails with `WouldBlock`. It adds the bytes written to `sent_bytes`.
    pub(super) fn flush_output(&mut self, sent_bytes: &mut u64) -> io::Result<()> {
        if let Some(preamble) = self.unsent_preamble {
            // A socket that is still connecting takes nothing, and a new one takes all four bytes.
            self.socket.write_all(&preamble)?;
            self.unsent_preamble = None;
        }
        loop {
            while self.tls.wants_write() {
                *sent_bytes += self.tls.write_tls(&mut SocketWriter(&self.socket))? as u64;
            }
            if self.count_unsent_bytes() == 0 {
                return Ok(());
            }
            let plaintext = &self.output[self.encrypted_bytes..];
            let plaintext = &plaintext[..plaintext.len().min(MAX_WRITE_BYTES)];
            self.encrypted_bytes += self.tls.writer().write(plaintext)?;
            if self.encrypted_bytes >= self.count_unsent_bytes() {
                self.output.drain(..mem::take(&mut self.encrypted_bytes));
            }
        }
    }

    /// Announces, at the next flush, that this end sends nothing more. Reading continues.
    pub(super) fn finish_output(&mut self) {
        self.tls.send_close_notify();
    }

    /// Frees the output buffer if it is empty.
    pub(super) fn release_output(&mut self) {
        release_if_empty(&mut self.output);
    }
}

/// Writes a single record with `send`, which skips the file layer that `writev` passes.
struct SocketWriter<'a>(&'a TcpStream);

impl Write for SocketWriter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.write(bytes)
    }

    fn write_vectored(&mut self, slices: &[IoSlice<'_>]) -> io::Result<usize> {
        match slices {
            [bytes] => self.0.write(bytes),
            _ => self.0.write_vectored(slices),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// A connection's own buffer would have left the processor's cache by its next request. The
/// allocator instead returns the one that the last connection used.
fn release_if_empty(buffer: &mut Vec<u8>) {
    if buffer.is_empty() {
        *buffer = Vec::new();
    }
}
