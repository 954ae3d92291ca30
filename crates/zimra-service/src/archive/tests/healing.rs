//! The replacement of holders that stay down, and the copies that they leave behind.

use std::collections::BTreeSet;

use zimra_protocol::StateMachine;
use zimra_social::streams::{RecordProbe, ReplaceHolder, TrimAcknowledgedBatch, TrimBatch};

use super::*;
use crate::archive::calls::probe_copy;
use crate::archive::obsolete_copies::drop_obsolete_copies;
use crate::archive::reconciliation::register_copy;

/// An audit interval to detect an outage, one for the timeout, and a copy.
pub(super) const HEALING_TIME: Duration = Duration::from_secs(110);
/// The interval of a satellite's checks of its copies, and two ticks of its monitor.
pub(super) const DROP_TIME: Duration = Duration::from_secs(90);

fn create_cluster_on_hosts(host_count: usize) -> TestCluster {
    TestCluster::with_config(|config| {
        config.archive_tail_age_s = 4;
        config.hosts = (1..=host_count).map(|number| format!("127.0.0.{number}")).collect();
    })
}

impl Chat<'_> {
    pub(super) fn get_id(&self) -> PartitionId {
        PartitionId { cell: self.user.key.cell, number: 0 }
    }

    fn list_satellites(&self) -> Vec<SatelliteId> {
        self.cluster.get_access_service().schedule.get_constellation().list_satellites().collect()
    }

    pub(super) fn get_holders(&self) -> [SatelliteId; 3] {
        let (service, cell) = (self.cluster.get_access_service(), self.user.key.cell);
        self.get_id().get_membership(&service, &self.cluster.get_state(cell)).holders
    }

    fn copy_entries(&self, satellite: SatelliteId) -> Entries {
        self.cluster.get_archive_store(satellite).lock_entries().clone()
    }

    pub(super) fn list_copies(&self) -> BTreeSet<SatelliteId> {
        self.list_satellites().into_iter().filter(|&it| !self.copy_entries(it).is_empty()).collect()
    }

    /// Starts every satellite's monitor, as in a real cluster.
    pub(super) fn start_monitors(&self) {
        for satellite in self.list_satellites() {
            self.cluster.get_service(satellite).start_background_work();
        }
    }

    /// Cuts `satellites` off, and gives the lease to another one.
    pub(super) fn cut_off(&self, satellites: &[SatelliteId]) {
        let cell = self.user.key.cell;
        satellites.iter().for_each(|&it| self.cluster.set_reachable(it, false));
        while !self.cluster.is_reachable(self.cluster.get_holder(cell).address.satellite) {
            self.cluster.move_lease(cell);
        }
    }

    pub(super) fn destroy_satellites(&self, satellites: &[SatelliteId]) {
        self.cut_off(satellites);
        satellites.iter().for_each(|&it| self.cluster.get_archive_store(it).lock_entries().clear());
    }

    fn restart_satellites(&self, satellites: &[SatelliteId]) {
        self.cut_off(satellites);
        satellites.iter().for_each(|&it| self.cluster.restart_satellite(it));
    }

    /// Asserts that only the recorded holders have a copy, in three planes and on `host_count` hosts.
    #[track_caller]
    pub(super) fn assert_healed(&self, host_count: usize) {
        let (holders, schedule) = (self.get_holders(), &self.cluster.get_access_service().schedule);
        assert_eq!(self.list_copies(), BTreeSet::from(holders));
        Chat { holders, ..*self }.assert_three_equal_copies();
        assert_eq!(
            BTreeSet::from(holders.map(|it| schedule.get_constellation().get_plane(it))).len(),
            3
        );
        assert_eq!(BTreeSet::from(holders.map(|it| schedule.get_host(it))).len(), host_count);
    }

    /// Replaces all three holders in turn, and returns the former ones.
    fn destroy_holders_in_turn(&self) -> [SatelliteId; 3] {
        let holders = self.get_holders();
        for holder in holders {
            self.destroy_satellites(&[holder]);
            self.cluster.advance_time(HEALING_TIME);
            self.assert_healed(1);
        }
        holders
    }
}

