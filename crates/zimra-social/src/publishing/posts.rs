//! Posts and reply lists.

use serde::{Deserialize, Serialize};
use zimra_protocol::api::Attachment;
use zimra_protocol::{
    AccountKey, Error, ErrorCode, IdempotencyKey, MediaKey, PostKey, Timestamp, codec,
};

use super::feed::FormerEntries;
use super::{Author, Effect, Topic, publish_topic};
use crate::engagement::{self, Contribution};
use crate::streams::{Append, AppendOutcome, Body, Record, StreamKey};
use crate::{CellState, Effects};

/// The payload of a record in a [`StreamKey::Posts`] stream.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct PostContent<'a> {
    /// The post that this one replies to.
    pub reply_to: Option<PostKey>,
    /// The text.
    pub text: &'a str,
    /// The bytes that follow the other fields: none, or the encoding of a list of attachments, which
    /// in a repost is followed by the key of the original.
    #[serde(skip)]
    pub encoded_attachments: &'a [u8],
}

impl<'a> PostContent<'a> {
    /// Returns the content of `record`, or `None` if the post is deleted.
    pub fn from_record(record: &'a Record<impl AsRef<[u8]>>) -> Option<Self> {
        let mut payload = record.get_payload()?;
        let content = codec::decode_next(&mut payload).ok()?;
        Some(Self { encoded_attachments: payload, ..content })
    }

    /// Returns the files of the post.
    pub fn list_attachments(self) -> Vec<Attachment<MediaKey>> {
        let encoding = Some(self.encoded_attachments).filter(|it| !it.is_empty());
        encoding.and_then(|mut encoding| codec::decode_next(&mut encoding).ok()).unwrap_or_default()
    }

    /// Returns the post that this one reposts.
    pub fn get_original(self) -> Option<PostKey> {
        let mut encoding = Some(self.encoded_attachments).filter(|it| !it.is_empty())?;
        codec::decode_next::<Vec<Attachment<MediaKey>>>(&mut encoding).ok()?;
        Some(encoding).filter(|it| !it.is_empty()).and_then(|it| codec::decode(it).ok())
    }

    /// Returns the body of a record that reposts `original` with `text`.
    pub fn build_repost(original: PostKey, text: &str) -> Body {
        let encoding = codec::encode(&(Vec::<Attachment<MediaKey>>::new(), original));
        PostContent { reply_to: None, text, encoded_attachments: &encoding }.to_body()
    }

    /// Returns the body of a record with this content.
    pub fn to_body(self) -> Body {
        let mut payload =
            Vec::with_capacity(codec::measure_size(&self) + self.encoded_attachments.len());
        codec::encode_into(&self, &mut payload);
        payload.extend_from_slice(self.encoded_attachments);
        Body::Payload(payload.into())
    }
}

/// Appends a post to the stream of its sender, and to the sender's own feed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CreatePost {
    /// A record whose payload is a [`PostContent`].
    pub append: Append,
    /// Whether the parent or original is a deleted or unknown post. A retry succeeds regardless.
    pub is_parent_missing: bool,
}

/// Deletes a post, which the handler has just read.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeletePost(pub PostKey);

/// Like [`DeletePost`], for a reply or repost, which then leaves its count.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeleteCountedPost(pub PostKey, pub Contribution);

/// Returns the command that deletes `post`, given with its creation time, whose live record has `content`.
pub fn build_deletion(post: (PostKey, Timestamp), content: PostContent<'_>) -> crate::Command {
    match Contribution::from_content(post, content, false) {
        Some(contribution) => DeleteCountedPost(post.0, contribution).into(),
        None => DeletePost(post.0).into(),
    }
}

/// An element of a post's reply list.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ReplyLink {
    /// The post that was replied to.
    pub parent: PostKey,
    /// The reply.
    pub reply: PostKey,
    /// The creation time of the reply.
    pub created_at: Timestamp,
}

impl ReplyLink {
    /// Returns the record for the parent's [`StreamKey::Replies`] stream. Its key is unique for
    /// the reply and ordered by time, so a new link rarely needs an archive check.
    pub fn to_record(self) -> Record {
        let key = u128::from(self.created_at.0 / 1000) << 80 | u128::from(self.reply.sequence);
        Record {
            sender: self.reply.author,
            idempotency_key: Some(IdempotencyKey::TimeOrdered(key.to_be_bytes())),
            created_at: self.created_at,
            body: Body::Payload(codec::encode(&self.reply.sequence)),
        }
    }

    /// Returns the reply that a result of [`Self::to_record`] refers to, even if that is a tombstone now.
    pub fn decode_reply(record: &Record) -> Option<PostKey> {
        let sequence = match (record.get_payload(), &record.idempotency_key) {
            (Some(payload), _) => codec::decode(payload).ok()?,
            (None, Some(IdempotencyKey::TimeOrdered(key))) => u128::from_be_bytes(*key) as u32,
            (None, _) => return None,
        };
        Some(PostKey { author: record.sender, sequence })
    }
}

/// Appends the record of a [`ReplyLink`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AppendReplyLink(pub Append);

/// Removes a pending reply link, which is now in its reply list.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FinishReplyLink(pub ReplyLink);

