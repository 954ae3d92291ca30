//! [`WebPushSender`]: posts pushes by RFC 8030, encrypted by RFC 8291 and signed by RFC 8292.
//!
//! One thread, which starts with the first push, runs all requests concurrently. Each origin has its
//! own bound on unfinished ones, so an unreachable push service delays no other. Redirects are not followed.

mod identity;

use std::collections::HashMap;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use bytes::Bytes;
use http::{HeaderValue, Request, StatusCode, Uri, header};
use http_body_util::{BodyExt, Full};
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::{TokioExecutor, TokioTimer};
use tokio::sync::{Semaphore, mpsc};
use web_push_native::WebPushBuilder;
use zimra_protocol::api::{PushContent, PushSubscription};
use zimra_protocol::{Error, ErrorCode, PUSH_TIMEOUT, PushResult, PushResultSlot, PushSender};

use identity::{Identity, SIGNATURE_LIFETIME};

/// The pushes that wait for the thread, and the unfinished requests of one origin.
const MAX_QUEUED_PUSHES: usize = 4096;
/// Each request of HTTP/1.1 takes a file descriptor, which the satellite's links need too.
const MAX_REQUESTS_PER_ORIGIN: usize = 256;
/// How long a push service keeps a push for a device that is offline.
const TIME_TO_LIVE: Duration = Duration::from_secs(24 * 3600);

type Job = (PushSubscription, PushContent, PushResultSlot);

/// A satellite's connections to push services.
pub struct WebPushSender {
    identity: Arc<Identity>,
    jobs: OnceLock<mpsc::Sender<Job>>,
}

impl WebPushSender {
    /// Creates a sender whose private key is `secret`, and whose operator is at the URL `contact`.
    pub fn new(secret: [u8; 32], contact: String) -> Result<Self> {
        Ok(Self { identity: Arc::new(Identity::new(secret, contact)?), jobs: OnceLock::new() })
    }

    fn start_thread(&self) -> mpsc::Sender<Job> {
        let ((sender, jobs), identity) = (mpsc::channel(MAX_QUEUED_PUSHES), self.identity.clone());
        let run_thread = move || {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
            match runtime {
                Ok(runtime) => runtime.block_on(run_jobs(&identity, jobs)),
                Err(error) => tracing::error!(%error, "cannot start the runtime for pushes"),
            }
        };
        if let Err(error) = std::thread::Builder::new().name("push".into()).spawn(run_thread) {
            tracing::error!(%error, "cannot start the thread for pushes");
        }
        sender
    }
}

impl PushSender for WebPushSender {
    fn get_public_key(&self) -> Vec<u8> {
        self.identity.get_public_key()
    }

    fn check_subscription(&self, subscription: &PushSubscription) -> Result<(), Error> {
        parse_subscription(subscription).map(drop)
    }

    fn start_push(&self, subscription: PushSubscription, content: PushContent) -> PushResultSlot {
        let (jobs, result) =
            (self.jobs.get_or_init(|| self.start_thread()), PushResultSlot::default());
        if jobs.try_send((subscription, content, result.clone())).is_err() {
            _ = result.set(PushResult::Unavailable);
        }
        result
    }
}

fn parse_subscription(subscription: &PushSubscription) -> Result<(Uri, p256::PublicKey), Error> {
    let refuse = |field, detail| Error::new(ErrorCode::InvalidRequest, detail).with_field(field);
    let endpoint = subscription.endpoint.parse::<Uri>().ok().filter(|it| it.scheme().is_some());
    let endpoint = endpoint.ok_or_else(|| refuse("endpoint", "endpoint must be a URL"))?;
    let key = p256::PublicKey::from_sec1_bytes(&subscription.public_key)
        .map_err(|_| refuse("keys", "keys.p256dh must be a point of the curve P-256"))?;
    Ok((endpoint, key))
}

/// What the requests to one push service share.
struct Origin {
    /// The `Authorization` header, and the time of its signing.
    signature: Option<(HeaderValue, Instant)>,
    queued_pushes: Arc<Semaphore>,
    requests: Arc<Semaphore>,
}

impl Origin {
    fn new() -> Self {
        Self {
            signature: None,
            queued_pushes: Arc::new(Semaphore::new(MAX_QUEUED_PUSHES)),
            requests: Arc::new(Semaphore::new(MAX_REQUESTS_PER_ORIGIN)),
        }
    }

