//! Moves a data directory to the generation that its genesis file names.

use std::iter::once;

use morrow_crypto::GroupKey;
use morrow_storage::{AbandonedBlocks, Disk, UnopenedDirectory};
use morrow_types::{
    CertifiedHeader, EpochRecord, Generation, GenerationEnd, Genesis, HeaderClass, Height,
    LogRecord, LogVerifier, LoggedGeneration, MemberId, ValidatorIndex, View,
};

use crate::RecoveryError;

/// Archives what the latest generation of `genesis` has abandoned on `disk`, and replaces a vote log
/// of an earlier generation. Every start calls it before it opens `disk`. It can be interrupted.
pub fn enter_generation(
    disk: impl Disk + 'static,
    genesis: &Genesis,
    verifier: &LogVerifier,
    validator: ValidatorIndex,
) -> Result<Option<AbandonedBlocks>, RecoveryError> {
    let Some(entry) = GenerationEntry::read(disk, genesis, verifier, validator)? else {
        return Ok(None);
    };
    let (directory, votes, generation) = (&entry.directory, &entry.votes, entry.generation);
    let blocks = entry.inspect_blocks()?;
    // The blocks can come from another backup than the vote log.
    let abandoned = ((entry.is_log_outdated && !votes.is_empty()) || blocks.has_abandoned_header)
        .then(|| directory.abandon_blocks(|it| blocks.is_abandoned(it), &entry.list_kept_heights()))
        .transpose()?;
    if entry.is_log_outdated {
        let floor = is_unused(votes, generation, MemberId(validator.0)).then_some(View(0));
        let logged = LoggedGeneration {
            id: generation.compute_id(),
            min_timestamp_ms: Some(generation.min_timestamp_ms),
        };
        let records = once(LogRecord::Generation(logged))
            .chain(floor.map(|view| LogRecord::VoteFloor(Some(view))));
        directory.replace_vote_log(records.collect())?;
    }
    Ok(abandoned)
}

/// A data directory, compared with a genesis file that has a generation.
pub(crate) struct GenerationEntry<'a> {
    directory: UnopenedDirectory,
    verifier: &'a LogVerifier,
    pub generation: &'a Generation,
    pub votes: Vec<LogRecord>,
    /// Whether the vote log is lost, or belongs to another generation.
    pub is_log_outdated: bool,
    /// Whether that generation is no ancestor of the genesis file's.
    pub is_sibling: bool,
}

/// The result of [`GenerationEntry::inspect_blocks`].
pub(crate) struct StoredBlocks {
    /// Has the keys of the stored handovers that the log keeps.
    verifier: LogVerifier,
    /// The keys of all stored handovers.
    handover_keys: Vec<GroupKey>,
    keeps_unknown_keys: bool,
    /// Whether the last block or the last handover is abandoned.
    has_abandoned_header: bool,
    pub last_header: Option<CertifiedHeader>,
}

impl StoredBlocks {
    fn classify_header(&self, certified: &CertifiedHeader) -> HeaderClass {
        self.verifier
            .classify_header(certified, &self.handover_keys)
    }

    pub fn is_abandoned(&self, certified: &CertifiedHeader) -> bool {
        match self.classify_header(certified) {
            HeaderClass::Kept => false,
            HeaderClass::Abandoned => true,
            HeaderClass::UnknownKey => !self.keeps_unknown_keys,
        }
    }
}

impl<'a> GenerationEntry<'a> {
    /// Reads only the vote log. Returns `None` in the first generation.
    pub fn read(
        disk: impl Disk + 'static,
        genesis: &'a Genesis,
        verifier: &'a LogVerifier,
        validator: ValidatorIndex,
    ) -> Result<Option<Self>, RecoveryError> {
        let network = genesis.to_network();
        let directory = UnopenedDirectory::new(disk, &network, validator).with_verifier(verifier);
        let votes = directory.read_vote_log()?;
        let (logged, table) = (LogRecord::find_generation(&votes), verifier.get_table());
        let logged_id = logged.map_or(network.id, |it| it.id);
        // Two restores of one backup make sibling generations. As for readers, the later one prevails.
        let is_sibling = !table.contains_generation(logged_id);
        let is_earlier = (logged.and_then(|it| it.min_timestamp_ms))
            .is_some_and(|time_ms| time_ms < table.get_last_row().min_timestamp_ms);
        if is_sibling && !is_earlier {
            return Err(RecoveryError::UnknownGeneration(logged_id));
        }
        if network.generation == network.id {
            return Ok(None);
        }
        let generation = (genesis.get_latest_generation())
            .filter(|it| it.compute_id() == network.generation)
            .ok_or(RecoveryError::MissingDocument(network.generation))?;
        Ok(Some(Self {
            directory,
            verifier,
            generation,
            votes,
            is_log_outdated: logged_id != network.generation,
            is_sibling,
        }))
    }

