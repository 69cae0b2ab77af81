//! CPU work that runs off the validator's thread. A job is a pure function of its contents.

use std::sync::Arc;

use morrow_crypto::{ShareJob, ShareOutcome, ShareWork, SignedShares, Verifier};
use morrow_types::{
    Batch, BlockBody, Certificate, CertifiedHeader, Evidence, EvidenceError, Height, LogHeader,
    Network, RunId, Subject, TransferList, ValidatorIndex, Vote,
};

use crate::chain::{SequenceOutcome, SequenceTask};
use crate::health::create_twin_statement;
use crate::lanes::{
    AdmissionOutcome, AdmissionTask, AssemblyKey, BatchOutcome, BatchTask, DecodeTask,
};
use crate::{JobCache, NoCache};

/// The order in which a driver starts jobs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Priority {
    /// A view or a receipt is waiting. It must not wait behind a running job of another priority.
    Consensus,
    /// Sequencing, decoding, and checks that only assign blame.
    Block,
    /// Transfer signatures and fetched history.
    Bulk,
}

/// The operations that a job ran, from which the simulator charges virtual time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Work {
    /// Threshold share operations.
    pub shares: ShareWork,
    /// Certificates verified.
    pub certificate_count: usize,
    /// Ed25519 signatures verified.
    pub signature_count: usize,
    /// Bytes hashed or decoded.
    pub hashed_bytes: usize,
    /// Transfers checked against the duplicate window and placed in a Merkle tree.
    pub sequenced_count: usize,
}

pub(crate) enum Task {
    Shares(Subject, ShareJob),
    Certificate(ValidatorIndex, Arc<Certificate>),
    Evidence(Evidence),
    /// A vote that `reporter` says validator `signer`, this one, has cast.
    OwnVote {
        reporter: ValidatorIndex,
        signer: ValidatorIndex,
        vote: Vote,
    },
    /// A signature of this validator's key which says that this run is not the signer's.
    TwinProof(ValidatorIndex, RunId, Arc<SignedShares>),
    Admission(AdmissionTask),
    Batches(BatchTask),
    Decode(DecodeTask),
    Sequence(Box<SequenceTask>),
    BlockHeader(Box<CertifiedHeader>),
    BlockBody(Box<LogHeader>, Vec<TransferList>),
}

pub(crate) enum Outcome {
    Shares(Subject, ShareOutcome),
    Certificate {
        source: ValidatorIndex,
        certificate: Arc<Certificate>,
        is_valid: bool,
    },
    Evidence(Evidence, Result<(), EvidenceError>),
    OwnVote {
        reporter: ValidatorIndex,
        subject: Subject,
        is_valid: bool,
    },
    TwinProof {
        is_valid: bool,
    },
    Admission(AdmissionOutcome),
    Batches(Vec<BatchOutcome>),
    Decode(AssemblyKey, Option<Batch>),
    Sequence(Box<SequenceOutcome>),
    BlockHeader {
        height: Height,
        is_valid: bool,
    },
    BlockBody(Height, Option<BlockBody>),
}

/// Work for a driver's worker.
pub struct Job(Box<(Network, Task)>);

/// The result of a [`Job`].
pub struct JobOutput(Box<(Outcome, Work)>);

impl Job {
    pub(crate) fn new(network: Network, task: Task) -> Self {
        Self(Box::new((network, task)))
    }

    /// Returns the queue that the job belongs in.
    pub fn get_priority(&self) -> Priority {
        match &self.0.1 {
            Task::Shares(_, job) if job.is_late() => Priority::Block,
            Task::Shares(..) | Task::Certificate(..) => Priority::Consensus,
            Task::Evidence(_)
            | Task::OwnVote { .. }
            | Task::TwinProof(..)
            | Task::Decode(_)
            | Task::Sequence(_) => Priority::Block,
            Task::Admission(_) | Task::Batches(_) | Task::BlockHeader(_) | Task::BlockBody(..) => {
                Priority::Bulk
            }
        }
    }

    /// Does the work.
    pub fn run(self, verifier: &dyn Verifier) -> JobOutput {
        self.run_with_cache(verifier, &mut NoCache)
    }

    /// Does the work, except for the parts whose results `cache` holds.
    pub fn run_with_cache(self, verifier: &dyn Verifier, cache: &mut dyn JobCache) -> JobOutput {
        let (network, task) = *self.0;
        let mut work = Work::default();
        let outcome = match task {
            Task::Shares(subject, job) => {
                let outcome = verifier.check_shares(job);
                work.shares = *outcome.get_work();
                Outcome::Shares(subject, outcome)
            }
            Task::Certificate(source, certificate) => {
                work.certificate_count = 1;
                let is_valid = certificate.verify(&network, verifier);
                Outcome::Certificate {
                    source,
                    certificate,
                    is_valid,
                }
            }
            Task::Evidence(evidence) => {
                work.shares.single_identities = 2;
                let result = evidence.verify(&network, verifier);
                Outcome::Evidence(evidence, result)
            }
            Task::OwnVote {
                reporter,
                signer,
                vote,
            } => {
                work.shares.single_identities = 1;
                let statement = vote.subject.to_vote_statement(&network);
                let is_valid = verifier.verify_identity(signer.0, &statement, &vote.shares);
                Outcome::OwnVote {
                    reporter,
                    subject: vote.subject,
                    is_valid,
                }
            }
            Task::TwinProof(signer, run_id, shares) => {
                work.shares.single_identities = 1;
                let statement = create_twin_statement(&network, signer, run_id);
                let is_valid = verifier.verify_identity(signer.0, &statement, &shares);
                Outcome::TwinProof { is_valid }
            }
            Task::Admission(task) => Outcome::Admission(task.run(&network, verifier, &mut work)),
            Task::Batches(task) => Outcome::Batches(task.run(&network, verifier, cache, &mut work)),
            Task::Decode(task) => Outcome::Decode(task.key, task.run(&network, cache, &mut work)),
            Task::Sequence(task) => {
                Outcome::Sequence(Box::new(task.run(&network, cache, &mut work)))
            }
            Task::BlockHeader(certified) => {
                work.certificate_count = 1;
                let is_valid = certified.verify(&network, verifier).is_ok();
                Outcome::BlockHeader {
                    height: certified.header.height,
                    is_valid,
                }
            }
            Task::BlockBody(header, chunks) => {
                work.hashed_bytes = header.transfer_bytes as usize;
                work.sequenced_count = header.transfer_count as usize;
                Outcome::BlockBody(header.height, BlockBody::from_chunks(&header, chunks).ok())
            }
        };
        JobOutput(Box::new((outcome, work)))
    }
}

impl JobOutput {
    /// Returns the operations that the job ran.
    pub fn get_work(&self) -> Work {
        self.0.1
    }

    pub(crate) fn into_outcome(self) -> Outcome {
        self.0.0
    }
}
