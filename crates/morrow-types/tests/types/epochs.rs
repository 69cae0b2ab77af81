//! Which changes a network accepts, and what stays valid across epochs.

use std::sync::Arc;

use morrow_crypto::{
    Bls, Dealing, Digest, KeySet, PublicShare, ShareSigner, Signer, SigningKey, deal_keys,
};
use morrow_types::{
    AdminSignature, CertifiedHeader, Change, ChangeError, ClockState, Configuration,
    DEFAULT_DATA_BUDGET, EpochMember, EpochRecord, Evidence, EvidenceError, Genesis, Handover,
    Height, LanePolicy, LaneSettings, LogHeader, MAX_EPOCH, MemberCards, MemberId, Package,
    Parameters, SkipList, Subject, ValidatorIndex, View, Vote, encode, get_base_index,
    get_first_index, get_index_epoch, hash_lane_indexes,
};

use crate::fixture::Fixture;

const CARDS: MemberCards = MemberCards {
    current: PublicShare([1; 48]),
    next: PublicShare([2; 48]),
};

/// Member 4 replaces member 0, so that every index shifts.
struct Replacement {
    current: Configuration,
    next: Configuration,
    dealing: Dealing,
    keys: Vec<SigningKey>,
}

impl Replacement {
    fn new() -> Self {
        let (genesis, secrets) = Genesis::deal::<Bls>(4, 3, Parameters::default(), [1; 32]);
        let (current, mut keys) = (Configuration::from_genesis(&genesis), secrets.identities);
        keys.push(SigningKey::from_seed([4; 32]));
        let (mut change, identity) = (current.create_change(), keys[4].public_key());
        change.members.remove(0);
        change.members[1].lane = LanePolicy {
            weight: 3,
            max_bytes_per_second: Some(1 << 20),
        };
        change.members.push(EpochMember {
            id: MemberId(4),
            name: "joiner".to_owned(),
            identity,
            admin_key: identity,
            lane: LanePolicy::default(),
        });
        change.next_member_id = MemberId(5);
        change.set_fresh_key(vec![CARDS; 4]);
        let dealing = deal_keys::<Bls>(4, 3, [2; 32]);
        let next = Configuration {
            change,
            threshold: dealing.public.clone(),
        };
        Self {
            current,
            next,
            dealing,
            keys,
        }
    }

    fn sign_message(&self, signers: &[u16], message: Vec<u8>) -> Vec<AdminSignature> {
        let sign_as = |&id: &u16| AdminSignature {
            member: MemberId(id),
            signature: self.keys[usize::from(id)].sign(&message),
        };
        signers.iter().map(sign_as).collect()
    }

    fn sign_package(&self, next: Configuration) -> Package {
        Package {
            cards_digest: Digest::ZERO,
            approvals: self
                .sign_message(&[1, 2, 3], next.change.get_approval_message(Digest::ZERO)),
            readiness: self.sign_message(&[1, 2, 3, 4], next.get_readiness_message()),
            skip_list: SkipList::default(),
            configuration: Arc::new(next),
        }
    }

    fn assert_refused(&self, package: &Package, expected: &str) {
        let error = package.verify(&self.current).unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    }
}

