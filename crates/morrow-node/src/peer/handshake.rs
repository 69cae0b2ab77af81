//! Authenticates a connection, and checks that both ends run the same network and wire format.

mod departure;
mod padding;
mod purpose;
mod upgrade;

use std::ops::RangeInclusive;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, bail, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use morrow_core::Sender;
use morrow_crypto::{Digest, PublicKey};
use morrow_types::{Channel, MemberId, encode};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::{LazyConfigAcceptor, TlsConnector, TlsStream};

use self::departure::DepartureNotices;
pub use self::padding::exchange_padding;
use self::padding::{PaddingLimiter, accept_padding, offer_padding, read_padded_hello};
pub use self::purpose::Purpose;
use self::upgrade::{LEGACY_VERSION, UpgradeNotices};
use super::path::Route;
use super::roster::{Admission, PeerRoster};
use super::tls::{IdentityHint, create_configs, decode_identity};
use crate::Setup;
use crate::driver::InputSender;
use crate::snapshot::SnapshotCell;
use crate::upgrade::get_protocol_version;

const HELLO_BYTES: usize = 45;

/// The first bytes in each direction after TLS. Its layout is the same in every wire version.
#[derive(BorshSerialize, BorshDeserialize)]
struct Hello {
    /// The highest protocol version that the sender implements.
    max_version: u16,
    /// How many versions directly below that one it also implements.
    older_version_count: u16,
    network_id: Digest,
    is_bulk: bool,
    incarnation: u64,
}

impl Hello {
    fn get_versions(&self) -> RangeInclusive<u32> {
        let min_version = self.max_version.saturating_sub(self.older_version_count);
        min_version.into()..=self.max_version.into()
    }
}

/// An authenticated connection.
pub struct Connection {
    pub stream: TlsStream<TcpStream>,
    pub admission: Admission,
    pub peer: MemberId,
    pub channel: Channel,
    pub route: Route,
    /// Random for each start of the peer's process.
    pub incarnation: u64,
    /// Whether the validator with the lower index dialed.
    pub is_preferred: bool,
}

/// An authenticated connection on which a request for a tunnel follows.
pub struct TunnelRequester {
    pub stream: TlsStream<TcpStream>,
    pub admission: Admission,
}

pub enum Inbound {
    Link(Connection),
    Tunnel(TunnelRequester),
}

pub struct Handshaker {
    pub(super) index: MemberId,
    pub(super) versions: RangeInclusive<u32>,
    network_id: Digest,
    incarnation: u64,
    pub(super) roster: Arc<PeerRoster>,
    pub(super) departures: Option<DepartureNotices>,
    upgrades: Option<UpgradeNotices>,
    padding_limiter: PaddingLimiter,
}

/// TLS has authenticated another member than the expected one.
#[derive(Debug, thiserror::Error)]
pub enum WrongValidator {
    #[error("the address belongs to validator {0}")]
    Other(MemberId),
    #[error("the peer has this validator's identity")]
    Own,
}

impl Handshaker {
    pub fn new(network_id: Digest, roster: Arc<PeerRoster>) -> Self {
        Self {
            index: roster.get_member(),
            versions: get_protocol_version()..=get_protocol_version(),
            network_id,
            incarnation: rand::random(),
            roster,
            departures: None,
            upgrades: None,
            padding_limiter: PaddingLimiter::default(),
        }
    }

    /// Enables sending and requesting the handovers that end a protocol version.
    pub fn with_upgrade_notices(mut self, snapshot: SnapshotCell, inputs: InputSender) -> Self {
        self.upgrades = Some(UpgradeNotices::new(snapshot, inputs));
        self
    }

    /// Enables sending and requesting the notices that a member has left.
    pub fn with_departure_notices(
        mut self,
        setup: Arc<Setup>,
        snapshot: SnapshotCell,
        inputs: InputSender,
    ) -> Self {
        self.departures = Some(DepartureNotices::new(setup, snapshot, inputs));
        self
    }

