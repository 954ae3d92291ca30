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
/// Leaves a worker of a saturated machine enough tokens to find the successor of a failed holder.
pub(super) const MIN_WORK_SHARE: f32 = 1.0 / 32.0;

/// A token bucket.
pub(crate) struct ResendBudget {
    /// The share of the capacity and of the tokens that time earns.
    pub(super) work_share: f32,
    work_scale: f32,
    spent_tokens: f32,
    updated_at: MonotonicTime,
}

impl ResendBudget {
    pub(crate) fn new(work_scale: usize) -> Self {
        let (work_scale, updated_at) = (work_scale as f32, MonotonicTime::default());
        Self { work_share: 1.0, work_scale, spent_tokens: 0.0, updated_at }
    }

    pub(crate) fn record_answer(&mut self) {
        self.add_tokens(1.0 / ANSWERS_PER_TOKEN as f32);
    }

    /// Returns whether a call may be sent again. An optional attempt, such as one of a background call
    /// to an unavailable cell, leaves most tokens to those that a user's request depends on.
    pub(crate) fn take_token(&mut self, now: MonotonicTime, is_optional: bool) -> bool {
        let share = self.work_share.max(MIN_WORK_SHARE) / self.work_scale;
        let elapsed = now - std::mem::replace(&mut self.updated_at, now);
        self.add_tokens(share * elapsed.div_duration_f32(TOKEN_INTERVAL));
        let token_limit = if is_optional { MAX_TOKEN_COUNT / 4 } else { MAX_TOKEN_COUNT };
        let is_allowed = self.spent_tokens + 1.0 <= share * token_limit as f32;
        self.spent_tokens += f32::from(is_allowed);
        is_allowed
    }

    fn add_tokens(&mut self, token_count: f32) {
        self.spent_tokens = (self.spent_tokens - token_count).max(0.0);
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

    #[test]
    fn saturation_shrinks_the_budget_and_leaves_no_debt() {
        let mut budget = ResendBudget::new(1);
        let token_counts = [0.001, 0.125, 1.0].map(|work_share| {
            budget.work_share = work_share;
            (0..).take_while(|_| budget.take_token(MonotonicTime(0), false)).count()
        });
        assert_eq!(token_counts, [64, 256 - 64, 2048 - 256]);
    }
}
