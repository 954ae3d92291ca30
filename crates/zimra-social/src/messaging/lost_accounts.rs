//! The conversations in other cells of the accounts that a forced recovery has lost.
//!
//! Those cells name them in their answers to the recovery's announcement. A lost account then counts as
//! suspended in its groups, so that they keep an active admin, and an operator can erase its messages.

use zimra_protocol::{ConversationKey, Error};

use super::succession::handle_member_joined;
use crate::accounts::create_not_found_error;
use crate::{CellState, Effects, Rules};

/// Returns whether the account `index` may have been lost. Earlier rules do nothing about that.
pub(crate) fn is_lost(state: &CellState, index: u32) -> bool {
    state.clock.get_rules() >= Rules::V0_7 && state.streams.gaps.contains_account(index)
}

/// Records that the account `index` has been a member of `conversation`, if it is lost.
pub(super) fn record_conversation(
    state: &mut CellState,
    index: u32,
    conversation: ConversationKey,
) {
    if is_lost(state, index) {
        let conversations = state.messaging.lost_conversations.get_or_default(index);
        if let Err(position) = conversations.binary_search(&conversation) {
            conversations.insert(position, conversation);
        }
        handle_member_joined(state, index, conversation);
    }
}

/// Makes the lost account `index` leave its conversations, and erases its messages, as after a deletion.
pub(crate) fn erase_lost_account(
    state: &mut CellState,
    index: u32,
    effects: &mut Effects,
) -> Result<(), Error> {
    let conversations = state.messaging.lost_conversations.get(&index);
    for &conversation in conversations.ok_or_else(create_not_found_error)? {
        state.erasures.restart_erasure((index, conversation), state.clock.get_rules(), effects);
    }
    Ok(())
}
