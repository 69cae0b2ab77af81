//! One thread runs the jobs that wait for no write. Another runs the others, and stores the changes of all.
//! A third writes the attempt log.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::thread::{Builder, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::TransactionError;
use super::activity::Activity;
use super::attempt_log::{AttemptLogWriter, delete_segment};
use super::file::Database;
use super::session::Session;
use crate::engine::Engine;
use crate::engine::errors::Damaged;

const MAX_JOBS_PER_COMMIT: usize = 4096;
/// The least time between a commit and one that no job waits for.
const COMMIT_INTERVAL: Duration = Duration::from_millis(100);
/// How often a service moves its open attempts into the state file. It limits the size of its attempt
/// log, which a file and `reconcile` import while they have the write lock.
const SEGMENT_DURATION: Duration = Duration::from_secs(5);
/// In receipts, of about 1 KB each. A payment has two. Above it, jobs wait for their commit again.
const MAX_BACKLOG_SIZE: usize = 1 << 20;

/// Whether a job's result waits until its changes are durable.
#[derive(Clone, Copy)]
pub enum Durability {
    /// Never. The job only reads, or its changes may be lost.
    Optional,
    /// Only while commits fail or fall far behind.
    Deferred,
    /// Like `Deferred` in a service whose mark is stored, and otherwise like `Required`. If it is deferred,
    /// the caller must append its attempts to the attempt log.
    DeferredInService,
    Required,
}

/// Reports a job's result, once that of any commit is known.
type Reply = Box<dyn FnOnce(&Result<()>)>;
/// It gets `None` if the state file has failed before it.
type Job = Box<dyn FnOnce(Option<&mut Engine>) -> (Reply, Result<()>) + Send>;

/// Records of the attempt log, and the receiver of the result of their write.
type Append = (Vec<u8>, oneshot::Sender<Result<(), TransactionError>>);

/// Dropping it stores the remaining changes, and closes the file.
pub struct Threads {
    shared: Arc<Shared>,
    jobs: mpsc::Sender<(Durability, Job)>,
    appends: mpsc::Sender<Append>,
    /// Dropped after `jobs` and `appends`, whose closing ends them in turn.
    _threads: [JoinOnDrop; 3],
}

struct Shared {
    /// The context of each error.
    description: String,
    activity: Mutex<Activity>,
    is_commit_requested: AtomicBool,
    attempt_log: Mutex<AttemptLogWriter>,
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
            attempt_log: AttemptLogWriter::new(database.get_attempt_logs()).into(),
        });
        let ((jobs, job_queue), (writes, write_queue)) = (mpsc::channel(), mpsc::channel());
        let (session, (appends, append_queue)) = (database.get_session(), mpsc::channel());
        let [first, second, third] = [(); 3].map(|()| shared.clone());
        let threads = [
            (Builder::new().name("attempt-log".to_owned()))
                .spawn(move || third.run_appends(&append_queue))?,
            (Builder::new().name("payments".to_owned()))
                .spawn(move || first.run_jobs(session, &job_queue, &writes))?,
            (Builder::new().name("state-file".to_owned()))
                .spawn(move || second.run_commits(database, &write_queue))?,
        ];
        Ok(Self {
            shared,
            jobs,
            appends,
            _threads: threads.map(|it| JoinOnDrop(Some(it))),
        })
    }

    pub fn get_activity(&self) -> Activity {
        *self.shared.activity.lock()
    }

    /// Returns once `records` are durable in the attempt log.
    pub async fn append_attempts(&self, records: Vec<u8>) -> Result<()> {
        let (sender, receiver) = oneshot::channel();
        // If the thread has ended, `sender` is dropped, which `receiver` reports.
        let _ = self.appends.send((records, sender));
        Ok(receiver
            .await
            .context("the attempt log's thread has stopped")??)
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

    fn run_appends(&self, queue: &mpsc::Receiver<Append>) {
        for first in queue {
            let appends = std::iter::once(first).chain(queue.try_iter().take(MAX_JOBS_PER_COMMIT));
            let (records, senders): (Vec<_>, Vec<_>) = appends.unzip();
            self.activity.lock().record_append_start();
            let result = self.attempt_log.lock().append_records(&records.concat());
            self.activity.lock().record_append_end(result.is_err());
            let result = result.with_context(|| self.description.clone());
            for sender in senders {
                drop(sender.send(result.as_ref().copied().map_err(TransactionError::from)));
            }
        }
    }

    fn run_commits(&self, mut database: Database, queue: &mpsc::Receiver<Option<Job>>) {
        let (mut committed_at, mut segment_started_at) = (Instant::now(), Instant::now());
        for first in queue {
            let delay = COMMIT_INTERVAL.saturating_sub(committed_at.elapsed());
            let first = first.or_else(|| queue.recv_timeout(delay).ok().flatten());
            let jobs = Vec::from_iter(
                (first.into_iter()).chain(queue.try_iter().take(MAX_JOBS_PER_COMMIT).flatten()),
            );
            self.is_commit_requested.store(false, Ordering::SeqCst);
            let mut first_segment = None;
            if segment_started_at.elapsed() >= SEGMENT_DURATION {
                segment_started_at = Instant::now();
                first_segment = self
                    .log_failure(self.attempt_log.lock().end_segment())
                    .flatten();
            }
            if !jobs.is_empty()
                || first_segment.is_some()
                || database.query_flag(Engine::check_for_changes)
            {
                self.commit_jobs(&mut database, jobs, first_segment);
                committed_at = Instant::now();
            }
        }
        let is_service = self.attempt_log.lock().has_segments();
        if is_service || database.query_flag(Engine::check_for_changes) {
            match database.run_transaction(Engine::remove_service_mark) {
                Ok(()) => self.delete_segments(u64::MAX),
                Err(error) => tracing::warn!(
                    "{}: {error:#}; run `morrow reconcile` before validators prune these payments",
                    self.description
                ),
            }
        }
    }

    /// Deletes the segments of the attempt log below `first_segment`.
    fn delete_segments(&self, first_segment: u64) {
        let paths = self.attempt_log.lock().release_segments(first_segment);
        self.log_failure(paths.iter().try_for_each(|it| delete_segment(it)));
    }

    fn log_failure<T>(&self, result: Result<T>) -> Option<T> {
        (result.inspect_err(|error| tracing::warn!("{}: {error:#}", self.description))).ok()
    }

    /// With `first_segment`, the commit also stores the attempts of the earlier segments.
    fn commit_jobs(&self, database: &mut Database, jobs: Vec<Job>, first_segment: Option<u64>) {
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
            first_segment.map_or(Ok(()), |it| engine.advance_service_mark(it))
        });
        self.activity.lock().record_end(result.as_ref().err());
        replies.extend(jobs.map(|job| job(None).0));
        let result = result.with_context(|| self.description.clone());
        if let (Err(error), true) = (&result, replies.is_empty()) {
            tracing::warn!("{error:#}");
        }
        replies.into_iter().for_each(|reply| reply(&result));
        if let (Ok(()), Some(first_segment)) = (result, first_segment) {
            self.delete_segments(first_segment);
        }
    }
}
