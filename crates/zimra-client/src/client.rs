//! [`Client`]: the handle through which applications reach a client's task.

use std::fmt;
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tokio::sync::{Semaphore, SemaphorePermit, oneshot};
use tokio::time::{self, Instant};
use zimra_config::MediaConfig;
use zimra_orbit::Location;
use zimra_protocol::api::{
    AccountRequest, Credentials, Flow, Operation, Password, Request, Response,
};
use zimra_protocol::hash::hash_value;
use zimra_protocol::limits::MAX_REQUEST_BYTES;
use zimra_protocol::{Cursor, Error, ErrorCode, IdempotencyKey, Token, codec};

use crate::command_queue::CommandQueue;
use crate::dispatcher::{Command, Reply, ReplySender};
use crate::driver::Driver;
use crate::event_buffer::create_buffer;
use crate::media::Transfers;
use crate::response::FromResponse;
use crate::status::SharedStatus;
use crate::{Cluster, EventStream, RetryTrace, SatelliteChange, Session, Statistics, generate_key};

/// The requests and opening streams that one client holds. It refuses further ones.
pub(crate) const MAX_PENDING_REQUESTS: usize = 16_384;
/// The bytes of pending requests over `MAX_UNCOUNTED_BYTES`. Further ones wait. With the smaller ones,
/// that stays within the queue of a connection, whose overflow would interrupt every session.
const MAX_PENDING_BYTES: usize = 16 * 1024 * 1024;
pub(crate) const MAX_UNCOUNTED_BYTES: usize = MAX_PENDING_BYTES / MAX_PENDING_REQUESTS;
/// The most that a frame adds to its request: a tag, and the varints `id` and `elapsed_ms`.
const MAX_FRAME_OVERHEAD_BYTES: usize = 1 + 10 + 3;

/// A connection to whichever satellite serves one ground location.
///
/// Clones share the connection. It closes when the last clone, [`Session`] and [`EventStream`] are
/// dropped.
#[derive(Clone, Debug)]
pub struct Client {
    shared: Arc<Shared>,
    /// `None` selects the default of each request.
    timeout: Option<Duration>,
}

pub(crate) struct Shared {
    location: Location,
    cluster: Cluster,
    pub(crate) commands: CommandQueue,
    request_permits: Semaphore,
    byte_permits: Semaphore,
    next_stream_key: AtomicU64,
    status: SharedStatus,
    transfers: Transfers,
}

impl fmt::Debug for Shared {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Shared").field("location", &self.location).finish_non_exhaustive()
    }
}

impl Client {
    /// The time for which a read, or a request with a password, is retried, unless
    /// [`Self::with_timeout`] sets another.
    pub const DEFAULT_TIMEOUT: Duration = Duration::from_secs(10);
    /// The same for any other write, so that its caller has a result or a retry signal within 2 s.
    pub const DEFAULT_WRITE_TIMEOUT: Duration = Duration::from_millis(1800);

    /// Starts a client on the current Tokio runtime. It connects in the background.
    ///
    /// Fails with [`ErrorCode::OutsideCoverage`] if the constellation does not cover `location`, and
    /// with [`ErrorCode::InvalidRequest`] if a coordinate is out of range or not a number.
    pub fn new(cluster: &Cluster, location: Location) -> Result<Self, Error> {
        let (client, driver) = Self::create_with_driver(cluster, location)?;
        tokio::spawn(driver.run());
        Ok(client)
    }

    /// Like [`Self::new`], but the caller runs the driver. It is no stable interface.
    #[doc(hidden)]
    pub fn create_with_driver<R: ReplySender>(
        cluster: &Cluster,
        location: Location,
    ) -> Result<(Self, Driver<R>), Error> {
        Location::new(location.latitude, location.longitude)
            .map_err(|error| Error::new(ErrorCode::InvalidRequest, error.to_string()))?;
        let schedule = cluster.get_schedule();
        let Some(location) = schedule.find_covered_location(location) else {
            let limit_degrees = schedule.get_constellation().latitude_limit_degrees;
            let detail = format!(
                "latitude must be within {limit_degrees} degrees of the equator, but is {}",
                location.latitude
            );
            return Err(Error::new(ErrorCode::OutsideCoverage, detail).with_field("latitude"));
        };
        let shared = Arc::new(Shared {
            location,
            cluster: cluster.clone(),
            commands: CommandQueue::default(),
            request_permits: Semaphore::new(MAX_PENDING_REQUESTS),
            byte_permits: Semaphore::new(MAX_PENDING_BYTES),
            next_stream_key: AtomicU64::new(0),
            status: SharedStatus::default(),
            transfers: Transfers::default(),
        });
        let driver = Driver::new(cluster, location, Arc::downgrade(&shared), shared.status.clone());
        Ok((Self { shared, timeout: None }, driver))
    }

