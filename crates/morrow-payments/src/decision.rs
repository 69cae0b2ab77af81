//! Decides from the record whether an order is paid, refused, sent again or given a new id.

use anyhow::Result;
use morrow_crypto::Digest;
use morrow_types::{MAX_MEMO_BYTES, TransferId};

use crate::id::{Tag, get_tag};
use crate::notation::Notation;
use crate::payment::truncate_digest;
use crate::similarity::{
    Similarity, UNNAMED_KEY, confirm_match, create_swap_search, format_similarity_key,
    swap_day_and_month,
};
use crate::spelling::{Resolution, name_entry, resolve_reference};
use crate::state_file::{CompetingAttempt, Entry, KeyPrefix, Settlement, Tables};
use crate::{Order, Origin, Reference};

/// Why an order is not paid. Each message continues "reference R".
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum Refusal {
    #[error(
        "was submitted with other contents. Restore its receiver, amount, currency and memo, or give a further payment a reference that this key has never used"
    )]
    OtherContents,
    #[error(
        "has an attempt with other contents, and too few members answer to show its result. Restore its receiver, amount, currency and memo, or run the same command again once that attempt has expired"
    )]
    UnresolvedAttempt,
    #[error(
        "may be the payment with id {0}, whose spelling release 0.2.0 did not record. Find that payment's reference in your records, and pass it to `morrow reconcile --assume-paid`. Do not pay it under a new reference"
    )]
    UnknownSpelling(TransferId),
    #[error(
        "is another spelling of the earlier reference {}. Restore the spelling. If it is a further payment, name it with --allow-repeat",
        describe_reference(.0)
    )]
    OtherSpelling(Option<Reference>),
    #[error(
        "was paid on network {0}, and a key pays a reference once. Remove it, or give a further payment another reference"
    )]
    PaidOnOtherNetwork(Digest),
    #[error(
        "was sent to network {0} with an unknown result. Run `morrow reconcile` for that network first"
    )]
    UnknownOnOtherNetwork(Digest),
    #[error(
        "may be the earlier payment {}, as a spreadsheet rewrites it. If it is a further payment, name it with --allow-repeat",
        describe_reference(.0)
    )]
    Similar(Option<Reference>),
    #[error(
        "has another notation than earlier payments with its receiver, amount and currency, such as {}, so a spreadsheet may have rewritten one of them. If it is a further payment, name it with --allow-repeat",
        describe_reference(.0)
    )]
    OtherNotation(Option<Reference>),
    #[error(
        "has the contents of an interrupted payment without a reference. Finish that one with --id {0}. If this is a further payment, name it with --allow-repeat"
    )]
    Interrupted(TransferId),
    #[error("has a memo of {0} bytes, above the limit of {MAX_MEMO_BYTES}")]
    MemoTooLong(usize),
}

fn describe_reference(reference: &Option<Reference>) -> String {
    (reference.as_ref()).map_or(
        "that another state file paid".to_owned(),
        Reference::to_string,
    )
}

/// What a record holds for a reference.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ReferenceState {
    /// Neither a payment nor an attempt that can still be ordered.
    Absent,
    /// An attempt that is not ordered so far, and has not expired.
    Attempted,
    /// A payment on this network.
    Paid(Settlement),
    /// An entry on another network, or one whose spelling is ambiguous.
    Refused(Refusal),
}

pub enum Decision {
    Paid(Settlement),
    /// Unless `is_final`, the refusal may rest on an attempt that later blocks show to be expired.
    Refused {
        refusal: Refusal,
        is_final: bool,
    },
    /// The record has no attempt. The order may be sent under this tag.
    New(Tag),
    Send(Attempt),
}

#[derive(Clone, Copy)]
pub struct Attempt {
    pub id: TransferId,
    /// False while the id's entry is that of another spelling. The network decides between them.
    pub is_recorded: bool,
    /// False for an attempt of an earlier release, whose signature commits to no spelling.
    pub is_exact: bool,
    /// Whether blocks that could order the id were skipped.
    pub needs_proof: bool,
}

