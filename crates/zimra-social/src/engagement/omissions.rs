//! Which notifications an account has seen omitted, so that no outage brings one back or fails its page.
//!
//! Safety argument: the account's cell commits an omission before a page or a removal's reply reveals it.
//! A permanent one erases the notification. A suspension can end, so its omission is an entry, which
//! decides only while the account's cell cannot check the item.

use serde::{Deserialize, Serialize};
use zimra_protocol::{AccountKey, PostKey};

use crate::streams::StreamKey;
use crate::{CellState, Rules};

/// A reason to omit a notification whose record is not erased.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Omission {
    /// The last check of the notification with this sequence number found a suspended or deleted account.
    HiddenAccount(u64),
    /// The recipient has removed this reply. No index leads to its notification, so a page erases that.
    RemovedReply(PostKey),
}

/// Commits the results of a page's checks that differ from the stored ones.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RecordOmissions {
    /// The recipient.
    pub index: u32,
    /// The notifications of deleted posts and removed replies.
    pub erased_sequences: Vec<u64>,
    /// The new omissions.
    pub added: Vec<Omission>,
    /// The omissions of items that are erased, or shown again.
    pub removed: Vec<Omission>,
}

impl RecordOmissions {
    /// Returns whether the command changes nothing.
    pub fn is_empty(&self) -> bool {
        self.erased_sequences.is_empty() && self.added.is_empty() && self.removed.is_empty()
    }
}

pub(crate) fn record_omissions(state: &mut CellState, command: RecordOmissions) {
    let RecordOmissions { index, erased_sequences, added, removed } = command;
    if state.clock.get_rules() < Rules::V0_7 {
        return;
    }
    let stream = StreamKey::Notifications(AccountKey { cell: state.cell, index });
    for sequence in erased_sequences {
        state.streams.delete_record(stream, sequence);
    }
    for omission in added {
        state.omitted_notifications.insert((index, omission), ());
    }
    for omission in removed {
        state.omitted_notifications.remove(&(index, omission));
    }
}
