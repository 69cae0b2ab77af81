//! Routes each peer message to the component that handles it.

use std::sync::Arc;

use morrow_types::{
    Certificate, Height, Message, Progress, RestartAnswer, Subject, ValidatorIndex, Vote,
};

use super::Validator;
use crate::Output;
use crate::consensus::Offer;

impl Validator {
    /// Returns whether the message can enable another step. Most cannot: they only add to a count
    /// or start a job.
    pub(super) fn receive_message(&mut self, from: ValidatorIndex, message: Message) -> bool {
        if self
            .context
            .peers
            .get_silence(from, self.context.now)
            .is_none()
        {
            self.query_new_peer(from);
        }
        let (context, consensus, lanes) = (&mut self.context, &mut self.consensus, &mut self.lanes);
        context.peers.record_message(from, context.now);
        match message {
            Message::Vote(vote) => return self.receive_vote(from, vote),
            Message::Certificate(certificate) => self.receive_certificate(from, certificate),
            Message::Propose { rank, proposal } => {
                return consensus.receive_offer(
                    context,
                    lanes,
                    from,
                    Offer::from_proposal(rank, proposal),
                );
            }
            Message::Repropose { view, rank, digest } => {
                return consensus.receive_offer(
                    context,
                    lanes,
                    from,
                    Offer::from_candidate(view, rank, digest),
                );
            }
            Message::Proposal(proposal) => {
                return consensus.receive_fetched_proposal(context, lanes, from, proposal);
            }
            Message::Ready(view) => return consensus.receive_ready(context, from, view),
            Message::Report(ids) => return lanes.receive_report(context, from, &ids),
            Message::Batch(batch) => lanes.receive_batch(context, from, batch),
            Message::Fragment(fragment) => lanes.receive_fragment(context, from, fragment),
            Message::FetchedBatch(batch) => lanes.receive_fetched_batch(context, from, batch),
            Message::BlockChunk(chunk) => {
                return self
                    .chain
                    .sync
                    .downloads
                    .receive_chunk(context, from, chunk);
            }
            Message::BlockUnavailable(height) => {
                return self.chain.sync.downloads.receive_unavailable(from, height);
            }
            Message::HealthAnswer {
                claim,
                query_run_id,
                query_sent_at_ns,
            } => return self.receive_health_answer(from, &claim, query_run_id, query_sent_at_ns),
            Message::TwinProof { run_id, shares } => self.receive_twin_proof(from, run_id, shares),
            Message::RestartAnswer(answer) => {
                let is_current =
                    self.restart
                        .receive_answer(context, &consensus.voter, from, &answer);
                if let Some(certificate) = &answer.certificate {
                    self.receive_certificate(from, Arc::clone(certificate));
                }
                return is_current;
            }
            Message::ProbeEcho(sent_at) => return context.receive_echo(from, sent_at),
            request => self.answer_request(from, request),
        }
        false
    }

    fn receive_vote(&mut self, from: ValidatorIndex, vote: Vote) -> bool {
        let subject = vote.subject;
        self.tally.add_vote(&mut self.context, from, vote);
        // The link authenticates the sender, so these votes count before their shares are checked.
        subject
            == Subject::Nullify {
                view: self.consensus.get_view(),
            }
            && self.tally.get_voters(&subject).len() == self.context.network.get_honest_threshold()
    }

    fn receive_certificate(&mut self, from: ValidatorIndex, certificate: Arc<Certificate>) {
        if !matches!(certificate.subject, Subject::Stored { height, .. } if !self.chain.needs_certificate(height))
        {
            self.tally
                .add_certificate(&mut self.context, from, certificate);
        }
    }

    fn answer_request(&mut self, from: ValidatorIndex, request: Message) {
        let (context, consensus) = (&mut self.context, &self.consensus);
        let batches = match request {
            Message::GetBatch { id, ancestor_count } => self.lanes.list_chain(id, ancestor_count),
            _ => Vec::new(),
        };
        let byte_count = batches
            .iter()
            .map(|batch| batch.transfers.as_bytes().len())
            .sum();
        if !context.peers.charge_request(from, byte_count, context.now) {
            return;
        }
        let response = match request {
            Message::Heartbeat(progress) => self.answer_heartbeat(from, &progress),
            Message::GetCertificates { first, last } => {
                return consensus.answer_certificate_request(context, from, first, last);
            }
            Message::GetProposal { view, digest } => consensus
                .store
                .get_proposal(view, &digest)
                .cloned()
                .map(Message::Proposal),
            Message::GetBlock { height, position } => {
                let output = Output::ServeBlock {
                    to: from,
                    height,
                    position,
                };
                return context.answer_in_bulk(from, |context| context.outputs.push_back(output));
            }
            Message::RestartQuery { nonce } => {
                let answer = RestartAnswer {
                    nonce,
                    is_recovering: consensus.voter.get_vote_floor().is_none(),
                    certificate: consensus.store.get_entry_certificate().cloned(),
                    vote: self.tally.get_latest_vote(from),
                };
                Some(Message::RestartAnswer(Arc::new(answer)))
            }
            Message::HealthQuery { claim, sent_at_ns } => {
                Some(self.answer_health_query(from, &claim, sent_at_ns))
            }
            Message::TwinChallenge(run_id) => self.answer_twin_challenge(from, run_id),
            Message::Probe(sent_at) => Some(Message::ProbeEcho(sent_at)),
            _ if batches.is_empty() => None,
            _ => {
                return context.answer_in_bulk(from, |context| {
                    for batch in batches {
                        context.send(from, Message::FetchedBatch(batch));
                    }
                });
            }
        };
        if let Some(response) = response {
            self.context.send(from, response);
        }
    }

    /// Sends the consensus certificates that `from` lacks, and returns the durability certificate.
    fn answer_heartbeat(&mut self, from: ValidatorIndex, progress: &Progress) -> Option<Message> {
        self.consensus
            .answer_heartbeat(&mut self.context, from, progress);
        self.get_certificate_above(progress.durable_height)
    }

    /// Returns the latest durability certificate if its block is above `height`.
    pub(super) fn get_certificate_above(&self, height: Height) -> Option<Message> {
        let durable = self
            .chain
            .get_durable_header()
            .filter(|durable| durable.header.height > height)?;
        Some(Message::Certificate(Arc::new(durable.to_certificate())))
    }
}
