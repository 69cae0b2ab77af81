//! Keeps a connection open to every peer. Both ends dial, so a restarted validator is connected
//! at once, and a wrong address on one side is harmless.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use morrow_types::{Channel, MAX_MEMBER_IDS, MemberId};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsStream;

use super::addresses::PeerAddresses;
use super::backoff::FlapBackoff;
use super::dialer::{DelayBoundSource, Dialer};
use super::handle::MeshHandle;
use super::handshake::{Connection, Handshaker, Inbound};
use super::link::Link;
use super::liveness::scale_timeout;
use super::path::Route;
use super::registry::Registry;
use super::relay::RelayServer;
use crate::descriptors::get_max_tunnels;
use crate::listener::{HANDSHAKE_TIMEOUT, accept_connections};
use crate::metrics::{Metrics, RelayMetrics};

/// The backoff for a peer that completes TLS and then refuses or closes the connection.
const MIN_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);

pub struct ConnectorSetup {
    pub handshaker: Handshaker,
    pub registry: Arc<Registry>,
    /// By channel.
    pub meshes: [MeshHandle; 2],
    /// Returns Δ of the current epoch. No timeout is shorter than a few message delays.
    pub get_delay_bound: Box<DelayBoundSource>,
}

pub struct Connector {
    pub(super) handshaker: Handshaker,
    pub(super) registry: Arc<Registry>,
    meshes: [MeshHandle; 2],
    get_delay_bound: Box<DelayBoundSource>,
    pub(super) addresses: PeerAddresses,
    pub(super) relay_server: RelayServer,
    /// Limits the descriptors of the own requests for tunnels.
    pub(super) tunnel_attempts: Semaphore,
    pub(super) metrics: RelayMetrics,
}

impl Connector {
    /// Spawns the tasks that accept on `listener` and dial `addresses`, which are by member id.
    pub fn spawn(
        setup: ConnectorSetup,
        listener: TcpListener,
        addresses: &[String],
        metrics: &Metrics,
    ) -> PeerAddresses {
        let addresses = PeerAddresses::new(addresses);
        let connector = Arc::new(Self {
            handshaker: setup.handshaker,
            registry: setup.registry,
            meshes: setup.meshes,
            get_delay_bound: setup.get_delay_bound,
            addresses: addresses.clone(),
            relay_server: RelayServer::new(get_max_tunnels()),
            tunnel_attempts: Semaphore::new(get_max_tunnels()),
            metrics: metrics.get_relay_metrics(),
        });
        for peer in (0..MAX_MEMBER_IDS as u16).map(MemberId) {
            if peer != connector.handshaker.index {
                tokio::spawn(connector.clone().follow_address(peer));
            }
        }
        // `accept_peer` applies the timeout, which depends on the epoch.
        tokio::spawn(accept_connections(
            listener,
            Duration::MAX,
            metrics.get_listener_metrics("peer"),
            move |socket| connector.clone().accept_peer(socket),
        ));
        addresses
    }

    async fn follow_address(self: Arc<Self>, peer: MemberId) {
        let mut receiver = self.addresses.subscribe_to_address(peer);
        loop {
            let address = receiver.borrow_and_update().clone();
            tokio::select! {
                // Most ids are unused, so the large future is allocated only when it is polled.
                () = async { Box::pin(self.follow_admission(peer, &address)).await }, if !address.is_empty() => {}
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
                () = self.maintain_tunnel(peer, Channel::Control) => {}
                () = self.maintain_tunnel(peer, Channel::Bulk) => {}
                () = roster.wait_until_admitted(peer, false) => {}
            }
        }
    }

    /// Dials `peer` directly while a channel is closed or relayed.
    async fn maintain_peer(&self, peer: MemberId, address: &str) {
        let mut retry_delay = MIN_RETRY_DELAY;
        let mut dialer = Dialer::new(&self.handshaker, peer, address, &*self.get_delay_bound);
        let mut backoff = FlapBackoff::default();
        loop {
            if self.registry.get_links(peer).are_direct() {
                retry_delay = MIN_RETRY_DELAY;
                dialer.clear_failures();
            }
            (self.registry.wait_until(peer, |links| !links.are_direct())).await;
            // A path that passes handshakes and then fails must not keep displacing a working tunnel.
            if self.registry.get_links(peer).has_working_tunnel() {
                let failure = self
                    .registry
                    .wait_until(peer, |links| !links.has_working_tunnel());
                backoff.record_change();
                let _ = timeout(backoff.get_delay(), failure).await;
            }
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

    /// Dials `channel`, unless it is direct or the peer dials it first.
    async fn restore_channel(
        &self,
        dialer: &mut Dialer<'_>,
        peer: MemberId,
        channel: Channel,
    ) -> Result<()> {
        let stream = tokio::select! {
            biased;
            () = self.registry.wait_until(peer, |links| links.is_direct(channel)) => return Ok(()),
            stream = dialer.open_stream() => stream,
        };
        self.open_link(stream, peer, channel, Route::Direct).await
    }

    /// Finishes the handshake on an authenticated `stream`, which then replaces the link of `channel`.
    pub(super) async fn open_link(
        &self,
        stream: TlsStream<TcpStream>,
        peer: MemberId,
        channel: Channel,
        route: Route,
    ) -> Result<()> {
        let handshake = self.handshaker.open_channel(stream, peer, channel, route);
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

    async fn accept_peer(self: Arc<Self>, socket: TcpStream) -> Result<()> {
        let mesh_turn = self.meshes[Channel::Control as usize].wait_for_turn();
        match self
            .apply_timeout(self.handshaker.accept(socket, mesh_turn))
            .await?
        {
            Inbound::Link(connection) => self.attach(connection)?,
            Inbound::Tunnel(requester) => self.spawn_tunnel(requester),
        }
        Ok(())
    }

    pub(super) async fn apply_timeout<T>(
        &self,
        handshake: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let limit = scale_timeout(HANDSHAKE_TIMEOUT, (self.get_delay_bound)());
        (timeout(limit, handshake).await).context("the handshake timed out")?
    }

    fn attach(&self, connection: Connection) -> Result<()> {
        let Connection { peer, channel, .. } = connection;
        let (incarnation, is_preferred) = (connection.incarnation, connection.is_preferred);
        (self.registry).record_identity(peer, connection.admission.sender.identity);
        let registration =
            (self.registry).register(peer, channel, incarnation, connection.route, is_preferred);
        if let Some(registration) = registration {
            if let Route::Relayed(relay) = connection.route {
                tracing::debug!(%peer, %relay, ?channel, "connected through a relay");
            }
            let link = Link::new(
                connection.stream,
                channel,
                connection.route,
                registration,
                connection.admission,
            )?;
            self.meshes[channel as usize].attach(peer, link);
        }
        Ok(())
    }
}
