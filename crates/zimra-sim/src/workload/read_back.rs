//! The final reads. Every user reads everything, which lets the history checker find lost writes.
//! All changes have had time to propagate, so copies of one fact in different cells must agree.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Debug;
use std::time::Duration;

use futures::future::join_all;
use zimra_history::{Call, Reply};
use zimra_protocol::api::{
    AccountRequest, Conversation, ConversationRequest, ConversationState, Message, MessageRange,
    Operation, PageQuery, Post, PostRequest, Profile, Response, SyncPosition,
};
use zimra_protocol::limits::MAX_PAGE_ITEMS;
use zimra_protocol::{AccountId, ConversationId};

use super::Session;
use crate::simulation::Simulation;

const FIRST_PAGE: PageQuery = PageQuery { cursor: None, limit: MAX_PAGE_ITEMS };
/// The promised lag of the counts in a feed.
const MAX_COUNT_LAG: Duration = Duration::from_secs(60);

/// What one user read about its own account.
struct AccountView {
    profile: Profile,
    following: BTreeSet<AccountId>,
    followers: BTreeSet<AccountId>,
    blocks: BTreeSet<AccountId>,
    posts: Vec<Post>,
    feed: Vec<Post>,
    /// Each row with its history.
    conversations: Vec<(Conversation, Vec<Message>)>,
}

/// A mismatch is recorded, and the reads continue. Only a read that fails ends those of its account.
pub(crate) async fn read_back(simulation: &Simulation) -> Result<(), String> {
    let sessions = simulation.workload.sessions.borrow().clone();
    let views = join_all(sessions.iter().map(|session| session.read_account())).await;
    let files = simulation.workload.files.take().into_iter();
    join_all(files.zip(sessions.iter().cycle()).map(|(id, it)| it.read_file(id, u32::MAX))).await;
    let views: Vec<_> = views.into_iter().collect::<Result<_, _>>()?;
    let views = BTreeMap::from_iter(views.iter().map(|it| (it.profile.account.account_id, it)));
    check_equal("the number of accounts", views.len(), sessions.len())?;
    for (account_id, view) in &views {
        let AccountView { profile, following, blocks, posts, feed, .. } = view;
        let followers = views.iter().filter(|(_, other)| other.following.contains(account_id));
        let followers = BTreeSet::from_iter(followers.map(|(account_id, _)| *account_id));
        simulation.record_result(check_equal("the list of followers", &view.followers, &followers));
        simulation.record_result(check_equal(
            "follower_count",
            profile.follower_count as usize,
            followers.len(),
        ));
        simulation.record_result(check_equal(
            "following_count",
            profile.following_count as usize,
            following.len(),
        ));
        simulation.record_result(check_equal(
            "post_count",
            profile.post_count as usize,
            posts.len(),
        ));
        let related = blocks.iter().find(|it| following.contains(it) || followers.contains(it));
        simulation.record_result(check_equal("a follow between blocked accounts", related, None));
        for post in feed {
            let author = views.get(&post.author.account_id);
            let original =
                author.and_then(|it| it.posts.iter().find(|it| it.post_id == post.post_id));
            // The counts have a longer lag, which `wait_for_feed_counts` checks.
            let get_version = |post: &Post| post.counts.map(|it| it.version);
            let is_lagging = original.is_some_and(|it| get_version(post) < get_version(it));
            let counts = original.filter(|_| is_lagging).map_or(post.counts, |it| it.counts);
            simulation.record_result(check_equal(
                "a post in a feed",
                Some(&Post { counts, ..post.clone() }),
                original,
            ));
        }
    }
    for session in sessions.iter().filter(|_| simulation.parameters.has_rich_actions) {
        let reader = session.user.account_id;
        for (row, history) in &views[&reader].conversations {
            let records = collect_unblocked_records(&views, reader, row.conversation_id);
            simulation.record_result(session.check_final_row(row, history, &records));
        }
    }
    let posts = Vec::from_iter(views.values().flat_map(|view| &view.posts));
    let results = join_all(sessions.iter().map(|session| session.check_engagement(&posts))).await;
    results.into_iter().for_each(|result| simulation.record_result(result));
    let feeds = sessions.iter().filter_map(|it| Some((it, &views.get(&it.user.account_id)?.feed)));
    let results = join_all(feeds.map(|(it, feed)| it.wait_for_feed_counts(feed, &posts))).await;
    results.into_iter().for_each(|result| simulation.record_result(result));
    Ok(())
}

/// Returns the records of the senders that have no block with `reader`, as each has read its own.
fn collect_unblocked_records<'a>(
    views: &BTreeMap<AccountId, &'a AccountView>,
    reader: AccountId,
    conversation_id: ConversationId,
) -> BTreeMap<u64, &'a Message> {
    let senders = views
        .iter()
        .filter(|(id, it)| !it.blocks.contains(&reader) && !views[&reader].blocks.contains(id));
    let records = senders.flat_map(|(&sender, &view)| {
        let histories =
            view.conversations.iter().filter(move |it| it.0.conversation_id == conversation_id);
        histories.flat_map(|it| &it.1).filter(move |it| it.sender_id == sender)
    });
    records.map(|it| (it.sequence, it)).collect()
}

pub(super) fn check_equal<T: Debug + PartialEq>(
    name: &str,
    actual: T,
    expected: T,
) -> Result<(), String> {
    if actual != expected {
        return Err(format!("in the final reads, {name} is {actual:?}, expected {expected:?}"));
    }
    Ok(())
}

