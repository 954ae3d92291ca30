//! [`ResendBudget`]: limits the calls that a worker sends again, whatever delays their answers.
//!
//! A failover affects few calls for a short time, so the answers to the others pay for it. When few
//! calls are answered, resending them all would only keep the network or its machines saturated.

use std::time::Duration;

use zimra_protocol::MonotonicTime;

const MAX_TOKEN_COUNT: u32 = 2048;
/// The time that earns a token without any answer.
const TOKEN_INTERVAL: Duration = Duration::from_millis(20);
const ANSWERS_PER_TOKEN: u32 = 4;

/// A token bucket, stored as the time at which it is full.
pub(crate) struct ResendBudget {
    full_at: MonotonicTime,
    token_interval: Duration,
    capacity: u32,
}

impl ResendBudget {
    pub(crate) fn new(work_scale: usize) -> Self {
        Self {
            full_at: MonotonicTime::default(),
            token_interval: TOKEN_INTERVAL * work_scale as u32,
            capacity: MAX_TOKEN_COUNT / work_scale as u32,
        }
    }

    pub(crate) fn record_answer(&mut self) {
        self.full_at = self.full_at - self.token_interval / ANSWERS_PER_TOKEN;
    }

    /// Returns whether a call may be sent again. An optional attempt, such as one of a background call
    /// to an unavailable cell, leaves most tokens to those that a user's request depends on.
    pub(crate) fn take_token(&mut self, now: MonotonicTime, is_optional: bool) -> bool {
        let token_limit = if is_optional { self.capacity / 4 } else { self.capacity };
        let is_allowed = self.full_at - now <= self.token_interval * token_limit.saturating_sub(1);
        if is_allowed {
            self.full_at = self.full_at.max(now) + self.token_interval;
        }
        is_allowed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn take_all(budget: &mut ResendBudget, now: MonotonicTime, is_optional: bool) -> u32 {
        (0..).take_while(|_| budget.take_token(now, is_optional)).count() as u32
    }

    #[test]
    fn optional_attempts_leave_tokens_and_both_answers_and_time_earn_them() {
        let (budget, now) = (&mut ResendBudget::new(1), MonotonicTime(1_000_000));
        assert_eq!(take_all(budget, now, true), MAX_TOKEN_COUNT / 4);
        assert_eq!(take_all(budget, now, false), MAX_TOKEN_COUNT * 3 / 4);
        (0..3 * ANSWERS_PER_TOKEN).for_each(|_| budget.record_answer());
        assert_eq!(take_all(budget, now + 2 * TOKEN_INTERVAL, false), 5);
    }
}
