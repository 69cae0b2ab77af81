//! An engine, driven as the threads of a state file drive it.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;

use super::disk::Version;
use crate::account::Account;
use crate::engine::{Commit, Engine};

/// Attempt logs are imported in the order of these ids, so random ones would make a seed irreproducible.
static NEXT_SERVICE_ID: AtomicU64 = AtomicU64::new(0);

pub struct Process {
    engine: Engine,
    loaded: Arc<Mutex<Version>>,
    /// While this is set, the process has the write lock.
    pub commit: Option<Commit>,
    pub service_id: u64,
}

impl Process {
    pub fn start(account: Account, file: &Version) -> Self {
        let loaded = Arc::new(Mutex::new(file.clone()));
        let engine = Engine::new(
            account.into(),
            Box::new(loaded.clone()),
            file.summary.clone(),
            file.get_attempts(),
        );
        Self {
            engine: engine.unwrap(),
            loaded,
            commit: None,
            service_id: NEXT_SERVICE_ID.fetch_add(1, Ordering::Relaxed),
        }
    }

    pub fn start_job(&mut self, file: &Version, is_deferring: bool) -> &mut Engine {
        if self.loaded.lock().number != file.number {
            self.load_version(file);
        }
        self.engine.is_deferring = is_deferring;
        &mut self.engine
    }

    pub fn start_commit(&mut self, file: &Version) {
        let engine = self.start_job(file, false);
        self.commit = engine.check_for_changes().then(|| engine.start_commit());
    }

    /// A commit can be stored although it reports a failure.
    pub fn finish_commit(&mut self, file: &mut Version, is_stored: bool, is_reported: bool) {
        let Some(commit) = self.commit.take() else {
            return;
        };
        if is_stored {
            file.apply_commit(&commit);
        }
        if is_stored && is_reported {
            *self.loaded.lock() = file.clone();
            self.engine.finish_commit(&commit);
        } else {
            self.load_version(file);
        }
    }

    pub fn run_transaction<T>(
        &mut self,
        file: &mut Version,
        job: impl FnOnce(&mut Engine) -> T,
    ) -> T {
        let value = job(self.start_job(file, false));
        self.start_commit(file);
        self.finish_commit(file, true, true);
        value
    }

    fn load_version(&mut self, file: &Version) {
        *self.loaded.lock() = file.clone();
        (self
            .engine
            .load_version(file.summary.clone(), file.get_attempts()))
        .unwrap();
    }
}
