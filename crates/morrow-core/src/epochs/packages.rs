//! The changes that could end the current epoch, and when this validator supports each.
//!
//! A next member is *prepared* while it could vote at once. A current member *reports* a change from
//! its activation time on, while every next member is prepared or on one package's skip list.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use morrow_crypto::Digest;
use morrow_types::{
    Change, Configuration, EpochMember, EpochStatus, MemberId, Network, Package, PackageClaim,
};

use super::keys::KeySlot;
use crate::consensus::NextEpoch;
use crate::io::{Now, Sender};
use crate::pacemaker::delays::{HANDOVER_GRACE_PERIOD, get_inactivity_timeout};
use crate::status::{PackageStatus, Preparation};

/// The limits on the changes in one message, and on the packages of each. Storing them needs no
/// limit, because each has a quorum's signatures.
const MAX_CLAIM_COUNT: usize = 64;
const MAX_PACKAGES_PER_CLAIM: usize = 16;

pub(super) struct PendingChange {
    pub configuration: Arc<Configuration>,
    pub keys: KeySlot,
    /// As of the latest [`Packages::update_support`].
    pub status: PackageStatus,
    /// In the order of their digests in `status`, oldest first. They differ in their skip lists.
    packages: Vec<Arc<Package>>,
    /// Until when this validator votes for the handover.
    accepted_until: Option<Duration>,
}

impl PendingChange {
    fn new(digest: Digest, configuration: &Arc<Configuration>) -> Self {
        let members = Vec::from_iter(configuration.change.iter_member_ids());
        Self {
            configuration: Arc::clone(configuration),
            keys: KeySlot::default(),
            status: PackageStatus {
                digest,
                package_digests: Vec::new(),
                activation_ms: configuration.change.activation_ms,
                protocol_version: configuration.change.protocol_version,
                unprepared: members.clone(),
                members,
                max_absent_count: configuration.get_thresholds().get_max_absent_count(),
                preparation: None,
                skipped: Vec::new(),
                reported: Vec::new(),
            },
            packages: Vec::new(),
            accepted_until: None,
        }
    }

    /// Divides the `absent` next members by the skip list that leaves the fewest to wait for.
    fn apply_skip_lists(&mut self, absent: &[MemberId]) {
        let divisions = self.packages.iter().map(|package| {
            let is_skipped = |id: &MemberId| package.skip_list.members.contains(id);
            absent.iter().copied().partition::<Vec<_>, _>(is_skipped)
        });
        if let Some(division) = divisions.min_by_key(|(_, unprepared)| unprepared.len()) {
            (self.status.skipped, self.status.unprepared) = division;
        }
    }
}

#[derive(Default)]
pub(super) struct Packages {
    /// The changes that have a synced package, by the digest of the configuration.
    pub pending: BTreeMap<Digest, PendingChange>,
    /// With the data log count at which each is synced, and its digest.
    unsynced: VecDeque<(u64, Digest, Arc<Package>)>,
    /// Each peer's latest status, with its time of arrival. A current member is under its current
    /// identity. Rival changes can give one id to two joiners, so the id alone is no key.
    claims: BTreeMap<Sender, (Duration, Arc<EpochStatus>)>,
}

impl Packages {
    pub fn insert_package(&mut self, package: Arc<Package>, write_count: u64) {
        self.unsynced
            .push_back((write_count, package.compute_digest(), package));
    }

    /// Makes `configuration` pending. This validator does not report it before it has a package.
    pub fn insert_change(&mut self, configuration: &Arc<Configuration>) -> &mut PendingChange {
        let digest = configuration.compute_digest();
        (self.pending.entry(digest)).or_insert_with(|| PendingChange::new(digest, configuration))
    }

    /// Returns whether a package has become synced.
    pub fn record_sync(&mut self, synced_count: u64) -> bool {
        let unsynced_count = self.unsynced.len();
        while let Some((_, package_digest, package)) =
            self.unsynced.pop_front_if(|entry| entry.0 <= synced_count)
        {
            let pending = self.insert_change(&package.configuration);
            pending.status.package_digests.push(package_digest);
            pending.packages.push(package);
        }
        self.unsynced.len() < unsynced_count
    }

    pub fn find_package(&self, digest: &Digest) -> Option<&Arc<Package>> {
        let synced = self
            .pending
            .values()
            .flat_map(|pending| pending.status.package_digests.iter().zip(&pending.packages));
        let unsynced = self
            .unsynced
            .iter()
            .map(|(_, digest, package)| (digest, package));
        (synced.chain(unsynced)).find_map(|(other, package)| (other == digest).then_some(package))
    }

