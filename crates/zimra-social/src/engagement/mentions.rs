//! Mentions. The holder looks their handles up after the post is stored, so no post needs the directory.

use serde::{Deserialize, Serialize};
use zimra_protocol::limits::{HANDLE_BYTES, MAX_MENTIONS};
use zimra_protocol::{AccountKey, PostKey, Timestamp};

use super::{Activity, Subject, record_activity, start_task};
use crate::publishing::Effect;
use crate::{CellState, Effects};

/// From this many waiting posts, as in a long outage of the directory, mentions notify nobody.
const MAX_PENDING_POST_COUNT: usize = 16_384;

/// The mentions of one post.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PendingMentions {
    /// In lowercase.
    pub handles: Vec<String>,
    /// The author of the parent or original, who has a notification of the post already.
    notified_account: Option<AccountKey>,
    created_at: Timestamp,
}

/// Notifies the owners of the handles that a post mentions. A repeat does nothing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ResolveMentions(pub PostKey, pub Vec<AccountKey>);

/// Lists the distinct handles that follow an `@` at the start of a word.
fn parse_mentions(text: &str) -> Vec<String> {
    let is_handle_byte = |byte: &u8| byte.is_ascii_alphanumeric() || *byte == b'_';
    let (mut handles, bytes) = (Vec::new(), text.as_bytes());
    for (offset, _) in text.match_indices('@') {
        // An e-mail address and the path of a URL mention nobody.
        let is_within_word =
            bytes[..offset].last().is_some_and(|it| is_handle_byte(it) || *it == b'/');
        let length = bytes[offset + 1..].iter().take_while(|it| is_handle_byte(it)).count();
        if !is_within_word && HANDLE_BYTES.contains(&length) && handles.len() < MAX_MENTIONS {
            let handle = text[offset + 1..][..length].to_ascii_lowercase();
            handles.extend((!handles.contains(&handle)).then_some(handle));
        }
    }
    handles
}

pub(super) fn record_mentions(
    state: &mut CellState,
    (post, created_at): (PostKey, Timestamp),
    text: &str,
    notified_account: Option<AccountKey>,
    effects: &mut Effects,
) {
    let (handles, posts) = (parse_mentions(text), &mut state.engagement.pending_mentions);
    if !handles.is_empty() && posts.len() < MAX_PENDING_POST_COUNT {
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn handles_are_found_as_people_type_them() {
        let text = "@Amara, (@rafi_2) é@amara 你好@lin me@example.org x.org/@path @ab @ @@uma";
        assert_eq!(parse_mentions(text), ["amara", "rafi_2", "lin", "uma"]);
        let text = String::from_iter((0..20).map(|index| format!("@user{index} ")));
        assert_eq!(parse_mentions(&text).len(), MAX_MENTIONS);
    }
}
