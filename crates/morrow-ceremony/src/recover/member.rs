//! The steps that need a member's keys and its data directory.

use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use morrow_crypto::Digest;
use morrow_keys::OfflineChange;
use morrow_node::{DirectoryGuard, OpenArchive, check_generation_time};
use morrow_recovery::{ArchivedRange, Consent, StoppedValidator, check_removals, enter_generation};
use morrow_storage::{AbandonedBlocks, FileDisk, Options, SenderIndexCopy, StrictDisk};
use morrow_types::{
    Configuration, Generation, Height, LogVerifier, MAX_BLOCK_RELIANCE_MS, MemberId, MemberReport,
};

use super::RecoveryChannel;
use super::archived_blocks::{ARCHIVE_ADVICE, list_archived_ranges, restore_archived_blocks};
use super::channel::read_unix_ms;
use crate::files::replace_genesis_file;
use crate::reconfigure::{AdminSigner, KeyStore, SigningOutcome};

/// The operator's choices in [`RecoveringMember::prepare`].
#[derive(Clone, Copy, Debug, Default)]
pub struct PrepareOptions {
    /// See [`StoppedValidator::prepare`].
    pub catch_up_height: Height,
    /// Gives up the stored blocks that the genesis file's generation lacks, which end at this height.
    pub abandoned_height: Option<Height>,
    /// Gives up the archived blocks that cannot be restored, which end at this height.
    pub abandoned_archive_height: Option<Height>,
    /// See [`StoppedValidator::exclude_unlisted_recoveries`].
    pub excludes_unlisted_recoveries: bool,
}

/// What an admin approves beyond the default rules. See [`Consent`].
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs)]
pub struct ApprovalOverrides<'a> {
    pub abandoned_height: Option<Height>,
    pub allows_missing_blocks: bool,
    pub allows_other_segments: bool,
    /// See [`check_removals`].
    pub allows_removed_members: bool,
    pub sender_indexes: &'a [Digest],
}

/// A member whose validator is stopped. It holds the lock of the data directory.
pub struct RecoveringMember {
    store: KeyStore,
    id: MemberId,
    disk: Arc<StrictDisk<FileDisk>>,
    /// Only a step that succeeds renews the id, so a refusal outdates no unmounted volume.
    guard: DirectoryGuard,
}

impl RecoveringMember {
    /// Loads the files that the validator's configuration at `config_path` names.
    pub fn open(config_path: &Path) -> Result<Self> {
        let store = KeyStore::open(config_path)?;
        let id = (store.keys.get_member())
            .with_context(|| format!("{} names no key file", config_path.display()))?;
        let disk = Arc::new(StrictDisk(FileDisk::open(&store.config.data_directory)?));
        let network = store.genesis.to_network();
        let guard = DirectoryGuard::check_directory(&store.config, disk.clone(), &network, id)?;
        guard.void_unconfirmed_log()?;
        Ok(Self {
            store,
            id,
            disk,
            guard,
        })
    }

    /// Returns the member id.
    pub fn get_id(&self) -> MemberId {
        self.id
    }

    /// Iterates over the configurations for which the member holds shares, oldest first.
    pub fn iter_share_configurations(&self) -> impl Iterator<Item = &Arc<Configuration>> {
        self.store.keys.shares.iter().map(|it| &it.configuration)
    }

