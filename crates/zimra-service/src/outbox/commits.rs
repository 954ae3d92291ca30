//! [`Commits`]: turns the notices that a worker receives into commands of their cells.
//!
//! A command costs three replicas about as much as several notices within it, and most recipients
//! of a message are offline. So a cell that gets many notices delays those that nobody waits
//! for, and adds them to its next command. Their calls end only with that, so a failure loses nothing.
//! Any cell delays the notice of a sender's own message, which it then usually need not commit.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::mem;
use std::rc::Rc;
use std::time::Duration;

use futures::channel::oneshot;
use futures::future::join_all;
use rustc_hash::FxHashMap;
use zimra_protocol::{CellId, Error, ErrorCode, MonotonicTime, Priority, codec};
use zimra_social::outbox::{self, ApplyNotices, Notice};
use zimra_social::{Command, Outcome};

use super::batches::list_destinations;
use super::envelope::{Envelope, Urgency};
use super::ticker::{BULK_INTERVAL, INTERACTIVE_INTERVAL};
use crate::steps::{Pacer, STEP_BYTES, STEP_INTERVAL, STEP_ITEM_COUNT};
use crate::{CallOptions, Service};

/// The time from its arrival for which a notice waits for room in its cell's log, or follows a cell
/// that has left its worker. It outlasts most failovers.
const CELL_TIMEOUT: Duration = Duration::from_millis(1000);
/// Within this time a busy cell commits post notices anyway.
const MAX_DELAY: Duration = BULK_INTERVAL.saturating_add(INTERACTIVE_INTERVAL);
/// After this time without a notice, a cell is unlikely to get a command that a delayed one could join.
const IDLE_TIME: Duration = Duration::from_millis(200);
/// Bounds the notices that a cell has uncommitted. Its users' writes are refused only at four times as much.
const MAX_WINDOW_BYTES: usize = 512 * 1024;
/// A full batch fits beside the few small ones that a busy cell always has uncommitted.
const MIN_WINDOW_BYTES: usize = STEP_BYTES + STEP_BYTES / 2;
/// Between those bounds, a cell's window is what it commits in this time. A user's write waits behind it.
const WINDOW_DURATION: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Commits {
    /// The cells that this worker holds.
    cells: RefCell<FxHashMap<CellId, CellNotices>>,
    /// The [`Batch::arrived_at`] of delayed batches, in ascending order. A task waits for the first.
    delayed_cells: RefCell<VecDeque<(MonotonicTime, CellId)>>,
    /// The size of each cell's proposed notices. It has no entry for 0.
    uncommitted_bytes: RefCell<FxHashMap<CellId, usize>>,
}

#[derive(Default)]
struct CellNotices {
    delayed_batch: Option<Batch>,
    /// [`IDLE_TIME`] after the cell's last notice arrived.
    idle_from: MonotonicTime,
    committed: RecentBytes,
}

/// A sum of sizes, each of which decays with the time constant [`WINDOW_DURATION`].
#[derive(Default)]
struct RecentBytes {
    size_bytes: usize,
    updated_at: MonotonicTime,
}

impl RecentBytes {
    fn get_bytes(&self, now: MonotonicTime) -> usize {
        let factor = (-(now - self.updated_at).div_duration_f32(WINDOW_DURATION)).exp();
        (self.size_bytes as f32 * factor) as usize
    }

    fn add_bytes(&mut self, now: MonotonicTime, size_bytes: usize) {
        *self = Self { size_bytes: self.get_bytes(now) + size_bytes, updated_at: now };
    }
}

/// The notices of one command: at most [`STEP_ITEM_COUNT`] and [`STEP_BYTES`], or a single larger one.
struct Batch {
    cell: CellId,
    arrived_at: MonotonicTime,
    notices: Vec<Notice>,
    size_bytes: usize,
    /// The call of each notice, and its index there.
    origins: Vec<(Rc<CallResults>, usize)>,
}

impl Batch {
    fn new(cell: CellId, arrived_at: MonotonicTime) -> Self {
        Self { cell, arrived_at, notices: Vec::new(), size_bytes: 0, origins: Vec::new() }
    }
}

/// Whether each notice of a call has committed. The call ends when the last batch drops this.
struct CallResults {
    is_committed: Box<[Cell<bool>]>,
    sender: Option<oneshot::Sender<Box<[Cell<bool>]>>>,
}

impl Drop for CallResults {
    fn drop(&mut self) {
        // A call that was cancelled needs no result.
        self.sender.take().map(|sender| sender.send(mem::take(&mut self.is_committed)));
    }
}

impl Commits {
    pub(super) fn add_cell(&self, cell: CellId) {
        self.cells.borrow_mut().entry(cell).or_default();
    }

