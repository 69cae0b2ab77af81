//! The codes with which an approver shows that it has a card's keys from their owner.
//!
//! Only `card` prints a code. It is in no file of the channel and in no description, so an operator
//! cannot approve a forged card by copying what the channel shows.

use anyhow::{Result, ensure};
use morrow_crypto::hash_parts;
use morrow_dkg::{ChangeCard, ProposedChange};
use morrow_types::{EpochMember, encode};

use super::description::format_members;

/// Returns the confirmation code of `card`. Its identity key signs the fields that the code omits.
pub fn compute_confirmation_code(card: &ChangeCard) -> String {
    let fields = encode(&(
        card.keys.identity,
        card.admin_key,
        card.member,
        &card.keys.name,
    ));
    hex::encode(&hash_parts(&[b"morrow/v1/card-confirmation", &fields]).0[..16])
}

/// Fails unless each of `codes` matches a card, and each card that its member's current admin key
/// has not signed has a code.
pub(super) fn check_confirmation_codes(proposed: &ProposedChange, codes: &[String]) -> Result<()> {
    // A code covers the card's id and name, but the proposer chooses who gets the card's keys.
    for next in &proposed.change.members {
        let current_id = (proposed.current.change.find_member(next.id)).map(|it| it.id);
        if let Some(card) = proposed.find_card(next.id) {
            ensure!(
                card.member == current_id && card.keys.name == next.name,
                "the card that the change gives to {} was written for another member or name; nothing was signed",
                format_members(&[next])
            );
        }
    }
    let mut unmatched = Vec::from_iter(codes.iter().map(|code| code.trim().to_ascii_lowercase()));
    let is_unconfirmed = |next: &&EpochMember| {
        let (expected, count) = (
            proposed.find_card(next.id).map(compute_confirmation_code),
            unmatched.len(),
        );
        unmatched.retain(|code| Some(code) != expected.as_ref());
        unmatched.len() == count
            && (proposed.current.change.find_member(next.id))
                .is_none_or(|current| ![next.identity, next.admin_key].contains(&current.admin_key))
    };
    let members = Vec::from_iter(proposed.change.members.iter().filter(is_unconfirmed));
    ensure!(
        members.is_empty(),
        "--confirm has no code that matches the card of {}; nothing was signed. Ask each of them, outside the channel, for the confirmation code that its `card` printed. If that code does not match, the card is forged",
        format_members(&members)
    );
    ensure!(
        unmatched.is_empty(),
        "--confirm has {unmatched:?}, which matches no card, so its owner's card may have been replaced; nothing was signed"
    );
    Ok(())
}
