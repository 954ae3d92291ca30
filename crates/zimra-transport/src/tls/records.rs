//! [`RecordLayer`]: protects the records of an established connection, as in section 5 of RFC 8446.
//!
//! rustls keeps a connection's keys and buffers in about ten allocations, and a request's cache misses
//! on them cost more than its encryption. So it only runs the handshake and derives the keys, as it does
//! for TLS in a kernel. See journal/tls-records.md.
//!
//! No nonce repeats: each record takes the next sequence number of its key, and a key is replaced before
//! [`MAX_RECORD_COUNT`] records. After an error the caller must close the connection.

use ring::aead::{AES_128_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use rustls::ContentType::{self, Alert, ApplicationData, ChangeCipherSpec, Handshake};
use rustls::client::ClientConnectionData;
use rustls::kernel::KernelConnection;
use rustls::server::ServerConnectionData;
use rustls::{ConnectionTrafficSecrets, Error, ExtractedSecrets, InvalidMessage};

const HEADER_BYTES: usize = 5;
const TAG_BYTES: usize = 16;
const MAX_CONTENT_BYTES: usize = 1 << 14;
/// With its header, content type, padding and tag.
pub(crate) const MAX_RECORD_BYTES: usize = HEADER_BYTES + MAX_CONTENT_BYTES + 256;
/// The confidentiality limit of AES-GCM.
const MAX_RECORD_COUNT: u64 = 1 << 24;

/// The contents of two messages: a key update that requests none in return, and the alert `close_notify`.
const KEY_UPDATE: [u8; 5] = [24, 0, 0, 1, 0];
const CLOSE_NOTIFY: [u8; 2] = [1, 0];

/// Removes the first record from `input`, or returns `None` if that is incomplete.
pub(super) fn take_record<'a>(input: &mut &'a mut [u8]) -> Result<Option<&'a mut [u8]>, Error> {
    let Some(&[content_type, _, _, high, low]) = input.first_chunk() else { return Ok(None) };
    let size_bytes = HEADER_BYTES + usize::from(u16::from_be_bytes([high, low]));
    if !matches!(content_type.into(), ChangeCipherSpec | Alert | Handshake | ApplicationData) {
        return Err(InvalidMessage::InvalidContentType.into());
    }
    if size_bytes > MAX_RECORD_BYTES {
        return Err(Error::PeerSentOversizedRecord);
    }
    Ok(input.split_off_mut(..size_bytes))
}

/// Derives the next key of each direction.
pub(super) enum KeySchedule {
    Client(KernelConnection<ClientConnectionData>),
    Server(KernelConnection<ServerConnectionData>),
}

/// The key of one direction.
struct TrafficKey {
    /// Of the next record.
    sequence: u64,
    iv: [u8; NONCE_LEN],
    key: LessSafeKey,
}

impl TrafficKey {
    fn new((sequence, secrets): (u64, ConnectionTrafficSecrets)) -> Self {
        let ConnectionTrafficSecrets::Aes128Gcm { key, iv } = secrets else {
            unreachable!("`TlsConfig` has one cipher suite")
        };
        let key = UnboundKey::new(&AES_128_GCM, key.as_ref()).expect("the key is of that suite");
        let iv = iv.as_ref().try_into().expect("the IV is as long as a nonce");
        Self { sequence, iv, key: LessSafeKey::new(key) }
    }

    fn take_nonce(&mut self) -> Nonce {
        let mut nonce = self.iv;
        let sequence_bytes = self.sequence.to_le_bytes();
        nonce.iter_mut().rev().zip(sequence_bytes).for_each(|(byte, mask)| *byte ^= mask);
        self.sequence += 1;
        Nonce::assume_unique_for_key(nonce)
    }

    fn append_record(&mut self, content_type: ContentType, content: &[u8], output: &mut Vec<u8>) {
        let length_bytes = content.len() + 1 + TAG_BYTES;
        let [high, low] = (length_bytes as u16).to_be_bytes();
        let (header, start) =
            ([ApplicationData.into(), 3, 3, high, low], output.len() + HEADER_BYTES);
        output.reserve(HEADER_BYTES + length_bytes);
        output.extend_from_slice(&header);
        output.extend_from_slice(content);
        output.push(content_type.into());
        let nonce = self.take_nonce();
        let tag =
            self.key.seal_in_place_separate_tag(nonce, Aad::from(header), &mut output[start..]);
        output.extend_from_slice(tag.expect("a record is within the cipher's limit").as_ref());
    }

