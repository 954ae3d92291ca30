//! [`Stream`]: TLS over a non-blocking socket, with one system call per read and per flush.

use std::io::{self, ErrorKind, Read, Write};
use std::mem;

use mio::net::TcpStream;

use crate::TransportError;
use crate::handshake::Service;
use crate::tls::{MAX_RECORD_BYTES, Session, TlsConfig};

/// The most plaintext that is encrypted before the socket has taken it.
const MAX_WRITE_BYTES: usize = 64 * 1024;

/// The ciphertext of an endpoint's current system call. It stays in the processor's cache, whereas a
/// connection's own buffer would have left it by the next request.
pub(super) struct SharedBuffers {
    /// It has room for an incomplete record and one read.
    input: Box<[u8]>,
    output: Vec<u8>,
}

impl SharedBuffers {
    pub(super) fn new(max_read_bytes: usize) -> Self {
        Self { input: vec![0; MAX_RECORD_BYTES + max_read_bytes].into(), output: Vec::new() }
    }

    pub(super) fn release_memory(&mut self) {
        self.output = Vec::new();
    }

    pub(super) fn get_max_read_bytes(&self) -> usize {
        self.input.len() - MAX_RECORD_BYTES
    }
}

/// Each of its buffers is freed whenever it is empty.
pub(super) struct Stream {
    pub(super) socket: TcpStream,
    pub(super) tls: Session,
    incomplete_record: Vec<u8>,
    /// Decrypted bytes that do not form a whole frame yet.
    pub(super) input: Vec<u8>,
    /// Bytes to send, of which the first `encrypted_bytes` have been passed to TLS.
    pub(super) output: Vec<u8>,
    encrypted_bytes: usize,
    /// What the socket has not taken yet.
    unsent_records: Vec<u8>,
}

impl Stream {
    pub(super) fn accept(socket: TcpStream, tls: &TlsConfig) -> Result<Self, TransportError> {
        Ok(Self::new(socket, Session::accept(tls)?, Vec::new()))
    }

    pub(super) fn connect(
        socket: TcpStream,
        tls: &TlsConfig,
        service: Service,
    ) -> Result<Self, TransportError> {
        let mut unsent_records = service.to_preamble().into();
        Ok(Self::new(socket, Session::connect(tls, &mut unsent_records)?, unsent_records))
    }

    fn new(socket: TcpStream, tls: Session, unsent_records: Vec<u8>) -> Self {
        let (incomplete_record, input, output, encrypted_bytes) = Default::default();
        Self { socket, tls, incomplete_record, input, output, encrypted_bytes, unsent_records }
    }

    pub(super) fn count_unsent_bytes(&self) -> usize {
        self.output.len() - self.encrypted_bytes
    }

    /// Reads at most `limit_bytes` once, appends the plaintext to `input`, and returns the number of
    /// bytes read. If that is less than `limit_bytes`, the socket has no more data.
    pub(super) fn read_input(
        &mut self,
        buffers: &mut SharedBuffers,
        limit_bytes: usize,
    ) -> Result<usize, TransportError> {
        let start = self.incomplete_record.len();
        let byte_count = match self.socket.read(&mut buffers.input[start..][..limit_bytes]) {
            Ok(0) => return Err(TransportError::Closed),
            Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(0),
            result => result?,
        };
        let records = &mut buffers.input[..start + byte_count];
        records[..start].copy_from_slice(&self.incomplete_record);
        self.input.reserve(records.len());
        self.incomplete_record =
            self.tls.decrypt_bytes(records, &mut self.input, &mut self.unsent_records)?.to_vec();
        Ok(byte_count)
    }

    /// Removes the first `byte_count` bytes of `input`.
    pub(super) fn consume_input(&mut self, byte_count: usize) {
        self.input.drain(..byte_count);
        release_if_empty(&mut self.input);
    }

    /// Writes all output that the handshake allows, or fails with `WouldBlock`. It adds the bytes
    /// written to `sent_bytes`.
    pub(super) fn flush_output(
        &mut self,
        buffers: &mut SharedBuffers,
        sent_bytes: &mut u64,
    ) -> io::Result<()> {
        let records = &mut buffers.output;
        loop {
            records.clear();
            records.extend_from_slice(&mem::take(&mut self.unsent_records));
            let plaintext = &self.output[self.encrypted_bytes..];
            let length_bytes = plaintext.len().min(MAX_WRITE_BYTES.saturating_sub(records.len()));
            if self.tls.encrypt_bytes(&plaintext[..length_bytes], records) {
                self.encrypted_bytes += length_bytes;
            }
            if self.encrypted_bytes >= self.count_unsent_bytes() {
                self.output.drain(..mem::take(&mut self.encrypted_bytes));
            }
            if records.is_empty() {
                return Ok(());
            }
            let result = self.socket.write(records);
            let written_bytes = *result.as_ref().unwrap_or(&0);
            *sent_bytes += written_bytes as u64;
            self.unsent_records = records[written_bytes..].to_vec();
            result?;
        }
    }

    /// Announces, at the next flush, that this end sends nothing more. Reading continues.
    pub(super) fn finish_output(&mut self) {
        self.tls.finish_output(&mut self.unsent_records);
    }

    /// Frees the output buffer if it is empty.
    pub(super) fn release_output(&mut self) {
        release_if_empty(&mut self.output);
    }
}

/// The allocator returns the buffer that the last connection used, which is in the processor's cache.
fn release_if_empty(buffer: &mut Vec<u8>) {
    if buffer.is_empty() {
        *buffer = Vec::new();
    }
}
