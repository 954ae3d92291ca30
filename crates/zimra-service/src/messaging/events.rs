//! Event streams.
//!
//! A stream runs on the client's access satellite, and its whole state is a position in the
//! account's replicated change log. So a handoff moves no subscription and loses no event. While
//! this worker holds the home cell, the stream waits there directly; otherwise it long-polls.
//!
//! A replaced holder lacks later deletions and revocations. A commit confirms the lease for the events
//! that it causes. A stream that is behind, or has waited for its client, confirms it before it reads.

use std::cell::{Cell, RefCell};
use std::convert::Infallible;
use std::pin::pin;
use std::time::Duration;

use futures::future::{Either, select};
use serde::{Deserialize, Serialize};
use zimra_protocol::api::{Event, EventBody, ServerFrame};
use zimra_protocol::{AccountKey, Cursor, CursorKind, Error, ErrorCode, MonotonicTime, Token};

use super::backlog_limit::{ReportedGaps, check_backlog_limit};
use super::batch_limit::{BatchLimit, FRAME_BYTES, MAX_SEND_DURATION, TARGET_DURATION};
use super::event_batch::{EventBatch, Subscription, read_batch, read_first_batch};
use super::lists::encrypt_cursor;
use super::stream_credit::StreamCredit;
use super::stream_position::{MAX_DISTANCE, StreamPosition};
use super::stream_progress::{StreamProgress, record_poll};
use super::waiters::WaiterKind;
use crate::accounts::decrypt_session;
use crate::validation::decrypt_cursor;
use crate::{CallOptions, ReplyWindow, Service};

/// A lost poll delays its stream's events by its duration and `POLL_TIMEOUT_MARGIN`.
pub(super) const MIN_POLL_DURATION: Duration = Duration::from_secs(1);
const MAX_POLL_DURATION: Duration = Duration::from_secs(4);
const POLL_TIMEOUT_MARGIN: Duration = Duration::from_millis(600);
/// Within those durations, a worker's polls expire at least this far apart. Polls of one second from
/// all streams of a large cell would saturate its holder, and so keep the clients from returning.
const POLL_EXPIRY_INTERVAL: Duration = Duration::from_micros(200);

/// The fields of a [`zimra_protocol::api::ClientFrame::Subscribe`].
#[expect(missing_docs, reason = "the frame describes them")]
pub struct StreamRequest {
    pub id: u64,
    pub token: Token,
    pub since: Option<Cursor>,
    pub is_resumed: bool,
    pub credit: StreamCredit,
    pub progress: StreamProgress,
    pub backlog_limit: Option<u32>,
}

/// Asks an account's home cell for the next events.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PollEvents {
    subscription: Subscription,
    /// How long the reply may wait for an event. It is zero in a stream's first poll, and while the
    /// stream is catching up.
    duration: Duration,
    is_first: bool,
    /// Whether the stream already counts toward the limit of its account.
    is_resumed: bool,
}

impl PollEvents {
    fn may_wait(&self) -> bool {
        !self.duration.is_zero()
    }

    fn get_options(&self) -> CallOptions {
        let mut options = CallOptions { handler_time: self.duration, ..CallOptions::default() };
        if self.may_wait() {
            options.timeout = self.duration + POLL_TIMEOUT_MARGIN;
        } else if self.subscription.limit.size_bytes > FRAME_BYTES {
            // The holder's fetch and the reply may each take that long.
            options.handler_time = TARGET_DURATION;
            options.timeout += TARGET_DURATION;
        }
        options
    }

    fn should_wait(&self, batch: &EventBatch) -> bool {
        self.may_wait() && self.subscription.position == Some(batch.position)
    }
}

/// Chooses the durations of a worker's polls to other holders.
#[derive(Default)]
pub(super) struct PollSchedule {
    last_expiry: Cell<MonotonicTime>,
}

impl PollSchedule {
    fn reserve_duration(&self, now: MonotonicTime) -> Duration {
        let duration = (self.last_expiry.get() + POLL_EXPIRY_INTERVAL - now)
            .clamp(MIN_POLL_DURATION, MAX_POLL_DURATION);
        self.last_expiry.set(now + duration);
        duration
    }
}

