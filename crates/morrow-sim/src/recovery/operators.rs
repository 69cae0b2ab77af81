//! The members' operators, who follow `docs/operate/recovery.md` despite power cuts and partitions.

use morrow_archive::StoreError;
use morrow_crypto::{Digest, SigningKey};
use morrow_recovery::{
    Consent, ProposalOptions, RecoveryError, Report, StoppedValidator, enter_generation,
    propose_generation,
};
use morrow_storage::{DiskFault, UnopenedDirectory, VoteLog};
use morrow_types::{
    AdminSignature, Checkpoint, Envelope, Generation, Genesis, Height, LogRecord, LogVerifier,
    MemberId, Message, SignedGeneration, View,
};

use super::archives::open_archive;
use super::cluster::Cluster;
use super::process::Node;
use super::weakening::create_verifier;
use super::{Disaster, HostileStrategy, RecoveryCheck, RecoveryWeakening};
use crate::random::draw_chance;

/// One round may go to a false report, and two to the certificates that honest members lack.
const MAX_ROUND_COUNT: usize = 4;
const CATCH_UP_TIMEOUT_MS: u64 = 10_000;
const START_TIMEOUT_MS: u64 = 60_000;
/// More than the disk operations of most steps.
const MAX_STEP_OPERATIONS: u64 = 100;

impl Cluster {
    /// Starts the next generation, and checks it.
    pub(super) fn recover_network(&mut self, disaster: &Disaster) {
        self.restores_archives = self.scenario.has_archives && self.random.bool();
        let is_cooperative = disaster.strategy == HostileStrategy::Cooperate;
        let hostile_members = self.hostile_members.clone().filter(|_| is_cooperative);
        let members = Vec::from_iter(self.participants.iter().copied().chain(hostile_members));
        let Some(signed) = self.agree_on_generation(&members, disaster.strategy) else {
            let message = format!("no generation is approved after {MAX_ROUND_COUNT} rounds");
            return self.history.add_violation(RecoveryCheck::Stall, message);
        };
        let (parent, document) = (self.nodes[0].genesis.clone(), signed.generation.clone());
        let genesis = parent.with_generation(signed, &create_verifier(&parent, None));
        let genesis = genesis.expect("a quorum has approved the generation");
        let (number, verifier) = (
            genesis.generations.len(),
            create_verifier(&genesis, self.scenario.weaken),
        );
        (self.history).check_generation(number - 1, &document, &verifier, disaster.is_lossless());
        if !self.history.violations.is_empty() {
            return;
        }

        self.add_generation_keys(&document.configuration);
        let prepared_disk = self.nodes[self.honest_members[0]].disk.take_snapshot();
        for index in 0..self.nodes.len() {
            if members.contains(&index) {
                self.install_generation(index, &genesis);
            } else if !self.hostile_members.contains(&index) {
                self.nodes[index].genesis = genesis.clone();
            }
        }
        let mut height = document.get_kept_height().plus(3);
        // A member without its share already counts toward f.
        let has_all_shares = self.list_erased_shares(&document.configuration).is_empty();
        if is_cooperative && has_all_shares && self.wait_for_height(height, START_TIMEOUT_MS) {
            self.repeat_installation(&prepared_disk, &genesis);
        }
        // The second wait includes the hostile members, which only replace their genesis files.
        for _ in 0..2 {
            height = height
                .max(self.open_reader(self.honest_members[1]).get_height())
                .plus(10);
            if !self.wait_for_height(height, START_TIMEOUT_MS) {
                let message = format!("generation {number} does not reach height {height}");
                return self.history.add_violation(RecoveryCheck::Stall, message);
            }
            let needs_restart = !is_cooperative || self.scenario.behavior.is_some();
            for index in self.hostile_members.clone().filter(|_| needs_restart) {
                self.cut_power(index);
                self.nodes[index].is_attacking = true;
                self.nodes[index].genesis = genesis.clone();
            }
            self.released_height = None;
            self.start_all();
        }
        if self.scenario.has_archives {
            self.repair_archives();
        }
        for index in self.honest_members.clone() {
            let source = self.open_source(index);
            self.history
                .check_log(number, &document, &source, &verifier);
        }
    }

