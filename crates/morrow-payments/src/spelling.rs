//! Finds the entry of one exact spelling of a reference.
//!
//! All spellings have one *shared tag*, so that the network lets only one of them take it, whichever
//! copies of the key or releases send them. Once a spelling has paid under it, each other one has a
//! tag of its own.

use anyhow::Result;

use crate::Reference;
use crate::id::Tag;
use crate::record::{Entry, Tables};

pub enum Resolution {
    /// No spelling of the reference has an entry. This is the shared tag.
    Unused(Tag),
    /// The reference's entry. The flag tells whether its signature commits to this spelling.
    Found(Entry, bool),
    /// Another spelling has the entry of the shared tag, and the reference's own tag has none.
    OtherSpelling { other: Entry, own_tag: Tag },
}

pub fn resolve_reference(tables: &mut Tables, reference: &Reference) -> Result<Resolution> {
    let tag_key = &tables.account.tag_key;
    let shared_tag = tag_key.derive_tag(&reference.normalize());
    let Some(shared) = tables.get_entry(&shared_tag)? else {
        return Ok(Resolution::Unused(shared_tag));
    };
    let is_exact = has_exact_spelling(tables, &shared, reference);
    let is_named = is_exact || (!shared.is_exact && has_trimmed_spelling(&shared, reference));
    if is_named && shared.network_number == tables.network_number {
        return Ok(Resolution::Found(shared, is_exact));
    }
    let own_tag = tag_key.derive_spelling_tag(reference);
    let network_id = tables.get_network(tables.network_number).id;
    for tag in [tag_key.derive_migrated_tag(&network_id, reference), own_tag] {
        if let Some(entry) = tables.get_entry(&tag)? {
            return Ok(Resolution::Found(entry, tag == own_tag));
        }
    }
    // An earlier release paid some spelling, and the log cannot tell which. It must stay paid.
    let is_unknown = shared.reference.is_none()
        && (shared.transfer.is_none() || is_signed_for(tables, &shared, None));
    Ok(match is_named || is_unknown {
        true => Resolution::Found(shared, is_exact),
        false => Resolution::OtherSpelling {
            other: shared,
            own_tag,
        },
    })
}

fn has_exact_spelling(tables: &Tables, entry: &Entry, reference: &Reference) -> bool {
    match &entry.reference {
        Some(spelling) => entry.is_exact && spelling == reference,
        None => is_signed_for(tables, entry, Some(reference)),
    }
}

/// Earlier releases removed the white space around a reference.
fn has_trimmed_spelling(entry: &Entry, reference: &Reference) -> bool {
    (entry.reference.as_ref()).is_some_and(|it| it.as_str().trim() == reference.as_str().trim())
}

fn is_signed_for(tables: &Tables, entry: &Entry, reference: Option<&Reference>) -> bool {
    let network_id = tables.get_network(entry.network_number).id;
    (entry.transfer.as_ref()).is_some_and(|it| {
        tables
            .account
            .is_signed_for(it.to_ref(), network_id, reference)
    })
}
