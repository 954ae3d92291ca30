//! Event streams.
//!
//! A stream runs on the client's access satellite, and its whole state is a position in the
//! account's replicated change log. So a handoff moves no subscription and loses no event. While
//! this worker holds the home cell, the stream waits there directly; otherwise it long-polls.

use std::cell::Cell;
use std::convert::Infallible;
use std::pin::pin;
use std::time::Duration;

use futures::future::{Either, select};
use serde::{Deserialize, Serialize};
use zimra_protocol::api::ServerFrame;
use zimra_protocol::{Cursor, CursorKind, Error, ErrorCode, MonotonicTime, Token, codec};

use super::event_batch::{
    EventBatch, MAX_BATCH_BYTES, MAX_BATCH_POSITIONS, Subscription, read_batch, read_first_batch,
};
use super::lists::encrypt_cursor;
use crate::accounts::decrypt_session;
use crate::steps::{STEP_BYTES, STEP_INTERVAL};
use crate::validation::decrypt_cursor;
use crate::{CallOptions, ReplyWindow, Service};

/// A lost poll delays its stream's events by its duration and `POLL_TIMEOUT_MARGIN`.
pub(super) const MIN_POLL_DURATION: Duration = Duration::from_secs(1);
const MAX_POLL_DURATION: Duration = Duration::from_secs(4);
const POLL_TIMEOUT_MARGIN: Duration = Duration::from_millis(600);
/// Within those durations, a worker's polls expire at least this far apart. Polls of one second from
/// all streams of a large cell would saturate its holder, and so keep the clients from returning.
const POLL_EXPIRY_INTERVAL: Duration = Duration::from_micros(200);
/// The length of a batch, unless the previous one was full. Only a longer one reserves its size.
const LIVE_BATCH_LENGTH: usize = 16;
/// Fills a batch with the largest records.
const MIN_BATCH_LENGTH: usize = 4;

/// The fields of a [`zimra_protocol::api::ClientFrame::Subscribe`].
#[derive(Clone, Copy)]
#[expect(missing_docs, reason = "the frame describes them")]
pub struct StreamRequest {
    pub id: u64,
    pub token: Token,
    pub since: Option<Cursor>,
    pub is_resumed: bool,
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
    StreamRequest { id, token, since, is_resumed }: StreamRequest,
    window: &ReplyWindow,
) -> Result<Infallible, Error> {
    let session = decrypt_session(service, &token)?;
    let account = session.account;
    let position = since
        .map(|cursor| decrypt_cursor(service, CursorKind::Inbox, account, cursor, "since"))
        .transpose()?;
    let (token_hash, batch_length) = (token.hash_secret(), LIVE_BATCH_LENGTH);
    let subscription = Subscription { session, token_hash, position, batch_length };
    let mut poll =
        PollEvents { subscription, duration: Duration::ZERO, is_first: true, is_resumed };
    loop {
        let batch_length = poll.subscription.batch_length;
        let reservation = if batch_length > LIVE_BATCH_LENGTH {
            Some(window.reserve_items(account, batch_length).await)
        } else {
            None
        };
        let EventBatch { events, position, is_full, .. } =
            match wait_for_batch(service, &poll).await {
                Err(error) if error.code == ErrorCode::NotHolder => {
                    service.messaging.remote_poll_count.update(|count| count + 1);
                    if poll.may_wait() {
                        let now = service.host.get_time().monotonic;
                        poll.duration = service.messaging.poll_schedule.reserve_duration(now);
                    }
                    Box::pin(poll_holder(service, &poll)).await?
                }
                result => result?,
            };
        drop(reservation);
        let (event_count, size_bytes) = (events.len(), codec::measure_size(&events));
        if event_count > 0 || poll.is_first {
            service.messaging.event_count.update(|count| count + event_count as u64);
            let cursor = encrypt_cursor(service, account, position);
            let account_id = poll.is_first.then(|| service.shared.cipher.encrypt_account(account));
            let frame = ServerFrame::Events { id, events, cursor, account_id };
            window.send_frame(account, frame, size_bytes).await;
        }
        (poll.subscription.position, poll.is_first) = (Some(position), false);
        poll.subscription.batch_length = LIVE_BATCH_LENGTH;
        poll.duration = if is_full { Duration::ZERO } else { MIN_POLL_DURATION };
        if is_full && event_count > 0 {
            // The next records probably have the size of these.
            let length = MAX_BATCH_BYTES * event_count / size_bytes;
            poll.subscription.batch_length = length.clamp(MIN_BATCH_LENGTH, MAX_BATCH_POSITIONS);
            // It has the rate of a background job, so little is in flight when its reader pauses it.
            service.sleep_for(STEP_INTERVAL * size_bytes as u32 / STEP_BYTES as u32).await;
        }
    }
}

/// Reads the batch of `poll`. A stream beyond its account's limit fails before its first frame.
async fn read_polled_batch(service: &Service, poll: &PollEvents) -> Result<EventBatch, Error> {
    let batch = match poll.is_first {
        true => Box::pin(read_first_batch(service, &poll.subscription)).await?,
        false => read_batch(service, &poll.subscription, false).await?,
    };
    if poll.is_first && !poll.is_resumed {
        service.messaging.waiters.check_capacity(poll.subscription.session.account)?;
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
        service.messaging.waiters.wait_for_change(poll.subscription.session.account).await?;
    }
}

/// Waits at most `poll.duration` for a change.
pub(super) async fn answer_poll(service: &Service, poll: &PollEvents) -> Result<EventBatch, Error> {
    let batch = read_polled_batch(service, poll).await?;
    if !poll.should_wait(&batch) {
        return Ok(batch);
    }
    let change = pin!(service.messaging.waiters.wait_for_change(poll.subscription.session.account));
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
