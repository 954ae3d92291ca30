//! Reads the archive on behalf of a cell's holder, in one round trip to the nearest archive holder.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::time::Duration;

use futures::future::{Either, select, try_join_all};
use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryFutureExt};
use serde::{Deserialize, Serialize};
use zimra_protocol::{
    CellId, Error, ErrorCode, MonotonicTime, PostKey, SatelliteId, WorkerAddress,
};
use zimra_social::streams::{Record, RecordId, RecordRange, StreamId, StreamKey};
use zimra_social::{CellState, TypedRequest};

use super::PartitionId;
use super::calls::{FindKey, FindMissingRecords, IndexMatch, ReadRecords, SearchRecords};
use super::key_index::IndexedKey;
use super::placement::Placement;
use super::prefetch::wait_for_push;
use crate::records::RecordSearch;
use crate::{CallOptions, Service, WorkerCall, WorkerReply};

/// With the longest texts, a reply is half of the largest frame.
pub(super) const MAX_RECORDS_PER_CALL: usize = 256;
/// The next holder is asked once a reply is this much later than the round trip.
const HEDGE_MARGIN: Duration = Duration::from_millis(100);
/// The second holder is asked early enough to reply within this time, the target for a history page.
const HEDGED_READ_DURATION: Duration = Duration::from_millis(400);
/// Even the third holder's call ends before the request does, so the user learns the cause.
const QUERY_TIMEOUT: Duration = Duration::from_millis(1000);
/// A holder is asked last for this long after a timeout. An outage can use up the budget for hedges.
const SILENCE_DURATION: Duration = Duration::from_secs(10);

/// The replies that a query of a partition's holders waits for.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Quorum {
    /// One. It asks the nearest holder, and another after each refusal, or after a late reply if the worker may hedge.
    Nearest,
    /// One. It asks all holders at once.
    First,
    /// Two. It asks all holders at once: either may be down, and waiting to hedge costs half of a write's timeout.
    Two,
}

/// The time until which each satellite is asked last.
pub(super) type SilentHolders = BTreeMap<SatelliteId, MonotonicTime>;

/// The archived records that one read needs. As a call, it asks their cell which of them it has
/// deleted.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ArchiveRead {
    /// The lowest version of each partition that the records reflect, and the ids within it.
    partitions: BTreeMap<PartitionId, (u64, BTreeSet<RecordId>)>,
}

impl ArchiveRead {
    /// Adds records of one stream.
    pub(crate) fn add_records(&mut self, state: &CellState, new_ids: &[RecordId]) {
        if let Some(&(stream, _)) = new_ids.first() {
            let (partition, version) = locate_stream(state, stream);
            let (_, ids) = self.partitions.entry(partition).or_insert((version, BTreeSet::new()));
            ids.extend(new_ids);
        }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.partitions.is_empty()
    }

    /// Returns the records, or at least those that `search` selects, or `None` if they must be fetched again.
    pub(crate) async fn fetch_records(
        mut self,
        service: &Service,
        cell: CellId,
        search: Option<&RecordSearch>,
    ) -> Result<Option<BTreeMap<RecordId, Record>>, Error> {
        let search = search.filter(|_| service.host.get_slots().get_release() >= 7);
        let mut calls = Vec::new();
        for (&partition, (version, ids)) in &mut self.partitions {
            let version = std::mem::replace(version, u64::MAX);
            // An outdated placement only makes a former holder refuse.
            let state = service.host.peek_cell(cell).ok_or(ErrorCode::NotHolder)?;
            let placement = partition.get_placement(service, &state);
            for ids in ids.iter().copied().collect::<Vec<_>>().chunks(MAX_RECORDS_PER_CALL) {
                let call = ReadRecords { partition, placement, version, ids: ids.to_vec() };
                calls.push(
                    read_chunk(service, call, search).map_ok(move |reply| (partition, reply)),
                );
            }
        }
        let mut records = BTreeMap::new();
        for (partition, (version, chunk)) in try_join_all(calls).await? {
            self.partitions
                .entry(partition)
                .and_modify(|(lowest, _)| *lowest = version.min(*lowest));
            records.extend(chunk);
        }
        self.apply_erasures(service, cell, records).await
    }