pub(super) fn start_chat<'a>(cluster: &'a TestCluster, texts: &[&str]) -> Chat<'a> {
    let chat = Chat::new(cluster);
    chat.start_monitors();
    chat.archive_texts(texts);
    chat
}

#[test]
fn idle_partition_outlives_every_satellite_with_a_quarter_of_the_slots_vacant() {
    for host_count in [1, 3, 4] {
        let cluster = create_cluster_on_hosts(host_count);
        let chat = start_chat(&cluster, &["first", "second"]);
        let (mut survivors, mut vacant) = (chat.list_satellites(), Vec::new());
        while !survivors.is_empty() {
            let holders = chat.get_holders();
            let index = survivors.iter().position(|it| holders.contains(it)).unwrap_or(0);
            if vacant.len() == chat.list_satellites().len() / 4 {
                chat.restart_satellites(&[vacant.remove(0)]);
            }
            vacant.push(survivors.remove(index));
            chat.destroy_satellites(&vacant);
            cluster.advance_time(HEALING_TIME);
            assert!(chat.get_holders().iter().all(|holder| !vacant.contains(holder)));
            // A second holder may have moved, to restore the spread.
            cluster.advance_time(DROP_TIME);
            chat.assert_healed(host_count.min(3));
        }
        assert_eq!(chat.read_history().unwrap(), "first second");
    }
}

#[test]
fn two_lost_holders_are_replaced_while_a_batch_is_stalled() {
    for texts in [&[][..], &["first"]] {
        let cluster = create_cluster();
        let chat = Chat::new(&cluster);
        if !texts.is_empty() {
            chat.archive_texts(texts);
        }
        chat.destroy_satellites(&chat.holders[1..]);
        chat.send_request(&chat.build_send("stalled")).unwrap();
        cluster.advance_time(HEALING_TIME + AUDIT_TIME);
        assert_eq!(chat.get_partition().tail_bytes, 0);
        chat.assert_healed(1);
        assert_eq!(chat.read_history().unwrap(), [texts, &["stalled"]].concat().join(" "));
    }
}

#[test]
fn holders_that_refuse_every_write_are_replaced_while_they_stall_a_batch() {
    for (texts, first_index) in [(&[][..], 1), (&["first"], 1), (&["first"], 0)] {
        let cluster = create_cluster();
        let chat = Chat::new(&cluster);
        chat.start_monitors();
        if !texts.is_empty() {
            chat.archive_texts(texts);
        }
        let stores = chat.holders[first_index..].iter().map(|&it| cluster.get_archive_store(it));
        stores.clone().for_each(|store| store.inject_sync_failures(u32::MAX));
        chat.send_request(&chat.build_send("stalled")).unwrap();
        cluster.advance_time(2 * HEALING_TIME);
        assert_eq!(chat.get_partition().tail_bytes, 0);
        stores.for_each(|store| store.inject_sync_failures(0));
        cluster.advance_time(DROP_TIME);
        chat.assert_healed(1);
        assert_eq!(chat.read_history().unwrap(), [texts, &["stalled"]].concat().join(" "));
    }
}

#[test]
fn holder_is_replaced_although_the_version_changes_during_every_probe() {
    let cluster = TestCluster::with_config(|config| config.archive_tail_age_s = 0);
    let chat = Chat::new(&cluster);
    chat.destroy_satellites(&chat.holders[..1]);
    for _ in 0..80 {
        chat.send_request(&chat.build_send(&"x".repeat(5000))).unwrap();
        cluster.advance_time(Duration::from_secs(1));
    }
    assert!(!chat.get_holders().contains(&chat.holders[0]));
}

#[test]
fn holder_is_replaced_although_no_lease_outlasts_a_probe() {
    let cluster = create_cluster();
    let chat = start_chat(&cluster, &["first"]);
    chat.destroy_satellites(&chat.holders[..1]);
    for _ in 0..60 {
        cluster.get_holder(chat.user.key.cell).advance_clock(chat.user.key.cell);
        cluster.advance_time(Duration::from_millis(200));
        chat.move_lease();
        cluster.advance_time(Duration::from_secs(3));
    }
    chat.assert_healed(1);
}

