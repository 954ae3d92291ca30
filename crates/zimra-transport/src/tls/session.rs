//! [`Session`]: one end of a TLS connection, without I/O.

use std::mem;

use rustls::client::UnbufferedClientConnection;
use rustls::pki_types::CertificateDer;
use rustls::server::UnbufferedServerConnection;
use rustls::unbuffered::{ConnectionState, EncodeError, UnbufferedStatus};
use rustls::{CommonState, Error};

use super::TlsConfig;
use super::records::{KeySchedule, RecordLayer, take_record};
use crate::{Role, TransportError};

enum Side {
    Client(UnbufferedClientConnection),
    Server(UnbufferedServerConnection),
}

struct Handshake {
    side: Side,
    /// The records of a message that is incomplete.
    input: Vec<u8>,
}

impl Handshake {
    fn get_state(&self) -> &CommonState {
        match &self.side {
            Side::Client(connection) => connection,
            Side::Server(connection) => connection,
        }
    }

    /// Processes `input`, and appends the records to send to `output`, also the alert of an error.
    fn process_input(&mut self, output: &mut Vec<u8>) -> Result<(), Error> {
        let mut result = Ok(true);
        while let Ok(true) = result {
            result = self.run_step(output);
        }
        while result.is_err() && self.get_state().wants_write() && self.run_step(output)? {}
        result.map(drop)
    }

    /// Returns whether another step may follow without further input.
    fn run_step(&mut self, output: &mut Vec<u8>) -> Result<bool, Error> {
        let (discarded_bytes, result) = match &mut self.side {
            Side::Client(it) => handle_status(it.process_tls_records(&mut self.input), output),
            Side::Server(it) => handle_status(it.process_tls_records(&mut self.input), output),
        };
        self.input.drain(..discarded_bytes);
        result
    }

    fn into_record_layer(self) -> Result<RecordLayer, Error> {
        match self.side {
            Side::Client(connection) => (connection.dangerous_into_kernel_connection())
                .map(|(secrets, it)| RecordLayer::new(secrets, KeySchedule::Client(it))),
            Side::Server(connection) => (connection.dangerous_into_kernel_connection())
                .map(|(secrets, it)| RecordLayer::new(secrets, KeySchedule::Server(it))),
        }
    }
}

/// Returns the number of input bytes to discard, and the result of [`Handshake::run_step`].
fn handle_status<Data>(
    UnbufferedStatus { discard, state }: UnbufferedStatus<'_, '_, Data>,
    output: &mut Vec<u8>,
) -> (usize, Result<bool, Error>) {
    let result = state.and_then(|state| match state {
        ConnectionState::EncodeTlsData(mut state) => {
            let start = output.len();
            if let Err(EncodeError::InsufficientSize(error)) = state.encode(&mut []) {
                output.resize(start + error.required_size, 0);
                state.encode(&mut output[start..]).expect("the output has the required size");
            }
            Ok(true)
        }
        ConnectionState::TransmitTlsData(state) => {
            state.done();
            Ok(true)
        }
        ConnectionState::BlockedHandshake | ConnectionState::WriteTraffic(_) => Ok(false),
        _ => Err(Error::HandshakeNotComplete),
    });
    (discard, result)
}

#[expect(clippy::large_enum_variant, reason = "the keys are loaded with their connection")]
enum State {
    Handshaking(Box<Handshake>),
    Established(RecordLayer),
    Failed,
}

pub(crate) struct Session {
    state: State,
    /// Set once the handshake is complete, if it has negotiated a wire version.
    remote_certificate: Option<CertificateDer<'static>>,
    /// That wire version, or 0.
    pub(crate) release: u32,
    /// The most plaintext of a record that it sends, if that is below the limit of TLS.
    pub(crate) max_record_bytes: usize,
}

impl Session {
    pub(crate) fn accept(tls: &TlsConfig) -> Result<Self, Error> {
        let side = Side::Server(UnbufferedServerConnection::new(tls.server.clone())?);
        Self::start_handshake(side, &mut Vec::new())
    }

