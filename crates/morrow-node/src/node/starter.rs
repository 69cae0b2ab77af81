//! Spawns the threads of a validator, and connects their queues.

use std::num::NonZeroUsize;
use std::sync::Arc;

use anyhow::Result;
use morrow_core::{DiskGate, EpochManager, Machine, ManagerSetup, PeerTable};
use morrow_storage::Opened;
use morrow_types::{Channel, GenerationEnd, MAX_MEMBER_IDS};
use tokio::net::TcpListener;
use tokio::runtime::Handle;
use tokio::sync::watch;

use super::{Listeners, RunningNode, get_core_count};
use crate::activity::ActivityMonitor;
use crate::api::{ApiParts, Authenticator, spawn_api};
use crate::archive::{HistoryInbox, HistoryServer, OpenArchive, PeerSources};
use crate::clock::Clock;
use crate::documents::{
    DocumentScope, DocumentStore, RecordApplier, RecordCopies, spawn_replicator,
};
use crate::driver::{Driver, InputSender};
use crate::event_recorder::EventRecorder;
use crate::http::{Reporter, spawn_http};
use crate::membership::Membership;
use crate::metrics::Metrics;
use crate::peer::{
    Connector, ConnectorSetup, Handshaker, Mesh, MeshHandle, PeerAddresses, Registry,
    spawn_bulk_thread,
};
use crate::reload::Reloader;
use crate::snapshot::SnapshotCell;
use crate::storage::{
    BlockServer, DirectoryGuard, Reader, SenderSummaryFetcher, SenderSummaryServer, spawn_data_log,
    spawn_evidence_replicator, spawn_vote_log,
};
use crate::threads::{Supervisor, ThreadClass};
use crate::time_confirmation::poll_confirmations;
use crate::timeline::Recorder;
use crate::workers::Workers;
use crate::{LocalValidator, Setup};

const MAX_DEFAULT_WORKER_THREADS: usize = 8;

pub(super) struct Starter<'a> {
    pub setup: &'a Arc<Setup>,
    pub supervisor: Supervisor,
    pub guard: DirectoryGuard,
    pub archive: Option<OpenArchive>,
    pub metrics: Arc<Metrics>,
}

