//! An ended credential stays ended, and a current one works, through any repeat or change of hash cost.

use zimra_protocol::hash::hash_value;

use super::recovery_codes::{
    NEW_PASSWORD, assert_invalid, build_recovery, create_code, issue_code, send_recovery,
};
use super::*;

fn build_code_request(user: TestUser, password: &str) -> Request {
    user.build_request(AccountRequest::CreateRecoveryCode { password: Password(password.into()) })
}

fn repeat_from(device: TestUser, request: &Request) -> Result<Response, ErrorCode> {
    let request = Request { token: Some(device.token), ..request.clone() };
    device.cluster.execute_request(&request).map_err(|error| error.code)
}

/// Makes enough changes, over enough time, for the account to forget its earlier fingerprints.
fn expire_fingerprints(user: TestUser) {
    for _ in 0..3 {
        (0..104).for_each(|_| user.cluster.advance_time(Duration::from_secs(900)));
        (0..70).for_each(|_| drop(user.execute(build_rename("Amara")).unwrap()));
    }
}

/// Returns a device of the account "amara" after `restart`, which may also open another session.
type Restart = fn(TestUser<'_>) -> TestUser<'_>;

const RESTARTS: [Restart; 2] = [
    |user| sign_in(user.cluster, PASSWORD).unwrap(),
    |user| {
        user.cluster.restart_with_config(user.key.cell, |it| it.password_hash.iteration_count = 2);
        user
    },
];

#[test]
fn repeated_code_request_returns_its_code_and_revives_none() {
    for restart in RESTARTS {
        let cluster = TestCluster::new();
        let user = TestUser::sign_up(&cluster, "amara", LAGOS);
        let request = build_code_request(user, PASSWORD);
        let response = repeat_from(user, &request);
        let Ok(Response::RecoveryCode(ended_code)) = response else { panic!("{response:?}") };
        let code = create_code(user, PASSWORD).unwrap();
        user.archive_results();
        assert_eq!(repeat_from(restart(user), &request), response);
        assert_invalid(&cluster, ended_code);
        send_recovery(&cluster, &build_recovery(code)).unwrap();
    }
}

#[test]
fn repeated_password_change_restores_no_password_at_any_age() {
    for restart in RESTARTS {
        let cluster = TestCluster::new();
        let user = TestUser::sign_up(&cluster, "amara", LAGOS);
        let request = user.build_request(build_password_change(PASSWORD, NEW_PASSWORD));
        repeat_from(user, &request).unwrap();
        user.execute(build_password_change(NEW_PASSWORD, PASSWORD)).unwrap();
        expire_fingerprints(user);
        assert_eq!(repeat_from(restart(user), &request), Ok(Response::Done));
        assert_eq!(sign_in(&cluster, PASSWORD).err(), None);
    }
}

#[test]
fn wrong_password_stays_refused_once_it_is_the_correct_one() {
    for restart in RESTARTS {
        let cluster = TestCluster::new();
        let user = TestUser::sign_up(&cluster, "amara", LAGOS);
        user.execute(build_password_change(PASSWORD, NEW_PASSWORD)).unwrap();
        let requests = [
            build_code_request(user, PASSWORD),
            user.build_request(build_password_change(PASSWORD, "third password")),
            user.build_request(AccountRequest::DeleteAccount {
                password: Password(PASSWORD.into()),
            }),
        ];
        let list_errors = |device| requests.each_ref().map(|it| repeat_from(device, it).err());
        assert_eq!(list_errors(user), [Some(ErrorCode::InvalidCredentials); 3]);
        user.execute(build_password_change(NEW_PASSWORD, PASSWORD)).unwrap();
        assert_eq!(list_errors(restart(user)), [Some(ErrorCode::InvalidCredentials); 3]);
    }
}

#[test]
fn request_that_a_revocation_overtakes_works_from_another_session() {
    let cluster = TestCluster::new();
    let phone = TestUser::sign_up(&cluster, "amara", LAGOS);
    let laptop = sign_in(&cluster, PASSWORD).unwrap();
    let request = build_code_request(phone, PASSWORD);
    let revocation = AccountRequest::RevokeSession { session_id: phone.token.session_id };
    let errors =
        execute_concurrently(&cluster, &[request.clone(), laptop.build_request(revocation)]);
    assert_eq!(errors, [Some(ErrorCode::Unauthenticated), None]);
    assert_eq!(repeat_from(laptop, &request).err(), None);
}

#[test]
fn key_of_a_code_request_conflicts_with_a_later_password_and_tests_no_guess_for_free() {
    let cluster = TestCluster::new();
    let user = TestUser::sign_up(&cluster, "amara", LAGOS);
    let first = build_code_request(user, PASSWORD);
    let with_password =
        |it: &str| Request { operation: build_code_request(user, it).operation, ..first.clone() };
    repeat_from(user, &first).unwrap();
    user.execute(build_password_change(PASSWORD, NEW_PASSWORD)).unwrap();
    let conflict = with_password(NEW_PASSWORD);
    assert_eq!(repeat_from(user, &conflict), Err(ErrorCode::IdempotencyConflict));

    let mut guesses = Vec::from_iter((0..20).map(|it| with_password(&format!("guess {it}"))));
    guesses.extend([first, conflict]);
    assert_eq!(execute_concurrently(&cluster, &guesses)[10..], [Some(ErrorCode::RateLimited); 12]);
}

#[test]
fn recovery_can_be_repeated_after_a_change_of_the_hash_cost() {
    let cluster = TestCluster::new();
    let user = TestUser::sign_up(&cluster, "amara", LAGOS);
    let code = create_code(user, PASSWORD).unwrap();
    let request = build_recovery(code);
    let recovery = send_recovery(&cluster, &request);
    cluster.restart_with_config(user.key.cell, |it| it.password_hash.iteration_count = 2);
    assert_eq!(send_recovery(&cluster, &request), Ok(recovery.unwrap()));

    let (handle, password) = ("amara".into(), Password("other password".into()));
    let operation = AccountRequest::Recover { handle, code, password }.into();
    let result = send_recovery(&cluster, &Request { operation, ..request });
    assert_eq!(result, Err(ErrorCode::InvalidCredentials));
}

#[test]
fn password_change_with_a_former_key_ends_all_codes() {
    let cluster = TestCluster::new();
    let user = TestUser::sign_up(&cluster, "amara", LAGOS);
    let first = user.build_request(build_password_change(PASSWORD, NEW_PASSWORD));
    repeat_from(user, &first).unwrap();
    let code = create_code(user, NEW_PASSWORD).unwrap();
    expire_fingerprints(user);
    let operation = build_password_change(NEW_PASSWORD, "third password").into();
    repeat_from(user, &Request { operation, ..first }).unwrap();
    assert_invalid(&cluster, code);
}

#[test]
fn recovery_of_an_interrupted_sign_up_keeps_the_account() {
    for release in [6, 7] {
        let cluster = TestCluster::new();
        cluster.set_release(release);
        create_unnormalized_account(&cluster, PASSWORD);
        let key = AccountKey { cell: CellId(1), index: 0 };
        let service = cluster.get_access_service();
        let token = Token { session_id: zimra_protocol::SessionId([0; 16]), secret: [0; 16] };
        let user = TestUser {
            cluster: &cluster,
            id: service.get_cipher().encrypt_account(key),
            key,
            token,
        };
        send_recovery(&cluster, &build_recovery(issue_code(user, 1))).unwrap();
        assert_eq!(sign_in(&cluster, NEW_PASSWORD).err(), None);
    }
}

#[test]
fn sign_up_is_finished_in_leases_that_end_before_a_tick() {
    let cluster = TestCluster::new();
    create_unnormalized_account(&cluster, PASSWORD);
    cluster.move_lease(CellId(1));
    cluster.advance_time(Duration::from_secs(1));
    assert!(cluster.get_state(CellId(1)).unfinished_sign_ups.is_empty());
}

#[test]
fn stored_hash_and_the_id_key_reveal_no_token() {
    for release in [6, 7] {
        let cluster = TestCluster::new();
        cluster.set_release(release);
        TestUser::sign_up(&cluster, "amara", LAGOS);
        let request = build_keyed_sign_in(PASSWORD);
        let user = TestUser::open_session(&cluster, &request).unwrap();
        let is_token_derivable = || {
            let state = cluster.get_state(user.key.cell);
            let hash = state.accounts.get(user.key.index).unwrap().password.clone().unwrap();
            let secret = cluster.get_access_service().get_cipher().derive_secret(user.key);
            let key = request.idempotency_key.as_ref().unwrap();
            hash_value::<16>(&(secret, hash.output, key)) == user.token.secret
        };
        // A satellite of 0.6.0 needs the output itself.
        assert_eq!(is_token_derivable(), release == 6);
        cluster.set_release(7);
        cluster.move_lease(user.key.cell);
        cluster.advance_time(Duration::from_secs(1));
        assert!(!is_token_derivable());
        assert_eq!(TestUser::open_session(&cluster, &request).unwrap().token, user.token);
    }
}
