//! A snapshot of a validator for operators.

use std::ops::RangeInclusive;
use std::sync::Arc;

use morrow_crypto::Digest;
use morrow_types::{HealthClaim, Height, MemberId, Offense, View};
use serde::Serialize;

use crate::flow::LaneCredit;
use crate::io::TableSizes;
use crate::io::Timer;
use crate::pacemaker::Mode;
use crate::voting::VotingState;

/// What the validator knows about one validator and its lane.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct PeerStatus {
    /// Time since its last message, or `None` if it has sent none.
    pub silent_ms: Option<u64>,
    /// Whether it is active and a vote of it is held for the current view. A view can need several
    /// votes from each validator, so one from before an outage does not count. Neither this nor
    /// `has_stored` counts the vote of a validator that has sent an invalid one.
    pub has_voted: bool,
    /// Whether its stored vote is held for the lowest block that is sequenced and not durable.
    pub has_stored: bool,
    /// Whether it is active and its latest claim, which is unproven, says voting and recovered.
    pub is_healthy: bool,
    /// The rounds of this run and epoch in which its vote was the last of the first quorum.
    pub quorum_completion_count: u64,
    /// Whether its votes for most recent proposals have arrived in time.
    pub is_timely: bool,
    /// Its latest claim.
    #[serde(skip)]
    pub claim: Option<Arc<HealthClaim>>,
    /// Time since that claim arrived. A claim older than the connection may be from an earlier run.
    pub claim_age_ms: Option<u64>,
    /// Whether its turns as a proposer are skipped here.
    pub is_skipped: bool,
    /// Its offenses.
    pub offenses: Vec<Offense>,
    /// The highest index of its lane that a sequenced block has ordered or expired.
    pub lane_ordered_index: u64,
    /// The bytes of its lane that are held and not yet durable.
    pub lane_pending_bytes: usize,
    /// The cost of its admitted batches that are not available, or that no block has ordered.
    pub lane_window_bytes: usize,
    /// The part of the data budget that its lane is guaranteed.
    pub lane_guaranteed_bytes_per_second: usize,
    /// What its lane may send now, with the capacity that other lanes leave unused.
    pub lane_budget_bytes_per_second: usize,
    /// What recent blocks have ordered from its lane, in the same units.
    pub lane_usage_bytes_per_second: usize,
}

/// The network's data budget, as this validator sees it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct FlowStatus {
    /// The data budget. It also limits the upload of answers to peers.
    pub upload_bytes_per_second: usize,
    /// The part of it for which the validators grant credit.
    pub credit_bytes_per_second: usize,
    /// What recent blocks have used of it.
    pub data_usage_bytes_per_second: usize,
    /// The bytes of durable blocks' batches that it keeps for peers, in the free part of the pool.
    pub retained_bytes: usize,
    /// Whether the validator leaves a part of the signature checks and shards to its peers.
    pub is_work_divided: bool,
    /// Whether final blocks take so long to become durable that the load exceeds the capacity.
    pub is_too_slow: bool,
}

/// Whether a validator takes part in the current epoch. In every other case it follows the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Participation {
    /// It is a member with its share.
    Member,
    /// No epoch up to the current one lists it.
    Joiner,
    /// A change has removed it.
    Departed,
    /// It is a member, and no key file holds its share.
    MissingShare,
    /// It is a member, and its build lacks the epoch's protocol version.
    UnsupportedProtocol,
    /// Its operator has said that the epoch is over.
    BelowMinEpoch,
    /// No quorum is known to have voted for the first block of the installed generation.
    AwaitingGeneration,
}

/// Whether a validator could vote in the next epoch at once, and serve every retained block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Preparation {
    /// It could.
    Prepared,
    /// Its build lacks the next protocol version, and no binary that has it passes its check.
    UnsupportedProtocol,
    /// The change needs another binary, and also alters more than the protocol version.
    CombinedUpgrade,
    /// It has not loaded its next share.
    MissingShare,
    /// Its next share would not load after a restart, or the current one cannot be erased.
    UnusableKeyFiles,
    /// It has lost its vote log, and would have to recover before it votes.
    LostVotes,
    /// It is behind, or lacks a block that a peer retains.
    MissingBlocks,
}

/// A change that could end the current epoch. If it has several packages, this describes the one
/// that waits for the fewest members.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct PackageStatus {
    /// The digest of its configuration.
    pub digest: Digest,
    /// The digests of its synced packages.
    pub package_digests: Vec<Digest>,
    /// The earliest time of the handover.
    pub activation_ms: u64,
    /// The version of the peer protocol that the next epoch requires.
    pub protocol_version: u32,
    /// The next members, ascending.
    pub members: Vec<MemberId>,
    /// How many of them can be absent while blocks continue.
    pub max_absent_count: usize,
    /// This validator's own state, or `None` if it is not one of them.
    pub preparation: Option<Preparation>,
    /// The next members that the handover waits for, because they are silent or not prepared.
    pub unprepared: Vec<MemberId>,
    /// The next members that are silent or not prepared, and that a quorum has signed to skip.
    pub skipped: Vec<MemberId>,
    /// The current members that report the handover as due.
    pub reported: Vec<MemberId>,
}

impl PackageStatus {
    /// Iterates over the next members without which the handover could happen: the skipped ones,
    /// and those that count as prepared although `is_lost` holds. It waits for all others.
    pub fn iter_absent_members(
        &self,
        is_lost: impl Fn(MemberId) -> bool,
    ) -> impl Iterator<Item = MemberId> {
        let is_absent = move |id: &MemberId| {
            self.skipped.contains(id) || (is_lost(*id) && !self.unprepared.contains(id))
        };
        self.members.iter().copied().filter(is_absent)
    }
}

