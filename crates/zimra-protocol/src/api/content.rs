//! What identifies a write besides its key. Cells store hashes of it for good, so its encoding never
//! changes, even if that of the request does.

use serde::{Serialize, Serializer};

use super::Operation;

/// Divides the variants of a request into reads and writes, and gives each write its content.
///
/// A content starts with a prefix that no other write has. It omits passwords, because a fast hash
/// of one would speed up an offline attack. A field of a later release is a [`crate::hash::AddedField`].
macro_rules! declare_writes {
    ($request:ident { reads: $($read:ident),+; $($write:ident $fields:tt => $content:expr,)+ }) => {
        impl $request {
            /// The names of the variants that are writes.
            pub const WRITE_NAMES: &[&str] = &[$(stringify!($write)),+];

            pub(super) fn is_write(&self) -> bool {
                !matches!(self, $(Self::$read { .. })|+)
            }

            pub(super) fn serialize_content<S: serde::Serializer>(
                &self,
                serializer: S,
            ) -> Result<S::Ok, S::Error> {
                match self {
                    $(Self::$read { .. })|+ => serializer.serialize_unit(),
                    $(Self::$write $fields => $content.serialize(serializer),)+
                }
            }
        }
    };
}
pub(super) use declare_writes;

impl Operation {
    /// Returns the target and content of a write, for hashing.
    pub fn get_content(&self) -> impl Serialize {
        Content(self)
    }
}

struct Content<'a>(&'a Operation);

impl Serialize for Content<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.0 {
            Operation::Account(request) => request.serialize_content(serializer),
            Operation::Post(request) => request.serialize_content(serializer),
            Operation::Conversation(request) => request.serialize_content(serializer),
            Operation::Media(request) => request.serialize_content(serializer),
        }
    }
}