    fn get_window_bytes(&self, cell: CellId, now: MonotonicTime) -> usize {
        let size_bytes = self.cells.borrow().get(&cell).map_or(0, |it| it.committed.get_bytes(now));
        size_bytes.clamp(MIN_WINDOW_BYTES, MAX_WINDOW_BYTES)
    }
}

/// Returns [`CELL_TIMEOUT`], prolonged for the queues that a call to the cell and its commit pass.
pub(super) fn compute_cell_timeout(service: &Service) -> Duration {
    CELL_TIMEOUT + 4 * service.host.get_queue_delay()
}

/// Passes the delayed notices of a released `cell` to its next holder.
pub(super) fn remove_cell(service: &Service, cell: CellId) {
    let notices = service.outbox.commits.cells.borrow_mut().remove(&cell);
    if let Some(batch) = notices.and_then(|it| it.delayed_batch) {
        service.spawn_task(async move |service| commit_batch(&service, batch).await);
    }
}

/// Commits each notice in its destinations, and follows those that have left this worker. Returns
/// the indexes of those that may not have committed. With `is_awaited`, it delays none.
pub(super) async fn commit_envelopes(
    service: &Service,
    envelopes: &[Envelope],
    is_awaited: bool,
) -> Vec<u32> {
    let (handler, now) = (service.outbox.handler, service.host.get_time().monotonic);
    let notice_count = list_destinations(envelopes).count();
    let mut notices = Vec::with_capacity(notice_count);
    handler
        .open_envelopes(service, envelopes, &mut |cell, notice| notices.push((cell, Some(notice))));
    let mut order = Vec::from_iter(notices.iter().map(|(cell, _)| *cell).zip(0..notice_count));
    order.sort_unstable();
    let (sender, receiver) = oneshot::channel();
    let is_committed = vec![Cell::new(false); notice_count].into();
    let results = Rc::new(CallResults { is_committed, sender: Some(sender) });
    let mut due_batches = Vec::new();
    for run in order.chunk_by(|first, second| first.0 == second.0) {
        let (cell, mut cells) = (run[0].0, service.outbox.commits.cells.borrow_mut());
        let mut is_due = is_awaited || !cells.contains_key(&cell);
        let mut unheld_cell = CellNotices::default();
        let CellNotices { delayed_batch, idle_from, .. } =
            cells.get_mut(&cell).unwrap_or(&mut unheld_cell);
        let is_idle = now >= mem::replace(idle_from, now + IDLE_TIME);
        let due_urgency = if is_idle { Urgency::Low } else { Urgency::High };
        for &(_, index) in run {
            let Some(notice) = notices[index].1.take() else { continue };
            is_due = is_due || handler.get_urgency(service, cell, &notice) >= due_urgency;
            let size_bytes = codec::measure_size(&notice);
            due_batches.extend(delayed_batch.take_if(|it| it.size_bytes + size_bytes > STEP_BYTES));
            let batch = delayed_batch.get_or_insert_with(|| Batch::new(cell, now));
            batch.size_bytes += size_bytes;
            batch.notices.push(notice);
            batch.origins.push((results.clone(), index));
            due_batches.extend(delayed_batch.take_if(|it| it.notices.len() >= STEP_ITEM_COUNT));
        }
        if is_due {
            due_batches.extend(delayed_batch.take());
        } else if delayed_batch.as_ref().is_some_and(|batch| batch.arrived_at == now) {
            delay_cell(service, cell, now);
        }
    }
    drop((notices, order, results));
    commit_batches(service, due_batches).await;
    let is_committed = receiver.await.expect("`CallResults` sends when it is dropped");
    (0..).zip(is_committed).filter(|(_, it)| !it.get()).map(|(index, _)| index).collect()
}

fn delay_cell(service: &Service, cell: CellId, now: MonotonicTime) {
    let mut delayed_cells = service.outbox.commits.delayed_cells.borrow_mut();
    if delayed_cells.is_empty() {
        service.spawn_task(async |service| commit_overdue_batches(&service).await);
    }
    delayed_cells.push_back((now, cell));
}

/// Commits each batch that no other command has taken within [`MAX_DELAY`].
async fn commit_overdue_batches(service: &Service) {
    let Commits { cells, delayed_cells, .. } = &service.outbox.commits;
    loop {
        let (now, mut batches) = (service.host.get_time().monotonic, Vec::new());
        let deadline = loop {
            let (mut cells, mut delayed_cells) = (cells.borrow_mut(), delayed_cells.borrow_mut());
            let Some(&(arrived_at, cell)) = delayed_cells.front() else { break None };
            if let Some(CellNotices { delayed_batch, .. }) = cells.get_mut(&cell)
                && delayed_batch.as_ref().is_some_and(|batch| batch.arrived_at == arrived_at)
            {
                if now < arrived_at + MAX_DELAY {
                    break Some(arrived_at + MAX_DELAY);
                }
                batches.extend(delayed_batch.take());
            }
            delayed_cells.pop_front();
        };
        if !batches.is_empty() {
            service.spawn_task(async move |service| commit_batches(&service, batches).await);
        }
        let Some(deadline) = deadline else { return };
        service.host.sleep_until(deadline).await;
    }
}

