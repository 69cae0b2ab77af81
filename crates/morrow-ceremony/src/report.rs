//! The state of a ceremony, for operators.

use std::fmt;

use morrow_crypto::Digest;
use morrow_dkg::{MessageSet, Round, Stage};
use morrow_types::{ValidatorIndex, get_fault_count};
use serde::Serialize;

use crate::channel::Channel;

/// What a ceremony waits for, who has cheated, and what one step did.
#[derive(Serialize)]
pub struct Report {
    ceremony_id: Digest,
    round: Round,
    coordinator: NamedMember,
    pub(crate) stage: Stage,
    late: Vec<NamedMember>,
    /// The late members that have approved another transcript in this round.
    conflicting: Vec<NamedMember>,
    cheaters: Vec<Cheater>,
    transcript: Option<Digest>,
    ignored_file_count: usize,
    #[serde(skip)]
    command_name: &'static str,
    /// The kinds of the messages that this run signed.
    pub(crate) signed: Vec<&'static str>,
    /// The files that this run added to the channel, relayed ones included.
    pub(crate) written_file_count: usize,
    #[serde(rename = "obstacle")]
    pub(crate) blocking_condition: Option<String>,
}

#[derive(Serialize)]
struct NamedMember {
    index: ValidatorIndex,
    name: String,
}

#[derive(Serialize)]
struct Cheater {
    #[serde(flatten)]
    member: NamedMember,
    offense: String,
    evidence: Vec<String>,
}

impl Report {
    pub(crate) fn new(message_set: &MessageSet, channel: &Channel, round: Round) -> Self {
        let (roster, progress) = (message_set.get_roster(), message_set.get_progress(round));
        let name_member = |index| NamedMember {
            index,
            name: roster.get_name(index).to_owned(),
        };
        let cheaters = message_set
            .get_faults()
            .iter()
            .map(|(&index, fault)| Cheater {
                member: name_member(index),
                offense: fault.offense.to_string(),
                evidence: fault.evidence.clone(),
            });
        Self {
            ceremony_id: roster.get_id(),
            round,
            coordinator: name_member(roster.get_coordinator(round)),
            stage: progress.stage,
            late: progress.late.into_iter().map(name_member).collect(),
            conflicting: progress.conflicting.into_iter().map(name_member).collect(),
            cheaters: cheaters.collect(),
            transcript: progress.transcript,
            ignored_file_count: channel.ignored_file_count,
            command_name: roster.get_file().map_or("reconfigure", |_| "dkg"),
            signed: Vec::new(),
            written_file_count: 0,
            blocking_condition: None,
        }
    }

    /// Returns what is awaited, and what to do once its deadline has passed.
    fn describe_stage(&self) -> (&'static str, String) {
        let next_round = format!("every member passes --round {}", u32::from(self.round) + 1);
        let skip_reviews = format!("{} passes --skip-late reviews", self.coordinator.name);
        match self.stage {
            Stage::Dealings => ("dealings", skip_reviews),
            Stage::Reviews => ("reviews", skip_reviews),
            Stage::Proposal => ("the proposal", next_round),
            Stage::Approvals => (
                "approvals",
                format!(
                    "every member passes --skip-late approvals; without a quorum, {next_round}"
                ),
            ),
            Stage::Signatures => ("signatures", next_round),
            Stage::Reveals if self.transcript.is_none() => ("answers to a complaint", next_round),
            Stage::Reveals => ("answers to a complaint", String::new()),
            Stage::SeedShares | Stage::Complete => ("seed shares", String::new()),
        }
    }
}

/// States what it costs to skip members, which obtain their shares later.
pub fn describe_skip_cost(member_count: usize, skipped_count: usize) -> String {
    let fault_count = get_fault_count(member_count);
    format!(
        "without {skipped_count} of {member_count} members, only {} hostile ones are tolerated instead of {fault_count}; with more, the network can stop until the skipped members have their shares",
        fault_count.saturating_sub(skipped_count)
    )
}

fn join_members(members: &[NamedMember]) -> String {
    Vec::from_iter(members.iter().map(NamedMember::to_string)).join(", ")
}

impl fmt::Display for NamedMember {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} ({})", self.name, self.index)
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if !self.signed.is_empty() {
            writeln!(formatter, "Signed: {}", self.signed.join(", "))?;
        }
        if self.written_file_count > 0 {
            let count = self.written_file_count;
            writeln!(formatter, "New files in the channel: {count}")?;
        }
        for cheater in &self.cheaters {
            let (member, evidence) = (&cheater.member, cheater.evidence.join(", "));
            writeln!(
                formatter,
                "Cheated: {member}: {} [{evidence}]",
                cheater.offense
            )?;
        }
        if let Some(blocking_condition) = &self.blocking_condition {
            writeln!(formatter, "Blocked: {blocking_condition}")?;
        }
        match self.transcript {
            Some(transcript) => writeln!(formatter, "Decided transcript {transcript}")?,
            None => writeln!(
                formatter,
                "Round {}, coordinator {}",
                self.round, self.coordinator
            )?,
        }
        if self.stage == Stage::Complete {
            return write!(
                formatter,
                "Complete. Each member can run `morrow {} finish`.",
                self.command_name
            );
        }
        let (awaited, remedy) = self.describe_stage();
        write!(formatter, "Waiting for {awaited}")?;
        if !self.late.is_empty() {
            write!(formatter, " from: {}", join_members(&self.late))?;
        }
        if !self.conflicting.is_empty() {
            write!(
                formatter,
                "\nApproved another transcript in this round: {}. They are not absent, so do not pass --skip-late. Every member passes --round {}",
                join_members(&self.conflicting),
                u32::from(self.round) + 1
            )?;
        } else if !remedy.is_empty() {
            write!(formatter, "\nAfter the agreed deadline, {remedy}")?;
        }
        Ok(())
    }
}
