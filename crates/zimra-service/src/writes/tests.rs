//! An operation that leaves out a step of the write path fails at its first use.

use zimra_protocol::ErrorCode;
use zimra_protocol::api::AccountRequest;
use zimra_social::messaging::Barrier;
use zimra_social::streams::ResultKind;

use super::*;
use crate::accounts::admit_read;
use crate::testing::TestCluster;
use crate::testing::user::{LAGOS, TestUser};

/// Runs `check` with the caller of a write that has a key, on the holder of its cell.
fn run_as_caller(check: impl AsyncFnOnce(Caller<'_>)) {
    let cluster = TestCluster::new();
    let user = TestUser::sign_up(&cluster, "amara", LAGOS);
    let request =
        user.build_request(AccountRequest::UpdateProfile { display_name: None, bio: None });
    let holder = cluster.get_holder(user.key.cell);
    cluster.block_on(check(Caller::from_request(&holder, &request).unwrap()));
}

#[test]
fn handler_of_a_read_cannot_admit_a_write() {
    run_as_caller(async |Caller { service, request, .. }| {
        assert_eq!(admit_read(service, request).unwrap_err().code, ErrorCode::Internal);
    });
}

#[test]
fn success_of_a_new_command_is_stored_for_its_fence() {
    run_as_caller(async |caller| {
        let (service, id) = (caller.service, WriteId::new(caller, ResultKind::Refusals, |key| key));
        let fence = FenceWrite::from(id.clone());
        assert_eq!(fence_write(service, &fence).await, Ok(false));
        service.propose_write(&id, Barrier).await.unwrap();
        assert_eq!(fence_write(service, &fence).await, Ok(true));
    });
}

#[test]
#[cfg(debug_assertions)]
fn command_that_records_no_fingerprint_fails_an_assertion() {
    let panic = std::panic::catch_unwind(|| {
        run_as_caller(async |caller| {
            let id = WriteId::in_scope(caller, KeyScope::Account, &"mute", &true);
            drop(caller.service.propose_write(&id, Barrier).await);
        });
    });
    assert!(panic.unwrap_err().downcast_ref::<&str>().unwrap().contains("record_write"));
}
