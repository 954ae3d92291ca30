//! Asks the cells of new members whether they may be added.
//!
//! An unreachable cell must not stop other cells' conversations, so its accounts count as admitted. The
//! conversation is then a request, a deleted account leaves it, and a suspended one is passed over as an admin.

use serde::{Deserialize, Serialize};
use zimra_protocol::api::ContactPolicy;
use zimra_protocol::{AccountKey, CellId, Error, ErrorCode};
use zimra_social::messaging::{NewConversation, RefuseConversation};

use crate::Service;
use crate::writes::WriteId;

/// Asks whether an account may add those of the called cell with these indexes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetAdmissions(AccountKey, Vec<u32>);

/// Whether one account may add another.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Admission {
    Admitted,
    /// It accepts only the accounts that it follows.
    Restricted,
    /// It is suspended or deleted.
    Hidden,
}

pub(super) fn get_admissions(
    service: &Service,
    cell: CellId,
    GetAdmissions(actor, indexes): &GetAdmissions,
) -> Result<Vec<Admission>, Error> {
    let state = service.host.read_cell(cell)?;
    let decide_admission = |&index: &u32| {
        if state.accounts.get_visible(index).is_none() {
            Admission::Hidden
        } else if state.messaging.row_settings.get_policy(index) == ContactPolicy::Following
            && !state.publishing.is_following(AccountKey { cell, index }, *actor)
        {
            Admission::Restricted
        } else {
            Admission::Admitted
        }
    };
    Ok(indexes.iter().map(decide_admission).collect())
}

/// Returns the admissions of those of `members` whose cells answer.
pub(super) async fn read_admissions(
    service: &Service,
    actor: AccountKey,
    members: &[AccountKey],
) -> Result<Vec<Admission>, Error> {
    let indexes = members.iter().map(|member| (member.cell, member.index));
    let replies = service.call_reachable_cells(indexes, |it| GetAdmissions(actor, it)).await?;
    Ok(replies.into_iter().flatten().collect())
}

/// Stores and returns the refusal of the write `id`, if one of `members` may not be in `target`.
pub(super) async fn admit_conversation(
    service: &Service,
    id: &WriteId,
    caller: AccountKey,
    members: &[AccountKey],
    target: NewConversation,
) -> Result<(), Error> {
    let admissions = read_admissions(service, caller, members).await?;
    let code = if admissions.contains(&Admission::Restricted) {
        ErrorCode::Blocked
    } else if admissions.contains(&Admission::Hidden) && matches!(target, NewConversation::Group(_))
    {
        ErrorCode::NotFound
    } else {
        return Ok(());
    };
    service
        .propose_write(id, RefuseConversation { index: caller.index, target, code })
        .await
        .map(drop)
}
