//! `withhold-batches`: hostile lanes get data ordered that many validators lack, and the members
//! claim to hold it and never serve it. No receipt is issued until every honest validator has it.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use morrow_core::{Event, encode_fragments};
use morrow_types::{
    Batch, BatchId, DurableBlock, Fragment, MAX_BATCH_BYTES, MerkleTree, Message, Proposal,
    ValidatorIndex, ValidatorSet, hash_leaf,
};

use super::Attack;
use crate::Parameter;
use crate::false_answers::FalseAnswers;
use crate::lane::{HostileLane, alter_amount, forge_fragment, insert_tip};
use crate::member::Member;
use crate::reports::report_jointly;
use crate::withholding::Withholding;

/// With this many transfers in each batch, a chain is near a lane's window at n = 150.
const LARGE_BATCH_TRANSFERS: usize = 180;
/// Of each 64 views, those that can have such a chain. A simulation keeps n copies of it in memory.
const LARGE_VIEWS: Range<u64> = 8..12;
/// How much longer a leader waits for the reports of such a chain, in percent of Δ.
const LARGE_REPORT_WAIT: u32 = 110;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Tactic {
    /// A long chain goes to a minimal quorum, so that an honest leader orders it.
    Partial,
    /// A hostile leader orders a long chain that a minimal quorum holds.
    Scarce,
    /// `Scarce`, with as much data as a validator accepts.
    Large,
    /// Each half of the validators gets another batch for the same index.
    Fork,
    /// A hostile leader proposes a batch that every member reports and nobody holds.
    Missing,
    /// A batch has an invalid signature.
    Invalid,
    /// The fragments under one root are not the encoding of one batch.
    Fragments,
    /// The fragments under one root name different batch indexes.
    Indexes,
    /// A batch goes to the leader alone, who waits for its reports.
    LeaderBatch,
    /// So does a shard of the greatest length, which claims the highest batch index.
    LeaderShard,
}

impl Tactic {
    pub const ALL: &[Self] = &[
        Self::Partial,
        Self::Scarce,
        Self::Large,
        Self::Fork,
        Self::Missing,
        Self::Invalid,
        Self::Fragments,
        Self::Indexes,
        Self::LeaderBatch,
        Self::LeaderShard,
    ];
}

pub(super) struct WithholdBatches {
    tactics: &'static [Tactic],
    withholding: Withholding,
    lane: HostileLane,
    answers: FalseAnswers,
    deadline: Duration,
}

impl WithholdBatches {
    pub fn new(tactics: &'static [Tactic]) -> Self {
        Self {
            tactics,
            withholding: Withholding::default(),
            lane: HostileLane::default(),
            answers: FalseAnswers::default(),
            deadline: Duration::MAX,
        }
    }

    fn draw_tactic(&self, member: &Member) -> Tactic {
        member.draw_shared("withhold-batches", member.view.0, self.tactics)
    }

    fn is_large(&self, member: &Member) -> bool {
        self.draw_tactic(member) == Tactic::Large && LARGE_VIEWS.contains(&(member.view.0 % 64))
    }

    /// Sends a new chain to the honest validators among `holders`, and has every member report it.
    fn send_chain(&self, member: &mut Member, holders: ValidatorSet, length: usize) -> BatchId {
        let is_large = self.is_large(member);
        let transfer_count = if is_large { LARGE_BATCH_TRANSFERS } else { 1 };
        let contents: Vec<_> = (0..length)
            .map(|_| self.lane.draw_transfers(member, transfer_count))
            .collect();
        let chain = self.lane.create_chain(member, contents);
        let (holders, tip) = (
            holders.subtract(member.coalition.members),
            chain[length - 1].id,
        );
        for batch in chain {
            member.send(holders, Message::Batch(batch));
        }
        report_falsely(member, tip);
        tip
    }

    fn send_proposal(&self, member: &mut Member, rank: u8, mut proposal: Arc<Proposal>) {
        let tip = match self.draw_tactic(member) {
            Tactic::Scarce | Tactic::Large => {
                member.count_action("scarce-chain");
                self.send_chain(
                    member,
                    member.draw_minimal_quorum(member.view),
                    member.get_count(Parameter::ChainLength),
                )
            }
            Tactic::Missing => {
                let digest = member.draw_digest();
                let tip = self.lane.get_missing_tip(member, digest);
                member.count_action("missing-batch");
                report_falsely(member, tip);
                tip
            }
            _ => return member.broadcast(Message::Propose { rank, proposal }),
        };
        insert_tip(&mut proposal, tip);
        let mut time = member.now.monotonic + member.get_duration(Parameter::ReportWait);
        if self.is_large(member) {
            time += member.get_delay(LARGE_REPORT_WAIT);
        }
        member.send_at(
            time,
            member.coalition.everyone,
            Message::Propose { rank, proposal },
        );
    }
}

