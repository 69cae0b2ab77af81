//! Chained Simplex over cuts of the lanes.
//!
//! - A validator votes notarize for at most one proposal per view.
//! - On a notarization it votes finalize, unless it voted nullify in that view.
//! - It enters view v + 1 on any certificate that ends view v, and forwards the certificate.
//!
//! Safety rests on those rules and on `voter` alone. `pace` decides when a proposal is expected,
//! and `guard` picks the block for the notarize vote after three views without a finalization.
//!
//! Unlike the paper, a voter does not need the parent block: the height, the final timestamp and
//! the effect of a cut are all derived when the block is sequenced.

mod guard;
mod pace;
mod proposals;
mod ready;
mod recovery;
mod store;
mod voter;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use morrow_crypto::Digest;
use morrow_types::{Certificate, LogRecord, Message, Subject, ValidatorIndex, View};

use self::guard::Guard;
use self::pace::Pace;
pub(crate) use self::proposals::Offer;
use self::ready::Readiness;
use self::store::ViewStore;
pub(crate) use self::voter::Voter;
use crate::Event;
use crate::context::{Context, Load};
use crate::election::elect_committee;
use crate::fetch::Fetcher;
use crate::lanes::{Lanes, Schedule};
use crate::timing::{GUARD_AGE, scale_timeout};

/// What is reset on entering a view.
struct CurrentView {
    view: View,
    entered_at: Duration,
    /// The validator at each rank. Rank 0 is the leader.
    committee: Vec<ValidatorIndex>,
    /// The first proposal of each rank.
    offers: BTreeMap<u8, Digest>,
    /// When a quorum was ready. The view timeout runs from here.
    started_at: Option<Duration>,
    guard: Option<Guard>,
    /// Whether f + 1 validators voted nullify, so that at least one honest validator did.
    is_abandoned: bool,
}

pub(crate) struct Consensus {
    current: CurrentView,
    pub store: ViewStore,
    pub voter: Voter,
    pace: Pace,
    readiness: Readiness,
    /// Each peer's latest offer for a view that this validator has not reached.
    early_offers: BTreeMap<ValidatorIndex, Offer>,
    proposal_fetcher: Fetcher<(View, Digest)>,
    certificate_fetcher: Fetcher<(View, View)>,
}

impl Consensus {
    pub fn new(context: &mut Context, log: &[LogRecord]) -> Self {
        let store = ViewStore::restore(context, log);
        let mut consensus = Self {
            current: CurrentView::new(context, &store),
            store,
            voter: Voter::restore(context, log),
            pace: Pace::default(),
            readiness: Readiness::new(context.network.validator_count),
            early_offers: BTreeMap::new(),
            proposal_fetcher: Fetcher::new(),
            certificate_fetcher: Fetcher::new(),
        };
        consensus.announce_view(context);
        consensus
    }

    pub fn get_view(&self) -> View {
        self.current.view
    }

    pub fn get_leader(&self) -> ValidatorIndex {
        self.current.committee[0]
    }

    pub fn get_entered_at(&self) -> Duration {
        self.current.entered_at
    }

    pub fn is_guarded(&self) -> bool {
        self.current.guard.is_some()
    }

    /// Returns m, the number of ranks in a guarded view.
    pub fn get_rank_count(context: &Context) -> u8 {
        let size = context.network.parameters.guard_committee_size;
        size.min(context.network.get_honest_threshold() as u64) as u8
    }

    fn get_age(&self) -> u64 {
        self.current.view.0 - self.store.get_finalized_view().0
    }

    /// Returns what the lanes need in order to time their batches and reports.
    pub fn get_schedule(&self, context: &Context) -> Schedule {
        // More batches would add to the load that is making blocks late.
        let period_count = if context.load == Load::Heavy { 3 } else { 1 };
        Schedule {
            proposal_at: self.pace.get_expected_time(context.now),
            leader: self.get_leader(),
            flush_period: Some(
                context.get_delay(context.timing.strict_flush_period) * period_count,
            )
            .filter(|period| self.pace.is_strict(context) && !period.is_zero()),
            is_urgent: self.is_guarded() || self.readiness.has_sent(self.current.view),
        }
    }

    pub fn receive_ready(&mut self, context: &Context, from: ValidatorIndex, view: View) -> bool {
        self.readiness.record(from, view)
            && [
                context.network.get_honest_threshold(),
                context.network.quorum,
            ]
            .contains(&self.readiness.get_count())
    }

    /// Call when f + 1 validators have voted nullify in the current view.
    pub fn abandon_view(&mut self) {
        self.current.is_abandoned = true;
    }

    /// Call when a block orders a batch late, which leaders can cause with blocks that are on time.
    pub fn extend_strict_period(&mut self, context: &Context) {
        self.pace.extend_strict_period(context);
    }

