//! Imported accounts: many followers, many follows, and invalid imports.

use zimra_protocol::import::{ImportBatch, ImportedAccount};
use zimra_protocol::limits::MAX_FOLLOWED_ACCOUNTS;
use zimra_protocol::{AccountKey, PostKey, SessionKey, Token};
use zimra_social::outbox::{ApplyNotices, Notice};
use zimra_social::publishing::{self, AuthorHead, FeedRange};

use super::*;
use crate::testing::NetworkFaults;

const AUTHOR: AccountKey = AccountKey { cell: CellId(1), index: 0 };
const FOLLOWER_CELLS: [CellId; 2] = [CellId(2), CellId(3)];
const FOLLOWERS_PER_CELL: u32 = 20_000;

/// Imports `accounts`, and returns a session of the first.
fn import_accounts(
    cluster: &TestCluster,
    cell: CellId,
    mut accounts: Vec<ImportedAccount>,
) -> Result<TestUser<'_>, ErrorCode> {
    accounts.iter_mut().for_each(|account| account.handle = format!("user{}", account.index));
    let (service, key) =
        (cluster.get_access_service(), AccountKey { cell, index: accounts[0].index });
    let session_id = service.shared.cipher.encrypt_session(SessionKey { account: key, number: 0 });
    let token = Token { session_id, secret: [7; 16] };
    accounts[0].token_hashes.push(token.hash_secret());
    let batch = ImportBatch { accounts, ..ImportBatch::default() };
    cluster.block_on(service.import_batch(cell, batch)).map_err(|error| error.code)?;
    Ok(TestUser { cluster, id: service.shared.cipher.encrypt_account(key), key, token })
}

/// Counts the feeds of `cell` that hold exactly the posts 2 and 1.
fn count_complete_feeds(cluster: &TestCluster, cell: CellId) -> u32 {
    let feeds = &cluster.get_state(cell).publishing.feeds;
    let is_complete = |index: &u32| {
        let page = feeds.get_feed(*index).select_page(FeedRange::Newest, 20).unwrap();
        page.items.iter().map(|item| item.post.sequence).eq([2, 1])
    };
    (0..FOLLOWERS_PER_CELL).filter(is_complete).count() as u32
}

#[test]
fn large_expansion_resumes_after_a_failover_and_waits_for_no_other_cell() {
    let cluster = TestCluster::new();
    let account = ImportedAccount {
        posts: vec!["imported".into()],
        follower_cells: FOLLOWER_CELLS.map(|cell| (cell, FOLLOWERS_PER_CELL)).into(),
        ..ImportedAccount::default()
    };
    let author = import_accounts(&cluster, AUTHOR.cell, vec![account]).unwrap();
    let [follower, _] = FOLLOWER_CELLS.map(|cell| {
        let accounts = (0..FOLLOWERS_PER_CELL).map(|index| ImportedAccount {
            index,
            following: vec![(AUTHOR, 1)],
            feed: vec![PostKey { author: AUTHOR, sequence: 1 }],
            ..ImportedAccount::default()
        });
        import_accounts(&cluster, cell, accounts.collect()).unwrap()
    });
    let [reachable_cell, unreachable_cell] = FOLLOWER_CELLS;
    cluster.set_reachable(get_satellite(&cluster, unreachable_cell), false);

    create_post(author, "new");
    let partial_count = (0..2000).find_map(|_| {
        cluster.advance_time(Duration::from_millis(2));
        Some(count_complete_feeds(&cluster, reachable_cell)).filter(|&count| count > 0)
    });
    assert!(partial_count.is_some_and(|count| count < FOLLOWERS_PER_CELL), "{partial_count:?}");
    cluster.move_lease(reachable_cell);
    wait_for_delivery(&cluster);
    assert_eq!(count_complete_feeds(&cluster, reachable_cell), FOLLOWERS_PER_CELL);
    assert_eq!(load_feed(follower), ["new", "imported"]);

    cluster.move_lease(AUTHOR.cell);
    cluster.set_reachable(get_satellite(&cluster, unreachable_cell), true);
    wait_for_delivery(&cluster);
    assert_eq!(count_complete_feeds(&cluster, unreachable_cell), FOLLOWERS_PER_CELL);
    assert_eq!(get_profile(author).follower_count, 2 * u64::from(FOLLOWERS_PER_CELL));
}