    /// Completes the dialer's side of TLS. Fails unless the other end is validator `peer`, which
    /// does not use the stream before [`Self::open_channel`].
    pub async fn authenticate_peer(
        &self,
        socket: TcpStream,
        peer: MemberId,
        purpose: Purpose,
    ) -> Result<TlsStream<TcpStream>> {
        let name = socket.peer_addr()?.ip().into();
        let (mut config, _) = create_configs(
            &self.roster.choose_dialer_identity(peer),
            &self.roster.list_identities(),
        )?;
        if let Some(member) = self.roster.get_configuration().change.find_member(peer) {
            IdentityHint::Listener.insert_key(&mut config, member.identity);
        }
        purpose.insert_entry(&mut config);
        offer_padding(&mut config);
        let result = TlsConnector::from(Arc::new(config))
            .connect(name, socket)
            .await;
        // The peer's epoch and this one share no identity of that member, as if it had refused.
        if matches!(purpose, Purpose::Link(Route::Direct))
            && result.as_ref().is_err_and(is_unknown_identity)
        {
            self.roster.record_dial(peer, false);
        }
        let stream = result.map_err(describe_tls_error)?.into();
        let (actual, _) = self.identify_peer(&stream)?;
        ensure!(actual == peer, WrongValidator::Other(actual));
        Ok(stream)
    }

    /// Completes the dialer's side, on a stream from [`Self::authenticate_peer`].
    pub async fn open_channel(
        &self,
        mut stream: TlsStream<TcpStream>,
        peer: MemberId,
        channel: Channel,
        route: Route,
    ) -> Result<Connection> {
        let (actual, admission) = self.identify_peer(&stream)?;
        ensure!(
            actual == peer,
            "the identity now belongs to validator {actual}"
        );
        // In TLS 1.3, the dialer learns only here whether its identity was accepted.
        let exchange = async {
            self.write_hello(&mut stream, channel).await?;
            read_hello(&mut stream).await
        };
        let result = exchange.await;
        // A relay can close the connection, which is no refusal by the peer.
        if route == Route::Direct || result.is_ok() {
            self.roster.record_dial(peer, result.is_ok());
        }
        let hello = result?;
        self.exchange_upgrade_notice(&mut stream, admission.sender, &hello)
            .await;
        self.check_hello(&hello)?;
        Ok(Connection {
            stream,
            admission,
            peer,
            channel,
            incarnation: hello.incarnation,
            route,
            is_preferred: self.index < peer,
        })
    }

    /// Completes the listener's side. A relayed handshake first awaits `mesh_turn`. While this
    /// validator's own thread is stalled, any tunnel would otherwise look faster than the direct link.
    pub async fn accept(
        &self,
        socket: TcpStream,
        mesh_turn: impl Future<Output = ()>,
    ) -> Result<Inbound> {
        let result = LazyConfigAcceptor::new(Default::default(), socket).await;
        let start = result.map_err(describe_tls_error)?;
        let departed = IdentityHint::Departed.find_key(&start.client_hello());
        if let Some((departures, identity)) = self.departures.as_ref().zip(departed) {
            departures.send_notice(start, identity).await?;
            bail!("the peer has missed a change, and was sent its handover");
        }
        let expected = IdentityHint::Listener.find_key(&start.client_hello());
        let purpose = Purpose::from_hello(&start.client_hello());
        if let Purpose::Link(Route::Relayed(_)) = purpose {
            mesh_turn.await;
        }
        let mut identities = self.roster.list_identities();
        let departed_members = Vec::from_iter(
            (self.upgrades.iter())
                .flat_map(UpgradeNotices::list_departed_members)
                .filter(|member| !identities.contains(&member.identity)),
        );
        identities.extend(departed_members.iter().map(|member| member.identity));
        let (_, mut config) =
            create_configs(&self.roster.choose_listener_identity(expected), &identities)?;
        accept_padding(&mut config, &start.client_hello());
        let result = start.into_stream(Arc::new(config)).await;
        let mut stream = result.map_err(describe_tls_error)?.into();
        let identity = get_peer_identity(&stream);
        if let Some(departed) = departed_members
            .iter()
            .find(|it| Some(it.identity) == identity)
        {
            self.upgrade_departed_peer(&mut stream, *departed).await?;
            bail!("the peer has left the network");
        }
        let (peer, admission) = self.identify_peer(&stream)?;
        let Purpose::Link(route) = purpose else {
            return Ok(Inbound::Tunnel(TunnelRequester { stream, admission }));
        };
        let hello = read_padded_hello(&mut stream, peer, &self.padding_limiter).await?;
        let channel = if hello.is_bulk {
            Channel::Bulk
        } else {
            Channel::Control
        };
        // Sent before the check, so that the dialer can also report a mismatch.
        self.write_hello(&mut stream, channel).await?;
        self.exchange_upgrade_notice(&mut stream, admission.sender, &hello)
            .await;
        self.check_hello(&hello)?;
        Ok(Inbound::Link(Connection {
            stream,
            admission,
            peer,
            channel,
            route,
            incarnation: hello.incarnation,
            is_preferred: peer < self.index,
        }))
    }

