//! No table that peers' messages can grow exceeds its limit, whether or not blocks are sequenced.

use morrow_core::{LaneLimits, Status, TableSizes};
use morrow_types::{MAX_OWNER_LEAD_VIEWS, Network, View};

use crate::check::Violations;
use crate::time::Micros;
use crate::violation::Check;

/// The views above the current one, and the heights around the durable one, whose votes are kept.
const EXTRA_VIEW_COUNT: usize = 64;
/// The pool of fragments without a slot, divided by what the smallest one is charged.
const MAX_UNADMITTED_ASSEMBLY_COUNT: usize = (256 << 20) / 448;

/// `durable_view` is the view of the validator's latest durable block.
pub(crate) fn check_table_sizes(
    now: Micros,
    network: &Network,
    (status, durable_view): (&Status, View),
    violations: &mut Violations,
) {
    let TableSizes {
        statement_count,
        tag_position_count,
        batch_request_count,
        assembly_count,
        round_count,
        proposal_count,
    } = status.table_sizes;
    let (limits, peer_count) = (LaneLimits::new(network), network.validator_count);
    let (named_count, available_count) = (
        limits.get_max_named_count(network),
        limits.get_available_count(),
    );
    let leased_count =
        (network.get_lease_views() + MAX_OWNER_LEAD_VIEWS) as usize * limits.unordered_count;
    let view_count = status.view.0.saturating_sub(durable_view.0) as usize + EXTRA_VIEW_COUNT;
    let unadmitted_count = MAX_UNADMITTED_ASSEMBLY_COUNT / peer_count;
    // Each limit is for one peer and its lane.
    for (name, count, limit) in [
        ("statements", statement_count, named_count + available_count),
        (
            "tag positions",
            tag_position_count,
            named_count + leased_count,
        ),
        ("batch requests", batch_request_count, 2 * available_count),
        (
            "assemblies",
            assembly_count,
            unadmitted_count + available_count,
        ),
        ("rounds", round_count, view_count),
        ("proposals", proposal_count, view_count),
    ] {
        let max_count = limit * peer_count;
        if count > max_count {
            let index = status.index;
            let message =
                format!("validator {index} holds {count} {name}, expected at most {max_count}");
            violations.add(now, Check::TableTooLarge, message);
        }
    }
}
