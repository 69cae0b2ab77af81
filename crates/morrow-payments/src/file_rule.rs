//! The rule that makes a file safe to submit again, however its references were rewritten.
//!
//! `1001` and then `INV-1001` are one payment or two, and the text cannot tell which. The time at which
//! the file was first made can: an earlier run of it paid only after that time, and last month's
//! file only before it. Two payments are *equal* if they have the same receiver, amount and currency.
//!
//! 1. No row is sent before block time has reached the creation time.
//! 2. No row's reference was paid before the creation time.
//! 3. No unpaid row equals a payment or an attempt since then that the file does not list.
//! 4. No unpaid row equals one of an earlier file that is unfinished. That catches a rerun with a
//!    later creation time.
//!
//! Since the creation time, equal payments are therefore made exactly as often as the file lists them.

use std::collections::{HashMap, HashSet};
use std::ops::RangeInclusive;

use morrow_types::TransferId;

use crate::id::{Tag, get_tag};
use crate::{Order, Reference, Refusal, Settlement, Timestamp};

/// What the rule needs to know about a payment or an attempt.
pub struct EarlierPayment {
    pub reference: Option<Reference>,
    pub id: TransferId,
    /// `None` if the contents are unknown, so that any row may equal them.
    pub fingerprint: Option<i64>,
    /// `None` for an attempt.
    pub settlement: Option<Settlement>,
    /// The block times at which it was, or may be, ordered.
    pub times: RangeInclusive<Timestamp>,
    /// The creation time of the file that sent it, while that file is unfinished.
    pub unfinished_file: Option<Timestamp>,
}

impl EarlierPayment {
    /// Applies rules 2 and 4 to a row that has this payment's own reference.
    pub fn check_repeated_row(self, created: Timestamp) -> Option<Refusal> {
        let Some(settlement) = self.settlement else {
            return self.check_unfinished_file(created);
        };
        let (earliest, paid) = self.times.into_inner();
        if paid < created {
            Some(Refusal::PaidBeforeFile { settlement, paid })
        } else {
            (earliest < created).then_some(Refusal::PaidAtUnknownTime {
                settlement,
                earliest,
            })
        }
    }

    fn check_unfinished_file(&self, created: Timestamp) -> Option<Refusal> {
        Some(Refusal::UnfinishedFile {
            created: self.unfinished_file.filter(|earlier| *earlier < created)?,
            reference: self.reference.clone(),
        })
    }
}

/// Applies rules 3 and 4 to the unpaid rows of one file.
pub struct FileRule {
    created: Timestamp,
    /// The tags of all rows. A tag identifies a reference also in a payment whose text is unknown.
    row_tags: HashSet<Tag>,
    unpaid_fingerprints: HashSet<i64>,
    /// By [`EarlierPayment::fingerprint`].
    refusals: HashMap<Option<i64>, Refusal>,
}

impl FileRule {
    pub fn new<'a>(
        created: Timestamp,
        row_tags: HashSet<Tag>,
        unpaid_rows: impl Iterator<Item = &'a Order>,
    ) -> Self {
        let fingerprints = unpaid_rows.map(|row| row.payment.compute_fingerprint());
        Self {
            created,
            row_tags,
            unpaid_fingerprints: fingerprints.collect(),
            refusals: HashMap::new(),
        }
    }

    /// Adds the tag under which a row is sent. It can differ from the one that the row had at first.
    pub fn add_row_tag(&mut self, tag: Tag) {
        self.row_tags.insert(tag);
    }

    /// Returns whether `id` pays a row of the file.
    pub fn lists_id(&self, id: &TransferId) -> bool {
        self.row_tags.contains(&get_tag(id))
    }

    /// Must get every payment and attempt since the creation time, and those of unfinished files.
    pub fn add_payment(&mut self, payment: EarlierPayment) {
        let may_be_equal =
            (payment.fingerprint).is_none_or(|it| self.unpaid_fingerprints.contains(&it));
        if !may_be_equal || self.lists_id(&payment.id) {
            return;
        }
        let is_recent = *payment.times.end() >= self.created;
        let refusal = (payment.check_unfinished_file(self.created)).or(is_recent.then_some(
            Refusal::EqualPayment {
                reference: payment.reference,
                id: payment.id,
            },
        ));
        if let Some(refusal) = refusal {
            self.refusals.entry(payment.fingerprint).or_insert(refusal);
        }
    }

    pub fn check_unpaid_row(&self, row: &Order) -> Option<Refusal> {
        if self.refusals.is_empty() || row.is_repeat_allowed {
            return None;
        }
        let fingerprint = Some(row.payment.compute_fingerprint());
        (self.refusals.get(&fingerprint))
            .or(self.refusals.get(&None))
            .cloned()
    }
}

