//! Multi-group Raft without I/O.
#![allow(unused, missing_docs, clippy::todo)]

mod api;

pub use api::*;
use bytes::Bytes;
use smallvec::SmallVec;
use zimra_protocol::codec::DecodeError;
use zimra_protocol::*;

#[derive(Clone, Debug, Default)]
pub struct Config {
    pub staging_bytes_per_second: u64,
}

pub struct Engine<M: StateMachine>(Option<M>);

impl<M: StateMachine> Engine<M> {
    pub fn new(
        config: Config,
        satellite: SatelliteId,
        seed: u64,
        records: Vec<LogRecord>,
        now: MonotonicTime,
    ) -> Self {
        todo!()
    }
    pub fn create_group(&mut self, now: MonotonicTime, group: GroupId) {
        todo!()
    }
    pub fn ensure_fixed_group(
        &mut self,
        now: MonotonicTime,
        group: GroupId,
        satellites: [SatelliteId; 3],
    ) {
        todo!()
    }
    pub fn remove_replica(&mut self, group: GroupId) {
        todo!()
    }
    pub fn set_placement(&mut self, now: MonotonicTime, group: GroupId, placement: Placement) {
        todo!()
    }
    pub fn propose(
        &mut self,
        now: MonotonicTime,
        group: GroupId,
        command: Bytes,
    ) -> Result<ProposalId, ProposeError> {
        todo!()
    }
    pub fn read_state(&self, now: MonotonicTime, group: GroupId) -> Option<&M> {
        todo!()
    }
    pub fn get_state(&self, group: GroupId) -> Option<&M> {
        todo!()
    }
    pub fn get_lease(&self, group: GroupId) -> Option<LeaseHint> {
        todo!()
    }
    pub fn get_stored_on(&self, group: GroupId) -> SmallVec<[SatelliteId; 3]> {
        todo!()
    }
    pub fn is_suspected(&self, now: MonotonicTime, satellite: SatelliteId) -> bool {
        todo!()
    }
    pub fn set_accepting_replicas(&mut self, is_accepting: bool) {
        todo!()
    }
    pub fn request_checkpoint(&mut self, group: GroupId) {
        todo!()
    }
    pub fn force_recovery(&mut self, now: MonotonicTime, group: GroupId) {
        todo!()
    }
    pub fn list_groups(&self) -> Vec<GroupId> {
        todo!()
    }
    pub fn get_status(&self, now: MonotonicTime, group: GroupId) -> Option<GroupStatus> {
        todo!()
    }
    pub fn handle_message(
        &mut self,
        now: MonotonicTime,
        from: SatelliteId,
        frame: Bytes,
    ) -> Result<(), DecodeError> {
        todo!()
    }
    pub fn handle_synced(&mut self, now: MonotonicTime, batch_number: u64) {
        todo!()
    }
    pub fn advance(&mut self, now: MonotonicTime) {
        todo!()
    }
    pub fn poll_message(&mut self) -> Option<Outgoing> {
        todo!()
    }
    pub fn poll_log_batch(&mut self) -> Option<(u64, Vec<LogOperation>)> {
        todo!()
    }
    pub fn poll_event(&mut self) -> Option<Event<M>> {
        todo!()
    }
    pub fn poll_timeout(&self) -> Option<MonotonicTime> {
        todo!()
    }
}
