//! The replicated state of one directory shard. The entry of a cell, handle or account never
//! changes, and a cell's progress never falls.

use bytes::Bytes;
use imbl::OrdMap;
use serde::{Deserialize, Serialize};
use zimra_protocol::codec::{self, DecodeError};
use zimra_protocol::hash::hash_value;
use zimra_protocol::{AccountKey, CellId, GroupId};
use zimra_service::CellProgress;

const CHUNK_ENTRY_COUNT: usize = 2048;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum DirectoryKey {
    Cell(CellId),
    Handle(Box<str>),
    /// Exists once the shard has had a forced recovery.
    Registration,
    /// Versions up to 0.6.0 permitted new handles with this entry, once those of the reachable cells were registered.
    RegisteredHandles,
    RecoveryCount,
    /// Exists, in the cell's shard, if a registration found recoveries of a cell that had no entry.
    LostCell(CellId),
    /// A claim that other voters may have replaced before a forced recovery. It takes effect after the
    /// registration, unless that has found another owner.
    ProvisionalCell(CellId),
    ProvisionalHandle(Box<str>),
    /// Exists, in the cell's shard, once a holder of this group has recorded its progress.
    Progress(GroupId),
    /// Exists, in the cell's shard, before the account with this id gets a handle or a session.
    Account(AccountKey),
}

