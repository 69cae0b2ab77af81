//! One step of a member, in the first ceremony or in that of a change.

use anyhow::Result;
use morrow_dkg::{Participant, Stage, StepOptions};

use crate::channel::Channel;
use crate::member_directory::MemberState;
use crate::report::{Report, describe_skip_cost};

/// Signs and stores every message that `participant` owes, and then writes the stored messages that
/// `channel` lacks. A member that receives no share, or has erased its secret, has no participant.
pub fn advance_member(
    state: &mut MemberState,
    participant: Option<&Participant>,
    channel: &Channel,
    options: StepOptions,
) -> Result<Report> {
    let mut report = match participant {
        Some(participant) => sign_messages(state, participant, channel, options)?,
        None => Report::new(
            &state.message_set,
            channel,
            options.round.max(state.message_set.get_round()),
        ),
    };
    for message in state.stored.values() {
        report.written_file_count += usize::from(channel.publish(message)?);
    }
    Ok(report)
}

fn sign_messages(
    state: &mut MemberState,
    participant: &Participant,
    channel: &Channel,
    options: StepOptions,
) -> Result<Report> {
    state.adopt_messages(channel.iter_messages(), participant.get_index())?;

    let progress = state
        .message_set
        .get_progress(participant.get_round(&state.message_set, &options));
    let is_skipping = match progress.stage {
        Stage::Reviews => options.skip_late_reviews,
        Stage::Approvals => options.skip_late_approvals,
        _ => false,
    };
    if is_skipping {
        let roster = state.message_set.get_roster();
        let absent_count = progress.late.len() + roster.count_absent_members();
        tracing::warn!(
            "{}",
            describe_skip_cost(roster.get_member_count(), absent_count)
        );
    }

    if options.skip_late_approvals && matches!(progress.stage, Stage::Approvals | Stage::Signatures)
    {
        tracing::info!(
            "verifying the encrypted shares of late members can take several seconds for each"
        );
    }
    let batch = participant.step_until_idle(&mut state.message_set, options);
    state.store_messages(batch.messages)?;
    let mut report = Report::new(
        &state.message_set,
        channel,
        participant.get_round(&state.message_set, &options),
    );
    report.signed = batch.signed_kinds;
    report.blocking_condition = batch
        .blocking_condition
        .map(|blocking_condition| blocking_condition.to_string());
    Ok(report)
}
