//! Parsing a roster, a change file or a package never panics, and no edit keeps its authorization.

#![no_main]

use std::sync::LazyLock;

use morrow_crypto::GroupVerifier;
use morrow_dkg::{ChangeFile, FORMAT_VERSION, Roster, RosterFile};
use morrow_fuzz::apply_edits;
use morrow_fuzz::resharing::REFRESH;
use morrow_types::{Configuration, Package, encode};

static VERIFIER: LazyLock<GroupVerifier> =
    LazyLock::new(|| GroupVerifier::new(&REFRESH.genesis.threshold.get_group_key()).unwrap());

fn check_roster(edits: &[u8]) -> Option<()> {
    let original = RosterFile {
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
    let proposed = file.clone().verify(&REFRESH.genesis, &*VERIFIER).ok()?;
    proposed
        .resharing?
        .create_roster(&REFRESH.package.approvals)
        .ok()?;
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

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    if let Some((selector, edits)) = bytes.split_first() {
        let check_input = [check_roster, check_change, check_package][usize::from(selector % 3)];
        assert!(check_input(edits).is_some() || !edits.is_empty());
    }
});