/// A snapshot of a validator.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Status {
    /// This validator.
    pub index: MemberId,
    /// Whether it takes part in the current epoch.
    pub participation: Participation,
    /// The current epoch.
    pub epoch: u64,
    /// Its members, ascending.
    pub members: Vec<MemberId>,
    /// The number of shares in its certificates.
    pub quorum: usize,
    /// The members that have sent no message of the current epoch in this run. Each may still vote
    /// in an earlier one. It is empty in epoch 0 and at a follower.
    pub unconfirmed_members: Vec<MemberId>,
    /// Whether the log has a block of a later epoch than `epoch`, so that `members` may be outdated.
    pub is_epoch_outdated: bool,
    /// The pending changes.
    pub packages: Vec<PackageStatus>,
    /// The current view. A follower gives that of its latest block.
    pub view: View,
    /// The leader of the current view. A follower does not know it.
    pub leader: Option<MemberId>,
    /// Whether the current view is guarded.
    pub is_guarded: bool,
    /// How often the validator expects a block.
    pub mode: Mode,
    /// What the delay estimate or a series of failed turns adds to the view timeout.
    pub backoff_ms: u64,
    /// The message delay that the quorum round trip suggests. It is at least the delay bound.
    pub delay_estimate_ms: u64,
    /// The longest round trip to the fastest quorum, with the checks and syncs at both ends. `None`
    /// while no quorum answers.
    pub quorum_round_trip_ms: Option<u64>,
    /// The data budget and its use.
    #[serde(flatten)]
    pub flow: FlowStatus,
    /// What peers' messages have left in memory.
    #[serde(skip)]
    pub table_sizes: TableSizes,
    /// The timer that expires next.
    pub next_timer: Timer,
    /// Time since the current view was entered.
    pub view_duration_ms: u64,
    /// The highest view with a finalization.
    pub finalized_view: View,
    /// The lowest view with a finalization whose blocks no peer has supplied, while the log stalls.
    pub missing_finalized_view: Option<View>,
    /// Whether this member has ended the generation, or the log is stalled because more than f members
    /// say that they cannot vote. Unless their vote logs return, only a new generation resumes it.
    pub needs_generation: bool,
    /// The highest sequenced block.
    pub finalized_height: Height,
    /// The highest durable block.
    pub durable_height: Height,
    /// Time since a block last became durable in this run.
    pub durable_age_ms: Option<u64>,
    /// The highest height for which a durability certificate was verified.
    pub network_height: Height,
    /// Whether a quorum has answered a recent query. If not, `network_height` may be far too low.
    pub is_network_height_known: bool,
    /// Whether peers claim full disks, and the other active validators are too few to make a batch
    /// available. That takes more than f full or inactive peers.
    #[serde(skip)]
    pub lacks_batch_storage: bool,
    /// The disagreement between the clocks and block time that needs the operator's confirmation.
    #[serde(skip)]
    pub unconfirmed_time: Option<morrow_types::UnconfirmedTime>,
    /// Time since the latest query that a quorum has answered in this epoch, with heights that are
    /// synced here. No wall clock affects it.
    pub confirmation_age_ms: Option<u64>,
    /// Whether the validator has synced the heights in those answers, is at the end of the log, and
    /// has a complete duplicate window.
    pub is_caught_up: bool,
    /// Whether the validator is caught up and has synced every retained block and handover. After a
    /// loss of state, the leases of all batches that it may have reported must also have ended.
    #[serde(rename = "is_whole")]
    pub has_retained_history: bool,
    /// Whether it is whole, apart from blocks that a quorum has pruned and no reachable peer supplies.
    pub is_recovered: bool,
    /// Whether it is caught up and lacks no block that a peer can supply. A follower can have this, but
    /// is never whole, because no quorum confirms its height.
    pub has_history: bool,
    /// Whether peers may still count reports of batches that this validator may have lost.
    #[serde(skip)]
    pub has_lost_reports: bool,
    /// The number of blocks that remain to be fetched, repaired or synced. It is 0 only if `has_retained_history`.
    pub missing_block_count: u64,
    /// The number of missing blocks that no reachable peer supplies.
    pub unavailable_block_count: u64,
    /// The number of absent blocks that every peer has pruned, and that the archive lacks. They do not count as missing.
    pub pruned_block_count: u64,
    /// The heights in `unavailable_block_count` and `pruned_block_count`.
    #[serde(skip)]
    pub unavailable_gaps: Vec<RangeInclusive<Height>>,
    /// The number of other validators with [`PeerStatus::is_healthy`].
    pub healthy_peer_count: usize,
    /// Whether the validator votes.
    pub voting: VotingState,
    /// Whether another process is known to use this validator's key.
    #[serde(rename = "has_twin")]
    pub has_duplicate_instance: bool,
    /// The number of submissions that await an answer.
    pub pending_transfer_count: usize,
    /// What clients may submit now.
    #[serde(skip)]
    pub credit: LaneCredit,
    /// The number of keys in the duplicate window.
    pub window_key_count: usize,
    /// Validators with at least one offense, ascending.
    pub offenders: Vec<MemberId>,
    /// By member id. An id outside the current epoch has the default.
    pub peers: Vec<PeerStatus>,
}

impl Status {
    /// Returns whether no reachable peer can supply a block that storage lacks, so that a client
    /// gains nothing by waiting for one.
    pub fn has_all_available_blocks(&self) -> bool {
        let absent_count = self.unavailable_block_count + self.pruned_block_count;
        // Without an absent block, a gap is damage that this snapshot does not show yet.
        absent_count > 0 && self.missing_block_count == self.unavailable_block_count
    }
}
