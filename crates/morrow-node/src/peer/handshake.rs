//! Authenticates a connection, and checks that both ends run the same network and wire format.

use std::sync::Arc;

use anyhow::{Context, Result, anyhow, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use morrow_crypto::{Digest, PublicKey, SigningKey};
use morrow_types::{Channel, Genesis, ValidatorIndex, WIRE_FORMAT_VERSION, encode};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use super::tls::{create_configs, decode_identity};

const HELLO_BYTES: usize = 45;

/// The first bytes in each direction after TLS. Its layout is the same in every wire version.
#[derive(BorshSerialize, BorshDeserialize)]
struct Hello {
    wire_version: u32,
    network_id: Digest,
    is_bulk: bool,
    incarnation: u64,
}

/// An authenticated connection.
pub struct Connection {
    pub stream: TlsStream<TcpStream>,
    pub peer: ValidatorIndex,
    pub channel: Channel,
    /// Random for each start of the peer's process.
    pub incarnation: u64,
    /// Whether the validator with the lower index dialed.
    pub is_preferred: bool,
}

pub struct Handshaker {
    pub(super) index: ValidatorIndex,
    pub(super) wire_version: u32,
    network_id: Digest,
    incarnation: u64,
    members: Vec<PublicKey>,
    connector: TlsConnector,
    acceptor: TlsAcceptor,
}

impl Handshaker {
    pub fn new(genesis: &Genesis, index: ValidatorIndex, identity: &SigningKey) -> Result<Self> {
        let members = genesis.get_identities();
        let (client, server) = create_configs(identity, &members)?;
        Ok(Self {
            index,
            wire_version: WIRE_FORMAT_VERSION,
            network_id: genesis.to_network().id,
            incarnation: rand::random(),
            members,
            connector: Arc::new(client).into(),
            acceptor: Arc::new(server).into(),
        })
    }

    /// Completes the dialer's side of TLS. Fails unless the other end is validator `peer`, which
    /// does not use the stream before [`Self::open_channel`].
    pub async fn authenticate_peer(
        &self,
        socket: TcpStream,
        peer: ValidatorIndex,
    ) -> Result<TlsStream<TcpStream>> {
        let name = socket.peer_addr()?.ip().into();
        let result = self.connector.connect(name, socket).await;
        let stream = result.map_err(describe_tls_error)?.into();
        let actual = self.identify_peer(&stream)?;
        ensure!(actual == peer, "the address belongs to validator {actual}");
        Ok(stream)
    }

    /// Completes the dialer's side, on a stream from [`Self::authenticate_peer`].
    pub async fn open_channel(
        &self,
        mut stream: TlsStream<TcpStream>,
        peer: ValidatorIndex,
        channel: Channel,
    ) -> Result<Connection> {
        self.write_hello(&mut stream, channel).await?;
        let hello = read_hello(&mut stream).await?;
        self.check_hello(&hello)?;
        Ok(Connection {
            stream,
            peer,
            channel,
            incarnation: hello.incarnation,
            is_preferred: self.index < peer,
        })
    }

    /// Completes the listener's side.
    pub async fn accept(&self, socket: TcpStream) -> Result<Connection> {
        let result = self.acceptor.accept(socket).await;
        let mut stream = result.map_err(describe_tls_error)?.into();
        let peer = self.identify_peer(&stream)?;
        let hello = read_hello(&mut stream).await?;
        let channel = match hello.is_bulk {
            true => Channel::Bulk,
            false => Channel::Control,
        };
        // Sent before the check, so that the dialer can also report a mismatch.
        self.write_hello(&mut stream, channel).await?;
        self.check_hello(&hello)?;
        Ok(Connection {
            stream,
            peer,
            channel,
            incarnation: hello.incarnation,
            is_preferred: peer < self.index,
        })
    }

    fn identify_peer(&self, stream: &TlsStream<TcpStream>) -> Result<ValidatorIndex> {
        let keys = stream.get_ref().1.peer_certificates();
        let identity = keys.and_then(<[_]>::first).and_then(decode_identity);
        let position = self.members.iter().position(|key| Some(*key) == identity);
        let peer = ValidatorIndex(position.context("the peer has no identity")? as u16);
        ensure!(peer != self.index, "the peer has this validator's identity");
        Ok(peer)
    }

    async fn write_hello(&self, stream: &mut TlsStream<TcpStream>, channel: Channel) -> Result<()> {
        let hello = Hello {
            wire_version: self.wire_version,
            network_id: self.network_id,
            is_bulk: channel == Channel::Bulk,
            incarnation: self.incarnation,
        };
        stream.write_all(&encode(&hello)).await?;
        Ok(stream.flush().await?)
    }

    fn check_hello(&self, hello: &Hello) -> Result<()> {
        ensure!(
            hello.wire_version == self.wire_version,
            "the peer's wire format version is {}, expected {}",
            hello.wire_version,
            self.wire_version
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

async fn read_hello(stream: &mut TlsStream<TcpStream>) -> Result<Hello> {
    let mut bytes = [0; HELLO_BYTES];
    let result = stream.read_exact(&mut bytes).await;
    result.map_err(describe_tls_error)?;
    borsh::from_slice(&bytes).context("the peer's hello message is malformed")
}

fn describe_tls_error(error: std::io::Error) -> anyhow::Error {
    match error.get_ref().and_then(|source| source.downcast_ref()) {
        Some(rustls::Error::InvalidCertificate(rustls::CertificateError::UnknownIssuer)) => {
            anyhow!("the peer's identity is not in genesis: it belongs to another network")
        }
        Some(rustls::Error::AlertReceived(rustls::AlertDescription::UnknownCA)) => {
            anyhow!("the peer's genesis does not list this validator's identity")
        }
        _ => anyhow::Error::new(error).context("TLS handshake failed"),
    }
}
