//! A height selects the only generation and key that can certify it.

use std::sync::Arc;

use morrow_crypto::{Bls, Dealing, Digest, deal_keys};
use morrow_types::{
    CertifiedHeader, Configuration, Genesis, Handover, Height, KeptSegment, LogHeader, LogVerifier,
    Network, ProofError, TrustError, TrustRow, TrustTable, View, encode, hash_lane_indexes,
};

use crate::fixture::{CREATED_MS, Fixture};

/// Key 1 is that of genesis.
fn deal_key(seed: u8) -> Dealing {
    deal_keys::<Bls>(4, 3, [seed; 32])
}

fn create_header(height: u64, epoch: u64) -> LogHeader {
    LogHeader {
        height: Height(height),
        view: View::from_epoch(epoch),
        timestamp_ms: CREATED_MS + height,
        ..Fixture::new().create_block(0).certified.header
    }
}

fn certify_header(header: LogHeader, generation: Digest, key_seed: u8) -> CertifiedHeader {
    let network = Network {
        generation,
        ..Fixture::new().network
    };
    let statement = header.to_subject().to_certificate_statement(&network);
    let certificate = deal_key(key_seed).sign(&statement.vote);
    CertifiedHeader {
        header,
        certificate,
    }
}

/// Signs with the key of genesis.
fn certify_handover(configuration: Configuration, height: u64) -> Handover {
    let header = LogHeader {
        proposal: configuration.compute_digest(),
        lanes_digest: hash_lane_indexes(&[]),
        ..create_header(height, configuration.change.epoch)
    };
    Handover {
        certified: certify_header(header, configuration.change.network, 1),
        lane_indexes: Vec::new(),
        earlier_links: Vec::new(),
        configuration: Arc::new(configuration),
    }
}

/// Each of `handovers` is a height and a key seed. Their epochs count from 1.
fn create_table(handovers: &[(u64, u8)]) -> TrustTable {
    let mut table = Fixture::new().genesis.to_trust_table().unwrap();
    for (&(height, seed), epoch) in handovers.iter().zip(1..) {
        let key = deal_key(seed).public.get_group_key();
        assert_eq!(table.add_key(&create_header(height, epoch), key), Ok(true));
    }
    table
}

/// `number` is the byte that fills the generation id, and the generation's minimum timestamp.
fn create_generation_row(table: &TrustTable, kept_height: u64, number: u8) -> TrustRow {
    let kept_row = table.get_row(Height(kept_height + 1));
    TrustRow {
        first_height: Height(kept_height + 1),
        generation: Digest([number; 32]),
        epoch: table.get_last_row().epoch + 1,
        handover_ms: CREATED_MS + 1000,
        min_timestamp_ms: number.into(),
        ..kept_row.clone()
    }
}

fn add_generation(mut table: TrustTable, kept_height: u64, number: u8) -> TrustTable {
    let row = create_generation_row(&table, kept_height, number);
    assert_eq!(table.add_generation(row.clone()), Ok(true));
    assert_eq!(table.add_generation(row), Ok(false));
    table
}

#[test]
fn each_height_verifies_under_exactly_one_generation_and_key() {
    let table = add_generation(create_table(&[(10, 2), (30, 3)]), 20, 7);
    let (first, second) = (table.get_network_id(), table.get_generation());
    assert_eq!(
        (table.get_generation_number(), table.get_kept_height()),
        (1, Height(20))
    );
    let verifier = LogVerifier::new(table).unwrap();
    for (height, expected) in [
        (1, (first, 1)),
        (10, (first, 1)),
        (11, (first, 2)),
        (20, (first, 2)),
        (21, (second, 2)),
        (31, (second, 2)),
    ] {
        for (generation, seed) in [first, second]
            .into_iter()
            .flat_map(|it| [(it, 1), (it, 2), (it, 3)])
        {
            let certified = certify_header(create_header(height, 0), generation, seed);
            let is_valid = verifier.verify_certified(&certified).is_ok();
            assert_eq!(
                is_valid,
                (generation, seed) == expected,
                "height {height}, key {seed}"
            );
        }
    }
}

#[test]
fn only_a_later_epoch_in_the_last_row_can_have_an_unknown_key() {
    let table = create_table(&[(10, 2)]);
    let (id, verifier) = (table.get_network_id(), LogVerifier::new(table).unwrap());
    let verify_header = |height, epoch| {
        verifier.verify_certified(&certify_header(create_header(height, epoch), id, 3))
    };
    let (height, epoch) = (Height(20), 2);
    assert_eq!(
        verify_header(20, 2),
        Err(ProofError::UnknownKey { height, epoch })
    );
    assert_eq!(
        verify_header(20, 1),
        Err(ProofError::InvalidCertificate(height))
    );
    assert_eq!(
        verify_header(5, 2),
        Err(ProofError::InvalidCertificate(Height(5)))
    );
}