pub(crate) async fn stream_events(
    service: &Service,
    request: StreamRequest,
    window: &ReplyWindow,
) -> Error {
    let Err(error) = run_stream(service, request, window).await;
    match error.code {
        ErrorCode::OutcomeUnknown | ErrorCode::NotHolder => ErrorCode::Unavailable.into(),
        _ => error,
    }
}

async fn run_stream(
    service: &Service,
    StreamRequest { id, token, since, is_resumed, credit, progress, backlog_limit }: StreamRequest,
    window: &ReplyWindow,
) -> Result<Infallible, Error> {
    let session = decrypt_session(service, &token)?;
    let account = session.account;
    check_backlog_limit(backlog_limit)?;
    let position = since
        .map(|cursor| decrypt_cursor(service, CursorKind::Inbox, account, cursor, "since"))
        .transpose()?;
    let (token_hash, mut limit) = (token.hash_secret(), BatchLimit::LIVE);
    let subscription = Subscription { session, token_hash, position, limit, backlog_limit };
    let mut poll =
        PollEvents { subscription, duration: Duration::ZERO, is_first: true, is_resumed };
    let sent = SentFrames::default();
    let sink = FrameSink { service, window, credit: &credit, sent: &sent, id, account };
    // The turn of the last read that was not part of a backlog.
    let mut read_at = None;
    loop {
        if !poll.is_first {
            // A stream that is not read holds no events, which would miss deletions.
            credit.wait_until_available().await;
        }
        let (position, next_limit) = if poll.is_first || poll.may_wait() {
            if !poll.is_first && read_at != Some(service.host.get_time().monotonic) {
                service.host.confirm_lease(account.cell).await;
            }
            let EventBatch { mut events, mut position, mut is_full, .. } =
                poll_batch(service, &mut poll).await?;
            read_at = Some(service.host.get_time().monotonic);
            if let Some(start) = poll.subscription.position.filter(|_| !credit.is_available()) {
                // The first frame confirms the subscription, and needs no credit.
                (events, position, is_full) = (Vec::new(), start, true);
            }
            if poll.is_first {
                // The confirmation has no events, so it arrives in time on any link.
                let start = poll.subscription.position.filter(|_| !events.is_empty());
                Box::pin(sink.send_frame(Vec::new(), start.unwrap_or(position), true)).await;
            }
            if !events.is_empty() {
                let event_count = events.len();
                let size_bytes = sink.send_frame(events, position, false).await;
                if is_full {
                    limit = limit.adapt(event_count, size_bytes, Duration::ZERO, Duration::ZERO);
                }
            }
            (position, is_full.then_some(limit))
        } else {
            Box::pin(deliver_backlog(sink, &mut poll, &mut limit)).await?
        };
        if next_limit.is_none() && poll.subscription.backlog_limit.take().is_some() {
            sent.gaps.take();
            let cursor = encrypt_cursor(service, account, position);
            let events = vec![Event { cursor, body: EventBody::CaughtUp }];
            Box::pin(sink.send_frame(events, position, false)).await;
        } else if sent.is_far_from(position) {
            // The client resumes from its last frame, and would pass these changes after each handoff.
            Box::pin(sink.send_frame(Vec::new(), position, false)).await;
        }
        progress.record_batch(session, poll.subscription.position, position);
        (poll.subscription.position, poll.is_first) = (Some(position), false);
        (poll.subscription.limit, poll.duration) = match next_limit {
            Some(limit) => (limit, Duration::ZERO),
            None => (BatchLimit::LIVE, MIN_POLL_DURATION),
        };
    }
}

