//! Server-sent events.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader, Lines, Write};
use std::net::TcpStream;

use serde_json::{Value, json};
use ureq::BodyReader;

use crate::faults::Fixture;
use crate::harness::{Environment, LAGOS};
use crate::http::{Conversation, User, get_text, read_json};

pub(crate) struct EventReader {
    lines: Lines<BufReader<BodyReader<'static>>>,
    last_event_id: String,
}

impl EventReader {
    pub(crate) fn open(user: &User, query: &str, headers: &[(&str, &str)]) -> Self {
        let headers = [headers, &[("Accept-Encoding", "gzip")]].concat();
        let response = user.send_raw_request("GET", &format!("/v1/events{query}"), &headers, "");
        assert_eq!(response.headers()["Content-Type"], "text/event-stream");

        let last_event_id = response.headers()["Since-Cursor"].to_str().unwrap().to_owned();
        let lines = BufReader::new(response.into_body().into_reader()).lines();
        let mut reader = Self { lines, last_event_id: last_event_id.clone() };
        if query.is_empty() && !headers.iter().any(|(name, _)| *name == "Last-Event-ID") {
            assert_eq!(reader.read_event("ready"), json!({}));
            assert_eq!(reader.last_event_id, last_event_id);
        }
        reader
    }

    /// Returns the data of the next event, which must be named `expected_name`.
    pub(crate) fn read_event(&mut self, expected_name: &str) -> Value {
        let fields: BTreeMap<_, _> = (&mut self.lines)
            .map(Result::unwrap)
            .skip_while(|line| line.is_empty() || line.starts_with(':'))
            .map_while(|line| {
                line.split_once(": ").map(|(name, value)| (name.to_owned(), value.to_owned()))
            })
            .collect();
        assert_eq!(fields["event"], expected_name, "{fields:?}");
        if let Some(id) = fields.get("id") {
            self.last_event_id.clone_from(id);
        }
        serde_json::from_str(&fields["data"]).unwrap()
    }
}

#[test]
fn r15_stream_resumes_and_crosses_handoffs_without_gap() {
    let environment = Environment::new();
    let server = environment.start_cluster("--time-scale 3");
    let [user, peer] = ["ada", "chidi"].map(|handle| User::sign_up(&server, handle));
    let mut conversation = Conversation::create(&user, &peer);
    let mut reader = EventReader::open(&user, "", &[]);
    let query = format!("?since={}", get_text(&user.get("/v1/conversations"), "since_cursor"));
    let first_message = conversation.send_message(&peer);
    assert_eq!(reader.read_event("message")["sequence"], 1);
    assert_eq!(EventReader::open(&user, &query, &[]).read_event("message")["sequence"], 1);

    conversation.send_message(&peer);
    let mut reader = EventReader::open(&user, &query, &[("Last-Event-ID", &reader.last_event_id)]);
    assert_eq!(reader.read_event("message")["sequence"], 2);
    let get_lease_number = |message: &Value| message["receipt"]["lease_number"].as_u64().unwrap();
    loop {
        let message = conversation.send_message(&peer);
        assert_eq!(reader.read_event("message")["text"], message["text"]);
        if get_lease_number(&message) >= get_lease_number(&first_message) + 2 {
            break;
        }
        // Stays below the rate limit.
        std::thread::sleep(std::time::Duration::from_millis(20));
    }
}

#[test]
fn idle_stream_leaves_failed_satellite() {
    for kind in ["cutoff", "pause"] {
        let mut fixture = Fixture::new();
        // This terminal sends no request that could reveal the fault.
        let idle_terminal = fixture.environment.start_terminal(LAGOS);
        let mut device = fixture.user.clone();
        device.set_terminal(&idle_terminal);
        let mut reader = EventReader::open(&device, "", &[]);
        fixture
            .environment
            .expect_success(&format!("fault {kind} --at {LAGOS} --duration-ms 600000"));
        fixture.conversation.send_message_with_retries(&fixture.user);
        assert_eq!(reader.read_event("message")["sequence"], 2);
    }
}