/// Like [`decide_order`], but also refuses a new notation or a swapped day and month. A spreadsheet
/// changes all rows of a file alike, so these rules apply only before the first is recorded.
pub fn check_order(tables: &mut Tables, order: &Order) -> Result<Decision> {
    let decision = decide_order(tables, order)?;
    if matches!(decision, Decision::New(_))
        && order.origin == Origin::Spreadsheet
        && !order.is_repeat_allowed
        && let Some(refusal) = find_other_locale(tables, order)?
    {
        return Ok(Decision::Refused {
            refusal,
            is_final: false,
        });
    }
    Ok(decision)
}

pub fn decide_order(tables: &mut Tables, order: &Order) -> Result<Decision> {
    let refuse = |refusal, is_final| Ok(Decision::Refused { refusal, is_final });
    if order.payment.memo.len() > MAX_MEMO_BYTES {
        return refuse(Refusal::MemoTooLong(order.payment.memo.len()), true);
    }
    let tag = match resolve_reference(tables, &order.reference)? {
        Resolution::Found(entry, is_exact) => return decide_repeat(tables, order, entry, is_exact),
        Resolution::Unused(tag) => tag,
        Resolution::UnknownSpelling(entry) => {
            return refuse(Refusal::UnknownSpelling(entry.id), false);
        }
        Resolution::OtherSpelling { other, own_tag } => {
            let may_be_same = order.origin == Origin::Spreadsheet || is_ambiguous(&other);
            if may_be_same && !order.is_repeat_allowed {
                return refuse(Refusal::OtherSpelling(other.reference), false);
            }
            if other.settlement.is_none() {
                return Ok(compete_for_id(tables, other));
            }
            own_tag
        }
    };
    match find_repeat(tables, order)? {
        Some(refusal) => refuse(refusal, false),
        None => Ok(Decision::New(tag)),
    }
}

/// Like [`decide_order`], but records the attempt to send, so it never returns `New`.
///
/// The id is that of the cursor's own slot. The same transaction shows the record to have every
/// payment of the earlier slots, so a record that is behind only gets an id that has expired.
pub fn start_attempt(tables: &mut Tables, order: &Order) -> Result<Decision> {
    let tag = match decide_order(tables, order)? {
        Decision::New(tag) => tag,
        Decision::Send(attempt) if !attempt.is_recorded => {
            let contents = CompetingAttempt {
                digest: order.payment.compute_digest(&attempt.id),
                fingerprint: order.payment.compute_fingerprint(),
            };
            let attempts = tables
                .summary
                .competing_attempts
                .entry(*attempt.id.as_bytes());
            attempts
                .or_default()
                .insert(order.reference.0.clone(), contents);
            return Ok(Decision::Send(attempt));
        }
        decision => return Ok(decision),
    };
    let schedule = tables.account.schedule;
    let id = schedule.derive_id(schedule.get_slot(tables.get_cursor().timestamp_ms), &tag);
    tables.insert_entry(Entry {
        row_id: 0,
        tag,
        reference: Some(order.reference.clone()),
        is_exact: true,
        transfer: None,
        similarity_key: format_similarity_key(&order.reference),
        network_number: tables.network_number,
        id,
        digest: order.payment.compute_digest(&id),
        fingerprint: Some(order.payment.compute_fingerprint()),
        needs_proof: false,
        settlement: None,
    })?;
    if order.is_repeat_allowed {
        let digest = hash_interrupted_payment(tables, order);
        tables.summary.interrupted_payments.remove(&digest);
    }
    Ok(Decision::Send(Attempt {
        id,
        is_recorded: true,
        is_exact: true,
        needs_proof: false,
    }))
}

/// Returns `None` for an attempt whose blocks were skipped, because it may be paid.
pub fn find_state(tables: &mut Tables, reference: &Reference) -> Result<Option<ReferenceState>> {
    let entry = match resolve_reference(tables, reference)? {
        Resolution::Found(entry, _) => entry,
        Resolution::OtherSpelling { other, .. } if is_ambiguous(&other) => {
            return Ok(Some(ReferenceState::Refused(Refusal::OtherSpelling(
                other.reference,
            ))));
        }
        Resolution::UnknownSpelling(entry) => {
            return Ok(Some(ReferenceState::Refused(Refusal::UnknownSpelling(
                entry.id,
            ))));
        }
        // Release 0.3.0 did not record which spellings it had sent under the attempt's id.
        Resolution::OtherSpelling { other, .. }
            if other.settlement.is_none() && other.needs_proof =>
        {
            return Ok(None);
        }
        Resolution::OtherSpelling { other, .. } if has_competed(tables, &other, reference) => other,
        _ => return Ok(Some(ReferenceState::Absent)),
    };
    Ok(match (check_network(tables, &entry), entry.settlement) {
        (Some(refusal), _) => Some(ReferenceState::Refused(refusal)),
        (None, Some(settlement)) => Some(ReferenceState::Paid(settlement)),
        (None, None) => (!entry.needs_proof).then_some(ReferenceState::Attempted),
    })
}

