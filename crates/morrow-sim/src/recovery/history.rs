//! Records what honest members send and store, and checks the promises of a recovery against it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use morrow_core::{Event, MemberOutput, Output, elect_committee};
use morrow_crypto::Digest;

use morrow_types::{
    CertifiedHeader, Generation, Height, LogVerifier, MemberId, Message, Network, Subject,
    TransferKey, View,
};
use serde::Serialize;

use super::archives::Source;

/// A promise of a recovery, named after its violation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum RecoveryCheck {
    /// One generation has two blocks at a height, or an honest log is no valid chain.
    Fork,
    /// A quorum had current data, and the generation lacks a block that hostile members can certify.
    LostBlock,
    /// The new genesis file accepts an abandoned block.
    AbandonedBlockVerifies,
    /// The generation starts before an abandoned block's time, so expired ids revive.
    TimeReversed,
    /// An honest member votes in a view in which it had voted before it lost its disk.
    ForgottenVote,
    /// The first leader does not follow from the certificate of the generation's first block.
    ChosenLeader,
    /// A log has a transfer twice.
    DuplicateTransfer,
    /// An archive gives a withdrawn receipt, a false expiry or a wrong count.
    WrongArchiveAnswer,
    /// The honest operators approve no generation, or it makes no blocks.
    Stall,
}

/// The first failure of one check.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs)]
pub struct RecoveryViolation {
    pub check: RecoveryCheck,
    pub message: String,
}

/// A generation is identified by the number of its predecessors.
pub(super) struct History {
    pub violations: Vec<RecoveryViolation>,
    pub abandoned_block_count: u64,
    pub replaced_key_count: usize,
    pub archive_answer_count: u64,
    /// The blocks of all generations that have ordered each transfer.
    ordering_blocks: BTreeMap<TransferKey, BTreeSet<(usize, Height)>>,
    network: Network,
    /// By generation and height.
    blocks: BTreeMap<(usize, Height), CertifiedHeader>,
    /// By generation, height and header digest.
    stored_voters: BTreeMap<(usize, Height, Digest), BTreeSet<MemberId>>,
    /// By member and generation: the highest view with a vote, now and before the last loss.
    voted_views: BTreeMap<(MemberId, usize), (View, View)>,
    /// By generation and epoch.
    first_leaders: BTreeMap<(usize, u64), MemberId>,
}

impl History {
    pub fn new(network: &Network) -> Self {
        Self {
            violations: Vec::new(),
            abandoned_block_count: 0,
            replaced_key_count: 0,
            archive_answer_count: 0,
            ordering_blocks: BTreeMap::new(),
            network: *network,
            blocks: BTreeMap::new(),
            stored_voters: BTreeMap::new(),
            voted_views: BTreeMap::new(),
            first_leaders: BTreeMap::new(),
        }
    }

    pub fn add_violation(&mut self, check: RecoveryCheck, message: String) {
        if self.violations.iter().all(|it| it.check != check) {
            self.violations.push(RecoveryViolation { check, message });
        }
    }

    /// Returns the block with the transfer of `key`, in the log that `verifier` accepts.
    pub fn find_ordering_block(
        &self,
        key: TransferKey,
        verifier: &LogVerifier,
    ) -> Option<CertifiedHeader> {
        let mut blocks = self
            .ordering_blocks
            .get(&key)?
            .iter()
            .map(|it| self.blocks[it]);
        blocks.find(|it| verifier.verify_certified(it).is_ok())
    }

    pub fn count_transfers(&self, heights: Range<Height>, verifier: &LogVerifier) -> u64 {
        let find_header = |height| {
            let mut blocks = (0..=super::DISASTER_COUNT)
                .filter_map(|generation| self.blocks.get(&(generation, height)));
            Some(
                blocks
                    .find(|it| verifier.verify_certified(it).is_ok())?
                    .header,
            )
        };
        (find_header(heights.start).zip(find_header(heights.end.minus(1))))
            .map_or(0, |(first, last)| {
                last.get_next_sequence() - first.first_sequence
            })
    }

    pub fn observe_loss(&mut self, member: MemberId, generation: usize) {
        let (highest, forgotten) = self.voted_views.entry((member, generation)).or_default();
        *forgotten = *highest;
    }

