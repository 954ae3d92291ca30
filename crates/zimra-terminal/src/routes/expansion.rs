//! `expand=true`: a second request to the satellite, for what the items of a page refer to.
//!
//! So a page without it costs what it did before. If that request fails, so does the page, because
//! an absent reference means that the reader cannot see it.

use zimra_client::api::{self, AccountRequest, Page, PostRequest};

use crate::caller::Caller;
use crate::model::{Conversation, ExpandQuery, Post};
use crate::problem::Result;

/// Adds the parents and originals of `posts`.
pub(super) async fn expand_posts(
    caller: Caller,
    query: &ExpandQuery,
    posts: &mut [Post],
) -> Result<()> {
    let references = posts.iter().filter(|_| query.is_expanded()).filter_map(Post::get_reference);
    let post_ids = Vec::from_iter(references);
    if !post_ids.is_empty() {
        let page = caller.execute::<Page<api::Post>>(PostRequest::GetPosts { post_ids }).await?;
        posts.iter_mut().for_each(|post| post.add_reference(&page.items));
    }
    Ok(())
}

/// Adds the senders of the groups' last messages.
pub(super) async fn expand_rows(
    caller: Caller,
    query: &ExpandQuery,
    rows: &mut [Conversation],
) -> Result<()> {
    let rows_to_expand = rows.iter().filter(|_| query.is_expanded());
    let account_ids = Vec::from_iter(rows_to_expand.filter_map(Conversation::get_group_sender));
    if !account_ids.is_empty() {
        let request = AccountRequest::GetAccounts { account_ids, handles: Vec::new() };
        let page = caller.execute::<Page<api::AccountSummary>>(request).await?;
        rows.iter_mut().for_each(|row| row.add_group_sender(&page.items));
    }
    Ok(())
}