impl DirectoryKey {
    /// Returns the key's shard. The result decides where data is stored, so it never changes.
    pub(crate) fn select_shard(&self, shard_count: u16) -> u16 {
        if let Self::Progress(GroupId::Cell { cell, .. }) | Self::Account(AccountKey { cell, .. }) =
            *self
        {
            return Self::Cell(cell).select_shard(shard_count);
        }
        let hash = u32::from_le_bytes(hash_value(self));
        (hash % u32::from(shard_count)) as u16
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum DirectoryEntry {
    /// The creation attempt that is the cell.
    Attempt(u32),
    /// The owner of a handle.
    Account(AccountKey),
    /// Whether a forced recovery may have lost cells that are not registered again yet.
    Registration {
        is_pending: bool,
    },
    /// The number of forced recoveries of the shard, or of a lost cell.
    RecoveryCount(u8),
    Progress(CellProgress),
    /// Identifies the sign-up that has an account id.
    SignUp(u64),
}

#[derive(Default)]
pub(crate) struct DirectoryState {
    entries: OrdMap<DirectoryKey, DirectoryEntry>,
}

impl DirectoryState {
    pub(crate) fn get_entry(&self, key: &DirectoryKey) -> Option<DirectoryEntry> {
        self.entries.get(key).copied()
    }

    pub(crate) fn count_recoveries(&self) -> u8 {
        self.get_count(&DirectoryKey::RecoveryCount)
    }

    /// Returns how many ranges of ids a new cell with `key` skips. Each loss of the cell's entry adds a
    /// recovery of the shard, so the sum exceeds the last range of every lost cell with that key.
    pub(crate) fn count_skipped_ranges(&self, key: &DirectoryKey) -> u8 {
        let &DirectoryKey::Cell(cell) = key else { return 0 };
        self.count_recoveries().saturating_add(self.get_count(&DirectoryKey::LostCell(cell)))
    }

    pub(super) fn get_count(&self, key: &DirectoryKey) -> u8 {
        match self.get_entry(key) {
            Some(DirectoryEntry::RecoveryCount(count)) => count,
            _ => 0,
        }
    }

    pub(crate) fn get_progress(&self, group: GroupId) -> CellProgress {
        match self.get_entry(&DirectoryKey::Progress(group)) {
            Some(DirectoryEntry::Progress(progress)) => progress,
            _ => CellProgress::default(),
        }
    }

    /// Returns whether the claim of `entry` would change the entry of `key`.
    pub(crate) fn accepts_claim(&self, key: &DirectoryKey, entry: DirectoryEntry) -> bool {
        use DirectoryEntry::{Progress, RecoveryCount};
        match (self.get_entry(key), entry) {
            (None, _) => true,
            (Some(RecoveryCount(recorded)), RecoveryCount(count)) => count > recorded,
            // A later lease that lacks recorded accounts has lost them.
            (Some(Progress(recorded)), Progress(progress)) => {
                progress > recorded && progress.next_account_index >= recorded.next_account_index
            }
            _ => false,
        }
    }

    /// Returns whether a cell without an entry may exist.
    pub(crate) fn is_registration_pending(&self) -> bool {
        self.get_entry(&DirectoryKey::Registration)
            == Some(DirectoryEntry::Registration { is_pending: true })
    }

    /// Returns whether `key` may have had an entry that a forced recovery lost, and that the
    /// registration is going to restore.
    pub(crate) fn may_have_lost(&self, key: &DirectoryKey) -> bool {
        self.is_registration_pending()
            && !matches!(key, DirectoryKey::Progress(_) | DirectoryKey::Account(_))
            && (matches!(key, DirectoryKey::Cell(_))
                || self.get_entry(&DirectoryKey::RegisteredHandles).is_none())
    }

    pub(crate) fn list_cells(&self) -> Vec<GroupId> {
        // Cells sort before handles, so no handle is visited.
        let cells = self.entries.iter().map_while(|entry| match entry {
            (&DirectoryKey::Cell(cell), &DirectoryEntry::Attempt(attempt)) => {
                Some(GroupId::Cell { cell, attempt })
            }
            _ => None,
        });
        cells.collect()
    }

    /// Returns the first `limit` handles that start with `prefix`, with their owners.
    pub(crate) fn search_handles(&self, prefix: &str, limit: u32) -> Vec<(String, AccountKey)> {
        let entries = self.entries.range(DirectoryKey::Handle(prefix.into())..);
        let matches = entries.map_while(|entry| match entry {
            (DirectoryKey::Handle(handle), &DirectoryEntry::Account(owner)) => {
                handle.starts_with(prefix).then(|| (handle.to_string(), owner))
            }
            _ => None,
        });
        matches.take(limit as usize).collect()
    }

    pub(crate) fn encode_pending_registration() -> Bytes {
        Self::encode_claim(
            &DirectoryKey::Registration,
            DirectoryEntry::Registration { is_pending: true },
        )
    }

    /// Returns the provisional form of `command`, unless it starts or ends a registration.
    pub(crate) fn encode_provisional_claim(command: &[u8]) -> Option<Bytes> {
        use DirectoryKey::{Cell, Handle, ProvisionalCell, ProvisionalHandle};
        let (key, entry) = Self::decode_claim(command).ok()?;
        let key = match key {
            Cell(cell) | ProvisionalCell(cell) => ProvisionalCell(cell),
            Handle(handle) | ProvisionalHandle(handle) => ProvisionalHandle(handle),
            DirectoryKey::LostCell(_) | DirectoryKey::Progress(_) | DirectoryKey::Account(_) => key,
            _ => return None,
        };
        Some(Self::encode_claim(&key, entry))
    }

    pub(crate) fn encode_claim(key: &DirectoryKey, entry: DirectoryEntry) -> Bytes {
        codec::encode(&(key, entry))
    }

    pub(crate) fn decode_claim(
        command: &[u8],
    ) -> Result<(DirectoryKey, DirectoryEntry), DecodeError> {
        codec::decode(command)
    }

    /// Inserts the claimed entry unless its cell or handle has one, and returns the key's entry.
    pub(crate) fn apply_claim(&mut self, command: &[u8]) -> DirectoryEntry {
        let (key, entry) = Self::decode_claim(command).unwrap_or_else(|error| {
            panic!("a committed claim of a directory shard does not decode: {error}")
        });
        if key == DirectoryKey::Registration {
            self.entries.remove(&key);
            self.entries.remove(&DirectoryKey::RegisteredHandles);
        }
        if entry == (DirectoryEntry::Registration { is_pending: true }) {
            let count = DirectoryEntry::RecoveryCount(self.count_recoveries().saturating_add(1));
            self.entries.insert(DirectoryKey::RecoveryCount, count);
        }
        if self.accepts_claim(&key, entry) {
            self.entries.remove(&key);
        }
        let entry = *self.entries.entry(key).or_insert(entry);
        if entry == (DirectoryEntry::Registration { is_pending: false }) {
            self.apply_provisional_claims();
        }
        entry
    }

    fn apply_provisional_claims(&mut self) {
        let entries = self.entries.clone();
        for (provisional_key, &entry) in entries.range(DirectoryKey::ProvisionalCell(CellId(0))..) {
            let key = match provisional_key.clone() {
                DirectoryKey::ProvisionalCell(cell) => DirectoryKey::Cell(cell),
                DirectoryKey::ProvisionalHandle(handle) => DirectoryKey::Handle(handle),
                _ => continue,
            };
            if !self.may_have_lost(&key) {
                self.entries.remove(provisional_key);
                self.entries.entry(key).or_insert(entry);
            }
        }
    }

    pub(crate) fn take_checkpoint(&self) -> impl Iterator<Item = Bytes> + Send + use<> {
        let mut entries = self.entries.clone().into_iter();
        std::iter::from_fn(move || {
            let chunk: Vec<_> = entries.by_ref().take(CHUNK_ENTRY_COUNT).collect();
            (!chunk.is_empty()).then(|| codec::encode(&chunk))
        })
    }

    pub(crate) fn load_chunk(&mut self, chunk: &[u8]) -> Result<(), DecodeError> {
        self.entries.extend(codec::decode::<Vec<(DirectoryKey, DirectoryEntry)>>(chunk)?);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn claim_cell(state: &mut DirectoryState, cell: u32, attempt: u32) -> DirectoryEntry {
        let key = DirectoryKey::Cell(CellId(cell));
        state.apply_claim(&DirectoryState::encode_claim(&key, DirectoryEntry::Attempt(attempt)))
    }

    #[test]
    fn first_claim_wins() {
        let mut state = DirectoryState::default();
        assert_eq!(claim_cell(&mut state, 1, 10), DirectoryEntry::Attempt(10));
        assert_eq!(claim_cell(&mut state, 1, 11), DirectoryEntry::Attempt(10));
    }

    #[test]
    fn new_cell_skips_the_recoveries_of_its_shard_and_the_highest_count_of_the_lost_cell() {
        let mut state = DirectoryState::default();
        state.apply_claim(&DirectoryState::encode_pending_registration());
        for entry in [2, 4, 3].map(DirectoryEntry::RecoveryCount) {
            let key = DirectoryKey::LostCell(CellId(1));
            state.apply_claim(&DirectoryState::encode_claim(&key, entry));
        }
        let count_ranges = |cell| state.count_skipped_ranges(&DirectoryKey::Cell(CellId(cell)));
        assert_eq!([1, 2].map(count_ranges), [5, 1]);
    }

    #[test]
    fn provisional_claim_takes_effect_unless_the_registration_finds_another_owner() {
        let account = |index| DirectoryEntry::Account(AccountKey { cell: CellId(1), index });
        for (key, [provisional, registered]) in [
            (DirectoryKey::Cell(CellId(1)), [10, 11].map(DirectoryEntry::Attempt)),
            (DirectoryKey::Handle("dora".into()), [0, 1].map(account)),
        ] {
            for expected in [provisional, registered] {
                let mut state = DirectoryState::default();
                let claim = DirectoryState::encode_claim(&key, provisional);
                state.apply_claim(&DirectoryState::encode_provisional_claim(&claim).unwrap());
                state.apply_claim(&DirectoryState::encode_pending_registration());
                assert_eq!(state.get_entry(&key), None);
                if expected == registered {
                    state.apply_claim(&DirectoryState::encode_claim(&key, registered));
                }
                let end = DirectoryEntry::Registration { is_pending: false };
                state.apply_claim(&DirectoryState::encode_claim(&DirectoryKey::Registration, end));
                assert_eq!(state.get_entry(&key), Some(expected));
            }
        }
    }

    #[test]
    fn progress_is_replaced_only_by_a_later_position_with_all_of_its_accounts() {
        let group = GroupId::Cell { cell: CellId(1), attempt: 2 };
        let mut state = DirectoryState::default();
        for (lease_number, commit_index, next_account_index, is_accepted) in [
            (5, 10, 3, true),
            (4, 20, 9, false),
            (6, 30, 2, false),
            (5, 9, 3, false),
            (6, 8, 3, true),
        ] {
            let progress =
                CellProgress { lease_number, commit_index, next_account_index, recovery_count: 0 };
            let (key, entry) = (DirectoryKey::Progress(group), DirectoryEntry::Progress(progress));
            state.apply_claim(&DirectoryState::encode_claim(&key, entry));
            assert_eq!(state.get_progress(group) == progress, is_accepted, "{progress:?}");
        }
    }

    #[test]
    fn checkpoint_excludes_later_claims() {
        let mut state = DirectoryState::default();
        for cell in 0..5000 {
            claim_cell(&mut state, cell, cell);
        }
        let expected = state.entries.clone();
        let checkpoint = state.take_checkpoint();
        claim_cell(&mut state, 5000, 0);
        let mut copy = DirectoryState::default();
        checkpoint.for_each(|chunk| copy.load_chunk(&chunk).unwrap());
        assert_eq!(copy.entries, expected);
    }

    #[test]
    fn claims_match_their_golden_file() {
        zimra_golden::Golden::default()
            .add_type::<(DirectoryKey, DirectoryEntry)>("claim")
            .assert_file("golden/directory.txt");
    }
}
