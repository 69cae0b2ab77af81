//! Turns the machine's outputs into records, on the consensus thread and without blocking it.

use anyhow::Result;
use crossbeam_channel::Sender;
use morrow_core::{AbandonCause, BatchStage, Event, Now, ViewStage};
use morrow_types::{DurableBlock, MemberId, Subject, ValidatorIndex};
use prometheus::IntCounter;

use super::writer::write_records;
use super::{FORMAT_VERSION, Header, Record, Step};
use crate::Setup;
use crate::metrics::get_variant_name;
use crate::threads::{Supervisor, ThreadClass};

const MAX_QUEUED_RECORDS: usize = 8_192;

pub struct Recorder {
    /// The lane of this validator's latest batch. A validator's lane can change with the epoch.
    own_lane: Option<ValidatorIndex>,
    records: Sender<Record>,
    dropped_records: IntCounter,
    fetched_count: u32,
}

impl Recorder {
    /// Returns `None` unless the configuration has a `timeline_file`.
    pub fn spawn(
        supervisor: &Supervisor,
        setup: &Setup,
        dropped_records: IntCounter,
    ) -> Result<Option<Self>> {
        let Some(path) = setup.config.timeline_file.clone() else {
            return Ok(None);
        };
        let header = Header {
            timeline_version: FORMAT_VERSION,
            network_id: setup.network.id.to_string(),
            validator: setup.index.0,
        };
        let (records, receiver) = crossbeam_channel::bounded(MAX_QUEUED_RECORDS);
        supervisor.spawn("timeline", ThreadClass::Background, move || {
            write_records(&path, &header, &receiver);
            Ok(())
        })?;
        Ok(Some(Self {
            own_lane: None,
            records,
            dropped_records,
            fetched_count: 0,
        }))
    }

    pub fn record_event(&mut self, now: Now, event: &Event<MemberId>) {
        if let Some(step) = self.convert_event(event) {
            self.push_step(now, step);
        }
    }

    pub fn record_block(&self, now: Now, block: &DurableBlock) {
        let header = &block.certified.header;
        let (view, height) = (header.view.0, header.height.0);
        self.push_step(now, Step::Durable { view, height });
        // Dropped duplicates split a batch into adjacent parts.
        for parts in block
            .body
            .parts
            .chunk_by(|left, right| left.batch == right.batch)
        {
            if let Some(id) = parts[0].batch.filter(|id| Some(id.lane) == self.own_lane) {
                let step = Step::Ordered {
                    batch: id.index,
                    height,
                    position: parts[0].first_position,
                    count: parts.iter().map(|part| part.range.len() as u32).sum(),
                };
                self.push_step(now, step);
            }
        }
    }

    fn push_step(&self, Now { unix_ms, .. }: Now, step: Step) {
        if self.records.try_send(Record { unix_ms, step }).is_err() {
            self.dropped_records.inc();
        }
    }

    fn convert_event(&mut self, event: &Event<MemberId>) -> Option<Step> {
        Some(match *event {
            Event::EnteredView {
                view,
                leader,
                is_guarded,
            } => Step::Entered {
                view: view.0,
                leader: leader.0,
                is_guarded,
            },
            Event::View { view, stage } => convert_view_stage(view.0, stage),
            Event::Batch { id, stage } => {
                if matches!(stage, BatchStage::Created { .. }) {
                    self.own_lane = Some(id.lane);
                }
                self.convert_batch_stage(id.index, stage)?
            }
            Event::ProposerListed {
                proposer,
                view,
                end,
            } => Step::Listed {
                view: view.0,
                proposer: proposer.0,
                end_view: end.0,
            },
            Event::Certified(ref certificate) => match certificate.subject {
                Subject::Notarize { view, .. } => Step::Notarized { view: view.0 },
                Subject::Nullify { view } => Step::Nullified { view: view.0 },
                Subject::Finalize { view, .. } => Step::Finalized { view: view.0 },
                _ => return None,
            },
            Event::Sequenced { header, .. } => Step::Sequenced {
                view: header.view.0,
                fetched_count: std::mem::take(&mut self.fetched_count),
            },
            _ => return None,
        })
    }

    fn convert_batch_stage(&mut self, batch: u64, stage: BatchStage<MemberId>) -> Option<Step> {
        Some(match stage {
            BatchStage::Created { queue_time, .. } => Step::Created {
                batch,
                queue_ms: queue_time.as_millis() as u64,
            },
            BatchStage::Retransmitted => Step::Retransmitted { batch },
            BatchStage::Available => Step::Available { batch },
            BatchStage::Proposable => Step::Proposable { batch },
            BatchStage::Requeued => Step::Requeued { batch },
            // Hostile lanes decide how many there are, so they get no records of their own.
            BatchStage::Fetched { .. } => {
                self.fetched_count = self.fetched_count.saturating_add(1);
                return None;
            }
        })
    }
}

fn convert_view_stage(view: u64, stage: ViewStage<MemberId>) -> Step {
    match stage {
        ViewStage::Ready => Step::Ready { view },
        ViewStage::TimeoutStarted => Step::TimeoutStarted { view },
        ViewStage::Proposed { proposer, .. } => Step::Proposed {
            view,
            proposer: proposer.0,
        },
        ViewStage::Voted => Step::Voted { view },
        ViewStage::Abandoned {
            proposer, cause, ..
        } => Step::Abandoned {
            view,
            proposer: proposer.0,
            cause: match cause {
                AbandonCause::Timeout(timer) => get_variant_name(timer),
                AbandonCause::Inactive => "inactive".to_owned(),
                AbandonCause::Listed => "skip-list".to_owned(),
                AbandonCause::Peers => "peer-votes".to_owned(),
            },
        },
    }
}
