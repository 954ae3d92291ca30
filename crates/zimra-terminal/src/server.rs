//! [`Terminal`]: the listener, TLS and the middleware of all routes.

use std::io;
use std::net::{IpAddr, SocketAddr, TcpListener};
use std::sync::Arc;
use std::time::Duration;

use axum::body::HttpBody;
use axum::extract::{DefaultBodyLimit, Request, State};
use axum::http::{Extensions, HeaderMap, HeaderValue, StatusCode, Version, header};
use axum::middleware::Next;
use axum::response::Response;
use axum::{Router, middleware};
use futures::future::OptionFuture;
use socket2::SockRef;
use tower_http::compression::predicate::{DefaultPredicate, Predicate, SizeAbove};
use tower_http::compression::{CompressionLayer, CompressionLevel};
use tower_http::cors::{AllowHeaders, AllowMethods, AllowOrigin, CorsLayer};
use tower_http::set_header::SetResponseHeaderLayer;
use tower_http::timeout::RequestBodyTimeoutLayer;
use zimra_client::Client;
use zimra_protocol::limits::MAX_REQUEST_BYTES;

use crate::caller::parse_bearer_token;
use crate::certificate::{Certificate, TlsFiles};
use crate::connections::{Connections, IDLE_TIMEOUT, compute_connection_limit};
use crate::memory_allowances::{MemoryAllowances, WholeBody, finish_response};
use crate::monitoring::{self, Monitor};
use crate::slow_requests::{REQUEST_ID_HEADER, SlowRequestLog, trace_request};
use crate::stream_compression::parse_coding;
use crate::{problem, routes, web};

/// How long a browser may reuse the answer to a preflight request.
const PREFLIGHT_LIFETIME: Duration = Duration::from_secs(24 * 60 * 60);
/// Compression saves no packet below this size.
const MIN_COMPRESSED_BYTES: u16 = 256;
/// The fastest level that builds Huffman tables, from which most of a short reply's gain comes.
const GZIP_LEVEL: CompressionLevel = CompressionLevel::Precise(2);

/// Why a terminal cannot start.
#[derive(Debug, thiserror::Error)]
pub enum BindError {
    /// Passwords and tokens would cross a network unencrypted.
    #[error(
        "{0} is not a loopback address, so it needs TLS: give a certificate and a key, or listen \
         on 127.0.0.1"
    )]
    TlsRequired(SocketAddr),
    /// The certificate or key cannot be used.
    #[error(
        "cannot load the TLS certificate {certificate} with the key {key}: {1}",
        certificate = .0.certificate_path.display(),
        key = .0.key_path.display()
    )]
    Tls(TlsFiles, io::Error),
    /// The address cannot be used.
    #[error("cannot listen on {0}: {1}; choose another address with --http")]
    Listen(SocketAddr, io::Error),
}

/// An HTTP server that is bound to its address.
pub struct Terminal {
    client: Client,
    listener: TcpListener,
    address: SocketAddr,
    tls: Option<Arc<Certificate>>,
    router: Router,
    slow_request_threshold: Duration,
}

impl Terminal {
    /// The duration from which a request is logged, unless [`Self::with_slow_request_threshold`] sets another.
    pub const DEFAULT_SLOW_REQUEST_MS: u64 = 1000;

    /// Listens on `address`, which must be a loopback address unless `tls` is given.
    pub fn bind(
        client: Client,
        address: SocketAddr,
        tls: Option<TlsFiles>,
    ) -> Result<Self, BindError> {
        let tls = match tls {
            Some(files) => Some(
                Certificate::load(files.clone()).map_err(|error| BindError::Tls(files, error))?,
            ),
            None if permits_plaintext(address) => None,
            None => return Err(BindError::TlsRequired(address)),
        };
        let (address, listener) = bind_listener(address)
            .and_then(|listener| Ok((listener.local_addr()?, listener)))
            .map_err(|error| BindError::Listen(address, error))?;
        let router = routes::build_router(client.clone()).merge(web::build_router());
        let slow_request_threshold = Duration::from_millis(Self::DEFAULT_SLOW_REQUEST_MS);
        Ok(Self { client, listener, address, tls, router, slow_request_threshold })
    }

    /// Returns the base URL, with the actual port and without a trailing slash.
    pub fn get_url(&self) -> String {
        format!("{}://{}", if self.tls.is_some() { "https" } else { "http" }, self.address)
    }

    /// Changes the routes. Added ones get the same compression, limits and metrics as the API.
    pub fn map_router(self, change: impl FnOnce(Router) -> Router) -> Self {
        Self { router: change(self.router), ..self }
    }

    /// Makes the last address of `X-Forwarded-For` the source of a sign-in from one of `addresses`.
    pub fn with_trusted_proxies(self, addresses: &[IpAddr]) -> Self {
        let proxies = routes::TrustedProxies(addresses.iter().map(IpAddr::to_canonical).collect());
        self.map_router(|router| router.layer(axum::Extension(proxies)))
    }

    /// Logs the requests whose reply starts `threshold` after their headers, or later.
    pub fn with_slow_request_threshold(self, threshold: Duration) -> Self {
        Self { slow_request_threshold: threshold, ..self }
    }

    /// Accepts connections until the future is dropped.
    pub async fn serve(self) -> io::Result<()> {
        self.listener.set_nonblocking(true)?;
        let listener = tokio::net::TcpListener::from_std(self.listener)?;
        let router = add_middleware(self.router, self.client, self.slow_request_threshold);
        let acceptor = self.tls.clone().map(Certificate::build_acceptor);
        let connections =
            Connections::new(router, acceptor, compute_connection_limit(), IDLE_TIMEOUT);
        let reloading = OptionFuture::from(self.tls.map(Certificate::follow_files));
        tokio::join!(connections.accept_connections(listener), reloading);
        Ok(())
    }
}

