//! One [`Submitter`] for each preferred validator, over the same streams.
//!
//! A process that speaks for several banks then routes as they would separately. They share
//! what each would see on streams of its own: heartbeats, disconnections and valid certificates.
//! They also share the streams' credit, so they take turns, and each learns of the others' blocks.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use morrow_types::{Network, ValidatorIndex};

use crate::{Input, Output, Submitter, UnknownCause};

/// A tag holds the preferred validator's index above this many bits.
const TAG_SHIFT: u32 = 48;

pub struct SubmitterGroup<C> {
    /// It gets no transfers, and tracks the streams for members that start later.
    template: Submitter<C>,
    allows_failover: bool,
    members: BTreeMap<ValidatorIndex, Submitter<C>>,
    /// The members that may have output.
    changed: BTreeSet<ValidatorIndex>,
    /// The search for output starts here, so this member gets the credit first.
    first_polled: ValidatorIndex,
    deadline: Option<Duration>,
}

impl<C> SubmitterGroup<C> {
    pub fn new(template: Submitter<C>, allows_failover: bool) -> Self {
        Self {
            template,
            allows_failover,
            members: BTreeMap::new(),
            changed: BTreeSet::new(),
            first_polled: ValidatorIndex(0),
            deadline: None,
        }
    }

    pub fn get_or_create_member(
        &mut self,
        now: Duration,
        preferred: ValidatorIndex,
    ) -> &mut Submitter<C> {
        self.changed.insert(preferred);
        self.members.entry(preferred).or_insert_with(|| {
            let is_allowed = |index: &ValidatorIndex| self.allows_failover || *index == preferred;
            self.template
                .create_sibling(now, u64::from(preferred.0) << TAG_SHIFT, is_allowed)
        })
    }

    pub fn iter_members(&self) -> impl Iterator<Item = &Submitter<C>> {
        self.members.values()
    }

    pub fn get_context_mut(&mut self, tag: u64) -> Option<&mut C> {
        self.members
            .get_mut(&get_preferred(tag))?
            .get_context_mut(tag)
    }

    pub fn set_timing(&mut self, network: &Network, timeout: Option<Duration>) {
        for submitter in self.members.values_mut().chain([&mut self.template]) {
            submitter.set_timing(network, timeout);
        }
    }

    pub fn abort_submissions(&mut self, cause: UnknownCause) {
        for (preferred, member) in &mut self.members {
            member.abort_submissions(cause);
            self.changed.insert(*preferred);
        }
    }

    pub fn handle(&mut self, now: Duration, input: Input) {
        if matches!(input, Input::Tick) {
            self.rotate_members();
            self.share_latest_block(now);
        }
        match input {
            Input::Answer { tag, .. } | Input::Expiry { tag, .. } | Input::Unsent { tag, .. } => {
                self.forward_input(now, get_preferred(tag), input)
            }
            Input::Receipts {
                from,
                certified,
                inclusions,
            } => {
                let mut groups = BTreeMap::<_, Vec<_>>::new();
                for entry in inclusions {
                    groups
                        .entry(get_preferred(entry.0))
                        .or_default()
                        .push(entry);
                }
                for (preferred, inclusions) in groups {
                    self.forward_input(
                        now,
                        preferred,
                        Input::Receipts {
                            from,
                            certified,
                            inclusions,
                        },
                    );
                }
            }
            // The members share the template's credit.
            Input::Credit { .. } => self.template.handle(now, input),
            Input::Heartbeat { .. }
            | Input::DelayEstimate { .. }
            | Input::Epoch(_)
            | Input::Disconnected(_)
            | Input::Tick => {
                for (preferred, member) in &mut self.members {
                    let is_idle = member.get_pending_count() == 0;
                    if !is_idle {
                        self.changed.insert(*preferred);
                    }
                    if !is_idle || !matches!(input, Input::Tick) {
                        member.handle(now, input.clone());
                    }
                }
                self.template.handle(now, input);
                self.deadline = None;
            }
        }
    }

    pub fn poll_output(&mut self, now: Duration) -> Option<Output<C>> {
        loop {
            let next = self.changed.range(self.first_polled..).next();
            let preferred = *next.or(self.changed.first())?;
            let member = self.members.get_mut(&preferred)?;
            if let Some(output) = member.poll_output(now) {
                return Some(output);
            }
            self.deadline = self.deadline.into_iter().chain(member.get_deadline()).min();
            self.changed.remove(&preferred);
        }
    }

