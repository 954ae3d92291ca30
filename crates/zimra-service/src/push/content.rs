//! Builds a push on the holder of its account's cell, from what the account's lists would show.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;
use std::pin::pin;

use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use zimra_protocol::api::{PageQuery, PushContent, PushSubscription, UnreadConversation};
use zimra_protocol::limits::{DEFAULT_PAGE_ITEMS, MAX_PUSH_CONVERSATIONS};
use zimra_protocol::{AccountKey, CellId, ConversationKey, Error, ErrorCode, SessionKey};
use zimra_social::CellState;
use zimra_social::messaging::{ReadState, get_read_state, should_notify};
use zimra_social::push::{Arrival, Source, list_arrivals};

use super::sessions::SessionRecord;
use crate::Service;
use crate::messaging::{exclude_withheld, recount_rows};
use crate::publishing::list_notifications;

/// Asks for the push about `arrivals` to a session of the account `index`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BuildSessionPush {
    pub(super) index: u32,
    pub(super) session_number: u32,
    pub(super) arrivals: Vec<Arrival>,
}

/// The reply to [`BuildSessionPush`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SessionPush {
    /// With its revision. There is none if the session may get no push.
    pub(super) subscription: Option<(PushSubscription, u64)>,
    pub(super) content: PushContent,
    /// Each source of `content`, with the end of the records that it counts.
    pub(super) listed_ends: BTreeMap<Source, u64>,
    /// The sources that cannot be counted now.
    pub(super) unresolved_sources: Vec<Source>,
    /// Whether the subscription's service has asked for a delay that has not ended.
    pub(super) is_throttled: bool,
}

/// The call of release 6, for all sessions and everything after `position` of the inbox.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BuildPush {
    pub(super) index: u32,
    pub(super) position: u64,
}

/// The reply to [`BuildPush`]. It has no recipient if there is nothing to report.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Push {
    pub(super) recipients: Vec<(u32, PushSubscription)>,
    pub(super) content: PushContent,
}

pub(super) async fn build_session_push(
    service: &Service,
    cell: CellId,
    &BuildSessionPush { index, session_number, ref arrivals }: &BuildSessionPush,
) -> Result<SessionPush, Error> {
    let session = SessionKey { account: AccountKey { cell, index }, number: session_number };
    let SessionRecord { taken, throttle, .. } = service.push.records.get_record(session);
    let arrivals =
        Vec::from_iter(arrivals.iter().filter(|it| !taken.contains_arrival(it)).cloned());
    let push = build_content(service, session.account, &arrivals).await?;
    let state = service.host.read_cell(cell)?;
    let subscription = list_recipients(&state, index).iter().find(|it| it.0 == session_number);
    let revision = state.push.get_revision(index, session_number);
    let is_throttled = subscription.zip(throttle).is_some_and(|((_, subscription), throttle)| {
        throttle.delays_push(&subscription.endpoint, service.host.get_time().monotonic)
    });
    let subscription = subscription.map(|it| (it.1.clone(), revision));
    Ok(SessionPush { subscription, is_throttled, ..push })
}

pub(super) async fn build_push(
    service: &Service,
    cell: CellId,
    &BuildPush { index, position }: &BuildPush,
) -> Result<Push, Error> {
    let owner = AccountKey { cell, index };
    let arrivals = list_arrivals(&*service.host.read_cell(cell)?, owner, position);
    let push = build_content(service, owner, &arrivals).await?;
    let state = service.host.read_cell(cell)?;
    if !push.listed_ends.is_empty() {
        return Ok(Push {
            recipients: list_recipients(&state, index).to_vec(),
            content: push.content,
        });
    }
    push.unresolved_sources.is_empty().then(Push::default).ok_or(ErrorCode::Unavailable.into())
}

fn list_recipients(state: &CellState, index: u32) -> &[(u32, PushSubscription)] {
    state.accounts.get_visible(index).map_or(&[], |_| state.push.list_subscriptions(index))
}

