//! Compares seeded random histories with a model that stores every feed as a plain list.
//!
//! Leases move in the middle of writes, which runs handlers twice and passes each cell through a
//! checkpoint. The long waits between steps move posts to the archive.

use std::cell::RefCell;
use std::collections::{BTreeSet, VecDeque};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use zimra_protocol::Cursor;
use zimra_protocol::api::Operation;
use zimra_protocol::limits::MAX_FEED_ENTRIES;
use zimra_social::publishing::BACKFILL_POST_COUNT;

use super::*;

const USER_COUNT: usize = 5;

#[derive(Default)]
struct ModelAccount {
    display_name: String,
    /// Each post's id, and its text until it is deleted.
    posts: Vec<(PostId, Option<String>)>,
    following: BTreeSet<usize>,
    blocked: BTreeSet<usize>,
    /// The author and post index of each entry, newest first.
    feed: VecDeque<(usize, usize)>,
    /// By author, the index of the first post that the latest follow delivered.
    first_indexes: [usize; USER_COUNT],
    /// By author, the index of the first post after the latest follow.
    arrival_indexes: [usize; USER_COUNT],
    /// The entries that a follow removed and did not deliver again.
    replaced: BTreeSet<(usize, usize)>,
    /// The `since_cursor` of an app that only refreshes, and the posts that it shows.
    app: RefCell<(Option<Cursor>, Vec<PostId>)>,
}

struct Simulation<'a> {
    cluster: &'a TestCluster,
    users: Vec<TestUser<'a>>,
    accounts: Vec<ModelAccount>,
    random: ChaCha8Rng,
}

