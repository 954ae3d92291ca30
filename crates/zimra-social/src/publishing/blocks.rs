//! Blocks. Both accounts' cells store a block, so either can enforce it without a remote call.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use zimra_protocol::limits::MAX_FOLLOWED_ACCOUNTS;
use zimra_protocol::{AccountKey, CellId, Error, ErrorCode, Timestamp};

use super::follows::remove_follow;
use super::{Topic, is_local_account, publish_topic};
use crate::accounts::WriteFingerprint;
use crate::{CellState, Effects, Rules, Table, messaging};

/// The version of the block that closes a direct conversation with a deleted account.
const PERMANENT_VERSION: u64 = u64::MAX;
/// The same after a forced recovery, which may have lost the deletion. Any notice replaces it.
const UNCONFIRMED_VERSION: u64 = u64::MAX - 1;
const PERMANENT_BLOCK: IncomingBlock =
    IncomingBlock { version: PERMANENT_VERSION, is_blocked: true };
/// The `ended_block_version` of a deleted account whose own block has never ended.
const UNENDED_VERSION: u64 = u64::MAX;

/// Blocks or unblocks another account. A block ends the follows in both directions.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SetBlocked {
    /// The local account.
    pub blocker_index: u32,
    /// The other account.
    pub target: AccountKey,
    /// The new state.
    pub is_blocked: bool,
    /// Makes a late copy of the request change nothing.
    pub fingerprint: Option<WriteFingerprint>,
    /// The holder's time.
    pub now: Timestamp,
}

/// Tells the cell of `target` whether `blocker` blocks it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct BlockNotice {
    blocker: AccountKey,
    target: AccountKey,
    block: IncomingBlock,
    /// The `version` of the last block that has ended, or 0. Its own notice may never be sent.
    ended_block_version: u64,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct IncomingBlock {
    /// The `version` of the blocker's cell.
    version: u64,
    is_blocked: bool,
}

impl IncomingBlock {
    /// Returns whether a deletion has set this block, which withholds nothing by itself.
    fn is_permanent(&self) -> bool {
        self.version >= UNCONFIRMED_VERSION
    }
}

/// The blocks of one cell, by local account index and other account.
#[derive(Default)]
pub struct Blocks {
    /// The `version` at which the local account blocked the other.
    pub(crate) outgoing: Table<(u32, AccountKey), u64>,
    /// The same for the last block that has ended.
    pub(crate) ended: Table<(u32, AccountKey), u64>,
    /// An unblock stays, so that its version rejects a late copy of the block.
    pub(crate) incoming: Table<(u32, AccountKey), IncomingBlock>,
    /// The deleted accounts' own blocks, behind the permanent ones of `incoming`. They still withhold text.
    pub(crate) replaced: Table<(u32, AccountKey), IncomingBlock>,
    /// Rises with every block and unblock by a local account.
    pub(crate) version: u64,
}

impl Blocks {
    /// Lists the accounts that the account `index` blocks, each with a number that is higher for
    /// a later block.
    pub fn list_blocked(&self, index: u32) -> impl Iterator<Item = (u64, AccountKey)> {
        self.outgoing.range(select_keys(index)).map(|(&(_, target), &version)| (version, target))
    }

    /// Returns `false` only if the account `index` has no block in either direction.
    pub fn has_any(&self, index: u32) -> bool {
        self.outgoing.range(select_keys(index)).next().is_some()
            || self.incoming.range(select_keys(index)).next().is_some()
    }

    pub(super) fn is_blocking(&self, index: u32, other: AccountKey) -> bool {
        self.outgoing.contains_key(&(index, other))
    }

    /// Returns whether `other` blocks the local account `index`, or has closed their conversation.
    pub fn is_blocked_by(&self, index: u32, other: AccountKey) -> bool {
        self.incoming.get(&(index, other)).is_some_and(|block| block.is_blocked)
    }

    /// Returns whether a group withholds the text of `sender` from the local account `index`.
    pub fn is_withheld(&self, index: u32, sender: AccountKey) -> bool {
        self.is_blocking(index, sender)
            || self
                .incoming
                .get(&(index, sender))
                .is_some_and(|it| self.is_withholding(&(index, sender), it))
    }

    fn is_withholding(&self, key: &(u32, AccountKey), block: &IncomingBlock) -> bool {
        let own_block = if block.is_permanent() { self.replaced.get(key) } else { Some(block) };
        own_block.is_some_and(|it| it.is_blocked)
    }

    /// Lists the accounts for which [`Self::is_withheld`] holds. One can appear twice.
    pub fn list_withheld_senders(&self, index: u32) -> impl Iterator<Item = AccountKey> {
        let blockers =
            self.incoming.range(select_keys(index)).filter(|it| self.is_withholding(it.0, it.1));
        self.list_blocked(index).map(|it| it.1).chain(blockers.map(|(&(_, blocker), _)| blocker))
    }

    /// No notice has a higher version, so none lifts this block.
    pub(super) fn insert_permanent_block(&mut self, index: u32, other: AccountKey, rules: Rules) {
        let previous = self.incoming.insert((index, other), PERMANENT_BLOCK);
        if let Some(block) = previous.filter(|it| rules >= Rules::V0_7 && !it.is_permanent()) {
            self.replaced.insert((index, other), block);
        }
    }