/// Half of all calls fail for two minutes, leases move, and notices and expansions pile up.
#[test]
fn no_post_is_lost_in_a_long_overload() {
    const AUTHOR_COUNT: u32 = 40;
    const ROUND_COUNT: u32 = 4;
    // The first cell expands heads in separate commands, and the second within the notice's.
    let follower_counts = [300, 3];
    for seed in 0..4 {
        let cluster = TestCluster::new();
        cluster.set_seed(seed);
        let keys = (0..AUTHOR_COUNT).map(|index| AccountKey { index, ..AUTHOR });
        let follower_cells = Vec::from_iter(FOLLOWER_CELLS.into_iter().zip(follower_counts));
        let authors = Vec::from_iter(keys.clone().map(|AccountKey { index, cell }| {
            let follower_cells = follower_cells.clone();
            let account = ImportedAccount { index, follower_cells, ..ImportedAccount::default() };
            import_accounts(&cluster, cell, vec![account]).unwrap()
        }));
        for &(cell, count) in &follower_cells {
            let accounts = (0..count).map(|index| ImportedAccount {
                index,
                following: keys.clone().map(|key| (key, 0)).collect(),
                ..ImportedAccount::default()
            });
            import_accounts(&cluster, cell, accounts.collect()).unwrap();
        }
        let jitter = Duration::from_secs(2);
        let faults = NetworkFaults { loss_probability: 0.3, duplication_probability: 0.2, jitter };
        cluster.set_network_faults(faults);
        for (step, &author) in (0..ROUND_COUNT).flat_map(|_| &authors).enumerate() {
            create_post(author, "text");
            cluster.advance_time(Duration::from_millis(750));
            if let Some(&cell) = [AUTHOR.cell, FOLLOWER_CELLS[0], FOLLOWER_CELLS[1]].get(step % 7) {
                cluster.move_lease(cell);
            }
        }
        cluster.set_network_faults(NetworkFaults::default());
        wait_for_delivery(&cluster);
        for (cell, count) in follower_cells {
            let feeds = &cluster.get_state(cell).publishing.feeds;
            for index in 0..count {
                let page = feeds.get_feed(index).select_page(FeedRange::Newest, 200).unwrap();
                assert_eq!(page.items.len() as u32, AUTHOR_COUNT * ROUND_COUNT, "seed {seed}");
            }
        }
    }
}

/// A notice that waited for admission would time out and be sent again, which adds to the overload.
#[test]
fn received_notices_do_not_wait_for_background_admission() {
    const AUTHOR_COUNT: u32 = 150;
    let (cluster, cell) = (TestCluster::new(), FOLLOWER_CELLS[0]);
    let authors = Vec::from_iter((0..AUTHOR_COUNT).map(|index| {
        let account = ImportedAccount {
            index,
            follower_cells: vec![(cell, 1)],
            ..ImportedAccount::default()
        };
        import_accounts(&cluster, AUTHOR.cell, vec![account]).unwrap()
    }));
    let following = authors.iter().map(|author| (author.key, 0)).collect();
    let account = ImportedAccount { following, ..ImportedAccount::default() };
    import_accounts(&cluster, cell, vec![account]).unwrap();
    cluster.stall_background_work();
    let posts = authors.iter().map(async |author| {
        cluster.send_request(&author.build_request(build_post("text", None))).await
    });
    cluster.block_on(futures::future::try_join_all(posts)).unwrap();
    wait_for_delivery(&cluster);
    let feeds = &cluster.get_state(cell).publishing.feeds;
    let page = feeds.get_feed(0).select_page(FeedRange::Newest, 200).unwrap();
    assert_eq!(page.items.len() as u32, AUTHOR_COUNT);
}

