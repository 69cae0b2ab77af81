//! Recovery from lost messages: resends, fetches, answers to peers, and the finalized chain.

use std::sync::Arc;
use std::time::Duration;

use morrow_crypto::Digest;
use morrow_types::{Finality, Message, Progress, Proposal, Subject, ValidatorIndex, View};

use super::Consensus;
use crate::context::Context;
use crate::lanes::Lanes;

/// The most views that one `GetCertificates` covers.
const MAX_REQUESTED_VIEWS: u64 = 32;

impl Consensus {
    /// Repeats what peers need in order to end a view that is overdue. Returns whether it is.
    pub fn resend_if_stalled(&mut self, context: &mut Context) -> bool {
        let view = self.current.view;
        let is_overdue = self.is_guarded()
            || self.readiness.has_sent(view)
            || self.voter.iter_votes(view).next().is_some();
        let since = self.current.entered_at.max(
            self.pace
                .get_expected_time(Duration::MAX)
                .unwrap_or_default(),
        );
        let has_nullified = self
            .voter
            .iter_votes(view)
            .any(|vote| vote.subject == Subject::Nullify { view });
        let since = if has_nullified {
            self.current.entered_at
        } else {
            since
        };
        if !is_overdue
            || context.now < since + context.get_resend_period() + context.get_overload_slack()
        {
            return false;
        }
        if let Some(certificate) = self.store.get_entry_certificate() {
            context.broadcast_after_sync(Message::Certificate(Arc::clone(certificate)));
        }
        if view.minus(1) > self.store.get_finalized_view() {
            self.voter.resend(context, view.minus(1));
        }
        self.voter.resend(context, view);
        self.readiness.resend(context);
        true
    }

    /// Sends a peer the certificates that its heartbeat shows it may lack.
    pub fn answer_heartbeat(
        &self,
        context: &mut Context,
        peer: ValidatorIndex,
        progress: &Progress,
    ) {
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
            context.send(peer, Message::Certificate(Arc::clone(certificate)));
        }
    }

    pub fn answer_certificate_request(
        &self,
        context: &mut Context,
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
            context.send(peer, Message::Certificate(Arc::clone(certificate)));
        }
    }

    /// Asks for the certificates of `last` and the views below it. A forwarded one is usually
    /// being verified already, so the first attempt waits a little.
    pub(super) fn fetch_certificates(
        &mut self,
        context: &mut Context,
        last: View,
        holder: Option<ValidatorIndex>,
    ) {
        let key = (self.store.get_finalized_view().plus(1), last);
        let holders = holder
            .filter(|holder| *holder != context.index)
            .map(|holder| [holder].into_iter().collect());
        self.certificate_fetcher.retain(|other| *other == key);
        self.certificate_fetcher
            .request(context, key, holders, context.get_delay(20));
    }

    pub(super) fn fetch_proposal(&mut self, context: &mut Context, view: View, digest: Digest) {
        if self.store.get_proposal(view, &digest).is_none() {
            self.proposal_fetcher
                .request(context, (view, digest), None, Duration::ZERO);
        }
    }

    /// Returns whether `proposal` was requested.
    pub fn receive_fetched_proposal(
        &mut self,
        context: &mut Context,
        lanes: &Lanes,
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
        self.proposal_fetcher.complete(context, &key, from);
        self.store_proposal(context, lanes, key.1, proposal);
        true
    }

    pub fn poll_fetchers(&mut self, context: &mut Context) {
        self.proposal_fetcher
            .poll(context, |(view, digest)| Message::GetProposal {
                view,
                digest,
            });
        self.certificate_fetcher
            .poll(context, |(first, last)| Message::GetCertificates {
                first,
                last,
            });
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
        context: &mut Context,
        parent_view: View,
        parent: &Digest,
    ) -> Option<(Digest, Finality)> {
        let finalization = Arc::clone(self.store.get_finalization_from(parent_view.plus(1))?);
        let Subject::Finalize {
            mut view,
            proposal: mut digest,
        } = finalization.subject
        else {
            return None;
        };
        while view > parent_view {
            self.fetch_proposal(context, view, digest);
            let proposal = Arc::clone(self.store.get_proposal(view, &digest)?);
            self.store.log_proposal(context, view, &digest);
            if proposal.parent == *parent {
                return Some((
                    digest,
                    Finality {
                        proposal,
                        finalization,
                    },
                ));
            }
            (view, digest) = (proposal.parent_view, proposal.parent);
        }
        None
    }

    /// Forgets views below `floor`, whose blocks are durable and synced.
    pub fn prune(&mut self, context: &mut Context, floor: View) {
        // The highest finalization stays, so that a restart never reopens a pruned view.
        let floor = floor.min(self.store.get_finalized_view());
        self.store.prune(floor);
        self.voter.prune(context, floor);
    }
}
