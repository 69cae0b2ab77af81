//! Divides the time that a transfer spends at the honest validator that orders it into stages.

use std::collections::{BTreeMap, VecDeque};

use morrow_core::{BatchStage, Event, ViewStage};
use morrow_types::{DurableBlock, Subject, ValidatorIndex, View};

use crate::report::{Distribution, RoundLatencies, StageLatencies};
use crate::time::Micros;

/// A validator keeps the times of this many batches, and of as many views.
const HISTORY_LENGTH: usize = 1_024;

#[derive(Clone, Default)]
struct History {
    /// By index in the own lane, when the batch was created, available and proposable.
    batches: BTreeMap<u64, [Micros; 3]>,
    proposals: VecDeque<(View, Micros)>,
    notarizations: VecDeque<(View, Micros)>,
    finalizations: VecDeque<(View, Micros)>,
    sequenced_blocks: VecDeque<(View, Micros)>,
}

pub(super) struct Stages {
    /// By process.
    histories: Vec<History>,
    durations: [Distribution; 6],
    /// The notarize and the finalize round.
    rounds: [Distribution; 2],
}

impl Stages {
    pub fn new(process_count: usize) -> Self {
        Self {
            histories: vec![History::default(); process_count],
            durations: Default::default(),
            rounds: Default::default(),
        }
    }

    pub fn record_event(&mut self, now: Micros, process: u16, event: &Event) {
        let history = &mut self.histories[usize::from(process)];
        let push_time = |times: &mut VecDeque<_>, view| {
            times.truncate(HISTORY_LENGTH);
            times.push_front((view, now));
        };
        match event {
            Event::Batch { id, stage } => {
                let index = match stage {
                    BatchStage::Created { .. } => 0,
                    BatchStage::Available => 1,
                    BatchStage::Proposable => 2,
                    _ => return,
                };
                history.batches.entry(id.index).or_default()[index] = now;
                if history.batches.len() > HISTORY_LENGTH {
                    history.batches.pop_first();
                }
            }
            Event::View {
                view,
                stage: ViewStage::Proposed { .. },
            } => push_time(&mut history.proposals, *view),
            Event::Certified(certificate) => match certificate.subject {
                Subject::Notarize { view, .. } => push_time(&mut history.notarizations, view),
                Subject::Finalize { view, .. } => push_time(&mut history.finalizations, view),
                _ => {}
            },
            Event::Sequenced { header, .. } => {
                push_time(&mut history.sequenced_blocks, header.view);
            }
            _ => {}
        }
    }

    /// Records the receipts that `process` issues from `block`, each given as its position and the
    /// arrival time of its request. Those that another lane ordered are left out.
    pub fn record_receipts(
        &mut self,
        now: Micros,
        process: u16,
        block: &DurableBlock,
        receipts: impl Iterator<Item = (u32, Micros)>,
    ) {
        let (history, parts) = (&self.histories[usize::from(process)], &block.body.parts);
        let find_first_time = |times: &VecDeque<(View, Micros)>| {
            let covering = (times.iter()).take_while(|it| it.0 >= block.certified.header.view);
            covering.last().map_or(now, |(_, time)| *time)
        };
        let sequenced_at = find_first_time(&history.sequenced_blocks);
        let finalized_at = find_first_time(&history.finalizations).min(sequenced_at);
        let notarized_at = find_first_time(&history.notarizations).min(finalized_at);
        let proposed_at = find_first_time(&history.proposals).min(notarized_at);
        for (position, mut previous) in receipts {
            let part = &parts[parts.partition_point(|part| part.first_position <= position) - 1];
            let own_batch = part.batch.filter(|id| id.lane == ValidatorIndex(process));
            let Some(times) = own_batch.and_then(|id| history.batches.get(&id.index)) else {
                continue;
            };
            self.rounds[0].record(notarized_at - proposed_at);
            self.rounds[1].record(finalized_at - notarized_at);
            let times = times.map(|time| time.min(finalized_at)).into_iter();
            let times = times.chain([finalized_at, sequenced_at, now]);
            for (durations, time) in self.durations.iter_mut().zip(times) {
                durations.record(time.saturating_sub(previous));
                previous = previous.max(time);
            }
        }
    }

    pub fn into_latencies(self) -> (StageLatencies, RoundLatencies) {
        let [
            batched,
            available,
            proposable,
            finalized,
            sequenced,
            durable,
        ] = self.durations;
        let [notarize, finalize] = self.rounds;
        let rounds = RoundLatencies {
            notarize,
            finalize,
            stored: durable.clone(),
        };
        let stages = StageLatencies {
            batched,
            available,
            proposable,
            finalized,
            sequenced,
            durable,
        };
        (stages, rounds)
    }
}
