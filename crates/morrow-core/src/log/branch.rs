//! Keeps the log on one branch after a recovery.
//!
//! Any two blocks show whether they share a branch, but not which branch is current: a network can
//! be restored twice, and its clocks can have been wrong. So running members decide. A validator
//! ignores the blocks of every other branch, and stops if enough members show that its own is
//! abandoned. A log that ends before a fork fits both branches, so a starting validator follows
//! no peer until the *survey* of its peers' branches has ended.

use std::sync::Arc;
use std::time::Duration;

use morrow_crypto::Digest;
use morrow_types::{
    BranchPosition, Certificate, Checkpoint, Handover, Height, Message, Network, Offense, Subject,
    ValidatorIndex, ValidatorSet, View, hash_lane_indexes,
};

use super::jobs::start_report_check;
use super::state::Log;
use super::survey::BranchSurvey;
use crate::io::{Context, Event};
use crate::pacemaker::delays::RESEND_PERIOD;
use crate::sync::BranchReport;

impl Log {
    /// Returns the view and the proposal that the next block must name as its parent.
    pub fn get_tip_proposal(&self) -> (View, Digest) {
        (self.tip.view, self.tip.proposal)
    }

    /// Abandons all blocks above the tip, whose proposal a quorum has notarized again in `view`.
    pub fn apply_recovery(&mut self, io: &mut Context, view: View) {
        self.record_recovery(io);
        self.tip.view = view;
        self.sync.downloads.filter.recovery_height = Some(self.tip.height);
        self.certificates.split_off(&self.tip.height.plus(1));
        self.sync.network_height = self.sync.network_height.min(self.tip.height);
        self.sync.jump_height = None;
    }

    /// Returns whether a recovery resumes from the tip.
    pub fn is_tip_recovered(&self) -> bool {
        self.sync.downloads.filter.recovery_height == Some(self.tip.height)
    }

    /// Returns the message that proves the durable height to a peer.
    pub fn create_height_proof(&self) -> Option<Message> {
        let certified = self.get_durable_header()?;
        Some(if self.has_recovery {
            Message::DurableHeader(Arc::new(self.create_checkpoint()?))
        } else {
            Message::Certificate(Arc::new(certified.to_certificate()))
        })
    }

    /// Returns whether the network is known to have had a recovery.
    pub fn has_recovery(&self) -> bool {
        self.has_recovery
    }

    /// Returns whether a valid certificate may belong to an abandoned branch.
    pub fn may_have_branches(&self, io: &Context) -> bool {
        self.has_recovery || self.is_survey_open(io)
    }

    /// An isolated validator may reach only holders of an abandoned branch, so time alone does not
    /// end the survey. Any quorum includes an honest member that took part in the latest recovery.
    pub fn is_survey_open(&self, io: &Context) -> bool {
        self.survey.is_open(io, io.network.quorum - 1)
    }

    /// Records that `peer` has sent a message of any epoch.
    #[inline]
    pub fn record_contact(&mut self, network: &Network, peer: ValidatorIndex, now: Duration) {
        self.survey.record_contact(network, peer, now);
    }

    /// Returns whether a peer's durability certificate for `subject` counts only with its header.
    pub fn requires_header(&self, io: &Context, subject: &Subject) -> bool {
        self.may_have_branches(io)
            && (self.pending.iter()).all(|pending| pending.vote.subject != *subject)
    }

    fn is_report_pending(&self, peer: ValidatorIndex) -> bool {
        self.survey.next_check_at.contains_key(&peer)
            && !self.sync.downloads.filter.reports.contains_key(&peer)
    }

    /// Returns whether quorum - 1 of `responders` list the same recoveries. This validator may know
    /// no branch, so fewer could be as many abandoned holders as current ones.
    fn has_agreement(&self, io: &Context, responders: ValidatorSet) -> bool {
        let reports = &self.sync.downloads.filter.reports;
        let peers = responders.iter().filter(|it| !self.is_report_pending(*it));
        let get_branch_id =
            |report: &BranchReport| report.recoveries.get_branch_id(Height(u64::MAX));
        let mut branch_ids =
            Vec::from_iter(peers.map(|it| reports.get(&it).map_or(0, get_branch_id)));
        branch_ids.sort_unstable();
        (branch_ids.chunk_by(u64::eq)).any(|group| group.len() + 1 >= io.network.quorum)
    }

    /// Records that `peer` has shown its branch.
    pub fn record_responder(&mut self, io: &Context, peer: ValidatorIndex) {
        self.survey.responders.insert(peer);
        if self.is_survey_open(io) && self.has_agreement(io, self.survey.responders) {
            self.survey.is_complete = true;
        }
    }

    /// Forgets the members of the previous epoch. The survey starts again if it is needed.
    pub(super) fn reset_survey(&mut self, io: &Context) {
        self.sync.downloads.filter.reports.clear();
        self.survey = BranchSurvey::new(io, self.may_have_branches(io));
    }

