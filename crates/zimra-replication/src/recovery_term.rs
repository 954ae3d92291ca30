//! The term of a forced recovery, which holds the group's number of recoveries and the time.
//!
//! The count lets a recovery from an older replica skip the numbers that the previous recovery has
//! issued. The time orders two recoveries that had no running satellite in common, and so have the
//! same count. Terms of up to 250 recoveries stay below 2^53, which JSON clients read exactly.

use zimra_protocol::{LEASES_PER_RECOVERY, Timestamp};

use crate::log::Term;

const TERMS_PER_RECOVERY: Term = LEASES_PER_RECOVERY;
const MICROSECONDS_PER_TERM: u64 = 100;
/// The limit of the time's part, reached in 2077. The terms above it are left to elections.
const MAX_TIME_TERM_COUNT: Term = 34_000_000_000_000;
/// No series of failed elections raises the term this far. A recovery 10 s after another does.
const MIN_MISSED_TERM_COUNT: Term = 100_000;

/// Returns the number of forced recoveries before `term`, without those of directory format 4.
pub(crate) fn count_recoveries(term: Term) -> u64 {
    term / TERMS_PER_RECOVERY
}

pub(crate) fn compute_recovery_term(recovery_count: u64, time: Timestamp) -> Term {
    recovery_count * TERMS_PER_RECOVERY + (time.0 / MICROSECONDS_PER_TERM).min(MAX_TIME_TERM_COUNT)
}

/// Returns whether `seen_term` is from a forced recovery after a log that ends in `last_term`.
pub(crate) fn shows_missed_recovery(seen_term: Term, last_term: Term) -> bool {
    seen_term.saturating_sub(last_term) >= MIN_MISSED_TERM_COUNT
}
