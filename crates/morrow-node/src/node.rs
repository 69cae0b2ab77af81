//! The life of a validator process: it opens its resources, runs until a signal, and stops.

mod starter;

use std::ffi::OsString;
use std::num::NonZeroUsize;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use morrow_core::ManagerSetup;
use morrow_recovery::RecoveryError;
use morrow_service::dependencies::{Unavailable, retry_while_unavailable};
use morrow_service::signals::ReloadSignal;
use morrow_service::sockets::bind_listener;
use morrow_storage::{FileDisk, Opened, StorageError};
use morrow_types::KeyOrigin;
use tokio::net::TcpListener;
use tokio::runtime::{Builder, Runtime};
use tokio::task::spawn_blocking;

use self::starter::Starter;
use crate::api::Authenticator;
use crate::archive::OpenArchive;
use crate::check::check_retention_choice;
use crate::descriptors::reserve_validator_descriptors;
use crate::metrics::Metrics;
use crate::peer::Wakeup;
use crate::reload::Reloader;
use crate::snapshot::SnapshotCell;
use crate::storage::{self, DirectoryGuard};
use crate::threads::{Supervisor, ThreadClass};
use crate::upgrade::{Release, ReleaseMonitor, get_protocol_version, record_protocol_version};
use crate::{Config, LocalValidator, Setup};

const MAX_API_THREADS: usize = 2;
/// How long a stop waits for queued writes. Abandoning them is as safe as a crash.
const STOP_TIMEOUT: Duration = Duration::from_secs(10);

/// Runs the member that `manager_setup` describes until `stop_signal` completes or a failure
/// occurs. Call it inside a current-thread runtime, and exit the process when it returns: only the
/// threads that write to disk are joined.
///
/// It also stops at an upgrade, and returns the release to execute with `upgrade_arguments`.
/// `run_changes` carries out approved changes, on its own thread.
pub async fn run_node(
    setup: &Arc<Setup>,
    manager_setup: ManagerSetup,
    reload_signal: ReloadSignal,
    stop_signal: impl Future<Output = ()>,
    upgrade_arguments: Vec<OsString>,
    run_changes: fn(&LocalValidator) -> !,
) -> Result<Option<Release>> {
    let mut stop_signal = pin!(stop_signal);
    reserve_validator_descriptors(&setup.config.api, setup.keyring.roster.count_validators())?;
    let authenticator = Authenticator::new(setup)?;
    check_retention_choice(setup)?;
    let (listeners, guard, opened, archive) = tokio::select! {
        result = open_resources(setup.clone()) => result?,
        () = &mut stop_signal => {
            tracing::warn!("validator stopped before the data directory was open");
            return Ok(None);
        }
    };
    log_start(setup, &opened);

    let (supervisor, mut failures) = Supervisor::new();
    let api_runtime = Box::leak(Box::new(create_api_runtime()?)).handle();
    let starter = Starter {
        setup,
        supervisor,
        guard,
        archive,
        metrics: Arc::new(Metrics::new()?),
    };
    let node = starter.start(api_runtime, listeners, authenticator, opened, manager_setup)?;
    let validator = node.validator.clone();
    (starter.supervisor).spawn("changes", ThreadClass::Background, move || {
        run_changes(&validator)
    })?;
    let reloader = node.reloader.clone();
    tokio::spawn(reload_signal.handle_reloads(move || reloader.reload_config()));
    let snapshot = node.snapshot.clone();
    let upgrade = ReleaseMonitor::spawn(
        &starter.supervisor,
        api_runtime,
        setup.clone(),
        snapshot,
        upgrade_arguments,
    )?;
    let next_release = tokio::select! {
        Some(error) = failures.recv() => return Err(error),
        () = stop_signal => None,
        Ok(release) = upgrade => Some(release),
    };
    match node.stop().await {
        // Nobody attends an upgrade, and an exit code of 1 would leave the validator stopped.
        Err(error) if next_release.is_some() => {
            tracing::warn!(%error, "switching as after a crash")
        }
        result => result?,
    }
    failures.try_recv().map_or(Ok(()), Err)?;
    tracing::info!("validator stopped");
    Ok(next_release)
}

