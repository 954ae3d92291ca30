//! Prototype: keeps the follows and the feed of an offline account in the archive.
//!
//! It exists to be measured. Follower counts omit archived followers, a block does not end an
//! archived follow, and the archive keeps every earlier copy of a feed.

use std::sync::LazyLock;

use serde::{Deserialize, Serialize};
use zimra_protocol::{AccountKey, Timestamp, codec};

use super::{AuthorHead, Feed, Follower};
use crate::CellState;
use crate::streams::{Body, Record, StreamKey};

/// Returns whether `ZIMRA_ARCHIVE_FEEDS` is set. All satellites must agree.
pub fn should_archive_feeds() -> bool {
    static IS_SET: LazyLock<bool> =
        LazyLock::new(|| std::env::var_os("ZIMRA_ARCHIVE_FEEDS").is_some());
    *IS_SET
}

/// Moves feeds to their [`StreamKey::Feeds`] streams, and stops deliveries to them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ArchiveFeeds {
    /// The local accounts.
    pub indexes: Vec<u32>,
    /// The holder's time.
    pub now: Timestamp,
}

/// Resumes deliveries to an archived feed. A head that is read afterwards misses no post.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RestoreFeed {
    /// The local account.
    pub account: AccountKey,
    /// The number of the record that holds `feed`.
    pub sequence: u64,
    /// The feed as it was archived.
    pub feed: Feed,
}

/// Delivers the heads that a feed missed while it was archived.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CatchUpFeed(pub Vec<(Follower, AccountKey, AuthorHead)>);

pub(super) fn archive_feeds(state: &mut CellState, ArchiveFeeds { indexes, now }: ArchiveFeeds) {
    for index in indexes {
        let Some(feed) = state.publishing.feeds.remove_feed(index) else { continue };
        let sender = AccountKey { cell: state.cell, index };
        let body = Body::Payload(codec::encode(&feed));
        let record = Record { sender, idempotency_key: None, created_at: now, body };
        state.streams.push_record(StreamKey::Feeds(sender), &record);
    }
}

pub(super) fn restore_feed(state: &mut CellState, command: RestoreFeed) {
    let RestoreFeed { account, sequence, feed } = command;
    if state.publishing.feeds.get_feed(account.index).is_archived()
        && state.streams.get_last_sequence(StreamKey::Feeds(account)) == sequence
    {
        state.publishing.feeds.insert_feed(account.index, feed);
    }
}

pub(super) fn catch_up_feed(state: &mut CellState, CatchUpFeed(heads): &CatchUpFeed) {
    let deliveries = heads.iter().map(|(follower, author, head)| (*follower, *author, head));
    state.publishing.feeds.deliver_heads(&Vec::from_iter(deliveries));
}
