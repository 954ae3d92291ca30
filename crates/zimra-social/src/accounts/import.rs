//! Imported accounts, which have sessions but no password.

use zimra_protocol::import::ImportBatch;
use zimra_protocol::{Error, ErrorCode};

use super::Account;
use crate::CellState;

pub(crate) fn import_batch(state: &mut CellState, batch: &ImportBatch) -> Result<(), Error> {
    for imported in &batch.accounts {
        let (index, next_index) = (imported.index, state.accounts.get_next_index());
        if index > next_index {
            let detail = format!("index must be at most {next_index}, but is {index}");
            return Err(Error::new(ErrorCode::InvalidRequest, detail).with_field("index"));
        }
        if index < next_index {
            let existing = state.accounts.get(index);
            if existing.is_some_and(|it| *it.handle == imported.handle && it.password.is_none()) {
                continue;
            }
            let detail = format!("index {index} already belongs to another account");
            return Err(Error::new(ErrorCode::InvalidRequest, detail).with_field("index"));
        }
        let mut account = Account {
            handle: imported.handle.as_str().into(),
            created_at: batch.created_at,
            ..Account::default()
        };
        for &token_hash in &imported.token_hashes {
            account.open_session(token_hash, batch.created_at);
        }
        state.accounts.accounts.push(account);
    }
    Ok(())
}
