//! Conversations that an account joins during or after its deletion.

use zimra_protocol::api::AccountRequest;
use zimra_social::messaging::OpenDirect;

use super::*;
use crate::testing::NetworkFaults;
use crate::testing::user::{LIMA, PASSWORD};

#[test]
fn deleted_account_leaves_a_later_group_and_passes_on_the_admin_role() {
    for home in [LAGOS, DHAKA] {
        let cluster = create_cluster();
        let admin = TestUser::sign_up(&cluster, "amara", LAGOS);
        let deleted = TestUser::sign_up(&cluster, "bashir", home);
        let member = TestUser::sign_up(&cluster, "chidi", LIMA);
        deleted.delete_account(PASSWORD).unwrap();
        cluster.advance_time(DELIVERY_TIME);
        let conversation_id = admin.create_conversation(&[], Some("title")).unwrap();
        [deleted, member]
            .into_iter()
            .for_each(|it| admin.add_unchecked_member(conversation_id, it, None));
        let account_id = admin.id;
        admin.execute(ConversationRequest::RemoveMember { conversation_id, account_id }).unwrap();
        cluster.advance_time(2 * DELIVERY_TIME);
        let members = member.get_conversation(conversation_id).unwrap().members.unwrap();
        let members = Vec::from_iter(members.iter().map(|it| (it.account.account_id, it.role)));
        assert_eq!(members, [(member.id, zimra_protocol::api::Role::Admin)]);
    }
}

#[test]
fn deleted_account_leaves_a_group_that_adds_it_again_during_the_erasure() {
    for seed in 0..40 {
        let cluster = create_cluster();
        cluster.set_seed(seed);
        let admin = TestUser::sign_up(&cluster, "amara", LAGOS);
        let deleted = TestUser::sign_up(&cluster, "bashir", DHAKA);
        let group = admin.create_conversation(&[deleted], Some("title")).unwrap();
        cluster.advance_time(DELIVERY_TIME);
        let jitter = Duration::from_millis(100);
        cluster.set_network_faults(NetworkFaults { jitter, ..NetworkFaults::default() });
        deleted.delete_account(PASSWORD).unwrap();
        cluster.advance_time(Duration::from_millis(10 * seed));
        admin.add_unchecked_member(group, deleted, None);
        cluster.advance_time(5 * DELIVERY_TIME);
        assert_eq!(admin.get_conversation(group).unwrap().members.unwrap().len(), 1, "seed {seed}");
    }
}

#[test]
fn first_message_to_a_deleted_account_is_refused() {
    for (home, deleted_home) in [(LAGOS, LAGOS), (LAGOS, DHAKA), (DHAKA, LAGOS)] {
        let cluster = create_cluster();
        let sender = TestUser::sign_up(&cluster, "amara", home);
        let deleted = TestUser::sign_up(&cluster, "bashir", deleted_home);
        deleted.delete_account(PASSWORD).unwrap();
        cluster.advance_time(DELIVERY_TIME);
        let direct = sender.create_conversation(&[deleted], None).unwrap();
        assert_eq!(sender.send_text(direct, "text").map(drop), Err(ErrorCode::Blocked));
    }
}

#[test]
fn message_to_a_deleted_account_is_refused_in_a_conversation_that_a_recovery_lost() {
    let errors = [(LAGOS, LAGOS), (LAGOS, DHAKA), (DHAKA, LAGOS)].map(|(home, deleted_home)| {
        let cluster = create_cluster();
        let sender = TestUser::sign_up(&cluster, "amara", home);
        let deleted = TestUser::sign_up(&cluster, "bashir", deleted_home);
        deleted.delete_account(PASSWORD).unwrap();
        cluster.advance_time(DELIVERY_TIME);
        let recoveries = [sender, deleted].map(|it| cluster.prepare_forced_recovery(it.key.cell));
        let direct = sender.create_conversation(&[deleted], None).unwrap();
        cluster.advance_time(DELIVERY_TIME);
        recoveries.into_iter().for_each(|recover_cell| recover_cell());
        cluster.advance_time(60 * DELIVERY_TIME);
        sender.send_text(direct, "text").err()
    });
    assert_eq!(errors, [Some(ErrorCode::Blocked); 3]);
}

#[test]
fn message_is_refused_once_its_sender_has_seen_the_deletion_of_the_peer() {
    for home in [LAGOS, DHAKA] {
        let cluster = create_cluster();
        let deleted = TestUser::sign_up(&cluster, "amara", LAGOS);
        let conversations = Vec::from_iter((0..200).map(|number| {
            let sender = TestUser::sign_up(&cluster, &format!("sender{number}"), home);
            cluster.advance_time(DELIVERY_TIME);
            (sender, sender.create_conversation(&[deleted], None).unwrap())
        }));
        cluster.advance_time(DELIVERY_TIME);
        deleted.delete_account(PASSWORD).unwrap();
        // The erasure closes these last. With two cells, each is the home of one.
        for &(sender, direct) in &conversations[198..] {
            let read = AccountRequest::GetProfile { account_id: Some(deleted.id) };
            assert_eq!(sender.execute(read), Err(ErrorCode::NotFound));
            assert_eq!(sender.send_text(direct, "text").map(drop), Err(ErrorCode::Blocked));
        }
    }
}

