//! Decides when a session gets a push.
//!
//! The worker that held the cell when a message arrived runs one task for each subscribed session, also
//! after a handoff. The task asks the present holder what is still unread and what no stream has taken, so a
//! push respects whatever preceded it. Nothing of this is replicated: a crash loses the pushes that wait.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::time::Duration;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use zimra_protocol::limits::PUSH_INTERVAL;
use zimra_protocol::{
    AccountKey, CellId, Error, MonotonicTime, PUSH_TIMEOUT, Priority, PushResult, PushResultSlot,
    SessionKey,
};
use zimra_social::Rules;
use zimra_social::messaging::should_notify;
use zimra_social::push::{
    Arrival, Effect, ExpireRevision, ExpireSubscription, Source, list_arrivals,
};

use super::content::{BuildPush, BuildSessionPush, Push, SessionPush, build_session_push};
use super::pending::{Pending, STREAM_WAIT};
use super::sessions::{SessionRecords, Throttle, report_throttle, update_taken_positions};
use crate::{CallOptions, Service};

/// Bounds the rate at which a session's task asks for a push that turns out to be empty.
const MIN_BUILD_INTERVAL: Duration = Duration::from_millis(250);
const _: () = assert!(PUSH_TIMEOUT.as_secs() < PUSH_INTERVAL.as_secs());

#[derive(Default)]
pub(crate) struct WorkerState {
    /// Each session that has a task.
    sessions: RefCell<FxHashMap<SessionKey, Pending>>,
    pub(super) records: SessionRecords,
    accepted_count: Cell<u64>,
    failure_count: Cell<u64>,
}

/// Tells a session's cell that its reader may lack the events after `position`, which a stream had taken.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportLostEvents {
    session: SessionKey,
    position: u64,
}

pub(super) fn get_call_options() -> CallOptions {
    CallOptions { priority: Priority::Bulk, ..CallOptions::default() }
}

pub(crate) fn handle_effect(service: &Service, cell: CellId, Effect { index, arrival }: Effect) {
    let (account, now) = (AccountKey { cell, index }, service.host.get_time().wall);
    let Some(state) = service.host.peek_cell(cell) else { return };
    if let Source::Conversation(conversation) = arrival.source
        && !should_notify(&state, account, conversation, now)
    {
        return;
    }
    for &(number, _) in state.push.list_subscriptions(index) {
        add_arrival(service, SessionKey { account, number }, (*arrival).clone());
    }
}

fn add_arrival(service: &Service, session: SessionKey, arrival: Arrival) {
    if service.shared.push_sender.is_none() {
        return;
    }
    let mut sessions = service.push.sessions.borrow_mut();
    let pending = sessions.entry(session).or_insert_with(|| {
        service.spawn_task(async move |service| deliver_pushes(&service, session).await);
        Pending::default()
    });
    pending.add_arrival(arrival, service.host.get_time().monotonic);
}

/// Returns `None` unless `session` has a task.
fn update_pending<T>(
    service: &Service,
    session: SessionKey,
    update: impl FnOnce(&mut Pending) -> T,
) -> Option<T> {
    service.push.sessions.borrow_mut().get_mut(&session).map(update)
}

/// Records that a stream of `session` has opened, and replays nothing up to `omitted_position`.
pub(crate) fn record_stream_start(service: &Service, session: SessionKey, omitted_position: u64) {
    update_taken_positions(service, session, |it| it.start_stream(omitted_position));
}

/// Records that a stream of `session` has sent its client everything up to `position`.
pub(crate) fn record_stream_position(service: &Service, session: SessionKey, position: u64) {
    if let Some(taken) = update_taken_positions(service, session, |it| it.raise_end(position)) {
        update_pending(service, session, |it| it.remove_taken(&taken));
    }
}

/// Makes the unread messages and notifications after `position` pending again.
pub(crate) fn report_lost_events(service: &Service, session: SessionKey, position: u64) {
    let (cell, call) = (session.account.cell, ReportLostEvents { session, position });
    if service.shared.push_sender.is_some()
        && handle_lost_events(service, &call).is_err()
        && service.get_cluster_rules() >= Rules::V0_7
    {
        service.spawn_task(async move |service| {
            _ = service.call_cell_with(cell, call, get_call_options()).await;
        });
    }
}

/// Runs on the holder of the session's cell.
pub(super) fn handle_lost_events(
    service: &Service,
    &ReportLostEvents { session, position }: &ReportLostEvents,
) -> Result<(), Error> {
    let state = service.host.read_cell(session.account.cell)?;
    if update_taken_positions(service, session, |it| it.limit_end(position)).is_some() {
        for arrival in list_arrivals(&state, session.account, position) {
            add_arrival(service, session, arrival);
        }
        // Another stream of the session may have taken them, which its next poll shows.
        crate::messaging::wake_streams(service, session.account);
    }
    Ok(())
}

async fn deliver_pushes(service: &Service, session: SessionKey) {
    // The holder may not learn of it.
    let mut throttle = None;
    while let Some(due_at) = update_pending(service, session, |it| it.get_due_time()).flatten() {
        let now = service.host.get_time().monotonic;
        if due_at > now {
            // No new arrival is due sooner than `STREAM_WAIT`.
            service.sleep_for(STREAM_WAIT.min(due_at - now)).await;
            continue;
        }
        Box::pin(attempt_push(service, session, &mut throttle)).await;
        let elapsed = service.host.get_time().monotonic - now;
        service.sleep_for(MIN_BUILD_INTERVAL.saturating_sub(elapsed)).await;
    }
    service.push.sessions.borrow_mut().remove(&session);
}

