//! Asks a group's cell which unread messages a block withholds, if the reader's cell lacks their senders.

use serde::{Deserialize, Serialize};
use zimra_protocol::{AccountKey, ConversationKey, Error};
use zimra_social::messaging::{DeferRecounts, ExcludeWithheld, ReadState, get_view, hash_senders};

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
/// `since` delivers their row again.
pub(crate) async fn exclude_withheld(
    service: &Service,
    reader: AccountKey,
    conversation: ConversationKey,
    read_state: &mut ReadState,
) -> Result<(), Error> {
    let Some(unchecked) = read_state.unchecked_sequences.take() else { return Ok(()) };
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
    withheld_sequences.iter().for_each(|&it| read_state.exclude_sequence(it));
    let (index, sequences) = (reader.index, unchecked.start..start);
    if !sequences.is_empty() {
        let senders_hash = hash_senders(&senders);
        let command =
            ExcludeWithheld { index, conversation, senders_hash, sequences, withheld_sequences };
        // It only spares the next read these calls.
        drop(service.propose_in_background(reader.cell, command));
    }
    if start < unchecked.end {
        service
            .propose_command(
                reader.cell,
                DeferRecounts { index, conversations: vec![conversation] },
            )
            .await?;
    }
    Ok(())
}
