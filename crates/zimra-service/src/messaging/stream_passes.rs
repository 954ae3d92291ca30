//! Stores and reads the [`StreamPass`] that a cursor names. It is archived, so the cursor never expires.

use zimra_protocol::{AccountKey, Error, ErrorCode};
use zimra_social::messaging::{StorePassV2, StreamPass};
use zimra_social::streams::StreamKey;

use super::backlog_cache::cache_pass;
use super::stream_position::{MAX_PASS_NUMBER, StreamPosition};
use crate::{Service, archive};

/// Returns the start of `pass`, or `None` if the cell of `owner` cannot store it.
pub(super) async fn store_pass(
    service: &Service,
    owner: AccountKey,
    pass: StreamPass,
) -> Result<Option<StreamPosition>, Error> {
    let (stream, start) = (StreamKey::Passes(owner), pass.get_start());
    // A stream that skips nothing must not wait, so half of the numbers are reserved for that.
    let last_number = service.host.read_cell(owner.cell)?.streams.get_last_sequence(stream);
    let is_full = last_number >= MAX_PASS_NUMBER / 2
        || archive::check_append_capacity(service, stream).is_err();
    if is_full && !pass.is_complete(u64::MAX) {
        return Ok(None);
    }
    let command = StorePassV2 { index: owner.index, pass: pass.clone() };
    let number = service.propose_command(owner.cell, command).await?;
    cache_pass(service, owner, number, &pass);
    StreamPosition::from_pass(number, start).map(Some).ok_or(ErrorCode::CursorExpired.into())
}

/// Returns the pass of `position` if it has one, or `CursorExpired` if a forced recovery has lost that.
pub(super) async fn read_pass(
    service: &Service,
    owner: AccountKey,
    position: StreamPosition,
) -> Result<Option<StreamPass>, Error> {
    let Some(number) = position.get_pass_number() else { return Ok(None) };
    let mut pass = service.messaging.backlog_cache.get_pass(owner, number);
    if pass.is_none() {
        let record = Box::pin(service.read_record(StreamKey::Passes(owner), number)).await?;
        pass = record.and_then(|record| StreamPass::from_payload(record.get_payload()?));
        pass.iter().for_each(|pass| cache_pass(service, owner, number, pass));
    }
    let pass = pass.filter(|pass| pass.get_start() <= position.get_last());
    pass.map(Some).ok_or(ErrorCode::CursorExpired.into())
}

/// Returns the position up to which a stream at `position` has delivered every change.
pub(super) async fn read_complete_position(
    service: &Service,
    owner: AccountKey,
    position: StreamPosition,
) -> Result<u64, Error> {
    let (pass, complete) = (read_pass(service, owner, position).await?, position.get_complete());
    Ok(pass.map_or(complete, |pass| pass.get_complete_position(complete)))
}
