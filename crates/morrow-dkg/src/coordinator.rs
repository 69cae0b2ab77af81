//! How a round's coordinator chooses its transcript. Safety does not depend on the choice.

use std::sync::Arc;

use morrow_crypto::Digest;
use morrow_types::ValidatorIndex;

use crate::message::Ballot;
use crate::transcript::Transcript;
use crate::{MessageSet, Round, Stage};

/// Returns `None` while the coordinator must wait for more messages.
pub fn choose_transcript(
    message_set: &MessageSet,
    round: Round,
    skip_late: bool,
) -> Option<Arc<Transcript>> {
    // Members that signed an approved transcript approve no other, unless that one is more recent.
    let approved = (message_set.iter_approved().rev())
        .filter(|ballot| is_verifiable(message_set, ballot))
        .map(|ballot| &message_set.transcripts[&ballot.transcript].transcript)
        .find(|transcript| {
            message_set
                .get_validation()
                .find_unrepaired(transcript)
                .is_none()
        });
    if let Some(transcript) = approved {
        return Some(transcript.clone());
    }
    let dealings = (narrow_previous_proposal(message_set, round))
        .or_else(|| select_reviewed_dealings(message_set, round, skip_late))?;
    Transcript::create(message_set, dealings).ok().map(Arc::new)
}

fn is_verifiable(message_set: &MessageSet, ballot: &Ballot) -> bool {
    (message_set.find_unverifiable_dealer(ballot.transcript)).is_none()
}

/// Every honest member has checked its shares of the coordinator's previous proposal, so what
/// remains of it after their complaints holds no invalid share for them.
fn narrow_previous_proposal(
    message_set: &MessageSet,
    round: Round,
) -> Option<Vec<(ValidatorIndex, Digest)>> {
    let coordinator = message_set.roster.get_coordinator(round);
    let previous_round = (round.checked_sub(1))
        .filter(|&previous| message_set.roster.get_coordinator(previous) == coordinator)?;
    let ballot = (message_set.proposals.keys())
        .find(|ballot| ballot.round == previous_round && is_verifiable(message_set, ballot))?;
    let mut dealings = message_set.transcripts[&ballot.transcript]
        .transcript
        .dealings
        .clone();
    dealings.retain(|(dealer, _)| !message_set.get_faults().contains_key(dealer));
    Some(dealings)
}

fn select_reviewed_dealings(
    message_set: &MessageSet,
    round: Round,
    skip_late: bool,
) -> Option<Vec<(ValidatorIndex, Digest)>> {
    if !skip_late && message_set.get_dealing_stage(round).0 != Stage::Proposal {
        return None;
    }
    let quorum = message_set.roster.get_quorum();
    let mut dealings: Vec<_> = (message_set.get_usable_dealings().into_iter())
        .filter(|(_, digest)| message_set.get_acceptors(digest).len() >= quorum)
        .collect();
    // Otherwise a hostile dealer could prevent every skip by dealing in the earlier format.
    let mut verifiable = dealings.clone();
    verifiable.retain(|(_, digest)| message_set.dealings[digest].has_verifiable_shares());
    if verifiable.len() >= quorum {
        dealings = verifiable;
    }
    (dealings.len() >= quorum).then_some(dealings)
}
