//! Estimates of the honest validators' timers, from the messages that they broadcast.
//!
//! They assume that the adversary's own links are fast. An honest validator sees the same messages
//! later, so an attack that aims at an estimated deadline arrives just before the real one.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use morrow_types::{
    BatchId, DurableBlock, Message, Network, Subject, ValidatorIndex, ValidatorSet, View, Vote,
};

use crate::Parameter;
use crate::member::Member;

/// How many of the latest round trips give the delay.
const ROUND_TRIP_COUNT: usize = 12;

/// Finds the start of the view timeout.
#[derive(Default)]
pub(crate) struct TimeoutObserver {
    /// By index, the latest view that each honest validator has announced.
    announced: Vec<View>,
    started: (View, Duration),
}

impl TimeoutObserver {
    pub fn observe_message(&mut self, member: &Member, from: ValidatorIndex, message: &Message) {
        if let Message::Ready(view)
        | Message::Vote(Vote {
            subject: Subject::Notarize { view, .. },
            ..
        }) = message
            && !member.is_colluder(from)
        {
            (self.announced).resize(member.network.validator_count, View(0));
            let announced = &mut self.announced[from.as_usize()];
            *announced = (*view).max(*announced);
            self.update_start(member);
        }
    }

    /// Call on entering a view too, because `Ready` can precede it.
    pub fn update_start(&mut self, member: &Member) {
        let ready = self.announced.iter().filter(|view| **view >= member.view);
        if self.started.0 < member.view && ready.count() >= member.network.quorum {
            self.started = (member.view, member.now.monotonic);
        }
    }

    /// Call when the end of a guard starts the timeout of `view` anew.
    pub fn set_start(&mut self, view: View, time: Duration) {
        self.started = (view, time);
    }

    /// Returns when the timeout of `view` started, if it is the latest one that has.
    pub fn get_start(&self, view: View) -> Option<Duration> {
        (self.started.0 == view).then_some(self.started.1)
    }
}

/// Finds when honest validators see each unordered batch as confirmed.
#[derive(Default)]
pub(crate) struct TipObserver {
    tips: BTreeMap<BatchId, Echoes>,
}

#[derive(Default)]
struct Echoes {
    senders: ValidatorSet,
    confirmed_at: Option<Duration>,
}

impl TipObserver {
    /// Takes echoes of the honest validator `from`.
    pub fn record_echoes(
        &mut self,
        network: &Network,
        now: Duration,
        from: ValidatorIndex,
        ids: &[BatchId],
    ) {
        for id in ids {
            let echoes = self.tips.entry(*id).or_default();
            if echoes.senders.insert(from) && echoes.senders.len() == network.quorum {
                echoes.confirmed_at = Some(now);
            }
        }
    }

    pub fn remove_ordered(&mut self, lane_indexes: &[u64]) {
        let get_ordered = |id: &BatchId| lane_indexes.get(id.lane.as_usize()).copied();
        self.tips
            .retain(|id, _| get_ordered(id).is_some_and(|index| id.index > index));
    }

    /// Returns the smallest cut that the inclusion rule allows.
    pub fn build_overdue_cut(&self, member: &Member) -> Vec<BatchId> {
        let overdue_age = member.get_delay(member.deadlines.overdue_age)
            + member.get_duration(Parameter::ExtraCutAge);
        let time = member.now.monotonic.saturating_sub(overdue_age);
        let overdue = self.tips.iter().filter(|(id, echoes)| {
            // The members' own echoes can confirm a batch of a hostile lane sooner.
            let is_hostile = member.is_colluder(id.lane)
                && echoes.senders.len() >= member.network.get_honest_threshold();
            is_hostile
                || echoes
                    .confirmed_at
                    .is_some_and(|confirmed_at| confirmed_at <= time)
        });
        let highest: BTreeMap<_, _> = overdue.map(|(id, _)| (id.lane, *id)).collect();
        highest.into_values().collect()
    }
}

/// Finds the busiest lanes. It reads only durable blocks, so the members agree on them.
#[derive(Default)]
pub(crate) struct TrafficObserver {
    transfer_counts: BTreeMap<ValidatorIndex, usize>,
}

impl TrafficObserver {
    pub fn observe_block(&mut self, block: &DurableBlock) {
        for part in &block.body.parts {
            if let Some(id) = part.batch {
                *self.transfer_counts.entry(id.lane).or_default() += part.range.len();
            }
        }
    }

    /// Returns the honest lanes that have had a transfer ordered, the busiest first.
    pub fn rank_honest_lanes(&self, member: &Member) -> Vec<ValidatorIndex> {
        let lanes = self.transfer_counts.keys().copied();
        let mut lanes: Vec<_> = lanes.filter(|lane| !member.is_colluder(*lane)).collect();
        lanes.sort_by_key(|lane| Reverse(self.transfer_counts[lane]));
        lanes
    }
}

/// Finds the member's longest message delay to an honest validator.
#[derive(Default)]
pub(crate) struct DelayObserver {
    round_trips: VecDeque<Duration>,
}

impl DelayObserver {
    pub fn send_probe(member: &mut Member, peers: ValidatorSet) {
        if let Some(peer) = member.random.choice(Vec::from_iter(peers.iter())) {
            let now_micros = member.now.monotonic.as_micros() as u64;
            member.send_to(peer, Message::Probe(now_micros));
        }
    }

    pub fn observe_message(&mut self, member: &Member, message: &Message) {
        if let Message::ProbeAcknowledgement(sent_at_micros) = message {
            let sent_at = Duration::from_micros(*sent_at_micros);
            (self.round_trips).push_front(member.now.monotonic.saturating_sub(sent_at));
            self.round_trips.truncate(ROUND_TRIP_COUNT);
        }
    }

    pub fn get_delay(&self) -> Duration {
        self.round_trips.iter().max().copied().unwrap_or_default() / 2
    }
}
