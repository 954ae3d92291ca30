//! Recovery codes.

use std::time::Duration;

use zimra_protocol::admin::AccountSelector;
use zimra_protocol::api::{AccountRequest, Password, Recovery, Request, Response};
use zimra_protocol::{ErrorCode, RecoveryCode};

use crate::testing::TestCluster;
use crate::testing::user::{LAGOS, PASSWORD, TestUser, build_sign_in, generate_key};

pub(super) const NEW_PASSWORD: &str = "battery staple";

pub(super) fn create_code(user: TestUser, password: &str) -> Result<RecoveryCode, ErrorCode> {
    match user
        .execute(AccountRequest::CreateRecoveryCode { password: Password(password.into()) })?
    {
        Response::RecoveryCode(code) => Ok(code),
        response => panic!("expected a code, got {response:?}"),
    }
}

pub(super) fn issue_code(user: TestUser, key: u8) -> RecoveryCode {
    let service = user.cluster.get_access_service();
    user.cluster.block_on(crate::accounts::issue_code(&service, user.key, [key; 16])).unwrap()
}

pub(super) fn build_recovery(code: RecoveryCode) -> Request {
    let recovery = AccountRequest::Recover {
        handle: "Amara".into(),
        code,
        password: Password(NEW_PASSWORD.into()),
    };
    Request { token: None, idempotency_key: Some(generate_key()), operation: recovery.into() }
}

pub(super) fn send_recovery(
    cluster: &TestCluster,
    request: &Request,
) -> Result<Recovery, ErrorCode> {
    match cluster.execute_request(request).map_err(|error| error.code)? {
        Response::Recovery(recovery) => Ok(recovery),
        response => panic!("expected a recovery, got {response:?}"),
    }
}

pub(super) fn assert_invalid(cluster: &TestCluster, code: RecoveryCode) {
    assert_eq!(send_recovery(cluster, &build_recovery(code)), Err(ErrorCode::InvalidCredentials));
}

#[test]
fn code_replaces_the_password_and_all_sessions_once() {
    let cluster = TestCluster::new();
    let user = TestUser::sign_up(&cluster, "amara", LAGOS);
    assert_eq!(create_code(user, "wrong password"), Err(ErrorCode::InvalidCredentials));
    let [replaced_code, code] = [(); 2].map(|()| create_code(user, PASSWORD).unwrap());
    let (issued_code, mut stream) = (issue_code(user, 1), user.subscribe(None));
    assert_invalid(&cluster, replaced_code);
    while TestUser::open_session(&cluster, &build_sign_in("amara", "forgotten")).err()
        != Some(ErrorCode::RateLimited)
    {}

    let request = build_recovery(code);
    let recovery = send_recovery(&cluster, &request).unwrap();
    cluster.advance_time(Duration::from_secs(1));
    assert_eq!(stream.take_error(), Some(ErrorCode::Unauthenticated));
    assert_eq!(user.execute(AccountRequest::ListSessions), Err(ErrorCode::Unauthenticated));
    let sign_in = |password| TestUser::open_session(&cluster, &build_sign_in("amara", password));
    assert_eq!(sign_in(PASSWORD).err(), Some(ErrorCode::InvalidCredentials));
    let device = sign_in(NEW_PASSWORD).unwrap();

    user.archive_results();
    cluster.move_lease(user.key.cell);
    assert_eq!(send_recovery(&cluster, &request), Ok(recovery));
    for token in [device.token, recovery.credentials.token] {
        TestUser { token, ..user }.execute(AccountRequest::ListSessions).unwrap();
    }
    [code, issued_code].into_iter().for_each(|code| assert_invalid(&cluster, code));
    send_recovery(&cluster, &build_recovery(recovery.code)).unwrap();
    assert_eq!(send_recovery(&cluster, &request), Err(ErrorCode::InvalidCredentials));
}

#[test]
fn password_change_and_deletion_end_all_codes() {
    let cluster = TestCluster::new();
    let user = TestUser::sign_up(&cluster, "amara", LAGOS);
    let codes = [create_code(user, PASSWORD).unwrap(), issue_code(user, 1)];
    let [current_password, password] = [PASSWORD, NEW_PASSWORD].map(|it| Password(it.into()));
    user.execute(AccountRequest::ChangePassword { current_password, password }).unwrap();
    // A delayed copy of the operator's command must not restore its code.
    issue_code(user, 1);
    codes.into_iter().for_each(|code| assert_invalid(&cluster, code));
    let code = create_code(user, NEW_PASSWORD).unwrap();
    user.delete_account(NEW_PASSWORD).unwrap();
    assert_invalid(&cluster, code);
}

#[test]
fn only_an_issued_code_expires_and_a_suspension_uses_up_none() {
    let cluster = TestCluster::new();
    let user = TestUser::sign_up(&cluster, "amara", LAGOS);
    let (code, issued_code) = (create_code(user, PASSWORD).unwrap(), issue_code(user, 1));
    (0..100).for_each(|_| cluster.advance_time(Duration::from_secs(900)));
    assert_invalid(&cluster, issued_code);

    let (service, request) = (cluster.get_access_service(), build_recovery(code));
    for is_suspended in [true, false] {
        let key = [2 + u8::from(is_suspended); 16];
        cluster
            .block_on(service.suspend_account(AccountSelector::Id(user.id), is_suspended, key))
            .unwrap();
        assert_eq!(send_recovery(&cluster, &request), Err(ErrorCode::Suspended));
    }
    send_recovery(&cluster, &build_recovery(code)).unwrap();
    send_recovery(&cluster, &build_recovery(issue_code(user, 4))).unwrap();
}

#[test]
fn wrong_code_commits_nothing() {
    let cluster = TestCluster::new();
    let user = TestUser::sign_up(&cluster, "amara", LAGOS);
    create_code(user, PASSWORD).unwrap();
    let proposal_count = cluster.count_proposals(user.key.cell);
    assert_invalid(&cluster, RecoveryCode([0; 16]));
    assert_eq!(cluster.count_proposals(user.key.cell), proposal_count);
}