/// Decides an order whose reference has `entry`, and names an entry that came from the log.
fn decide_repeat(
    tables: &mut Tables,
    order: &Order,
    entry: Entry,
    is_exact: bool,
) -> Result<Decision> {
    let has_other_contents = entry.digest != order.payment.compute_digest(&entry.id);
    let refusal =
        check_network(tables, &entry).or(has_other_contents.then_some(Refusal::OtherContents));
    if let Some(refusal) = refusal {
        let is_final = entry.settlement.is_some() || refusal != Refusal::OtherContents;
        return Ok(Decision::Refused { refusal, is_final });
    }
    let Some(settlement) = entry.settlement else {
        return Ok(Decision::Send(Attempt {
            id: entry.id,
            is_recorded: true,
            is_exact: entry.is_exact,
            needs_proof: entry.needs_proof,
        }));
    };
    if entry.reference.is_none() {
        name_entry(tables, entry, &order.reference, is_exact)?;
    }
    Ok(Decision::Paid(settlement))
}

/// Sends an order under the id of `other`, the attempt of another spelling. The loser then has a
/// tag of its own.
fn compete_for_id(tables: &Tables, other: Entry) -> Decision {
    let refusal = check_network(tables, &other);
    if refusal.is_none() && get_tag(&other.id) == other.tag {
        return Decision::Send(Attempt {
            id: other.id,
            is_recorded: false,
            is_exact: true,
            needs_proof: other.needs_proof,
        });
    }
    Decision::Refused {
        refusal: refusal.unwrap_or(Refusal::OtherSpelling(other.reference)),
        is_final: false,
    }
}

/// Returns whether `reference` was sent under the id of `other`, and that id has no result.
fn has_competed(tables: &Tables, other: &Entry, reference: &Reference) -> bool {
    let attempts = tables.summary.competing_attempts.get(other.id.as_bytes());
    other.settlement.is_none() && attempts.is_some_and(|it| it.contains_key(reference.as_str()))
}

/// An earlier release named a payment from the log after the first spelling that asked for it, so
/// another spelling may be the true one.
fn is_ambiguous(entry: &Entry) -> bool {
    entry.reference.is_some() && !entry.is_exact
}

fn check_network(tables: &Tables, entry: &Entry) -> Option<Refusal> {
    let network_id = tables.get_network(entry.network_number).id;
    (entry.network_number != tables.network_number).then_some(match entry.settlement {
        Some(_) => Refusal::PaidOnOtherNetwork(network_id),
        None => Refusal::UnknownOnOtherNetwork(network_id),
    })
}

/// Searches for an earlier payment that a new reference may stand for.
fn find_repeat(tables: &mut Tables, order: &Order) -> Result<Option<Refusal>> {
    if order.is_repeat_allowed {
        return Ok(None);
    }
    if order.origin == Origin::Spreadsheet
        && let Some(refusal) = find_similar_payment(tables, order)?
    {
        return Ok(Some(refusal));
    }
    let interrupted = &tables.summary.interrupted_payments;
    if interrupted.is_empty() {
        return Ok(None);
    }
    let id = interrupted
        .get(&hash_interrupted_payment(tables, order))
        .copied();
    Ok((id.map(TransferId::from_bytes).transpose()?).map(Refusal::Interrupted))
}