#[test]
fn retired_holder_is_replaced_without_a_timeout() {
    let cluster = create_slow_cluster();
    let chat = Chat::new(&cluster);
    chat.archive_at_audit("first");
    chat.destroy_satellites(&chat.holders[..1]);
    cluster.retire_satellite(chat.holders[0]);
    cluster.advance_time(Duration::from_secs(20));
    chat.assert_healed(1);
}

#[test]
fn first_file_of_a_partition_does_not_wait_for_lost_holders() {
    for (lost_count, is_retired, has_stalled_batch) in
        [(2, true, false), (2, false, false), (3, false, false), (2, false, true)]
    {
        let cluster = create_cluster_on_hosts(5);
        let chat = Chat::new(&cluster);
        chat.start_monitors();
        let lost = &chat.holders[..lost_count];
        chat.destroy_satellites(lost);
        lost.iter().filter(|_| is_retired).for_each(|&it| cluster.retire_satellite(it));
        if has_stalled_batch {
            chat.send_request(&chat.build_send(&"x".repeat(5000))).unwrap();
            cluster.advance_time(Duration::from_secs(10));
            assert!(chat.get_partition().sealed_batch.is_some());
        }
        let (media_id, content) = chat.upload_file(1);
        assert_eq!(chat.user.read_file(media_id), Ok(content));
        cluster.advance_time(Duration::from_secs(30));
        chat.assert_healed(3);
    }
}

#[test]
fn short_outages_replace_no_holder() {
    let cluster = create_cluster();
    let chat = start_chat(&cluster, &["first"]);
    for reachable in [[1, 2], [0, 2], [0, 1], [1, 2]] {
        chat.set_reachable_holders(&reachable);
        cluster.advance_time(AUDIT_TIME / 2);
    }
    chat.set_reachable_holders(&[0, 1, 2]);
    cluster.advance_time(AUDIT_TIME);
    assert_eq!(cluster.get_state(chat.user.key.cell).streams.find_membership(0), None);
}

#[test]
fn former_holder_drops_its_copy_with_the_deleted_text() {
    for is_restarted in [false, true] {
        let cluster = create_cluster();
        let chat = start_chat(&cluster, &["first", "secret"]);
        chat.cut_off(&chat.holders[..1]);
        cluster.advance_time(HEALING_TIME);
        chat.delete_message(2).unwrap();
        chat.archive_texts(&["third"]);
        assert_eq!(chat.count_copies("secret"), 1);
        match is_restarted {
            true => chat.restart_satellites(&chat.holders[..1]),
            false => cluster.set_reachable(chat.holders[0], true),
        }
        cluster.advance_time(Duration::from_secs(30));
        chat.assert_healed(1);
        assert_eq!(cluster.get_metric(chat.holders[0], "archive_dropped_copies_total"), 1);
        assert_eq!(chat.read_history().unwrap(), "first - third");
    }
}

#[test]
fn former_holder_keeps_the_last_copy_and_supplies_it() {
    let cluster = create_cluster();
    let chat = start_chat(&cluster, &["first"]);
    chat.cut_off(&chat.holders[..1]);
    cluster.advance_time(HEALING_TIME);
    chat.destroy_satellites(&chat.get_holders());
    chat.restart_satellites(&chat.holders[..1]);
    cluster.advance_time(2 * HEALING_TIME);
    chat.assert_healed(1);
    assert_eq!(chat.read_history().unwrap(), "first");
}

