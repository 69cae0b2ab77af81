//! Which stored blocks survive a generation, under faults of the disk and slips of the operator.

#[allow(dead_code)]
#[path = "../../morrow-storage/tests/storage/chain.rs"]
mod chain;

use morrow_crypto::{Bls, Digest, deal_keys};
use morrow_recovery::{Report, *};
use morrow_storage::{Disk, MemoryDisk, Opened, Options, StrictDisk, open_verified};
use morrow_types::*;
use rustix::io::Errno;

use self::chain::*;

const MEMBER: MemberId = MemberId(VALIDATOR.0);
const KEPT_HEIGHT: u64 = 6;
const INTERVAL_MS: u64 = 10_000;
const RECOVERY_MS: u64 = START_MS + 100 * INTERVAL_MS;
const FIRST_SEGMENT: &str = "data-0000000000.log";
const PAGE_BYTES: usize = 4096;

fn deal_genesis() -> (Genesis, DevelopmentKeys) {
    let parameters = Parameters {
        block_interval_ms: INTERVAL_MS,
        transfer_lifetime_ms: LIFETIME_MS,
        ..Parameters::default()
    };
    Genesis::deal::<Bls>(4, 3, parameters, [1; 32])
}

/// Returns the first `block_count` blocks of the first generation.
fn create_chain(block_count: u64) -> Chain {
    let mut chain = Chain::new(deal_genesis().0.to_network());
    chain.dealing = Some(deal_keys::<Bls>(4, 3, [1; 32]));
    chain.add_blocks(block_count as usize, 2, INTERVAL_MS);
    chain
}

/// Returns the kept blocks, and `block_count` blocks of the generation of `genesis`.
fn continue_chain(genesis: &Genesis, block_count: usize) -> Chain {
    let mut chain = create_chain(KEPT_HEIGHT);
    chain.network = genesis.to_network();
    chain.now_ms = genesis.get_latest_generation().unwrap().min_timestamp_ms;
    chain.add_blocks(block_count, 1, INTERVAL_MS);
    chain
}

/// Adds a handover to a fresh key, which the disk will lack, and blocks of that key.
fn replace_group_key(chain: &mut Chain) {
    let mut configuration = Configuration::from_genesis(&deal_genesis().0);
    configuration.change.epoch = 9;
    chain.add_handover(configuration);
    chain.dealing = Some(deal_keys::<Bls>(4, 3, [2; 32]));
    chain.add_blocks(4, 1, INTERVAL_MS);
}

/// Starts like a validator.
fn start_validator(disk: &MemoryDisk, genesis: &Genesis, options: Options) -> Opened {
    let verifier = genesis.create_verifier().unwrap();
    StoppedValidator::resume_installation(disk.clone(), genesis, &verifier, MEMBER).unwrap();
    enter_generation(disk.clone(), genesis, &verifier, VALIDATOR).unwrap();
    open_verified(
        disk.clone(),
        &genesis.to_network(),
        VALIDATOR,
        options,
        Some(&verifier),
    )
    .unwrap()
}

fn write_blocks(opened: &mut Opened, chain: &Chain, heights: impl IntoIterator<Item = u64>) {
    for height in heights {
        write_records(opened, &[chain.fetch_block(height)]);
    }
}

fn create_disk_with_blocks(chain: &Chain) -> MemoryDisk {
    let (disk, genesis) = (MemoryDisk::new(), deal_genesis().0);
    morrow_storage::initialize(disk.clone(), &chain.network, VALIDATOR).unwrap();
    let mut opened = start_validator(&disk, &genesis, create_small_options());
    write_blocks(&mut opened, chain, 1..=chain.blocks.len() as u64);
    disk
}

/// Prepares the member of `disk`, and returns a proposal in which the others report the same blocks.
fn propose_from_disk(disk: &MemoryDisk, now_ms: u64) -> Generation {
    let genesis = deal_genesis().0;
    let verifier = genesis.create_verifier().unwrap();
    let mut validator = StoppedValidator::open(disk.clone(), &genesis, &verifier, MEMBER).unwrap();
    let report = validator
        .prepare(Digest([1; 32]), now_ms, Height(0))
        .unwrap();
    let reports = [0, 1, 2].map(|id| {
        let mut report = report.clone();
        report.summary.member = MemberId(id);
        report
    });
    propose_generation(
        &genesis,
        &verifier,
        &reports,
        &ProposalOptions::default(),
        now_ms,
    )
    .unwrap()
}

