//! Defers each consensus certificate until f + 1 validators are *witnesses* of its subject.
//!
//! An abandoned branch can have used the current views, and its certificates still verify. A
//! witness has sent a vote or a certificate for the subject in this run. It counts only while it is
//! *eligible*, because an honest validator can return with an abandoned log. Each certificate of the
//! current branch has f + 1 honest signers, which broadcast their votes before it forms, so on a
//! stable network the wait ends within Δ.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use morrow_types::{Certificate, Network, Subject, ValidatorIndex, ValidatorSet, View};

/// The limit on unconfirmed subjects of one witness. A further one replaces its oldest.
const MAX_SUBJECTS_PER_WITNESS: usize = 256;

#[derive(Default)]
pub(crate) struct WitnessFilter {
    /// The witnesses of each unconfirmed subject, with the unverified certificates that they sent.
    unconfirmed: BTreeMap<Subject, BTreeMap<ValidatorIndex, Option<Arc<Certificate>>>>,
    /// Each witness's subjects in `unconfirmed`, oldest first.
    subjects: BTreeMap<ValidatorIndex, VecDeque<Subject>>,
    confirmed: BTreeSet<Subject>,
    eligible: ValidatorSet,
    released: VecDeque<(ValidatorIndex, Arc<Certificate>)>,
}

impl WitnessFilter {
    /// Records that `witness` has sent `certificate` for `subject`, or a vote if that is `None`.
    pub fn add_witness(
        &mut self,
        network: &Network,
        witness: ValidatorIndex,
        subject: Subject,
        certificate: Option<Arc<Certificate>>,
    ) {
        if self.confirmed.contains(&subject) {
            return self.released.extend(certificate.map(|it| (witness, it)));
        }
        let subjects = self.subjects.entry(witness).or_default();
        let witnesses = self.unconfirmed.entry(subject).or_default();
        let deferred = witnesses.entry(witness).or_insert_with(|| {
            subjects.push_back(subject);
            None
        });
        *deferred = certificate.or(deferred.take());
        if subjects.len() > MAX_SUBJECTS_PER_WITNESS
            && let Some(oldest) = subjects.pop_front()
            && let Some(witnesses) = self.unconfirmed.get_mut(&oldest)
        {
            witnesses.remove(&witness);
            if witnesses.is_empty() {
                self.unconfirmed.remove(&oldest);
            }
        }
        self.confirm_subject(network, subject);
    }

    /// Replaces the witnesses that count, also for the subjects that already wait.
    pub fn set_eligible(&mut self, network: &Network, eligible: ValidatorSet) {
        let added = eligible.subtract(std::mem::replace(&mut self.eligible, eligible));
        for witness in added.iter() {
            for subject in self.subjects.get(&witness).cloned().unwrap_or_default() {
                self.confirm_subject(network, subject);
            }
        }
    }

    /// Releases the certificates of `subject` if it has f + 1 eligible witnesses.
    fn confirm_subject(&mut self, network: &Network, subject: Subject) {
        let witnesses = self
            .unconfirmed
            .get(&subject)
            .into_iter()
            .flat_map(BTreeMap::keys);
        if witnesses.filter(|it| self.eligible.contains(**it)).count()
            >= network.get_honest_threshold()
        {
            self.confirmed.insert(subject);
            self.release_subject(subject);
        }
    }

    fn release_subject(&mut self, subject: Subject) {
        for (witness, certificate) in self.unconfirmed.remove(&subject).unwrap_or_default() {
            let subjects = self.subjects.entry(witness).or_default();
            subjects.retain(|other| *other != subject);
            self.released.extend(certificate.map(|it| (witness, it)));
        }
    }

    /// Releases every deferred certificate, because the network has had no recovery.
    pub fn release_certificates(&mut self) {
        while let Some((&subject, _)) = self.unconfirmed.first_key_value() {
            self.release_subject(subject);
        }
    }

    /// Returns a certificate that no longer waits, with its sender.
    pub fn pop_released(&mut self) -> Option<(ValidatorIndex, Arc<Certificate>)> {
        self.released.pop_front()
    }

    /// Forgets the confirmed subjects up to `finalized_view`.
    pub fn prune_subjects(&mut self, finalized_view: View) {
        (self.confirmed).retain(|subject| subject.get_view() > Some(finalized_view));
    }
}

#[cfg(test)]
mod tests {
    use morrow_crypto::Model;
    use morrow_types::{Genesis, Parameters};

    use super::*;

    #[test]
    fn flood_of_subjects_is_bounded_and_evicts_no_other_witness() {
        let (genesis, _) = Genesis::deal::<Model>(4, 3, Parameters::default(), [7; 32]);
        let (network, mut filter) = (genesis.to_network(), WitnessFilter::default());
        network
            .iter_validators()
            .for_each(|index| _ = filter.eligible.insert(index));
        let votes = [(0, 0)].into_iter().chain((1..1000).map(|view| (3, view)));
        for (witness, view) in votes.chain([(1, 0)]) {
            let subject = Subject::Nullify { view: View(view) };
            filter.add_witness(&network, ValidatorIndex(witness), subject, None);
        }
        assert_eq!(filter.unconfirmed.len(), MAX_SUBJECTS_PER_WITNESS);
        assert_eq!(
            filter.confirmed,
            [Subject::Nullify { view: View(0) }].into()
        );
    }
}
