//! A group has an admin who is not suspended, and a block also stops an admin's titles.

use zimra_protocol::api::{ConversationKind, MessageContent, Role};
use zimra_social::moderation::CloseAccount;

use super::repeats::set_suspended;
use super::*;
use crate::testing::user::{Coordinates, LIMA};

/// The lag that is promised for other accounts' writes.
const MAX_LAG: Duration = Duration::from_secs(10);

/// Returns a group's creator in Lagos and its members at `homes`, in the order of joining.
fn create_group<const N: usize>(
    cluster: &TestCluster,
    homes: [Coordinates; N],
) -> (TestUser<'_>, [TestUser<'_>; N], ConversationId) {
    let creator = TestUser::sign_up(cluster, "creator", LAGOS);
    let conversation_id = creator.create_conversation(&[], Some("Old")).unwrap();
    let members = std::array::from_fn(|index| {
        let member = TestUser::sign_up(cluster, &format!("member{index}"), homes[index]);
        creator.set_role(conversation_id, member, Role::Member).unwrap();
        member
    });
    cluster.advance_time(DELIVERY_TIME);
    (creator, members, conversation_id)
}

fn change_suspension(user: TestUser, is_suspended: bool) {
    set_suspended(user, is_suspended);
    user.cluster.advance_time(MAX_LAG);
}

impl TestUser<'_> {
    fn set_role(&self, id: ConversationId, member: TestUser, role: Role) -> Result<(), ErrorCode> {
        let (conversation_id, account_id, role) = (id, member.id, Some(role));
        self.execute(ConversationRequest::AddMember { conversation_id, account_id, role }).map(drop)
    }

    fn leave_group(&self, conversation_id: ConversationId) {
        let account_id = self.id;
        self.execute(ConversationRequest::RemoveMember { conversation_id, account_id }).unwrap();
    }

    /// Asserts that the admins of the group are exactly `expected`.
    #[track_caller]
    fn assert_admins(&self, conversation_id: ConversationId, expected: &[TestUser]) {
        let members = self.get_conversation(conversation_id).unwrap().members.unwrap();
        let admins = members.iter().filter(|member| member.role == Role::Admin);
        assert_eq!(
            std::collections::BTreeSet::from_iter(admins.map(|it| it.account.account_id)),
            expected.iter().map(|user| user.id).collect()
        );
    }
}

#[test]
fn last_admin_passes_the_role_over_a_suspended_member_but_not_a_reinstated_one() {
    for (home, is_reinstated) in [(LAGOS, false), (LIMA, false), (LAGOS, true), (LIMA, true)] {
        let cluster = create_cluster();
        let (creator, [first, second], id) = create_group(&cluster, [home, DHAKA]);
        change_suspension(first, true);
        if is_reinstated {
            change_suspension(first, false);
        }
        cluster.move_lease(creator.key.cell);
        creator.leave_group(id);
        second.assert_admins(id, &[if is_reinstated { first } else { second }]);
    }
}

#[test]
fn suspension_of_the_only_active_admin_promotes_the_earliest_active_member() {
    let cluster = create_cluster();
    let (creator, [first, second, third], id) = create_group(&cluster, [LIMA, DHAKA, LAGOS]);
    creator.set_role(id, second, Role::Admin).unwrap();
    change_suspension(first, true);
    change_suspension(creator, true);
    third.assert_admins(id, &[creator, second]);
    change_suspension(second, true);
    third.assert_admins(id, &[creator, second, third]);
    change_suspension(creator, false);
    third.assert_admins(id, &[creator, second, third]);
}

#[test]
fn member_whose_suspension_arrives_after_its_promotion_gets_a_successor() {
    let cluster = create_cluster();
    let (creator, [first, second], id) = create_group(&cluster, [LIMA, DHAKA]);
    creator.drop_notices(DELIVERY_TIME, || {
        set_suspended(first, true);
        creator.leave_group(id);
    });
    cluster.advance_time(MAX_LAG);
    second.assert_admins(id, &[first, second]);
}

#[test]
fn account_that_joins_during_its_suspension_counts_as_suspended() {
    let cluster = create_cluster();
    let (creator, [member], id) = create_group(&cluster, [DHAKA]);
    let suspended = TestUser::sign_up(&cluster, "suspended", LIMA);
    change_suspension(suspended, true);
    creator.add_unchecked_member(id, suspended, Some(Role::Admin));
    cluster.advance_time(MAX_LAG);
    assert_eq!(creator.set_role(id, creator, Role::Member), Err(ErrorCode::Forbidden));
    creator.leave_group(id);
    member.assert_admins(id, &[suspended, member]);
}

#[test]
fn first_member_to_be_reinstated_becomes_an_admin() {
    let cluster = create_cluster();
    let (creator, [first, second], id) = create_group(&cluster, [LIMA, DHAKA]);
    for user in [first, second, creator] {
        change_suspension(user, true);
    }
    change_suspension(second, false);
    second.assert_admins(id, &[creator, second]);
}

#[test]
fn upgrade_promotes_a_member_of_a_group_whose_admins_are_suspended() {
    let cluster = create_cluster();
    cluster.set_old_rules(true);
    let (creator, [first, second], id) = create_group(&cluster, [LIMA, DHAKA]);
    creator.set_role(id, first, Role::Admin).unwrap();
    change_suspension(first, true);
    change_suspension(creator, true);
    second.assert_admins(id, &[creator, first]);
    cluster.set_old_rules(false);
    for user in [first, creator] {
        cluster.move_lease(user.key.cell);
        cluster.advance_time(MAX_LAG);
    }
    second.assert_admins(id, &[creator, first, second]);
}