#[test]
fn small_expansion_does_not_wait_for_a_large_one() {
    const SMALL_COUNT: u32 = 200;
    let (cluster, cell) = (TestCluster::new(), FOLLOWER_CELLS[0]);
    let small_author = AccountKey { index: 1, ..AUTHOR };
    let accounts = (0..FOLLOWERS_PER_CELL).map(|index| ImportedAccount {
        index,
        following: vec![(if index < SMALL_COUNT { small_author } else { AUTHOR }, 0)],
        ..ImportedAccount::default()
    });
    import_accounts(&cluster, cell, accounts.collect()).unwrap();
    for author in [AUTHOR, small_author] {
        let head = AuthorHead { sequence: 1, ..AuthorHead::default() };
        let call = ApplyNotices(vec![Notice::Publishing(publishing::Notice::Head(author, head))]);
        cluster.block_on(cluster.get_access_service().call_cell(cell, call)).unwrap();
        cluster.advance_time(Duration::from_millis(120));
    }
    let state = cluster.get_state(cell);
    assert!(state.publishing.pending_expansions.iter().map(|(author, _)| *author).eq([AUTHOR]));
}

/// Imports 130 followers of each of `author_count` authors, which is too many for a notice's command.
fn import_followers(cluster: &TestCluster, author_count: u32) {
    let following =
        Vec::from_iter((0..author_count).map(|index| (AccountKey { index, ..AUTHOR }, 0)));
    let accounts = (0..130).map(|index| ImportedAccount {
        index,
        following: following.clone(),
        ..ImportedAccount::default()
    });
    import_accounts(cluster, FOLLOWER_CELLS[0], accounts.collect()).unwrap();
}

fn apply_heads(cluster: &TestCluster, author_count: u32) {
    let notices = (0..author_count).map(|index| {
        let head = AuthorHead { sequence: 1, ..AuthorHead::default() };
        Notice::Publishing(publishing::Notice::Head(AccountKey { index, ..AUTHOR }, head))
    });
    let (cell, command) = (FOLLOWER_CELLS[0], ApplyNotices(notices.collect()));
    cluster.block_on(cluster.get_holder(cell).propose_command(cell, command)).unwrap();
}

#[test]
fn constant_notices_of_other_authors_starve_no_expansion() {
    const AUTHOR_COUNT: u32 = 1100;
    let cluster = TestCluster::new();
    import_followers(&cluster, AUTHOR_COUNT);
    apply_heads(&cluster, AUTHOR_COUNT);
    (0..200).for_each(|_| apply_heads(&cluster, AUTHOR_COUNT - 1));
    let last_author = AccountKey { index: AUTHOR_COUNT - 1, ..AUTHOR };
    assert!(
        !cluster
            .get_state(FOLLOWER_CELLS[0])
            .publishing
            .pending_expansions
            .contains_key(&last_author)
    );
}

#[test]
fn refused_step_restarts_no_expansion() {
    let cluster = TestCluster::new();
    import_followers(&cluster, 1000);
    apply_heads(&cluster, 1000);
    cluster.set_refusal_probability(0.3);
    wait_for_delivery(&cluster);
    assert_eq!(cluster.get_state(FOLLOWER_CELLS[0]).publishing.pending_expansions.len(), 0);
}

#[test]
fn follow_beyond_the_limit_is_refused() {
    let cluster = TestCluster::new();
    let [alice, bob, _] = sign_up_users(&cluster);
    let indexes = 1..MAX_FOLLOWED_ACCOUNTS as u32;
    let following = indexes.map(|index| (AccountKey { index, ..AUTHOR }, 0)).collect();
    let account = ImportedAccount { following, ..ImportedAccount::default() };
    let user = import_accounts(&cluster, FOLLOWER_CELLS[0], vec![account]).unwrap();

    set_following(user, alice, true).unwrap();
    set_following(user, alice, true).unwrap();
    assert_eq!(set_following(user, bob, true), Err(ErrorCode::LimitExceeded));
    set_following(user, alice, false).unwrap();
    set_following(user, bob, true).unwrap();
    create_post(bob, "text");
    wait_for_delivery(&cluster);
    assert_eq!(load_feed(user), ["text"]);
}

#[test]
fn import_of_a_feed_with_a_gap_is_refused() {
    let account = ImportedAccount {
        following: vec![(AUTHOR, 3)],
        feed: [1, 3].map(|sequence| PostKey { author: AUTHOR, sequence }).into(),
        ..ImportedAccount::default()
    };
    let error = import_accounts(&TestCluster::new(), FOLLOWER_CELLS[0], vec![account]).err();
    assert_eq!(error, Some(ErrorCode::InvalidRequest));
}