fn report_falsely(member: &mut Member, tip: BatchId) {
    member.count_action("false-report");
    report_jointly(member, &[tip], member.coalition.honest);
}

/// Half of the shards come from each of two batches, so a validator decodes either or neither.
fn send_mixed_fragments(member: &mut Member, batches: [&Batch; 2]) -> Option<()> {
    let [first, second] = batches.map(|batch| encode_fragments(&member.network, batch));
    let mut fragments = first?;
    for (fragment, other) in fragments
        .iter_mut()
        .zip(second?)
        .skip(member.network.quorum)
    {
        fragment.data = other.data;
    }
    let tree = MerkleTree::new(
        fragments
            .iter()
            .map(|fragment| hash_leaf(&fragment.data))
            .collect(),
    );
    for mut fragment in fragments {
        let path = tree.get_path(fragment.index.as_usize());
        (fragment.root, fragment.path) = (tree.get_root(), path);
        send_fragment(member, fragment);
    }
    Some(())
}

/// A minimal quorum is told the true batch index, and the others a higher one.
fn send_mixed_indexes(member: &mut Member, batch: &Batch, quorum: ValidatorSet) -> Option<()> {
    for mut fragment in encode_fragments(&member.network, batch)? {
        fragment.batch.index += u64::from(!quorum.contains(fragment.index));
        send_fragment(member, fragment);
    }
    Some(())
}

fn send_fragment(member: &mut Member, fragment: Fragment) {
    let (to, message) = (fragment.index, Message::Fragment(Arc::new(fragment)));
    if to == member.index {
        member.broadcast(message)
    } else {
        member.send_to(to, message)
    }
}

impl Attack for WithholdBatches {
    fn takes_submissions(&self) -> bool {
        false
    }

    fn intercept_receive(
        &mut self,
        member: &mut Member,
        from: ValidatorIndex,
        message: &Message,
    ) -> bool {
        // A false answer exposes its sender, whereas silence costs the peer a timeout.
        let is_answered = self.tactics.len() > 1
            && member.index == member.coalition.coordinator
            && self.answers.answer_request(member, from, message);
        !is_answered && Withholding::is_passed(member, from, message)
    }

    fn intercept_send(&mut self, member: &mut Member, to: ValidatorSet, message: Message) {
        match message {
            Message::Propose { rank, proposal } => self.send_proposal(member, rank, proposal),
            _ => self.withholding.filter_send(member, to, message),
        }
    }

    fn observe_event(&mut self, member: &mut Member, event: &Event) {
        if let Event::EnteredView { view, .. } = *event
            && member.draw_lane_owner(view) == member.index
        {
            self.deadline = member.get_time_before_tick(Parameter::ChainLead);
        }
    }

    fn observe_block(&mut self, member: &mut Member, block: &DurableBlock) {
        self.lane.observe_block(member, block);
        self.answers.observe_block(block);
    }

    fn get_deadline(&self) -> Duration {
        self.deadline
    }

    fn handle_deadline(&mut self, member: &mut Member) {
        self.deadline = Duration::MAX;
        let quorum = member.draw_minimal_quorum(member.view);
        let transfers = self.lane.draw_transfers(member, 3);
        match self.draw_tactic(member) {
            Tactic::Partial => {
                member.count_action("partial-chain");
                self.send_chain(member, quorum, member.get_count(Parameter::ChainLength));
            }
            Tactic::Fork => {
                member.count_action("forked-lane");
                self.send_chain(member, quorum, 2);
                self.send_chain(member, member.coalition.honest.subtract(quorum), 3);
            }
            Tactic::Invalid => {
                let batch = self.lane.create_batch(member, alter_amount(&transfers));
                member.count_action("invalid-batch");
                report_falsely(member, batch.id);
                member.send(member.coalition.honest, Message::Batch(batch));
            }
            Tactic::Fragments => {
                let batches = [(); 2].map(|()| self.lane.create_batch(member, transfers.clone()));
                member.count_action("inconsistent-fragments");
                send_mixed_fragments(member, [&batches[0], &batches[1]]);
            }
            Tactic::Indexes => {
                let batch = self.lane.create_batch(member, transfers);
                member.count_action("inconsistent-indexes");
                send_mixed_indexes(member, &batch, quorum);
            }
            _ if member.is_colluder(member.leader) => {}
            Tactic::LeaderBatch => {
                let transfers = self.lane.draw_transfers(member, LARGE_BATCH_TRANSFERS);
                let batch = self.lane.create_batch(member, transfers);
                member.count_action("leader-only-batch");
                member.send_to(member.leader, Message::Batch(batch));
            }
            Tactic::LeaderShard => {
                let byte_count = MAX_BATCH_BYTES / member.network.quorum;
                let shard = forge_fragment(member, member.index, member.leader, byte_count);
                member.count_action("leader-only-shard");
                member.send_to(member.leader, shard);
            }
            Tactic::Scarce | Tactic::Large | Tactic::Missing => {}
        }
    }
}
