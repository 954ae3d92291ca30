//! The rules for creating and changing groups. Every change is a numbered record, and a group that
//! has members always has an admin.

use zimra_protocol::api::Role;
use zimra_protocol::hash::hash_integer;
use zimra_protocol::limits::{MAX_GROUP_JOINS, MAX_GROUP_MEMBERS};
use zimra_protocol::{AccountKey, ConversationKey, Error, ErrorCode, Timestamp};

use super::adders::record_adder;
use super::admissions::require_confirmation;
use super::commands::{ChangeGroup, CreateGroup, GroupChange};
use super::content::{Content, encode_content};
use super::conversations::{Conversations, Group};
use super::create_not_found_error;
use super::delivery::{Topic, deliver_topic};
use super::invites::{create_invite_error, find_invite, update_invite};
use super::sends::{check_sender, is_blocked_between};
use super::succession::{find_successor, is_active, queue_promotion};
use super::titles::{join_title, split_title};
use crate::accounts::WriteFingerprint;
use crate::streams::Record;
use crate::{CellState, Effects, Rules, Shared};

/// Returns the key of the group that the account `index` creates by `write`, and whether it already exists.
///
/// The group's number is the first free one from its key's hash on, so a retry finds the group at
/// any age without an index of keys. Each forced recovery changes the hash, so that a key that is
/// used again does not name a lost group.
pub fn locate_group(
    state: &CellState,
    index: u32,
    write: WriteFingerprint,
) -> Result<(ConversationKey, bool), Error> {
    let creator = AccountKey { cell: state.cell, index };
    let groups = &state.messaging.conversations.groups;
    let first_hash = u64::from_le_bytes(write.key_hash);
    let hashes = std::iter::successors(Some(first_hash), |&hash| Some(hash_integer(hash)));
    let mut number = 0;
    for hash in hashes.take(1 + usize::from(state.streams.gaps.count_recoveries())) {
        number = hash as u32;
        while let Some(group) = groups.get(&ConversationKey::Group { creator, number }) {
            if let Some(creation) = &group.creation
                && write.is_repeat_of(creation)?
            {
                return Ok((ConversationKey::Group { creator, number }, true));
            }
            number = number.wrapping_add(1);
        }
    }
    Ok((ConversationKey::Group { creator, number }, false))
}

pub(super) fn create_group(
    state: &mut CellState,
    command: &CreateGroup,
    unconfirmed: &[AccountKey],
    effects: &mut Effects,
) -> Result<ConversationKey, Error> {
    let (conversation, is_repeat) = locate_group(state, command.index, command.write)?;
    if is_repeat {
        return Ok(conversation);
    }
    let creator = AccountKey { cell: state.cell, index: command.index };
    let is_blocked = |&member| state.publishing.is_blocked_between(creator.index, member);
    if command.members.iter().chain(unconfirmed).any(is_blocked) {
        return Err(Error::from(ErrorCode::Blocked).with_field("member_ids"));
    }
    let group = Group::new(creator, &command.members, &command.title);
    check_member_count(group.members.len() + unconfirmed.len())?;
    for &account in unconfirmed {
        require_confirmation(state, (conversation, account), creator, true, effects);
    }
    let groups = &mut state.messaging.conversations.groups;
    groups.insert(conversation, Shared::new(Group { creation: Some(command.write), ..group }));
    deliver_topic(state, Topic::Records(conversation), 0, None, command.now, effects);
    queue_promotion(state, conversation, effects);
    Ok(conversation)
}

impl Conversations {
    /// Returns whether a group recently had the change `write`, or `IdempotencyConflict` if another
    /// change had its key.
    pub fn is_repeated_change(
        &self,
        conversation: ConversationKey,
        write: WriteFingerprint,
    ) -> Result<bool, Error> {
        self.get_group(conversation)
            .map_or(Ok(false), |it| it.recent_changes.is_repeat(Some(write)))
    }
}

/// Returns `LimitExceeded` if a group cannot have `member_count` members.
pub fn check_member_count(member_count: usize) -> Result<(), Error> {
    if member_count <= MAX_GROUP_MEMBERS {
        return Ok(());
    }
    let detail =
        format!("a group has at most {MAX_GROUP_MEMBERS} members, but would have {member_count}");
    Err(Error::new(ErrorCode::LimitExceeded, detail))
}