    /// Returns whether the latest header of `peer` conflicts with this log.
    pub fn has_conflict_with(&self, peer: ValidatorIndex) -> bool {
        self.survey.conflicting_peers.contains(peer)
    }

    /// Returns this validator and the peers that have shown a log which fits its own. Once the log
    /// lists a recovery, only a header shows that, because a peer that missed the recovery sends none.
    pub fn get_eligible_witnesses(&self, io: &Context) -> ValidatorSet {
        let peers = match self.tip.clock.recoveries.iter_heights().next() {
            Some(_) => self.survey.header_senders,
            None => self.survey.responders,
        };
        let mut witnesses = peers.subtract(self.survey.conflicting_peers);
        witnesses.insert(io.index);
        witnesses
    }

    /// Returns whether `handover` is on the current branch. `responders` have answered the survey
    /// from a later epoch. `peer_count` known peers are certain to be running if that epoch is current.
    pub fn accepts_handover(
        &self,
        io: &Context,
        handover: &Handover,
        responders: ValidatorSet,
        peer_count: usize,
    ) -> bool {
        let is_open = self
            .survey
            .is_open(io, peer_count.min(io.network.quorum - 1));
        let (filter, header) = (&self.sync.downloads.filter, &handover.certified.header);
        (!is_open || self.has_agreement(io, responders))
            && !filter.is_handover_abandoned(
                &io.network,
                header,
                &handover.lane_indexes,
                responders,
            )
    }

    /// Returns the unverified certificate of the last `block` of `from`, if the log may follow it.
    pub fn receive_header(
        &mut self,
        io: &mut Context,
        from: ValidatorIndex,
        block: &Checkpoint,
    ) -> Option<Arc<Certificate>> {
        let header = &block.certified.header;
        if hash_lane_indexes(&block.lane_indexes) != header.lanes_digest {
            io.blame(from, Offense::InvalidBlock);
            return None;
        }
        self.check_report(io, from, block);
        let filter = &self.sync.downloads.filter;
        let may_follow = !self.is_survey_open(io)
            && !filter.is_abandoned(&io.network, header, &block.lane_indexes);
        may_follow.then(|| Arc::new(block.certified.to_certificate()))
    }

    /// A report that can stop the validator or exclude a block counts only once a verified block
    /// shows that its branch exists.
    fn check_report(&mut self, io: &mut Context, from: ValidatorIndex, block: &Checkpoint) {
        let (network, downloads) = (&io.network, &self.sync.downloads);
        let position =
            BranchPosition::from_block(network, &block.certified.header, &block.lane_indexes);
        // The handover into the current epoch can be above the tip, or precede many recoveries.
        let handover = (downloads.handover.iter())
            .map(|it| BranchPosition::from_block(network, &it.certified.header, &it.lane_indexes))
            .filter(|it| !position.recoveries.is_block_undecidable(it));
        let mut own_blocks = handover.chain([self.tip.to_position()]);
        let report = BranchReport {
            has_conflict: own_blocks.any(|own| own.conflicts_with(&position)),
            recoveries: position.recoveries,
        };
        self.survey.header_senders.insert(from);
        if report.has_conflict {
            self.survey.conflicting_peers.insert(from);
        } else {
            self.survey.conflicting_peers.remove(from);
        }
        if (!report.has_conflict && report.recoveries == self.tip.clock.recoveries)
            || downloads.filter.reports.values().any(|it| *it == report)
        {
            return self.record_report(io, from, position.height, report);
        }
        let next_check_at = self.survey.next_check_at.entry(from).or_default();
        if io.now >= *next_check_at && !io.peers.is_penalized(from, Offense::InvalidBlock, io.now) {
            *next_check_at = io.now + io.get_delay(RESEND_PERIOD);
            start_report_check(io, from, block.certified, report);
        }
    }

    /// Stops the validator if its log is abandoned. `height` is the last one of `from`.
    ///
    /// An abandoned branch can have 2f reporters: f hostile ones, and f that missed the recovery. So
    /// fewer than a quorum count only if they prove a recovery that follows all of this log's.
    pub(super) fn record_report(
        &mut self,
        io: &mut Context,
        from: ValidatorIndex,
        height: Height,
        report: BranchReport,
    ) {
        let has_conflict = report.has_conflict;
        let proves_recovery = report.recoveries.iter_heights().next().is_some();
        self.sync.downloads.filter.reports.insert(from, report);
        self.record_responder(io, from);
        let reports = &self.sync.downloads.filter.reports;
        let threshold = io.network.get_honest_threshold();
        let conflicts = reports.values().filter(|it| it.has_conflict);
        let own_recoveries = &self.tip.clock.recoveries;
        let successors =
            (conflicts.clone()).filter(|it| it.recoveries.extends_history(own_recoveries));
        if has_conflict
            && (successors.count() >= threshold || conflicts.count() >= io.network.quorum)
        {
            let height = height.min(self.tip.height);
            io.emit(Event::Diverged { height });
        } else if proves_recovery || reports.len() >= threshold {
            self.record_recovery(io);
        }
    }
}

