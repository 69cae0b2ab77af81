//! What every behavior needs: the member's keys, its view of the protocol and its send queue.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use morrow_core::{Input, Now, Output, elect_committee, get_rank_count};
use morrow_crypto::{Digest, Forger, ThresholdSignature, Verifier, hash_parts};
use morrow_types::{
    Certificate, Configuration, Message, Network, Subject, Transfer, ValidatorIndex, ValidatorSet,
    View, Vote,
};

use crate::account::Account;
use crate::deadlines::Deadlines;
use crate::observers::TipObserver;
use crate::reports::KnownBatches;
use crate::{Coalition, MemberSetup, Parameter};

/// The limit on delayed messages. Beyond it, the latest one is dropped.
const MAX_DELAYED_MESSAGES: usize = 4_096;

pub(crate) struct Member {
    pub network: Network,
    pub configuration: Arc<Configuration>,
    pub index: ValidatorIndex,
    pub deadlines: Deadlines,
    pub account: Account,
    pub coalition: Arc<Coalition>,
    pub forger: Arc<dyn Forger>,
    pub verifier: Arc<dyn Verifier>,
    pub now: Now,
    /// The wrapped validator's view.
    pub view: View,
    pub leader: ValidatorIndex,
    pub is_guarded: bool,
    /// The seed that has elected the proposers of that view.
    pub seed: ThresholdSignature,
    /// Whether the wrapped validator entered its view with the short block interval.
    pub has_short_interval: bool,
    /// Its skip list at that time.
    pub listed: ValidatorSet,
    /// The number of consecutive hostile leaders, up to the current view.
    pub hostile_leader_count: u32,
    pub tips: TipObserver,
    pub known_batches: KnownBatches,
    /// The validators that get no message, whichever behavior sends it.
    pub excluded_recipients: ValidatorSet,
    /// Private to this member.
    pub random: Rng,
    /// For the wrapped validator.
    pub inputs: VecDeque<Input>,
    /// For the driver.
    pub outputs: VecDeque<Output>,
    /// By send time, then in order of insertion.
    delayed: BTreeMap<(Duration, u64), (ValidatorSet, Message)>,
    delayed_count: u64,
}

impl Member {
    pub fn new(setup: MemberSetup, configuration: Arc<Configuration>, now: Now) -> Self {
        Self {
            network: setup.config.network,
            configuration,
            index: setup.config.index,
            deadlines: Deadlines::new(&setup.timing, 100),
            account: Account::new(&setup.config.seed, setup.sign_message),
            coalition: setup.coalition,
            forger: setup.forger,
            verifier: setup.verifier,
            now,
            view: View(0),
            leader: ValidatorIndex(0),
            is_guarded: false,
            seed: setup.config.network.initial_seed,
            has_short_interval: false,
            listed: ValidatorSet::default(),
            hostile_leader_count: 0,
            tips: TipObserver::default(),
            known_batches: KnownBatches::default(),
            excluded_recipients: ValidatorSet::default(),
            random: create_random(&[b"member", &setup.config.seed]),
            inputs: VecDeque::new(),
            outputs: VecDeque::new(),
            delayed: BTreeMap::new(),
            delayed_count: 0,
        }
    }

    pub fn is_colluder(&self, validator: ValidatorIndex) -> bool {
        self.coalition.members.contains(validator)
    }

    /// Returns whether a colluder leads the view that `certificate` opens, if it opens one.
    pub fn is_colluder_elected(&self, certificate: &Certificate) -> Option<bool> {
        Some(self.is_colluder(self.find_next_leader(certificate)?))
    }

    /// Returns the leader of the view that `certificate` opens, if it opens one.
    pub fn find_next_leader(&self, certificate: &Certificate) -> Option<ValidatorIndex> {
        let seed = certificate.signature.seed?;
        Some(elect_committee(&seed, self.network.validator_count, 1)[0])
    }

    /// Returns the proposer at `rank` of the current view.
    pub fn get_proposer(&self, rank: u8) -> ValidatorIndex {
        let size = usize::from((get_rank_count(&self.network) / 2).max(1));
        elect_committee(&self.seed, self.network.validator_count, size)[usize::from(rank) % size]
    }

    pub fn get_parameter(&self, parameter: Parameter) -> u32 {
        self.coalition.strategy.get_parameter(parameter)
    }

    pub fn get_count(&self, parameter: Parameter) -> usize {
        self.get_parameter(parameter) as usize
    }

    pub fn get_duration(&self, parameter: Parameter) -> Duration {
        self.get_delay(self.get_parameter(parameter))
    }

    pub fn count_action(&self, action: &'static str) {
        self.coalition.count_action(self.index, self.view, action);
    }

    /// Returns `percent` of Δ.
    pub fn get_delay(&self, percent: u32) -> Duration {
        self.network.get_delay(percent)
    }

    /// Returns a generator that yields the same values at every member.
    pub fn create_shared_random(&self, purpose: &str, number: u64) -> Rng {
        create_random(&[
            &self.network.id.0,
            &number.to_le_bytes(),
            purpose.as_bytes(),
        ])
    }

    /// Returns `count` honest validators, the same at every member. A larger `count` adds to them.
    pub fn draw_honest(&self, number: u64, count: usize) -> ValidatorSet {
        let mut honest: Vec<_> = self.coalition.honest.iter().collect();
        self.create_shared_random("honest", number)
            .shuffle(&mut honest);
        honest.into_iter().take(count).collect()
    }