/// Delivers one batch of a stream that is behind, and adapts `limit`. Returns the position after its
/// events, and the limit of the next batch if more follow.
async fn deliver_backlog(
    sink: FrameSink<'_>,
    poll: &mut PollEvents,
    limit: &mut BatchLimit,
) -> Result<(u64, Option<BatchLimit>), Error> {
    let FrameSink { service, window, credit, account, .. } = sink;
    let mut reservation = match poll.subscription.limit.count_reserved_items() {
        0 => None,
        item_count => Some(window.reserve_items(account, item_count).await),
    };
    service.host.confirm_lease(account.cell).await;
    let share = service.messaging.batch_budget.reserve_share(poll.subscription.limit);
    poll.subscription.limit = share.limit;
    let start = service.host.get_time().monotonic;
    let measure_duration = || service.host.get_time().monotonic - start;
    let EventBatch { events, mut position, is_full, read_duration, .. } =
        poll_batch(service, poll).await?;
    let poll_duration = measure_duration();
    let mut unsent_bytes = Event::measure_total_size(&events);
    let (mut events, mut event_count, mut size_bytes) = (events.into_iter(), 0, 0);
    while let frame = take_frame(&mut events)
        && let Some(last_cursor) = frame.last().map(|event| event.cursor)
    {
        let has_more = events.len() > 0;
        let frame_position = match has_more {
            true => decrypt_cursor(service, CursorKind::Inbox, account, last_cursor, "since")?,
            false => position,
        };
        reservation.iter_mut().for_each(|it| it.limit_size(unsent_bytes));
        event_count += frame.len();
        let frame_bytes = sink.send_frame(frame, frame_position, false).await;
        (size_bytes, unsent_bytes) = (size_bytes + frame_bytes, unsent_bytes - frame_bytes);
        let get_time_left =
            || (poll_duration + MAX_SEND_DURATION).saturating_sub(measure_duration());
        if !credit.is_available() {
            select(credit.wait_until_available(), service.sleep_for(get_time_left())).await;
        }
        // Events that wait for a slow client would miss deletions and the revocation of its token.
        if has_more && (get_time_left().is_zero() || !credit.is_available()) {
            position = frame_position;
            break;
        }
    }
    let call_duration = read_duration.max(poll_duration.saturating_sub(read_duration));
    *limit =
        limit.adapt(event_count, size_bytes, call_duration, measure_duration() - poll_duration);
    if events.len() > 0 {
        // A turn starts after a whole batch, and one of a single frame is never cut short.
        let min_turn_bytes = limit.min_turn_bytes;
        return Ok((position, Some(BatchLimit { min_turn_bytes, ..BatchLimit::LIVE })));
    }
    Ok((position, is_full.then_some(*limit)))
}

/// Removes the events of the next frame from `events`.
fn take_frame(events: &mut impl Iterator<Item = Event>) -> Vec<Event> {
    let (mut frame, mut size_bytes) = (Vec::new(), 0);
    while size_bytes < FRAME_BYTES
        && let Some(event) = events.next()
    {
        size_bytes += event.measure_size();
        frame.push(event);
    }
    frame
}

/// What the frames of one stream have told its client.
#[derive(Default)]
struct SentFrames {
    gaps: RefCell<ReportedGaps>,
    /// The [`StreamPosition`] of the last one.
    position: Cell<u64>,
}

impl SentFrames {
    /// Returns whether a stream that resumed from the last frame would need over a batch to reach `position`.
    fn is_far_from(&self, position: u64) -> bool {
        let [sent, current] =
            [self.position.get(), position].map(|it| StreamPosition(it).get_last());
        sent.abs_diff(current) >= MAX_DISTANCE
    }
}

/// The client of one stream.
#[derive(Clone, Copy)]
struct FrameSink<'a> {
    service: &'a Service,
    window: &'a ReplyWindow,
    credit: &'a StreamCredit,
    sent: &'a SentFrames,
    id: u64,
    account: AccountKey,
}

impl FrameSink<'_> {
    /// Sends `events` without repeated gaps, and returns the size of all.
    async fn send_frame(&self, mut events: Vec<Event>, position: u64, is_first: bool) -> usize {
        let Self { service, window, credit, sent, id, account } = *self;
        let (gaps, cursor) = (&sent.gaps, encrypt_cursor(service, account, position));
        sent.position.set(position);
        let batch_bytes = Event::measure_total_size(&events);
        gaps.borrow_mut().remove_repeats(&mut events);
        let is_whole = gaps.borrow().is_empty();
        let size_bytes = if is_whole { batch_bytes } else { Event::measure_total_size(&events) };
        credit.take_bytes(size_bytes);
        service.messaging.event_count.update(|count| count + events.len() as u64);
        let account_id = is_first.then(|| service.shared.cipher.encrypt_account(account));
        let frame = ServerFrame::Events { id, events, cursor, account_id };
        window.send_frame(account, frame, size_bytes).await;
        batch_bytes
    }
}