    /// Sets the time after which the requests of this handle, and of sessions created from it, fail.
    pub fn with_timeout(self, timeout: Duration) -> Self {
        Self { timeout: Some(timeout), ..self }
    }

    /// Creates an account whose home is this client's location.
    pub async fn sign_up(&self, handle: &str, password: &str) -> Result<Credentials, Error> {
        self.sign_up_at(handle, password, self.shared.location).await
    }

    /// Creates an account whose home is `home`.
    pub async fn sign_up_at(
        &self,
        handle: &str,
        password: &str,
        home: Location,
    ) -> Result<Credentials, Error> {
        self.request_credentials(AccountRequest::SignUp {
            handle: handle.to_owned(),
            password: Password(password.to_owned()),
            latitude: home.latitude,
            longitude: home.longitude,
            source: self.compute_source(None),
        })
        .await
    }

    /// Signs in as a new device.
    pub async fn sign_in(&self, handle: &str, password: &str) -> Result<Credentials, Error> {
        let (handle, password) = (handle.to_owned(), Password(password.to_owned()));
        self.request_credentials(AccountRequest::SignIn {
            handle,
            password,
            source: self.compute_source(None),
        })
        .await
    }

    /// Returns the `source` of a sign-up or sign-in that a user at `address` makes through this
    /// client. One subscriber has a whole IPv6 prefix of 64 bits, so that is one source.
    pub fn compute_source(&self, address: Option<IpAddr>) -> u64 {
        let prefix = address.map(|address| match address.to_canonical() {
            IpAddr::V4(address) => u128::from(address.to_bits()),
            IpAddr::V6(address) => address.to_bits() >> 64 << 64,
        });
        u64::from_le_bytes(hash_value(&(self.shared.location.to_cell(), prefix)))
    }

    /// Returns a session that sends `token`, which may come from any client. It does no I/O.
    pub fn create_session(&self, token: Token) -> Session {
        Session::new(self.clone(), token)
    }

    /// Executes `request`, with retries until the timeout. A write without a key gets one.
    ///
    /// A write that fails with [`ErrorCode::OutcomeUnknown`] may have been saved; with any other
    /// retryable code it was not. Every error of a write has the [`Error::idempotency_key`] that makes a repeat
    /// safe. Dropping the future stops the retries.
    pub async fn execute(&self, request: Request) -> Result<Response, Error> {
        self.execute_traced(request).await.0
    }

    /// Does what [`Self::execute`] does, and also reports the retries.
    pub async fn execute_traced(
        &self,
        mut request: Request,
    ) -> (Result<Response, Error>, RetryTrace) {
        if let Operation::Account(AccountRequest::SignUp { .. }) = request.operation {
            // The attempts of this call share one token, and the application's retry gets a fresh one.
            request.idempotency_key = None;
        }
        // The text of a UUIDv7 is the same key as its parsed form.
        if let Some(IdempotencyKey::Text(text)) = &request.idempotency_key
            && let Ok(key) = text.parse()
        {
            request.idempotency_key = Some(key);
        }
        let key = (request.operation.is_write())
            .then(|| request.idempotency_key.get_or_insert_with(generate_key).clone());
        let reply = self.submit_request(request).await;
        let (mut result, trace) = reply.unwrap_or_else(|error| (Err(error), RetryTrace::default()));
        if let Err(error) = &mut result {
            error.idempotency_key = key.map(Box::new);
        }
        (result, trace)
    }

    /// Returns the location that this client serves.
    pub fn get_location(&self) -> Location {
        self.shared.location
    }

    /// Returns whether the cluster has been restored from a backup, which may read `cluster.toml`.
    /// A restore by a version up to 0.4.0 does not count: see [`zimra_protocol::STRICT_GENERATION_FLAG`].
    pub fn is_cluster_restored(&self) -> bool {
        self.shared.cluster.is_restored()
    }

    /// Returns the quota and expiry of files, as this client's copy of `cluster.toml` has them.
    pub fn get_media_config(&self) -> MediaConfig {
        self.shared.cluster.get_config().media
    }

    pub(crate) fn get_transfers(&self) -> &Transfers {
        &self.shared.transfers
    }

    pub(crate) fn get_flow(&self, token: Token) -> Flow {
        let flow = self.shared.status.lock().flows.get(&token.session_id).copied();
        flow.unwrap_or(Flow::from_id(token.session_id.0))
    }

