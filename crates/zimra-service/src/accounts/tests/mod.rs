//! Sign-up, sessions, passwords, profiles and limits, through whole requests.

mod credentials;
mod limits;
mod recovery_codes;
mod refusals;
mod repeats;

use std::time::Duration;

use argon2::Argon2;
use futures::future::join_all;
use zimra_protocol::admin::AccountSelector;
use zimra_protocol::api::{AccountRequest, Password, Profile, Request, Response, SessionInfo};
use zimra_protocol::import::{ImportBatch, ImportedAccount};
use zimra_protocol::limits::MAX_SESSIONS;
use zimra_protocol::{AccountKey, CellId, ErrorCode, Timestamp, Token};
use zimra_social::accounts::{CreateAccount, PasswordHash};

use crate::Service;
use crate::testing::user::{
    DHAKA, LAGOS, PASSWORD, TestUser, build_sign_in, build_sign_up, generate_key,
};
use crate::testing::{NetworkFaults, TestCluster};

fn sign_in<'a>(cluster: &'a TestCluster, password: &str) -> Result<TestUser<'a>, ErrorCode> {
    TestUser::open_session(cluster, &build_sign_in("amara", password))
}

fn build_keyed_sign_in(password: &str) -> Request {
    Request { idempotency_key: Some(generate_key()), ..build_sign_in("amara", password) }
}

fn get_profile(user: &TestUser) -> Result<Profile, ErrorCode> {
    match user.execute(AccountRequest::GetProfile { account_id: None })? {
        Response::Profile(profile) => Ok(profile),
        response => panic!("expected a profile, got {response:?}"),
    }
}

fn list_sessions(user: &TestUser) -> Vec<SessionInfo> {
    match user.execute(AccountRequest::ListSessions) {
        Ok(Response::Sessions(sessions)) => sessions,
        result => panic!("expected sessions, got {result:?}"),
    }
}

fn build_rename(display_name: &str) -> AccountRequest {
    AccountRequest::UpdateProfile { display_name: Some(display_name.into()), bio: None }
}

fn build_password_change(current_password: &str, password: &str) -> AccountRequest {
    AccountRequest::ChangePassword {
        current_password: Password(current_password.into()),
        password: Password(password.into()),
    }
}

fn execute_concurrently(cluster: &TestCluster, requests: &[Request]) -> Vec<Option<ErrorCode>> {
    let results = join_all(requests.iter().map(|request| cluster.send_request(request)));
    cluster.block_on(results).into_iter().map(|result| Some(result.err()?.code)).collect()
}

#[test]
fn repeated_sign_up_returns_the_same_account_and_a_fresh_token() {
    let cluster = TestCluster::new();
    let first = TestUser::sign_up(&cluster, "amara", LAGOS);
    let second = TestUser::sign_up(&cluster, " Amara\r\n", DHAKA);
    assert_eq!(first.id, second.id);
    assert_ne!(first.token, second.token);
    assert_eq!(get_profile(&second).unwrap().account.handle, "amara");
    let other = TestUser::open_session(&cluster, &build_sign_up("amara", "other password", LAGOS));
    assert_eq!(other.err(), Some(ErrorCode::HandleTaken));
}

#[test]
fn r19_one_handle_in_two_cells_and_cases_makes_one_account() {
    let cluster = TestCluster::new();
    let requests = Vec::from_iter((0..24).map(|number| {
        let (handle, home) = [("Amara", LAGOS), ("aMARA", DHAKA)][number % 2];
        build_sign_up(handle, &format!("password {number}"), home)
    }));
    let mut errors = execute_concurrently(&cluster, &requests);
    errors.remove(errors.iter().position(Option::is_none).unwrap());
    assert_eq!(errors, [Some(ErrorCode::HandleTaken); 23]);
}

#[test]
fn sign_up_that_is_interrupted_at_any_step_can_be_retried() {
    let cluster = TestCluster::new();
    for duration_ms in (0..160).step_by(4) {
        let handle = format!("user_{duration_ms}");
        let request = build_sign_up(&handle, PASSWORD, LAGOS);
        let interruption =
            cluster.get_access_service().sleep_for(Duration::from_millis(duration_ms));
        cluster.block_on(futures::future::select(
            Box::pin(cluster.send_request(&request)),
            interruption,
        ));
        let user = TestUser::sign_up(&cluster, &handle, LAGOS);
        let device = TestUser::open_session(&cluster, &build_sign_in(&handle, PASSWORD)).unwrap();
        assert_eq!(user.id, device.id);
    }
}

