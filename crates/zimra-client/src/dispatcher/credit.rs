//! [`Credit`]: keeps the requests that a satellite has no room for in the client.
//!
//! A class of work is unlimited until the satellite sheds one of its requests.
//! Then each attempt costs one credit, and only answers return credit: a served request
//! more than it cost, and a shed one none. So the satellite gets at most twice what it serves,
//! however much the application offers or repeats, and a satellite that stops answering gets nothing.
//!
//! - **Writes have a reserve**: the credit that they have earned while they were unlimited. A write that is
//!   shed or lacks credit draws from it, and returns that with its result. So the backlog of a failover is
//!   sent in time and served. A longer overload empties the reserve, and then leaves no backlog.
//! - **Requests leave in batches** while the satellite sheds. A packet and its system calls cost it more
//!   than most requests do, and it cannot save them by refusing.
//! - **Sessions take turns, newest request first.** In a long overload the served requests are therefore
//!   prompt, and the others are refused without having cost the satellite anything. The repeats of
//!   writes follow, oldest first.

use std::cmp::Reverse;
use std::time::Duration;

use rustc_hash::FxHashMap;
use zimra_protocol::{Error, ErrorCode, MonotonicTime, SessionId, WorkClass};

use super::NEVER;
use crate::Client;

/// What a served request earns. The excess over 1 finds further capacity, and is shed if there is none.
const SERVED_CREDIT: f32 = 2.0;
/// Batches are at most this far apart.
const MAX_BATCH_INTERVAL: Duration = Duration::from_millis(200);
/// Each refusal prolongs batching by its retry delay, up to this number of the longest intervals.
const MAX_BATCH_COUNT: u32 = 5;
/// A limit ends once no request has been shed or has lacked credit for this long.
const LIMIT_DURATION: Duration = Duration::from_secs(2);
/// The reserve holds as many writes as are normally served in this time. No more could be served in time.
const RESERVE_DURATION: Duration = Client::DEFAULT_TIMEOUT;

/// A request that waits for a batch.
#[derive(Clone, Copy)]
pub(super) struct Waiter {
    pub(super) id: u64,
    pub(super) class: WorkClass,
    pub(super) session_id: Option<SessionId>,
    pub(super) is_repeated_write: bool,
}

struct Limit {
    class: WorkClass,
    credit: f32,
    /// The error of the requests that get no credit.
    refusal: Error,
    refused_at: MonotonicTime,
    expires_at: MonotonicTime,
}

/// What the batch does with a [`Waiter`].
pub(super) enum Decision<'a> {
    Send,
    /// The last refusal of its class, and its time. The request may wait for a later batch.
    Refuse(&'a Error, MonotonicTime),
}

#[derive(Default)]
pub(super) struct Credit {
    limits: Vec<Limit>,
    waiters: Vec<Waiter>,
    batching_ends_at: MonotonicTime,
    last_batch_at: MonotonicTime,
    /// Whether a request or credit has arrived since the last batch.
    has_changed: bool,
    reserved_write_count: f32,
    /// When an unlimited write was last served.
    reserved_at: MonotonicTime,
}

impl Credit {
    /// Returns whether `waiter` may be sent at once. Otherwise it waits for [`Self::take_batch`].
    pub(super) fn try_start(&mut self, waiter: Waiter, now: MonotonicTime) -> bool {
        self.limits.retain(|limit| now < limit.expires_at);
        let is_free = now >= self.batching_ends_at && self.find_limit(waiter.class).is_none();
        if !is_free {
            self.waiters.push(waiter);
            self.has_changed = true;
        }
        is_free
    }

    /// Records the answer to an attempt of `class`.
    pub(super) fn record_answer(
        &mut self,
        class: WorkClass,
        error: Option<&Error>,
        now: MonotonicTime,
    ) {
        if let Some(error) = error.filter(|error| error.is_shed) {
            self.impose_limit(class, error.clone(), now);
            // Password hashes have threads of their own.
            if error.code == ErrorCode::Overloaded && class != WorkClass::Password {
                let retry_delay = Duration::from_millis(error.retry_after_ms.into());
                self.batching_ends_at = (self.batching_ends_at.max(now) + retry_delay)
                    .min(now + MAX_BATCH_COUNT * MAX_BATCH_INTERVAL);
            }
        } else if let Some(limit) = self.find_limit(class) {
            limit.credit += match error {
                Some(error) if error.code.is_retryable() => 1.0,
                _ => SERVED_CREDIT,
            };
            self.has_changed = true;
        } else if class == WorkClass::Write && error.is_none() {
            let elapsed = now - std::mem::replace(&mut self.reserved_at, now);
            self.reserved_write_count /= 1.0 + elapsed.div_duration_f32(RESERVE_DURATION);
            self.reserved_write_count += SERVED_CREDIT - 1.0;
        }
    }

