//! Withdraws the payments that a generation has lost, and lists those that are not paid again.

use std::collections::{BTreeMap, HashMap, HashSet};

use anyhow::Result;
use morrow_types::{Height, Transfer, TransferId};
use serde::Serialize;

use super::window::MAX_CREATION_LEAD_MS;
use super::{Engine, Entry, LostRow, RowBounds};
use crate::decision::find_recorded_state;
use crate::id::{Tag, get_tag};
use crate::{MIN_REFERENCE_WINDOW, Payment, Reference, ReferenceState, Settlement, Timestamp};

/// The most lost payments that the log names one by one.
const MAX_LOGGED_PAYMENTS: usize = 20;

/// A payment whose block a generation has withdrawn, or an attempt that such a block may have ordered.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct LostPayment {
    /// `None` if the file knew the payment only from the log.
    pub reference: Option<String>,
    /// The derived account of the reference.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub account: Option<String>,
    /// The id that was sent.
    pub id: TransferId,
    /// The height in the withdrawn receipt. `None` if the file has stored no result of the attempt,
    /// although a gateway may have acknowledged it.
    pub height: Option<Height>,
    /// The sequence number in the withdrawn receipt.
    pub sequence: Option<u64>,
    /// Set if the log may have a payment of the reference that is forgotten, in skipped blocks, or not
    /// attributable without the reference.
    #[serde(skip)]
    pub may_be_repaid: bool,
}

impl LostPayment {
    /// Returns the reference together with its account.
    pub fn get_reference(&self) -> Result<Option<Reference>> {
        let account = self.account.as_deref().map(str::parse).transpose()?;
        Ok((self.reference.as_deref())
            .map(|it| Reference(it.into()).with_account(account.as_ref())))
    }
}

impl LostRow {
    fn new(entry: &Entry, reference: Option<&Reference>) -> Self {
        let payment = LostPayment {
            reference: reference.map(|it| it.as_str().to_owned()),
            account: reference.and_then(|it| it.get_account().map(str::to_owned)),
            id: entry.id,
            height: entry.settlement.map(|it| it.height),
            sequence: entry.settlement.map(|it| it.sequence),
            may_be_repaid: false,
        };
        Self {
            tag: entry.tag,
            payment,
            transfer: (entry.transfer.clone())
                .filter(|_| reference.is_none() && entry.settlement.is_some()),
        }
    }
}

impl Engine {
    /// Lists each open attempt as possibly lost. A receipt reaches its caller before the state file, so
    /// a withdrawn block may have ordered the attempt, and the new log cannot show that.
    /// Every kept block is before `kept_end_ms`, if that is known.
    pub(super) fn list_attempts_as_lost(&mut self, kept_end_ms: Option<u64>) -> Result<()> {
        for attempt in self.list_attempts()? {
            if !self.is_expired(&attempt) && Some(self.get_last_block_ms(attempt.id)) >= kept_end_ms
            {
                let rows = (attempt.iter_spellings()).map(|it| LostRow::new(&attempt, Some(&it)));
                self.additions.lost_rows.extend(rows);
            }
        }
        Ok(())
    }

    /// Returns the payments from `first_height` on, and leaves the rows of a backup from before it.
    pub(super) fn withdraw_payments(&mut self, first_height: Height) -> Result<Vec<Entry>> {
        let bounds = RowBounds {
            height: first_height,
            ..RowBounds::default()
        };
        let row_ids = self.find_first_row(bounds)?..self.summary.next_row_id;
        let entries = self.withdraw_rows(row_ids, first_height)?;
        for entry in entries.iter().take(MAX_LOGGED_PAYMENTS) {
            let reference = entry.reference.as_ref().map(Reference::as_str);
            tracing::warn!(reference, id = %entry.id, "an acknowledged payment is lost");
        }
        let additions = &mut self.additions;
        additions.withdrawn_height = additions
            .withdrawn_height
            .into_iter()
            .chain([first_height])
            .min();
        (additions.receipts).retain(|_, it| it.certified.header.height < first_height);
        if !entries.is_empty() {
            tracing::warn!(
                "{} payments from height {first_height} on are lost. `morrow reconcile` lists them; submit each reference again to pay it",
                entries.len()
            );
        }
        Ok(entries)
    }

    /// Removes the rows among `row_ids` from `first_height` on, and returns their payments. They are
    /// listed as lost only if [`Self::withdraw_payments`] runs in the same transaction.
    pub(super) fn withdraw_rows(
        &mut self,
        row_ids: impl Iterator<Item = u64>,
        first_height: Height,
    ) -> Result<Vec<Entry>> {
        let mut entries = Vec::new();
        for row_id in row_ids {
            if let Some(row) = self.read_row(row_id)?
                && row.get_height() >= first_height
                && row.network_number == self.network_number
            {
                let mut payments = self.list_payments(&row.tag)?.into_iter();
                if payments.all(|it| it.row_id != row_id) {
                    self.remove_row(row_id);
                    continue;
                }
                let lost = LostRow::new(&row, row.reference.as_ref());
                self.additions.lost_rows.push(lost);
                self.remove_entry(&row);
                entries.push(row);
            }
        }
        for entry in &entries {
            self.restore_earlier_payment(&entry.tag)?;
        }
        Ok(entries)
    }

