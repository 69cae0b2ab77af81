//! Draws a sequence of changes from a seed, runs it, and checks the outcome.

use std::sync::Arc;

use morrow_crypto::{Digest, SecretShare};
use morrow_types::{
    AdminSignature, Change, Configuration, EpochMember, MemberCards, MemberId, Package, SkipList,
    get_default_quorum, get_fault_count,
};
use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};
use rand_chacha::ChaCha20Rng;

use super::adversary::{publish_hostile_messages, recover_dealt_shares};
use super::channel::Channel;
use super::member::{Member, StoredCard};
use super::{Violation, Weakenings};
use crate::tests::changes::{Epoch, interpolate_secret, is_group_secret};
use crate::tests::random::{create_generator, set_seed};
use crate::{ChangeCard, MemberSecret, ProposedChange, StepOptions};

const PASSES_PER_ROUND: usize = 8;
const ROUND_COUNT: usize = 3;
/// A late member complains, the others reveal, and the late member computes its share.
const RECOVERY_PASS_COUNT: usize = 3;

/// What a history exercised.
#[derive(Debug, Default, PartialEq)]
pub struct Summary {
    pub attempt_count: usize,
    pub activation_count: usize,
    pub late_share_count: usize,
    pub exposure_count: usize,
    pub replay_count: usize,
    pub absence_count: usize,
    message_digests: Vec<Digest>,
}

struct History {
    current: Arc<Configuration>,
    /// By member id. The first `hostile_count` are hostile, and never leave.
    members: Vec<Member>,
    hostile_count: usize,
    /// One per approved change of the key.
    channels: Vec<Channel>,
    /// The cards of hostile members and of outsiders.
    adversary_cards: Vec<StoredCard>,
    weakenings: Weakenings,
    rng: ChaCha20Rng,
    summary: Summary,
}

pub fn run_history(seed: u64, weakenings: Weakenings) -> Result<Summary, Violation> {
    set_seed(seed);
    let mut history = History::new(weakenings);
    for index in 0..3 {
        if history.rng.random_bool(0.25) {
            history.approve_and_cancel_forged_change();
        }
        let is_abandoned = index < 2 && history.rng.random_bool(0.3);
        history.run_change(is_abandoned)?;
    }
    history.check_secrecy()?;
    for Channel { archive, .. } in &history.channels {
        history.summary.attempt_count += 1;
        history.summary.exposure_count += archive.get_validation().exposures.len();
        history
            .summary
            .message_digests
            .extend(archive.messages.keys());
    }
    Ok(history.summary)
}

fn list_ids(change: &Change) -> Vec<usize> {
    change
        .members
        .iter()
        .map(|member| member.id.0.into())
        .collect()
}

impl History {
    fn new(weakenings: Weakenings) -> Self {
        let mut rng = create_generator();
        let member_count = *[4, 4, 4, 4, 4, 4, 4, 4, 5, 7].choose(&mut rng).unwrap();
        // Seven members sometimes spend one of their two faults on a skipped member.
        let hostile_count = rng.random_range(1..=get_fault_count(member_count));
        let genesis = Epoch::create(member_count);
        let create_member = |index: usize| {
            let mut member = Member::new(
                MemberId(index as u16),
                genesis.identities[index].clone(),
                weakenings,
            );
            member
                .shares
                .push((genesis.configuration.clone(), genesis.shares[index].clone()));
            member
        };
        Self {
            current: genesis.configuration.clone(),
            members: (0..member_count).map(create_member).collect(),
            hostile_count,
            channels: Vec::new(),
            adversary_cards: Vec::new(),
            weakenings,
            rng,
            summary: Summary::default(),
        }
    }

    fn list_honest_ids(&self, change: &Change) -> Vec<usize> {
        list_ids(change).split_off(self.hostile_count)
    }

