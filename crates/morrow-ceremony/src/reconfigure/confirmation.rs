//! The codes with which an approver shows that it has a new identity key from that key's owner.
//!
//! Only `card` prints a code. It is in no file of the channel and in no description, so an operator
//! cannot approve a forged card by copying what the channel shows.

use anyhow::{Result, ensure};
use morrow_crypto::{PublicKey, hash_parts};
use morrow_dkg::ProposedChange;
use morrow_types::EpochMember;

use super::description::format_members;

/// Returns the confirmation code of a card with `identity`, which signs the card's other fields.
pub fn compute_confirmation_code(identity: PublicKey) -> String {
    hex::encode(&hash_parts(&[b"morrow/v1/card-confirmation", &identity.0]).0[..16])
}

/// Returns the next members whose cards no current key of theirs has signed.
pub fn list_unauthenticated_members(proposed: &ProposedChange) -> Vec<&EpochMember> {
    let has_only_new_keys = |next: &&EpochMember| {
        (proposed.current.change.find_member(next.id)).is_none_or(|current| {
            current.identity != next.identity && current.admin_key != next.admin_key
        })
    };
    proposed
        .change
        .members
        .iter()
        .filter(has_only_new_keys)
        .collect()
}

pub(super) fn check_confirmation_codes(proposed: &ProposedChange, codes: &[String]) -> Result<()> {
    let mut members = list_unauthenticated_members(proposed);
    members.retain(|member| {
        let expected = compute_confirmation_code(member.identity);
        !codes
            .iter()
            .any(|code| code.trim().eq_ignore_ascii_case(&expected))
    });
    ensure!(
        members.is_empty(),
        "--confirm has no code that matches the card of {}; nothing was signed. Ask each of them, outside the channel, for the confirmation code that its `card` printed. If that code does not match, the card is forged",
        format_members(&members)
    );
    Ok(())
}
