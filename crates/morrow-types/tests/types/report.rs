//! The parts of compact statements.

use morrow_crypto::hash_parts;
use morrow_types::*;
use proptest::prelude::*;

fn create_id(index: u64, lane: u16) -> BatchId {
    BatchId {
        lane: ValidatorIndex(lane),
        index,
        digest: hash_parts(&[&encode(&(index, lane))]),
    }
}

proptest! {
    #[test]
    fn position_set_keeps_its_positions(
        positions in proptest::collection::btree_set((0..4u64, 0..MAX_VALIDATORS as u16), 0..900),
    ) {
        let mut set = PositionSet::default();
        positions.iter().for_each(|&(index, lane)| set.push_position(&create_id(index, lane)));
        let decoded: PositionSet = borsh::from_slice(&encode(&set)).unwrap();
        prop_assert_eq!(decoded.count_positions(), positions.len());
        prop_assert!(decoded.iter_positions().map(|(lane, index)| (index, lane.0)).eq(positions));
    }
}

#[test]
fn checksum_corrects_one_digest_and_refuses_more() {
    let (key, mut checksum) = (TagKey::new([7; 16]), EchoChecksum::default());
    let expected = Vec::from_iter((0..6).map(|lane| create_id(1, lane)));
    expected
        .iter()
        .for_each(|id| checksum.toggle_digest(&key, &id.digest));
    for wrong_bits in 0..64u32 {
        let mut ids = expected.clone();
        // Two equal errors cancel in the parity.
        (0..6).for_each(|index| ids[index].digest.0[31] ^= (wrong_bits >> index) as u8 & 1);
        let is_corrected = checksum.correct_ids(&key, &mut ids);
        assert_eq!(
            is_corrected,
            wrong_bits.count_ones() <= 1,
            "wrong_bits={wrong_bits:b}"
        );
        assert_eq!(ids == expected, is_corrected);
    }
}

#[test]
fn false_reports_exceed_their_bound_with_probability_below_2_to_the_minus_96() {
    for count in MIN_VALIDATORS..=MAX_VALIDATORS {
        let thresholds = Thresholds::new(count, *get_quorum_range(count).start()).unwrap();
        let (fault_count, bound) = (
            thresholds.get_fault_count(),
            thresholds.get_max_false_report_count(),
        );
        assert!(thresholds.get_verification_threshold() < thresholds.get_availability_threshold());
        // The number of sets of `bound` + 1 honest reporters, times 2^-16 for each of them.
        let factors = (0..=bound).map(|k| (count - fault_count - k) as f64 / (k + 1) as f64);
        let exponent: f64 = factors.map(|factor| factor.log2() - 16.0).sum();
        assert!(
            !thresholds.uses_tags() || exponent < -96.0,
            "count={count} exponent={exponent}"
        );
    }
}
