//! The signals that stop a service and reload its files.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Context, Result};
use nix::sys::signal::{SIGHUP, SigSet};
use tokio::runtime::Handle;
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::sync::{Notify, oneshot};

/// Returns a future for SIGINT or SIGTERM. Neither kills the process from this call on.
pub fn listen_for_stop_signal() -> Result<impl Future<Output = ()>> {
    let listen = |kind| signal(kind).context("cannot install a signal handler");
    let mut interrupt = listen(SignalKind::interrupt())?;
    let mut terminate = listen(SignalKind::terminate())?;
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}

static SKIPS_EXIT_HANDLERS: AtomicBool = AtomicBool::new(false);

/// Must precede the loading of a C library whose exit handlers would free what another thread is using.
pub fn skip_exit_handlers() {
    SKIPS_EXIT_HANDLERS.store(true, Ordering::Relaxed);
}

/// Like [`std::process::exit`], and obeys [`skip_exit_handlers`]. It may not flush standard output.
pub fn exit_process(exit_code: i32) -> ! {
    if SKIPS_EXIT_HANDLERS.load(Ordering::Relaxed) {
        signal_hook::low_level::exit(exit_code);
    }
    std::process::exit(exit_code)
}

/// Makes SIGINT and SIGTERM end the process at once with exit code 0, even without a runtime.
pub fn exit_on_stop_signal() -> Result<()> {
    for signal in [signal_hook::consts::SIGINT, signal_hook::consts::SIGTERM] {
        signal_hook::flag::register_conditional_shutdown(signal, 0, Arc::new(true.into()))
            .context("cannot install a signal handler")?;
    }
    Ok(())
}

/// Runs `start`, which may block its thread and must be safe to abandon. SIGINT or SIGTERM meanwhile
/// ends the process with `exit_code`. Returns its value, and a future for a later such signal.
pub async fn run_interruptible_start<T, F: Future<Output = Result<T>>>(
    exit_code: i32,
    start: F,
) -> Result<(T, Pin<Box<dyn Future<Output = ()> + Send>>)> {
    let (stop_signal, (sender, receiver)) = (listen_for_stop_signal()?, oneshot::channel::<()>());
    let listener = tokio::spawn(async move {
        stop_signal.await;
        if !sender.is_closed() {
            exit_process(exit_code);
        }
    });
    let value = start.await?;
    drop(receiver);
    Ok((value, Box::pin(async { drop(listener.await) })))
}

/// Returns once standard input is closed, which happens when the parent process dies.
pub async fn wait_for_closed_input() {
    let (sender, receiver) = oneshot::channel();
    std::thread::spawn(move || sender.send(io::copy(&mut io::stdin(), &mut io::sink())));
    let _ = receiver.await;
}

/// SIGHUP, which asks a service to read its credentials and addresses again.
pub struct ReloadSignal(Signal);

/// What a reload may apply.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ReloadScope {
    /// Every file, because the operator has sent SIGHUP.
    Files,
    /// Only the members. Other banks cause this, so it must read no file that an operator may have staged.
    Members,
}

impl ReloadSignal {
    /// SIGHUP no longer kills the process after this call, so a service makes it before any slow
    /// step of its start.
    pub fn install_handler() -> Result<Self> {
        let hangups = signal(SignalKind::hangup()).context("cannot install the SIGHUP handler")?;
        SigSet::from(SIGHUP).thread_unblock()?;
        Ok(Self(hangups))
    }

    /// Keeps SIGHUP pending across an `exec` of this thread, until the next binary calls
    /// [`Self::install_handler`]. Without that, the signal would end it.
    pub fn defer_signal() -> Result<()> {
        Ok(SigSet::from(SIGHUP).thread_block()?)
    }

    /// Runs `reload` on a thread of its own after each SIGHUP, and logs its result. It must change
    /// nothing if it fails.
    pub async fn handle_reloads(self, reload: impl Fn() -> Result<()> + Send + Sync + 'static) {
        self.handle_requests(Arc::default(), move |_| reload())
            .await;
    }

    /// Like [`Self::handle_reloads`], and also after each change of members that `requests` notifies.
    pub async fn handle_requests(
        mut self,
        requests: Arc<Notify>,
        reload: impl Fn(ReloadScope) -> Result<()> + Send + Sync + 'static,
    ) {
        let reload = Arc::new(reload);
        loop {
            let scope = tokio::select! {
                Some(()) = self.0.recv() => {
                    tracing::info!("received SIGHUP");
                    ReloadScope::Files
                }
                () = requests.notified() => ReloadScope::Members,
            };
            let reload = reload.clone();
            let ((sender, result), runtime) = (oneshot::channel(), Handle::current());
            // Dropping a runtime waits for its blocking pool, so there a read that hangs would keep
            // the service from stopping.
            std::thread::spawn(move || {
                let _runtime_guard = runtime.enter();
                sender.send(reload(scope))
            });
            match result.await.context("the reload has stopped").flatten() {
                Ok(()) if scope == ReloadScope::Members => {
                    tracing::info!("the new members are in use")
                }
                Ok(()) => tracing::info!("configuration reloaded"),
                Err(error) => tracing::error!(
                    error = format!("{error:#}"),
                    "cannot reload the configuration; keeping the previous one"
                ),
            }
        }
    }
}
