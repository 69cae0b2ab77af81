//! The steps that a member takes on its own data directory.

use std::ops::RangeInclusive;
use std::sync::Arc;

use morrow_crypto::Digest;
use morrow_storage::{BlockReader, Disk, Opened, Options, StrictDisk};
use morrow_types::{
    Checkpoint, Configuration, EpochRecord, Generation, GenerationEnd, GenerationError, Genesis,
    Handover, Height, KeptSegment, LogHeader, LogRecord, LogVerifier, MAX_ID_LEAD_MS, MemberId,
    MemberReport, Network,
};

use crate::entry::GenerationEntry;
use crate::proposal::{
    create_successor, get_default_configuration, is_replaced_key, precedes_replacement,
};
use crate::segments::{matches_segments, may_have_unlisted_recovery, read_segments};
use crate::voted_height::find_voted_height;
use crate::{RecoveryError, Report, enter_generation};

/// Room for abandoned epochs that this member has not seen. A proposer must not use up the epoch numbers.
pub(crate) const MAX_SKIPPED_EPOCHS: u64 = 32;

/// What a member accepts beyond a generation that changes and loses nothing.
#[derive(Clone, Copy, Debug, Default)]
pub struct Consent<'a> {
    /// The operator gives up the validator's later blocks, which must end at exactly this height.
    pub abandoned_height: Option<Height>,
    /// The configuration for which the member got its share of the generation's key.
    pub share_configuration: Option<&'a Configuration>,
    /// That key comes from an offline ceremony of the member in the current generation.
    pub has_offline_key: bool,
    /// The member's retention period. It need not hold blocks that are this much older than the kept one.
    pub retention_ms: Option<u64>,
    /// The blocks in the member's archive. It need hold them only within the duplicate window.
    pub archived_ranges: Option<&'a [ArchivedRange]>,
    /// The operator approves although the validator lacks blocks below the kept one.
    pub allows_missing_blocks: bool,
    /// The operator approves other `kept_segments` than those of the member's report.
    pub allows_other_segments: bool,
    /// The digests that the operator has confirmed with the holders of the sender index.
    pub sender_indexes: &'a [Digest],
    /// The Unix time at which the operator installs the generation. A validator's start has none.
    pub installed_ms: Option<u64>,
}

/// Consecutive blocks that a member's archive has.
#[derive(Clone, Debug)]
pub struct ArchivedRange {
    /// Their heights.
    pub heights: RangeInclusive<Height>,
    /// The timestamp of the first, if it is readable.
    pub first_timestamp_ms: Option<u64>,
}

/// The open data directory of a validator that is not running. A command passes a [`StrictDisk`], so
/// that no report or consent omits what a read error has hidden.
pub struct StoppedValidator<'a> {
    genesis: &'a Genesis,
    verifier: &'a LogVerifier,
    network: Network,
    member: MemberId,
    storage: Opened,
    end: Option<GenerationEnd>,
    /// The `min_timestamp_ms` of the generation that the member has approved last.
    approved_ms: Option<u64>,
    has_unlisted_recovery: bool,
}

impl<'a> StoppedValidator<'a> {
    /// Opens `disk` in the latest generation of `genesis`, whose keys `verifier` has. It fails
    /// instead of abandoning a block. See [`Self::accept_genesis_file`].
    pub fn open(
        disk: impl Disk + 'static,
        genesis: &'a Genesis,
        verifier: &'a LogVerifier,
        member: MemberId,
    ) -> Result<Self, RecoveryError> {
        let disk = Arc::new(disk);
        Self::accept_genesis_file(Arc::clone(&disk), genesis, verifier, member, None)?;
        enter_generation(Arc::clone(&disk), genesis, verifier, member.to_address())?;
        Self::open_storage(disk, genesis, verifier, member)
    }

    fn open_storage(
        disk: impl Disk + 'static,
        genesis: &'a Genesis,
        verifier: &'a LogVerifier,
        member: MemberId,
    ) -> Result<Self, RecoveryError> {
        let network = genesis.to_network();
        let storage = morrow_storage::open_verified(
            disk,
            &network,
            member.to_address(),
            Options::default(),
            Some(verifier),
        )?;
        Ok(Self {
            genesis,
            verifier,
            network,
            member,
            end: GenerationEnd::find_latest(&storage.restored.log),
            approved_ms: storage
                .restored
                .log
                .iter()
                .rev()
                .find_map(|record| match record {
                    LogRecord::GenerationApproval(time_ms) => Some(*time_ms),
                    _ => None,
                }),
            storage,
            has_unlisted_recovery: false,
        })
    }

