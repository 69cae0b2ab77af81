//! Keeps a connection open to every peer. Both ends dial, so a restarted validator is connected
//! at once, and a wrong address on one side is harmless.

use std::sync::Arc;
use std::time::{Duration, Instant};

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
use super::handshake::{Connection, Handshaker, Inbound, Purpose, exchange_padding};
use super::link::Link;
use super::liveness::scale_timeout;
use super::path::Route;
use super::registry::{Candidate, Registry};
use super::relay::{AuthenticatedAddress, RelayServer};
use crate::listener::{HANDSHAKE_TIMEOUT, accept_connections};
use crate::metrics::{Metrics, RelayMetrics};

/// The backoff for a peer that completes TLS and then refuses or closes the connection.
const NOTICE_POLL_INTERVAL: Duration = Duration::from_secs(5);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);
/// After two failures of a direct bulk link within this time, a tunnel is tried first.
const BULK_FAILURE_MEMORY: Duration = Duration::from_secs(120);
/// How long the direct dial then waits for that tunnel.
const BULK_TUNNEL_TIME: Duration = Duration::from_secs(2);
/// For this long, a direct bulk link also needs padding. A tunnel takes about 14 round trips to open.
const BULK_CHECK_TIME: Duration = Duration::from_secs(8);
/// Padding takes three round trips. This limit also refuses a path of under 16 KiB/s.
const PADDING_TIMEOUT: Duration = Duration::from_secs(1);
/// Beside a direct control link, padding only has to show that large packets pass.
const BULK_PADDING_TIMEOUT: Duration = Duration::from_secs(3);

pub struct ConnectorSetup {
    pub handshaker: Handshaker,
    pub registry: Arc<Registry>,
    /// By channel.
    pub meshes: [MeshHandle; 2],
    /// Returns Δ of the current epoch. No timeout is shorter than a few message delays.
    pub get_delay_bound: Box<DelayBoundSource>,
    /// How many tunnels this validator relays, and how many requests for one share its descriptors.
    pub max_tunnels: usize,
}