    /// An honest member returns to a backup that holds its nonce, and no peer remembers its later votes.
    fn repeat_installation(
        &mut self,
        prepared_disk: &morrow_storage::MemoryDisk,
        genesis: &Genesis,
    ) {
        self.run_up_to(400);
        self.cut_all();
        let index = self.honest_members[0];
        let node = &self.nodes[index];
        node.disk.roll_back(prepared_disk);
        VoteLog::mark_lost(node.disk.clone()).expect("the disk has no fault");
        self.history
            .observe_loss(node.member, genesis.generations.len());
        self.install_generation(index, genesis);
        self.start_all();
    }

    fn agree_on_generation(
        &mut self,
        members: &[usize],
        mut strategy: HostileStrategy,
    ) -> Option<SignedGeneration> {
        let mut abandons_votes = false;
        for _ in 0..MAX_ROUND_COUNT {
            let mut reports = self.prepare_members(members, Height(0));
            reports.extend(self.forge_reports(strategy, &reports[0]));
            let height = match self.propose_generation(&reports, abandons_votes) {
                Ok(generation) => {
                    if strategy == HostileStrategy::ReleaseSlowly {
                        self.release_block();
                    }
                    match self.collect_approvals(members, generation, abandons_votes) {
                        Ok(signed) => return Some(signed),
                        // A false report can hide that a quorum needs the members that refuse.
                        Err(kept_height) => (reports[..members.len()]
                            .iter()
                            .map(|it| it.summary.voted_height))
                        .fold(kept_height, Height::max),
                    }
                }
                Err(RecoveryError::UncertifiedBlocks { voted_height, .. }) => voted_height,
                Err(error) => {
                    self.history
                        .add_violation(RecoveryCheck::Stall, error.to_string());
                    return None;
                }
            };
            self.prepare_members(members, height);
            // The operators delete the reports whose blocks their authors do not supply.
            if !self.wait_for_height(height, CATCH_UP_TIMEOUT_MS) {
                // Without hostile reports, only erased shares can leave blocks uncertified.
                abandons_votes = reports.len() == members.len()
                    && self.setup.ceremonies.find_latest_erased_epoch().is_some();
                strategy = HostileStrategy::Silent;
            }
        }
        None
    }

    fn prepare_members(&mut self, members: &[usize], catch_up_height: Height) -> Vec<Report> {
        Vec::from_iter(members.iter().map(|&index| {
            let nonce = Digest(self.draw_bytes());
            let key = self
                .restores_archives
                .then(|| self.setup.keys.identities[index].clone());
            let report = self.run_command(index, |node, verifier, now_ms| {
                // The operator follows the error of a disk that has missed the previous generation.
                if let Err(RecoveryError::UnacceptedGeneration {
                    kept_height,
                    voted_height,
                }) = open_validator(node, verifier)
                {
                    let blocks =
                        morrow_storage::open_reader(node.disk.clone(), &node.genesis.to_network())?;
                    let last_block = blocks.read_header(blocks.get_height())?;
                    assert!(
                        last_block.is_none_or(|it| it.header.height <= kept_height
                            || verifier.verify_certified(&it).is_err()),
                        "member {} is asked to abandon a block of the current generation",
                        node.member
                    );
                    let (disk, height) = (node.disk.clone(), Some(voted_height));
                    StoppedValidator::accept_genesis_file(
                        disk,
                        &node.genesis,
                        verifier,
                        node.member,
                        height,
                    )?;
                    let address = node.member.to_address();
                    enter_generation(node.disk.clone(), &node.genesis, verifier, address)?;
                }
                if let Some(key) = &key {
                    restore_archived_blocks(node, verifier, key)?;
                }
                open_validator(node, verifier)?.prepare(nonce, now_ms, catch_up_height)
            });
            report.expect("the disk has no fault")
        }))
    }