#[test]
fn invalid_sign_up_names_its_field() {
    let cluster = TestCluster::new();
    for (request, code, field) in [
        (build_sign_up("ab", PASSWORD, LAGOS), ErrorCode::InvalidRequest, "handle"),
        (build_sign_up("am ara", PASSWORD, LAGOS), ErrorCode::InvalidRequest, "handle"),
        (build_sign_up("amara", "short", LAGOS), ErrorCode::InvalidRequest, "password"),
        (build_sign_up("amara", PASSWORD, (f64::NAN, 0.0)), ErrorCode::InvalidRequest, "latitude"),
        (build_sign_up("amara", PASSWORD, (0.0, 181.0)), ErrorCode::InvalidRequest, "longitude"),
        (build_sign_up("amara", PASSWORD, (80.0, 0.0)), ErrorCode::OutsideCoverage, "latitude"),
    ] {
        let error = cluster.execute_request(&request).unwrap_err();
        assert_eq!((error.code, error.field.as_deref()), (code, Some(field)));
    }
}

#[test]
fn parallel_wrong_passwords_are_throttled_across_a_handoff() {
    let cluster = TestCluster::new();
    let user = TestUser::sign_up(&cluster, "amara", LAGOS);
    let errors = execute_concurrently(&cluster, &vec![build_sign_in("amara", "wrong one"); 25]);
    let count_errors = |code| errors.iter().filter(|error| **error == Some(code)).count();
    assert_eq!(count_errors(ErrorCode::InvalidCredentials), 10);
    assert_eq!(count_errors(ErrorCode::RateLimited), 15);
    cluster.move_lease(user.key.cell);
    assert_eq!(sign_in(&cluster, PASSWORD).err(), Some(ErrorCode::RateLimited));
    assert!(get_profile(&user).is_ok());
    cluster.advance_time(Duration::from_secs(10));
    assert!(sign_in(&cluster, PASSWORD).is_ok());
}

#[test]
fn duplicated_calls_create_one_account_and_one_session() {
    let cluster = TestCluster::new();
    cluster
        .set_network_faults(NetworkFaults { duplication_probability: 1.0, ..Default::default() });
    let user = TestUser::sign_up(&cluster, "amara", LAGOS);
    assert_eq!(cluster.get_state(user.key.cell).get_account_count(), 1);
    assert_eq!(list_sessions(&user).len(), 1);
}

#[test]
fn token_with_a_wrong_secret_is_refused() {
    let cluster = TestCluster::new();
    let user = TestUser::sign_up(&cluster, "amara", LAGOS);
    let other = TestUser { token: Token { secret: [0; 16], ..user.token }, ..user };
    assert_eq!(get_profile(&other), Err(ErrorCode::Unauthenticated));
}

#[test]
fn revocation_closes_only_the_streams_of_its_session() {
    let cluster = TestCluster::new();
    let phone = TestUser::sign_up(&cluster, "amara", LAGOS);
    let laptop = sign_in(&cluster, PASSWORD).unwrap();
    let remote_stream = laptop.subscribe_at(cluster.get_access_service(), None);
    let mut streams = [phone.subscribe(None), laptop.subscribe(None), remote_stream];
    let revocation = AccountRequest::RevokeSession { session_id: laptop.token.session_id };
    let stranger = TestUser::sign_up(&cluster, "bashir", LAGOS);
    assert_eq!(stranger.execute(revocation.clone()), Err(ErrorCode::NotFound));
    for _ in 0..2 {
        assert_eq!(phone.execute(revocation.clone()), Ok(Response::Done));
    }
    cluster.advance_time(Duration::from_millis(50));
    let closed = Some(ErrorCode::Unauthenticated);
    assert_eq!(streams.each_mut().map(|stream| stream.take_error()), [None, closed, closed]);
    assert_eq!(get_profile(&laptop), Err(ErrorCode::Unauthenticated));
    assert!(matches!(list_sessions(&phone)[..], [SessionInfo { is_current: true, .. }]));
}

