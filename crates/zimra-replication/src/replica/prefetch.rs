//! The steps of loading a replica into the processor's cache. Each follows the pointers that the
//! previous one loaded.

use zimra_protocol::StateMachine;
use zimra_protocol::prefetch::{PREFETCH_BATCH_LENGTH, PrefetchBatch, prefetch_value};

use super::{Replica, RoleState};

impl<M: StateMachine> Replica<M> {
    pub(crate) fn prefetch_allocations(&self) {
        if let RoleState::Leader(leader) = &self.role {
            prefetch_value(&**leader);
        }
        self.proposals.front().map(prefetch_value);
        self.log.prefetch_slots(self.commit.index + 1);
    }

    pub(crate) fn prefetch_followers(&self) {
        if let RoleState::Leader(leader) = &self.role {
            prefetch_value(leader.followers.as_slice());
        }
    }

    /// Starts loading what the next batch of commands up to `last_index` accesses.
    pub(super) fn prefetch_commands(&self, last_index: u64) {
        let mut commands = PrefetchBatch::new();
        self.collect_unprefetched(last_index, &mut commands);
        M::prefetch_commands(&commands);
    }

    /// Adds the next commands up to `last_index` to `commands`, as far as they fit, and starts loading them.
    pub(crate) fn collect_unprefetched<'a>(
        &'a self,
        last_index: u64,
        commands: &mut PrefetchBatch<(&'a M, &'a [u8])>,
    ) {
        let Some(state) = &self.state else { return };
        let first_index = self.prefetched_index.get().max(self.commit.index) + 1;
        let count = PREFETCH_BATCH_LENGTH.min(commands.inline_size() - commands.len());
        for index in (first_index..=last_index.min(self.log.get_last().index)).take(count) {
            let command = self.log.get_command(index);
            commands.extend(command.map(|command| (state, prefetch_value(&command[..]))));
            self.prefetched_index.set(index);
        }
    }
}