fn sign_generation(generation: Generation) -> Genesis {
    let (genesis, keys) = deal_genesis();
    let approvals = Vec::from_iter((0..3).map(|id| AdminSignature {
        member: MemberId(id),
        signature: keys.identities[usize::from(id)].sign(&generation.get_approval_message()),
    }));
    let signed = SignedGeneration {
        generation,
        approvals,
    };
    (genesis.with_generation(signed, &genesis.create_verifier().unwrap())).unwrap()
}

/// Returns a genesis file whose generation keeps [`KEPT_HEIGHT`], and starts at `now_ms`.
fn create_generation(now_ms: u64) -> Genesis {
    sign_generation(propose_from_disk(
        &create_disk_with_blocks(&create_chain(KEPT_HEIGHT)),
        now_ms,
    ))
}

fn list_files(disk: &MemoryDisk, prefix: &str) -> Vec<String> {
    let mut names = disk.list_files().unwrap();
    names.retain(|name| name.starts_with(prefix));
    names.sort();
    names
}

/// Asserts that every header and timestamp of `opened` is that of `chain`, and that it has the kept blocks.
fn assert_only_log_blocks(opened: &Opened, chain: &Chain) {
    for height in 1..=chain.blocks.len() as u64 {
        let expected = chain.get_block(height).certified;
        let header = opened.reader.read_header(Height(height)).ok().flatten();
        assert!(header.is_none_or(|it| it == expected), "height {height}");
        let timestamp_ms = opened.reader.read_timestamp_ms(Height(height)).unwrap();
        assert!(
            timestamp_ms.is_none_or(|it| it == expected.header.timestamp_ms),
            "height {height}"
        );
        let is_required = (opened.reader.get_first_height().0..=KEPT_HEIGHT).contains(&height);
        assert!(header.is_some() || !is_required, "height {height}");
    }
}

#[test]
fn no_lost_page_of_the_generation_brings_an_abandoned_block_back() {
    // The second generation precedes the abandoned blocks, so their timestamps prove nothing.
    for now_ms in [RECOVERY_MS, START_MS + 7 * INTERVAL_MS] {
        let (original, genesis) = (
            create_disk_with_blocks(&create_chain(20)),
            create_generation(now_ms),
        );
        let (old_manifest, old_count) = (
            read_file(&original, "manifest"),
            list_files(&original, "data-").len(),
        );
        let (chain, options) = (continue_chain(&genesis, 30), create_small_options());
        write_blocks(
            &mut start_validator(&original, &genesis, options),
            &chain,
            7..=36,
        );
        let name = list_files(&original, "data-").swap_remove(old_count);
        let bytes = read_file(&original, &name);
        assert!(bytes.len() > PAGE_BYTES);
        for offset in (0..bytes.len()).step_by(PAGE_BYTES) {
            for manifest in [
                None,
                Some(old_manifest.clone()),
                Some(read_file(&original, "manifest")),
            ] {
                let (disk, mut bytes) = (original.take_snapshot(), bytes.clone());
                bytes
                    .iter_mut()
                    .skip(offset)
                    .take(PAGE_BYTES)
                    .for_each(|it| *it = 0);
                write_file(&disk, &name, &bytes);
                disk.remove_file("manifest").unwrap();
                manifest.inspect(|it| write_file(&disk, "manifest", it));
                for _ in 0..2 {
                    let opened = start_validator(&disk, &genesis, options);
                    opened.reader.check_files().unwrap();
                    assert_eq!(opened.reader.get_height(), Height(36));
                    assert_only_log_blocks(&opened, &chain);
                }
            }
        }
    }
}

#[test]
fn pruned_gap_has_no_timestamp_of_an_abandoned_block() {
    let genesis = create_generation(START_MS + 7 * INTERVAL_MS);
    let (disk, chain) = (
        create_disk_with_blocks(&create_chain(20)),
        continue_chain(&genesis, 80),
    );
    let options = Options {
        retention_ms: Some(1),
        ..create_small_options()
    };
    // This stands for the copy from a deleted index file.
    let reader = start_validator(&disk, &deal_genesis().0, create_small_options()).reader;
    (reader.write_timestamps(15, &[START_MS + 15 * INTERVAL_MS])).unwrap();
    drop(reader);
    let mut opened = start_validator(&disk, &genesis, options);
    write_blocks(&mut opened, &chain, 30..=86);
    assert!(opened.reader.get_first_height() > Height(20));
    assert_only_log_blocks(&opened, &chain);
    assert!(
        opened
            .reader
            .read_timestamp_ms(Height(KEPT_HEIGHT))
            .unwrap()
            .is_some()
    );
}

