//! What `morrow recover` tells an operator.

use std::time::{Duration, UNIX_EPOCH};

use morrow_recovery::RecoveryError;
use morrow_types::{EpochMember, Generation, KeptSegment, MemberReport};

/// The end of the year 9999, after which RFC 3339 has no notation.
const MAX_TIME_MS: u64 = 253_402_300_799_999;

fn format_time(unix_ms: u64) -> impl std::fmt::Display {
    humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(unix_ms.min(MAX_TIME_MS)))
}

fn describe_member(
    generation: &Generation,
    member: &EpochMember,
    report: Option<(MemberReport, bool)>,
) -> String {
    let state = match report {
        None => {
            "NO REPORT: it may hold later blocks, and counts toward f until blocks resume".into()
        }
        Some((_, false)) => "NO REPORT with its signature: it may hold later blocks".into(),
        Some((report, _)) if report.voted_height > generation.get_kept_height() => format!(
            "ABANDONS blocks: it has stored height {}, and voted up to {}",
            report.durable_height, report.voted_height
        ),
        Some((report, _)) => format!("height {}", report.durable_height),
    };
    format!("  {} {:?}: {state}", member.id, member.name)
}

/// `find_report` returns a member's report, and whether it has signed that. The proposer can write any.
pub(super) fn describe_generation(
    generation: &Generation,
    find_report: impl Fn(&EpochMember) -> Option<(MemberReport, bool)>,
) -> String {
    let configuration = &generation.configuration;
    let kept = generation
        .get_kept_header()
        .map_or("NO BLOCK".into(), |header| {
            format!(
                "height {} of {}, digest {}",
                header.height,
                format_time(header.timestamp_ms),
                header.compute_digest()
            )
        });
    let first_sequence = (generation.get_kept_header()).map_or(1, |it| it.get_next_sequence());
    let mut lines = vec![
        format!("Network: {}", generation.network),
        format!("Ends generation: {}", generation.parent),
        format!("Keeps the log up to: {kept}"),
        format!("Withdraws any receipt from sequence number: {first_sequence}"),
        format!("Resumes at: {}", format_time(generation.min_timestamp_ms)),
        format!("Group key: {}", configuration.threshold.get_group_key()),
        format!("Members of epoch {}:", configuration.change.epoch),
    ];
    let members = configuration.change.members.iter();
    lines.extend(members.map(|member| describe_member(generation, member, find_report(member))));
    lines.extend(
        (generation.sender_indexes.iter()).map(|it| format!("INSTALLS the sender index: {it}")),
    );
    for KeptSegment { first, .. } in generation.kept_segments.iter().skip(1) {
        if first.timestamp_ms == 0 {
            lines.push(format!(
                "ACCEPTS the receipts that an earlier recovery has abandoned from height {}",
                first.height
            ));
        }
    }
    if let count @ 1.. = generation.kept_segments.len() {
        lines.push(format!("Kept segments: {count}"));
    }
    lines.push(format!("Id: {}", generation.compute_id()));
    lines.join("\n")
}

/// Appends the next step on the command line to a [`RecoveryError`].
pub fn add_advice(error: anyhow::Error) -> anyhow::Error {
    let advice = match error.downcast_ref() {
        Some(RecoveryError::UnknownGeneration(_)) => "install the current genesis file".into(),
        Some(RecoveryError::NotPrepared | RecoveryError::UnlistedReport) => {
            "run `morrow recover prepare`, and propose again".into()
        }
        Some(RecoveryError::UncertifiedBlocks { voted_height, .. }) => format!(
            "wait for more reports. Or let every member run `morrow recover prepare --catch-up-to {voted_height}`, run its validator until it has that height, and prepare again"
        ),
        Some(RecoveryError::LaterBlocks { voted_height, .. }) => format!(
            "they may have receipts. To keep them, every member runs `morrow recover prepare --catch-up-to {voted_height}` before a new proposal, with a genesis file that lacks this generation. To give them up, pass --abandon-up-to {voted_height}"
        ),
        Some(RecoveryError::MissingBlocks { .. }) => {
            "run the validator beside its peers until it has that height, stop it, and repeat this command".into()
        }
        Some(RecoveryError::MissingHistory(_)) => {
            "run the validator beside its peers, stop it, and repeat this command. A peer serves its archive once it has prepared. If no member or archive has those blocks, pass --allow-missing-blocks".into()
        }
        Some(RecoveryError::UnboundedSegment(_)) => {
            "let a member that has it report the kept height, or fill a disk with the blocks around it from an observer or an archive, and prepare again. To accept those receipts, pass --allow-unbounded-segments".into()
        }
        Some(RecoveryError::WrongSegments) => {
            "they decide which old receipts verify. If members have pruned different blocks, compare them with those in the report of a member that you trust, and pass --allow-other-segments".into()
        }
        Some(RecoveryError::UnconfirmedSenderIndex(digest)) => format!("a key that every listed copy omits can pay twice. Confirm the digest with the member that exported it, and pass --sender-index {digest}"),
        Some(RecoveryError::RemovedMember(_) | RecoveryError::UnknownChange(_)) => {
            "restore the latest key backups, and propose with their --configuration. If they are lost, compare the members above with those that you expect, pass --allow-removed-members, and repeat that change as soon as blocks resume".into()
        }
        Some(RecoveryError::LaterApproval { .. }) => {
            "delete generation.json in the channel, and propose again. If a quorum already runs this generation, copy a member's genesis file instead, and start the validator".into()
        }
        Some(RecoveryError::OtherBlock { .. }) => {
            "move the data directory aside, keep it as evidence, and continue with an empty one".into()
        }
        _ => return error,
    };
    anyhow::anyhow!("{error:#}; {advice}")
}
