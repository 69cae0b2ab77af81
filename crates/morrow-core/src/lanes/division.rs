//! Under heavy load, validators divide work that need not be done by all.
//!
//! Each decides from its own view of the load and takes over the skipped work after a timeout, so a
//! disagreement or a hostile validator costs time only. See `journal/throughput.md`.

use morrow_types::{BatchId, Fragment};

use crate::context::{Context, Load};

/// How many consecutive batches of a lane have the same verifiers. A report needs the parent's, so
/// every change of verifiers costs one exchange of reports.
const VERIFIER_RUN_LENGTH: u64 = 16;

pub(super) fn classify_load(context: &Context, block_bytes: usize) -> Load {
    let rate = block_bytes as u64 * 1000 / context.network.parameters.block_interval_ms;
    match u64::from(context.timing.heavy_load_bytes_per_second) {
        heavy if rate >= heavy => Load::Heavy,
        heavy if rate >= heavy / 2 => Load::Medium,
        _ => Load::Light,
    }
}

/// Returns how many validators beyond the quorum are active, less a margin for slow ones.
pub(super) fn count_spare_validators(context: &Context) -> usize {
    let network = &context.network;
    let is_active = |peer: &_| !context.is_inactive(*peer);
    let margin = network.validator_count.div_ceil(10);
    (network.iter_validators().filter(is_active).count()).saturating_sub(network.quorum + margin)
}

/// Returns whether this validator is in the half that verifies the signatures of `id` at once.
/// The other half waits for f + 1 reports, of which one is from an honest verifier.
pub(super) fn is_first_verifier(context: &Context, id: &BatchId) -> bool {
    let turn = u64::from(id.lane.0) + id.index / VERIFIER_RUN_LENGTH;
    (turn + u64::from(context.index.0)).is_multiple_of(2)
}

/// Returns whether this validator is one of `spare_count` that hold back the echo of their shard.
pub(super) fn is_spare_echo(context: &Context, fragment: &Fragment, spare_count: usize) -> bool {
    let count = context.network.validator_count;
    let offset = usize::from(u16::from_le_bytes([fragment.root.0[0], fragment.root.0[1]]));
    // Neighboring indexes may share a site, so the spare validators are spread evenly.
    (context.index.as_usize() + offset) % count * spare_count % count < spare_count
}
