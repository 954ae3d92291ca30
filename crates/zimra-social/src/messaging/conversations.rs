//! [`Conversations`]: who may read each conversation whose home is the cell.
//!
//! The records are in the conversation's stream. A direct conversation needs no other state, because
//! its key names its members.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use smallvec::smallvec;
use zimra_protocol::api::Role;
use zimra_protocol::{AccountKey, CellId, ConversationKey};

use super::admissions::{UnconfirmedMember, UnconfirmedSpan};
use super::view::{Span, Spans};
use crate::accounts::{RecentWrites, WriteFingerprint};

use crate::{Rules, Shared, Table};

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Member {
    pub(super) account: AccountKey,
    pub(super) role: Role,
    /// Orders the founding members. Their account order would reveal their home cells.
    pub(super) founder_index: u16,
    /// The last span is open.
    pub(super) spans: Spans,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct FormerMember {
    spans: Spans,
    /// The title at the time of departure.
    title: Arc<str>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Group {
    pub(super) title: Arc<str>,
    /// In account order, so the members of one cell are adjacent.
    pub(super) members: Vec<Member>,
    /// `None` for an imported group.
    pub(super) creation: Option<WriteFingerprint>,
    pub(super) recent_changes: RecentWrites<1024>,
}

impl Group {
    /// Returns a group whose admin is `creator`. `accounts` may repeat and may include `creator`.
    pub(super) fn new(creator: AccountKey, accounts: &[AccountKey], title: &str) -> Self {
        let mut accounts = Vec::from_iter(accounts.iter().chain([&creator]).zip(0..=u16::MAX));
        accounts.sort_unstable();
        accounts.dedup_by_key(|(account, _)| **account);
        let members = accounts.into_iter().map(|(&account, founder_index)| Member {
            account,
            founder_index,
            role: if account == creator { Role::Admin } else { Role::Member },
            spans: smallvec![Span::ALL],
        });
        Self {
            title: title.into(),
            members: members.collect(),
            creation: None,
            recent_changes: RecentWrites::default(),
        }
    }

    pub(super) fn get_member(&self, account: AccountKey) -> Option<&Member> {
        Some(&self.members[self.find_member(account).ok()?])
    }

    fn find_member(&self, account: AccountKey) -> Result<usize, usize> {
        self.members.binary_search_by_key(&account, |member| member.account)
    }
}

/// Returns the lowest and the highest key of the accounts of `cell`, or else of all accounts.
pub(super) fn get_account_bounds(cell: Option<CellId>) -> (AccountKey, AccountKey) {
    let (first, last) = cell.map_or((CellId(0), CellId(u32::MAX)), |cell| (cell, cell));
    (AccountKey { cell: first, index: 0 }, AccountKey { cell: last, index: u32::MAX })
}

/// The memberships, titles and deletion counts of one cell's conversations.
#[derive(Default)]
pub struct Conversations {
    pub(crate) groups: Table<ConversationKey, Shared<Group>>,
    pub(crate) former_members: Table<(ConversationKey, AccountKey), FormerMember>,
    /// Has no entry for a count of 0.
    pub(crate) deletion_counts: Table<ConversationKey, u64>,
    pub(crate) unconfirmed_members: Table<(ConversationKey, AccountKey), UnconfirmedMember>,
    /// By the `previous_sequence` of each span of `unconfirmed_members`, from [`Rules::V0_7`] on.
    pub(crate) unconfirmed_spans: Table<(ConversationKey, AccountKey, u64), UnconfirmedSpan>,
}

impl Conversations {
    /// Returns the number of messages deleted from `conversation`.
    pub fn get_deletion_count(&self, conversation: ConversationKey) -> u64 {
        self.deletion_counts.get(&conversation).copied().unwrap_or(0)
    }

    /// Returns a group's title as `reader` last saw it.
    pub fn get_title(&self, conversation: ConversationKey, reader: AccountKey) -> Option<Arc<str>> {
        let title = match self.former_members.get(&(conversation, reader)) {
            Some(former_member) => &former_member.title,
            None => &self.groups.get(&conversation)?.title,
        };
        Some(title.clone())
    }

    /// Returns the current members, the unconfirmed ones included, or none if `reader` is not among them.
    pub fn list_roles(
        &self,
        conversation: ConversationKey,
        reader: AccountKey,
    ) -> Vec<(AccountKey, Role)> {
        if let Some(peer) = conversation.find_peer(reader) {
            return vec![(reader, Role::Member), (peer, Role::Member)];
        }
        let group = self.get_group(conversation).filter(|group| group.get_member(reader).is_some());
        let members = group.into_iter().flat_map(|group| &group.members);
        let unconfirmed = group.into_iter().flat_map(|_| self.list_unconfirmed_roles(conversation));
        members.map(|member| (member.account, member.role)).chain(unconfirmed).collect()
    }

    /// Returns the spans of a member or former member.
    pub(super) fn get_spans(
        &self,
        conversation: ConversationKey,
        account: AccountKey,
    ) -> Option<&[Span]> {
        if conversation.find_peer(account).is_some() {
            return Some(&[Span::ALL]);
        }
        Some(match self.get_group(conversation)?.get_member(account) {
            Some(member) => &member.spans,
            None => &self.former_members.get(&(conversation, account))?.spans,
        })
    }

    /// Lists the current members in account order: those of `cell`, or else all.
    pub(super) fn list_members(
        &self,
        conversation: ConversationKey,
        cell: Option<CellId>,
    ) -> impl Iterator<Item = (AccountKey, &[Span])> {
        let (first, last) = get_account_bounds(cell);
        let pair = match conversation {
            ConversationKey::Direct(lower, higher) => Some([lower, higher]),
            ConversationKey::Group { .. } => None,
        };
        let pair = pair.into_iter().flatten().filter(move |it| (first..=last).contains(it));
        let members = self.get_group(conversation).map_or(&[][..], |group| &group.members);
        let members = &members[members.partition_point(|member| member.account < first)..];
        let members = &members[..members.partition_point(|member| member.account <= last)];
        let members = members.iter().map(|member| (member.account, member.spans.as_slice()));
        pair.map(|account| (account, [Span::ALL].as_slice())).chain(members)
    }

    /// Lists the distinct cells of the current members.
    pub fn list_member_cells(&self, conversation: ConversationKey) -> impl Iterator<Item = CellId> {
        let mut previous = None;
        let cells = self.list_members(conversation, None).map(|(account, _)| account.cell);
        cells.filter(move |&cell| previous.replace(cell) != Some(cell))
    }

    /// Counts the current members: those of `cell`, or else all.
    pub fn count_members(&self, conversation: ConversationKey, cell: Option<CellId>) -> u32 {
        self.list_members(conversation, cell).count() as u32
    }

    /// Like [`Self::count_participants`], for those in the home cell of `conversation`.
    pub(crate) fn count_local_participants(&self, conversation: ConversationKey) -> u32 {
        self.list_participants(conversation, Some(conversation.get_home_cell())).count() as u32
    }

    /// Counts the current and former members, all of whom a deletion or a change visits.
    pub fn count_participants(&self, conversation: ConversationKey) -> usize {
        self.list_participants(conversation, None).count()
    }

    /// Like [`Self::count_participants`], for each cell that has any.
    pub fn count_participants_by_cell(
        &self,
        conversation: ConversationKey,
    ) -> BTreeMap<CellId, usize> {
        let mut counts = BTreeMap::new();
        for (account, _) in self.list_participants(conversation, None) {
            *counts.entry(account.cell).or_default() += 1;
        }
        counts
    }

    /// Like [`Self::list_members`], followed by those who have left.
    pub(super) fn list_participants(
        &self,
        conversation: ConversationKey,
        cell: Option<CellId>,
    ) -> impl Iterator<Item = (AccountKey, &[Span])> {
        self.list_members(conversation, cell).chain(self.list_former_members(conversation, cell))
    }

    /// Like [`Self::list_members`], for those who have left.
    pub(super) fn list_former_members(
        &self,
        conversation: ConversationKey,
        cell: Option<CellId>,
    ) -> impl Iterator<Item = (AccountKey, &[Span])> {
        let (first, last) = get_account_bounds(cell);
        self.former_members
            .range((conversation, first)..=(conversation, last))
            .map(|((_, account), former_member)| (*account, former_member.spans.as_slice()))
    }

    pub(super) fn get_group(&self, conversation: ConversationKey) -> Option<&Group> {
        match conversation {
            ConversationKey::Direct(..) => None,
            ConversationKey::Group { .. } => self.groups.get(&conversation).map(|group| &**group),
        }
    }

    /// Raises the deletion count above `floor`, and returns it.
    pub(super) fn count_deletion(&mut self, conversation: ConversationKey, floor: u64) -> u64 {
        let count = self.deletion_counts.get_or_default(conversation);
        *count = floor.max(*count) + 1;
        *count
    }

    /// Gives `account` the role. If it is not a member, it joins with the record `sequence`.
    pub(super) fn set_role(
        &mut self,
        conversation: ConversationKey,
        account: AccountKey,
        role: Role,
        sequence: u64,
        rules: Rules,
    ) {
        let Some(group) = self.groups.get_mut(&conversation) else { return };
        match group.find_member(account) {
            Ok(index) => group.members[index].role = role,
            Err(index) => {
                let former_member = self.former_members.remove(&(conversation, account));
                let mut spans = former_member.map(|member| member.spans).unwrap_or_default();
                spans.push(Span { previous_sequence: sequence - 1, last_sequence: None });
                // The span of a member that the first record adds starts with those of the founders.
                let founder_index = if rules >= Rules::V0_5 { u16::MAX } else { 0 };
                group.members.insert(index, Member { account, role, founder_index, spans });
            }
        }
    }

    /// Makes `account` a former member, whose last record is `sequence`. Its `title` defaults to the current one.
    pub(super) fn remove_member(
        &mut self,
        conversation: ConversationKey,
        account: AccountKey,
        sequence: u64,
        title: Option<Arc<str>>,
    ) {
        let Some(group) = self.groups.get_mut(&conversation) else { return };
        let Ok(index) = group.find_member(account) else { return };
        let mut spans = group.members.remove(index).spans;
        if let Some(open_span) = spans.last_mut() {
            open_span.last_sequence = Some(sequence);
        }
        let former_member =
            FormerMember { spans, title: title.unwrap_or_else(|| group.title.clone()) };
        self.former_members.insert((conversation, account), former_member);
    }
}