pub struct Connector {
    pub(super) handshaker: Handshaker,
    pub(super) registry: Arc<Registry>,
    meshes: [MeshHandle; 2],
    pub(super) get_delay_bound: Box<DelayBoundSource>,
    addresses: PeerAddresses,
    /// By member id.
    pub(super) authenticated_addresses: Vec<AuthenticatedAddress>,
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
            authenticated_addresses: (0..MAX_MEMBER_IDS).map(|_| Default::default()).collect(),
            relay_server: RelayServer::new(setup.max_tunnels),
            tunnel_attempts: Semaphore::new(setup.max_tunnels),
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
        let mut receiver = self.addresses.subscribe_to_addresses(peer);
        loop {
            let names = receiver.borrow_and_update().clone();
            tokio::select! {
                // Most ids are unused, so the large future is allocated only when it is polled.
                () = async { Box::pin(self.follow_admission(peer, &names)).await }, if !names.is_empty() => {}
                _ = receiver.changed() => {}
            }
        }
    }

    async fn follow_admission(&self, peer: MemberId, names: &[String]) {
        let roster = &self.handshaker.roster;
        loop {
            tokio::select! {
                () = roster.wait_until_admitted(peer, true) => {}
                () = self.poll_notices(peer, names) => {}
            }
            tokio::select! {
                () = self.maintain_peer(peer, names) => {}
                () = self.poll_notices(peer, names) => {}
                () = self.authenticate_address(peer, names) => {}
                () = self.maintain_tunnel(peer, Channel::Control) => {}
                () = self.maintain_tunnel(peer, Channel::Bulk) => {}
                () = roster.wait_until_admitted(peer, false) => {}
            }
        }
    }

    pub(super) fn create_dialer(
        &self,
        peer: MemberId,
        names: &[String],
        purpose: Purpose,
    ) -> Dialer<'_> {
        Dialer::new(
            &self.handshaker,
            peer,
            names,
            purpose,
            &*self.get_delay_bound,
        )
    }

    /// Dials `peer` directly while a channel is closed or relayed.
    async fn maintain_peer(&self, peer: MemberId, names: &[String]) {
        let mut retry_delay = MIN_RETRY_DELAY;
        let mut dialer = self.create_dialer(peer, names, Purpose::Link(Route::Direct));
        let (mut backoff, mut bulk_failed_at) = (FlapBackoff::default(), None::<Instant>);
        let mut bulk_check_end = Instant::now();
        loop {
            let was_direct = self.registry.get_links(peer).are_direct();
            if was_direct {
                retry_delay = MIN_RETRY_DELAY;
                dialer.clear_failures();
            }
            (self.registry.wait_until(peer, |links| !links.are_direct())).await;
            // A path that loses only large packets carries votes and handshakes, but no batch.
            if was_direct && self.registry.get_links(peer).has_lost_only_bulk() {
                let previous_time = bulk_failed_at.replace(Instant::now());
                if previous_time.is_some_and(|time| time.elapsed() < BULK_FAILURE_MEMORY)
                    && !self.registry.list_relays(peer).is_empty()
                {
                    let delay_bound = (self.get_delay_bound)();
                    bulk_check_end = Instant::now() + BULK_CHECK_TIME.max(delay_bound * 40);
                    let tunnel = self
                        .registry
                        .wait_until(peer, |links| !links.has_lost_only_bulk());
                    let limit = scale_timeout(BULK_TUNNEL_TIME, delay_bound);
                    let _ = timeout(limit, tunnel).await;
                }
            }
            // A path that passes handshakes and then fails must not keep displacing a working tunnel.
            if self.registry.get_links(peer).has_working_tunnel() {
                let failure = self
                    .registry
                    .wait_until(peer, |links| !links.has_working_tunnel());
                backoff.record_change();
                let _ = timeout(backoff.get_delay(), failure).await;
            }
            for channel in [Channel::Control, Channel::Bulk] {
                let is_suspect = channel == Channel::Bulk && Instant::now() < bulk_check_end;
                if let Err(error) = self
                    .restore_channel(&mut dialer, peer, channel, is_suspect)
                    .await
                {
                    dialer.record_failure(&error);
                    self.request_departure_notice(peer, names).await;
                }
            }
            sleep(retry_delay.mul_f64(rand::random_range(0.5..1.0))).await;
            retry_delay = (retry_delay * 2).min(MAX_RETRY_DELAY);
        }
    }

    /// Dials `channel`, unless it is direct or the peer dials it first. A path that `is_suspect` needs
    /// padding even if it replaces no tunnel.
    async fn restore_channel(
        &self,
        dialer: &mut Dialer<'_>,
        peer: MemberId,
        channel: Channel,
        is_suspect: bool,
    ) -> Result<()> {
        let started_at = Instant::now();
        let mut stream = tokio::select! {
            biased;
            () = self.registry.wait_until(peer, |links| links.is_direct(channel)) => return Ok(()),
            stream = dialer.open_stream() => stream,
        };
        if is_suspect || self.registry.get_links(peer).keeps_tunnel(channel) {
            // TCP and TLS take one round trip each.
            self.check_path(&mut stream, peer, started_at.elapsed() / 2)
                .await?;
        }
        self.open_link(stream, peer, channel, Route::Direct).await
    }

    /// Fails unless the path of an authenticated `stream` carries large packets in both directions.
    /// A bulk path whose `round_trip` leaves too little of the listener's timeout for that stays untested.
    pub(super) async fn check_path(
        &self,
        stream: &mut TlsStream<TcpStream>,
        peer: MemberId,
        round_trip: Duration,
    ) -> Result<()> {
        let delay_bound = (self.get_delay_bound)();
        let bulk_limit = BULK_PADDING_TIMEOUT.max(delay_bound * 16);
        let limit = match self.registry.get_links(peer).is_direct(Channel::Control) {
            true if round_trip * 4 > bulk_limit => return Ok(()),
            true => bulk_limit,
            false => scale_timeout(PADDING_TIMEOUT, delay_bound),
        };
        (timeout(limit, exchange_padding(stream)).await).with_context(|| {
            format!("the path loses large packets or is slow: padding took over {limit:?}")
        })?
    }

    /// Finishes the handshake on an authenticated `stream`, which then replaces the link of `channel`.
    pub(super) async fn open_link(
        &self,
        stream: TlsStream<TcpStream>,
        peer: MemberId,
        channel: Channel,
        route: Route,
    ) -> Result<()> {
        let started_at = Instant::now();
        let handshake = self.handshaker.open_channel(stream, peer, channel, route);
        self.attach(self.apply_timeout(handshake).await?, started_at)
    }

    /// A peer with an unknown identity never gets as far as a link, whose failure also asks for a notice.
    async fn poll_notices(&self, peer: MemberId, names: &[String]) {
        loop {
            sleep(NOTICE_POLL_INTERVAL).await;
            self.request_departure_notice(peer, names).await;
        }
    }

    async fn request_departure_notice(&self, peer: MemberId, names: &[String]) {
        let Some(departures) = &self.handshaker.departures else {
            return;
        };
        for name in names {
            if let Err(error) = self
                .apply_timeout(departures.request_notice(peer, name))
                .await
            {
                tracing::debug!(%peer, "received no departure notice: {error:#}");
            }
        }
    }

    async fn accept_peer(self: Arc<Self>, socket: TcpStream) -> Result<()> {
        let started_at = Instant::now();
        let mesh_turn = self.meshes[Channel::Control as usize].wait_for_turn();
        match self
            .apply_timeout(self.handshaker.accept(socket, mesh_turn))
            .await?
        {
            Inbound::Link(connection) => self.attach(connection, started_at)?,
            Inbound::Tunnel(requester) => self.accept_tunnel(requester).await,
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

    fn attach(&self, connection: Connection, started_at: Instant) -> Result<()> {
        let Connection { peer, channel, .. } = connection;
        let candidate = Candidate {
            incarnation: connection.incarnation,
            route: connection.route,
            is_preferred: connection.is_preferred,
            started_at,
            delay_bound: (self.get_delay_bound)(),
        };
        (self.registry).record_identity(peer, connection.admission.sender.identity);
        if let Some(registration) = self.registry.register(peer, channel, candidate) {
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
