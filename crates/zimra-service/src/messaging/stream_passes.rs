//! Stores and reads the [`StreamPass`] that a cursor names. It is archived, so the cursor never expires.

use zimra_protocol::{AccountKey, Error, ErrorCode, codec};
use zimra_social::messaging::{StorePass, StreamPass};
use zimra_social::streams::StreamKey;

use super::stream_position::{MAX_PASS_NUMBER, StreamPosition};
use crate::{Service, archive};

/// Returns the start of `pass`, or `None` if the cell of `owner` cannot store it.
pub(super) async fn store_pass(
    service: &Service,
    owner: AccountKey,
    pass: StreamPass,
) -> Result<Option<StreamPosition>, Error> {
    let (stream, start) = (StreamKey::Passes(owner), pass.get_start());
    // A stream whose cells have all returned must not wait, so half of the numbers are reserved for that.
    let last_number = service.host.read_cell(owner.cell)?.streams.get_last_sequence(stream);
    let is_full = last_number >= MAX_PASS_NUMBER / 2
        || archive::check_append_capacity(service, stream).is_err();
    if is_full && !pass.deferred.is_empty() {
        return Ok(None);
    }
    let number =
        service.propose_command(owner.cell, StorePass { index: owner.index, pass }).await?;
    StreamPosition::from_pass(number, start).map(Some).ok_or(ErrorCode::CursorExpired.into())
}

/// Returns the pass of `position` if it has one, or `CursorExpired` if a forced recovery has lost that.
pub(super) async fn read_pass(
    service: &Service,
    owner: AccountKey,
    position: StreamPosition,
) -> Result<Option<StreamPass>, Error> {
    let Some(number) = position.get_pass_number() else { return Ok(None) };
    let record = Box::pin(service.read_record(StreamKey::Passes(owner), number)).await?;
    let pass = record.and_then(|record| codec::decode::<StreamPass>(record.get_payload()?).ok());
    let pass = pass.filter(|pass| pass.get_start() <= position.get_last());
    pass.map(Some).ok_or(ErrorCode::CursorExpired.into())
}

/// Returns the position up to which a stream at `position` has delivered every change.
pub(super) async fn read_complete_position(
    service: &Service,
    owner: AccountKey,
    position: StreamPosition,
) -> Result<u64, Error> {
    let deferred =
        read_pass(service, owner, position).await?.into_iter().flat_map(|it| it.deferred);
    Ok(deferred.map(|first| first.position - 1).fold(position.get_complete(), u64::min))
}