async fn open_resources(
    setup: Arc<Setup>,
) -> Result<(Listeners, DirectoryGuard, Opened, Option<OpenArchive>)> {
    // The lock is taken first, so that a second start of one validator names the directory.
    let directory = setup.config.data_directory.clone();
    let disk = Arc::new(
        spawn_blocking(|| FileDisk::open(directory))
            .await??
            .with_readable_votes(),
    );
    let listeners = retry_while_unavailable(async || Listeners::bind(&setup.config)).await?;
    let archive = retry_while_unavailable(async || {
        let (setup, config) = (setup.clone(), setup.config.archive.clone());
        let open = move |it| {
            OpenArchive::open_for_node(
                &it,
                &setup.genesis,
                setup.config.sealing.as_ref(),
                &setup.config.data_directory,
            )
        };
        spawn_blocking(|| config.map(open).transpose()).await?
    })
    .await?;
    let (guard, opened) = retry_while_unavailable(async || {
        let (setup, disk, archive) = (setup.clone(), disk.clone(), archive.clone());
        let result = spawn_blocking(move || open_storage(&setup, disk, archive.as_ref())).await?;
        result.map_err(mark_unreadable_votes)
    })
    .await?;
    Ok((listeners, guard, opened, archive))
}

/// Makes a start wait for a file that shows which votes it has cast.
fn mark_unreadable_votes(error: anyhow::Error) -> anyhow::Error {
    let storage_error = match error.downcast_ref() {
        Some(RecoveryError::Storage(cause)) => Some(cause),
        _ => error.downcast_ref(),
    };
    match storage_error {
        Some(StorageError::ReadFailed { file, cause, .. })
            if file.starts_with("vote") || file.starts_with("directory-id") =>
        {
            Unavailable::wrap_error(anyhow!(
                "cannot read {file}: {cause}. It may be intact, so the start waits for it. If it stays unreadable, start once with --recover"
            ))
        }
        _ => error,
    }
}

fn open_storage(
    setup: &Setup,
    disk: Arc<FileDisk>,
    archive: Option<&OpenArchive>,
) -> Result<(DirectoryGuard, Opened)> {
    record_protocol_version(&setup.config, get_protocol_version());
    let guard =
        DirectoryGuard::check_directory(&setup.config, disk.clone(), &setup.network, setup.index)?;
    let mut opened = storage::open(disk, setup, &guard, archive)?;
    guard.attach_log(&mut opened.vote_log)?;
    setup.keyring.sync_files(&setup.config_path, &setup.config);
    // On a full volume, the first attempt fails, and opening the directory frees space.
    record_protocol_version(&setup.config, get_protocol_version());
    Ok((guard, opened))
}

struct Listeners {
    peer: TcpListener,
    api: TcpListener,
    http: TcpListener,
}

impl Listeners {
    fn bind(config: &Config) -> Result<Self> {
        Ok(Self {
            peer: bind_listener("peer.listen", config.peer.listen)?,
            api: bind_listener("api.listen", config.api.listen)?,
            http: bind_listener("http.listen", config.http.listen)?,
        })
    }
}

struct RunningNode {
    validator: Arc<LocalValidator>,
    reloader: Reloader,
    snapshot: SnapshotCell,
    is_stopping: Arc<AtomicBool>,
    wakeup: Arc<Wakeup>,
    log_threads: [JoinHandle<()>; 2],
}

impl RunningNode {
    /// The consensus thread drops the queues of the logs, which then sync what remains and end.
    async fn stop(self) -> Result<()> {
        self.is_stopping.store(true, Ordering::Release);
        self.wakeup.notify_urgently();
        let wait_for_logs = async {
            while !self.log_threads.iter().all(JoinHandle::is_finished) {
                tokio::time::sleep(Duration::from_millis(5)).await;
            }
        };
        let result = tokio::time::timeout(STOP_TIMEOUT, wait_for_logs).await;
        result.map_err(|_| {
            anyhow!("the disk did not sync the queued writes within {STOP_TIMEOUT:?} of the stop; check the disk")
        })
    }
}

fn get_core_count() -> usize {
    std::thread::available_parallelism().map_or(1, NonZeroUsize::get)
}

pub fn create_api_runtime() -> Result<Runtime> {
    Builder::new_multi_thread()
        .worker_threads(get_core_count().min(MAX_API_THREADS))
        .thread_name("api")
        .on_thread_start(|| ThreadClass::Data.apply())
        .enable_all()
        .build()
        .context("cannot start the API threads")
}

fn log_start(setup: &Setup, opened: &Opened) {
    let config = &setup.config;
    tracing::info!(
        index = setup.index.0,
        validator_count = setup.network.validator_count,
        network_id = %setup.network.id,
        height = opened.reader.get_height().0,
        peer = %config.peer.listen,
        api = %config.api.listen,
        http = %config.http.listen,
        arithmetic = morrow_crypto::Bls::get_arithmetic_name(),
        "validator started"
    );
    if setup.genesis.key_origin == KeyOrigin::Dealer {
        tracing::warn!("a dealer made this network's keys, so use it only for development");
    }
}
