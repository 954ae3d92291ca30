//! Request ids, the log of slow requests, and `zimra top`.

use std::collections::{BTreeMap, BTreeSet};
use std::{fs, thread};

use serde_json::{Value, json};

use crate::harness::Environment;
use crate::http::User;

fn get_request_id(user: &User, method: &str, path: &str, body: &str) -> String {
    let response = user.send_raw_request(method, path, &[("Idempotency-Key", "key")], body);
    response.headers()["Request-Id"].to_str().unwrap().to_owned()
}

#[test]
fn slow_request_is_logged_under_the_id_of_its_reply() {
    let environment = Environment::new();
    let server = environment.start_cluster("--time-scale 0.001");
    let mut user = User::sign_up(&server, "ada");
    let paths = ["/v1/feed", "/v1/feed", "/v1/posts/malformed", "/absent", "/"];
    let ids = BTreeSet::from(paths.map(|path| get_request_id(&user, "GET", path, "")));
    assert_eq!(ids.len(), paths.len(), "{ids:?}");

    let arguments = "terminal --latitude 6.5244 --longitude 3.3792 --slow-request-ms 300";
    let terminal = environment.start_logged_server(arguments, "terminal.log");
    user.set_terminal(&terminal);
    user.get("/v1/feed");
    // With every disk as slow, no lease moves to a faster one.
    environment
        .expect_success("fault slow-disk --host 127.0.0.1 --sync-delay-ms 400 --duration-ms 60000");
    let id = get_request_id(&user, "POST", "/v1/posts", r#"{"text": "slow"}"#);
    let log = fs::read_to_string(environment.get_path("terminal.log")).unwrap();
    let line = log.lines().find(|line| line.contains(&id)).unwrap_or_else(|| panic!("{log}"));
    let fields = BTreeMap::from_iter(line.split(' ').filter_map(|field| field.split_once('=')));
    let get_ms =
        |name| fields.get(name).unwrap_or_else(|| panic!("{line}")).parse::<u64>().unwrap();
    assert_eq!((fields["method"], fields["route"]), ("POST", "\"/v1/posts\""));
    // A hedge can find the post stored.
    assert!(fields["retry_count"] != "0" || get_ms("execution_ms") >= 300, "{line}");
    assert_eq!(
        get_ms("terminal_ms") + get_ms("retry_ms") + get_ms("attempt_ms"),
        get_ms("duration_ms")
    );
    assert!(!log.contains(&user.token), "{log}");
}

#[test]
fn top_names_the_account_that_makes_requests_and_the_satellite_that_is_down() {
    let environment = Environment::new();
    let server = environment.start_cluster("--time-scale 0.001");
    let [user, _] = ["ada", "chidi"].map(|handle| User::sign_up(&server, handle));
    environment.expect_success("fault kill --satellite 5 --duration-ms 600000");
    let (report, text) = thread::scope(|scope| {
        let top =
            scope.spawn(|| ["top --json --limit 32", "top"].map(|it| environment.read_output(it)));
        while !top.is_finished() {
            user.send_request("GET", "/v1/feed", "", Value::Null);
        }
        let [json, text] = top.join().unwrap();
        (serde_json::from_str::<Value>(&json).unwrap(), text)
    });
    let cell = &environment.get_lagos_status()["cell"];
    let rate = &report["accounts"][0]["requests_per_s"];
    assert!(rate.as_f64() > Some(0.0), "{report}");
    assert_eq!(
        report["accounts"],
        json!([{"account_id": user.account_id, "cell": cell, "requests_per_s": rate}])
    );
    assert_eq!((&report["cells"][0]["cell"], &report["cells"][0]["requests_per_s"]), (cell, rate));
    let satellites = report["satellites"].as_array().unwrap();
    let satellite_rate: f64 =
        satellites.iter().map(|it| it["requests_per_s"].as_f64().unwrap()).sum();
    assert_eq!(Some(satellite_rate), rate.as_f64());
    assert!(satellites[0]["cores"].as_f64() > Some(0.0), "{report}");
    assert_eq!(report["unreachable"], json!([5]));
    assert!(
        text.contains(&user.account_id) && text.ends_with("no answer from satellites 5\n"),
        "{text}"
    );

    drop(server);
    environment.expect_error("top", "no satellite answered");
}
