//! Requests beyond the limits of HTTP parsing or of the OpenAPI schema get a problem document.

use serde_json::{Value, json};

use crate::harness::Environment;
use crate::http::{User, get_text, read_json};

#[test]
fn request_with_too_many_headers_gets_a_problem_document() {
    let environment = Environment::new();
    let server = environment.start_cluster("");
    let user = User::sign_up_with_retries(&server, "ada");
    let mut response = user.send_raw_request("GET", "/v1/feed", &[("X-Padding", "1"); 101], "");
    assert_eq!(response.status(), 431);
    assert_eq!(read_json(&mut response)["status"], 431, "the reply is no problem document");
}

#[test]
fn sequence_number_beyond_the_schema_is_refused() {
    let environment = Environment::new();
    let server = environment.start_cluster("");
    let user = User::sign_up_with_retries(&server, "ada");
    let group = user.post("/v1/conversations", "group", json!({"member_ids": [], "title": "test"}));
    let id = get_text(&group, "conversation_id");
    let path = format!("/v1/conversations/{id}/messages?after={}", 1u64 << 63);
    assert_eq!(user.send_request("GET", &path, "", Value::Null).0, 400, "after exceeds int64");
}
