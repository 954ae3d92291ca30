//! Relays an operator's fault command to this host's launcher, which alone signals satellites.

use std::fs::File;
use std::io::{self, Read, Write};
use std::net::Shutdown;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::time::Duration;

use zimra_config::DataDirectory;
use zimra_protocol::{Error, ErrorCode};

/// The admin thread is blocked for at most this long.
const TIMEOUT: Duration = Duration::from_secs(4);

/// Returns the reply of the launcher in `launcher_directory`, which refuses faults without emulation.
pub(crate) fn relay_request(launcher_directory: &Path, request: &[u8]) -> Result<Vec<u8>, Error> {
    let exchange_messages = || -> io::Result<Vec<u8>> {
        let directory = File::open(launcher_directory)?;
        let mut stream = UnixStream::connect(DataDirectory::get_control_socket_path(&directory))?;
        stream.set_read_timeout(Some(TIMEOUT))?;
        stream.set_write_timeout(Some(TIMEOUT))?;
        stream.write_all(request)?;
        stream.shutdown(Shutdown::Write)?;
        let mut reply = Vec::new();
        stream.read_to_end(&mut reply).map(|_| reply)
    };
    exchange_messages().map_err(|error| {
        Error::new(
            ErrorCode::OutcomeUnknown,
            format!("cannot reach the host's `zimra up`: {error}"),
        )
    })
}
