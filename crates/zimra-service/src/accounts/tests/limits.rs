//! Whom the limits on rates and latitude affect, and what a failed sign-up leaves in its cell.

use super::*;

#[test]
#[should_panic(expected = "the owner is locked out")]
fn guesser_behind_the_same_proxy_does_not_lock_the_owner_out() {
    let cluster = TestCluster::new();
    TestUser::sign_up(&cluster, "amara", LAGOS);
    // Behind a proxy that it cannot trust, a terminal reports one source for all these requests.
    execute_concurrently(&cluster, &vec![build_sign_in("amara", "wrong one"); 10]);
    assert_eq!(sign_in(&cluster, PASSWORD).err(), None, "the owner is locked out");
}

#[test]
fn write_limit_spans_a_handoff() {
    let cluster = TestCluster::with_config(|config| {
        config.limits.account_writes = zimra_config::RateLimit { per_second: 0.01, burst: 1 };
    });
    let user = TestUser::sign_up(&cluster, "amara", LAGOS);
    let rename = || user.execute(build_rename("Amara")).err();
    assert_eq!([rename(), rename()], [None, Some(ErrorCode::RateLimited)]);
    cluster.move_lease(user.key.cell);
    assert_eq!(rename(), Some(ErrorCode::RateLimited), "the next holder granted another burst");
}

#[test]
fn sign_up_that_loses_its_handle_leaves_no_password_hash() {
    let cluster = TestCluster::new();
    let cells = [("first", LAGOS), ("second", DHAKA)]
        .map(|(handle, home)| TestUser::sign_up(&cluster, handle, home).key.cell);
    let requests = [(PASSWORD, LAGOS), ("other password", DHAKA)]
        .map(|(password, home)| build_sign_up("amara", password, home));
    assert_eq!(execute_concurrently(&cluster, &requests), [None, Some(ErrorCode::HandleTaken)]);
    for _ in 0..4 * 48 {
        cluster.advance_time(Duration::from_secs(900));
    }
    let has_hash =
        |cell| cluster.get_state(cell).accounts.get(1).is_some_and(|it| it.password.is_some());
    assert!(has_hash(cells[0]));
    assert!(!has_hash(cells[1]), "an unreachable account keeps its password hash");
}

#[test]
fn interrupted_sign_up_gets_its_handle() {
    let cluster = TestCluster::new();
    let (cell, service) = (CellId(1), cluster.get_holder(CellId(1)));
    let password = compute_hash(PASSWORD, 1, [1; 16]);
    let command = CreateAccount { handle: "amara".into(), password, now: Timestamp(0) };
    cluster.block_on(service.propose_command(cell, command)).unwrap();
    cluster.advance_time(Duration::from_secs(60));
    assert!(cluster.get_state(cell).unfinished_sign_ups.is_empty());
    assert_eq!(sign_in(&cluster, PASSWORD).unwrap().delete_account(PASSWORD), Ok(()));
}

#[test]
fn handoffs_grant_a_busy_account_few_further_writes() {
    let cluster = TestCluster::with_config(|config| {
        config.limits.account_writes = zimra_config::RateLimit { per_second: 5.0, burst: 100 };
    });
    let user = TestUser::sign_up(&cluster, "amara", LAGOS);
    let count_writes = || {
        let requests = Vec::from_iter((0..200).map(|_| user.build_request(build_rename("Amara"))));
        let errors = execute_concurrently(&cluster, &requests);
        cluster.move_lease(user.key.cell);
        errors.iter().filter(|error| error.is_none()).count()
    };
    assert_eq!(count_writes(), 100);
    assert!(count_writes() <= 5);
    cluster.advance_time(Duration::from_secs(21));
    assert_eq!(count_writes(), 100);
}

#[test]
fn coverage_ends_at_the_configured_latitude() {
    let cluster = TestCluster::new();
    for longitude in 0..10 {
        let errors = [("amara", 58.0), ("bashir", 58.01)].map(|(handle, latitude)| {
            let (handle, home) = (format!("{handle}{longitude}"), (latitude, longitude.into()));
            TestUser::open_session(&cluster, &build_sign_up(&handle, PASSWORD, home)).err()
        });
        let expected = [None, Some(ErrorCode::OutsideCoverage)];
        assert_eq!(errors, expected, "the limit does not apply to the latitude");
    }
}

#[test]
fn write_limit_exempts_only_the_revocation_of_an_open_session() {
    let cluster = TestCluster::with_config(|config| {
        config.limits.account_writes = zimra_config::RateLimit { per_second: 0.01, burst: 1 };
    });
    let user = TestUser::sign_up(&cluster, "amara", LAGOS);
    let [first, second] = [(); 2].map(|()| sign_in(&cluster, PASSWORD).unwrap().token.session_id);
    let errors = [first, first, first, second]
        .map(|session_id| user.execute(AccountRequest::RevokeSession { session_id }).err());
    assert_eq!(errors, [None, None, Some(ErrorCode::RateLimited), None]);
}

#[test]
fn search_limit_spans_handoffs() {
    let cluster = TestCluster::new();
    let user = TestUser::sign_up(&cluster, "amara", LAGOS);
    let count_searches = || {
        let search = AccountRequest::SearchAccounts { prefix: "ama".into(), limit: 1 };
        let errors = execute_concurrently(&cluster, &vec![user.build_request(search); 40]);
        cluster.advance_time(Duration::from_millis(100));
        cluster.move_lease(user.key.cell);
        errors.iter().filter(|error| error.is_none()).count()
    };
    assert_eq!(count_searches(), 30);
    assert!(count_searches() <= 4, "the next holder granted another burst");
}