    pub fn observe_output(&mut self, member: MemberId, generation: usize, output: &MemberOutput) {
        match output {
            Output::Broadcast(envelope) => {
                if let Message::Vote(vote) = &envelope.message {
                    self.observe_vote(member, generation, vote.subject);
                }
            }
            Output::Durable { block, .. } => {
                let height = block.certified.header.height;
                for transfer in block.body.iter() {
                    (self
                        .ordering_blocks
                        .entry(transfer.compute_key())
                        .or_default())
                    .insert((generation, height));
                }
                if *self
                    .blocks
                    .entry((generation, height))
                    .or_insert(block.certified)
                    != block.certified
                {
                    let message =
                        format!("generation {generation} has two blocks at height {height}");
                    self.add_violation(RecoveryCheck::Fork, message);
                }
            }
            Output::Event(Event::Diverged { height }) => {
                let message = format!("member {member} reports a fork at height {height}");
                self.add_violation(RecoveryCheck::Fork, message);
            }
            Output::Event(Event::EnteredView { view, leader, .. }) if view.get_offset() == 1 => {
                self.first_leaders
                    .insert((generation, view.get_epoch()), *leader);
            }
            _ => {}
        }
    }

    fn observe_vote(&mut self, member: MemberId, generation: usize, subject: Subject) {
        if let Subject::Stored { height, header } = subject {
            (self
                .stored_voters
                .entry((generation, height, header))
                .or_default())
            .insert(member);
        }
        let (highest, forgotten) = self.voted_views.entry((member, generation)).or_default();
        if let Some(view) = subject.get_view() {
            *highest = view.max(*highest);
            if view <= *forgotten {
                let message = format!("member {member} votes in view {view} again after a loss");
                self.add_violation(RecoveryCheck::ForgottenVote, message);
            }
        }
    }

    /// Checks what `generation` does to the blocks of `parent`. `verifier` is that of the new genesis file.
    pub fn check_generation(
        &mut self,
        parent: usize,
        generation: &Generation,
        verifier: &LogVerifier,
        is_lossless: bool,
    ) {
        let first_height = generation.get_kept_height().plus(1);
        let table = verifier.get_table();
        let [kept_key, next_key] =
            [first_height.minus(1), first_height].map(|it| table.get_row(it).group_key);
        self.replaced_key_count += usize::from(kept_key != next_key);
        let blocks = self
            .blocks
            .range((parent, first_height)..(parent + 1, Height(0)));
        for block in Vec::from_iter(blocks.map(|(_, block)| *block)) {
            let message = format!("the abandoned block at height {}", block.header.height);
            self.abandoned_block_count += 1;
            if verifier.verify_certified(&block).is_ok() {
                self.add_violation(RecoveryCheck::AbandonedBlockVerifies, message);
            } else if block.header.timestamp_ms >= generation.min_timestamp_ms {
                self.add_violation(RecoveryCheck::TimeReversed, message);
            }
        }
        let hostile_count = self.network.get_thresholds().get_fault_count();
        let lost = self
            .stored_voters
            .iter()
            .find(|((voted_in, height, _), voters)| {
                *voted_in == parent
                    && *height >= first_height
                    && voters.len() + hostile_count >= self.network.quorum
            });
        if let Some(((_, height, _), _)) = lost.filter(|_| is_lossless) {
            self.add_violation(
                RecoveryCheck::LostBlock,
                format!("height {height} may have receipts"),
            );
        }
    }

    /// Checks the stored log of an honest member in `generation`, whose document is `document`.
    pub fn check_log(
        &mut self,
        generation: usize,
        document: &Generation,
        source: &Source,
        verifier: &LogVerifier,
    ) {
        let change = &document.configuration.change;
        let (mut previous, mut keys) = (self.network.id, BTreeSet::new());
        for height in (1..=source.blocks.get_height().0).map(Height) {
            let chunk = source.iter_chunks(height).next().filter(|it| {
                it.certified.header.previous == previous
                    && verifier.verify_certified(&it.certified).is_ok()
            });
            let Some(chunk) = chunk else {
                let message = format!("a stored log has no valid block at height {height}");
                return self.add_violation(RecoveryCheck::Fork, message);
            };
            previous = chunk.certified.header.compute_digest();
            if !chunk
                .transfers
                .iter()
                .all(|it| keys.insert(it.compute_key()))
            {
                self.add_violation(
                    RecoveryCheck::DuplicateTransfer,
                    format!("at height {height}"),
                );
            }
            if height == document.get_kept_height().plus(1)
                && let Some(leader) = self.first_leaders.get(&(generation, change.epoch))
                && elect_committee(
                    &chunk.certified.certificate,
                    self.network.validator_count,
                    1,
                ) != Vec::from_iter(change.find_index(*leader))
            {
                self.add_violation(
                    RecoveryCheck::ChosenLeader,
                    format!("member {leader} leads first"),
                );
            }
        }
    }
}
