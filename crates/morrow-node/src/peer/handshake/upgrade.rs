//! Gives a peer of an earlier protocol version the handover that ended that version.
//!
//! The exchange follows the two `Hello` messages, whichever side has dialed, and is the same in
//! every version. The earlier side sends [`REQUEST`], or closes the connection if it already has
//! the handover. The later side answers with a little-endian `u32` length and the encoded handover.
//! It ignores the `Hello`'s network id, because the handover's certificate names the network.
//!
//! Release 0.4.1 gets it even after its member's removal, because only the next binary can decode
//! a departure notice with a fresh key.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use morrow_core::{Input, Sender};
use morrow_types::{Envelope, Handover, MemberId, Message, encode};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::driver::InputSender;
use crate::lock::Mutex;
use crate::snapshot::SnapshotCell;

const REQUEST: u8 = 1;
/// The protocol version of release 0.4.1.
pub const LEGACY_VERSION: u32 = 5;
/// A handover for 300 members has less than 100 KiB.
const MAX_NOTICE_BYTES: u32 = 1 << 20;
/// Bounds the traffic and the work that one peer can cause.
const MIN_REQUEST_INTERVAL: Duration = Duration::from_millis(500);

pub struct UpgradeNotices {
    snapshot: SnapshotCell,
    inputs: InputSender,
    exchanged_at: Mutex<BTreeMap<MemberId, Instant>>,
}

impl UpgradeNotices {
    pub fn new(snapshot: SnapshotCell, inputs: InputSender) -> Self {
        Self {
            snapshot,
            inputs,
            exchanged_at: Mutex::default(),
        }
    }

    /// Returns the members that have departed since the handover that ended [`LEGACY_VERSION`].
    pub fn list_departed_members(&self) -> Vec<Sender> {
        let membership = self.snapshot.get().membership.clone();
        Handover::find_upgrade(&membership.handovers, LEGACY_VERSION)
            .into_iter()
            .flat_map(|handover| &handover.configuration.change.members)
            .filter(|member| membership.configuration.change.has_departed(member.id))
            .map(Sender::from)
            .collect()
    }

    /// Answers the request of `peer`, which speaks the earlier `peer_version`.
    pub async fn send_notice(
        &self,
        stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
        peer: MemberId,
        peer_version: u32,
    ) -> Result<()> {
        let membership = self.snapshot.get().membership.clone();
        let handover = Handover::find_upgrade(&membership.handovers, peer_version)
            .context("no stored handover ends the peer's protocol version")?;
        let request = stream.read_u8().await?;
        ensure!(
            request == REQUEST,
            "the request is {request}, expected {REQUEST}"
        );
        // Half of the requester's interval, so that jitter refuses no honest request.
        self.reserve_exchange(peer, MIN_REQUEST_INTERVAL / 2)?;
        stream.write_all(&encode(&encode(handover))).await?;
        Ok(stream.shutdown().await?)
    }

    /// Asks `from`, which speaks a version above `own_version`. The machine verifies the answer.
    pub async fn request_notice(
        &self,
        stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
        from: Sender,
        own_version: u32,
    ) -> Result<()> {
        let configuration = self.snapshot.get().membership.configuration.clone();
        if configuration.change.protocol_version > own_version {
            return Ok(());
        }
        self.reserve_exchange(from.member, MIN_REQUEST_INTERVAL)?;
        stream.write_u8(REQUEST).await?;
        stream.flush().await?;
        let length = stream.read_u32_le().await?;
        ensure!(
            length <= MAX_NOTICE_BYTES,
            "the notice has {length} bytes, above the limit of {MAX_NOTICE_BYTES}"
        );
        let mut bytes = Vec::new();
        stream.take(length.into()).read_to_end(&mut bytes).await?;
        let handover: Arc<Handover> = borsh::from_slice(&bytes)?;
        let message = Envelope::new(configuration.change.epoch, Message::Handover(handover));
        self.inputs.send(Input::Message { from, message });
        Ok(())
    }

    fn reserve_exchange(&self, peer: MemberId, interval: Duration) -> Result<()> {
        let mut exchanged_at = self.exchanged_at.lock();
        ensure!(
            (exchanged_at.get(&peer)).is_none_or(|time| time.elapsed() >= interval),
            "the previous exchange with member {peer} began less than {interval:?} ago"
        );
        exchanged_at.insert(peer, Instant::now());
        Ok(())
    }
}
