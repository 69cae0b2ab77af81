//! Notices a generation that undoes a certified change of members, as one from old backups does.

use std::sync::Arc;

use morrow_types::{Configuration, EpochMember, Generation, Genesis, Handover, LogVerifier};

use crate::RecoveryError;

/// Fails if `generation` has a member, an identity key or an admin key that a certified change has removed, or if a
/// change of unknown members has retired its group key.
///
/// The evidence is the table of `verifier`, and those of `handovers` that verify. `shares` are the
/// configurations in the caller's key files.
pub fn check_removals<'a>(
    generation: &'a Generation,
    genesis: &'a Genesis,
    verifier: &LogVerifier,
    handovers: &'a [Arc<Handover>],
    shares: impl IntoIterator<Item = &'a Configuration>,
) -> Result<(), RecoveryError> {
    let (verifier, first) = (verifier.clone(), Configuration::from_genesis(genesis));
    let mut known = Vec::from_iter(
        (handovers.iter().chain(&generation.kept_handover))
            .filter(|it| verifier.add_handover(it).is_ok())
            .map(|it| &*it.configuration),
    );
    known.extend(genesis.get_latest_generation().map(|it| &*it.configuration));
    known.extend(shares);
    let (table, next) = (verifier.get_table(), &generation.configuration);
    let (last_row, next_key) = (table.get_last_row(), next.threshold.get_group_key());
    let key_epoch = next.change.key.as_ref().map_or(0, |it| it.first_epoch);
    if next_key == last_row.group_key || key_epoch > last_row.epoch {
        return Ok(());
    }
    // Every removal replaces the group key, so any configuration of the latest key has its members.
    let latest = (known.into_iter().chain([&first]))
        .find(|it| it.threshold.get_group_key() == last_row.group_key)
        .ok_or(RecoveryError::UnknownChange(last_row.epoch))?;
    // A fresh key from an offline ceremony can come with new identity keys.
    let is_retired = table.get_rows().iter().any(|it| it.group_key == next_key);
    let is_removed = |member: &&EpochMember| match latest.change.find_member(member.id) {
        Some(current) => {
            is_retired
                && (current.identity, current.admin_key) != (member.identity, member.admin_key)
        }
        None => latest.change.has_departed(member.id),
    };
    let removed = next.change.members.iter().find(is_removed);
    removed.map_or(Ok(()), |it| Err(RecoveryError::RemovedMember(it.id)))
}
