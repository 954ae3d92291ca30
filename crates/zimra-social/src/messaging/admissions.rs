//! Additions to a group that their accounts' cells have yet to confirm, because those were unreachable.
//!
//! Safety argument: such an account is in no group's `members`, so it reads nothing and has no right. The
//! outbox keeps the group's notices for its cell, and builds them once the account is a member or refused.
//! So a confirmed one gets all records and events from its addition on, and a refused one none. Each
//! period of membership is decided by itself: it counts if the account admits one of those who added it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use smallvec::smallvec;
use zimra_protocol::api::Role;
use zimra_protocol::{AccountKey, CellId, ConversationKey, Error, ErrorCode, Timestamp};

use super::adders::record_adder;
use super::commands::CreateGroup;
use super::content::Content;
use super::conversations::{Conversations, get_account_bounds};
use super::create_not_found_error;
use super::delivery::{Topic, deliver_topic};
use super::groups::append_change;
use super::succession::queue_promotion;
use super::view::{Span, Spans, get_view};
use crate::{CellState, Effect, Effects, Rules, outbox, publishing};

/// Whether one account may add another, as the other's cell decides.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Admission {
    /// It may.
    Admitted,
    /// The other accepts only the accounts that it follows.
    Restricted,
    /// The other is suspended or deleted.
    Hidden,
    /// The other is suspended, and would otherwise be [`Self::Restricted`].
    HiddenAndRestricted,
}

impl Admission {
    /// Returns whether the other account is suspended or deleted.
    pub fn is_hidden(self) -> bool {
        matches!(self, Self::Hidden | Self::HiddenAndRestricted)
    }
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

/// A [`ConfirmMember`] for an account that several others have added, which needs [`Rules::V0_7`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ConfirmAdditions {
    /// The group.
    pub conversation: ConversationKey,
    /// The account.
    pub account: AccountKey,
    /// The answer of its cell about each adder. The command does nothing if one is missing.
    pub admissions: Vec<(AccountKey, Admission)>,
    /// The holder's time.
    pub now: Timestamp,
}