    /// Ends the member's voting, and writes its report. See [`StoppedValidator::prepare`].
    pub fn prepare(
        &self,
        channel: &RecoveryChannel,
        options: PrepareOptions,
    ) -> Result<MemberReport> {
        if let Ok(id) = channel.read_generation().map(|it| it.compute_id()) {
            ensure!(
                !self.store.verifier.get_table().contains_generation(id),
                "the channel's generation {id} is already installed, so nothing was changed. To end that generation too, use a new channel"
            );
        }
        let (genesis, verifier) = (&self.store.genesis, &self.store.verifier);
        if let height @ Some(_) = options.abandoned_height {
            let disk = self.disk.clone();
            StoppedValidator::accept_genesis_file(
                disk.clone(),
                genesis,
                verifier,
                self.id,
                height,
            )?;
            enter_generation(disk, genesis, verifier, self.id.to_address())?;
        }
        self.restore_archived_blocks(options.abandoned_archive_height)?;
        let (nonce, now_ms) = (Digest(rand::random()), read_unix_ms()?);
        let mut validator = self.open_validator()?;
        // The time of an earlier attempt may come from a wrong clock, or from a restored vote log.
        let previous = channel.find_report(self.id, genesis.to_network().generation);
        if previous.is_none() {
            validator.renew_prepared_time(now_ms)?;
        }
        if options.excludes_unlisted_recoveries {
            validator.exclude_unlisted_recoveries();
        }
        let report = validator.prepare(nonce, now_ms, options.catch_up_height)?;
        drop(validator);
        self.guard.renew_id()?;
        // The generation can name the configuration of any share.
        let entries = self
            .iter_share_configurations()
            .filter_map(|it| it.change.find_member(self.id));
        for identity in entries.filter_map(|it| self.store.keys.find_identity(it.identity)) {
            channel.sign_report(&report, &identity)?;
        }
        channel.write_report(&report)?;
        if let Height(height) = report.summary.voted_height
            && previous.is_some_and(|it| it.voted_height.0 < height)
        {
            tracing::warn!(
                height,
                "this member's earlier report has a lower height, and a proposer can still list it; tell the other admins this height outside the channel"
            );
        }
        Ok(report.summary)
    }

    /// Returns the heights for which the member has neither a block nor the sender index.
    pub fn list_sender_index_gaps(&self) -> Result<Vec<Range<u64>>> {
        Ok(self
            .open_validator()?
            .get_reader()
            .list_sender_index_gaps()?)
    }

    /// Completes the member's sender index from its archive, copies it to `channel`, and returns the digest and the heights of each part.
    pub fn export_sender_index(
        &self,
        channel: &RecoveryChannel,
    ) -> Result<Vec<(Digest, Range<u64>)>> {
        let (validator, mut archived) = (self.open_validator()?, Vec::<SenderIndexCopy>::new());
        self.visit_unindexed_blocks(&validator, |copy| {
            let separate = match archived.last_mut() {
                Some(last) => last.append_copy(copy),
                None => Some(copy),
            };
            archived.extend(separate);
        })?;
        validator.get_reader().import_sender_index(&archived)?;
        drop(validator);
        let copies = self.open_validator()?.get_reader().export_sender_index()?;
        ensure!(!copies.is_empty(), "member {} has no sender index", self.id);
        let parent = self.store.genesis.to_network().generation;
        (copies.iter())
            .map(|it| Ok((channel.write_sender_index(parent, it)?, it.get_heights())))
            .collect()
    }

    /// Passes the index of each archived block in a gap of the member's sender index to `visit`.
    fn visit_unindexed_blocks(
        &self,
        validator: &StoppedValidator,
        mut visit: impl FnMut(SenderIndexCopy),
    ) -> Result<()> {
        let gaps = validator.get_reader().list_sender_index_gaps()?;
        if !gaps.is_empty()
            && let Some(OpenArchive { archive, .. }) =
                self.open_archive().context(ARCHIVE_ADVICE)?
        {
            tracing::info!("reading the archived blocks that the sender index lacks");
            let verifier = self.store.verifier.clone();
            // A stored handover that does not follow the genesis file proves no block.
            let _ = verifier.add_later_links(
                validator
                    .list_handovers()
                    .iter()
                    .flat_map(|it| it.list_key_links()),
            );
            for gap in gaps {
                (archive.visit_verified_blocks(gap, &verifier, |it| {
                    visit(SenderIndexCopy::from_block(&it))
                }))
                .context(ARCHIVE_ADVICE)?;
            }
        }
        Ok(())
    }

    /// Fails if the member's index or archive has a sender that the union of `copies` would hide.
    fn check_sender_indexes(
        &self,
        validator: &StoppedValidator,
        copies: &[SenderIndexCopy],
    ) -> Result<()> {
        let mut omitted_height = validator.get_reader().find_omitted_height(copies)?;
        if omitted_height.is_none() {
            self.visit_unindexed_blocks(validator, |block| {
                omitted_height = omitted_height.or_else(|| block.find_omitted_height(copies));
            })?;
        }
        omitted_height.map_or(Ok(()), |height| {
            bail!("the listed copies of the sender index omit a sender of height {height}, which could then pay twice; run `morrow recover export-index` for this member, and propose again with its digests too")
        })
    }