#[test]
fn timestamp_that_precedes_its_generation_is_unknown() {
    let genesis = create_generation(RECOVERY_MS);
    let reader = start_validator(&MemoryDisk::new(), &genesis, Options::default()).reader;
    (reader.write_timestamps(KEPT_HEIGHT, &[START_MS, START_MS])).unwrap();
    let timestamps = [0, 1].map(|it| reader.read_timestamp_ms(Height(KEPT_HEIGHT + it)).unwrap());
    assert_eq!(timestamps, [Some(START_MS), None]);
}

#[test]
fn read_error_during_the_entry_voids_no_kept_block() {
    for block_count in [4, 20] {
        let (chain, genesis) = (create_chain(block_count), create_generation(RECOVERY_MS));
        let (disk, height) = (
            create_disk_with_blocks(&chain),
            block_count.min(KEPT_HEIGHT),
        );
        let digest = chain.get_block(height).certified.header.previous.0;
        let find_head = |name: String| {
            let offset =
                (read_file(&disk, &name).windows(digest.len())).position(|it| it == digest)?;
            Some((name, offset as u64))
        };
        let (name, offset) = list_files(&disk, "data-")
            .into_iter()
            .find_map(find_head)
            .unwrap();
        // This start lists every block in the manifest.
        drop(start_validator(
            &disk,
            &deal_genesis().0,
            create_small_options(),
        ));
        disk.fail_reads(&name, offset, Errno::IO, u64::MAX);
        enter_generation(
            disk.clone(),
            &genesis,
            &genesis.create_verifier().unwrap(),
            VALIDATOR,
        )
        .unwrap();
        disk.fail_reads(&name, offset, Errno::IO, 0);
        let opened = start_validator(&disk, &genesis, create_small_options());
        assert_eq!(opened.reader.get_height(), Height(height));
    }
}

/// Returns a disk with 9 blocks, whose last start could not read block 7 or a later one.
fn create_disk_with_hidden_blocks() -> MemoryDisk {
    let (disk, genesis, chain) = (MemoryDisk::new(), deal_genesis().0, create_chain(9));
    morrow_storage::initialize(disk.clone(), &chain.network, VALIDATOR).unwrap();
    let mut opened = start_validator(&disk, &genesis, Options::default());
    write_blocks(&mut opened, &chain, 1..=KEPT_HEIGHT);
    let offset = read_file(&disk, FIRST_SEGMENT).len() as u64;
    write_blocks(&mut opened, &chain, KEPT_HEIGHT + 1..=9);
    disk.fail_reads(FIRST_SEGMENT, offset, Errno::IO, u64::MAX);
    let reader = start_validator(&disk, &genesis, Options::default()).reader;
    assert_eq!(reader.get_height(), Height(KEPT_HEIGHT));
    let verifier = genesis.create_verifier().unwrap();
    let result = StoppedValidator::open(StrictDisk(disk.clone()), &genesis, &verifier, MEMBER);
    assert!(result.err().unwrap().to_string().contains("cannot read"));
    disk.fail_reads(FIRST_SEGMENT, offset, Errno::IO, 0);
    disk
}

#[test]
fn proposal_keeps_the_blocks_that_a_read_error_hid() {
    let generation = propose_from_disk(&create_disk_with_hidden_blocks(), RECOVERY_MS);
    assert_eq!(generation.get_kept_height(), Height(9));
}

#[test]
fn blocks_that_a_read_error_hid_need_consent_and_are_archived() {
    let (disk, genesis) = (
        create_disk_with_hidden_blocks(),
        create_generation(RECOVERY_MS),
    );
    let verifier = genesis.create_verifier().unwrap();
    let error = StoppedValidator::open(disk.clone(), &genesis, &verifier, MEMBER).err();
    assert!(error.unwrap().to_string().contains("--abandon-up-to 9"));
    for _ in 0..2 {
        let reader = start_validator(&disk, &genesis, Options::default()).reader;
        assert_eq!(reader.get_height(), Height(KEPT_HEIGHT));
    }
    assert!(list_files(&disk, "abandoned-")[0].ends_with("-7-9.archive"));
}

