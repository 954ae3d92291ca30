//! The safety properties, checked through the engine's public interface.

use std::collections::{BTreeMap, BTreeSet};

use zimra_protocol::LeaseNumber;

use super::CommandLog;
use crate::LeaseHint;

#[derive(Default)]
pub(crate) struct Checker {
    holders: BTreeMap<LeaseNumber, usize>,
    /// Each node that has sent a transfer, with the lease number that it offered.
    pub(super) transfers: BTreeSet<(usize, LeaseNumber)>,
    /// Whether a wrong lease hint is no violation.
    pub(crate) ignores_hints: bool,
    /// The hashes of the longest sequence of commands that any replica has applied.
    prefix_hashes: Vec<u64>,
    /// The number of commands that an acknowledgement or a read has revealed.
    pub(crate) revealed_count: usize,
    pub(crate) violation: Option<String>,
}

impl Checker {
    pub(super) fn require(&mut self, condition: bool, describe: impl FnOnce() -> String) {
        if !condition {
            self.violation.get_or_insert_with(describe);
        }
    }

    pub(super) fn check_lease(&mut self, node: usize, lease_number: LeaseNumber) {
        let previous = self.holders.insert(lease_number, node);
        self.require(previous.is_none(), || {
            format!("lease {lease_number} was acquired by node {node} after node {previous:?}")
        });
    }

    /// A replica never follows a satellite in a lease that another one has acquired. The sender of
    /// a transfer names its successor, although an election may have taken that number first.
    pub(super) fn check_hint(&mut self, node: usize, hint: LeaseHint) {
        if self.ignores_hints || self.transfers.contains(&(node, hint.lease_number)) {
            return;
        }
        let holder = self.holders.get(&hint.lease_number).copied();
        let named_holder = hint.holder.map(|satellite| usize::from(satellite.0));
        self.require(holder.zip(named_holder).is_none_or(|(it, named)| it == named), || {
            format!("node {node} follows {hint:?}, but node {holder:?} acquired that lease")
        });
    }

    pub(super) fn check_state(&mut self, node: usize, state: &CommandLog) {
        let common_count = state.prefix_hashes.len().min(self.prefix_hashes.len());
        let (common, new) = state.prefix_hashes.split_at(common_count);
        self.require(common.last() == self.prefix_hashes[..common_count].last(), || {
            format!("node {node} diverges within the first {common_count} commands")
        });
        self.prefix_hashes.extend(new);
    }

    pub(super) fn check_read(&mut self, node: usize, state: &CommandLog) {
        let (read_count, revealed_count) = (state.commands.len(), self.revealed_count);
        self.require(read_count >= revealed_count, || {
            format!("node {node} read {read_count} commands after {revealed_count} were revealed")
        });
        self.revealed_count = revealed_count.max(read_count);
    }

    /// `copies` says, for each satellite of the receipt, whether its disk has synced the command.
    pub(super) fn check_acknowledgement(&mut self, command_count: usize, copies: &[bool]) {
        self.require(copies.len() >= 2 && !copies.contains(&false), || {
            format!("command {command_count} was acknowledged with synced copies {copies:?}")
        });
        self.revealed_count = self.revealed_count.max(command_count);
    }
}