    /// Like [`Self::draw_honest`], for `percent` of the honest validators, rounded up.
    pub fn draw_honest_share(&self, number: u64, percent: Parameter) -> ValidatorSet {
        let count = (self.coalition.honest.len() * self.get_count(percent)).div_ceil(100);
        self.draw_honest(number, count)
    }

    /// Returns the honest validators that must take every member to be inactive.
    pub fn draw_muted(&self) -> ValidatorSet {
        self.draw_honest(0, self.get_count(Parameter::MutedCount))
    }

    /// Returns the member whose lane attacks in `view`.
    pub fn draw_lane_owner(&self, view: View) -> ValidatorIndex {
        let members: Vec<_> = self.coalition.members.iter().collect();
        self.draw_shared("lane", view.0, &members)
    }

    /// Picks one of `choices`, the same at every member.
    pub fn draw_shared<T: Copy>(&self, purpose: &str, number: u64, choices: &[T]) -> T {
        choices[self
            .create_shared_random(purpose, number)
            .usize(..choices.len())]
    }

    /// Returns the colluders, and just enough honest validators to make a quorum with them.
    /// None of the others can see a certificate unless the coalition releases it.
    pub fn draw_minimal_quorum(&self, view: View) -> ValidatorSet {
        let count = self
            .network
            .quorum
            .saturating_sub(self.coalition.members.len());
        let honest = self.draw_honest(view.0, count);
        honest.iter().chain(self.coalition.members.iter()).collect()
    }

    pub fn draw_digest(&mut self) -> Digest {
        Digest(std::array::from_fn(|_| self.random.u8(..)))
    }

    /// Returns the monotonic time that is `lead` before the next tick.
    pub fn get_time_before_tick(&self, lead: Parameter) -> Duration {
        self.get_next_tick().saturating_sub(self.get_duration(lead))
    }

    /// Returns the monotonic time of the next tick of the wrapped validator's interval.
    pub fn get_next_tick(&self) -> Duration {
        let mut period_ms = self.network.parameters.block_interval_ms;
        if self.has_short_interval {
            let short_ms = self.get_delay(self.deadlines.short_interval).as_millis() as u64;
            period_ms /= (period_ms / short_ms.max(1)).max(1);
        }
        self.now.monotonic + Duration::from_millis(period_ms - self.now.unix_ms % period_ms)
    }

    /// Returns the monotonic time of the nearest tick of the whole interval, past or future.
    pub fn get_nearest_tick(&self) -> Duration {
        let period_ms = self.network.parameters.block_interval_ms;
        let elapsed = Duration::from_millis((self.now.unix_ms + period_ms / 2) % period_ms);
        (self.now.monotonic + Duration::from_millis(period_ms / 2)).saturating_sub(elapsed)
    }

    /// Makes the wrapped validator propose now, if it leads the current view.
    pub fn force_proposal(&mut self) {
        for from in self.coalition.honest.iter() {
            let message = Message::Ready(self.view);
            self.inputs.push_back(Input::Message { from, message });
        }
    }

    pub fn sign_vote(&self, subject: Subject) -> Vote {
        let shares = Arc::new(self.forger.sign(&subject.to_vote_statement(&self.network)));
        Vote { subject, shares }
    }

    pub fn sign_transfer(&mut self, memo_bytes: usize) -> Option<Transfer> {
        self.account
            .sign_transfer(&self.network, self.now.unix_ms, memo_bytes)
    }

    pub fn send_to(&mut self, to: ValidatorIndex, message: Message) {
        if !self.excluded_recipients.contains(to) {
            self.outputs.push_back(Output::Send { to, message });
        }
    }

    pub fn send(&mut self, recipients: ValidatorSet, message: Message) {
        if recipients.len() == self.network.validator_count && self.excluded_recipients.is_empty() {
            return self.outputs.push_back(Output::Broadcast(message));
        }
        let index = self.index;
        for to in recipients.iter().filter(|to| *to != index) {
            self.send_to(to, message.clone());
        }
    }

    pub fn broadcast(&mut self, message: Message) {
        self.send(self.coalition.everyone, message);
    }

    /// Sends `message` to the colluders among `recipients`.
    pub fn send_privately(&mut self, recipients: ValidatorSet, message: Message) {
        if recipients.len() == self.network.validator_count {
            return self.send(self.coalition.members, message);
        }
        let colluders = recipients.iter().filter(|to| self.is_colluder(*to));
        self.send(colluders.collect(), message);
    }

    pub fn send_at(&mut self, time: Duration, recipients: ValidatorSet, message: Message) {
        if time <= self.now.monotonic {
            return self.send(recipients, message);
        }
        self.delayed_count += 1;
        self.delayed
            .insert((time, self.delayed_count), (recipients, message));
        if self.delayed.len() > MAX_DELAYED_MESSAGES {
            self.delayed.pop_last();
        }
    }

    pub fn get_next_send_time(&self) -> Duration {
        let first = self.delayed.first_key_value();
        first.map_or(Duration::MAX, |((time, _), _)| *time)
    }

    pub fn send_due_messages(&mut self) {
        while self.get_next_send_time() <= self.now.monotonic
            && let Some((_, (recipients, message))) = self.delayed.pop_first()
        {
            self.send(recipients, message);
        }
    }
}

fn create_random(parts: &[&[u8]]) -> Rng {
    let digest = hash_parts(parts).0;
    Rng::with_seed(u64::from_le_bytes(std::array::from_fn(|i| digest[i])))
}
