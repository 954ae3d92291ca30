//! [`MemoryAllowances`]: bounds the memory of the bodies that wait for an application.
//!
//! A token does not show its account, and finding that takes a round trip. So bodies first use a
//! shared allowance, and only those beyond it are counted for their accounts.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use axum::body::{Body, Bytes, HttpBody};
use axum::http::header;
use axum::response::{IntoResponse, Response};
use zimra_client::{AccountId, Client, Error, ErrorCode, Token};
use zimra_protocol::limits::MAX_FRAME_BYTES;

use crate::caller::READ_TIMEOUT;
use crate::problem::Result;

/// A body up to this size is no larger than the state of its connection.
pub(crate) const MAX_UNCOUNTED_BYTES: usize = 32 * 1024;
/// An allowance that holds this much takes no further body.
const SHARED_ALLOWANCE_BYTES: usize = 4 * MAX_FRAME_BYTES;
const ACCOUNT_ALLOWANCE_BYTES: usize = 2 * MAX_FRAME_BYTES;
const RETRY_DELAY: Duration = Duration::from_secs(1);

/// `None` stands for the shared allowance.
type Allowance = Option<AccountId>;

/// The allowances for one kind of body. Clones share the counts.
#[derive(Clone)]
pub(crate) struct MemoryAllowances {
    client: Client,
    /// Names the counted bytes in a refusal.
    description: &'static str,
    bytes_by_allowance: Arc<Mutex<HashMap<Allowance, usize>>>,
}

/// Bytes that count in an allowance until this is dropped.
pub(crate) struct Reservation {
    size_bytes: usize,
    allowance: Allowance,
    allowances: MemoryAllowances,
}

impl Reservation {
    /// Keeps the reservation until the last reference to `content` is dropped.
    pub(crate) fn attach_content(self, content: Bytes) -> Bytes {
        Bytes::from_owner(CountedContent { content, _reservation: self })
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        if let Entry::Occupied(mut entry) = self.allowances.lock_counts().entry(self.allowance) {
            *entry.get_mut() -= self.size_bytes;
            if *entry.get() == 0 {
                entry.remove();
            }
        }
    }
}

struct CountedContent {
    content: Bytes,
    _reservation: Reservation,
}

impl AsRef<[u8]> for CountedContent {
    fn as_ref(&self) -> &[u8] {
        &self.content
    }
}

/// Marks a response whose body is in memory, until [`finish_response`].
#[derive(Clone)]
pub(crate) struct WholeBody;

/// Compresses a [`WholeBody`] to its end, so that no compressor waits for the client, and gives it its
/// reservation.
pub(crate) async fn finish_response<B>(response: Response<B>) -> Response
where
    Response<B>: IntoResponse,
{
    let mut response = response.into_response();
    let reservation =
        response.extensions_mut().remove::<Arc<Reservation>>().and_then(Arc::into_inner);
    let is_compressed = response.extensions().get::<WholeBody>().is_some()
        && response.headers().contains_key(header::CONTENT_ENCODING);
    if reservation.is_none() && !is_compressed {
        return response;
    }
    let (parts, body) = response.into_parts();
    let content = axum::body::to_bytes(body, usize::MAX).await.expect("the body is in memory");
    let content = match reservation {
        Some(reservation) => reservation.attach_content(content),
        None => content,
    };
    Response::from_parts(parts, Body::from(content))
}

impl MemoryAllowances {
    pub(crate) fn new(client: Client, description: &'static str) -> Self {
        let client = client.with_timeout(READ_TIMEOUT);
        Self { client, description, bytes_by_allowance: Arc::default() }
    }

    /// Returns whether `response` must pass through [`Self::count_response`].
    pub(crate) fn is_counted(response: &Response) -> bool {
        response.body().size_hint().exact().is_some_and(|size| size > MAX_UNCOUNTED_BYTES as u64)
    }

    /// Counts the `response` to a read with `token` until it is written or discarded, or refuses it.
    /// [`finish_response`] must follow.
    pub(crate) async fn count_response(
        &self,
        token: Token,
        mut response: Response,
    ) -> Result<Response> {
        let size_bytes = response.body().size_hint().lower() as usize;
        let reservation = self.reserve_bytes(Some(token), size_bytes).await?;
        response.extensions_mut().insert(Arc::new(reservation));
        Ok(response)
    }

    /// Counts `size_bytes` for a request, or refuses it. One without a `token` has only the shared allowance.
    pub(crate) async fn reserve_bytes(
        &self,
        token: Option<Token>,
        size_bytes: usize,
    ) -> Result<Reservation> {
        let create_refusal =
            |detail| Error::new(ErrorCode::RateLimited, detail).with_retry_after(RETRY_DELAY);
        let mut allowance = None;
        if !self.try_add_bytes(allowance, size_bytes, SHARED_ALLOWANCE_BYTES) {
            let token = token.ok_or_else(|| {
                create_refusal(format!(
                    "the terminal has {SHARED_ALLOWANCE_BYTES} {}",
                    self.description
                ))
            })?;
            let profile = self.client.create_session(token).get_own_profile().await?;
            allowance = Some(profile.account.account_id);
            if !self.try_add_bytes(allowance, size_bytes, ACCOUNT_ALLOWANCE_BYTES) {
                Err(create_refusal(format!(
                    "the account has {ACCOUNT_ALLOWANCE_BYTES} {}",
                    self.description
                )))?;
            }
        }
        Ok(Reservation { size_bytes, allowance, allowances: self.clone() })
    }

    fn try_add_bytes(&self, allowance: Allowance, size_bytes: usize, limit_bytes: usize) -> bool {
        let mut counts = self.lock_counts();
        let used_bytes = counts.entry(allowance).or_default();
        let is_admitted = *used_bytes < limit_bytes;
        if is_admitted {
            *used_bytes += size_bytes;
        }
        is_admitted
    }

    fn lock_counts(&self) -> MutexGuard<'_, HashMap<Allowance, usize>> {
        self.bytes_by_allowance.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
