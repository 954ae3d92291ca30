//! The ground's end of a connection, on tokio: for terminals and operators.

mod connector;
mod link;
mod receiver;
mod sender;

pub use connector::Connector;
pub use receiver::FrameReceiver;
pub use sender::FrameSender;

type TlsStream = tokio_rustls::client::TlsStream<tokio::io::BufReader<tokio::net::TcpStream>>;

/// The frames that one direction of a connection holds in memory.
const MAX_QUEUED_FRAMES: usize = 16 * 1024;
