//! A celebrity's timed posts, and the followers who measure when each arrives.
//!
//! The first and the last follower of every cell poll their feeds. The final reads then check the
//! feed of every follower.

use std::rc::Rc;
use std::time::Duration;

use zimra_protocol::api::{Operation, PostRequest, Response, SyncPosition};
use zimra_protocol::limits::MAX_PAGE_ITEMS;
use zimra_protocol::{AccountKey, ErrorCode, PostId, PostKey, Timestamp};

use super::Terminal;
use super::device::{Device, Label};
use crate::clock;
use crate::population::AccountBlock;
use crate::samples::{Sample, SampleKind};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Longer than the promised lag, so that the history shows a late post.
const POLL_TIMEOUT: Duration = Duration::from_secs(20);
pub(super) const WHOLE_FEED: PostRequest =
    PostRequest::GetFeed { position: SyncPosition::Newest, limit: MAX_PAGE_ITEMS };

/// One scheduled post.
#[derive(Clone, Copy)]
struct TimedPost {
    id: PostId,
    label: Label,
}

fn list_posts(terminal: &Terminal, celebrity_index: usize) -> impl Iterator<Item = TimedPost> {
    let generator = &terminal.generator;
    let celebrities = &generator.population.parameters.celebrities;
    let author = get_author(terminal, celebrity_index);
    let earlier_count: usize =
        celebrities[..celebrity_index].iter().map(|it| it.post_times_s.len()).sum();
    celebrities[celebrity_index].post_times_s.iter().enumerate().map(move |(index, offset)| {
        let kind = SampleKind::FanOut((earlier_count + index) as u16);
        let time = generator.measurement.start + offset.to_duration();
        TimedPost {
            id: generator.cipher.encrypt_post(PostKey { author, sequence: index as u32 + 1 }),
            label: Label::new(kind, time).with_data_cell(author.cell),
        }
    })
}

fn get_author(terminal: &Terminal, celebrity_index: usize) -> AccountKey {
    terminal.generator.population.dedicated.celebrities[celebrity_index].author
}

pub(super) fn start_posts(terminal: &Rc<Terminal>, celebrity_index: usize) {
    terminal.connect();
    let device = Device::new(terminal, get_author(terminal, celebrity_index));
    for TimedPost { label, .. } in list_posts(terminal, celebrity_index) {
        let device = device.clone();
        terminal.generator.tasks.spawn_local(async move {
            let operation = device.generate_post(None, &mut device.terminal.create_rng(label.kind));
            clock::sleep_until(label.scheduled_at).await;
            device
                .execute_operation(Some(Label { kind: SampleKind::Post, ..label }), operation)
                .await
        });
    }
}

/// Starts the polling followers of `block`. When a post has reached the last of them, the first
/// `reply_count` followers reply to it.
pub(super) fn start_probes(
    terminal: &Rc<Terminal>,
    celebrity_index: usize,
    block: &AccountBlock,
    reply_count: u32,
) {
    terminal.connect();
    for post in list_posts(terminal, celebrity_index) {
        let mut followers = block.list_accounts();
        let probes = [followers.next(), followers.next_back()].into_iter().flatten();
        let probes: Vec<_> =
            probes.map(|it| create_follower_device(terminal, celebrity_index, it)).collect();
        let repliers = block.list_accounts().take(reply_count as usize);
        let tasks = &terminal.generator.tasks;
        let terminal = terminal.clone();
        tasks.spawn_local(async move {
            clock::sleep_until(post.label.scheduled_at).await;
            futures::future::join_all(probes.iter().map(|probe| poll_feed(probe, post))).await;
            for replier in repliers {
                start_reply(Device::new(&terminal, replier), post, clock::get_time());
            }
        });
    }
}

fn start_reply(device: Device, post: TimedPost, time: Timestamp) {
    let mut random = device.terminal.create_rng((device.account, post.label.kind));
    let tasks = device.get_generator().tasks.clone();
    tasks.spawn_local(async move { device.publish_post(Some(post.id), time, &mut random).await });
}

pub(super) fn create_follower_device(
    terminal: &Rc<Terminal>,
    celebrity_index: usize,
    follower: AccountKey,
) -> Device {
    let device = Device::new(terminal, follower);
    device.record_import(vec![get_author(terminal, celebrity_index)], Vec::new());
    device
}

/// Returns the posts in the feed of `follower`.
async fn load_whole_feed(follower: &Device) -> Vec<PostId> {
    match follower.execute_operation(None, Operation::Post(WHOLE_FEED)).await {
        Ok(Response::Feed(page)) => {
            page.items.decode().iter().flatten().map(|post| post.post_id).collect()
        }
        _ => Vec::new(),
    }
}

async fn poll_feed(follower: &Device, TimedPost { id, label }: TimedPost) {
    let mut ticks = tokio::time::interval(POLL_INTERVAL);
    let error = loop {
        ticks.tick().await;
        if load_whole_feed(follower).await.contains(&id) {
            break None;
        }
        if clock::get_time() > label.scheduled_at + POLL_TIMEOUT {
            break Some(ErrorCode::NotFound);
        }
    };
    let sample = Sample { error, ..follower.create_sample(label, clock::get_time()) };
    follower.get_generator().write_sample(&sample);
}