impl Starter<'_> {
    pub(super) fn start(
        &self,
        api_runtime: &Handle,
        listeners: Listeners,
        authenticator: Authenticator,
        opened: Opened,
        manager_setup: ManagerSetup,
    ) -> Result<RunningNode> {
        let (setup, supervisor, metrics) = (self.setup, &self.supervisor, &self.metrics);
        let clock = Clock::start();
        let membership = Arc::new(Membership::restore(
            (setup.genesis.get_latest_generation())
                .map_or(setup.keyring.get_genesis(), |it| &it.configuration),
            &opened.restored.epochs,
        ));
        let now = clock.get_now();
        let is_prepared = GenerationEnd::find_latest(&opened.restored.log).is_some();
        let has_lost_state = opened.reader.lacked_votes_at_start();
        let manager = EpochManager::new(manager_setup, opened.restored, now);
        let machine = DiskGate::new(Box::new(manager), now);
        let status = machine.get_status(clock.get_now());

        // Set before the listener starts, so that no departed member is admitted.
        setup.keyring.roster.set_table(Arc::new(PeerTable {
            configuration: membership.configuration.clone(),
            non_member_peers: Vec::new(),
        }));
        let (mut control, control_handle) = self.create_mesh(Channel::Control)?;
        let (mut bulk, bulk_handle) = self.create_mesh(Channel::Bulk)?;
        control.share_copy_queues(&mut bulk);
        let (meshes, wakeup) = ([control_handle, bulk_handle.clone()], control.get_wakeup());
        let registry = Arc::new(Registry::new(MAX_MEMBER_IDS));
        let snapshot = SnapshotCell::new(status, membership.clone(), registry.clone());
        let (inputs, local_inputs) = InputSender::new(wakeup.clone());
        let handshaker = Handshaker::new(setup.network.generation, setup.keyring.roster.clone())
            .with_upgrade_notices(snapshot.clone(), inputs.clone())
            .with_departure_notices(setup.clone(), snapshot.clone(), inputs.clone());
        let peer_addresses =
            self.spawn_connector(listeners.peer, meshes.clone(), registry.clone(), handshaker);
        let genesis = setup.keyring.get_genesis();
        let scope = DocumentScope::from_membership(&membership, genesis);
        let document_store = Arc::new(DocumentStore::open(&setup.config.data_directory, scope));
        let document_inbox = spawn_replicator(
            supervisor,
            document_store.clone(),
            RecordApplier::new(
                authenticator.clone(),
                peer_addresses.clone(),
                setup.genesis.get_min_client_record_version(),
                has_lost_state,
            ),
            RecordCopies::open(&setup.config.get_id_directory()?, setup.index),
            genesis.clone(),
            snapshot.clone(),
            bulk_handle.clone(),
        )?;
        let reloader = Reloader {
            setup: setup.clone(),
            authenticator: authenticator.clone(),
            peer_addresses,
            has_failed: metrics.config_reload_failed.clone(),
        };

        let reader = Reader {
            blocks: opened.reader,
            archive: self.archive.as_ref().map(|it| it.archive.clone()),
            inputs: inputs.clone(),
            metrics: metrics.clone(),
            monitor: Default::default(),
            damage_report_count: Arc::default(),
        };
        self.spawn_http(
            listeners.http,
            snapshot.clone(),
            registry,
            reader.clone(),
            document_store.clone(),
        );
        let cell = snapshot.clone();
        let set_stalled = move |is_stalled| cell.set_read_stalled(is_stalled);
        tokio::spawn(reader.monitor.clone().report_stalls(set_stalled));
        let (height_sender, stored_height) = watch::channel(reader.blocks.get_height());
        let (vote_log, vote_thread) = spawn_vote_log(
            supervisor,
            opened.vote_log,
            self.guard.clone(),
            reader.clone(),
        )?;
        let (data_log, data_thread) =
            spawn_data_log(supervisor, opened.data_log, reader.clone(), height_sender)?;
        let (fetcher, sender_summary_inbox) = SenderSummaryFetcher::spawn(
            supervisor,
            reader.blocks.clone(),
            snapshot.clone(),
            meshes[0].clone(),
        )?;
        self.spawn_disk_checks(reader.clone(), fetcher)?;
        let history_inbox = self.spawn_archive(&reader, snapshot.clone(), meshes[0].clone())?;

        let api_parts = ApiParts {
            listener: listeners.api,
            document_store: document_store.clone(),
            authenticator,
            reader: reader.clone(),
            stored_height,
            snapshot: snapshot.clone(),
            wakeup: wakeup.clone(),
        };
        let (submissions, replies) = spawn_api(supervisor, api_runtime, setup, api_parts)?;
        let recorder =
            Recorder::spawn(supervisor, setup, metrics.dropped_timeline_records.clone())?;
        let driver = Driver {
            machine,
            clock,
            is_stopping: Arc::default(),
            control,
            bulk: bulk_handle,
            bulk_inputs: spawn_bulk_thread(supervisor, bulk, wakeup.clone())?,
            local_inputs,
            submissions,
            replies,
            workers: self.spawn_workers(&inputs)?,
            vote_log,
            data_log,
            sender_summary_server: SenderSummaryServer::spawn(
                supervisor,
                reader.clone(),
                meshes[1].clone(),
            )?,
            sender_summary_inbox,
            history_server: HistoryServer::spawn(supervisor, reader.clone(), meshes[1].clone())?,
            history_inbox,
            document_inbox,
            evidence_inbox: spawn_evidence_replicator(
                supervisor,
                setup,
                reader.blocks.clone(),
                snapshot.clone(),
                meshes[0].clone(),
            )?,
            block_server: BlockServer::spawn(
                supervisor,
                setup,
                reader.clone(),
                meshes,
                is_prepared,
            )?,
            activity: ActivityMonitor::new(),
            membership,
            roster: setup.keyring.roster.clone(),
            event_recorder: EventRecorder::new(metrics.clone(), setup.network, recorder),
            snapshot,
            timer_lateness_seconds: metrics.timer_lateness_seconds.clone(),
            tick_limiter: Default::default(),
            turn_seconds: metrics.turn_seconds.clone(),
        };
        let node = RunningNode {
            validator: Arc::new(LocalValidator {
                setup: setup.clone(),
                store: document_store,
                snapshot: driver.snapshot.clone(),
                inputs,
                authenticator: reloader.authenticator.clone(),
            }),
            reloader,
            snapshot: driver.snapshot.clone(),
            is_stopping: driver.is_stopping.clone(),
            wakeup,
            log_threads: [vote_thread, data_thread],
        };
        supervisor.spawn("consensus", ThreadClass::Consensus, || driver.run())?;
        Ok(node)
    }

    fn create_mesh(&self, channel: Channel) -> Result<(Mesh, MeshHandle)> {
        let metrics = self.metrics.get_traffic_metrics(channel);
        Ok(Mesh::new(channel, &self.setup.network, metrics)?)
    }

    fn spawn_connector(
        &self,
        listener: TcpListener,
        meshes: [MeshHandle; 2],
        registry: Arc<Registry>,
        handshaker: Handshaker,
    ) -> PeerAddresses {
        let roster = self.setup.keyring.roster.clone();
        let setup = ConnectorSetup {
            handshaker,
            registry,
            meshes,
            get_delay_bound: Box::new(move || roster.get_delay_bound()),
            max_tunnels: crate::descriptors::get_max_tunnels(),
        };
        Connector::spawn(
            setup,
            listener,
            &self.setup.config.peer.addresses,
            &self.metrics,
        )
    }

    fn spawn_http(
        &self,
        listener: TcpListener,
        snapshot: SnapshotCell,
        registry: Arc<Registry>,
        reader: Reader,
        documents: Arc<DocumentStore>,
    ) {
        let reporter = Reporter {
            documents,
            releases: self.setup.releases.clone(),
            reader,
            genesis: self.setup.genesis.clone(),
            keyring: self.setup.keyring.clone(),
            network: self.setup.network,
            snapshot,
            registry,
            metrics: self.metrics.clone(),
        };
        spawn_http(listener, reporter);
    }

    fn spawn_archive(
        &self,
        reader: &Reader,
        snapshot: SnapshotCell,
        control: MeshHandle,
    ) -> Result<HistoryInbox> {
        let inbox = HistoryInbox::default();
        if let Some(archive) = &self.archive {
            if reader.blocks.lacked_votes_at_start() {
                let snapshot = snapshot.clone();
                let has_quorum = move || snapshot.get().status.is_network_height_known;
                let blocks = Some(reader.blocks.clone());
                archive.defer_first_object(blocks, &self.setup.network, has_quorum);
            }
            let sources = Box::new(PeerSources {
                snapshot,
                control,
                inbox: inbox.clone(),
            });
            archive.spawn_uploader(&self.supervisor, reader.clone())?;
            archive.spawn_repairer(
                &self.supervisor,
                reader.clone(),
                self.setup.log_verifier.clone(),
                sources,
            )?;
        }
        Ok(inbox)
    }

    fn spawn_disk_checks(&self, reader: Reader, fetcher: SenderSummaryFetcher) -> Result<()> {
        let (checker, directory) = (reader.clone(), self.setup.config.data_directory.clone());
        let maintain = move || checker.maintain_storage(&directory);
        (self.supervisor).spawn("disk-check", ThreadClass::Data, maintain)?;
        let keyring = self.setup.keyring.clone();
        (self.supervisor).spawn("key-files", ThreadClass::Background, move || {
            keyring.poll_files_while_isolated()
        })?;
        let (inputs, directory) = (
            reader.inputs.clone(),
            self.setup.config.data_directory.clone(),
        );
        (self.supervisor).spawn("confirmed-time", ThreadClass::Data, move || {
            poll_confirmations(&directory, &inputs)
        })?;
        let guard = self.guard.clone();
        (self.supervisor).spawn("directory-id", ThreadClass::Data, move || {
            guard.renew_periodically()
        })?;
        let indexer = reader.clone();
        (self.supervisor).spawn("sender-index", ThreadClass::Background, move || {
            indexer.index_senders(|indexer| fetcher.exchange_runs(indexer))
        })?;
        let mib_per_second = self.setup.config.limits.scrub_mib_per_second;
        if mib_per_second > 0 {
            let scrub = move || reader.scrub_blocks(mib_per_second);
            (self.supervisor).spawn("scrub", ThreadClass::Background, scrub)?;
        }
        Ok(())
    }

    fn spawn_workers(&self, inputs: &InputSender) -> Result<Workers> {
        let default_count = get_core_count().min(MAX_DEFAULT_WORKER_THREADS);
        let count = (self.setup.config.worker_threads).map_or(default_count, NonZeroUsize::get);
        let verifier = self.setup.verifier.clone();
        Workers::spawn(&self.supervisor, count, verifier, inputs, &self.metrics)
    }
}