    /// Starts a connection to a satellite, and appends its first record to `output`.
    pub(crate) fn connect(tls: &TlsConfig, output: &mut Vec<u8>) -> Result<Self, Error> {
        let name = Role::Host.to_server_name();
        let side = Side::Client(UnbufferedClientConnection::new(tls.client.clone(), name)?);
        Self::start_handshake(side, output)
    }

    fn start_handshake(side: Side, output: &mut Vec<u8>) -> Result<Self, Error> {
        let mut handshake = Box::new(Handshake { side, input: Vec::new() });
        handshake.process_input(output)?;
        Ok(Self {
            state: State::Handshaking(handshake),
            remote_certificate: None,
            release: 0,
            max_record_bytes: usize::MAX,
        })
    }

    pub(crate) fn is_established(&self) -> bool {
        matches!(self.state, State::Established(_))
    }

    /// Returns whether the remote end has announced that it sends nothing more.
    pub(crate) fn has_remote_finished(&self) -> bool {
        matches!(&self.state, State::Established(records) if records.has_remote_finished)
    }

    /// Returns the remote end's verified certificate, once.
    pub(crate) fn take_remote_certificate(
        &mut self,
    ) -> Result<CertificateDer<'static>, TransportError> {
        self.remote_certificate.take().ok_or(TransportError::OtherVersion)
    }

    /// Processes the whole records of `input`, and returns the rest. It appends their content to
    /// `plaintext`, and the records that answer them to `output`. After an error it only fails.
    pub(crate) fn decrypt_bytes<'a>(
        &mut self,
        mut input: &'a mut [u8],
        plaintext: &mut Vec<u8>,
        output: &mut Vec<u8>,
    ) -> Result<&'a [u8], Error> {
        let mut receive_records = || {
            while let Some(record) = take_record(&mut input)? {
                match &mut self.state {
                    State::Established(records) => records.receive_record(record, plaintext)?,
                    State::Handshaking(handshake) => {
                        // rustls gets one record at a time, so that it decrypts none of the application's.
                        handshake.input.extend_from_slice(record);
                        handshake.process_input(output)?;
                        self.finish_handshake()?;
                    }
                    State::Failed => return Err(Error::DecryptError),
                }
            }
            Ok(())
        };
        receive_records().inspect_err(|_| self.state = State::Failed)?;
        Ok(input)
    }

    /// Takes the keys from rustls, if the handshake is complete.
    fn finish_handshake(&mut self) -> Result<(), Error> {
        if let State::Handshaking(handshake) = &self.state
            && !handshake.get_state().is_handshaking()
            && let State::Handshaking(handshake) = mem::replace(&mut self.state, State::Failed)
        {
            let state = handshake.get_state();
            let certificates = state.alpn_protocol().and(state.peer_certificates());
            let number = state.alpn_protocol().and_then(|it| it.strip_prefix(b"zimra/"));
            self.release = number.and_then(|it| str::from_utf8(it).ok()?.parse().ok()).unwrap_or(0);
            self.remote_certificate = certificates.and_then(<[_]>::first).cloned();
            self.state = State::Established(handshake.into_record_layer()?);
        }
        Ok(())
    }

    /// Appends the records of `plaintext` to `output`. Returns false unless the session is established.
    pub(crate) fn encrypt_bytes(&mut self, plaintext: &[u8], output: &mut Vec<u8>) -> bool {
        let parts = plaintext.chunks(self.max_record_bytes);
        let Some(records) = self.get_record_layer() else { return false };
        parts.for_each(|part| records.encrypt_bytes(part, output));
        true
    }

    /// Appends the announcement that this end sends nothing more to `output`.
    pub(crate) fn finish_output(&mut self, output: &mut Vec<u8>) {
        self.get_record_layer().into_iter().for_each(|records| records.finish_output(output));
    }

    pub(super) fn get_record_layer(&mut self) -> Option<&mut RecordLayer> {
        match &mut self.state {
            State::Established(records) => Some(records),
            State::Handshaking(_) | State::Failed => None,
        }
    }
}