    /// Reads the stored handovers, and as many headers as it takes to classify the last block.
    pub fn inspect_blocks(&self) -> Result<StoredBlocks, RecoveryError> {
        let handovers = EpochRecord::list_handovers(&self.directory.read_epochs()?);
        let keys = handovers.iter();
        let mut blocks = StoredBlocks {
            verifier: self.verifier.clone(),
            handover_keys: Vec::from_iter(
                keys.map(|it| it.configuration.threshold.get_group_key()),
            ),
            keeps_unknown_keys: !self.is_log_outdated,
            has_abandoned_header: false,
            last_header: self.directory.read_last_header()?,
        };
        for handover in &handovers {
            // An abandoned handover adds no key, but one of this generation shows that it was entered.
            blocks.keeps_unknown_keys |=
                blocks.verifier.add_handover(handover).is_ok() && self.is_new(&handover.certified);
        }
        // A lost handover may be abandoned or not. Its blocks extend the last one with a known key.
        let has_known_key =
            |it: &CertifiedHeader| blocks.classify_header(it) != HeaderClass::UnknownKey;
        if blocks.last_header.is_some_and(|it| !has_known_key(&it)) {
            let ancestor = self.directory.find_last_header(has_known_key)?;
            let has_entered = blocks.keeps_unknown_keys
                || ancestor.is_some_and(|it| self.is_new(&it))
                || self.has_first_timestamp()?;
            blocks.keeps_unknown_keys =
                has_entered && ancestor.is_none_or(|it| !blocks.is_abandoned(&it));
        }
        let last_handover = handovers.last().map(|it| &it.certified);
        blocks.has_abandoned_header =
            (blocks.last_header.iter().chain(last_handover)).any(|it| blocks.is_abandoned(it));
        Ok(blocks)
    }

    /// Returns whether the directory has stored the generation's first block, which may be pruned.
    fn has_first_timestamp(&self) -> Result<bool, RecoveryError> {
        let height = self.generation.get_kept_height().plus(1);
        Ok(self.directory.read_timestamp_ms(height)? == Some(self.generation.min_timestamp_ms))
    }

    /// Returns whether the height of `certified` belongs to the latest generation.
    pub fn is_new(&self, certified: &CertifiedHeader) -> bool {
        certified.header.height > self.generation.get_kept_height()
    }

    /// Returns the kept heights of the generations after that of the vote log, and then those of the
    /// others. Both parts ascend.
    fn list_kept_heights(&self) -> Vec<Height> {
        let generations = self.verifier.get_table().list_kept_heights();
        let logged = LogRecord::find_generation(&self.votes).map(|it| it.id);
        let entered_count = (generations.iter())
            .position(|(id, _)| Some(*id) == logged)
            .map_or(0, |index| index + 1);
        let mut heights = Vec::from_iter(generations.into_iter().map(|(_, height)| height));
        let (entered, missed) = heights.split_at_mut(entered_count);
        entered.sort_unstable();
        missed.sort_unstable();
        heights.rotate_left(entered_count);
        heights
    }
}

/// Returns whether `votes` prove that `member` has accepted `generation`, and has cast no vote in it.
/// Any other member may have installed it before, and then have lost its disk.
fn is_unused(votes: &[LogRecord], generation: &Generation, member: MemberId) -> bool {
    let report = generation.find_report(member);
    (GenerationEnd::find_latest(votes).zip(report)).is_some_and(|(end, report)| {
        end.nonce == Some(report.nonce) && end.accepted_generation == Some(generation.compute_id())
    })
}
