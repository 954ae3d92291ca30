//! Converts the state that versions up to 0.3.0 stored.
//!
//! The first [`crate::AdvanceClock`] of a cell runs the conversion. It has the same position in every
//! replica's log, so replicas that replay from different checkpoints reach equal states.

use crate::{CellState, messaging, publishing};

/// Replaces every stored wall-clock reading that expires with the origin of the cell's clock,
/// hides the posts of suspended accounts, and sends each account's names to its peers' cells.
pub(crate) fn upgrade_state(state: &mut CellState) {
    for index in Vec::from_iter(state.accounts.list_indexes()) {
        state.accounts.reset_times(index);
        state.messaging.inboxes.reset_times(index);
        messaging::publish_names(state, index);
        if state.accounts.get_visible(index).is_none() {
            publishing::set_author_hidden(state, index, true);
        }
    }
    state.streams.refusals.reset_times();
    state.outbox.reset_times();
}

#[cfg(test)]
mod tests {
    use zimra_protocol::import::{ImportBatch, ImportedAccount};
    use zimra_protocol::{
        AccountKey, CellId, ConversationKey, ErrorCode, IdempotencyKey, StateMachine, Timestamp,
    };

    use super::*;
    use crate::accounts::{
        BucketRate, CreateAccount, OpenSession, OpenSessionV1, PasswordCheck, PasswordHash,
        SetSuspended, WriteFingerprint,
    };
    use crate::streams::{Append, Record};
    use crate::{AdvanceClock, Command, Outcome};

    #[test]
    fn replay_from_any_checkpoint_clears_a_lockout_and_hides_a_suspended_account() {
        let (now, rate) = (Timestamp(1 << 51), BucketRate { interval_us: 1000, burst: 1 });
        let password =
            PasswordHash { memory_kib: 8, iteration_count: 1, salt: [0; 16], output: [0; 32] };
        let build_sign_in = |matched_salt| OpenSessionV1 {
            index: 0,
            check: PasswordCheck { matched_salt, attempt: 1, rate, now },
            token_hash: [0; 16],
        };
        let write = WriteFingerprint::new(&IdempotencyKey::Text("key".into()), &(), &());
        let log: [Command; _] = [
            CreateAccount { handle: "amara".into(), password, now }.into(),
            build_sign_in(Some(password.salt)).into(),
            build_sign_in(None).into(),
            SetSuspended { index: 0, is_suspended: true, write, now }.into(),
            AdvanceClock(Timestamp(1)).into(),
        ];
        let checkpoints = [0, 1, 2, 3, 4].map(|checkpoint_index| {
            let [mut first, mut state] = [(); 2].map(|()| CellState::from_cell(CellId(1)));
            let (applied, replayed) = log.split_at(checkpoint_index);
            applied.iter().for_each(|command| drop(first.execute_command(command.clone())));
            assert!(!first.publishing.get_head(0).is_hidden());
            first.take_checkpoint().for_each(|chunk| state.load_chunk(&chunk).unwrap());
            replayed.iter().for_each(|command| drop(state.execute_command(command.clone())));
            assert!(state.publishing.get_head(0).is_hidden());

            let sign_in =
                OpenSession { sign_in: build_sign_in(Some(password.salt)), source: [0; 4] };
            let outcome = state.execute_command(sign_in.into()).outcome;
            assert!(matches!(outcome, Outcome::Refused(it) if it.code == ErrorCode::Suspended));
            Vec::from_iter(state.take_checkpoint())
        });
        assert!(checkpoints.iter().all(|checkpoint| *checkpoint == checkpoints[0]));
    }

    #[test]
    fn old_log_adds_no_exclusion_and_publishes_names_only_at_the_upgrade() {
        let to_account = |cell, index| AccountKey { cell: CellId(cell), index };
        let (reader, peer, now) = (to_account(1, 0), to_account(2, 0), Timestamp(0));
        let conversation = ConversationKey::from_pair(reader, peer);
        let body = messaging::encode_text("text");
        let record = Record { sender: peer, idempotency_key: None, created_at: now, body };
        let append = Append { stream: conversation.into(), record, checked_sequence: 0 };
        let accounts = vec![ImportedAccount::default()];
        let log: [Command; _] = [
            ImportBatch { accounts, ..ImportBatch::default() }.into(),
            messaging::AppendMessage(append).into(),
            messaging::EraseMessage { conversation, sequence: 1, now }.into(),
        ];
        let mut state = CellState::from_cell(reader.cell);
        log.into_iter().for_each(|command| drop(state.execute_command(command)));
        let inboxes = &state.messaging.inboxes;
        let row = inboxes.get_row(reader, conversation).unwrap();
        assert!(inboxes.is_unread(reader, row, 1));
        assert_eq!(state.outbox.count_entries(), 2);
        state.execute_command(AdvanceClock(Timestamp(1)).into());
        assert_eq!(state.outbox.count_entries(), 3);
    }
}
