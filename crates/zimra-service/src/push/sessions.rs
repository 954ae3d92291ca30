//! [`SessionRecord`]: what the holder of a cell knows about a subscribed session.
//!
//! Streams poll the present holder, and every push is built there, whichever worker sends it. So that
//! holder has the records, and passes them to the next one. They are not replicated.

use std::cell::RefCell;
use std::ops::Range;
use std::time::Duration;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use zimra_protocol::{CellId, Error, MonotonicTime, SessionKey};
use zimra_social::push::Arrival;
use zimra_social::{CellState, Rules};

use super::delivery::get_call_options;
use crate::Service;

/// A record is passed on for this long after its last change. That covers the attempts of a push, and
/// the timeout of a stream's connection.
const RETENTION: Duration = Duration::from_secs(600);
/// Each can have an endpoint of 1 KiB.
const MAX_RECORDS_PER_CALL: usize = 256;

/// The positions of the inbox that a session's streams have delivered. `None` is unknown to this holder.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct TakenPositions {
    /// The position at which the newest stream started, if it had no cursor, and otherwise 0.
    start: Option<u64>,
    /// The highest position that a stream has polled from since.
    end: Option<u64>,
    /// Those before the newest stream started.
    earlier: Range<u64>,
}

impl TakenPositions {
    fn get_newest(&self) -> Range<u64> {
        self.start.unwrap_or(0)..self.end.unwrap_or(0)
    }

    /// Records a new stream, which replays nothing up to `omitted_position`.
    pub(super) fn start_stream(&mut self, omitted_position: u64) {
        let newest = self.get_newest();
        let earlier = if newest.is_empty() { self.earlier.clone() } else { newest };
        *self = Self { start: Some(omitted_position), end: Some(0), earlier };
    }

    /// Records that a stream has sent its client everything from its start to `position`.
    pub(super) fn raise_end(&mut self, position: u64) {
        self.end = self.end.max(Some(position));
    }

    /// Records that the device may lack the events after `position`.
    pub(super) fn limit_end(&mut self, position: u64) {
        self.end = Some(self.get_newest().end.min(position));
        self.earlier.end = self.earlier.end.min(position);
    }

    pub(super) fn contains_arrival(&self, Arrival { positions, .. }: &Arrival) -> bool {
        let ranges = [&self.get_newest(), &self.earlier];
        ranges.iter().any(|it| it.start <= positions.start && positions.end <= it.end)
    }

    /// Adds what only a `former` holder knew.
    fn merge_former(&mut self, former: &Self) {
        if self.end.is_none() {
            (self.end, self.earlier) = (former.end, former.earlier.clone());
        }
        self.start = self.start.or(former.start);
    }
}

/// The time before which the service of `endpoint` accepts no further push.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Throttle {
    pub(super) endpoint: String,
    pub(super) end: MonotonicTime,
}

impl Throttle {
    pub(super) fn delays_push(&self, endpoint: &str, now: MonotonicTime) -> bool {
        self.endpoint == endpoint && now < self.end
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct SessionRecord {
    pub(super) taken: TakenPositions,
    pub(super) throttle: Option<Throttle>,
    expires_at: MonotonicTime,
}

/// Gives the holder of a cell the records of another worker.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MergeSessionRecords {
    /// On the clock of the times in `records`.
    sent_at: MonotonicTime,
    records: Vec<(SessionKey, SessionRecord)>,
}

/// The records of the cells that this worker holds.
#[derive(Default)]
pub(super) struct SessionRecords(RefCell<FxHashMap<CellId, FxHashMap<SessionKey, SessionRecord>>>);

impl SessionRecords {
    pub(super) fn get_record(&self, session: SessionKey) -> SessionRecord {
        let cells = self.0.borrow();
        let record = cells.get(&session.account.cell).and_then(|it| it.get(&session));
        record.cloned().unwrap_or_default()
    }

    /// Returns `None` unless `session` has a subscription in `state`, which this worker holds.
    fn update_record<T>(
        &self,
        state: &CellState,
        session: SessionKey,
        update: impl FnOnce(&mut SessionRecord) -> T,
    ) -> Option<T> {
        let subscriptions = state.push.list_subscriptions(session.account.index);
        subscriptions.iter().any(|it| it.0 == session.number).then(|| {
            let mut cells = self.0.borrow_mut();
            update(cells.entry(session.account.cell).or_default().entry(session).or_default())
        })
    }
}

/// Returns the positions after `update`, or `None` unless this worker holds a subscription of `session`.
pub(super) fn update_taken_positions(
    service: &Service,
    session: SessionKey,
    update: impl FnOnce(&mut TakenPositions),
) -> Option<TakenPositions> {
    service.shared.push_sender.as_ref()?;
    let state = service.host.read_cell(session.account.cell).ok()?;
    service.push.records.update_record(&state, session, |record| {
        record.expires_at = record.expires_at.max(service.host.get_time().monotonic + RETENTION);
        update(&mut record.taken);
        record.taken.clone()
    })
}

/// Tells the holder of the cell of `session`, so that the pushes of other workers wait too.
pub(super) fn report_throttle(service: &Service, session: SessionKey, throttle: Throttle) {
    let (expires_at, taken) = (throttle.end, TakenPositions::default());
    let record = SessionRecord { taken, throttle: Some(throttle), expires_at };
    send_records(service, session.account.cell, vec![(session, record)]);
}

pub(crate) fn handle_lease_released(service: &Service, cell: CellId) {
    let records = service.push.records.0.borrow_mut().remove(&cell).unwrap_or_default();
    let now = service.host.get_time().monotonic;
    let records = Vec::from_iter(records.into_iter().filter(|it| it.1.expires_at > now));
    for records in records.chunks(MAX_RECORDS_PER_CALL) {
        send_records(service, cell, records.to_vec());
    }
}

fn send_records(service: &Service, cell: CellId, records: Vec<(SessionKey, SessionRecord)>) {
    service.spawn_task(async move |service| {
        if service.get_cluster_rules() >= Rules::V0_7 {
            let call = MergeSessionRecords { sent_at: service.host.get_time().monotonic, records };
            _ = service.call_cell_with(cell, call, get_call_options()).await;
        }
    });
}

pub(super) fn merge_records(
    service: &Service,
    cell: CellId,
    MergeSessionRecords { sent_at, records }: &MergeSessionRecords,
) -> Result<(), Error> {
    let (state, now) = (service.host.read_cell(cell)?, service.host.get_time().monotonic);
    let convert_time = |time: MonotonicTime| now + (time - *sent_at);
    for (session, received) in records {
        service.push.records.update_record(&state, *session, |record| {
            record.taken.merge_former(&received.taken);
            record.expires_at = record.expires_at.max(convert_time(received.expires_at));
            if let Some(Throttle { endpoint, end }) = &received.throttle {
                let (endpoint, end) = (endpoint.clone(), convert_time(*end));
                if !record.throttle.as_ref().is_some_and(|it| it.delays_push(&endpoint, end)) {
                    record.throttle = Some(Throttle { endpoint, end });
                }
            }
        });
    }
    Ok(())
}
