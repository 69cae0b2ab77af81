//! Defers Ctrl-Z to the end of a transaction. Nobody can take SQLite's write lock from a stopped process,
//! and other commands would wait for it.

use std::sync::{PoisonError, RwLock};

use anyhow::Result;
use nix::sys::signal::{Signal, raise};
use tokio::signal::unix::{SignalKind, signal};

/// Each transaction holds it shared, and a suspension holds it exclusively.
static SUSPENSION: RwLock<()> = RwLock::new(());

/// Makes SIGTSTP wait for the end of a transaction. Call it inside a Tokio runtime.
pub fn defer_suspension() -> Result<()> {
    let mut requests = signal(SignalKind::from_raw(Signal::SIGTSTP as i32))?;
    tokio::spawn(async move {
        while requests.recv().await.is_some() {
            let suspension = tokio::task::spawn_blocking(|| {
                let _guard = SUSPENSION.write().unwrap_or_else(PoisonError::into_inner);
                raise(Signal::SIGSTOP).expect("SIGSTOP is a valid signal");
            });
            drop(suspension.await);
        }
    });
    Ok(())
}

pub fn run_without_suspension<T>(write: impl FnOnce() -> T) -> T {
    let _guard = SUSPENSION.read().unwrap_or_else(PoisonError::into_inner);
    write()
}
