//! The log's jobs.

use std::sync::Arc;

use morrow_crypto::Signer;
use morrow_types::{
    BlockBody, CertifiedHeader, Height, LogHeader, TransferList, ValidatorIndex, Vote,
};

use super::header_filter::BranchReport;
use super::sequencer::{SequenceOutcome, SequenceTask};
use crate::io::{Io, Priority};

pub(crate) enum LogOutcome {
    /// A block and this validator's stored vote for it.
    Sequenced(Box<SequenceOutcome>, Vote),
    Header {
        height: Height,
        is_valid: bool,
    },
    Body(Height, Option<BlockBody>),
    /// The check of a header from `source` at `height`, which would prove `report`.
    Report {
        source: ValidatorIndex,
        height: Height,
        report: BranchReport,
        is_valid: bool,
    },
}

pub(super) fn start_sequencer(io: &mut Io, task: SequenceTask, signer: Arc<dyn Signer>) {
    io.start_job(Priority::Block, move |worker| {
        let outcome = task.run(worker);
        let vote = Vote::sign(outcome.block.header.to_subject(), worker.network, &*signer);
        LogOutcome::Sequenced(Box::new(outcome), vote)
    });
}

pub(super) fn start_header_check(io: &mut Io, certified: CertifiedHeader) {
    io.start_job(Priority::Bulk, move |worker| {
        worker.work.certificate_count = 1;
        LogOutcome::Header {
            height: certified.header.height,
            is_valid: certified.verify(worker.network, worker.verifier).is_ok(),
        }
    });
}

pub(super) fn start_report_check(
    io: &mut Io,
    source: ValidatorIndex,
    certified: CertifiedHeader,
    report: BranchReport,
) {
    io.start_job(Priority::Block, move |worker| {
        worker.work.certificate_count = 1;
        LogOutcome::Report {
            report,
            source,
            height: certified.header.height,
            is_valid: certified.verify(worker.network, worker.verifier).is_ok(),
        }
    });
}

pub(super) fn start_body_check(io: &mut Io, header: LogHeader, chunks: Vec<TransferList>) {
    io.start_job(Priority::Bulk, move |worker| {
        worker.work.hashed_bytes = header.transfer_bytes as usize;
        worker.work.sequenced_count = header.transfer_count as usize;
        LogOutcome::Body(header.height, BlockBody::from_chunks(&header, chunks).ok())
    });
}
