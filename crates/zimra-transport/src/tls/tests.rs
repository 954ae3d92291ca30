//! Each end of a [`Session`] against rustls's own record layer.

use std::io::{Read, Write};

use rustls::{ClientConnection, Connection, Error, ServerConnection};

use super::{MAX_RECORD_BYTES, Session, TlsConfig};
use crate::{Credential, Role, TransportError, generate_credentials};

fn create_config() -> TlsConfig {
    let directory = tempfile::tempdir().unwrap();
    generate_credentials(directory.path()).unwrap();
    Credential::load(directory.path(), Role::Host).unwrap().tls
}

struct Pair {
    session: Session,
    remote: Connection,
    /// The session's incomplete record, its unsent records, and what it has decrypted.
    input: Vec<u8>,
    output: Vec<u8>,
    plaintext: Vec<u8>,
}

impl Pair {
    fn new(local: &TlsConfig, remote: &TlsConfig, is_server: bool) -> Self {
        let (name, mut output) = (Role::Host.to_server_name(), Vec::new());
        let (session, mut remote): (_, Connection) = if is_server {
            let remote = ClientConnection::new(remote.client.clone(), name).unwrap();
            (Session::accept(local).unwrap(), remote.into())
        } else {
            let remote = ServerConnection::new(remote.server.clone()).unwrap();
            (Session::connect(local, &mut output).unwrap(), remote.into())
        };
        remote.set_buffer_limit(None);
        Self { session, remote, input: Vec::new(), output, plaintext: Vec::new() }
    }

    /// Returns an established pair for each side.
    fn create_established() -> [Self; 2] {
        let config = create_config();
        [false, true].map(|is_server| {
            let mut pair = Self::new(&config, &config, is_server);
            pair.run_handshake(usize::MAX).unwrap();
            pair
        })
    }

    fn run_handshake(&mut self, read_bytes: usize) -> Result<(), Error> {
        for _ in 0..3 {
            self.read_on_remote()?;
            let records = self.take_remote_records();
            self.receive_records(&records, read_bytes)?;
        }
        Ok(())
    }

    fn take_remote_records(&mut self) -> Vec<u8> {
        let mut records = Vec::new();
        while self.remote.wants_write() {
            self.remote.write_tls(&mut records).unwrap();
        }
        records
    }

    fn encrypt_on_remote(&mut self, plaintext: &[u8]) -> Vec<u8> {
        self.remote.writer().write_all(plaintext).unwrap();
        self.take_remote_records()
    }

    fn receive_records(&mut self, records: &[u8], read_bytes: usize) -> Result<(), Error> {
        let Self { session, input, output, plaintext, .. } = self;
        for part in records.chunks(read_bytes) {
            input.extend(part);
            *input = session.decrypt_bytes(input, plaintext, output)?.to_vec();
            assert!(input.len() < MAX_RECORD_BYTES);
        }
        Ok(())
    }

    fn read_on_remote(&mut self) -> Result<Vec<u8>, Error> {
        let (records, mut plaintext) = (std::mem::take(&mut self.output), Vec::new());
        let mut records = &records[..];
        while !records.is_empty() {
            self.remote.read_tls(&mut records).unwrap();
            self.remote.process_new_packets()?;
            _ = self.remote.reader().read_to_end(&mut plaintext);
        }
        Ok(plaintext)
    }

    fn assert_round_trip(&mut self, length_bytes: usize) {
        // Its zeros must not pass for padding.
        let expected = Vec::from_iter((0..length_bytes).rev().map(|index| (index / 3) as u8));
        let records = self.encrypt_on_remote(&expected);
        self.receive_records(&records, 1000).unwrap();
        assert!(std::mem::take(&mut self.plaintext) == expected);
        assert!(self.session.encrypt_bytes(&expected, &mut self.output));
        assert!(self.read_on_remote().unwrap() == expected);
    }
}

#[test]
fn data_of_any_length_passes_both_ways_beyond_one_byte_of_sequence_numbers() {
    for mut pair in Pair::create_established() {
        for length_bytes in (0..300).chain([16_383, 16_384, 16_385, 100_000]) {
            pair.assert_round_trip(length_bytes);
        }
    }
}