#[test]
fn permission_to_drop_is_void_after_a_later_assignment() {
    for is_assigned in [false, true] {
        let cluster = create_cluster();
        let chat = Chat::new(&cluster);
        chat.archive_texts(&["first"]);
        chat.cut_off(&chat.holders[..1]);
        cluster.advance_time(HEALING_TIME);
        cluster.set_reachable(chat.holders[0], true);
        let (former, id) = (cluster.get_service(chat.holders[0]), chat.get_id());
        former.spawn_task(async |service| drop_obsolete_copies(&service).await);
        cluster.advance_time(2 * LINK_DELAY);
        if is_assigned {
            register_copy(&former, id, id.get_first_placement(&former));
        }
        cluster.advance_time(Duration::from_secs(5));
        assert_eq!(chat.list_copies().contains(&chat.holders[0]), is_assigned);
    }
}

#[test]
fn spare_of_0_5_0_drops_its_copy() {
    let cluster = create_cluster();
    let chat = start_chat(&cluster, &["first"]);
    let spare = chat.list_satellites().into_iter().rfind(|it| !chat.holders.contains(it)).unwrap();
    *cluster.get_archive_store(spare).lock_entries() = chat.copy_entries(chat.holders[0]);
    chat.restart_satellites(&[spare]);
    cluster.advance_time(Duration::from_secs(30));
    chat.assert_healed(1);
}

#[test]
fn interrupted_drop_of_a_large_copy_is_finished() {
    for is_holder_again in [false, true] {
        let cluster = create_cluster();
        let chat = start_chat(&cluster, &["first"]);
        let (cell, posts) = (chat.user.key.cell, vec!["text".into(); 3000]);
        let account =
            ImportedAccount { index: 2, handle: "carol".into(), posts, ..Default::default() };
        let batch = ImportBatch { accounts: vec![account], ..ImportBatch::default() };
        cluster.block_on(cluster.get_holder(cell).import_batch(cell, batch)).unwrap();
        chat.archive_texts(&[]);
        let (former, entry_count) = (chat.holders[0], chat.copy_entries(chat.holders[0]).len());
        chat.cut_off(&[former]);
        cluster.advance_time(HEALING_TIME);
        cluster.set_reachable(former, true);
        let store = cluster.get_archive_store(former);
        while store.lock_entries().len() >= entry_count {
            cluster.advance_time(JOB_DELAY);
        }
        let partial_copy = chat.copy_entries(former);
        assert!(!partial_copy.is_empty());
        cluster.advance_time(DROP_TIME);
        let satellite = if is_holder_again { chat.get_holders()[0] } else { former };
        *cluster.get_archive_store(satellite).lock_entries() = partial_copy;
        chat.restart_satellites(&[satellite]);
        cluster.advance_time(DROP_TIME);
        chat.assert_healed(1);
    }
}

#[test]
fn other_satellite_with_a_corrupt_store_copies_nothing_after_a_probe() {
    let cluster = create_cluster();
    let chat = start_chat(&cluster, &["first"]);
    let other = chat.list_satellites().into_iter().rfind(|it| !chat.holders.contains(it)).unwrap();
    cluster.get_archive_store(other).inject_read_failure();
    let service = cluster.get_access_service();
    assert!(cluster.block_on(probe_copy(&service, chat.get_id(), other, 0)).is_err());
    cluster.advance_time(Duration::from_secs(8));
    chat.assert_healed(1);
}

#[test]
fn candidate_that_cannot_store_the_copy_gives_way_to_another() {
    let select_successor = |unwritable: &[SatelliteId]| {
        let cluster = create_cluster();
        let chat = start_chat(&cluster, &["first"]);
        unwritable
            .iter()
            .for_each(|&it| cluster.get_archive_store(it).inject_sync_failures(u32::MAX));
        chat.destroy_satellites(&chat.holders[..1]);
        cluster.advance_time(2 * HEALING_TIME);
        chat.assert_healed(1);
        chat.get_holders()[0]
    };
    let first = select_successor(&[]);
    select_successor(&[first, select_successor(&[first])]);
}