#[test]
fn sign_in_at_the_session_limit_replaces_the_oldest() {
    let cluster = TestCluster::new();
    let oldest = TestUser::sign_up(&cluster, "amara", LAGOS);
    let devices = Vec::from_iter((0..MAX_SESSIONS).map(|_| sign_in(&cluster, PASSWORD).unwrap()));
    assert_eq!(list_sessions(&devices[0]).len(), MAX_SESSIONS);
    assert_eq!(get_profile(&oldest), Err(ErrorCode::Unauthenticated));
}

#[test]
fn password_change_revokes_other_sessions_and_its_late_copy_changes_nothing() {
    let cluster = TestCluster::new();
    let phone = TestUser::sign_up(&cluster, "amara", LAGOS);
    let laptop = sign_in(&cluster, PASSWORD).unwrap();
    let refusal = phone.execute(build_password_change("wrong one", "second password"));
    assert_eq!(refusal, Err(ErrorCode::InvalidCredentials));
    let change = phone.build_request(build_password_change(PASSWORD, "second password"));
    for _ in 0..2 {
        assert_eq!(cluster.execute_request(&change), Ok(Response::Done));
    }
    assert_eq!(get_profile(&laptop), Err(ErrorCode::Unauthenticated));
    assert_eq!(sign_in(&cluster, PASSWORD).err(), Some(ErrorCode::InvalidCredentials));

    phone.execute(build_password_change("second password", PASSWORD)).unwrap();
    assert_eq!(cluster.execute_request(&change), Ok(Response::Done));
    assert!(sign_in(&cluster, PASSWORD).is_ok());
    let operation = build_password_change(PASSWORD, "third password").into();
    let conflict = cluster.execute_request(&Request { operation, ..change }).unwrap_err();
    assert_eq!(conflict.code, ErrorCode::IdempotencyConflict);
}

#[test]
fn r13_late_profile_update_undoes_nothing_and_other_content_conflicts() {
    let cluster = TestCluster::new();
    let user = TestUser::sign_up(&cluster, "amara", LAGOS);
    let first = user.build_request(build_rename("First"));
    cluster.execute_request(&first).unwrap();
    user.execute(build_rename("አማራ")).unwrap();
    cluster.move_lease(user.key.cell);
    cluster.execute_request(&first).unwrap();
    let conflict = Request { operation: build_rename("Third").into(), ..first };
    assert_eq!(
        cluster.execute_request(&conflict).unwrap_err().code,
        ErrorCode::IdempotencyConflict
    );

    let reader = TestUser::sign_up(&cluster, "bashir", DHAKA);
    let profile = get_profile(&user).unwrap();
    assert_eq!(profile.account.display_name, "አማራ");
    let lookup = reader.execute(AccountRequest::LookUpHandle { handle: "AMARA".into() });
    assert_eq!(lookup, Ok(Response::Profile(profile)));
}

#[test]
fn revocation_token_only_revokes_its_own_session_even_during_a_suspension() {
    let cluster = TestCluster::new();
    let phone = TestUser::sign_up(&cluster, "amara", LAGOS);
    let laptop = sign_in(&cluster, PASSWORD).unwrap();
    let mut signed_out = laptop;
    signed_out.token.secret = laptop.token.hash_secret();
    let revoke_session = |user: TestUser| {
        signed_out.execute(AccountRequest::RevokeSession { session_id: user.token.session_id })
    };
    assert_eq!(get_profile(&signed_out), Err(ErrorCode::Unauthenticated));
    assert_eq!(revoke_session(phone), Err(ErrorCode::Unauthenticated));

    let service = cluster.get_access_service();
    cluster
        .block_on(service.suspend_account(AccountSelector::Id(phone.id), true, [1; 16]))
        .unwrap();
    assert_eq!(revoke_session(laptop), Ok(Response::Done));
    cluster
        .block_on(service.suspend_account(AccountSelector::Id(phone.id), false, [2; 16]))
        .unwrap();
    assert_eq!(get_profile(&laptop), Err(ErrorCode::Unauthenticated));
    assert!(get_profile(&phone).is_ok());
}

