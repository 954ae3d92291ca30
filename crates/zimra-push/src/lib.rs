//! [`WebPushSender`]: posts pushes by RFC 8030, encrypted by RFC 8291 and signed by RFC 8292.
//!
//! One thread, which starts with the first push, runs all requests concurrently. Each origin has its
//! own bound on unfinished ones, so an unreachable push service delays no other. Redirects are not followed.

mod answer;
mod identity;
#[cfg(test)]
mod tests;

use std::collections::HashMap;
use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use bytes::Bytes;
use http::{HeaderValue, Request, Uri, header};
use http_body_util::Full;
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder};
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::client::legacy::{Builder, Client};
use hyper_util::rt::{TokioExecutor, TokioTimer};
use tokio::sync::{Semaphore, mpsc};
use web_push_native::WebPushBuilder;
use zimra_protocol::api::{PushContent, PushSubscription};
use zimra_protocol::{Error, ErrorCode, PUSH_TIMEOUT, PushResult, PushResultSlot, PushSender};

use answer::{Answer, FailureLog};
use identity::{Identity, SIGNATURE_LIFETIME};

/// The pushes that wait for the thread, and the unfinished requests of one origin.
const MAX_QUEUED_PUSHES: usize = 4096;
/// Each request of HTTP/1.1 takes a file descriptor, which the satellite's links need too.
const MAX_REQUESTS_PER_ORIGIN: usize = 256;
/// How long a push service keeps a push for a device that is offline.
const TIME_TO_LIVE: Duration = Duration::from_secs(24 * 3600);
/// An HTTP/2 connection with a request is pinged after this much silence, and closed without an answer
/// in [`PUSH_TIMEOUT`]. A request's timeout alone would leave it in the pool for the next attempt.
const PING_INTERVAL: Duration = Duration::from_secs(5);
/// The `rs` of RFC 8291, section 4. It must exceed the record, and some devices accept no other value.
const RECORD_SIZE_BYTES: u32 = 4096;
/// Where the header of RFC 8188 has it. The authentication tag does not cover it.
const RECORD_SIZE_RANGE: Range<usize> = 16..20;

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
    signature: Option<(HeaderValue, SystemTime)>,
    failures: Arc<FailureLog>,
    queued_pushes: Arc<Semaphore>,
    requests: Arc<Semaphore>,
}

impl Origin {
    fn new() -> Self {
        Self {
            signature: None,
            failures: Arc::default(),
            queued_pushes: Arc::new(Semaphore::new(MAX_QUEUED_PUSHES)),
            requests: Arc::new(Semaphore::new(MAX_REQUESTS_PER_ORIGIN)),
        }
    }

    fn get_authorization(&mut self, identity: &Identity, endpoint: &Uri) -> Result<HeaderValue> {
        // Its expiry is a wall time, so a step of that clock needs a new one.
        self.signature
            .take_if(|(_, time)| !time.elapsed().is_ok_and(|it| it < SIGNATURE_LIFETIME / 2));
        if let Some((value, _)) = &self.signature {
            return Ok(value.clone());
        }
        Ok(self.signature.insert((identity.sign_origin(endpoint)?, SystemTime::now())).0.clone())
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
    configure_client().build(builder.https_or_http().enable_all_versions().build())
}

fn configure_client() -> Builder {
    let mut builder = Client::builder(TokioExecutor::new());
    builder.pool_timer(TokioTimer::new()).timer(TokioTimer::new());
    builder.http2_keep_alive_interval(PING_INTERVAL).http2_keep_alive_timeout(PUSH_TIMEOUT);
    builder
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
        let failures = origin.failures.clone();
        let authorization = origin.get_authorization(identity, &endpoint);
        let queue_permit = origin.queued_pushes.clone().try_acquire_owned();
        let post = async move {
            let _permits = (queue_permit.context("the queue is full")?, requests.acquire().await?);
            let builder = WebPushBuilder::new(endpoint, key, subscription.auth_secret);
            let request = build_request(builder, authorization?, &content)?;
            Ok(Answer::read_response(client.request(request.map(Full::from)).await?).await)
        };
        tokio::spawn(async move {
            let answer = tokio::time::timeout(PUSH_TIMEOUT, post).await;
            let answer = answer.unwrap_or_else(|error| Err(error.into()));
            let outcome = answer.as_ref().map_or(PushResult::Unavailable, |it| it.result);
            // The path of an endpoint identifies a device, so it is not logged.
            tracing::debug!(?authority, ?outcome, "posted a push");
            if !matches!(outcome, PushResult::Accepted | PushResult::Expired) {
                failures.log_failure(authority.as_ref().map_or("", |it| it.as_str()), &answer);
            }
            _ = result.set(outcome);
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
    request.body_mut()[RECORD_SIZE_RANGE].copy_from_slice(&RECORD_SIZE_BYTES.to_be_bytes());
    request.headers_mut().insert(header::AUTHORIZATION, authorization);
    request.headers_mut().insert("urgency", HeaderValue::from_static("high"));
    Ok(request)
}
