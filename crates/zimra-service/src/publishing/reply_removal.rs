//! Lets a post's author remove a reply from its list, and erases the links of removed and deleted replies.

use std::pin::pin;
use std::time::Duration;

use futures::future::{Either, select};
use zimra_protocol::api::Response;
use zimra_protocol::{CellId, Error, ErrorCode, PostId, PostKey, Timestamp};
use zimra_social::CellState;
use zimra_social::engagement::find_counts;
use zimra_social::publishing::{AppendReplyLink, EraseReplyLink, RemoveReplyLink, ReplyLink};
use zimra_social::streams::StreamKey;

use super::posts::decrypt_post;
use super::work_queue::drain_table;
use crate::Service;
use crate::records::KeyLookup;
use crate::writes::{Caller, WriteId, WriteOperation};

/// What a page that has read its posts can spend on their links.
const LOOKUP_TIMEOUT: Duration = Duration::from_millis(800);

/// Asks for the time at which a post of the called cell was created, even if it is deleted or hidden.
#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
pub struct ReadPostTime(PostKey);

pub(super) async fn read_post_time(
    service: &Service,
    &ReadPostTime(post): &ReadPostTime,
) -> Result<Option<Timestamp>, Error> {
    let record = service.read_record(StreamKey::Posts(post.author), post.sequence.into()).await?;
    Ok(record.map(|it| it.created_at))
}

pub(super) struct ReplyRemoval {
    parent: PostKey,
    reply: PostKey,
}

impl<'a> WriteOperation<'a> for ReplyRemoval {
    type Input = (PostId, PostId);
    type Identity = WriteId;

    fn prepare_write(
        caller: Caller<'a>,
        (post_id, reply_id): Self::Input,
    ) -> Result<(Self, WriteId), Error> {
        let (parent, reply) =
            (decrypt_post(caller.service, post_id)?, decrypt_post(caller.service, reply_id)?);
        if parent.author != caller.account {
            return Err(Error::new(
                ErrorCode::Forbidden,
                "only a post's author may remove its replies",
            ));
        }
        Ok((Self { parent, reply }, WriteId::from_request(caller)))
    }

    async fn apply_write(
        self,
        Caller { service, .. }: Caller<'a>,
        id: WriteId,
    ) -> Result<Response, Error> {
        let Self { parent, reply } = self;
        let create_error =
            || Error::new(ErrorCode::NotFound, "the post has no such reply").with_field("reply_id");
        // The key of the link has that time.
        let created_at = service.call_cell(reply.author.cell, ReadPostTime(reply)).await?;
        let link = ReplyLink { parent, reply, created_at: created_at.ok_or_else(create_error)? };
        if service
            .host
            .read_cell(parent.author.cell)?
            .publishing
            .pending_reply_links
            .contains_key(&link)
        {
            super::notices::append_reply_link(service, link).await?;
        }
        match service.look_up_key(StreamKey::Replies(parent), &link.to_record()).await? {
            KeyLookup::Found(..) => {
                service.propose_write(&id, RemoveReplyLink(link)).await.map(|_| Response::Done)
            }
            KeyLookup::AbsentThrough(_) => Err(create_error()),
        }
    }
}

/// Completes the queued removals of `cell`.
pub(super) async fn erase_links(service: &Service, cell: CellId) -> Result<(), Error> {
    let list_links = |state: &CellState| state.removed_reply_links.iter().map(|it| *it.0).collect();
    let erase_link = async |link: ReplyLink| {
        // The notice of a deletion can overtake that of its reply.
        let stream = StreamKey::Replies(link.parent);
        let stored = service.append_record(stream, link.to_record(), None, AppendReplyLink).await?;
        let sequence = stored.record.get_payload().map(|_| stored.sequence);
        service.propose_command(cell, EraseReplyLink { link, sequence }).await
    };
    drain_table(service, cell, list_links, erase_link, drop).await
}

/// Returns whether `link` has left the list of its local parent, or `None` if the archive does not answer.
pub(super) async fn check_removal(
    service: &Service,
    link: ReplyLink,
) -> Result<Option<bool>, Error> {
    {
        let state = service.host.read_cell(link.parent.author.cell)?;
        let is_queued = state.removed_reply_links.contains_key(&link);
        if is_queued || find_counts(&state, link.parent).is_some_and(|it| !it.has_removed_replies())
        {
            return Ok(Some(is_queued));
        }
    }
    let (stream, record) = (StreamKey::Replies(link.parent), link.to_record());
    match select(pin!(service.look_up_key(stream, &record)), service.sleep_for(LOOKUP_TIMEOUT))
        .await
    {
        Either::Left((Ok(KeyLookup::Found(_, record)), _)) => {
            Ok(Some(record.get_payload().is_none()))
        }
        Either::Left((Ok(KeyLookup::AbsentThrough(_)), _)) => Ok(Some(false)),
        Either::Left((Err(error), _)) if error.code == ErrorCode::NotHolder => Err(error),
        _ => Ok(None),
    }
}