#[cfg(test)]
mod tests {
    use morrow_crypto::Model;
    use morrow_types::{
        CertifiedHeader, ClockState, Configuration, Genesis, LogHeader, Parameters, Restored,
        get_base_index,
    };

    use super::*;
    use crate::io::Now;

    /// Returns the uncertified block of epoch 1 at `height`, after recoveries at `recovery_heights`.
    fn create_block(io: &Context, height: u64, recovery_heights: &[u64]) -> Checkpoint {
        let (mut clock, mut lane_indexes) = (ClockState::default(), vec![get_base_index(1); 4]);
        for &height in recovery_heights {
            (clock.recoveries).add_recovery(Height(height), &Digest([height as u8; 32]));
        }
        clock.encode(&mut lane_indexes);
        let header = LogHeader {
            height: Height(height),
            view: View::from_epoch(1).plus(height),
            timestamp_ms: height,
            proposal: Digest::ZERO,
            previous: Digest::ZERO,
            first_sequence: 1,
            transfer_count: 0,
            transfer_bytes: 0,
            transfers_root: Digest::ZERO,
            lanes_digest: hash_lane_indexes(&lane_indexes),
        };
        let certificate = io.network.initial_seed;
        Checkpoint {
            certified: CertifiedHeader {
                header,
                certificate,
            },
            lane_indexes,
        }
    }

    /// Returns an empty log, a handover at height 25 after recoveries at `recovery_heights`, and the
    /// last block of a branch with 17 recoveries, at the heights 10, 20, 30 and so on.
    fn create_log(recovery_heights: &[u64]) -> (Context, Log, Handover, Checkpoint) {
        let (genesis, _) = Genesis::deal::<Model>(4, 3, Parameters::default(), [7; 32]);
        let (network, index) = (genesis.to_network(), ValidatorIndex(0));
        let mut io = Context::new(network, index, [0; 32], Duration::ZERO, Now::default());
        let log = Log::new(&mut io, &mut Restored::default(), None, Default::default());
        let block = create_block(&io, 25, recovery_heights);
        let handover = Handover {
            certified: block.certified,
            lane_indexes: block.lane_indexes,
            configuration: Arc::new(Configuration::from_genesis(&genesis)),
            earlier_links: Vec::new(),
        };
        let last_block = create_block(&io, 200, &Vec::from_iter((10..=170).step_by(10)));
        (io, log, handover, last_block)
    }

    #[test]
    fn peer_that_has_evicted_the_branch_of_the_handover_has_no_conflict() {
        for (recovery_heights, is_abandoned) in [(&[10, 20][..], false), (&[], true), (&[9], true)]
        {
            let (mut io, mut log, handover, last_block) = create_log(recovery_heights);
            log.add_handover(&io, &handover);
            log.receive_header(&mut io, ValidatorIndex(1), &last_block);
            assert_eq!(log.has_conflict_with(ValidatorIndex(1)), is_abandoned);
        }
    }

    #[test]
    fn download_of_an_excluded_handover_keeps_its_failures() {
        let (mut io, mut log, handover, last_block) = create_log(&[10, 20]);
        let (height, peers) = (handover.certified.header.height, (1..4).map(ValidatorIndex));
        log.add_handover(&io, &handover);
        let report = BranchReport {
            recoveries: ClockState::decode(&io.network, &last_block.lane_indexes).recoveries,
            has_conflict: false,
        };
        for peer in peers.clone() {
            log.record_report(&mut io, peer, Height(200), report.clone());
        }
        let downloads = &mut log.sync.downloads;
        for expected_count in 1..=3 {
            downloads.update(&mut io, &[height], true);
            for peer in peers.clone() {
                downloads.receive_unavailable(peer, height);
            }
            downloads.update(&mut io, &[height], true);
            assert!(downloads.take_block(|_| true).is_none());
            assert_eq!(downloads.get_failure_count(height), expected_count);
        }
    }

    #[test]
    fn empty_log_accepts_a_handover_of_an_evicted_branch_if_its_peers_are_in_a_later_epoch() {
        for (recovery_heights, is_abandoned) in [(&[10, 20][..], false), (&[], true), (&[9], true)]
        {
            let (mut io, mut log, handover, last_block) = create_log(recovery_heights);
            let peers = ValidatorSet::from_iter((1..4).map(ValidatorIndex));
            let report = BranchReport {
                recoveries: ClockState::decode(&io.network, &last_block.lane_indexes).recoveries,
                has_conflict: false,
            };
            for peer in peers.iter() {
                log.record_report(&mut io, peer, Height(200), report.clone());
            }
            assert!(!log.accepts_handover(&io, &handover, ValidatorSet::default(), 2));
            assert_eq!(
                log.accepts_handover(&io, &handover, peers, 2),
                !is_abandoned
            );
        }
    }
}
