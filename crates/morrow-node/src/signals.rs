//! The health signals. HTTP, gRPC, metrics and logs all take them from here.
//!
//! Each `get_*_reason` returns why its signal is false, or `None` while it is true. Ages are taken
//! at the call, so a signal becomes false even if the consensus thread publishes nothing more.

use std::time::{Duration, Instant};

use morrow_core::{PackageStatus, Participation, PeerStatus, Status, VotingState};
use morrow_types::{MemberId, Offense, RetainedHistory};

use crate::snapshot::Snapshot;

/// The consensus thread has a turn at least twice a second, so a gap this long is a pause.
pub const MIN_PAUSE: Duration = Duration::from_secs(2);
/// A consensus thread or a sync that makes no progress for this long is taken to hang.
const HANG_TIMEOUT: Duration = Duration::from_secs(10);

const MAX_NAMED_LINKS: usize = 8;

const FULL_PEERS: &str = "too few reachable validators have disk space for new transfers";
const WRITE_STALL: &str = "the disk does not complete writes";
const READ_STALL: &str = "the disk does not complete reads";
const LATE_VOTES: &str = "this validator has not voted in time for most recent proposals; check its clock, disk and links";
const MISSING_INDEX: &str = "this validator is still fetching the sender index of pruned blocks";
const MISSING_HANDOVER: &str = "this validator is still fetching the handover of an earlier epoch";
const LOST_REPORTS: &str = "no block is missing, but this validator may have lost batches, and waits until their leases have ended";
const GENERATION_ENDED: &str = "voting has ended until `morrow recover` installs a new generation, because this validator is prepared for one or its log lists a recovery of an earlier release";
const UPLOAD_BACKLOG: &str = "a wipe could lose data: this validator's archive is failing, or lacks old blocks of its disk; for a stop that keeps the disk, use /safez?operation=restart";
const THREAD_STALL: &str = "the consensus thread is unresponsive";