    /// Fails if the time of `generation` needs a confirmation that the operator has not given.
    pub fn check_time_confirmation(&self, generation: &Generation) -> Result<()> {
        let network = self.store.genesis.to_network();
        check_generation_time(&self.store.config.data_directory, &network, generation)
    }

    /// Signs `generation`, whose id the operator has confirmed, unless the member's data refutes it.
    pub fn approve_generation(
        &self,
        channel: &RecoveryChannel,
        generation: &Generation,
        overrides: ApprovalOverrides,
        signer: &AdminSigner,
    ) -> Result<SigningOutcome> {
        let has_offline_key = self.check_offline_change(generation)?;
        let archived_ranges = match overrides.allows_missing_blocks {
            true => None,
            false => self.list_archived_ranges(generation)?,
        };
        let share = self.store.keys.find_share(&generation.configuration);
        let consent = Consent {
            abandoned_height: overrides.abandoned_height,
            share_configuration: share.map(|it| &*it.configuration),
            has_offline_key,
            retention_ms: self.store.config.get_retention_ms(),
            archived_ranges: archived_ranges.as_deref(),
            allows_missing_blocks: overrides.allows_missing_blocks,
            allows_other_segments: overrides.allows_other_segments,
            sender_indexes: overrides.sender_indexes,
            installed_ms: None,
        };
        ensure!(
            consent.share_configuration.is_some(),
            "member {} has no share of the generation's key. Restore its key directory, or propose again with --configuration",
            self.id
        );
        let mut validator = self.open_validator()?;
        validator.check_proposal(generation, consent, read_unix_ms()?)?;
        if !generation.sender_indexes.is_empty() {
            self.check_sender_indexes(&validator, &channel.read_sender_indexes(generation)?)?;
        }
        if !overrides.allows_removed_members {
            let mut handovers = validator.list_handovers();
            handovers.extend(
                channel
                    .read_reports()
                    .into_iter()
                    .filter_map(|it| it.handover),
            );
            let shares = self.iter_share_configurations().map(Arc::as_ref);
            let (genesis, verifier) = (&self.store.genesis, &self.store.verifier);
            check_removals(generation, genesis, verifier, &handovers, shares)?;
        }
        validator.record_approval(generation)?;
        // Until then, a gateway can still answer with a receipt that the generation withdraws.
        let delay_ms = MAX_BLOCK_RELIANCE_MS + self.store.genesis.parameters.clock_skew_ms;
        let now_ms = read_unix_ms()?;
        let elapsed_ms = (validator.get_prepared_ms()).map_or(0, |it| now_ms.saturating_sub(it));
        std::thread::sleep(Duration::from_millis(delay_ms.saturating_sub(elapsed_ms)));
        drop(validator);
        self.guard.renew_id()?;
        (channel.get_approvals(generation)).add_signature(self.id, signer, Some(&self.store))
    }

    /// Adds the approved `generation` to the member's genesis file, and moves its data directory to it.
    /// The admins of `trusted` count like those of the member's shares.
    pub fn install_generation(
        &self,
        channel: &RecoveryChannel,
        generation: &Generation,
        abandoned_height: Option<Height>,
        trusted: Option<&Configuration>,
    ) -> Result<Option<AbandonedBlocks>> {
        self.check_offline_change(generation)?;
        let (store, disk) = (&self.store, || Arc::clone(&self.disk));
        let trusted = (self.iter_share_configurations().map(Arc::as_ref)).chain(trusted);
        let genesis =
            channel.extend_genesis(&store.genesis, &store.verifier, generation, trusted)?;
        let verifier = LogVerifier::new(genesis.to_trust_table()?)?;
        let consent = Consent {
            abandoned_height,
            installed_ms: Some(read_unix_ms()?),
            ..Consent::default()
        };
        let copies = channel.read_sender_indexes(generation)?;
        StoppedValidator::accept_generation(disk(), &genesis, &verifier, self.id, consent)?;
        self.guard.renew_id()?;
        // Another user may own the file, and have installed the generation there.
        if genesis != store.genesis {
            replace_genesis_file(&store.config.genesis, &genesis)?;
        }
        let abandoned = enter_generation(disk(), &genesis, &verifier, self.id.to_address())?;
        if !copies.is_empty() {
            let validator = StoppedValidator::open(disk(), &genesis, &verifier, self.id)?;
            validator.get_reader().import_sender_index(&copies)?;
        }
        Ok(abandoned)
    }

