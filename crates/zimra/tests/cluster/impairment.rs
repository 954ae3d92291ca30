//! Leases leave a satellite that is slow but has not failed, and return afterwards.

use crate::faults::Fixture;
use crate::harness::{LAGOS, wait_until};

#[test]
fn owner_with_a_slow_disk_gives_its_cell_away_until_it_has_recovered() {
    let mut fixture = Fixture::new();
    let Fixture { environment, conversation, user, .. } = &mut fixture;
    let get_holder = || environment.get_lagos_status()["owner"]["id"].as_u64();
    let owner = get_holder().unwrap();
    let arguments = format!("fault slow-disk --sync-delay-ms 300 --at {LAGOS} --duration-ms 6000");
    std::thread::scope(|scope| {
        scope.spawn(|| environment.expect_success(&arguments));
        for is_returned in [false, true] {
            wait_until("the lease has moved", || {
                conversation.send_message_with_retries(user);
                get_holder().is_some_and(|holder| (holder == owner) == is_returned)
            });
        }
    });
    fixture.check_recovery();
}
