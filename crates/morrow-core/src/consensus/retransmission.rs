//! Recovery from lost messages: resends, fetches, answers to peers, and the finalized chain.

use std::sync::Arc;
use std::time::Duration;

use morrow_crypto::{Digest, ThresholdSignature};
use morrow_types::{
    Finality, Message, Progress, Proposal, ProposalVersion, Subject, ValidatorIndex, View,
};

use super::ancestors::collect_chain;
use super::state::Consensus;
use crate::io::Context;
use crate::pacemaker::Pacemaker;
use crate::pacemaker::delays::FETCH_DELAY;

/// The most views that one `GetCertificates` covers.
const MAX_REQUESTED_VIEWS: u64 = 32;

/// A finalized proposal with what sequencing needs.
pub(crate) struct FinalizedBlock {
    pub digest: Digest,
    pub finality: Finality,
    /// Shuffles the lanes. Nobody knows it before honest validators have voted in the block's view.
    pub lane_seed: ThresholdSignature,
}

impl Consensus {
    /// Repeats what peers need in order to end a view that is overdue. Returns whether it is.
    pub fn resend_if_stalled(&mut self, io: &mut Context, pacemaker: &Pacemaker) -> bool {
        let view = self.current.view;
        let has_voted = self.voter.iter_votes(view).next().is_some();
        if !pacemaker.is_view_overdue(io, has_voted) {
            return false;
        }
        if let Some(certificate) = self.store.get_entry_certificate() {
            io.broadcast_after_sync(Message::Certificate(Arc::clone(certificate)));
        }
        if view.minus(1) > self.store.get_finalized_view() {
            self.voter.resend(io, view.minus(1));
        }
        self.voter.resend(io, view);
        self.resend_confirmations(io);
        pacemaker.resend_ready(io);
        true
    }

    /// Sends a peer the certificates that its heartbeat shows it may lack.
    pub fn answer_heartbeat(&self, io: &mut Context, peer: ValidatorIndex, progress: &Progress) {
        let (view, finalized_view) = (self.current.view, self.store.get_finalized_view());
        let finalization = self
            .store
            .get_finalization_from(finalized_view)
            .filter(|_| progress.finalized_view < finalized_view);
        let entry = self
            .store
            .get_entry_certificate()
            .filter(|_| progress.view < view);
        let ranks = self
            .store
            .iter_certificates(view..=view)
            .filter(|_| progress.view <= view);
        for certificate in finalization.into_iter().chain(entry).chain(ranks) {
            io.send(peer, Message::Certificate(Arc::clone(certificate)));
        }
    }

    pub fn answer_certificate_request(
        &self,
        io: &mut Context,
        peer: ValidatorIndex,
        first: View,
        last: View,
    ) {
        // The finalization replaces every certificate below it.
        let finalized_view = self.store.get_finalized_view();
        let views = first
            .max(last.minus(MAX_REQUESTED_VIEWS - 1))
            .max(finalized_view.plus(1))..=last;
        let finalization = self
            .store
            .get_finalization_from(finalized_view)
            .filter(|_| first <= finalized_view);
        let certificates = self
            .store
            .iter_certificates(views)
            .filter(|c| c.subject.ends_view());
        for certificate in finalization.into_iter().chain(certificates) {
            io.send(peer, Message::Certificate(Arc::clone(certificate)));
        }
    }

    /// Asks for the certificates of `last` and the views below it. A forwarded one is usually
    /// being verified already, so the first attempt waits a little.
    pub(super) fn fetch_certificates(
        &mut self,
        io: &mut Context,
        last: View,
        holder: Option<ValidatorIndex>,
    ) {
        let key = (self.store.get_finalized_view().plus(1), last);
        let holders = holder
            .filter(|holder| *holder != io.index)
            .map(|holder| [holder].into_iter().collect());
        self.certificate_fetcher.retain(|other| *other == key);
        self.certificate_fetcher
            .request(key, holders, io.now + io.get_delay(FETCH_DELAY) / 2);
    }

    /// A hostile leader can leave out f honest validators, so most peers may be unable or unwilling
    /// to answer. The request goes to the proposal's voters once those include an honest one. It leaves by `time`.
    pub(super) fn fetch_proposal(
        &mut self,
        io: &Context,
        view: View,
        digest: Digest,
        time: Duration,
    ) {
        if self.store.get_proposal(view, &digest).is_none() {
            let voters = (self.peer_votes.get_votes(view))
                .and_then(|votes| votes.notarize_voters.get(&digest).copied())
                .filter(|voters| voters.len() >= io.network.get_honest_threshold());
            self.proposal_fetcher.request((view, digest), voters, time);
        }
    }