    /// Returns the time of the next tick. It is valid once [`Self::poll_output`] has returned `None`.
    pub fn get_deadline(&self) -> Option<Duration> {
        self.deadline
    }

    pub fn get_pending_count(&self) -> usize {
        self.iter_members().map(Submitter::get_pending_count).sum()
    }

    fn rotate_members(&mut self) {
        let mut later = self.members.keys().filter(|it| **it > self.first_polled);
        self.first_polled = later
            .next()
            .or(self.members.keys().next())
            .copied()
            .unwrap_or(self.first_polled);
    }

    /// In an overload, most blocks hold no transfer of a small bank. It would take that for a stall,
    /// and keep its whole backlog.
    fn share_latest_block(&mut self, now: Duration) {
        if let Some(height) = self.iter_members().map(Submitter::get_known_height).max() {
            (self.members.values_mut()).for_each(|member| member.record_block(now, height));
        }
    }

    fn forward_input(&mut self, now: Duration, preferred: ValidatorIndex, input: Input) {
        if let Some(member) = self.members.get_mut(&preferred) {
            member.handle(now, input);
            self.changed.insert(preferred);
        }
    }
}

fn get_preferred(tag: u64) -> ValidatorIndex {
    ValidatorIndex((tag >> TAG_SHIFT) as u16)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use morrow_crypto::{KeySet, Model, Signature};
    use morrow_types::{Genesis, Height, Parameters, TransferFields, TransferId};

    use super::*;
    use crate::SubmitterConfig;

    /// Offers 100 transfers a second for each of two banks, against a credit for about 24 in all. Only
    /// bank 0 learns of blocks. Returns each bank's numbers of sent and of shed transfers after 10 s.
    fn run_overload() -> ([usize; 2], [usize; 2]) {
        let (genesis, _) = Genesis::deal::<Model>(4, 3, Parameters::default(), [7; 32]);
        let verifier = KeySet::<Model>::new(&genesis.threshold, &genesis.get_identities()).unwrap();
        let (network, account) = (genesis.to_network(), Model::derive_public_key(1));
        let config = SubmitterConfig {
            sheds_overload: true,
            ..SubmitterConfig::new(&network)
        };
        let template = Submitter::new(network, Arc::new(verifier), config, Duration::ZERO);
        let mut group = SubmitterGroup::new(template, true);
        let (mut sent_counts, mut shed_counts) = ([0; 2], [0; 2]);
        for time_ms in (10..10_000).step_by(10) {
            let now = Duration::from_millis(time_ms);
            for from in network.iter_validators() {
                let (is_ready, bytes_per_second) = (true, 1000);
                group.handle(now, Input::Heartbeat { from, is_ready });
                group.handle(
                    now,
                    Input::Credit {
                        from,
                        bytes_per_second,
                    },
                );
            }
            for bank in [0, 1].map(ValidatorIndex) {
                let fields = TransferFields {
                    id: TransferId::new(time_ms, &[bank.0 as u8; 10]),
                    sender: account,
                    receiver: account,
                    amount: 1,
                    currency: "EUR".parse().unwrap(),
                    memo: Vec::new(),
                };
                let transfer = fields.sign_with(&network, |_| Signature([0; 64])).unwrap();
                (group.get_or_create_member(now, bank)).submit(now, time_ms, transfer, bank, bank);
            }
            (group.get_or_create_member(now, ValidatorIndex(0)))
                .record_block(now, Height(time_ms / 1000));
            group.handle(now, Input::Tick);
            while let Some(output) = group.poll_output(now) {
                match output {
                    Output::Send { tag, .. } => sent_counts[get_preferred(tag).as_usize()] += 1,
                    Output::Done { context, .. } => shed_counts[context.as_usize()] += 1,
                }
            }
        }
        (sent_counts, shed_counts)
    }

    #[test]
    fn no_bank_takes_all_of_the_shared_credit() {
        let (counts, _) = run_overload();
        assert!(
            counts[1] > counts[0] / 2 && counts[0] > counts[1] / 2,
            "{counts:?}"
        );
    }

    #[test]
    fn bank_without_receipts_sheds_while_another_sees_blocks() {
        let (_, counts) = run_overload();
        assert!(counts.iter().all(|count| *count > 700), "{counts:?}");
    }
}
