//! Builds a generation from the members' reports, of which f may be false.

use std::collections::BTreeMap;
use std::sync::Arc;

use morrow_crypto::{Digest, GroupKey};
use morrow_types::{
    Change, Configuration, GENERATION_FORMAT_VERSION, Generation, Genesis, Handover, Height,
    KeptSegment, LogHeader, LogVerifier, MemberReport, Network, get_fault_count,
};

use crate::segments::find_unbounded_height;
use crate::validator::MAX_SKIPPED_EPOCHS;
use crate::{RecoveryError, Report};

/// The proposer's choices.
#[derive(Clone, Debug, Default)]
pub struct ProposalOptions {
    /// The last block to keep, whatever members have voted for above it. By default it is the latest
    /// block that a report proves.
    pub kept_height: Option<Height>,
    /// Replaces the members, keys and parameters of the kept block, if it has another group key.
    pub configuration: Option<Arc<Configuration>>,
    /// See [`Generation::sender_indexes`].
    pub sender_indexes: Vec<Digest>,
    /// Accepts that the blocks which an earlier recovery has abandoned stay valid, if most reports lack
    /// the bound that would exclude them.
    pub allows_unbounded_segments: bool,
}

/// Returns the generation that follows the latest one of `genesis`, and starts at `now_ms`.
pub fn propose_generation(
    genesis: &Genesis,
    verifier: &LogVerifier,
    reports: &[Report],
    options: &ProposalOptions,
    now_ms: u64,
) -> Result<Generation, RecoveryError> {
    let network = genesis.to_network();
    let by_member = BTreeMap::from_iter(
        (reports.iter())
            .filter(|it| it.generation == network.generation && it.has_valid_proofs(verifier))
            .map(|it| (it.summary.member, it)),
    );
    let reports = Vec::from_iter(by_member.into_values());
    let kept = choose_kept_report(&reports, options.kept_height)?;
    let kept_header = kept.and_then(Report::get_last_header);
    let kept_handover = kept_header.and_then(|header| find_handover(&reports, header));

    let parent = genesis.get_latest_generation();
    let headers = reports.iter().filter_map(|it| it.get_last_header());
    let default = get_default_configuration(genesis, kept_handover.as_deref());
    let base = (options.configuration.clone())
        .filter(|it| it.threshold != default.threshold)
        .unwrap_or(default);
    // Key files are ordered by epoch, so the new one follows the abandoned ones too.
    let known_epoch =
        (parent.iter().map(|it| it.configuration.change.epoch)).fold(base.change.epoch, u64::max);
    let last_epoch = (headers.clone().map(|it| it.view.get_epoch()))
        .fold(known_epoch, u64::max)
        .min(known_epoch + MAX_SKIPPED_EPOCHS);
    let configuration = create_successor(&base, last_epoch + 1);
    // Approvers would refuse the time of an abandoned block that is far ahead of their clocks.
    let max_ms = now_ms + network.parameters.clock_skew_ms;
    let last_timestamp_ms = (headers.map(|it| it.timestamp_ms.min(max_ms)))
        .chain(kept_header.map(|it| it.timestamp_ms))
        .chain(parent.map(|it| it.min_timestamp_ms))
        .fold(now_ms, u64::max);

    let summaries = reports.iter().map(|it| it.summary);
    let generation = Generation {
        format_version: GENERATION_FORMAT_VERSION,
        network: network.id,
        parent: network.generation,
        kept: kept.and_then(|it| it.last_block.clone()),
        min_timestamp_ms: last_timestamp_ms + 1,
        kept_segments: kept.map_or(Ok(Vec::new()), |it| {
            choose_segments(&network, &reports, it, &configuration, options)
        })?,
        sender_indexes: options.sender_indexes.clone(),
        reports: Vec::from_iter(
            summaries.filter(|it| configuration.change.find_index(it.member).is_some()),
        ),
        kept_handover,
        configuration: Arc::new(configuration),
    };
    let (durable_height, voted_height) = (
        generation.get_kept_height(),
        find_quorum_height(&generation)?,
    );
    if voted_height > durable_height && options.kept_height.is_none() {
        return Err(RecoveryError::UncertifiedBlocks {
            durable_height,
            voted_height,
        });
    }
    generation.verify_succession(genesis, verifier)?;
    Ok(generation)
}

