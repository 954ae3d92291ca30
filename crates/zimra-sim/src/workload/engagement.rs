//! Likes, reposts, notifications and invitations, and the counts that the final reads must show.

use std::collections::{BTreeMap, BTreeSet};

use zimra_protocol::api::{
    ConversationRequest, NotificationKind, PageQuery, Post, PostRequest, Response,
};
use zimra_protocol::limits::MAX_PAGE_ITEMS;
use zimra_protocol::{AccountId, PostId};

use super::Session;
use super::read_back::check_equal;
use crate::simulation::Simulation;

impl Session {
    /// Makes one request at a time, and repeats each like until it is answered. So the account's
    /// likes are known exactly.
    pub(super) async fn run_engagement_actions(&self) -> Result<(), String> {
        let simulation = &self.device.simulation;
        let (random, workload) = (&simulation.random, &simulation.workload);
        while !workload.is_stopping.get() {
            let interval_ms = 2 * simulation.parameters.max_action_interval_ms;
            simulation.sleep_for(random.draw_duration(0..interval_ms)).await;
            simulation.wait_until(|| !simulation.cluster.borrow().is_stopped()).await;
            if let Some(request) = self.build_invite_request() {
                self.perform_request(self.device.build_request(request)).await?;
                continue;
            }
            // The first posts get many likes, also once they are archived.
            let length = workload.posts.borrow().len().min(random.choose_item(&[3, usize::MAX]));
            let Some(post_id) = random.try_choose_item(&workload.posts.borrow()[..length]) else {
                continue;
            };
            let request = match random.draw_number(0..10) {
                0 => PostRequest::Repost { post_id, text: self.generate_text() },
                1 => PostRequest::GetPosts { post_ids: vec![post_id] },
                2 => PostRequest::ListNotifications { page: PageQuery { cursor: None, limit: 5 } },
                _ => {
                    self.set_liked(post_id, random.draw_bool(0.7)).await?;
                    continue;
                }
            };
            self.perform_request(self.device.build_request(request)).await?;
        }
        Ok(())
    }

    fn build_invite_request(&self) -> Option<ConversationRequest> {
        let Simulation { random, workload, .. } = &*self.device.simulation;
        match random.draw_number(0..20) {
            0 => {
                let ids = Vec::from_iter(self.user.conversations.borrow().keys().copied());
                let conversation_id = random.try_choose_item(&ids)?;
                Some(ConversationRequest::CreateInvite { conversation_id })
            }
            1 => Some(ConversationRequest::AcceptInvite {
                token: *workload.invites.borrow().last()?,
            }),
            _ => None,
        }
    }

    async fn set_liked(&self, post_id: PostId, is_liked: bool) -> Result<(), String> {
        let like = (post_id, self.user.account_id);
        if self.device.execute_operation(PostRequest::SetLiked { post_id, is_liked }).await.is_ok()
        {
            let mut likes = self.device.simulation.workload.likes.borrow_mut();
            likes.retain(|&other| other != like);
            likes.extend(is_liked.then_some(like));
        }
        Ok(())
    }

    /// Returns the items of all pages of a list.
    async fn read_pages<T>(
        &self,
        build_request: impl Fn(PageQuery) -> PostRequest,
        open_page: impl Fn(Response) -> Option<(Vec<T>, Option<zimra_protocol::Cursor>)>,
    ) -> Result<Vec<T>, String> {
        let (mut items, mut cursor) = (Vec::new(), None);
        loop {
            let request = build_request(PageQuery { cursor, limit: MAX_PAGE_ITEMS });
            let page =
                self.device.execute_operation(request.clone()).await.ok().and_then(&open_page);
            let (page, next) = page.ok_or_else(|| format!("the final read {request:?} failed"))?;
            items.extend(page);
            cursor = next;
            if cursor.is_none() {
                return Ok(items);
            }
        }
    }

    /// Compares the account's likes, the counts of its posts and its notifications with the writes.
    /// `posts` are the live ones of all accounts.
    pub(super) async fn check_engagement(&self, posts: &[&Post]) -> Result<(), String> {
        let (account, workload) = (self.user.account_id, &self.device.simulation.workload);
        let likes = workload.likes.borrow().clone();
        let open_likes = |response| match response {
            Response::Likes(page) => Some((page.items, page.next_cursor)),
            _ => None,
        };
        let changes = self.read_pages(|page| PostRequest::ListLikes { page }, open_likes).await?;
        let states = BTreeMap::from_iter(changes.iter().rev().map(|it| (it.post_id, it.is_liked)));
        let liked = BTreeSet::from_iter(states.into_iter().filter(|it| it.1).map(|it| it.0));
        let expected = likes.iter().filter(|like| like.1 == account).map(|like| like.0);
        check_equal("the liked posts", liked, expected.collect())?;

        let open_notifications = |response| match response {
            Response::Notifications(page) => Some((page.items, page.next_cursor)),
            _ => None,
        };
        let notifications = self
            .read_pages(|page| PostRequest::ListNotifications { page }, open_notifications)
            .await?;
        for post in posts.iter().filter(|post| post.author.account_id == account) {
            let (id, counts) = (Some(post.post_id), post.counts.unwrap_or_default());
            let replies = Vec::from_iter(posts.iter().filter(|it| it.reply_to == id));
            let expected = [
                likes.iter().filter(|like| like.0 == post.post_id).count(),
                posts.iter().filter(|it| it.repost_of == id).count(),
                replies.len(),
            ];
            let actual = [counts.like_count, counts.repost_count, counts.reply_count];
            check_equal("the counts of a post", actual.map(|it| it as usize), expected)?;
            for reply in replies.iter().filter(|it| !self.may_have_block(it.author.account_id)) {
                let items = notifications.iter().filter(|it| {
                    (it.kind, it.post_id) == (NotificationKind::Reply, Some(reply.post_id))
                });
                let expected = usize::from(reply.author.account_id != account);
                check_equal("the notifications of a reply", items.count(), expected)?;
            }
        }
        Ok(())
    }
}

/// The acknowledged likes, each with its account.
pub(super) type Likes = Vec<(PostId, AccountId)>;
