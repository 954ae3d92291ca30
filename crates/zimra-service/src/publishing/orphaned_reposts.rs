//! Deletes a repost without a text at the first read after its original's deletion.
//!
//! No cell lists the reposts of a post, so each read checks the originals of those that it returns. The
//! deletion is an ordinary one: it reaches all feeds, and no outage of the original's cell undoes it.

use futures::future::join_all;
use zimra_protocol::api::Post;
use zimra_protocol::codec::{self, Encoded};
use zimra_protocol::{AccountKey, Error, PostId, PostKey};

use super::TakeDownPost;
use super::fetch::commit_heads;
use super::recent_posts::{RecentPost, read_recent_posts};
use super::relations::ReadHead;
use crate::Service;
use crate::accounts::IsDeleted;

/// The bytes before the id at the end of an encoded repost: no `attachments`, and `Some` for `repost_of`.
const REPOST_MARKER: [u8; 2] = [0, 1];

/// Returns the ids of the post in `body` and of its original, if it is a repost without a text.
pub(super) fn decode_textless_repost(body: &[u8]) -> Option<[PostId; 2]> {
    let (fields, _) = body.split_last_chunk::<{ size_of::<PostId>() }>()?;
    let post: Post = codec::decode(fields.ends_with(&REPOST_MARKER).then_some(body)?).ok()?;
    post.text.is_empty().then_some([post.post_id, post.repost_of?])
}

/// Removes from `bodies` the reposts without a text whose original is deleted, and deletes them. Keeps
/// those whose original is unreadable, or hidden by a suspension.
pub(super) async fn omit_orphaned_reposts(
    service: &Service,
    reader: AccountKey,
    bodies: &mut Vec<Encoded<Post>>,
) {
    let reposts = Vec::from_iter(bodies.iter().enumerate().filter_map(|(index, body)| {
        let ids = decode_textless_repost(body.as_bytes())?;
        let [repost, original] = ids.map(|id| service.shared.cipher.decrypt_post(id));
        Some((index, repost?, original?))
    }));
    if !reposts.is_empty() {
        for index in Box::pin(delete_orphans(service, reader, &reposts)).await.into_iter().rev() {
            bodies.remove(index);
        }
    }
}

/// Each of `reposts` is an index, a repost and its original. Returns the indexes with a deleted original.
async fn delete_orphans(
    service: &Service,
    reader: AccountKey,
    reposts: &[(usize, PostKey, PostKey)],
) -> Vec<usize> {
    let keys = Vec::from_iter(reposts.iter().map(|&(.., original)| original));
    let originals = read_recent_posts(service, reader, &keys).await.unwrap_or_default();
    let checks = reposts.iter().zip(originals).map(async |(&(index, repost, key), original)| {
        is_deleted(service, key.author, original).await.then_some(())?;
        // After a failure, the next read tries again.
        let deletion = delete_repost(service, reader, repost);
        _ = service.skip_if_unreachable(repost.author.cell, deletion).await;
        Some(index)
    });
    join_all(checks).await.into_iter().flatten().collect()
}

/// Returns whether `post` or its `author` is known to be deleted.
async fn is_deleted(service: &Service, author: AccountKey, post: RecentPost) -> bool {
    match post {
        RecentPost::Deleted => true,
        RecentPost::Hidden => {
            service.call_monitored_cell(author.cell, IsDeleted(author.index)).await.unwrap_or(false)
        }
        RecentPost::Found(_) | RecentPost::Unreachable => false,
    }
}

/// Deletes `repost`, and hides it in the feed of `reader`.
async fn delete_repost(
    service: &Service,
    reader: AccountKey,
    repost: PostKey,
) -> Result<(), Error> {
    let author = repost.author;
    service.call_monitored_cell(author.cell, TakeDownPost(repost)).await?;
    let head = service.call_monitored_cell(author.cell, ReadHead(author)).await?;
    commit_heads(service, reader, [(author, &head)]).await
}