    /// Erases those of this read's `records` that `cell` has deleted since their version.
    async fn apply_erasures(
        self,
        service: &Service,
        cell: CellId,
        mut records: BTreeMap<RecordId, Record>,
    ) -> Result<Option<BTreeMap<RecordId, Record>>, Error> {
        let Some(erasures) = service.call_cell(cell, self).await? else { return Ok(None) };
        for id in erasures {
            records.entry(id).and_modify(Record::erase_payload);
        }
        Ok(Some(records))
    }

    fn list_ids(&self) -> impl Iterator<Item = RecordId> {
        self.partitions.values().flat_map(|(_, ids)| ids).copied()
    }

    /// Returns the records of this read whose erasure the archive has yet to receive, or `None` if
    /// the cell has trimmed an erasure that the fetched records may predate.
    pub(super) fn list_pending_erasures(&self, state: &CellState) -> Option<Vec<RecordId>> {
        let may_miss_erasures = self.partitions.iter().any(|(id, (version, _))| {
            let partition = state.streams.get_partition(id.number);
            partition.is_some_and(|partition| partition.erasure_version > *version)
        });
        let ids = self.list_ids();
        (!may_miss_erasures)
            .then(|| ids.filter(|id| state.streams.is_erasure_pending(*id)).collect())
    }
}

/// Returns the newest entry of the key index for the sender and key of `retry`. After a forced
/// recovery it can be that of a lost record, whose number another record may have taken.
///
/// A lost index entry looks like an unused key, so a result that decides a write needs [`Quorum::Two`].
pub(crate) fn find_key<'a>(
    service: &'a Service,
    state: &CellState,
    stream: StreamKey,
    retry: &Record,
    quorum: Quorum,
) -> impl Future<Output = Result<Option<IndexMatch>, Error>> + use<'a> {
    let tail_sequences = state.streams.get_archived_sequence(stream) + 1..u64::MAX;
    let unarchived_sequences =
        state.streams.gaps.list_sequences(stream).chain([tail_sequences]).collect();
    let stream = stream.to_id();
    let (partition, version) = locate_stream(state, stream);
    let key = IndexedKey::new(stream, retry);
    let placement = partition.get_placement(service, state);
    let call = FindKey { partition, placement, version, stream, key, unarchived_sequences };
    async move {
        loop {
            let replies =
                query_holders(service, partition, placement, call.clone(), quorum).await?;
            let matches =
                replies.into_iter().filter_map(|(version, found)| Some((version, found?)));
            let newest = matches.max_by_key(|(version, found)| (*version, found.0));
            let Some((version, (sequence, Some(record)))) = newest else {
                return Ok(newest.map(|(_, found)| found));
            };
            let read = ArchiveRead {
                partitions: [(partition, (version, [(stream, sequence)].into()))].into(),
            };
            if let Some(records) = read
                .apply_erasures(service, partition.cell, [((stream, sequence), record)].into())
                .await?
            {
                return Ok(Some((sequence, records.into_values().next())));
            }
        }
    }
}

/// Returns the number of archived records in the reply list of `post`.
pub(crate) async fn count_replies(service: &Service, post: PostKey) -> Result<u32, Error> {
    let stream = StreamKey::Replies(post).to_id();
    let (partition, version) = locate_stream(&*service.host.read_cell(post.author.cell)?, stream);
    let ranges = vec![RecordRange { stream, first: 1, last: u32::MAX.into() }];
    let placement = partition.read_placement(service)?;
    let call = FindMissingRecords { partition, placement, version, ranges };
    let missing =
        query_holders(service, partition, placement, call, Quorum::Nearest).await?.remove(0);
    Ok(missing.first().map_or(u32::MAX, |range| (range.first - 1) as u32))
}

/// Returns the partition of `stream` and its current version.
fn locate_stream(state: &CellState, stream: StreamId) -> (PartitionId, u64) {
    let number = stream.get_partition();
    let version = state.streams.get_partition(number).map_or(0, |partition| partition.version);
    (PartitionId { cell: state.cell, number }, version)
}

