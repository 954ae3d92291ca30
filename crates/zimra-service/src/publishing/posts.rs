//! Creates, reads and deletes single posts.

use futures::future::try_join;
use serde::{Deserialize, Serialize};
use zimra_protocol::api::{Attachment, MediaPurpose, Post, Response};
use zimra_protocol::codec::{self, Encoded};
use zimra_protocol::limits::MAX_TEXT_BYTES;
use zimra_protocol::{AccountKey, Error, ErrorCode, MediaId, MediaKey, PostId, PostKey};
use zimra_social::engagement::{StoredCounts, find_counts};
use zimra_social::outbox::DeliveryClass;
use zimra_social::publishing::{
    CreatePost, PostContent, PostVersion, ReplyLink, Topic, build_deletion,
};
use zimra_social::streams::{Record, StreamKey};
use zimra_social::{Command, Outcome};

use super::activity_limits::admit_post;
use super::fetch::{commit_heads, encode_post, fetch_parent, fetch_posts, list_heads};
use super::orphaned_reposts::omit_orphaned_reposts;
use super::recent_posts::read_recent_posts;
use super::shown_counts::CountsRead;
use super::{cache_posts, notices, warming};
use crate::Service;
use crate::media::{
    RecordDeletion, append_with_files, check_text_with_attachments, decrypt_attachments,
};
use crate::outbox::check_backlog;
use crate::records::{AppendSearches, StoredRecord};
use crate::validation::check_size;
use crate::writes::{Caller, NewRecord, WriteId, WriteOperation};

fn create_not_found_error() -> Error {
    Error::new(ErrorCode::NotFound, "the post does not exist")
}

pub(super) fn decrypt_post(service: &Service, post_id: PostId) -> Result<PostKey, Error> {
    service.shared.cipher.decrypt_post(post_id).ok_or_else(create_not_found_error)
}

pub(super) struct PostCreation {
    reply_to: Option<PostKey>,
    attachments: Vec<Attachment<MediaKey>>,
}

impl<'a> WriteOperation<'a> for PostCreation {
    type Input = (&'a str, Option<PostId>, &'a [Attachment<MediaId>]);
    type Identity = (StreamKey, NewRecord);

    fn prepare_write(
        caller: Caller<'a>,
        (text, reply_to, attachments): Self::Input,
    ) -> Result<(Self, Self::Identity), Error> {
        check_text_with_attachments(text, attachments.len())?;
        let attachments = decrypt_attachments(caller, MediaPurpose::Post, attachments)?;
        let encoding = (!attachments.is_empty()).then(|| codec::encode(&attachments));
        let encoded_attachments = encoding.as_deref().unwrap_or_default();
        let reply_to = (reply_to.map(|post_id| decrypt_post(caller.service, post_id)).transpose())
            .map_err(|error| error.with_field("reply_to"))?;
        let record =
            NewRecord::new(caller, PostContent { reply_to, text, encoded_attachments }.to_body())?;
        Ok((Self { reply_to, attachments }, (StreamKey::Posts(caller.account), record)))
    }

    fn is_proposed_directly(&self) -> bool {
        self.reply_to.is_none()
    }

    async fn apply_write(
        self,
        Caller { service, .. }: Caller<'a>,
        (stream, record): Self::Identity,
    ) -> Result<Response, Error> {
        let record = record.into_record(service.host.get_time().wall);
        if self.attachments.is_empty() {
            return create_post(service, record, self.reply_to).await;
        }
        let creation = create_post(service, record.clone(), self.reply_to);
        Box::pin(append_with_files(service, (stream, record), &self.attachments, creation)).await
    }
}

async fn create_post(
    service: &Service,
    record: Record,
    reply_to: Option<PostKey>,
) -> Result<Response, Error> {
    match reply_to {
        Some(parent) => Box::pin(create_reply(service, record, parent)).await,
        None => {
            store_post(service, &StorePost { record, is_parent_missing: false, searches: None })
                .await
        }
    }
}