fn find_similar_payment(tables: &mut Tables, order: &Order) -> Result<Option<Refusal>> {
    let similarity = Similarity::new(&order.reference);
    let fingerprint = order.payment.compute_fingerprint();
    for rewriting in &similarity.rewritings {
        if let Some(refusal) = find_rewriting(tables, fingerprint, rewriting)? {
            return Ok(Some(refusal));
        }
    }
    // The log has no text, so any equal payment from it may be the original of such a reference.
    let unnamed_key = similarity.is_rewritable().then_some(UNNAMED_KEY);
    for key in similarity
        .search_keys
        .iter()
        .map(String::as_str)
        .chain(unnamed_key)
    {
        let is_match = |earlier: &Reference| confirm_match(key, earlier, &order.reference);
        if let Some(entry) = find_equal_payment(tables, fingerprint, key, is_match)? {
            return Ok(Some(Refusal::Similar(entry.reference)));
        }
    }
    Ok(None)
}

/// Searches for an equal payment with the normalized reference `text`.
pub fn find_rewriting(
    tables: &mut Tables,
    fingerprint: i64,
    text: &str,
) -> Result<Option<Refusal>> {
    let entry = tables.get_entry(&tables.account.tag_key.derive_tag(text))?;
    let entry = entry.filter(|entry| entry.fingerprint.is_none_or(|it| it == fingerprint));
    Ok(entry.map(|it| Refusal::Similar(it.reference.or_else(|| Some(Reference(text.into()))))))
}

/// Searches for an equal payment whose reference is the order's in another locale.
fn find_other_locale(tables: &mut Tables, order: &Order) -> Result<Option<Refusal>> {
    let (text, fingerprint) = (
        order.reference.normalize(),
        order.payment.compute_fingerprint(),
    );
    if let Some(entry) = find_other_notation(tables, fingerprint, &text)? {
        return Ok(Some(Refusal::OtherNotation(entry.reference)));
    }
    if let Some((key, is_swapped)) = create_swap_search(&order.reference)
        && let Some(entry) = find_equal_payment(tables, fingerprint, &key, is_swapped)?
    {
        return Ok(Some(Refusal::Similar(entry.reference)));
    }
    let mut dates = swap_day_and_month(&text).into_iter();
    dates
        .find_map(|it| find_rewriting(tables, fingerprint, &it).transpose())
        .transpose()
}

/// Returns an equal payment whose reference may be `text` in another notation, unless an equal
/// payment has the notation of `text`.
fn find_other_notation(tables: &mut Tables, fingerprint: i64, text: &str) -> Result<Option<Entry>> {
    let Some(notation) = Notation::parse(text) else {
        return Ok(None);
    };
    if find_by_key(tables, Some(fingerprint), &notation.key, |_| true)?.is_some() {
        return Ok(None);
    }
    let find_other = |tables: &mut Tables, fingerprint| {
        let is_other = |entry: &Entry| entry.iter_similarity_keys().all(|it| it != notation.key);
        let mut keys = notation.list_search_keys().into_iter();
        keys.find_map(|key| find_by_key(tables, fingerprint, &key, is_other).transpose())
            .transpose()
    };
    let mut entry = find_other(tables, Some(fingerprint))?;
    // An entry without a fingerprint may equal any order, so one search serves all rows.
    if entry.is_none() && !tables.searched_notations.contains(&notation.key) {
        entry = find_other(tables, None)?;
        (tables.searched_notations).extend(entry.is_none().then_some(notation.key));
    }
    Ok(entry)
}

/// Returns an entry under the similarity key `key` that has `fingerprint` or none, and whose
/// reference satisfies `is_match` or is unknown.
fn find_equal_payment(
    tables: &mut Tables,
    fingerprint: i64,
    key: &str,
    is_match: impl Fn(&Reference) -> bool,
) -> Result<Option<Entry>> {
    let is_match = |entry: &Entry| entry.reference.as_ref().is_none_or(&is_match);
    [Some(fingerprint), None]
        .into_iter()
        .find_map(|fingerprint| find_by_key(tables, fingerprint, key, is_match).transpose())
        .transpose()
}

fn find_by_key(
    tables: &mut Tables,
    fingerprint: Option<i64>,
    key: &str,
    is_match: impl Fn(&Entry) -> bool,
) -> Result<Option<Entry>> {
    tables.find_entry(KeyPrefix::from_similarity_key(key, fingerprint), |entry| {
        entry.fingerprint == fingerprint
            && entry.iter_similarity_keys().any(|it| it == key)
            && is_match(entry)
    })
}

fn hash_interrupted_payment(tables: &Tables, order: &Order) -> [u8; 12] {
    truncate_digest(order.payment.hash_contents(&tables.account.network.id.0))
}
