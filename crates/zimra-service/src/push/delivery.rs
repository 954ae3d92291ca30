//! Decides when an account's sessions get a push.
//!
//! The worker that held the cell when a message arrived runs one task for that account, also after a
//! handoff. The task asks the present holder what is still unread, so a push respects whatever was
//! committed before it. Nothing of this is replicated: a crash loses the pushes that wait.

use std::cell::{Cell, RefCell};
use std::cmp::Reverse;
use std::ops::Range;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, future, stream};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use zimra_protocol::api::{PushContent, PushSubscription, UnreadConversation};
use zimra_protocol::limits::{MAX_PUSH_CONVERSATIONS, MAX_PUSH_SUBSCRIPTIONS, PUSH_INTERVAL};
use zimra_protocol::{
    AccountKey, CellId, ConversationKey, Error, PUSH_TIMEOUT, Priority, PushResult, SessionKey,
};
use zimra_social::CellState;
use zimra_social::engagement::count_new_notifications;
use zimra_social::messaging::{ChangeKind, ReadState, should_notify};
use zimra_social::push::{Effect, ExpireSubscription};

use crate::messaging::exclude_withheld;
use crate::{CallOptions, Service};

/// The time in which an event stream can take a message, which then needs no push.
const STREAM_WAIT: Duration = Duration::from_secs(1);
/// Of one push, [`PUSH_INTERVAL`] apart.
const MAX_ATTEMPTS: u8 = 4;
const _: () = assert!(PUSH_TIMEOUT.as_secs() < PUSH_INTERVAL.as_secs());

#[derive(Default)]
pub(crate) struct WorkerState {
    /// Each account that has a task, with what that task has yet to take.
    accounts: RefCell<FxHashMap<AccountKey, Option<Pending>>>,
    accepted_count: Cell<u64>,
    failure_count: Cell<u64>,
}

/// The messages of an account after one position of its inbox.
#[derive(Clone)]
struct Pending {
    position: u64,
    /// The sessions that have learned of all of them.
    informed_sessions: SmallVec<[u32; MAX_PUSH_SUBSCRIPTIONS]>,
    attempt_count: u8,
}

/// Asks for the push about the messages after `position` in the inbox of the account `index`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BuildPush {
    index: u32,
    position: u64,
}

/// The reply to [`BuildPush`]. It has no recipient if there is nothing to report.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Push {
    recipients: Vec<(u32, PushSubscription)>,
    content: PushContent,
}

pub(crate) fn handle_effect(service: &Service, cell: CellId, Effect { index, position }: Effect) {
    if service.shared.push_sender.is_none() {
        return;
    }
    let (account, mut accounts) = (AccountKey { cell, index }, service.push.accounts.borrow_mut());
    let pending = accounts.entry(account).or_insert_with(|| {
        service.spawn_task(async move |service| deliver_pushes(&service, account).await);
        None
    });
    let position = pending.as_ref().map_or(position, |it| it.position.min(position));
    *pending = Some(Pending { position, informed_sessions: SmallVec::new(), attempt_count: 0 });
}

/// Records that an event stream of `session` has read its inbox.
pub(crate) fn record_stream_read(service: &Service, session: SessionKey) {
    if let Some(Some(pending)) = service.push.accounts.borrow_mut().get_mut(&session.account)
        && !pending.informed_sessions.contains(&session.number)
    {
        pending.informed_sessions.push(session.number);
    }
}

async fn deliver_pushes(service: &Service, account: AccountKey) {
    let accounts = &service.push.accounts;
    let take_pending = || accounts.borrow_mut().get_mut(&account).and_then(Option::take);
    while accounts.borrow()[&account].is_some() {
        service.sleep_for(STREAM_WAIT).await;
        let Some(mut pending) = take_pending() else { break };
        pending.attempt_count += 1;
        if Box::pin(attempt_push(service, account, &mut pending)).await
            || pending.attempt_count == MAX_ATTEMPTS
        {
            continue;
        }
        let newer = take_pending().map(|it| Pending { position: pending.position, ..it });
        accounts.borrow_mut().insert(account, newer.or(Some(pending)));
    }
    accounts.borrow_mut().remove(&account);
}

