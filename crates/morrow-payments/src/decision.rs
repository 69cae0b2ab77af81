//! Decides from the record whether an order is paid, refused, sent again or given a new id.

use anyhow::{Context, Result};
use morrow_types::TransferId;

use crate::engine::{CompetingAttempt, Engine, Entry, Settlement};
use crate::id::{Tag, get_tag};
use crate::payment::truncate_digest;
use crate::spelling::{Resolution, name_entry, resolve_reference};
use crate::{
    FieldSet, Order, Origin, PassedDeadline, Payment, PaymentPolicy, PolicyViolation, Reference,
    Refusal, Timestamp, UnknownResult,
};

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
    Invalid(PolicyViolation),
    Unknown(UnknownResult),
    Rejected(PassedDeadline),
}

impl Decision {
    /// Returns the tag of the id that pays, or will pay, the order.
    pub fn get_tag(&self) -> Option<Tag> {
        match self {
            Self::Paid(Settlement { id, .. }) | Self::Send(Attempt { id, .. }) => Some(get_tag(id)),
            Self::New(tag) => Some(*tag),
            Self::Refused { .. } | Self::Invalid(_) | Self::Unknown(_) | Self::Rejected(_) => None,
        }
    }

    /// Returns whether the caller learns of a recorded payment, as its own or in a conflict.
    pub fn reports_payment(&self) -> bool {
        match self {
            Self::Paid(_) => true,
            Self::Refused { refusal, .. } => refusal.get_settlement().is_some(),
            _ => false,
        }
    }

    /// Rejects an unpaid `order` if the state has every block up to its deadline.
    pub fn apply_deadline(self, order: &Order, cursor_ms: u64) -> Self {
        let deadline = order.payment.get_deadline().filter(|it| it.0 < cursor_ms);
        match (deadline, &self) {
            (
                Some(deadline),
                Self::New(_)
                | Self::Send(Attempt {
                    needs_proof: false, ..
                }),
            ) => Self::Rejected(PassedDeadline(deadline)),
            _ => self,
        }
    }

    /// Applies `policy` unless the state file has a payment or an attempt of `order`.
    pub fn apply_policy(self, order: &Order, policy: &PaymentPolicy) -> Self {
        if matches!(
            self,
            Self::New(_)
                | Self::Send(Attempt {
                    is_recorded: false,
                    ..
                })
        ) && let Err(violation) = policy.check_payment(&order.payment)
        {
            return Self::Invalid(violation);
        }
        self
    }
}

#[derive(Clone, Copy)]
pub struct Attempt {
    pub id: TransferId,
    /// False until the id's entry, which is that of another spelling, lists this one as a competitor.
    pub is_recorded: bool,
    /// False for an attempt of an earlier release, whose signature commits to no spelling.
    pub is_exact: bool,
    /// Whether blocks that could order the id were skipped.
    pub needs_proof: bool,
}

pub fn decide_order(engine: &mut Engine, order: &Order) -> Result<Decision> {
    if let Err(violation) = engine.account.check_account(&order.reference) {
        return Ok(Decision::Invalid(violation));
    }
    let refuse = |refusal, is_final| Ok(Decision::Refused { refusal, is_final });
    let decision = match resolve_reference(engine, &order.reference)? {
        Resolution::Found(entry, is_exact) => return decide_repeat(engine, order, entry, is_exact),
        Resolution::Unused(tag) => Decision::New(tag),
        Resolution::Suspended(Entry { id, .. }) => {
            let end = Timestamp(
                *engine
                    .account
                    .network
                    .get_id_range(id.get_created_ms())
                    .end(),
            );
            return Ok(Decision::Unknown(UnknownResult::WithdrawnId { id, end }));
        }
        Resolution::UnknownSpelling(entry) => {
            return refuse(refuse_unknown_spelling(&entry)?, false);
        }
        Resolution::OtherSpelling { other, own_tag } => {
            if forbids_spelling(engine, order.origin, &other)? {
                return refuse(Refusal::ForbiddenSpelling(other.reference), false);
            }
            let may_be_same = order.origin.get_file_time().is_some() || is_ambiguous(&other);
            if may_be_same && !order.is_repeat_allowed {
                return refuse(Refusal::OtherSpelling(other.reference), false);
            }
            match other.settlement {
                Some(_) => Decision::New(own_tag),
                None => compete_for_id(engine, order, other),
            }
        }
    };
    let refusal = engine.check_window(order.origin, decision.get_tag())?;
    match refusal.or(find_interrupted_payment(engine, order)?) {
        Some(refusal) => refuse(refusal, false),
        None => Ok((engine.check_creation_lead(order.origin)).map_or(decision, Decision::Unknown)),
    }
}

