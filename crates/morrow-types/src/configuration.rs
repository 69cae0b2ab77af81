//! An epoch's configuration, the package that authorizes it, and the handover that activates it.

use std::collections::BTreeSet;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use morrow_crypto::{
    CertificateVerifier, Digest, Signature, SignedMessage, ThresholdPublic, verify_signature,
};
use serde::{Deserialize, Serialize};

use crate::change::check_equal;
use crate::{
    BlockBody, CHANGE_FORMAT_VERSION, CertifiedHeader, Change, ChangeError, DurableBlock,
    EpochMember, EpochOrigin, Genesis, LanePolicy, MemberId, MerkleTree, Network, encode,
    get_quorum, hash_lane_indexes, hash_value,
};

/// The version of the peer protocol in epoch 0, which genesis does not name.
const GENESIS_PROTOCOL_VERSION: u32 = 3;

/// The members, keys and parameters of one epoch.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Configuration {
    /// The members and the parameters.
    pub change: Change,
    /// The public polynomial and the public shares. The group key is that of genesis.
    pub threshold: ThresholdPublic,
}

/// A signature of a member's admin key.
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

/// A configuration with everything that validators need in order to activate it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Package {
    /// The next configuration.
    pub configuration: Arc<Configuration>,
    /// The digest of the resharing's cards, or zero if there are none.
    pub cards_digest: Digest,
    /// From a quorum of the current members, over [`Change::get_approval_message`].
    pub approvals: Vec<AdminSignature>,
    /// From a quorum of the next members, over [`Configuration::get_readiness_message`].
    pub readiness: Vec<AdminSignature>,
}

/// The proof that a configuration is active. Genesis alone verifies it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Handover {
    /// The empty block between two epochs, which the earlier one's members have certified.
    pub certified: CertifiedHeader,
    /// The rest of that block. A departing member may be the only one to have stored it.
    pub lane_indexes: Vec<u64>,
    /// The configuration of the later epoch.
    pub configuration: Arc<Configuration>,
}

impl Configuration {
    /// Returns the configuration of epoch 0.
    pub fn from_genesis(genesis: &Genesis) -> Self {
        let members = (0..)
            .zip(&genesis.validators)
            .map(|(index, member)| EpochMember {
                id: MemberId(index),
                name: member.name.clone(),
                identity: member.identity,
                admin_key: member.identity,
                lane: LanePolicy::default(),
            });
        let change = Change {
            format_version: CHANGE_FORMAT_VERSION,
            network: genesis.to_network().id,
            epoch: 0,
            parent: Digest::ZERO,
            activation_ms: 0,
            protocol_version: GENESIS_PROTOCOL_VERSION,
            parameters: genesis.parameters,
            reshares: false,
            next_member_id: MemberId(genesis.validators.len() as u16),
            members: members.collect(),
        };
        Self {
            change,
            threshold: genesis.threshold.clone(),
        }
    }

    /// Computes the digest that the handover and the next change name.
    pub fn compute_digest(&self) -> Digest {
        hash_value("morrow/v1/configuration", self)
    }

    /// Returns the bytes that a member's admin key signs once its validator has its share.
    pub fn get_readiness_message(&self) -> Vec<u8> {
        encode(&("morrow/v1/readiness", self.compute_digest()))
    }

    /// Returns the change to the next epoch that alters nothing, for the caller to edit.
    pub fn create_change(&self) -> Change {
        Change {
            epoch: self.change.epoch + 1,
            parent: self.compute_digest(),
            activation_ms: 0,
            reshares: false,
            ..self.change.clone()
        }
    }

    /// Returns whether the shares of `other` have no further use once this configuration is active.
    pub fn retires_sharing(&self, other: &Self) -> bool {
        other.change.epoch <= self.change.epoch && other.threshold != self.threshold
    }

    /// Checks that `change` may follow this configuration.
    pub fn validate_change(&self, change: &Change) -> Result<(), ChangeError> {
        change.validate_successor(&self.change, self.compute_digest())
    }

