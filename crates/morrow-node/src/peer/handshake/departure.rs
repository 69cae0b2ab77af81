//! Tells a validator that was down during its removal that it has left, so that it erases its share.
//!
//! A departed identity is never admitted to the peer protocol. It can open a connection of another
//! kind, from which nothing is read, and on which it gets only the handover that removed it.
//! A current member gets the latest handover in the same way, because after a long absence it may
//! know no identity of its peers.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use morrow_core::{Input, Keyring, Sender};
use morrow_crypto::PublicKey;
use morrow_types::{Envelope, Handover, LogVerifier, MemberId, Message, encode};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::{StartHandshake, TlsConnector};

use crate::Setup;
use crate::driver::InputSender;
use crate::lock::Mutex;
use crate::peer::tls::{IdentityHint, create_configs, create_unpinned_config};
use crate::snapshot::SnapshotCell;

/// A handover for 300 members has less than a tenth of this.
const MAX_NOTICE_BYTES: u64 = 1 << 20;
/// Bounds the traffic that one departed member can cause.
const MIN_NOTICE_INTERVAL: Duration = Duration::from_secs(5);

pub struct DepartureNotices {
    setup: Arc<Setup>,
    snapshot: SnapshotCell,
    inputs: InputSender,
    sent_at: Mutex<BTreeMap<MemberId, Instant>>,
    /// Whether a peer has proved this validator's removal.
    has_notice: AtomicBool,
}

impl DepartureNotices {
    pub fn new(setup: Arc<Setup>, snapshot: SnapshotCell, inputs: InputSender) -> Self {
        Self {
            setup,
            snapshot,
            inputs,
            sent_at: Mutex::default(),
            has_notice: AtomicBool::new(false),
        }
    }

    /// Sends the handover that removed `identity`, or the latest one to a current member, if the
    /// dialer proves that it holds that key.
    pub async fn send_notice(
        &self,
        start: StartHandshake<TcpStream>,
        identity: PublicKey,
    ) -> Result<()> {
        let (member, handover) = (self.find_removal(identity))
            .or_else(|| self.find_latest_handover(identity))
            .context("no handover concerns the peer's identity")?;
        let own_identity = self.setup.keyring.roster.get_listener_identity();
        let (_, config) = create_configs(&own_identity, &[identity])?;
        let mut stream = start.into_stream(Arc::new(config)).await?;
        ensure!(
            self.reserve_notice(member),
            "member {member} has asked twice within {MIN_NOTICE_INTERVAL:?}"
        );
        stream.write_all(&encode(&handover)).await?;
        Ok(stream.shutdown().await?)
    }

    /// Asks `peer` for a notice, and adopts it if its certificate proves a later epoch or the removal.
    pub async fn request_notice(&self, peer: MemberId, address: &str) -> Result<()> {
        let Setup {
            keyring,
            log_verifier,
            ..
        } = &*self.setup;
        let current = keyring.roster.get_configuration();
        // A genesis file can show the removal, but its generation may never start.
        let has_left = keyring.roster.has_left();
        let is_needed = (keyring.roster.is_refused_by(peer) || has_left)
            && !self.has_notice.load(Ordering::Relaxed);
        let Some(sender) = current.change.find_member(peer).filter(|_| is_needed) else {
            return Ok(());
        };
        let identity = keyring.roster.choose_dialer_identity(peer);
        let mut config = create_unpinned_config(&identity)?;
        IdentityHint::Departed.insert_key(&mut config, identity.public_key());
        let socket = TcpStream::connect(address).await?;
        let name = socket.peer_addr()?.ip().into();
        let stream = TlsConnector::from(Arc::new(config)).connect(name, socket);
        let mut bytes = Vec::new();
        (stream.await?.take(MAX_NOTICE_BYTES))
            .read_to_end(&mut bytes)
            .await?;
        let handover: Arc<Handover> = borsh::from_slice(&bytes)?;
        // The machine verifies only one notice in the name of `peer`, and anyone may have sent this one.
        let verifier = LogVerifier::clone(log_verifier);
        verifier.add_handover(&handover)?;
        ensure!(
            verifier.has_complete_links(&handover),
            "the handover lacks key links"
        );
        let has_departed = handover.configuration.change.has_departed(keyring.member);
        ensure!(
            (has_left && has_departed)
                || handover.get_epoch() >= current.change.epoch + u64::from(!has_departed),
            "the handover neither removes this member nor starts a later epoch"
        );
        if has_departed && !self.has_notice.swap(true, Ordering::Relaxed) {
            let keyring = keyring.clone();
            let configuration = if has_left {
                current.clone()
            } else {
                handover.configuration.clone()
            };
            tokio::spawn(async move {
                // The machine first syncs the handover, so that a restart needs no share.
                keyring.roster.wait_for_configuration(&configuration).await;
                tokio::task::spawn_blocking(move || keyring.erase_retired_keys(&configuration));
            });
        }
        let from = Sender::from(sender);
        let message = Envelope {
            epoch: handover.get_epoch() as _,
            message: Message::Handover(handover),
        };
        self.inputs.send(Input::Message { from, message });
        Ok(())
    }

    /// Returns the owner of `identity` and the first handover without it, once a later block is durable.
    fn find_removal(&self, identity: PublicKey) -> Option<(MemberId, Arc<Handover>)> {
        let snapshot = self.snapshot.get();
        let handovers = &snapshot.membership.handovers;
        let member = (handovers
            .iter()
            .map(|handover| &handover.configuration)
            .rev())
        .chain([self.setup.keyring.get_genesis()])
        .flat_map(|configuration| &configuration.change.members)
        .find(|member| member.identity == identity)?;
        let handover = (handovers.iter())
            .find(|handover| handover.configuration.change.has_departed(member.id))?;
        (snapshot.status.durable_height > handover.certified.header.height)
            .then(|| (member.id, handover.clone()))
    }

    /// Returns the current member that has `identity`, and the latest handover.
    fn find_latest_handover(&self, identity: PublicKey) -> Option<(MemberId, Arc<Handover>)> {
        let membership = &self.snapshot.get().membership;
        let mut members = membership.configuration.change.members.iter();
        let member = members.find(|member| member.identity == identity)?;
        Some((member.id, membership.handovers.last()?.clone()))
    }

    fn reserve_notice(&self, member: MemberId) -> bool {
        let mut sent_at = self.sent_at.lock();
        sent_at.retain(|_, time| time.elapsed() < MIN_NOTICE_INTERVAL);
        !sent_at.contains_key(&member) && sent_at.insert(member, Instant::now()).is_none()
    }
}
