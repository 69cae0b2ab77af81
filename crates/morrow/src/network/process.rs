//! The lifetime of a long-running process.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result};
use morrow_core::{Machine, Now};
use morrow_node::{Setup, run_node};
use morrow_types::Restored;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::oneshot;

use crate::logging::{count_dropped_lines, run_with_log_queue};

/// Blocking threads only resolve host names.
const MAX_BLOCKING_THREADS: usize = 16;

/// The flags of a process that takes one validator's place.
#[derive(clap::Args)]
pub struct NodeArguments {
    /// The validator's config.toml
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Use the portable arithmetic even on a CPU with AVX-512 IFMA
    ///
    /// It replaces Morrow's own vector code with library code, at about eight times the CPU time for
    /// each transfer signature. Use it if the vector code or the CPU is suspect.
    // See journal/ed25519-back-end.md.
    #[arg(long)]
    portable_arithmetic: bool,
    /// Stop when standard input is closed, which happens when the parent process dies
    #[arg(long, hide = true)]
    stop_on_closed_input: bool,
}

impl NodeArguments {
    pub fn load_setup(&self) -> Result<Arc<Setup>> {
        if self.portable_arithmetic {
            assert!(
                morrow_crypto::select_portable_arithmetic(),
                "no key is loaded yet"
            );
        }
        Setup::load(&self.config).map(Arc::new)
    }

    /// Runs the machine that `create_machine` returns, until a signal or a failure.
    pub fn run_machine(
        &self,
        setup: &Arc<Setup>,
        create_machine: impl FnOnce(Restored, Now) -> Box<dyn Machine>,
    ) -> Result<()> {
        crate::allocator::shorten_purge_delay();
        let node = async {
            let signal = listen_for_stop_signal()?;
            let stop = async {
                tokio::select! {
                    () = signal => {}
                    () = wait_for_closed_input(), if self.stop_on_closed_input => {}
                }
            };
            run_node(setup, create_machine, stop, count_dropped_lines).await
        };
        run_with_log_queue(|| run_on_main_thread(node))
    }
}

/// Runs `future`, and then abandons any task that remains.
pub fn run_on_main_thread<T>(future: impl Future<Output = Result<T>>) -> Result<T> {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .max_blocking_threads(MAX_BLOCKING_THREADS)
        .enable_all()
        .build()?;
    let result = runtime.block_on(future);
    runtime.shutdown_background();
    result
}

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

pub async fn wait_for_closed_input() {
    let (sender, receiver) = oneshot::channel();
    std::thread::spawn(move || sender.send(io::copy(&mut io::stdin(), &mut io::sink())));
    let _ = receiver.await;
}
