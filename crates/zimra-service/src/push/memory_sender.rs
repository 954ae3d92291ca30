//! [`MemoryPushSender`]: the push services of tests and simulations.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use zimra_protocol::api::{PushContent, PushSubscription};
use zimra_protocol::{Error, PushResult, PushResultSlot, PushSender};

/// Records each push. The end of an endpoint selects the result: `expired`, `unavailable`,
/// `throttled` or any other.
#[derive(Default)]
pub struct MemoryPushSender(Mutex<Vec<(String, PushContent)>>);

impl MemoryPushSender {
    /// Returns the endpoint and content of each push since the last call.
    pub fn take_pushes(&self) -> Vec<(String, PushContent)> {
        std::mem::take(&mut self.lock_pushes())
    }

    fn lock_pushes(&self) -> MutexGuard<'_, Vec<(String, PushContent)>> {
        self.0.lock().expect("no thread panics while it holds the lock")
    }
}

impl PushSender for MemoryPushSender {
    fn get_public_key(&self) -> Vec<u8> {
        Vec::new()
    }

    fn check_subscription(&self, _: &PushSubscription) -> Result<(), Error> {
        Ok(())
    }

    fn start_push(&self, subscription: PushSubscription, content: PushContent) -> PushResultSlot {
        let result = match subscription.endpoint.rsplit('/').next() {
            Some("expired") => PushResult::Expired,
            Some("unavailable") => PushResult::Unavailable,
            Some("throttled") => PushResult::Throttled(Duration::from_secs(900)),
            _ => PushResult::Accepted,
        };
        self.lock_pushes().push((subscription.endpoint, content));
        Arc::new(result.into())
    }
}
