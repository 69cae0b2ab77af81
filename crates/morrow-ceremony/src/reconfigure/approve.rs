//! A current member's approval of a change.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use morrow_dkg::ProposedChange;
use morrow_types::{Change, EpochMember, MemberId};

use super::confirmation::check_confirmation_codes;
use super::signatures::SignatureSet;
use super::{AdminSigner, KeyStore, SigningOutcome};

/// The member whose admin signs.
#[derive(Clone, Copy)]
pub enum Approver<'a> {
    /// On the validator's machine. Its `step` then refuses any other change.
    Validator(&'a KeyStore),
    /// On a machine without the validator's files.
    Member(MemberId),
}

impl<'a> Approver<'a> {
    pub(crate) fn get_store(self) -> Option<&'a KeyStore> {
        match self {
            Self::Validator(store) => Some(store),
            Self::Member(_) => None,
        }
    }

    /// Key files are matched by identity, because rival changes can give one id to two joiners.
    pub(crate) fn find_member(self, change: &Change) -> Result<&EpochMember> {
        let member = match self {
            Self::Member(id) => change.find_member(id),
            Self::Validator(store) => match change
                .members
                .iter()
                .find(|it| store.keys.find_identity(it.identity).is_some())
            {
                None => store
                    .find_card(change)?
                    .and_then(|card| change.find_member(card.member)),
                member => member,
            },
        };
        member.with_context(|| {
            format!(
                "--config or --member names no member of epoch {}",
                change.epoch
            )
        })
    }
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
    let outcome = approvals.add_signature(member, signer, Some(store))?;
    if let SigningOutcome::Signed(_) = outcome {
        store.record_approval(proposed)?;
    }
    Ok(outcome)
}

/// Fails unless the change keeps the key, or has a fresh card of `member` that can yield a share.
///
/// To hold a quorum of the next shares, f hostile members must forge the cards of quorum - f others.
/// Without those, only 2f approvers are left, which is less than a quorum.
pub(super) fn check_own_card(
    store: &KeyStore,
    proposed: &ProposedChange,
    member: MemberId,
) -> Result<()> {
    ensure!(
        proposed
            .list_absent_members()
            .iter()
            .all(|absent| absent.id != member),
        "the change treats member {member} as absent, so any earlier copy of its key files would also yield its next share; write a card, and propose the change again"
    );
    ensure!(
        proposed.find_card(member).is_none()
            || store.find_card(&proposed.change)?.is_some_and(|card| card.member == member),
        store.describe_missing_card(&format!(
            "these key files lack the secret of the card of member {member}; nothing was signed. If you wrote it on another machine, leave the approval to the others. Otherwise it is forged or its secret is lost: tell the other members to stop, and write a new card"
        ))
    );
    Ok(())
}