#[test]
fn abandoned_blocks_stay_hidden_if_they_become_readable_after_the_entry() {
    let (disk, genesis) = (
        create_disk_with_hidden_blocks(),
        create_generation(RECOVERY_MS),
    );
    let (verifier, bytes) = (
        genesis.create_verifier().unwrap(),
        read_file(&disk, FIRST_SEGMENT),
    );
    // Without a vote log or an abandoned header, the entry voids no frame.
    disk.remove_file("votes.log").unwrap();
    disk.remove_file(FIRST_SEGMENT).unwrap();
    enter_generation(disk.clone(), &genesis, &verifier, VALIDATOR).unwrap();
    write_file(&disk, FIRST_SEGMENT, &bytes);
    let opened = open_verified(
        disk,
        &genesis.to_network(),
        VALIDATOR,
        Options::default(),
        Some(&verifier),
    );
    assert_eq!(opened.unwrap().reader.get_height(), Height(KEPT_HEIGHT));
}

#[test]
fn blocks_of_an_abandoned_key_are_archived_without_its_handover() {
    let (mut chain, genesis) = (
        create_chain(10),
        create_generation(START_MS + 7 * INTERVAL_MS),
    );
    replace_group_key(&mut chain);
    let disk = create_disk_with_blocks(&chain);
    let opened = start_validator(&disk, &genesis, create_small_options());
    assert_eq!(opened.reader.get_height(), Height(KEPT_HEIGHT));
    assert!(list_files(&disk, "abandoned-")[0].ends_with("-7-15.archive"));
}

#[test]
fn blocks_of_a_later_key_stay_without_its_handover_and_the_vote_log() {
    let genesis = create_generation(RECOVERY_MS);
    let (mut chain, disk) = (continue_chain(&genesis, 3), MemoryDisk::new());
    replace_group_key(&mut chain);
    write_blocks(
        &mut start_validator(&disk, &genesis, Options::default()),
        &chain,
        1..=14,
    );
    disk.remove_file("votes.log").unwrap();
    assert_eq!(
        start_validator(&disk, &genesis, Options::default())
            .reader
            .get_height(),
        Height(14)
    );
}

#[test]
fn blocks_of_a_later_key_stay_although_every_block_of_a_known_key_is_pruned() {
    let genesis = create_generation(RECOVERY_MS);
    let (mut chain, disk) = (continue_chain(&genesis, 0), MemoryDisk::new());
    // The first block has the generation's time.
    chain.add_block(0);
    replace_group_key(&mut chain);
    chain.add_blocks(68, 2, INTERVAL_MS);
    let options = Options {
        retention_ms: Some(1),
        ..create_small_options()
    };
    write_blocks(
        &mut start_validator(&disk, &genesis, options),
        &chain,
        1..=80,
    );
    disk.remove_file("votes.log").unwrap();
    let reader = start_validator(&disk, &genesis, options).reader;
    assert_eq!(reader.get_height(), Height(80));
    assert!(reader.get_first_stored_height() > Height(12));
}

#[test]
fn added_key_link_enters_no_generation() {
    let (mut chain, genesis) = (create_chain(2), deal_genesis().0);
    let disk = create_disk_with_blocks(&chain);
    let mut configuration = Configuration::from_genesis(&genesis);
    configuration.change = configuration.create_change();
    let mut records = Vec::from_iter(chain.add_handover(configuration));
    records.push(chain.add_block(INTERVAL_MS));
    write_records(
        &mut start_validator(&disk, &genesis, create_small_options()),
        &records,
    );
    let verifier = genesis.create_verifier().unwrap();
    let mut validator = StoppedValidator::open(disk, &genesis, &verifier, MEMBER).unwrap();
    let mut report = (validator.prepare(Digest([1; 32]), RECOVERY_MS, Height(0))).unwrap();
    let expected = report.handover.clone();
    let handover = std::sync::Arc::make_mut(report.handover.as_mut().unwrap());
    handover.earlier_links.push(KeyLink {
        certified: handover.certified,
        content_digest: Digest::ZERO,
        group_key: handover.configuration.threshold.get_group_key(),
    });
    let reports = [0, 1, 2].map(|id| {
        let mut report = report.clone();
        report.summary.member = MemberId(id);
        report
    });
    let options = ProposalOptions::default();
    let mut generation =
        propose_generation(&genesis, &verifier, &reports, &options, RECOVERY_MS).unwrap();
    assert_eq!(generation.kept_handover, expected);
    (validator.check_proposal(&generation, Consent::default(), RECOVERY_MS)).unwrap();
    generation.kept_handover = report.handover;
    let result = validator.check_proposal(&generation, Consent::default(), RECOVERY_MS);
    assert!(result.unwrap_err().to_string().contains("kept_handover"));
}

