//! When the refusal of a closed session's write says that no other attempt of it can be accepted.

use futures::future::join;
use zimra_protocol::api::AccountRequest;

use super::*;
use crate::testing::user::{PASSWORD, build_sign_in};

/// Returns whether the refusal of `request` is final.
fn is_refusal_final(cluster: &TestCluster, request: &Request) -> bool {
    let error = cluster.execute_request(request).unwrap_err();
    assert_eq!(error.code, ErrorCode::Unauthenticated);
    error.is_final
}

fn build_revocation(user: TestUser) -> Request {
    user.build_request(AccountRequest::RevokeSession { session_id: user.token.session_id })
}

#[test]
fn refusal_of_a_write_within_the_cell_is_final_unless_it_is_stored() {
    let cluster = create_cluster_with(|config| config.archive_tail_age_s = 5);
    let (user, _, group) = create_far_group(&cluster);
    let device = TestUser::open_session(&cluster, &build_sign_in("amara", PASSWORD)).unwrap();
    let build_writes = || {
        let post =
            PostRequest::CreatePost { text: "text".into(), reply_to: None, attachments: vec![] };
        let rename = AccountRequest::UpdateProfile { display_name: Some("Name".into()), bio: None };
        [user.build_send(group, "text"), user.build_request(post), user.build_request(rename)]
    };
    let (unsent, stored) = (build_writes(), build_writes());
    stored.iter().for_each(|it| drop(cluster.execute_request(it).unwrap()));
    cluster.execute_request(&build_revocation(user)).unwrap();
    // First the tails have the stored writes, and then the archive.
    for _ in 0..2 {
        assert_eq!(unsent.each_ref().map(|it| is_refusal_final(&cluster, it)), [true; 3]);
        assert_eq!(stored.each_ref().map(|it| is_refusal_final(&cluster, it)), [false; 3]);
        cluster.advance_time(Duration::from_secs(300));
    }
    for request in unsent {
        cluster.execute_request(&Request { token: Some(device.token), ..request }).unwrap();
    }
}

#[test]
fn refusal_is_not_final_while_another_attempt_can_commit() {
    let cluster = create_cluster();
    let (user, _, group) = create_far_group(&cluster);
    cluster.set_commit_rate(user.key.cell, 1000);
    let (revocation, send) = (build_revocation(user), user.build_send(group, "text"));
    let revoke_and_repeat = async {
        cluster.send_request(&revocation).await.unwrap();
        cluster.send_request(&send).await.unwrap_err()
    };
    let (error, first) = cluster.block_on(join(revoke_and_repeat, cluster.send_request(&send)));
    assert_eq!(
        (error.code, error.is_final, first.is_ok()),
        (ErrorCode::Unauthenticated, false, true)
    );
}

#[test]
#[should_panic(expected = "an interrupted attempt makes it `outcome_unknown`")]
fn refusal_of_a_send_to_another_cell_is_final() {
    let cluster = create_cluster();
    let (_, member, group) = create_far_group(&cluster);
    cluster.execute_request(&build_revocation(member)).unwrap();
    let is_final = is_refusal_final(&cluster, &member.build_send(group, "text"));
    assert!(is_final, "an interrupted attempt makes it `outcome_unknown`");
}