#[test]
fn third_copy_moves_to_another_of_three_hosts_and_returns_with_the_lost_one() {
    for lost_index in 0..3 {
        let cluster = create_cluster_on_hosts(3);
        let chat = start_chat(&cluster, &["first"]);
        let schedule = cluster.get_access_service().schedule.clone();
        let mut lost = chat.list_satellites();
        lost.retain(|&it| schedule.get_host(it) == schedule.get_host(chat.holders[lost_index]));
        chat.destroy_satellites(&lost);
        cluster.advance_time(HEALING_TIME);
        assert_eq!(chat.list_copies().len(), 3);
        assert!(chat.get_partition().is_under_replicated, "two copies share a host");
        chat.restart_satellites(&lost);
        cluster.advance_time(Duration::from_secs(10) + DROP_TIME);
        chat.assert_healed(3);
    }
}

#[test]
fn last_holder_on_a_second_host_stays_until_that_host_is_silent() {
    let cluster = create_cluster_on_hosts(3);
    let chat = start_chat(&cluster, &["first"]);
    let schedule = cluster.get_access_service().schedule.clone();
    let list_host_satellites = |holder| {
        let satellites = chat.list_satellites().into_iter();
        Vec::from_iter(satellites.filter(|&it| schedule.get_host(it) == schedule.get_host(holder)))
    };
    let [lost, failing] = [0, 1].map(|index| list_host_satellites(chat.holders[index]));
    chat.destroy_satellites(&lost);
    cluster.advance_time(HEALING_TIME);
    // The cell's holder still hears one satellite of the second host, which can store nothing.
    let running = failing.iter().find(|it| !chat.get_holders().contains(it)).unwrap();
    chat.cut_off(&failing);
    cluster.set_reachable(*running, true);
    cluster.get_archive_store(*running).inject_sync_failures(u32::MAX);
    cluster.advance_time(6 * HEALING_TIME);
    assert_eq!(schedule.measure_spread(&chat.get_holders()).host_count, 2);
    chat.cut_off(&failing);
    cluster.advance_time(6 * HEALING_TIME);
    assert_eq!(schedule.measure_spread(&chat.get_holders()).host_count, 1);
}

#[test]
fn two_copies_on_one_of_three_hosts_trim_no_batch() {
    let cluster = create_cluster_on_hosts(3);
    let chat = start_chat(&cluster, &["first"]);
    let schedule = cluster.get_access_service().schedule.clone();
    let mut lost = chat.list_satellites();
    lost.retain(|&it| schedule.get_host(it) == schedule.get_host(chat.holders[0]));
    chat.destroy_satellites(&lost);
    cluster.advance_time(HEALING_TIME);
    let [new_holder, others @ ..] = chat.get_holders();
    let lone =
        others.into_iter().find(|&it| schedule.get_host(it) != schedule.get_host(new_holder));
    chat.cut_off(lone.as_slice());
    chat.send_request(&chat.build_send(&"x".repeat(5000))).unwrap();
    cluster.advance_time(Duration::from_secs(30));
    assert!(chat.get_partition().sealed_batch.is_some());
}

#[test]
fn later_holders_that_restart_empty_in_turn_copy_without_an_audit() {
    let cluster = create_slow_cluster();
    let chat = Chat::new(&cluster);
    chat.start_monitors();
    chat.archive_at_audit("first");
    for holder in chat.holders {
        chat.destroy_satellites(&[holder]);
        cluster.advance_time(Duration::from_secs(1300));
    }
    chat.archive_at_audit("second");
    let holders = chat.get_holders();
    for holder in holders {
        let is_confirmed = || {
            let peers = cluster.get_service(holder).list_compared_archive_peers();
            holders.iter().all(|it| *it == holder || peers.contains(it))
        };
        assert!(is_confirmed());
        chat.destroy_satellites(&[holder]);
        chat.restart_satellites(&[holder]);
        for _ in 0..2500 {
            assert!(!is_confirmed() || Chat { holders, ..chat }.count_copies("second") == 3);
            cluster.advance_time(Duration::from_millis(10));
        }
        assert!(is_confirmed());
        chat.assert_healed(1);
    }
}

