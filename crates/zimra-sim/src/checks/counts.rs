//! [`SeenCounts`]: no read shows an account earlier counts of a post than one that ended before it began.

use rustc_hash::FxHashMap;
use zimra_protocol::api::{Post, Response};
use zimra_protocol::{AccountKey, PostId, Timestamp};

use super::Attempt;

/// By reader and post, each `version` that was the highest so far, with the end of its read.
#[derive(Default)]
pub(super) struct SeenCounts(FxHashMap<(AccountKey, PostId), Vec<(Timestamp, u32)>>);

impl SeenCounts {
    /// Checks and records the posts of an attempt that has ended at `end`.
    pub(super) fn check_attempt(
        &mut self,
        reader: AccountKey,
        attempt: &Attempt,
        end: Timestamp,
    ) -> Result<(), String> {
        for post in list_posts(attempt) {
            let version = post.counts.map_or(0, |it| it.version);
            let seen = self.0.entry((reader, post.post_id)).or_default();
            if let Some((_, earlier)) = seen.iter().rfind(|&&(time, _)| time < attempt.start)
                && version < *earlier
            {
                return Err(format!(
                    "{reader:?} read version {version} of the counts of {:?} after version {earlier}",
                    post.post_id
                ));
            }
            if seen.last().is_none_or(|&(_, highest)| highest < version) {
                seen.push((end, version));
            }
        }
        Ok(())
    }
}

/// The reply to a write has no counts.
fn list_posts(attempt: &Attempt) -> Vec<Post> {
    match &attempt.result {
        _ if attempt.request.operation.is_write() => Vec::new(),
        Some(Ok(Response::Feed(page))) => page.items.decode().unwrap_or_default(),
        Some(Ok(Response::Post(post, _))) => Vec::from_iter(post.decode()),
        Some(Ok(Response::Posts(page))) => page.items.iter().flat_map(|it| it.decode()).collect(),
        Some(Ok(Response::Notifications(page))) => {
            page.items.iter().filter_map(|it| it.post.clone()).collect()
        }
        _ => Vec::new(),
    }
}
