//! Ports for the clusters of concurrent tests.

use std::net::TcpListener;

/// The satellites of the `dev` profile, and one port that marks the range as reserved.
const PORT_COUNT: u16 = 33;

/// Returns a listener that reserves the ports above its own, which are free.
pub(crate) fn reserve_ports() -> TcpListener {
    let bind_port = |port| TcpListener::bind(("127.0.0.1", port)).ok();
    let mut ranges = (30_000..32_000).step_by(PORT_COUNT.into()).map(|it| it..it + PORT_COUNT);
    let listeners = ranges.find_map(|range| range.map(bind_port).collect::<Option<Vec<_>>>());
    listeners.expect("no free range of ports").swap_remove(0)
}