/// Returns a push without a subscription. A source that fails holds up no other.
async fn build_content(
    service: &Service,
    owner: AccountKey,
    arrivals: &[Arrival],
) -> Result<SessionPush, Error> {
    let (mut push, mut rows) = (SessionPush::default(), Vec::new());
    for Arrival { source, sequences, .. } in arrivals {
        match *source {
            Source::Conversation(conversation) => {
                let state = service.host.read_cell(owner.cell)?;
                rows.extend(UnreadRow::from_state(service, &state, owner, conversation, sequences));
            }
            Source::Notifications => match count_notifications(service, owner, sequences).await {
                Ok(Some((count, last_sequence))) => {
                    push.content.notification_count = count;
                    push.listed_ends.insert(*source, last_sequence + 1);
                }
                Ok(None) => {}
                Err(_) => push.unresolved_sources.push(*source),
            },
        }
    }
    rows.sort_unstable_by_key(|it| Reverse(it.activity_position));
    let count_row = async |row: UnreadRow| {
        (Source::Conversation(row.conversation), count_messages(service, owner, row).await)
    };
    let mut results = pin!(stream::iter(rows).map(count_row).buffered(MAX_PUSH_CONVERSATIONS));
    while push.content.conversations.len() < MAX_PUSH_CONVERSATIONS
        && let Some((source, result)) = results.next().await
    {
        match result {
            Ok(Some(item)) => {
                push.content.conversations.push(item);
                push.listed_ends.insert(source, item.last_sequence + 1);
            }
            Ok(None) => {}
            Err(_) => push.unresolved_sources.push(source),
        }
    }
    Ok(push)
}

/// Returns the `unread_count` and `last_sequence` of the list, if it has an unread item of `sequences`.
async fn count_notifications(
    service: &Service,
    owner: AccountKey,
    sequences: &Range<u64>,
) -> Result<Option<(u64, u64)>, Error> {
    let query = PageQuery { cursor: None, limit: DEFAULT_PAGE_ITEMS };
    let page = Box::pin(list_notifications(service, owner, query)).await?;
    let unread = sequences.start.max(page.read_sequence + 1)..sequences.end;
    // The list counts the records beyond its first page without a check.
    let unchecked_end = page.last_sequence.saturating_sub(query.limit.into()) + 1;
    let has_new = page.items.iter().any(|it| unread.contains(&it.sequence))
        || page.next_cursor.is_some() && unread.start < unread.end.min(unchecked_end);
    Ok((has_new && page.unread_count > 0).then_some((page.unread_count, page.last_sequence)))
}

/// Returns the item of `row`, if it still has a new unread message once its count is exact.
async fn count_messages(
    service: &Service,
    owner: AccountKey,
    UnreadRow { conversation, new_sequences, .. }: UnreadRow,
) -> Result<Option<UnreadConversation>, Error> {
    recount_rows(service, owner, vec![conversation]).await?;
    let row = {
        let state = service.host.read_cell(owner.cell)?;
        if state.messaging.inboxes.get_recount(owner, conversation).is_some() {
            return Err(ErrorCode::Unavailable.into());
        }
        UnreadRow::from_state(service, &state, owner, conversation, &new_sequences)
    };
    let Some(mut row) = row else { return Ok(None) };
    exclude_withheld(service, owner, conversation, &mut row.read_state).await?;
    Ok(row.has_new_unread_message().then(|| UnreadConversation {
        conversation_id: service.shared.cipher.encrypt_conversation(conversation),
        last_sequence: row.last_sequence,
        unread_count: row.read_state.count_unread(row.last_sequence),
    }))
}

/// A row that may be part of a push.
struct UnreadRow {
    activity_position: u64,
    conversation: ConversationKey,
    read_state: ReadState,
    last_sequence: u64,
    new_sequences: Range<u64>,
}

impl UnreadRow {
    /// Returns `None` unless the row has an unread message among `new_sequences`, and may interrupt `owner`.
    fn from_state(
        service: &Service,
        state: &CellState,
        owner: AccountKey,
        conversation: ConversationKey,
        new_sequences: &Range<u64>,
    ) -> Option<Self> {
        let row = state.messaging.inboxes.get_row(owner, conversation)?;
        let row = Self {
            activity_position: row.activity_position,
            conversation,
            read_state: get_read_state(state, owner, row),
            last_sequence: row.progress.last_sequence,
            new_sequences: new_sequences.clone(),
        };
        let peer = conversation.find_peer(owner);
        (row.has_new_unread_message()
            && !peer.is_some_and(|it| state.publishing.is_blocking(owner.index, it))
            && should_notify(state, owner, conversation, service.host.get_time().wall))
        .then_some(row)
    }

    fn has_new_unread_message(&self) -> bool {
        let count_before =
            |end: u64| self.read_state.count_unread(end.saturating_sub(1).min(self.last_sequence));
        count_before(self.new_sequences.end) > count_before(self.new_sequences.start)
    }
}
