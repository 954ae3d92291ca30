//! Keeps an admin who is not suspended in every group that has such a member.
//!
//! An account's cell reports its suspension and reinstatement to the cells of its groups, also to one
//! that it joins meanwhile. A group's cell then passes over the account when the last admin leaves. A
//! group that lacks an active admin for any other reason is queued, and the holder promotes a member
//! of each in paced steps, because one account can be the admin of thousands.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use zimra_protocol::api::Role;
use zimra_protocol::{AccountKey, CellId, ConversationKey};

use super::Topic;
use super::commands::PromoteMember;
use super::content::Content;
use super::conversations::Group;
use super::groups::append_change;
use super::lost_accounts::is_lost;
use crate::checkpoint::checkpoint_fields;
use crate::{CellState, Effect, Effects, Rules, Table, outbox, publishing};

/// What a cell needs to give its groups active admins. It is empty in almost every cell.
#[derive(Default)]
pub struct Succession {
    /// The newest report about each account of another cell.
    suspensions: Table<AccountKey, Suspension>,
    /// The groups that wait for a [`PromoteMember`].
    pub pending_groups: Table<ConversationKey, ()>,
}

checkpoint_fields!(Succession { suspensions, pending_groups });

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Suspension {
    /// The forced recoveries of the account's cell, and the end of its interactive outbox queue.
    version: (u8, u64),
    is_suspended: bool,
}

/// What one cell commits about a [`Topic::Suspension`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SuspensionNotice(AccountKey, Suspension);

/// A deleted account leaves its groups instead. One that a forced recovery has lost counts as suspended.
fn is_suspended(state: &CellState, account: AccountKey) -> bool {
    if account.cell != state.cell {
        let suspension = state.messaging.succession.suspensions.get(&account);
        return suspension.is_some_and(|it| it.is_suspended);
    }
    is_lost(state, account.index)
        || state.accounts.require_account(account.index).is_ok()
            && state.accounts.get_visible(account.index).is_none()
}

/// Returns whether `account` can act as an admin. Rules before [`Rules::V0_6`] assume that it can.
pub(super) fn is_active(state: &CellState, account: AccountKey) -> bool {
    state.clock.get_rules() < Rules::V0_6 || !is_suspended(state, account)
}

/// Returns the earliest of the members of `group` that `is_eligible` accepts, unless one is an admin.
pub(super) fn find_successor(
    group: &Group,
    is_eligible: impl Fn(AccountKey) -> bool,
) -> Option<AccountKey> {
    if group.members.iter().any(|it| it.role == Role::Admin && is_eligible(it.account)) {
        return None;
    }
    let members = group.members.iter().filter(|member| is_eligible(member.account));
    let earliest = members.min_by_key(|member| {
        (member.spans.last().map(|span| span.previous_sequence), member.founder_index)
    });
    earliest.map(|member| member.account)
}

fn find_active_successor(state: &CellState, conversation: ConversationKey) -> Option<AccountKey> {
    let group = state.messaging.conversations.get_group(conversation)?;
    find_successor(group, |account| is_active(state, account))
}

/// Queues `conversation` if it has an active member, but no active admin.
pub(super) fn queue_promotion(
    state: &mut CellState,
    conversation: ConversationKey,
    effects: &mut Effects,
) {
    if state.clock.get_rules() >= Rules::V0_6
        && find_active_successor(state, conversation).is_some()
    {
        state.messaging.succession.pending_groups.insert(conversation, ());
        effects.push(Effect::Publishing(publishing::Effect::PromotionPending));
    }
}

/// Applies [`queue_promotion`] to the groups of `member`, or else to all.
fn queue_promotions(state: &mut CellState, member: Option<AccountKey>, effects: &mut Effects) {
    let groups = state.messaging.conversations.groups.iter();
    let groups = groups.filter(|(_, group)| member.is_none_or(|it| group.get_member(it).is_some()));
    for conversation in Vec::from_iter(groups.map(|(&conversation, _)| conversation)) {
        queue_promotion(state, conversation, effects);
    }
}

