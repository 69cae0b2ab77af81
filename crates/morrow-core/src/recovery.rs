//! Resumes the log after more than f validators have lost state.
//!
//! The vote logs that remain can end below or above the stored blocks, and forgotten certificates
//! stay valid. So a quorum notarizes the proposal of the last durable block again, in a *recovery
//! view* far above every view in use. Consensus continues from that notarization, and all forgotten
//! certificates are obsolete.
//!
//! A validator that has voted for a recovery sequences no successor from an earlier view. So the
//! notarization and a new durability certificate of the abandoned branch cannot both form.

use std::time::Duration;

use morrow_types::{Height, Subject, View};

use crate::consensus::Consensus;
use crate::io::{Context, DeltaPercent};
use crate::log::Log;
use crate::tally::Tally;
use crate::voting::{Restart, TipRelation};

/// How long peers get to supply a later block, before a validator votes to resume without it or
/// reports it as missing.
pub(crate) const MISSING_BLOCK_TIMEOUT: DeltaPercent = DeltaPercent(3000);
/// The last recoveries of an epoch need a flag, so that moves leave room for a real loss of state.
const RESERVED_RECOVERY_COUNT: usize = 8;

#[derive(Default)]
pub(crate) struct Recovery {
    /// The operator accepts the loss of the finalized blocks above this height.
    pub discard_height: Option<Height>,
    /// The recovery view that has deserved a vote since the given time.
    candidate: Option<(View, Duration)>,
}

/// Returns the view in which the network would resume from the last sequenced block.
pub(crate) fn get_recovery_view(consensus: &Consensus, log: &Log) -> Option<View> {
    let view = consensus.get_view().max(log.get_tip_proposal().0);
    view.get_recovery_view(log.get_sequenced_height())
}

/// Returns the number of recoveries that the epoch has room for, if all of them are reserved.
pub(crate) fn count_reserved_recoveries(consensus: &Consensus, log: &Log) -> Option<usize> {
    let views = std::iter::successors(get_recovery_view(consensus, log), |view| {
        view.get_recovery_view(Height(0))
    });
    Some(views.count()).filter(|count| *count <= RESERVED_RECOVERY_COUNT)
}

pub(crate) fn get_tip_relation(consensus: &Consensus, log: &Log) -> TipRelation {
    let tip = log.get_tip_proposal();
    if consensus.voter.find_recovery_vote(tip).is_some() {
        TipRelation::RecoveryPending
    } else if consensus.get_view() <= tip.0 {
        TipRelation::Unresolved
    } else if log.is_tip_recovered() {
        TipRelation::Recovered(tip.0)
    } else {
        TipRelation::Passed
    }
}

impl Recovery {
    /// Casts the recovery vote once its conditions have held for [`MISSING_BLOCK_TIMEOUT`].
    pub fn advance(
        &mut self,
        io: &mut Context,
        consensus: &mut Consensus,
        log: &Log,
        restart: &Restart,
        tally: &Tally,
    ) {
        let previous = self.candidate.take();
        let (Some(view), Some((tip_view, proposal))) = (
            get_recovery_view(consensus, log),
            log.get_sequencing_parent(io),
        ) else {
            return;
        };
        let (height, voter) = (log.get_synced_height(), &consensus.voter);
        let is_behind = log.sync.network_height > height;
        let has_successor = is_behind || consensus.store.get_finalized_view() > tip_view;
        let is_permitted = if restart.accepts_lost_votes {
            restart.has_required_answers(io, voter, consensus.get_view())
        } else {
            restart.is_network_copied(io, voter, consensus.get_view())
                && count_reserved_recoveries(consensus, log).is_none()
        };
        let is_requested = is_permitted
            && match (self.discard_height == Some(height), has_successor) {
                (true, true) => !is_behind || log.is_next_block_refused(),
                (true, false) => !log.is_tip_recovered(),
                (false, true) => false,
                (false, false) => voter.get_vote_floor().is_none(),
            };
        // One of f + 1 voters is honest, so the recovery is permitted.
        let voters = tally.get_voters(&Subject::Notarize { view, proposal });
        let may_join = !has_successor && voters.len() >= io.network.get_honest_threshold();
        if log.get_sequenced_height() > height || !(is_requested || may_join) {
            return;
        }
        let candidate = previous.filter(|(other, _)| *other == view);
        let (_, since) = *self.candidate.insert(candidate.unwrap_or((view, io.now)));
        if io.now >= since + io.get_delay(MISSING_BLOCK_TIMEOUT) {
            self.discard_height = None;
            consensus.voter.cast_recovery_vote(io, view, proposal);
        }
    }
}
