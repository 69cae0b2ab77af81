//! Keeps a connection open to every peer. Both ends dial, so a restarted validator is connected
//! at once, and a wrong address on one side is harmless.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use morrow_types::{Channel, ValidatorIndex};
use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpListener, TcpStream, lookup_host};
use tokio::time::{sleep, timeout};

use super::handle::MeshHandle;
use super::handshake::{Connection, Handshaker};
use super::link::Link;
use super::registry::Registry;
use crate::listener::{HANDSHAKE_TIMEOUT, accept_connections};
use crate::metrics::ListenerMetrics;

const MIN_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);
/// Covers the kernel's first SYN retransmission, after 1 s. Later ones are too far apart.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(1_500);
/// A connection with unacknowledged data is closed after this time. Otherwise TCP's exponential
/// backoff would keep it silent long after a partition has healed.
const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_secs(3);
/// Keeps the state of an idle connection in firewalls.
const KEEPALIVE_TIME: Duration = Duration::from_secs(60);

pub struct Connector {
    pub handshaker: Handshaker,
    pub registry: Arc<Registry>,
    /// By channel.
    pub meshes: [MeshHandle; 2],
    /// Δ. No timeout is shorter than a few message delays.
    pub delay_bound: Duration,
}

impl Connector {
    /// Spawns the tasks that accept on `listener` and dial `addresses`, which are by index.
    pub fn spawn(self, listener: TcpListener, addresses: &[String], metrics: ListenerMetrics) {
        let connector = Arc::new(self);
        for (peer, address) in (0..).map(ValidatorIndex).zip(addresses) {
            if peer != connector.handshaker.index {
                tokio::spawn(connector.clone().maintain_peer(peer, address.clone()));
            }
        }
        let timeout = connector.scale_timeout(HANDSHAKE_TIMEOUT);
        tokio::spawn(accept_connections(
            listener,
            timeout,
            metrics,
            move |socket| {
                let connector = connector.clone();
                async move { connector.attach(connector.handshaker.accept(socket).await?) }
            },
        ));
    }

    async fn maintain_peer(self: Arc<Self>, peer: ValidatorIndex, address: String) {
        let mut retry_delay = MIN_RETRY_DELAY;
        let mut logged_error = None;
        loop {
            let was_connected = self.registry.is_connected(peer);
            let channel = self.registry.wait_for_closed_channel(peer).await;
            if was_connected {
                (retry_delay, logged_error) = (MIN_RETRY_DELAY, None);
            }
            match self.dial(peer, &address, channel).await {
                Ok(()) if channel == Channel::Control => {
                    // An error is reported by the next iteration, which dials the channel again.
                    if !self.registry.is_connected(peer) {
                        let _ = self.dial(peer, &address, Channel::Bulk).await;
                    }
                }
                Ok(()) => {}
                Err(error) => {
                    let error = Some(format!("{error:#}"));
                    // Peers that start together refuse the first attempts.
                    if retry_delay == MAX_RETRY_DELAY && logged_error != error {
                        tracing::warn!(%peer, address, error, "cannot connect to peer");
                        logged_error = error;
                    }
                }
            }
            sleep(retry_delay.mul_f64(rand::random_range(0.5..1.0))).await;
            retry_delay = (retry_delay * 2).min(MAX_RETRY_DELAY);
        }
    }

    async fn dial(&self, peer: ValidatorIndex, address: &str, channel: Channel) -> Result<()> {
        let socket = self.open_socket(address).await?;
        socket.set_nodelay(true)?;
        self.configure_socket(&socket)?;
        let handshake = self.handshaker.connect(socket, peer, channel);
        let result = timeout(self.scale_timeout(HANDSHAKE_TIMEOUT), handshake).await;
        self.attach(result.context("the handshake timed out")??)
    }

    /// Resolves `address` again for every attempt, so that a peer can move.
    async fn open_socket(&self, address: &str) -> Result<TcpStream> {
        let mut last_error = anyhow!("the host name has no address");
        for address in lookup_host(address).await? {
            let connect_timeout = self.scale_timeout(CONNECT_TIMEOUT);
            match timeout(connect_timeout, TcpStream::connect(address)).await {
                Ok(Ok(socket)) => return Ok(socket),
                Ok(Err(error)) => last_error = error.into(),
                Err(_) => last_error = anyhow!("no answer within {connect_timeout:?}"),
            }
        }
        Err(last_error)
    }

    fn attach(&self, connection: Connection) -> Result<()> {
        let Connection { peer, channel, .. } = connection;
        self.configure_socket(connection.stream.get_ref().0)?;
        let (incarnation, is_preferred) = (connection.incarnation, connection.is_preferred);
        let registration = (self.registry).register(peer, channel, incarnation, is_preferred);
        if let Some(registration) = registration {
            let link = Link::new(connection.stream, channel, registration)?;
            self.meshes[channel as usize].attach(peer, link);
        }
        Ok(())
    }

    fn configure_socket(&self, socket: &TcpStream) -> io::Result<()> {
        let socket = SockRef::from(socket);
        #[cfg(target_os = "linux")]
        socket.set_tcp_user_timeout(Some(self.scale_timeout(ACKNOWLEDGEMENT_TIMEOUT)))?;
        let keepalive = TcpKeepalive::new().with_time(KEEPALIVE_TIME);
        socket.set_tcp_keepalive(&keepalive.with_interval(Duration::from_secs(1)))
    }

    fn scale_timeout(&self, timeout: Duration) -> Duration {
        timeout.max(self.delay_bound * 8)
    }
}
