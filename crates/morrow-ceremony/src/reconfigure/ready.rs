//! What a next member signs once it holds its share.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use morrow_dkg::ProposedChange;
use morrow_node::check_installed_release;
use morrow_types::{Configuration, MemberId, get_fault_count};

use super::change_file::{INCOMPLETE_MESSAGE, read_outcome};
use super::description::format_members;
use super::signatures::SignatureSet;
use super::{AdminSigner, KeyStore, SigningOutcome};
use crate::report::describe_skip_cost;

/// The proof that this member has stored a verified share of an approved change.
pub struct Readiness<'a> {
    /// The change.
    pub proposed: ProposedChange,
    store: &'a KeyStore,
    channel: &'a Path,
    next: Configuration,
    member: MemberId,
}

impl<'a> Readiness<'a> {
    /// Fails unless this member could vote in the epoch that the change in `channel` starts.
    pub fn verify(store: &'a KeyStore, channel: &'a Path) -> Result<Self> {
        let proposed = store.load_change(channel)?.proposed;
        SignatureSet::for_approvals(channel, &proposed).read_quorum()?;
        let next = read_outcome(channel, &proposed)?
            .0
            .context(INCOMPLETE_MESSAGE)?;
        let share = store.keys.find_share(&next).with_context(|| {
            format!(
                "this member has no share for epoch {}; run `morrow reconfigure finish`",
                next.change.epoch
            )
        })?;
        Ok(Self {
            proposed,
            store,
            channel,
            next,
            member: share.member,
        })
    }

    /// Signs that this member is ready.
    pub fn sign_readiness(&self, signer: &AdminSigner) -> Result<SigningOutcome> {
        check_readiness(self.store, &self.proposed, self.member)?;
        SignatureSet::for_readiness(self.channel, &self.next).add_signature(
            self.member,
            signer,
            Some(self.store),
        )
    }

    /// States the cost of activating without `skipped`. Fails if they and the absent members exceed f.
    pub fn describe_skip_list(&self, skipped: &[MemberId]) -> Result<String> {
        describe_skip_list(&self.proposed, skipped)
    }

    /// Signs that the change may activate without the `skipped` members.
    pub fn sign_skip_list(
        &self,
        skipped: &[MemberId],
        signer: &AdminSigner,
    ) -> Result<SigningOutcome> {
        self.describe_skip_list(skipped)?;
        SignatureSet::for_skip_list(self.channel, &self.next, &sort_members(skipped)).add_signature(
            self.member,
            signer,
            Some(self.store),
        )
    }
}

/// Fails if the next binary is unusable, or if the change would cut off an API client only because
/// its member is unknown, since that client may carry this bank's own payments.
pub(super) fn check_readiness(
    store: &KeyStore,
    proposed: &ProposedChange,
    member: MemberId,
) -> Result<()> {
    (store.config.api).check_client_members(&proposed.change, member)?;
    let version = proposed.change.protocol_version;
    if version > proposed.current.change.protocol_version {
        check_installed_release(&store.config_path, version)?;
    }
    Ok(())
}

/// Returns `members` in the order of a skip list.
pub(super) fn sort_members(members: &[MemberId]) -> Vec<MemberId> {
    std::collections::BTreeSet::from_iter(members)
        .into_iter()
        .copied()
        .collect()
}

pub(super) fn describe_skip_list(
    proposed: &ProposedChange,
    skipped: &[MemberId],
) -> Result<String> {
    let next = &proposed.change;
    let find_member = |id| {
        next.find_member(id)
            .with_context(|| format!("member {id} is not in epoch {}", next.epoch))
    };
    let members: Vec<_> = sort_members(skipped)
        .into_iter()
        .map(find_member)
        .collect::<Result<_>>()?;
    let (count, limit) = (members.len(), get_fault_count(next.members.len()));
    ensure!(
        count <= limit,
        "{count} of the next members would be skipped, above the limit of f = {limit}"
    );
    Ok(format!(
        "Skipping {} counts toward f: {}.",
        format_members(&members),
        describe_skip_cost(next.members.len(), count)
    ))
}