/// Holds the original.
pub(super) struct Repost(PostKey);

impl<'a> WriteOperation<'a> for Repost {
    type Input = (PostId, &'a str);
    type Identity = (StreamKey, NewRecord);

    fn prepare_write(
        caller: Caller<'a>,
        (post_id, text): Self::Input,
    ) -> Result<(Self, Self::Identity), Error> {
        check_size("text", text, MAX_TEXT_BYTES)?;
        let original =
            decrypt_post(caller.service, post_id).map_err(|it| it.with_field("repost_of"))?;
        let record = NewRecord::new(caller, PostContent::build_repost(original, text))?;
        Ok((Self(original), (StreamKey::Posts(caller.account), record)))
    }

    async fn apply_write(
        self,
        Caller { service, account, .. }: Caller<'a>,
        (stream, record): Self::Identity,
    ) -> Result<Response, Error> {
        let record = record.into_record(service.host.get_time().wall);
        let original = async { Ok(read_recent_posts(service, account, &[self.0]).await?.pop()) };
        let searches = service.search_earlier_copies(stream, &record);
        let (original, searches) = Box::pin(try_join(original, searches)).await?;
        let is_parent_missing = original.ok_or(ErrorCode::Internal)?.require_answer()?.is_none();
        let call = StorePost { record, is_parent_missing, searches: Some(searches) };
        service.call_cell(account.cell, call).await
    }
}

/// The reads may wait for distant satellites, so they overlap and no handoff repeats them.
async fn create_reply(
    service: &Service,
    record: Record,
    parent: PostKey,
) -> Result<Response, Error> {
    let author = record.sender;
    let searches = service.search_earlier_copies(StreamKey::Posts(author), &record);
    let (parent, searches) = try_join(fetch_parent(service, author, parent), searches).await?;
    // A repeat adds no link, and its sender may need it to resolve an unknown outcome.
    if !searches.is_repeat() {
        parent.capacity?;
    }
    let record = Record { created_at: service.host.get_time().wall, ..record };
    let call = StorePost {
        record,
        is_parent_missing: parent.post.body.is_none(),
        searches: Some(searches),
    };
    service.call_cell(author.cell, call).await
}

/// Asks the cell of its sender to append the post in `record`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StorePost {
    record: Record,
    is_parent_missing: bool,
    searches: Option<AppendSearches>,
}

pub(super) async fn store_post(service: &Service, call: &StorePost) -> Result<Response, Error> {
    let StorePost { ref record, is_parent_missing, ref searches } = *call;
    let content = PostContent::from_record(record).ok_or(ErrorCode::Internal)?;
    let (author, stream) = (record.sender, StreamKey::Posts(record.sender));
    let parent_cell = content.reply_to.map(|parent| parent.author.cell);
    check_backlog(service, author.cell, DeliveryClass::Bulk, None, parent_cell)?;
    admit_post(service, author, content)?;
    let build_command = |append| CreatePost { append, is_parent_missing };
    let stored =
        service.append_record(stream, record.clone(), searches.as_ref(), build_command).await?;
    let post = PostKey { author, sequence: stored.sequence as u32 };
    let body = encode_and_cache_post(service, post, content, &stored)?;
    if let Some(parent) = content.reply_to {
        // The author can read the reply list, so the link is committed before the acknowledgement.
        let link = ReplyLink { parent, reply: post, created_at: stored.record.created_at };
        Box::pin(notices::deliver_topic(service, author.cell, Topic::Reply(link))).await?;
    }
    Ok(Response::Post(body, Some(stored.receipt)))
}