/// Pushes to the sessions that `pending` does not list, and adds those that need no further attempt.
/// Returns whether that is all of them. It takes [`PUSH_INTERVAL`] unless there was nothing to send.
async fn attempt_push(service: &Service, account: AccountKey, pending: &mut Pending) -> bool {
    let (Some(sender), AccountKey { cell, index }) = (&service.shared.push_sender, account) else {
        return true;
    };
    let options = CallOptions { priority: Priority::Bulk, ..CallOptions::default() };
    let call = BuildPush { index, position: pending.position };
    service.host.confirm_lease(cell).await;
    let reply = match build_push(service, cell, &call).await {
        Err(_) => service.call_cell_with(cell, call, options).await,
        push => push,
    };
    let mut is_complete = reply.is_ok();
    let Push { mut recipients, content } = reply.unwrap_or_default();
    // The operator may have removed an origin since the subscription.
    recipients.retain(|(number, subscription)| {
        !pending.informed_sessions.contains(number)
            && service.cluster.push.is_permitted(&subscription.endpoint)
    });
    if is_complete && recipients.is_empty() {
        return true;
    }
    let pushes = Vec::from_iter(recipients.into_iter().map(|(number, subscription)| {
        (number, subscription.endpoint.clone(), sender.start_push(subscription, content.clone()))
    }));
    service.sleep_for(PUSH_INTERVAL - STREAM_WAIT).await;
    for (number, endpoint, result) in pushes {
        let result = result.get().copied().unwrap_or(PushResult::Unavailable);
        let WorkerState { accepted_count, failure_count, .. } = &service.push;
        match result {
            PushResult::Accepted => accepted_count.update(|count| count + 1),
            PushResult::Refused | PushResult::Unavailable => {
                failure_count.update(|count| count + 1)
            }
            PushResult::Expired => {
                // If this fails, the next push gets the same answer.
                let call = ExpireSubscription { index, endpoint };
                _ = service.call_cell_with(cell, call, options).await;
            }
        }
        match result {
            PushResult::Unavailable => is_complete = false,
            _ => pending.informed_sessions.push(number),
        }
    }
    is_complete
}

/// A row that may be part of a push.
struct UnreadRow {
    activity_position: u64,
    conversation: ConversationKey,
    read_state: ReadState,
    new_sequences: Range<u64>,
}

impl UnreadRow {
    fn has_new_unread_message(&self) -> bool {
        let Range { start, end } = self.new_sequences;
        self.read_state.count_unread(end - 1) > self.read_state.count_unread(start - 1)
    }
}

/// Lists the rows that have gained an unread message after `position` and may interrupt `owner`.
fn list_unread_rows(
    service: &Service,
    state: &CellState,
    owner: AccountKey,
    position: u64,
) -> Vec<UnreadRow> {
    let (inboxes, now) = (&state.messaging.inboxes, service.host.get_time().wall);
    // If the changes of a busy account have left its log, all unread messages count as new.
    let changes = inboxes.list_changes(owner, position).into_iter().flatten();
    let mut first_sequences = FxHashMap::default();
    for change in changes.filter(|it| it.kind == ChangeKind::Message) {
        first_sequences.entry(change.conversation).or_insert(change.sequence);
    }

    let build_row = |conversation: ConversationKey| {
        let (row, peer) = (inboxes.get_row(owner, conversation)?, conversation.find_peer(owner));
        let (read_state, last_sequence) = (
            zimra_social::messaging::get_read_state(state, owner, row),
            row.progress.last_sequence,
        );
        let first_sequence = first_sequences.get(&conversation).copied().unwrap_or(0);
        let first_sequence = first_sequence.max(read_state.read_sequence + 1);
        let (activity_position, new_sequences) =
            (row.activity_position, first_sequence..last_sequence + 1);
        Some(UnreadRow { activity_position, conversation, read_state, new_sequences }).filter(
            |row| {
                row.has_new_unread_message()
                    && !peer.is_some_and(|it| state.publishing.is_blocking(owner.index, it))
                    && should_notify(state, owner, conversation, now)
            },
        )
    };
    inboxes.list_active_conversations(owner, position).filter_map(build_row).collect()
}

/// Runs on the holder of `cell`.
pub(super) async fn build_push(
    service: &Service,
    cell: CellId,
    call: &BuildPush,
) -> Result<Push, Error> {
    let owner = AccountKey { cell, index: call.index };
    let mut rows = list_unread_rows(service, &*service.host.read_cell(cell)?, owner, call.position);
    rows.sort_unstable_by_key(|it| Reverse(it.activity_position));
    let filter_row = async |mut row: UnreadRow| {
        exclude_withheld(service, owner, row.conversation, &mut row.read_state).await?;
        let last_sequence = row.new_sequences.end - 1;
        Ok::<_, Error>(row.has_new_unread_message().then(|| UnreadConversation {
            conversation_id: service.shared.cipher.encrypt_conversation(row.conversation),
            last_sequence,
            unread_count: row.read_state.count_unread(last_sequence),
        }))
    };
    let items = stream::iter(rows).map(filter_row).buffered(MAX_PUSH_CONVERSATIONS);
    let items = items.try_filter_map(future::ok).take(MAX_PUSH_CONVERSATIONS);
    let conversations: Vec<_> = items.try_collect().await?;
    let state = service.host.read_cell(cell)?;
    let notification_count = count_new_notifications(&state, owner, call.position);
    if conversations.is_empty() && notification_count == 0
        || state.accounts.get_visible(owner.index).is_none()
    {
        return Ok(Push::default());
    }
    let recipients = state.push.list_subscriptions(owner.index).to_vec();
    Ok(Push { recipients, content: PushContent { conversations, notification_count } })
}

pub(crate) fn list_metrics(service: &Service) -> Vec<(&'static str, u64)> {
    vec![
        ("pushes_accepted_total", service.push.accepted_count.get()),
        ("push_failures_total", service.push.failure_count.get()),
    ]
}