    /// Makes the report exclude the blocks that an unlisted recovery has abandoned, even if no stored
    /// block shows that a release before 0.4.0 has run.
    pub fn exclude_unlisted_recoveries(&mut self) {
        self.has_unlisted_recovery = true;
    }

    /// Returns the segments that this member reports for the log up to `last_block`.
    fn read_own_segments(
        &self,
        last_block: &Checkpoint,
    ) -> Result<Vec<KeptSegment>, RecoveryError> {
        let (network, reader) = (&self.network, &self.storage.reader);
        let splits_at_outages =
            self.has_unlisted_recovery || may_have_unlisted_recovery(network, reader)?;
        Ok(read_segments(
            network,
            reader,
            last_block,
            splits_at_outages,
        )?)
    }

    /// Durably ends the member's consensus votes in this generation, and returns its report. A
    /// repeated call keeps the first `nonce` and, if plausible, `now_ms`. It reports the current heights.
    ///
    /// From now on the validator takes blocks and casts stored votes only up to its reported height,
    /// or up to `catch_up_height`. Otherwise hostile members could release lost blocks one at a time,
    /// and so void each round of approvals.
    pub fn prepare(
        &mut self,
        nonce: Digest,
        now_ms: u64,
        catch_up_height: Height,
    ) -> Result<Report, RecoveryError> {
        self.correct_prepared_time(now_ms)?;
        let mut end = self.end.unwrap_or(GenerationEnd {
            nonce: None,
            prepared_ms: now_ms,
            max_height: self.get_voted_height(),
            accepted_generation: None,
        });
        let nonce = *end.nonce.get_or_insert(nonce);
        if catch_up_height > end.max_height {
            // An interrupted installation must check the new blocks too.
            (end.max_height, end.accepted_generation) = (catch_up_height, None);
        }
        self.write_end(end)?;

        let Opened {
            restored, reader, ..
        } = &self.storage;
        let durable_height = reader.get_height();
        let mut handovers = EpochRecord::list_handovers(&restored.epochs).into_iter();
        Ok(Report {
            generation: self.network.generation,
            summary: MemberReport {
                member: self.member,
                nonce,
                durable_height,
                voted_height: self.get_voted_height(),
                prepared_ms: end.prepared_ms,
            },
            last_block: restored.checkpoint.clone(),
            handover: handovers.rfind(|it| it.certified.header.height <= durable_height),
            segments: (restored.checkpoint.as_ref())
                .map_or(Ok(Vec::new()), |it| self.read_own_segments(it))?,
        })
    }

    /// Restarts a prepared member's wait for its approval. Earlier proposals become too old for it.
    pub fn renew_prepared_time(&mut self, now_ms: u64) -> Result<(), RecoveryError> {
        self.end.map_or(Ok(()), |end| {
            self.write_end(GenerationEnd {
                prepared_ms: now_ms,
                ..end
            })
        })
    }

    /// Returns the Unix time from which a prepared member waits for its approval.
    pub fn get_prepared_ms(&self) -> Option<u64> {
        self.end.map(|end| end.prepared_ms)
    }

    /// A time from a clock that was ahead would delay the approval by the whole error.
    fn correct_prepared_time(&mut self, now_ms: u64) -> Result<(), RecoveryError> {
        if self.get_prepared_ms() > Some(now_ms + self.network.parameters.clock_skew_ms) {
            self.renew_prepared_time(now_ms)?;
        }
        Ok(())
    }

