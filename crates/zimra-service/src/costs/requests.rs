//! Estimates the time for which each operation's handler computes in the caller's home cell.

use std::time::Duration;

use zimra_protocol::AccountKey;
use zimra_protocol::api::{AccountRequest, ConversationRequest, Operation, PostRequest};
use zimra_protocol::limits::{EXPORT_PAGE_ITEMS, MAX_GROUP_MEMBERS, MAX_PAGE_ITEMS};
use zimra_social::CellState;

use crate::Service;

/// To look up, convert and encode one item of a request or reply.
const ITEM_TIME: Duration = Duration::from_micros(2);
/// For each of an account's conversations, follows or blocks that a handler visits.
const VISIT_TIME: Duration = Duration::from_nanos(50);

/// Returns whether [`estimate_handler_time`] can be above 0. The cost of the other writes is that of their commands.
#[inline]
pub(crate) fn may_be_costly(operation: &Operation) -> bool {
    use ConversationRequest::{CreateConversation, SetPositions};
    !operation.is_write()
        || matches!(
            operation,
            Operation::Conversation(CreateConversation { .. } | SetPositions { .. })
        )
}

/// `state` is that of the home cell of `account`. An invalid size counts as the greatest valid one.
pub(super) fn estimate_handler_time(
    service: &Service,
    state: &CellState,
    account: AccountKey,
    operation: &Operation,
) -> Duration {
    let count_rows = || state.messaging.inboxes.count_rows(account);
    let count_follows = || state.publishing.feeds.get_feed(account.index).count_sources();
    let count_blocks = || state.publishing.blocks.list_blocked(account.index).count() as u32;
    let to_count = |length: usize| length.min(MAX_GROUP_MEMBERS) as u32;
    let limit_page = |limit: u32| limit.min(MAX_PAGE_ITEMS);
    let (item_count, visit_count) = match operation {
        Operation::Account(request) => match request {
            AccountRequest::GetAccounts { account_ids, handles } => {
                (to_count(account_ids.len() + handles.len()), 0)
            }
            AccountRequest::SearchAccounts { limit, .. } => (limit_page(*limit), 0),
            AccountRequest::Export { .. } => {
                (EXPORT_PAGE_ITEMS, count_rows() + count_follows() + count_blocks())
            }
            _ => (0, 0),
        },
        Operation::Post(request) => match request {
            PostRequest::GetFeed { limit, .. } => (limit_page(*limit), count_follows()),
            PostRequest::ListReplies { page, .. }
            | PostRequest::ListPosts { page, .. }
            | PostRequest::ListFollowers { page }
            | PostRequest::ListFollowing { page }
            | PostRequest::ListLikes { page }
            | PostRequest::ListNotifications { page } => (limit_page(page.limit), count_follows()),
            PostRequest::ListBlocks { page } => (limit_page(page.limit), count_blocks()),
            PostRequest::GetPosts { post_ids } => (to_count(post_ids.len()), count_follows()),
            PostRequest::GetPost { .. } => (1, count_follows()),
            _ => (0, 0),
        },
        Operation::Conversation(request) => match request {
            ConversationRequest::ListConversations { limit, .. }
            | ConversationRequest::ListConversationsInState { limit, .. } => {
                (limit_page(*limit), count_rows() + count_follows())
            }
            ConversationRequest::ListMessages { limit, .. } => (limit_page(*limit), 0),
            ConversationRequest::GetConversation { conversation_id } => {
                let conversation = service.shared.cipher.decrypt_conversation(*conversation_id);
                let count_members = |it| state.messaging.conversations.count_members(it, None);
                (conversation.map_or(0, count_members), count_follows())
            }
            ConversationRequest::CreateConversation { member_ids, .. } => {
                (to_count(member_ids.len()), 0)
            }
            ConversationRequest::SetPositions { items } => (to_count(items.len()), 0),
            _ => (0, 0),
        },
        Operation::Media(_) => (0, 0),
    };
    ITEM_TIME * item_count + VISIT_TIME * visit_count
}
