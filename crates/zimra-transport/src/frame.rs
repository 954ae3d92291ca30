//! Framing: a 32-bit little-endian length, then that many bytes.

use serde::Serialize;
use zimra_protocol::codec;

use crate::TransportError;

pub(crate) const LENGTH_BYTES: usize = size_of::<u32>();

/// Appends a frame with the encoding of `value`. After an error, `buffer` is unchanged.
pub(crate) fn append_frame(
    buffer: &mut Vec<u8>,
    value: &impl Serialize,
    limit_bytes: usize,
) -> Result<(), TransportError> {
    let length_bytes = codec::measure_size(value);
    check_length(length_bytes, limit_bytes)?;
    buffer.reserve(LENGTH_BYTES + length_bytes);
    buffer.extend((length_bytes as u32).to_le_bytes());
    codec::encode_into(value, buffer);
    Ok(())
}

/// Appends a frame whose content is the encoding of `header`, followed by `data`.
pub(crate) fn append_raw_frame(buffer: &mut Vec<u8>, header: &impl Serialize, data: &[u8]) {
    buffer.extend(((codec::measure_size(header) + data.len()) as u32).to_le_bytes());
    codec::encode_into(header, buffer);
    buffer.extend(data);
}

/// Removes the first frame from `input` and returns its content, or `None` if it is incomplete.
pub(crate) fn take_frame<'a>(
    input: &mut &'a [u8],
    limit_bytes: usize,
) -> Result<Option<&'a [u8]>, TransportError> {
    let Some((length, rest)) = input.split_first_chunk() else { return Ok(None) };
    let length_bytes = u32::from_le_bytes(*length) as usize;
    check_length(length_bytes, limit_bytes)?;
    let Some((content, rest)) = rest.split_at_checked(length_bytes) else { return Ok(None) };
    *input = rest;
    Ok(Some(content))
}

pub(crate) fn check_length(length_bytes: usize, limit_bytes: usize) -> Result<(), TransportError> {
    if length_bytes > limit_bytes {
        return Err(TransportError::FrameTooLarge { length_bytes, limit_bytes });
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frame_is_taken_only_when_complete() {
        let mut buffer = Vec::new();
        append_frame(&mut buffer, &"text", 16).unwrap();
        for length in 0..buffer.len() {
            let mut input = &buffer[..length];
            assert_eq!(take_frame(&mut input, 16).unwrap(), None);
            assert_eq!(input.len(), length);
        }
        let mut input = &buffer[..];
        assert_eq!(codec::decode(take_frame(&mut input, 16).unwrap().unwrap()), Ok("text"));
        assert!(input.is_empty());
    }

    #[test]
    fn oversized_frame_is_refused_from_its_length_alone() {
        let result = take_frame(&mut &[17, 0, 0, 0][..], 16);
        assert!(matches!(result, Err(TransportError::FrameTooLarge { length_bytes: 17, .. })));
        let mut buffer = vec![1];
        assert!(append_frame(&mut buffer, &"text", 4).is_err());
        assert_eq!(buffer, [1]);
    }
}