    /// Sends `peer` the upgrade notice if it speaks [`LEGACY_VERSION`]. Otherwise it gets no `Hello`,
    /// which it counts as a refusal.
    async fn upgrade_departed_peer(
        &self,
        stream: &mut TlsStream<TcpStream>,
        peer: Sender,
    ) -> Result<()> {
        let version = u32::from(read_hello(stream).await?.max_version);
        if let Some(notices) = &self.upgrades
            && version == LEGACY_VERSION
        {
            self.write_hello(stream, Channel::Control).await?;
            notices.send_notice(stream, peer.member, version).await?;
        }
        Ok(())
    }

    fn identify_peer(&self, stream: &TlsStream<TcpStream>) -> Result<(MemberId, Admission)> {
        let identity = get_peer_identity(stream);
        let admission = identity.and_then(|identity| self.roster.admit_identity(&identity));
        let admission = admission.context("the peer is not a member")?;
        let peer = admission.sender.member;
        ensure!(peer != self.index, WrongValidator::Own);
        Ok((peer, admission))
    }

    async fn write_hello(&self, stream: &mut TlsStream<TcpStream>, channel: Channel) -> Result<()> {
        let hello = Hello {
            max_version: *self.versions.end() as u16,
            older_version_count: (self.versions.end() - self.versions.start()) as u16,
            network_id: self.network_id,
            is_bulk: channel == Channel::Bulk,
            incarnation: self.incarnation,
        };
        stream.write_all(&encode(&hello)).await?;
        Ok(stream.flush().await?)
    }

    /// Does nothing if the two ends have a version in common.
    async fn exchange_upgrade_notice(
        &self,
        stream: &mut TlsStream<TcpStream>,
        peer: Sender,
        hello: &Hello,
    ) {
        let (own, other) = (&self.versions, hello.get_versions());
        let result = match &self.upgrades {
            Some(notices) if other.end() < own.start() => {
                notices.send_notice(stream, peer.member, *other.end()).await
            }
            Some(notices) if own.end() < other.start() => {
                notices.request_notice(stream, peer, *own.end()).await
            }
            _ => Ok(()),
        };
        if let Err(error) = result {
            tracing::debug!(peer = %peer.member, "exchanged no upgrade notice: {error:#}");
        }
    }

    fn check_hello(&self, hello: &Hello) -> Result<()> {
        let (min_version, max_version) = hello.get_versions().into_inner();
        ensure!(
            min_version <= *self.versions.end() && *self.versions.start() <= max_version,
            "the peer's wire format version is {min_version} to {max_version}, expected one from {} to {}",
            self.versions.start(),
            self.versions.end()
        );
        ensure!(
            hello.network_id == self.network_id,
            "the peer has another genesis: its network id is {}, expected {}",
            hello.network_id,
            self.network_id
        );
        Ok(())
    }
}

fn get_peer_identity(stream: &TlsStream<TcpStream>) -> Option<PublicKey> {
    decode_identity(stream.get_ref().1.peer_certificates()?.first()?)
}

async fn read_hello(stream: &mut TlsStream<TcpStream>) -> Result<Hello> {
    let mut bytes = [0; HELLO_BYTES];
    let result = stream.read_exact(&mut bytes).await;
    result.map_err(describe_tls_error)?;
    decode_hello(&bytes)
}

fn decode_hello(bytes: &[u8]) -> Result<Hello> {
    borsh::from_slice(bytes).context("the peer's hello message is malformed")
}

fn get_tls_error(error: &std::io::Error) -> Option<&rustls::Error> {
    error.get_ref()?.downcast_ref()
}

fn is_unknown_identity(error: &std::io::Error) -> bool {
    get_tls_error(error) == Some(&rustls::CertificateError::UnknownIssuer.into())
}

fn describe_tls_error(error: std::io::Error) -> anyhow::Error {
    match get_tls_error(&error) {
        _ if is_unknown_identity(&error) => {
            anyhow!(
                "the peer's identity is not a member's: it has left, has not joined yet, or belongs to another network"
            )
        }
        Some(rustls::Error::AlertReceived(rustls::AlertDescription::UnknownCA)) => {
            anyhow!("the peer's epoch does not list this validator's identity")
        }
        _ => anyhow::Error::new(error).context("TLS handshake failed"),
    }
}
