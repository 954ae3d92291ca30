//! Additions to a group that their accounts' cells have yet to confirm, because those were unreachable.
//!
//! Safety argument: such an account is in no group's `members`, so it reads nothing and has no right. The
//! outbox keeps the group's notices for its cell, and builds them once the account is a member or refused.
//! So a confirmed one gets all records and events from its addition on, and a refused one none.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use smallvec::smallvec;
use zimra_protocol::api::Role;
use zimra_protocol::{AccountKey, CellId, ConversationKey, Error, ErrorCode, Timestamp};

use super::commands::CreateGroup;
use super::content::Content;
use super::conversations::{Conversations, get_account_bounds};
use super::create_not_found_error;
use super::delivery::{Topic, deliver_topic};
use super::groups::append_change;
use super::succession::queue_promotion;
use super::view::{Span, Spans, get_view};
use crate::{CellState, Effect, Effects, outbox, publishing};

/// Whether one account may add another, as the other's cell decides.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Admission {
    /// It may.
    Admitted,
    /// The other accepts only the accounts that it follows.
    Restricted,
    /// The other is suspended or deleted.
    Hidden,
}

/// A [`CreateGroup`] with further members, whose cells have not answered.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CreateUnconfirmedGroup(pub CreateGroup, pub Vec<AccountKey>);

/// Completes or undoes an unconfirmed addition, or an unconfirmed promotion of a member.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ConfirmMember {
    /// The group.
    pub conversation: ConversationKey,
    /// The account.
    pub account: AccountKey,
    /// The account that `admission` is about. The command does nothing if another has added `account` since.
    pub adder: AccountKey,
    /// The answer of the cell of `account`.
    pub admission: Admission,
    /// The holder's time.
    pub now: Timestamp,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct UnconfirmedMember {
    adder: AccountKey,
    role: Role,
    /// It is empty for the promotion of a member.
    spans: Spans,
    /// The title at the end of the last span, if that has ended.
    departure_title: Option<Arc<str>>,
}

impl UnconfirmedMember {
    fn get_role(&self) -> Option<Role> {
        self.spans.last()?.last_sequence.is_none().then_some(self.role)
    }
}

impl Conversations {
    /// Lists the group, the account and its adder for each change that waits for a [`ConfirmMember`].
    pub fn list_unconfirmed_changes(
        &self,
    ) -> impl Iterator<Item = (ConversationKey, AccountKey, AccountKey)> {
        self.unconfirmed_members.iter().map(|(&(group, account), it)| (group, account, it.adder))
    }

    /// Lists the accounts of `cell`, or else all, whose addition to `group` is unconfirmed, with their spans.
    pub(super) fn list_unconfirmed_members(
        &self,
        group: ConversationKey,
        cell: Option<CellId>,
    ) -> impl Iterator<Item = (AccountKey, &[Span])> {
        let (first, last) = get_account_bounds(cell);
        let entries = self.unconfirmed_members.range((group, first)..=(group, last));
        entries.map(|(key, it)| (key.1, it.spans.as_slice())).filter(|it| !it.1.is_empty())
    }

    /// Lists the unconfirmed accounts that the records of `group` show as members.
    pub(super) fn list_unconfirmed_roles(
        &self,
        group: ConversationKey,
    ) -> impl Iterator<Item = (AccountKey, Role)> {
        let accounts = self.list_unconfirmed_members(group, None).map(|it| it.0);
        accounts.filter_map(move |it| Some((it, self.find_recorded_role(group, it)?)))
    }

    /// Returns the role that the records of `group` give `account`, whether or not that is confirmed.
    pub(super) fn find_recorded_role(
        &self,
        group: ConversationKey,
        account: AccountKey,
    ) -> Option<Role> {
        let member = self.get_group(group)?.get_member(account);
        member
            .map(|it| it.role)
            .or_else(|| self.unconfirmed_members.get(&(group, account))?.get_role())
    }

    /// Counts the times that `account` has joined `group`, with or without a confirmation.
    pub(super) fn count_joins(&self, group: ConversationKey, account: AccountKey) -> usize {
        let unconfirmed = self.unconfirmed_members.get(&(group, account));
        self.get_spans(group, account).map_or(0, <[_]>::len)
            + unconfirmed.map_or(0, |it| it.spans.len())
    }

    /// Returns the error for `account`, which is no member of `group`: a retry signal if it may become one.
    pub(super) fn create_membership_error(
        &self,
        group: ConversationKey,
        account: AccountKey,
    ) -> Error {
        match self.unconfirmed_members.contains_key(&(group, account)) {
            true => Error::new(ErrorCode::Unavailable, "the membership is not yet confirmed"),
            false => create_not_found_error(),
        }
    }