/// Returns the first reason whose condition holds.
fn find_reason<const N: usize>(checks: [(bool, &'static str); N]) -> Option<&'static str> {
    (checks.into_iter()).find_map(|(holds, reason)| holds.then_some(reason))
}

/// Returns whether the votes of `peer` prove that it is one of the epoch's f faults.
fn is_proven_faulty(peer: &PeerStatus) -> bool {
    peer.offenses.iter().any(|offense| {
        matches!(
            offense,
            Offense::InvalidShare | Offense::InvalidIdentity | Offense::ConflictingVotes
        )
    })
}

fn describe_participation(status: &Status) -> String {
    let (member, epoch) = (status.index, status.epoch);
    match status.participation {
        Participation::Member => format!("member {member} is entering epoch {epoch}"),
        Participation::Joiner => format!("member {member} has not joined by epoch {epoch}"),
        Participation::Departed => format!("member {member} has left the network"),
        Participation::MissingShare => format!("no key file holds the share of epoch {epoch}"),
        Participation::UnsupportedProtocol => {
            format!(
                "epoch {epoch} uses a protocol version that this build lacks, and no installed binary has taken over"
            )
        }
        Participation::AwaitingGeneration => {
            "no quorum has installed the new generation with `morrow recover install` and started"
                .to_owned()
        }
        Participation::BelowMinEpoch => {
            format!("epoch {epoch} is below --min-epoch, or precedes a known group key")
        }
    }
}

impl Snapshot {
    /// Healthy means that neither the process nor its disk hangs. Peers have no effect on it.
    pub fn get_unhealthy_reason(&self) -> Option<&'static str> {
        find_reason([
            (self.created_at.elapsed() > HANG_TIMEOUT, THREAD_STALL),
            (self.activity.sync_wait > HANG_TIMEOUT, WRITE_STALL),
            (self.is_read_stalled, READ_STALL),
        ])
    }

    /// Ready means that the validator should receive client traffic.
    pub fn get_unready_reason(&self) -> Option<&'static str> {
        let (status, block_age) = (&self.status, self.get_block_age());
        let is_block_old = block_age > Some(self.max_recent_age);
        self.api_problem.or(find_reason([
            (self.activity.is_disk_stalled(), WRITE_STALL),
            (self.is_read_stalled, READ_STALL),
            (
                self.activity.is_disk_full,
                "the disk is too full for new transfers",
            ),
            (self.is_outdated(), THREAD_STALL),
            (
                status.voting == VotingState::Following,
                "the validator cannot vote in the current epoch",
            ),
            (
                !status.is_network_height_known,
                "no quorum of validators has answered recently",
            ),
            (
                block_age.is_none(),
                "no block has become durable since the start",
            ),
            (is_block_old, "the latest durable block is not recent"),
            (!status.is_caught_up, "the validator is catching up"),
            (status.lacks_batch_storage, FULL_PEERS),
        ]))
    }

    /// Adds the causes that need an operator: the end of the generation, missing finalized blocks, or full disks.
    pub fn describe_unready_reason(&self) -> Option<String> {
        let (reason, status) = (self.get_unready_reason()?, &self.status);
        Some(if status.voting == VotingState::Ended {
            format!("{reason}; {GENERATION_ENDED}")
        } else if status.participation == Participation::AwaitingGeneration {
            format!("{reason}; {}", describe_participation(status))
        } else if status.needs_generation {
            format!(
                "{reason}; more than f validators have lost or copied their vote logs, or lack the records of their id directories. Mount their original data and id directories and restart them, or start a new generation with `morrow recover`"
            )
        } else if let Some(view) = status.missing_finalized_view {
            format!(
                "{reason}; view {view} is final, but no peer has supplied its blocks above height {}. If more than f validators were rolled back, the log has forked or lost those blocks, and needs `morrow recover`",
                status.finalized_height
            )
        } else if reason == FULL_PEERS {
            let full = self.iter_validators().filter(|it| self.is_disk_full(*it));
            format!(
                "{reason}; full disks: {:?}",
                Vec::from_iter(full.map(|it| it.0))
            )
        } else {
            reason.to_owned()
        })
    }

    /// Voting means that consensus votes leave for enough peers to form a quorum.
    pub fn get_abstention_reason(&self) -> Option<String> {
        if self.activity.is_disk_stalled() {
            return Some(WRITE_STALL.to_owned());
        }
        let (connected_count, required_count) = (self.count_connected_peers(), self.quorum - 1);
        Some(match self.status.voting {
            VotingState::Starting {
                answer_count,
                required_count,
            } => format!(
                "{answer_count} of {required_count} required peers have confirmed that the vote log is current"
            ),
            VotingState::Recovering {
                answer_count,
                required_count,
            } => format!(
                "the vote log was lost, and {answer_count} of {required_count} required peers with an intact one have answered"
            ),
            VotingState::Following => describe_participation(&self.status),
            VotingState::Ended => GENERATION_ENDED.to_owned(),
            VotingState::Abstaining { floor } => format!(
                "an earlier run may have voted up to view {floor}, which the network has yet to pass"
            ),
            VotingState::Voting if connected_count < required_count => {
                format!("{connected_count} of {required_count} required peers are connected")
            }
            VotingState::Voting if !self.is_recent(self.activity.voted_at) => {
                format!("no vote has left in the last {:?}", self.max_recent_age)
            }
            VotingState::Voting => return None,
        })
    }

    /// Whole means that the disk holds every block that the validator should retain and can get.
    pub fn get_incomplete_reason(&self) -> Option<String> {
        // The count is at least 1 while the validator is not whole, even if it lacks no block.
        let has_all_blocks =
            self.status.has_history && !self.is_outdated() && !self.is_disk_stalled();
        match (
            self.count_missing_blocks(),
            self.status.unavailable_block_count,
        ) {
            (0, _) => None,
            (_, 0) if has_all_blocks => Some(match self.status.voting {
                VotingState::Following => describe_participation(&self.status),
                _ if self.status.has_lost_reports => LOST_REPORTS.to_owned(),
                _ => MISSING_HANDOVER.to_owned(),
            }),
            (count, 0) => Some(format!("blocks to fetch or sync: at least {count}")),
            (_, count) => Some(format!(
                "missing blocks that no reachable peer provides: {count}"
            )),
        }
    }

    /// Safe to stop means that this validator is in service, and that a quorum stays in service
    /// without any one validator, also after a pending change. In service means ready, voting in time and
    /// recovered. This is [`morrow_core::Status::is_safe_to_stop`], narrowed by what only the process
    /// can measure.
    pub fn get_unsafe_reason(&self) -> Option<String> {
        let required_count = self.quorum + 1;
        let current_reason = self.get_out_of_service_reason().or_else(|| {
            let count = self.count_validators_in_service();
            let is_absent = |peer: &_| *peer != self.status.index && !self.is_in_service(*peer);
            let absent = self.iter_validators().filter(is_absent).map(|peer| peer.0);
            (count < required_count).then(|| {
                let absent: Vec<u16> = absent.collect();
                let reason = format!("{count} of {required_count} required validators are in service; out of service: {absent:?}");
                let reason = if count + absent.len() < self.status.members.len() { format!("{reason}; {}", self.describe_broken_links()) } else { reason };
                let mut faulty = absent;
                faulty.retain(|id| is_proven_faulty(&self.status.peers[usize::from(*id)]));
                if faulty.is_empty() { reason } else { format!("{reason}; proven faulty in this epoch: {faulty:?}") }
            })
        });
        let mut changes = self.status.packages.iter();
        current_reason
            .or_else(|| changes.find_map(|change| self.get_next_epoch_reason(change)))
            .or_else(|| {
                self.status
                    .lacks_sender_index()
                    .then(|| MISSING_INDEX.to_owned())
            })
    }

    pub fn list_broken_links(&self) -> Vec<[MemberId; 2]> {
        (self.status).list_broken_links(|member| self.is_in_service(member))
    }

    fn describe_broken_links(&self) -> String {
        let links = self.list_broken_links();
        let named = Vec::from_iter(
            links
                .iter()
                .take(MAX_NAMED_LINKS)
                .map(|it| it.map(|id| id.0)),
        );
        match links.len() {
            0 => "the clocks of some of the others disagree".to_owned(),
            count => format!(
                "pairs that get no timely votes from each other: {count}, such as {named:?}"
            ),
        }
    }

    /// Returns whether `member` says that its disk is too full for new transfers.
    pub fn is_disk_full(&self, member: MemberId) -> bool {
        (self.status.peers[member.as_usize()].claim.iter()).any(|it| it.is_disk_full)
    }

    /// Safe to wipe means safe to stop, and that enough peers in service hold `history`.
    pub fn get_unsafe_wipe_reason(&self, history: &RetainedHistory) -> Option<String> {
        self.get_unsafe_reason().or_else(|| {
            // Peers prune by age, and so would not keep these blocks until their upload.
            if history.has_upload_backlog {
                return Some(UPLOAD_BACKLOG.to_owned());
            }
            let is_in_service = |member| self.is_in_service(member);
            let shortage = self.status.find_copy_shortage(history, is_in_service)?;
            Some(format!(
                "a wipe could lose data: {shortage}; for a stop that keeps the disk, use /safez?operation=restart"
            ))
        })
    }

    /// Returns why the epoch of `change` could not spare a validator, if it could not. A member's
    /// claim to be prepared outlasts its connection, so a disconnected member counts as absent.
    fn get_next_epoch_reason(&self, change: &PackageStatus) -> Option<String> {
        let is_lost = |id: MemberId| {
            if self.status.members.contains(&id) {
                !self.is_in_service(id) || self.status.may_lose_clock_support(change, id)
            } else {
                !self.registry.is_connected(id)
            }
        };
        let absent = Vec::from_iter(change.iter_absent_members(is_lost).map(|id| id.0));
        let is_staying = |id: MemberId| change.members.contains(&id) && self.is_in_service(id);
        let unlinked_count = self
            .iter_validators()
            .filter(|id| is_staying(*id))
            .count()
            .saturating_sub(self.status.count_linked_validators(is_staying));
        (absent.len() + unlinked_count >= change.max_absent_count).then(|| {
            format!("a pending change can start an epoch that needs all of its other members; absent from it: {absent:?}")
        })
    }

    pub fn is_ready(&self) -> bool {
        self.get_unready_reason().is_none()
    }

    /// Returns the time since a block became durable, or `None` if none did in this run.
    pub fn get_block_age(&self) -> Option<Duration> {
        let age = Duration::from_millis(self.status.durable_age_ms?);
        Some(age + self.created_at.elapsed())
    }

    /// Returns at least 1 while the validator cannot tell whether it has the latest blocks.
    pub fn count_missing_blocks(&self) -> u64 {
        let is_uncertain = self.is_outdated() || self.is_disk_stalled();
        (self.status.missing_block_count).max(is_uncertain.into())
    }

    pub fn is_disk_stalled(&self) -> bool {
        self.activity.is_disk_stalled() || self.is_read_stalled
    }

    pub fn count_connected_peers(&self) -> usize {
        let is_connected = |peer: &_| self.registry.is_connected(*peer);
        self.iter_validators().filter(is_connected).count()
    }

    /// A broken link between two of them lowers the count by one.
    pub fn count_validators_in_service(&self) -> usize {
        (self.status).count_linked_validators(|member| self.is_in_service(member))
    }

    /// A peer's own claim may be false, so it counts only together with a recent vote. Both must
    /// have arrived on the current connection, because older ones may be from before a wipe.
    pub fn is_in_service(&self, index: MemberId) -> bool {
        if index == self.status.index {
            return self.get_out_of_service_reason().is_none();
        }
        let peer = &self.status.peers[index.as_usize()];
        let voted_at = self
            .activity
            .peers_voted_at
            .get(index.as_usize())
            .copied()
            .flatten();
        let claimed_at =
            (peer.claim_age_ms).map(|age| self.created_at - Duration::from_millis(age));
        self.status.is_in_service(index)
            && self.is_recent(voted_at)
            && (self.registry.get_connected_at(index))
                .is_some_and(|time| Some(time) <= voted_at.min(claimed_at))
    }

    /// Says which round lacks votes, and whose.
    pub fn describe_missing_votes(&self) -> String {
        let (status, quorum) = (&self.status, self.quorum);
        let is_storing = status.finalized_height > status.durable_height;
        let has_vote = |peer: &PeerStatus| {
            if is_storing {
                peer.has_stored
            } else {
                peer.has_voted
            }
        };
        let members = self.iter_validators().map(MemberId::as_usize);
        let missing: Vec<usize> = members.filter(|id| !has_vote(&status.peers[*id])).collect();
        let round = if is_storing {
            format!("block {}", status.durable_height.plus(1))
        } else {
            format!("view {}", status.view)
        };
        let vote_count = status.members.len() - missing.len();
        format!(
            "{round} has {vote_count} of {quorum} required votes; missing validators: {missing:?}"
        )
    }

    fn get_out_of_service_reason(&self) -> Option<String> {
        let duplicate_instance = (self.status.has_duplicate_instance)
            .then_some("another process uses this validator's key");
        (duplicate_instance.map(str::to_owned))
            .or_else(|| self.describe_unready_reason())
            .or_else(|| self.get_abstention_reason())
            .or_else(|| {
                self.get_incomplete_reason()
                    .filter(|_| !self.status.is_recovered)
            })
            .or_else(|| {
                (!self.status.is_in_service(self.status.index)).then(|| LATE_VOTES.to_owned())
            })
    }

    pub fn is_outdated(&self) -> bool {
        self.created_at.elapsed() >= MIN_PAUSE
    }

    fn is_recent(&self, time: Option<Instant>) -> bool {
        time.is_some_and(|time| time.elapsed() <= self.max_recent_age)
    }

    fn iter_validators(&self) -> impl Iterator<Item = MemberId> {
        self.status.members.iter().copied()
    }
}
