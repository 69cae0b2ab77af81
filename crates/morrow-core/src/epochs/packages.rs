//! The packages that could end the current epoch, and when this validator supports each.
//!
//! A next member is *prepared* once it could vote at once. A current member *reports* a package
//! from its activation time on, once the next members are prepared, or once f + 1 others report it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use morrow_crypto::Digest;
use morrow_types::{
    Change, EpochStatus, MemberId, Network, PROTOCOL_VERSIONS, Package, PackageClaim, get_quorum,
};

use super::keys::KeySlot;
use crate::consensus::NextEpoch;
use crate::io::Now;
use crate::policy::delays::{PREPARATION_TIMEOUT, get_inactivity_timeout};
use crate::status::PackageStatus;

/// The limit on the claims in one message. The packages need no limit: each has a quorum's approval.
const MAX_CLAIM_COUNT: usize = 64;

pub(super) struct PendingPackage {
    pub package: Arc<Package>,
    pub keys: KeySlot,
    /// The data log count at which the package is synced.
    write_count: u64,
    /// Since when the activation time has passed and a quorum of the next members is prepared.
    viable_since: Option<Duration>,
    /// Both stay true for the rest of the run, so that a briefly late member delays nothing.
    is_prepared: bool,
    is_reported: bool,
}

/// What the validator's own claims depend on.
pub(super) struct LocalState<'a> {
    pub member: MemberId,
    pub network: &'a Network,
    pub current: &'a Change,
    pub now: Now,
    pub synced_count: u64,
    /// Without it, a few changes in a row could remove every copy of an old block.
    pub has_history: bool,
}

#[derive(Default)]
struct Claims(BTreeMap<MemberId, (Duration, Arc<EpochStatus>)>);

impl Claims {
    fn find_claim(&self, member: MemberId, digest: &Digest) -> Option<&PackageClaim> {
        let (_, status) = self.0.get(&member)?;
        status.packages.iter().find(|claim| claim.digest == *digest)
    }

    fn summarize(&self, digest: Digest, current: &Change, next: &Change) -> PackageStatus {
        let select = |change: &Change, is_selected: fn(Option<&PackageClaim>) -> bool| {
            let ids = change.members.iter().map(|member| member.id);
            ids.filter(|id| is_selected(self.find_claim(*id, &digest)))
                .collect()
        };
        PackageStatus {
            digest,
            activation_ms: next.activation_ms,
            unprepared: select(next, |claim| claim.is_none_or(|claim| !claim.is_prepared)),
            reported: select(current, |claim| {
                claim.is_some_and(|claim| claim.is_reported)
            }),
        }
    }
}

#[derive(Default)]
pub(super) struct Packages {
    /// By the digest of the configuration.
    pub pending: BTreeMap<Digest, PendingPackage>,
    /// Each member's latest status, this validator's included, with its time of arrival.
    claims: Claims,
}

impl Packages {
    pub fn insert_package(&mut self, package: Arc<Package>, write_count: u64) {
        let digest = package.configuration.compute_digest();
        let pending = PendingPackage {
            package,
            keys: KeySlot::default(),
            write_count,
            viable_since: None,
            is_prepared: false,
            is_reported: false,
        };
        self.pending.insert(digest, pending);
    }

    pub fn record_status(&mut self, member: MemberId, status: Arc<EpochStatus>, now: Duration) {
        if status.packages.len() <= MAX_CLAIM_COUNT {
            self.claims.0.insert(member, (now, status));
        }
    }

    /// Returns a package that `member` claims to hold and that this validator lacks.
    pub fn find_missing(&self, member: MemberId) -> Option<Digest> {
        let (_, status) = self.claims.0.get(&member)?;
        let mut digests = status.packages.iter().map(|claim| claim.digest);
        digests.find(|digest| !self.pending.contains_key(digest))
    }

    /// Updates this validator's claims, and returns them.
    pub fn update_claims(&mut self, local: &LocalState) -> Arc<EpochStatus> {
        let (now, network) = (local.now.monotonic, local.network);
        let timeout = get_inactivity_timeout(network);
        self.claims
            .0
            .retain(|_, (received_at, _)| now <= *received_at + timeout);
        let mut packages = Vec::new();
        let synced = self
            .pending
            .iter_mut()
            .filter(|(_, pending)| pending.write_count <= local.synced_count);
        for (&digest, pending) in synced.take(MAX_CLAIM_COUNT) {
            let next = &pending.package.configuration.change;
            let PackageStatus {
                unprepared,
                reported,
                ..
            } = self.claims.summarize(digest, local.current, next);
            let is_viable = local.now.unix_ms >= next.activation_ms
                && pending.keys.keys.is_some()
                && next.members.len() - unprepared.len() >= get_quorum(next.members.len());
            pending.viable_since = is_viable.then(|| pending.viable_since.unwrap_or(now));
            let is_due = |since| {
                unprepared.is_empty() || now >= since + network.get_delay(PREPARATION_TIMEOUT.0)
            };
            pending.is_reported |= pending.viable_since.is_some_and(is_due)
                || reported.len() >= network.get_honest_threshold();
            pending.is_prepared |= local.has_history
                && pending.keys.get_signer().is_some()
                && PROTOCOL_VERSIONS.contains(&next.protocol_version);
            packages.push(PackageClaim {
                digest,
                is_prepared: pending.is_prepared,
                is_reported: pending.is_reported,
            });
        }
        let status = Arc::new(EpochStatus {
            epoch: local.current.epoch,
            packages,
        });
        self.record_status(local.member, Arc::clone(&status), now);
        status
    }

    /// Returns the packages in `own_status` as consensus needs them.
    pub fn list_next_epochs(&self, own_status: &EpochStatus, local: &LocalState) -> Vec<NextEpoch> {
        let describe = |claim: &PackageClaim| {
            let next = &self.pending[&claim.digest].package.configuration.change;
            let reported = self
                .claims
                .summarize(claim.digest, local.current, next)
                .reported;
            NextEpoch {
                digest: claim.digest,
                lane_count: next.members.len(),
                is_reported: claim.is_reported,
                is_proposable: reported.len() >= local.network.quorum,
            }
        };
        own_status.packages.iter().map(describe).collect()
    }

    /// Describes the packages that are synced at `synced_count`.
    pub fn list_statuses(&self, current: &Change, synced_count: u64) -> Vec<PackageStatus> {
        let pending = self
            .pending
            .iter()
            .filter(|(_, pending)| pending.write_count <= synced_count);
        pending
            .map(|(digest, pending)| {
                self.claims
                    .summarize(*digest, current, &pending.package.configuration.change)
            })
            .collect()
    }
}