    /// Keeps the id of each of the withdrawn `payments` that a block from `start_ms` on can order. Its
    /// signature stays valid, so a second id for its reference could pay twice.
    pub(super) fn keep_unexpired_ids(&mut self, payments: Vec<Entry>, start_ms: u64) {
        for payment in payments {
            if self.get_last_block_ms(payment.id) >= start_ms && self.has_spelling(&payment) {
                self.attempts.record(payment.into_attempt());
            }
        }
    }

    /// Returns those of `tag`, or else all.
    pub(super) fn list_lost_rows(&mut self, tag: Option<&Tag>) -> Result<Vec<LostRow>> {
        let mut rows = self.store.list_lost_rows(self.network_number, tag)?;
        let added = self.iter_additions().flat_map(|it| &it.lost_rows);
        rows.extend((added.filter(|row| tag.is_none_or(|it| *it == row.tag))).cloned());
        Ok(rows)
    }

    /// Returns the latest loss of each use of a reference that has not been paid again, among this key's
    /// and the `earlier_losses` of its predecessors.
    pub fn list_lost_payments(
        &mut self,
        earlier_losses: Vec<LostPayment>,
    ) -> Result<Vec<LostPayment>> {
        let mut rows = self.list_lost_rows(None)?;
        // The last row of a use counts. An attempt that is kept after a loss says less than that.
        rows.sort_by_key(|it| (it.payment.id.get_created_ms(), it.payment.height.is_some()));
        let (mut named, mut unnamed) = (BTreeMap::new(), BTreeMap::new());
        let transfers = HashMap::<_, _>::from_iter(
            (rows.iter_mut()).filter_map(|it| Some((it.payment.id, it.transfer.take()?))),
        );
        let own_losses = rows.into_iter().map(|it| (Some(it.tag), it.payment));
        let mut payments = Vec::new();
        for (tag, payment) in (earlier_losses.into_iter().map(|it| (None, it))).chain(own_losses) {
            let uses: &mut Vec<_> = match (payment.get_reference()?, tag) {
                (Some(reference), _) => named.entry(reference.0).or_default(),
                (None, Some(tag)) => unnamed.entry(tag).or_default(),
                (None, None) => {
                    // A predecessor's tag says nothing about this key's payments.
                    let may_be_repaid = payment.may_be_repaid || self.get_paid_count() > 0;
                    payments.push(LostPayment {
                        may_be_repaid,
                        ..payment
                    });
                    continue;
                }
            };
            uses.retain(|it| self.is_earlier_use(it, &payment));
            uses.push(payment);
        }
        // Only the log shows that an attempt, or a payment below every generation, is lost. So a skip
        // leaves it unknown.
        let attempts = self.list_attempts()?.into_iter();
        let skipped_ids =
            HashSet::<_>::from_iter(attempts.filter(|it| it.needs_proof).map(|it| it.id));
        let first_withdrawn_height = self
            .list_generation_starts()
            .iter()
            .map(|it| it.height)
            .min();
        for (text, mut uses) in named {
            uses.retain_mut(|it| {
                it.may_be_repaid |= it.height.is_none() && skipped_ids.contains(&it.id);
                let is_below_generations =
                    it.height.is_some() && it.height < first_withdrawn_height;
                !(is_below_generations && skipped_ids.contains(&it.id))
            });
            match find_recorded_state(self, &Reference(text))? {
                Some(ReferenceState::Paid(Settlement { id, .. })) => {
                    // A payment with a random id is not found, and has neither time.
                    let entry = self.find_payment(&get_tag(&id))?;
                    let entry = entry.unwrap_or(Entry::new(self.network_number, id, [0; _]));
                    self.remove_repaid_uses(&mut uses, &entry);
                }
                Some(ReferenceState::Refused(_)) => {
                    uses.iter_mut().for_each(|it| it.may_be_repaid = true);
                }
                _ => {}
            }
            payments.extend(uses);
        }
        for (tag, mut uses) in unnamed {
            if let Some(current) = self.find_payment(&tag)? {
                // Another spelling has taken the tag, and the lost one can be paid under its own.
                let is_other_spelling = |lost: &mut LostPayment| {
                    (transfers.get(&lost.id)).is_some_and(|it| self.is_other_spelling(it, &current))
                };
                for mut lost in uses.extract_if(.., is_other_spelling) {
                    lost.may_be_repaid |= self.is_repayment(current.id, &lost);
                    payments.push(lost);
                }
                self.remove_repaid_uses(&mut uses, &current);
            }
            payments.extend(uses);
        }
        for payment in &mut payments {
            payment.may_be_repaid |=
                self.get_first_repayment_ms(payment) < self.summary.forgotten_before_ms;
        }
        payments.sort_by_key(|it| (it.sequence.is_none(), it.sequence));
        Ok(payments)
    }