/// A copy that has forgotten `other` would take the shared tag, while this one takes a tag of its own.
fn forbids_spelling(engine: &mut Engine, origin: Origin, other: &Entry) -> Result<bool> {
    Ok(match origin {
        Origin::Request { created } => !engine.is_remembered_for(other, created)?,
        Origin::Program | Origin::File { .. } => engine.can_forget_payments(),
    })
}

/// Records the attempt to send, so it never returns `New`. `decision` must be the latest result of
/// [`decide_order`] in this job.
///
/// The id is that of the cursor's own slot. The same job shows the record to have every
/// payment of the earlier slots, so a record that is behind only gets an id that has expired.
pub fn record_attempt(engine: &mut Engine, order: &Order, decision: Decision) -> Result<Decision> {
    let tag = match decision {
        Decision::New(tag) => tag,
        Decision::Send(attempt) if !attempt.is_recorded => {
            let contents = CompetingAttempt {
                digest: order.payment.compute_digest(&attempt.id),
                fingerprint: order.payment.compute_fingerprint(),
            };
            let other = engine.get_entry(&get_tag(&attempt.id))?;
            engine.replace_entry(other.context("the id has no attempt")?, |entry| {
                entry
                    .competitors
                    .insert(order.reference.0.clone(), contents);
            });
            return Ok(Decision::Send(attempt));
        }
        decision => return Ok(decision),
    };
    let schedule = engine.account.schedule;
    let id = schedule.derive_id(schedule.get_slot(engine.get_cursor().timestamp_ms), &tag);
    engine.insert_entry(Entry {
        reference: Some(order.reference.clone()),
        is_exact: true,
        unfinished_file: order.origin.get_file_time(),
        created: (order.origin.get_creation_time()).filter(|_| engine.can_forget_payments()),
        is_deferred: engine.is_deferring,
        ..Entry::from_payment(engine.network_number, id, &order.payment)
    });
    if order.is_repeat_allowed {
        let digest = hash_interrupted_payment(engine, order);
        engine.summary.interrupted_payments.remove(&digest);
    }
    Ok(Decision::Send(Attempt {
        id,
        is_recorded: true,
        is_exact: true,
        needs_proof: false,
    }))
}

/// Returns `None` for an attempt whose blocks were skipped, because it may be paid.
pub fn find_state(
    engine: &mut Engine,
    reference: &Reference,
    origin: Origin,
) -> Result<Option<ReferenceState>> {
    look_up_state(engine, reference, Some(origin))
}

/// Like [`find_state`], but a forgotten payment counts as absent.
pub fn find_recorded_state(
    engine: &mut Engine,
    reference: &Reference,
) -> Result<Option<ReferenceState>> {
    look_up_state(engine, reference, None)
}

fn look_up_state(
    engine: &mut Engine,
    reference: &Reference,
    origin: Option<Origin>,
) -> Result<Option<ReferenceState>> {
    let entry = match resolve_reference(engine, reference)? {
        Resolution::Found(entry, _) | Resolution::Suspended(entry) => entry,
        Resolution::OtherSpelling { other, .. } if is_ambiguous(&other) => {
            return Ok(Some(ReferenceState::Refused(Refusal::OtherSpelling(
                other.reference,
            ))));
        }
        Resolution::UnknownSpelling(entry) => {
            return Ok(Some(ReferenceState::Refused(refuse_unknown_spelling(
                &entry,
            )?)));
        }
        // Release 0.3.0 did not record which spellings it had sent under the attempt's id.
        Resolution::OtherSpelling { other, .. }
            if other.settlement.is_none() && other.needs_proof =>
        {
            return Ok(None);
        }
        Resolution::OtherSpelling { other, .. } if has_competed(&other, reference) => other,
        Resolution::Unused(tag) | Resolution::OtherSpelling { own_tag: tag, .. } => {
            let refusal = origin.map_or(Ok(None), |it| engine.check_window(it, Some(tag)))?;
            return Ok(Some(
                refusal.map_or(ReferenceState::Absent, ReferenceState::Refused),
            ));
        }
    };
    let reuse = engine.check_reuse(&entry, origin.unwrap_or(Origin::Program))?;
    Ok(
        match (check_network(engine, &entry).or(reuse), entry.settlement) {
            (Some(refusal), _) => Some(ReferenceState::Refused(refusal)),
            (None, Some(settlement)) => Some(ReferenceState::Paid(settlement)),
            (None, None) => (!entry.needs_proof).then_some(ReferenceState::Attempted),
        },
    )
}