#[test]
fn deletion_is_acknowledged_only_after_the_cell_of_a_peer_learns_of_the_deletion() {
    // After the longer outage, the notice is in the backlog.
    for outage_duration in [Duration::ZERO, 30 * DELIVERY_TIME] {
        let cluster = create_cluster();
        let (sender, deleted, direct) = create_far_pair(&cluster);
        sender.set_cell_reachable(false);
        assert_eq!(deleted.delete_account(PASSWORD), Err(ErrorCode::OutcomeUnknown));
        cluster.advance_time(outage_duration);
        cluster.move_lease(deleted.key.cell);
        assert_eq!(deleted.delete_account(PASSWORD), Err(ErrorCode::OutcomeUnknown));
        sender.set_cell_reachable(true);
        // The next holder has not marked the cell as unreachable.
        cluster.move_lease(deleted.key.cell);
        deleted.delete_account(PASSWORD).unwrap();
        assert_eq!(sender.send_text(direct, "text").map(drop), Err(ErrorCode::Blocked));
    }
}

#[test]
fn repeat_of_a_deletion_does_not_wait_for_an_unreachable_cell() {
    let cluster = create_cluster();
    let (peer, deleted, _) = create_far_pair(&cluster);
    peer.set_cell_reachable(false);
    let [first_end, second_end] = [(); 2].map(|()| {
        assert_eq!(deleted.delete_account(PASSWORD), Err(ErrorCode::OutcomeUnknown));
        cluster.get_time().monotonic
    });
    assert_eq!(second_end - first_end, Duration::ZERO);
}

#[test]
fn message_is_not_accepted_while_the_cell_of_a_deleted_peer_is_unreachable() {
    let cluster = create_cluster();
    let (sender, deleted, direct) = create_far_pair(&cluster);
    deleted.delete_account(PASSWORD).unwrap();
    deleted.set_cell_reachable(false);
    assert_eq!(sender.send_text(direct, "text").map(drop), Err(ErrorCode::Unavailable));
    deleted.set_cell_reachable(true);
    cluster.advance_time(2 * DELIVERY_TIME);
    assert_eq!(sender.send_text(direct, "text").map(drop), Err(ErrorCode::Blocked));
}

#[test]
fn message_is_refused_in_a_conversation_that_the_cell_of_the_deleted_peer_lacks() {
    let errors = [(LAGOS, DHAKA), (DHAKA, LAGOS)].map(|(home, deleted_home)| {
        let cluster = create_cluster();
        let sender = TestUser::sign_up(&cluster, "amara", home);
        let deleted = TestUser::sign_up(&cluster, "bashir", deleted_home);
        let (holder, now) = (cluster.get_holder(sender.key.cell), cluster.get_time().wall);
        let command = OpenDirect { index: sender.key.index, peer: deleted.key, now };
        sender.drop_notices(DELIVERY_TIME / 10, || {
            cluster.block_on(holder.propose_command(sender.key.cell, command))
        });
        deleted.delete_account(PASSWORD).unwrap();
        let direct = ConversationKey::from_pair(sender.key, deleted.key);
        sender.send_text(holder.shared.cipher.encrypt_conversation(direct), "text").err()
    });
    assert_eq!(errors, [Some(ErrorCode::Blocked); 2]);
}

#[test]
fn recovered_cell_regains_an_empty_direct_conversation_and_closes_it_at_the_deletion() {
    let errors = [(LAGOS, DHAKA), (DHAKA, LAGOS)].map(|(home, deleted_home)| {
        let cluster = create_cluster();
        let sender = TestUser::sign_up(&cluster, "amara", home);
        let deleted = TestUser::sign_up(&cluster, "bashir", deleted_home);
        let recover_cell = cluster.prepare_forced_recovery(deleted.key.cell);
        let direct = sender.create_conversation(&[deleted], None).unwrap();
        cluster.advance_time(60 * DELIVERY_TIME);
        recover_cell();
        cluster.advance_time(60 * DELIVERY_TIME);
        deleted.delete_account(PASSWORD).unwrap();
        cluster.advance_time(60 * DELIVERY_TIME);
        sender.send_text(direct, "text").err()
    });
    assert_eq!(errors, [Some(ErrorCode::Blocked); 2]);
}

#[test]
fn only_the_first_send_after_a_recovery_needs_the_cell_of_the_peer() {
    let cluster = create_cluster();
    let (sender, peer, direct) = create_far_pair(&cluster);
    cluster.prepare_forced_recovery(peer.key.cell)();
    cluster.advance_time(60 * DELIVERY_TIME);
    sender.send_text(direct, "first").unwrap();
    cluster.advance_time(DELIVERY_TIME);
    peer.set_cell_reachable(false);
    assert_eq!(sender.send_text(direct, "second").err(), None);
}