pub(super) fn promote_member(
    state: &mut CellState,
    PromoteMember { conversation, now }: PromoteMember,
    effects: &mut Effects,
) {
    state.messaging.succession.pending_groups.remove(&conversation);
    if let Some(account) = find_active_successor(state, conversation) {
        let content = Content::RoleChanged { account, role: Role::Admin };
        append_change(state, conversation, account, content, now, effects);
    }
}

/// Follows the suspension or reinstatement of the account `index`.
pub(crate) fn handle_suspension_changed(state: &mut CellState, index: u32, effects: &mut Effects) {
    if state.clock.get_rules() >= Rules::V0_6 {
        state.outbox.publish_topic(outbox::Topic::Messaging(Topic::Suspension(index, None)), 0);
        queue_promotions(state, Some(AccountKey { cell: state.cell, index }), effects);
    }
}

/// Follows the joining of `conversation` by the account `index`, whose suspension may precede that.
pub(super) fn handle_member_joined(
    state: &mut CellState,
    index: u32,
    conversation: ConversationKey,
) {
    if let ConversationKey::Group { creator, .. } = conversation
        && creator.cell != state.cell
        && !is_active(state, AccountKey { cell: state.cell, index })
    {
        let topic = Topic::Suspension(index, Some(creator.cell));
        state.outbox.publish_topic(outbox::Topic::Messaging(topic), 0);
    }
}

/// Reports every suspended account again, after a forced recovery of this cell or another.
pub(crate) fn publish_suspensions(state: &mut CellState) {
    for index in state.accounts.list_indexes() {
        if !is_active(state, AccountKey { cell: state.cell, index }) {
            state.outbox.publish_topic(outbox::Topic::Messaging(Topic::Suspension(index, None)), 0);
        }
    }
}

/// Ends the suspensions of other cells' accounts that `is_outdated` accepts, given the account's cell and that
/// cell's forced recoveries at the report. Either cell may have lost the end, and a lasting one is reported again.
pub(crate) fn forget_suspensions(state: &mut CellState, is_outdated: impl Fn(CellId, u8) -> bool) {
    if state.clock.get_rules() < Rules::V0_7 {
        return;
    }
    let suspensions = &mut state.messaging.succession.suspensions;
    let outdated = suspensions
        .iter()
        .filter(|(account, it)| it.is_suspended && is_outdated(account.cell, it.version.0));
    for account in Vec::from_iter(outdated.map(|(&account, _)| account)) {
        // Its version still outranks a delayed notice.
        suspensions.get_or_default(account).is_suspended = false;
    }
}

/// Acts on the suspensions from before [`Rules::V0_6`].
pub(crate) fn migrate_suspensions(state: &mut CellState, effects: &mut Effects) {
    publish_suspensions(state);
    queue_promotions(state, None, effects);
}

/// Returns the notices of `topic` if that is a suspension, for all of its cells or only for `destination`.
pub fn build_suspension_notices(
    state: &CellState,
    topic: Topic,
    destination: Option<CellId>,
) -> Vec<(CellId, outbox::Notice)> {
    let Topic::Suspension(index, cell) = topic else { return Vec::new() };
    let account = AccountKey { cell: state.cell, index };
    let list_group_cells = || {
        let conversations = state.messaging.inboxes.list_conversations(account);
        let groups = conversations.filter(|it| matches!(it, ConversationKey::Group { .. }));
        groups.map(|group| group.get_home_cell()).filter(|&cell| cell != state.cell).collect()
    };
    let cells = cell.or(destination).map_or_else(list_group_cells, |it| BTreeSet::from([it]));
    let end_position = state.outbox.get_queue(topic.get_delivery_class()).get_end_position();
    let version = (state.streams.gaps.count_recoveries(), end_position);
    let suspension = Suspension { version, is_suspended: is_suspended(state, account) };
    let notice = SuspensionNotice(account, suspension);
    cells.into_iter().map(|cell| (cell, outbox::Notice::Suspension(notice))).collect()
}

pub(crate) fn apply_suspension_notice(
    state: &mut CellState,
    SuspensionNotice(account, suspension): SuspensionNotice,
    effects: &mut Effects,
) {
    let stored = state.messaging.succession.suspensions.get_or_default(account);
    if suspension.version > stored.version
        && std::mem::replace(stored, suspension).is_suspended != suspension.is_suspended
    {
        queue_promotions(state, Some(account), effects);
    }
}