pub(super) fn change_group(
    state: &mut CellState,
    command: &ChangeGroup,
    effects: &mut Effects,
) -> Result<(), Error> {
    let ChangeGroup { conversation, actor, write, now, .. } = *command;
    let group = state.messaging.conversations.get_group(conversation);
    let group = group.ok_or_else(create_not_found_error)?;
    if group.recent_changes.is_repeat(write)? {
        return Ok(());
    }
    let contents = plan_records(state, group, command)?;
    if let Some(group) = state.messaging.conversations.groups.get_mut(&conversation) {
        group.recent_changes.record_write(write);
    }
    update_invite(state, command);
    if let GroupChange::AddUnconfirmedMember(account, _) = command.change
        && contents.iter().any(is_gain)
    {
        require_confirmation(state, (conversation, account), actor, false, effects);
    }
    for content in contents {
        append_change(state, conversation, actor, content, now, effects);
    }
    // The addition of an account that the group already lists has no record, but may be the admitted one.
    if let GroupChange::AddMember(account, _) | GroupChange::AddUnconfirmedMember(account, _) =
        command.change
        && !command.is_blocked
        && !is_blocked_between(state, actor, account)
    {
        let rules = state.clock.get_rules();
        state.messaging.conversations.add_unconfirmed_adder((conversation, account), actor, rules);
    }
    // A call of a suspended admin can arrive after the suspension.
    queue_promotion(state, conversation, effects);
    Ok(())
}

/// Returns whether `content` gives an account a membership or a role.
fn is_gain(content: &Content) -> bool {
    matches!(content, Content::MemberAdded { .. } | Content::RoleChanged { role: Role::Admin, .. })
}

/// Returns whether the actor of `command` has already given `group` the `title`. The same text from another
/// sender is a change, because blocks decide by the sender who sees it.
fn has_title(state: &CellState, group: &Group, command: &ChangeGroup, title: &str) -> bool {
    let (text, sender) = split_title(command.conversation, &group.title);
    text == title && (state.clock.get_rules() < Rules::V0_7 || sender == Some(command.actor))
}

/// A title is text for the other members, so it has the rule of a message.
fn check_title_sender(state: &CellState, command: &ChangeGroup) -> Result<(), Error> {
    if state.clock.get_rules() < Rules::V0_6 {
        return Ok(());
    }
    if command.is_blocked {
        return Err(ErrorCode::Blocked.into());
    }
    check_sender(state, command.conversation, command.actor)
}

/// Decides whether `account`, which `command` adds, may join.
fn check_admission(
    state: &CellState,
    command: &ChangeGroup,
    account: AccountKey,
) -> Result<(), Error> {
    if command.is_blocked
        || state.clock.get_rules() >= Rules::V0_5
            && is_blocked_between(state, command.actor, account)
    {
        return Err(ErrorCode::Blocked.into());
    }
    if state.messaging.conversations.count_joins(command.conversation, account) >= MAX_GROUP_JOINS {
        let detail = format!("an account can join a group at most {MAX_GROUP_JOINS} times");
        return Err(Error::new(ErrorCode::LimitExceeded, detail));
    }
    Ok(())
}

/// Checks a change, and returns its records: none if the group is already as requested.
fn plan_records(
    state: &CellState,
    group: &Group,
    command: &ChangeGroup,
) -> Result<Vec<Content>, Error> {
    let actor = group.get_member(command.actor).ok_or_else(|| {
        state.messaging.conversations.create_membership_error(command.conversation, command.actor)
    });
    if let GroupChange::Join(nonce) = command.change
        && !actor.as_ref().is_err_and(|it| it.code.is_retryable())
    {
        let invite = find_invite(state, (command.conversation, nonce), command.actor);
        let (inviter, _) = invite.ok_or_else(create_invite_error)?;
        let addition = ChangeGroup { actor: inviter, ..command.clone() };
        return Ok(Vec::from_iter(plan_addition(state, group, &addition, command.actor, None)?));
    }

    let is_leaving =
        matches!(command.change, GroupChange::RemoveMember(account) if account == command.actor);
    if actor?.role != Role::Admin && !is_leaving {
        return Err(Error::new(ErrorCode::Forbidden, "only an admin can make this change"));
    }
    Ok(match command.change {
        GroupChange::SetTitle(ref title) if has_title(state, group, command, title) => Vec::new(),
        GroupChange::SetTitle(ref title) => {
            check_title_sender(state, command)?;
            vec![Content::TitleChanged(title.clone())]
        }
        GroupChange::AddMember(account, role)
        | GroupChange::AddUnconfirmedMember(account, role) => {
            Vec::from_iter(plan_addition(state, group, command, account, role)?)
        }
        GroupChange::AddHiddenMember(account, role) => {
            match plan_addition(state, group, command, account, role)? {
                Some(content) if is_gain(&content) => {
                    return Err(crate::accounts::create_not_found_error().with_field("account_id"));
                }
                demotion => Vec::from_iter(demotion),
            }
        }
        GroupChange::SetInvite(_) | GroupChange::Join(_) => Vec::new(),
        GroupChange::RemoveMember(account) => {
            plan_removal(state, (command.conversation, group), account)
        }
    })
}

