//! A refused request has stored nothing and never will, and a wrong password never succeeds.

use futures::future::join;

use super::*;

fn build_deletion(password: &str) -> AccountRequest {
    AccountRequest::DeleteAccount { password: Password(password.into()) }
}

#[test]
#[should_panic(expected = "the reply disagrees with the stored profile")]
fn profile_update_that_races_with_a_suspension_is_stored_only_if_it_succeeds() {
    let cluster = TestCluster::new();
    let user = TestUser::sign_up(&cluster, "amara", LAGOS);
    let (update, holder) =
        (user.build_request(build_rename("New")), cluster.get_holder(user.key.cell));
    let suspension = holder.suspend_account(AccountSelector::Id(user.id), true, [1; 16]);
    let (result, suspension) = cluster.block_on(join(cluster.send_request(&update), suspension));
    suspension.unwrap();
    cluster.block_on(holder.suspend_account(AccountSelector::Id(user.id), false, [2; 16])).unwrap();
    let is_stored = get_profile(&user).unwrap().account.display_name == "New";
    assert_eq!(result.is_ok(), is_stored, "the reply disagrees with the stored profile");
}

#[test]
#[should_panic(expected = "the copy deleted the account")]
fn late_copy_of_a_refused_deletion_deletes_nothing() {
    let cluster = TestCluster::new();
    let user = TestUser::sign_up(&cluster, "amara", LAGOS);
    let deletion = user.build_request(build_deletion("second password"));
    assert_eq!(cluster.execute_request(&deletion).unwrap_err().code, ErrorCode::InvalidCredentials);
    user.execute(build_password_change(PASSWORD, "second password")).unwrap();
    drop(cluster.execute_request(&deletion));
    assert!(get_profile(&user).is_ok(), "the copy deleted the account");
}

#[test]
#[should_panic(expected = "the copy changed the password")]
fn late_copy_of_a_refused_password_change_changes_nothing() {
    let cluster = TestCluster::new();
    let user = TestUser::sign_up(&cluster, "amara", LAGOS);
    let change = user.build_request(build_password_change("second password", "third password"));
    assert_eq!(cluster.execute_request(&change).unwrap_err().code, ErrorCode::InvalidCredentials);
    user.execute(build_password_change(PASSWORD, "second password")).unwrap();
    drop(cluster.execute_request(&change));
    assert!(sign_in(&cluster, "second password").is_ok(), "the copy changed the password");
}

#[test]
#[should_panic(expected = "a wrong password was accepted")]
fn wrong_password_is_refused_while_another_session_deletes_the_account() {
    let cluster = TestCluster::new();
    let phone = TestUser::sign_up(&cluster, "amara", LAGOS);
    let laptop = sign_in(&cluster, PASSWORD).unwrap();
    let requests = [(phone, PASSWORD), (laptop, "wrong one")]
        .map(|(device, password)| device.build_request(build_deletion(password)));
    let errors = execute_concurrently(&cluster, &requests);
    assert_eq!(errors[0], None);
    assert!(
        matches!(errors[1], Some(ErrorCode::Unauthenticated | ErrorCode::InvalidCredentials)),
        "a wrong password was accepted"
    );
}

#[test]
#[should_panic(expected = "the sign-in failed with Some(NotFound)")]
fn sign_in_that_races_with_the_deletion_succeeds_or_has_invalid_credentials() {
    for delay_ms in (0..120).step_by(10) {
        let cluster = TestCluster::new();
        let user = TestUser::sign_up(&cluster, "amara", LAGOS);
        let deletion = async {
            cluster.get_access_service().sleep_for(Duration::from_millis(delay_ms)).await;
            cluster.send_request(&user.build_request(build_deletion(PASSWORD))).await.unwrap()
        };
        let request = build_sign_in("amara", PASSWORD);
        let (result, _) = cluster.block_on(join(cluster.send_request(&request), deletion));
        let code = result.err().map(|error| error.code);
        let is_expected = matches!(code, None | Some(ErrorCode::InvalidCredentials));
        assert!(is_expected, "the sign-in failed with {code:?}");
    }
}
