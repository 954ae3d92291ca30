//! [`Bodies`]: encoded posts in one buffer, so that moving many of them allocates for none.

use std::fmt;

use serde::{Deserialize, Serialize};
use zimra_social::publishing::PostVersion;

/// The encodings of posts, each with its version.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Bodies {
    /// The version and length of each body.
    headers: Vec<(PostVersion, u32)>,
    #[serde(with = "serde_bytes")]
    bytes: Vec<u8>,
}

impl Bodies {
    pub(crate) fn push(&mut self, version: PostVersion, body: &[u8]) {
        self.headers.push((version, body.len() as u32));
        self.bytes.extend_from_slice(body);
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = (PostVersion, &[u8])> {
        let mut remainder = self.bytes.as_slice();
        self.headers.iter().map_while(move |&(version, length_bytes)| {
            Some((version, remainder.split_off(..length_bytes as usize)?))
        })
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.headers.is_empty()
    }

    pub(crate) fn get_size_bytes(&self) -> usize {
        self.bytes.len()
    }
}

/// Omits users' text.
impl fmt::Debug for Bodies {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Bodies({} posts, {} bytes)", self.headers.len(), self.bytes.len())
    }
}