    /// Returns when [`Self::take_batch`] is due.
    pub(super) fn get_timeout(&self) -> MonotonicTime {
        let interval = match self.has_changed {
            _ if self.waiters.is_empty() => return NEVER,
            true => (self.batching_ends_at - self.last_batch_at) / MAX_BATCH_COUNT,
            false => MAX_BATCH_INTERVAL,
        };
        self.last_batch_at + interval.min(MAX_BATCH_INTERVAL)
    }

    /// Returns the waiters, in the order in which they get credit. A class without any earns one in
    /// each retry delay, if `is_responsive`: the satellite owes no pong.
    pub(super) fn take_batch(&mut self, is_responsive: bool, now: MonotonicTime) -> Vec<Waiter> {
        let elapsed = now - std::mem::replace(&mut self.last_batch_at, now);
        for limit in self.limits.iter_mut().filter(|limit| is_responsive && limit.credit < 1.0) {
            let retry_delay = Duration::from_millis(limit.refusal.retry_after_ms.into());
            limit.credit += elapsed.div_duration_f32(retry_delay.max(MAX_BATCH_INTERVAL)).min(1.0);
        }
        self.has_changed = false;
        let (mut waiters, mut counts) = (std::mem::take(&mut self.waiters), FxHashMap::default());
        waiters.sort_unstable_by_key(|waiter| {
            (waiter.is_repeated_write.then_some(waiter.id), Reverse(waiter.id))
        });
        let mut ranked = Vec::from_iter(waiters.into_iter().map(|waiter| {
            let key = (waiter.session_id, waiter.class as usize);
            let rank = *counts.entry(key).and_modify(|count| *count += 1).or_insert(0);
            ((waiter.is_repeated_write, rank), waiter)
        }));
        ranked.sort_by_key(|&(rank, _)| rank);
        ranked.into_iter().map(|(_, waiter)| waiter).collect()
    }

    /// Returns whether fewer writes are postponed, or have failed, than the reserve held.
    pub(super) fn has_reserve(&self) -> bool {
        self.reserved_write_count >= 1.0
    }

    /// Pays for one attempt of a postponed write. Returns false if the reserve is empty.
    pub(super) fn try_draw_from_reserve(&mut self) -> bool {
        let has_reserve = self.has_reserve();
        let Some(limit) = self.find_limit(WorkClass::Write).filter(|_| has_reserve) else {
            return false;
        };
        limit.credit += 1.0;
        self.reserved_write_count -= 1.0;
        true
    }

    /// Records that a write that has drawn from the reserve has its result.
    pub(super) fn return_to_reserve(&mut self) {
        self.reserved_write_count += 1.0;
    }

    pub(super) fn has_credit(&self, class: WorkClass) -> bool {
        self.limits.iter().all(|limit| limit.class != class || limit.credit >= 1.0)
    }

    pub(super) fn take_credit(&mut self, class: WorkClass, now: MonotonicTime) -> Decision<'_> {
        let Some(limit) = self.find_limit(class) else { return Decision::Send };
        if limit.credit >= 1.0 {
            limit.credit -= 1.0;
            return Decision::Send;
        }
        limit.expires_at = now + LIMIT_DURATION;
        Decision::Refuse(&limit.refusal, limit.refused_at)
    }

    /// Keeps a refused `waiter` for the next batch.
    pub(super) fn keep_waiter(&mut self, waiter: Waiter) {
        self.waiters.push(waiter);
    }

    fn impose_limit(&mut self, class: WorkClass, refusal: Error, now: MonotonicTime) {
        let expires_at = now + LIMIT_DURATION;
        match self.find_limit(class) {
            Some(limit) => *limit = Limit { refusal, refused_at: now, expires_at, ..*limit },
            None => {
                self.limits.push(Limit { class, credit: 0.0, refusal, refused_at: now, expires_at })
            }
        }
    }

    fn find_limit(&mut self, class: WorkClass) -> Option<&mut Limit> {
        self.limits.iter_mut().find(|limit| limit.class == class)
    }
}
