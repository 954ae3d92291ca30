//! Reads the old entries of change logs back from the archive. So an event stream resumes
//! from a cursor of any age, while a handoff carries only a few entries of each account.

use std::ops::RangeInclusive;
use std::rc::Rc;

use zimra_protocol::{AccountKey, Error, ErrorCode, codec};
use zimra_social::messaging::{Change, OldChanges};
use zimra_social::streams::StreamKey;

use super::backlog_cache::{ChangesRecord, cache_changes};
use crate::Service;

/// The records that one round trip of a search reads.
const SAMPLE_COUNT: u64 = 32;

/// Returns the changes of `owner` after `position` and up to `last_position`, or `CursorExpired` if
/// any of them is neither in the log nor in the archive.
pub(super) async fn read_changes(
    service: &Service,
    owner: AccountKey,
    mut position: u64,
    last_position: u64,
) -> Result<Vec<Change>, Error> {
    let is_requested = |change: &Change| change.position <= last_position;
    let mut changes = Vec::new();
    while position < last_position {
        let last_sequence = {
            let state = service.host.read_cell(owner.cell)?;
            if let Ok(recent_changes) = state.messaging.inboxes.list_changes(owner, position) {
                changes.extend(recent_changes.take_while(is_requested));
                break;
            }
            state.streams.get_last_sequence(StreamKey::Changes(owner))
        };
        let previous_position = position;
        for (_, old_changes) in search_records(service, owner, position, last_sequence).await? {
            changes.extend(old_changes.list_changes(owner, position).take_while(is_requested));
            position = changes.last().map_or(position, |change| change.position);
        }
        if position == previous_position {
            return Err(ErrorCode::CursorExpired.into());
        }
    }
    Ok(changes)
}

/// Returns consecutive records that include the first one to end after `position`.
async fn search_records(
    service: &Service,
    owner: AccountKey,
    position: u64,
    last_sequence: u64,
) -> Result<Vec<ChangesRecord>, Error> {
    let (mut first, mut last) = (1, last_sequence);
    let [earlier, later] = service.messaging.backlog_cache.find_changes(owner, position);
    if let Some((sequence, changes)) = later {
        if changes.list_changes(owner, position).next().is_some() {
            return Ok(vec![(sequence, changes)]);
        }
        last = sequence;
    }
    if let Some((sequence, changes)) = earlier {
        first = sequence + 1;
        if changes.get_last_position() == position {
            last = first;
        }
    }
    while first + SAMPLE_COUNT < last {
        let samples = (first..last).step_by((last - first).div_ceil(SAMPLE_COUNT) as usize);
        for (sequence, changes) in read_records(service, owner, samples.map(|it| it..=it)).await? {
            // A cursor from before a lost record has expired.
            if changes.is_none_or(|changes| changes.get_last_position() <= position) {
                first = sequence + 1;
            } else {
                last = last.min(sequence);
            }
        }
    }
    let records = read_records(service, owner, [first..=last.max(first) + SAMPLE_COUNT]).await?;
    let records = records.into_iter().filter_map(|(sequence, it)| Some((sequence, Rc::new(it?))));
    let records = Vec::from_iter(records);
    cache_changes(service, owner, &records);
    Ok(records)
}

/// A record has no changes if the archive has lost it.
async fn read_records(
    service: &Service,
    owner: AccountKey,
    ranges: impl IntoIterator<Item = RangeInclusive<u64>>,
) -> Result<Vec<(u64, Option<OldChanges>)>, Error> {
    let ranges = Vec::from_iter(ranges.into_iter().map(|it| (StreamKey::Changes(owner), it)));
    let records = service.read_ranges(owner.cell, &ranges).await?.into_iter().flatten();
    let changes = records.map(|(sequence, record)| {
        let changes = record.get_payload().map(codec::decode).transpose();
        Ok((sequence, changes.map_err(|it| Error::new(ErrorCode::Internal, it.to_string()))?))
    });
    changes.collect()
}
