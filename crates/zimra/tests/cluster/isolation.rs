//! What one account or one application can take from a terminal that others share.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::time::Duration;
use std::{fs, thread};

use futures::future::join_all;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde_json::{Value, json};
use tokio::{task, time};
use zimra_client::{Client, Cluster, ErrorCode, Location};
use zimra_protocol::limits::{
    MAX_EVENT_STREAMS, MAX_PAGE_ITEMS, MAX_REQUEST_BYTES, MAX_TEXT_BYTES,
};

use crate::events::EventReader;
use crate::harness::{Environment, LAGOS, SATELLITE_COUNT, Server, TIMEOUT, wait_until};
use crate::http::{Conversation, PASSWORD, User, get_text};
use crate::monitoring::get_metrics;

const MIB: u64 = 1024 * 1024;

/// A cluster without handoffs, and an account whose conversation has a page of the longest messages.
struct Fixture {
    terminal: Server,
    cluster: Server,
    _environment: Environment,
    user: User,
    page_path: String,
    since_query: String,
}

impl Fixture {
    fn new(message_count: u32) -> Self {
        let environment = Environment::new();
        environment.extend_profile("limits.account_writes = { per_second = 5000.0, burst = 5000 }");
        let cluster = environment.start_cluster("--time-scale 0.001");
        let terminal = environment.start_terminal(LAGOS);
        let user = User::sign_up(&terminal, "ada");
        let group = user.post("/v1/conversations", "0", json!({"member_ids": [], "title": "a"}));
        let path = format!("/v1/conversations/{}/messages", get_text(&group, "conversation_id"));
        let since = get_text(&user.get("/v1/conversations"), "since_cursor");
        let body = json!({"text": "a".repeat(MAX_TEXT_BYTES)});
        run_concurrently(20, |thread_index| {
            for index in (thread_index..message_count).step_by(20) {
                wait_until("a message is acknowledged", || {
                    user.send_request("POST", &path, &index.to_string(), body.clone()).0 == 201
                });
            }
        });
        let (page_path, since_query) = (format!("{path}?limit=200"), format!("?since={since}"));
        Self { terminal, cluster, _environment: environment, user, page_path, since_query }
    }

    /// Reads only the status of the response, and keeps the connection open.
    fn start_request(&self, user: &User, path: &str) -> (u16, TcpStream) {
        let mut socket = connect_terminal(&self.terminal);
        let token = &user.token;
        write!(socket, "GET {path} HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {token}\r\n\r\n")
            .unwrap();
        let mut line = String::new();
        BufReader::new(&socket).read_line(&mut line).unwrap();
        (line.split(' ').nth(1).unwrap().parse().unwrap(), socket)
    }

    /// Counts the client connections that satellites have closed because an output queue overflowed.
    fn count_queue_overflows(&self) -> u64 {
        let mut operator = self.user.with_token(self.cluster.get_console_token());
        operator.set_terminal(&self.cluster);
        let mut metrics = String::new();
        wait_until("every satellite reports its metrics", || {
            metrics = get_metrics(&operator);
            sum_series(&metrics, "zimra_satellite_up{") == Some(SATELLITE_COUNT.into())
        });
        sum_series(&metrics, "zimra_satellite_slow_client_disconnects_total{").unwrap()
    }

    fn get_peak_memory_bytes(&self) -> u64 {
        let status = fs::read_to_string(format!("/proc/{}/status", self.terminal.get_pid()));
        1024 * find_number(&status.unwrap(), "VmHWM:")
    }
}

fn connect_terminal(terminal: &Server) -> TcpStream {
    let socket = TcpStream::connect(terminal.url.trim_start_matches("http://")).unwrap();
    socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    socket
}

fn raise_descriptor_limit() {
    let limit = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit }).unwrap();
}

fn find_number(text: &str, name: &str) -> u64 {
    let value = text.lines().find_map(|line| line.strip_prefix(name)).unwrap();
    value.split_whitespace().next().unwrap().parse().unwrap()
}

/// Returns `None` if no line of `metrics` starts with `prefix`.
fn sum_series(metrics: &str, prefix: &str) -> Option<u64> {
    let lines = metrics.lines().filter(|line| line.starts_with(prefix));
    lines.map(|line| line.rsplit_once(' ').unwrap().1.parse().unwrap()).reduce(u64::saturating_add)
}

