//! Accepts HTTP connections, bounds their number and buffers, and closes idle ones.
//!
//! A connection is idle while it has no request or response in progress, with any version of HTTP. It is
//! stalled while all its responses wait for a client that reads nothing. Either closes it after a timeout.

use std::future::poll_fn;
use std::io;
use std::net::SocketAddr;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll};
use std::time::Duration;

use axum::Router;
use axum::body::{Body, HttpBody};
use axum::extract::{ConnectInfo, Request};
use axum::http::{HeaderValue, Version, header};
use axum::middleware::map_request;
use futures::{FutureExt, StreamExt, TryFutureExt, stream};
use hyper::body::Incoming;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::server::conn::auto::Builder;
use hyper_util::service::TowerToHyperService;
use rustix::process::{Resource, getrlimit};
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};
use tokio::time;
use tokio_rustls::TlsAcceptor;
use zimra_protocol::limits::MAX_EVENT_STREAMS;

use crate::client_stream::{ClientStream, READ_BUDGET_BYTES, StreamState};
use crate::parse_errors::{MAX_DECODED_HEADER_BYTES, check_header_size};
use crate::response_body::{ActiveRequest, TrackedBody};

/// How long a connection may be idle, and how long the remote end may take no data.
pub(crate) const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
/// A connection that has expired closes once it has had no output for this long.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(2);
/// The unsent output that hyper keeps for a response, and that the kernel keeps for a socket.
const MAX_BUFFERED_BYTES: usize = 64 * 1024;
/// The requests under these paths use the link to the satellites for as long as a file needs.
const TRANSFER_PATHS: [&str; 2] = ["/v1/media", "/v1/uploads"];
/// RFC 9113, 6.4.
const RESET_FRAME_BYTES: usize = 13;
/// Keeps a persistent failure of `accept` from occupying a core.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// The state that the connections of one listener share.
pub(crate) struct Connections {
    router: TowerToHyperService<Router>,
    builder: Builder<TokioExecutor>,
    tls: Option<TlsAcceptor>,
    idle_timeout: Duration,
    permits: Arc<Semaphore>,
    /// Idle connections wait here, the longest idle first. The one that is notified closes.
    eviction: Notify,
}

/// Returns a flag that is set once `body` has been read to its end. It then calls `handle_end`.
fn track_completion(body: &mut Body, handle_end: impl Fn() + Send + 'static) -> Arc<AtomicBool> {
    let is_complete = Arc::new(AtomicBool::new(false));
    let flag = is_complete.clone();
    let end = stream::poll_fn(move |_| {
        flag.store(true, Ordering::Relaxed);
        handle_end();
        Poll::Ready(None)
    });
    *body = Body::from_stream(std::mem::take(body).into_data_stream().chain(end));
    is_complete
}

/// Leaves a quarter of the process's descriptors for connections to satellites.
pub(crate) fn compute_connection_limit() -> usize {
    let descriptor_limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    (descriptor_limit / 4 * 3).min(Semaphore::MAX_PERMITS as u64) as usize
}

impl Connections {
    pub(crate) fn new(
        router: Router,
        tls: Option<TlsAcceptor>,
        connection_limit: usize,
        idle_timeout: Duration,
    ) -> Arc<Self> {
        let mut builder = Builder::new(TokioExecutor::new());
        builder.http1().max_buf_size(MAX_BUFFERED_BYTES).half_close(true);
        builder.http2().max_send_buf_size(MAX_BUFFERED_BYTES);
        builder.http2().max_header_list_size(MAX_DECODED_HEADER_BYTES);
        // Event streams never end, so all those of an account must leave room for its requests.
        builder.http2().max_concurrent_streams(2 * MAX_EVENT_STREAMS as u32);
        // hyper closes a connection above this limit, which the input of one poll cannot exceed.
        builder.http2().max_pending_accept_reset_streams(READ_BUDGET_BYTES / RESET_FRAME_BYTES);
        Arc::new(Self {
            router: TowerToHyperService::new(router.layer(map_request(check_header_size))),
            builder,
            tls,
            idle_timeout,
            permits: Arc::new(Semaphore::new(connection_limit)),
            eviction: Notify::new(),
        })
    }

