//! Recounts an author's posts, newest first, after a recovery of the cell or its archive.

use serde::{Deserialize, Serialize};
use zimra_protocol::AccountKey;

use crate::CellState;

/// The progress of one author's recount.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PostRecount {
    /// The newest post that is not counted yet.
    pub next_sequence: u32,
    /// The author's revision at the start. A deletion raises it, and restarts the recount.
    revision: u32,
    /// The author's `post_count` at the start.
    previous_count: u32,
    live_count: u32,
}

/// Counts one page of posts. It does nothing unless the recount is still at `progress`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RecountPosts {
    /// The author.
    pub index: u32,
    /// The progress before the page was read.
    pub progress: PostRecount,
    /// The posts of the page that are not deleted.
    pub live_count: u32,
    /// The newest post before the page, or 0.
    pub next_sequence: u32,
}

pub(crate) fn start_post_recount(state: &mut CellState, index: u32) {
    let find_post = super::build_post_finder(state, AccountKey { cell: state.cell, index });
    let recount = PostRecount {
        next_sequence: find_post(u32::MAX),
        revision: state.publishing.get_head(index).revision,
        previous_count: state.publishing.get_counts(index).post_count,
        live_count: 0,
    };
    if recount.next_sequence > 0 {
        state.post_recounts.insert(index, recount);
    }
}

pub(crate) fn recount_posts(state: &mut CellState, command: RecountPosts) {
    let RecountPosts { index, progress, live_count, next_sequence } = command;
    if state.post_recounts.get(&index) != Some(&progress) {
        return;
    }
    let author = state.publishing.authors.get_or_default(index);
    let live_count = progress.live_count + live_count;
    if author.head.revision != progress.revision {
        start_post_recount(state, index);
    } else if next_sequence > 0 {
        state.post_recounts.insert(index, PostRecount { next_sequence, live_count, ..progress });
    } else {
        author.post_count = live_count + author.post_count.saturating_sub(progress.previous_count);
        state.post_recounts.remove(&index);
    }
}