/// Returns the next batch, from this worker if it holds the account's home cell.
async fn poll_batch(service: &Service, poll: &mut PollEvents) -> Result<EventBatch, Error> {
    match wait_for_batch(service, poll).await {
        Err(error) if error.code == ErrorCode::NotHolder => {
            service.messaging.remote_poll_count.update(|count| count + 1);
            if poll.may_wait() {
                let now = service.host.get_time().monotonic;
                poll.duration = service.messaging.poll_schedule.reserve_duration(now);
            }
            Box::pin(poll_holder(service, poll)).await
        }
        result => result,
    }
}

/// Reads the batch of `poll`. A stream beyond its account's limit fails before its first frame.
async fn read_polled_batch(service: &Service, poll: &PollEvents) -> Result<EventBatch, Error> {
    let batch = match poll.is_first {
        true => Box::pin(read_first_batch(service, &poll.subscription)).await?,
        false => read_batch(service, &poll.subscription, false).await?,
    };
    record_poll(service, &poll.subscription, &batch, poll.is_first && !poll.is_resumed);
    if poll.is_first && !poll.is_resumed {
        Box::pin(
            service.messaging.waiters.admit_stream(service, poll.subscription.session.account),
        )
        .await?;
    }
    Ok(batch)
}

/// A poll that is sent to a failed satellite, or restarted by a handoff, waits more than once. So
/// only the timeout of a poll that does not wait shows that the home cell is unreachable.
async fn poll_holder(service: &Service, poll: &PollEvents) -> Result<EventBatch, Error> {
    let cell = poll.subscription.session.account.cell;
    match service.call_cell_with(cell, poll.clone(), poll.get_options()).await {
        Err(error) if error.code == ErrorCode::OutcomeUnknown && poll.may_wait() => {
            service.call_cell(cell, PollEvents { duration: Duration::ZERO, ..poll.clone() }).await
        }
        result => result,
    }
}

/// Fails with `NotHolder` unless this worker holds the account's home cell.
async fn wait_for_batch(service: &Service, poll: &PollEvents) -> Result<EventBatch, Error> {
    loop {
        let batch = read_polled_batch(service, poll).await?;
        if !poll.should_wait(&batch) {
            return Ok(batch);
        }
        if batch.has_deferred_events {
            return Box::pin(answer_poll(service, poll)).await;
        }
        service
            .messaging
            .waiters
            .wait_for_change(poll.subscription.session.account, WaiterKind::Stream)
            .await?;
    }
}

/// Waits at most `poll.duration` for a change.
pub(super) async fn answer_poll(service: &Service, poll: &PollEvents) -> Result<EventBatch, Error> {
    let start = service.host.get_time().monotonic;
    let batch = read_polled_batch(service, poll).await?;
    if !poll.should_wait(&batch) {
        return Ok(EventBatch {
            read_duration: service.host.get_time().monotonic - start,
            ..batch
        });
    }
    let change = pin!(
        service
            .messaging
            .waiters
            .wait_for_change(poll.subscription.session.account, WaiterKind::Poll)
    );
    match select(change, service.sleep_for(poll.duration.min(MAX_POLL_DURATION))).await {
        Either::Left((result, _)) => result?,
        Either::Right(_) => return Ok(batch),
    }
    read_batch(service, &poll.subscription, poll.is_first).await
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    #[test]
    fn polls_are_longer_only_while_there_are_many() {
        let (schedule, mut now) = (PollSchedule::default(), MonotonicTime(0));
        for (stream_count, expected_ms) in [(100, 1000), (10_000, 2000), (38_000, 4000), (1, 1000)]
        {
            let mut expiries = VecDeque::from(vec![now; stream_count]);
            for _ in 0..10 * stream_count {
                now = expiries.pop_front().unwrap();
                expiries.push_back(now + schedule.reserve_duration(now));
            }
            assert_eq!((*expiries.back().unwrap() - now).as_millis(), expected_ms);
        }
    }
}