#[test]
fn data_that_follows_the_handshake_arrives_however_reads_divide_it() {
    let config = create_config();
    for (is_server, read_bytes) in [(false, 1), (true, 1), (false, 9999), (true, 9999)] {
        let mut pair = Pair::new(&config, &config, is_server);
        assert!(!pair.session.encrypt_bytes(b"early", &mut pair.output));
        pair.remote.writer().write_all(b"hello").unwrap();
        pair.run_handshake(read_bytes).unwrap();
        assert_eq!(pair.plaintext, b"hello");
        let certificate = pair.session.take_remote_certificate().unwrap();
        assert_eq!(Role::from_certificate(&certificate), Some(Role::Host));
    }
}

#[test]
fn keys_are_replaced_at_their_limit_and_on_request() {
    const KEY_UPDATE_BYTES: usize = 27;
    for mut pair in Pair::create_established() {
        let measure_record = |pair: &mut Pair| {
            pair.session.encrypt_bytes(b"x", &mut pair.output);
            let size_bytes = pair.output.len();
            assert_eq!(pair.read_on_remote().unwrap(), b"x");
            size_bytes - 23
        };
        pair.session.get_record_layer().unwrap().limit_send_key(2);
        assert_eq!([(); 4].map(|()| measure_record(&mut pair)), [0, 0, KEY_UPDATE_BYTES, 0]);

        pair.remote.refresh_traffic_keys().unwrap();
        let records = pair.take_remote_records();
        pair.receive_records(&records, 1000).unwrap();
        assert_eq!([(); 2].map(|()| measure_record(&mut pair)), [KEY_UPDATE_BYTES, 0]);
        pair.assert_round_trip(50_000);
    }
}

#[test]
fn record_with_any_changed_byte_gives_no_plaintext() {
    let config = create_config();
    for index in 0..26 {
        let mut pair = Pair::new(&config, &config, true);
        pair.run_handshake(usize::MAX).unwrap();
        let mut records = [b"text", &[7; 1000][..]].map(|it| pair.encrypt_on_remote(it)).concat();
        records[index] ^= 1;
        assert!(pair.receive_records(&records, usize::MAX).is_err(), "byte {index}");
        assert_eq!(pair.plaintext, []);
        assert!(!pair.session.encrypt_bytes(b"text", &mut pair.output));
    }
}

#[test]
fn repeated_or_omitted_record_is_an_error() {
    for (mut pair, next_index) in Pair::create_established().into_iter().zip([0, 2]) {
        let records = [b"a", b"b", b"c"].map(|it| pair.encrypt_on_remote(it));
        pair.receive_records(&records[0], usize::MAX).unwrap();
        let result = pair.receive_records(&records[next_index], usize::MAX);
        assert_eq!((result, &pair.plaintext[..]), (Err(Error::DecryptError), &b"a"[..]));
    }
}

#[test]
fn malformed_or_unencrypted_record_is_an_error() {
    let config = create_config();
    for record in [&b"GET /"[..], &[23, 3, 3, 0x41, 1], &[23, 3, 3, 0, 0], &[21, 3, 3, 0, 2, 1, 0]]
    {
        let mut pair = Pair::new(&config, &config, true);
        pair.run_handshake(usize::MAX).unwrap();
        assert!(pair.receive_records(record, usize::MAX).is_err(), "{record:?}");
        assert!(!pair.session.has_remote_finished());
    }
}

#[test]
fn end_of_output_is_announced_both_ways() {
    for mut pair in Pair::create_established() {
        pair.session.finish_output(&mut pair.output);
        pair.read_on_remote().unwrap();
        assert!(pair.remote.process_new_packets().unwrap().peer_has_closed());

        pair.remote.writer().write_all(b"last").unwrap();
        pair.remote.send_close_notify();
        let records = pair.take_remote_records();
        pair.receive_records(&records, usize::MAX).unwrap();
        assert_eq!((pair.session.has_remote_finished(), &pair.plaintext[..]), (true, &b"last"[..]));
    }
}

#[test]
fn client_of_another_cluster_gets_its_alert_after_its_own_handshake_has_ended() {
    let (local, other) = (create_config(), create_config());
    let mut client = (*local.client).clone();
    client.client_auth_cert_resolver = other.client.client_auth_cert_resolver.clone();
    let mixed = TlsConfig { client: client.into(), ..local };
    for is_server in [false, true] {
        let mut pair = Pair::new(&mixed, &mixed, is_server);
        let server_error = pair.run_handshake(usize::MAX).unwrap_err();
        let records = pair.take_remote_records();
        let client_error = match is_server {
            true => pair.read_on_remote().unwrap_err(),
            false => pair.receive_records(&records, usize::MAX).unwrap_err(),
        };
        for error in [server_error, client_error] {
            assert!(matches!(error.into(), TransportError::OtherCluster));
        }
    }
}
