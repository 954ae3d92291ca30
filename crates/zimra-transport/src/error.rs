//! The ways in which a connection fails.

use std::io;

use zimra_protocol::codec::DecodeError;

use crate::Refusal;

/// Why a connection could not be opened or used.
#[derive(Debug, thiserror::Error)]
pub enum TransportError {
    /// The socket failed.
    #[error(transparent)]
    Io(io::Error),
    /// One side's certificate was not issued by the other side's certificate authority.
    #[error("the credential belongs to another cluster than the remote end")]
    OtherCluster,
    /// The two sides have no wire version in common.
    #[error("the remote end does not support wire version {}", zimra_protocol::RELEASE)]
    OtherVersion,
    /// Any other TLS failure.
    #[error("TLS failed: {0}")]
    Tls(rustls::Error),
    /// The satellite refused the connection after authenticating it.
    #[error("the satellite refused the connection: {0}")]
    Refused(#[from] Refusal),
    /// The handshake did not finish in time.
    #[error("the handshake timed out")]
    HandshakeTimeout,
    /// A frame is longer than its connection permits.
    #[error("a frame of {length_bytes} bytes exceeds the limit of {limit_bytes} bytes")]
    FrameTooLarge {
        /// The length of the frame.
        length_bytes: usize,
        /// The limit of the connection.
        limit_bytes: usize,
    },
    /// A frame is malformed.
    #[error(transparent)]
    Decode(#[from] DecodeError),
    /// The remote end reads more slowly than frames are sent.
    #[error("the send queue is full")]
    QueueFull,
    /// The connection has ended.
    #[error("the connection is closed")]
    Closed,
}

impl From<rustls::Error> for TransportError {
    fn from(error: rustls::Error) -> Self {
        use rustls::AlertDescription as Alert;
        use rustls::Error::{AlertReceived, InvalidCertificate, NoApplicationProtocol};
        match error {
            InvalidCertificate(rustls::CertificateError::UnknownIssuer)
            | AlertReceived(Alert::UnknownCA) => Self::OtherCluster,
            NoApplicationProtocol | AlertReceived(Alert::NoApplicationProtocol) => {
                Self::OtherVersion
            }
            error => Self::Tls(error),
        }
    }
}

impl From<io::Error> for TransportError {
    fn from(error: io::Error) -> Self {
        match error.downcast::<rustls::Error>() {
            Ok(error) => error.into(),
            // Frames carry their length, so an end without a TLS close_notify truncates nothing.
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Self::Closed,
            Err(error) => Self::Io(error),
        }
    }
}
