//! An epoch's configuration, and the handover that activates it.

use std::io::{self, Read, Write};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use morrow_crypto::{Digest, ThresholdPublic};
use serde::{Deserialize, Serialize};

use crate::change::{BASE_FORMAT_VERSION, check_equal};
use crate::key_link::hash_key_link;
use crate::{
    BlockBody, CertifiedHeader, Change, ChangeError, DurableBlock, EpochMember, EpochOrigin,
    Genesis, HeaderVerifier, KeyLink, LanePolicy, MAX_EARLIER_LINKS, MemberId, MerkleTree, Network,
    Thresholds, hash_lane_indexes, hash_value,
};

/// The version of the peer protocol in epoch 0, which genesis does not name. It is part of the
/// digest that the first change names, so it stays the same in every release.
const GENESIS_PROTOCOL_VERSION: u32 = 3;

/// The members, keys and parameters of one epoch.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Configuration {
    /// The members and the parameters.
    pub change: Change,
    /// The public polynomial and the public shares.
    pub threshold: ThresholdPublic,
}

/// The proof that a configuration is active. Genesis alone verifies it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Handover {
    /// The empty block between two epochs, which the earlier one's members have certified.
    pub certified: CertifiedHeader,
    /// The rest of that block. A departing member may be the only one to have stored it.
    pub lane_indexes: Vec<u64>,
    /// The configuration of the later epoch.
    pub configuration: Arc<Configuration>,
    /// The links of the log's earlier group keys, by ascending height. With them, a verifier
    /// needs no earlier handover.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub earlier_links: Vec<KeyLink>,
}

/// A configuration without a key record follows no link, so its handover encodes no list of them.
impl BorshSerialize for Handover {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let fields = (&self.certified, &self.lane_indexes, &self.configuration);
        BorshSerialize::serialize(&fields, writer)?;
        if self.configuration.change.key.is_some() {
            BorshSerialize::serialize(&self.earlier_links, writer)?;
        }
        Ok(())
    }
}