    /// Succeeds if the member's admin may sign `generation`. After [`RecoveryError::MissingBlocks`],
    /// the validator fetches the kept blocks when it runs. [`Self::record_approval`] must follow.
    pub fn check_proposal(
        &mut self,
        generation: &Generation,
        consent: Consent,
        now_ms: u64,
    ) -> Result<(), RecoveryError> {
        generation.verify_succession(self.genesis, self.verifier)?;
        // The generation's id covers them, so they could never be removed.
        let has_extra_links = |it: &Arc<Handover>| it.earlier_links != it.list_earlier_links();
        if generation.kept_handover.iter().any(has_extra_links) {
            return Err(GenerationError::InvalidField("kept_handover").into());
        }
        let end = self.end.ok_or(RecoveryError::NotPrepared)?;
        (generation.find_report(self.member))
            .filter(|report| Some(report.nonce) == end.nonce)
            .ok_or(RecoveryError::UnlistedReport)?;
        self.check_time(generation, end.prepared_ms, now_ms)?;
        self.check_approval_order(generation, Some(now_ms))?;
        // The proposal's time shows that the clock is not behind now.
        self.correct_prepared_time(now_ms)?;
        let mut end = self.end.unwrap_or(end);
        self.check_consent(generation, consent)?;
        self.check_configuration(generation, consent)?;
        check_sender_indexes(&generation.sender_indexes, consent.sender_indexes)?;
        self.check_id_expiry(generation, end.prepared_ms, now_ms)?;
        // Unless the operator abandons them, the validator has no votes above the new limit.
        let kept_height = generation.get_kept_height();
        end.max_height = kept_height.max(self.get_voted_height());
        self.write_end(end)?;
        let (Some(kept), reader) = (&generation.kept, &self.storage.reader) else {
            return (generation.kept_segments.is_empty().then_some(()))
                .ok_or(GenerationError::InvalidField("kept_segments").into());
        };
        // A quorum then holds the kept blocks, so an honest member can supply them to the others.
        if reader.read_header(kept_height)?.is_none() {
            return Err(RecoveryError::MissingBlocks { kept_height });
        }
        if !consent.allows_missing_blocks {
            self.check_history(&kept.certified.header, consent)?;
        }
        let segments = &generation.kept_segments;
        // Splits at this member's own outages exclude no kept block, so they need no consent.
        if *segments != self.read_own_segments(kept)?
            && *segments != read_segments(&self.network, reader, kept, true)?
            && !(consent.allows_other_segments
                && matches_segments(&self.network, reader, kept, segments)?)
        {
            return Err(RecoveryError::WrongSegments);
        }
        Ok(())
    }

    /// Durably records that the member's admin signs `generation`. It must precede the signature.
    pub fn record_approval(&mut self, generation: &Generation) -> Result<(), RecoveryError> {
        let (mut end, time_ms) = (
            self.end.ok_or(RecoveryError::NotPrepared)?,
            generation.min_timestamp_ms,
        );
        // An interrupted installation of another generation must not complete any more.
        end.accepted_generation
            .take_if(|id| *id != generation.compute_id());
        self.storage
            .vote_log
            .append(&LogRecord::GenerationApproval(time_ms))?;
        self.approved_ms = Some(time_ms);
        self.write_end(end)
    }

    /// Readers follow the latest approved sibling, and a hostile member can complete a quorum unseen.
    /// An approval far ahead of `now_ms` was made under a wrong clock, so the others have refused its time.
    fn check_approval_order(
        &self,
        generation: &Generation,
        now_ms: Option<u64>,
    ) -> Result<(), RecoveryError> {
        let max_lead_ms = 2 * self.network.get_clock_tolerance_ms();
        match (self.approved_ms)
            .filter(|approved_ms| now_ms.is_none_or(|it| *approved_ms <= it + max_lead_ms))
            .unwrap_or(0)
            .saturating_sub(generation.min_timestamp_ms)
        {
            0 => Ok(()),
            lead_ms => Err(RecoveryError::LaterApproval { lead_ms }),
        }
    }

