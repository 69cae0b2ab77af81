//! One thread pool per job priority, so that no job waits for a running job of a lower priority.

use std::sync::Arc;
use std::time::Instant;

use anyhow::Result;
use crossbeam_channel::{Receiver, Sender};
use morrow_core::{Input, Job, Priority};
use morrow_crypto::Verifier;
use prometheus::Histogram;

use crate::driver::InputSender;
use crate::metrics::Metrics;
use crate::threads::{Supervisor, ThreadClass};

/// The finalize and stored rounds of one block overlap with the next view's.
const CONSENSUS_THREAD_COUNT: usize = 2;
const BLOCK_THREAD_COUNT: usize = 2;

/// The queues have no limit of their own, because the machine limits its jobs in flight.
pub struct Workers {
    consensus: Sender<(Job, Instant)>,
    block: Sender<(Job, Instant)>,
    bulk: Sender<(Job, Instant)>,
}

#[derive(Clone)]
struct Worker {
    jobs: Receiver<(Job, Instant)>,
    verifier: Arc<dyn Verifier>,
    inputs: InputSender,
    wait_seconds: Histogram,
    run_seconds: Histogram,
}

impl Workers {
    pub fn spawn(
        supervisor: &Supervisor,
        bulk_thread_count: usize,
        verifier: Arc<dyn Verifier>,
        inputs: &InputSender,
        metrics: &Metrics,
    ) -> Result<Self> {
        let spawn_pool = |name: &'static str, class, thread_count| -> Result<_> {
            let (sender, jobs) = crossbeam_channel::unbounded();
            let labels = [name.trim_end_matches("-job")];
            let worker = Worker {
                jobs,
                verifier: verifier.clone(),
                inputs: inputs.clone(),
                wait_seconds: metrics.job_wait_seconds.with_label_values(&labels),
                run_seconds: metrics.job_seconds.with_label_values(&labels),
            };
            for worker in vec![worker; thread_count] {
                supervisor.spawn(name, class, || worker.run())?;
            }
            Ok(sender)
        };
        Ok(Self {
            consensus: spawn_pool(
                "consensus-job",
                ThreadClass::Consensus,
                CONSENSUS_THREAD_COUNT,
            )?,
            block: spawn_pool("block-job", ThreadClass::Data, BLOCK_THREAD_COUNT)?,
            bulk: spawn_pool("bulk-job", ThreadClass::Background, bulk_thread_count)?,
        })
    }

    pub fn submit(&self, job: Job) {
        let pool = match job.get_priority() {
            Priority::Consensus => &self.consensus,
            Priority::Block => &self.block,
            Priority::Bulk => &self.bulk,
        };
        // A closed pool has already reported its failure.
        let _ = pool.send((job, Instant::now()));
    }
}

impl Worker {
    fn run(self) -> Result<()> {
        for (job, queued_at) in &self.jobs {
            self.wait_seconds.observe(queued_at.elapsed().as_secs_f64());
            let output = (self.run_seconds).observe_closure_duration(|| job.run(&*self.verifier));
            self.inputs.send(Input::JobDone(output));
        }
        Ok(())
    }
}
