//! The log's jobs.

use std::sync::Arc;

use morrow_crypto::Signer;
use morrow_types::{CertifiedHeader, Height, ValidatorIndex, Vote};

use super::sequencer::{SequenceOutcome, SequenceTask};
use crate::io::{Context, Priority};
use crate::sync::BranchReport;

pub(crate) enum LogOutcome {
    /// A block and this validator's stored vote for it.
    Sequenced(Box<SequenceOutcome>, Vote),
    /// The check of a header from `source` at `height`, which would prove `report`.
    Report {
        source: ValidatorIndex,
        height: Height,
        report: BranchReport,
        is_valid: bool,
    },
}

pub(super) fn start_sequencer(io: &mut Context, task: SequenceTask, signer: Arc<dyn Signer>) {
    io.start_job(Priority::Block, move |worker| {
        let outcome = task.run(worker);
        let vote = Vote::sign(outcome.block.header.to_subject(), worker.network, &*signer);
        LogOutcome::Sequenced(Box::new(outcome), vote)
    });
}

pub(super) fn start_report_check(
    io: &mut Context,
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
            is_valid: worker.verify_header(&certified),
        }
    });
}