/// Returns the first usable reply or push of any holder.
async fn read_chunk(
    service: &Service,
    call: ReadRecords,
    search: Option<&RecordSearch>,
) -> Result<(u64, Vec<(RecordId, Record)>), Error> {
    let ReadRecords { partition, placement, .. } = call;
    if let Some(search) = search {
        let call = SearchRecords(call, search.clone());
        return Ok(query_holders(service, partition, placement, call, Quorum::Nearest)
            .await?
            .remove(0));
    }
    let query = pin!(query_holders(service, partition, placement, call.clone(), Quorum::Nearest));
    let (version, records) = match select(query, pin!(wait_for_push(service, &call))).await {
        Either::Left((replies, _)) => replies?.remove(0),
        Either::Right((Some(reply), _)) => reply,
        Either::Right((None, query)) => query.await?.remove(0),
    };
    if records.len() != call.ids.len() {
        return Err(Error::new(ErrorCode::Internal, "the archive omitted a record"));
    }
    Ok((version, call.ids.iter().copied().zip(records).collect()))
}

/// Returns the time after which the reply to a call from `caller` to the archive `holder` is late.
pub(super) fn estimate_reply_time(
    service: &Service,
    caller: WorkerAddress,
    holder: WorkerAddress,
) -> Duration {
    2 * service.schedule.estimate_delay(caller.satellite, holder.satellite)
        + HEDGE_MARGIN
        + service.host.get_queue_delay()
}

/// Returns the replies of a `quorum` of holders. It fails with `NotFound` if every holder does.
pub(super) async fn query_holders<C: TypedRequest<WorkerCall, WorkerReply> + Clone>(
    service: &Service,
    partition: PartitionId,
    placement: Placement,
    call: C,
    quorum: Quorum,
) -> Result<Vec<C::Output>, Error> {
    let reply_count = if quorum == Quorum::Two { 2 } else { 1 };
    let estimate_delay = |holder: &WorkerAddress| {
        service.schedule.estimate_delay(service.address.satellite, holder.satellite)
    };
    let mut holders = placement.holders.map(|holder| partition.locate_worker(service, holder));
    let (silent_holders, now) =
        (&service.archive.silent_holders, service.host.get_time().monotonic);
    silent_holders.borrow_mut().retain(|_, end| now < *end);
    holders.sort_by_key(|it| {
        (silent_holders.borrow().contains_key(&it.satellite), estimate_delay(it))
    });
    let [first_round_trip, second_round_trip, _] = holders.map(|it| 2 * estimate_delay(&it));
    let mut hedge_delay = (first_round_trip + HEDGE_MARGIN)
        .min(HEDGED_READ_DURATION.saturating_sub(second_round_trip))
        + service.host.get_queue_delay();
    let options = CallOptions { timeout: QUERY_TIMEOUT, ..CallOptions::default() };
    let mut unsent_calls = holders.into_iter().map(async |holder| {
        match service.call_worker(holder, call.clone(), options).await {
            // The refusal has started a repair, and another holder may be down.
            Err(error) if reply_count > 1 && error.code == ErrorCode::Unavailable => {
                let reply_times = holders.map(|peer| estimate_reply_time(service, holder, peer));
                service
                    .sleep_for(reply_times.into_iter().fold(Duration::ZERO, Duration::max))
                    .await;
                service.call_worker(holder, call.clone(), options).await
            }
            Err(error) if error.code == ErrorCode::OutcomeUnknown => {
                silent_holders.borrow_mut().insert(holder.satellite, now + SILENCE_DURATION);
                Err(error)
            }
            result => result,
        }
    });
    let call_count = if quorum == Quorum::Nearest { 1 } else { holders.len() };
    let mut open_calls: FuturesUnordered<_> = unsent_calls.by_ref().take(call_count).collect();
    service.archive.query_count.update(|count| count + 1);
    let (mut replies, mut absence_count) = (Vec::new(), 0);
    while replies.len() < reply_count {
        match select(open_calls.next(), service.sleep_for(hedge_delay)).await {
            Either::Left((Some(Ok(reply)), _)) => replies.push(reply),
            Either::Left((Some(Err(error)), _)) => {
                absence_count += usize::from(error.code == ErrorCode::NotFound);
                if absence_count == holders.len() {
                    return Err(error);
                }
                open_calls.extend(unsent_calls.next());
            }
            Either::Right(_) if unsent_calls.len() > 0 && service.host.take_hedge_token() => {
                open_calls.extend(unsent_calls.next());
            }
            Either::Right(_) => {}
            Either::Left((None, _)) => {
                return Err(Error::new(
                    ErrorCode::Unavailable,
                    "too few current copies of the archive are reachable",
                ));
            }
        }
        hedge_delay = estimate_reply_time(service, service.address, holders[1]);
    }
    Ok(replies)
}
