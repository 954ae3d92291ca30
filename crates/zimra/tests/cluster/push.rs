//! Pushes after the end of an event stream, to a service on loopback.

use std::io::{BufRead, BufReader, Write};
use std::net::{TcpListener, TcpStream};
use std::thread::sleep;
use std::time::Duration;

use serde_json::json;

use crate::harness::{Environment, wait_until};
use crate::http::{Conversation, User};

#[test]
fn stream_that_closes_with_an_unread_event_suppresses_no_push() {
    run_with_unread_event(|socket, service| {
        drop(socket);
        wait_until("a push arrives", || service.accept().is_ok());
    });
}

#[test]
#[should_panic(expected = "no push while the stream is open")]
fn stream_that_stays_open_with_an_unread_event_suppresses_no_push() {
    run_with_unread_event(|_socket, service| {
        sleep(Duration::from_secs(5));
        assert!(service.accept().is_ok(), "no push while the stream is open");
    });
}

/// Calls `check` with the socket of a stream that has an unread message, and its session's push service.
fn run_with_unread_event(check: impl FnOnce(TcpStream, TcpListener)) {
    let (environment, service) = (Environment::new(), TcpListener::bind("127.0.0.1:0").unwrap());
    let origin = format!("http://{}", service.local_addr().unwrap());
    environment.extend_profile(&format!("push.origins = [{origin:?}]"));
    environment.extend_profile("push.contact = \"mailto:operator@example.org\"");
    let server = environment.start_cluster("");
    let [user, peer] = ["ada", "chidi"].map(|handle| User::sign_up(&server, handle));
    let mut conversation = Conversation::create(&user, &peer);
    conversation.send_message(&user);
    // Any point of the curve will do.
    let key = &user.get("/v1/push")["application_server_key"];
    let keys = json!({"p256dh": key, "auth": "A".repeat(22)});
    let subscription = json!({"endpoint": format!("{origin}/phone"), "keys": keys});
    user.expect_success("PUT", "/v1/push", "", subscription);

    let mut socket = TcpStream::connect(server.url.trim_start_matches("http://")).unwrap();
    let request = format!("GET /v1/events?access_token={} HTTP/1.1\r\nHost: a\r\n\r\n", user.token);
    socket.write_all(request.as_bytes()).unwrap();
    assert!(BufReader::new(&socket).lines().any(|it| it.unwrap() == "event: ready"));
    conversation.send_message(&peer);
    wait_until("the socket has the event", || {
        let mut bytes = [0; 4096];
        let byte_count = socket.peek(&mut bytes).unwrap();
        String::from_utf8_lossy(&bytes[..byte_count]).contains("event: message")
    });
    // The message's wait for streams ends first.
    sleep(Duration::from_secs(2));
    service.set_nonblocking(true).unwrap();
    check(socket, service);
}