    /// Returns whether a pending change lists the id of `sender` with its identity.
    pub fn lists_sender(&self, sender: &Sender) -> bool {
        self.pending.values().any(|pending| {
            let member = pending.configuration.change.find_member(sender.member);
            member.is_some_and(|member| member.identity == sender.identity)
        })
    }

    /// Of rival joiners with one id, the last has priority for the connection. So the changes that
    /// are due at `unix_ms` come last, by their activation time, which by default is that of the proposal.
    pub fn iter_next_members(&self, unix_ms: u64) -> impl Iterator<Item = Sender> {
        let mut changes = Vec::from_iter(
            self.pending
                .values()
                .map(|pending| &pending.configuration.change),
        );
        changes.sort_by_key(|change| (change.activation_ms <= unix_ms, change.activation_ms));
        (changes.into_iter().flat_map(|change| &change.members)).map(Sender::from)
    }

    pub fn record_status(&mut self, sender: Sender, status: Arc<EpochStatus>, now: Duration) {
        let is_within_limit = |claim: &PackageClaim| claim.packages.len() <= MAX_PACKAGES_PER_CLAIM;
        if status.packages.len() <= MAX_CLAIM_COUNT && status.packages.iter().all(is_within_limit) {
            self.claims.insert(sender, (now, status));
        }
    }

    /// Returns a package that `sender` claims to hold and that this validator lacks.
    pub fn find_missing(&self, sender: &Sender) -> Option<Digest> {
        let (_, status) = self.claims.get(sender)?;
        let mut digests = status.packages.iter().flat_map(|claim| &claim.packages);
        digests
            .find(|digest| self.find_package(digest).is_none())
            .copied()
    }

    /// Returns the claims of `own_id`, and the changes as consensus needs them.
    pub fn update_support(
        &mut self,
        own_id: MemberId,
        current: &Change,
        network: &Network,
        clocks: Now,
    ) -> (EpochStatus, Vec<NextEpoch>) {
        let (now, timeout) = (clocks.monotonic, get_inactivity_timeout(network));
        self.claims
            .retain(|_, (received_at, _)| now <= *received_at + timeout);
        let (mut own_status, mut next_epochs) = (EpochStatus::default(), Vec::new());
        for (&digest, pending) in self.pending.iter_mut().take(MAX_CLAIM_COUNT) {
            let find_claim = |member: &EpochMember| {
                let sender = Sender::from(current.find_member(member.id).unwrap_or(member));
                let (_, status) = self.claims.get(&sender)?;
                status.packages.iter().find(|claim| claim.digest == digest)
            };
            let is_prepared = pending.status.preparation == Some(Preparation::Prepared);
            let absent = select_members(&pending.configuration.change, |member| {
                if member.id == own_id {
                    !is_prepared
                } else {
                    find_claim(member).is_none_or(|claim| !claim.is_prepared)
                }
            });
            pending.apply_skip_lists(&absent);

            let is_reported = clocks.unix_ms >= pending.status.activation_ms
                && pending.keys.keys.is_some()
                && pending.status.unprepared.is_empty();
            pending.status.reported = select_members(current, |member| {
                if member.id == own_id {
                    is_reported
                } else {
                    find_claim(member).is_some_and(|claim| claim.is_reported)
                }
            });
            // One of f + 1 reports is honest. Acceptance is never announced, so it ends with them.
            let report_count = pending.status.reported.len();
            if is_reported || report_count >= network.get_honest_threshold() {
                pending.accepted_until = Some(now + network.get_delay(HANDOVER_GRACE_PERIOD.0));
            }
            let package_digests = pending.status.package_digests.iter().rev().copied();
            own_status.packages.push(PackageClaim {
                digest,
                packages: package_digests.take(MAX_PACKAGES_PER_CLAIM).collect(),
                is_prepared,
                is_reported,
            });
            next_epochs.push(NextEpoch {
                digest,
                lane_count: pending.status.members.len(),
                is_accepted: Some(now) <= pending.accepted_until,
                is_proposable: report_count >= network.quorum,
            });
        }
        (own_status, next_epochs)
    }
}

fn select_members(change: &Change, is_selected: impl Fn(&EpochMember) -> bool) -> Vec<MemberId> {
    let members = change.members.iter().filter(|member| is_selected(member));
    members.map(|member| member.id).collect()
}
