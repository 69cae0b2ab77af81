//! Keeps a suspended command from blocking a service that shares its state file.
//!
//! SQLite has one write lock, and nobody can take it from a stopped process. So Ctrl-Z takes effect only
//! between transactions. SIGSTOP cannot be deferred, so beside a service each transaction arms a kernel
//! timer that kills the process, and postpones it for as long as the process runs. A kill loses nothing.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{PoisonError, RwLock};
use std::time::Duration;

use anyhow::{Context, Result};
use nix::sys::signal::{SigEvent, SigevNotify, Signal, raise};
use nix::sys::timer::{Expiration, Timer, TimerSetTimeFlags};
use nix::time::ClockId;
use tokio::signal::unix::{SignalKind, signal};

const MAX_SUSPENSION: Duration = Duration::from_secs(3);
const RENEWAL_INTERVAL: Duration = Duration::from_millis(100);

static IS_COMMAND: AtomicBool = AtomicBool::new(false);
/// Each transaction of a command holds it shared, and a suspension holds it exclusively.
static SUSPENSION: RwLock<()> = RwLock::new(());

/// Marks this process as a command, which must not block a service. Call it inside a Tokio runtime,
/// before any state file is open.
///
/// SIGTSTP then waits for the end of a transaction. If the process is stopped in any other way for 3 s,
/// in a transaction on a file that a service has open, the kernel kills it.
pub fn yield_to_services() -> Result<()> {
    let mut requests = signal(SignalKind::from_raw(Signal::SIGTSTP as i32))?;
    IS_COMMAND.store(true, Ordering::Relaxed);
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

pub fn is_command() -> bool {
    IS_COMMAND.load(Ordering::Relaxed)
}

pub fn run_without_suspension<T>(
    has_service: bool,
    write: impl FnOnce() -> Result<T>,
) -> Result<T> {
    let _guard = SUSPENSION.read().unwrap_or_else(PoisonError::into_inner);
    if !has_service {
        return write();
    }
    std::thread::scope(|scope| {
        let ((armed_sender, armed), (_stop, stopped)) = (mpsc::channel(), mpsc::channel());
        std::thread::Builder::new().spawn_scoped(scope, move || {
            if let Err(error) = postpone_kill(|| _ = armed_sender.send(Ok(())), &stopped) {
                _ = armed_sender.send(Err(error));
            }
        })?;
        armed.recv()?.context("cannot create a timer")?;
        write()
    })
}

/// Calls `report_armed` once the timer runs, and deletes the timer once `stopped` is disconnected.
fn postpone_kill(report_armed: impl FnOnce(), stopped: &mpsc::Receiver<()>) -> nix::Result<()> {
    let event = SigEvent::new(SigevNotify::SigevSignal {
        signal: Signal::SIGKILL,
        si_value: 0,
    });
    let mut timer = Timer::new(ClockId::CLOCK_MONOTONIC, event)?;
    let mut arm_timer = || {
        timer.set(
            Expiration::OneShot(MAX_SUSPENSION.into()),
            TimerSetTimeFlags::empty(),
        )
    };
    arm_timer()?;
    report_armed();
    while stopped.recv_timeout(RENEWAL_INTERVAL) == Err(RecvTimeoutError::Timeout) {
        arm_timer()?;
    }
    Ok(())
}
