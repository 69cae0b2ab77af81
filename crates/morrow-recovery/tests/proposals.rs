//! What members do with the documents of a hostile proposer.

use std::sync::Arc;

use morrow_crypto::{Digest, Model};
use morrow_recovery::*;
use morrow_storage::{MemoryDisk, UnopenedDirectory, VoteLog};
use morrow_types::*;

const NOW_MS: u64 = 1_800_000_000_000;

/// Four prepared members without blocks, and the honest proposal.
struct Fixture {
    genesis: Genesis,
    keys: DevelopmentKeys,
    disks: [MemoryDisk; 4],
    generation: Generation,
}

fn create_verifier(genesis: &Genesis) -> LogVerifier {
    LogVerifier::for_curve::<Model>(genesis.to_trust_table().unwrap()).unwrap()
}

impl Fixture {
    fn new() -> Self {
        Self::with_genesis(|_| ())
    }

    fn with_genesis(edit: fn(&mut Genesis)) -> Self {
        let (mut genesis, keys) = Genesis::deal::<Model>(4, 3, Parameters::default(), [7; 32]);
        edit(&mut genesis);
        let (verifier, disks) = (
            create_verifier(&genesis),
            [(); 4].map(|()| MemoryDisk::new()),
        );
        let reports = Vec::from_iter((0..).zip(&disks).map(|(id, disk)| {
            let validator = StoppedValidator::open(disk.clone(), &genesis, &verifier, MemberId(id));
            validator
                .unwrap()
                .prepare(Digest([id as u8 + 1; 32]), NOW_MS, Height(0))
                .unwrap()
        }));
        let options = ProposalOptions::default();
        let generation =
            propose_generation(&genesis, &verifier, &reports, &options, NOW_MS).unwrap();
        Self {
            genesis,
            keys,
            disks,
            generation,
        }
    }

    fn check_proposal(&self, generation: &Generation) -> Result<(), RecoveryError> {
        self.check_proposal_at(generation, NOW_MS)
    }

    fn check_proposal_at(&self, generation: &Generation, now_ms: u64) -> Result<(), RecoveryError> {
        let (disk, verifier) = (self.disks[0].clone(), create_verifier(&self.genesis));
        StoppedValidator::open(disk, &self.genesis, &verifier, MemberId(0))?.check_proposal(
            generation,
            Consent::default(),
            now_ms,
        )
    }

    /// Each of `signers` is a claimed member and the index of the key that signs for it.
    fn extend_genesis(&self, signers: &[(u16, usize)]) -> Result<Genesis, GenerationError> {
        let message = self.generation.get_approval_message();
        let approvals = signers.iter().map(|&(member, index)| AdminSignature {
            member: MemberId(member),
            signature: self.keys.identities[index].sign(&message),
        });
        let signed = SignedGeneration {
            generation: self.generation.clone(),
            approvals: approvals.collect(),
        };
        self.genesis
            .with_generation(signed, &create_verifier(&self.genesis))
    }
}

fn make_production(genesis: &mut Genesis) {
    genesis.key_origin = KeyOrigin::Ceremony;
    genesis.validators[0].name = "bank".to_owned();
}

fn get_change(generation: &mut Generation) -> &mut Change {
    &mut Arc::make_mut(&mut generation.configuration).change
}

#[test]
fn member_refuses_each_altered_field() {
    type Edit = fn(&mut Generation);
    let fixture = Fixture::new();
    let cases: [(Edit, &str); 11] = [
        (|it| it.format_version += 1, "format_version"),
        (|it| it.parent = Digest::ZERO, "follows generation"),
        (|it| it.min_timestamp_ms -= 60_000, "check the clocks"),
        (|it| it.min_timestamp_ms += 60_000, "check the clocks"),
        (|it| it.reports[0].nonce = Digest::ZERO, "current report"),
        (|it| _ = it.reports.remove(0), "current report"),
        (|it| it.reports.truncate(2), "reports is invalid"),
        (|it| it.reports[1] = it.reports[0], "reports is invalid"),
        (
            |it| get_change(it).epoch = MAX_EPOCH,
            "configuration is neither",
        ),
        (
            |it| get_change(it).members[1].admin_key.0[0] ^= 1,
            "configuration is neither",
        ),
        (
            |it| get_change(it).parameters.transfer_lifetime_ms += 1,
            "configuration is neither",
        ),
    ];
    for (edit, expected) in cases {
        let mut generation = fixture.generation.clone();
        edit(&mut generation);
        let error = fixture.check_proposal(&generation).unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    }
    fixture.check_proposal(&fixture.generation).unwrap();
}

