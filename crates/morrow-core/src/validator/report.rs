//! Builds the status snapshot.

use std::sync::Arc;
use std::time::Duration;

use morrow_crypto::Digest;
use morrow_types::Subject;

use super::state::Validator;
use crate::health::DUPLICATE_INSTANCE_REPORT_PERIOD;
use crate::io::Now;
use crate::io::TableSizes;
use crate::status::{FlowStatus, Participation, PeerStatus, Status};

impl Validator {
    /// Returns a snapshot. The epoch manager adds what it knows about changes.
    pub fn get_status(&self, clocks: Now) -> Status {
        let (now, history) = (clocks.monotonic, &self.log.sync.history);
        let is_network_height_known = self.health.is_network_height_known(clocks);
        let missing_block_count = self
            .count_missing_blocks(clocks)
            .max(u64::from(!self.has_retained_history(clocks)));
        let (io, view) = (&self.io, self.consensus.get_view());
        let get_age_ms = |time: Duration| now.saturating_sub(time).as_millis() as u64;
        let voters = [
            Subject::Notarize {
                view,
                proposal: Digest::ZERO,
            },
            Subject::Nullify { view },
            Subject::Endorse {
                view,
                rank: 0,
                proposal: Digest::ZERO,
            },
            Subject::Close { view, rank: 0 },
        ]
        .map(|subject| self.tally.get_voters(&subject));
        let stored_voters = self
            .log
            .get_awaited_subject()
            .map(|subject| self.tally.get_voters(&subject));
        let budgets = self.lanes.get_table().get_budgets();
        let ordered_indexes = self.lanes.get_table().list_ordered_indexes();
        let own_claim = Arc::new(self.create_claim());
        let peer_statuses = io.network.iter_validators().map(|peer| PeerStatus {
            silent_ms: io
                .peers
                .get_idle_time(peer, now)
                .map(|silence| silence.as_millis() as u64),
            has_voted: !io.peers.is_suspect(peer)
                && !io.is_inactive(peer)
                && voters.iter().any(|voters| voters.contains(peer)),
            has_stored: !io.peers.is_suspect(peer)
                && stored_voters.is_some_and(|voters| voters.contains(peer)),
            is_healthy: is_network_height_known
                && self
                    .get_peer_claim(peer)
                    .is_some_and(|claim| claim.is_voting && claim.is_recovered),
            quorum_completion_count: self.tally.get_completion_count(peer),
            is_timely: own_claim.timely_voters.contains(peer),
            claim: if peer == io.index {
                Some(Arc::clone(&own_claim))
            } else {
                self.get_peer_claim(peer).cloned()
            },
            claim_age_ms: self.health.get_claim_time(peer).map(get_age_ms),
            is_skipped: self.pacemaker.is_listed(peer),
            offenses: io.peers.get_offenses(peer),
            lane_ordered_index: ordered_indexes[peer.as_usize()],
            lane_pending_bytes: budgets.get_held_bytes(peer),
            lane_window_bytes: budgets.get_window_cost(peer),
            lane_guaranteed_bytes_per_second: budgets.get_guaranteed_rate(peer),
            lane_budget_bytes_per_second: budgets.get_rate(peer),
            lane_usage_bytes_per_second: budgets.get_usage(peer),
        });
        let view_timeout = self.pacemaker.get_timing().view_timeout;
        let change = &self.configuration.change;
        let mut peers = vec![PeerStatus::default(); change.next_member_id.as_usize()];
        for (member, status) in change.members.iter().zip(peer_statuses) {
            peers[member.id.as_usize()] = status;
        }
        Status {
            index: change.get_member_id(io.index),
            participation: Participation::Member,
            epoch: io.network.get_epoch(),
            members: change.iter_member_ids().collect(),
            quorum: io.network.quorum,
            unconfirmed_members: Vec::new(),
            is_epoch_outdated: false,
            packages: Vec::new(),
            view,
            leader: Some(change.get_member_id(self.consensus.get_leader())),
            is_guarded: self.consensus.is_guarded(),
            mode: self.pacemaker.get_mode(io),
            backoff_ms: (self.pacemaker.get_delay(io, view_timeout) - io.get_delay(view_timeout))
                .as_millis() as u64,
            delay_estimate_ms: self.pacemaker.get_delay_estimate(io).as_millis() as u64,
            quorum_round_trip_ms: (self.pacemaker.get_quorum_round_trip(io))
                .map(|time| time.as_millis() as u64),
            flow: FlowStatus {
                upload_bytes_per_second: budgets.get_total_rate(),
                credit_bytes_per_second: budgets.get_allowance().network_rate,
                data_usage_bytes_per_second: budgets.get_total_usage(),
                retained_bytes: self.lanes.get_retained_bytes(),
                is_work_divided: self.lanes.is_work_divided(),
                is_too_slow: self.pacemaker.is_too_slow(io),
            },
            table_sizes: TableSizes {
                round_count: self.tally.count_rounds(),
                proposal_count: self.consensus.store.count_proposals(),
                ..self.lanes.get_table_sizes()
            },
            next_timer: io.get_next_timer().1,
            view_duration_ms: get_age_ms(self.pacemaker.get_entered_at()),
            finalized_view: self.consensus.store.get_finalized_view(),
            missing_finalized_view: self.find_missing_finalized_view(),
            needs_generation: self.needs_generation(),
            finalized_height: self.log.get_sequenced_height(),
            durable_height: self.log.get_durable_height(),
            durable_age_ms: self.log.get_durable_at().map(get_age_ms),
            network_height: self.log.sync.network_height,
            is_network_height_known,
            lacks_batch_storage: self.lacks_batch_storage(),
            // The last block of a validator that is behind says nothing about a jump.
            unconfirmed_time: (io.clock)
                .find_unconfirmed_time(&io.network, self.log.get_network_clock_ms())
                .filter(|_| self.is_caught_up(clocks)),
            confirmation_age_ms: (self.health.get_confirmation_age(clocks))
                .map(|age| age.as_millis() as u64),
            is_caught_up: self.is_caught_up(clocks),
            has_retained_history: missing_block_count == 0,
            is_recovered: self.is_recovered(clocks),
            has_history: self.has_history(clocks),
            has_lost_reports: !self.have_lost_reports_expired(),
            missing_block_count,
            unavailable_block_count: history.count_unavailable(&io.network),
            pruned_block_count: history.get_pruned_count(&io.network),
            unavailable_gaps: history.list_unavailable_gaps(&io.network),
            healthy_peer_count: peers.iter().filter(|peer| peer.is_healthy).count(),
            voting: self.get_voting_state(),
            has_duplicate_instance: (self
                .restart
                .get_duplicate_instance_time()
                .max(self.duplicate_instance.proven_at))
            .is_some_and(|time| now < time + DUPLICATE_INSTANCE_REPORT_PERIOD),
            pending_transfer_count: self.lanes.count_pending_transfers(),
            credit: self.lanes.get_credit(io, self.can_admit()),
            window_key_count: self.log.get_window_key_count(),
            offenders: change
                .iter_member_ids()
                .filter(|peer| !peers[peer.as_usize()].offenses.is_empty())
                .collect(),
            peers,
        }
    }
}
