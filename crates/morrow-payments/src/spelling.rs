//! Finds the entry of one exact spelling of a reference.
//!
//! All spellings have one *shared tag*, so that the network lets only one of them take it, whichever
//! copies of the key or releases send them. Once a spelling has paid under it, each other one has a
//! tag of its own.

use anyhow::Result;

use crate::Reference;
use crate::engine::{Engine, Entry, IndexKey};
use crate::id::Tag;

pub enum Resolution {
    /// No spelling of the reference has an entry. This is the shared tag.
    Unused(Tag),
    /// The reference's entry. The flag tells whether its signature commits to this spelling.
    Found(Entry, bool),
    /// The reference's attempt under its own tag, after a generation has withdrawn the payment of the shared
    /// tag. Sending it could pay twice with a copy that takes the shared tag, and taking that tag could with
    /// a replay of the attempt.
    Suspended(Entry),
    /// Another spelling has the entry of the shared tag or a random id, and the reference has none.
    OtherSpelling { other: Entry, own_tag: Tag },
    /// Some spelling is paid, and neither the record nor the signature tells which.
    UnknownSpelling(Entry),
}

pub fn resolve_reference(engine: &mut Engine, reference: &Reference) -> Result<Resolution> {
    if !engine.account.has_spellings() {
        let tag = engine.account.tag_key.derive_spelling_tag(reference);
        return Ok((engine.get_entry(&tag)?)
            .map_or(Resolution::Unused(tag), |it| Resolution::Found(it, true)));
    }
    let normalized = reference.normalize();
    let shared_tag = engine.account.tag_key.derive_tag(&normalized);
    let mut shared = engine.get_entry(&shared_tag)?;
    let is_exact = (shared.as_ref()).is_some_and(|it| has_exact_spelling(engine, it, reference));
    let network_number = engine.network_number;
    if let Some(entry) = shared.take_if(|it| is_exact && it.network_number == network_number) {
        return Ok(Resolution::Found(entry, true));
    }
    // These outlive the entry of the shared tag, which may be an attempt that expires.
    let mut entries = list_random_id_entries(engine, &normalized)?;
    entries.extend(shared.filter(|entry| !entry.has_random_id()));
    // A payment under its own tag can outlast that of the shared tag, if that is forgotten or withdrawn.
    let is_first_generation = engine.account.network.generation == engine.account.network.id;
    if entries.is_empty() && !engine.can_forget_payments() && is_first_generation {
        return Ok(Resolution::Unused(shared_tag));
    }
    let own_tag = engine.account.tag_key.derive_spelling_tag(reference);
    if let Some(entry) = engine.get_entry(&own_tag)? {
        let has_payment = (entries.iter().chain([&entry])).any(|it| it.settlement.is_some());
        if !has_payment && !is_first_generation && !entry.needs_proof {
            return Ok(Resolution::Suspended(entry));
        }
        if has_payment || !entries.is_empty() {
            return Ok(Resolution::Found(entry, true));
        }
    }
    // A payment decides before an attempt, and then this network before another.
    entries.sort_by_key(|it| (it.settlement.is_none(), it.network_number != network_number));
    let is_signed = |entry: &Entry| is_exact && entry.tag == shared_tag;
    let is_named = |it: &&Entry| {
        is_signed(it)
            || it.reference.as_ref() == Some(reference)
            || (!it.is_exact && has_trimmed_spelling(it, reference))
    };
    if let Some(entry) = entries.iter().find(is_named) {
        return Ok(Resolution::Found(entry.clone(), is_signed(entry)));
    }
    let is_unknown = |it: &&Entry| {
        it.reference.is_none() && (it.transfer.is_none() || is_signed_for(engine, it, None))
    };
    Ok(match entries.iter().find(is_unknown) {
        Some(entry) => Resolution::UnknownSpelling(entry.clone()),
        None if entries.is_empty() => Resolution::Unused(shared_tag),
        None => Resolution::OtherSpelling {
            other: entries.remove(0),
            own_tag,
        },
    })
}

/// Gives `reference` to a payment that was known only from the log.
pub fn name_entry(engine: &mut Engine, entry: Entry, reference: &Reference, is_exact: bool) {
    engine.replace_entry(entry, |entry| {
        entry.reference = Some(reference.clone());
        (entry.is_exact, entry.transfer) = (is_exact, None);
    });
}

/// Formats 1 and 2 have one entry for each spelling and network.
fn list_random_id_entries(engine: &mut Engine, normalized: &str) -> Result<Vec<Entry>> {
    let mut entries =
        engine.list_random_id_entries(|| IndexKey::from_normalized_reference(normalized))?;
    entries
        .retain(|entry| (entry.reference.as_ref()).is_some_and(|it| it.normalize() == normalized));
    Ok(entries)
}

fn has_exact_spelling(engine: &Engine, entry: &Entry, reference: &Reference) -> bool {
    match &entry.reference {
        Some(spelling) => entry.is_exact && spelling == reference,
        None => is_signed_for(engine, entry, Some(reference)),
    }
}

/// Earlier releases removed the white space around a reference.
fn has_trimmed_spelling(entry: &Entry, reference: &Reference) -> bool {
    (entry.reference.as_ref()).is_some_and(|it| it.as_str().trim() == reference.as_str().trim())
}

pub fn is_signed_for(engine: &Engine, entry: &Entry, reference: Option<&Reference>) -> bool {
    let network_id = engine.get_network(entry.network_number).id;
    (entry.transfer.as_ref()).is_some_and(|it| {
        engine
            .account
            .is_signed_for(it.to_ref(), network_id, reference)
    })
}