#[test]
fn installation_needs_a_quorum_of_distinct_admins() {
    let fixture = Fixture::new();
    for signers in [
        &[(0, 0), (1, 1)][..],
        &[(0, 0), (1, 1), (1, 1)],
        &[(0, 0), (1, 1), (2, 1)],
    ] {
        let expected = GenerationError::TooFewApprovals {
            count: 2,
            quorum: 3,
        };
        assert_eq!(fixture.extend_genesis(signers), Err(expected));
    }
    let network = fixture
        .extend_genesis(&[(0, 0), (1, 1), (3, 3)])
        .unwrap()
        .to_network();
    assert_eq!(network.id, fixture.genesis.to_network().id);
    assert_eq!(network.generation, fixture.generation.compute_id());
}

#[test]
fn only_the_original_vote_log_of_a_consenting_member_starts_intact() {
    for (is_copy, has_consent) in [(false, true), (true, true), (false, false)] {
        let fixture = Fixture::new();
        let genesis = fixture.extend_genesis(&[(1, 1), (2, 2), (3, 3)]).unwrap();
        let (disk, verifier, member) = (&fixture.disks[0], create_verifier(&genesis), MemberId(0));
        if is_copy {
            VoteLog::mark_lost(disk.clone()).unwrap();
        }
        if has_consent {
            StoppedValidator::accept_generation(
                disk.clone(),
                &genesis,
                &verifier,
                member,
                Consent::default(),
            )
            .unwrap();
        }
        enter_generation(disk.clone(), &genesis, &verifier, member.to_address()).unwrap();
        let directory =
            UnopenedDirectory::new(disk.clone(), &genesis.to_network(), member.to_address());
        let is_intact = directory
            .read_vote_log()
            .unwrap()
            .contains(&LogRecord::VoteFloor(Some(View(0))));
        assert_eq!(is_intact, !is_copy && has_consent);
    }
}

#[test]
fn catch_up_after_an_interrupted_installation_withdraws_the_consent() {
    let fixture = Fixture::new();
    let genesis = fixture.extend_genesis(&[(1, 1), (2, 2), (3, 3)]).unwrap();
    let (disk, verifier, member) = (&fixture.disks[0], create_verifier(&genesis), MemberId(0));
    StoppedValidator::accept_generation(
        disk.clone(),
        &genesis,
        &verifier,
        member,
        Consent::default(),
    )
    .unwrap();
    let verifier = create_verifier(&fixture.genesis);
    let mut validator =
        StoppedValidator::open(disk.clone(), &fixture.genesis, &verifier, member).unwrap();
    validator.prepare(Digest::ZERO, NOW_MS, Height(5)).unwrap();
    let directory =
        UnopenedDirectory::new(disk.clone(), &genesis.to_network(), member.to_address());
    let end = GenerationEnd::find_latest(&directory.read_vote_log().unwrap());
    assert_eq!(end.unwrap().accepted_generation, None);
}

#[test]
fn production_member_approves_only_once_the_slot_of_its_preparation_has_ended() {
    let fixture = Fixture::with_genesis(make_production);
    let end_ms = NOW_MS + fixture.genesis.parameters.transfer_lifetime_ms + MAX_ID_LEAD_MS;
    let result = fixture.check_proposal_at(&fixture.generation, end_ms);
    assert!(
        matches!(result, Err(RecoveryError::UnexpiredIds { .. })),
        "{result:?}"
    );
    (fixture.check_proposal_at(&fixture.generation, end_ms + 60_000)).unwrap();
}

#[test]
fn preparation_under_a_clock_that_is_ahead_delays_the_approval_only_by_one_wait() {
    const CORRECT_MS: u64 = NOW_MS - 365 * 86_400_000;
    let mut fixture = Fixture::with_genesis(make_production);
    fixture.generation.min_timestamp_ms = CORRECT_MS;
    let result = fixture.check_proposal_at(&fixture.generation, CORRECT_MS);
    let Err(RecoveryError::UnexpiredIds { remaining_seconds }) = result else {
        panic!("{result:?}");
    };
    assert!(
        (300..400).contains(&remaining_seconds),
        "{remaining_seconds}"
    );
    (fixture.check_proposal_at(&fixture.generation, CORRECT_MS + 1000 * remaining_seconds))
        .unwrap();
}