    /// `template` supplies the generation.
    fn forge_reports(&self, strategy: HostileStrategy, template: &Report) -> Vec<Report> {
        let (reader, mut report) = (
            self.open_reader(self.hostile_members.start),
            template.clone(),
        );
        match strategy {
            HostileStrategy::InflateVotes => report.summary.voted_height = Height(u64::MAX),
            HostileStrategy::WithholdBlocks => {
                let chunk = reader
                    .read_chunk(reader.get_height(), 0)
                    .unwrap_or_default();
                report.last_block = chunk.map(|chunk| Checkpoint {
                    certified: chunk.certified,
                    lane_indexes: chunk.lane_indexes,
                });
                report.summary.voted_height = Height(0);
            }
            _ => return Vec::new(),
        }
        Vec::from_iter(self.nodes[self.hostile_members.clone()].iter().map(|node| {
            report.summary.member = node.member;
            report.clone()
        }))
    }

    fn release_block(&mut self) {
        let height = self
            .open_reader(self.honest_members[0])
            .get_height()
            .max(self.released_height.unwrap_or_default())
            .plus(1);
        if let Ok(Some(block)) = self
            .open_reader(self.hostile_members.start)
            .read_header(height)
        {
            self.released_height = Some(height);
            self.sides.fill(false);
            self.start_all();
            let message = Message::Certificate(block.to_certificate().into());
            let envelope = Envelope::new(block.header.view.get_epoch(), message);
            (self.participants.clone().into_iter())
                .for_each(|to| self.send_message(self.hostile_members.start, to, &envelope));
            self.run_for(2000);
        }
    }

    /// Names the latest configuration if an honest member lacks its share of the default one.
    fn propose_generation(
        &self,
        reports: &[Report],
        abandons_votes: bool,
    ) -> Result<Generation, RecoveryError> {
        let (genesis, weakening) = (&self.nodes[0].genesis, self.scenario.weaken);
        let mut options = ProposalOptions {
            kept_height: (reports[..self.participants.len()]
                .iter()
                .map(|it| it.summary.durable_height)
                .max())
            .filter(|_| abandons_votes || weakening == Some(RecoveryWeakening::IgnoreStoredVotes)),
            ..ProposalOptions::default()
        };
        let (verifier, now_ms) = (
            create_verifier(genesis, weakening),
            self.read_clocks().unix_ms,
        );
        let mut generation = propose_generation(genesis, &verifier, reports, &options, now_ms)?;
        let mut erased = self
            .list_erased_shares(&generation.configuration)
            .into_iter();
        if erased.any(|id| self.participants.contains(&id.into())) {
            options.configuration = Some(self.configuration.clone());
            generation = propose_generation(genesis, &verifier, reports, &options, now_ms)?;
        }
        if let (Some(kept), Some(RecoveryWeakening::ResetBlockTime)) =
            (generation.get_kept_header(), weakening)
        {
            generation.min_timestamp_ms = kept.timestamp_ms + 1;
        }
        Ok(generation)
    }

    /// Returns the kept height if no quorum approves, even after a catch-up.
    fn collect_approvals(
        &mut self,
        members: &[usize],
        generation: Generation,
        abandons_votes: bool,
    ) -> Result<SignedGeneration, Height> {
        let mut approvals = Vec::new();
        let configuration = self.configuration.clone();
        let share_configuration =
            Some(&*configuration).filter(|it| it.threshold == generation.configuration.threshold);
        self.honest_members = self.list_honest_members(&generation.configuration);
        for _ in 0..2 {
            for &index in members {
                let Some(report) = generation.find_report(MemberId(index as u16)) else {
                    continue;
                };
                let consent = Consent {
                    share_configuration,
                    retention_ms: self.scenario.has_archives.then_some(1),
                    abandoned_height: Some(report.voted_height)
                        .filter(|it| abandons_votes && *it > generation.get_kept_height()),
                    ..Consent::default()
                };
                let result = self.run_command(index, |node, verifier, now_ms| {
                    let mut validator = open_validator(node, verifier)?;
                    validator.check_proposal(&generation, consent, now_ms)?;
                    validator.record_approval(&generation)
                });
                if let (Ok(()), _)
                | (
                    Err(RecoveryError::LaterBlocks { .. }),
                    Some(RecoveryWeakening::IgnoreStoredVotes),
                ) = (result, self.scenario.weaken)
                {
                    approvals.push(AdminSignature {
                        member: MemberId(index as u16),
                        signature: self.setup.keys.identities[index]
                            .sign(&generation.get_approval_message()),
                    });
                }
            }
            let signed = SignedGeneration {
                generation: generation.clone(),
                approvals: approvals.clone(),
            };
            if signed.verify().is_ok() {
                return Ok(signed);
            }
            if !self.wait_for_height(generation.get_kept_height(), CATCH_UP_TIMEOUT_MS) {
                self.fill_disks(&generation);
            }
        }
        Err(generation.get_kept_height())
    }

