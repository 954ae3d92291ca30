//! The repeat of an account request has the first result, and no second effect.

use zimra_protocol::hash::hash_value;
use zimra_social::accounts::{
    ChangePassword, OpenSession, OpenSessionV1, UpdateProfile, WriteFingerprint,
};

use super::*;
use crate::accounts::passwords::create_check;
use crate::accounts::sessions::CommitSignIn;

/// Returns the verdict on the correct password of `user`.
fn create_passed_check(user: &TestUser) -> zimra_social::accounts::PasswordCheck {
    let holder = user.cluster.get_holder(user.key.cell);
    let state = user.cluster.get_state(user.key.cell);
    let hash = state.accounts.get(user.key.index).unwrap().password.as_ref();
    create_check(&holder, hash.map(|hash| hash.salt))
}

/// Commits a change to `password`, hashed as it is with `iteration_count`, and then repeats its request.
fn repeat_password_change(password: &str, iteration_count: u32) -> Result<Response, ErrorCode> {
    repeat_password_change_after(TestCluster::new(), password, iteration_count, |_| {})
}

fn repeat_password_change_after(
    cluster: TestCluster,
    password: &str,
    iteration_count: u32,
    intervene: impl FnOnce(TestUser),
) -> Result<Response, ErrorCode> {
    let user = TestUser::sign_up(&cluster, "amara", LAGOS);
    let request = user.build_request(build_password_change(PASSWORD, password));
    let (key, holder) =
        (request.idempotency_key.as_ref().unwrap(), cluster.get_holder(user.key.cell));
    let password = compute_hash(password, iteration_count, hash_value(&(user.id, key)));
    let command = ChangePassword {
        index: user.key.index,
        session_number: crate::accounts::decrypt_session(&holder, &user.token).unwrap().number,
        check: create_passed_check(&user),
        password,
        write: Some(WriteFingerprint::new(key, &"password", &password)),
    };
    cluster.block_on(holder.propose_command(user.key.cell, command)).unwrap();
    intervene(user);
    cluster.execute_request(&request).map_err(|error| error.code)
}

#[test]
fn repeated_sign_in_opens_one_session() {
    let cluster = TestCluster::new();
    let user = TestUser::sign_up(&cluster, "amara", LAGOS);
    let request = build_keyed_sign_in(PASSWORD);
    for _ in 0..2 {
        TestUser::open_session(&cluster, &request).unwrap();
    }
    assert_eq!(list_sessions(&user).len(), 2, "one sign-in opened two sessions");
}

#[test]
fn archived_sign_in_returns_its_token_and_stays_revoked() {
    let cluster = TestCluster::new();
    let user = TestUser::sign_up(&cluster, "amara", LAGOS);
    let request = build_keyed_sign_in(PASSWORD);
    let token = TestUser::open_session(&cluster, &request).unwrap().token;
    user.execute(AccountRequest::RevokeSession { session_id: token.session_id }).unwrap();
    user.archive_results();
    assert_eq!(TestUser::open_session(&cluster, &request).unwrap().token, token);
    assert_eq!(list_sessions(&user).len(), 1);
}

#[test]
fn copies_of_a_wrong_password_count_once_and_leave_their_key_usable() {
    let cluster = TestCluster::new();
    let user = TestUser::sign_up(&cluster, "amara", LAGOS);
    let request = build_keyed_sign_in("wrong one");
    let errors = execute_concurrently(&cluster, &vec![request.clone(); 20]);
    assert_eq!(errors, [Some(ErrorCode::InvalidCredentials); 20]);
    let corrected = Request { operation: build_sign_in("amara", PASSWORD).operation, ..request };
    assert_eq!(execute_concurrently(&cluster, &vec![corrected; 2]), [None; 2]);
    assert_eq!(list_sessions(&user).len(), 2);
}

#[test]
fn late_copy_of_the_call_of_a_sign_in_restores_no_revoked_session() {
    let cluster = TestCluster::new();
    let user = TestUser::sign_up(&cluster, "amara", LAGOS);
    let (index, check) = (user.key.index, create_passed_check(&user));
    let sign_in = OpenSessionV1 { index, check, token_hash: [1; 16] };
    let command = OpenSession { sign_in, source: [0; 4] };
    let (call, service) =
        (CommitSignIn { command, key: generate_key() }, cluster.get_access_service());
    let send_call = || cluster.block_on(service.call_cell(user.key.cell, call.clone()));
    send_call().unwrap();
    let session_id = list_sessions(&user).iter().find(|it| !it.is_current).unwrap().session_id;
    user.execute(AccountRequest::RevokeSession { session_id }).unwrap();
    drop(send_call());
    assert_eq!(list_sessions(&user).len(), 1, "the copy opened the session again");
}