#[test]
fn approvals_by_invented_admin_keys_do_not_count() {
    let fixture = Fixture::new();
    let keys = [0, 1, 2, 3].map(|seed| morrow_crypto::SigningKey::from_seed([seed; 32]));
    let mut generation = fixture.generation.clone();
    for (member, key) in get_change(&mut generation).members.iter_mut().zip(&keys) {
        member.admin_key = key.public_key();
    }
    let approvals = Vec::from_iter((0..).zip(&keys).map(|(id, key)| AdminSignature {
        member: MemberId(id),
        signature: key.sign(&generation.get_approval_message()),
    }));
    let (signed, verifier) = (
        SignedGeneration {
            generation,
            approvals,
        },
        create_verifier(&fixture.genesis),
    );
    signed.verify().unwrap();
    let result = check_admins(&signed, &fixture.genesis, &verifier, None);
    assert!(
        matches!(result, Err(RecoveryError::UnknownAdmins)),
        "{result:?}"
    );
    check_admins(
        &signed,
        &fixture.genesis,
        &verifier,
        [&*signed.generation.configuration],
    )
    .unwrap();
}

#[test]
fn approval_under_a_slow_clock_does_not_shorten_the_wait() {
    let fixture = Fixture::with_genesis(make_production);
    (fixture.check_proposal_at(&fixture.generation, NOW_MS - 3_600_000)).unwrap_err();
    let result = fixture.check_proposal(&fixture.generation);
    assert!(
        matches!(result, Err(RecoveryError::UnexpiredIds { .. })),
        "{result:?}"
    );
}

#[test]
fn approval_of_a_later_sibling_voids_the_vote_log_for_the_earlier_one() {
    let fixture = Fixture::new();
    let genesis = fixture.extend_genesis(&[(1, 1), (2, 2), (3, 3)]).unwrap();
    let (disk, verifier, member) = (&fixture.disks[0], create_verifier(&genesis), MemberId(0));
    // This installation is interrupted before it replaces the genesis file.
    StoppedValidator::resume_installation(disk.clone(), &genesis, &verifier, member).unwrap();
    let later = Generation {
        min_timestamp_ms: fixture.generation.min_timestamp_ms + 1,
        ..fixture.generation.clone()
    };
    fixture.check_proposal(&later).unwrap();
    let parent_verifier = create_verifier(&fixture.genesis);
    let validator =
        StoppedValidator::open(disk.clone(), &fixture.genesis, &parent_verifier, member);
    validator.unwrap().record_approval(&later).unwrap();
    assert!(matches!(
        fixture.check_proposal(&fixture.generation),
        Err(RecoveryError::LaterApproval { lead_ms: 1 })
    ));

    StoppedValidator::resume_installation(disk.clone(), &genesis, &verifier, member).unwrap();
    enter_generation(disk.clone(), &genesis, &verifier, member.to_address()).unwrap();
    let directory =
        UnopenedDirectory::new(disk.clone(), &genesis.to_network(), member.to_address());
    let votes = directory.read_vote_log().unwrap();
    assert!(!votes.contains(&LogRecord::VoteFloor(Some(View(0)))));
}

#[test]
fn approval_under_a_clock_that_was_ahead_blocks_no_installation() {
    let fixture = Fixture::new();
    let (disk, member) = (&fixture.disks[0], MemberId(0));
    let misdated = Generation {
        min_timestamp_ms: NOW_MS + 3_600_000,
        ..fixture.generation.clone()
    };
    let verifier = create_verifier(&fixture.genesis);
    let validator = StoppedValidator::open(disk.clone(), &fixture.genesis, &verifier, member);
    validator.unwrap().record_approval(&misdated).unwrap();
    let genesis = fixture.extend_genesis(&[(1, 1), (2, 2), (3, 3)]).unwrap();
    let verifier = create_verifier(&genesis);
    let install_at = |installed_ms| {
        let consent = Consent {
            installed_ms,
            ..Consent::default()
        };
        StoppedValidator::accept_generation(disk.clone(), &genesis, &verifier, member, consent)
    };
    for installed_ms in [None, Some(NOW_MS - 3_600_000), Some(NOW_MS + 3_600_000)] {
        let result = install_at(installed_ms);
        assert!(matches!(result, Err(RecoveryError::LaterApproval { .. })));
    }
    install_at(Some(NOW_MS)).unwrap();
}

#[test]
fn installation_accepts_the_consent_for_blocks_that_are_already_abandoned() {
    let fixture = Fixture::new();
    let genesis = fixture.extend_genesis(&[(1, 1), (2, 2), (3, 3)]).unwrap();
    let (disk, verifier) = (fixture.disks[0].clone(), create_verifier(&genesis));
    let consent = Consent {
        abandoned_height: Some(Height(1000)),
        ..Consent::default()
    };
    StoppedValidator::accept_generation(disk, &genesis, &verifier, MemberId(0), consent).unwrap();
}
