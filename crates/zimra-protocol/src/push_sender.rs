//! [`PushSender`]: the boundary between request handlers and the network of push services.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use crate::Error;
use crate::api::{PushContent, PushSubscription};

/// The time after which a push has a [`PushResult`].
pub const PUSH_TIMEOUT: Duration = Duration::from_secs(10);

/// How a push service has answered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PushResult {
    /// It has accepted the push.
    Accepted,
    /// The subscription no longer exists.
    Expired,
    /// It has not answered, or has asked for a later attempt.
    Unavailable,
    /// It has asked for no further attempt within this time.
    Throttled(Duration),
    /// It has refused the push for another reason, which a repeat would not change.
    Refused,
}

/// Is set once. Nothing waits for it, so a push wakes no worker.
pub type PushResultSlot = Arc<OnceLock<PushResult>>;

/// Encrypts and posts pushes in the background.
pub trait PushSender: Send + Sync {
    /// Returns the uncompressed public key by which push services identify the cluster.
    fn get_public_key(&self) -> Vec<u8>;

    /// Fails with `InvalidRequest` unless a push can be encrypted for and addressed to `subscription`.
    fn check_subscription(&self, subscription: &PushSubscription) -> Result<(), Error>;

    /// Starts a push without blocking.
    fn start_push(&self, subscription: PushSubscription, content: PushContent) -> PushResultSlot;
}