    /// Returns whether `payment`, which has the tag of the `lost` transfer, may be for another spelling.
    /// Without a reference, only other contents show that.
    fn is_other_spelling(&self, lost: &Transfer, payment: &Entry) -> bool {
        let (account, lost) = (&self.account, lost.to_ref());
        let is_signed_for = |reference| account.is_signed_for(lost, account.network.id, reference);
        account.has_spellings()
            && match payment.reference.as_ref().filter(|_| !is_signed_for(None)) {
                Some(reference) => !is_signed_for(Some(reference)),
                None => Payment::from(lost).compute_digest(&payment.id) != payment.digest,
            }
    }

    /// Returns false if the payment with `id` is an earlier use of the reference of `lost`.
    fn is_repayment(&self, id: TransferId, lost: &LostPayment) -> bool {
        self.get_last_block_ms(id) >= self.get_first_repayment_ms(lost)
    }

    /// Returns whether `earlier` was still in the log when its reference was used again for `later`.
    fn is_earlier_use(&self, earlier: &LostPayment, later: &LostPayment) -> bool {
        let min_window_ms = MIN_REFERENCE_WINDOW.as_millis() as u64;
        // A generation that started within the slot of `earlier` may have preceded its block.
        let withdrawal = self.list_generation_starts().into_iter().find(|it| {
            it.timestamp_ms > self.get_last_block_ms(earlier.id)
                && Some(it.height) <= earlier.height
        });
        (self.can_forget_payments() || self.summary.has_reused_tags)
            && earlier.id.get_created_ms() + min_window_ms < later.id.get_created_ms()
            && withdrawal.is_some_and(|it| later.id.get_created_ms() < it.timestamp_ms)
    }

    /// Removes the lost `uses` of a reference that its `payment` has replaced, and marks those that it may have.
    fn remove_repaid_uses(&self, uses: &mut Vec<LostPayment>, payment: &Entry) {
        let window_ms = self.get_reference_window_ms().unwrap_or(u64::MAX);
        let paid_ms = *self.get_order_times(payment).end();
        let latest_created_ms = paid_ms + MAX_CREATION_LEAD_MS;
        let is_single = uses.len() == 1;
        uses.retain_mut(|lost| {
            if !self.is_repayment(payment.id, lost) {
                return true;
            }
            let id_range = self.account.network.get_id_range(lost.id.get_created_ms());
            let (start_ms, end_ms) = id_range.into_inner();
            let is_same_use = match payment.created {
                Some(Timestamp(created_ms)) => (start_ms.saturating_sub(window_ms)
                    ..=end_ms + MAX_CREATION_LEAD_MS)
                    .contains(&created_ms),
                // The payment may be that of another use, which is a window apart from the lost one.
                None => {
                    payment.id == lost.id
                        || (latest_created_ms <= start_ms.saturating_add(window_ms)
                            && start_ms <= paid_ms.saturating_add(window_ms))
                }
            };
            lost.may_be_repaid = true;
            !(is_single && is_same_use)
        });
    }

    /// Returns the earliest block time at which the current log can hold a payment that replaces `lost`.
    pub(super) fn get_first_repayment_ms(&self, lost: &LostPayment) -> u64 {
        let id_range = self.account.network.get_id_range(lost.id.get_created_ms());
        // A sibling can bring back blocks that the file had withdrawn, with the original of any loss.
        if (self.iter_replacing_generations()).any(|it| *id_range.start() < it.timestamp_ms) {
            return 0;
        }
        let generations = self.list_generation_starts();
        // A generation that started before the id's slot has not withdrawn it, unless block time was ahead.
        let earlier_count = generations.partition_point(|it| it.timestamp_ms < *id_range.start());
        let later = &generations[earlier_count.min(generations.len().saturating_sub(1))..];
        let start_ms = later.first().map_or(0, |it| it.timestamp_ms);
        let withdrawal = later.iter().find(|it| Some(it.height) <= lost.height);
        withdrawal.map_or(start_ms.min(*id_range.start()), |it| it.timestamp_ms)
    }

    /// Returns the last block time that can order `id`.
    pub(super) fn get_last_block_ms(&self, id: TransferId) -> u64 {
        *self.account.network.get_id_range(id.get_created_ms()).end()
    }
}