    /// A member that the quorum has outvoted gives up its later blocks.
    fn install_generation(&mut self, index: usize, genesis: &Genesis) {
        let weakening = self.scenario.weaken;
        let verifier = create_verifier(genesis, weakening);
        let result = self.run_command(index, |node, _, _| {
            let (disk, address) = (node.disk.clone(), node.member.to_address());
            let accept = |abandoned_height| {
                let consent = Consent {
                    abandoned_height,
                    ..Consent::default()
                };
                StoppedValidator::accept_generation(
                    disk.clone(),
                    genesis,
                    &verifier,
                    node.member,
                    consent,
                )
            };
            match accept(None) {
                Err(RecoveryError::LaterBlocks { voted_height, .. }) => accept(Some(voted_height))?,
                result => result?,
            }
            node.genesis = genesis.clone();
            enter_generation(disk.clone(), genesis, &verifier, address)?;
            if weakening == Some(RecoveryWeakening::VoteLogAtInstall) {
                let network = genesis.to_network();
                let records = vec![
                    LogRecord::Generation(morrow_types::LoggedGeneration {
                        id: network.generation,
                        min_timestamp_ms: None,
                    }),
                    LogRecord::VoteFloor(Some(View(0))),
                ];
                UnopenedDirectory::new(disk, &network, address).replace_vote_log(records)?;
            }
            Ok(())
        });
        result.expect("the generation is approved");
    }

    /// Stops the validator at `index`, runs `command`, and starts it again in a random partition. A
    /// power cut may interrupt the command, which the operator then repeats.
    fn run_command<T>(
        &mut self,
        index: usize,
        command: impl Fn(&mut Node, &LogVerifier, u64) -> Result<T, RecoveryError>,
    ) -> Result<T, RecoveryError> {
        let verifier = create_verifier(&self.nodes[index].genesis, self.scenario.weaken);
        let now_ms = self.read_clocks().unix_ms;
        self.cut_power(index);
        if draw_chance(&mut self.random, 30) {
            let node = &mut self.nodes[index];
            (node.disk).fail_operation(self.random.u64(..MAX_STEP_OPERATIONS), DiskFault::PowerCut);
            let result = command(node, &verifier, now_ms);
            let is_interrupted = matches!(
                result,
                Err(RecoveryError::Storage(_) | RecoveryError::Archive(_))
            );
            self.interrupted_step_count += u64::from(is_interrupted);
            self.cut_power(index);
        }
        let result = command(&mut self.nodes[index], &verifier, now_ms);
        self.start_node(index);
        self.sides[index] = draw_chance(&mut self.random, 20);
        self.run_up_to(200);
        result
    }
}

fn open_validator<'a>(
    node: &'a Node,
    verifier: &'a LogVerifier,
) -> Result<StoppedValidator<'a>, RecoveryError> {
    StoppedValidator::open(node.disk.clone(), &node.genesis, verifier, node.member)
}

/// An operator whose store is unreadable continues without it.
fn restore_archived_blocks(
    node: &Node,
    verifier: &LogVerifier,
    key: &SigningKey,
) -> Result<(), RecoveryError> {
    drop(open_validator(node, verifier)?);
    let (network, address) = (node.genesis.to_network(), node.member.to_address());
    let mut storage =
        morrow_storage::open(node.disk.clone(), &network, address, Default::default())?;
    match open_archive(node.store.clone(), &node.genesis, key)
        .restore_latest_blocks(&mut storage, verifier)
    {
        Err(StoreError::Storage(error)) => Err(error.into()),
        _ => Ok(()),
    }
}
