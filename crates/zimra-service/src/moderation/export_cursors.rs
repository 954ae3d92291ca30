//! Makes every cursor of an export expire in a restore.
//!
//! Most contain a cursor or id, which has the restore generation. A restored cluster encrypts the others,
//! and sends them as [`ExportCursor::Following`], because terminals of 0.6.0 decode no new variant.

use zimra_protocol::api::ExportCursor;
use zimra_protocol::{AccountKey, CellId, CursorKind, Error, ErrorCode};
use zimra_social::Rules;
use zimra_social::moderation::KeepPlainCursors;

use crate::Service;

/// Each has the position of its index above the numbers of posts.
const LIST_STARTS: [ExportCursor; 3] =
    [ExportCursor::Following(None), ExportCursor::Blocks(None), ExportCursor::Likes(None)];
const FIRST_LIST_POSITION: u64 = 1 << u32::BITS;

/// Returns the form of `cursor` that `account` gets.
pub(super) fn encrypt_cursor(
    service: &Service,
    account: AccountKey,
    cursor: ExportCursor,
) -> ExportCursor {
    find_position(service, cursor).map_or(cursor, |position| {
        let cipher = &service.shared.cipher;
        ExportCursor::Following(Some(cipher.encrypt_cursor(CursorKind::Export, account, position)))
    })
}

/// Reverses [`encrypt_cursor`].
pub(super) fn decrypt_cursor(
    service: &Service,
    account: AccountKey,
    cursor: ExportCursor,
) -> Result<ExportCursor, Error> {
    if find_position(service, cursor).is_some() && !has_issued_plain_cursors(service, account.cell)?
    {
        return Err(create_cursor_error(service));
    }
    let ExportCursor::Following(Some(content)) = cursor else { return Ok(cursor) };
    let Ok(position) = service.shared.cipher.decrypt_cursor(CursorKind::Export, account, content)
    else {
        return Ok(cursor);
    };
    match position.checked_sub(FIRST_LIST_POSITION) {
        None => Ok(ExportCursor::Posts(position as u32)),
        Some(index) => {
            LIST_STARTS.get(index as usize).copied().ok_or_else(|| create_cursor_error(service))
        }
    }
}

/// Precedes the proposal that raises the rules of `cell`, whose running exports may have plain cursors.
pub(crate) fn keep_plain_cursors(service: &Service, cell: CellId) {
    let generation = service.cluster.restore_generation;
    let has_earlier_accounts = service.host.peek_cell(cell).is_some_and(|state| {
        state.clock.get_rules() < Rules::V0_7 && state.get_account_count() > 0
    });
    if generation != 0 && has_earlier_accounts && service.get_cluster_rules() >= Rules::V0_7 {
        drop(service.propose_in_background(cell, KeepPlainCursors(generation)));
    }
}

/// Returns whether `cell` has had the rules of release 6 since the last restore.
fn has_issued_plain_cursors(service: &Service, cell: CellId) -> Result<bool, Error> {
    let state = service.host.read_cell(cell)?;
    Ok(state.clock.get_rules() < Rules::V0_7
        || state.plain_cursor_generation == Some(service.cluster.restore_generation))
}

/// Returns the error for a cursor that this restore generation has not issued.
pub(super) fn create_cursor_error(service: &Service) -> Error {
    let is_restored = service.cluster.restore_generation != 0;
    let code = if is_restored { ErrorCode::CursorExpired } else { ErrorCode::InvalidCursor };
    Error::from(code).with_field("cursor")
}

/// Returns the position that stands for `cursor`, if that needs encryption. Satellites of 0.6.0 decrypt none.
fn find_position(service: &Service, cursor: ExportCursor) -> Option<u64> {
    if service.cluster.restore_generation == 0 || service.host.get_slots().get_release() < 7 {
        return None;
    }
    match cursor {
        ExportCursor::Posts(last) => Some(last.into()),
        _ => Some(FIRST_LIST_POSITION + LIST_STARTS.iter().position(|it| *it == cursor)? as u64),
    }
}
