//! When follows, blocks and memberships certainly held, given concurrent and unanswered changes.

use std::collections::BTreeMap;

use rustc_hash::{FxHashMap, FxHashSet};
use zimra_protocol::{AccountKey, ConversationKey, Timestamp};

use super::{END_OF_TIME, Timing};
use crate::{Call, Fingerprint, Operation, Relation, Reply, StreamKey};

/// All attempts with one key to change a relation. It took effect within `start..end`, if at all.
#[derive(Clone, Copy)]
struct Change {
    key: Fingerprint,
    is_set: bool,
    start: Timestamp,
    /// The first acknowledgement, or [`END_OF_TIME`].
    end: Timestamp,
}

fn add_attempt(changes: &mut Vec<Change>, attempt: Change) {
    match changes.iter_mut().rfind(|it| (it.key, it.is_set) == (attempt.key, attempt.is_set)) {
        Some(change) => {
            change.start = change.start.min(attempt.start);
            change.end = change.end.min(attempt.end);
        }
        None => changes.push(attempt),
    }
}

/// The changes of one relation from one account to another.
#[derive(Clone, Copy)]
pub(super) struct Timeline<'a>(&'a [Change]);

impl Timeline<'_> {
    /// Returns the number of changes to `value` that may have taken effect.
    pub(super) fn count_changes(self, value: bool) -> usize {
        self.0.iter().filter(|change| change.is_set == value).count()
    }

    /// Returns the time from which a change to `value` may have taken effect.
    pub(super) fn find_first_change(self, value: bool) -> Option<Timestamp> {
        self.0.iter().filter(|change| change.is_set == value).map(|change| change.start).min()
    }

    /// Returns whether a change to `value` may have taken effect within `start..=end`.
    pub(super) fn may_change_within(
        self,
        value: bool,
        start: Timestamp,
        end: Timestamp,
        timing: Timing,
    ) -> bool {
        self.0.iter().any(|change| {
            change.is_set == value
                && !timing.is_before(change.end, start)
                && !timing.is_before(end, change.start)
        })
    }

    /// Returns the time until which the relation certainly stays `value`, if it certainly is
    /// `value` at `time`. The result may precede `time`, which also means that nothing is certain.
    pub(super) fn find_certain_end(
        self,
        value: bool,
        initial_value: bool,
        time: Timestamp,
        timing: Timing,
    ) -> Option<Timestamp> {
        let list_changes = |is_set| self.0.iter().filter(move |change| change.is_set == is_set);
        let established_after = list_changes(value)
            .filter(|change| timing.is_before(change.end, time))
            .map(|change| change.start)
            .max()
            .or((initial_value == value).then_some(Timestamp(0)))?;
        let reversals =
            list_changes(!value).filter(|change| !timing.is_before(change.end, established_after));
        Some(reversals.map(|change| change.start).min().unwrap_or(END_OF_TIME))
    }
}

#[derive(Default)]
pub(crate) struct Relations {
    changes: FxHashMap<AccountKey, BTreeMap<(Relation, AccountKey), Vec<Change>>>,
    changed_memberships: FxHashSet<(ConversationKey, AccountKey)>,
}

impl Relations {
    pub(crate) fn add_operation(&mut self, operation: &Operation) {
        if operation.reply.is_refusal() {
            return;
        }
        match operation.call {
            Call::SetRelation { relation, target, is_set, key } => {
                let start = operation.start;
                let end = if operation.reply == Reply::Done { operation.end } else { END_OF_TIME };
                let relations = self.changes.entry(operation.account).or_default();
                let change = Change { key, is_set, start, end };
                add_attempt(relations.entry((relation, target)).or_default(), change);
            }
            Call::ChangeMember { conversation, member } => {
                self.changed_memberships.insert((conversation, member));
            }
            _ => {}
        }
    }

    pub(crate) fn merge(&mut self, other: Self) {
        self.changed_memberships.extend(other.changed_memberships);
        for (account, relations) in other.changes {
            for (relation, other_changes) in relations {
                let changes = self.changes.entry(account).or_default().entry(relation).or_default();
                other_changes.into_iter().for_each(|change| add_attempt(changes, change));
            }
        }
    }

    pub(super) fn get_timeline(
        &self,
        source: AccountKey,
        relation: Relation,
        target: AccountKey,
    ) -> Timeline<'_> {
        let changes = self.changes.get(&source).and_then(|all| all.get(&(relation, target)));
        Timeline(changes.map_or(&[], Vec::as_slice))
    }

    /// Returns the accounts to which `source` changed a relation, possibly with repetitions.
    pub(super) fn list_targets(&self, source: AccountKey) -> impl Iterator<Item = AccountKey> {
        self.changes.get(&source).into_iter().flatten().map(|(&(_, target), _)| target)
    }

    /// Lists the targets of `account`, and the accounts that have ever blocked it.
    pub(super) fn list_related_accounts(
        &self,
        account: AccountKey,
    ) -> impl Iterator<Item = AccountKey> {
        let sources =
            self.changes.iter().filter(move |(_, it)| it.contains_key(&(Relation::Block, account)));
        self.list_targets(account).chain(sources.map(|(&source, _)| source))
    }

    /// Returns the time from which either of two accounts may block the other.
    pub(super) fn find_first_block(&self, pair: [AccountKey; 2]) -> Option<Timestamp> {
        [(pair[0], pair[1]), (pair[1], pair[0])]
            .into_iter()
            .map(|(source, target)| self.get_timeline(source, Relation::Block, target))
            .filter_map(|blocks| blocks.find_first_change(true))
            .min()
    }

    /// Returns whether the block of `target` by `source` is certainly `is_blocked` from `start` to `end`.
    pub(super) fn is_block_certain(
        &self,
        [source, target]: [AccountKey; 2],
        is_blocked: bool,
        [start, end]: [Timestamp; 2],
        timing: Timing,
    ) -> bool {
        self.get_timeline(source, Relation::Block, target)
            .find_certain_end(is_blocked, false, start, timing)
            .is_some_and(|it| timing.is_before(end, it))
    }

    /// Returns whether `account` may read all of `stream`. An account that was added to a group or
    /// removed from it sees only parts, so nothing is required to be in its pages.
    pub(super) fn has_full_view(&self, account: AccountKey, stream: StreamKey) -> bool {
        match stream {
            StreamKey::Conversation(key) => !self.changed_memberships.contains(&(key, account)),
            StreamKey::Posts(author) => self.find_first_block([account, author]).is_none(),
        }
    }
}
