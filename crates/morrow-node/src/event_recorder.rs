//! Turns the machine's events into logs and metrics.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use morrow_core::{Event, Mode, Now, Status, ViewStage};
use morrow_types::{DurableBlock, MemberId, Network, Subject, View};

use crate::clock_monitor::{ClockMonitor, MAX_TRACKED_VIEWS};
use crate::metrics::{Metrics, get_variant_name};
use crate::signals::MIN_PAUSE;
use crate::timeline::Recorder;

/// The steps of a block, in order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    Enter,
    Notarize,
    Finalize,
    Sequence,
    Store,
}

impl Stage {
    fn get_name(self) -> &'static str {
        ["enter", "notarize", "finalize", "sequence", "store"][self as usize]
    }
}

pub struct EventRecorder {
    metrics: Arc<Metrics>,
    pub clock_monitor: ClockMonitor,
    /// The latest stage of each view, and when it ended.
    stages: BTreeMap<View, (Stage, Duration)>,
    recorder: Option<Recorder>,
    /// The monotonic time of the latest status.
    status_time: Duration,
    is_caught_up: bool,
    is_pruning_logged: bool,
}

impl EventRecorder {
    pub fn new(metrics: Arc<Metrics>, network: Network, recorder: Option<Recorder>) -> Self {
        Self {
            metrics,
            clock_monitor: ClockMonitor::new(network),
            stages: BTreeMap::new(),
            recorder,
            status_time: Duration::ZERO,
            is_caught_up: false,
            is_pruning_logged: false,
        }
    }

    /// Fails if the event requires the process to stop.
    pub fn observe_event(&mut self, now: Now, event: Event<MemberId>) -> Result<()> {
        if let Some(recorder) = &mut self.recorder {
            recorder.record_event(now, &event);
        }
        match event {
            Event::EnteredView {
                view,
                leader,
                is_guarded,
            } => {
                tracing::debug!(view = view.0, leader = leader.0, is_guarded, "entered view");
                self.metrics.guarded_views.inc_by(u64::from(is_guarded));
                self.record_stage(now, view, Stage::Enter);
            }
            Event::View { view, stage } => {
                tracing::trace!(view = view.0, ?stage, "view stage");
                if matches!(stage, ViewStage::Proposed { .. }) {
                    self.clock_monitor.observe_proposal(now, view);
                }
            }
            Event::Batch { id, stage } => tracing::trace!(?id, ?stage, "batch stage"),
            Event::ProposerAccused { proposer, view } => {
                tracing::debug!(validator = proposer.0, view = view.0, "accused proposer");
            }
            Event::ProposerListed {
                proposer,
                view,
                end,
            } => tracing::info!(
                validator = proposer.0,
                view = view.0,
                until_view = end.0,
                "proposer's turn was not finalized in time; its next turns are skipped"
            ),
            Event::Certified(certificate) => self.observe_certificate(now, certificate.subject),
            Event::Sequenced { header, .. } => self.record_stage(now, header.view, Stage::Sequence),
            Event::Offense { validator, offense } => {
                let offense = offense.get_name();
                tracing::warn!(validator = validator.0, offense, "validator misbehaved");
                self.metrics.offenses.with_label_values(&[offense]).inc();
            }
            Event::StateLost => tracing::warn!(
                "the vote log is missing, damaged, copied or outdated; no vote is cast until a quorum of peers has answered"
            ),
            Event::VotingResumed { floor } => {
                tracing::info!(floor = floor.0, "voting in views above the floor");
            }
            Event::DuplicateInstanceDetected { view } => {
                tracing::error!(
                    view = view.0,
                    "another process votes with this validator's key"
                );
            }
            Event::ArithmeticFault { subject } => {
                tracing::error!(
                    ?subject,
                    "valid shares combined to an invalid certificate; check the CPU and memory"
                );
                self.metrics.arithmetic_faults.inc();
            }
            Event::Diverged { height } => bail!(
                "the log has forked at or below height {height}: a quorum has certified blocks that do not \
                 extend this validator's. That happens if more than f validators are rolled back or \
                 hostile. Keep the data directory as evidence, and see docs/operate/recovery.md"
            ),
        }
        Ok(())
    }

    pub fn observe_block(&mut self, now: Now, block: &DurableBlock) {
        if let Some(recorder) = &self.recorder {
            recorder.record_block(now, block);
        }
        if self.is_caught_up {
            (self.clock_monitor).observe_block(&self.metrics, now, block);
        }
        let header = &block.certified.header;
        let (height, transfer_count) = (header.height.0, header.transfer_count);
        tracing::debug!(
            height,
            view = header.view.0,
            transfer_count,
            "block is durable"
        );
        self.metrics.transfers.inc_by(u64::from(transfer_count));
        self.record_stage(now, header.view, Stage::Store);
    }

    pub fn observe_turn_gap(&self, gap: Duration) {
        if gap >= MIN_PAUSE {
            let duration_ms = gap.as_millis() as u64;
            tracing::warn!(duration_ms, "the process was paused or had no CPU");
            self.metrics.pauses.inc();
        }
    }

    pub fn observe_status(&mut self, now: Now, status: &Status) {
        self.record_mode(now, status.mode);
        let height = status.durable_height.0;
        let network_height = (status.is_network_height_known).then_some(status.network_height.0);
        match (self.is_caught_up, status.is_caught_up) {
            (false, true) => tracing::info!(height, "caught up"),
            (true, false) => tracing::warn!(height, network_height, "catching up"),
            _ => {}
        }
        self.is_caught_up = status.is_caught_up;
        let block_count = status.pruned_block_count;
        if block_count > 0 && !std::mem::replace(&mut self.is_pruning_logged, true) {
            tracing::warn!(
                block_count,
                "every peer has pruned older blocks that this validator lacks; only archives hold them"
            );
        }
    }

    fn record_mode(&mut self, now: Now, current_mode: Mode) {
        let elapsed = now.monotonic - std::mem::replace(&mut self.status_time, now.monotonic);
        for mode in [Mode::Normal, Mode::ShortInterval, Mode::Overloaded] {
            let (labels, is_current) = ([get_variant_name(mode)], mode == current_mode);
            self.metrics
                .mode
                .with_label_values(&labels)
                .set(is_current.into());
            let seconds = if is_current {
                elapsed.as_secs_f64()
            } else {
                0.0
            };
            self.metrics
                .mode_seconds
                .with_label_values(&labels)
                .inc_by(seconds);
        }
    }

    fn observe_certificate(&mut self, now: Now, subject: Subject) {
        let kind = subject.get_kind_name();
        tracing::trace!(?subject, "certified");
        self.metrics.certificates.with_label_values(&[kind]).inc();
        match subject {
            Subject::Notarize { view, .. } => self.record_stage(now, view, Stage::Notarize),
            Subject::Finalize { view, .. } => self.record_stage(now, view, Stage::Finalize),
            _ => {}
        }
    }

    /// Records the time since the view's previous stage, unless a stage was skipped.
    fn record_stage(&mut self, now: Now, view: View, stage: Stage) {
        let entry = self.stages.entry(view).or_insert((stage, now.monotonic));
        if entry.0 as usize + 1 == stage as usize {
            let histogram = (self.metrics.stage_seconds).with_label_values(&[stage.get_name()]);
            histogram.observe((now.monotonic - entry.1).as_secs_f64());
        }
        *entry = (stage, now.monotonic).max(*entry);
        if self.stages.len() > MAX_TRACKED_VIEWS {
            self.stages.pop_first();
        }
    }
}