    pub(crate) fn get_windows(&self) -> Option<[u32; 2]> {
        self.shared.status.lock().windows
    }

    /// Returns whether a connection to a satellite is established.
    pub fn is_connected(&self) -> bool {
        self.shared.status.lock().is_connected
    }

    /// Describes the last failure of a connection, for diagnostics.
    pub fn get_connection_error(&self) -> Option<String> {
        self.shared.status.lock().connection_error.clone()
    }

    /// Returns the counters.
    pub fn get_statistics(&self) -> Statistics {
        self.shared.status.get_statistics()
    }

    /// Returns the last 1,024 changes of satellite, oldest first.
    pub fn list_satellite_changes(&self) -> Vec<SatelliteChange> {
        self.shared.status.lock().changes.iter().copied().collect()
    }

    pub(crate) async fn subscribe(
        &self,
        token: Token,
        since: Option<Cursor>,
        backlog_limit: Option<u32>,
    ) -> Result<EventStream, Error> {
        let _permit = self.acquire_permit()?;
        let key = self.shared.next_stream_key.fetch_add(1, Ordering::Relaxed);
        let (batches, receiver) = create_buffer();
        self.send_command(Command::OpenStream {
            key,
            token,
            since,
            backlog_limit,
            timeout: self.timeout.unwrap_or(Self::DEFAULT_TIMEOUT),
            batches,
        });
        EventStream::open(self.clone(), key, since, receiver).await
    }

    pub(crate) fn send_command(&self, command: Command) {
        self.shared.commands.push_command(command);
    }

    fn select_timeout(&self, operation: &Operation) -> Duration {
        let is_prompt = operation.is_write() && !operation.hashes_password();
        let default = if is_prompt { Self::DEFAULT_WRITE_TIMEOUT } else { Self::DEFAULT_TIMEOUT };
        self.timeout.unwrap_or(default)
    }

    async fn submit_request(&self, request: Request) -> Result<Reply, Error> {
        let timeout = self.select_timeout(&request.operation);
        let size_bytes = check_size(&request)?;
        let _permit = self.acquire_permit()?;
        let (_byte_permit, timeout) = match size_bytes {
            ..=MAX_UNCOUNTED_BYTES => (None, timeout),
            _ => Box::pin(self.acquire_bytes(size_bytes, timeout)).await?,
        };
        let (reply, receiver) = oneshot::channel();
        self.send_command(Command::Execute { request, timeout, reply });
        receiver.await.map_err(|_| create_shutdown_error())
    }

    async fn request_credentials(&self, request: AccountRequest) -> Result<Credentials, Error> {
        let operation = Operation::Account(request);
        let request = Request { token: None, idempotency_key: None, operation };
        Credentials::from_response(self.execute(request).await?)
    }

    /// Also returns the rest of the timeout.
    async fn acquire_bytes(
        &self,
        size_bytes: usize,
        timeout: Duration,
    ) -> Result<(Option<SemaphorePermit<'_>>, Duration), Error> {
        let (started_at, permits) = (Instant::now(), &self.shared.byte_permits);
        if let Ok(permit) = permits.try_acquire_many(size_bytes as u32) {
            return Ok((Some(permit), timeout));
        }
        let permit = time::timeout(timeout / 2, permits.acquire_many(size_bytes as u32)).await;
        let permit = permit.map_err(|_| {
            let detail = format!("the client already has {MAX_PENDING_BYTES} bytes of requests");
            Error::new(ErrorCode::Overloaded, detail)
        })?;
        Ok((permit.ok(), timeout.saturating_sub(started_at.elapsed())))
    }

    fn acquire_permit(&self) -> Result<SemaphorePermit<'_>, Error> {
        self.shared.request_permits.try_acquire().map_err(|_| create_capacity_error())
    }
}

pub(crate) fn create_capacity_error() -> Error {
    let detail = format!("the client already has {MAX_PENDING_REQUESTS} pending requests");
    Error::new(ErrorCode::Overloaded, detail)
}

pub(crate) fn create_shutdown_error() -> Error {
    Error::new(ErrorCode::OutcomeUnknown, "the runtime that started the client has shut down")
}

/// A satellite closes the connection on an oversized frame, which would affect every session.
pub(crate) fn check_size(request: &Request) -> Result<usize, Error> {
    let size_bytes = codec::measure_size(request) + MAX_FRAME_OVERHEAD_BYTES;
    if size_bytes <= MAX_REQUEST_BYTES {
        return Ok(size_bytes);
    }
    let detail =
        format!("a request must be at most {MAX_REQUEST_BYTES} bytes, but is {size_bytes}");
    Err(Error::new(ErrorCode::TooLarge, detail))
}
