//! Authenticated, framed connections to and between satellites.
//!
//! - A [`Credential`] proves a [`Role`] in one cluster. [`generate_credentials`] creates them.
//! - On the ground, a [`Connector`] opens tokio connections, each a [`FrameSender`] and a
//!   [`FrameReceiver`].

mod credential;
mod error;
mod frame;
mod ground;
mod handshake;
mod tls;

pub use credential::{Credential, CredentialError, Role, generate_credentials};
pub use error::TransportError;
pub use ground::{Connector, FrameReceiver, FrameSender};
pub use handshake::{Refusal, Service};
