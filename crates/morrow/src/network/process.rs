//! The lifetime of a long-running process.

use std::ffi::OsString;
use std::path::PathBuf;
use std::pin::pin;
use std::sync::Arc;

use anyhow::Result;
use morrow_core::ManagerSetup;
use morrow_node::{Config, Setup, record_selected_version, run_node};
use morrow_service::dependencies::retry_while_unavailable;
use morrow_service::logging::run_with_log_queue;
use morrow_service::signals::{ReloadSignal, listen_for_stop_signal, wait_for_closed_input};
use morrow_storage::{FileDisk, VoteLog};
use tokio::task::spawn_blocking;

use crate::upgrade::Switch;

/// The flags of a process that runs one validator, honest or hostile.
#[derive(Clone, clap::Args)]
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
    pub fn mark_votes_lost(&self) -> Result<()> {
        let disk = FileDisk::open(Config::load(&self.config)?.data_directory)?;
        Ok(VoteLog::mark_lost(disk)?)
    }

    pub fn load_setup(&self) -> Result<Arc<Setup>> {
        if self.portable_arithmetic {
            assert!(
                morrow_crypto::select_portable_arithmetic(),
                "no key is loaded yet"
            );
        }
        Setup::load(&self.config).map(Arc::new)
    }

    /// Returns the arguments of the binary that takes over at an upgrade. They omit every flag that
    /// applies to one start only, such as `--recover`.
    fn list_upgrade_arguments(&self, min_epoch: u64) -> Vec<OsString> {
        let mut arguments = vec!["validator".into(), "--config".into(), (&self.config).into()];
        arguments.extend(crate::logging::list_flags().iter().map(OsString::from));
        arguments.extend((min_epoch > 0).then(|| format!("--min-epoch={min_epoch}").into()));
        arguments.extend((self.portable_arithmetic).then(|| "--portable-arithmetic".into()));
        arguments.extend((self.stop_on_closed_input).then(|| "--stop-on-closed-input".into()));
        arguments
    }

    /// Loads the setup, and runs the member that `create_manager` describes until a signal or a failure.
    /// At an upgrade, it replaces the process.
    pub fn run_machine(
        &self,
        create_manager: impl FnOnce(&Arc<Setup>) -> Result<ManagerSetup>,
    ) -> Result<()> {
        crate::allocator::shorten_purge_delay();
        let mut switch = None;
        let node = async {
            let reload_signal = ReloadSignal::install_handler()?;
            let signal = listen_for_stop_signal()?;
            let mut stop = pin!(async {
                tokio::select! {
                    () = signal => {}
                    () = wait_for_closed_input(), if self.stop_on_closed_input => {}
                }
            });
            // Unsealing the keys can be slow, so the signals are handled first.
            let load_setup = async || {
                let arguments = self.clone();
                spawn_blocking(move || {
                    record_selected_version(&arguments.config)?;
                    arguments.load_setup()
                })
                .await?
            };
            let setup = tokio::select! {
                result = retry_while_unavailable(load_setup) => result?,
                () = &mut stop => return Ok(()),
            };
            let manager = create_manager(&setup)?;
            let arguments = self.list_upgrade_arguments(manager.min_epoch);
            let node = run_node(
                &setup,
                manager,
                reload_signal,
                &mut stop,
                arguments.clone(),
                morrow_ceremony::reconfigure::run_changes,
            );
            if let Some(release) = node.await? {
                switch = Switch::prepare(release, arguments, stop).await?;
            }
            Ok(())
        };
        run_with_log_queue(|| run_on_main_thread(node))?;
        switch.map_or(Ok(()), |switch| Err(switch.execute().into()))
    }
}

/// Runs `future`, and then abandons any task that remains.
pub fn run_on_main_thread<T>(future: impl Future<Output = Result<T>>) -> Result<T> {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?;
    let result = runtime.block_on(future);
    runtime.shutdown_background();
    result
}
