//! Asks a group's cell which unread messages a block withholds, if the reader's cell lacks their senders.

use std::ops::Range;

use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use zimra_protocol::limits::MAX_PAGE_ITEMS;
use zimra_protocol::{AccountKey, ConversationKey, Error};
use zimra_social::messaging::{
    DeferRecounts, ExcludeWithheld, ReadState, get_view, hash_senders, is_check_deferred,
    list_deferred_checks,
};

use super::recounts::{BuildRecount, MAX_DURATION, read_live_messages};
use crate::Service;

/// Asks for the messages of some accounts among those that a [`BuildRecount`] would count, and for the end of its page.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindWithheld(BuildRecount, Vec<AccountKey>);

pub(super) async fn find_withheld(
    service: &Service,
    FindWithheld(call, senders): &FindWithheld,
) -> Result<(Vec<u64>, u64), Error> {
    let participants = {
        let state = service.host.read_cell(call.conversation.get_home_cell())?;
        Vec::from_iter(
            senders.iter().filter(|&&it| get_view(&state, call.conversation, it).is_ok()),
        )
    };
    if participants.is_empty() {
        return Ok((Vec::new(), call.sequences.end));
    }
    let (messages, end) = read_live_messages(service, call).await?;
    let messages = messages.into_iter().filter(|(_, sender)| participants.contains(&sender));
    Ok((messages.map(|(sequence, _)| sequence).collect(), end))
}

/// Excludes the withheld ones among the unchecked records of `read_state`, which the holder has just read.
///
/// A group's cell must not fail a list. So the records that it has not reported in time stay unread, and
/// `since` delivers their row again once it has.
pub(crate) async fn exclude_withheld(
    service: &Service,
    reader: AccountKey,
    conversation: ConversationKey,
    read_state: &mut ReadState,
) -> Result<(), Error> {
    let Some(unchecked) = read_state.unchecked_sequences.take() else { return Ok(()) };
    let command = check_records(service, reader, conversation, unchecked.clone()).await?;
    command.withheld_sequences.iter().for_each(|&it| read_state.exclude_sequence(it));
    let is_complete = command.sequences.end >= unchecked.end;
    if !command.sequences.is_empty() {
        // It only spares the next read these calls.
        drop(service.propose_in_background(reader.cell, command));
    }
    if !is_complete
        && !is_check_deferred(&*service.host.read_cell(reader.cell)?, reader, conversation)
    {
        let command = DeferRecounts { index: reader.index, conversations: vec![conversation] };
        service.propose_command(reader.cell, command).await?;
    }
    Ok(())
}

/// Continues up to a page of the checks that reads have left unfinished, whose cells may answer. Each
/// one that finishes changes its row.
pub(super) async fn continue_deferred_checks(
    service: &Service,
    reader: AccountKey,
) -> Result<(), Error> {
    let checks = Vec::from_iter(
        list_deferred_checks(&*service.host.read_cell(reader.cell)?, reader)
            .filter(|(group, _)| !service.check_unreachable(group.get_home_cell()))
            .take(MAX_PAGE_ITEMS as usize),
    );
    let checks = checks.into_iter().map(async |(group, sequences)| {
        let command = check_records(service, reader, group, sequences).await?;
        match command.sequences.is_empty() {
            true => Ok(()),
            false => service.propose_command(reader.cell, command).await,
        }
    });
    try_join_all(checks).await.map(drop)
}

/// Returns what the group's cell reports within [`MAX_DURATION`] about the start of `unchecked`.
async fn check_records(
    service: &Service,
    reader: AccountKey,
    conversation: ConversationKey,
    unchecked: Range<u64>,
) -> Result<ExcludeWithheld, Error> {
    let senders = Vec::from_iter(
        service.host.read_cell(reader.cell)?.publishing.blocks.list_withheld_senders(reader.index),
    );
    let (cell, deadline) =
        (conversation.get_home_cell(), service.host.get_time().monotonic + MAX_DURATION);
    let (mut start, mut withheld_sequences) = (unchecked.start, Vec::new());
    while start < unchecked.end && service.host.get_time().monotonic < deadline {
        let recount = BuildRecount { reader, conversation, sequences: start..unchecked.end };
        let call = service.call_monitored_cell(cell, FindWithheld(recount, senders.clone()));
        let Some((sequences, end)) = service.skip_if_unreachable(cell, call).await? else { break };
        withheld_sequences.extend(sequences);
        start = end;
    }
    let (senders_hash, sequences) = (hash_senders(&senders), unchecked.start..start);
    Ok(ExcludeWithheld {
        index: reader.index,
        conversation,
        senders_hash,
        sequences,
        withheld_sequences,
    })
}