    /// Runs until the future is dropped.
    pub(crate) async fn accept_connections(self: Arc<Self>, listener: TcpListener) {
        loop {
            match listener.accept().await {
                Ok((socket, address)) => {
                    let (permit, connections) = (self.acquire_permit().await, self.clone());
                    tokio::spawn(async move {
                        if let Err(error) = connections.serve_socket(socket, address).await {
                            tracing::debug!(%address, %error, "an HTTP connection failed");
                        }
                        drop(permit);
                    });
                }
                Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => {}
                Err(error) => {
                    tracing::warn!(%error, "cannot accept an HTTP connection");
                    time::sleep(ACCEPT_RETRY_DELAY).await;
                }
            }
        }
    }

    /// At the limit, the new connection replaces the longest idle one, or waits for one.
    async fn acquire_permit(&self) -> OwnedSemaphorePermit {
        if self.permits.available_permits() == 0 {
            self.eviction.notify_one();
        }
        let permit = self.permits.clone().acquire_owned().await;
        // If a busy connection closed first, the notification must not evict the new one.
        self.eviction.notified().now_or_never();
        permit.expect("the semaphore is never closed")
    }

    async fn serve_socket(&self, socket: TcpStream, address: SocketAddr) -> io::Result<()> {
        socket.set_nodelay(true)?;
        SockRef::from(&socket).set_tcp_user_timeout(Some(IDLE_TIMEOUT))?;
        SockRef::from(&socket).set_tcp_notsent_lowat(MAX_BUFFERED_BYTES as u32)?;
        let Some(tls) = &self.tls else { return self.serve_stream(socket, address).await };
        let stream = tokio::select! {
            stream = Box::pin(tls.accept(socket)) => stream?,
            _ = self.wait_for_expiry() => return Ok(()),
        };
        Box::pin(self.serve_stream(stream, address)).await
    }

    async fn serve_stream(
        &self,
        stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
        address: SocketAddr,
    ) -> io::Result<()> {
        let state = Arc::new(StreamState::default());
        let (request_counts, mut count_receiver) =
            (&state.request_counts, state.request_counts.subscribe());
        let service = service_fn(|request: Request<Incoming>| {
            state.is_event_stream.store(false, Ordering::Relaxed);
            state.has_unsent_response.store(true, Ordering::Relaxed);
            let mut request = request.map(Body::new);
            request.extensions_mut().insert(ConnectInfo(address));
            if request.uri().path() == "/v1/events" {
                request.extensions_mut().insert(state.clone());
            }
            let is_transfer = TRANSFER_PATHS.iter().any(|it| request.uri().path().starts_with(it));
            let has_http1_body = request.version() < Version::HTTP_2 && !request.is_end_stream();
            state.has_running_transfer.store(is_transfer && !has_http1_body, Ordering::Relaxed);
            let is_body_read = has_http1_body.then(|| {
                let state = state.clone();
                let start_transfer =
                    move || state.has_running_transfer.store(is_transfer, Ordering::Relaxed);
                track_completion(request.body_mut(), start_transfer)
            });
            let (active_request, state) = (ActiveRequest::new(request_counts), state.clone());
            self.router.call(request).map_ok(move |mut response| {
                let headers = response.headers_mut();
                if is_body_read.is_some_and(|flag| !flag.load(Ordering::Relaxed)) {
                    // The next request would be behind the rest of this body.
                    headers.insert(header::CONNECTION, HeaderValue::from_static("close"));
                }
                let is_event_stream =
                    headers.get(header::CONTENT_TYPE).is_some_and(|it| it == "text/event-stream");
                state.is_event_stream.store(is_event_stream, Ordering::Relaxed);
                state.has_running_transfer.store(false, Ordering::Relaxed);
                response.map(|body| TrackedBody::new(body, active_request))
            })
        });
        let stream = TokioIo::new(ClientStream::new(stream, state.clone()));
        let mut connection = pin!(self.builder.serve_connection(stream, service));
        let poll_connection = |connection: Pin<&mut _>, context: &mut Context<'_>| {
            state.read_budget_bytes.store(READ_BUDGET_BYTES, Ordering::Relaxed);
            Future::poll(connection, context)
        };
        let expiry = async {
            loop {
                let counts = count_receiver.wait_for(|it| it.total_count == it.waiting_count);
                let is_idle = counts.await.is_ok_and(|counts| counts.total_count == 0);
                tokio::select! {
                    biased;
                    _ = count_receiver.changed() => {}
                    is_evicted = self.wait_for_expiry(), if is_idle => return is_evicted,
                    () = time::sleep(self.idle_timeout), if !is_idle => return false,
                }
            }
        };
        let is_evicted = tokio::select! {
            biased;
            result = poll_fn(|context| poll_connection(connection.as_mut(), context)) => {
                return result.map_err(io::Error::other);
            }
            is_evicted = expiry => is_evicted,
        };
        connection.as_mut().graceful_shutdown();
        if is_evicted {
            connection.now_or_never();
        } else {
            // The end of a long response may still be in the buffer.
            let end_of_output = async {
                time::sleep(CLOSE_TIMEOUT).await;
                while state.has_output.swap(false, Ordering::Relaxed)
                    || request_counts.borrow().total_count > 0
                {
                    time::sleep(CLOSE_TIMEOUT).await;
                }
            };
            _ = time::timeout(self.idle_timeout, async {
                tokio::select! {
                    // Polling the connection first sets `has_output` again if a write is blocked.
                    biased;
                    _ = poll_fn(|context| poll_connection(connection.as_mut(), context)) => {}
                    () = end_of_output => {}
                    () = self.eviction.notified() => {}
                }
            })
            .await;
            if request_counts.borrow().waiting_count > 0 {
                state.has_lost_output.store(true, Ordering::Relaxed);
            }
        }
        Ok(())
    }

    /// Waits until an idle connection must close. Returns whether a new one waits for its permit.
    async fn wait_for_expiry(&self) -> bool {
        time::timeout(self.idle_timeout, self.eviction.notified()).await.is_ok()
    }
}

