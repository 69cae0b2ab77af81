//! `morrow reconfigure step`.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use morrow_dkg::Stage;

use super::description::{describe_tolerance, format_members};
use super::key_store::KeyStore;
use crate::commands::dkg::channel::Channel;
use crate::commands::dkg::step::{StepArguments, advance_member, publish_messages};

/// Write whatever this member owes to the resharing, and say who is late or has cheated
///
/// Current and next members run it whenever new files arrive, until it reports completion. It
/// refuses a change without a quorum of approvals. It is safe to interrupt and to repeat.
#[derive(clap::Args)]
pub struct Arguments {
    /// The validator's configuration file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The ids of the next members that, as agreed, have no fresh card
    #[arg(long, value_name = "I,J,...", value_delimiter = ',')]
    absent: Vec<u16>,
    #[command(flatten)]
    step: StepArguments,
}

pub fn run(
    Arguments {
        config,
        absent,
        step,
    }: Arguments,
) -> Result<()> {
    let store = KeyStore::open(&config)?;
    let proposed = store.load_change(&step.channel)?;
    // Joiners and members outside the approving quorum also accept the lower fault tolerance.
    let absent_members = proposed.list_absent_members();
    ensure!(
        absent_members
            .iter()
            .all(|member| absent.contains(&member.id.0)),
        "the change has no fresh card from {}. If the members agreed to that, pass their ids with --absent, but {}",
        format_members(&absent_members),
        describe_tolerance(&proposed.change, absent_members.len())
    );
    let mut member = store.join_ceremony(&step.channel, &proposed)?;
    let channel = Channel::read(&step.channel, &mut member.board)?;
    let dealing = match store.find_sharing(&proposed.current) {
        Some(sharing) => member
            .board
            .deal_share(&sharing.keys.identity, &sharing.keys.share)?,
        None => None,
    };
    let dealing_kind = dealing.as_ref().map(|message| message.get_kind());
    member.store_messages(Vec::from_iter(dealing))?;

    let round = step.round.max(member.board.get_round());
    if step.skip_late.is_some() {
        let progress = member.board.get_progress(round);
        if matches!(progress.stage, Stage::Reviews | Stage::Approvals) {
            tracing::warn!(
                "{}",
                describe_tolerance(
                    &proposed.change,
                    progress.late.len() + member.board.get_roster().count_missing_cards()
                )
            );
        }
    }
    let mut report = match member.participant.take() {
        Some(recipient) => advance_member(&mut member, &recipient.participant, &channel, &step)?,
        None => {
            let mut report = publish_messages(&member, &channel, round)?;
            let next_member = store
                .get_member_id()
                .and_then(|id| proposed.change.find_member(id));
            report.obstacle = next_member.map(|_| {
                "the change has no card whose secret this member holds, so it will get no share"
                    .to_owned()
            });
            report
        }
    };
    report.signed.splice(..0, dealing_kind);
    report.print(step.json)
}
