//! A hostile member that has stolen every retired share.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use morrow_core::{Input, Machine, MemberInput, MemberOutput, Now, Output, Status};
use morrow_types::{
    BlockChunk, CertifiedHeader, Envelope, Height, LogHeader, MemberId, MerkleTree, Message,
    Network, View,
};

use crate::ceremonies::{Ceremonies, RetiredKey};

/// The time between two forged certificates to one peer.
const CERTIFICATE_INTERVAL: Duration = Duration::from_secs(1);
/// How many recent heights the attacker can forge.
const MAX_HEADER_COUNT: usize = 1024;

/// Offers each peer blocks above a handover, under the key that this handover has retired.
///
/// It attacks only peers that have verified the handover at some time. No protocol can protect the others.
pub(crate) struct RetiredKeyAttacker {
    machine: Box<dyn Machine>,
    network: Network,
    ceremonies: Ceremonies,
    /// The real headers, each with its lane indexes.
    headers: BTreeMap<Height, (LogHeader, Vec<u64>)>,
    next_certificate_at: BTreeMap<MemberId, Duration>,
    outputs: VecDeque<MemberOutput>,
}

impl RetiredKeyAttacker {
    pub fn new(machine: Box<dyn Machine>, network: Network, ceremonies: Ceremonies) -> Self {
        Self {
            machine,
            network,
            ceremonies,
            headers: BTreeMap::new(),
            next_certificate_at: BTreeMap::new(),
            outputs: VecDeque::new(),
        }
    }

    /// Returns an empty block of `epoch` that extends the real block below `height`.
    fn forge_block(&self, key: &RetiredKey, height: Height, epoch: u64) -> Option<BlockChunk> {
        let (real, lane_indexes) = self
            .headers
            .get(&height)
            .filter(|_| height > key.last_height)?;
        let header = LogHeader {
            view: View::from_epoch(epoch).plus(real.view.get_offset()),
            timestamp_ms: real.timestamp_ms + 1,
            transfer_count: 0,
            transfer_bytes: 0,
            transfers_root: MerkleTree::new(Vec::new()).get_root(),
            ..*real
        };
        let statement = header.to_subject().to_certificate_statement(&self.network);
        Some(BlockChunk {
            certified: CertifiedHeader {
                header,
                certificate: key.dealing.sign(&statement.vote),
            },
            lane_indexes: lane_indexes.clone(),
            first_position: 0,
            transfers: Default::default(),
        })
    }

    fn forge_answer(
        &mut self,
        now: Duration,
        peer: MemberId,
        envelope: &Envelope,
    ) -> Option<Message> {
        let requested_height = match envelope.message {
            Message::GetBlock { height, .. } => Some(height),
            _ if self
                .next_certificate_at
                .get(&peer)
                .is_some_and(|time| now < *time) =>
            {
                return None;
            }
            _ => None,
        };
        let epoch = envelope.epoch.into();
        let key = self.ceremonies.find_retired_key(peer, epoch)?;
        if let Some(height) = requested_height {
            return Some(Message::BlockChunk(Arc::new(
                self.forge_block(&key, height, epoch)?,
            )));
        }
        let chunk = self.forge_block(&key, *self.headers.keys().next_back()?, epoch)?;
        self.next_certificate_at
            .insert(peer, now + CERTIFICATE_INTERVAL);
        Some(Message::Certificate(Arc::new(
            chunk.certified.to_certificate(),
        )))
    }
}

impl Machine for RetiredKeyAttacker {
    fn handle(&mut self, now: Now, input: MemberInput) {
        if let Input::Message { from, message } = &input
            && let Some(answer) = self.forge_answer(now.monotonic, from.member, message)
        {
            self.outputs.push_back(Output::Send {
                to: from.member,
                message: Envelope::new(message.epoch.into(), answer),
            });
            if matches!(message.message, Message::GetBlock { .. }) {
                return;
            }
        }
        self.machine.handle(now, input);
    }

    fn poll_output(&mut self) -> Option<MemberOutput> {
        let output = self
            .outputs
            .pop_front()
            .or_else(|| self.machine.poll_output())?;
        if let Output::Durable { block, .. } = &output {
            let header = block.certified.header;
            self.headers
                .insert(header.height, (header, block.lane_indexes.clone()));
            if self.headers.len() > MAX_HEADER_COUNT {
                self.headers.pop_first();
            }
        }
        Some(output)
    }

    fn get_deadline(&self) -> Duration {
        self.machine.get_deadline()
    }

    fn get_status(&self, now: Now) -> Status {
        self.machine.get_status(now)
    }
}