    /// Fails if the member has begun to replace its group key, and that of `generation` uses none
    /// of its offline cards. The key of a pending online change may be stolen too.
    /// An offline change has no `ready`, so this also checks the clients that a removal would refuse.
    /// Returns whether the member has such a change.
    fn check_offline_change(&self, generation: &Generation) -> Result<bool> {
        let (directory, genesis) = (self.store.config.to_key_directory(), &self.store.genesis);
        if let Some(OfflineChange { cards, .. }) = OfflineChange::load(&directory, genesis)?
            && genesis.get_latest_generation() != Some(generation)
        {
            let own_cards = generation.configuration.change.find_cards(self.id);
            ensure!(
                own_cards.is_some_and(|it| cards.contains(&it.current)),
                "the generation keeps a group key that this member is replacing, and that may be stolen; propose again with --configuration and the file that `morrow reconfigure finish` wrote. To keep that key, delete {}",
                OfflineChange::get_path(&directory).display()
            );
            (self.store.config.api)
                .check_client_members(&generation.configuration.change, self.id)?;
            return Ok(true);
        }
        Ok(false)
    }

    fn open_archive(&self) -> Result<Option<OpenArchive>> {
        let (config, genesis) = (&self.store.config, &self.store.genesis);
        (config.archive.as_ref())
            .map(|it| {
                OpenArchive::check_mount(it, &config.data_directory)?;
                OpenArchive::open(it, genesis, config.sealing.as_ref())
            })
            .transpose()
    }

    fn restore_archived_blocks(&self, abandoned_height: Option<Height>) -> Result<()> {
        let Some(archive) = self.open_archive().context(ARCHIVE_ADVICE)? else {
            return Ok(());
        };
        // This moves the directory to the current generation.
        drop(self.open_validator()?);
        let (network, verifier) = (self.store.genesis.to_network(), &self.store.verifier);
        let (disk, address) = (self.disk.clone(), self.id.to_address());
        let mut storage = morrow_storage::open_verified(
            disk,
            &network,
            address,
            Options::default(),
            Some(verifier),
        )?;
        restore_archived_blocks(&archive, &mut storage, verifier, abandoned_height)
    }

    /// Reads the archive only if the data directory lacks blocks.
    fn list_archived_ranges(&self, generation: &Generation) -> Result<Option<Vec<ArchivedRange>>> {
        let Some(archive) = self.open_archive().context(ARCHIVE_ADVICE)? else {
            return Ok(None);
        };
        let validator = self.open_validator()?;
        let reader = validator.get_reader();
        if reader.get_missing().is_empty() && reader.get_first_height() == Height(1) {
            return Ok(None);
        }
        let kept_ms = generation.get_kept_header().map_or(0, |it| it.timestamp_ms);
        let start_ms =
            (self.store.config.get_retention_ms()).map_or(0, |it| kept_ms.saturating_sub(it));
        tracing::info!("reading the archived blocks of the retention period that the disk lacks");
        (list_archived_ranges(&archive, reader, start_ms).map(Some)).context(ARCHIVE_ADVICE)
    }

    fn open_validator(&self) -> Result<StoppedValidator<'_>> {
        let (store, disk) = (&self.store, Arc::clone(&self.disk));
        morrow_node::record_protocol_version(&store.config, morrow_types::WIRE_FORMAT_VERSION);
        Ok(StoppedValidator::open(
            disk,
            &store.genesis,
            &store.verifier,
            self.id,
        )?)
    }
}
