//! Ids, cursors and times, which are strings in JSON.

use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};
use utoipa::ToSchema;
use zimra_protocol::Timestamp;

macro_rules! define_opaque_strings {
    ($($(#[$documentation:meta])* $name:ident,)*) => {$(
        $(#[$documentation])*
        #[derive(Clone, Copy, ToSchema)]
        #[schema(value_type = String, pattern = "[A-Za-z0-9_-]{22}")]
        pub(crate) struct $name(pub(crate) zimra_client::$name);

        impl Serialize for $name {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                serializer.collect_str(&self.0)
            }
        }

        impl<'de> Deserialize<'de> for $name {
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                String::deserialize(deserializer)?.parse().map(Self).map_err(de::Error::custom)
            }
        }
    )*};
}

define_opaque_strings! {
    /// The opaque id of an account.
    AccountId,
    /// The opaque id of a signed-in device.
    SessionId,
    /// The opaque id of a post.
    PostId,
    /// The opaque id of a conversation.
    ConversationId,
    /// The opaque id of a file. Any account that knows it can read the file.
    MediaId,
    /// The opaque id of an upload.
    UploadId,
    /// An opaque position in a list or event stream.
    Cursor,
}

/// An RFC 3339 time in UTC.
#[derive(Clone, Copy, ToSchema)]
#[schema(value_type = String, format = DateTime)]
pub(crate) struct Time(pub(crate) Timestamp);

/// The latest [`Time`] that a reply can show: 9999-12-30T22:00:00Z.
pub(crate) const MAX_UNIX_US: i64 = 253_402_207_200_000_000;

impl Serialize for Time {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Timestamp(unix_us) = self.0;
        // A Rust client can mute a conversation until any time.
        let unix_us = unix_us.min(MAX_UNIX_US as u64) as i64;
        let time = jiff::Timestamp::from_microsecond(unix_us).map_err(ser::Error::custom)?;
        // With a fixed precision, times sort as text.
        serializer.collect_str(&format_args!("{time:.3}"))
    }
}
