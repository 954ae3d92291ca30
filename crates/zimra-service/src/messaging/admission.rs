//! Asks the cells of new members whether they may be added.
//!
//! An unreachable cell must not stop other cells' groups. So its accounts are added without effect, and the
//! holder of the group's cell asks again until it has an answer.

use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use zimra_protocol::api::ContactPolicy;
use zimra_protocol::{AccountKey, CellId, ConversationKey, Error, ErrorCode};
use zimra_social::Rules;
use zimra_social::messaging::{
    Admission, ConfirmAdditions, ConfirmMember, NewConversation, RefuseConversation,
};

use super::promotions::pace_change;
use crate::Service;
use crate::steps::STEP_ITEM_COUNT;
use crate::writes::WriteId;

/// Asks whether an account may add those of the called cell with these indexes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetAdmissions(AccountKey, Vec<u32>);

pub(super) fn get_admissions(
    service: &Service,
    cell: CellId,
    GetAdmissions(actor, indexes): &GetAdmissions,
) -> Result<Vec<Admission>, Error> {
    let state = service.host.read_cell(cell)?;
    let decide_admission = |&index: &u32| {
        let is_restricted = state.messaging.row_settings.get_policy(index)
            == ContactPolicy::Following
            && !state.publishing.is_following(AccountKey { cell, index }, *actor);
        if state.accounts.get_visible(index).is_some() {
            if is_restricted { Admission::Restricted } else { Admission::Admitted }
        } else if is_restricted
            && state.clock.get_rules() >= Rules::V0_7
            && state.accounts.get(index).is_some_and(|it| !it.is_deleted())
        {
            Admission::HiddenAndRestricted
        } else {
            Admission::Hidden
        }
    };
    Ok(indexes.iter().map(decide_admission).collect())
}

/// Returns the admission of each of `members`, or `None` if its cell does not answer.
pub(super) async fn read_admissions(
    service: &Service,
    actor: AccountKey,
    members: &[AccountKey],
) -> Result<Vec<Option<Admission>>, Error> {
    let indexes = members.iter().map(|member| (member.cell, member.index));
    service.call_reachable_cells(indexes, |it| GetAdmissions(actor, it)).await
}

/// Stores and returns the refusal of the write `id`, if one of `members` may not be in `target`.
/// Otherwise returns those whose cells do not answer.
pub(super) async fn admit_conversation(
    service: &Service,
    id: &WriteId,
    caller: AccountKey,
    members: &[AccountKey],
    target: NewConversation,
) -> Result<Vec<AccountKey>, Error> {
    let admissions = read_admissions(service, caller, members).await?;
    let is_group = matches!(target, NewConversation::Group(_));
    // A direct conversation outlasts the suspension of its peer, so the peer's policy decides.
    let code = if admissions.contains(&Some(Admission::Restricted))
        || !is_group && admissions.contains(&Some(Admission::HiddenAndRestricted))
    {
        Some(ErrorCode::Blocked)
    } else {
        (is_group && admissions.iter().flatten().any(|it| it.is_hidden()))
            .then_some(ErrorCode::NotFound)
    };
    if let Some(code) = code {
        service.propose_write(id, RefuseConversation { index: caller.index, target, code }).await?;
    }
    Ok(members.iter().zip(admissions).filter(|it| it.1.is_none()).map(|it| *it.0).collect())
}

/// Makes one attempt for each unconfirmed member of the groups of `cell`. A failure holds back no other.
pub(crate) async fn confirm_members(service: &Service, cell: CellId) -> Result<(), Error> {
    let changes = Vec::from_iter(
        service.host.read_cell(cell)?.messaging.conversations.list_unconfirmed_changes(),
    );
    let attempts = stream::iter(changes).map(|change| confirm_member(service, change));
    attempts.buffer_unordered(STEP_ITEM_COUNT).fold(Ok(()), async |all, one| all.and(one)).await
}

async fn confirm_member(
    service: &Service,
    (conversation, account, _): (ConversationKey, AccountKey, AccountKey),
) -> Result<(), Error> {
    let cell = conversation.get_home_cell();
    let adders = service
        .host
        .read_cell(cell)?
        .messaging
        .conversations
        .list_unconfirmed_adders(conversation, account);
    if adders.is_empty() {
        return Ok(());
    }
    let read_admission = async |adder| {
        let admission = read_admissions(service, adder, &[account]).await?.pop().flatten();
        Ok::<_, Error>((adder, admission.ok_or(ErrorCode::Unavailable)?))
    };
    let admissions: Vec<_> =
        stream::iter(adders).map(read_admission).buffered(STEP_ITEM_COUNT).try_collect().await?;
    if admissions.iter().any(|(_, admission)| *admission != Admission::Admitted) {
        // It must not wait for the backlog, which it releases. The additions bound these changes.
        pace_change(service, conversation).await?;
    }
    let now = service.host.get_time().wall;
    // Only the rules of 0.7.0 keep several adders, and earlier releases know only this command.
    if let [(adder, admission)] = admissions[..] {
        let command = ConfirmMember { conversation, account, adder, admission, now };
        return service.propose_command(cell, command).await;
    }
    service.propose_command(cell, ConfirmAdditions { conversation, account, admissions, now }).await
}