/// Commits `batches` in steps of about [`STEP_ITEM_COUNT`] notices.
async fn commit_batches(service: &Service, batches: Vec<Batch>) {
    let (mut steps, mut notice_count) = (Vec::<Vec<Batch>>::new(), 0);
    for batch in batches {
        steps.resize_with(notice_count / STEP_ITEM_COUNT + 1, Vec::new);
        let step = &mut steps[notice_count / STEP_ITEM_COUNT];
        notice_count += batch.notices.len();
        step.push(batch);
    }
    let pacer = Pacer::new(service, steps.len(), BULK_INTERVAL);
    let steps = steps.into_iter().enumerate().map(async |(index, batches)| {
        let start = service.host.get_time().monotonic;
        pacer.wait_until_due(index).await;
        // The call's timeout has its own allowance for this wait.
        let wait = service.host.get_time().monotonic - start;
        let batches =
            batches.into_iter().map(|it| Batch { arrived_at: it.arrived_at + wait, ..it });
        join_all(batches.map(|batch| commit_batch(service, batch))).await;
    });
    join_all(steps).await;
}

async fn commit_batch(service: &Service, batch: Batch) {
    let Batch { cell, arrived_at, mut notices, size_bytes, origins } = batch;
    if let Some(state) = service.host.peek_cell(cell) {
        notices.retain(|notice| !service.outbox.handler.is_redundant(&state, notice));
    }
    if notices.is_empty()
        || commit_notices(service, cell, notices, size_bytes, arrived_at).await.is_ok()
    {
        origins.iter().for_each(|(results, index)| results.is_committed[*index].set(true));
    }
}

async fn commit_notices(
    service: &Service,
    cell: CellId,
    notices: Vec<Notice>,
    size_bytes: usize,
    arrived_at: MonotonicTime,
) -> Result<(), Error> {
    let timeout = compute_cell_timeout(service);
    let (command, deadline) = (ApplyNotices(notices).into(), arrived_at + timeout);
    // A call costs more than its command, and is needed only if the lease has moved.
    match (propose_notices(service, cell, &command, size_bytes, deadline).await, command) {
        (Err(error), Command::Outbox(outbox::Command::ApplyNotices(call)))
            if error.code == ErrorCode::NotHolder =>
        {
            let options = CallOptions { timeout, ..CallOptions::default() };
            service.call_cell_with(cell, call, options).await
        }
        (result, _) => result,
    }
}

/// Proposes `command` once it fits within the window of `cell`, or returns `Overloaded` at
/// `deadline`. So the notices of any number of senders leave room for the cell's users.
///
/// A single notice can exceed the window. It waits only for the room of a full batch, because a busy
/// cell always has some uncommitted notices.
pub(super) async fn propose_notices(
    service: &Service,
    cell: CellId,
    command: &Command,
    size_bytes: usize,
    deadline: MonotonicTime,
) -> Result<(), Error> {
    let (commits, get_time) = (&service.outbox.commits, || service.host.get_time().monotonic);
    let is_full = |other_bytes: &usize| {
        other_bytes + size_bytes.min(STEP_BYTES) > commits.get_window_bytes(cell, get_time())
    };
    let sizes = &commits.uncommitted_bytes;
    while sizes.borrow().get(&cell).is_some_and(is_full) {
        if get_time() >= deadline {
            return Err(ErrorCode::Overloaded.into());
        }
        service.sleep_for(STEP_INTERVAL).await;
    }
    *sizes.borrow_mut().entry(cell).or_default() += size_bytes;
    let _reservation = Reservation { sizes, cell, size_bytes };
    if let (Outcome::Refused(error), _) =
        service.host.propose(cell, command, Priority::Bulk).await?
    {
        return Err(error);
    }
    if let Some(notices) = commits.cells.borrow_mut().get_mut(&cell) {
        notices.committed.add_bytes(get_time(), size_bytes);
    }
    Ok(())
}

/// One command's part of [`Commits::uncommitted_bytes`], which also ends if its call is cancelled.
struct Reservation<'a> {
    sizes: &'a RefCell<FxHashMap<CellId, usize>>,
    cell: CellId,
    size_bytes: usize,
}

impl Drop for Reservation<'_> {
    fn drop(&mut self) {
        let mut sizes = self.sizes.borrow_mut();
        if let Some(total_bytes) = sizes.remove(&self.cell).filter(|&it| it > self.size_bytes) {
            sizes.insert(self.cell, total_bytes - self.size_bytes);
        }
    }
}
