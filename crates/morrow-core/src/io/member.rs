//! Inputs and outputs as a driver sees them: peers have member ids, and messages have envelopes.

use morrow_crypto::PublicKey;
use morrow_types::{Envelope, EpochMember, MemberId};

use super::interface::{BatchStage, Event, Input, Output, ViewStage};

/// The authenticated end of a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Sender {
    /// The id under which the driver has admitted the peer.
    pub member: MemberId,
    /// The key that the peer has proven to hold. It alone decides what the peer may do.
    pub identity: PublicKey,
}

impl From<&EpochMember> for Sender {
    fn from(member: &EpochMember) -> Self {
        Self {
            member: member.id,
            identity: member.identity,
        }
    }
}

/// A driver's input. A `Message::Package` from the member's own id submits that package.
pub type MemberInput = Input<Sender, Envelope>;
/// An output for a driver.
pub type MemberOutput = Output<MemberId, Envelope>;

impl<P, M> Output<P, M> {
    #[inline]
    pub(crate) fn map_addresses<Q, N>(
        self,
        map_peer: impl Fn(P) -> Q,
        map_message: impl Fn(M) -> N,
    ) -> Output<Q, N> {
        match self {
            Self::Send { to, message } => Output::Send {
                to: map_peer(to),
                message: map_message(message),
            },
            Self::Broadcast(message) => Output::Broadcast(map_message(message)),
            Self::BroadcastExcept { excluded, message } => Output::BroadcastExcept {
                excluded: excluded.into_iter().map(map_peer).collect(),
                message: map_message(message),
            },
            Self::ServeBlock {
                to,
                height,
                position,
            } => Output::ServeBlock {
                to: map_peer(to),
                height,
                position,
            },
            Self::Event(event) => Output::Event(event.map_peers(map_peer)),
            Self::WriteLog(record) => Output::WriteLog(record),
            Self::WriteData(record) => Output::WriteData(record),
            Self::Job(job) => Output::Job(job),
            Self::Durable { block, receipts } => Output::Durable { block, receipts },
            Self::Lookup { ticket, transfer } => Output::Lookup { ticket, transfer },
            Self::Refuse { ticket, refusal } => Output::Refuse { ticket, refusal },
            Self::Peers(table) => Output::Peers(table),
        }
    }
}

impl<P> Event<P> {
    /// Replaces the name of each peer. A batch id keeps its lane, which is an index in its epoch.
    pub fn map_peers<Q>(self, map_peer: impl Fn(P) -> Q) -> Event<Q> {
        match self {
            Self::EnteredView {
                view,
                leader,
                is_guarded,
            } => Event::EnteredView {
                view,
                leader: map_peer(leader),
                is_guarded,
            },
            Self::View { view, stage } => Event::View {
                view,
                stage: stage.map_peers(map_peer),
            },
            Self::Batch { id, stage } => Event::Batch {
                id,
                stage: stage.map_peers(map_peer),
            },
            Self::ProposerAccused { proposer, view } => Event::ProposerAccused {
                proposer: map_peer(proposer),
                view,
            },
            Self::ProposerListed {
                proposer,
                view,
                end,
            } => Event::ProposerListed {
                proposer: map_peer(proposer),
                view,
                end,
            },
            Self::Offense { validator, offense } => Event::Offense {
                validator: map_peer(validator),
                offense,
            },
            Self::Certified(certificate) => Event::Certified(certificate),
            Self::Sequenced { header, digest } => Event::Sequenced { header, digest },
            Self::StateLost => Event::StateLost,
            Self::VotingResumed { floor } => Event::VotingResumed { floor },
            Self::DuplicateInstanceDetected { view } => Event::DuplicateInstanceDetected { view },
            Self::ArithmeticFault { subject } => Event::ArithmeticFault { subject },
            Self::Diverged { height } => Event::Diverged { height },
        }
    }
}

impl<P> ViewStage<P> {
    fn map_peers<Q>(self, map_peer: impl Fn(P) -> Q) -> ViewStage<Q> {
        match self {
            Self::Proposed { rank, proposer } => ViewStage::Proposed {
                rank,
                proposer: map_peer(proposer),
            },
            Self::Abandoned {
                rank,
                proposer,
                cause,
            } => ViewStage::Abandoned {
                rank,
                proposer: map_peer(proposer),
                cause,
            },
            Self::Ready => ViewStage::Ready,
            Self::TimeoutStarted => ViewStage::TimeoutStarted,
            Self::Voted => ViewStage::Voted,
        }
    }
}

impl<P> BatchStage<P> {
    fn map_peers<Q>(self, map_peer: impl Fn(P) -> Q) -> BatchStage<Q> {
        match self {
            Self::Fetched { holder } => BatchStage::Fetched {
                holder: map_peer(holder),
            },
            Self::Created {
                queue_time,
                transfer_count,
            } => BatchStage::Created {
                queue_time,
                transfer_count,
            },
            Self::Retransmitted => BatchStage::Retransmitted,
            Self::Available => BatchStage::Available,
            Self::Proposable => BatchStage::Proposable,
            Self::Requeued => BatchStage::Requeued,
        }
    }
}
