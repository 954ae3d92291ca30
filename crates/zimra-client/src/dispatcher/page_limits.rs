//! [`PageLimits`]: shortens the pages of a session whose reply has outlasted its timeout.
//!
//! A repeat could join that reply, but would still wait for all of it, and a page may change faster than
//! it arrives. Any page may end before its `limit`.

use std::time::Duration;

use rustc_hash::FxHashMap;
use zimra_protocol::api::{ConversationRequest, Operation, PostRequest, Request};
use zimra_protocol::limits::MAX_PAGE_ITEMS;
use zimra_protocol::{MonotonicTime, SessionId};

/// Each timeout divides the limit by this, so the longest page reaches one item after four.
const DECREASE_FACTOR: u32 = 4;
/// The time after which full pages are tried again.
const LIMIT_DURATION: Duration = Duration::from_secs(60);

struct PageLimit {
    item_count: u32,
    expires_at: MonotonicTime,
}

#[derive(Default)]
pub(super) struct PageLimits(FxHashMap<SessionId, PageLimit>);

impl PageLimits {
    /// Records that `request` has timed out while its reply was arriving. Returns whether a repeat is shorter.
    pub(super) fn record_timeout(&mut self, request: &mut Request, now: MonotonicTime) -> bool {
        let item_count = match &request.operation {
            // It fetches what a page refers to, so a shorter page shortens it too.
            Operation::Post(PostRequest::GetPosts { post_ids }) => {
                Some(post_ids.len().max(1) as u32)
            }
            _ => find_limit(request).map(|(_, limit)| *limit),
        };
        let Some((token, limit)) = request.token.zip(item_count) else { return false };
        if self.0.len() == self.0.capacity() {
            self.0.retain(|_, limit| now < limit.expires_at);
        }
        let item_count = limit.div_ceil(DECREASE_FACTOR);
        self.0.insert(token.session_id, PageLimit { item_count, expires_at: now + LIMIT_DURATION });
        item_count < limit && find_limit(request).is_some()
    }

    /// Lowers the `limit` of `request` to that of its session.
    pub(super) fn apply_limit(&self, request: &mut Request, now: MonotonicTime) {
        if let Some((session_id, limit)) = find_limit(request)
            && let Some(page_limit) = self.0.get(&session_id).filter(|it| now < it.expires_at)
        {
            *limit = page_limit.item_count.min(*limit);
        }
    }
}

/// Returns the session and `limit` of a request for a page. An invalid `limit` is left to be refused.
fn find_limit(request: &mut Request) -> Option<(SessionId, &mut u32)> {
    use ConversationRequest::{ListConversations, ListConversationsInState, ListMessages};
    use PostRequest::{GetFeed, ListNotifications, ListPosts, ListReplies};
    let limit = match &mut request.operation {
        Operation::Post(GetFeed { limit, .. })
        | Operation::Conversation(
            ListMessages { limit, .. }
            | ListConversations { limit, .. }
            | ListConversationsInState { limit, .. },
        ) => limit,
        Operation::Post(
            ListPosts { page, .. } | ListReplies { page, .. } | ListNotifications { page },
        ) => &mut page.limit,
        _ => return None,
    };
    (*limit <= MAX_PAGE_ITEMS).then_some((request.token?.session_id, limit))
}
