//! Runs the [`zimra_social::CellClock`] of each held cell on this worker's monotonic clock.
//!
//! The time is committed before each planned handoff, so that the next holder continues from it, at
//! intervals during a long lease, and before a command that needs it exactly. The first command of a
//! lease raises the cell's [`Rules`], if they are those of an earlier release.

#[cfg(test)]
mod tests;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::time::Duration;

use zimra_protocol::{CellId, Error, MonotonicTime, Timestamp};
use zimra_social::{AdvanceClock, CellClock, CellState, Rules, SetRules};

use crate::Service;

/// The committed time lags by about this much at most. The shortest expiry is far longer.
const MAX_LAG: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct WorkerState {
    /// For each held cell, both clocks at the start of the lease.
    lease_starts: RefCell<BTreeMap<CellId, (Timestamp, MonotonicTime)>>,
    is_ticking: Cell<bool>,
}

impl Service {
    /// Returns the current time on the clock of the cell of `state`.
    pub(crate) fn get_cell_time(&self, state: &CellState) -> Timestamp {
        let (committed_time, now) = (state.clock.get_time(), self.host.get_time().monotonic);
        let start = self.clock.lease_starts.borrow().get(&state.cell).copied();
        start.map_or(committed_time, |(time, start)| committed_time.max(time + (now - start)))
    }

    /// Returns whether this worker's state of `cell` has at least `rules`.
    pub(crate) fn has_rules(&self, cell: CellId, rules: Rules) -> bool {
        self.host.peek_cell(cell).is_some_and(|state| state.clock.get_rules() >= rules)
    }

    /// Returns the newest rules whose formats every satellite decodes.
    pub(crate) fn get_cluster_rules(&self) -> Rules {
        Rules::from_release(self.host.get_slots().get_release())
    }

    /// Proposes the current time of `cell`, which later commands of this worker then see.
    pub(crate) fn advance_clock(&self, cell: CellId) {
        if let Some(time) = self.host.peek_cell(cell).map(|state| self.get_cell_time(&state)) {
            // The next command of this kind makes up for one that fails.
            drop(self.propose_in_background(cell, AdvanceClock(time)));
        }
    }
}

pub(crate) fn handle_lease_acquired(service: &Service, cell: CellId) {
    let Some(clock) = service.host.peek_cell(cell).map(|state| state.clock) else { return };
    let start = (clock.get_time(), service.host.get_time().monotonic);
    service.clock.lease_starts.borrow_mut().insert(cell, start);
    raise_rules(service, cell, clock);
    if let Some(state) = service.host.peek_cell(cell) {
        crate::accounts::finish_sign_ups(service, &state);
        crate::media::start_expiry(service, &state);
    }
    if !service.clock.is_ticking.replace(true) {
        service.spawn_task(advance_lagging_clocks);
    }
}

/// Is [`raise_rules`] for every held cell.
pub(crate) fn raise_all_rules(service: &Service) {
    for &cell in service.clock.lease_starts.borrow().keys() {
        if let Some(clock) = service.host.peek_cell(cell).map(|state| state.clock) {
            raise_rules(service, cell, clock);
        }
    }
}

/// Proposes the current rules, which also start the clock. The next tick repeats a proposal that fails.
fn raise_rules(service: &Service, cell: CellId, clock: CellClock) {
    if let Some(command) = find_rules_change(service, clock) {
        crate::moderation::keep_plain_cursors(service, cell);
        drop(service.propose_in_background(cell, command));
    }
}

/// The rules of a new release wait until its upgrade is finalized.
fn find_rules_change(service: &Service, clock: CellClock) -> Option<SetRules> {
    let rules = (clock.get_rules() < Rules::CURRENT).then(|| service.get_cluster_rules())?;
    (clock.get_rules() < rules).then_some(SetRules(rules))
}

/// Returns once `cell` has the current rules, for a read that depends on the conversion to them.
pub(crate) async fn commit_current_rules(service: &Service, cell: CellId) -> Result<(), Error> {
    let clock = service.host.read_cell(cell)?.clock;
    if let Some(command) = find_rules_change(service, clock) {
        crate::moderation::keep_plain_cursors(service, cell);
        Box::pin(service.propose_command(cell, command)).await?;
    }
    Ok(())
}

pub(crate) fn handle_lease_released(service: &Service, cell: CellId) {
    service.clock.lease_starts.borrow_mut().remove(&cell);
}

/// Also repeats the other work of held cells that can wait for a tick.
async fn advance_lagging_clocks(service: Service) {
    let WorkerState { lease_starts, is_ticking } = &service.clock;
    while !lease_starts.borrow().is_empty() {
        service.wait_for_expiry_tick().await;
        for state in lease_starts.borrow().keys().filter_map(|&cell| service.host.peek_cell(cell)) {
            let now = service.get_cell_time(&state);
            raise_rules(&service, state.cell, state.clock);
            crate::accounts::finish_sign_ups(&service, &state);
            crate::media::start_expiry(&service, &state);
            if now - state.clock.get_time() >= MAX_LAG || state.edit_windows.needs_time(now) {
                service.advance_clock(state.cell);
            }
        }
    }
    is_ticking.set(false);
}