    /// Returns whether `proposal` was requested.
    pub fn receive_fetched_proposal(
        &mut self,
        io: &mut Context,
        from: ValidatorIndex,
        proposal: Arc<Proposal>,
    ) -> bool {
        if self
            .proposal_fetcher
            .iter_keys()
            .all(|(view, _)| *view != proposal.view)
        {
            return false;
        }
        let key = (proposal.view, proposal.compute_digest());
        if !self.proposal_fetcher.contains(&key) {
            return false;
        }
        self.proposal_fetcher.complete(io, &key, from);
        self.store.insert_proposal(key.1, proposal);
        true
    }

    pub fn answer_ancestor_request(&self, key: (View, Digest), base_view: View) -> Option<Message> {
        let find_proposal = |(view, digest)| self.store.get_proposal(view, &digest);
        let chain = collect_chain(key, base_view, find_proposal)?;
        Some(Message::Ancestors(Arc::new(chain)))
    }

    /// Returns whether `proposals` were requested.
    pub fn receive_ancestors(
        &mut self,
        io: &Context,
        from: ValidatorIndex,
        proposals: &[Arc<Proposal>],
    ) -> bool {
        let is_stored = (self.ancestor_fetcher).receive_chain(io, &mut self.store, from, proposals);
        if is_stored {
            (self.proposal_fetcher)
                .retain(|(view, digest)| self.store.get_proposal(*view, digest).is_none());
        }
        is_stored
    }

    pub fn poll_fetchers(&mut self, io: &mut Context) {
        self.proposal_fetcher
            .poll(io, |(view, digest)| Message::GetProposal { view, digest });
        self.ancestor_fetcher.poll_request(io);
        self.certificate_fetcher
            .poll(io, |(first, last)| Message::GetCertificates { first, last });
    }

    /// Drops requests that nothing waits for. `find_finalized_child` renews those that it needs.
    pub fn cancel_stale_fetches(&mut self) {
        let finalized_view = self.store.get_finalized_view();
        self.proposal_fetcher
            .retain(|(view, _)| *view >= finalized_view);
        self.certificate_fetcher
            .retain(|(_, last)| *last > finalized_view);
    }

    /// Returns the finalized child of the proposal `parent` of `parent_view`, with its proof. All
    /// proposals from the child up to the finalization are logged, and a missing one is fetched.
    pub fn find_finalized_child(
        &mut self,
        io: &mut Context,
        parent_view: View,
        parent: &Digest,
    ) -> Option<FinalizedBlock> {
        let finalization = Arc::clone(self.store.get_finalization_from(parent_view.plus(1))?);
        let Subject::Finalize {
            mut view,
            proposal: mut digest,
        } = finalization.subject
        else {
            return None;
        };
        let mut seed = finalization.signature.seed?;
        while view > parent_view {
            self.fetch_proposal(io, view, digest, io.now);
            let Some(proposal) = self.store.get_proposal(view, &digest).cloned() else {
                (self.ancestor_fetcher).request_chain(io, (view, digest), parent_view);
                return None;
            };
            self.store.log_proposal(io, view, &digest);
            if proposal.parent == *parent {
                self.ancestor_fetcher.cancel_request();
                let lane_seed = match proposal.version {
                    ProposalVersion::V1 => proposal.seed,
                    _ => seed,
                };
                let finality = Finality {
                    proposal,
                    finalization,
                };
                return Some(FinalizedBlock {
                    digest,
                    finality,
                    lane_seed,
                });
            }
            (view, digest, seed) = (proposal.parent_view, proposal.parent, proposal.seed);
        }
        None
    }

    /// Forgets views below `floor`, whose blocks are durable and synced.
    pub fn prune(&mut self, io: &mut Context, floor: View) {
        // The highest finalization stays, so that a restart never reopens a pruned view.
        let floor = floor.min(self.store.get_finalized_view());
        self.store.prune(floor);
        self.ancestor_fetcher.raise_base_view(floor);
        self.voter.prune(io, floor);
    }
}
