//! Converts format 4, of release 0.3.0. It has the current tables, but fewer index keys.

use anyhow::Result;

use super::{restore_spelling, visit_entries};
use crate::similarity::format_similarity_key;
use crate::state_file::Tables;
use crate::state_file::summary::IS_TIMESTAMP_HEIGHT_ASSUMED;

/// Works in place, and keeps the cursors, because that release verified them.
pub fn migrate_format_4(tables: &mut Tables) -> Result<()> {
    for network in &mut tables.summary.networks {
        network.flags = 0;
        if network.timestamp_ms > 0 {
            network.set_heights(network.next_height, Some(network.next_height.minus(1)));
            network.set_flag(IS_TIMESTAMP_HEIGHT_ASSUMED, true);
        }
    }
    visit_entries(tables, |tables, entry| {
        if let Some(settlement) = entry.settlement {
            let anchors = &mut tables.summary.networks[entry.network_number as usize].anchors;
            anchors.last_transfer_height = anchors.last_transfer_height.max(settlement.height);
        }
        if let Some(key) = entry.reference.as_ref().map(format_similarity_key)
            && (key != entry.similarity_key || entry.has_random_id())
        {
            tables.replace_entry(entry.clone(), |entry| entry.similarity_key = key)?;
        }
        restore_spelling(tables, &entry)
    })
}
