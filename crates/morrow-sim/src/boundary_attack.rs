//! What a hostile member does across epochs, beside its behavior within each.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use morrow_core::{
    EpochManager, Input, Machine, MemberInput, MemberOutput, Now, Output, Participation, Status,
};
use morrow_types::{
    Configuration, DurableBlock, Envelope, Handover, Height, MemberId, Message, Subject,
};

/// How many recent messages are replayed into a new epoch.
const HISTORY_LENGTH: usize = 48;
/// A departed member is silent for this long between requests, so that a peer takes it to be
/// inactive and downloads from others.
const REQUEST_INTERVAL: Duration = Duration::from_secs(4);
/// From this epoch on, a peer's first request gets the real handover without its links.
const FIRST_EPOCH_WITH_LINKS: u64 = 2;

/// Replays messages under other epochs, claims an epoch that does not exist, forges handovers,
/// and drops key links from real ones.
/// After its removal, it tries to read a later block from every peer that still talks to it.
pub(crate) struct BoundaryAttacker {
    manager: EpochManager,
    configuration: Arc<Configuration>,
    latest_block: Option<Arc<DurableBlock>>,
    /// The latest durability certificate that a peer has sent, with its height.
    latest_certificate: Option<(Height, Message)>,
    is_departed: bool,
    /// The peers that have asked for this epoch's handover.
    requesters: BTreeSet<MemberId>,
    next_request_at: BTreeMap<MemberId, Duration>,
    history: VecDeque<Message>,
    outputs: VecDeque<MemberOutput>,
}

impl BoundaryAttacker {
    pub fn new(manager: EpochManager, genesis: Arc<Configuration>) -> Self {
        Self {
            manager,
            configuration: genesis,
            latest_block: None,
            latest_certificate: None,
            is_departed: false,
            requesters: BTreeSet::new(),
            next_request_at: BTreeMap::new(),
            history: VecDeque::new(),
            outputs: VecDeque::new(),
        }
    }

    fn broadcast_in_epoch(&mut self, epoch: u64, message: Message) {
        let message = Envelope::new(epoch, message);
        self.outputs.push_back(Output::Broadcast(message));
    }

    /// The certificate makes a wiped validator download the block before it knows of any handover.
    fn request_later_block(&mut self, now: Duration, peer: MemberId, received: &Message) {
        if let Message::Certificate(certificate) = received
            && let Subject::Stored { height, .. } = certificate.subject
        {
            self.latest_certificate = Some((height, received.clone()));
        }
        if let Some((height, certificate)) = self.latest_certificate.clone()
            && self
                .next_request_at
                .get(&peer)
                .is_none_or(|time| now >= *time)
        {
            self.next_request_at.insert(peer, now + REQUEST_INTERVAL);
            for message in [
                certificate,
                Message::GetBlock {
                    height,
                    position: 0,
                },
            ] {
                let message = Envelope::new(self.configuration.change.epoch, message);
                self.outputs.push_back(Output::Send { to: peer, message });
            }
        }
    }

    fn observe_output(&mut self, output: &MemberOutput) {
        let epoch = self.configuration.change.epoch;
        match output {
            Output::Broadcast(message) | Output::Send { message, .. }
                if !self.history.contains(&message.message) =>
            {
                let payload = &message.message;
                // A certificate of this epoch is also valid for a validator that is still in the last.
                if epoch > 0 && matches!(payload, Message::Certificate(_)) {
                    self.broadcast_in_epoch(epoch - 1, payload.clone());
                }
                if matches!(
                    payload,
                    Message::Certificate(_)
                        | Message::Vote(_)
                        | Message::Propose { .. }
                        | Message::Batch(_)
                        | Message::Report(_)
                ) {
                    self.history.truncate(HISTORY_LENGTH - 1);
                    self.history.push_front(payload.clone());
                }
            }
            Output::Durable { block, .. } => {
                self.latest_block = Some(block.clone());
                self.broadcast_in_epoch(epoch + 2, Message::EpochStatus(Arc::default()));
            }
            Output::Peers(table) if table.configuration.change.epoch > epoch => {
                self.configuration = table.configuration.clone();
                self.requesters.clear();
                self.is_departed = self.manager.get_status(Now::default()).participation
                    == Participation::Departed;
                while let Some(message) = self.history.pop_back() {
                    self.broadcast_in_epoch(table.configuration.change.epoch, message);
                }
            }
            _ => {}
        }
    }
}

impl Machine for BoundaryAttacker {
    fn handle(&mut self, now: Now, input: MemberInput) {
        if self.is_departed
            && let Input::Message { from, message } = &input
        {
            self.request_later_block(now.monotonic, from.member, &message.message);
            return;
        }
        match (input, &self.latest_block) {
            (
                Input::Message {
                    from,
                    message:
                        Envelope {
                            message: Message::GetHandover,
                            epoch,
                        },
                },
                Some(block),
            ) if self.configuration.change.epoch < FIRST_EPOCH_WITH_LINKS
                || !self.requesters.insert(from.member) =>
            {
                let mut configuration = self.configuration.clone();
                Arc::make_mut(&mut configuration).change.epoch += 2;
                let message = Message::Handover(Arc::new(Handover {
                    certified: block.certified,
                    lane_indexes: block.lane_indexes.clone(),
                    configuration,
                    earlier_links: Vec::new(),
                }));
                self.outputs.push_back(Output::Send {
                    to: from.member,
                    message: Envelope { epoch, message },
                });
            }
            (input, _) => self.manager.handle(now, input),
        }
    }

    fn poll_output(&mut self) -> Option<MemberOutput> {
        self.outputs.pop_front().or_else(|| {
            let mut output = self.manager.poll_output()?;
            if let Output::Send { message, .. } = &mut output
                && let Message::Handover(handover) = &mut message.message
            {
                Arc::make_mut(handover).earlier_links.clear();
            }
            self.observe_output(&output);
            Some(output)
        })
    }

    fn get_deadline(&self) -> Duration {
        self.manager.get_deadline()
    }

    fn get_status(&self, now: Now) -> Status {
        self.manager.get_status(now)
    }
}
