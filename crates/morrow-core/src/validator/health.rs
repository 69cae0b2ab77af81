//! Connects the health monitor and the twin detector to the log and to peers.

use std::sync::Arc;
use std::time::Duration;

use morrow_crypto::SignedShares;
use morrow_types::{HealthClaim, Message, RunId, ValidatorIndex};

use super::Validator;
use crate::chain::Chain;
use crate::context::Context;
use crate::health::{HealthMonitor, HealthPeriods, LocalState, create_twin_statement};
use crate::job::Task;
use crate::{Event, Now, VotingState};

pub(super) fn create_monitor(context: &Context, chain: &Chain, now: Now) -> HealthMonitor {
    let retry = context.get_resend_period();
    let periods = HealthPeriods {
        heartbeat: context.get_heartbeat_period(),
        retry,
        // A tick comes at least once per resend period.
        max_input_gap: retry + context.get_block_interval() * chain.sync.max_live_lag as u32,
    };
    HealthMonitor::new(&context.network, periods, now)
}

fn create_query(claim: HealthClaim, now: Duration) -> Message {
    Message::HealthQuery {
        claim: Arc::new(claim),
        sent_at_ns: now.as_nanos() as u64,
    }
}

impl Validator {
    pub(super) fn is_caught_up(&self, now: Now) -> bool {
        self.chain.is_caught_up() && self.health.is_height_confirmed(now)
    }

    /// The count is never 0 while the validator may be behind by an unknown number of blocks.
    pub(super) fn count_missing_blocks(&self, now: Now) -> u64 {
        let sync = &self.chain.sync;
        let lag = sync.network_height.minus(self.chain.get_synced_height().0);
        let recent_count = if self.is_caught_up(now) {
            0
        } else {
            lag.0.max(1)
        };
        sync.history.count_missing() + recent_count
    }

    /// Returns the latest claim of `peer`, unless it is inactive.
    pub(super) fn get_peer_claim(&self, peer: ValidatorIndex) -> Option<HealthClaim> {
        (self.health.get_claim(peer)).filter(|_| !self.context.is_inactive(peer))
    }

    fn is_recovering(&self) -> bool {
        self.consensus.voter.get_vote_floor().is_none()
    }

    fn create_claim(&self) -> HealthClaim {
        HealthClaim {
            run_id: self.twin.run_id,
            network_height: self.chain.sync.network_height,
            is_recovering: self.is_recovering(),
            is_whole: self.count_missing_blocks(self.health.get_input_time()) == 0,
            is_voting: self.get_voting_state() == VotingState::Voting,
        }
    }

    pub(super) fn advance_health(&mut self) {
        let durable_at = self.chain.get_durable_at().unwrap_or(self.started_at);
        self.health.set_local_state(LocalState {
            synced_height: self.chain.get_synced_height(),
            is_recovering: self.is_recovering(),
            next_block_at: durable_at + self.context.get_block_interval(),
        });
        self.abandon_pruned_history();
        let claim = self.create_claim();
        let is_caught_up = self.is_caught_up(self.health.get_input_time());
        let context = &mut self.context;
        for peer in self
            .twin
            .poll_watched_peers(context.now, |time| context.is_due(time))
        {
            context.send(peer, create_query(claim, context.now));
        }
        if context.is_due(self.health.get_query_time(&claim, is_caught_up)) {
            self.health.record_query(context.now, claim);
            context.broadcast(create_query(claim, context.now));
            context.is_due(self.health.get_query_time(&claim, is_caught_up));
        }
    }

    /// Call on the first message from `peer`. Queries sent before its connection opened are lost.
    pub(super) fn query_new_peer(&mut self, peer: ValidatorIndex) {
        let query = create_query(self.create_claim(), self.context.now);
        self.context.send(peer, query);
    }

    /// A whole validator refuses only blocks that it has pruned. Blocks that were lost everywhere
    /// leave no honest validator whole, so they stay missing.
    fn abandon_pruned_history(&mut self) {
        if !self.chain.sync.history.has_refusals() {
            return;
        }
        let network = &self.context.network;
        let claims = (network.iter_validators()).filter_map(|peer| self.get_peer_claim(peer));
        if claims.filter(|claim| claim.is_whole).count() >= network.get_honest_threshold() {
            (self.chain.sync.history).abandon_refused(network.validator_count - 1);
        }
    }

    fn record_claim(&mut self, from: ValidatorIndex, claim: &HealthClaim) {
        self.health.record_claim(from, *claim);
        for message in self.twin.record_run(from, claim.run_id, self.context.now) {
            if (self.context.peers).charge_request(from, 0, self.context.now) {
                self.context.send(from, message);
            }
        }
    }

    pub(super) fn answer_health_query(
        &mut self,
        from: ValidatorIndex,
        claim: &HealthClaim,
        sent_at_ns: u64,
    ) -> Message {
        self.record_claim(from, claim);
        if let Some(certificate) = self.get_certificate_above(claim.network_height) {
            self.context.send(from, certificate);
        }
        Message::HealthAnswer {
            claim: Arc::new(self.create_claim()),
            query_run_id: claim.run_id,
            query_sent_at_ns: sent_at_ns,
        }
    }

    /// Returns whether the answer has confirmed this validator's height.
    pub(super) fn receive_health_answer(
        &mut self,
        from: ValidatorIndex,
        claim: &HealthClaim,
        query_run_id: RunId,
        query_sent_at_ns: u64,
    ) -> bool {
        self.record_claim(from, claim);
        let now = self.health.get_input_time();
        let was_confirmed = self.health.is_height_confirmed(now);
        let queried_at = Duration::from_nanos(query_sent_at_ns);
        if query_run_id == self.twin.run_id && queried_at <= self.context.now {
            self.health.record_answer(from, queried_at, claim);
        }
        !was_confirmed && self.health.is_height_confirmed(now)
    }

    pub(super) fn answer_twin_challenge(
        &mut self,
        from: ValidatorIndex,
        run_id: RunId,
    ) -> Option<Message> {
        let context = &self.context;
        (self.twin.admit_challenge(from, run_id, context.now)).then(|| {
            let statement = create_twin_statement(&context.network, context.index, run_id);
            let shares = Arc::new(self.signer.sign(&statement));
            Message::TwinProof { run_id, shares }
        })
    }

    pub(super) fn receive_twin_proof(
        &mut self,
        from: ValidatorIndex,
        run_id: RunId,
        shares: Arc<SignedShares>,
    ) {
        let context = &mut self.context;
        if self.twin.receive_proof(from, run_id, &shares, context.now) {
            context.start_job(Task::TwinProof(context.index, run_id, shares));
        }
    }

    /// An invalid proof is no offense, because peers relay proofs unverified.
    pub(super) fn complete_twin_check(&mut self, is_valid: bool) {
        if is_valid && !std::mem::replace(&mut self.twin.has_proof, true) {
            let view = self.consensus.get_view();
            self.context.emit(Event::TwinDetected { view });
        }
    }
}
