//! The posts, follows and feeds of imported accounts.

use zimra_protocol::import::{ImportBatch, ImportedAccount};
use zimra_protocol::limits::MAX_FOLLOWED_ACCOUNTS;
use zimra_protocol::{AccountKey, CellId, Error, ErrorCode, Timestamp};

use super::packed_rows::PackedRows;
use super::{Author, AuthorHead, Feed, PostContent, Source};
use crate::CellState;
use crate::streams::{Record, StreamKey};

pub(crate) fn import_batch(state: &mut CellState, batch: &ImportBatch) -> Result<(), Error> {
    for account in &batch.accounts {
        // Accounts are imported in ascending order, so a lower index is a repeat.
        if account.index >= state.publishing.authors.get_next_index() {
            import_account(state, account, batch.created_at)?;
        }
    }
    Ok(())
}

fn import_account(
    state: &mut CellState,
    account: &ImportedAccount,
    created_at: Timestamp,
) -> Result<(), Error> {
    let key = AccountKey { cell: state.cell, index: account.index };
    let feed = build_feed(key, account)?;
    let records = account.posts.iter().map(|text| {
        let body = PostContent { text, ..PostContent::default() }.to_body();
        Record { sender: key, idempotency_key: None, created_at, body }
    });
    state.streams.import_records(StreamKey::Posts(key), 1, records)?;
    let mut follower_cells: Vec<_> = account
        .follower_cells
        .iter()
        .map(|&(cell, count)| [cell.0, count, 0].map(u64::from))
        .collect();
    follower_cells.sort_unstable();
    let post_count = account.posts.len() as u32;
    *state.publishing.authors.get_or_default(key.index) = Author {
        head: AuthorHead { sequence: post_count, ..AuthorHead::default() },
        post_count,
        following_count: account.following.len() as u32,
        follower_cells: PackedRows::from_rows(&follower_cells),
    };
    state.publishing.feeds.insert_feed(key.index, feed);
    Ok(())
}

fn build_feed(key: AccountKey, account: &ImportedAccount) -> Result<Feed, Error> {
    let create_error = |rule: &str| {
        Error::new(ErrorCode::InvalidRequest, format!("imported account {}: {rule}", key.index))
    };
    let is_valid = |author: AccountKey| author != key && author.cell.0 >> CellId::BIT_COUNT == 0;
    if account.following.len() > MAX_FOLLOWED_ACCOUNTS
        || !account.following.iter().all(|&(author, _)| is_valid(author))
    {
        let rule = format!("following must list at most {MAX_FOLLOWED_ACCOUNTS} other accounts");
        return Err(create_error(&rule));
    }
    let own_posts = (!account.posts.is_empty()).then_some((key, account.posts.len() as u32));
    let sources: Vec<_> = (account.following.iter().copied().chain(own_posts))
        .map(|(author, sequence)| Source {
            author,
            is_active: true,
            is_hidden: false,
            sequence,
            revision: 0,
        })
        .collect();
    Feed::from_import(&sources, &account.feed).ok_or_else(|| {
        create_error(
            "following must have no duplicate, and feed must hold only consecutive newest posts \
             of the account and of those that it follows",
        )
    })
}
