//! The log's jobs.

use std::sync::Arc;

use morrow_crypto::Signer;
use morrow_types::Vote;

use super::sequencer::{SequenceOutcome, SequenceTask};
use crate::io::{Context, Priority};

pub(crate) enum LogOutcome {
    /// A block and this validator's stored vote for it.
    Sequenced(Box<SequenceOutcome>, Vote),
}

pub(super) fn start_sequencer(io: &mut Context, task: SequenceTask, signer: Arc<dyn Signer>) {
    io.start_job(Priority::Block, move |worker| {
        let outcome = task.run(worker);
        let vote = Vote::sign(outcome.block.header.to_subject(), worker.network, &*signer);
        LogOutcome::Sequenced(Box::new(outcome), vote)
    });
}
