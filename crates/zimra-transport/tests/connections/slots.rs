//! The slot table spreads between satellites, and bans retired ones.

use zimra_protocol::{Priority, SatelliteId, Slot, WorkerAddress};
use zimra_transport::Event;

use crate::harness::{FIRST, SECOND, TestCluster, TestSatellite, repeat_until};

const RETIRED: Slot = Slot { generation: 0, is_retired: true, host_generation: 0 };
const REFILLED: Slot = Slot { generation: 1, is_retired: false, host_generation: 0 };

fn get_slot(satellite: &TestSatellite, id: SatelliteId) -> Slot {
    satellite.network.get_slots().get_table().get_slot(id)
}

fn deliver_frame(sender: &mut TestSatellite, receiver: &mut TestSatellite, to: WorkerAddress) {
    sender.endpoint.send_to_peer(to, Priority::Control, "frame".into());
    repeat_until(|| {
        sender.run_turn();
        matches!(receiver.run_turn()[..], [Event::PeerFrame { .. }])
    });
}

#[test]
fn tables_converge_after_a_handshake_and_after_a_later_change() {
    let mut cluster = TestCluster::without_emulation();
    let mut satellites = [FIRST, SECOND].map(|address| cluster.start_links(address));
    for ids in [[7, 8], [9, 10]] {
        let ids = ids.map(SatelliteId);
        for (satellite, id) in satellites.iter().zip(ids) {
            satellite.network.get_slots().merge_entries([(id, RETIRED)]);
        }
        satellites[0].endpoint.prepare_connection(SECOND.satellite);
        repeat_until(|| {
            assert!(satellites.iter_mut().all(|satellite| satellite.run_turn().is_empty()));
            satellites.iter().all(|it| ids.iter().all(|id| get_slot(it, *id) == RETIRED))
        });
    }
}

#[test]
fn retired_satellite_loses_its_connection_and_learns_why_in_either_direction() {
    for (slot, is_connector) in
        [(RETIRED, true), (RETIRED, false), (REFILLED, true), (REFILLED, false)]
    {
        let mut cluster = TestCluster::without_emulation();
        let [mut retired, mut other] = [FIRST, SECOND].map(|address| cluster.start_links(address));
        deliver_frame(&mut retired, &mut other, SECOND);
        other.network.get_slots().merge_entries([(FIRST.satellite, slot)]);
        repeat_until(|| {
            let (sender, to) =
                if is_connector { (&mut retired, SECOND) } else { (&mut other, FIRST) };
            sender.endpoint.send_to_peer(to, Priority::Control, "frame".into());
            assert!(retired.run_turn().is_empty() && other.run_turn().is_empty());
            get_slot(&retired, FIRST.satellite) == slot
        });
    }
}

#[test]
fn new_satellite_is_accepted_by_a_peer_with_a_stale_table() {
    for is_connector in [true, false] {
        let mut cluster = TestCluster::without_emulation();
        cluster.slots.merge_entries([(FIRST.satellite, RETIRED)]);
        let mut stale = cluster.start_links(SECOND);
        cluster.slots.merge_entries([(FIRST.satellite, REFILLED)]);
        let mut new = cluster.start_links(FIRST);
        if is_connector {
            deliver_frame(&mut new, &mut stale, SECOND);
        } else {
            deliver_frame(&mut stale, &mut new, FIRST);
        }
        assert_eq!(get_slot(&stale, FIRST.satellite), REFILLED);
    }
}