    /// Applies a verified consensus certificate that was not held before.
    pub fn apply_certificate(
        &mut self,
        context: &mut Context,
        lanes: &Lanes,
        certificate: Arc<Certificate>,
    ) {
        let Some(view) = certificate.subject.get_view() else {
            return;
        };
        self.store.insert_certificate(Arc::clone(&certificate));
        context.write_log(LogRecord::Certificate(Arc::clone(&certificate)));
        context.broadcast_after_sync(Message::Certificate(Arc::clone(&certificate)));
        self.certificate_fetcher.retain(|(_, last)| *last != view);
        if let Subject::Notarize { proposal, .. } | Subject::Finalize { proposal, .. } =
            certificate.subject
        {
            self.fetch_proposal(context, view, proposal);
        }
        // A later view's certificate can overtake this one, and a quorum may need this vote.
        if let Subject::Notarize { proposal, .. } = certificate.subject
            && view.plus(1) < self.current.view
        {
            self.voter
                .cast(context, Subject::Finalize { view, proposal });
        }
        if !certificate.subject.ends_view() || view < self.current.view {
            return;
        }
        let notarized = self.store.get_notarized(view);
        let timing = notarized.map(|digest| self.store.get_block_timing(view, &digest));
        self.pace
            .end_view(context, view, timing, self.current.started_at);
        self.current = CurrentView::new(context, &self.store);
        self.announce_view(context);
        let view = self.current.view;
        let reached: Vec<_> = self
            .early_offers
            .extract_if(.., |_, offer| offer.view <= view)
            .collect();
        for (from, offer) in reached {
            self.receive_offer(context, lanes, from, offer);
        }
    }

    fn announce_view(&mut self, context: &mut Context) {
        self.readiness.enter_view(self.current.view);
        self.update_guard(context);
        let (view, leader, is_guarded) = (self.current.view, self.get_leader(), self.is_guarded());
        context.emit(Event::EnteredView {
            view,
            leader,
            is_guarded,
        });
    }

    fn update_guard(&mut self, context: &Context) {
        let is_guarded = self.get_age() >= GUARD_AGE && Self::get_rank_count(context) > 0;
        if is_guarded {
            self.current.guard.get_or_insert_default();
        } else if self.current.guard.take().is_some() && !context.timing.restarts_timer_after_guard
        {
            self.current.started_at = Some(self.current.entered_at);
        }
    }

    /// Takes every step that the state and the time allow. It is idempotent.
    pub fn advance(&mut self, context: &mut Context, lanes: &Lanes) {
        let previous = self.current.view.minus(1);
        if let Some(proposal) = self.store.get_notarized(previous)
            && previous > self.store.get_finalized_view()
        {
            self.voter.cast(
                context,
                Subject::Finalize {
                    view: previous,
                    proposal,
                },
            );
        }
        let (finalized_view, digest) = self.store.get_finalized();
        self.pace.update(
            context,
            finalized_view,
            self.store.get_block_timing(finalized_view, &digest),
        );
        self.update_guard(context);
        self.update_readiness(context);
        if self.is_guarded() {
            self.advance_guarded(context, lanes);
        } else {
            self.advance_ordinary(context, lanes);
        }
        if self.current.is_abandoned {
            self.nullify(context);
        }
    }

    fn update_readiness(&mut self, context: &mut Context) {
        // The echo makes a quorum of `Ready` at one honest validator reach all of them.
        if self.readiness.get_count() >= context.network.get_honest_threshold()
            || self.pace.is_ready_due(context, self.current.entered_at)
        {
            self.readiness.announce(context, self.current.view);
        }
    }

    fn should_propose(&self, context: &mut Context, lanes: &Lanes) -> bool {
        self.readiness.has_sent(self.current.view)
            || (self.pace.is_proposal_due(context)
                && (self.pace.is_batch_wait_over(context) || !lanes.is_awaiting_reports(context)))
    }

    fn advance_ordinary(&mut self, context: &mut Context, lanes: &Lanes) {
        let view = self.current.view;
        if self.get_leader() == context.index && self.should_propose(context, lanes) {
            self.propose(context, lanes, 0);
        }
        if let Some(&proposal) = self.current.offers.get(&0)
            && self.voter.can_cast(&Subject::Notarize { view, proposal })
            && self.check_proposal(context, lanes, &proposal)
        {
            self.voter
                .cast(context, Subject::Notarize { view, proposal });
        }
        if self.readiness.get_count() >= context.network.quorum {
            self.current.started_at.get_or_insert(context.now);
        }
        let timeout = self.scale_delay(context, context.timing.view_timeout, 0)
            + context.get_overload_slack();
        let is_timed_out = self
            .current
            .started_at
            .is_some_and(|start| context.is_due(start + timeout));
        if is_timed_out || context.is_inactive(self.get_leader()) {
            self.nullify(context);
        }
    }

    fn nullify(&mut self, context: &mut Context) {
        let view = self.current.view;
        // Announcing the next view now saves it one message delay.
        if self.voter.cast(context, Subject::Nullify { view })
            && self.readiness.has_sent(view)
            && self.pace.is_proposal_due(context)
        {
            self.readiness.announce(context, view.plus(1));
        }
    }

    fn scale_delay(&self, context: &Context, percent: u32, rank: u8) -> Duration {
        context.get_delay(scale_timeout(percent, self.get_age(), rank))
    }
}

impl CurrentView {
    fn new(context: &Context, store: &ViewStore) -> Self {
        let (view, seed) = store.get_next_view();
        let size = usize::from(Consensus::get_rank_count(context).max(1));
        Self {
            view,
            entered_at: context.now,
            committee: elect_committee(&seed, context.network.validator_count, size),
            offers: BTreeMap::new(),
            started_at: None,
            guard: None,
            is_abandoned: false,
        }
    }
}