    /// Returns the index of the approved change's channel.
    fn propose_change(&mut self, mut change: Change, cards: &[ChangeCard]) -> usize {
        let select_cards = |id| match cards.iter().find(|card| card.member == Some(id)) {
            Some(card) => card.to_member_cards().ok(),
            None => (self.current.change.find_cards(id)).map(MemberCards::to_absent_successor),
        };
        change.set_fresh_key(change.iter_member_ids().flat_map(select_cards).collect());
        change.activation_ms = self.channels.len() as u64;
        let victim = *self.list_honest_ids(&change).choose(&mut self.rng).unwrap();
        let proposed = ProposedChange::new(self.current.clone(), change, cards).unwrap();
        let victim = (proposed.list_absent_members().first())
            .map_or(MemberId(victim as u16), |member| member.id);
        let approvals = (list_ids(&self.current.change).iter())
            .map(|&id| self.members[id].approve_change(&proposed))
            .collect();
        self.channels
            .push(Channel::create(proposed, approvals, victim));
        self.channels.len() - 1
    }

    /// The members approve cards that an outsider wrote, and notice that before any step.
    fn approve_and_cancel_forged_change(&mut self) {
        let (mut change, mut cards) = (self.current.create_change(), Vec::new());
        for member in &mut change.members {
            let mut outsider = Member::new(
                member.id,
                MemberSecret::generate().derive_identity(),
                self.weakenings,
            );
            member.identity = outsider.identity.public_key();
            member.admin_key = member.identity;
            cards.push(outsider.write_card(&self.current));
            self.adversary_cards.extend(outsider.cards);
        }
        let channel_index = self.propose_change(change, &cards);
        if self.rng.random_bool(0.5) {
            self.change_parameters();
            for id in self.list_honest_ids(&self.current.change) {
                self.summary.replay_count += 1;
                self.step_honest_member(id, channel_index, StepOptions::default(), false);
            }
        }
    }

    /// Up to f honest members do not receive its handover.
    fn change_parameters(&mut self) {
        self.current = Arc::new(Configuration {
            change: self.current.create_change(),
            threshold: self.current.threshold.clone(),
        });
        let mut ids = self.list_honest_ids(&self.current.change);
        ids.shuffle(&mut self.rng);
        let fault_count = get_fault_count(self.current.change.members.len());
        for &id in &ids[self.rng.random_range(0..=fault_count)..] {
            self.members[id].erase_retired_secrets(&self.current);
        }
    }

    /// Draws a refresh or the replacement of an honest member, and collects the cards.
    fn draw_change(&mut self) -> (Change, Vec<ChangeCard>) {
        let mut change = self.current.create_change();
        if self.rng.random_bool(0.3) {
            let removed = change.members.remove(
                self.rng
                    .random_range(self.hostile_count..change.members.len()),
            );
            let id = change.next_member_id;
            if self.members.len() == usize::from(id.0) {
                self.members.push(Member::new(
                    id,
                    MemberSecret::generate().derive_identity(),
                    self.weakenings,
                ));
            }
            let identity = self.members[usize::from(id.0)].identity.public_key();
            change.members.push(EpochMember {
                id,
                name: format!("bank-{id}"),
                identity,
                admin_key: identity,
                ..removed
            });
            change.next_member_id = id.plus(1);
        }
        let (mut ids, mut cards) = (list_ids(&change), Vec::new());
        let absent_id = *self.list_honest_ids(&change).choose(&mut self.rng).unwrap();
        let has_recorded_card = self
            .current
            .change
            .find_cards(MemberId(absent_id as u16))
            .is_some();
        if has_recorded_card && self.rng.random_bool(0.4) {
            ids.retain(|&id| id != absent_id);
        }
        let reuse_probability = *[0.0, 0.3, 1.0].choose(&mut self.rng).unwrap();
        for id in ids {
            let member = &mut self.members[id];
            let reused_card = (member.latest_card.clone()).filter(|card| {
                card.is_fresh(&self.current) && self.rng.random_bool(reuse_probability)
            });
            cards.push(reused_card.unwrap_or_else(|| member.write_card(&self.current)));
            if id < self.hostile_count {
                self.adversary_cards.extend(member.cards.clone());
            }
        }
        (change, cards)
    }