    /// Keeps what `notice` says of the blocker's own block, if a permanent one replaces that.
    fn merge_replaced_block(&mut self, key: (u32, AccountKey), notice: &BlockNotice) {
        let stored = self.incoming.get(&key).copied().unwrap_or_default();
        let own_block = match (notice.block.is_permanent(), notice.ended_block_version) {
            (true, UNENDED_VERSION) => IncomingBlock { version: u64::MAX, is_blocked: true },
            (true, version) => IncomingBlock { version: version + 1, is_blocked: false },
            (false, _) if stored.version == PERMANENT_VERSION => notice.block,
            (false, _) => {
                self.replaced.remove(&key);
                return;
            }
        };
        let initial = if stored.is_permanent() { IncomingBlock::default() } else { stored };
        let replaced = self.replaced.get_or_insert_with(key, || initial);
        if own_block.version > replaced.version {
            *replaced = own_block;
        }
    }

    /// Lets the next notice from the cell of `other` lift a permanent block.
    pub(super) fn mark_unconfirmed(&mut self, index: u32, other: AccountKey) {
        if let Some(block) = self.incoming.get_mut(&(index, other)) {
            block.version = block.version.min(UNCONFIRMED_VERSION);
        }
    }

    /// Lists the topics that send or ask for every block with the accounts that `is_selected` accepts.
    pub(super) fn list_topics(
        &self,
        is_selected: impl Fn(&AccountKey) -> bool + Copy,
    ) -> impl Iterator<Item = Topic> {
        let own = self.outgoing.iter().chain(self.ended.iter()).map(|(key, _)| *key);
        let own = own.filter(move |(_, target)| is_selected(target));
        let foreign = self.incoming.iter().map(|(key, _)| *key);
        let foreign = foreign.filter(move |(_, blocker)| is_selected(blocker));
        own.map(|(blocker_index, target)| Topic::Block { blocker_index, target }).chain(
            foreign.map(|(target_index, blocker)| Topic::BlockQuery { target_index, blocker }),
        )
    }

    pub(super) fn build_notice(
        &self,
        blocker: AccountKey,
        target: AccountKey,
        is_blocker_deleted: bool,
        rules: Rules,
    ) -> BlockNotice {
        let is_blocked = self.is_blocking(blocker.index, target);
        let block = IncomingBlock { version: self.version, is_blocked };
        let block = if is_blocker_deleted { PERMANENT_BLOCK } else { block };
        let ended_block_version = match is_blocker_deleted && is_blocked && rules >= Rules::V0_7 {
            true => UNENDED_VERSION,
            false => self.ended.get(&(blocker.index, target)).copied().unwrap_or(0),
        };
        BlockNotice { blocker, target, block, ended_block_version }
    }
}

/// Returns the range of all keys of the local account `index`.
fn select_keys(index: u32) -> RangeInclusive<(u32, AccountKey)> {
    let build_key = |bound| (index, AccountKey { cell: CellId(bound), index: bound });
    build_key(0)..=build_key(u32::MAX)
}

pub(super) fn set_blocked(
    state: &mut CellState,
    command: SetBlocked,
    effects: &mut Effects,
) -> Result<(), Error> {
    let SetBlocked { blocker_index, target, is_blocked, fingerprint, now } = command;
    if state.accounts.is_repeated_write(blocker_index, fingerprint)? {
        return Ok(());
    }
    let blocks = &mut state.publishing.blocks;
    if is_blocked != blocks.is_blocking(blocker_index, target) {
        if is_blocked
            && blocks.outgoing.count_range(select_keys(blocker_index)) >= MAX_FOLLOWED_ACCOUNTS
        {
            let detail = format!("an account can block at most {MAX_FOLLOWED_ACCOUNTS} accounts");
            return Err(Error::new(ErrorCode::LimitExceeded, detail));
        }
        blocks.version += 1;
        if is_blocked {
            blocks.outgoing.insert((blocker_index, target), blocks.version);
            remove_follow(state, blocker_index, target);
        } else if let Some(version) = blocks.outgoing.remove(&(blocker_index, target)) {
            blocks.ended.insert((blocker_index, target), version);
        }
        publish_topic(state, Topic::Block { blocker_index, target }, 0);
        messaging::handle_block_changed(state, blocker_index, target, true, effects);
    }
    state.accounts.record_write(blocker_index, fingerprint, now, state.clock);
    Ok(())
}

pub(super) fn record_block(state: &mut CellState, notice: BlockNotice, effects: &mut Effects) {
    let BlockNotice { blocker, target, block, ended_block_version } = notice;
    if !is_local_account(state, target) {
        return;
    }
    let (blocks, has_v0_7) = (&mut state.publishing.blocks, state.clock.get_rules() >= Rules::V0_7);
    let was_withheld = blocks.is_withheld(target.index, blocker);
    if has_v0_7 {
        blocks.merge_replaced_block((target.index, blocker), &notice);
    }
    let stored = blocks.incoming.get_or_default((target.index, blocker));
    let was_blocked = stored.is_blocked;
    if stored.version == UNCONFIRMED_VERSION && block.version == PERMANENT_VERSION {
        *stored = block;
    } else if block.version > stored.version || stored.version == UNCONFIRMED_VERSION {
        let has_missed_block = ended_block_version > stored.version;
        if std::mem::replace(stored, block).is_blocked != block.is_blocked {
            messaging::handle_block_changed(state, target.index, blocker, false, effects);
        }
        if block.is_blocked || has_missed_block {
            remove_follow(state, target.index, blocker);
        }
    }
    let blocks = &state.publishing.blocks;
    if has_v0_7
        && was_blocked == blocks.is_blocked_by(target.index, blocker)
        && was_withheld != blocks.is_withheld(target.index, blocker)
    {
        messaging::handle_block_changed(state, target.index, blocker, false, effects);
    }
}