#[cfg(test)]
mod tests {
    use axum::routing::get;
    use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream};
    use tokio::task::JoinHandle;

    use super::*;

    /// The preface, empty settings, and the headers of `GET /`.
    const HTTP2_REQUEST: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0\
        \0\0\x06\x01\x05\0\0\0\x01\x82\x86\x84\x01\x01a";
    const HTTP1_REQUEST: &[u8] = b"GET / HTTP/1.1\r\nHost: a\r\n\r\n";
    const STREAM_REQUEST: &[u8] = b"GET /stream HTTP/1.1\r\nHost: a\r\n\r\n";
    const TEST_TIMEOUT: Duration = Duration::from_secs(60);
    const LARGE_BODY_BYTES: usize = 16 << 20;

    fn build_router() -> Router {
        let open_stream = async || {
            (
                [("content-type", "text/event-stream")],
                Body::from_stream(stream::pending::<io::Result<String>>()),
            )
        };
        let echo_body =
            async |body: String| time::sleep(Duration::from_secs(1)).map(|()| body).await;
        Router::new()
            .route("/", get("payload").post(echo_body))
            .route("/stream", get(open_stream))
            .route(
                "/endless",
                get(async || Body::from_stream(stream::repeat("text").map(io::Result::Ok))),
            )
            .route("/v1/media", get(async || time::sleep(TEST_TIMEOUT).map(|()| "file").await))
            .route(
                "/v1/uploads",
                axum::routing::post(async |body: Body| {
                    body.into_data_stream().count().await.to_string()
                }),
            )
            .route("/large", get(async || vec![b'x'; LARGE_BODY_BYTES]))
    }

    /// Sends `request` on a connection in memory, which works with a paused clock.
    async fn connect_in_memory(request: &[u8]) -> (DuplexStream, JoinHandle<()>) {
        let connections = Connections::new(build_router(), None, 1, IDLE_TIMEOUT);
        let (mut client, server) = tokio::io::duplex(MAX_BUFFERED_BYTES);
        client.write_all(request).await.unwrap();
        let address = SocketAddr::from(([127, 0, 0, 1], 1));
        (client, tokio::spawn(async move { _ = connections.serve_stream(server, address).await }))
    }

    async fn read_response(stream: &mut (impl AsyncRead + Unpin)) -> String {
        let mut response = String::new();
        stream.read_to_string(&mut response).await.unwrap();
        response
    }

    async fn start_server(connection_limit: usize, idle_timeout: Duration) -> SocketAddr {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let connections = Connections::new(build_router(), None, connection_limit, idle_timeout);
        tokio::spawn(connections.accept_connections(listener));
        address
    }

    /// Returns once the response contains `expected`.
    async fn send_request(address: SocketAddr, request: &[u8], expected: &str) -> TcpStream {
        let (mut socket, mut response) = (TcpStream::connect(address).await.unwrap(), Vec::new());
        socket.write_all(request).await.unwrap();
        while !String::from_utf8_lossy(&response).contains(expected) {
            let read = time::timeout(TEST_TIMEOUT, socket.read_buf(&mut response));
            assert_ne!(read.await.unwrap().unwrap(), 0);
        }
        socket
    }

    async fn wait_until_closed(mut socket: TcpStream) {
        time::timeout(TEST_TIMEOUT, socket.read_to_end(&mut Vec::new())).await.unwrap().unwrap();
    }

    fn is_open(socket: &TcpStream) -> bool {
        socket.try_read(&mut [0]).is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock)
    }

    #[tokio::test(start_paused = true)]
    async fn oversized_headers_over_http2_get_a_problem_document() {
        check_header_refusal(400).await;
        check_header_refusal(4000).await;
    }

    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "no problem document")]
    async fn headers_beyond_the_http2_decoder_limit_get_a_problem_document() {
        check_header_refusal(5000).await;
    }

    async fn check_header_refusal(header_count: u16) {
        // Each byte adds `accept-encoding: gzip, deflate`, which counts as 60 bytes.
        let (preface, frame) = HTTP2_REQUEST.split_at(HTTP2_REQUEST.len() - 15);
        let mut frame = [frame, &vec![0x90; header_count.into()]].concat();
        frame[1..3].copy_from_slice(&(header_count + 6).to_be_bytes());
        let (mut client, _server) = connect_in_memory(&[preface, &frame].concat()).await;
        let mut response = Vec::new();
        client.read_to_end(&mut response).await.unwrap();
        let response = String::from_utf8_lossy(&response);
        assert!(!response.contains("payload"), "the request was served");
        assert!(response.contains("too_large"), "no problem document");
    }

    /// Returns an HTTP/2 frame. `head` is its type and flags.
    fn encode_frame(head: [u8; 2], stream_id: u32, payload: &[u8]) -> Vec<u8> {
        let length = (payload.len() as u32).to_be_bytes();
        [&length[1..], &head, &stream_id.to_be_bytes(), payload].concat()
    }

    #[tokio::test(start_paused = true)]
    async fn backlog_of_cancelled_requests_fails_no_other_request_of_the_connection() {
        let (preface, frame) = HTTP2_REQUEST.split_at(HTTP2_REQUEST.len() - 15);
        let encode_request = |stream_id| encode_frame([1, 5], stream_id, &frame[9..]);
        let encode_reset = |stream_id| encode_frame([3, 0], stream_id, &[0, 0, 0, 8]);
        for reset_count in [21, 2000] {
            let mut input = preface.to_vec();
            for stream_id in (1..2 * reset_count).step_by(2) {
                input.extend([encode_request(stream_id), encode_reset(stream_id)].concat());
            }
            input.extend(encode_request(2 * reset_count + 1));
            let (mut client, _server) = connect_in_memory(&input).await;
            let mut response = Vec::new();
            client.read_to_end(&mut response).await.unwrap();
            let expected = encode_frame([0, 1], 2 * reset_count + 1, b"payload");
            let is_answered = response.windows(expected.len()).any(|it| it == expected);
            assert!(is_answered, "no response after {reset_count} resets");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn request_is_answered_beside_all_event_streams_of_an_account_on_one_connection() {
        let (preface, frame) = HTTP2_REQUEST.split_at(HTTP2_REQUEST.len() - 15);
        let (mut input, last_id) = (preface.to_vec(), 2 * MAX_EVENT_STREAMS as u32 + 1);
        for stream_id in (1..last_id).step_by(2) {
            input.extend(encode_frame([1, 5], stream_id, b"\x82\x86\x04\x07/stream\x01\x01a"));
        }
        input.extend(encode_frame([1, 5], last_id, &frame[9..]));
        let ((mut client, _server), mut response) = (connect_in_memory(&input).await, Vec::new());
        _ = time::timeout(TEST_TIMEOUT, client.read_to_end(&mut response)).await;
        assert!(String::from_utf8_lossy(&response).contains("payload"), "the request was refused");
    }

    #[tokio::test]
    async fn idle_connection_closes_with_either_version_but_an_open_response_stays() {
        let address = start_server(8, Duration::from_secs(1)).await;
        let event_stream = send_request(address, STREAM_REQUEST, "\r\n\r\n").await;
        for request in [HTTP1_REQUEST, HTTP2_REQUEST] {
            wait_until_closed(send_request(address, request, "payload").await).await;
        }
        assert!(is_open(&event_stream));
    }

    #[tokio::test]
    async fn refusal_before_the_body_is_read_announces_the_close_and_causes_no_reset() {
        let mut socket = TcpStream::connect(start_server(1, IDLE_TIMEOUT).await).await.unwrap();
        let head = format!("PUT / HTTP/1.1\r\nContent-Length: {LARGE_BODY_BYTES}\r\n\r\n");
        socket.write_all(head.as_bytes()).await.unwrap();
        socket.write_all(&vec![b'x'; LARGE_BODY_BYTES]).await.unwrap();
        let response = read_response(&mut socket).await;
        assert!(response.starts_with("HTTP/1.1 405"), "{response}");
        assert!(response.contains("connection: close"), "{response}");
    }

    #[tokio::test(start_paused = true)]
    async fn half_closed_request_is_answered() {
        let request = b"POST / HTTP/1.1\r\nContent-Length: 4\r\n\r\ntext";
        let (mut client, _) = connect_in_memory(request).await;
        client.shutdown().await.unwrap();
        let response = read_response(&mut client).await;
        assert!(response.ends_with("text") && !response.contains("connection:"), "{response}");
    }

    #[tokio::test(start_paused = true)]
    async fn half_closed_request_is_answered_after_the_head_of_an_event_stream() {
        let (mut client, _) = connect_in_memory(b"HEAD /stream HTTP/1.1\r\n\r\n").await;
        client.read_u8().await.unwrap();
        client.write_all(b"POST / HTTP/1.1\r\nContent-Length: 4\r\n\r\ntext").await.unwrap();
        client.shutdown().await.unwrap();
        assert!(read_response(&mut client).await.ends_with("text"));
    }

    #[tokio::test(start_paused = true)]
    async fn unparsable_request_gets_a_problem_document_also_after_another_request() {
        let many_headers = format!("GET / HTTP/1.1\r\n{}\r\n", "A: 1\r\n".repeat(101));
        let cases = [("GET / HTTP/1.1\r\nA B: 1\r\n\r\n", 400), (&many_headers, 431)];
        for (request, status) in cases {
            for previous in [&b""[..], HTTP1_REQUEST] {
                let (mut client, _) =
                    connect_in_memory(&[previous, request.as_bytes()].concat()).await;
                let response = read_response(&mut client).await;
                let (head, body) = response.rsplit_once("\r\n\r\n").unwrap();
                let problem: serde_json::Value = serde_json::from_str(body).unwrap();
                assert_eq!(problem["status"], status);
                assert!(head.contains(&format!("content-length: {}\r\n", body.len())), "{head}");
            }
        }
    }

    /// Each write of the body starts at an error's status line, and ends like that error's head.
    #[tokio::test(start_paused = true)]
    async fn body_that_resembles_an_error_of_hyper_is_sent_unchanged() {
        const HEAD: &str = "HTTP/1.1 400 Bad Request\r\ncontent-length: 0\r\n\r\n";
        let router = Router::new().route("/", get(HEAD.repeat(8)));
        let connections = Connections::new(router, None, 1, IDLE_TIMEOUT);
        for capacity_bytes in 1..=HEAD.len() {
            let (client, server) = tokio::io::duplex(capacity_bytes);
            let (mut reader, mut writer) = tokio::io::split(client);
            let (_, _, response) = tokio::join!(
                connections.serve_stream(server, SocketAddr::from(([127, 0, 0, 1], 1))),
                async {
                    writer.write_all(&HTTP1_REQUEST.repeat(2)).await.unwrap();
                    writer.shutdown().await.unwrap();
                },
                read_response(&mut reader),
            );
            assert_eq!(response.matches(&HEAD.repeat(8)).count(), 2, "{response}");
            assert!(!response.contains("invalid_request"), "{response}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn event_stream_ends_when_its_client_closes() {
        let (mut client, server) = connect_in_memory(STREAM_REQUEST).await;
        client.read_u8().await.unwrap();
        drop(client);
        time::timeout(Duration::from_secs(1), server).await.unwrap().unwrap();
    }

    #[tokio::test(start_paused = true)]
    async fn silent_client_is_disconnected_after_one_idle_timeout() {
        let refused_request = b"PUT / HTTP/1.1\r\nContent-Length: 4\r\n\r\n";
        for request in [b"GET / HTTP/1.1\r\nHost: example", HTTP2_REQUEST, refused_request] {
            let start = time::Instant::now();
            let (_client, server) = connect_in_memory(request).await;
            server.await.unwrap();
            let elapsed_s = start.elapsed().as_secs();
            assert!((120..125).contains(&elapsed_s), "the connection closed after {elapsed_s} s");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn buffered_response_outlasts_the_idle_timeout() {
        let (mut client, _) = connect_in_memory(b"GET /large HTTP/1.1\r\n\r\n").await;
        time::sleep(IDLE_TIMEOUT * 3 / 2).await;
        assert!(read_response(&mut client).await.len() > LARGE_BODY_BYTES);
    }

    #[tokio::test(start_paused = true)]
    async fn response_that_is_being_read_outlasts_any_number_of_idle_timeouts() {
        let (mut client, _) = connect_in_memory(b"GET /large HTTP/1.1\r\n\r\n").await;
        let mut buffer = vec![0; LARGE_BODY_BYTES / 32];
        for _ in 0..32 {
            time::sleep(IDLE_TIMEOUT / 2).await;
            client.read_exact(&mut buffer).await.unwrap();
        }
    }

    #[tokio::test(start_paused = true)]
    async fn response_that_is_not_read_is_closed() {
        let mut http2_request = HTTP2_REQUEST[..HTTP2_REQUEST.len() - 15].to_vec();
        http2_request.extend(encode_frame([1, 5], 1, b"\x82\x86\x04\x08/endless\x01\x01a"));
        for request in [&b"GET /large HTTP/1.1\r\n\r\n"[..], &http2_request] {
            let (_client, server) = connect_in_memory(request).await;
            time::timeout(4 * IDLE_TIMEOUT, server).await.unwrap().unwrap();
        }
    }

    #[tokio::test(start_paused = true)]
    async fn transfer_ends_when_its_client_closes_but_not_when_it_only_stops_sending() {
        const REQUEST: &[u8] = b"GET /v1/media HTTP/1.1\r\n\r\n";
        let (client, server) = connect_in_memory(REQUEST).await;
        time::sleep(Duration::from_secs(1)).await;
        drop(client);
        time::timeout(Duration::from_secs(1), server).await.unwrap().unwrap();

        let (mut client, _) = connect_in_memory(REQUEST).await;
        client.shutdown().await.unwrap();
        let response = read_response(&mut client).await;
        assert!(response.starts_with("HTTP/1.1 200") && response.ends_with("file"), "{response}");
    }

    #[tokio::test(start_paused = true)]
    async fn body_of_a_transfer_is_read_in_large_pieces() {
        let head =
            b"POST /v1/uploads HTTP/1.1\r\nConnection: close\r\nContent-Length: 200000\r\n\r\n";
        let (mut client, _) = connect_in_memory(head).await;
        client.write_all(&vec![b'x'; 200_000]).await.unwrap();
        let response = read_response(&mut client).await;
        let piece_count: usize = response.rsplit('\n').next().unwrap().parse().unwrap();
        assert!(piece_count < 50, "{piece_count} pieces");
    }

    #[tokio::test]
    async fn connection_at_the_limit_replaces_the_longest_idle_one() {
        let address = start_server(3, 2 * TEST_TIMEOUT).await;
        let event_stream = send_request(address, STREAM_REQUEST, "\r\n\r\n").await;
        let oldest = send_request(address, HTTP2_REQUEST, "payload").await;
        let newer = send_request(address, HTTP1_REQUEST, "payload").await;
        send_request(address, HTTP1_REQUEST, "payload").await;
        wait_until_closed(oldest).await;
        assert!(is_open(&event_stream) && is_open(&newer));
    }
}