    /// The hostile members withhold their readiness if `is_abandoned`.
    fn run_change(&mut self, is_abandoned: bool) -> Result<(), Violation> {
        let (change, cards) = self.draw_change();
        let mut ids = self.list_honest_ids(&change);
        let (member_count, has_absent_member) =
            (change.members.len(), cards.len() < change.members.len());
        let channel_index = self.propose_change(change, &cards);
        let victim = self.channels[channel_index].victim;
        // Without the rule of the package, skipping whoever seems late would exceed f faults.
        let may_skip = !self.weakenings.activates_with_any_quorum;
        let skipped = (self.weakenings.always_skips
            || has_absent_member
            || may_skip && self.hostile_count < get_fault_count(member_count))
        .then_some(victim);
        let skips_late_files = skipped.is_some() || (may_skip && self.rng.random_bool(0.3));
        let is_victim_slow = self.rng.random_bool(0.5);
        ids.retain(|&id| Some(self.members[id].id) != skipped);
        let mut options = StepOptions::default();
        for pass in (0..ROUND_COUNT).flat_map(|_| 1..=PASSES_PER_ROUND) {
            options.skip_late_reviews = skips_late_files && pass > 2;
            options.skip_late_approvals = options.skip_late_reviews;
            self.step_hostile_members(channel_index, options);
            ids.shuffle(&mut self.rng);
            for &id in &ids {
                if channel_index > 0 && self.rng.random_bool(0.1) {
                    self.summary.replay_count += 1;
                    let replayed_index = self.rng.random_range(0..channel_index);
                    self.step_honest_member(id, replayed_index, options, true);
                } else if self.rng.random_bool(0.9) {
                    let is_slow = is_victim_slow && self.members[id].id == victim;
                    let runs_finish = !is_slow || self.rng.random_bool(0.3);
                    self.step_honest_member(id, channel_index, options, runs_finish);
                }
            }
            if let Some(package) = self.assemble_package(channel_index, skipped) {
                return if is_abandoned {
                    Ok(())
                } else {
                    self.activate_change(channel_index, package.configuration)
                };
            }
            if pass == PASSES_PER_ROUND {
                options.round += self.rng.random_range(1..=2 * self.hostile_count as u16);
            }
        }
        Ok(())
    }

    /// Besides their attacks, hostile members follow the protocol, so that the change proceeds.
    fn step_hostile_members(&mut self, channel_index: usize, options: StepOptions) {
        let channel = &mut self.channels[channel_index];
        for member in &mut self.members[..self.hostile_count] {
            publish_hostile_messages(channel, member, options.round);
            let visible = channel.draw_visible_messages(member.id);
            let message_set = member.run_step(channel, visible, options);
            if let Some(next) = message_set.get_decided_configuration() {
                member.store_share(&channel.proposed, &message_set, &Arc::new(next));
            }
        }
    }

    fn step_honest_member(
        &mut self,
        id: usize,
        channel_index: usize,
        options: StepOptions,
        runs_finish: bool,
    ) {
        let (member, channel) = (&mut self.members[id], &mut self.channels[channel_index]);
        let visible = channel.draw_visible_messages(member.id);
        let message_set = member.run_step(channel, visible, options);
        if runs_finish && let Some(next) = message_set.build_configuration() {
            member.store_share(&channel.proposed, &message_set, &Arc::new(next));
        }
    }

    /// Returns a package as soon as validators accept one. A member is ready once it holds its
    /// share. Hostile members sign any skip list, and honest ones only that of `skipped`.
    fn assemble_package(&self, channel_index: usize, skipped: Option<MemberId>) -> Option<Package> {
        let channel = &self.channels[channel_index];
        let next = Arc::new(channel.archive.get_decided_configuration()?);
        let (ready, late): (Vec<_>, Vec<_>) =
            (list_ids(&next.change).into_iter()).partition(|&id| {
                id < self.hostile_count || self.members[id].find_share(&next).is_some()
            });
        let sign_message = |ids: &[usize], message: Vec<u8>| -> Vec<AdminSignature> {
            ids.iter()
                .map(|&id| self.members[id].sign_message(&message))
                .collect()
        };
        let late = Vec::from_iter(late.into_iter().map(|id| self.members[id].id));
        let skip_signers = match late.as_slice() {
            [] => &[],
            late if late == skipped.as_slice() => &ready[..],
            _ => &ready[..self.hostile_count],
        };
        let package = Package {
            cards_digest: channel.proposed.compute_cards_digest(),
            approvals: channel.approvals.clone(),
            readiness: sign_message(&ready, next.get_readiness_message()),
            skip_list: SkipList {
                signatures: sign_message(skip_signers, next.get_skip_message(&late)),
                members: late,
            },
            configuration: next,
        };
        let is_accepted = if self.weakenings.activates_with_any_quorum {
            ready.len() >= get_default_quorum(package.configuration.change.members.len())
        } else {
            package.verify(&self.current).is_ok()
        };
        is_accepted.then_some(package)
    }

