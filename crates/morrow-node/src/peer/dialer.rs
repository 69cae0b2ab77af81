//! Reaches one peer through whichever of its addresses works.
//!
//! Attempts overlap, as in RFC 8305, but the race ends only once TLS has authenticated the peer. An
//! address that drops packets, accepts and stays silent, or leads elsewhere thus delays no other.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::Poll;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use futures::FutureExt;
use futures::future::{BoxFuture, select_all};
use morrow_types::MemberId;
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep_until, timeout};
use tokio_rustls::TlsStream;

use super::Handshaker;
use super::addresses::open_socket;
use super::backoff::FlapBackoff;
use super::handshake::{Purpose, WrongValidator};
use super::liveness::scale_timeout;
use super::resolver::Resolver;
use crate::listener::HANDSHAKE_TIMEOUT;

pub const MAX_CONCURRENT_ATTEMPTS: usize = 4;
/// Bounds the time from the end of a partition to the first packet. The kernel's own SYN
/// retransmissions are a second or more apart.
const ATTEMPT_INTERVAL: Duration = Duration::from_millis(250);
/// An address that has accepted TCP gets no second attempt for this long, so that an overloaded
/// peer is not given more handshakes.
const HANDSHAKE_ATTEMPT_INTERVAL: Duration = Duration::from_secs(1);
const CONNECT_TIMEOUT: Duration = Duration::from_millis(1_500);
/// Peers that start together refuse the first attempts.
const WARNING_DELAY: Duration = Duration::from_millis(1_500);
const WARNING_INTERVAL: Duration = Duration::from_secs(60);

pub type DelayBoundSource = dyn Fn() -> Duration + Send + Sync;

pub struct Dialer<'a> {
    handshaker: &'a Handshaker,
    peer: MemberId,
    get_delay_bound: &'a DelayBoundSource,
    purpose: Purpose,
    /// One for each `HOST:PORT` of the peer.
    resolvers: Vec<Resolver>,
    /// The address of the latest success, which is tried first.
    preferred_address: Option<SocketAddr>,
    /// The addresses at which another validator, or this one, has answered. A hostile member's
    /// record can name them, so that all honest validators flood their owner with handshakes.
    wrong_addresses: BTreeMap<SocketAddr, FlapBackoff>,
    /// Counts attempts, to take the addresses in turn.
    next_index: usize,
    /// `None` while nothing has failed since the latest connection.
    next_warning_at: Option<Instant>,
}

struct Attempt<'a> {
    address: SocketAddr,
    started_at: Instant,
    is_accepted: Arc<AtomicBool>,
    result: BoxFuture<'a, Result<TlsStream<TcpStream>>>,
}

impl<'a> Dialer<'a> {
    pub fn new(
        handshaker: &'a Handshaker,
        peer: MemberId,
        names: &[String],
        purpose: Purpose,
        get_delay_bound: &'a DelayBoundSource,
    ) -> Self {
        let mut resolvers = Vec::from_iter(names.iter().map(|name| Resolver::new(name)));
        // The name server may be down by the time of the first dial.
        resolvers.iter_mut().for_each(Resolver::start_lookup);
        Self {
            handshaker,
            peer,
            get_delay_bound,
            purpose,
            resolvers,
            preferred_address: None,
            wrong_addresses: BTreeMap::new(),
            next_index: 0,
            next_warning_at: None,
        }
    }

    /// Tries until TLS has authenticated the peer. Cancelling it closes every attempt.
    pub async fn open_stream(&mut self) -> TlsStream<TcpStream> {
        let (mut attempts, mut next_attempt_at) = (Vec::new(), Instant::now());
        loop {
            let had_address = !self.list_addresses().is_empty();
            tokio::select! {
                biased;
                (address, result) = finish_attempt(&mut attempts) => match result {
                    Ok(stream) => {
                        self.preferred_address = Some(address);
                        return stream;
                    }
                    Err(error) => {
                        if error.is::<WrongValidator>() {
                            self.wrong_addresses.entry(address).or_default().record_change();
                        }
                        self.record_failure(&error.context(address));
                    }
                },
                result = finish_lookup(&mut self.resolvers) => match result {
                    Ok(()) if had_address => {}
                    Ok(()) => next_attempt_at = Instant::now(),
                    Err(error) => self.record_failure(&error),
                },
                () = sleep_until(next_attempt_at) => {
                    if !had_address && self.resolvers.iter().any(Resolver::is_lookup_overdue) {
                        self.record_failure(&anyhow!("the name lookup has not finished"));
                    }
                    self.resolvers.iter_mut().for_each(Resolver::start_lookup);
                    self.start_attempt(&mut attempts);
                    next_attempt_at = Instant::now() + ATTEMPT_INTERVAL;
                }
            }
        }
    }

