//! Decides when an account's sessions get a push.
//!
//! The worker that held the cell when a message arrived runs one task for that account, also after a
//! handoff. The task asks the present holder what is still unread, so a push respects whatever was
//! committed before it. Nothing of this is replicated: a crash loses the pushes that wait.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use zimra_protocol::api::{PushContent, PushSubscription, UnreadConversation};
use zimra_protocol::limits::{MAX_PUSH_CONVERSATIONS, MAX_PUSH_SUBSCRIPTIONS, PUSH_INTERVAL};
use zimra_protocol::{AccountKey, CellId, Error, PUSH_TIMEOUT, Priority, PushResult, SessionKey};
use zimra_social::engagement::count_new_notifications;
use zimra_social::messaging::should_notify;
use zimra_social::push::{Effect, ExpireSubscription};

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
    let reply = match build_push(service, cell, &call) {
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

/// Runs on the holder of `cell`.
pub(super) fn build_push(service: &Service, cell: CellId, call: &BuildPush) -> Result<Push, Error> {
    let (state, owner) = (service.host.read_cell(cell)?, AccountKey { cell, index: call.index });
    let inboxes = &state.messaging.inboxes;
    let active = inboxes.list_active_conversations(owner, call.position);
    let now = service.host.get_time().wall;
    let active = active.filter(|&key| should_notify(&state, owner, key, now));
    let mut rows = Vec::from_iter(active.filter_map(|key| {
        let row = inboxes.get_row(owner, key)?;
        let last_sequence = row.progress.last_sequence;
        let unread_count = state.messaging.get_read_state(owner, row).count_unread(last_sequence);
        let conversation_id = service.shared.cipher.encrypt_conversation(key);
        let item = UnreadConversation { conversation_id, last_sequence, unread_count };
        (unread_count > 0).then_some((row.activity_position, item))
    }));
    let notification_count = count_new_notifications(&state, owner, call.position);
    if rows.is_empty() && notification_count == 0
        || state.accounts.get_visible(owner.index).is_none()
    {
        return Ok(Push::default());
    }
    rows.sort_unstable_by_key(|it| it.0);
    let conversations =
        rows.into_iter().rev().take(MAX_PUSH_CONVERSATIONS).map(|it| it.1).collect();
    let recipients = state.push.list_subscriptions(owner.index).to_vec();
    Ok(Push { recipients, content: PushContent { conversations, notification_count } })
}

pub(crate) fn list_metrics(service: &Service) -> Vec<(&'static str, u64)> {
    vec![
        ("pushes_accepted_total", service.push.accepted_count.get()),
        ("push_failures_total", service.push.failure_count.get()),
    ]
}
