//! [`Resolver`]: host addresses from a cache, so that no connection waits for DNS or fails with it.

use std::collections::BTreeMap;
use std::net::{IpAddr, ToSocketAddrs};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use std::{io, thread};

/// A replaced host may keep its name and change its address.
const REFRESH_INTERVAL: Duration = Duration::from_secs(10);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
const NOT_POISONED: &str = "no thread panics while it holds the lock";

#[derive(Debug)]
struct Entry {
    address: Option<IpAddr>,
    /// `None` while a thread is resolving the name.
    next_refresh: Option<Instant>,
}

/// Clones share the cache.
#[derive(Clone, Debug)]
pub(crate) struct Resolver {
    entries: Arc<Mutex<BTreeMap<String, Entry>>>,
    resolve_host: fn(&str) -> io::Result<IpAddr>,
}

impl Default for Resolver {
    fn default() -> Self {
        Self::new(resolve_host)
    }
}

impl Resolver {
    pub(crate) fn new(resolve_host: fn(&str) -> io::Result<IpAddr>) -> Self {
        Self { entries: Arc::default(), resolve_host }
    }

    /// Returns the last known address of `host`, and refreshes it in the background if it is old.
    pub(crate) fn get_address(&self, host: &str) -> io::Result<IpAddr> {
        if let Ok(address) = host.parse() {
            return Ok(address);
        }
        let now = Instant::now();
        let mut entries = self.entries.lock().expect(NOT_POISONED);
        let entry = entries
            .entry(host.to_owned())
            .or_insert(Entry { address: None, next_refresh: Some(now) });
        if entry.next_refresh.is_some_and(|time| time <= now) {
            self.start_refresh(host.to_owned(), entry.address)?;
            entry.next_refresh = None;
        }
        entry.address.ok_or_else(|| io::Error::other(format!("{host} is not resolved yet")))
    }

    fn start_refresh(&self, host: String, previous: Option<IpAddr>) -> io::Result<()> {
        let Self { entries, resolve_host } = self.clone();
        let refresh_entry = move || {
            let (address, interval) = match resolve_host(&host) {
                Ok(address) => (Some(address), REFRESH_INTERVAL),
                Err(error) => {
                    tracing::warn!(host, %error, "cannot resolve a host of the cluster");
                    (previous, RETRY_INTERVAL)
                }
            };
            let entry = Entry { address, next_refresh: Some(Instant::now() + interval) };
            entries.lock().expect(NOT_POISONED).insert(host, entry);
        };
        thread::Builder::new().name("resolver".into()).spawn(refresh_entry).map(drop)
    }
}

/// Resolves `host`, blocking. It prefers IPv4, so that listeners and connectors choose alike.
pub(crate) fn resolve_host(host: &str) -> io::Result<IpAddr> {
    let addresses = (host, 0).to_socket_addrs()?.map(|address| address.ip());
    addresses.min_by_key(IpAddr::is_ipv6).ok_or_else(|| io::Error::other("the name has no address"))
}