impl BorshDeserialize for Handover {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let mut handover = Self {
            certified: CertifiedHeader::deserialize_reader(reader)?,
            lane_indexes: Vec::deserialize_reader(reader)?,
            configuration: Arc::deserialize_reader(reader)?,
            earlier_links: Vec::new(),
        };
        if handover.configuration.change.key.is_some() {
            handover.earlier_links = Vec::deserialize_reader(reader)?;
        }
        Ok(handover)
    }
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
        let mut change = Change {
            format_version: BASE_FORMAT_VERSION,
            network: genesis.to_network().id,
            epoch: 0,
            parent: Digest::ZERO,
            activation_ms: 0,
            protocol_version: GENESIS_PROTOCOL_VERSION,
            parameters: genesis.parameters,
            replaces_shares: false,
            next_member_id: MemberId(genesis.validators.len() as u16),
            members: members.collect(),
            data_budget_bytes_per_second: None,
            key: None,
        };
        if let Some(lanes) = &genesis.lanes {
            change.set_data_budget(lanes.data_budget_bytes_per_second);
            for (member, &weight) in change.members.iter_mut().zip(&lanes.weights) {
                member.lane.weight = weight;
            }
        }
        Self {
            change,
            threshold: genesis.threshold.clone(),
        }
    }

    /// Returns the epoch's thresholds. Its quorum is the threshold of its group key.
    pub fn get_thresholds(&self) -> Thresholds {
        Thresholds {
            validator_count: self.change.members.len(),
            quorum: self.threshold.get_quorum(),
        }
    }

    /// Returns the number of shares in a certificate of the epoch.
    pub fn get_quorum(&self) -> usize {
        self.get_thresholds().get_quorum()
    }

    /// Returns the quorum of the epoch that `change` starts after this one.
    pub fn get_next_quorum(&self, change: &Change) -> usize {
        change.get_recorded_quorum().unwrap_or(self.get_quorum())
    }

    /// Checks that the group key has a share for each member, and the safe quorum that `change` names.
    pub fn validate_sharing(&self) -> Result<(), ChangeError> {
        let (member_count, quorum) = (self.change.members.len(), self.get_quorum());
        check_equal(
            "public share count",
            self.threshold.get_validator_count(),
            member_count,
        )?;
        check_equal(
            "threshold",
            quorum,
            self.change.get_recorded_quorum().unwrap_or(quorum),
        )?;
        Thresholds::new(member_count, quorum)?;
        Ok(())
    }

    /// Computes the digest that the handover and the next change name.
    pub fn compute_digest(&self) -> Digest {
        let content_digest = self.compute_content_digest();
        if self.change.has_fresh_key() {
            return hash_key_link(content_digest, self.threshold.get_group_key());
        }
        content_digest
    }

    fn compute_content_digest(&self) -> Digest {
        hash_value("morrow/v1/configuration", self)
    }

    /// Returns the change to the next epoch that alters nothing, for the caller to edit.
    pub fn create_change(&self) -> Change {
        Change {
            epoch: self.change.epoch + 1,
            parent: self.compute_digest(),
            activation_ms: 0,
            replaces_shares: false,
            ..self.change.clone()
        }
    }

    /// Returns whether the shares of `other` have no further use once this configuration is active.
    pub fn retires_sharing(&self, other: &Self) -> bool {
        other.change.epoch <= self.change.epoch && other.threshold != self.threshold
    }

    /// Checks that `change` may follow this configuration.
    pub fn validate_change(&self, change: &Change) -> Result<(), ChangeError> {
        change.validate_successor(self)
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
        verifier: &(impl HeaderVerifier + ?Sized),
    ) -> Result<(), ChangeError> {
        self.verify_contents()?;
        (self.certified.verify(network, verifier)).map_err(|_| ChangeError::InvalidHandover)
    }

    /// Checks that the header commits to the other fields.
    pub(crate) fn verify_contents(&self) -> Result<(), ChangeError> {
        self.configuration.change.validate_format()?;
        // No proposal has a configuration's digest, because their hash domains differ.
        if self.certified.header.proposal != self.configuration.compute_digest()
            || self.certified.header.lanes_digest != hash_lane_indexes(&self.lane_indexes)
            // A table bounds the view of a header under a retired key, and through it the epoch.
            || self.certified.header.view.get_epoch() != self.get_epoch()
            || self.earlier_links.len() > MAX_EARLIER_LINKS
            // Release 0.5.0 has stored lists with a repeated link.
            || !self.earlier_links.is_sorted_by_key(KeyLink::get_first_height)
        {
            return Err(ChangeError::InvalidHandover);
        }
        Ok(())
    }

    /// Returns the link of the handover's group key, if that key is fresh.
    pub fn to_key_link(&self) -> Option<KeyLink> {
        let configuration = &self.configuration;
        configuration.change.has_fresh_key().then(|| KeyLink {
            certified: self.certified,
            content_digest: configuration.compute_content_digest(),
            group_key: configuration.threshold.get_group_key(),
        })
    }

    /// Returns each of `earlier_links` once, if it is below the handover. No certificate covers the
    /// list, so its sender can add the handover's own link, or a later one that a generation may abandon.
    pub fn list_earlier_links(&self) -> Vec<KeyLink> {
        let mut links = self.earlier_links.clone();
        links.retain(|link| link.certified.header.height < self.certified.header.height);
        links.dedup_by_key(|link| link.get_first_height());
        links
    }

    /// Drops the links that no verification covers. Call it before another party's handover is stored
    /// or served, because readers of release 0.5.0 refuse them.
    pub fn remove_extra_links(mut self: Arc<Self>) -> Arc<Self> {
        Arc::make_mut(&mut self).earlier_links = self.list_earlier_links();
        self
    }

    /// Returns [`Self::list_earlier_links`], followed by the handover's own link.
    pub fn list_key_links(&self) -> Vec<KeyLink> {
        let mut links = self.list_earlier_links();
        links.extend(self.to_key_link());
        links
    }

    /// Returns the `earlier_links` of the next handover.
    pub fn list_successor_links(&self) -> Vec<KeyLink> {
        let mut links = self.list_key_links();
        links.split_off(links.len().saturating_sub(MAX_EARLIER_LINKS))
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
            generation: network.generation,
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