#[test]
fn recovered_cell_of_a_group_learns_of_a_suspension_again() {
    let cluster = create_cluster();
    let (creator, [first, second], id) = create_group(&cluster, [LIMA, DHAKA]);
    let recover = cluster.prepare_forced_recovery(creator.key.cell);
    change_suspension(first, true);
    recover();
    cluster.advance_time(6 * MAX_LAG);
    creator.leave_group(id);
    second.assert_admins(id, &[second]);
}

#[test]
fn block_with_all_members_stops_a_title_and_one_withholds_it_wherever_the_group_is() {
    for homes in [[LAGOS, LIMA], [LIMA, LAGOS], [LIMA, DHAKA]] {
        let cluster = create_cluster();
        let (creator, [admin, blocker], conversation_id) = create_group(&cluster, homes);
        creator.set_role(conversation_id, admin, Role::Admin).unwrap();
        admin.set_blocked(blocker, true);
        cluster.advance_time(MAX_LAG);
        let build_change = |title: &str| {
            let title = title.into();
            admin.build_request(ConversationRequest::SetTitle { conversation_id, title })
        };
        let get_error = |request| cluster.execute_request(request).err().map(|error| error.code);
        let [accepted, refused, later] = ["Accepted", "Refused", "Later"].map(build_change);
        assert_eq!(get_error(&accepted), None, "the creator has no block with the admin");
        creator.leave_group(conversation_id);
        assert_eq!([&refused, &accepted].map(get_error), [Some(ErrorCode::Blocked), None]);
        let assert_titles = |expected: [&str; 2]| {
            let kinds =
                [admin, blocker].map(|it| it.get_conversation(conversation_id).unwrap().kind);
            assert_eq!(kinds, expected.map(|it| ConversationKind::Group { title: it.into() }));
        };
        assert_titles(["Accepted", ""]);
        admin.set_blocked(blocker, false);
        cluster.advance_time(MAX_LAG);
        assert_eq!([&refused, &later].map(get_error), [Some(ErrorCode::Blocked), None]);
        admin.set_role(conversation_id, creator, Role::Member).unwrap();
        blocker.set_blocked(admin, true);
        cluster.execute_request(&build_change("Unwanted")).unwrap();
        assert_titles(["Unwanted", ""]);
    }
}

#[test]
fn recovery_of_either_cell_leaves_no_active_admin_counted_as_suspended() {
    for loses_reinstatement in [true, false] {
        let cluster = create_cluster();
        let (creator, [admin], id) = create_group(&cluster, [DHAKA]);
        creator.set_role(id, admin, Role::Admin).unwrap();
        creator.leave_group(id);
        let recover_cell;
        if loses_reinstatement {
            change_suspension(admin, true);
            recover_cell = cluster.prepare_forced_recovery(creator.key.cell);
            change_suspension(admin, false);
        } else {
            recover_cell = cluster.prepare_forced_recovery(admin.key.cell);
            change_suspension(admin, true);
        }
        recover_cell();
        cluster.advance_time(MAX_LAG);
        admin.set_role(id, creator, Role::Member).unwrap();
        cluster.advance_time(MAX_LAG);
        admin.assert_admins(id, &[admin]);
    }
}

#[test]
fn lasting_suspension_counts_again_after_a_recovery_of_either_cell() {
    for cell_index in 0..2 {
        let cluster = create_cluster();
        let (creator, [first, second], id) = create_group(&cluster, [LIMA, DHAKA]);
        change_suspension(first, true);
        cluster.prepare_forced_recovery([creator, first][cell_index].key.cell)();
        cluster.advance_time(MAX_LAG);
        creator.leave_group(id);
        second.assert_admins(id, &[second]);
    }
}

#[test]
fn lost_admin_gets_a_successor_and_an_operator_erases_its_messages() {
    let cluster = create_cluster();
    let (creator, [member], id) = create_group(&cluster, [LIMA]);
    let neighbour = TestUser::sign_up(&cluster, "neighbour", DHAKA);
    let recover_cell = cluster.prepare_forced_recovery(neighbour.key.cell);
    let lost = TestUser::sign_up(&cluster, "lost", DHAKA);
    creator.set_role(id, lost, Role::Admin).unwrap();
    creator.leave_group(id);
    let sequence = lost.send_text(id, "my address").unwrap().sequence;
    cluster.advance_time(DELIVERY_TIME);
    recover_cell();
    for _ in 0..2 {
        cluster.advance_time(MAX_LAG);
        member.assert_admins(id, &[lost, member]);
        cluster.prepare_forced_recovery(neighbour.key.cell)();
    }

    let close_account = |index| {
        let service = cluster.get_access_service();
        let deletion = service.call_cell(lost.key.cell, CloseAccount(index));
        cluster.block_on(deletion).map_err(|error| error.code)
    };
    assert_eq!(close_account(lost.key.index + 1), Err(ErrorCode::NotFound));
    close_account(lost.key.index).unwrap();
    cluster.advance_time(MAX_LAG);
    member.assert_admins(id, &[member]);
    let message = member.list_history(id).into_iter().find(|it| it.sequence == sequence);
    assert_eq!(message.unwrap().content, MessageContent::Deleted);
}
