//! Turns the messages of a deleted account into tombstones, one page of a conversation at a time.

use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use zimra_protocol::api::MessageRange;
use zimra_protocol::limits::MAX_PAGE_ITEMS;
use zimra_protocol::{AccountKey, ConversationKey, Error, ErrorCode};
use zimra_social::messaging::{ChangeGroup, EraseMessage, GroupChange, get_view, is_live_message};
use zimra_social::publishing::CloseDirect;

use crate::Service;
use crate::accounts::check_erasure_backlog;

/// Asks a conversation's home cell to erase the messages of `sender` in the page before `end_sequence`.
/// It returns the `end_sequence` of the next call, or 0.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EraseSender {
    pub(crate) conversation: ConversationKey,
    pub(crate) sender: AccountKey,
    /// It is `u64::MAX` in the first call.
    pub(crate) end_sequence: u64,
}

pub(super) async fn erase_page(service: &Service, call: &EraseSender) -> Result<u64, Error> {
    let EraseSender { conversation, sender, end_sequence } = *call;
    let cell = conversation.get_home_cell();
    check_erasure_backlog(service, cell)?;
    if end_sequence == u64::MAX {
        refuse_late_sends(service, conversation, sender).await?;
    }
    let Ok(view) = get_view(&*service.host.read_cell(cell)?, conversation, sender) else {
        return Ok(0);
    };
    let (ranges, has_more) =
        view.select_page(MessageRange::Before(end_sequence), MAX_PAGE_ITEMS.into());
    let next_sequence = ranges.first().filter(|_| has_more).map_or(0, |range| *range.start());
    let ranges = Vec::from_iter(ranges.into_iter().map(|range| (conversation.into(), range)));
    let records = service.read_ranges(cell, &ranges).await?.into_iter().flatten();
    let now = service.host.get_time().wall;
    let erasures = records
        .filter(|(_, record)| record.sender == sender && is_live_message(record))
        .map(|(sequence, _)| {
            service.propose_command(cell, EraseMessage { conversation, sequence, now })
        });
    try_join_all(erasures).await?;
    Ok(next_sequence)
}

/// A send can be in flight when its account is deleted, and must not be stored behind the scan.
async fn refuse_late_sends(
    service: &Service,
    conversation: ConversationKey,
    account: AccountKey,
) -> Result<(), Error> {
    let cell = conversation.get_home_cell();
    if let Some(peer) = conversation.find_peer(account) {
        return service.propose_command(cell, CloseDirect { account, peer }).await;
    }
    let (change, now) = (GroupChange::RemoveMember(account), service.host.get_time().wall);
    let departure =
        ChangeGroup { conversation, actor: account, change, is_blocked: false, write: None, now };
    match service.propose_command(cell, departure).await {
        Err(error) if error.code == ErrorCode::NotFound => Ok(()),
        result => result,
    }
}