/// Executes a read, and returns `$value` if the response matches `$pattern`.
macro_rules! read_value {
    ($session:expr, $request:expr, $pattern:pat => $value:expr) => {{
        let operation = Operation::from($request);
        match $session.device.execute_operation(operation.clone()).await {
            Ok($pattern) => $value,
            result => return Err(format!("the final read {operation:?} returned {result:?}")),
        }
    }};
}

impl Session {
    /// Loads the feed again, which keeps its posts cached, until it has the counts of `posts`.
    async fn wait_for_feed_counts(&self, feed: &[Post], posts: &[&Post]) -> Result<(), String> {
        let counts = BTreeMap::from_iter(posts.iter().map(|it| (it.post_id, it.counts)));
        let check_counts = |feed: &[Post]| {
            feed.iter().try_for_each(|post| {
                check_equal("the counts in a feed", Some(&post.counts), counts.get(&post.post_id))
            })
        };
        let (simulation, mut result) = (&self.device.simulation, check_counts(feed));
        let deadline = simulation.get_time() + MAX_COUNT_LAG;
        while result.is_err() && simulation.get_time() < deadline {
            simulation.sleep_for(MAX_COUNT_LAG / 12).await;
            result = check_counts(&self.read_feed().await?);
        }
        result
    }

    async fn read_feed(&self) -> Result<Vec<Post>, String> {
        let request =
            PostRequest::GetFeed { position: SyncPosition::Newest, limit: MAX_PAGE_ITEMS };
        let feed = read_value!(self, request, Response::Feed(page) => page.items.decode());
        feed.map_err(|error| error.to_string())
    }

    async fn read_account(&self) -> Result<AccountView, String> {
        let simulation = &self.device.simulation;
        for call in [Call::StartReadBack, Call::StartSettledReads] {
            self.record_operation(self.device.simulation.get_time(), call, Reply::Done);
        }
        // Lists come first, because reading a conversation or a post would bring them up to date.
        let (position, limit) = (SyncPosition::Newest, MAX_PAGE_ITEMS);
        let feed = self.read_feed().await?;
        let request =
            ConversationRequest::ListConversations { position, limit, allow_unresolved: false };
        let mut rows = read_value!(self, request, Response::Conversations(page) => page.items);
        let state = ConversationState::Hidden;
        let request = ConversationRequest::ListConversationsInState {
            state,
            position,
            limit,
            allow_unresolved: false,
        };
        rows.extend(read_value!(self, request, Response::Conversations(page) => page.items));
        if self.device.simulation.parameters.has_push {
            let request = zimra_protocol::api::AccountRequest::GetPushStatus;
            let status = read_value!(self, request, Response::Push(status) => status);
            simulation.record_result(self.check_pushes(status, &rows));
        }
        let mut conversations = Vec::new();
        for row in rows {
            let history = self.read_messages(row.conversation_id).await?;
            let last_sequence = history.last().map_or(0, |it| it.sequence);
            simulation.record_result(check_equal(
                "last_sequence",
                row.last_sequence,
                last_sequence,
            ));
            conversations.push((row, history));
        }
        let mut posts = Vec::new();
        let mut next_page = Some(FIRST_PAGE);
        while let Some(page) = next_page {
            let request = PostRequest::ListPosts { account_id: None, page };
            let page = read_value!(self, request, Response::Posts(page) => page);
            posts.extend(page.items);
            next_page = page.next_cursor.map(|cursor| PageQuery { cursor: Some(cursor), limit });
        }
        let posts = posts.iter().map(|post| post.decode().map_err(|error| error.to_string()));
        let request = AccountRequest::SearchAccounts { prefix: self.user.handle.clone(), limit: 1 };
        let found = read_value!(self, request, Response::Accounts(page) => page.items);
        let found = found.first().map(|it| it.account_id);
        simulation.record_result(check_equal("a search", found, Some(self.user.account_id)));
        let request = AccountRequest::GetProfile { account_id: None };
        Ok(AccountView {
            conversations,
            profile: read_value!(self, request, Response::Profile(profile) => profile),
            following: self.read_accounts(PostRequest::ListFollowing { page: FIRST_PAGE }).await?,
            followers: self.read_accounts(PostRequest::ListFollowers { page: FIRST_PAGE }).await?,
            blocks: self.read_accounts(PostRequest::ListBlocks { page: FIRST_PAGE }).await?,
            posts: posts.collect::<Result<_, _>>()?,
            feed,
        })
    }

    async fn read_accounts(&self, request: PostRequest) -> Result<BTreeSet<AccountId>, String> {
        let accounts = read_value!(self, request, Response::Accounts(page) => page.items);
        Ok(accounts.iter().map(|account| account.account_id).collect())
    }

    /// Reads a whole conversation. Short pages separate messages from their edits and reactions.
    async fn read_messages(&self, conversation_id: ConversationId) -> Result<Vec<Message>, String> {
        let limit =
            if self.device.simulation.parameters.has_rich_actions { 16 } else { MAX_PAGE_ITEMS };
        let mut history = Vec::<Message>::new();
        loop {
            let range = MessageRange::After(history.last().map_or(0, |message| message.sequence));
            let request = ConversationRequest::ListMessages { conversation_id, range, limit };
            let (items, has_more) = read_value!(self, request, Response::Messages { items, has_more } => (items, has_more));
            history.extend(items);
            if !has_more {
                return Ok(history);
            }
        }
    }
}
