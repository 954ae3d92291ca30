//! Tests of every `PostRequest` on the in-memory cluster, and the helpers that they share.

mod activity_backlog;
mod count_lag;
mod engagement;
mod evicted_posts;
mod fan_out;
mod feed_contents;
mod feeds;
mod model;
mod notifications;
mod orphaned_reposts;
mod people;
mod posts;
mod reconciliation;
mod recovery;
mod relations;
mod removals;
mod suspension;
mod unreachable;

use std::time::Duration;

use zimra_protocol::admin::AccountSelector;
use zimra_protocol::api::{
    AccountRequest, FeedPage, PageQuery, Post, PostRequest, Profile, Response, SyncPosition,
};
use zimra_protocol::codec::Encoded;
use zimra_protocol::{AccountId, CellId, ErrorCode, PostId, SatelliteId};

use crate::testing::TestCluster;
use crate::testing::user::{DHAKA, LAGOS, LIMA, TestUser};

/// Signs up three accounts in three cells.
fn sign_up_users(cluster: &TestCluster) -> [TestUser<'_>; 3] {
    [("alice", LAGOS), ("bob", DHAKA), ("carol", LIMA)]
        .map(|(handle, home)| TestUser::sign_up(cluster, handle, home))
}

/// Advances by the feed lag that is promised.
fn wait_for_delivery(cluster: &TestCluster) {
    cluster.advance_time(Duration::from_secs(10));
}

/// Advances until every record is archived and every cached post has expired.
fn wait_for_archiving(cluster: &TestCluster) {
    cluster.advance_time(Duration::from_secs(900));
}

fn get_satellite(cluster: &TestCluster, cell: CellId) -> SatelliteId {
    cluster.get_holder(cell).address.satellite
}

fn get_fetch_count(cluster: &TestCluster, cell: CellId) -> u64 {
    cluster.get_holder(cell).publishing.counters.fetched_posts.get()
}

fn decode_posts(items: &[Encoded<Post>]) -> Vec<Post> {
    items.iter().map(|post| post.decode().unwrap()).collect()
}

fn list_texts(items: &[Encoded<Post>]) -> Vec<String> {
    decode_posts(items).into_iter().map(|post| post.text).collect()
}

fn format_numbers(numbers: impl Iterator<Item = u32>) -> Vec<String> {
    numbers.map(|number| number.to_string()).collect()
}

fn build_post(text: &str, reply_to: Option<PostId>) -> PostRequest {
    PostRequest::CreatePost { text: text.into(), reply_to, attachments: Vec::new() }
}

fn create_reply(user: TestUser, text: &str, parent: Option<PostId>) -> Result<PostId, ErrorCode> {
    match user.execute(build_post(text, parent))? {
        Response::Post(post, _) => Ok(post.decode().unwrap().post_id),
        response => panic!("expected a post, got {response:?}"),
    }
}

fn create_post(user: TestUser, text: &str) -> PostId {
    create_reply(user, text, None).unwrap()
}

/// Creates posts whose texts are `numbers`.
fn create_posts(user: TestUser, numbers: impl Iterator<Item = u32>) -> Vec<PostId> {
    format_numbers(numbers).iter().map(|text| create_post(user, text)).collect()
}

fn delete_post(user: TestUser, post_id: PostId) -> Result<(), ErrorCode> {
    user.execute(PostRequest::DeletePost { post_id }).map(drop)
}

fn set_following(user: TestUser, author: TestUser, is_following: bool) -> Result<(), ErrorCode> {
    user.execute(PostRequest::SetFollowing { account_id: author.id, is_following }).map(drop)
}

fn set_blocked(user: TestUser, target: TestUser, is_blocked: bool) -> Result<(), ErrorCode> {
    user.execute(PostRequest::SetBlocked { account_id: target.id, is_blocked }).map(drop)
}

fn set_suspended(user: TestUser, is_suspended: bool) {
    let service = user.cluster.get_access_service();
    let suspension = service.suspend_account(
        AccountSelector::Id(user.id),
        is_suspended,
        service.generate_random_bytes(),
    );
    user.cluster.block_on(suspension).unwrap();
}

fn build_rename(name: &str) -> AccountRequest {
    AccountRequest::UpdateProfile { display_name: Some(name.into()), bio: None }
}

fn get_profile(user: TestUser) -> Profile {
    match user.execute(AccountRequest::GetProfile { account_id: None }) {
        Ok(Response::Profile(profile)) => profile,
        result => panic!("expected a profile, got {result:?}"),
    }
}

fn load_page(
    user: TestUser,
    position: SyncPosition,
    limit: u32,
) -> Result<FeedPage<Vec<Encoded<Post>>>, ErrorCode> {
    match user.execute(PostRequest::GetFeed { position, limit })? {
        Response::Feed(page) => {
            let FeedPage { items, next_cursor, since_cursor, has_more, removed_post_ids } = page;
            let items = items.decode().unwrap().iter().map(Encoded::new).collect();
            Ok(FeedPage { items, next_cursor, since_cursor, has_more, removed_post_ids })
        }
        response => panic!("expected a feed, got {response:?}"),
    }
}

/// Returns the texts of the whole feed, newest first.
fn load_feed(user: TestUser) -> Vec<String> {
    list_texts(&load_page(user, SyncPosition::Newest, 200).unwrap().items)
}

/// Pages through a list, and returns its posts' texts or its accounts' handles.
fn load_list(user: TestUser, limit: u32, build: impl Fn(PageQuery) -> PostRequest) -> Vec<String> {
    let (mut values, mut cursor) = (Vec::new(), None);
    loop {
        let page_values: Vec<_>;
        (page_values, cursor) = match user.execute(build(PageQuery { cursor, limit })) {
            Ok(Response::Posts(page)) => (list_texts(&page.items), page.next_cursor),
            Ok(Response::Accounts(page)) => {
                (page.items.into_iter().map(|account| account.handle).collect(), page.next_cursor)
            }
            result => panic!("expected a page, got {result:?}"),
        };
        assert!(page_values.len() <= limit as usize);
        values.extend(page_values);
        if cursor.is_none() {
            return values;
        }
    }
}

fn load_posts(user: TestUser, account_id: Option<AccountId>) -> Vec<String> {
    load_list(user, 7, |page| PostRequest::ListPosts { account_id, page })
}

fn load_replies(user: TestUser, post_id: PostId) -> Vec<String> {
    load_list(user, 3, |page| PostRequest::ListReplies { post_id, page })
}
