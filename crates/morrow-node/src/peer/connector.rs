//! Keeps a connection open to every peer. Both ends dial, so a restarted validator is connected
//! at once, and a wrong address on one side is harmless.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use morrow_types::{Channel, MAX_MEMBER_IDS, MemberId};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::dialer::{DelayBoundSource, Dialer};
use super::handle::MeshHandle;
use super::handshake::{Connection, Handshaker};
use super::link::Link;
use super::liveness::scale_timeout;
use super::registry::Registry;
use crate::listener::{HANDSHAKE_TIMEOUT, accept_connections};
use crate::metrics::ListenerMetrics;

/// The backoff for a peer that completes TLS and then refuses or closes the connection.
const MIN_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);

pub struct Connector {
    pub handshaker: Handshaker,
    pub registry: Arc<Registry>,
    /// By channel.
    pub meshes: [MeshHandle; 2],
    /// Returns Δ of the current epoch. No timeout is shorter than a few message delays.
    pub get_delay_bound: Box<DelayBoundSource>,
}

/// Changes the addresses that a [`Connector`] dials. Open connections are authenticated, and stay.
#[derive(Clone)]
pub struct PeerAddresses(Vec<watch::Sender<String>>);

/// Returns an address for every possible member. An empty one is not dialed.
fn pad_addresses(addresses: &[String]) -> impl Iterator<Item = String> {
    (0..MAX_MEMBER_IDS).map(|id| addresses.get(id).cloned().unwrap_or_default())
}

impl PeerAddresses {
    pub fn update_all(&self, addresses: &[String]) {
        for (sender, address) in self.0.iter().zip(pad_addresses(addresses)) {
            if *sender.borrow() != address {
                sender.send_replace(address);
            }
        }
    }
}

impl Connector {
    /// Spawns the tasks that accept on `listener` and dial `addresses`, which are by member id.
    pub fn spawn(
        self,
        listener: TcpListener,
        addresses: &[String],
        metrics: ListenerMetrics,
    ) -> PeerAddresses {
        let addresses: Vec<_> = pad_addresses(addresses).map(watch::Sender::new).collect();
        let connector = Arc::new(self);
        for (peer, address) in (0..).map(MemberId).zip(&addresses) {
            if peer != connector.handshaker.index {
                tokio::spawn(connector.clone().follow_address(peer, address.clone()));
            }
        }
        // `accept_peer` applies the timeout, which depends on the epoch.
        tokio::spawn(accept_connections(
            listener,
            Duration::MAX,
            metrics,
            move |socket| {
                let connector = connector.clone();
                async move { connector.accept_peer(socket).await }
            },
        ));
        PeerAddresses(addresses)
    }

    async fn follow_address(self: Arc<Self>, peer: MemberId, sender: watch::Sender<String>) {
        let mut receiver = sender.subscribe();
        loop {
            let address = receiver.borrow_and_update().clone();
            tokio::select! {
                () = self.follow_admission(peer, &address), if !address.is_empty() => {}
                _ = receiver.changed() => {}
            }
        }
    }

    async fn follow_admission(&self, peer: MemberId, address: &str) {
        let roster = &self.handshaker.roster;
        loop {
            roster.wait_until_admitted(peer, true).await;
            tokio::select! {
                () = self.maintain_peer(peer, address) => {}
                () = roster.wait_until_admitted(peer, false) => {}
            }
        }
    }

    async fn maintain_peer(&self, peer: MemberId, address: &str) {
        let mut retry_delay = MIN_RETRY_DELAY;
        let mut dialer = Dialer::new(&self.handshaker, peer, address, &*self.get_delay_bound);
        loop {
            if self.registry.is_connected(peer) {
                retry_delay = MIN_RETRY_DELAY;
                dialer.clear_failures();
            }
            self.registry.wait_until_disconnected(peer).await;
            for channel in [Channel::Control, Channel::Bulk] {
                if let Err(error) = self.restore_channel(&mut dialer, peer, channel).await {
                    dialer.record_failure(&error);
                    self.request_departure_notice(peer, address).await;
                }
            }
            sleep(retry_delay.mul_f64(rand::random_range(0.5..1.0))).await;
            retry_delay = (retry_delay * 2).min(MAX_RETRY_DELAY);
        }
    }

    /// Dials `channel`, unless it is open or the peer opens it first.
    async fn restore_channel(
        &self,
        dialer: &mut Dialer<'_>,
        peer: MemberId,
        channel: Channel,
    ) -> Result<()> {
        let stream = tokio::select! {
            biased;
            () = self.registry.wait_until_open(peer, channel) => return Ok(()),
            stream = dialer.open_stream() => stream,
        };
        let handshake = self.handshaker.open_channel(stream, peer, channel);
        self.attach(self.apply_timeout(handshake).await?)
    }

    async fn request_departure_notice(&self, peer: MemberId, address: &str) {
        if let Some(departures) = &self.handshaker.departures
            && let Err(error) = self
                .apply_timeout(departures.request_notice(peer, address))
                .await
        {
            tracing::debug!(%peer, "received no departure notice: {error:#}");
        }
    }

    async fn accept_peer(&self, socket: TcpStream) -> Result<()> {
        self.attach(self.apply_timeout(self.handshaker.accept(socket)).await?)
    }

    async fn apply_timeout<T>(&self, handshake: impl Future<Output = Result<T>>) -> Result<T> {
        let limit = scale_timeout(HANDSHAKE_TIMEOUT, (self.get_delay_bound)());
        (timeout(limit, handshake).await).context("the handshake timed out")?
    }

    fn attach(&self, connection: Connection) -> Result<()> {
        let Connection { peer, channel, .. } = connection;
        let (incarnation, is_preferred) = (connection.incarnation, connection.is_preferred);
        (self.registry).record_identity(peer, connection.admission.sender.identity);
        let registration = (self.registry).register(peer, channel, incarnation, is_preferred);
        if let Some(registration) = registration {
            let link = Link::new(
                connection.stream,
                channel,
                registration,
                connection.admission,
            )?;
            self.meshes[channel as usize].attach(peer, link);
        }
        Ok(())
    }
}
