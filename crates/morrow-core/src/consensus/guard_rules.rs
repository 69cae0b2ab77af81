//! The decisions of a guarded view that do not follow from a timeout.

use morrow_crypto::Digest;
use morrow_types::Network;

/// The certificates that a validator holds for one rank. On an unstable network it can hold both.
#[derive(Clone, Copy, Debug)]
pub struct RankOutcome {
    /// The block that a quorum has endorsed.
    pub candidate: Option<Digest>,
    /// Whether a quorum has closed the rank.
    pub is_closed: bool,
}

/// Why a member may propose a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Justification {
    /// It is an earlier rank's candidate, so honest validators have checked it already.
    Candidate,
    /// Every earlier rank has a closure, so any valid block will do.
    Closures,
}

/// The rules of a guarded view.
///
/// A validator always uses the default. The simulator replaces single rules to show what each one
/// prevents.
#[derive(Clone, Copy)]
pub struct GuardRules {
    /// Takes the outcomes of all earlier ranks, and the digest of a proposed block.
    pub find_justification: fn(&[RankOutcome], &Digest) -> Option<Justification>,
    /// Returns how many validators must confirm a candidate before its block gets a notarize vote.
    pub get_confirmation_threshold: fn(&Network) -> usize,
    /// Whether the view timeout starts anew when a finalization has ended the guard.
    pub restarts_timeout: bool,
}

impl Default for GuardRules {
    fn default() -> Self {
        Self {
            find_justification,
            get_confirmation_threshold: |network| network.quorum,
            // Validators did not vote for the leader's block while the view was guarded.
            restarts_timeout: true,
        }
    }
}

/// A proposal may pass over an earlier rank only if that rank has a closure.
fn find_justification(earlier_ranks: &[RankOutcome], digest: &Digest) -> Option<Justification> {
    for outcome in earlier_ranks.iter().rev() {
        if outcome.candidate == Some(*digest) {
            return Some(Justification::Candidate);
        }
        if !outcome.is_closed {
            return None;
        }
    }
    Some(Justification::Closures)
}
