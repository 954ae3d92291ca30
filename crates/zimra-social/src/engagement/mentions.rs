//! Mentions. The holder looks their handles up after the post is stored, so no post needs the directory.

use serde::{Deserialize, Serialize};
use zimra_protocol::{AccountKey, PostKey, Timestamp};

use super::{Activity, Engagement, Subject, parse_mentions, record_activity, start_task};
use crate::publishing::Effect;
use crate::{CellState, Effects, Rules};

/// From this many waiting posts, [`Rules::V0_6`] drops mentions. The holder refuses a post before that.
const V0_6_MAX_PENDING_POST_COUNT: usize = 16_384;

/// The mentions of one post.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PendingMentions {
    /// In lowercase.
    pub handles: Vec<String>,
    /// The author of the parent or original, who has a notification of the post already.
    notified_account: Option<AccountKey>,
    /// The time of the post.
    pub created_at: Timestamp,
}

/// Notifies the owners of the handles that a post mentions. A repeat does nothing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ResolveMentions(pub PostKey, pub Vec<AccountKey>);

impl Engagement {
    /// Counts the posts of `author` among the `pending_mentions`.
    pub fn count_pending_mentions(&self, author: AccountKey) -> usize {
        let [first, last] = [0, u32::MAX].map(|sequence| PostKey { author, sequence });
        self.pending_mentions.count_range(first..=last)
    }
}

pub(super) fn record_mentions(
    state: &mut CellState,
    (post, created_at): (PostKey, Timestamp),
    text: &str,
    notified_account: Option<AccountKey>,
    effects: &mut Effects,
) {
    let (rules, posts) = (state.clock.get_rules(), &mut state.engagement.pending_mentions);
    let handles = parse_mentions(text, rules);
    if !handles.is_empty() && (rules >= Rules::V0_7 || posts.len() < V0_6_MAX_PENDING_POST_COUNT) {
        posts.insert(post, PendingMentions { handles, notified_account, created_at });
        start_task(effects, Effect::MentionsPending);
    }
}

pub(super) fn resolve_mentions(
    state: &mut CellState,
    ResolveMentions(post, accounts): ResolveMentions,
    effects: &mut Effects,
) {
    let Some(pending) = state.engagement.pending_mentions.remove(&post) else { return };
    let activity = Activity::from_actor(post.author, pending.created_at);
    for account in accounts.into_iter().filter(|&it| Some(it) != pending.notified_account) {
        record_activity(state, (account, Subject::Mention(post)), activity, effects);
    }
}