fn run_concurrently<T: Send>(thread_count: u32, task: impl Fn(u32) -> T + Sync) -> Vec<T> {
    thread::scope(|scope| {
        let task = &task;
        let threads = Vec::from_iter((0..thread_count).map(|it| scope.spawn(move || task(it))));
        threads.into_iter().map(|thread| thread.join().unwrap()).collect()
    })
}

#[test]
fn unread_event_streams_hold_little_memory_and_delay_no_other_stream() {
    let message_count = 4 * MAX_PAGE_ITEMS;
    let fixture = Fixture::new(message_count);
    let initial_bytes = fixture.get_peak_memory_bytes();
    let path = format!("/v1/events{}", fixture.since_query);
    let _unread_streams = [(); 16].map(|()| fixture.start_request(&fixture.user, &path));
    let mut reader = EventReader::open(&fixture.user, &fixture.since_query, &[]);
    for sequence in 1..=message_count {
        for name in ["message", "read"] {
            assert_eq!(reader.read_event(name)["sequence"], sequence);
        }
    }
    // The streams have 200 MiB of events.
    let growth_mib = fixture.get_peak_memory_bytes().saturating_sub(initial_bytes) / MIB;
    assert!(growth_mib < 64, "the terminal grew by {growth_mib} MiB");
}

#[test]
fn event_stream_beyond_the_limit_of_its_account_is_refused() {
    raise_descriptor_limit();
    let fixture = Fixture::new(0);
    let open_stream = |user| fixture.start_request(user, "/v1/events");
    let mut streams = run_concurrently(32, |_| {
        Vec::from_iter((0..MAX_EVENT_STREAMS / 32).map(|_| open_stream(&fixture.user)))
    });
    assert!(streams.iter().flatten().all(|(status, _)| *status == 200));

    let (mut device, _) = fixture.user.add_device();
    let other_user = User::sign_up(&fixture.terminal, "chidi");
    assert_eq!(
        [&device, &other_user].map(|user| fixture.start_request(user, "/v1/events").0),
        [429, 200]
    );
    device.set_terminal(&fixture.cluster);
    assert_eq!(device.send_raw_request("GET", "/v1/events", &[], "").status(), 429);
    streams.pop();
    wait_until("a stream opens", || open_stream(&fixture.user).0 == 200);
}

/// On a slow machine, requests miss their deadlines and the terminal suspects its satellite, whatever
/// the bounds. So retry signals and failovers are allowed, but no overflow and no 429 for the sender.
#[test]
fn concurrent_large_reads_interrupt_no_other_account() {
    let fixture = Fixture::new(MAX_PAGE_ITEMS);
    let [sender, peer] = ["chidi", "emeka"].map(|handle| User::sign_up(&fixture.terminal, handle));
    let mut conversation = Conversation::create(&sender, &peer);
    let devices = [(); 8].map(|()| fixture.user.add_device().0);
    let read_page = |index: u32| {
        let device = &devices[index as usize % devices.len()];
        let mut result = (0, None);
        wait_until("a read is answered or rate-limited", || {
            let (status, page) = device.send_request("GET", &fixture.page_path, "", Value::Null);
            result = (status, page["items"].as_array().map(Vec::len));
            status != 503
        });
        result
    };
    let results = thread::scope(|scope| {
        let reads = scope.spawn(|| run_concurrently(64, read_page));
        while !reads.is_finished() {
            conversation.send_message_with_retries(&sender);
        }
        reads.join().unwrap()
    });
    let is_complete =
        |result: &(u16, Option<usize>)| *result == (200, Some(MAX_PAGE_ITEMS as usize));
    assert!(results.iter().any(is_complete));
    assert!(results.iter().all(|it| is_complete(it) || it.0 == 429), "{results:?}");
    assert_eq!(fixture.count_queue_overflows(), 0);
    conversation.check_history(&peer);
}

#[test]
fn unfinished_json_bodies_are_bounded_also_without_a_token() {
    let fixture = Fixture::new(0);
    // The terminal answers 100 when it starts to read the body.
    let start_sign_in = || {
        let mut socket = connect_terminal(&fixture.terminal);
        let head = "POST /v1/sessions HTTP/1.1\r\nHost: a\r\nExpect: 100-continue";
        write!(socket, "{head}\r\nContent-Length: 262144\r\n\r\n").unwrap();
        let mut line = String::new();
        BufReader::new(&socket).read_line(&mut line).unwrap();
        (line.split(' ').nth(1).unwrap().to_owned(), socket)
    };
    // The shared allowance has 32 MiB.
    let requests = Vec::from_iter((0..129).map(|_| start_sign_in()));
    assert_eq!([&requests[127].0, &requests[128].0], ["100", "429"]);
    let large_body = json!({"text": "\u{1}".repeat(MAX_TEXT_BYTES / 2) + "a"});
    assert_ne!(
        fixture.user.add_device().0.send_request("POST", "/v1/posts", "key", large_body).0,
        429
    );
    drop(requests);
    wait_until("the allowance is released", || start_sign_in().0 == "100");
}