#[test]
fn recovery_that_loses_every_replacement_loses_no_record() {
    for are_slots_refilled in [false, true] {
        let cluster = create_cluster();
        let chat = start_chat(&cluster, &["first", "secret", "deleted"]);
        let recover_cell = cluster.prepare_forced_recovery(chat.user.key.cell);
        let former_holders = chat.destroy_holders_in_turn();
        chat.delete_message(3).unwrap();
        chat.archive_texts(&["lost"]);
        if are_slots_refilled {
            chat.restart_satellites(&former_holders);
        }
        recover_cell();
        chat.cut_off(&[]);
        let recovery = cluster.get_holder(chat.user.key.cell);
        assert!(cluster.block_on(recovery.recover_archive(chat.user.key.cell)).is_err());
        cluster.advance_time(AUDIT_TIME);
        assert_eq!(chat.read_history().unwrap(), "first secret -");
        chat.delete_message(2).unwrap();
        cluster.advance_time(HEALING_TIME + DROP_TIME);
        // Only the holders that had the lost batches keep their empty entries.
        let chat = Chat { holders: chat.get_holders(), ..chat };
        assert_eq!(chat.list_copies(), BTreeSet::from(chat.holders));
        assert!(!chat.get_partition().is_under_replicated);
        assert_eq!(["first", "secret", "lost"].map(|text| chat.count_copies(text)), [3, 0, 0]);
    }
}

#[test]
fn deletion_that_only_the_lost_assignments_have_applied_is_repeated() {
    let cluster = create_cluster();
    let chat = start_chat(&cluster, &["secret", "kept"]);
    let recover_cell = cluster.prepare_forced_recovery(chat.user.key.cell);
    for holder in chat.holders {
        chat.cut_off(&[holder]);
        cluster.advance_time(HEALING_TIME);
    }
    chat.delete_message(1).unwrap();
    chat.archive_texts(&[]);
    recover_cell();
    chat.set_reachable_holders(&[0, 1, 2]);
    cluster.advance_time(AUDIT_TIME + DROP_TIME);
    chat.assert_healed(1);
    assert_eq!(chat.read_history().unwrap(), "- kept");
}

#[test]
fn deletion_that_only_a_silent_and_replaced_holder_has_applied_is_repeated_when_it_returns() {
    let cluster = create_cluster();
    let chat = start_chat(&cluster, &["known", "secret", "kept"]);
    let recover_cell = cluster.prepare_forced_recovery(chat.user.key.cell);
    chat.delete_message(1).unwrap();
    chat.archive_texts(&[]);
    chat.cut_off(&chat.holders[1..]);
    chat.delete_message(2).unwrap();
    cluster.advance_time(Duration::from_secs(15));
    assert_eq!(chat.count_copies("secret"), 2);
    chat.set_reachable_holders(&[1, 2]);
    chat.cut_off(&chat.holders[..1]);
    recover_cell();
    chat.cut_off(&chat.holders[..1]);
    cluster.advance_time(2 * HEALING_TIME);
    assert!(!chat.get_holders().contains(&chat.holders[0]));
    assert_eq!(chat.read_history().unwrap(), "- secret kept");
    let events = chat.user.subscribe(None);
    chat.set_reachable_holders(&[0, 1, 2]);
    cluster.advance_time(AUDIT_TIME + DROP_TIME);
    let chat = Chat { holders: chat.get_holders(), ..chat };
    assert_eq!(chat.list_copies(), BTreeSet::from(chat.holders));
    assert_eq!(["known", "secret", "kept"].map(|text| chat.count_copies(text)), [0, 0, 3]);
    assert_eq!(chat.read_history().unwrap(), "- - kept");
    assert_eq!(events.take_events().len(), 1, "only the unknown deletion is an event");
}

