//! P2: what a validator's disk would restore if power failed now.
//!
//! Reopening every disk for every block would make a run quadratic in its length. Each disk
//! therefore has a mirror that changes only when a sync completes, and the runtime applies the
//! same test to reopened copies of the disks for a sample of the blocks.

use morrow_crypto::Digest;
use morrow_types::{
    Checkpoint, DataRecord, DurableBlock, EpochRecord, LogHeader, LogRecord, Restored, Subject,
    View,
};

/// The synced records of one disk that matter to P2.
#[derive(Default)]
pub(crate) struct SyncedRecords {
    pub restored: Restored,
    /// Whether this run has synced a vote floor, which records a loss of state for later runs.
    pub has_vote_floor: bool,
    /// Whether the latest vote floor is absent, or marks a loss of state.
    pub has_lost_votes: bool,
}

impl SyncedRecords {
    /// Starts from what a start restored, all of which is synced.
    pub fn new(restored: &Restored) -> Self {
        let vote_floor = restored
            .log
            .iter()
            .rfind(|record| matches!(record, LogRecord::VoteFloor(_)));
        let has_lost_votes = !matches!(vote_floor, Some(LogRecord::VoteFloor(Some(_))));
        let restored = Restored {
            log: restored.log.clone(),
            checkpoint: restored.checkpoint.clone(),
            missing: restored.missing.clone(),
            batches: restored.batches.clone(),
            epochs: restored.epochs.clone(),
            ..Restored::default()
        };
        Self {
            restored,
            has_vote_floor: false,
            has_lost_votes,
        }
    }

    pub fn add_log_record(&mut self, record: LogRecord) {
        match record {
            LogRecord::PruneFloor(floor) => {
                self.restored
                    .log
                    .retain(|record| record.get_view() >= Some(floor));
            }
            LogRecord::Proposal(_) | LogRecord::Certificate(_) => self.restored.log.push(record),
            LogRecord::VoteFloor(floor) => {
                (self.has_vote_floor, self.has_lost_votes) = (true, floor.is_none())
            }
            LogRecord::Vote(_)
            | LogRecord::Listings(_)
            | LogRecord::StallTime(_)
            | LogRecord::LegacyRecovery
            | LogRecord::LegacyCopiedLog
            | LogRecord::Generation(_)
            | LogRecord::GenerationApproval(_)
            | LogRecord::GenerationEnd(_) => {}
        }
    }

    pub fn add_data_record(&mut self, record: DataRecord) {
        match record {
            DataRecord::Batch(batch) => self.restored.batches.push(batch),
            DataRecord::Block(block) => self.add_block(&block),
            DataRecord::Epoch(record) => self.restored.epochs.push(record),
            DataRecord::Evidence(_) => {}
        }
    }

    fn add_block(&mut self, block: &DurableBlock) {
        let (synced, height) = (&mut self.restored, block.certified.header.height);
        let highest = synced
            .checkpoint
            .as_ref()
            .map(|c| c.certified.header.height);
        let next = highest.unwrap_or_default().plus(1);
        if height < next {
            return;
        }
        if height > next {
            synced.missing.push(next..=height.minus(1));
        }
        let lane_indexes = block.lane_indexes.clone();
        synced
            .batches
            .retain(|batch| batch.id.is_unordered(&lane_indexes));
        synced.checkpoint = Some(Checkpoint {
            certified: block.certified,
            lane_indexes,
        });
    }
}

/// Returns what `restored` lacks to rebuild `block` and to prove that it is final.
pub(crate) fn find_missing_part(restored: &Restored, block: &DurableBlock) -> Option<&'static str> {
    let header = &block.certified.header;
    let stored_height = restored
        .checkpoint
        .as_ref()
        .map(|c| c.certified.header.height);
    if stored_height >= Some(header.height)
        && !restored
            .missing
            .iter()
            .any(|range| range.contains(&header.height))
    {
        return None;
    }
    if header.view == View::from_epoch(header.view.get_epoch()) {
        let is_package = |record: &EpochRecord| matches!(record, EpochRecord::Package(package) if package.configuration.compute_digest() == header.proposal);
        if !restored.epochs.iter().any(is_package) {
            return Some("the next configuration");
        }
        if stored_height.unwrap_or_default().plus(1) < header.height {
            return Some("the certificate of a block below the handover");
        }
    }
    let mut batch_ids = block.body.parts.iter().filter_map(|part| part.batch);
    if !batch_ids.all(|id| restored.batches.iter().any(|batch| batch.id == id)) {
        return Some("a batch");
    }
    let proves_block = |record: &LogRecord| match record {
        LogRecord::Certificate(certificate) => match certificate.subject {
            Subject::Finalize { view, proposal } => {
                has_chain(&restored.log, view, proposal, header)
            }
            _ => false,
        },
        _ => false,
    };
    (!restored.log.iter().any(proves_block)).then_some("the finalization or a proposal")
}

/// Returns whether `log` holds every proposal from `digest` down to the one of `header`.
fn has_chain(log: &[LogRecord], mut view: View, mut digest: Digest, header: &LogHeader) -> bool {
    loop {
        let proposal = log.iter().find_map(|record| match record {
            LogRecord::Proposal(p) if p.view == view && p.compute_digest() == digest => Some(p),
            _ => None,
        });
        match proposal {
            Some(proposal) if proposal.get_handover().unwrap_or(digest) == header.proposal => {
                return true;
            }
            Some(proposal) => (view, digest) = (proposal.parent_view, proposal.parent),
            None => return false,
        }
    }
}
