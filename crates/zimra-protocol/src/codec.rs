//! The binary encoding of wire messages, log records and checkpoints.
//!
//! The encoding is postcard, which is positional. Appending an enum variant is compatible; any
//! other change to an encoded type needs a new format version.

use std::fmt;
use std::marker::PhantomData;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// Bytes that are not a valid encoding of the expected type.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("invalid encoding: {0}")]
pub struct DecodeError(pub String);

/// Appends the encoding of `value` to `buffer`.
pub fn encode_into<T: Serialize + ?Sized>(value: &T, buffer: &mut Vec<u8>) {
    postcard::serialize_with_flavor(value, VecOutput(buffer))
        .expect("every encoded sequence has a known length");
}

/// Unlike postcard's adapter for `io::Write`, this stores a single byte without calling `memcpy`.
struct VecOutput<'a>(&'a mut Vec<u8>);

impl postcard::ser_flavors::Flavor for VecOutput<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match bytes {
            // Most tags, lengths and numbers take one byte.
            &[byte] => self.0.push(byte),
            _ => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

/// Encodes `value` into one allocation of the exact size.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Bytes {
    let mut buffer = Vec::with_capacity(measure_size(value));
    encode_into(value, &mut buffer);
    buffer.into()
}

/// Returns the length of the encoding of `value`, in bytes.
pub fn measure_size<T: Serialize + ?Sized>(value: &T) -> usize {
    postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default())
        .expect("every encoded sequence has a known length")
}

/// Decodes a value that occupies all of `bytes`.
pub fn decode<'a, T: Deserialize<'a>>(mut bytes: &'a [u8]) -> Result<T, DecodeError> {
    let value = decode_next(&mut bytes)?;
    match bytes.len() {
        0 => Ok(value),
        trailing_bytes => Err(DecodeError(format!("{trailing_bytes} trailing bytes"))),
    }
}

/// Decodes the value at the start of `bytes`, and advances `bytes` past it.
pub fn decode_next<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> Result<T, DecodeError> {
    let (value, remainder) =
        postcard::take_from_bytes(bytes).map_err(|error| DecodeError(error.to_string()))?;
    *bytes = remainder;
    Ok(value)
}

/// A value that is encoded once and then copied into any number of messages.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent, bound = "")]
pub struct Encoded<T> {
    bytes: Bytes,
    #[serde(skip)]
    value_type: PhantomData<fn() -> T>,
}

impl<T: Serialize + DeserializeOwned> Encoded<T> {
    /// Encodes `value`.
    pub fn new(value: &T) -> Self {
        Self { bytes: encode(value), value_type: PhantomData }
    }

    /// Wraps a result of [`Self::as_bytes`].
    pub fn from_bytes(bytes: Bytes) -> Self {
        Self { bytes, value_type: PhantomData }
    }

    /// Decodes the value.
    pub fn decode(&self) -> Result<T, DecodeError> {
        decode(&self.bytes)
    }

    /// Returns the encoding.
    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes
    }
}

impl<T> Encoded<Vec<T>> {
    /// Concatenates the encodings of `items`, in one allocation.
    pub fn from_items<'a>(items: impl ExactSizeIterator<Item = &'a [u8]> + Clone) -> Self {
        let size_bytes = measure_size(&items.len()) + items.clone().map(<[u8]>::len).sum::<usize>();
        let mut buffer = Vec::with_capacity(size_bytes);
        encode_into(&items.len(), &mut buffer);
        items.for_each(|item| buffer.extend_from_slice(item));
        Self { bytes: buffer.into(), value_type: PhantomData }
    }
}

impl<T> fmt::Debug for Encoded<T> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Encoded({} bytes)", self.bytes.len())
    }
}