    /// Records on `disk` that the member accepts the latest generation of `genesis`. The caller then
    /// stores `genesis`, and calls [`enter_generation`].
    pub fn accept_generation(
        disk: impl Disk + 'static,
        genesis: &'a Genesis,
        verifier: &'a LogVerifier,
        member: MemberId,
        consent: Consent,
    ) -> Result<(), RecoveryError> {
        let disk = Arc::new(disk);
        let entry = GenerationEntry::read(disk.clone(), genesis, verifier, member.to_address())?;
        let Some(entry) = entry.filter(|it| it.is_log_outdated) else {
            return Ok(());
        };
        let (generation, id) = (entry.generation, Some(entry.generation.compute_id()));
        let end = GenerationEnd::find_latest(&entry.votes);
        if end.is_some_and(|end| end.accepted_generation == id) {
            return Ok(());
        }
        let blocks = entry.inspect_blocks()?;
        let is_abandoned = blocks
            .last_header
            .is_some_and(|it| blocks.is_abandoned(&it));
        if !is_abandoned && blocks.last_header.is_some_and(|it| entry.is_new(&it)) {
            // The blocks are newer than the vote log.
            return Ok(());
        }
        let mut validator = Self::open_storage(disk, genesis, verifier, member)?;
        let voted_height = validator.get_voted_height();
        // The blocks of a sibling, or of an earlier generation, can differ below the kept height too.
        let kept_height = generation.get_kept_height();
        let is_other_branch = is_abandoned
            && (validator.storage.reader.read_header(kept_height)?)
                .is_none_or(|it| blocks.is_abandoned(&it));
        if !is_other_branch {
            // An interrupted installation may have abandoned the blocks already.
            let consent = Consent {
                abandoned_height: (consent.abandoned_height).filter(|_| voted_height > kept_height),
                ..consent
            };
            // An approver may have caught up since, and so have helped to certify a later block.
            validator.check_consent(generation, consent)?;
        } else if consent.abandoned_height != Some(voted_height) {
            return Err(RecoveryError::LaterBlocks {
                kept_height,
                voted_height,
            });
        }
        // A clock that is behind would excuse an approval at the true time.
        let tolerance_ms = validator.network.get_clock_tolerance_ms();
        let now_ms =
            (consent.installed_ms).filter(|it| it + tolerance_ms >= generation.min_timestamp_ms);
        // Without this record the member votes only in a generation that a quorum already runs.
        validator.check_approval_order(generation, now_ms)?;
        end.map_or(Ok(()), |end| {
            validator.write_end(GenerationEnd {
                accepted_generation: id,
                ..end
            })
        })
    }

    /// Calls [`Self::accept_generation`] for a command that finds the generation in the genesis file.
    pub fn accept_genesis_file(
        disk: impl Disk + 'static,
        genesis: &'a Genesis,
        verifier: &'a LogVerifier,
        member: MemberId,
        abandoned_height: Option<Height>,
    ) -> Result<(), RecoveryError> {
        let consent = Consent {
            abandoned_height,
            ..Consent::default()
        };
        match Self::accept_generation(disk, genesis, verifier, member, consent) {
            Err(RecoveryError::LaterBlocks {
                kept_height,
                voted_height,
            }) => Err(RecoveryError::UnacceptedGeneration {
                kept_height,
                voted_height,
            }),
            Err(RecoveryError::LaterApproval { .. }) => Ok(()),
            result => result,
        }
    }

    /// Precedes [`enter_generation`] in a validator's start, which needs no consent to abandon the blocks
    /// of an ended generation. It fails for those of a sibling, which a quorum may still extend.
    ///
    /// It calls [`Self::accept_generation`] if `genesis` has reached a prepared member without that step,
    /// and abandons none of its blocks. Otherwise [`enter_generation`] would void an intact vote log.
    pub fn resume_installation(
        disk: impl Disk + Clone + 'static,
        genesis: &'a Genesis,
        verifier: &'a LogVerifier,
        member: MemberId,
    ) -> Result<(), RecoveryError> {
        let Some(entry) =
            GenerationEntry::read(disk.clone(), genesis, verifier, member.to_address())?
        else {
            return Ok(());
        };
        let nonce = GenerationEnd::find_latest(&entry.votes).and_then(|end| end.nonce);
        let is_listed =
            (entry.generation.find_report(member)).is_some_and(|it| Some(it.nonce) == nonce);
        if !is_listed && !entry.is_sibling {
            return Ok(());
        }
        // A read error must not hide the blocks of a sibling.
        let disk: Arc<dyn Disk> = match entry.is_sibling {
            true => Arc::new(StrictDisk(disk)),
            false => Arc::new(disk),
        };
        match Self::accept_generation(disk, genesis, verifier, member, Consent::default()) {
            Err(RecoveryError::LaterBlocks { voted_height, .. }) if entry.is_sibling => {
                Err(RecoveryError::SiblingBlocks(voted_height))
            }
            Err(RecoveryError::LaterBlocks { .. } | RecoveryError::OtherBlock { .. })
                if !entry.is_sibling =>
            {
                Ok(())
            }
            Err(RecoveryError::LaterApproval { .. }) => Ok(()),
            result => result,
        }
    }