#[cfg(test)]
mod tests {
    use morrow_crypto::PublicKey;
    use morrow_types::Height;

    use super::*;
    use crate::{Origin, Payment};

    const REFERENCE_COUNT: u8 = 6;
    const CREATED: Timestamp = Timestamp(10);

    /// Each bit is a reference. All rows are equal.
    type References = u8;

    fn iter_references(set: References) -> impl Iterator<Item = u8> {
        (0..REFERENCE_COUNT).filter(move |index| set & (1 << index) != 0)
    }

    fn iter_subsets(set: References) -> impl Iterator<Item = References> {
        (0..1 << REFERENCE_COUNT).filter(move |subset| subset & !set == 0)
    }

    fn create_id(reference: u8) -> TransferId {
        TransferId::new(0, &[reference; 10])
    }

    /// `finished` were paid before [`CREATED`], and `interrupted` by an unfinished file at that time.
    fn is_accepted(
        rows: References,
        created: Timestamp,
        finished: References,
        interrupted: References,
    ) -> bool {
        let row = Order {
            reference: "row".parse().unwrap(),
            payment: Payment {
                receiver: PublicKey([1; 32]),
                amount: 1,
                currency: "EUR".parse().unwrap(),
                memo: Vec::new(),
            },
            origin: Origin::File { created },
            is_repeat_allowed: false,
        };
        let create_payment = |reference: u8| {
            let (id, is_finished) = (create_id(reference), finished & (1 << reference) != 0);
            let paid = Timestamp(CREATED.0 - u64::from(is_finished));
            EarlierPayment {
                reference: None,
                id,
                fingerprint: Some(row.payment.compute_fingerprint()),
                settlement: Some(Settlement {
                    sender: PublicKey([2; 32]),
                    id,
                    height: Height(1),
                    sequence: reference.into(),
                }),
                times: paid..=paid,
                unfinished_file: (!is_finished).then_some(CREATED),
            }
        };
        let paid = finished | interrupted;
        let tags = iter_references(rows).map(|reference| get_tag(&create_id(reference)));
        let mut rule = FileRule::new(created, tags.collect(), [&row].into_iter());
        iter_references(paid).for_each(|reference| rule.add_payment(create_payment(reference)));
        iter_references(rows & paid)
            .all(|it| create_payment(it).check_repeated_row(created).is_none())
            && (rows & !paid == 0 || rule.check_unpaid_row(&row).is_none())
    }

    #[test]
    fn any_rewriting_of_an_interrupted_file_is_refused_or_pays_each_row_once() {
        for finished in [0b00, 0b01, 0b11] {
            for original in iter_subsets(!finished).skip(1) {
                for interrupted in iter_subsets(original) {
                    assert!(is_accepted(original, CREATED, finished, interrupted));
                    let has_same_length = |rows: &u8| rows.count_ones() == original.count_ones();
                    for rows in iter_subsets(!0).filter(has_same_length) {
                        let paid_count = (interrupted | rows & !finished).count_ones();
                        for created in [Timestamp(0), CREATED, Timestamp(20)] {
                            assert!(
                                paid_count == original.count_ones()
                                    || !is_accepted(rows, created, finished, interrupted)
                                    // An earlier time claims the finished file's payments as its own.
                                    || (created < CREATED && paid_count < original.count_ones()),
                                "finished={finished:b} interrupted={interrupted:b} rows={rows:b} created={created}"
                            );
                        }
                    }
                }
            }
        }
    }
}