#[test]
fn suspension_refuses_requests_and_closes_streams_until_it_is_lifted() {
    let cluster = TestCluster::new();
    let user = TestUser::sign_up(&cluster, "amara", LAGOS);
    let (mut stream, service) = (user.subscribe(None), cluster.get_access_service());
    let by_handle = AccountSelector::Handle("Amara".into());
    cluster
        .block_on(service.suspend_account(by_handle, true, service.generate_random_bytes()))
        .unwrap();
    assert_eq!(stream.take_error(), Some(ErrorCode::Suspended));
    assert_eq!(get_profile(&user), Err(ErrorCode::Suspended));
    assert_eq!(sign_in(&cluster, PASSWORD).err(), Some(ErrorCode::Suspended));
    cluster
        .block_on(service.suspend_account(
            AccountSelector::Id(user.id),
            false,
            service.generate_random_bytes(),
        ))
        .unwrap();
    assert!(get_profile(&user).is_ok());
}

#[test]
fn delayed_attempt_of_a_reinstatement_does_not_reverse_a_later_suspension() {
    let cluster = TestCluster::new();
    let user = TestUser::sign_up(&cluster, "amara", LAGOS);
    let service = cluster.get_access_service();
    for (is_suspended, key) in [(false, [1; 16]), (true, [2; 16]), (false, [1; 16])] {
        let account = AccountSelector::Id(user.id);
        cluster.block_on(service.suspend_account(account, is_suspended, key)).unwrap();
    }
    assert_eq!(get_profile(&user), Err(ErrorCode::Suspended));
}

#[test]
fn writes_and_sign_ups_beyond_their_bursts_get_a_retry_delay() {
    let limit = zimra_config::RateLimit { per_second: 0.1, burst: 2 };
    let cluster = TestCluster::with_config(|config| {
        (config.limits.account_writes, config.limits.terminal_sign_ups) = (limit, limit);
    });
    let [user, other] =
        ["amara", "bashir"].map(|handle| TestUser::sign_up(&cluster, handle, LAGOS));
    let third = TestUser::open_session(&cluster, &build_sign_up("chidi", PASSWORD, LAGOS));
    assert_eq!(third.err(), Some(ErrorCode::RateLimited));

    let rename = || cluster.execute_request(&user.build_request(build_rename("Amara")));
    assert!(rename().is_ok() && rename().is_ok());
    let error = rename().unwrap_err();
    assert_eq!(error.code, ErrorCode::RateLimited);
    assert!(get_profile(&user).is_ok() && other.execute(build_rename("Bashir")).is_ok());
    cluster.advance_time(Duration::from_millis(error.retry_after_ms.into()));
    assert!(rename().is_ok());
}

#[test]
fn wrong_passwords_of_others_do_not_throttle_a_password_change() {
    let cluster = TestCluster::new();
    let phone = TestUser::sign_up(&cluster, "amara", LAGOS);
    let laptop = sign_in(&cluster, PASSWORD).unwrap();
    for expected_code in
        [[ErrorCode::InvalidCredentials; 10].as_slice(), &[ErrorCode::RateLimited]].concat()
    {
        assert_eq!(sign_in(&cluster, "wrong one").err(), Some(expected_code));
        assert_eq!(
            laptop.execute(build_password_change("wrong one", PASSWORD)),
            Err(expected_code)
        );
    }
    let change = build_password_change(PASSWORD, "second password");
    assert_eq!(laptop.execute(change.clone()), Err(ErrorCode::RateLimited));
    assert_eq!(phone.execute(change), Ok(Response::Done));
}

/// Executes a sign-up or sign-in of `terminal` on `worker`, and returns its error.
fn execute_from(
    cluster: &TestCluster,
    worker: &Service,
    terminal: u64,
    request: &Request,
) -> Option<ErrorCode> {
    cluster.block_on(worker.handle_request(request, terminal)).err().map(|error| error.code)
}