/// A reply whose length is known has no compressor any more.
#[test]
fn reply_is_compressed_before_its_client_reads_it() {
    let fixture = Fixture::new(4);
    for (path, coding) in [("/openapi.json", "br"), (&fixture.page_path, "gzip")] {
        let (mut socket, token) = (connect_terminal(&fixture.terminal), &fixture.user.token);
        let headers = format!("Authorization: Bearer {token}\r\nAccept-Encoding: {coding}");
        write!(socket, "GET {path} HTTP/1.1\r\nHost: a\r\n{headers}\r\n\r\n").unwrap();
        let lines = BufReader::new(&socket).lines().map(Result::unwrap);
        let head = Vec::from_iter(lines.take_while(|line| !line.is_empty())).join("\n");
        assert!(head.contains(&format!("content-encoding: {coding}")), "{head}");
        assert!(head.contains("content-length: "), "{head}");
    }
}

#[test]
fn unread_replies_are_bounded_for_each_account() {
    let fixture = Fixture::new(MAX_PAGE_ITEMS);
    let other_user = User::sign_up(&fixture.terminal, "chidi");
    for key in ["1", "2", "3"] {
        other_user.post("/v1/posts", key, json!({"text": "a".repeat(MAX_TEXT_BYTES)}));
    }
    // Each has a session of its own. The shared allowance and the account's hold 17 such replies.
    let unread_replies =
        [(); 24].map(|()| fixture.start_request(&fixture.user.add_device().0, &fixture.page_path));
    assert_eq!((unread_replies[0].0, unread_replies[23].0), (200, 429));
    assert_eq!(other_user.get("/v1/feed")["items"].as_array().unwrap().len(), 3);
    drop(unread_replies);
    wait_until("a read succeeds", || {
        fixture.start_request(&fixture.user, &fixture.page_path).0 == 200
    });
}

#[test]
fn idle_connections_leave_descriptors_for_handoffs() {
    const DESCRIPTOR_LIMIT: u64 = 640;
    raise_descriptor_limit();
    let environment = Environment::new();
    let _cluster = environment.start_cluster("--time-scale 3");
    let terminal = environment.start_limited_terminal(DESCRIPTOR_LIMIT);
    let [user, peer] = ["ada", "chidi"].map(|handle| User::sign_up(&terminal, handle));
    let mut conversation = Conversation::create(&user, &peer);
    let idle_sockets = (0..DESCRIPTOR_LIMIT + 16).map(|_| connect_terminal(&terminal));
    let _idle_sockets = Vec::from_iter(idle_sockets);

    let get_lease_number = || environment.get_lagos_status()["lease_number"].as_u64().unwrap();
    let lease_number = get_lease_number();
    wait_until("the first owner has set", || get_lease_number() >= lease_number + 4);
    conversation.send_message(&User::sign_up(&terminal, "emeka").with_token(&user.token));
}

#[tokio::test]
async fn concurrent_large_requests_keep_the_connection_of_a_rust_client() {
    let environment = Environment::new();
    let _server = environment.start_cluster("--time-scale 0.001");
    let cluster = Cluster::open(environment.get_path("zimra-data")).unwrap();
    let client = Client::new(&cluster, Location::LAGOS).unwrap().with_timeout(TIMEOUT);
    let session = client.create_session(client.sign_up("ada", PASSWORD).await.unwrap().token);
    let text = "a".repeat(MAX_REQUEST_BYTES - 1024);
    let create_post = async || loop {
        let error = session.create_post(text.clone(), None, None).await.unwrap_err();
        // A satellite on a slow machine sheds requests. The client's own refusals have no delay.
        if !error.code.is_retryable() || error.retry_after_ms == 0 {
            break error;
        }
        time::sleep(Duration::from_millis(error.retry_after_ms.into())).await;
    };
    let posts = join_all((0..200).map(|_| task::unconstrained(create_post())));
    for error in time::timeout(TIMEOUT, posts).await.unwrap() {
        assert_eq!(error.code, ErrorCode::TooLarge, "{error}");
    }
    assert_eq!(client.get_connection_error(), None);
}