#[test]
fn generation_without_a_block_has_no_segments() {
    let (disk, genesis) = (MemoryDisk::new(), deal_genesis().0);
    let mut generation = propose_from_disk(&disk, RECOVERY_MS);
    let verifier = genesis.create_verifier().unwrap();
    let mut validator = StoppedValidator::open(disk, &genesis, &verifier, MEMBER).unwrap();
    (validator.check_proposal(&generation, Consent::default(), RECOVERY_MS)).unwrap();
    let bound = SegmentBound::from(&create_chain(1).get_block(1).certified.header);
    generation.kept_segments = vec![KeptSegment {
        first: bound,
        last: bound,
    }];
    let result = validator.check_proposal(&generation, Consent::default(), RECOVERY_MS);
    assert!(result.unwrap_err().to_string().contains("kept_segments"));
}

#[test]
fn command_abandons_no_block_without_consent() {
    let (disk, genesis) = (
        create_disk_with_blocks(&create_chain(9)),
        create_generation(RECOVERY_MS),
    );
    let verifier = genesis.create_verifier().unwrap();
    let error = StoppedValidator::open(disk.clone(), &genesis, &verifier, MEMBER).err();
    assert!(error.unwrap().to_string().contains("--abandon-up-to 9"));
    assert_eq!(
        start_validator(&disk, &deal_genesis().0, Options::default())
            .reader
            .get_height(),
        Height(9)
    );
    StoppedValidator::accept_genesis_file(disk, &genesis, &verifier, MEMBER, Some(Height(9)))
        .unwrap();
}

#[test]
fn start_abandons_no_block_of_a_sibling_generation() {
    let [earlier, later] = [0, 1].map(|it| create_generation(RECOVERY_MS + it));
    let (disk, verifier) = (
        create_disk_with_blocks(&create_chain(KEPT_HEIGHT)),
        later.create_verifier().unwrap(),
    );
    let resume = || StoppedValidator::resume_installation(disk.clone(), &later, &verifier, MEMBER);
    drop(start_validator(&disk, &earlier, Options::default()));
    resume().unwrap();
    write_blocks(
        &mut start_validator(&disk, &earlier, Options::default()),
        &continue_chain(&earlier, 2),
        7..=8,
    );
    assert!(matches!(
        resume(),
        Err(RecoveryError::SiblingBlocks(Height(8)))
    ));
}

#[test]
fn archive_waives_only_the_retained_blocks_that_it_has() {
    let (chain, disk, genesis) = (create_chain(90), MemoryDisk::new(), deal_genesis().0);
    let heights = (10..=12).chain(40..=90);
    write_blocks(
        &mut start_validator(&disk, &genesis, Options::default()),
        &chain,
        heights,
    );
    let (generation, verifier) = (
        propose_from_disk(&disk, RECOVERY_MS),
        genesis.create_verifier().unwrap(),
    );
    let cases = [
        (1, None, None),
        (20, None, Some((13, 19))),
        (13, None, Some((1, 9))),
        (20, Some(71), Some((13, 19))),
        (20, Some(70), None),
    ];
    for (first_height, retained_count, expected) in cases {
        let consent = Consent {
            retention_ms: retained_count.map(|it| it * INTERVAL_MS),
            archived_ranges: Some(&[ArchivedRange {
                heights: Height(first_height)..=Height(90),
                first_timestamp_ms: Some(START_MS + first_height * INTERVAL_MS),
            }]),
            ..Consent::default()
        };
        let mut validator =
            StoppedValidator::open(disk.clone(), &genesis, &verifier, MEMBER).unwrap();
        let missing = match validator.check_proposal(&generation, consent, RECOVERY_MS) {
            Err(RecoveryError::MissingHistory(it)) => Some((it.start().0, it.end().0)),
            result => result.map(|()| None).unwrap(),
        };
        assert_eq!(missing, expected, "{first_height}");
    }
}

