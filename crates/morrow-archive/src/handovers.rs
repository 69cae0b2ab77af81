//! Finds the handovers without which an object does not verify from genesis.

use std::sync::{Arc, PoisonError};

use morrow_storage::ArchiveReader;
use morrow_types::Handover;
use rangemap::RangeSet;

use crate::Publisher;
use crate::builder::ObjectBuilder;
use crate::error::{Result, StoreError};
use crate::repair::parse_object_name;
use crate::store::MAX_READ_BYTES;

impl Publisher {
    /// Sets the epochs whose handovers may still arrive. An object that lacks one of them waits, and
    /// one that lacks only others is published, because nobody may have those.
    pub fn set_awaited_epochs(&self, epochs: RangeSet<u64>) {
        *(self.awaited_epochs.lock()).unwrap_or_else(PoisonError::into_inner) = epochs;
    }

    /// Returns `known`, and those handovers that the object of `builder` needs and that only the objects
    /// which it overlaps or adjoins have. The object that it replaces can hold their last copy.
    pub(crate) fn collect_handovers(
        &self,
        builder: &ObjectBuilder,
        known: &[Arc<Handover>],
    ) -> Result<Vec<Arc<Handover>>> {
        let mut handovers = known.to_vec();
        if builder.list_missing_epochs(&handovers).is_empty() {
            return Ok(handovers);
        }
        let (archive, heights) = (&self.archive, builder.get_heights());
        let (network, directory) = (&archive.network, archive.get_directory(heights.start));
        let verifier = (archive.create_verifier)(archive.table.clone())?;
        let mut replaced_result = Ok(());
        for name in archive.store.list_directory(&directory)?.into_keys() {
            let Some(other) = parse_object_name(&name)
                .filter(|it| it.start <= heights.end && heights.start <= it.end)
            else {
                continue;
            };
            let name = format!("{directory}/{name}");
            match archive.store.read_range(&name, 0..MAX_READ_BYTES) {
                Ok(prefix) => {
                    let listed = ArchiveReader::new(&prefix[..], network)
                        .and_then(|it| it.verify_handovers(network, &verifier));
                    let missing = builder.list_missing_epochs(&handovers);
                    let listed = listed.into_iter().flatten();
                    handovers.extend(listed.filter(|it| missing.contains(&it.get_epoch())));
                }
                Err(error) if other == heights => replaced_result = Err(error),
                Err(_) => {}
            }
        }
        let awaited = (self.awaited_epochs.lock()).unwrap_or_else(PoisonError::into_inner);
        let missing = builder.list_missing_epochs(&handovers);
        if let Some(epoch) = missing.iter().find(|it| awaited.contains(it)) {
            return Err(StoreError::MissingHandover(*epoch));
        }
        if !missing.is_empty() {
            replaced_result?;
        }
        handovers.sort_by_key(|it| it.get_epoch());
        Ok(handovers)
    }
}
