//! The final reads that tell a late post or message from a lost one.
//!
//! The coordinator waits until no cell has a delivery left. Each account that had a session then
//! reads its feed from its first load on, and its conversation list. Each follower of a celebrity
//! reads its whole feed. Any page may end before its limit, so each read follows the cursors.

use std::rc::Rc;
use std::time::Duration;

use futures::{StreamExt, stream};
use rustc_hash::FxHashMap;
use zimra_admin::{AdminClient, ClusterStatus};
use zimra_history::{Call, CheckOptions, Reply};
use zimra_protocol::api::{ConversationRequest, PostRequest, Response, SyncPosition};
use zimra_protocol::limits::{MAX_FEED_ENTRIES, MAX_PAGE_ITEMS};
use zimra_protocol::{AccountKey, Cursor, Timestamp};

use super::celebrities::create_follower_device;
use super::device::Device;
use super::read_back::{CONCURRENT_READERS_PER_GENERATOR, STALL_TIMEOUT, read_until_answered};
use super::session::COOLDOWN_DURATION;
use super::workload::Workload;
use super::{Generator, Terminal};
use crate::clock;

const MAX_CONCURRENT_FOLLOWERS_PER_CELL: usize = 16;

/// A device of each account that had a session, with the `since_cursor` of its first feed load.
#[derive(Default)]
pub(super) struct Readers(FxHashMap<AccountKey, (Device, Option<Cursor>)>);

impl Readers {
    pub(super) fn add_reader(&mut self, device: &Device, feed_cursor: Option<Cursor>) {
        let (_, cursor) = self.0.entry(device.account).or_insert_with(|| (device.clone(), None));
        *cursor = cursor.or(feed_cursor);
    }
}

/// Waits until no outbox has had a backlog at either end of the lag limit, in which the other
/// entries and the expansions finish. Returns `false` if the cluster does not get there.
pub(super) async fn wait_until_settled(admin: &AdminClient, load_end: Timestamp) -> bool {
    let is_idle = |status: &ClusterStatus| status.is_serving() && status.outbox_age_ms == 0;
    let deadline = load_end + STALL_TIMEOUT;
    clock::sleep_until(load_end + COOLDOWN_DURATION).await;
    while is_idle(&admin.wait_for_status(deadline - clock::get_time(), is_idle).await) {
        tokio::time::sleep(CheckOptions::default().lag_limit).await;
        if is_idle(&admin.wait_for_status(Duration::ZERO, is_idle).await) {
            return true;
        }
    }
    false
}

pub(super) async fn read_deliveries(
    generator: &Generator,
    terminals: &[Rc<Terminal>],
    is_settled: bool,
) {
    generator.final_read_answered_at.set(clock::get_time());
    for terminal in terminals {
        generator.tasks.spawn_local(read_follower_feeds(terminal.clone(), is_settled));
    }
    stream::iter(generator.readers.take().0.into_values())
        .map(|(device, cursor)| {
            generator.tasks.spawn_local(read_account(device, cursor, is_settled))
        })
        .buffer_unordered(CONCURRENT_READERS_PER_GENERATOR)
        .count()
        .await;
    generator.tasks.wait().await;
}

async fn read_account(device: Device, feed_cursor: Option<Cursor>, is_settled: bool) {
    if is_settled {
        device.record_instant(Call::StartSettledReads, Reply::Done);
    }
    read_conversation_list(&device).await;
    let position = feed_cursor.map_or(SyncPosition::Newest, SyncPosition::Since);
    // The cursor has expired if the feed has dropped an entry that arrived after it.
    if read_feed(&device, position).await.is_none() {
        read_feed(&device, SyncPosition::Newest).await;
    }
}

pub(super) async fn read_conversation_list(device: &Device) {
    let (mut position, limit) = (SyncPosition::Newest, MAX_PAGE_ITEMS);
    loop {
        let list =
            ConversationRequest::ListConversations { position, limit, allow_unresolved: false };
        let response = read_until_answered(device, list.into()).await;
        let Some(Response::Conversations(page)) = response else { return };
        let Some(cursor) = page.next_cursor else { return };
        position = SyncPosition::Before(cursor);
    }
}

/// Reads pages from `position` to the end of the feed's entries. Returns `None` if one fails.
async fn read_feed(device: &Device, mut position: SyncPosition) -> Option<()> {
    let mut post_count = 0;
    loop {
        let request = PostRequest::GetFeed { position, limit: MAX_PAGE_ITEMS };
        let Response::Feed(page) = read_until_answered(device, request.into()).await? else {
            return None;
        };
        if page.has_more {
            post_count += page.items.decode().ok()?.len();
        }
        position = match (position, page.next_cursor) {
            _ if !page.has_more || post_count >= MAX_FEED_ENTRIES => return Some(()),
            (SyncPosition::Since(_), _) => SyncPosition::Since(page.since_cursor),
            (_, next_cursor) => SyncPosition::Before(next_cursor?),
        };
    }
}

async fn read_follower_feeds(terminal: Rc<Terminal>, is_settled: bool) {
    let Workload::Followers { celebrity_index, ref block, .. } = terminal.workload else { return };
    let load_feed = async |follower| {
        let device = create_follower_device(&terminal, celebrity_index, follower);
        if is_settled {
            device.record_instant(Call::StartSettledReads, Reply::Done);
        }
        read_feed(&device, SyncPosition::Newest).await;
    };
    stream::iter(block.list_accounts())
        .for_each_concurrent(MAX_CONCURRENT_FOLLOWERS_PER_CELL, load_feed)
        .await;
}