/// Returns 80 blocks with an outage after [`KEPT_HEIGHT`], and a block that it has abandoned.
fn create_recovered_chain(is_listed: bool, version: ProposalVersion) -> (Chain, LogHeader) {
    let [mut abandoned, mut chain] = [(); 2].map(|()| create_chain(0));
    for chain in [&mut abandoned, &mut chain] {
        chain.proposal_version = version;
        chain.add_block(INTERVAL_MS);
        chain.add_blocks(KEPT_HEIGHT as usize - 1, 2, INTERVAL_MS);
    }
    abandoned.add_blocks(2, 1, INTERVAL_MS);
    if is_listed {
        chain.add_recovery();
    }
    chain.now_ms += 5 * INTERVAL_MS;
    chain.add_blocks(80 - KEPT_HEIGHT as usize, 2, INTERVAL_MS);
    (chain, abandoned.blocks.last().unwrap().certified.header)
}

/// Returns a disk that has stored the blocks of `chain` from `first_height` on, and pruned most of them.
fn create_pruned_disk(chain: &Chain, first_height: u64) -> MemoryDisk {
    let (disk, genesis) = (MemoryDisk::new(), deal_genesis().0);
    let options = Options {
        retention_ms: Some(1),
        ..create_small_options()
    };
    let mut opened = start_validator(&disk, &genesis, options);
    write_blocks(&mut opened, chain, first_height..=80);
    assert!(opened.reader.get_first_stored_height() > Height(KEPT_HEIGHT + 1));
    disk
}

fn create_report(disk: &MemoryDisk, member: u16, is_recovery_declared: bool) -> Report {
    let genesis = deal_genesis().0;
    let verifier = genesis.create_verifier().unwrap();
    let mut validator = StoppedValidator::open(disk.clone(), &genesis, &verifier, MEMBER).unwrap();
    if is_recovery_declared {
        validator.exclude_unlisted_recoveries();
    }
    let mut report = (validator.prepare(Digest([1; 32]), RECOVERY_MS, Height(0))).unwrap();
    report.summary.member = MemberId(member);
    report
}

fn propose_from_reports(
    reports: &[Report],
    allows_unbounded_segments: bool,
) -> Result<Generation, RecoveryError> {
    let genesis = deal_genesis().0;
    let options = ProposalOptions {
        allows_unbounded_segments,
        ..ProposalOptions::default()
    };
    let verifier = genesis.create_verifier().unwrap();
    propose_generation(&genesis, &verifier, reports, &options, RECOVERY_MS)
}

#[track_caller]
fn assert_excludes_only(generation: Generation, chain: &Chain, abandoned: &LogHeader) {
    let table = sign_generation(generation).to_trust_table().unwrap();
    assert!(table.excludes_header(abandoned));
    assert!((chain.blocks.iter()).all(|it| !table.excludes_header(&it.certified.header)));
}

#[test]
fn generation_excludes_the_blocks_that_a_pruned_recovery_has_abandoned() {
    let (chain, abandoned) = create_recovered_chain(true, ProposalVersion::V4);
    let generation = propose_from_disk(&create_pruned_disk(&chain, 1), RECOVERY_MS);
    assert_excludes_only(generation, &chain, &abandoned);
}

#[test]
fn recovery_without_a_bound_needs_consent_unless_one_report_has_it() {
    let (chain, abandoned) = create_recovered_chain(true, ProposalVersion::V4);
    let wiped_disk = create_pruned_disk(&chain, 20);
    let mut reports = [0, 1, 2].map(|id| create_report(&wiped_disk, id, false));
    assert!(matches!(
        propose_from_reports(&reports, false),
        Err(RecoveryError::UnboundedSegment(height)) if height == Height(KEPT_HEIGHT + 1)
    ));
    propose_from_reports(&reports, true).unwrap();
    reports[0] = create_report(&create_pruned_disk(&chain, 1), 0, false);
    let generation = propose_from_reports(&reports, false).unwrap();
    assert_excludes_only(generation, &chain, &abandoned);
}

