//! [`FairQueue`]: the topics of one cell that wait for their first attempt.
//!
//! Each account's topics leave in order, and the accounts take turns. So one account's burst delays
//! another's topic by at most one of its own.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};

use rustc_hash::FxHashMap;
use zimra_protocol::{AccountKey, ConversationKey};
use zimra_social::outbox::{Topic, Versions};
use zimra_social::{messaging, publishing};

/// Identifies the topics that leave in order.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Flow {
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
}

impl Flow {
    fn from_topic(topic: Topic) -> Self {
        use publishing::Topic::{Block, FollowerCount, Head, MissedHead, Reply};
        match topic {
            Topic::Messaging(topic) => match topic.get_conversation() {
                Some(ConversationKey::Group { creator, .. }) => Self::Groups(creator),
                Some(ConversationKey::Direct(lower, _)) => Self::Direct(lower),
                None => Self::Names,
            },
            Topic::Publishing(Head { author_index } | MissedHead { author_index, .. }) => {
                Self::Heads(author_index)
            }
            Topic::Publishing(
                FollowerCount { author: account } | Block { target: account, .. },
            ) => Self::Relations(account),
            Topic::Publishing(Reply(link)) => Self::Relations(link.parent.author),
        }
    }
}

#[derive(Default)]
pub(super) struct FairQueue {
    /// Each with the position of its first entry.
    topics: BTreeMap<Topic, (u64, Versions)>,
    /// No flow is empty.
    flows: FxHashMap<Flow, VecDeque<Topic>>,
    flow_order: VecDeque<Flow>,
}

impl FairQueue {
    pub(super) fn is_empty(&self) -> bool {
        self.topics.is_empty()
    }

    /// Adds the entry at `position`. Returns `false` if it was merged with an earlier one.
    pub(super) fn push_entry(&mut self, position: u64, topic: Topic, version: u64) -> bool {
        let versions = Versions { first: version, last: version };
        match self.topics.entry(topic) {
            Entry::Occupied(mut entry) => {
                entry.get_mut().1.merge(versions);
                false
            }
            Entry::Vacant(entry) => {
                entry.insert((position, versions));
                let flow = Flow::from_topic(topic);
                let topics = self.flows.entry(flow).or_default();
                self.flow_order.extend(topics.is_empty().then_some(flow));
                topics.push_back(topic);
                true
            }
        }
    }

    /// Removes the next topic, and returns it with the position of its first entry.
    pub(super) fn pop_topic(&mut self) -> Option<(u64, Topic, Versions)> {
        let flow = self.flow_order.pop_front()?;
        let topics = self.flows.get_mut(&flow)?;
        let topic = topics.pop_front()?;
        if topics.is_empty() {
            self.flows.remove(&flow);
        } else {
            self.flow_order.push_back(flow);
        }
        self.topics.remove(&topic).map(|(position, versions)| (position, topic, versions))
    }

    /// Returns the position of the oldest entry that a new topic of `conversation` would follow.
    pub(super) fn find_oldest_position(&self, conversation: ConversationKey) -> Option<u64> {
        let flow = Flow::from_topic(Topic::Messaging(messaging::Topic::Records(conversation)));
        Some(self.topics.get(self.flows.get(&flow)?.front()?)?.0)
    }
}