/// Has the longest backlog that the kernel permits. A client that finds it full waits for a second.
fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let listener = TcpListener::bind(address)?;
    SockRef::from(&listener).listen(i32::MAX)?;
    Ok(listener)
}

fn permits_plaintext(address: SocketAddr) -> bool {
    address.ip().to_canonical().is_loopback()
}

/// Tokens are not cookies, so a page on another origin acts only with a token that it was given.
fn build_cors_layer() -> CorsLayer {
    CorsLayer::new()
        .allow_origin(AllowOrigin::predicate(|_, request| {
            !request.uri.path().starts_with("/admin")
        }))
        .allow_methods(AllowMethods::mirror_request())
        .allow_headers(AllowHeaders::mirror_request())
        .expose_headers([
            header::RETRY_AFTER,
            header::CONTENT_RANGE,
            routes::SINCE_CURSOR_HEADER,
            REQUEST_ID_HEADER,
        ])
        .vary([header::ORIGIN])
        .max_age(PREFLIGHT_LIFETIME)
}

async fn count_unsent_reply(
    State(replies): State<MemoryAllowances>,
    request: Request,
    next: Next,
) -> problem::Result<Response> {
    let authorization = request.headers().get(header::AUTHORIZATION).cloned();
    let authorization = authorization.filter(|_| request.method().is_safe());
    let mut response = next.run(request).await;
    if response.body().size_hint().exact().is_some() {
        response.extensions_mut().insert(WholeBody);
    }
    let authorization = authorization.filter(|_| MemoryAllowances::is_counted(&response));
    match authorization.as_ref().and_then(parse_bearer_token).and_then(|text| text.parse().ok()) {
        Some(token) => replies.count_response(token, response).await,
        None => Ok(response),
    }
}

/// Keeps a reply without a coding acceptable. Otherwise a compression layer that has no acceptable
/// coding sets the status to 406, after the request has taken effect.
async fn accept_identity_coding(mut request: Request) -> Request {
    let values = request.headers().get_all(header::ACCEPT_ENCODING).iter();
    let codings = values.filter_map(|value| value.to_str().ok()).flat_map(|text| text.split(','));
    let (exclusions, others): (Vec<_>, Vec<_>) = codings.partition(|it| excludes_identity(it));
    if !exclusions.is_empty() {
        let value = others.join(",").parse().expect("parts of header values form a header value");
        request.headers_mut().insert(header::ACCEPT_ENCODING, value);
    }
    request
}

fn excludes_identity(coding: &str) -> bool {
    let (name, weight) = parse_coding(coding);
    weight == 0.0 && ["identity", "*"].iter().any(|it| name.eq_ignore_ascii_case(it))
}

/// Users' files are compressed already, and their ranges count uncompressed bytes.
fn is_no_file(_: StatusCode, _: Version, headers: &HeaderMap, _: &Extensions) -> bool {
    !headers.contains_key(header::ACCEPT_RANGES)
}

fn add_middleware(router: Router, client: Client, slow_request_threshold: Duration) -> Router {
    let monitor = Monitor::new(client.clone());
    let set_default_header =
        |name, value| SetResponseHeaderLayer::if_not_present(name, HeaderValue::from_static(value));
    // The default predicate excludes event streams, which compress themselves.
    let is_compressible =
        DefaultPredicate::new().and(SizeAbove::new(MIN_COMPRESSED_BYTES.into())).and(is_no_file);
    // Outermost first. Each call of `Router::layer` would box and clone the route once more.
    let layers = (
        middleware::from_fn_with_state(SlowRequestLog::new(slow_request_threshold), trace_request),
        middleware::from_fn_with_state(monitor.clone(), monitoring::record_request),
        middleware::map_request(accept_identity_coding),
        middleware::map_response(finish_response),
        // Brotli saves 3% of a feed page for several times the CPU time, so gzip has precedence.
        CompressionLayer::new().no_gzip().compress_when(is_compressible.clone()),
        CompressionLayer::new().no_br().quality(GZIP_LEVEL).compress_when(is_compressible),
        set_default_header(header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        set_default_header(header::CACHE_CONTROL, "no-store"),
        build_cors_layer(),
        middleware::from_fn_with_state(
            MemoryAllowances::new(client.clone(), "unread reply bytes"),
            count_unsent_reply,
        ),
        axum::Extension(MemoryAllowances::new(client, "bytes of request bodies in progress")),
        RequestBodyTimeoutLayer::new(IDLE_TIMEOUT),
        DefaultBodyLimit::max(MAX_REQUEST_BYTES),
    );
    router
        .merge(monitoring::build_router(monitor))
        .fallback(problem::reject_unknown_route)
        .method_not_allowed_fallback(problem::reject_unknown_method)
        .layer(layers)
}

#[cfg(test)]
mod tests {
    use std::net::TcpStream;

    use super::*;

    #[test]
    fn burst_of_connections_waits_in_the_backlog() {
        let listener = bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
        let address = listener.local_addr().unwrap();
        for index in 0..500 {
            let result = TcpStream::connect_timeout(&address, Duration::from_secs(10));
            assert!(result.is_ok(), "connection {index}: {result:?}");
        }
    }

    #[test]
    fn only_loopback_permits_plaintext() {
        for address in ["127.0.0.1:80", "[::1]:80", "[::ffff:127.0.0.1]:80"] {
            assert!(permits_plaintext(address.parse().unwrap()), "{address}");
        }
        for address in ["0.0.0.0:80", "[::]:80", "192.0.2.1:80"] {
            assert!(!permits_plaintext(address.parse().unwrap()), "{address}");
        }
    }
}
