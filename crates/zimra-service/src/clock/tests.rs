//! Steps of the wall clock change no expiry, limit or archiving age.

use std::time::Duration;

use zimra_protocol::ErrorCode;
use zimra_protocol::api::{AccountRequest, Password, PostRequest, Request, Response};
use zimra_social::streams::StreamKey;

use crate::testing::TestCluster;
use crate::testing::user::{DHAKA, LAGOS, PASSWORD, TestUser, build_sign_in};

const HOUR: Duration = Duration::from_secs(3600);

fn sign_up_users(cluster: &TestCluster) -> [TestUser<'_>; 2] {
    [("amara", LAGOS), ("bashir", DHAKA)].map(|(handle, it)| TestUser::sign_up(cluster, handle, it))
}

fn sign_in(cluster: &TestCluster, password: &str) -> Option<ErrorCode> {
    TestUser::open_session(cluster, &build_sign_in("amara", password)).err()
}

fn write_profile(user: TestUser) {
    user.execute(AccountRequest::UpdateProfile { display_name: None, bio: Some("bio".into()) })
        .unwrap();
}

fn build_block(target: TestUser, is_blocked: bool) -> PostRequest {
    PostRequest::SetBlocked { account_id: target.id, is_blocked }
}

fn is_blocking(user: TestUser, target: TestUser) -> bool {
    user.cluster.get_state(user.key.cell).publishing.is_blocking(user.key.index, target.key)
}

fn create_post(user: TestUser) {
    user.execute(PostRequest::CreatePost {
        text: "x".repeat(8192),
        reply_to: None,
        attachments: Vec::new(),
    })
    .unwrap();
}

fn get_archived_count(user: TestUser) -> u64 {
    let state = user.cluster.get_state(user.key.cell);
    state.streams.get_archived_sequence(StreamKey::Posts(user.key))
}

#[test]
fn key_outlives_clock_steps_of_days_and_is_free_for_other_content_after_elapsed_time() {
    let cluster = TestCluster::new();
    let [user, target] = sign_up_users(&cluster);
    let unblock = user.build_request(build_block(target, false));
    cluster.execute_request(&unblock).unwrap();
    user.execute(build_block(target, true)).unwrap();
    (0..70).for_each(|_| write_profile(user));
    for offset_hours in [48, 96, -48] {
        cluster.set_clock_offset(offset_hours);
        cluster.move_lease(user.key.cell);
        write_profile(user);
    }
    assert_eq!(cluster.execute_request(&unblock), Ok(Response::Done));
    assert!(is_blocking(user, target));

    for _ in 0..2 {
        (0..52).for_each(|_| cluster.advance_time(HOUR / 2));
        write_profile(user);
    }
    cluster.execute_request(&unblock).unwrap();
    assert!(is_blocking(user, target));
    let reuse = Request { operation: build_block(target, true).into(), ..unblock };
    assert_eq!(cluster.execute_request(&reuse), Ok(Response::Done));
}

#[test]
fn wrong_password_during_a_clock_step_does_not_throttle_the_right_one() {
    let cluster = TestCluster::new();
    let [user, _] = sign_up_users(&cluster);
    let change_password = |current_password: &str| {
        let [current_password, password] =
            [current_password, PASSWORD].map(|it| Password(it.into()));
        user.execute(AccountRequest::ChangePassword { current_password, password }).err()
    };
    cluster.set_clock_offset(1);
    assert_eq!(sign_in(&cluster, "wrong one"), Some(ErrorCode::InvalidCredentials));
    assert_eq!(change_password("wrong one"), Some(ErrorCode::InvalidCredentials));
    cluster.set_clock_offset(0);
    assert_eq!((sign_in(&cluster, PASSWORD), change_password(PASSWORD)), (None, None));
}

#[test]
fn clock_step_grants_no_further_guesses() {
    let cluster = TestCluster::new();
    sign_up_users(&cluster);
    for _ in 0..10 {
        assert_eq!(sign_in(&cluster, "wrong one"), Some(ErrorCode::InvalidCredentials));
    }
    cluster.set_clock_offset(1);
    assert_eq!(sign_in(&cluster, "wrong one"), Some(ErrorCode::RateLimited));
}

#[test]
fn time_adds_up_over_short_leases() {
    let cluster = TestCluster::new();
    let cell = sign_up_users(&cluster)[0].key.cell;
    while sign_in(&cluster, "wrong one") != Some(ErrorCode::RateLimited) {}
    let tenure = Duration::from_secs(4);
    for expected in [Some(ErrorCode::RateLimited), Some(ErrorCode::RateLimited), None] {
        let successor = cluster.get_access_service().address.satellite;
        let handoff_time = cluster.get_time().monotonic + tenure;
        cluster.get_holder(cell).prepare_handoff(cell, successor, handoff_time);
        cluster.advance_time(tenure);
        cluster.move_lease(cell);
        assert_eq!(sign_in(&cluster, PASSWORD), expected);
    }
}

#[test]
fn refusal_outlives_a_clock_step() {
    let cluster = TestCluster::new();
    let [user, target] = sign_up_users(&cluster);
    user.execute(build_block(target, true)).unwrap();
    let follow =
        user.build_request(PostRequest::SetFollowing { account_id: target.id, is_following: true });
    assert_eq!(cluster.execute_request(&follow).unwrap_err().code, ErrorCode::Blocked);
    user.execute(build_block(target, false)).unwrap();
    cluster.set_clock_offset(1);
    assert_eq!(cluster.execute_request(&follow).map_err(|it| it.code), Err(ErrorCode::Blocked));
}

#[test]
fn record_from_a_fast_clock_does_not_hold_back_archiving() {
    let cluster = TestCluster::new();
    let [user, _] = sign_up_users(&cluster);
    for offset_hours in [48, 0] {
        cluster.set_clock_offset(offset_hours);
        create_post(user);
    }
    cluster.advance_time(HOUR / 4);
    assert_eq!(get_archived_count(user), 2);
}

#[test]
fn batch_after_a_forced_recovery_supersedes_a_lost_batch_from_a_fast_clock() {
    let cluster = TestCluster::new();
    let [user, _] = sign_up_users(&cluster);
    let recover_cell = cluster.prepare_forced_recovery(user.key.cell);
    cluster.set_clock_offset(48);
    create_post(user);
    cluster.advance_time(HOUR / 4);
    cluster.set_clock_offset(0);
    recover_cell();
    create_post(user);
    cluster.advance_time(HOUR / 4);
    assert!(get_archived_count(user) > 0);
    let page = zimra_protocol::api::PageQuery { cursor: None, limit: 20 };
    let result = user.execute(PostRequest::ListPosts { account_id: None, page });
    assert!(matches!(&result, Ok(Response::Posts(page)) if page.items.len() == 1), "{result:?}");
}
