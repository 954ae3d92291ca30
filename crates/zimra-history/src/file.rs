//! The history file: a magic number, a version, length-prefixed records, and a zero length that
//! marks the end. The marker matters because a truncated history would fail checks falsely.

use std::io::{self, Read, Write};

use zimra_protocol::codec::{self, DecodeError};

use crate::Record;

const MAGIC: [u8; 8] = *b"ZIMRAHST";
const FORMAT_VERSION: u32 = 2;
const MAX_RECORD_BYTES: usize = 256 * 1024 * 1024;

/// Why a history cannot be read or written.
#[derive(Debug, thiserror::Error)]
pub enum HistoryError {
    /// The input does not start with the magic number.
    #[error("not a Zimra history")]
    WrongMagic,
    /// The input has another format version.
    #[error("the history has format version {0}, but this program reads version {FORMAT_VERSION}")]
    WrongVersion(u32),
    /// The input ends before the end marker.
    #[error("the history is truncated")]
    Truncated,
    /// A record exceeds the size limit.
    #[error("a record has {0} bytes, but the limit is {MAX_RECORD_BYTES}")]
    RecordTooLarge(usize),
    /// A record cannot be decoded.
    #[error(transparent)]
    Corrupt(#[from] DecodeError),
    /// The underlying reader or writer failed.
    #[error(transparent)]
    Io(io::Error),
}

impl From<io::Error> for HistoryError {
    fn from(error: io::Error) -> Self {
        if error.kind() == io::ErrorKind::UnexpectedEof { Self::Truncated } else { Self::Io(error) }
    }
}

/// Writes a history. The output should be buffered.
pub struct HistoryWriter<W> {
    output: W,
    buffer: Vec<u8>,
}

impl<W: Write> HistoryWriter<W> {
    /// Writes the header to `output`.
    pub fn new(mut output: W) -> Result<Self, HistoryError> {
        output.write_all(&MAGIC)?;
        output.write_all(&FORMAT_VERSION.to_le_bytes())?;
        Ok(Self { output, buffer: Vec::new() })
    }

    /// Appends `record`.
    pub fn write_record(&mut self, record: &Record) -> Result<(), HistoryError> {
        self.buffer.clear();
        codec::encode_into(record, &mut self.buffer);
        if self.buffer.len() > MAX_RECORD_BYTES {
            return Err(HistoryError::RecordTooLarge(self.buffer.len()));
        }
        self.output.write_all(&(self.buffer.len() as u32).to_le_bytes())?;
        Ok(self.output.write_all(&self.buffer)?)
    }

    /// Writes the end marker, flushes, and returns the output.
    pub fn finish(mut self) -> Result<W, HistoryError> {
        self.output.write_all(&0_u32.to_le_bytes())?;
        self.finish_truncated()
    }

    /// Is [`Self::finish`] without the end marker, for a history that lacks records.
    pub fn finish_truncated(mut self) -> Result<W, HistoryError> {
        self.output.flush()?;
        Ok(self.output)
    }
}

/// Reads a history. The input should be buffered.
pub struct HistoryReader<R> {
    input: R,
    buffer: Vec<u8>,
}

impl<R: Read> HistoryReader<R> {
    /// Reads and checks the header of `input`.
    pub fn new(mut input: R) -> Result<Self, HistoryError> {
        if read_array(&mut input)? != MAGIC {
            return Err(HistoryError::WrongMagic);
        }
        match u32::from_le_bytes(read_array(&mut input)?) {
            FORMAT_VERSION => Ok(Self { input, buffer: Vec::new() }),
            version => Err(HistoryError::WrongVersion(version)),
        }
    }

    /// Returns the next record, or `None` at the end marker.
    pub fn read_record(&mut self) -> Result<Option<Record>, HistoryError> {
        match u32::from_le_bytes(read_array(&mut self.input)?) as usize {
            0 => Ok(None),
            length @ ..=MAX_RECORD_BYTES => {
                self.buffer.resize(length, 0);
                self.input.read_exact(&mut self.buffer)?;
                Ok(Some(codec::decode(&self.buffer)?))
            }
            length => Err(HistoryError::RecordTooLarge(length)),
        }
    }
}

fn read_array<const N: usize>(input: &mut impl Read) -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    input.read_exact(&mut bytes).map(|()| bytes)
}

#[cfg(test)]
mod tests {
    use zimra_protocol::{AccountKey, CellId};

    use super::*;
    use crate::{Digest, StreamKey};

    fn write_history() -> (Record, Vec<u8>) {
        let stream = StreamKey::Posts(AccountKey { cell: CellId(1), index: 2 });
        let record = Record::ImportedStream { stream, digests: vec![Digest([1, 2, 3, 4])] };
        let mut writer = HistoryWriter::new(Vec::new()).unwrap();
        writer.write_record(&record).unwrap();
        (record, writer.finish().unwrap())
    }

    fn read_history(bytes: &[u8]) -> Result<Vec<Record>, HistoryError> {
        let mut reader = HistoryReader::new(bytes)?;
        std::iter::from_fn(|| reader.read_record().transpose()).collect()
    }

    #[test]
    fn records_round_trip() {
        let (record, bytes) = write_history();
        assert_eq!(read_history(&bytes).unwrap(), [record]);
    }

    #[test]
    fn every_truncation_is_an_error() {
        let (_, bytes) = write_history();
        for length in 0..bytes.len() {
            assert!(matches!(read_history(&bytes[..length]), Err(HistoryError::Truncated)));
        }
    }

    #[test]
    fn other_formats_are_rejected() {
        let (_, mut bytes) = write_history();
        bytes[MAGIC.len()] = 9;
        assert!(matches!(read_history(&bytes), Err(HistoryError::WrongVersion(9))));
        assert!(matches!(read_history(b"seed = 1\n"), Err(HistoryError::WrongMagic)));
    }
}
