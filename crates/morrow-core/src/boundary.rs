//! The rules that make the boundary between two epochs safe. `docs/internals/epochs.md` argues for each.

use morrow_crypto::Digest;
use morrow_types::{Handover, LogHeader, LogVerifier, Message, Proposal, View};

/// The rules of an epoch boundary.
///
/// A validator always uses the default. The simulator replaces single rules to show what each one
/// prevents.
#[derive(Clone, Copy)]
pub struct BoundaryRules {
    /// Returns the proposal that the block after a sequenced one must extend. A handover's header
    /// names the next configuration, which no proposal of the ending epoch has as its parent.
    pub get_next_parent: fn(&LogHeader, &Proposal) -> (View, Digest),
    /// How many blocks below a handover may lack a synced certificate when it gets a stored vote.
    pub max_uncertified_blocks: u64,
    /// Takes the handover's timestamp, and returns the time at which the next epoch's duplicate
    /// window starts to expire ids. Block time continues, so the boundary itself expires none.
    pub get_window_time_ms: fn(u64) -> u64,
    /// Takes the vote floor and the prune floor of a validator that lost state in an earlier epoch.
    /// Returns whether it cannot have voted in a later epoch before that loss.
    pub is_loss_resolved: fn(View, View) -> bool,
    /// Returns whether a verified handover has the links that other verifiers need from it.
    pub has_complete_links: fn(&LogVerifier, &Handover) -> bool,
    /// Takes a message, its sender's epoch and the own one. Returns whether it may need an unknown
    /// key, under which an honest peer's certificate would look forged.
    pub needs_later_key: fn(&Message, u64, u64) -> bool,
}

impl Default for BoundaryRules {
    fn default() -> Self {
        Self {
            get_next_parent: |header, _| (header.view, header.proposal),
            max_uncertified_blocks: 0,
            get_window_time_ms: std::convert::identity,
            // An ordinary block above the vote floor was made after the loss, and so was the handover.
            is_loss_resolved: |vote_floor, prune_floor| {
                prune_floor > vote_floor && prune_floor.get_epoch() == vote_floor.get_epoch()
            },
            has_complete_links: LogVerifier::has_complete_links,
            needs_later_key,
        }
    }
}

fn needs_later_key(message: &Message, sender_epoch: u64, epoch: u64) -> bool {
    // The handover that ends an epoch has this view, and that epoch's key.
    let end_view = View::from_epoch(epoch + 1);
    match message {
        Message::BlockChunk(chunk) => chunk.certified.header.view > end_view,
        Message::Certificate(_) => sender_epoch > epoch,
        _ => false,
    }
}
