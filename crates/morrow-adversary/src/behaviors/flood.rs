//! `flood`: a steady stream of useless messages to everyone, and a larger one to the leader. Every
//! request gets a false answer.

use std::sync::Arc;
use std::time::Duration;

use morrow_types::{
    BatchId, DurableBlock, Height, Message, Progress, Proposal, ProposalVersion, Report, Subject,
    ValidatorIndex, ValidatorSet, View, get_first_index,
};

use super::Attack;
use crate::false_answers::FalseAnswers;
use crate::lane::{HostileLane, forge_fragment};
use crate::member::Member;
use crate::reports::create_statements;

/// The time between bursts, in percent of Δ.
const BURST_PERIOD: u32 = 200;
const BROADCASTS_PER_BURST: usize = 4;
const LEADER_MESSAGES_PER_BURST: usize = 100;
const TIPS_PER_REPORT: usize = 16;
const FRAGMENT_BYTES: usize = 1_024;

#[derive(Default)]
pub(super) struct Flood {
    lane: HostileLane,
    answers: FalseAnswers,
    burst_at: Duration,
}

impl Flood {
    fn create_message(&self, member: &mut Member) -> Message {
        let distances = [0, 1, 2, 8, 9, 1_000_000_000, u64::MAX];
        let view = member
            .view
            .plus(distances[member.random.usize(..distances.len())]);
        let (digest, rank) = (member.draw_digest(), member.random.u8(..10));
        let height = Height(member.random.u64(..=member.view.0));
        let sign_vote = |subject| Message::Vote(member.sign_vote(subject));
        match digest.0[0] % 20 {
            0 => sign_vote(Subject::Notarize {
                view,
                proposal: digest,
            }),
            1 => sign_vote(Subject::Nullify { view }),
            2 => sign_vote(Subject::Close { view, rank }),
            3 => sign_vote(Subject::Stored {
                height: Height(view.0),
                header: digest,
            }),
            4 => Message::Ready(view),
            5 => Message::Heartbeat(Progress::default()),
            6 => Message::Heartbeat(Progress {
                view,
                finalized_view: view,
                durable_height: Height(view.0),
            }),
            7 => Message::GetCertificates {
                first: View(0),
                last: view,
            },
            8 => Message::GetBlock {
                height,
                position: 0,
            },
            9 => Message::GetBatch {
                id: draw_tip(member),
                base_index: 0,
            },
            10 => Message::RestartQuery { nonce: [rank; 16] },
            11 => Message::Report(draw_statements(member, TIPS_PER_REPORT)),
            17 => Message::ReportSnapshot(draw_statements(member, TIPS_PER_REPORT)),
            18 => Message::GetReports,
            12 => {
                let lane = draw_lane(member);
                forge_fragment(member, lane, member.index, FRAGMENT_BYTES)
            }
            13 => {
                let transfers = self.lane.draw_transfers(member, 2);
                Message::Batch(self.lane.create_batch(member, transfers))
            }
            14 => Message::Repropose {
                view: view.plus(1),
                rank,
                digest,
            },
            15 => Message::Probe(view.0),
            16 => Message::ProbeAcknowledgement(view.0),
            _ => {
                let proposal = Arc::new(Proposal {
                    version: ProposalVersion::CURRENT,
                    view: view.plus(1),
                    parent_view: View(0),
                    parent: digest,
                    timestamp_ms: u64::MAX,
                    witnessed_ms: u64::MAX,
                    seed: member.network.initial_seed,
                    cut: vec![draw_tip(member)],
                });
                Message::Propose { rank, proposal }
            }
        }
    }
}

fn draw_lane(member: &mut Member) -> ValidatorIndex {
    ValidatorIndex(member.random.u16(..member.network.validator_count as u16))
}

/// The batches do not exist, and half of them have a current lease. The random number makes a gap.
pub(super) fn draw_statements(member: &mut Member, count: usize) -> Arc<Report> {
    let (number, index) = (member.random.u64(..), get_first_index(member.view.plus(1)));
    create_statements(
        number,
        (0..count).map(|position| match draw_tip(member) {
            tip if position % 2 == 0 => BatchId { index, ..tip },
            tip => tip,
        }),
    )
}

fn draw_tip(member: &mut Member) -> BatchId {
    BatchId {
        lane: draw_lane(member),
        index: member.random.u64(..) >> member.random.u8(..64),
        digest: member.draw_digest(),
    }
}

impl Attack for Flood {
    fn intercept_receive(
        &mut self,
        member: &mut Member,
        from: ValidatorIndex,
        message: &Message,
    ) -> bool {
        !self.answers.answer_request(member, from, message)
    }

    /// An echo is preceded by a copy with another batch digest.
    fn intercept_send(&mut self, member: &mut Member, to: ValidatorSet, message: Message) {
        if let Message::Fragment(fragment) = &message
            && fragment.batch.lane != member.index
        {
            let mut copy = Arc::clone(fragment);
            Arc::make_mut(&mut copy).batch.digest = member.draw_digest();
            member.count_action("false-batch-digest");
            member.send(to, Message::Fragment(copy));
        }
        member.send(to, message);
    }

    fn observe_block(&mut self, member: &mut Member, block: &DurableBlock) {
        self.lane.observe_block(member, block);
        self.answers.observe_block(block);
    }

    fn get_deadline(&self) -> Duration {
        self.burst_at
    }

    fn handle_deadline(&mut self, member: &mut Member) {
        self.burst_at = member.now.monotonic + member.get_delay(BURST_PERIOD);
        let leader = ValidatorSet::from_iter(
            [member.leader]
                .into_iter()
                .filter(|leader| !member.is_colluder(*leader)),
        );
        for (recipients, count) in [
            (member.coalition.honest, BROADCASTS_PER_BURST),
            (leader, LEADER_MESSAGES_PER_BURST),
        ] {
            for _ in (0..count).filter(|_| !recipients.is_empty()) {
                let message = self.create_message(member);
                member.count_action("flood-message");
                member.send(recipients, message);
            }
        }
    }
}
