//! The built-in profiles, and the errors of user-written ones.

use zimra_config::ClusterConfig;
use zimra_orbit::{Constellation, Location};
use zimra_protocol::Timestamp;

#[test]
fn dev_profile_hands_off_every_ten_seconds_and_changes_plane_within_five_handoffs() {
    let config = ClusterConfig::load_dev();
    let schedule = config.build_schedule().unwrap();
    assert!((schedule.get_tenure_length().as_secs_f64() - 10.0).abs() < 0.1);
    assert!(schedule.get_visibility_margin().as_secs_f64() > 2.0);
    let planes: Vec<_> = schedule
        .list_tenures(Location::LAGOS.to_cell(), Timestamp(0))
        .map(|tenure| config.constellation.get_plane(tenure.owner))
        .take(500)
        .collect();
    assert!(planes.windows(6).all(|window| window[0] != window[5]));
}

#[test]
fn full_profile_is_the_real_constellation() {
    assert_eq!(ClusterConfig::load_profile(" Full").unwrap().constellation, Constellation::FULL);
}

#[test]
fn partial_profile_keeps_the_other_keys_of_its_base() {
    let text = "extends = 'full'\r\ntime_scale = 4\r\n[limits.account_writes]\r\nburst = 7\r\n";
    let mut expected = ClusterConfig::load_full();
    expected.time_scale = 4.0;
    expected.limits.account_writes.burst = 7;
    assert_eq!(ClusterConfig::parse(text).unwrap(), expected);
}

#[test]
fn configuration_round_trips_through_toml() {
    let mut config = ClusterConfig::load_full();
    config.cluster_id = "0123abcd".to_owned();
    config.emulation.enabled = false;
    assert_eq!(ClusterConfig::parse(&config.to_toml()).unwrap(), config);
}

#[test]
fn errors_name_the_key() {
    for (text, expected) in [
        ("wroker_count = 2", "unknown field `wroker_count`"),
        ("[emulation]\nhop_delay = 2", "unknown field `hop_delay`"),
        ("worker_count = 'two'", "worker_count"),
        ("worker_count = 0", "`worker_count` must be between 1 and 64"),
        ("base_port = 65530", "`base_port` must be between 1 and 65504"),
        ("time_scale = nan", "`time_scale`"),
        ("emulation.hop_delay_ms = -1", "`emulation.hop_delay_ms`"),
        ("limits.account_writes.burst = 0", "`limits.account_writes.burst`"),
        ("constellation.slots_per_plane = 0", "`constellation.slots_per_plane`"),
        ("constellation.altitude_km = 550", "out of view"),
        ("hosts = []", "`hosts`"),
        ("hosts = ['a', 'A']", "twice"),
        ("hosts = ['a:80']", "without a port"),
        ("extends = 'large'", "`extends`"),
        ("format_version = 2\nnew_key = 1", "`format_version`"),
    ] {
        let message = ClusterConfig::parse(text).unwrap_err().to_string();
        assert!(message.contains(expected), "{text:?} gave {message:?}");
    }
}
