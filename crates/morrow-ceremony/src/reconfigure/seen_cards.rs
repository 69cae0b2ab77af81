//! The cards of each change that this member has approved or stepped in.

use std::path::PathBuf;

use anyhow::Result;
use morrow_dkg::{ProposedChange, SeenCards};
use morrow_storage::create_directory;
use morrow_types::EpochMember;

use super::KeyStore;
use crate::files::{format_json, load_json, replace_file};

impl KeyStore {
    pub(super) fn record_cards(&self, proposed: &ProposedChange) -> Result<()> {
        let (directory, seen) = (
            self.create_seen_cards_directory()?,
            SeenCards::new(proposed),
        );
        let name = format!("{}.json", seen.change);
        replace_file(&directory, &name, format_json(&seen)?.as_bytes())
    }

    /// Returns the next members whose cards may have served another change than `proposed`.
    pub(super) fn list_reused_cards<'a>(
        &self,
        proposed: &'a ProposedChange,
    ) -> Result<Vec<&'a EpochMember>> {
        // The change that started this epoch may have cancelled one that this machine never saw.
        let current = &proposed.current.change;
        let may_follow_cancellation = current.epoch > 0 && !current.replaces_shares;
        // An ordinary card of an earlier release has no epoch either, but a resharing in progress continues.
        let is_first_step = !self
            .get_ceremony_directory(proposed.compute_digest())
            .exists();
        let mut members = Vec::from_iter(
            (proposed.iter_cards())
                .filter(|(_, card)| {
                    may_follow_cancellation
                        && (card.is_spare || (card.epoch.is_none() && is_first_step))
                })
                .filter_map(|(id, _)| proposed.change.find_member(id)),
        );
        members.extend(self.list_recorded_reuses(proposed)?);
        members.sort_by_key(|member| member.id);
        members.dedup();
        Ok(members)
    }

    /// Returns the next members whose cards this member has recorded in another change, with repeats.
    pub(super) fn list_recorded_reuses<'a>(
        &self,
        proposed: &'a ProposedChange,
    ) -> Result<Vec<&'a EpochMember>> {
        let mut members = Vec::new();
        for entry in self.create_seen_cards_directory()?.read_dir()? {
            let path = entry?.path();
            if path.extension() == Some("json".as_ref()) {
                let seen: SeenCards = load_json(&path, "list of cards", Ok)?;
                let has_stepped = self.get_ceremony_directory(seen.change).exists();
                members.extend(seen.list_reused_cards(proposed, has_stepped));
            }
        }
        Ok(members)
    }

    fn create_seen_cards_directory(&self) -> Result<PathBuf> {
        let directory = self.directory.join("seen-cards");
        create_directory(&directory, 0o700)?;
        Ok(directory)
    }
}
