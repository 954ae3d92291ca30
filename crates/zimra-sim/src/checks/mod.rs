//! The checks of a run. They read the cluster and what clients saw, and change neither.
//!
//! - `zimra_history` checks clients' operations against the promises.
//! - `responses` checks what that history omits: error codes, answer times and handles.
//! - `counts` checks that no account's counts of a post go backward.
//! - `invariants` checks disks and replicas after every event.
//! - `archive` checks the archive stores against the holders that the cells record.
//! - `lost_batches` names the entries of those stores that a forced recovery has left behind.
//! - `convergence` checks the state that the cluster reaches after the faults.

mod archive;
mod convergence;
mod counts;
mod cursors;
mod invariants;
mod lost_batches;
mod responses;
mod standby;

use rustc_hash::FxHashMap;
use zimra_history::{CheckOptions, Checker, Record, Statistics, Translator, Violations};
use zimra_protocol::admin::LeaseEvent;
use zimra_protocol::api::Password;
use zimra_protocol::{CellId, GroupId, IdCipher, SatelliteId, Timestamp};

pub(crate) use self::archive::{
    check_archive_copies, check_archive_holders, get_archive_holders, list_archived_partitions,
};
pub(crate) use self::convergence::{Subject, check_redundancy, list_unconverged};
use self::counts::SeenCounts;
use self::cursors::ExpiredCursors;
use self::invariants::Invariants;
pub(crate) use self::invariants::format_write_tag;
pub(crate) use self::responses::{Attempt, CONFLICTING_TEXT};
use self::responses::{Handles, PasswordResults};
use crate::cluster::{Cluster, Observation};
use crate::parameters::Parameters;

/// One defect usually causes many violations, of which the first are the informative ones.
const MAX_VIOLATION_COUNT: usize = 5;

pub(crate) struct Checks {
    pub(crate) options: CheckOptions,
    pub(crate) translator: Translator,
    pub(crate) history: Vec<Record>,
    /// The time from which no request may get a retry signal.
    pub(crate) available_since: Option<Timestamp>,
    /// The same for writes within one cell whose holders have no fault.
    pub(crate) other_cells_available_since: Option<Timestamp>,
    /// The later times from which that holds for satellites that had a fault themselves.
    pub(crate) fault_ends: FxHashMap<SatelliteId, Timestamp>,
    /// The passwords whose change has been requested.
    pub(crate) replaced_passwords: Vec<Password>,
    /// The tokens whose accounts have requested a recovery.
    pub(crate) recovered_tokens: Vec<zimra_protocol::Token>,
    /// The files whose deletion has been requested.
    pub(crate) deleted_files: Vec<zimra_protocol::MediaId>,
    /// The satellites that took or were sent the lease of each cell, in order of time.
    holders: FxHashMap<CellId, Vec<(Timestamp, SatelliteId)>>,
    cipher: IdCipher,
    invariants: Invariants,
    handles: Handles,
    password_results: PasswordResults,
    expired_cursors: ExpiredCursors,
    seen_counts: SeenCounts,
    violations: Vec<String>,
}

impl Checks {
    pub(crate) fn new(cipher: IdCipher, parameters: &Parameters) -> Self {
        Self {
            options: CheckOptions::default(),
            translator: Translator::new(cipher.clone()),
            history: Vec::new(),
            available_since: None,
            other_cells_available_since: None,
            holders: FxHashMap::default(),
            fault_ends: FxHashMap::default(),
            replaced_passwords: Vec::new(),
            recovered_tokens: Vec::new(),
            deleted_files: Vec::new(),
            cipher,
            invariants: Invariants::new(parameters.state_comparison_interval),
            handles: Handles::default(),
            password_results: PasswordResults::default(),
            expired_cursors: ExpiredCursors::default(),
            seen_counts: SeenCounts::default(),
            violations: Vec::new(),
        }
    }

    /// Records a violation if `result` is an error.
    pub(crate) fn record_result(&mut self, time: Timestamp, result: Result<(), String>) {
        if let Err(description) = result {
            tracing::error!(time = time.0, "{description}");
            if self.violations.len() < MAX_VIOLATION_COUNT {
                self.violations.push(format!("{description} (time={})", time.0));
            }
        }
    }

    /// Records that a forced recovery may give the last log indexes of `group` other entries.
    pub(crate) fn permit_new_history(&mut self, group: GroupId) {
        self.invariants.state_hashes.retain(|(other, _), _| *other != group);
        self.seen_counts = SeenCounts::default();
    }

    pub(crate) fn check_observation(&mut self, cluster: &Cluster, observation: &Observation) {
        let time = cluster.get_time();
        if let Observation::Lease(holder, LeaseEvent::Acquired { cell, lease_number, .. }) =
            *observation
        {
            self.history.push(Record::LeaseAcquired { cell, lease_number, holder, time });
            self.holders.entry(cell).or_default().push((time, holder));
        }
        if let Observation::Lease(_, LeaseEvent::Released { cell, successor, .. }) = *observation {
            self.holders.entry(cell).or_default().extend(successor.map(|it| (time, it)));
        }
        // No event names a cell's creator.
        if let Observation::Written { address, group: group @ GroupId::Cell { cell, .. }, .. } =
            *observation
            && !self.holders.contains_key(&cell)
            && let Some(core) = cluster.find_core(address)
            && core.get_cell_state(group).is_some()
            && let Some(creator) = core.get_group_status(group).and_then(|status| status.holder)
        {
            self.holders.insert(cell, vec![(time, creator)]);
        }
        let result = self.invariants.check_observation(cluster, observation);
        self.record_result(time, result);
    }

    /// Checks the history, and returns the violations of the whole run.
    pub(crate) fn collect_findings(&mut self) -> (Vec<String>, Statistics) {
        let mut checker = Checker::new(self.options);
        self.history.drain(..).for_each(|record| checker.add_record(record));
        let findings = checker.finish();
        let mut violations = std::mem::take(&mut self.violations);
        let Violations { counts, examples } = findings.violations;
        violations.extend(examples.iter().map(ToString::to_string));
        violations.extend((!counts.is_empty()).then(|| format!("the history has {counts:?}")));
        (violations, findings.statistics)
    }
}
