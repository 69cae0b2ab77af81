//! CPU work that runs off the validator's thread. A job is a pure function of its contents.
//!
//! Each component defines its own jobs and the type of their outcomes.

use std::any::Any;
use std::sync::Arc;

use morrow_crypto::{ShareWork, Verifier};
use morrow_types::Network;

use super::job_cache::{JobCache, NoCache};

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

/// What a running job can use.
pub(crate) struct Worker<'a> {
    pub network: &'a Network,
    pub verifier: &'a dyn Verifier,
    pub cache: &'a mut dyn JobCache,
    pub work: Work,
}

type Task = dyn FnOnce(&dyn Verifier, &mut dyn JobCache) -> JobOutput + Send;

/// Work for a driver's worker.
pub struct Job {
    priority: Priority,
    task: Box<Task>,
}

/// The result of a [`Job`].
pub struct JobOutput(Box<(Box<dyn Any + Send>, Work)>);

impl Job {
    pub(crate) fn new<T: Any + Send>(
        network: Network,
        priority: Priority,
        task: impl FnOnce(&mut Worker) -> T + Send + 'static,
    ) -> Self {
        let task: Box<Task> = Box::new(move |verifier, cache| {
            let mut worker = Worker {
                network: &network,
                verifier,
                cache,
                work: Work::default(),
            };
            JobOutput(Box::new((Box::new(task(&mut worker)), worker.work)))
        });
        Self { priority, task }
    }

    /// Makes the job use the `verifier` of its epoch, whichever one the driver passes.
    pub(crate) fn with_verifier(self, verifier: Arc<dyn Verifier>) -> Self {
        Self {
            priority: self.priority,
            task: Box::new(move |_, cache| (self.task)(&*verifier, cache)),
        }
    }

    /// Returns the queue that the job belongs in.
    pub fn get_priority(&self) -> Priority {
        self.priority
    }

    /// Does the work.
    pub fn run(self, verifier: &dyn Verifier) -> JobOutput {
        self.run_with_cache(verifier, &mut NoCache)
    }

    /// Does the work, except for the parts whose results `cache` holds.
    pub fn run_with_cache(self, verifier: &dyn Verifier, cache: &mut dyn JobCache) -> JobOutput {
        (self.task)(verifier, cache)
    }
}

impl JobOutput {
    /// Returns the operations that the job ran.
    pub fn get_work(&self) -> Work {
        self.0.1
    }

    /// Passes the outcome to `handle` if it has the type `T`, which identifies the component that
    /// started the job. Otherwise returns it.
    pub(crate) fn deliver<T: Any>(self, handle: impl FnOnce(T)) -> Result<(), Self> {
        let (outcome, work) = *self.0;
        let outcome = outcome
            .downcast()
            .map_err(|other| Self(Box::new((other, work))))?;
        handle(*outcome);
        Ok(())
    }
}
