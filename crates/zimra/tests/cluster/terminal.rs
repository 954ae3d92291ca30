//! The terminal's own behaviour: paging, retry signals, compression and monitoring.

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::harness::{DHAKA, Environment, wait_until};
use crate::http::{Conversation, User, get_text, list_texts, read_json};

/// Follows `next_cursor` from the page that `query` selects, and returns each page's sequences.
fn list_pages(user: &User, path: &str, mut query: String) -> Vec<Vec<Value>> {
    let mut pages = Vec::new();
    loop {
        let page = user.get(&format!("{path}?limit=2&{query}"));
        let messages = page["items"].as_array().unwrap();
        pages.push(messages.iter().map(|message| message["sequence"].clone()).collect());
        let Some(cursor) = page["next_cursor"].as_str() else { return pages };
        query = format!("cursor={cursor}");
    }
}

#[test]
fn message_cursors_page_in_both_directions() {
    let environment = Environment::new();
    let server = environment.start_cluster("");
    let user = User::sign_up(&server, "ada");
    let mut conversation = Conversation::create(&user, &User::sign_up(&server, "chidi"));
    let [message, ..] = [(); 5].map(|()| conversation.send_message(&user));
    let path = format!("/v1/conversations/{}/messages", get_text(&message, "conversation_id"));
    assert_eq!(json!(list_pages(&user, &path, String::new())), json!([[4, 5], [2, 3], [1]]));
    assert_eq!(json!(list_pages(&user, &path, "after=1".into())), json!([[2, 3], [4, 5]]));
    assert_eq!(json!(list_pages(&user, &path, "before=3".into())), json!([[1, 2]]));
}

#[test]
fn text_returns_byte_for_byte_whatever_the_content_type() {
    let environment = Environment::new();
    let server = environment.start_cluster("");
    let user = User::sign_up(&server, "ada");
    let text = " مرحبا ሰላም নমস্কার 👩🏾‍🚀 e\u{301}\r\n\0";
    let headers = [("Content-Type", "application/x-www-form-urlencoded"), ("Idempotency-Key", "1")];
    let body = format!("\u{feff}{}\r\n", json!({"text": text}));
    assert_eq!(user.send_raw_request("POST", "/v1/posts", &headers, &body).status(), 201);
    assert_eq!(list_texts(&user.get("/v1/feed")), [text]);

    // The HTTP client decodes gzip itself and removes the header.
    let response = user.send_raw_request("GET", "/v1/feed", &[("Accept-Encoding", "br")], "");
    assert_eq!(response.headers()["Content-Encoding"], "br");
}

#[test]
fn write_is_acknowledged_whichever_codings_are_excluded() {
    let environment = Environment::new();
    let server = environment.start_cluster("--time-scale 0.001");
    let user = User::sign_up(&server, "ada");
    let body = json!({"text": "x".repeat(1000)}).to_string();
    for codings in ["gzip, identity;q=0", "gzip, *;q=0", "br, Identity; Q=0.000", "identity;q=0"] {
        let headers = [("Accept-Encoding", codings), ("Idempotency-Key", codings)];
        let response = user.send_raw_request("POST", "/v1/posts", &headers, &body);
        assert_eq!(response.status(), 201, "{codings}");
        let is_brotli = response.headers().get("Content-Encoding").is_some_and(|it| it == "br");
        assert_eq!(is_brotli, codings.starts_with("br"), "{codings}");
    }
}

#[test]
fn rate_limit_has_retry_delay_and_is_counted() {
    let environment = Environment::new();
    environment.extend_profile("limits.account_writes = { per_second = 0.01, burst = 1 }");
    let server = environment.start_cluster("--time-scale 0.001");
    let user = User::sign_up(&server, "ada");
    user.post("/v1/posts", "1", json!({"text": "a"}));
    let mut response =
        user.send_raw_request("POST", "/v1/posts", &[("Idempotency-Key", "2")], r#"{"text": "b"}"#);
    assert_eq!(response.status(), 429);
    let delay_ms = read_json(&mut response)["retry_after_ms"].as_u64().unwrap();
    assert_eq!(response.headers()["Retry-After"], delay_ms.div_ceil(1000).to_string());

    let metrics = user.send_raw_request("GET", "/metrics", &[], "").into_body().read_to_string();
    let expected =
        r#"zimra_terminal_http_requests_total{status="429",method="POST",route="/v1/posts"} 1"#;
    assert!(metrics.unwrap().contains(expected));
}

#[test]
fn terminal_without_satellites_is_not_ready_and_refuses_writes() {
    let environment = Environment::new();
    let server = environment.start_cluster("");
    let terminal = environment.start_terminal(DHAKA);
    let user = User::sign_up(&terminal, "ada");
    let get_status = |path| user.send_raw_request("GET", path, &[], "").status();
    assert_eq!(get_status("/readyz"), 200);

    server.stop(Signal::TERM);
    wait_until("the terminal is not ready", || get_status("/readyz") == 503);
    assert_eq!(get_status("/healthz"), 200);
    let mut response = user.send_raw_request("PATCH", "/v1/accounts/me", &[], r#"{"bio": "a"}"#);
    assert_eq!(read_json(&mut response)["code"], "unavailable");
    assert_eq!(response.headers()["Retry-After"], "1");
}

#[test]
fn failed_connection_is_logged_once_for_each_satellite() {
    let environment = Environment::new();
    let server = environment.start_cluster("--time-scale 0.001");
    let terminal = environment.start_limited_terminal(1024);
    let user = User::sign_up(&terminal, "ada");
    let owner_id = environment.get_lagos_status()["owner"]["id"].clone();
    server.stop(Signal::TERM);
    // This takes several rounds of attempts.
    assert_eq!(user.send_request("GET", "/v1/feed", "", Value::Null).0, 503);
    let log = std::fs::read_to_string(environment.get_path("terminal.log")).unwrap();
    let expected = format!("cannot connect to a satellite satellite={owner_id} ");
    assert_eq!(log.matches(&expected).count(), 1, "{log}");
}