    /// Applies the record `sequence` by `actor` if it is about an unconfirmed account. Returns whether it is.
    pub(super) fn apply_unconfirmed_change(
        &mut self,
        (conversation, sequence): (ConversationKey, u64),
        actor: AccountKey,
        content: &Content,
    ) -> bool {
        let (Content::MemberAdded { account, .. }
        | Content::RoleChanged { account, .. }
        | Content::MemberRemoved { account }) = *content
        else {
            return false;
        };
        let group = self.groups.get(&conversation).filter(|it| it.get_member(account).is_none());
        let Some((group, entry)) =
            group.zip(self.unconfirmed_members.get_mut(&(conversation, account)))
        else {
            return false;
        };
        match *content {
            Content::MemberAdded { role, .. } => {
                entry.spans.push(Span { previous_sequence: sequence - 1, last_sequence: None });
                (entry.adder, entry.role, entry.departure_title) = (actor, role, None);
            }
            Content::RoleChanged { role, .. } => entry.role = role,
            _ => {
                entry.spans.last_mut().into_iter().for_each(|it| it.last_sequence = Some(sequence));
                entry.departure_title = Some(group.title.clone());
            }
        }
        true
    }
}

/// Returns whether the notice of `topic` for `destination` must wait for a [`ConfirmMember`].
#[inline]
pub fn is_notice_held(state: &CellState, topic: outbox::Topic, destination: CellId) -> bool {
    let conversations = &state.messaging.conversations;
    let outbox::Topic::Messaging(topic) = topic else { return false };
    !conversations.unconfirmed_members.is_empty()
        && topic.get_conversation().is_some_and(|group| {
            conversations.list_unconfirmed_members(group, Some(destination)).next().is_some()
        })
}

/// Queues the confirmation of `account`, which is a founder or the subject of the group's next record.
pub(super) fn require_confirmation(
    state: &mut CellState,
    key: (ConversationKey, AccountKey),
    adder: AccountKey,
    is_founder: bool,
    effects: &mut Effects,
) {
    state.messaging.conversations.unconfirmed_members.get_or_insert_with(key, || {
        let spans = if is_founder { smallvec![Span::ALL] } else { Spans::new() };
        UnconfirmedMember { adder, role: Role::Member, spans, departure_title: None }
    });
    effects.push(Effect::Publishing(publishing::Effect::ConfirmationPending));
}

pub(super) fn confirm_member(state: &mut CellState, command: ConfirmMember, effects: &mut Effects) {
    let ConfirmMember { conversation, account, adder, admission, now } = command;
    let (conversations, key) = (&mut state.messaging.conversations, (conversation, account));
    let Some(entry) =
        conversations.unconfirmed_members.get(&key).filter(|it| it.adder == adder).cloned()
    else {
        return;
    };
    let role = conversations.find_recorded_role(conversation, account);
    conversations.unconfirmed_members.remove(&key);
    if entry.spans.is_empty() {
        if admission == Admission::Hidden && role == Some(Role::Admin) {
            let content = Content::RoleChanged { account, role: Role::Member };
            append_change(state, conversation, account, content, now, effects);
        }
    } else if admission == Admission::Admitted {
        admit_member(state, key, entry, now, effects);
    } else if role.is_some() {
        append_change(
            state,
            conversation,
            account,
            Content::MemberRemoved { account },
            now,
            effects,
        );
    }
    queue_promotion(state, conversation, effects);
}

fn admit_member(
    state: &mut CellState,
    (conversation, account): (ConversationKey, AccountKey),
    UnconfirmedMember { role, spans, departure_title, .. }: UnconfirmedMember,
    now: Timestamp,
    effects: &mut Effects,
) {
    let (conversations, rules) = (&mut state.messaging.conversations, state.clock.get_rules());
    for span in spans {
        conversations.set_role(conversation, account, role, span.previous_sequence + 1, rules);
        if let Some(sequence) = span.last_sequence {
            conversations.remove_member(conversation, account, sequence, departure_title.clone());
        }
    }
    // No outbox entry waits for an account of this cell.
    if account.cell == state.cell
        && let Ok(view) = get_view(state, conversation, account)
    {
        let topic = Topic::Departure(conversation, account);
        deliver_topic(state, topic, view.progress.last_sequence, None, now, effects);
        state.messaging.inboxes.reset_count(account, conversation);
    }
}
