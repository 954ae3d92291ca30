//! A celebrity's timed posts, and the followers who measure when each arrives.
//!
//! The first and the last follower of every cell poll their feeds. The final reads then check the
//! feed of every follower. They recognize a post by the start of its text, because its id depends on
//! which earlier posts were stored.

use std::rc::Rc;
use std::time::Duration;

use zimra_protocol::api::{Operation, PostRequest, Request, Response, SyncPosition};
use zimra_protocol::limits::{MAX_PAGE_ITEMS, MAX_TEXT_BYTES};
use zimra_protocol::{AccountKey, Error, ErrorCode, PostId, Timestamp};

use super::Terminal;
use super::device::{Device, Label};
use super::likes;
use super::writes::WriteSteps;
use crate::clock;
use crate::population::AccountBlock;
use crate::random::generate_text;
use crate::samples::{Sample, SampleKind};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Longer than the promised lag, so that the history shows a late post.
const POLL_TIMEOUT: Duration = Duration::from_secs(20);
const WHOLE_FEED: PostRequest =
    PostRequest::GetFeed { position: SyncPosition::Newest, limit: MAX_PAGE_ITEMS };

/// One scheduled post.
#[derive(Clone, Copy)]
struct TimedPost {
    /// Counted across the scenario.
    number: u16,
    label: Label,
}

impl TimedPost {
    /// No generated text contains it.
    fn format_prefix(self) -> String {
        format!("#{} ", self.number)
    }

    fn has_timed_out(self) -> bool {
        clock::get_time() > self.label.scheduled_at + POLL_TIMEOUT
    }
}

fn list_posts(terminal: &Terminal, celebrity_index: usize) -> impl Iterator<Item = TimedPost> {
    let generator = &terminal.generator;
    let celebrities = &generator.population.parameters.celebrities;
    let author = get_author(terminal, celebrity_index);
    let earlier_count: usize =
        celebrities[..celebrity_index].iter().map(|it| it.post_times_s.len()).sum();
    celebrities[celebrity_index].post_times_s.iter().enumerate().map(move |(index, offset)| {
        let number = (earlier_count + index) as u16;
        let time = generator.measurement.start + offset.to_duration();
        let label = Label::new(SampleKind::FanOut(number), time).with_data_cell(author.cell);
        TimedPost { number, label }
    })
}

fn get_author(terminal: &Terminal, celebrity_index: usize) -> AccountKey {
    terminal.generator.population.dedicated.celebrities[celebrity_index].author
}

pub(super) fn start_posts(terminal: &Rc<Terminal>, celebrity_index: usize) {
    terminal.connect();
    let device = Device::new(terminal, get_author(terminal, celebrity_index));
    for post in list_posts(terminal, celebrity_index) {
        terminal.generator.tasks.spawn_local(publish_post(device.clone(), celebrity_index, post));
    }
}

/// Repeats the request after a retry signal, for as long as the followers poll.
async fn publish_post(author: Device, celebrity_index: usize, post: TimedPost) {
    let size = author.get_generator().population.parameters.post_bytes;
    let text = generate_text(size, &mut author.terminal.create_rng(post.label.kind));
    let mut text = post.format_prefix() + &text;
    text.truncate(MAX_TEXT_BYTES);
    let label = Label { kind: SampleKind::Post, ..post.label };
    clock::sleep_until(label.scheduled_at).await;
    let request = author.create_request(
        PostRequest::CreatePost { text, reply_to: None, attachments: Vec::new() }.into(),
    );
    if let Ok(Response::Post(body, _)) = repeat_request(&author, label, request).await
        && let Ok(body) = body.decode()
    {
        likes::check_like_count(&author, celebrity_index, body.post_id).await;
    }
}

/// Repeats `request` after each retry signal, until `POLL_TIMEOUT` after its scheduled time.
pub(super) async fn repeat_request(
    device: &Device,
    mut label: Label,
    request: Request,
) -> Result<Response, Error> {
    let deadline = label.scheduled_at + POLL_TIMEOUT;
    loop {
        match device.execute_request(Some(label), request.clone()).await {
            Err(error) if error.code.is_retryable() && clock::get_time() <= deadline => {
                let delay = Duration::from_millis(error.retry_after_ms.into());
                tokio::time::sleep(POLL_INTERVAL + delay).await;
                label = label.to_follow_up();
            }
            result => return result,
        }
    }
}

/// Starts the polling followers of `block`. When a post has reached the last of them, the first
/// `reply_count` followers reply to it, and the first `like_count` start to like it.
pub(super) fn start_probes(
    terminal: &Rc<Terminal>,
    celebrity_index: usize,
    block: &AccountBlock,
    [reply_count, like_count]: [u32; 2],
) {
    terminal.connect();
    for post in list_posts(terminal, celebrity_index) {
        let mut followers = block.list_accounts();
        let probes = [followers.next(), followers.next_back()].into_iter().flatten();
        let probes: Vec<_> =
            probes.map(|it| create_follower_device(terminal, celebrity_index, it)).collect();
        let repliers = block.list_accounts().take(reply_count as usize);
        let likers = Vec::from_iter(block.list_accounts().take(like_count as usize));
        let tasks = &terminal.generator.tasks;
        let terminal = terminal.clone();
        tasks.spawn_local(async move {
            clock::sleep_until(post.label.scheduled_at).await;
            let polls = futures::future::join_all(probes.iter().map(|it| poll_feed(it, post)));
            let Some(post_id) = polls.await.into_iter().flatten().next() else { return };
            for replier in repliers {
                start_reply(Device::new(&terminal, replier), post, post_id, clock::get_time());
            }
            likes::run_likes(&terminal, celebrity_index, post_id, likers).await;
        });
    }
}

fn start_reply(device: Device, post: TimedPost, post_id: PostId, time: Timestamp) {
    let mut random = device.terminal.create_rng((device.account, post.label.kind));
    let (generator, label) =
        (device.terminal.generator.clone(), Label::new(SampleKind::Other, time));
    let reply = device.create_post(Some(post_id), &mut random);
    let steps = WriteSteps::sample(&generator.plan.scenario.load, &mut random);
    generator.tasks.spawn_local(device.execute_write(label, reply, steps, random));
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

/// Returns the id of `post` if it is in the feed of `follower`.
async fn find_post(follower: &Device, post: TimedPost) -> Option<PostId> {
    let response = follower.execute_operation(None, Operation::Post(WHOLE_FEED)).await;
    let Ok(Response::Feed(page)) = response else { return None };
    let (posts, prefix) = (page.items.decode().ok()?, post.format_prefix());
    posts.iter().find(|other| other.text.starts_with(&prefix)).map(|other| other.post_id)
}

async fn poll_feed(follower: &Device, post: TimedPost) -> Option<PostId> {
    let mut ticks = tokio::time::interval(POLL_INTERVAL);
    let post_id = loop {
        ticks.tick().await;
        let post_id = find_post(follower, post).await;
        if post_id.is_some() || post.has_timed_out() {
            break post_id;
        }
    };
    let error = post_id.is_none().then_some(ErrorCode::NotFound);
    let sample = Sample { error, ..follower.create_sample(post.label, clock::get_time()) };
    follower.get_generator().write_sample(&sample);
    post_id
}
