//! [`FairQueue`]: the topics of one cell that wait for their first attempt.
//!
//! Each account's topics leave in order, and the accounts take turns. So one account's burst delays
//! another's topic by at most one of its own. Its deletions take separate turns, because one erasure
//! publishes many at once, and new messages would wait for all of them.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};

use rustc_hash::FxHashMap;
use zimra_protocol::{AccountKey, ConversationKey};
use zimra_social::outbox::{Topic, Versions};
use zimra_social::{messaging, publishing};

/// Identifies the topics of one account.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Flow {
    /// The groups that this account created.
    Groups(AccountKey),
    /// The direct conversations in which this account has the lower key.
    Direct(AccountKey),
    /// The heads of the local author with this index.
    Heads(u32),
    /// The topics with one small notice, which concern this account.
    Relations(AccountKey),
    /// An upgrade publishes the names of all accounts at once.
    Names,
    /// The announcements and queries that follow a forced recovery.
    Recovery,
    /// The batches of likes and notifications, of which each destination has at most one.
    Activity,
}

impl Flow {
    pub(super) fn from_conversation(conversation: ConversationKey) -> Self {
        Self::from_topic(Topic::Messaging(messaging::Topic::Records(conversation)))
    }

    pub(super) fn from_topic(topic: Topic) -> Self {
        use publishing::Topic::{
            Activity, Block, BlockQuery, Counts, DeletedReply, FollowerCount, FollowerCountQuery,
            Head, MissedHead, Reply,
        };
        match topic {
            Topic::Messaging(topic) => match topic.get_conversation() {
                Some(ConversationKey::Group { creator, .. }) => Self::Groups(creator),
                Some(ConversationKey::Direct(lower, _)) => Self::Direct(lower),
                None => Self::Names,
            },
            Topic::Publishing(
                Head { author_index } | MissedHead { author_index, .. } | Counts { author_index },
            ) => Self::Heads(author_index),
            Topic::Publishing(
                FollowerCount { author: account } | Block { target: account, .. },
            ) => Self::Relations(account),
            Topic::Files(topic) => Self::Relations(AccountKey {
                cell: topic.destination,
                index: topic.get_owner_index(),
            }),
            Topic::Publishing(Activity { .. }) => Self::Activity,
            Topic::Publishing(Reply(link) | DeletedReply(link)) => {
                Self::Relations(link.parent.author)
            }
            Topic::Publishing(BlockQuery { .. } | FollowerCountQuery { .. })
            | Topic::Recovery(_) => Self::Recovery,
        }
    }
}

/// The merged entries of one topic.
#[derive(Clone, Copy)]
pub(super) struct FirstAttempt {
    /// That of the first entry.
    pub(super) position: u64,
    pub(super) topic: Topic,
    pub(super) versions: Versions,
    /// The [`messaging::Topic::OwnMessage`] of the last version, which this topic's notice implies.
    pub(super) own_message: Option<messaging::Topic>,
}

impl FirstAttempt {
    /// Returns an attempt of its own for `own_message`.
    pub(super) fn separate_own_message(&self) -> Option<Self> {
        let (topic, last) = (Topic::Messaging(self.own_message?), self.versions.last);
        Some(Self { topic, versions: Versions { first: last, last }, own_message: None, ..*self })
    }
}

/// A flow, and whether these are its deletions.
type QueueKey = (Flow, bool);

#[derive(Default)]
pub(super) struct FairQueue {
    topics: BTreeMap<Topic, FirstAttempt>,
    /// No flow is empty.
    flows: FxHashMap<QueueKey, VecDeque<Topic>>,
    flow_order: VecDeque<QueueKey>,
}

impl FairQueue {
    pub(super) fn is_empty(&self) -> bool {
        self.topics.is_empty()
    }

    pub(super) fn len(&self) -> usize {
        self.topics.len()
    }

    /// Adds `attempt`. If it merges with an earlier one of its topic, returns that as it was.
    pub(super) fn push_attempt(&mut self, attempt: FirstAttempt) -> Option<FirstAttempt> {
        let topic = attempt.topic;
        match self.topics.entry(topic) {
            Entry::Occupied(mut entry) => {
                let (earlier, merged) = (*entry.get(), entry.get_mut());
                merged.versions.merge(attempt.versions);
                if attempt.versions.last > earlier.versions.last {
                    merged.own_message = attempt.own_message;
                }
                Some(earlier)
            }
            Entry::Vacant(entry) => {
                entry.insert(attempt);
                let is_deletion = matches!(topic, Topic::Messaging(messaging::Topic::Deletion(..)));
                let flow = (Flow::from_topic(topic), is_deletion);
                let topics = self.flows.entry(flow).or_default();
                self.flow_order.extend(topics.is_empty().then_some(flow));
                topics.push_back(topic);
                None
            }
        }
    }

    pub(super) fn pop_attempt(&mut self) -> Option<FirstAttempt> {
        let flow = self.flow_order.pop_front()?;
        let topics = self.flows.get_mut(&flow)?;
        let topic = topics.pop_front()?;
        if topics.is_empty() {
            self.flows.remove(&flow);
        } else {
            self.flow_order.push_back(flow);
        }
        self.topics.remove(&topic)
    }

    /// Returns the waiting attempt for the new records of `conversation`.
    pub(super) fn find_records_attempt(
        &self,
        conversation: ConversationKey,
    ) -> Option<FirstAttempt> {
        self.topics.get(&Topic::Messaging(messaging::Topic::Records(conversation))).copied()
    }

    /// Returns the position of the oldest entry that a new topic of `conversation` would follow.
    pub(super) fn find_oldest_position(&self, conversation: ConversationKey) -> Option<u64> {
        let flow = Flow::from_conversation(conversation);
        let find_position = |key| Some(self.topics.get(self.flows.get(&key)?.front()?)?.position);
        [(flow, false), (flow, true)].into_iter().filter_map(find_position).min()
    }
}