#[test]
fn retired_key_certifies_no_other_members_and_no_later_epoch() {
    let (table, fixture) = (create_table(&[(10, 2)]), Fixture::new());
    let verifier = LogVerifier::new(table.clone()).unwrap();
    for (height, epoch, seed) in [
        (10, 1, 2),
        (10, 1, 3),
        (5, 1, 1),
        (5, 2, 1),
        (5, 2, 3),
        (20, 2, 3),
    ] {
        let mut configuration = Configuration::from_genesis(&fixture.genesis);
        (configuration.change.epoch, configuration.threshold) = (epoch, deal_key(seed).public);
        let handover = certify_handover(configuration, height);
        assert_eq!(handover.verify(&fixture.network, &fixture.keys), Ok(()));
        assert!(
            verifier.add_handover(&handover).is_err(),
            "{height}, {epoch}, {seed}"
        );
    }
    assert_eq!(verifier.get_table(), table);
}

#[test]
fn rows_change_neither_the_network_id_nor_the_transfer_domain() {
    let Fixture {
        genesis, network, ..
    } = Fixture::new();
    assert!(!genesis.to_json().contains("trust"));
    let table = add_generation(create_table(&[(10, 2)]), 20, 7);
    let updated = genesis.clone().with_trust_table(&table);
    assert_eq!(encode(&updated), encode(&genesis));
    let next = updated.to_network();
    assert_eq!(
        (next.id, next.get_transfer_domain()),
        (network.id, network.get_transfer_domain())
    );
    assert_ne!(next.get_domain("kind"), network.get_domain("kind"));
    assert_eq!(
        Genesis::parse(&updated.to_json()).unwrap().1.get_table(),
        table
    );
}

#[test]
fn genesis_with_misordered_rows_is_refused() {
    let mut genesis = Fixture::new()
        .genesis
        .with_trust_table(&create_table(&[(10, 2), (30, 3)]));
    genesis.trust.reverse();
    let error = Genesis::parse(&genesis.to_json()).unwrap_err().to_string();
    assert!(
        error.contains("first_height 11 has an invalid first_height"),
        "{error}"
    );
}

#[test]
fn merge_adopts_only_a_later_table_and_refuses_a_conflict() {
    let (short, long) = (create_table(&[(10, 2)]), create_table(&[(10, 2), (30, 3)]));
    let siblings = [
        add_generation(long.clone(), 20, 7),
        add_generation(long.clone(), 5, 8),
    ];
    let tables = [
        short.clone(),
        long.clone(),
        siblings[0].clone(),
        siblings[1].clone(),
    ];
    for (index, earlier) in tables.iter().enumerate() {
        for later in &tables[index + 1..] {
            let mut merged = earlier.clone();
            assert_eq!(
                (merged.merge(later), merged.merge(earlier)),
                (Ok(true), Ok(false))
            );
            assert_eq!(merged, *later);
        }
    }
    let result = short.clone().merge(&create_table(&[(12, 2), (30, 3)]));
    assert_eq!(result, Err(TrustError::ConflictingKey(Height(11))));
    assert_eq!(long.find_generation_change(&siblings[0]), Some(Height(21)));
    assert_eq!(
        siblings[0].find_generation_change(&siblings[1]),
        Some(Height(6))
    );
    assert_eq!(long.find_generation_change(&short), None);
}

#[test]
fn kept_segments_exclude_the_blocks_that_an_earlier_release_has_abandoned() {
    let mut table = create_table(&[]);
    let mut row = create_generation_row(&table, 20, 7);
    let (first, last) = (
        (&create_header(1, 0)).into(),
        (&create_header(20, 0)).into(),
    );
    row.kept_segments.push(KeptSegment { first, last });
    table.add_generation(row).unwrap();
    let (id, verifier) = (table.get_network_id(), LogVerifier::new(table).unwrap());
    let kept = create_header(15, 0);
    let abandoned = LogHeader {
        timestamp_ms: CREATED_MS + 21,
        ..kept
    };
    let results = [kept, abandoned].map(|it| verifier.verify_certified(&certify_header(it, id, 1)));
    assert_eq!(results, [Ok(()), Err(ProofError::Withdrawn(Height(15)))]);
}

#[test]
fn retired_key_certifies_no_time_after_its_handover() {
    let table = create_table(&[(10, 2)]);
    let (id, verifier) = (table.get_network_id(), LogVerifier::new(table).unwrap());
    let results = [10, 11].map(|offset_ms| {
        let header = LogHeader {
            timestamp_ms: CREATED_MS + offset_ms,
            ..create_header(5, 0)
        };
        verifier.verify_certified(&certify_header(header, id, 1))
    });
    assert_eq!(results, [Ok(()), Err(ProofError::Withdrawn(Height(5)))]);
}

/// Such a handover could name any members, and so make a validator erase its fresh share.
#[test]
fn stolen_key_certifies_no_handover_into_the_epoch_of_the_next_generation() {
    let (mut table, fixture) = (create_table(&[]), Fixture::new());
    let row = TrustRow {
        group_key: deal_key(2).public.get_group_key(),
        ..create_generation_row(&table, 20, 7)
    };
    let mut configuration = Configuration::from_genesis(&fixture.genesis);
    configuration.change.epoch = row.epoch;
    table.add_generation(row).unwrap();
    let handover = certify_handover(configuration, 5);
    let result = LogVerifier::new(table).unwrap().add_handover(&handover);
    assert!(result.is_err(), "{result:?}");
}
