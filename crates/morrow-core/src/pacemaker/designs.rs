//! Two other ways to measure rounds, for a comparison in the simulator.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use morrow_types::{Message, Subject, ValidatorIndex, ValidatorSet, View};

use super::timing::DelaySource;
use crate::io::Context;

#[derive(Default)]
pub(super) struct OtherDesigns {
    samples: VecDeque<Duration>,
    vote_times: BTreeMap<Subject, Duration>,
    /// By view, its entry time and the senders of a certificate that opens it.
    entries: BTreeMap<View, (Option<Duration>, ValidatorSet)>,
}

impl OtherDesigns {
    pub fn get_second_longest(&self, sample_count: usize) -> Duration {
        let mut samples = Vec::from_iter(self.samples.iter().take(sample_count).copied());
        samples.sort_unstable();
        samples.into_iter().nth_back(1).unwrap_or_default()
    }

    pub fn enter_view(&mut self, io: &Context, view: View) {
        self.samples.truncate(16);
        self.vote_times
            .retain(|subject, _| subject.get_view() >= Some(view.minus(4)));
        self.entries
            .retain(|other, _| other.0.abs_diff(view.0) <= 4);
        self.entries.entry(view).or_default().0 = Some(io.now);
    }

    pub fn record_message(
        &mut self,
        io: &Context,
        source: DelaySource,
        from: ValidatorIndex,
        message: &Message,
    ) {
        if source == DelaySource::Certificates
            && let Message::Certificate(certificate) = message
            && let Some(view) = certificate
                .subject
                .get_view()
                .filter(|_| certificate.subject.ends_view())
        {
            let (entered_at, senders) = self.entries.entry(view.plus(1)).or_default();
            senders.insert(from);
            if senders.len() >= io.network.quorum
                && senders.contains(io.index)
                && let Some(time) = entered_at.take()
            {
                self.samples.push_front(io.now - time);
            }
        }
    }

    pub fn record_own_vote(&mut self, io: &Context, subject: Subject) {
        self.vote_times.entry(subject).or_insert(io.now);
    }

    pub fn record_certificate(&mut self, io: &Context, subject: &Subject) {
        if let Some(time) = self.vote_times.get(subject) {
            self.samples.push_front(io.now - *time);
        }
    }
}