/// Uses the request's `content`, because a retry gets its first result even after a deletion.
fn encode_and_cache_post(
    service: &Service,
    post: PostKey,
    content: PostContent<'_>,
    stored: &StoredRecord,
) -> Result<Encoded<Post>, Error> {
    let AccountKey { cell, index } = post.author;
    let state = service.host.peek_cell(cell).ok_or(ErrorCode::NotHolder)?;
    let author = service.get_local_summary(&state, index);
    let body = encode_post(service, (post, None), author, content, stored.record.created_at);
    let record = state.streams.get_tail_record(StreamKey::Posts(post.author), stored.sequence);
    let has_no_counts = find_counts(&state, post).map(StoredCounts::to_counts) == Some(None);
    if record.is_some_and(|record| record.get_payload().is_some())
        && has_no_counts
        && let Some(revision) = state.publishing.get_head(index).get_visible_revision()
    {
        let version = PostVersion { post, revision };
        cache_posts(service, [(version, body.as_bytes())]);
        warming::forward_posts(service, cell, None, [version]);
    }
    Ok(body)
}

pub(super) async fn get_post(
    service: &Service,
    reader: AccountKey,
    post: PostKey,
) -> Result<Encoded<Post>, Error> {
    let counts_read = CountsRead::from_reader(service, reader)?;
    let mut bodies = vec![read_visible_post(service, reader, post).await?];
    counts_read.commit_counts(service, &mut bodies).await?;
    omit_orphaned_reposts(service, reader, &mut bodies).await;
    bodies.pop().ok_or_else(create_not_found_error)
}

/// Reads a post whose counts `reader` will not see.
pub(super) async fn read_visible_post(
    service: &Service,
    reader: AccountKey,
    post: PostKey,
) -> Result<Encoded<Post>, Error> {
    let mut fetched = fetch_posts(service, [post]).await?;
    commit_heads(service, reader, list_heads(&fetched)).await?;
    let has_block = service.has_block(reader, post.author).await?;
    fetched.pop().and_then(|it| it.body).filter(|_| !has_block).ok_or_else(create_not_found_error)
}

pub(super) struct PostDeletion(PostKey);

impl<'a> WriteOperation<'a> for PostDeletion {
    type Input = PostId;
    type Identity = WriteId;

    fn prepare_write(caller: Caller<'a>, post_id: Self::Input) -> Result<(Self, WriteId), Error> {
        let post = decrypt_post(caller.service, post_id)?;
        if post.author != caller.account {
            return Err(Error::new(ErrorCode::Forbidden, "only its author may delete a post"));
        }
        Ok((Self(post), WriteId::from_request(caller)))
    }

    async fn apply_write(self, caller: Caller<'a>, id: WriteId) -> Result<Response, Error> {
        let propose = async |command| caller.service.propose_write(&id, command).await;
        delete_post(caller.service, self.0, Some(caller.account), propose).await?;
        Ok(Response::Done)
    }
}

/// Passes the command that deletes `post` and its files to `propose`. `caller` is `None` for an operator.
async fn delete_post(
    service: &Service,
    post: PostKey,
    caller: Option<AccountKey>,
    propose: impl AsyncFnOnce(Command) -> Result<Outcome, Error>,
) -> Result<(), Error> {
    let (stream, sequence) = (StreamKey::Posts(post.author), post.sequence.into());
    let record = service.read_record(stream, sequence).await?.ok_or_else(create_not_found_error)?;
    let content = PostContent::from_record(&record);
    let attachments = content.map(PostContent::list_attachments).unwrap_or_default();
    let command =
        content.map_or(Command::NoOperation, |it| build_deletion((post, record.created_at), it));
    let deletion = RecordDeletion { service, stream, sequence, caller };
    deletion.commit_deletion(command, (&attachments, None), propose).await
}

/// Asks the cell of its author to delete a post, for an operator or because its original is deleted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TakeDownPost(pub(crate) PostKey);

pub(crate) async fn take_down_post(
    service: &Service,
    &TakeDownPost(post): &TakeDownPost,
) -> Result<(), Error> {
    let propose = async |command| service.propose_with_query(post.author.cell, None, command).await;
    delete_post(service, post, None, propose).await
}
