//! False answers to a peer that is fetching data or restarting. They leave at once, so they arrive
//! before any honest answer.

use std::sync::Arc;

use morrow_types::{
    Batch, BlockChunk, Certificate, DurableBlock, Height, Message, Proposal, RestartAnswer,
    Subject, TransferList, ValidatorIndex, View,
};

use crate::lane::alter_amount;
use crate::member::Member;

/// The limit on the transfers of a false chunk.
const MAX_CHUNK_TRANSFERS: usize = 64;

/// Real values, from which false ones are made.
#[derive(Default)]
pub(crate) struct FalseAnswers {
    chunk: Option<BlockChunk>,
    /// The first certificate and the first proposal that were seen, which are long outdated.
    certificate: Option<Arc<Certificate>>,
    proposal: Option<Arc<Proposal>>,
}

impl FalseAnswers {
    pub fn observe_block(&mut self, block: &DurableBlock) {
        self.chunk = Some(BlockChunk {
            certified: block.certified,
            lane_indexes: block.lane_indexes.clone(),
            first_position: 0,
            transfers: block.body.iter().take(MAX_CHUNK_TRANSFERS).collect(),
        });
        if let Some(finality) = block.finality.as_ref().filter(|_| self.proposal.is_none()) {
            self.certificate = Some(finality.finalization.clone());
            self.proposal = Some(finality.proposal.clone());
        }
    }

    /// Returns whether `request` got a false answer.
    pub fn answer_request(
        &self,
        member: &mut Member,
        from: ValidatorIndex,
        request: &Message,
    ) -> bool {
        let answer = match *request {
            _ if member.is_colluder(from) => None,
            Message::GetBlock { height, position } => {
                Some(self.forge_chunk(member, height, position))
            }
            Message::RestartQuery { nonce } => Some(self.forge_restart_answer(member, nonce)),
            Message::Probe(_) => Some(Message::ProbeAcknowledgement(u64::MAX)),
            Message::GetProposal { view, .. } => self.proposal.as_deref().map(|old| {
                Message::Proposal(Arc::new(Proposal {
                    view,
                    ..old.clone()
                }))
            }),
            Message::GetBatch { id, .. } => Some(Message::FetchedBatch {
                batch: Arc::new(Batch {
                    id,
                    parent: member.draw_digest(),
                    transfers: TransferList::default(),
                    parent_index: 0,
                }),
                ancestors: Vec::new(),
            }),
            _ => None,
        };
        let Some(answer) = answer else {
            return false;
        };
        member.count_action(match answer {
            Message::RestartAnswer(_) => "false-restart-answer",
            Message::Proposal(_) | Message::FetchedBatch { .. } => "false-fetch-answer",
            Message::ProbeAcknowledgement(_) => "false-probe-acknowledgement",
            _ => "false-block",
        });
        member.send_to(from, answer);
        true
    }

    fn forge_chunk(&self, member: &mut Member, height: Height, position: u32) -> Message {
        // The next lower block is refused in the same way.
        let refusal = Message::BlockUnavailable {
            height,
            held_height: height.minus(1),
            last_height: Height(u64::MAX),
        };
        let Some(mut chunk) = self.chunk.clone() else {
            return refusal;
        };
        chunk.first_position = position;
        match member.random.u8(..5) {
            0 => return refusal,
            // A real block, which leaves a gap unless it is the requested one.
            1 => {}
            2 => chunk.transfers = alter_amount(&chunk.transfers),
            3 => chunk.transfers = chunk.transfers.iter().skip(1).collect(),
            _ => chunk.certified.header.height = height,
        }
        Message::BlockChunk(Arc::new(chunk))
    }

    /// Hides recent views and the peer's votes, or invents them.
    fn forge_restart_answer(&self, member: &mut Member, nonce: [u8; 16]) -> Message {
        let mut answer = RestartAnswer {
            nonce,
            is_recovering: false,
            certificate: self.certificate.clone(),
            vote: None,
        };
        let subject = Subject::Nullify {
            view: View(u64::MAX - 1),
        };
        match member.random.u8(..4) {
            0 => answer.certificate = None,
            1 => {}
            2 => answer.vote = Some(member.sign_vote(subject)),
            _ => {
                if let Some(certificate) = &mut answer.certificate {
                    Arc::make_mut(certificate).subject = subject;
                }
            }
        }
        Message::RestartAnswer(Arc::new(answer))
    }
}
