//! One thread runs the jobs that wait for no write. Another runs the others, and stores the changes of all.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::RecvTimeoutError;
use std::sync::{Arc, mpsc};
use std::thread::{Builder, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::TransactionError;
use super::activity::Activity;
use super::file::Database;
use super::session::Session;
use crate::engine::Engine;
use crate::engine::errors::Damaged;

const MAX_JOBS_PER_COMMIT: usize = 4096;
/// The least time between a commit and one that no job waits for.
const COMMIT_INTERVAL: Duration = Duration::from_millis(100);
/// In receipts, of about 1 KB each. A payment has two. Above it, jobs wait for their commit again.
const MAX_BACKLOG_SIZE: usize = 1 << 20;

/// Whether a job's result waits until its changes are durable.
#[derive(Clone, Copy)]
pub enum Durability {
    /// Never. The job only reads, or its changes may be lost.
    Optional,
    /// Only while commits fail or fall far behind.
    Deferred,
    /// Like `Deferred` in a service whose mark is stored, and otherwise like `Required`.
    DeferredInService,
    Required,
}

/// Reports a job's result, once that of any commit is known.
type Reply = Box<dyn FnOnce(&Result<()>)>;
/// It gets `None` if the state file has failed before it.
type Job = Box<dyn FnOnce(Option<&mut Engine>) -> (Reply, Result<()>) + Send>;

/// Dropping it stores the remaining changes, and closes the file.
pub struct Threads {
    shared: Arc<Shared>,
    jobs: mpsc::Sender<(Durability, Job)>,
    /// Dropped after `jobs`, whose closing ends them in turn.
    _threads: [JoinOnDrop; 2],
}

struct Shared {
    /// The context of each error.
    description: String,
    activity: Mutex<Activity>,
    is_commit_requested: AtomicBool,
}

struct JoinOnDrop(Option<JoinHandle<()>>);

impl Drop for JoinOnDrop {
    fn drop(&mut self) {
        self.0.take().map(JoinHandle::join);
    }
}

impl Threads {
    pub fn spawn(database: Database, description: String) -> Result<Self> {
        let shared = Arc::new(Shared {
            description,
            activity: Mutex::default(),
            is_commit_requested: false.into(),
        });
        let ((jobs, job_queue), (writes, write_queue)) = (mpsc::channel(), mpsc::channel());
        let (session, [first, second]) = (database.get_session(), [shared.clone(), shared.clone()]);
        let threads = [
            (Builder::new().name("payments".to_owned()))
                .spawn(move || first.run_jobs(session, &job_queue, &writes))?,
            (Builder::new().name("state-file".to_owned()))
                .spawn(move || second.run_commits(database, &write_queue))?,
        ];
        Ok(Self {
            shared,
            jobs,
            _threads: threads.map(|it| JoinOnDrop(Some(it))),
        })
    }

    pub fn get_activity(&self) -> Activity {
        *self.shared.activity.lock()
    }

    pub fn submit_job<T: Send + 'static, F: FnOnce(&mut Engine) -> Result<T> + Send + 'static>(
        &self,
        durability: Durability,
        job: F,
    ) -> impl Future<Output = Result<T>> + use<T, F> {
        let (sender, receiver) = oneshot::channel();
        let job: Job = Box::new(move |engine| {
            let mut value = None;
            let result = engine.map(job).transpose().map(|it| value = it);
            let reply = move |result: &Result<()>| {
                let result = result
                    .as_ref()
                    .map_err(|error| anyhow!(TransactionError::from(error)));
                drop(sender.send(result.and_then(|()| value.context("the job did not run"))));
            };
            (Box::new(reply), result)
        });
        // If the thread has ended, the job is dropped, which `receiver` reports.
        let _ = self.jobs.send((durability, job));
        async {
            receiver
                .await
                .context("the state file's thread has stopped")?
        }
    }
}

impl Shared {
    /// `None` in `writes` asks for a commit.
    fn run_jobs(
        &self,
        session: Arc<Mutex<Session>>,
        queue: &mpsc::Receiver<(Durability, Job)>,
        writes: &mpsc::Sender<Option<Job>>,
    ) {
        for (durability, job) in queue {
            let (mut job, mut reply) = (Some(job), None);
            let result = session.lock().run_job(|engine| {
                engine.is_deferring = self.can_defer_job(engine, durability);
                let Some(job) = job.take_if(|_| engine.is_deferring) else {
                    return Ok(());
                };
                let output = job(Some(engine));
                reply = Some(output.0);
                self.activity.lock().record_engine(engine);
                output.1
            });
            if result.as_ref().is_err_and(|error| error.is::<Damaged>()) {
                // A failed transaction records the damage.
                drop(writes.send(Some(Box::new(|_| (Box::new(|_| ()), Err(Damaged.into()))))));
            } else if result.is_ok()
                && (job.is_some() || !self.is_commit_requested.swap(true, Ordering::SeqCst))
            {
                drop(writes.send(job.take()));
            }
            if let Some(reply) = reply.or_else(|| Some(job?(None).0)) {
                reply(&result.with_context(|| self.description.clone()));
            }
        }
    }

    fn can_defer_job(&self, engine: &Engine, durability: Durability) -> bool {
        let mut activity = self.activity.lock();
        let can_defer = !activity.is_failing() && engine.get_backlog_size() < MAX_BACKLOG_SIZE;
        activity.defers_attempts = can_defer && engine.can_defer_attempts();
        match durability {
            Durability::Optional => true,
            Durability::Deferred => can_defer,
            Durability::DeferredInService => activity.defers_attempts,
            Durability::Required => false,
        }
    }

    fn run_commits(&self, mut database: Database, queue: &mpsc::Receiver<Option<Job>>) {
        let mut committed_at = Instant::now();
        loop {
            let first = match queue.recv_timeout(COMMIT_INTERVAL) {
                Ok(job) => job,
                // A file may ask for the attempts of a service that no block reaches.
                Err(RecvTimeoutError::Timeout) if self.activity.lock().has_service_mark => None,
                Err(RecvTimeoutError::Timeout) => continue,
                Err(RecvTimeoutError::Disconnected) => break,
            };
            let delay = COMMIT_INTERVAL.saturating_sub(committed_at.elapsed());
            let first = first.or_else(|| queue.recv_timeout(delay).ok().flatten());
            let jobs = Vec::from_iter(
                (first.into_iter()).chain(queue.try_iter().take(MAX_JOBS_PER_COMMIT).flatten()),
            );
            self.is_commit_requested.store(false, Ordering::SeqCst);
            if !jobs.is_empty()
                || database.query_flag(|it| it.check_for_changes() || it.has_attempt_request())
            {
                self.commit_jobs(&mut database, jobs);
                committed_at = Instant::now();
            }
        }
        if database.query_flag(|engine| engine.can_defer_attempts() || engine.check_for_changes())
            && let Err(error) = database.run_transaction(Engine::remove_service_mark)
        {
            tracing::warn!(
                "{}: {error:#}; run `morrow reconcile` before validators prune these payments",
                self.description
            );
        }
    }

    fn commit_jobs(&self, database: &mut Database, jobs: Vec<Job>) {
        let (mut jobs, mut replies) = (jobs.into_iter(), Vec::new());
        self.activity.lock().record_start();
        let result = database.run_transaction(|engine| {
            self.activity.lock().record_lock();
            jobs.try_for_each(|job| {
                let (reply, result) = job(Some(engine));
                replies.push(reply);
                result
            })?;
            self.activity.lock().record_engine(engine);
            engine.answer_attempt_request()
        });
        self.activity.lock().record_end(result.as_ref().err());
        replies.extend(jobs.map(|job| job(None).0));
        let result = result.with_context(|| self.description.clone());
        if let (Err(error), true) = (&result, replies.is_empty()) {
            tracing::warn!("{error:#}");
        }
        replies.into_iter().for_each(|reply| reply(&result));
    }
}
