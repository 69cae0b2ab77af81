//! An observer's copy of the log: a validator's storage and read API, with no keys, peers or
//! machine. The caller verifies the blocks and passes them to a [`BlockSink`].

mod http;
mod sink;
mod state;

use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use anyhow::{Context, Result, anyhow};
use morrow_recovery::{StoppedValidator, enter_generation};
use morrow_service::health::{CHECK_INTERVAL, SignalLog};
use morrow_service::logging::report_dropped_lines;
use morrow_service::sockets::bind_listener;
use morrow_storage::{BlockReader, FileDisk, Options, StorageError, StrictDisk};
use morrow_types::{
    Configuration, Genesis, Height, KeyOrigin, LogVerifier, MemberId, Network, ValidatorIndex, View,
};
use tokio::sync::mpsc;

pub use self::sink::BlockSink;
pub use self::state::ReplicaState;
use crate::api::{Authenticator, spawn_read_only_api};
use crate::descriptors::{check_client_count, reserve_descriptors};
use crate::driver::InputSender;
use crate::membership::Membership;
use crate::metrics::Metrics;
use crate::node::create_api_runtime;
use crate::storage::{Reader, log_damage, recover_records};
use crate::threads::{Supervisor, ThreadClass};
use crate::{ApiConfig, ArchiveConfig, BlockSources, Limits, OpenArchive};

/// The owner in the headers of an observer's files, so that no validator opens them.
const OBSERVER_OWNER: ValidatorIndex = ValidatorIndex(u16::MAX);

/// What a [`Replica`] keeps, and where.
#[derive(Clone, Debug, Default)]
pub struct ReplicaOptions {
    /// The stopped validator that owns the directory.
    pub validator: Option<ValidatorIndex>,
    /// Older blocks are deleted. `None` keeps all.
    pub retention_ms: Option<u64>,
    /// The object store that keeps all blocks.
    pub archive: Option<ArchiveConfig>,
}

/// An open data directory, with the threads that write and check it.
pub struct Replica {
    /// Accepts verified blocks, in any order.
    pub sink: BlockSink,
    /// Reads the synced blocks.
    pub blocks: BlockReader,
    state: Arc<ReplicaState>,
    supervisor: Supervisor,
    archive: Option<OpenArchive>,
}

/// A running read API.
pub struct ReplicaApi {
    config: ApiConfig,
    authenticator: Authenticator,
}

impl Replica {
    /// Opens an observer's `directory`, or that of a stopped validator. The receiver yields the
    /// first failure of a thread.
    pub fn open(
        directory: &Path,
        genesis: &Genesis,
        settings: &ReplicaOptions,
    ) -> Result<(Self, mpsc::Receiver<anyhow::Error>)> {
        let network = genesis.to_network();
        let (disk, owner) = (
            Arc::new(FileDisk::open(directory)?),
            settings.validator.unwrap_or(OBSERVER_OWNER),
        );
        let verifier = genesis.create_verifier()?;
        let accept = |ValidatorIndex(id)| {
            StoppedValidator::accept_genesis_file(
                StrictDisk(disk.clone()),
                genesis,
                &verifier,
                MemberId(id),
                None,
            )
        };
        let abandoned = (settings.validator.map_or(Ok(()), accept))
            .and_then(|()| enter_generation(disk.clone(), genesis, &verifier, owner))
            .with_context(|| format!("cannot open data directory {}", directory.display()))?;
        for archive in abandoned.unwrap_or_default().archive_names {
            tracing::warn!(
                archive,
                "the generation has withdrawn stored blocks; moved them to this file"
            );
        }
        let archive = (settings
            .archive
            .as_ref()
            .map(|it| OpenArchive::open_for_node(it, genesis, None, directory)))
        .transpose()?;
        let mut options = Options {
            has_salvage: true,
            ..Options::for_node(settings.retention_ms)
        };
        if let Some(archive) = &archive {
            // The store's client blocks, which the caller's runtime does not permit.
            let prepare = || archive.prepare_directory(disk.clone(), &network, options);
            options.archive = Some(
                std::thread::scope(|scope| scope.spawn(prepare).join())
                    .map_err(|_| anyhow!("the upload has panicked"))??,
            );
        }
        let mut opened =
            morrow_storage::open_verified(disk, &network, owner, options, Some(&verifier))
                .map_err(|error| match error {
                    StorageError::WrongValidator {
                        actual: OBSERVER_OWNER,
                        ..
                    } => anyhow!("it belongs to an observer"),
                    StorageError::WrongValidator { actual, .. } => {
                        anyhow!("it belongs to validator {actual}")
                    }
                    error => error.into(),
                })
                .with_context(|| format!("cannot open data directory {}", directory.display()))?;
        log_damage(&opened.report);
        recover_records(&mut opened, genesis)?;
        let reader = Reader {
            blocks: opened.reader.clone(),
            archive: archive.as_ref().map(|it| it.archive.clone()),
            inputs: InputSender::disconnected(),
            metrics: Arc::new(Metrics::new()?),
            monitor: Default::default(),
            damage_report_count: Arc::default(),
        };
        let membership = Membership::restore(
            &Configuration::from_genesis(genesis).into(),
            &opened.restored.epochs,
        );
        let checkpoint = opened.restored.checkpoint.as_ref();
        let restored_view = checkpoint.map_or(View(0), |block| block.certified.header.view);
        let state = Arc::new(ReplicaState::new(
            genesis,
            reader.clone(),
            membership,
            restored_view,
        ));
        let (supervisor, failures) = Supervisor::new();
        let (checker, directory) = (reader.clone(), directory.to_owned());
        supervisor.spawn("disk-check", ThreadClass::Data, move || {
            checker.maintain_storage(&directory)
        })?;
        let indexer = reader.clone();
        supervisor.spawn("sender-index", ThreadClass::Background, move || {
            indexer.index_senders(|_| ())
        })?;
        if let Some(archive) = &archive {
            // An observer cannot tell that it runs on a backup, and a validator can read its archive.
            // A new one must upload and prune long before it reaches a new block.
            let blocks = Some(reader.blocks.clone()).filter(|it| it.get_first_height() > Height(1));
            let state = state.clone();
            let has_quorum = move || state.has_current_source.load(Ordering::Relaxed);
            archive.defer_first_object(blocks, &network, has_quorum);
            archive.spawn_uploader(&supervisor, reader.clone())?;
        }
        let scrub = move || reader.scrub_blocks(Limits::default().scrub_mib_per_second);
        supervisor.spawn("scrub", ThreadClass::Background, scrub)?;
        let replica = Self {
            sink: BlockSink::spawn(&supervisor, opened.data_log, state.clone())?,
            blocks: opened.reader,
            state,
            supervisor,
            archive,
        };
        Ok((replica, failures))
    }

