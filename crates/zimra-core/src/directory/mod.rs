//! The directory: which creation attempt is each cell, and which account owns each handle.
//!
//! Its shards are replication groups on fixed satellites. No send, post or feed load reads it.

mod state;

use std::rc::Rc;

use serde::{Deserialize, Serialize};
use zimra_protocol::{Error, ErrorCode, GroupId, Priority};
use zimra_service::CallOptions;

pub(crate) use state::{DirectoryEntry, DirectoryKey, DirectoryState};

use crate::group_state::GroupState;
use crate::proposals::ProposalResult;
use crate::wire::{HolderCall, Reply, Target};
use crate::worker::Worker;

/// Returns the entry of `key`, after setting it to `claim` if it has none.
#[derive(Serialize, Deserialize)]
pub(crate) struct DirectoryCall {
    key: DirectoryKey,
    claim: Option<DirectoryEntry>,
}

impl Worker {
    /// Runs a [`DirectoryCall`] on the holder of the key's shard.
    pub(crate) async fn call_directory(
        self: &Rc<Self>,
        key: DirectoryKey,
        claim: Option<DirectoryEntry>,
    ) -> Result<Option<DirectoryEntry>, Error> {
        let target = Target::Directory(key.select_shard(self.cluster.directory_shard_count));
        let call = HolderCall::Directory(DirectoryCall { key, claim });
        match self.call_holder(target, &call, CallOptions::default()).await? {
            Reply::Directory(entry) => Ok(entry),
            _ => Err(ErrorCode::Internal.into()),
        }
    }

    pub(crate) async fn execute_directory_call(
        &self,
        group: GroupId,
        call: &DirectoryCall,
    ) -> Result<Option<DirectoryEntry>, Error> {
        let existing = match self.engine.borrow().read_state(self.get_time().monotonic, group) {
            Some(GroupState::Directory(state)) => state.get_entry(&call.key),
            _ => return Err(ErrorCode::NotHolder.into()),
        };
        let (None, Some(claim)) = (existing, call.claim) else {
            return Ok(existing);
        };
        let command = DirectoryState::encode_claim(&call.key, claim);
        match self.propose_command(group, command, Priority::Interactive).await? {
            ProposalResult::Directory(entry) => Ok(entry),
            _ => Err(ErrorCode::Internal.into()),
        }
    }
}