#[test]
fn recover_replaces_the_records_of_three_retired_holders() {
    let cluster = create_cluster();
    let chat = start_chat(&cluster, &["first"]);
    let recover_archive = || {
        let service = cluster.get_holder(chat.user.key.cell);
        cluster.block_on(service.recover_archive(chat.user.key.cell)).map_err(|it| it.code)
    };
    chat.destroy_satellites(&chat.holders);
    cluster.advance_time(2 * HEALING_TIME);
    assert_eq!(
        (chat.get_holders(), recover_archive()),
        (chat.holders, Err(ErrorCode::Unavailable))
    );
    chat.holders.into_iter().for_each(|holder| cluster.retire_satellite(holder));
    cluster.advance_time(Duration::from_secs(30));
    assert_eq!(recover_archive(), Ok(()));
    chat.archive_texts(&["new"]);
    chat.assert_healed(1);
    assert_eq!(chat.read_history().unwrap(), "- new");
}

#[test]
fn recover_keeps_the_records_of_a_former_holder_after_all_three_are_retired() {
    let cluster = create_cluster();
    let chat = start_chat(&cluster, &["first"]);
    chat.cut_off(&chat.holders[..1]);
    cluster.advance_time(HEALING_TIME);
    chat.archive_texts(&["lost"]);
    let lost_holders = chat.get_holders();
    chat.destroy_satellites(&lost_holders);
    lost_holders.into_iter().for_each(|holder| cluster.retire_satellite(holder));
    chat.restart_satellites(&chat.holders[..1]);
    cluster.advance_time(Duration::from_secs(30));
    let service = cluster.get_holder(chat.user.key.cell);
    cluster.block_on(service.recover_archive(chat.user.key.cell)).unwrap();
    cluster.advance_time(HEALING_TIME + DROP_TIME);
    chat.assert_healed(1);
    assert_eq!(chat.read_history().unwrap(), "first -");
}

#[test]
fn commands_of_an_earlier_membership_or_version_do_nothing() {
    let cluster = create_cluster();
    let chat = start_chat(&cluster, &["first"]);
    let cell = chat.user.key.cell;
    chat.cut_off(&chat.holders[1..]);
    chat.send_request(&chat.build_send(&"x".repeat(5000))).unwrap();
    let find_membership = || cluster.get_state(cell).streams.find_membership(0).copied();
    while find_membership().is_none_or(|membership| membership.candidate.is_none()) {
        cluster.advance_time(Duration::from_millis(10));
    }
    let (membership, partition) = (find_membership().unwrap(), chat.get_partition());
    let (number, version, sealed_version) =
        (membership.number, partition.version, partition.get_last_version());
    let trim = TrimBatch { partition: 0, version: sealed_version, is_under_replicated: false };
    let first = zimra_social::streams::Membership::new(chat.holders);
    let mut state = zimra_social::CellState::from_cell(cell);
    let chunks = cluster.get_state(cell).take_checkpoint();
    chunks.for_each(|chunk| state.load_chunk(&chunk).unwrap());
    for command in [
        TrimAcknowledgedBatch { membership_number: number - 1, trim }.into(),
        ReplaceHolder { partition: 0, membership_number: number - 1, version }.into(),
        ReplaceHolder { partition: 0, membership_number: number, version: version - 1 }.into(),
        RecordProbe { partition: 0, version, is_under_replicated: false, membership: first }.into(),
    ] {
        state.execute_command(command);
        assert!(state.take_checkpoint().eq(cluster.get_state(cell).take_checkpoint()));
    }
}

#[test]
fn spread_is_restored_although_no_single_replacement_widens_it() {
    let cluster = create_cluster_on_hosts(3);
    let chat = start_chat(&cluster, &["first"]);
    let schedule = cluster.get_access_service().schedule.clone();
    let get_plane = |satellite| schedule.get_constellation().get_plane(satellite);
    let [kept, other, lost] = chat.holders;
    let mut vacant = chat.list_satellites();
    vacant.retain(|&it| match schedule.get_host(it) {
        host if host == schedule.get_host(lost) => get_plane(it) != get_plane(other),
        host if host == schedule.get_host(other) => {
            ![kept, other].map(get_plane).contains(&get_plane(it))
        }
        _ => false,
    });
    chat.destroy_satellites(&vacant);
    cluster.advance_time(2 * HEALING_TIME + DROP_TIME);
    chat.assert_healed(3);
}
