//! Invariant 6: nobody knows the order of lanes in a block before its cut is fixed.

use morrow_core::shuffle_lanes;
use morrow_types::{DurableBlock, Subject};

use crate::check::Violations;
use crate::keys::Keys;
use crate::time::Micros;
use crate::violation::Check;

/// Checks the order against the seed of the block's own view, which takes honest votes to compute.
pub(crate) fn check_lane_order(
    now: Micros,
    keys: &Keys,
    lane_count: usize,
    block: &DurableBlock,
    violations: &mut Violations,
) {
    let header = &block.certified.header;
    let subject = Subject::Notarize {
        view: header.view,
        proposal: header.proposal,
    };
    let statement = subject.to_certificate_statement(&keys.network);
    let seed = keys.sign_in_epoch(
        header.view.get_epoch(),
        &statement.seed.expect("a notarization has a seed"),
    );
    let mut lanes: Vec<_> = block
        .body
        .parts
        .iter()
        .filter_map(|part| Some(part.batch?.lane))
        .collect();
    lanes.dedup();
    let mut expected = shuffle_lanes(&seed, lane_count).into_iter();
    if !lanes
        .iter()
        .all(|lane| expected.any(|other| other == *lane))
    {
        let message = format!(
            "the lanes of height {} are not in the order of the seed of view {}",
            header.height, header.view
        );
        violations.add(now, Check::PredictableLaneOrder, message);
    }
}