    /// Checks that `change` is valid and that a quorum of this configuration has approved it.
    pub fn verify_approvals(
        &self,
        change: &Change,
        cards_digest: Digest,
        approvals: &[AdminSignature],
    ) -> Result<(), ChangeError> {
        self.validate_change(change)?;
        verify_quorum(
            "approval",
            &self.change,
            &change.get_approval_message(cards_digest),
            approvals,
        )
    }
}

impl AdminSignature {
    /// Returns whether this is a signature over `message` by the admin key that `signers` lists.
    pub fn verify(&self, signers: &Change, message: &[u8]) -> bool {
        signers.find_member(self.member).is_some_and(|member| {
            verify_signature(&SignedMessage {
                key: member.admin_key,
                signature: self.signature,
                message,
            })
        })
    }
}

fn verify_quorum(
    purpose: &'static str,
    signers: &Change,
    message: &[u8],
    signatures: &[AdminSignature],
) -> Result<(), ChangeError> {
    let mut members = BTreeSet::new();
    for signature in signatures {
        let member = signature.member;
        if !members.insert(member) || !signature.verify(signers, message) {
            return Err(ChangeError::InvalidSignature { purpose, member });
        }
    }
    let (count, quorum) = (members.len(), get_quorum(signers.members.len()));
    if count < quorum {
        return Err(ChangeError::TooFewSignatures {
            purpose,
            count,
            quorum,
        });
    }
    Ok(())
}

impl Package {
    /// Checks that the package may follow `current`. Building the key set checks the curve points.
    pub fn verify(&self, current: &Configuration) -> Result<(), ChangeError> {
        let Configuration { change, threshold } = &*self.configuration;
        current.verify_approvals(change, self.cards_digest, &self.approvals)?;
        let member_count = change.members.len();
        check_equal(
            "public share count",
            threshold.get_validator_count(),
            member_count,
        )?;
        check_equal(
            "threshold",
            threshold.get_quorum(),
            get_quorum(member_count),
        )?;
        check_equal(
            "group key",
            threshold.get_group_key(),
            current.threshold.get_group_key(),
        )?;
        if change.reshares == (*threshold == current.threshold) {
            return Err(ChangeError::WrongSharing);
        }
        let message = self.configuration.get_readiness_message();
        verify_quorum("readiness", change, &message, &self.readiness)
    }
}

impl Handover {
    /// Returns the epoch that the handover starts.
    pub fn get_epoch(&self) -> u64 {
        self.configuration.change.epoch
    }

    /// Checks that a quorum has certified the handover. `network` may describe any epoch.
    pub fn verify(
        &self,
        network: &Network,
        verifier: &dyn CertificateVerifier,
    ) -> Result<(), ChangeError> {
        // No proposal has a configuration's digest, because their hash domains differ.
        if self.certified.header.proposal != self.configuration.compute_digest()
            || self.certified.header.lanes_digest != hash_lane_indexes(&self.lane_indexes)
        {
            return Err(ChangeError::InvalidHandover);
        }
        self.certified
            .verify(network, verifier)
            .map_err(|_| ChangeError::InvalidHandover)
    }

    /// Returns the handover's block.
    pub fn to_block(&self) -> DurableBlock {
        DurableBlock {
            certified: self.certified,
            lane_indexes: self.lane_indexes.clone(),
            body: BlockBody {
                parts: Vec::new(),
                keys: Vec::new(),
                tree: MerkleTree::new(Vec::new()),
            },
            finality: None,
        }
    }

    /// Returns the values of the epoch that the handover starts. `network` may describe any epoch.
    pub fn to_network(&self, network: &Network) -> Network {
        let (header, configuration) = (&self.certified.header, &self.configuration);
        Network {
            id: network.id,
            validator_count: configuration.change.members.len(),
            quorum: configuration.threshold.get_quorum(),
            parameters: configuration.change.parameters,
            // It is unique, and unknown until the header is final.
            initial_seed: self.certified.certificate,
            origin: Some(EpochOrigin {
                epoch: self.get_epoch(),
                configuration: header.proposal,
                height: header.height,
                founder_count: network.get_founder_count(),
            }),
        }
    }
}
