//! A current member's approval of a change.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use morrow_dkg::ProposedChange;
use morrow_types::MemberId;

use super::confirmation::check_confirmation_codes;
use super::signatures::SignatureSet;
use super::{AdminSigner, KeyStore, SigningOutcome};

/// The member that approves.
pub enum Approver<'a> {
    /// On the validator's machine. Its `step` then deals for this change, and for no other.
    Validator(&'a KeyStore),
    /// On a machine without the validator's files. Its `step` then needs the change's digest.
    Member(MemberId),
}

/// Adds an approval of `proposed`, whose digest the operator has confirmed, to `channel`.
pub fn approve_change(
    channel: &Path,
    proposed: &ProposedChange,
    confirmation_codes: &[String],
    approver: Approver,
    signer: &AdminSigner,
) -> Result<SigningOutcome> {
    let approvals = SignatureSet::for_approvals(channel, proposed);
    let store = match approver {
        Approver::Member(member) => {
            check_confirmation_codes(proposed, confirmation_codes)?;
            return approvals.add_signature(member, signer, None);
        }
        Approver::Validator(store) => store,
    };
    let member = store
        .keys
        .get_member()
        .context("--config has no key files; pass --member instead")?;
    // The operator has chosen this change, even if the member then turns out unable to approve it.
    store.withdraw_other_approval(proposed)?;
    check_own_card(store, proposed, member)?;
    check_confirmation_codes(proposed, confirmation_codes)?;
    store.record_cards(proposed)?;
    let outcome = approvals.add_signature(member, signer, Some(store))?;
    if let SigningOutcome::Signed(_) = outcome {
        store.record_approval(proposed)?;
    }
    Ok(outcome)
}

/// Fails if the change counts on a card of `member` that can no longer yield a share.
fn check_own_card(store: &KeyStore, proposed: &ProposedChange, member: MemberId) -> Result<()> {
    if let Some(card) = proposed.find_card(member)
        && card.is_fresh(&proposed.current)
        && store.find_usable_card(proposed)?.is_none()
    {
        ensure!(
            store.keys.find_identity(card.keys.identity).is_none(),
            store.describe_missing_card(
                "this member no longer has the secret of its card, which may have served a cancelled change; write a new card, and propose the change again"
            )
        );
        // A member that moves to a new machine writes its card there.
        let message = format!(
            "the card of member {member} has a new identity key, and was not written with these key files, so they will not deal for this change"
        );
        tracing::warn!("{}", store.describe_missing_card(&message));
    }
    Ok(())
}
