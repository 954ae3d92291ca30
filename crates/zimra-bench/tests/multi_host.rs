//! Runs `scripts/multi_host` on loopback hosts. It needs the `zimra` binary and Python 3.11.

#[path = "support/ports.rs"]
mod ports;

use std::fs;
use std::path::Path;
use std::process::Command;

#[test]
fn script_does_a_whole_run_with_a_host_fault() {
    let (directory, reservation) = (tempfile::tempdir().unwrap(), ports::reserve_ports());
    let (directory, port) = (directory.path(), reservation.local_addr().unwrap().port());
    let arguments = format!(
        "../../scripts/multi_host run tests/smoke.toml --start-delay-s 0 --parts-port {port} \
         --hosts 127.0.0.1,127.0.0.2,127.0.0.3,127.0.0.4 --generators 127.0.0.4,127.0.0.5 \
         --fault power_loss:2:1 --set cluster.base_port={} --set faults=[] --set criteria={{}}",
        port + 1
    );
    let mut command = Command::new("python3");
    command.args(arguments.split_whitespace()).args(["--remote", "sh -c", "--binaries"]);
    command.arg(Path::new(env!("CARGO_BIN_EXE_zimra-bench")).parent().unwrap());
    command.arg("--output-directory").arg(directory.join("results"));
    let output =
        command.arg("--remote-directory").arg(directory.join("machines")).output().unwrap();
    let text = String::from_utf8([output.stderr, output.stdout].concat()).unwrap();
    assert!(output.status.success() && text.contains("PASSED"), "{text}");
    assert!(text.contains("| 127.0.0.1 (satellites) |") && text.contains("| 127.0.0.5 (load) |"));
    for phase in ["preload (4", "start (4", "session start (2", "load (2", "read-back (2"] {
        assert!(text.contains(&format!("| {phase} finished) |")), "{text}");
    }

    let report = fs::read(directory.join("results/127.0.0.4/report.json")).unwrap();
    let metrics = &serde_json::from_slice::<serde_json::Value>(&report).unwrap()["metrics"];
    assert_eq!(metrics["faults.host_power_loss.total"].as_f64(), Some(8.0));
    let read_log = |host| {
        fs::read_to_string(directory.join(format!("results/127.0.0.{host}/satellites.log")))
            .unwrap()
    };
    let logs = String::from_iter((1..=4).map(read_log));
    assert_eq!(logs.matches("an injected fault cut the power").count(), 8, "{logs}");
    assert!(!directory.join("machines/127.0.0.1/work/cluster").exists());
}
