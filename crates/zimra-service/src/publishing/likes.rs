//! Likes. The liker's cell commits one alone, and calls the author's only if the post is not cached.

use futures::future::try_join3;
use zimra_protocol::api::{LikeChange, Page, PageQuery, Response};
use zimra_protocol::{AccountKey, CursorKind, Error, ErrorCode, PostId, PostKey, Timestamp};
use zimra_social::ConflictSource;
use zimra_social::engagement::{
    Contribution, CountKind, SetLiked, build_like_record, find_recent_like,
};
use zimra_social::streams::{ResultKind, StreamKey};

use super::activity_limits::admit_activity;
use super::lists::read_newest_records;
use super::posts::decrypt_post;
use super::recent_posts::read_recent_posts;
use crate::Service;
use crate::writes::{Caller, WriteId, WriteOperation};

pub(super) struct LikeUpdate {
    post: PostKey,
    is_liked: bool,
}

/// A fingerprint would add 12 bytes a like to every handoff, so the opposite result shows a conflict.
fn identify_like(caller: Caller<'_>, post: PostKey, is_liked: bool) -> WriteId {
    WriteId::new(caller, ResultKind::Changes, |key| (key, "like", post, is_liked))
}

impl<'a> WriteOperation<'a> for LikeUpdate {
    type Input = (PostId, bool);
    type Identity = WriteId;

    fn prepare_write(
        caller: Caller<'a>,
        (post_id, is_liked): Self::Input,
    ) -> Result<(Self, WriteId), Error> {
        let post = decrypt_post(caller.service, post_id)?;
        Ok((Self { post, is_liked }, identify_like(caller, post, is_liked)))
    }

    fn is_proposed_directly(&self) -> bool {
        true
    }

    async fn apply_write(self, caller: Caller<'a>, id: WriteId) -> Result<Response, Error> {
        let (Caller { service, account, .. }, Self { post, is_liked }) = (caller, self);
        let read_post_and_like = async {
            let result = read_recent_posts(service, account, &[post]).await?.pop();
            let body = result.ok_or(ErrorCode::Internal)?.require_answer()?;
            let post_time = body.and_then(|it| it.decode().ok()).map(|it| it.created_at);
            Ok((post_time, look_up_like(service, account, post, post_time).await?))
        };
        let ids = [id, identify_like(caller, post, !is_liked)];
        let [search, opposite_search] = ids.each_ref().map(|it| service.search_archived_result(it));
        // Each of the four may take round trips to distant satellites.
        let ((post_time, mut lookup), query, opposite_query) =
            try_join3(read_post_and_like, search, opposite_search).await?;
        admit_activity(service, account, post.author.cell)?;
        loop {
            let (was_liked, checked_sequence) = lookup;
            let (index, now) = (account.index, service.host.get_time().wall);
            let command =
                SetLiked { index, post, post_time, is_liked, was_liked, checked_sequence, now };
            let (queries, source) =
                ([query.clone(), opposite_query.clone()], ConflictSource::OppositeWrite);
            match service.propose_exclusive(account.cell, queries, source, command).await {
                Err(error)
                    if error.code == ErrorCode::Unavailable
                        && is_outdated(service, account, checked_sequence) =>
                {
                    lookup = look_up_like(service, account, post, post_time).await?;
                }
                result => return result.map(|_| Response::Done),
            }
        }
    }
}

/// Returns whether records after `checked_sequence` have been archived, which needs another search.
fn is_outdated(service: &Service, liker: AccountKey, checked_sequence: u64) -> bool {
    let (state, stream) = (service.host.peek_cell(liker.cell), StreamKey::Contributions(liker));
    state.is_some_and(|it| checked_sequence < it.streams.get_archived_sequence(stream))
}

/// Returns the `was_liked` and `checked_sequence` of a [`SetLiked`].
async fn look_up_like(
    service: &Service,
    liker: AccountKey,
    post: PostKey,
    post_time: Option<Timestamp>,
) -> Result<(Option<bool>, u64), Error> {
    let Some(post_time) = post_time else { return Ok((None, u64::MAX)) };
    let (stream, probe) =
        (StreamKey::Contributions(liker), build_like_record(liker, post, post_time));
    {
        let state = service.host.read_cell(liker.cell)?;
        let was_liked = find_recent_like(&state, &probe);
        if was_liked.is_some() || !state.streams.may_have_archived_key(stream, &probe) {
            return Ok((was_liked, state.streams.get_last_sequence(stream)));
        }
    }
    let (found, checked_sequence) = Box::pin(service.find_key(stream, &probe)).await?;
    let contribution = found.and_then(|(_, record)| Contribution::from_record(&record?));
    Ok((contribution.map(|it| it.is_added), checked_sequence))
}

pub(crate) async fn list_likes(
    service: &Service,
    reader: AccountKey,
    query: PageQuery,
) -> Result<Page<LikeChange>, Error> {
    let stream = StreamKey::Contributions(reader);
    let Page { items, next_cursor } =
        read_newest_records(service, (stream, CursorKind::Likes), query).await?;
    let changes = items.iter().filter_map(|(_, record)| {
        let Contribution { post, kind, is_added, .. } = Contribution::from_record(record)?;
        let (post_id, created_at) = (service.shared.cipher.encrypt_post(post), record.created_at);
        (kind == CountKind::Likes).then_some(LikeChange { post_id, is_liked: is_added, created_at })
    });
    Ok(Page { items: changes.collect(), next_cursor })
}
