//! Adapts responses to the clients of earlier releases.

use super::{Conversation, Response};
use crate::Timestamp;

impl Response {
    /// Omits what a client of `release` would misread. One of release 6 takes any `muted_until` for a
    /// current mute.
    pub fn adapt_to_release(&mut self, release: u32, read_wall_clock: impl Fn() -> Timestamp) {
        if release >= 7 {
            return;
        }
        for Conversation { status, .. } in self.list_conversations_mut() {
            status.muted_until = status.find_mute_end(read_wall_clock());
        }
    }

    fn list_conversations_mut(&mut self) -> &mut [Conversation] {
        match self {
            Self::Conversation(conversation) => std::slice::from_mut(conversation),
            Self::Conversations(page) => &mut page.items,
            Self::Export(page) => page.conversation.as_mut_slice(),
            _ => &mut [],
        }
    }
}
