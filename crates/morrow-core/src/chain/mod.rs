//! The log: from a finalized proposal to a durable block and the answers to clients.
//!
//! A stored vote leaves once the block's batches, its proposal and its finalization are synced.
//! The block follows from those, so its own record is written off the critical path, after a
//! quorum of stored votes has made it durable.

mod download;
mod downloads;
mod history;
mod sequencer;
mod sources;
mod sync;
mod window;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use morrow_types::{
    BatchId, Certificate, CertifiedHeader, DataRecord, DurableBlock, Height, Restored, Subject,
    Transfer, View, Vote,
};

pub use self::sequencer::{BodyInput, BodyOutput};
pub(crate) use self::sequencer::{Placement, SequenceOutcome, SequenceTask};
use self::sequencer::{SequencedBlock, Tip};
use self::sync::Sync;
use self::window::DuplicateWindow;
use crate::consensus::Consensus;
use crate::context::Context;
use crate::job::Task;
use crate::lanes::Lanes;
use crate::{Event, Output, Ticket};

/// The limit on blocks that are sequenced and not yet durable.
pub(crate) const MAX_PENDING_BLOCKS: u64 = 32;

struct PendingBlock {
    block: SequencedBlock,
    vote: Vote,
    voted_at: Duration,
}

/// What may happen once a durable block's record is synced.
struct AfterSync {
    height: Height,
    write_count: u64,
    /// The previous block's view. One more block is kept for peers that lag slightly.
    prune_floor: View,
    lookups: Vec<(Ticket, Transfer)>,
}

pub(crate) struct Chain {
    /// The last sequenced block.
    tip: Tip,
    /// Absent while the sequencer job has it.
    window: Option<DuplicateWindow>,
    window_key_count: usize,
    /// The blocks above `durable`, up to `tip`.
    pending: VecDeque<PendingBlock>,
    /// Durability certificates for heights that can be pending.
    certificates: BTreeMap<Height, Arc<Certificate>>,
    durable: Option<CertifiedHeader>,
    durable_lane_indexes: Vec<u64>,
    durable_at: Option<Duration>,
    /// The highest durable block whose record is synced.
    synced_height: Height,
    after_sync: VecDeque<AfterSync>,
    pub sync: Sync,
}

impl Chain {
    pub fn new(context: &mut Context, restored: &mut Restored, retention_ms: Option<u64>) -> Self {
        let durable = restored
            .checkpoint
            .as_ref()
            .map(|checkpoint| checkpoint.certified);
        let tip = match &restored.checkpoint {
            Some(block) => Tip::from_block(
                &context.network,
                &block.certified.header,
                &block.lane_indexes,
            ),
            None => Tip::from_genesis(&context.network),
        };
        let mut window = DuplicateWindow::new(u64::from_le_bytes(context.draw_bytes()));
        let mut sync = Sync::new(
            context,
            tip.height,
            std::mem::take(&mut restored.missing),
            retention_ms,
        );
        for block in std::mem::take(&mut restored.window) {
            window.extend(&block.keys);
            sync.record_window_block(context, &tip, block.height, block.timestamp_ms);
        }
        window.expire(&context.network, tip.timestamp_ms);
        Self {
            synced_height: tip.height,
            tip,
            window_key_count: window.get_key_count(),
            window: Some(window),
            pending: VecDeque::new(),
            certificates: BTreeMap::new(),
            durable,
            durable_lane_indexes: Vec::new(),
            durable_at: None,
            after_sync: VecDeque::new(),
            sync,
        }
    }

    pub fn get_sequenced_height(&self) -> Height {
        self.tip.height
    }

    pub fn get_timestamp_ms(&self) -> u64 {
        self.tip.timestamp_ms
    }

    /// Returns whether an id created at `created_ms` may have been ordered as an early id.
    pub fn may_hold_early_id(&self, created_ms: u64) -> bool {
        let mut heights = self.tip.clock.early_ranges.iter_heights(created_ms);
        heights.next().is_some()
    }

    pub fn get_durable_height(&self) -> Height {
        self.durable
            .map_or(Height(0), |certified| certified.header.height)
    }

    pub fn get_synced_height(&self) -> Height {
        self.synced_height
    }

    pub fn get_durable_header(&self) -> Option<&CertifiedHeader> {
        self.durable.as_ref()
    }

    pub fn get_durable_at(&self) -> Option<Duration> {
        self.durable_at
    }

    pub fn get_window_key_count(&self) -> usize {
        self.window_key_count
    }

    /// Returns the subject of the stored votes that the next durable block waits for.
    pub fn get_awaited_subject(&self) -> Option<Subject> {
        self.pending.front().map(|pending| pending.vote.subject)
    }

    /// Returns whether a durability certificate for `height` would be kept or would raise the target.
    pub fn needs_certificate(&self, height: Height) -> bool {
        height <= self.get_durable_height().plus(MAX_PENDING_BLOCKS)
            || height > self.sync.network_height
    }

    pub fn apply_certificate(
        &mut self,
        context: &Context,
        height: Height,
        certificate: Arc<Certificate>,
    ) {
        self.sync
            .raise_target(context, self.get_durable_height(), height);
        if height <= self.get_durable_height().plus(MAX_PENDING_BLOCKS) {
            self.certificates.insert(height, certificate);
        }
    }

