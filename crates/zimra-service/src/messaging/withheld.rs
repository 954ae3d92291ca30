//! Asks a group's cell which unread messages a block withholds, if the reader's cell lacks their senders.

use std::ops::Range;

use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use zimra_protocol::limits::MAX_PAGE_ITEMS;
use zimra_protocol::{AccountKey, ConversationKey, Error, Priority};
use zimra_social::messaging::{
    DeferRecounts, ExcludeBySender, ExcludeWithheld, ReadState, get_view, hash_senders,
    is_check_deferred, list_deferred_checks,
};

use zimra_social::{Command, Rules};

use super::recounts::{BuildRecount, MAX_DURATION, read_live_messages};
use crate::Service;

/// The accounts that one [`FindWithheld`] names. A reader with more blocks uses [`ListSenders`], which
/// reads the records even if no such account is in the group.
const MAX_SENDER_COUNT: usize = 64;

/// Asks for the senders of the messages that a [`BuildRecount`] would count, and for the end of its page.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListSenders(pub(super) BuildRecount);

/// What a group's cell has reported about the start of a row's unchecked records.
struct Check {
    sequences: Range<u64>,
    withheld_sequences: Vec<u64>,
    /// It stores this result.
    command: Command,
}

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
    let check = check_records(service, reader, conversation, unchecked.clone()).await?;
    check.withheld_sequences.iter().for_each(|&it| read_state.exclude_sequence(it));
    let is_complete = check.sequences.end >= unchecked.end;
    if !check.sequences.is_empty() {
        // It only spares the next read these calls.
        drop(service.host.propose(reader.cell, &check.command, Priority::Bulk));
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
        let check = check_records(service, reader, group, sequences).await?;
        if !check.sequences.is_empty() {
            service.host.propose(reader.cell, &check.command, Priority::Interactive).await?;
        }
        Ok::<_, Error>(())
    });
    try_join_all(checks).await.map(drop)
}

/// Returns what the group's cell reports within [`MAX_DURATION`] about the start of `unchecked`.
async fn check_records(
    service: &Service,
    reader: AccountKey,
    conversation: ConversationKey,
    unchecked: Range<u64>,
) -> Result<Check, Error> {
    let (index, cell) = (reader.index, conversation.get_home_cell());
    let max_count =
        if service.has_rules(reader.cell, Rules::V0_7) { MAX_SENDER_COUNT } else { usize::MAX - 1 };
    let senders = Vec::from_iter(
        service
            .host
            .read_cell(reader.cell)?
            .publishing
            .blocks
            .list_withheld_senders(index)
            .take(max_count + 1),
    );
    let source = BuildRecount { reader, conversation, sequences: unchecked };
    if senders.len() > max_count {
        let read_page = async |page| service.call_monitored_cell(cell, ListSenders(page)).await;
        let (messages, sequences) = read_in_pages(service, source, read_page).await?;
        let command =
            ExcludeBySender { index, conversation, sequences: sequences.clone(), messages };
        let withheld_sequences = command.list_withheld(&*service.host.read_cell(reader.cell)?);
        return Ok(Check { sequences, withheld_sequences, command: command.into() });
    }
    let read_page =
        async |page| service.call_monitored_cell(cell, FindWithheld(page, senders.clone())).await;
    let (withheld_sequences, sequences) = read_in_pages(service, source, read_page).await?;
    let command = ExcludeWithheld {
        index,
        conversation,
        senders_hash: hash_senders(&senders),
        sequences: sequences.clone(),
        withheld_sequences: withheld_sequences.clone(),
    };
    Ok(Check { sequences, withheld_sequences, command: command.into() })
}

/// Returns the items of the pages of `source` that `read_page` gets within [`MAX_DURATION`], and their records.
async fn read_in_pages<T>(
    service: &Service,
    mut source: BuildRecount,
    read_page: impl AsyncFn(BuildRecount) -> Result<(Vec<T>, u64), Error>,
) -> Result<(Vec<T>, Range<u64>), Error> {
    let (cell, start) = (source.conversation.get_home_cell(), source.sequences.start);
    let (mut items, deadline) = (Vec::new(), service.host.get_time().monotonic + MAX_DURATION);
    while !source.sequences.is_empty() && service.host.get_time().monotonic < deadline {
        let page = service.skip_if_unreachable(cell, read_page(source.clone())).await?;
        let Some((page_items, end)) = page else { break };
        items.extend(page_items);
        source.sequences.start = end;
    }
    Ok((items, start..source.sequences.start))
}
