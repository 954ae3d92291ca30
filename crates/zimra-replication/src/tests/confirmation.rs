//! A read is confirmed only if its lease was the newest when it began.

use super::harness::{Cluster, GROUP, build_placement, from_ms};
use crate::ReadTicket;

fn create_ticket(cluster: &mut Cluster) -> ReadTicket {
    cluster.nodes[0].engine.as_mut().unwrap().create_ticket(GROUP).unwrap()
}

fn check_ticket(cluster: &Cluster, ticket: ReadTicket) -> Option<bool> {
    cluster.get_engine(0).check_ticket(ticket)
}

fn confirm_ticket(cluster: &mut Cluster, ticket: ReadTicket, timeout_ms: u64) -> Option<bool> {
    cluster.call_engine(0, |engine, _| engine.request_confirmation(ticket));
    cluster.run_until(from_ms(timeout_ms), |cluster| check_ticket(cluster, ticket).is_some());
    check_ticket(cluster, ticket)
}

#[test]
fn holder_whose_clock_stopped_during_a_pause_serves_no_stale_read() {
    let mut cluster = Cluster::start();
    let earlier_ticket = create_ticket(&mut cluster);
    assert_eq!(confirm_ticket(&mut cluster, earlier_ticket, 0), None);
    let stopped_time = cluster.now;
    cluster.nodes[0].paused_until = stopped_time + from_ms(5000);
    cluster.wait_until(from_ms(2000), |cluster| cluster.find_readable() > Some(0));
    cluster.write(cluster.find_readable().unwrap(), 0);

    let ticket = create_ticket(&mut cluster);
    assert!(cluster.get_engine(0).read_state(stopped_time, GROUP).is_some());
    // The answers for `earlier_ticket` arrive now.
    cluster.nodes[0].paused_until = cluster.now;
    let result = confirm_ticket(&mut cluster, ticket, 2000);
    assert_eq!(result, Some(false), "the replaced holder serves its old state");
}

#[test]
fn only_a_later_proposal_confirms_a_ticket() {
    let mut cluster = Cluster::start();
    cluster.propose(0, 0).unwrap();
    let ticket = create_ticket(&mut cluster);
    cluster.run_for(from_ms(500));
    assert_eq!(check_ticket(&cluster, ticket), None);
    cluster.write(0, 0);
    assert_eq!(check_ticket(&cluster, ticket), Some(true));
}

#[test]
fn progress_covers_a_ticket_once_a_response_or_its_request_finds_it_confirmed() {
    let mut cluster = Cluster::start();
    let is_covered = |cluster: &Cluster, ticket| {
        cluster.get_engine(0).get_ticket_progress().covers_ticket(&ticket)
    };
    let ticket = create_ticket(&mut cluster);
    assert!(!is_covered(&cluster, ticket));
    assert_eq!(confirm_ticket(&mut cluster, ticket, 40), Some(true));
    assert!(is_covered(&cluster, ticket));

    // No request is sent for a ticket that a commit has confirmed.
    let ticket = create_ticket(&mut cluster);
    cluster.write(0, 0);
    assert!(!is_covered(&cluster, ticket));
    assert_eq!(confirm_ticket(&mut cluster, ticket, 0), Some(true));
    assert!(is_covered(&cluster, ticket));
}

#[test]
fn either_follower_confirms_a_ticket_while_the_other_is_down() {
    for follower in 1..3 {
        let mut cluster = Cluster::start();
        for _ in 0..3 {
            let ticket = create_ticket(&mut cluster);
            assert_eq!(confirm_ticket(&mut cluster, ticket, 40), Some(true), "{follower}");
            cluster.run_for(from_ms(10));
            cluster.crash(follower);
        }
    }
}

#[test]
fn ticket_of_a_transferred_lease_stays_confirmed_after_the_replica_is_retired() {
    let mut cluster = Cluster::start();
    cluster.run_for(from_ms(1000));
    let ticket = create_ticket(&mut cluster);
    cluster.set_placement(build_placement(1, [1, 2, 3], &[]));
    cluster.wait_until(from_ms(5000), |cluster| cluster.get_engine(0).list_groups().is_empty());
    assert_eq!(check_ticket(&cluster, ticket), Some(true));
    assert_eq!(check_ticket(&cluster, ReadTicket { id: u64::MAX, ..ticket }), Some(false));
}

#[test]
fn transfer_confirms_the_tickets_of_its_lease() {
    let mut cluster = Cluster::start();
    cluster.run_for(from_ms(1000));
    let ticket = create_ticket(&mut cluster);
    cluster.set_placement(build_placement(1, [0, 1, 2], &[]));
    cluster.wait_until(from_ms(1000), |cluster| cluster.is_readable(1));
    assert_eq!(confirm_ticket(&mut cluster, ticket, 1000), Some(true));
}
