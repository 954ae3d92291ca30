//! Opaque values that users see. Their text form is unpadded URL-safe base64.

use std::fmt;
use std::str::FromStr;

use base64::Engine;
use base64::display::Base64Display;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use serde::{Deserialize, Serialize};

/// Text that is not the text form of an id, cursor or token.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("not a value that this API returned")]
pub struct ParseIdError;

fn parse_base64<const N: usize>(text: &str) -> Result<[u8; N], ParseIdError> {
    let bytes = URL_SAFE_NO_PAD.decode(text.trim()).map_err(|_| ParseIdError)?;
    bytes.try_into().map_err(|_| ParseIdError)
}

macro_rules! define_public_id {
    ($(#[$documentation:meta])* $name:ident) => {
        $(#[$documentation])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub [u8; 16]);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                Base64Display::new(&self.0, &URL_SAFE_NO_PAD).fmt(formatter)
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(self, formatter)
            }
        }

        impl FromStr for $name {
            type Err = ParseIdError;

            fn from_str(text: &str) -> Result<Self, ParseIdError> {
                parse_base64(text).map(Self)
            }
        }
    };
}

define_public_id! {
    /// An account.
    AccountId
}

define_public_id! {
    /// One signed-in device.
    SessionId
}

define_public_id! {
    /// An invitation to a group, which any account that knows it can accept.
    InviteToken
}

define_public_id! {
    /// A post.
    PostId
}

define_public_id! {
    /// A direct or group conversation.
    ConversationId
}

define_public_id! {
    /// A complete file. It cannot be guessed, and lets any account read the file.
    MediaId
}

define_public_id! {
    /// The upload of a file.
    UploadId
}

define_public_id! {
    /// A position in a list or event stream.
    Cursor
}

/// The bearer credential of a session. It has no `Display`, so that it cannot be logged by mistake.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Token {
    /// The session, from which satellites derive the home cell.
    pub session_id: SessionId,
    /// Random bytes. Satellites store only their hash.
    pub secret: [u8; 16],
}

impl Token {
    /// Returns the text form, which contains the secret.
    pub fn to_text(&self) -> String {
        URL_SAFE_NO_PAD.encode([self.session_id.0, self.secret].as_flattened())
    }

    /// Returns the truncated SHA-256 hash of the secret.
    pub fn hash_secret(&self) -> [u8; 16] {
        crate::hash::hash_bytes(&self.secret)
    }
}

impl fmt::Debug for Token {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Token(session {})", self.session_id)
    }
}

impl FromStr for Token {
    type Err = ParseIdError;

    fn from_str(text: &str) -> Result<Self, ParseIdError> {
        let bytes: [u8; 32] = parse_base64(text)?;
        let (halves, _) = bytes.as_chunks();
        Ok(Self { session_id: SessionId(halves[0]), secret: halves[1] })
    }
}