/// What one span of an [`UnconfirmedMember`] has besides its numbers.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct UnconfirmedSpan {
    /// The accounts whose additions were acknowledged during the span, the earliest first.
    adders: Vec<AccountKey>,
    departure_title: Option<Arc<str>>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct UnconfirmedMember {
    /// That of the last span, or of the promotion.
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

    /// Lists the distinct accounts whose admission decides the unconfirmed change of `account`.
    pub fn list_unconfirmed_adders(
        &self,
        group: ConversationKey,
        account: AccountKey,
    ) -> BTreeSet<AccountKey> {
        let spans = self.unconfirmed_spans.range((group, account, 0)..=(group, account, u64::MAX));
        let last_adder = self.unconfirmed_members.get(&(group, account)).map(|it| it.adder);
        spans.flat_map(|(_, span)| span.adders.iter().copied()).chain(last_adder).collect()
    }

    /// Records that `adder` has added `account`, if that is an unconfirmed member.
    pub(super) fn add_unconfirmed_adder(
        &mut self,
        key: (ConversationKey, AccountKey),
        adder: AccountKey,
        rules: Rules,
    ) {
        if let Some(span) = self.get_last_unconfirmed_span(key, rules)
            && !span.adders.contains(&adder)
        {
            span.adders.push(adder);
        }
    }

    fn get_last_unconfirmed_span(
        &mut self,
        key: (ConversationKey, AccountKey),
        rules: Rules,
    ) -> Option<&mut UnconfirmedSpan> {
        let entry = self.unconfirmed_members.get(&key).filter(|_| rules >= Rules::V0_7)?;
        let previous_sequence = entry.spans.last()?.previous_sequence;
        Some(self.unconfirmed_spans.get_or_default((key.0, key.1, previous_sequence)))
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
        rules: Rules,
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
                self.add_unconfirmed_adder((conversation, account), actor, rules);
            }
            Content::RoleChanged { role, .. } => entry.role = role,
            _ => {
                entry.spans.last_mut().into_iter().for_each(|it| it.last_sequence = Some(sequence));
                let title = Some(group.title.clone());
                entry.departure_title = title.clone();
                if let Some(span) = self.get_last_unconfirmed_span((conversation, account), rules) {
                    span.departure_title = title;
                }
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
    if is_founder {
        state.messaging.conversations.add_unconfirmed_adder(key, adder, state.clock.get_rules());
    }
    effects.push(Effect::Publishing(publishing::Effect::ConfirmationPending));
}

/// Gives the spans from before [`Rules::V0_7`] the one adder that those rules kept.
pub(crate) fn migrate_unconfirmed_members(state: &mut CellState) {
    let Conversations { unconfirmed_members, unconfirmed_spans, .. } =
        &mut state.messaging.conversations;
    for (&(group, account), entry) in unconfirmed_members.iter() {
        for span in &entry.spans {
            let (adders, departure_title) = (vec![entry.adder], entry.departure_title.clone());
            unconfirmed_spans.insert(
                (group, account, span.previous_sequence),
                UnconfirmedSpan { adders, departure_title },
            );
        }
    }
}

pub(super) fn confirm_member(state: &mut CellState, command: ConfirmMember, effects: &mut Effects) {
    let ConfirmMember { conversation, account, adder, admission, now } = command;
    let admissions = vec![(adder, admission)];
    confirm_additions(state, ConfirmAdditions { conversation, account, admissions, now }, effects);
}

pub(super) fn confirm_additions(
    state: &mut CellState,
    command: ConfirmAdditions,
    effects: &mut Effects,
) {
    let ConfirmAdditions { conversation, account, admissions, now } = command;
    let (conversations, key) = (&mut state.messaging.conversations, (conversation, account));
    let admissions = BTreeMap::from_iter(admissions);
    let adders = conversations.list_unconfirmed_adders(conversation, account);
    if !adders.iter().all(|it| admissions.contains_key(it)) {
        return;
    }
    let role = conversations.find_recorded_role(conversation, account);
    let Some(entry) = conversations.unconfirmed_members.remove(&key) else { return };
    let admitted_spans = Vec::from_iter(entry.spans.iter().filter_map(|&span| {
        let stored = conversations.unconfirmed_spans.remove(&(
            conversation,
            account,
            span.previous_sequence,
        ));
        let UnconfirmedSpan { adders, departure_title } =
            stored.unwrap_or_else(|| UnconfirmedSpan {
                adders: vec![entry.adder],
                departure_title: entry.departure_title.clone(),
            });
        let adder = adders.into_iter().find(|it| admissions[it] == Admission::Admitted)?;
        Some(AdmittedSpan { span, adder, departure_title })
    }));
    let is_last_admitted = admitted_spans.last().map(|it| &it.span) == entry.spans.last();
    admit_member(state, key, entry.role, admitted_spans, now, effects);
    if entry.spans.is_empty() {
        if admissions[&entry.adder].is_hidden() && role == Some(Role::Admin) {
            let content = Content::RoleChanged { account, role: Role::Member };
            append_change(state, conversation, account, content, now, effects);
        }
    } else if !is_last_admitted && role.is_some() {
        let content = Content::MemberRemoved { account };
        append_change(state, conversation, account, content, now, effects);
    }
    queue_promotion(state, conversation, effects);
}

struct AdmittedSpan {
    span: Span,
    adder: AccountKey,
    departure_title: Option<Arc<str>>,
}

fn admit_member(
    state: &mut CellState,
    (conversation, account): (ConversationKey, AccountKey),
    role: Role,
    spans: Vec<AdmittedSpan>,
    now: Timestamp,
    effects: &mut Effects,
) {
    let Some(last) = spans.last() else { return };
    record_adder(
        state,
        (conversation, account),
        last.span.previous_sequence + 1,
        last.adder,
        effects,
    );
    let (conversations, rules) = (&mut state.messaging.conversations, state.clock.get_rules());
    for AdmittedSpan { span, departure_title, .. } in spans {
        conversations.set_role(conversation, account, role, span.previous_sequence + 1, rules);
        if let Some(sequence) = span.last_sequence {
            conversations.remove_member(conversation, account, sequence, departure_title);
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
