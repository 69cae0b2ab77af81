//! The signatures that authorize the next configuration.

use std::collections::BTreeSet;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use morrow_crypto::{Digest, PublicKey, Signature, SignedMessage, verify_signature};
use serde::{Deserialize, Serialize};

use crate::change::{check_equal, check_range};
use crate::{Change, ChangeError, Configuration, MemberId, encode, get_fault_count, hash_value};

pub(crate) const APPROVAL_DOMAIN: &str = "morrow/v1/approval";
pub(crate) const SKIP_DOMAIN: &str = "morrow/v1/skip";

/// A signature of a member's admin key. Its identity key can also sign readiness.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct AdminSignature {
    /// The signer.
    pub member: MemberId,
    /// A plain Ed25519 signature.
    pub signature: Signature,
}

/// The next members that a handover does not wait for. Each counts toward the next epoch's f.
#[derive(
    Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct SkipList {
    /// At most f ids, in ascending order.
    pub members: Vec<MemberId>,
    /// From a quorum of the next members, over [`Configuration::get_skip_message`]. An empty list
    /// of members has none.
    pub signatures: Vec<AdminSignature>,
}

/// A configuration with everything that validators need in order to activate it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Package {
    /// The next configuration.
    pub configuration: Arc<Configuration>,
    /// The digest of the next members' cards, or zero if there are none.
    pub cards_digest: Digest,
    /// From a quorum of the current members, over [`Change::get_approval_message`].
    pub approvals: Vec<AdminSignature>,
    /// From every next member that is not skipped, over [`Configuration::get_readiness_message`].
    pub readiness: Vec<AdminSignature>,
    /// The next members that need be neither ready nor prepared.
    pub skip_list: SkipList,
}

impl Configuration {
    /// Returns the bytes that a member signs once its validator has its share.
    pub fn get_readiness_message(&self) -> Vec<u8> {
        Self::encode_readiness_message(self.compute_digest())
    }

    /// Like [`Self::get_readiness_message`], for the configuration with `digest`.
    pub fn encode_readiness_message(digest: Digest) -> Vec<u8> {
        encode(&("morrow/v1/readiness", digest))
    }

    /// Returns the bytes that a member's admin key signs to let this configuration activate
    /// without the `skipped` members.
    pub fn get_skip_message(&self, skipped: &[MemberId]) -> Vec<u8> {
        encode(&(SKIP_DOMAIN, self.compute_digest(), skipped))
    }

    /// Checks that `change` is valid and that a quorum of this configuration has approved it.
    pub fn verify_approvals(
        &self,
        change: &Change,
        cards_digest: Digest,
        approvals: &[AdminSignature],
    ) -> Result<(), ChangeError> {
        self.validate_change(change)?;
        let message = change.get_approval_message(cards_digest);
        verify_quorum("approval", self, approvals, |it| {
            it.verify(&self.change, &message)
        })
    }
}

impl AdminSignature {
    /// Returns whether this is a signature over `message` by the admin key that `signers` lists.
    pub fn verify(&self, signers: &Change, message: &[u8]) -> bool {
        (signers.find_member(self.member))
            .is_some_and(|it| self.is_signed_by(it.admin_key, message))
    }

    /// Like [`Self::verify`], and also accepts the member's identity key.
    pub fn verify_readiness(&self, signers: &Change, message: &[u8]) -> bool {
        (signers.find_member(self.member)).is_some_and(|it| self.is_signed_by(it.identity, message))
            || self.verify(signers, message)
    }

    fn is_signed_by(&self, key: PublicKey, message: &[u8]) -> bool {
        verify_signature(&SignedMessage {
            key,
            signature: self.signature,
            message,
        })
    }
}

fn verify_quorum(
    purpose: &'static str,
    signers: &Configuration,
    signatures: &[AdminSignature],
    is_valid: impl Fn(&AdminSignature) -> bool,
) -> Result<(), ChangeError> {
    let mut members = BTreeSet::new();
    for signature in signatures {
        let member = signature.member;
        if !members.insert(member) || !is_valid(signature) {
            return Err(ChangeError::InvalidSignature { purpose, member });
        }
    }
    let (count, quorum) = (members.len(), signers.get_quorum());
    if count < quorum {
        return Err(ChangeError::TooFewSignatures {
            purpose,
            count,
            quorum,
        });
    }
    Ok(())
}

impl SkipList {
    fn verify(&self, next: &Configuration) -> Result<(), ChangeError> {
        if self.members.is_empty() {
            return check_equal("skip signature count", self.signatures.len(), 0);
        }
        let fault_count = get_fault_count(next.change.members.len()) as u64;
        check_range(
            "skipped member count",
            self.members.len() as u64,
            0..=fault_count,
        )?;
        let mut previous_id = None;
        for &id in &self.members {
            if Some(id) <= previous_id || next.change.find_index(id).is_none() {
                return Err(ChangeError::InvalidSkippedMember(id));
            }
            previous_id = Some(id);
        }
        let message = next.get_skip_message(&self.members);
        verify_quorum("skip", next, &self.signatures, |it| {
            it.verify(&next.change, &message)
        })
    }
}

impl Package {
    /// Computes the digest by which validators name the package. Packages that differ only in
    /// their signatures have the same effect, and so the same digest.
    pub fn compute_digest(&self) -> Digest {
        let content = (self.configuration.compute_digest(), &self.skip_list.members);
        hash_value("morrow/v1/package", &content)
    }

    /// Iterates over the next members that are not skipped.
    pub fn iter_required_members(&self) -> impl Iterator<Item = MemberId> {
        let ids = self.configuration.change.iter_member_ids();
        ids.filter(|id| !self.skip_list.members.contains(id))
    }

    /// Checks that the package may follow `current`. Building the key set checks the curve points.
    pub fn verify(&self, current: &Configuration) -> Result<(), ChangeError> {
        let Configuration { change, threshold } = &*self.configuration;
        current.verify_approvals(change, self.cards_digest, &self.approvals)?;
        self.configuration.validate_sharing()?;
        if change.has_fresh_key() {
            if threshold.get_group_key() == current.threshold.get_group_key() {
                return Err(ChangeError::ReusedGroupKey);
            }
        } else if *threshold != current.threshold {
            return Err(ChangeError::WrongSharing);
        }
        let message = self.configuration.get_readiness_message();
        verify_quorum("readiness", &self.configuration, &self.readiness, |it| {
            it.verify_readiness(change, &message)
        })?;
        self.skip_list.verify(&self.configuration)?;
        let is_ready = |id| {
            self.readiness
                .iter()
                .any(|signature| signature.member == id)
        };
        match self.iter_required_members().find(|&id| !is_ready(id)) {
            Some(id) => Err(ChangeError::MemberNotReady(id)),
            None => Ok(()),
        }
    }
}