    /// Serves the read calls on threads of their own, until the process exits.
    pub fn serve_api(&self, config: ApiConfig, key_origin: KeyOrigin) -> Result<ReplicaApi> {
        reserve_descriptors(self.state.network.validator_count)?;
        check_client_count(&config, self.state.network.validator_count)?;
        let authenticator = Authenticator::from_config(&config, key_origin)?;
        let listener = bind_listener("--listen", config.listen)?;
        let _runtime_guard = Box::leak(Box::new(create_api_runtime()?)).enter();
        spawn_read_only_api(
            &self.supervisor,
            self.state.clone(),
            listener,
            authenticator.clone(),
        )?;
        Ok(ReplicaApi {
            config,
            authenticator,
        })
    }

    /// Starts to scrub the archive, and to repair it from `sources` if this replica uploads to it.
    pub fn repair_archive(
        &self,
        verifier: Arc<LogVerifier>,
        sources: Box<dyn BlockSources>,
    ) -> Result<()> {
        let reader = self.state.reader.clone();
        (self.archive.as_ref()).map_or(Ok(()), |it| {
            it.spawn_repairer(&self.supervisor, reader, verifier, sources)
        })
    }

    /// Returns the highest archived height, or 0, after the first attempt to read the archive.
    pub async fn wait_for_archive(&self) -> Height {
        if let Some(archive) = &self.archive {
            archive.first_attempt.wait().await;
        }
        self.blocks.get_archived_height()
    }

    /// Returns the heights that must be fetched, below the highest stored one.
    pub fn list_gaps(&self) -> Vec<RangeInclusive<Height>> {
        self.state.list_gaps()
    }

    /// Watches for stalled reads, and logs each change of readiness, without end.
    pub async fn monitor_health(&self) {
        let state = &self.state;
        let set_stalled = |is_stalled| state.is_read_stalled.store(is_stalled, Ordering::Relaxed);
        let log_readiness = async {
            let mut log = SignalLog::new("ready", 10);
            loop {
                tokio::time::sleep(CHECK_INTERVAL).await;
                log.record_state(state.get_unready_reason());
                report_dropped_lines();
            }
        };
        tokio::join!(
            state.reader.monitor.clone().report_stalls(set_stalled),
            log_readiness
        );
    }

    /// Returns the values of the latest epoch whose handover is synced.
    pub fn get_network(&self) -> Network {
        let (network, membership) = (self.state.network, self.state.membership.lock());
        (membership.handovers.last()).map_or(network, |handover| handover.to_network(&network))
    }

    /// Returns the synced handovers, by ascending epoch.
    pub fn list_handovers(&self) -> Vec<Arc<morrow_types::Handover>> {
        self.state.membership.lock().handovers.to_vec()
    }

    /// Returns whether the handover that starts `epoch` is synced.
    pub fn has_handover(&self, epoch: u64) -> bool {
        let handovers = &self.state.membership.lock().handovers;
        (handovers.binary_search_by_key(&epoch, |handover| handover.get_epoch())).is_ok()
    }

    /// Records that no source has the blocks of `gaps`. Lookups that depend on them then answer
    /// `pruned` instead of `busy`. An earlier mark stays if its gap is unchanged.
    pub fn mark_gaps_unavailable(&self, gaps: &[RangeInclusive<Height>]) {
        let mut missing = self.blocks.get_missing();
        let mut marked_gaps = self.state.unavailable_gaps.lock();
        missing.retain(|gap| gaps.contains(gap) || marked_gaps.contains(gap));
        *marked_gaps = missing;
    }

    /// Records a height that the sources have reached. The replica is not ready below it.
    pub fn set_source_height(&self, height: Height) {
        *self.state.source_height.lock() = height;
        (self.state.has_current_source).fetch_or(height < Height(u64::MAX), Ordering::Relaxed);
    }

    /// Returns whether the replica reports that it is at the end of the log.
    pub fn is_ready(&self) -> bool {
        self.state.get_unready_reason().is_none()
    }
}

impl ReplicaApi {
    /// Reads the certificate files again. After an error, the previous ones stay in use.
    pub fn reload_certificates(&self) -> Result<()> {
        self.authenticator.reload_policy(&self.config)
    }
}