/// Returns whether `proposal` differs from `earlier` only in its time, and does not correct that.
///
/// Members refuse a time that is ahead of their clocks or precedes their reports. So nobody has
/// installed a proposal with such a time, even if the proposer's channel lacks approvals.
pub fn is_repeated_proposal(
    genesis: &Genesis,
    earlier: &Generation,
    proposal: &Generation,
) -> bool {
    let tolerance_ms = genesis.to_network().get_clock_tolerance_ms();
    let fault_count = get_fault_count(proposal.configuration.change.members.len());
    let precedes_reports = |time_ms: u64| {
        let is_later = |it: &&MemberReport| it.prepared_ms.saturating_sub(tolerance_ms) > time_ms;
        proposal.reports.iter().filter(is_later).count() > fault_count
    };
    let (earlier_ms, proposed_ms) = (earlier.min_timestamp_ms, proposal.min_timestamp_ms);
    let is_wrong = earlier_ms > proposed_ms + tolerance_ms || precedes_reports(earlier_ms);
    let repeated = Generation {
        min_timestamp_ms: earlier_ms,
        ..proposal.clone()
    };
    repeated == *earlier && (!is_wrong || precedes_reports(proposed_ms))
}

/// Timestamps rise with the height, and also order the ends of a forked log.
fn choose_kept_report<'a>(
    reports: &[&'a Report],
    kept_height: Option<Height>,
) -> Result<Option<&'a Report>, RecoveryError> {
    let candidates = (reports.iter())
        .filter_map(|report| Some((*report, report.get_last_header()?)))
        .filter(|(_, header)| {
            header.view.get_epoch() == 0 || find_handover(reports, header).is_some()
        })
        .filter(|(_, header)| kept_height.is_none_or(|height| height == header.height));
    let latest = candidates.max_by_key(|(_, header)| header.timestamp_ms);
    match (latest, kept_height) {
        (None, Some(height @ Height(1..))) => Err(RecoveryError::UnreportedHeight(height)),
        _ => Ok(latest.map(|(report, _)| report)),
    }
}

/// Returns the handover into the epoch of `header`. After a fork, or a recovery of release 0.4.0, an
/// epoch can have several, so the reports that end with `header` vote on it.
fn find_handover(reports: &[&Report], header: &LogHeader) -> Option<Arc<Handover>> {
    let count_votes = |handover: &Arc<Handover>| {
        (reports.iter())
            .filter(|it| it.get_last_header() == Some(header))
            .filter(|it| is_member(it, &handover.configuration))
            .filter_map(|it| it.handover.as_ref())
            .filter(|it| it.certified == handover.certified)
            .count()
    };
    (reports.iter().filter_map(|it| it.handover.clone()))
        .filter(|it| it.get_epoch() == header.view.get_epoch())
        .max_by_key(count_votes)
        .map(Handover::remove_extra_links)
}

