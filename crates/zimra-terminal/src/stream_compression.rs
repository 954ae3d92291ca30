//! gzip for a response that is sent piece by piece, such as an event stream.
//!
//! A compressor has about 300 KB of state, which 20,000 idle streams could not afford. So each piece
//! is compressed by itself, with its thread's compressor, and a stream keeps only its checksum. The
//! size of a piece then also reveals nothing about the text of earlier ones.

use std::cell::RefCell;
use std::future::ready;

use axum::http::{HeaderMap, header};
use flate2::{Compress, Compression, Crc, FlushCompress};
use futures::{Stream, StreamExt, stream};

/// RFC 1952, for deflate without a time, name or known operating system.
const HEADER: [u8; 10] = [0x1f, 0x8b, 8, 0, 0, 0, 0, 0, 0, 0xff];
/// An empty block that is marked as the last.
const LAST_BLOCK: [u8; 2] = [3, 0];

/// Returns whether `Accept-Encoding` names gzip with a weight above 0.
pub(crate) fn accepts_gzip(headers: &HeaderMap) -> bool {
    let values = headers.get_all(header::ACCEPT_ENCODING).iter().filter_map(|it| it.to_str().ok());
    values.flat_map(|text| text.split(',')).any(|coding| {
        let (name, weight) = parse_coding(coding);
        name.eq_ignore_ascii_case("gzip") && weight > 0.0
    })
}

/// Returns the name and weight of one element of `Accept-Encoding`, such as `*;q=0`.
pub(crate) fn parse_coding(coding: &str) -> (&str, f32) {
    let (name, parameter) = coding.split_once(';').unwrap_or((coding, ""));
    let weight = parameter.split_once('=').and_then(|(_, weight)| weight.trim().parse().ok());
    (name.trim(), weight.unwrap_or(1.0))
}

/// Returns one gzip member, of which each item lets a reader decode the whole of one of `pieces`.
pub(crate) fn compress_stream(pieces: impl Stream<Item = String>) -> impl Stream<Item = Vec<u8>> {
    let mut checksum = Crc::new();
    let items = pieces.map(Some).chain(stream::once(ready(None))).map(move |piece| match piece {
        Some(text) => {
            checksum.update(text.as_bytes());
            compress_piece(text.as_bytes())
        }
        None => [&LAST_BLOCK[..], &checksum.sum().to_le_bytes(), &checksum.amount().to_le_bytes()]
            .concat(),
    });
    stream::once(ready(HEADER.to_vec())).chain(items)
}

fn compress_piece(input: &[u8]) -> Vec<u8> {
    thread_local! {
        static COMPRESSOR: RefCell<Compress> = RefCell::new(Compress::new(Compression::default(), false));
    }
    COMPRESSOR.with_borrow_mut(|compressor| {
        compressor.reset();
        let mut output = Vec::new();
        // The flush is complete once it leaves space in the output.
        while output.len() == output.capacity() {
            output.reserve(input.len() / 2 + 256);
            let unread = &input[compressor.total_in() as usize..];
            (compressor.compress_vec(unread, &mut output, FlushCompress::Sync))
                .expect("deflate accepts any input while it has space");
        }
        output
    })
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use flate2::write::GzDecoder;
    use zimra_protocol::hash::hash_integer;

    use super::*;

    #[tokio::test]
    async fn each_piece_decodes_before_the_next_arrives() {
        let noise = (0..100_000).map(|it| char::from((hash_integer(it * it) % 128) as u8));
        let pieces = ["a".into(), "event\n".repeat(5000), noise.collect(), "é".to_owned()];
        let items: Vec<_> = compress_stream(stream::iter(pieces.clone())).collect().await;
        let mut decoder = GzDecoder::new(Vec::new());
        for (piece_count, item) in items.iter().enumerate() {
            decoder.write_all(item).and_then(|()| decoder.flush()).unwrap();
            assert!(decoder.get_ref() == pieces[..piece_count.min(4)].concat().as_bytes());
        }
        decoder.finish().unwrap();
        assert!(items[2].len() < 200, "{}", items[2].len());
    }

    #[test]
    fn gzip_needs_a_positive_weight() {
        for (value, expected) in
            [("br, GZIP", true), ("gzip; q=0.1", true), ("gzip;q=0", false), ("br", false)]
        {
            let headers = HeaderMap::from_iter([(header::ACCEPT_ENCODING, value.parse().unwrap())]);
            assert_eq!(accepts_gzip(&headers), expected, "{value}");
        }
    }
}
