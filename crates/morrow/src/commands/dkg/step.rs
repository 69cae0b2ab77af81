//! `morrow dkg step`.

use std::path::PathBuf;

use anyhow::Result;
use morrow_dkg::{Round, StepOptions};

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
    /// The directory that holds every member's files. Exchange all of it
    #[arg(long, value_name = "DIR")]
    channel: PathBuf,
    /// Move to this round, if all members agreed to. Member R/2 (modulo their count) coordinates it
    #[arg(long, value_name = "R", default_value_t = 0)]
    round: Round,
    /// Proceed with a quorum, because the agreed deadline for these files has passed
    #[arg(long, value_name = "FILES")]
    skip_late: Option<LateFiles>,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum LateFiles {
    /// As coordinator, propose without the late dealings and reviews
    Reviews,
    /// Sign without the late approvals and complaints
    Approvals,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let mut member = Member::load(&arguments.directory)?;
    let channel = Channel::read(&arguments.channel, &mut member.board)?;
    // After a restore from a backup, the channel can hold messages that the directory lacks.
    let index = member.participant.get_index();
    let own_messages = channel.iter_messages().filter(|m| m.get_author() == index);
    member.store_messages(own_messages.cloned().collect())?;

    let mut options = StepOptions {
        round: arguments.round,
        skip_late_reviews: arguments.skip_late == Some(LateFiles::Reviews),
        skip_late_approvals: arguments.skip_late == Some(LateFiles::Approvals),
    };
    let mut signed = Vec::new();
    let obstacle = loop {
        let mut step = member.participant.step(&member.board, &options);
        let Some(message) = step.message else {
            break step.obstacle;
        };
        // The approval relays the proposal, so complaints about it may not have been written yet.
        options.skip_late_approvals &= !message.is_approval();
        signed.push(message.get_kind());
        step.support.push(message);
        member.store_messages(step.support)?;
    };

    let round = member.participant.get_round(&member.board, &options);
    let mut report = Report::new(&member.board, &channel, round);
    for message in member.stored.values() {
        report.written_file_count += usize::from(channel.publish(message)?);
    }
    report.signed = signed;
    report.obstacle = obstacle.map(|obstacle| obstacle.to_string());
    report.print(arguments.json)
}