type Case<T> = (fn(&mut T), &'static str);

#[test]
fn package_needs_a_quorum_of_distinct_signers_from_each_epoch() {
    let replacement = Replacement::new();
    let valid = replacement.sign_package(replacement.next.clone());
    assert_eq!(valid.verify(&replacement.current), Ok(()));
    let cases: [Case<Package>; 6] = [
        (
            |package| package.approvals.truncate(2),
            "2 approval signatures",
        ),
        (
            |package| package.readiness.truncate(2),
            "2 readiness signatures",
        ),
        (
            |package| package.approvals[2] = package.approvals[0],
            "approval signature of member 1",
        ),
        (
            |package| package.readiness.clone_from(&package.approvals),
            "readiness signature of member 1",
        ),
        (
            |package| package.approvals[0].member = MemberId(4),
            "approval signature of member 4",
        ),
        (
            |package| {
                Arc::make_mut(&mut package.configuration)
                    .change
                    .activation_ms += 1
            },
            "approval signature",
        ),
    ];
    for (alter, expected) in cases {
        let mut package = valid.clone();
        alter(&mut package);
        replacement.assert_refused(&package, expected);
    }
    assert!(matches!(
        valid.verify(&replacement.next),
        Err(ChangeError::WrongEpoch { .. })
    ));
}

#[test]
fn quorum_cannot_approve_a_change_that_breaks_a_rule() {
    let replacement = Replacement::new();
    let cases: [Case<Change>; 18] = [
        (
            |change| change.set_data_budget(0),
            "data_budget_bytes_per_second is 0",
        ),
        (|change| change.format_version = 1, "format_version is 1"),
        (
            |change| change.data_budget_bytes_per_second = None,
            "no data_budget",
        ),
        (
            |change| (change.key, change.format_version) = (None, 2),
            "is a resharing",
        ),
        (
            |change| change.key.as_mut().unwrap().first_epoch = 0,
            "key.first_epoch is 0",
        ),
        (
            |change| change.set_fresh_key(vec![CARDS; 3]),
            "card count is 3",
        ),
        (|change| change.parent = Digest::ZERO, "parent"),
        (|change| change.network = Digest::ZERO, "network"),
        (
            |change| change.parameters.transfer_lifetime_ms += 1,
            "transfer_lifetime_ms",
        ),
        (
            |change| change.parameters.block_interval_ms = 0,
            "block_interval_ms",
        ),
        (|change| change.protocol_version = 2, "protocol_version"),
        (
            |change| change.replaces_shares = false,
            "needs a fresh group key",
        ),
        (|change| change.members.swap(0, 1), "member id 1"),
        (|change| change.members[3].id = MemberId(5), "member id 5"),
        (|change| change.members.truncate(3), "member count"),
        (
            |change| change.members[3].admin_key = change.members[0].identity,
            "more than one member",
        ),
        (|change| change.members[0].lane.weight = 0, "lane weight"),
        (
            |change| {
                (
                    change.members[2].id,
                    change.members[3].id,
                    change.next_member_id,
                ) = (MemberId(4), MemberId(5), MemberId(6))
            },
            "removes 2 members",
        ),
    ];
    for (alter, expected) in cases {
        let mut next = replacement.next.clone();
        alter(&mut next.change);
        replacement.assert_refused(&replacement.sign_package(next), expected);
    }
    for (threshold, expected) in [
        (load_resharing().threshold, "has the current one"),
        (deal_keys::<Bls>(4, 2, [1; 32]).public, "threshold is 2"),
        (replacement.current.threshold.clone(), "has the current one"),
    ] {
        let change = replacement.next.change.clone();
        replacement.assert_refused(
            &replacement.sign_package(Configuration { change, threshold }),
            expected,
        );
    }
}

#[test]
fn only_a_quorum_can_skip_a_member_that_is_not_ready() {
    let replacement = Replacement::new();
    let skip_members = |members: &[u16], signers: &[u16]| {
        let mut package = replacement.sign_package(replacement.next.clone());
        package.readiness.truncate(3);
        let members = Vec::from_iter(members.iter().copied().map(MemberId));
        let signatures =
            replacement.sign_message(signers, replacement.next.get_skip_message(&members));
        package.skip_list = SkipList {
            members,
            signatures,
        };
        package
    };
    assert_eq!(
        skip_members(&[4], &[1, 2, 3]).verify(&replacement.current),
        Ok(())
    );
    let mut altered = skip_members(&[3], &[1, 2, 3]);
    altered.skip_list.members = vec![MemberId(4)];
    for (package, expected) in [
        (skip_members(&[], &[]), "member 4 has not signed"),
        (skip_members(&[3], &[1, 2, 3]), "member 4 has not signed"),
        (skip_members(&[4], &[2, 3]), "2 skip signatures"),
        (
            skip_members(&[3, 4], &[1, 2, 3]),
            "skipped member count is 2",
        ),
        (skip_members(&[0], &[1, 2, 3]), "names member 0"),
        (altered, "skip signature of member 1"),
    ] {
        replacement.assert_refused(&package, expected);
    }
}

#[test]
fn key_has_the_safe_quorum_that_the_admins_approved() {
    let mut replacement = Replacement::new();
    let (genesis, secrets) = Genesis::deal::<Bls>(6, 5, Parameters::default(), [1; 32]);
    (replacement.current, replacement.keys) =
        (Configuration::from_genesis(&genesis), secrets.identities);
    let mut change = replacement.current.create_change();
    assert_eq!(change.set_quorum(4), Err(ChangeError::FreshKeyRequired));
    change.set_fresh_key(vec![CARDS; 6]);
    let mut create_package = |quorum, key_quorum, approval_count| {
        change.set_quorum(quorum).unwrap();
        let threshold = deal_keys::<Bls>(6, key_quorum, [2; 32]).public;
        let next = Configuration {
            change: change.clone(),
            threshold,
        };
        let signers = [0, 1, 2, 3, 4, 5];
        Package {
            cards_digest: Digest::ZERO,
            approvals: replacement.sign_message(
                &signers[..approval_count],
                change.get_approval_message(Digest::ZERO),
            ),
            readiness: replacement.sign_message(&signers, next.get_readiness_message()),
            skip_list: SkipList::default(),
            configuration: Arc::new(next),
        }
    };
    assert_eq!(create_package(4, 4, 5).verify(&replacement.current), Ok(()));
    replacement.assert_refused(&create_package(4, 4, 4), "expected at least 5");
    replacement.assert_refused(&create_package(5, 4, 5), "threshold is 4, expected 5");
    replacement.assert_refused(&create_package(3, 3, 5), "quorum is 3, expected 4 to 5");
}

#[test]
fn growth_must_keep_a_correct_holder_of_every_block() {
    let Replacement { current, next, .. } = Replacement::new();
    let mut change = next.change;
    let results = [5, 6, 7].map(|id| {
        let identity = SigningKey::from_seed([id; 32]).public_key();
        change.members.push(EpochMember {
            id: MemberId(id.into()),
            identity,
            admin_key: identity,
            ..change.members[3].clone()
        });
        change.next_member_id = change.next_member_id.plus(1);
        change.set_fresh_key(vec![CARDS; change.members.len()]);
        current.validate_change(&change)
    });
    let error = ChangeError::TooFewBlockHolders {
        holder_count: 2,
        fault_count: 2,
    };
    assert_eq!(results, [Ok(()), Ok(()), Err(error)]);
}

#[test]
fn lane_settings_of_genesis_define_epoch_0_and_carry_over() {
    let (genesis, _) = Genesis::deal::<Bls>(4, 3, Parameters::default(), [1; 32]);
    assert_eq!(
        Configuration::from_genesis(&genesis)
            .change
            .get_data_budget(),
        DEFAULT_DATA_BUDGET
    );
    assert!(!genesis.to_json().contains("lanes"));
    let mut genesis = genesis.with_lanes(Some(LaneSettings {
        data_budget_bytes_per_second: 7_000_000,
        weights: vec![1, 20, 1, 1],
    }));
    assert_eq!(Genesis::parse(&genesis.to_json()).unwrap().0, genesis);
    let change = Configuration::from_genesis(&genesis).create_change();
    assert_eq!(
        (change.get_data_budget(), change.members[1].lane.weight),
        (7_000_000, 20)
    );
    assert_eq!(
        borsh::from_slice::<Change>(&encode(&change)).unwrap(),
        change
    );
    genesis.format_version = 1;
    assert!(Genesis::parse(&genesis.to_json()).is_err());
}

#[test]
fn epoch_record_without_a_skip_list_decodes() {
    let replacement = Replacement::new();
    let package = replacement.sign_package(replacement.next.clone());
    let old_bytes = encode(&(
        0u8,
        &package.configuration,
        package.cards_digest,
        &package.approvals,
        &package.readiness,
    ));
    let record = EpochRecord::Package(Arc::new(package));
    for bytes in [old_bytes, encode(&record)] {
        assert_eq!(borsh::from_slice::<EpochRecord>(&bytes).unwrap(), record);
    }
}

#[test]
fn honest_vote_is_evidence_in_no_epoch() {
    let (
        fixture,
        Replacement {
            next,
            dealing,
            keys,
            ..
        },
    ) = (Fixture::new(), Replacement::new());
    let subject = Subject::Stored {
        height: Height(9),
        header: Digest::ZERO,
    };
    // After a refresh, the index and the identity are those of genesis, and only the share differs.
    let signer = ShareSigner::<Bls>::new(&next.threshold, 1, &dealing.shares[1], &keys[1]);
    let shares = Arc::new(
        signer
            .unwrap()
            .with_epoch(1)
            .sign(&subject.to_vote_statement(&fixture.network)),
    );
    let signer = ValidatorIndex(1);
    let evidence = Evidence::InvalidShare {
        signer,
        vote: Vote { subject, shares },
    };
    let verify = |threshold, epoch| {
        let keys = KeySet::<Bls>::new(threshold, &fixture.genesis.get_identities());
        evidence.verify(&fixture.network, &keys.unwrap().with_epoch(epoch))
    };
    assert_eq!(
        verify(&next.threshold, 1),
        Err(EvidenceError::ValidShares(signer))
    );
    for epoch in [0, 2] {
        assert_eq!(
            verify(&fixture.genesis.threshold, epoch),
            Err(EvidenceError::NotSigned(signer))
        );
    }
}

#[test]
fn handover_binds_its_configuration_and_its_lanes() {
    let (fixture, configuration) = (Fixture::new(), Arc::new(Replacement::new().next));
    let lane_indexes = vec![get_base_index(1); 4];
    let header = LogHeader {
        height: Height(9),
        view: View::from_epoch(1),
        timestamp_ms: 1,
        proposal: configuration.compute_digest(),
        previous: Digest::ZERO,
        first_sequence: 1,
        transfer_count: 0,
        transfer_bytes: 0,
        transfers_root: Digest::ZERO,
        lanes_digest: hash_lane_indexes(&lane_indexes),
    };
    let certificate = fixture.certify(header.to_subject()).signature.vote;
    let valid = Handover {
        certified: CertifiedHeader {
            header,
            certificate,
        },
        lane_indexes,
        configuration,
        earlier_links: Vec::new(),
    };
    assert_eq!(valid.verify(&fixture.network, &fixture.keys), Ok(()));
    let alterations: [fn(&mut Handover); 3] = [
        |handover| handover.lane_indexes.push(0),
        |handover| handover.certified.header.height = Height(8),
        |handover| Arc::make_mut(&mut handover.configuration).change.epoch = 2,
    ];
    for alter in alterations {
        let mut handover = valid.clone();
        alter(&mut handover);
        assert_eq!(
            handover.verify(&fixture.network, &fixture.keys),
            Err(ChangeError::InvalidHandover)
        );
    }
}

/// The Python client's tests decode the same file.
const RESHARING_BYTES: &[u8] = include_bytes!("../configuration-v1.bin");

fn load_resharing() -> Configuration {
    borsh::from_slice(RESHARING_BYTES).unwrap()
}

#[test]
fn resharing_has_the_pinned_encoding() {
    let Replacement { current, next, .. } = Replacement::new();
    let resharing = load_resharing();
    let expected = Change {
        format_version: 1,
        data_budget_bytes_per_second: None,
        key: None,
        ..next.change
    };
    assert_eq!(resharing.change, expected);
    assert_eq!(
        resharing.threshold.get_group_key(),
        current.threshold.get_group_key()
    );
    assert_eq!(encode(&resharing), RESHARING_BYTES);
}

#[test]
fn change_of_parameters_keeps_the_key_and_the_cards() {
    let mut replacement = Replacement::new();
    replacement.current = replacement.next.clone();
    let mut next = replacement.current.clone();
    next.change = next.create_change();
    next.change.protocol_version += 1;
    assert_eq!(
        replacement
            .sign_package(next.clone())
            .verify(&replacement.current),
        Ok(())
    );
    next.threshold = deal_keys::<Bls>(4, 3, [9; 32]).public;
    replacement.assert_refused(
        &replacement.sign_package(next.clone()),
        "other threshold keys",
    );
    next.change.key.as_mut().unwrap().cards[0].next = CARDS.current;
    replacement.assert_refused(&replacement.sign_package(next), "needs a fresh group key");
}

#[test]
fn genesis_alone_finds_the_clock_state_behind_any_number_of_lanes() {
    let (network, mut clock) = (Fixture::new().network, ClockState::default());
    clock.lag_ms = 5;
    for (epoch, lane_count) in [(0, 4), (1, 4), (1, 30), (MAX_EPOCH, 300)] {
        let mut words = vec![get_base_index(epoch); lane_count];
        assert_eq!(ClockState::decode(&network, &words), ClockState::default());
        clock.encode(&mut words);
        assert_eq!(ClockState::decode(&network, &words), clock);
        let last_view = View::from_epoch(epoch + 1).minus(1);
        assert_eq!(get_index_epoch(get_first_index(last_view)), epoch);
    }
}