fn plan_addition(
    state: &CellState,
    group: &Group,
    command: &ChangeGroup,
    account: AccountKey,
    role: Option<Role>,
) -> Result<Option<Content>, Error> {
    let conversations = &state.messaging.conversations;
    let Some(current_role) = conversations.find_recorded_role(command.conversation, account) else {
        check_admission(state, command, account)?;
        let unconfirmed_count = conversations.list_unconfirmed_roles(command.conversation).count();
        check_member_count(group.members.len() + unconfirmed_count + 1)?;
        return Ok(Some(Content::MemberAdded { account, role: role.unwrap_or(Role::Member) }));
    };
    let Some(role) = role.filter(|&role| role != current_role) else { return Ok(None) };
    if role != Role::Admin && !has_other_admin(state, group, account) {
        let detail = "role must stay admin for a group's only admin";
        return Err(Error::new(ErrorCode::Forbidden, detail).with_field("role"));
    }
    Ok(Some(Content::RoleChanged { account, role }))
}

/// The only active admin passes the role to the earliest active member before leaving. If there is
/// none, the only admin passes it to the earliest member.
fn plan_removal(
    state: &CellState,
    (conversation, group): (ConversationKey, &Group),
    account: AccountKey,
) -> Vec<Content> {
    if state.messaging.conversations.find_recorded_role(conversation, account).is_none() {
        return Vec::new();
    }
    let successor = find_successor(group, |it| it != account && is_active(state, it))
        .or_else(|| find_successor(group, |it| it != account));
    let promotion = successor.map(|account| Content::RoleChanged { account, role: Role::Admin });
    promotion.into_iter().chain([Content::MemberRemoved { account }]).collect()
}

/// An active `account` counts only active admins.
fn has_other_admin(state: &CellState, group: &Group, account: AccountKey) -> bool {
    let admins = group.members.iter().filter(|it| it.role == Role::Admin && it.account != account);
    admins.map(|it| it.account).any(|it| is_active(state, it) || !is_active(state, account))
}

pub(super) fn append_change(
    state: &mut CellState,
    conversation: ConversationKey,
    actor: AccountKey,
    content: Content,
    now: Timestamp,
    effects: &mut Effects,
) {
    let body = encode_content(&content);
    let record = Record { sender: actor, idempotency_key: None, created_at: now, body };
    let sequence = state.streams.push_record(conversation.into(), &record);
    let (has_current_rules, rules) = (state.clock.is_running(), state.clock.get_rules());
    let conversations = &mut state.messaging.conversations;
    match content {
        _ if conversations.apply_unconfirmed_change(
            (conversation, sequence),
            actor,
            &content,
            rules,
        ) => {}
        Content::MemberAdded { account, role } => {
            conversations.set_role(conversation, account, role, sequence, rules);
            record_adder(state, (conversation, account), sequence, actor, effects);
        }
        Content::RoleChanged { account, role } => {
            conversations.set_role(conversation, account, role, sequence, rules);
        }
        Content::MemberRemoved { account } => {
            conversations.remove_member(conversation, account, sequence, None);
            if !has_current_rules {
                let topic = Topic::Departure(conversation, account);
                deliver_topic(state, topic, sequence, None, now, effects);
            }
        }
        Content::TitleChanged(title) => {
            if let Some(group) = conversations.groups.get_mut(&conversation) {
                group.title = match state.clock.get_rules() >= Rules::V0_6 {
                    true => join_title(conversation, &title, actor),
                    false => title.into(),
                };
            }
        }
        Content::Text(_)
        | Content::Deleted
        | Content::Edit { .. }
        | Content::Reaction { .. }
        | Content::DeletedAnnotation => {}
    }
    let topic = if has_current_rules {
        Topic::GroupChange(conversation, sequence)
    } else {
        Topic::Records(conversation)
    };
    deliver_topic(state, topic, sequence, None, now, effects);
}