/// No certificate covers the segments, so the reports that end with the block of `kept` vote on them.
/// Members that have lost blocks report fewer or wider ones, so the most segments with f + 1 votes win.
fn choose_segments(
    network: &Network,
    reports: &[&Report],
    kept: &Report,
    configuration: &Configuration,
    options: &ProposalOptions,
) -> Result<Vec<KeptSegment>, RecoveryError> {
    let Some(last_block) = &kept.last_block else {
        return Ok(Vec::new());
    };
    let fault_count = get_fault_count(configuration.change.members.len());
    let candidates = (reports.iter()).filter(|it| it.last_block == kept.last_block);
    let voters = candidates.clone().filter(|it| is_member(it, configuration));
    let rank_segments = |segments: &&Vec<KeptSegment>| {
        let vote_count = voters
            .clone()
            .filter(|it| it.segments == **segments)
            .count();
        let is_bounded = find_unbounded_height(network, last_block, segments).is_none();
        let is_confirmed = vote_count > fault_count;
        (
            (is_bounded && is_confirmed).then_some(segments.len()),
            vote_count > 0 && (is_bounded || options.allows_unbounded_segments),
            vote_count,
        )
    };
    let segments = candidates.map(|it| &it.segments).max_by_key(rank_segments);
    let segments = segments.cloned().unwrap_or_default();
    match find_unbounded_height(network, last_block, &segments) {
        Some(height) if !options.allows_unbounded_segments => {
            Err(RecoveryError::UnboundedSegment(height))
        }
        _ => Ok(segments),
    }
}

/// Anyone can write a report under an unused id.
fn is_member(report: &Report, configuration: &Configuration) -> bool {
    configuration
        .change
        .find_index(report.summary.member)
        .is_some()
}

/// Returns the lowest height above which a quorum has cast no stored vote.
fn find_quorum_height(generation: &Generation) -> Result<Height, RecoveryError> {
    let mut heights = Vec::from_iter(generation.reports.iter().map(|it| it.voted_height));
    heights.sort_unstable();
    let count = heights.len();
    let quorum = generation.configuration.get_quorum().max(1);
    (heights.get(quorum - 1).copied()).ok_or(RecoveryError::TooFewReports { count, quorum })
}

/// Returns the configuration of the kept block, or that of the latest generation if a generation has
/// replaced the former's key.
pub(crate) fn get_default_configuration(
    genesis: &Genesis,
    kept_handover: Option<&Handover>,
) -> Arc<Configuration> {
    let kept = get_kept_configuration(genesis, kept_handover);
    (genesis.get_latest_generation())
        .filter(|_| is_replaced_key(genesis, kept.threshold.get_group_key()))
        .map_or(kept, |parent| Arc::clone(&parent.configuration))
}

/// Returns whether a generation of `genesis` has continued the blocks of `key` with another key.
pub(crate) fn is_replaced_key(genesis: &Genesis, key: GroupKey) -> bool {
    let mut generations = genesis.generations.iter().map(|it| &it.generation);
    generations.any(|generation| {
        let kept = get_kept_configuration(genesis, generation.kept_handover.as_deref());
        kept.threshold.get_group_key() == key
            && generation.configuration.threshold.get_group_key() != key
    })
}

/// Returns whether `next` has a key from before the latest generation that has replaced one, other than
/// that generation's. The shares of a change that was pending then may have been stolen too.
pub(crate) fn precedes_replacement(genesis: &Genesis, next: &Configuration) -> bool {
    let replacement = (genesis.generations.iter().map(|it| &it.generation)).rfind(|generation| {
        let kept = get_kept_configuration(genesis, generation.kept_handover.as_deref());
        kept.threshold != generation.configuration.threshold
    });
    let key_epoch = next.change.key.as_ref().map_or(0, |it| it.first_epoch);
    replacement.is_some_and(|it| {
        it.configuration.threshold != next.threshold && key_epoch <= it.configuration.change.epoch
    })
}

fn get_kept_configuration(
    genesis: &Genesis,
    kept_handover: Option<&Handover>,
) -> Arc<Configuration> {
    kept_handover.map_or_else(
        || Arc::new(Configuration::from_genesis(genesis)),
        |handover| Arc::clone(&handover.configuration),
    )
}

/// Returns the configuration of `epoch` that has the members, keys and parameters of `base`.
pub(crate) fn create_successor(base: &Configuration, epoch: u64) -> Configuration {
    Configuration {
        change: Change {
            epoch,
            ..base.create_change()
        },
        threshold: base.threshold.clone(),
    }
}