impl Simulation<'_> {
    fn execute_write(
        &mut self,
        user: usize,
        operation: impl Into<Operation>,
    ) -> Result<Response, ErrorCode> {
        let request = self.users[user].build_request(operation);
        let mut response =
            std::pin::pin!(futures::future::maybe_done(self.cluster.send_request(&request)));
        if self.random.random_bool(0.2) {
            let delay = Duration::from_micros(1 << self.random.random_range(8..17));
            let sleep = self.cluster.get_access_service().sleep_for(delay);
            self.cluster.block_on(futures::future::select(response.as_mut(), sleep));
            self.cluster.move_lease(self.users[self.random.random_range(..USER_COUNT)].key.cell);
        }
        self.cluster.block_on(response.as_mut());
        response.take_output().unwrap().map_err(|error| error.code)
    }

    fn deliver_post(&mut self, reader: usize, author: usize, post_index: usize) {
        self.accounts[reader].feed.push_front((author, post_index));
        self.accounts[reader].feed.truncate(MAX_FEED_ENTRIES);
    }

    fn create_post(&mut self, author: usize) {
        let post_index = self.accounts[author].posts.len();
        let text = format!("{author}/{post_index}");
        let Ok(Response::Post(post, _)) = self.execute_write(author, build_post(&text, None))
        else {
            panic!("post {text} failed");
        };
        self.accounts[author].posts.push((post.decode().unwrap().post_id, Some(text)));
        for reader in 0..USER_COUNT {
            if reader == author || self.accounts[reader].following.contains(&author) {
                self.deliver_post(reader, author, post_index);
            }
        }
    }

    fn delete_post(&mut self, author: usize) {
        let age = self.random.random_range(0..16_usize).pow(2);
        if let Some((post_id, text)) = self.accounts[author].posts.iter_mut().nth_back(age) {
            *text = None;
            let request = PostRequest::DeletePost { post_id: *post_id };
            self.execute_write(author, request).unwrap();
        }
    }

    fn set_following(&mut self, reader: usize, author: usize, is_following: bool) {
        let account_id = self.users[author].id;
        let result =
            self.execute_write(reader, PostRequest::SetFollowing { account_id, is_following });
        let is_blocked = self.accounts[reader].blocked.contains(&author)
            || self.accounts[author].blocked.contains(&reader);
        assert_eq!(result.err(), (is_following && is_blocked).then_some(ErrorCode::Blocked));
        if !is_following {
            self.accounts[reader].following.remove(&author);
        } else if !is_blocked && self.accounts[reader].following.insert(author) {
            self.backfill_feed(reader, author);
        }
    }

    /// The latest posts replace the entries from an earlier follow.
    fn backfill_feed(&mut self, reader: usize, author: usize) {
        let post_count = self.accounts[author].posts.len();
        let latest = (0..post_count).rev().take(MAX_FEED_ENTRIES);
        let live = latest.filter(|&index| self.accounts[author].posts[index].1.is_some());
        let first_index = live.take(BACKFILL_POST_COUNT as usize).last().unwrap_or(post_count);
        let account = &mut self.accounts[reader];
        account.first_indexes[author] = first_index;
        account.arrival_indexes[author] = post_count;
        account.replaced.extend(account.feed.iter().filter(|entry| entry.0 == author));
        account.replaced.retain(|entry| entry.0 != author || entry.1 < first_index);
        account.feed.retain(|entry| entry.0 != author);
        for post_index in first_index..post_count {
            self.deliver_post(reader, author, post_index);
        }
    }

    fn set_blocked(&mut self, blocker: usize, target: usize, is_blocked: bool) {
        let account_id = self.users[target].id;
        self.execute_write(blocker, PostRequest::SetBlocked { account_id, is_blocked }).unwrap();
        if is_blocked {
            self.accounts[blocker].blocked.insert(target);
            self.accounts[blocker].following.remove(&target);
            self.accounts[target].following.remove(&blocker);
        } else {
            self.accounts[blocker].blocked.remove(&target);
        }
    }

    fn run_step(&mut self, step: u32) {
        let user = self.random.random_range(..USER_COUNT);
        let other = (user + self.random.random_range(1..USER_COUNT)) % USER_COUNT;
        match self.random.random_range(0..100) {
            0..15 => self.create_post(user),
            15..29 => (0..self.random.random_range(15..50)).for_each(|_| self.create_post(user)),
            29 => (0..210).for_each(|_| self.create_post(user)),
            30..45 => self.delete_post(user),
            choice @ 45..85 => self.set_following(user, other, choice < 70),
            choice @ 85..95 => self.set_blocked(user, other, choice < 88),
            _ => {
                self.accounts[user].display_name = format!("Name {step}");
                self.execute_write(user, build_rename(&format!("Name {step}"))).unwrap();
            }
        }
        self.check_feed(user);
        wait_for_delivery(self.cluster);
        self.check_feed(other);
        self.check_counts(other);
    }

    fn check_feed(&self, reader: usize) {
        let account = &self.accounts[reader];
        let expected: Vec<_> = (account.feed.iter())
            .filter(|(author, _)| *author == reader || account.following.contains(author))
            .filter_map(|&(author, post_index)| {
                let author = &self.accounts[author];
                Some((author.posts[post_index].1.clone()?, author.display_name.clone()))
            })
            .collect();
        let page = load_page(self.users[reader], SyncPosition::Newest, 200).unwrap();
        let (mut posts, mut next_cursor) = (decode_posts(&page.items), page.next_cursor);
        while let Some(cursor) = next_cursor {
            let page = load_page(self.users[reader], SyncPosition::Before(cursor), 200).unwrap();
            posts.extend(decode_posts(&page.items));
            next_cursor = page.next_cursor;
        }
        let (retained, evicted) = posts.split_at(expected.len().min(posts.len()));
        let actual = retained.iter().map(|it| (it.text.clone(), it.author.display_name.clone()));
        assert_eq!(Vec::from_iter(actual), expected, "feed of user {reader}");
        let arrivals = account.feed.iter().filter(|&&(author, post_index)| {
            (author == reader || account.following.contains(&author))
                && post_index >= account.arrival_indexes[author]
                && self.accounts[author].posts[post_index].1.is_some()
        });
        let arrival_count = arrivals.count();
        assert!(evicted.is_empty() || arrival_count <= MAX_FEED_ENTRIES / 2);
        let is_half_hidden = expected.len() <= MAX_FEED_ENTRIES / 2;
        let counted_entries = if is_half_hidden { expected.len() } else { arrival_count };
        assert!(counted_entries + evicted.len() <= MAX_FEED_ENTRIES);
        self.check_evicted_posts(reader, evicted);
        self.check_refreshes(reader, retained);
    }

    /// Of the feed's entries, an app that applies every refresh shows exactly the `visible` ones.
    fn check_refreshes(&self, reader: usize, visible: &[Post]) {
        let (cursor, shown) = &mut *self.accounts[reader].app.borrow_mut();
        let load = |position| load_page(self.users[reader], position, 200);
        let refresh = cursor.and_then(|cursor| load(SyncPosition::Since(cursor)).ok());
        let page = refresh.unwrap_or_else(|| {
            shown.clear();
            load(SyncPosition::Newest).unwrap()
        });
        shown.retain(|post_id| !page.removed_post_ids.contains(post_id));
        shown.extend(decode_posts(&page.items).iter().map(|post| post.post_id));
        *cursor = Some(page.since_cursor);
        for &(author, post_index) in &self.accounts[reader].replaced {
            let post_id = self.accounts[author].posts[post_index].0;
            assert!(!shown.contains(&post_id), "replaced post {author}/{post_index}");
        }
        for &(author, post_index) in &self.accounts[reader].feed {
            let post_id = self.accounts[author].posts[post_index].0;
            let is_visible = visible.iter().any(|post| post.post_id == post_id);
            assert_eq!(shown.contains(&post_id), is_visible, "post {author}/{post_index}");
        }
    }

    /// Each visible author continues, without a gap, before its oldest entry.
    fn check_evicted_posts(&self, reader: usize, posts: &[Post]) {
        assert!(posts.is_sorted_by_key(|post| std::cmp::Reverse(post.created_at)));
        let account = &self.accounts[reader];
        for (author, ModelAccount { posts: own_posts, .. }) in self.accounts.iter().enumerate() {
            let actual = posts.iter().filter(|it| it.author.account_id == self.users[author].id);
            let actual = Vec::from_iter(actual.map(|post| &post.text));
            let oldest_entry = account.feed.iter().rfind(|entry| entry.0 == author);
            let older_posts = &own_posts[..oldest_entry.map_or(own_posts.len(), |entry| entry.1)];
            let older_posts = &older_posts[account.first_indexes[author]..];
            let expected = older_posts.iter().rev().filter_map(|(_, text)| text.as_ref());
            assert_eq!(actual, Vec::from_iter(expected.take(actual.len())));
            assert!(actual.is_empty() || author == reader || account.following.contains(&author));
        }
    }

    fn list_live_texts(&self, author: usize) -> Vec<String> {
        self.accounts[author].posts.iter().rev().filter_map(|(_, text)| text.clone()).collect()
    }

    fn check_counts(&self, user: usize) {
        let profile = get_profile(self.users[user]);
        let followers = self.accounts.iter().filter(|account| account.following.contains(&user));
        assert_eq!(profile.follower_count as usize, followers.count());
        assert_eq!(profile.following_count as usize, self.accounts[user].following.len());
        assert_eq!(profile.post_count as usize, self.list_live_texts(user).len());
    }
}

#[test]
fn random_histories_match_the_model() {
    for seed in 0..4 {
        println!("seed {seed}");
        let cluster = TestCluster::new();
        cluster.set_seed(seed);
        let (users, accounts) = ([LAGOS, LAGOS, DHAKA, DHAKA, LIMA].into_iter().enumerate())
            .map(|(index, home)| {
                let handle = format!("user{index}");
                let user = TestUser::sign_up(&cluster, &handle, home);
                (user, ModelAccount { display_name: handle, ..ModelAccount::default() })
            })
            .unzip();
        let random = ChaCha8Rng::seed_from_u64(seed);
        let mut simulation = Simulation { cluster: &cluster, users, accounts, random };
        (0..250).for_each(|step| simulation.run_step(step));
        for (index, &user) in simulation.users.iter().enumerate() {
            assert_eq!(load_posts(user, None), simulation.list_live_texts(index));
        }
    }
}
