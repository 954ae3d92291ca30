//! What operators do for users and to them, through the command line.

use serde_json::{Value, json};

use crate::harness::{Environment, wait_until};
use crate::http::{User, get_text};

fn read_lines(environment: &Environment, command: &str) -> Vec<Value> {
    let output = environment.read_output(command);
    output.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

#[test]
fn issued_code_recovers_an_account_after_a_failover_and_is_logged() {
    let environment = Environment::new();
    let server = environment.start_cluster("");
    let user = User::sign_up(&server, "alice");
    environment.expect_error("issue-recovery-code nobody", "does not exist");
    let code =
        environment.read_output("issue-recovery-code @Alice --operator ngozi --reason ticket-7");
    let holder = environment.get_lagos_status()["owner"]["id"].clone();
    environment.expect_success(&format!("fault kill --satellite {holder}"));

    let body = json!({"handle": "alice", "recovery_code": code.to_uppercase(), "password": "new password"});
    let recover = |key| user.send_request("POST", "/v1/recoveries", key, body.clone());
    wait_until("the recovery is acknowledged", || recover("first").0 == 201);
    assert_eq!(recover("second").0, 401);
    assert_eq!(user.send_request("GET", "/v1/sessions", "", Value::Null).0, 401);
    let recovered = user.with_token(&get_text(&recover("first").1, "token"));
    assert_eq!(recovered.get("/v1/sessions")["items"].as_array().unwrap().len(), 1);

    environment.expect_success("suspend alice");
    let log = read_lines(&environment, "operator-log");
    assert_eq!(Vec::from_iter(log.iter().map(|it| &it["act"])), ["issue_recovery_code", "suspend"]);
    assert_eq!([&log[0]["operator"], &log[0]["reason"]], ["ngozi", "ticket-7"]);
    assert_eq!(log[0]["target"], json!({"account_id": user.account_id}));
}

#[test]
fn operator_acts_on_reports_and_every_act_is_logged() {
    let environment = Environment::new();
    environment.extend_profile("archive_tail_age_s = 0");
    let server = environment.start_cluster("");
    let [user, sender] = ["alice", "bob"].map(|handle| User::sign_up(&server, handle));
    let id = get_text(
        &sender.post("/v1/conversations", "", json!({"member_ids": [user.account_id]})),
        "conversation_id",
    );
    let path = format!("/v1/conversations/{id}/messages");
    for text in ["first", "second"] {
        sender.post(&path, text, json!({"text": text}));
    }
    let post_id = get_text(&sender.post("/v1/posts", "post", json!({"text": "post"})), "post_id");
    let file =
        sender.post("/v1/media?purpose=post&content_type=image/png", "file", json!("content"));
    let media_id = get_text(&file, "media_id");
    user.post(
        "/v1/reports",
        "",
        json!({"conversation_id": id, "sequence": 1, "reason": "harassment"}),
    );
    user.post(
        "/v1/reports",
        "",
        json!({"post_id": post_id, "reason": "spam", "comment": "comment"}),
    );
    sender.expect_success("DELETE", &format!("{path}/1"), "", Value::Null);

    let reports = read_lines(&environment, "reports list");
    assert_eq!(json!([reports[0]["texts"], reports[1]["texts"]]), json!([["first"], ["post"]]));
    environment.expect_success("suspend bob");
    let export = json!(read_lines(&environment, "export-account bob")).to_string();
    assert!(["\"bob\"", "\"second\"", "\"post\""].iter().all(|it| export.contains(it)), "{export}");
    let directory = tempfile::tempdir().unwrap();
    let output = directory.path().join("file");
    let command = format!("export-file --media-id {media_id} --output {}", output.display());
    assert_eq!(environment.read_output(&command).trim(), "image/png");
    assert_eq!(std::fs::read_to_string(output).unwrap(), "\"content\"");
    for command in [
        "suspend bob --undo".into(),
        format!("reports resolve {} --delete", get_text(&reports[1], "report_id")),
        format!("take-down --conversation-id {id} --sequence 2"),
        format!("take-down --media-id {media_id}"),
    ] {
        environment.expect_success(&command);
    }
    for path in [format!("/v1/posts/{post_id}"), format!("/v1/media/{media_id}")] {
        assert_eq!(user.send_request("GET", &path, "", Value::Null).0, 404);
    }
    assert_eq!(user.get(&path)["items"][1]["kind"], "deleted");
    environment.expect_error("delete-account bob", "pass --yes");
    environment.expect_success("delete-account bob --yes");
    assert_eq!(sender.send_request("GET", "/v1/sessions", "", Value::Null).0, 401);
    assert_eq!(read_lines(&environment, "reports list"), reports[..1]);
    let log = read_lines(&environment, "operator-log");
    let expected = [
        "suspend",
        "export",
        "export",
        "reinstate",
        "delete",
        "resolve",
        "delete",
        "delete",
        "delete",
    ];
    assert_eq!(Vec::from_iter(log.iter().map(|it| &it["act"])), expected);
}

#[test]
fn moderation_needs_no_particular_satellite() {
    let environment = Environment::new();
    let _server = environment.start_cluster("");
    for id in 0..5 {
        environment.expect_success(&format!("fault kill --satellite {id} --duration-ms 600000"));
    }
    // Only a satellite can tell that, and it needs no group.
    environment.expect_error("take-down --post-id AAAAAAAAAAAAAAAAAAAAAA", "names nothing");
}

#[test]
fn export_ends_quietly_when_its_reader_closes_the_pipe() {
    let environment = Environment::new();
    let server = environment.start_cluster("");
    User::sign_up(&server, "ada");
    let (_, writer) = std::io::pipe().unwrap();
    let output = environment.build_command("export-account ada").stdout(writer).output().unwrap();
    assert_eq!(String::from_utf8_lossy(&output.stderr), "");
    assert!(!output.status.success(), "an incomplete export is no success");
}
