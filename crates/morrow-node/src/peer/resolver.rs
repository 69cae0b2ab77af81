//! Resolves one peer's `HOST:PORT` in the background.

use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use tokio::sync::oneshot;

const MIN_LOOKUP_INTERVAL: Duration = Duration::from_secs(1);

pub struct Resolver {
    name: String,
    /// The latest successful result. It stays in use while the name server is slow or fails.
    addresses: Vec<SocketAddr>,
    lookup: Option<oneshot::Receiver<io::Result<Vec<SocketAddr>>>>,
    /// `None` if `name` is an IP address.
    next_lookup_at: Option<Instant>,
}

impl Resolver {
    pub fn new(name: &str) -> Self {
        let literal = name.parse().ok();
        Self {
            name: name.to_owned(),
            addresses: Vec::from_iter(literal),
            lookup: None,
            next_lookup_at: literal.is_none().then(Instant::now),
        }
    }

    pub fn get_name(&self) -> &str {
        &self.name
    }

    pub fn get_addresses(&self) -> &[SocketAddr] {
        &self.addresses
    }

    /// Returns whether a lookup has been running for longer than the interval between lookups.
    pub fn is_lookup_overdue(&self) -> bool {
        self.lookup.is_some() && self.next_lookup_at.is_some_and(|at| Instant::now() > at)
    }

    /// Starts a lookup unless one is running or recent. `getaddrinfo` blocks and cannot be
    /// cancelled, so it gets a thread of its own: in a pool, slow names would delay the others.
    pub fn start_lookup(&mut self) {
        let now = Instant::now();
        if self.lookup.is_some() || self.next_lookup_at.is_none_or(|at| now < at) {
            return;
        }
        let ((sender, receiver), name) = (oneshot::channel(), self.name.clone());
        let resolve = move || drop(sender.send(name.to_socket_addrs().map(Vec::from_iter)));
        // A failure drops `sender`, which `finish_lookup` reports.
        let _ = (std::thread::Builder::new().name("resolver".into())).spawn(resolve);
        (self.lookup, self.next_lookup_at) = (Some(receiver), Some(now + MIN_LOOKUP_INTERVAL));
    }

    /// Waits for the running lookup, or for ever if there is none. It is safe to cancel.
    pub async fn finish_lookup(&mut self) -> Result<()> {
        let Some(lookup) = &mut self.lookup else {
            return std::future::pending().await;
        };
        let result = lookup.await;
        self.lookup = None;
        self.addresses = (result.context("cannot start a resolver thread")?)
            .context("cannot resolve the host name")?;
        Ok(())
    }
}