    /// After the erasure the hostile members stop, and only what honest members stored remains.
    fn activate_change(
        &mut self,
        channel_index: usize,
        next: Arc<Configuration>,
    ) -> Result<(), Violation> {
        self.summary.activation_count += 1;
        let previous = std::mem::replace(&mut self.current, next.clone());
        self.members
            .iter_mut()
            .for_each(|member| member.erase_retired_secrets(&next));
        let ids = self.list_honest_ids(&next.change);
        // This holds before any late member has obtained its share.
        let has_retired_card = |member: &Member| {
            // A member that is absent from two changes in a row receives both shares with one card.
            let recorded = next.change.find_cards(member.id).map(|cards| cards.current);
            (previous.change.find_cards(member.id)).is_some_and(|retired| {
                recorded != Some(retired.current)
                    && member.cards.iter().any(|card| card.key == retired.current)
            })
        };
        if self.members[self.hostile_count..]
            .iter()
            .any(has_retired_card)
        {
            return Err(Violation::RetiredSecretRemains);
        }
        let prompt_count = self.list_honest_shares().len();
        let channel = &mut self.channels[channel_index];
        let digest = channel.proposed.compute_digest();
        self.summary.absence_count += channel.proposed.list_absent_members().len();
        for _ in (0..RECOVERY_PASS_COUNT).filter(|_| prompt_count < ids.len()) {
            for &id in &ids {
                let stored = ids
                    .iter()
                    .filter_map(|&id| self.members[id].stored_messages.get(&digest));
                let visible = stored.flatten().copied().collect();
                let member = &mut self.members[id];
                let message_set = member.run_step(channel, visible, StepOptions::default());
                member.store_share(&channel.proposed, &message_set, &next);
                member.erase_retired_secrets(&next);
            }
        }
        let shares = self.list_honest_shares();
        if !is_group_secret(&next, interpolate_secret(&shares)) {
            return Err(Violation::KeyLost);
        }
        self.summary.late_share_count += shares.len() - prompt_count;
        let has_retired_secret = |member: &Member| {
            let secret_count = member.shares.len() + member.cards.len();
            match next.change.find_member(member.id) {
                Some(_) => member.find_share(&next).is_some() && secret_count > 3,
                None => secret_count > 0,
            }
        };
        if self.members[self.hostile_count..]
            .iter()
            .any(has_retired_secret)
        {
            Err(Violation::RetiredSecretRemains)
        } else {
            Ok(())
        }
    }

    /// Returns the honest members' shares of the current configuration, by validator index.
    fn list_honest_shares(&self) -> Vec<(usize, &SecretShare)> {
        let entries = list_ids(&self.current.change)
            .into_iter()
            .enumerate()
            .skip(self.hostile_count);
        entries
            .filter_map(|(index, id)| Some((index, &self.members[id].find_share(&self.current)?.1)))
            .collect()
    }

    /// One secret polynomial keeps the sum secret, and every transcript has an honest dealer.
    fn check_secrecy(&self) -> Result<(), Violation> {
        for channel in &self.channels {
            let recovered = recover_dealt_shares(channel, &self.adversary_cards);
            if recovered
                .iter()
                .any(|(index, _)| *index >= self.hostile_count)
            {
                return Err(Violation::HonestDealingDisclosed);
            }
        }
        Ok(())
    }
}
