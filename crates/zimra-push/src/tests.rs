//! Pushes to services on loopback.

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;
use zimra_protocol::limits::PUSH_INTERVAL;

use super::*;

fn create_identity() -> Identity {
    Identity::new([1; 32], "mailto:operator@example.org".into()).unwrap()
}

fn build_subscription(endpoint: String) -> PushSubscription {
    let public_key = create_identity().get_public_key();
    PushSubscription { endpoint, public_key, auth_secret: [2; 16] }
}

/// Posts `push_count` pushes to a service whose answers start with `head`. Returns the last result.
async fn post_pushes(head: &str, push_count: usize) -> PushResult {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = format!("http://{}/device", listener.local_addr().unwrap());
    let ((sender, jobs), identity) = (mpsc::channel(push_count), create_identity());
    let results = Vec::from_iter((0..push_count).map(|_| PushResultSlot::default()));
    for result in &results {
        let job = (build_subscription(endpoint.clone()), PushContent::default(), result.clone());
        sender.try_send(job).unwrap();
    }
    drop(sender);
    run_jobs(&identity, jobs).await;
    let response =
        format!("HTTP/1.1 {head}\r\nConnection: close\r\nContent-Length: 11\r\n\r\nBadJwtToken");
    for _ in &results {
        let (mut socket, _) = listener.accept().await.unwrap();
        socket.read_u8().await.unwrap();
        socket.write_all(response.as_bytes()).await.unwrap();
        socket.read_to_end(&mut Vec::new()).await.unwrap();
    }
    while results.iter().any(|it| it.get().is_none()) {
        tokio::task::yield_now().await;
    }
    *results[push_count - 1].get().unwrap()
}

#[tokio::test]
async fn status_406_is_retried() {
    assert_eq!(post_pushes("406 Not Acceptable", 1).await, PushResult::Unavailable);
}

#[tokio::test]
async fn retry_after_sets_the_delay_of_the_next_attempt() {
    let date = httpdate::fmt_http_date(SystemTime::now() + Duration::from_secs(900));
    for value in ["900", &date] {
        let result =
            post_pushes(&format!("429 Too Many Requests\r\nRetry-After: {value}"), 1).await;
        let is_expected =
            matches!(result, PushResult::Throttled(it) if (800..=900).contains(&it.as_secs()));
        assert!(is_expected, "{value}: {result:?}");
    }
    let result = post_pushes("503 Service Unavailable\r\nRetry-After: soon", 1).await;
    assert_eq!(result, PushResult::Unavailable);
}

#[tokio::test]
async fn refusals_of_an_origin_share_one_warning_with_their_reason() {
    // Other tests log to the same file, and one of their threads would disable a scoped subscriber's events.
    let file = tempfile::NamedTempFile::new().unwrap();
    tracing_subscriber::fmt().with_writer(file.reopen().unwrap()).init();
    assert_eq!(post_pushes("403 Forbidden", 3).await, PushResult::Refused);
    let log = std::fs::read_to_string(file.path()).unwrap();
    let lines = Vec::from_iter(log.lines().filter(|it| it.contains("403 Forbidden")));
    let [log] = lines[..] else { panic!("expected one warning: {log}") };
    assert!(["WARN", "127.0.0.1", "BadJwtToken"].iter().all(|it| log.contains(it)), "{log}");
    assert!(!log.contains("device"), "{log}");
}

#[test]
fn record_size_exceeds_the_record() {
    let subscription = build_subscription("https://push.example.org/device".into());
    let (endpoint, key) = parse_subscription(&subscription).unwrap();
    let builder = WebPushBuilder::new(endpoint, key, subscription.auth_secret);
    let request =
        build_request(builder, HeaderValue::from_static("vapid"), &PushContent::default());
    assert_eq!(request.unwrap().body()[16..20], 4096_u32.to_be_bytes());
}

#[tokio::test]
async fn silent_http2_connection_is_closed_before_the_next_attempt() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = format!("http://{}/device", listener.local_addr().unwrap());
    let client = configure_client().http2_only(true).build_http::<Full<Bytes>>();
    let request = Request::post(endpoint).body(Full::default()).unwrap();
    let _attempt = tokio::spawn(tokio::time::timeout(PUSH_TIMEOUT, client.request(request)));
    let (mut socket, _) = listener.accept().await.unwrap();
    let end =
        tokio::time::timeout(PUSH_INTERVAL, socket.read_to_end(&mut Vec::new())).await.is_ok();
    assert!(end, "the connection is open after {PUSH_INTERVAL:?}");
}
