//! The steps that need a member's keys and its data directory.

use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use morrow_crypto::Digest;
use morrow_node::{DirectoryGuard, OpenArchive, check_generation_time};
use morrow_recovery::{Consent, StoppedValidator, enter_generation};
use morrow_storage::{AbandonedBlocks, FileDisk, Options};
use morrow_types::{
    Configuration, Generation, Height, LogVerifier, MAX_ID_LEAD_MS, MemberId, MemberReport,
};

use super::RecoveryChannel;
use super::channel::read_unix_ms;
use crate::files::replace_genesis_file;
use crate::reconfigure::{AdminSigner, KeyStore, SigningOutcome};

const ARCHIVE_ADVICE: &str = "cannot read the archive, which may have later blocks; to continue without them, remove [archive] from the configuration until the generation is installed";

/// What an admin approves beyond the default rules. See [`Consent`].
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs)]
pub struct ApprovalOverrides<'a> {
    pub abandoned_height: Option<Height>,
    pub allows_missing_blocks: bool,
    pub allows_other_segments: bool,
    pub sender_indexes: &'a [Digest],
}

/// A member whose validator is stopped. It holds the lock of the data directory.
pub struct RecoveringMember {
    store: KeyStore,
    id: MemberId,
    disk: Arc<FileDisk>,
    /// Only a step that succeeds renews the id, so a refusal outdates no unmounted volume.
    guard: DirectoryGuard,
}

impl RecoveringMember {
    /// Loads the files that the validator's configuration at `config_path` names.
    pub fn open(config_path: &Path) -> Result<Self> {
        let store = KeyStore::open(config_path)?;
        let id = (store.keys.get_member())
            .with_context(|| format!("{} names no key file", config_path.display()))?;
        let disk = Arc::new(FileDisk::open(&store.config.data_directory)?);
        let network = store.genesis.to_network();
        let guard = DirectoryGuard::check_directory(&store.config, disk.clone(), &network, id)?;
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
        catch_up_height: Height,
    ) -> Result<MemberReport> {
        if let Ok(id) = channel.read_generation().map(|it| it.compute_id()) {
            ensure!(
                !self.store.verifier.get_table().contains_generation(id),
                "the channel's generation {id} is already installed, so nothing was changed. To end that generation too, use a new channel"
            );
        }
        self.restore_archived_blocks().context(ARCHIVE_ADVICE)?;
        let (nonce, now_ms) = (Digest(rand::random()), read_unix_ms()?);
        let report = (self.open_validator()?).prepare(nonce, now_ms, catch_up_height)?;
        self.guard.renew_id()?;
        // The generation can name the configuration of any share.
        let entries = self
            .iter_share_configurations()
            .filter_map(|it| it.change.find_member(self.id));
        for identity in entries.filter_map(|it| self.store.keys.find_identity(it.identity)) {
            channel.sign_report(&report, &identity)?;
        }
        channel.write_report(&report)?;
        Ok(report.summary)
    }

    /// Returns the heights for which the member has neither a block nor the sender index.
    pub fn list_sender_index_gaps(&self) -> Result<Vec<Range<u64>>> {
        Ok(self
            .open_validator()?
            .get_reader()
            .list_sender_index_gaps()?)
    }

    /// Copies the member's sender index to `channel`, and returns that file's digest and heights.
    pub fn export_sender_index(&self, channel: &RecoveryChannel) -> Result<(Digest, Range<u64>)> {
        let copy = self.open_validator()?.get_reader().export_sender_index()?;
        ensure!(
            !copy.get_heights().is_empty(),
            "member {} has no sender index",
            self.id
        );
        let parent = self.store.genesis.to_network().generation;
        Ok((
            channel.write_sender_index(parent, &copy)?,
            copy.get_heights(),
        ))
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
        let share = self.store.keys.find_share(&generation.configuration);
        let consent = Consent {
            abandoned_height: overrides.abandoned_height,
            share_configuration: share.map(|it| &*it.configuration),
            retention_ms: self.find_required_history_ms().context(ARCHIVE_ADVICE)?,
            allows_missing_blocks: overrides.allows_missing_blocks,
            allows_other_segments: overrides.allows_other_segments,
            sender_indexes: overrides.sender_indexes,
        };
        ensure!(
            consent.share_configuration.is_some(),
            "member {} has no share of the generation's key. Restore its key directory, or propose again with --configuration",
            self.id
        );
        (self.open_validator()?).check_proposal(generation, consent, read_unix_ms()?)?;
        self.guard.renew_id()?;
        (channel.get_approvals(generation)).add_signature(self.id, signer, Some(&self.store))
    }

    /// Adds the approved `generation` to the member's genesis file, and moves its data directory to it.
    pub fn install_generation(
        &self,
        channel: &RecoveryChannel,
        generation: &Generation,
        abandoned_height: Option<Height>,
    ) -> Result<Option<AbandonedBlocks>> {
        let (store, disk) = (&self.store, || Arc::clone(&self.disk));
        let genesis = channel.extend_genesis(&store.genesis, &store.verifier, generation)?;
        let verifier = LogVerifier::new(genesis.to_trust_table()?)?;
        let consent = Consent {
            abandoned_height,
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

    fn open_archive(&self) -> Result<Option<OpenArchive>> {
        let (config, genesis) = (&self.store.config, &self.store.genesis);
        (config.archive.as_ref())
            .map(|it| OpenArchive::open(it, genesis, config.sealing.as_ref()))
            .transpose()
    }

    /// The archive outlives a lost or restored disk, and its blocks have receipts.
    fn restore_archived_blocks(&self) -> Result<()> {
        let Some(OpenArchive { archive, .. }) = self.open_archive()? else {
            return Ok(());
        };
        // This moves the directory to the current generation.
        drop(self.open_validator()?);
        let (network, address) = (self.store.genesis.to_network(), self.id.to_address());
        let mut storage =
            morrow_storage::open(self.disk.clone(), &network, address, Options::default())?;
        if let Some(Height(height)) =
            archive.restore_latest_blocks(&mut storage, &self.store.verifier)?
        {
            tracing::info!(height, "restored the latest blocks from the archive");
        }
        Ok(())
    }

    /// Returns the retention period, or only the duplicate window if the archive has the missing blocks.
    fn find_required_history_ms(&self) -> Result<Option<u64>> {
        if let Some(OpenArchive { archive, .. }) = self.open_archive()?
            && let Some(gap) = self.open_validator()?.get_reader().get_missing().pop()
        {
            archive.load_coverage()?;
            if archive.get_covered_heights()?.contains(&gap.end().0) {
                return Ok(Some(
                    self.store.genesis.parameters.transfer_lifetime_ms + MAX_ID_LEAD_MS,
                ));
            }
        }
        Ok(self.store.config.get_retention_ms())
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