#[test]
fn generation_excludes_the_blocks_that_an_unlisted_recovery_has_abandoned() {
    let propose_from_whole_log = |chain: &Chain| {
        let disk = MemoryDisk::new();
        let mut opened = start_validator(&disk, &deal_genesis().0, create_small_options());
        write_records(&mut opened, &[DataRecord::Block(chain.blocks[0].clone())]);
        write_blocks(&mut opened, chain, 2..=80);
        drop(opened);
        propose_from_disk(&disk, RECOVERY_MS)
    };
    // Release 0.4.0 would have listed a recovery.
    let (chain, _) = create_recovered_chain(false, ProposalVersion::V4);
    assert_eq!(propose_from_whole_log(&chain).kept_segments, []);

    let (chain, abandoned) = create_recovered_chain(false, ProposalVersion::V3);
    let (generation, disk) = (
        propose_from_whole_log(&chain),
        create_pruned_disk(&chain, 1),
    );
    assert_eq!(
        generation.kept_segments,
        create_report(&disk, 0, true).segments
    );
    assert_excludes_only(generation, &chain, &abandoned);

    // No block of this disk shows the earlier release.
    assert_eq!(propose_from_disk(&disk, RECOVERY_MS).kept_segments, []);
    let reports = [0, 1, 2, 3].map(|id| create_report(&disk, id, id < 2));
    let generation = propose_from_reports(&reports, false).unwrap();
    assert_excludes_only(generation, &chain, &abandoned);
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_generation_excludes_the_blocks_of_an_unlisted_recovery_without_timestamps() {
    let (chain, abandoned) = create_recovered_chain(false, ProposalVersion::V3);
    // It has no timestamp of the outage, as after pruning by a release before 0.4.0.
    let disk = create_pruned_disk(&chain, 20);
    let reports = [0, 1, 2, 3].map(|id| create_report(&disk, id, true));
    let generation = propose_from_reports(&reports, false).unwrap();
    let table = sign_generation(generation).to_trust_table().unwrap();
    assert!(
        table.excludes_header(&abandoned),
        "known issue: the receipts of the abandoned block still verify"
    );
}

#[test]
fn report_covers_a_finalized_block_whose_batch_a_start_could_not_read() {
    let (disk, genesis, mut chain) = (MemoryDisk::new(), deal_genesis().0, create_chain(0));
    morrow_storage::initialize(disk.clone(), &chain.network, VALIDATOR).unwrap();
    let mut opened = start_validator(&disk, &genesis, Options::default());
    let offset = read_file(&disk, FIRST_SEGMENT).len() as u64;
    let record = chain.add_batch(0, 2, 10);
    let DataRecord::Batch(batch) = &record else {
        unreachable!()
    };
    let finality = create_finality(ProposalVersion::CURRENT, 1);
    let proposal = Proposal {
        parent: chain.network.id,
        cut: vec![batch.id],
        ..Proposal::clone(&finality.proposal)
    };
    let finalization = Certificate {
        subject: Subject::Finalize {
            view: proposal.view,
            proposal: proposal.compute_digest(),
        },
        ..Certificate::clone(&finality.finalization)
    };
    write_records(&mut opened, &[record]);
    for record in [
        LogRecord::Proposal(proposal.into()),
        LogRecord::Certificate(finalization.into()),
    ] {
        opened.vote_log.append(&record).unwrap();
    }
    opened.vote_log.sync().unwrap();
    drop(opened);
    let read_voted_height = |disk: MemoryDisk| {
        let verifier = genesis.create_verifier().unwrap();
        let mut validator =
            StoppedValidator::open(StrictDisk(disk), &genesis, &verifier, MEMBER).unwrap();
        let report = validator.prepare(Digest([1; 32]), RECOVERY_MS, Height(0));
        report.unwrap().summary.voted_height
    };
    assert_eq!(read_voted_height(disk.take_snapshot()), Height(1));

    disk.fail_reads(FIRST_SEGMENT, offset, Errno::IO, u64::MAX);
    drop(start_validator(&disk, &genesis, Options::default()));
    disk.fail_reads(FIRST_SEGMENT, offset, Errno::IO, 0);
    assert_eq!(read_voted_height(disk), Height(1));
}