    /// Logs `error` if failures have lasted, and lets the next attempt use another address.
    pub fn record_failure(&mut self, error: &anyhow::Error) {
        self.preferred_address = None;
        let now = Instant::now();
        if now >= *self.next_warning_at.get_or_insert(now + WARNING_DELAY) {
            let names = Vec::from_iter(self.resolvers.iter().map(Resolver::get_name));
            let (address, error) = (names.join(", "), format!("{error:#}"));
            tracing::warn!(peer = %self.peer, address, error, "cannot connect to peer");
            self.next_warning_at = Some(now + WARNING_INTERVAL);
        }
    }

    pub fn clear_failures(&mut self) {
        self.next_warning_at = None;
    }

    fn list_addresses(&self) -> Vec<SocketAddr> {
        let addresses = self.resolvers.iter().flat_map(Resolver::get_addresses);
        addresses.copied().collect()
    }

    fn select_address(&mut self, attempts: &[Attempt<'_>]) -> Option<SocketAddr> {
        let addresses = self.list_addresses();
        let interval = scale_timeout(HANDSHAKE_ATTEMPT_INTERVAL, (self.get_delay_bound)());
        let is_in_handshake = |address: &SocketAddr| {
            attempts.iter().any(|attempt| {
                attempt.address == *address
                    && attempt.is_accepted.load(Ordering::Relaxed)
                    && attempt.started_at.elapsed() < interval
            })
        };
        (self.wrong_addresses).retain(|address, _| addresses.contains(address));
        let is_delayed = |address: &SocketAddr| {
            (self.wrong_addresses.get(address)).is_some_and(|it| !it.get_delay().is_zero())
        };
        let preferred = (self.preferred_address.take()).filter(|it| addresses.contains(it));
        let rotation = (0..addresses.len()).map(|_| {
            self.next_index += 1;
            addresses[(self.next_index - 1) % addresses.len()]
        });
        (preferred.into_iter().chain(rotation))
            .find(|address| !is_in_handshake(address) && !is_delayed(address))
    }

    fn start_attempt(&mut self, attempts: &mut Vec<Attempt<'a>>) {
        let Some(address) = self.select_address(attempts) else {
            return;
        };
        // The oldest attempt keeps its whole timeout, so that a slow path still connects.
        if attempts.len() == MAX_CONCURRENT_ATTEMPTS {
            attempts.remove(1);
        }
        let (handshaker, peer, purpose) = (self.handshaker, self.peer, self.purpose);
        let delay_bound = (self.get_delay_bound)();
        let is_accepted = Arc::new(AtomicBool::new(false));
        attempts.push(Attempt {
            address,
            started_at: Instant::now(),
            is_accepted: is_accepted.clone(),
            result: Box::pin(async move {
                let limit = scale_timeout(CONNECT_TIMEOUT, delay_bound);
                let socket = (timeout(limit, open_socket(address)).await.ok())
                    .with_context(|| format!("no answer within {limit:?}"))??;
                is_accepted.store(true, Ordering::Relaxed);
                let limit = scale_timeout(HANDSHAKE_TIMEOUT, delay_bound);
                let result =
                    timeout(limit, handshaker.authenticate_peer(socket, peer, purpose)).await;
                result.context("the handshake timed out")?
            }),
        });
    }
}

/// Waits until a lookup of one of `resolvers` ends. It is safe to cancel.
async fn finish_lookup(resolvers: &mut [Resolver]) -> Result<()> {
    let lookups = resolvers.iter_mut().map(|it| it.finish_lookup().boxed());
    select_all(lookups).await.0
}

/// Waits until one of `attempts` ends, and removes it without changing the order of the others.
async fn finish_attempt(
    attempts: &mut Vec<Attempt<'_>>,
) -> (SocketAddr, Result<TlsStream<TcpStream>>) {
    std::future::poll_fn(|context| {
        for index in 0..attempts.len() {
            if let Poll::Ready(result) = attempts[index].result.poll_unpin(context) {
                return Poll::Ready((attempts.remove(index).address, result));
            }
        }
        Poll::Pending
    })
    .await
}