    /// Returns the stored handovers.
    pub fn list_handovers(&self) -> Vec<Arc<Handover>> {
        EpochRecord::list_handovers(&self.storage.restored.epochs)
    }

    /// Returns the reader of the stored blocks.
    pub fn get_reader(&self) -> &BlockReader {
        &self.storage.reader
    }

    fn get_voted_height(&self) -> Height {
        let height = find_voted_height(&self.network, &self.storage.restored);
        let max_height = self.end.map_or(height, |end| end.max_height);
        height.min(max_height).max(self.storage.reader.get_height())
    }

    /// A validator that is far behind fetches the latest blocks first, so its height does not show
    /// that it has the earlier ones.
    fn check_history(&self, kept: &LogHeader, consent: Consent) -> Result<(), RecoveryError> {
        let reader = &self.storage.reader;
        let window_ms = self.network.parameters.transfer_lifetime_ms + MAX_ID_LEAD_MS;
        let get_age_ms =
            |next_ms: Option<u64>| next_ms.map_or(0, |it| kept.timestamp_ms.saturating_sub(it));
        let is_retained = |age_ms| consent.retention_ms.is_none_or(|it| age_ms < it);
        // Retention also prunes the blocks that an archive seems to have, whatever their age.
        let first_height = reader.get_first_height();
        let pruned = Some(Height(1)..=first_height.minus(1))
            .filter(|it| !it.is_empty() && consent.archived_ranges.is_some());
        let gaps = pruned.into_iter().chain(reader.get_missing()).rev();
        for gap in gaps.filter(|gap| *gap.start() < kept.height) {
            let next = reader.read_header(gap.end().plus(1))?;
            let age_ms = get_age_ms(next.map(|it| it.header.timestamp_ms));
            if !is_retained(age_ms) {
                break;
            }
            let archived = (consent.archived_ranges.into_iter().flatten())
                .find(|it| it.heights.contains(gap.end()))
                .filter(|_| age_ms >= window_ms || *gap.end() < first_height)
                .ok_or_else(|| RecoveryError::MissingHistory(gap.clone()))?;
            let first_archived = *archived.heights.start();
            if *gap.start() < first_archived && is_retained(get_age_ms(archived.first_timestamp_ms))
            {
                let heights = *gap.start()..=first_archived.minus(1);
                return Err(RecoveryError::MissingHistory(heights));
            }
        }
        Ok(())
    }

    fn check_configuration(
        &self,
        generation: &Generation,
        consent: Consent,
    ) -> Result<(), RecoveryError> {
        let next = &*generation.configuration;
        if is_replaced_key(self.genesis, next.threshold.get_group_key()) {
            return Err(RecoveryError::ReplacedKey);
        }
        let stored_handovers = EpochRecord::list_handovers(&self.storage.restored.epochs);
        if let Some(kept) = &generation.kept_handover
            && (stored_handovers.iter())
                .any(|it| it.get_epoch() == kept.get_epoch() && it.certified != kept.certified)
        {
            return Err(GenerationError::InvalidField("kept_handover").into());
        }
        let default = get_default_configuration(self.genesis, generation.kept_handover.as_deref());
        if next.threshold != default.threshold
            && !consent.has_offline_key
            && precedes_replacement(self.genesis, next)
        {
            return Err(RecoveryError::ReplacedKey);
        }
        // A share's configuration lacks the changes of parameters that have kept its key.
        let base = (consent.share_configuration)
            .filter(|it| it.threshold != default.threshold)
            .unwrap_or(&default);
        let parent_epoch =
            (self.genesis.get_latest_generation()).map_or(0, |it| it.configuration.change.epoch);
        let max_epoch = base.change.epoch.max(parent_epoch) + 1 + MAX_SKIPPED_EPOCHS;
        if !(base.change.epoch.max(parent_epoch) + 1..=max_epoch).contains(&next.change.epoch)
            || create_successor(base, next.change.epoch) != *next
        {
            return Err(RecoveryError::UnknownConfiguration);
        }
        Ok(())
    }