/// Decides an order whose reference has `entry`, and names an entry that came from the log.
fn decide_repeat(
    engine: &mut Engine,
    order: &Order,
    entry: Entry,
    is_exact: bool,
) -> Result<Decision> {
    if let Some(refusal) = check_network(engine, &entry) {
        return Ok(Decision::Refused {
            refusal,
            is_final: true,
        });
    }
    if let Some(refusal) = engine.check_reuse(&entry, order.origin)? {
        return Ok(Decision::Refused {
            refusal,
            is_final: false,
        });
    }
    let refusal = check_contents(engine, &entry, order)?.or_else(|| {
        let created = order.origin.get_file_time()?;
        engine.describe_entry(&entry).check_repeated_row(created)
    });
    if let Some(refusal) = refusal {
        let is_final = entry.settlement.is_some();
        return Ok(Decision::Refused { refusal, is_final });
    }
    let attempt = Attempt {
        id: entry.id,
        is_recorded: true,
        is_exact: entry.is_exact || (is_exact && entry.reference.is_none()),
        needs_proof: entry.needs_proof,
    };
    let decision = (entry.settlement).map_or(Decision::Send(attempt), Decision::Paid);
    if entry.reference.is_none() {
        name_entry(engine, entry, &order.reference, is_exact);
    }
    Ok(decision)
}

fn check_contents(engine: &mut Engine, entry: &Entry, order: &Order) -> Result<Option<Refusal>> {
    let digest = order.payment.compute_digest(&entry.id);
    if entry.digest == digest
        || entry.digest == order.payment.compute_legacy_digest(&entry.id)
        || recompute_converted_digest(engine, entry)? == Some(digest)
    {
        return Ok(None);
    }
    let fields = entry
        .field_digests
        .map(|digests| digests.find_differences(&order.payment));
    let fields = fields.unwrap_or_default();
    Ok(Some(match entry.settlement {
        Some(settlement) => Refusal::PaidWithOtherContents { settlement, fields },
        None => Refusal::PendingWithOtherContents(fields),
    }))
}

/// Up to format 5, the digest of a payment from the log included its deadline.
fn recompute_converted_digest(engine: &mut Engine, entry: &Entry) -> Result<Option<[u8; 16]>> {
    let Some(settlement) = entry.settlement.filter(|_| entry.field_digests.is_none()) else {
        return Ok(None);
    };
    let stored = engine
        .get_receipt(settlement)?
        .map(|it| it.receipt.transfer);
    let transfer = stored.or_else(|| entry.transfer.clone());
    Ok(transfer.map(|it| Payment::from(it.to_ref()).compute_digest(&entry.id)))
}

fn refuse_unknown_spelling(entry: &Entry) -> Result<Refusal> {
    let settlement = entry.settlement.context("an attempt has no reference")?;
    Ok(Refusal::UnknownSpelling(settlement))
}

/// Sends an order under the id of `other`, the attempt of another spelling. The loser then has a
/// tag of its own.
fn compete_for_id(engine: &Engine, order: &Order, other: Entry) -> Decision {
    let mut refusal = check_network(engine, &other);
    let recorded = other.competitors.get(order.reference.as_str());
    if recorded.is_some_and(|it| it.digest != order.payment.compute_digest(&other.id)) {
        refusal.get_or_insert(Refusal::PendingWithOtherContents(FieldSet::default()));
    }
    if refusal.is_none() && get_tag(&other.id) == other.tag {
        return Decision::Send(Attempt {
            id: other.id,
            is_recorded: recorded.is_some(),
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
fn has_competed(other: &Entry, reference: &Reference) -> bool {
    other.competitors.contains_key(reference.as_str())
}

/// An earlier release named a payment from the log after the first spelling that asked for it, so
/// another spelling may be the true one.
fn is_ambiguous(entry: &Entry) -> bool {
    entry.reference.is_some() && !entry.is_exact
}

fn check_network(engine: &Engine, entry: &Entry) -> Option<Refusal> {
    let network_id = engine.get_network(entry.network_number).id;
    (entry.network_number != engine.network_number).then_some(match entry.settlement {
        Some(_) => Refusal::PaidOnOtherNetwork(network_id),
        None => Refusal::UnknownOnOtherNetwork(network_id),
    })
}

/// Searches for a payment without a reference, of release 0.1.0, that a new reference may stand for.
fn find_interrupted_payment(engine: &mut Engine, order: &Order) -> Result<Option<Refusal>> {
    if order.is_repeat_allowed {
        return Ok(None);
    }
    let interrupted = &engine.summary.interrupted_payments;
    if interrupted.is_empty() {
        return Ok(None);
    }
    let id = interrupted
        .get(&hash_interrupted_payment(engine, order))
        .copied();
    Ok((id.map(TransferId::from_bytes).transpose()?).map(Refusal::Interrupted))
}

fn hash_interrupted_payment(engine: &Engine, order: &Order) -> [u8; 12] {
    truncate_digest(order.payment.hash_contents(&engine.account.network.id.0))
}
