//! Parsing a roster, a change file, a package or an archived handover never panics, and no edit
//! keeps its authorization.

#![no_main]

use std::sync::LazyLock;

use morrow_crypto::Digest;
use morrow_dkg::{ChangeFile, FORMAT_VERSION, Roster, RosterFile};
use morrow_fuzz::refresh::REFRESH;
use morrow_fuzz::{FIXTURE, apply_edits, sign_certificate};
use morrow_storage::ArchiveReader;
use morrow_types::{
    CertifiedHeader, Configuration, Handover, Height, LogHeader, LogVerifier, Package, View,
    encode, get_base_index, hash_lane_indexes,
};

static VERIFIER: LazyLock<LogVerifier> =
    LazyLock::new(|| LogVerifier::new(REFRESH.genesis.to_trust_table().unwrap()).unwrap());

static HANDOVER: LazyLock<Handover> = LazyLock::new(|| {
    let configuration = REFRESH.package.configuration.clone();
    let lane_indexes = vec![get_base_index(1); REFRESH.identities.len()];
    let header = LogHeader {
        height: Height(1),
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
    let certificate = sign_certificate(header.to_subject()).signature.vote;
    Handover {
        certified: CertifiedHeader {
            header,
            certificate,
        },
        lane_indexes,
        configuration,
        earlier_links: Vec::new(),
    }
});

fn check_roster(edits: &[u8]) -> Option<()> {
    let original = RosterFile {
        quorum: None,
        format_version: FORMAT_VERSION,
        lanes: None,
        parameters: REFRESH.genesis.parameters,
        members: REFRESH
            .file
            .cards
            .iter()
            .map(|card| card.keys.clone())
            .collect(),
    };
    let bytes = apply_edits(&serde_json::to_vec(&original).unwrap(), edits);
    let roster = Roster::new(serde_json::from_slice(&bytes).ok()?).ok()?;
    let is_unchanged = roster.get_file() == Some(&original);
    assert_eq!(
        roster.get_id() == Roster::new(original).unwrap().get_id(),
        is_unchanged
    );
    Some(())
}

fn check_change(edits: &[u8]) -> Option<()> {
    let bytes = apply_edits(&serde_json::to_vec(&REFRESH.file).unwrap(), edits);
    let file: ChangeFile = serde_json::from_slice(&bytes).ok()?;
    let proposed = file.clone().verify(&REFRESH.genesis, &VERIFIER).ok()?;
    proposed.create_roster(&REFRESH.package.approvals).ok()?;
    assert_eq!(file.change, REFRESH.file.change);
    assert!(
        file.cards
            .iter()
            .all(|card| REFRESH.file.cards.contains(card))
    );
    Some(())
}

fn check_package(edits: &[u8]) -> Option<()> {
    let package: Package =
        borsh::from_slice(&apply_edits(&encode(&REFRESH.package), edits)).ok()?;
    package
        .verify(&Configuration::from_genesis(&REFRESH.genesis))
        .ok()?;
    assert_eq!(package.configuration, REFRESH.package.configuration);
    Some(())
}

/// Edits the start of an archive of version 3, which lists its handovers before its blocks.
fn check_handover(edits: &[u8]) -> Option<()> {
    let header = (*b"MORROWAR", 3u32, FIXTURE.network.id, Height(1), Height(1));
    let bytes = apply_edits(&encode(&(header, vec![encode(&*HANDOVER)])), edits);
    let archive = ArchiveReader::new(bytes.as_slice(), &FIXTURE.network).ok()?;
    let handovers = archive.verify_handovers(&FIXTURE.network, &VERIFIER).ok()?;
    assert!(handovers.iter().all(|handover| **handover == *HANDOVER));
    handovers.first().map(drop)
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    if let Some((selector, edits)) = bytes.split_first() {
        let checks = [check_roster, check_change, check_package, check_handover];
        let check_input = checks[usize::from(*selector) % checks.len()];
        assert!(check_input(edits).is_some() || !edits.is_empty());
    }
});