#[test]
fn wrong_passwords_of_other_terminals_do_not_lock_the_owner_out() {
    let cluster = TestCluster::new();
    let user = TestUser::sign_up(&cluster, "amara", LAGOS);
    let worker = cluster.get_access_service();
    let sign_in_from = |terminal, password| {
        execute_from(&cluster, &worker, terminal, &build_sign_in("amara", password))
    };
    let count_guesses = |terminal| {
        let errors = (0..12).map(|_| sign_in_from(terminal, "wrong one"));
        errors.filter(|error| *error == Some(ErrorCode::InvalidCredentials)).count()
    };
    assert_eq!(count_guesses(100), 10);
    assert_eq!(sign_in_from(100, PASSWORD), Some(ErrorCode::RateLimited));
    assert_eq!(sign_in_from(1, PASSWORD), None);

    let start = cluster.get_time().monotonic;
    let guess_count: usize = (101..130).map(count_guesses).sum();
    let refill_count = (cluster.get_time().monotonic - start).as_secs() as usize / 10 + 1;
    assert!((90..=90 + refill_count).contains(&guess_count), "guess_count is {guess_count}");
    cluster.move_lease(user.key.cell);
    count_guesses(130);
    assert_eq!(sign_in_from(2, PASSWORD), Some(ErrorCode::RateLimited));
    assert_eq!([0, 1].map(|terminal| sign_in_from(terminal, PASSWORD)), [None; 2]);
}

#[test]
fn sign_up_limit_of_a_terminal_spans_workers_and_satellites() {
    let cluster = TestCluster::with_config(|config| {
        config.limits.terminal_sign_ups = zimra_config::RateLimit { per_second: 0.01, burst: 2 };
    });
    let workers = [0, 1, 2, 3].map(|number| cluster.get_holder(CellId(number)));
    let sign_up_from = |terminal, number: usize| {
        let request = build_sign_up(&format!("user_{terminal}_{number}"), PASSWORD, LAGOS);
        execute_from(&cluster, &workers[number], terminal, &request)
    };
    let refusal = Some(ErrorCode::RateLimited);
    assert_eq!([0, 1, 2, 3].map(|number| sign_up_from(7, number)), [None, None, refusal, refusal]);
    assert_eq!(sign_up_from(8, 0), None);
}

const COMPOSED_PASSWORD: &str = "\u{1ecd}\u{300}r\u{1ecd}\u{300} a\u{1e63}\u{ed}r\u{ed}";
const DECOMPOSED_PASSWORD: &str = "o\u{323}\u{300}ro\u{323}\u{300} as\u{323}i\u{301}ri\u{301}";
const MIXED_PASSWORD: &str = "\u{f2}\u{323}r\u{f2}\u{323} a\u{1e63}i\u{301}r\u{ed}";
const PASSWORD_FORMS: [&str; 3] = [COMPOSED_PASSWORD, DECOMPOSED_PASSWORD, MIXED_PASSWORD];

#[test]
fn password_works_in_every_unicode_form() {
    for password in PASSWORD_FORMS {
        let cluster = TestCluster::new();
        let user = TestUser::open_session(&cluster, &build_sign_up("amara", password, LAGOS));
        assert_eq!(PASSWORD_FORMS.map(|form| sign_in(&cluster, form).err()), [None; 3]);
        assert_eq!(sign_in(&cluster, "oro asiri").err(), Some(ErrorCode::InvalidCredentials));
        user.unwrap().execute(build_password_change(DECOMPOSED_PASSWORD, password)).unwrap();
        assert!(sign_in(&cluster, COMPOSED_PASSWORD).is_ok());
    }
}

fn compute_hash(password: &str, iteration_count: u32, salt: [u8; 16]) -> PasswordHash {
    let mut hash = PasswordHash { memory_kib: 8, iteration_count, salt, output: [0; 32] };
    Argon2::from(argon2::Params::new(8, iteration_count, 1, None).unwrap())
        .hash_password_into(password.as_bytes(), &salt, &mut hash.output)
        .unwrap();
    hash
}