/// Settles or postpones each due arrival. It takes [`PUSH_INTERVAL`] unless there was nothing to send.
async fn attempt_push(service: &Service, session: SessionKey, throttle: &mut Option<Throttle>) {
    let now = service.host.get_time().monotonic;
    let mut arrivals = update_pending(service, session, |it| it.list_due(now)).unwrap_or_default();
    let postpone_arrivals = |arrivals: &[Arrival], has_failed| {
        update_pending(service, session, |pending| {
            arrivals
                .iter()
                .for_each(|it| pending.postpone_arrival(it, now + PUSH_INTERVAL, has_failed))
        });
    };
    let remove_records =
        |ends: &_| _ = update_pending(service, session, |it| it.remove_records(ends));
    let Ok(mut push) = fetch_push(service, session, &arrivals).await else {
        return postpone_arrivals(&arrivals, true);
    };
    let is_unresolved = |it: &mut Arrival| push.unresolved_sources.contains(&it.source);
    postpone_arrivals(&Vec::from_iter(arrivals.extract_if(.., is_unresolved)), true);
    let unlisted = arrivals.extract_if(.., |it| !push.listed_ends.contains_key(&it.source));
    remove_records(&list_ends(unlisted));

    // A stream may have taken the rest meanwhile, and the operator may have removed the origin.
    let has_pending = update_pending(service, session, |pending| {
        arrivals.iter().any(|it| pending.has_source(it.source))
    });
    let subscription = push.subscription.take().filter(|(subscription, _)| {
        has_pending == Some(true) && service.cluster.push.is_permitted(&subscription.endpoint)
    });
    let Some(((subscription, revision), sender)) =
        subscription.zip(service.shared.push_sender.as_ref())
    else {
        return remove_records(&list_ends(arrivals.into_iter()));
    };
    let endpoint = subscription.endpoint.clone();
    if push.is_throttled || throttle.as_ref().is_some_and(|it| it.delays_push(&endpoint, now)) {
        return postpone_arrivals(&arrivals, false);
    }

    let next_push_at = service.host.get_time().monotonic + PUSH_INTERVAL;
    let slot = sender.start_push(subscription, push.content);
    let result = wait_for_result(service, slot, next_push_at).await;
    if let PushResult::Throttled(delay) = result {
        let (endpoint, end) = (endpoint.clone(), service.host.get_time().monotonic + delay);
        report_throttle(service, session, throttle.insert(Throttle { endpoint, end }).clone());
    }
    service.host.sleep_until(next_push_at).await;
    match result {
        PushResult::Accepted => service.push.accepted_count.update(|count| count + 1),
        PushResult::Expired => expire_subscription(service, session, &endpoint, revision).await,
        _ => service.push.failure_count.update(|count| count + 1),
    }
    if matches!(result, PushResult::Unavailable | PushResult::Throttled(_)) {
        return postpone_arrivals(&arrivals, true);
    }
    // After a forced recovery, the holder may have fewer records than had arrived.
    remove_records(&list_ends(arrivals.into_iter()));
    remove_records(&push.listed_ends);
}

async fn wait_for_result(
    service: &Service,
    slot: PushResultSlot,
    deadline: MonotonicTime,
) -> PushResult {
    while slot.get().is_none() && service.host.get_time().monotonic < deadline {
        service.sleep_for(STREAM_WAIT).await;
    }
    slot.get().copied().unwrap_or(PushResult::Unavailable)
}

fn list_ends(arrivals: impl Iterator<Item = Arrival>) -> BTreeMap<Source, u64> {
    arrivals.map(|it| (it.source, it.sequences.end)).collect()
}

async fn fetch_push(
    service: &Service,
    SessionKey { account: AccountKey { cell, index }, number: session_number }: SessionKey,
    arrivals: &[Arrival],
) -> Result<SessionPush, Error> {
    let call = BuildSessionPush { index, session_number, arrivals: arrivals.to_vec() };
    service.host.confirm_lease(cell).await;
    if let Ok(push) = build_session_push(service, cell, &call).await {
        return Ok(push);
    } else if service.get_cluster_rules() >= Rules::V0_7 {
        return service.call_cell_with(cell, call, get_call_options()).await;
    }
    let position = arrivals.iter().map(|it| it.positions.start).min().unwrap_or(u64::MAX);
    let Push { recipients, content } =
        service.call_cell_with(cell, BuildPush { index, position }, get_call_options()).await?;
    let subscription = recipients.into_iter().find(|it| it.0 == session_number).map(|it| (it.1, 0));
    let listed_ends = list_ends(call.arrivals.into_iter());
    Ok(SessionPush { subscription, content, listed_ends, ..SessionPush::default() })
}

/// If this fails, the next push gets the same answer.
async fn expire_subscription(
    service: &Service,
    session: SessionKey,
    endpoint: &str,
    revision: u64,
) {
    let (AccountKey { cell, index }, options) = (session.account, get_call_options());
    if service.get_cluster_rules() >= Rules::V0_7 {
        let call = ExpireRevision { index, session_number: session.number, revision };
        _ = service.call_cell_with(cell, call, options).await;
    } else {
        let call = ExpireSubscription { index, endpoint: endpoint.into() };
        _ = service.call_cell_with(cell, call, options).await;
    }
}

pub(crate) fn list_metrics(service: &Service) -> Vec<(&'static str, u64)> {
    vec![
        ("pushes_accepted_total", service.push.accepted_count.get()),
        ("push_failures_total", service.push.failure_count.get()),
    ]
}
