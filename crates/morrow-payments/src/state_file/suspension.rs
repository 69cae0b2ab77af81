//! Keeps a stopped process from holding SQLite's write lock, which nobody can take from it.
//!
//! Ctrl-Z takes effect only between transactions. SIGSTOP and a frozen container cannot be deferred, and a
//! service pays without the lock only until its memory limit. So beside a service, a kernel timer kills a
//! process that stays stopped in a transaction. A kill loses nothing.

use std::process;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{PoisonError, RwLock};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use nix::sys::signal::{SigEvent, SigevNotify, Signal, raise};
use nix::sys::timer::{Expiration, Timer, TimerSetTimeFlags};
use nix::time::ClockId;
use tokio::signal::unix::{SignalKind, signal};

use super::file::BUSY_TIMEOUT;

const TIMER_RENEWAL_INTERVAL: Duration = Duration::from_secs(1);
/// What a shell or a container runtime reports after SIGKILL.
const KILLED_EXIT_CODE: i32 = 128 + Signal::SIGKILL as i32;

/// Each transaction holds it shared, and a suspension holds it exclusively.
static SUSPENSION: RwLock<()> = RwLock::new(());
static IS_KILL_ENABLED: AtomicBool = AtomicBool::new(false);

/// Makes SIGTSTP wait for the end of a transaction. If the process is stopped in another way for 30 s, in a
/// transaction on the state file of a running service, the kernel kills it. Call it inside a Tokio runtime.
pub fn defer_suspension() -> Result<()> {
    IS_KILL_ENABLED.store(true, Ordering::Relaxed);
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

pub fn run_without_suspension<T>(
    has_service: bool,
    write: impl FnOnce() -> Result<T>,
) -> Result<T> {
    let _guard = SUSPENSION.read().unwrap_or_else(PoisonError::into_inner);
    if !(has_service && IS_KILL_ENABLED.load(Ordering::Relaxed)) {
        return write();
    }
    std::thread::scope(|scope| {
        let ((armed_sender, armed), (_end_sender, end)) = (mpsc::channel(), mpsc::channel());
        std::thread::Builder::new().spawn_scoped(scope, move || {
            if let Err(error) = run_kill_timer(|| _ = armed_sender.send(Ok(())), &end) {
                _ = armed_sender.send(Err(error));
            }
        })?;
        armed.recv()?.context("cannot create a timer")?;
        write()
    })
}

/// Postpones the kill for as long as this thread runs, so a slow disk kills nothing. It calls
/// `report_armed` once the timer is set, and deletes the timer once `end` is disconnected.
fn run_kill_timer(report_armed: impl FnOnce(), end: &mpsc::Receiver<()>) -> nix::Result<()> {
    // Linux ignores SIGKILL for a container's process 1, so the timer resumes that, and it exits by itself.
    let is_init = process::id() == 1;
    let event = SigEvent::new(SigevNotify::SigevSignal {
        signal: if is_init {
            Signal::SIGCONT
        } else {
            Signal::SIGKILL
        },
        si_value: 0,
    });
    let mut timer = Timer::new(ClockId::CLOCK_MONOTONIC, event)?;
    let expiration = Expiration::OneShot(BUSY_TIMEOUT.into());
    let mut report_armed = Some(report_armed);
    loop {
        let set_at = Instant::now();
        timer.set(expiration, TimerSetTimeFlags::empty())?;
        if let Some(report_armed) = report_armed.take() {
            report_armed();
        }
        let result = end.recv_timeout(TIMER_RENEWAL_INTERVAL);
        if is_init && set_at.elapsed() >= BUSY_TIMEOUT {
            process::exit(KILLED_EXIT_CODE);
        }
        if result != Err(RecvTimeoutError::Timeout) {
            return Ok(());
        }
    }
}
