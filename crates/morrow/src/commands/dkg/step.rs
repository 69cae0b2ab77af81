//! `morrow dkg step`.

use std::path::PathBuf;

use anyhow::Result;
use morrow_dkg::{Participant, Round, StepOptions};

use super::channel::Channel;
use super::member_directory::Member;
use super::report::Report;

/// Read the channel, write whatever this member owes, and say who is late or has cheated
///
/// Run it whenever new files arrive, until it reports completion. It is safe to interrupt and to
/// repeat, and it restores this member's files if the channel has lost them.
#[derive(clap::Args)]
pub struct Arguments {
    /// The member's private directory
    #[arg(long, value_name = "DIR")]
    directory: PathBuf,
    #[command(flatten)]
    step: StepArguments,
}

#[derive(clap::Args)]
pub struct StepArguments {
    /// The directory that holds every member's files. Exchange all of it
    #[arg(long, value_name = "DIR")]
    pub channel: PathBuf,
    /// Move to this round, if all members agreed to. Member R/2 (modulo their count) coordinates it
    #[arg(long, value_name = "R", default_value_t = 0)]
    pub round: Round,
    /// Proceed with a quorum, because the agreed deadline for these files has passed
    #[arg(long, value_name = "FILES")]
    pub skip_late: Option<LateFiles>,
    /// Print one JSON object
    #[arg(long)]
    pub json: bool,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum LateFiles {
    /// As coordinator, propose without the late dealings and reviews
    Reviews,
    /// Sign without the late approvals and complaints
    Approvals,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let mut member = Member::load(&arguments.directory)?;
    let channel = Channel::read(&arguments.step.channel, &mut member.board)?;
    let participant = member.participant.clone();
    advance_member(&mut member, &participant, &channel, &arguments.step)?.print(arguments.step.json)
}

/// Signs, stores and publishes every message that `participant` owes.
pub fn advance_member<P>(
    member: &mut Member<P>,
    participant: &Participant,
    channel: &Channel,
    arguments: &StepArguments,
) -> Result<Report> {
    // After a restore from a backup, the channel can hold messages that the directory lacks.
    let index = participant.get_index();
    let own_messages = channel.iter_messages().filter(|m| m.get_author() == index);
    member.store_messages(own_messages.cloned().collect())?;

    let mut options = StepOptions {
        round: arguments.round,
        skip_late_reviews: arguments.skip_late == Some(LateFiles::Reviews),
        skip_late_approvals: arguments.skip_late == Some(LateFiles::Approvals),
    };
    let mut signed = Vec::new();
    let obstacle = loop {
        let mut step = participant.step(&member.board, &options);
        let Some(message) = step.message else {
            break step.obstacle;
        };
        // The approval relays the proposal, so complaints about it may not have been written yet.
        options.skip_late_approvals &= !message.is_approval();
        signed.push(message.get_kind());
        step.support.push(message);
        member.store_messages(step.support)?;
    };

    let round = participant.get_round(&member.board, &options);
    let mut report = publish_messages(member, channel, round)?;
    report.signed = signed;
    report.obstacle = obstacle.map(|obstacle| obstacle.to_string());
    Ok(report)
}

/// Writes the stored messages that `channel` lacks.
pub fn publish_messages<P>(member: &Member<P>, channel: &Channel, round: Round) -> Result<Report> {
    let mut report = Report::new(&member.board, channel, round);
    for message in member.stored.values() {
        report.written_file_count += usize::from(channel.publish(message)?);
    }
    Ok(report)
}