    /// Decrypts `record` in place, and returns its content type and content.
    fn open_record<'a>(&mut self, record: &'a mut [u8]) -> Result<(ContentType, &'a [u8]), Error> {
        // The tag covers the header, so a record of another outer type fails too.
        let (header, ciphertext) = record.split_at_mut(HEADER_BYTES);
        let nonce = self.take_nonce();
        let padded = self.key.open_in_place(nonce, Aad::from(&*header), ciphertext);
        let padded = padded.map_err(|_| Error::DecryptError)?;
        let type_index = padded.iter().rposition(|&byte| byte != 0);
        let type_index = type_index.ok_or(InvalidMessage::InvalidContentType)?;
        Ok((padded[type_index].into(), &padded[..type_index]))
    }
}

pub(super) struct RecordLayer {
    receive_key: TrafficKey,
    send_key: TrafficKey,
    schedule: Box<KeySchedule>,
    /// The sequence number from which `send_key` is replaced. It is 0 if the remote end has asked for that.
    update_sequence: u64,
    /// Whether the remote end has announced that it sends nothing more.
    pub(super) has_remote_finished: bool,
}

impl RecordLayer {
    pub(super) fn new(secrets: ExtractedSecrets, schedule: KeySchedule) -> Self {
        Self {
            receive_key: TrafficKey::new(secrets.rx),
            send_key: TrafficKey::new(secrets.tx),
            schedule: schedule.into(),
            update_sequence: MAX_RECORD_COUNT - 1,
            has_remote_finished: false,
        }
    }

    /// Appends the application data of `record` to `plaintext`. No satellite sends session tickets.
    pub(super) fn receive_record(
        &mut self,
        record: &mut [u8],
        plaintext: &mut Vec<u8>,
    ) -> Result<(), Error> {
        if self.has_remote_finished {
            return Ok(());
        }
        match self.receive_key.open_record(record)? {
            (ApplicationData, content) => plaintext.extend_from_slice(content),
            (Alert, content) if content == CLOSE_NOTIFY => self.has_remote_finished = true,
            (Alert, &[_, description]) => return Err(Error::AlertReceived(description.into())),
            (Handshake, &[ref header @ .., request @ (0 | 1)]) if *header == KEY_UPDATE[..4] => {
                self.receive_key = TrafficKey::new(match &mut *self.schedule {
                    KeySchedule::Client(schedule) => schedule.update_rx_secret()?,
                    KeySchedule::Server(schedule) => schedule.update_rx_secret()?,
                });
                if request == 1 {
                    self.update_sequence = 0;
                }
            }
            _ => return Err(InvalidMessage::UnexpectedMessage("record after the handshake").into()),
        }
        Ok(())
    }

    /// Appends the records of `plaintext` to `output`.
    pub(super) fn encrypt_bytes(&mut self, plaintext: &[u8], output: &mut Vec<u8>) {
        for content in plaintext.chunks(MAX_CONTENT_BYTES) {
            self.append_record(ApplicationData, content, output);
        }
    }

    /// Appends the announcement that this end sends nothing more to `output`.
    pub(super) fn finish_output(&mut self, output: &mut Vec<u8>) {
        self.append_record(Alert, &CLOSE_NOTIFY, output);
    }

    fn append_record(&mut self, content_type: ContentType, content: &[u8], output: &mut Vec<u8>) {
        if self.send_key.sequence >= self.update_sequence {
            self.send_key.append_record(Handshake, &KEY_UPDATE, output);
            let secrets = match &mut *self.schedule {
                KeySchedule::Client(schedule) => schedule.update_tx_secret(),
                KeySchedule::Server(schedule) => schedule.update_tx_secret(),
            };
            self.send_key = TrafficKey::new(secrets.expect("TLS 1.3 always has a next key"));
            self.update_sequence = MAX_RECORD_COUNT - 1;
        }
        self.send_key.append_record(content_type, content, output);
    }

    /// Makes the send key reach its limit after `record_count` further records.
    #[cfg(test)]
    pub(super) fn limit_send_key(&mut self, record_count: u64) {
        self.update_sequence = self.send_key.sequence + record_count;
    }
}