#[test]
fn r16_other_device_sees_read_position_and_deletion_until_revoked() {
    let environment = Environment::new();
    let server = environment.start_cluster("");
    let [user, peer] = ["ada", "chidi"].map(|handle| User::sign_up(&server, handle));
    let (device, session_id) = user.add_device();
    let mut reader = EventReader::open(&device, "", &[]);
    let mut conversation = Conversation::create(&peer, &user);
    let id = get_text(&reader.read_event("conversation"), "conversation_id");
    conversation.send_message(&peer);
    assert_eq!(reader.read_event("message").get("idempotency_key"), None);

    user.expect_success("PUT", &format!("/v1/conversations/{id}/read"), "", json!({"sequence": 1}));
    assert_eq!(reader.read_event("read"), json!({"conversation_id": id, "sequence": 1}));
    assert_eq!(reader.read_event("settings"), json!({"conversation_id": id}));
    peer.expect_success("DELETE", &format!("/v1/conversations/{id}/messages/1"), "", Value::Null);
    assert_eq!(reader.read_event("conversation")["deleted_sequence"], 1);
    user.expect_success("DELETE", &format!("/v1/sessions/{session_id}"), "", Value::Null);
    assert_eq!(reader.read_event("error")["code"], "unauthenticated");
    assert!(reader.lines.next().is_none());
}

#[test]
fn app_catches_up_and_sends_its_queue_with_few_bytes() {
    let environment = Environment::new();
    let server = environment.start_cluster("");
    let [user, peer] = ["ada", "chidi"].map(|handle| User::sign_up(&server, handle));
    let mut conversation = Conversation::create(&peer, &user);
    let list = user.get("/v1/conversations");
    let (id, since) = (&list["items"][0]["conversation_id"], get_text(&list, "since_cursor"));
    (0..5).for_each(|_| drop(conversation.send_message(&peer)));

    let query = format!("?since={since}&backlog_limit=1&keepalive_s=300");
    let mut reader = EventReader::open(&user, &query, &[]);
    assert_eq!(reader.read_event("gap"), json!({"conversation_id": id, "after": 0, "before": 5}));
    assert_eq!(reader.read_event("message")["sequence"], 5);
    assert_eq!(reader.read_event("caught_up"), json!({}));
    for (coding, is_compressed) in [("gzip", true), ("identity", false)] {
        // The HTTP client would remove the header that it decodes.
        let mut socket = TcpStream::connect(server.url.trim_start_matches("http://")).unwrap();
        let target = format!("/v1/events?access_token={}", user.token);
        write!(socket, "GET {target} HTTP/1.1\r\nAccept-Encoding: {coding}\r\n\r\n").unwrap();
        let lines = BufReader::new(socket).lines().map(Result::unwrap);
        let head = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
        assert_eq!(head[0], "HTTP/1.1 200 OK");
        assert_eq!(head.contains(&"content-encoding: gzip".into()), is_compressed);
    }
    for (field, value) in [("backlog_limit", 201), ("keepalive_s", 9), ("keepalive_s", 301)] {
        let path = format!("/v1/events?{field}={value}");
        let (status, problem) = user.send_request("GET", &path, "", Value::Null);
        assert_eq!((status, get_text(&problem, "field")), (400, field.into()));
    }

    let messages_path = format!("/v1/conversations/{}/messages", id.as_str().unwrap());
    let message = json!({"text": "queued", "read_sequence": 2, "reply_to_sequence": 1});
    for (path, body) in [(&*messages_path, message), ("/v1/posts", json!({"text": "queued"}))] {
        let headers = [("Idempotency-Key", "1"), ("Prefer", "wait=1, return=minimal")];
        let mut response = user.send_raw_request("POST", path, &headers, &body.to_string());
        assert_eq!(response.headers()["Preference-Applied"], "return=minimal");
        assert_eq!((response.status().as_u16(), read_json(&mut response).get("text")), (201, None));
    }
    let message = reader.read_event("message");
    assert_eq!([&message["text"], &message["reply_to_sequence"]], [&json!("queued"), &json!(1)]);
    assert_eq!(reader.read_event("settings"), json!({"conversation_id": id}));
    assert_eq!(reader.read_event("read")["sequence"], 2);
    assert_eq!(user.get("/v1/conversations")["items"][0]["unread_count"], 3);
}
