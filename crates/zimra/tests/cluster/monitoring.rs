//! The console's access control and metrics, the demo, and log formats.

use std::fs;

use serde_json::{Value, json};

use crate::harness::{Environment, wait_until};
use crate::http::{Conversation, User};

pub(crate) fn get_metrics(operator: &User) -> String {
    let mut response = operator.send_raw_request("GET", "/admin/metrics", &[], "");
    response.body_mut().read_to_string().unwrap()
}

#[test]
fn console_needs_the_token_of_the_admin_credential() {
    let environment = Environment::new();
    let server = environment.start_cluster("");
    let user = User::sign_up(&server, "ada");
    let token = server.get_console_token();
    let mut operator = user.with_token(token);
    for path in ["/admin/layout", "/admin/state", "/admin/metrics"] {
        for caller in [&user, &user.with_token(""), &user.with_token(&token[..31])] {
            assert_eq!(caller.send_raw_request("GET", path, &[], "").status(), 401);
        }
        assert_eq!(operator.send_raw_request("GET", path, &[], "").status(), 200);
    }

    let terminal = environment.start_without_receipts("terminal --latitude 0 --longitude 0");
    operator.set_terminal(&terminal);
    assert_eq!(
        operator.get("/admin/state")["cells"][0]["cell"],
        environment.get_lagos_status()["cell"]
    );
    let credential = environment.get_path("zimra-data/credentials/admin.pem");
    fs::write(&credential, fs::read_to_string(&credential).unwrap() + "# token 2\n").unwrap();
    let terminal = environment.start_without_receipts("terminal --latitude 0 --longitude 0");
    operator.set_terminal(&terminal);
    assert_eq!(operator.send_raw_request("GET", "/admin/state", &[], "").status(), 401);
    operator.with_token(terminal.get_console_token()).get("/admin/state");

    fs::remove_file(credential).unwrap();
    let terminal = environment.start_without_receipts("terminal --latitude 0 --longitude 0");
    operator.set_terminal(&terminal);
    assert_eq!(operator.send_raw_request("GET", "/admin/state", &[], "").status(), 404);
}

#[test]
fn console_reports_a_send_and_a_failed_satellite() {
    let environment = Environment::new();
    let server = environment.start_cluster("--time-scale 0.001");
    let user = User::sign_up(&server, "ada");
    Conversation::create(&user, &User::sign_up(&server, "chidi")).send_message(&user);
    let operator = user.with_token(server.get_console_token());
    assert_eq!(operator.get("/admin/state")["samples"]["items"][0]["kind"], "send");
    let metrics = get_metrics(&operator);
    assert!(metrics.contains("\nzimra_cluster_cells 1"), "{metrics}");
    assert!(metrics.contains("\n# TYPE zimra_satellite_message_sends counter\n"), "{metrics}");
    let mut send_counts =
        metrics.lines().filter(|line| line.starts_with("zimra_satellite_message_sends_total{"));
    assert!(send_counts.any(|line| !line.ends_with(" 0")), "{metrics}");

    for series in [
        "thread_lateness_seconds_bucket{le=\"+Inf\",satellite=\"0\",host=\"127.0.0.1\",thread=\"wal\"}",
        "write_stage_seconds_count{",
        "confirmation_round_trip_seconds_count{",
        "cell_state_memory_bytes{",
    ] {
        assert!(metrics.contains(&format!("\nzimra_satellite_{series}")), "{metrics}");
    }

    environment.expect_success("fault kill --satellite 5 --duration-ms 600000");
    wait_until("the metrics show the failure", || {
        let metrics = get_metrics(&operator);
        metrics.contains("\nzimra_satellite_up{satellite=\"5\",host=\"127.0.0.1\"} 0\n")
            && metrics.contains("\nzimra_cluster_healthy 0")
    });
}

#[test]
fn demo_resumes_and_is_refused_without_emulation() {
    let environment = Environment::new();
    drop(environment.start_cluster("--demo"));
    let server = environment.start_cluster("--demo");
    let profile = User::sign_up(&server, "ada").get("/v1/accounts/lookup?handle=demo_lima_1");
    assert_eq!(profile["display_name"], "Demo account 1 (Lima)");
    drop(server);
    environment.edit_file("zimra-data/cluster.toml", "enabled = true", "enabled = false");
    environment.expect_error("up --demo --http 127.0.0.1:0", "public password");
}

#[test]
fn json_log_line_names_the_satellite() {
    let environment = Environment::new();
    environment.expect_success("init --profile profile.toml --hosts 127.0.0.1 --output zimra-data");
    // The busy port ends the satellite after its first log lines.
    let _listener = std::net::TcpListener::bind(("127.0.0.1", environment.base_port + 3)).unwrap();
    let mut command = environment.build_command("node --satellite 3");
    let output = command.envs([("ZIMRA_LOG", "info"), ("ZIMRA_LOG_FORMAT", "json")]).output();
    let log = String::from_utf8(output.unwrap().stderr).unwrap();
    let line: Value = serde_json::from_str(log.lines().next().unwrap()).unwrap();
    assert_eq!((&line["satellite"], &line["level"]), (&json!(3), &json!("INFO")));
}