    fn get_authorization(&mut self, identity: &Identity, endpoint: &Uri) -> Result<HeaderValue> {
        self.signature.take_if(|(_, time)| time.elapsed() > SIGNATURE_LIFETIME / 2);
        if let Some((value, _)) = &self.signature {
            return Ok(value.clone());
        }
        Ok(self.signature.insert((identity.sign_origin(endpoint)?, Instant::now())).0.clone())
    }
}

type HttpClient = Client<HttpsConnector<HttpConnector>, Full<Bytes>>;

fn build_client() -> HttpClient {
    #[allow(deprecated, reason = "ring has no post-quantum key exchange; see docs/security.md")]
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let builder = HttpsConnectorBuilder::new().with_provider_and_native_roots(provider.clone());
    let builder = builder.unwrap_or_else(|error| {
        tracing::error!(%error, "pushes by HTTPS fail, because the system has no root certificate");
        let config = rustls::ClientConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()
            .expect("the provider supports the default versions")
            .with_root_certificates(rustls::RootCertStore::empty());
        HttpsConnectorBuilder::new().with_tls_config(config.with_no_client_auth())
    });
    Client::builder(TokioExecutor::new())
        .pool_timer(TokioTimer::new())
        .build(builder.https_or_http().enable_all_versions().build())
}

async fn run_jobs(identity: &Identity, mut jobs: mpsc::Receiver<Job>) {
    let (client, mut origins) = (build_client(), HashMap::new());
    while let Some((subscription, content, result)) = jobs.recv().await {
        let Ok((endpoint, key)) = parse_subscription(&subscription) else {
            _ = result.set(PushResult::Refused);
            continue;
        };
        if origins.len() > MAX_QUEUED_PUSHES {
            // Users choose the subdomains of an origin with a wildcard.
            origins.retain(|_, it: &mut Origin| Arc::strong_count(&it.requests) > 1);
        }
        let authority = endpoint.authority().cloned();
        let origin = origins.entry(authority.clone()).or_insert_with(Origin::new);
        let (requests, client) = (origin.requests.clone(), client.clone());
        let authorization = origin.get_authorization(identity, &endpoint);
        let queue_permit = origin.queued_pushes.clone().try_acquire_owned();
        let post = async move {
            let _permits = (queue_permit.context("the queue is full")?, requests.acquire().await?);
            let builder = WebPushBuilder::new(endpoint, key, subscription.auth_secret);
            post_request(&client, build_request(builder, authorization?, &content)?).await
        };
        tokio::spawn(async move {
            let status = tokio::time::timeout(PUSH_TIMEOUT, post).await;
            let status = status.unwrap_or_else(|error| Err(error.into()));
            // The path of an endpoint identifies a device, so it is not logged.
            tracing::debug!(?authority, ?status, "posted a push");
            _ = result.set(status.map_or(PushResult::Unavailable, classify_status));
        });
    }
}

fn build_request(
    builder: WebPushBuilder,
    authorization: HeaderValue,
    content: &PushContent,
) -> Result<Request<Vec<u8>>> {
    let conversations = Vec::from_iter(content.conversations.iter().map(|item| {
        serde_json::json!({
            "conversation_id": item.conversation_id.to_string(),
            "last_sequence": item.last_sequence,
            "unread_count": item.unread_count,
        })
    }));
    let body = serde_json::json!({ "conversations": conversations, "notification_count": content.notification_count });
    let mut request = builder.with_valid_duration(TIME_TO_LIVE).build(body.to_string())?;
    request.headers_mut().insert(header::AUTHORIZATION, authorization);
    request.headers_mut().insert("urgency", HeaderValue::from_static("high"));
    Ok(request)
}

async fn post_request(client: &HttpClient, request: Request<Vec<u8>>) -> Result<StatusCode> {
    let (head, mut body) = client.request(request.map(Full::from)).await?.into_parts();
    // HTTP/1.1 reuses a connection only after the whole body.
    while let Some(Ok(_)) = body.frame().await {}
    Ok(head.status)
}

fn classify_status(status: StatusCode) -> PushResult {
    match status.as_u16() {
        200..300 => PushResult::Accepted,
        404 | 410 => PushResult::Expired,
        408 | 429 | 500.. => PushResult::Unavailable,
        _ => PushResult::Refused,
    }
}
