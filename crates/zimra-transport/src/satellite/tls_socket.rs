//! [`TlsSocket`]: the part of a stream that a worker shares with its writer thread.
//!
//! Whichever thread encrypts takes the deferred output first, under the lock, so bytes stay in order.

use std::io::{self, Write};
use std::mem;
use std::sync::{Arc, Mutex, MutexGuard};

use mio::net::TcpStream;

pub(super) struct TlsSocket {
    pub(super) tcp: TcpStream,
    state: Mutex<TlsState>,
}

pub(super) struct TlsState {
    pub(super) tls: rustls::Connection,
    /// Plaintext that waits for the writer thread.
    pub(super) deferred_output: Vec<u8>,
    /// The bytes written that no metric includes yet.
    pub(super) uncounted_bytes: u64,
}

impl TlsSocket {
    pub(super) fn new(tcp: TcpStream, tls: rustls::Connection) -> Arc<Self> {
        let state = TlsState { tls, deferred_output: Vec::new(), uncounted_bytes: 0 };
        Arc::new(Self { tcp, state: Mutex::new(state) })
    }

    pub(super) fn lock_state(&self) -> MutexGuard<'_, TlsState> {
        self.state.lock().expect("no thread panics while it holds the lock")
    }

    /// Sends the deferred output, and returns its buffer. After a failure the ciphertext stays in
    /// `tls`, and the worker writes it at the socket's next event.
    pub(super) fn write_deferred_output(&self) -> Vec<u8> {
        let mut state = self.lock_state();
        let _ = state.write_pending_output(&self.tcp);
        mem::take(&mut state.deferred_output)
    }
}

impl TlsState {
    /// Writes the deferred output and all ciphertext, or fails, for example with `WouldBlock`.
    pub(super) fn write_pending_output(&mut self, mut tcp: &TcpStream) -> io::Result<()> {
        if !self.deferred_output.is_empty() {
            let result = self.tls.writer().write_all(&self.deferred_output);
            result.expect("tls has no buffer limit");
            self.deferred_output.clear();
        }
        while self.tls.wants_write() {
            self.uncounted_bytes += self.tls.write_tls(&mut tcp)? as u64;
        }
        Ok(())
    }
}
