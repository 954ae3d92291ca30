//! Bad input gets a problem document that names the field.

use serde_json::json;

use crate::harness::Environment;
use crate::http::{User, get_text, read_json};

/// The expected status, code and field (`-` for none), then the request.
const CASES: &str = r#"
400 invalid_request read_sequence POST $conversation/messages {"text": "a", "read_sequence": 9223372036854775808}
400 invalid_request body POST /v1/posts text=hello
400 invalid_request body POST /v1/posts ["hello", null]
400 invalid_request body POST /v1/posts {"text": "hello"
400 invalid_request body POST /v1/posts {"text": "hello"} {}
400 invalid_request text POST /v1/posts
400 invalid_request text POST /v1/posts {"text": 1}
400 invalid_request text POST /v1/posts {"text": ""}
400 invalid_request text POST /v1/posts {"text": "\ud800"}
400 invalid_request text POST /v1/posts {"text": "a", "text": "b"}
413 too_large text POST /v1/posts {"text": "$long_text"}
413 too_large body POST /v1/posts $long_body
400 invalid_request replyTo POST /v1/posts {"text": "a", "replyTo": "a"}
400 invalid_request reply_to POST /v1/posts {"text": "a", "reply_to": "a"}
400 invalid_request repost_of POST /v1/posts {"reply_to": "$unknown_id", "repost_of": "$unknown_id"}
404 not_found repost_of POST /v1/posts {"repost_of": "$unknown_id"}
404 not_found - PUT /v1/posts/$unknown_id/like
400 invalid_request ids GET /v1/posts
404 not_found token GET /v1/invites/malformed
404 not_found - POST /v1/invites/$unknown_id/acceptance
400 invalid_request prefix GET /v1/accounts/search?prefix=ab
400 invalid_request limit GET /v1/accounts/search?prefix=abc&limit=21
400 invalid_request backfill_count PUT /v1/following/$unknown_id {"backfill_count": 21}
409 handle_taken handle POST /v1/accounts {"handle": "Support", "password": "12345678"}
400 invalid_request expand GET /v1/feed?expand=parents
400 invalid_request sequence PUT /v1/notifications/read {"sequence": 1}
400 invalid_request sequence PUT /v1/notifications/read {"sequence": null}
400 invalid_request member_ids POST /v1/conversations {"member_ids": [1]}
400 invalid_request member_ids POST /v1/conversations {"member_ids": []}
400 invalid_request sequence PUT $conversation/read {"sequence": -1}
400 invalid_request role PUT $conversation/members/$unknown_id {"role": "king"}
400 invalid_request handle POST /v1/accounts {"handle": "a b", "password": "12345678"}
400 invalid_request password POST /v1/accounts {"handle": "abc", "password": "short"}
400 invalid_request recovery_code POST /v1/recoveries {$account, "recovery_code": "1234"}
400 invalid_request password POST /v1/accounts/me/recovery-codes
400 invalid_request muted_until PUT $conversation/settings {"muted_until": "tomorrow"}
400 invalid_request state PUT $conversation/settings {"state": "request"}
400 invalid_request state GET /v1/conversations?state=muted
400 invalid_request conversations_from PATCH /v1/accounts/me/settings {"conversations_from": "nobody"}
400 invalid_request body POST /v1/reports {"reason": "spam"}
400 invalid_request reason POST /v1/reports {"post_id": "$unknown_id", "reason": "dislike"}
404 not_found - POST /v1/reports {"post_id": "$unknown_id", "reason": "spam"}
413 too_large comment POST /v1/reports {"post_id": "$unknown_id", "reason": "spam", "comment": "$long_text"}
400 invalid_cursor cursor GET /v1/accounts/me/export?cursor=malformed
400 invalid_request longitude POST /v1/accounts {$account, "latitude": 1}
400 invalid_request latitude POST /v1/accounts {$account, "latitude": 91, "longitude": 0}
422 outside_coverage latitude POST /v1/accounts {$account, "latitude": 80, "longitude": 0}
400 invalid_request handle GET /v1/accounts/lookup
400 invalid_request limit GET /v1/feed?limit=many
400 invalid_request limit GET /v1/feed?limit=0
400 invalid_request limit GET /v1/feed?limit=1&limit=2
400 invalid_request limit GET $conversation/messages?limit=201
400 invalid_request before GET $conversation/messages?after=1&before=3
400 invalid_request since GET /v1/feed?cursor=$unknown_id&since=$unknown_id
404 not_found id GET /v1/posts/malformed
404 not_found path GET /v1/posts/%ff
404 not_found sequence DELETE $conversation/messages/first
404 not_found - GET /v1/unknown
405 method_not_allowed - DELETE /v1/feed
"#;

/// Has the form of an id or cursor, but no cluster issued it.
const UNKNOWN_ID: &str = "AAAAAAAAAAAAAAAAAAAAAA";

/// Sends `request`, which is `METHOD PATH [BODY]`, and returns its problem as `STATUS CODE FIELD`.
fn describe_problem(user: &User, request: &str, headers: &[(&str, &str)]) -> String {
    let (method, target) = request.split_once(' ').unwrap();
    let (path, body) = target.split_once(' ').unwrap_or((target, ""));
    let mut response = user.send_raw_request(method, path, headers, body);
    assert_eq!(response.headers()["Content-Type"], "application/problem+json", "{request:.80}");
    let problem = read_json(&mut response);
    assert_eq!(problem["status"], response.status().as_u16());
    let field = problem["field"].as_str().unwrap_or("-");
    format!("{} {} {field}", problem["status"], get_text(&problem, "code"))
}

fn create_conversation_path(user: &User, peer: &User) -> String {
    let conversation = user.post("/v1/conversations", "", json!({"member_ids": [peer.account_id]}));
    format!("/v1/conversations/{}", get_text(&conversation, "conversation_id"))
}

#[test]
fn problem_names_the_field() {
    let environment = Environment::new();
    let server = environment.start_cluster("");
    let user = User::sign_up(&server, "ada");
    let conversation = create_conversation_path(&user, &User::sign_up(&server, "chidi"));
    let cases = CASES
        .replace("$conversation", &conversation)
        .replace("$unknown_id", UNKNOWN_ID)
        .replace("$account", r#""handle": "abc", "password": "12345678""#)
        .replace("$long_text", &"a".repeat(16 * 1024 + 1))
        .replace("$long_body", &"a".repeat(256 * 1024 + 1));
    for case in cases.trim().lines() {
        let request = case.splitn(4, ' ').last().unwrap();
        let problem = describe_problem(&user, request, &[("Idempotency-Key", "key")]);
        assert!(case == format!("{problem} {request}"), "expected {case:.99}, got {problem}");
    }

    let expected = "400 invalid_request Idempotency-Key";
    for request in [
        r#"POST /v1/posts {"text": "a"}"#,
        r#"POST /v1/conversations {"member_ids": [], "title": "a"}"#,
        &format!(r#"POST {conversation}/messages {{"text": "a"}}"#),
    ] {
        assert_eq!(describe_problem(&user, request, &[]), expected);
        for key in ["", &"k".repeat(129)] {
            assert_eq!(describe_problem(&user, request, &[("Idempotency-Key", key)]), expected);
        }
    }
}

#[test]
fn every_write_refuses_an_unknown_field() {
    let environment = Environment::new();
    let server = environment.start_cluster("");
    let user = User::sign_up(&server, "ada");
    let document = read_json(&mut user.send_raw_request("GET", "/openapi.json", &[], ""));
    let mut write_count = 0;
    for (path, operations) in document["paths"].as_object().unwrap() {
        let path = path.replace("{id}", UNKNOWN_ID).replace("{account_id}", UNKNOWN_ID);
        let path = path.replace("{sequence}", "1").replace("{reply_id}", UNKNOWN_ID);
        let path = path.replace("{token}", UNKNOWN_ID);
        for (method, operation) in operations.as_object().unwrap() {
            let is_file =
                operation["requestBody"]["content"]["application/octet-stream"].is_object();
            if method == "get" || is_file {
                continue;
            }
            let request = format!(r#"{} {path} {{"stickers": []}}"#, method.to_uppercase());
            let problem = describe_problem(&user, &request, &[("Idempotency-Key", "key")]);
            assert_eq!(problem, "400 invalid_request stickers", "{request}");
            write_count += 1;
        }
    }
    assert!(write_count >= 29, "the document has only {write_count} writes");
    let schemas = document["components"]["schemas"].as_object().unwrap();
    for (name, schema) in schemas.iter().filter(|(name, _)| name.ends_with("Body")) {
        assert_eq!(schema["additionalProperties"], false, "{name}");
    }
}

#[test]
fn r20_empty_or_malformed_cursor_is_invalid() {
    let environment = Environment::new();
    let server = environment.start_cluster("");
    let user = User::sign_up(&server, "ada");
    let messages = create_conversation_path(&user, &User::sign_up(&server, "chidi")) + "/messages";
    for cursor in ["", "malformed", UNKNOWN_ID] {
        for (path, field) in [
            ("/v1/feed", "cursor"),
            ("/v1/feed", "since"),
            ("/v1/conversations", "cursor"),
            ("/v1/conversations", "since"),
            ("/v1/following", "cursor"),
            ("/v1/blocks", "cursor"),
            ("/v1/accounts/me/posts", "cursor"),
            ("/v1/events", "since"),
            (&messages, "cursor"),
        ] {
            let problem = describe_problem(&user, &format!("GET {path}?{field}={cursor}"), &[]);
            assert_eq!(problem, format!("400 invalid_cursor {field}"), "{path} with {cursor:?}");
        }
        let problem = describe_problem(&user, "GET /v1/events", &[("Last-Event-ID", cursor)]);
        assert_eq!(problem, "400 invalid_cursor Last-Event-ID");
    }
}

#[test]
fn new_cluster_refuses_host_strides_that_leave_a_host_without_satellites() {
    let environment = Environment::new();
    environment.extend_profile("host_strides = { plane = 3, slot = 3 }");
    environment.expect_error(
        "init --profile profile.toml --hosts 127.0.0.1,127.0.0.2,127.0.0.3 --output zimra-data",
        "`host_strides = { plane = 3, slot = 3 }` gives host index 0 32 of 32 satellites",
    );
}
