//! The conversations and inboxes of imported accounts.

use zimra_protocol::import::ImportBatch;
use zimra_protocol::{AccountKey, ConversationKey, Error};

use super::content::encode_text;
use super::conversations::Group;
use super::groups::check_member_count;
use crate::streams::Record;
use crate::{CellState, Shared};

pub(crate) fn import_batch(state: &mut CellState, batch: &ImportBatch) -> Result<(), Error> {
    for account in &batch.accounts {
        let owner = AccountKey { cell: state.cell, index: account.index };
        state.messaging.inboxes.import_rows(owner, &account.inbox);
    }
    for imported in &batch.conversations {
        check_member_count(imported.members.len())?;
        let records = imported.messages.iter().map(|(sender, text)| Record {
            sender: *sender,
            idempotency_key: None,
            created_at: batch.created_at,
            body: encode_text(text),
        });
        state.streams.import_records(imported.key.into(), imported.first_sequence, records)?;
        if let ConversationKey::Group { creator, .. } = imported.key {
            let create_group = || Shared::new(Group::new(creator, &imported.members, ""));
            state.messaging.conversations.groups.get_or_insert_with(imported.key, create_group);
        }
    }
    Ok(())
}
