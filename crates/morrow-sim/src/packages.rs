//! Builds the approved package of a scheduled change, and deals its shares.

use morrow_crypto::PublicShare;
use morrow_types::{
    AdminSignature, Change, Configuration, EpochMember, LanePolicy, MemberCards, MemberId, Package,
    SkipList,
};

use crate::ceremonies::Ceremonies;
use crate::keys::Keys;
use crate::random::derive_seed;
use crate::scenario::{Scenario, ScheduledChange};
use crate::time::{MILLISECOND, to_unix_ms};

/// The dealer that stands in for the ceremony encrypts no share.
const UNUSED_CARDS: MemberCards = MemberCards {
    current: PublicShare([0; 48]),
    next: PublicShare([0; 48]),
};

impl Keys {
    pub fn collect_signatures(&self, signers: &Change, message: Vec<u8>) -> Vec<AdminSignature> {
        let sign_as = |member: MemberId| AdminSignature {
            member,
            signature: self.identities[member.as_usize()].sign(&message),
        };
        signers.iter_member_ids().map(sign_as).collect()
    }
}

impl Ceremonies {
    pub fn create_package(
        &self,
        keys: &Keys,
        scenario: &Scenario,
        current: &Configuration,
        scheduled: &ScheduledChange,
        variant: u64,
    ) -> Package {
        let mut change = current.create_change();
        change.activation_ms = to_unix_ms(scheduled.at_ms * MILLISECOND) + variant;
        change
            .members
            .retain(|member| !scheduled.removed.contains(&member.id.0));
        for _ in 0..scheduled.join_count {
            let id = change.next_member_id;
            let identity = keys.identities[usize::from(id.0)].public_key();
            change.members.push(EpochMember {
                id,
                name: format!("validator-{id}"),
                identity,
                admin_key: identity,
                lane: LanePolicy::default(),
            });
            change.next_member_id = id.plus(1);
        }
        for member in &mut change.members {
            member.lane.max_bytes_per_second = scheduled.max_lane_bytes_per_second;
        }
        let key_seed = if !scheduled.keeps_shares {
            change.set_fresh_key(vec![UNUSED_CARDS; change.members.len()]);
            let quorum = scenario.protocol.get_quorum(change.members.len());
            change.set_quorum(quorum as u16).expect("the key is fresh");
            Some(derive_seed(
                scenario.seed,
                "sharing",
                2 * change.epoch + variant,
            ))
        } else {
            self.get_secrets(|other| other == current).key_seed
        };
        let secrets = (keys.deal_epoch)(change, key_seed);
        let configuration = secrets.configuration.clone();
        self.add_secrets(secrets, &scheduled.absent);
        Package {
            skip_list: SkipList::default(),
            cards_digest: morrow_crypto::Digest::ZERO,
            approvals: keys.collect_signatures(
                &current.change,
                configuration
                    .change
                    .get_approval_message(morrow_crypto::Digest::ZERO),
            ),
            readiness: keys
                .collect_signatures(&configuration.change, configuration.get_readiness_message()),
            configuration,
        }
    }
}
