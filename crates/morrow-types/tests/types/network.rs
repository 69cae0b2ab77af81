//! Thresholds, id ranges, genesis checks and validator sets.

use std::collections::BTreeSet;

use morrow_types::{
    Genesis, GenesisError, IdAge, MAX_ID_LEAD_MS, MAX_VALIDATORS, MIN_VALIDATORS, Thresholds,
    ValidatorIndex, ValidatorSet, get_default_quorum, get_fault_count,
};
use proptest::prelude::*;

use crate::fixture::{CREATED_MS, Fixture};

#[test]
fn two_quorums_share_an_honest_validator_at_every_size() {
    for count in MIN_VALIDATORS..=MAX_VALIDATORS {
        let fault_count = get_fault_count(count);
        for quorum in 0..=count + 1 {
            let expected = 2 * quorum > count + fault_count && quorum + fault_count <= count;
            let result = Thresholds::new(count, quorum);
            assert_eq!(result.is_ok(), expected, "count={count} quorum={quorum}");
            if let Ok(thresholds) = result {
                assert!(thresholds.get_amplification_threshold() <= quorum);
                let holder_count = thresholds.get_availability_threshold() - fault_count;
                assert!(
                    3 * holder_count > count - fault_count,
                    "count={count} quorum={quorum}"
                );
            }
        }
    }
    assert_eq!((get_fault_count(150), get_default_quorum(150)), (49, 101));
    let count_faults = |quorum| Thresholds::new(150, quorum).unwrap().get_fork_threshold();
    assert_eq!([100, 101].map(count_faults), [50, 52]);
}

#[test]
fn the_range_of_an_id_is_inclusive_and_inside_the_window() {
    let network = Fixture::new().network;
    let first_ms = CREATED_MS - MAX_ID_LEAD_MS;
    let last_ms = CREATED_MS + network.parameters.transfer_lifetime_ms;
    let ages = [first_ms - 1, first_ms, last_ms, last_ms + 1]
        .map(|timestamp_ms| network.get_id_age(CREATED_MS, timestamp_ms));
    assert_eq!(
        ages,
        [
            IdAge::TooEarly,
            IdAge::Current,
            IdAge::Current,
            IdAge::Expired
        ]
    );
    assert_eq!(network.get_window_start_ms(last_ms), first_ms);
    assert_eq!(network.get_id_age(0, 0), IdAge::Current);
    assert_eq!(network.get_id_age(u64::MAX, u64::MAX), IdAge::Current);
}

#[test]
fn each_invalid_genesis_names_its_cause() {
    let fixture = Fixture::new();
    let validate = |change: fn(&mut Genesis)| {
        let mut genesis = fixture.genesis.clone();
        change(&mut genesis);
        genesis.validate(&fixture.keys)
    };
    let get_message = |change| validate(change).unwrap_err().to_string();
    assert_eq!(validate(|_| {}), Ok(()));
    assert_eq!(
        validate(|g| g.transcript.0[0] ^= 1),
        Err(GenesisError::InvalidInitialSeed)
    );
    assert!(get_message(|g| g.format_version = 2).contains("format_version"));
    assert!(get_message(|g| g.validators.truncate(3)).contains("validator count"));
    assert!(get_message(|g| g.validators.extend_from_within(..1)).contains("public share count"));
    assert!(get_message(|g| g.validators[1] = g.validators[0].clone()).contains("more than once"));
    assert!(get_message(|g| g.parameters.delay_bound_ms = 0).contains("delay_bound_ms"));
}

proptest! {
    #[test]
    fn a_validator_set_matches_an_ordered_set(
        indexes in proptest::collection::vec(0..MAX_VALIDATORS as u16, 0..400),
    ) {
        let (mut actual, mut expected) = (ValidatorSet::default(), BTreeSet::new());
        for index in indexes.into_iter().map(ValidatorIndex) {
            prop_assert_eq!(actual.insert(index), expected.insert(index));
        }
        prop_assert_eq!(actual.len(), expected.len());
        prop_assert!(actual.iter().eq(expected));
        prop_assert!(!actual.contains(ValidatorIndex(u16::MAX)));
    }
}
