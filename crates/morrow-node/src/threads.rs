//! Named threads with a scheduling class, whose failure stops the validator.

use std::panic::{AssertUnwindSafe, catch_unwind};

use anyhow::{Context, Result, anyhow};
use tokio::sync::mpsc;

/// The nice value of a thread, relative to the process. It matters only when every core is busy.
#[derive(Clone, Copy)]
pub enum ThreadClass {
    /// Everything between a received vote and a sent one.
    Consensus = 0,
    /// Work that a receipt waits for.
    Data = 3,
    /// Transfer signatures, lookups and catch-up service.
    Background = 6,
}

impl ThreadClass {
    /// Applies the class to the calling thread. Only Linux has a nice value per thread.
    pub fn apply(self) {
        if cfg!(target_os = "linux")
            && let Err(error) = rustix::process::nice(self as i32)
        {
            tracing::warn!(%error, "cannot lower the thread's priority");
        }
    }
}

/// Spawns threads and reports the first one that fails.
#[derive(Clone)]
pub struct Supervisor {
    failures: mpsc::Sender<anyhow::Error>,
}

impl Supervisor {
    pub fn new() -> (Self, mpsc::Receiver<anyhow::Error>) {
        let (failures, receiver) = mpsc::channel(1);
        (Self { failures }, receiver)
    }

    /// Runs `body` on a new thread. An error or a panic stops the validator.
    pub fn spawn(
        &self,
        name: &'static str,
        class: ThreadClass,
        body: impl FnOnce() -> Result<()> + Send + 'static,
    ) -> Result<std::thread::JoinHandle<()>> {
        let failures = self.failures.clone();
        let run = move || {
            class.apply();
            let result = catch_unwind(AssertUnwindSafe(body))
                .unwrap_or_else(|_| Err(anyhow!("thread {name} panicked")));
            if let Err(error) = result {
                // A full channel already holds the first failure.
                let _ = failures.try_send(error);
            }
        };
        let builder = std::thread::Builder::new().name(name.to_owned());
        builder
            .spawn(run)
            .with_context(|| format!("cannot start thread {name}"))
    }
}
