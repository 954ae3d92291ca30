//! The ways in which a history can break a promise.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::Operation;

const MAX_EXAMPLES_PER_KIND: u64 = 3;

/// A promise that a history can break.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Promise {
    /// An acknowledged write is on two satellites and survives.
    P1,
    /// A conversation has one order, with no gap and no duplicate.
    P2,
    /// A user reads their own writes, and their reads never go backward.
    P3,
    /// A lease number has one holder, and an older lease cannot write.
    P4,
    /// Feeds are complete within the lag limit, and writes are answered in time.
    P5,
}

/// One way to break a promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ViolationKind {
    /// An acknowledged message, post, file or like is absent, replaced, or deleted without a request.
    LostWrite,
    /// The final reads did not return an acknowledged message or post.
    UnverifiedWrite,
    /// A post is not in a follower's feed although all deliveries have ended.
    LostFeedEntry,
    /// An entry has a text or writer, or a file has bytes, that no client sent.
    WrongText,
    /// A response has the wrong type or a foreign id.
    MalformedReply,
    /// A write was stored although every attempt was refused.
    RefusedWriteStored,
    /// A write was acknowledged with fewer than two copies.
    SingleCopy,
    /// One write has two sequence numbers.
    DuplicateWrite,
    /// One sequence number has two contents.
    DivergentOrder,
    /// An entry precedes one that was stored before it was sent.
    ReorderedWrite,
    /// The sequence numbers of a page are not consecutive.
    PageGap,
    /// An event stream skipped a message.
    DeliveryGap,
    /// A message is not in a member's conversation list although all deliveries have ended.
    LostDelivery,
    /// An event stream repeated a message or went backward.
    DuplicateDelivery,
    /// A read does not reflect the account's own acknowledged write.
    UnreadOwnWrite,
    /// A read does not reflect what an earlier read of the account returned.
    BackwardRead,
    /// Two pages of one feed disagree about which post follows which.
    ReorderedFeed,
    /// Two satellites held one lease number.
    TwoHolders,
    /// A write went through a lease that had been superseded before it was sent.
    StaleLeaseWrite,
    /// An open event stream had not delivered a message after the lag limit.
    LateDelivery,
    /// A post reached a feed after the lag limit.
    LateFeedEntry,
    /// A post had not reached a feed after the lag limit, and no read shows whether it ever did.
    MissingFeedEntry,
    /// Paging returned a post twice.
    DuplicateFeedEntry,
    /// A feed has a post of an author whom its reader does not follow, or blocks.
    ForeignFeedEntry,
    /// A write got neither a result nor a retry signal in time.
    UnansweredWrite,
}

impl ViolationKind {
    /// Returns the promise that is broken.
    pub fn get_promise(self) -> Promise {
        use ViolationKind::*;
        match self {
            LostWrite | UnverifiedWrite | WrongText | MalformedReply | RefusedWriteStored
            | SingleCopy | LostFeedEntry => Promise::P1,
            DuplicateWrite | DivergentOrder | ReorderedWrite | PageGap | DeliveryGap
            | DuplicateDelivery | LostDelivery => Promise::P2,
            UnreadOwnWrite | BackwardRead | ReorderedFeed => Promise::P3,
            TwoHolders | StaleLeaseWrite => Promise::P4,
            LateFeedEntry | MissingFeedEntry | DuplicateFeedEntry | ForeignFeedEntry
            | UnansweredWrite | LateDelivery => Promise::P5,
        }
    }
}

/// A counterexample to a promise.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Violation {
    /// How the promise is broken.
    pub kind: ViolationKind,
    /// What is wrong, in one sentence.
    pub description: String,
    /// The operations that show it, one line each.
    pub operations: Vec<String>,
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?} {:?}: {}", self.kind.get_promise(), self.kind, self.description)?;
        self.operations.iter().try_for_each(|operation| write!(formatter, "\n    {operation}"))
    }
}

/// All violations of a history: a count of each kind, and its first few counterexamples.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Violations {
    /// The number of violations of each kind that occurred.
    pub counts: BTreeMap<ViolationKind, u64>,
    /// Up to three counterexamples of each kind.
    pub examples: Vec<Violation>,
}

impl Violations {
    /// Returns whether every promise was kept.
    pub fn is_empty(&self) -> bool {
        self.counts.is_empty()
    }

    pub(crate) fn merge(&mut self, other: Self) {
        for example in other.examples {
            let example_count = self.examples.iter().filter(|it| it.kind == example.kind).count();
            if (example_count as u64) < MAX_EXAMPLES_PER_KIND {
                self.examples.push(example);
            }
        }
        for (kind, count) in other.counts {
            *self.counts.entry(kind).or_default() += count;
        }
    }

    pub(crate) fn push(
        &mut self,
        kind: ViolationKind,
        operations: &[&Operation],
        description: fmt::Arguments<'_>,
    ) {
        let count = self.counts.entry(kind).or_default();
        *count += 1;
        if *count <= MAX_EXAMPLES_PER_KIND {
            let description = description.to_string();
            let operations = operations.iter().map(ToString::to_string).collect();
            self.examples.push(Violation { kind, description, operations });
        }
    }
}

impl fmt::Display for Violations {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (kind, count) in &self.counts {
            for example in self.examples.iter().filter(|example| example.kind == *kind) {
                writeln!(formatter, "{example}")?;
            }
            if *count > MAX_EXAMPLES_PER_KIND {
                writeln!(formatter, "... and {} more {kind:?}", count - MAX_EXAMPLES_PER_KIND)?;
            }
        }
        Ok(())
    }
}
