//! A terminal whose connections to the satellites have little bandwidth.

use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::time::Duration;
use std::{fs, thread};

use serde_json::json;
use zimra_protocol::limits::MAX_TEXT_BYTES;

use crate::events::EventReader;
use crate::harness::{Environment, LAGOS, SATELLITE_COUNT, copy_directory, wait_until};
use crate::http::{User, get_text, read_json};

const PACKET_BYTES: usize = 1400;
/// The handshake and the stream's first frame are not throttled.
const BURST_BYTES: usize = 3000;
const PACKET_INTERVAL: Duration = Duration::from_millis(400);

fn copy_slowly(mut source: TcpStream, mut destination: TcpStream) -> io::Result<()> {
    let (mut packet, mut copied_bytes) = ([0; PACKET_BYTES], 0);
    while let length_bytes @ 1.. = source.read(&mut packet)? {
        copied_bytes += length_bytes;
        if copied_bytes > BURST_BYTES {
            thread::sleep(PACKET_INTERVAL * length_bytes as u32 / PACKET_BYTES as u32);
        }
        destination.write_all(&packet[..length_bytes])?;
    }
    destination.shutdown(Shutdown::Both)
}

fn forward_connection(terminal: TcpStream, satellite_port: u16) -> io::Result<()> {
    let satellite = TcpStream::connect(("127.0.0.1", satellite_port))?;
    let (mut source, mut destination) = (terminal.try_clone()?, satellite.try_clone()?);
    thread::spawn(move || io::copy(&mut source, &mut destination));
    thread::spawn(move || copy_slowly(satellite, terminal));
    Ok(())
}

/// Returns an environment whose terminals reach the satellites of `cluster` through a throttle.
fn start_proxy(cluster: &Environment) -> Environment {
    let proxy = Environment::new();
    fs::create_dir(proxy.get_path("zimra-data")).unwrap();
    for path in ["zimra-data/credentials", "zimra-data/cluster.toml"] {
        copy_directory(&cluster.get_path(path), &proxy.get_path(path));
    }
    let [old, new] = [cluster, &proxy].map(|it| format!("base_port = {}", it.base_port));
    proxy.edit_file("zimra-data/cluster.toml", &old, &new);
    for offset in 0..SATELLITE_COUNT {
        let listener = TcpListener::bind(("127.0.0.1", proxy.base_port + offset)).unwrap();
        let satellite_port = cluster.base_port + offset;
        thread::spawn(move || {
            listener.incoming().flatten().for_each(|it| _ = forward_connection(it, satellite_port));
        });
    }
    proxy
}

#[test]
fn stream_delivers_an_event_that_takes_longer_than_the_ping_timeout() {
    let environment = Environment::new();
    let cluster = environment.start_cluster("--time-scale 0.001");
    let sender = User::sign_up(&cluster, "ada");
    let group = sender.post("/v1/conversations", "0", json!({"member_ids": [], "title": "a"}));
    let proxy = start_proxy(&environment);
    let terminal = proxy.start_terminal(LAGOS);
    let mut device = sender.with_token(&sender.token);
    device.set_terminal(&terminal);
    let mut reader = EventReader::open(&device, "", &[]);
    let path = format!("/v1/conversations/{}/messages", get_text(&group, "conversation_id"));
    let text = "a".repeat(MAX_TEXT_BYTES);
    sender.post(&path, "1", json!({"text": text}));
    assert_eq!(reader.read_event("message")["text"], text);
}

#[test]
fn original_that_outlasts_its_timeout_does_not_look_deleted() {
    let environment = Environment::new();
    let cluster = environment.start_cluster("--time-scale 0.001");
    let mut user = User::sign_up(&cluster, "ada");
    let post = user.post("/v1/posts", "0", json!({"text": "a".repeat(MAX_TEXT_BYTES)}));
    let repost = user.post("/v1/posts", "1", json!({"repost_of": post["post_id"]}));
    let proxy = start_proxy(&environment);
    let terminal = proxy.start_terminal(LAGOS);
    user.set_terminal(&terminal);
    let path = format!("/v1/posts/{}?expand=true", get_text(&repost, "post_id"));
    let body = read_json(&mut user.send_raw_request("GET", &path, &[], ""));
    assert!(body["status"] == 503 || body["original"]["text"] == post["text"], "{body}");
}

#[test]
fn stream_opens_although_its_backlog_outlasts_the_timeout() {
    let environment = Environment::new();
    let cluster = environment.start_cluster("--time-scale 0.001");
    let mut user = User::sign_up(&cluster, "ada");
    let group = user.post("/v1/conversations", "0", json!({"member_ids": [], "title": "a"}));
    let query = format!("?since={}", get_text(&user.get("/v1/conversations"), "since_cursor"));
    let path = format!("/v1/conversations/{}/messages", get_text(&group, "conversation_id"));
    let text = "a".repeat(MAX_TEXT_BYTES);
    user.post(&path, "1", json!({"text": text}));
    let proxy = start_proxy(&environment);
    let terminal = proxy.start_terminal(LAGOS);
    user.set_terminal(&terminal);
    assert_eq!(EventReader::open(&user, &query, &[]).read_event("message")["text"], text);
}

#[test]
fn export_that_outlasts_its_timeout_loads_at_a_repeat() {
    let environment = Environment::new();
    let cluster = environment.start_cluster("--time-scale 0.001");
    let mut user = User::sign_up(&cluster, "ada");
    let text = "a".repeat(MAX_TEXT_BYTES);
    user.post("/v1/posts", "0", json!({"text": text}));
    user.post("/v1/posts", "1", json!({"text": text}));
    let proxy = start_proxy(&environment);
    let terminal = proxy.start_terminal(LAGOS);
    user.set_terminal(&terminal);
    let mut path = "/v1/accounts/me/export".to_owned();
    wait_until("the page of posts has loaded", || {
        let page = read_json(&mut user.send_raw_request("GET", &path, &[], ""));
        if let Some(cursor) = page["next_cursor"].as_str() {
            path = format!("/v1/accounts/me/export?cursor={cursor}");
        }
        page["posts"][1]["text"] == text
    });
}
