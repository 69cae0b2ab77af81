//! How a round's coordinator chooses its transcript. Safety does not depend on the choice.

use std::cmp::Reverse;
use std::sync::Arc;

use morrow_crypto::Digest;
use morrow_types::ValidatorIndex;

use crate::transcript::Transcript;
use crate::{Board, Round, Stage};

/// Returns `None` while the coordinator must wait for more messages.
pub fn choose_transcript(board: &Board, round: Round, skip_late: bool) -> Option<Arc<Transcript>> {
    // Members that signed an approved transcript approve no other, unless that one is more recent.
    let approved = (board.iter_approved().rev())
        .map(|ballot| &board.transcripts[&ballot.transcript].transcript)
        .find(|transcript| board.get_findings().find_unrepaired(transcript).is_none());
    if let Some(transcript) = approved {
        return Some(transcript.clone());
    }
    let dealings = (narrow_previous_proposal(board, round))
        .or_else(|| select_reviewed_dealings(board, round, skip_late))?;
    Transcript::create(board, dealings).ok().map(Arc::new)
}

/// Every honest member has checked its shares of the coordinator's previous proposal, so what
/// remains of it after their complaints holds no invalid share for them.
fn narrow_previous_proposal(board: &Board, round: Round) -> Option<Vec<(ValidatorIndex, Digest)>> {
    let coordinator = board.roster.get_coordinator(round);
    let previous_round = (round.checked_sub(1))
        .filter(|&previous| board.roster.get_coordinator(previous) == coordinator)?;
    let ballot = (board.proposals.keys()).find(|ballot| ballot.round == previous_round)?;
    let mut dealings = board.transcripts[&ballot.transcript]
        .transcript
        .dealings
        .clone();
    dealings.retain(|(dealer, _)| !board.get_faults().contains_key(dealer));
    let roster = &board.roster;
    (roster.get_resharing().is_none() || dealings.len() == roster.get_dealer_quorum())
        .then_some(dealings)
}

fn select_reviewed_dealings(
    board: &Board,
    round: Round,
    skip_late: bool,
) -> Option<Vec<(ValidatorIndex, Digest)>> {
    if !skip_late && board.get_dealing_stage(round).0 != Stage::Proposal {
        return None;
    }
    let quorum = board.roster.get_quorum();
    let mut dealings: Vec<_> = (board.get_usable_dealings().into_iter())
        .filter(|(_, digest)| board.get_acceptors(digest).len() >= quorum)
        .collect();
    let dealer_quorum = board.roster.get_dealer_quorum();
    if board.roster.get_resharing().is_some() {
        dealings.sort_by_key(|(_, digest)| Reverse(board.get_acceptors(digest).len()));
        dealings.truncate(dealer_quorum);
        dealings.sort();
    }
    (dealings.len() >= dealer_quorum).then_some(dealings)
}