#[test]
fn password_change_with_a_reused_key_and_another_current_password_conflicts() {
    let cluster = TestCluster::new();
    let user = TestUser::sign_up(&cluster, "amara", LAGOS);
    let first = user.build_request(build_password_change(PASSWORD, "second password"));
    cluster.execute_request(&first).unwrap();
    user.execute(build_password_change("second password", "third password")).unwrap();
    let operation = build_password_change("third password", "second password").into();
    let result = cluster.execute_request(&Request { operation, ..first }).map_err(|it| it.code);
    let expected = Err(ErrorCode::IdempotencyConflict);
    assert_eq!(result, expected, "another current_password is no conflict");
}

#[test]
fn password_change_that_was_stored_without_normalization_can_be_repeated() {
    assert_eq!(repeat_password_change(COMPOSED_PASSWORD, 1), Ok(Response::Done));
    let result = repeat_password_change(DECOMPOSED_PASSWORD, 1);
    assert_eq!(result, Ok(Response::Done), "the repeat was refused");
}

#[test]
fn password_change_can_be_repeated_after_a_change_of_the_hash_cost() {
    assert_eq!(repeat_password_change("second password", 1), Ok(Response::Done));
    let result = repeat_password_change("second password", 2);
    assert_eq!(result, Ok(Response::Done), "the repeat was refused");
}

#[test]
fn password_change_can_be_repeated_after_another_one_at_a_new_cost() {
    let [same_cost, new_cost] = [1, 2].map(|iteration_count| {
        repeat_password_change_after(
            TestCluster::new(),
            "second password",
            iteration_count,
            |user| {
                user.execute(build_password_change("second password", "third password")).unwrap();
            },
        )
    });
    assert_eq!(same_cost, Ok(Response::Done));
    assert_eq!(new_cost, Ok(Response::Done), "the repeat was refused");
}

#[test]
fn password_change_that_0_4_0_stored_after_a_restore_can_be_repeated() {
    let cluster = TestCluster::with_config(|config| config.restore_generation = 1_790_000_000);
    let result = repeat_password_change_after(cluster, "second password", 1, |_| {});
    assert_eq!(result, Ok(Response::Done), "the repeat was refused");
}

#[test]
fn name_that_was_stored_without_validation_can_be_repeated() {
    let cluster = TestCluster::new();
    let user = TestUser::sign_up(&cluster, "amara", LAGOS);
    let errors = ["One line", "Two\nlines"].map(|name| {
        let request = user.build_request(build_rename(name));
        let (key, content) = (request.idempotency_key.as_ref(), (Some(name), None::<&str>));
        let command = UpdateProfile {
            index: user.key.index,
            display_name: Some(name.into()),
            bio: None,
            write: key.map(|key| WriteFingerprint::new(key, &"profile", &content)),
            now: cluster.get_time().wall,
        };
        let holder = cluster.get_holder(user.key.cell);
        cluster.block_on(holder.propose_command(user.key.cell, command)).unwrap();
        cluster.execute_request(&request).err()
    });
    assert_eq!(errors[0], None);
    assert_eq!(errors[1], None, "the repeat was refused");
}

#[test]
fn repeated_sign_up_of_a_throttled_source_is_not_refused_for_good() {
    let cluster = TestCluster::new();
    TestUser::sign_up(&cluster, "amara", LAGOS);
    execute_concurrently(&cluster, &vec![build_sign_in("amara", "wrong one"); 10]);
    let error = TestUser::open_session(&cluster, &build_sign_up("amara", PASSWORD, LAGOS)).err();
    assert_ne!(error, Some(ErrorCode::HandleTaken), "the owner was told that the handle is taken");
}

#[test]
fn repeated_sign_out_succeeds_only_with_its_key() {
    let cluster = TestCluster::new();
    TestUser::sign_up(&cluster, "amara", LAGOS);
    for has_revocation_token in [false, true] {
        let mut device = sign_in(&cluster, PASSWORD).unwrap();
        if has_revocation_token {
            device.token.secret = device.token.hash_secret();
        }
        let sign_out = AccountRequest::RevokeSession { session_id: device.token.session_id };
        let request = device.build_request(sign_out.clone());
        for _ in 0..2 {
            assert_eq!(cluster.execute_request(&request), Ok(Response::Done));
        }
        assert_eq!(device.execute(sign_out), Err(ErrorCode::Unauthenticated));
    }
}
