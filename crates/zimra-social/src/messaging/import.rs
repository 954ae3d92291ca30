//! The conversations and inboxes of imported accounts.

use zimra_protocol::import::{ImportBatch, ImportedPreview};
use zimra_protocol::{AccountKey, ConversationKey, Error};

use super::content::encode_text;
use super::conversations::Group;
use super::groups::check_member_count;
use super::peer_names::import_handle;
use super::{Preview, Progress};
use crate::streams::Record;
use crate::{CellState, Shared};

pub(crate) fn import_batch(state: &mut CellState, batch: &ImportBatch) -> Result<(), Error> {
    let build_record = |(sender, text): &(AccountKey, String)| Record {
        sender: *sender,
        idempotency_key: None,
        created_at: batch.created_at,
        body: encode_text(text),
    };
    for &ImportedPreview { key, last_sequence, ref last_message } in &batch.previews {
        let title = matches!(key, ConversationKey::Group { .. }).then_some("");
        let record = last_message.as_ref().map(build_record);
        let preview =
            Preview::new(Progress { last_sequence, deletion_count: 0 }, title, record.as_ref());
        state.messaging.previews.merge_preview(
            key,
            preview,
            state.accounts.get_account_count(),
            state.clock.get_rules(),
        );
    }
    for (peer, handle) in &batch.peer_handles {
        import_handle(state, *peer, handle);
    }
    for account in &batch.accounts {
        let owner = AccountKey { cell: state.cell, index: account.index };
        state.messaging.inboxes.import_rows(owner, &account.inbox);
    }
    for imported in &batch.conversations {
        check_member_count(imported.members.len())?;
        let records = imported.messages.iter().map(build_record);
        state.streams.import_records(imported.key.into(), imported.first_sequence, records)?;
        if let ConversationKey::Group { creator, .. } = imported.key {
            let create_group = || Shared::new(Group::new(creator, &imported.members, ""));
            state.messaging.conversations.groups.get_or_insert_with(imported.key, create_group);
        }
    }
    Ok(())
}