    /// Takes every step that the state allows. It is idempotent.
    pub fn advance(&mut self, context: &mut Context, consensus: &mut Consensus, lanes: &mut Lanes) {
        while self.commit_certified(context, lanes) || self.apply_download(context, lanes) {}
        lanes.is_behind = self.is_behind() && !self.is_next_block_refused();
        self.start_sequencing(context, consensus, lanes);
        self.start_downloads(context);
        while let Some(step) = self
            .after_sync
            .pop_front_if(|step| step.write_count <= context.data.synced)
        {
            self.synced_height = step.height;
            consensus.prune(context, step.prune_floor);
            let lookups = step
                .lookups
                .into_iter()
                .map(|(ticket, transfer)| Output::Lookup { ticket, transfer });
            context.outputs.extend(lookups);
        }
    }

    fn start_sequencing(
        &mut self,
        context: &mut Context,
        consensus: &mut Consensus,
        lanes: &mut Lanes,
    ) {
        // Without the complete window, a duplicate could be ordered.
        if self.window.is_none()
            || !self.sync.is_window_complete()
            || self.pending.len() as u64 >= MAX_PENDING_BLOCKS
        {
            return;
        }
        if let Some((proposal_digest, finality)) =
            consensus.find_finalized_child(context, self.tip.view, &self.tip.proposal)
            && let Some(expansion) = lanes.expand_cut(context, &finality.proposal)
            && let Some(window) = self.window.take()
        {
            if expansion.is_delayed {
                consensus.extend_strict_period(context);
            }
            let task = SequenceTask {
                previous: self.tip.clone(),
                proposal_digest,
                finality,
                expansion,
                window,
                own_lane: context.index,
            };
            context.start_job(Task::Sequence(Box::new(task)));
        }
    }

    pub fn complete_sequencing(&mut self, context: &mut Context, outcome: SequenceOutcome) {
        let SequenceOutcome { block, window } = outcome;
        self.window_key_count = window.get_key_count();
        self.window = Some(window);
        self.tip = Tip::from_block(&context.network, &block.header, &block.lane_indexes);
        context.emit(Event::Sequenced {
            header: block.header,
            digest: self.tip.digest,
        });
        let vote = context.sign_vote(Subject::Stored {
            height: self.tip.height,
            header: self.tip.digest,
        });
        // The finalization and the proposals were handed to the vote log before the job started.
        context
            .outbox
            .push_stored(context.log.written, block.write_count, vote.clone());
        self.pending.push_back(PendingBlock {
            block,
            vote,
            voted_at: context.now,
        });
    }

    /// Makes the lowest pending block durable if its certificate is held, and returns whether it did.
    fn commit_certified(&mut self, context: &mut Context, lanes: &mut Lanes) -> bool {
        let height = self.get_durable_height().plus(1);
        let Some(certificate) = self.pending.front().and(self.certificates.get(&height)) else {
            return false;
        };
        let Some(PendingBlock { block, .. }) = self
            .pending
            .pop_front_if(|pending| pending.vote.subject == certificate.subject)
        else {
            context.emit(Event::Diverged { height });
            return false;
        };
        let certified = CertifiedHeader {
            header: block.header,
            certificate: certificate.signature.vote,
        };
        let durable = DurableBlock {
            certified,
            lane_indexes: block.lane_indexes,
            body: block.body,
            finality: Some(block.finality),
        };
        self.commit(context, lanes, Arc::new(durable), &block.placements);
        true
    }

    /// The only place where a ticket gets a receipt: `block` holds a verified certificate.
    fn commit(
        &mut self,
        context: &mut Context,
        lanes: &mut Lanes,
        block: Arc<DurableBlock>,
        placements: &[(BatchId, Vec<Placement>)],
    ) {
        let own_index = block
            .lane_indexes
            .get(context.index.as_usize())
            .copied()
            .unwrap_or(0);
        let settlement = lanes.settle(context.now, own_index, placements);
        lanes.release(&std::mem::replace(
            &mut self.durable_lane_indexes,
            block.lane_indexes.clone(),
        ));
        let prune_floor = self
            .durable
            .replace(block.certified)
            .map_or(View(0), |previous| previous.header.view);
        self.durable_at = Some(context.now);
        self.sync.record_progress(context.now);
        self.certificates = self
            .certificates
            .split_off(&self.get_durable_height().plus(1));
        let write_count = context.write_data(DataRecord::Block(Arc::clone(&block)));
        self.after_sync.push_back(AfterSync {
            height: self.get_durable_height(),
            write_count,
            prune_floor,
            lookups: settlement.lookups,
        });
        context.outputs.push_back(Output::Durable {
            block,
            receipts: settlement.receipts,
        });
    }

    /// Repeats the stored votes that have waited a whole resend period. Returns whether any has.
    /// The outbox must be empty, which proves that they were sent before.
    pub fn resend_if_stalled(&self, context: &mut Context) -> bool {
        let sent_before = context.now.saturating_sub(context.get_resend_period());
        let stalled = self
            .pending
            .iter()
            .filter(|pending| pending.voted_at <= sent_before);
        stalled
            .map(|pending| context.outbox.push_stored(0, 0, pending.vote.clone()))
            .count()
            > 0
    }
}