    fn check_consent(
        &self,
        generation: &Generation,
        consent: Consent,
    ) -> Result<(), RecoveryError> {
        let (kept_height, voted_height) = (generation.get_kept_height(), self.get_voted_height());
        if let Some(stored) = self.storage.reader.read_header(kept_height)?
            && Some(&stored.header) != generation.get_kept_header()
        {
            return Err(RecoveryError::OtherBlock { kept_height });
        }
        match consent.abandoned_height {
            Some(height) if voted_height <= kept_height => {
                Err(RecoveryError::NothingToAbandon(height))
            }
            height if voted_height > kept_height && height != Some(voted_height) => {
                Err(RecoveryError::LaterBlocks {
                    kept_height,
                    voted_height,
                })
            }
            _ => Ok(()),
        }
    }

    /// A payer may have signed a second id for a reference because an abandoned block had used up the
    /// first. The generation could order both, so it must start after they have expired.
    fn check_id_expiry(
        &self,
        generation: &Generation,
        prepared_ms: u64,
        now_ms: u64,
    ) -> Result<(), RecoveryError> {
        // The clock may have been behind at `prepare`. Payers allow for blocks that are ahead of it.
        let last_block = self.storage.restored.checkpoint.as_ref();
        let ended_ms = (last_block.map(|it| &it.certified.header).into_iter())
            .chain(generation.get_kept_header())
            .map(|it| it.timestamp_ms)
            .filter(|timestamp_ms| *timestamp_ms <= now_ms)
            .fold(prepared_ms, u64::max);
        let latest_id_ms = ended_ms + MAX_ID_LEAD_MS + self.network.parameters.clock_skew_ms;
        let earliest_ms =
            self.network.get_id_range(latest_id_ms).end() + self.network.get_max_ordinary_lag_ms();
        if self.genesis.is_production() && now_ms < earliest_ms {
            return Err(RecoveryError::UnexpiredIds {
                remaining_seconds: (earliest_ms - now_ms).div_ceil(1000),
            });
        }
        Ok(())
    }

    /// An earlier time would revive ids that abandoned blocks had expired, and a later one would
    /// expire all new ids.
    fn check_time(
        &self,
        generation: &Generation,
        prepared_ms: u64,
        now_ms: u64,
    ) -> Result<(), RecoveryError> {
        let tolerance_ms = self.network.get_clock_tolerance_ms();
        let min_ms = prepared_ms.min(now_ms).saturating_sub(tolerance_ms);
        let parent = self.genesis.get_latest_generation();
        let max_ms = (generation.get_kept_header().iter())
            .map(|it| it.timestamp_ms + 1)
            .chain(parent.map(|it| it.min_timestamp_ms + 1))
            .fold(now_ms + tolerance_ms, u64::max);
        let value = generation.min_timestamp_ms;
        if (min_ms..=max_ms).contains(&value) {
            return Ok(());
        }
        Err(RecoveryError::ImplausibleTime {
            value,
            min_ms,
            max_ms,
        })
    }

    fn write_end(&mut self, end: GenerationEnd) -> Result<(), RecoveryError> {
        let vote_log = &mut self.storage.vote_log;
        vote_log.append(&LogRecord::GenerationEnd(end))?;
        vote_log.sync()?;
        self.end = Some(end);
        Ok(())
    }
}

/// A proposer must neither add a false copy nor omit the true one.
fn check_sender_indexes(listed: &[Digest], confirmed: &[Digest]) -> Result<(), RecoveryError> {
    if let Some(digest) = listed.iter().find(|it| !confirmed.contains(it)) {
        return Err(RecoveryError::UnconfirmedSenderIndex(*digest));
    }
    let unlisted = confirmed.iter().find(|it| !listed.contains(it));
    unlisted.map_or(Ok(()), |it| Err(RecoveryError::UnlistedSenderIndex(*it)))
}