pub(super) fn create_post(
    state: &mut CellState,
    CreatePost { append, is_parent_missing }: CreatePost,
    effects: &mut Effects,
) -> Result<AppendOutcome, Error> {
    let Record { sender, created_at, .. } = append.record;
    state.accounts.require_account(sender.index)?;
    let record =
        Record { idempotency_key: None, body: append.record.body.clone(), ..append.record };
    let content = PostContent::from_record(&record).unwrap_or_default();
    let reply_to = content.reply_to;
    let permission = match reply_to.or_else(|| content.get_original()) {
        Some(_) if is_parent_missing => {
            let field = if reply_to.is_some() { "reply_to" } else { "repost_of" };
            Err(Error::new(ErrorCode::NotFound, format!("{field} names no post")).with_field(field))
        }
        Some(parent) if state.publishing.is_blocked_between(sender.index, parent.author) => {
            Err(ErrorCode::Blocked.into())
        }
        _ => Ok(()),
    };
    let outcome = state.streams.append_record(append, permission, state.clock)?;
    if let AppendOutcome::Appended(sequence) = outcome {
        let reply = PostKey { author: sender, sequence: sequence as u32 };
        update_author(state, sender.index, |author| {
            author.head.record_post(reply.sequence);
            author.post_count += 1;
        });
        if let Some(parent) = reply_to {
            publish_topic(state, Topic::Reply(ReplyLink { parent, reply, created_at }), 0);
        }
        if state.clock.get_rules() >= crate::Rules::V0_6 {
            engagement::record_post(state, (reply, created_at), content, effects);
        }
    }
    Ok(outcome)
}

/// Returns whether the post was live.
pub(super) fn delete_post(state: &mut CellState, DeletePost(post): DeletePost) -> bool {
    // The archive can lose an erasure together with its batch, while the head keeps it.
    let is_repeat = state.publishing.get_head(post.author.index).is_deleted(post.sequence);
    if (!is_repeat || state.clock.get_rules() >= crate::Rules::V0_5)
        && state.streams.delete_record(StreamKey::Posts(post.author), post.sequence.into())
    {
        update_author(state, post.author.index, |author| {
            author.head.record_deletion(post.sequence);
            author.post_count = author.post_count.saturating_sub((!is_repeat).into());
        });
        crate::messaging::publish_revision(state, post.author.index);
        return !is_repeat;
    }
    false
}

/// Invalidates the cached posts of the account `index`, which contain its display name. The revision is
/// also the version of that name in conversation lists.
pub(crate) fn handle_display_name_changed(state: &mut CellState, index: u32) {
    if state.publishing.get_head(index).sequence > 0
        || state.clock.get_rules() >= crate::Rules::V0_5
    {
        update_author(state, index, |author| author.head.revision += 1);
    }
}

/// Hides or shows all posts of the account `index`, in every feed and for every other read.
pub(crate) fn set_author_hidden(state: &mut CellState, index: u32, is_hidden: bool) {
    if state.publishing.get_head(index).is_hidden() != is_hidden {
        update_author(state, index, |author| {
            author.head.set_hidden(is_hidden);
            author.head.revision += 1;
        });
    }
}

/// Changes an author's head, delivers it to the author's own feed, and publishes it.
fn update_author(state: &mut CellState, index: u32, change_author: impl FnOnce(&mut Author)) {
    let key = AccountKey { cell: state.cell, index };
    let author = state.publishing.authors.get_or_default(index);
    let floor = state.streams.gaps.get_floor(StreamKey::Posts(key)) as u32;
    author.head.raise_to_floor(floor, state.clock.get_rules());
    let first_unsent_sequence = u64::from(author.head.sequence.max(floor)) + 1;
    change_author(author);
    let former_entries = FormerEntries::from_rules(state.clock.get_rules());
    let histories = &mut state.follow_histories;
    state.publishing.feeds.activate_source(
        index,
        key,
        (&author.head, super::BACKFILL_POST_COUNT),
        former_entries,
        histories,
    );
    if author.follower_cells.len() > 0 {
        publish_topic(state, Topic::Head { author_index: index }, first_unsent_sequence);
    }
}

pub(super) fn append_reply_link(
    state: &mut CellState,
    append: Append,
    effects: &mut Effects,
) -> Result<AppendOutcome, Error> {
    let stream = append.stream;
    let outcome = state.streams.append_record(append, Ok(()), state.clock)?;
    if let (AppendOutcome::Appended(_), StreamKey::Replies(parent)) = (&outcome, stream) {
        engagement::record_link(state, parent, 0, effects);
    }
    Ok(outcome)
}

pub(super) fn record_reply_link(state: &mut CellState, link: ReplyLink, effects: &mut Effects) {
    let stream = StreamKey::Replies(link.parent);
    let append = Append { stream, record: link.to_record(), checked_sequence: 0 };
    if append_reply_link(state, append, effects) == Ok(AppendOutcome::NeedsArchiveCheck) {
        state.publishing.pending_reply_links.insert(link, ());
        effects.push(crate::Effect::Publishing(Effect::ReplyLinkPending));
    }
}

/// Returns a function from a number to that of the newest post of `author` up to it, or to 0.
pub fn build_post_finder(state: &CellState, author: AccountKey) -> impl Fn(u32) -> u32 + use<> {
    let stream = StreamKey::Posts(author);
    let last_sequence = state.streams.get_last_sequence(stream);
    let gaps = Vec::from_iter(state.streams.gaps.list_sequences(stream));
    move |sequence| {
        let sequence = last_sequence.min(sequence.into());
        gaps.iter().find(|gap| gap.contains(&sequence)).map_or(sequence, |gap| gap.start - 1) as u32
    }
}
