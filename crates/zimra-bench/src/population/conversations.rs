//! An account's conversations, computed so that all members agree without a global index.
//!
//! Each round shuffles the accounts of a city, or of the world, and cuts the shuffled order into
//! pairs or groups. An account finds the other members by inverting the shuffle.

use std::ops::Range;

use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use zimra_protocol::{AccountKey, ConversationKey};

use super::{Population, get_centre};
use crate::random::{self, Permutation};

/// The shuffled order is cut into groups in independent segments, which bounds a group's size.
const SEGMENT_LENGTH: u32 = 512;
const MIN_GROUP_MEMBERS: usize = 3;
const LOCAL_DISTANCE_KM: f64 = 300.0;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Conversation {
    pub(crate) key: ConversationKey,
    /// The first member's home is the conversation's.
    pub(crate) members: Vec<AccountKey>,
}

impl Conversation {
    /// Returns whether every member lives within 300 km of `sender`.
    pub(crate) fn is_local(&self, sender: AccountKey) -> bool {
        self.members.iter().all(|member| {
            member.cell == sender.cell
                || get_centre(member.cell).measure_distance_km(get_centre(sender.cell))
                    <= LOCAL_DISTANCE_KM
        })
    }
}

/// One shuffle of a city or of the world, as one account sees it.
struct Round<'a> {
    population: &'a Population,
    scope: Range<u32>,
    label: (&'static str, u32, u32),
    permutation: Permutation,
    own_position: u32,
}

impl Population {
    /// Returns the conversations of an ordinary account in order of key, direct ones first.
    pub(crate) fn list_conversations(&self, account: AccountKey) -> Vec<Conversation> {
        let home = self.get_home(account);
        let local_share = self.parameters.local_conversation_share.0;
        let scopes = [
            (home.city_accounts.clone(), local_share),
            (self.get_all_accounts(), 1.0 - local_share),
        ];
        let mut conversations = Vec::new();
        for (scope_number, (scope, share)) in (0..).zip(scopes) {
            let own_index = home.accounts.start + account.index;
            let start_round = |label| Round::new(self, scope.clone(), label, own_index);
            // Keeping about half of the pairs of each round varies the count between accounts.
            let mean_count = f64::from(self.parameters.direct_conversation_count) * share;
            let round_count = (2.0 * mean_count).ceil();
            conversations.extend((0..round_count as u32).filter_map(|number| {
                start_round(("pairs", scope_number, number)).find_pair(mean_count / round_count)
            }));
            let probability = share / local_share.max(1.0 - local_share);
            let round = start_round(("groups", scope_number, 0));
            conversations.extend(round.find_group(scope_number, probability));
        }
        conversations.sort_unstable_by_key(|conversation| conversation.key);
        conversations.dedup_by_key(|conversation| conversation.key);
        conversations
    }

    /// Returns the number of preloaded messages.
    pub(crate) fn count_messages(&self, conversation: ConversationKey) -> u32 {
        self.find_region(conversation.get_home_cell())
            .and_then(|name| self.parameters.regions[name].messages_per_conversation)
            .unwrap_or(self.parameters.messages_per_conversation)
    }

    /// Returns the sender and text of each preloaded message.
    pub(crate) fn generate_messages(
        &self,
        conversation: &Conversation,
    ) -> impl Iterator<Item = (AccountKey, String)> {
        let mut random = self.create_rng(("messages", conversation.key));
        (0..self.count_messages(conversation.key)).map(move |_| {
            let sender = *conversation.members.choose(&mut random).expect("there are members");
            (sender, random::generate_text(self.parameters.message_bytes, &mut random))
        })
    }
}

impl<'a> Round<'a> {
    fn new(
        population: &'a Population,
        scope: Range<u32>,
        label: (&'static str, u32, u32),
        own_index: u32,
    ) -> Self {
        let random = population.create_rng((label, &scope));
        let permutation = Permutation::new(scope.len() as u32, random);
        let own_position = permutation.map_forward(own_index - scope.start);
        Self { population, scope, label, permutation, own_position }
    }

    fn find_pair(&self, probability: f64) -> Option<Conversation> {
        let start = self.own_position & !1;
        let mut members = self.select_members(start..start + 2, probability)?;
        let key = ConversationKey::from_pair(members[0], *members.get(1)?);
        members.sort_unstable_by_key(|member| (member.cell != key.get_home_cell(), *member));
        Some(Conversation { key, members })
    }

    fn find_group(&self, number: u32, probability: f64) -> Option<Conversation> {
        let segment_start = self.own_position / SEGMENT_LENGTH * SEGMENT_LENGTH;
        let mut random = self.create_rng("sizes", segment_start);
        let mut positions = segment_start..segment_start;
        while positions.end <= self.own_position {
            let member_count = self.population.parameters.group_member_count.sample(&mut random);
            let member_count = member_count.clamp(MIN_GROUP_MEMBERS, SEGMENT_LENGTH as usize);
            let end = (positions.end + member_count as u32).min(segment_start + SEGMENT_LENGTH);
            positions = positions.end..end;
        }
        let members = self.select_members(positions, probability)?;
        let key = ConversationKey::Group { creator: members[0], number };
        (members.len() >= MIN_GROUP_MEMBERS).then_some(Conversation { key, members })
    }

    /// Returns the accounts at those of `positions` that exist, with the given `probability`.
    fn select_members(&self, positions: Range<u32>, probability: f64) -> Option<Vec<AccountKey>> {
        let end = positions.end.min(self.scope.len() as u32);
        let get_member = |position| {
            self.population.get_account(self.scope.start + self.permutation.map_backward(position))
        };
        self.create_rng("existence", positions.start)
            .random_bool(probability)
            .then(|| (positions.start..end).map(get_member).collect())
    }

    fn create_rng(&self, purpose: &str, position: u32) -> SmallRng {
        self.population.create_rng((self.label, &self.scope, purpose, position))
    }
}