/// Creates the account "amara" as versions up to 0.3.0 did, which hashed `password` as it was sent.
fn create_unnormalized_account(cluster: &TestCluster, password: &str) {
    let (cell, service) = (CellId(1), cluster.get_holder(CellId(1)));
    let password = compute_hash(password, 1, [1; 16]);
    let command = CreateAccount { handle: "amara".into(), password, now: Timestamp(0) };
    let index = cluster.block_on(service.propose_command(cell, command)).unwrap();
    cluster.block_on(service.host.claim_handle("amara", AccountKey { cell, index })).unwrap();
}

#[test]
#[should_panic(expected = "the password matches only as it was typed")]
fn mixed_form_password_matches_in_every_form_before_a_sign_in() {
    let cluster = TestCluster::new();
    create_unnormalized_account(&cluster, MIXED_PASSWORD);
    for form in PASSWORD_FORMS.into_iter().filter(|form| *form != MIXED_PASSWORD) {
        assert_eq!(
            sign_in(&cluster, form).err(),
            None,
            "the password matches only as it was typed"
        );
    }
}

#[test]
fn password_that_was_stored_in_a_mixed_form_works_in_every_form_after_a_sign_in() {
    let cluster = TestCluster::new();
    create_unnormalized_account(&cluster, MIXED_PASSWORD);
    sign_in(&cluster, MIXED_PASSWORD).unwrap();
    let errors = PASSWORD_FORMS.map(|form| sign_in(&cluster, form).err());
    assert_eq!(errors, [None; 3], "the password matches only as it was typed");
}

#[test]
fn password_that_was_stored_without_normalization_still_works() {
    let [composed, decomposed, _] = PASSWORD_FORMS;
    for (stored, forms) in
        [(decomposed, [composed, decomposed]), (MIXED_PASSWORD, [MIXED_PASSWORD; 2])]
    {
        let cluster = TestCluster::new();
        create_unnormalized_account(&cluster, stored);
        assert_eq!(forms.map(|form| sign_in(&cluster, form).err()), [None; 2]);
    }
}

#[test]
fn deletion_needs_the_password_and_then_ends_every_session_for_good() {
    let cluster = TestCluster::new();
    let phone = TestUser::sign_up(&cluster, "amara", LAGOS);
    let laptop = sign_in(&cluster, PASSWORD).unwrap();
    let mut streams = [phone, laptop].map(|device| device.subscribe(None));
    for _ in 0..10 {
        assert_eq!(laptop.delete_account("wrong one"), Err(ErrorCode::InvalidCredentials));
    }
    assert_eq!(laptop.delete_account(PASSWORD), Err(ErrorCode::RateLimited));
    assert!(get_profile(&laptop).is_ok());

    for _ in 0..2 {
        assert_eq!(phone.delete_account(PASSWORD), Ok(()));
        cluster.advance_time(Duration::from_millis(50));
        cluster.move_lease(phone.key.cell);
    }
    let closed = Some(ErrorCode::Unauthenticated);
    assert_eq!(streams.each_mut().map(|stream| stream.take_error()), [closed; 2]);
    let other_secret = TestUser { token: Token { secret: [0; 16], ..phone.token }, ..phone };
    assert_eq!([laptop, other_secret].map(|it| it.delete_account(PASSWORD).err()), [closed; 2]);

    let service = cluster.get_access_service();
    let reinstatement = cluster.block_on(service.suspend_account(
        AccountSelector::Id(phone.id),
        false,
        service.generate_random_bytes(),
    ));
    assert_eq!(reinstatement.unwrap_err().code, ErrorCode::NotFound);
    assert_eq!([phone, laptop].map(|device| get_profile(&device).err()), [closed; 2]);
    assert_eq!(sign_in(&cluster, PASSWORD).err(), Some(ErrorCode::InvalidCredentials));
    let sign_up = TestUser::open_session(&cluster, &build_sign_up("amara", PASSWORD, LAGOS));
    assert_eq!(sign_up.err(), Some(ErrorCode::HandleTaken));
}

#[test]
fn import_of_an_empty_handle_is_refused() {
    let cluster = TestCluster::new();
    let batch = ImportBatch { accounts: vec![ImportedAccount::default()], ..Default::default() };
    let result = cluster.block_on(cluster.get_access_service().import_batch(CellId(1), batch));
    assert_eq!(result.map_err(|error| error.code), Err(ErrorCode::InvalidRequest));
}
