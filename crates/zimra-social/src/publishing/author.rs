//! One account as an author.

use serde::{Deserialize, Serialize};
use zimra_protocol::CellId;

use super::packed_rows::PackedRows;
use super::{AuthorHead, ProfileCounts};

/// An author's head, counts and follower cells. It holds nothing per follower.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Author {
    /// The summary of the author's posts.
    pub head: AuthorHead,
    pub(super) post_count: u32,
    pub(super) following_count: u32,
    /// `[cell, follower_count, version]` in cell order. A count of 0 stays, so that its version
    /// rejects a late copy of an earlier count.
    pub(super) follower_cells: PackedRows<3>,
}

impl Author {
    pub(super) fn get_counts(&self) -> ProfileCounts {
        ProfileCounts {
            follower_count: self.follower_cells.iter().map(|[_, count, _]| count).sum(),
            following_count: self.following_count,
            post_count: self.post_count,
        }
    }

    pub(super) fn list_follower_cells(&self) -> Vec<CellId> {
        let mut cells = Vec::with_capacity(self.follower_cells.len());
        let rows = self.follower_cells.iter().filter(|&[_, count, _]| count > 0);
        cells.extend(rows.map(|[cell, ..]| CellId(cell as u32)));
        cells
    }

    /// Stores the follower count of `cell` unless one with a higher version is stored.
    pub(super) fn set_follower_count(&mut self, cell: CellId, count: u32, version: u64) {
        let row = [cell.0.into(), count.into(), version];
        let next = self.follower_cells.iter().enumerate().find(|(_, other)| other[0] >= row[0]);
        match next {
            Some((index, [other_cell, _, other_version])) if other_cell == row[0] => {
                if version > other_version {
                    self.follower_cells.set(index, row);
                }
            }
            Some((index, _)) => self.follower_cells.insert(index, row),
            None => self.follower_cells.insert(self.follower_cells.len(), row),
        }
    }
}
