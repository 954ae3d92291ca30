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
use zimra_protocol::api::Event;
use zimra_protocol::{Cursor, CursorKind, Error, ErrorCode, MonotonicTime, Token, codec};

use super::event_batch::{EventBatch, MAX_BATCH_POSITIONS, Subscription, read_batch};
use super::lists::encrypt_cursor;
use crate::accounts::decrypt_session;
use crate::validation::decrypt_cursor;
use crate::{CallOptions, Service};

/// A lost poll delays its stream's events by its duration and `POLL_TIMEOUT_MARGIN`.
const MIN_POLL_DURATION: Duration = Duration::from_secs(1);
const MAX_POLL_DURATION: Duration = Duration::from_secs(4);
const POLL_TIMEOUT_MARGIN: Duration = Duration::from_millis(600);
/// Within those durations, a worker's polls expire at least this far apart. Polls of one second from
/// all streams of a large cell would saturate its holder, and so keep the clients from returning.
const POLL_EXPIRY_INTERVAL: Duration = Duration::from_micros(200);
/// Limits a stream that is catching up to 4 MB/s, so that it does not overflow its connection.
const CATCH_UP_TIME_PER_BYTE: Duration = Duration::from_nanos(250);

/// Asks an account's home cell for the next events.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PollEvents {
    subscription: Subscription,
    /// How long the reply may wait for an event. It is zero in a stream's first poll.
    duration: Duration,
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
    token: Token,
    since: Option<Cursor>,
    send: impl Fn(Vec<Event>, Cursor),
) -> Error {
    let Err(error) = run_stream(service, &token, since, &send).await;
    match error.code {
        ErrorCode::OutcomeUnknown | ErrorCode::NotHolder => ErrorCode::Unavailable.into(),
        _ => error,
    }
}

async fn run_stream(
    service: &Service,
    token: &Token,
    since: Option<Cursor>,
    send: &dyn Fn(Vec<Event>, Cursor),
) -> Result<Infallible, Error> {
    let session = decrypt_session(service, token)?;
    let account = session.account;
    let position = since
        .map(|cursor| decrypt_cursor(service, CursorKind::Inbox, account, cursor, "since"))
        .transpose()?;
    let subscription = Subscription { session, token_hash: token.hash_secret(), position };
    let mut poll = PollEvents { subscription, duration: Duration::ZERO };
    loop {
        let EventBatch { events, position, .. } = match wait_for_batch(service, &poll).await {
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
        let is_catching_up = events.len() >= MAX_BATCH_POSITIONS / 2;
        let pause =
            is_catching_up.then(|| CATCH_UP_TIME_PER_BYTE * codec::measure_size(&events) as u32);
        if !events.is_empty() || !poll.may_wait() {
            service.messaging.event_count.update(|count| count + events.len() as u64);
            send(events, encrypt_cursor(service, account, position));
        }
        (poll.subscription.position, poll.duration) = (Some(position), MIN_POLL_DURATION);
        if let Some(pause) = pause {
            service.sleep_for(pause).await;
        }
    }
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
        let batch = read_batch(service, &poll.subscription).await?;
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
    let batch = read_batch(service, &poll.subscription).await?;
    if !poll.should_wait(&batch) {
        return Ok(batch);
    }
    let change = pin!(service.messaging.waiters.wait_for_change(poll.subscription.session.account));
    match select(change, service.sleep_for(poll.duration.min(MAX_POLL_DURATION))).await {
        Either::Left((result, _)) => result?,
        Either::Right(_) => return Ok(batch),
    }
    read_batch(service, &poll.subscription).await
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
