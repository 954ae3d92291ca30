//! The likes of a celebrity's post, and the check of their count.

use std::rc::Rc;
use std::time::Duration;

use zimra_protocol::api::{PostRequest, Response};
use zimra_protocol::{AccountKey, ErrorCode, PostId};

use super::Terminal;
use super::celebrities::repeat_request;
use super::device::{Device, Label};
use crate::clock;
use crate::samples::{Sample, SampleKind};

/// A post may take 10 s to reach a cell, and that cell's last like 10 s to reach the post.
const COUNT_DELAY: Duration = Duration::from_secs(20);

/// Has each of `likers` like the post, at even intervals.
pub(super) async fn run_likes(
    terminal: &Rc<Terminal>,
    celebrity_index: usize,
    post_id: PostId,
    likers: Vec<AccountKey>,
) {
    let generator = &terminal.generator;
    let duration = generator.population.parameters.celebrities[celebrity_index].like_duration_s;
    let (start, interval) =
        (clock::get_time(), duration.to_duration() / likers.len().max(1) as u32);
    for (index, liker) in (0..).zip(likers) {
        let label = Label::new(SampleKind::Like, start + interval * index);
        clock::sleep_until(label.scheduled_at).await;
        let device = Device::new(terminal, liker);
        let request =
            device.create_request(PostRequest::SetLiked { post_id, is_liked: true }.into());
        generator.tasks.spawn_local(async move { repeat_request(&device, label, request).await });
    }
}

/// Reads the post, which was just stored, after its likes. A wrong count is an unexpected error.
pub(super) async fn check_like_count(author: &Device, celebrity_index: usize, post_id: PostId) {
    let generator = author.get_generator();
    let celebrity = &generator.population.parameters.celebrities[celebrity_index];
    let expected = celebrity.like_count.min(celebrity.follower_count);
    if expected == 0 {
        return;
    }
    // Only a sample from within the measurement counts.
    let label = Label::new(SampleKind::Other, clock::get_time());
    clock::sleep_until(label.scheduled_at + celebrity.like_duration_s.to_duration() + COUNT_DELAY)
        .await;
    let request = author.create_request(PostRequest::GetPost { post_id }.into());
    let like_count = match repeat_request(author, label.to_follow_up(), request).await {
        Ok(Response::Post(post, _)) => {
            post.decode().ok().and_then(|it| Some(it.counts?.like_count))
        }
        _ => None,
    };
    if like_count != Some(expected) {
        eprintln!("the like_count of {post_id} is {like_count:?}, expected {expected}");
        let sample = author.create_sample(label, label.scheduled_at);
        generator.write_sample(&Sample { error: Some(ErrorCode::Internal), ..sample });
    }
}
