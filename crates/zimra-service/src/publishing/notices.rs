//! Sends and receives the notices of publishing topics, and the bodies that accompany new posts.

use serde::{Deserialize, Serialize};
use zimra_protocol::limits::DEFAULT_PAGE_ITEMS;
use zimra_protocol::{AccountKey, CellId, Error, ErrorCode, PostKey};
use zimra_social::CellState;
use zimra_social::engagement::find_counts;
use zimra_social::outbox::{self, ApplyNotices, Versions};
use zimra_social::publishing::{
    AppendReplyLink, Notice, PostContent, PostVersion, ReplyLink, Topic, build_notice,
};
use zimra_social::streams::StreamKey;

use super::fetch::encode_post;
use super::{cache_posts, warming};
use crate::Service;
use crate::outbox::{Attachment, Envelope};
use crate::post_bodies::Bodies;
use crate::steps::STEP_BYTES;

pub(crate) fn build_envelopes(
    service: &Service,
    state: &CellState,
    topic: Topic,
    versions: Versions,
    destination: Option<CellId>,
    includes_bodies: bool,
    envelopes: &mut Vec<Envelope>,
) {
    let topic = match (topic, destination) {
        (Topic::Head { author_index }, Some(destination)) => {
            Topic::MissedHead { author_index, destination }
        }
        _ => topic,
    };
    let (notice, mut destinations) = build_notice(state, topic, versions.first);
    if let Topic::Counts { .. } = topic {
        destinations.retain(|&cell| destination.is_none_or(|it| it == cell));
    }
    let bodies = match &notice {
        Notice::Head(author, head) if includes_bodies => (head.get_visible_revision())
            .and_then(|revision| encode_new_posts(service, state, *author, revision, versions)),
        _ => None,
    };
    envelopes.push(Envelope {
        notice: outbox::Notice::Publishing(notice),
        attachment: bodies.map(Attachment::Publishing),
        destinations: destinations.into(),
    });
}

/// Encodes the newest posts of `author` within `sequences`, as far as they are in the cell.
fn encode_new_posts(
    service: &Service,
    state: &CellState,
    author: AccountKey,
    revision: u32,
    sequences: Versions,
) -> Option<Bodies> {
    let mut bodies = Bodies::default();
    let stream = StreamKey::Posts(author);
    let records = state.streams.list_tail_records(stream, sequences.first..=sequences.last);
    for (sequence, record) in records.rev().take(DEFAULT_PAGE_ITEMS as usize) {
        if bodies.get_size_bytes() < STEP_BYTES
            && let Some(content) = PostContent::from_record(&record)
            && let post = (PostKey { author, sequence: sequence as u32 })
            && let Some(counts) = find_counts(state, post)
        {
            let summary = service.get_local_summary(state, author.index);
            let body = encode_post(
                service,
                (post, counts.to_counts()),
                summary,
                content,
                record.created_at,
            );
            bodies.push(PostVersion { post, revision }, body.as_bytes());
        }
    }
    (!bodies.is_empty()).then_some(bodies)
}

/// Caches the new posts of one author if one of its followers in `destinations` is active.
pub(crate) fn accept_attachment(
    service: &Service,
    notice: &outbox::Notice,
    bodies: &Bodies,
    destinations: &[CellId],
) {
    // Version 0.6.0 attaches posts to a hidden head.
    if matches!(notice, outbox::Notice::Publishing(Notice::Head(_, head)) if head.is_hidden()) {
        return;
    }
    let Some((PostVersion { post, .. }, _)) = bodies.iter().next() else { return };
    let now = service.host.get_time().monotonic;
    let (mut is_cached, mut warmed_successor) = (false, None);
    for &cell in destinations {
        let successor = service.publishing.handoffs.borrow().get_successor(cell);
        if is_cached && (successor.is_none() || successor == warmed_successor) {
            continue;
        }
        let has_active_follower = match service.host.peek_cell(cell) {
            Some(state) => {
                let followers = state.publishing.feeds.list_followers(post.author);
                let indexes = followers.map(|follower| follower.index);
                service.publishing.readers.borrow().is_any_active(cell, indexes, now)
            }
            // The replica was retired after its handoff, so the followers are unknown.
            None => successor.is_some(),
        };
        if has_active_follower {
            cache_posts(service, bodies.iter());
            warming::forward_posts(service, cell, None, bodies.iter().map(|(version, _)| version));
            (is_cached, warmed_successor) = (true, successor);
        }
    }
}

/// Commits a notice in the called cell.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CommitNotice(pub(super) Notice);

/// Commits the current notice of `topic` at its destination, ahead of the outbox of `cell`. The
/// write that published `topic` is already stored, so no failure is reported as a refusal.
pub(super) async fn deliver_topic(
    service: &Service,
    cell: CellId,
    topic: Topic,
) -> Result<(), Error> {
    let (notice, destinations) = {
        let state = service.host.read_cell(cell)?;
        let (notice, mut destinations) = build_notice(&state, topic, u64::MAX);
        // The late retry of a reply would otherwise search the archive of its parent's cell too.
        let topic = outbox::Topic::Publishing(topic);
        destinations.retain(|&destination| !state.outbox.is_delivered(topic, destination));
        (notice, destinations)
    };
    for destination in destinations {
        let result = service.call_cell(destination, CommitNotice(notice.clone())).await;
        result.map_err(|_| ErrorCode::OutcomeUnknown)?;
    }
    Ok(())
}

pub(super) async fn commit_notice(
    service: &Service,
    cell: CellId,
    CommitNotice(notice): &CommitNotice,
) -> Result<(), Error> {
    if let Notice::Reply(link) = notice {
        return append_reply_link(service, *link).await;
    }
    let notices = vec![outbox::Notice::Publishing(notice.clone())];
    service.propose_command(cell, ApplyNotices(notices)).await
}

/// Appends `link` to its reply list exactly once, searching the archive if necessary.
pub(super) async fn append_reply_link(service: &Service, link: ReplyLink) -> Result<(), Error> {
    let stream = StreamKey::Replies(link.parent);
    service.append_record(stream, link.to_record(), None, AppendReplyLink).await.map(drop)
}
