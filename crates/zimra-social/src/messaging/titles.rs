//! The sender of a group's title, whose blocks withhold that title.
//!
//! A stored title ends with its sender, unless that is the group's creator. So every copy of a title has
//! it: previews, pages and the titles of former members. No valid title contains the separator.

use std::sync::Arc;

use zimra_protocol::{AccountKey, CellId, ConversationKey};

const SEPARATOR: char = '\0';

/// Returns the stored form of the `title` that `sender` gives `group`.
pub(super) fn join_title(group: ConversationKey, title: &str, sender: AccountKey) -> Arc<str> {
    match group {
        ConversationKey::Group { creator, .. } if creator != sender => {
            format!("{title}{SEPARATOR}{:x}{SEPARATOR}{:x}", sender.cell.0, sender.index).into()
        }
        _ => title.into(),
    }
}

/// Returns the text and the sender of a stored title. A direct conversation has no sender of a title.
pub fn split_title(conversation: ConversationKey, stored: &str) -> (&str, Option<AccountKey>) {
    let ConversationKey::Group { creator, .. } = conversation else { return (stored, None) };
    let split_sender = || {
        let mut parts = stored.rsplitn(3, SEPARATOR);
        let mut parse_number = || u32::from_str_radix(parts.next()?, 16).ok();
        let (index, cell) = (parse_number()?, CellId(parse_number()?));
        Some((parts.next()?, Some(AccountKey { cell, index })))
    };
    split_sender().unwrap_or((stored, Some(creator)))
}
