//! Stores a key's cutover, so that a process that has already read the key file obeys it too.

use anyhow::{Result, anyhow};
use morrow_crypto::PublicKey;

use super::{StateFile, Tables};
use crate::decision::find_state;
use crate::rotation::Retirement;
use crate::{LostPayment, Reference, ReferenceState, Timestamp};

impl StateFile {
    /// Ends the key's payments at the first possible time from `earliest` on, and returns that time.
    /// [`Self::record_successor`] or [`Self::cancel_cutover`] must follow.
    pub async fn schedule_cutover(&self, earliest: Timestamp) -> Result<Timestamp> {
        let job = self.execute(move |tables| {
            if let Some(condition) = tables.find_blocking_condition()? {
                return Ok(Err(anyhow!(condition)));
            }
            let cursor = Timestamp(tables.get_cursor().timestamp_ms);
            let retirement = Retirement::new(tables.account.schedule, earliest, cursor);
            Ok(tables
                .set_retirement(retirement)
                .map(|()| retirement.cutover))
        });
        job.await?
    }

    /// Makes the cutover final. Fails if the key has another successor, because two would not know of
    /// each other's payments.
    pub async fn record_successor(&self, successor: PublicKey, cutover: Timestamp) -> Result<()> {
        let retirement = Retirement {
            cutover,
            successor: Some(successor),
        };
        self.execute(move |tables| Ok(tables.set_retirement(retirement)))
            .await?
    }

    /// Removes a cutover that has no successor.
    pub async fn cancel_cutover(&self) -> Result<()> {
        self.execute(|tables| {
            tables
                .summary
                .retirement
                .take_if(|it| it.successor.is_none());
            Ok(())
        })
        .await
    }

    /// Returns those of another key's `payments` whose references this key has not paid.
    pub async fn filter_repaid_payments(
        &self,
        payments: Vec<LostPayment>,
    ) -> Result<Vec<LostPayment>> {
        self.execute(move |tables| {
            let mut unpaid = Vec::new();
            for payment in payments {
                let state = match payment.reference.as_deref() {
                    Some(text) => find_state(tables, &Reference(text.into()))?,
                    None => None,
                };
                if !matches!(state, Some(ReferenceState::Paid(_))) {
                    unpaid.push(payment);
                }
            }
            Ok(unpaid)
        })
        .await
    }
}

impl Tables<'_> {
    /// Returns the cutover if the key may sign no id at the cursor's time, or at `min_time` if that is later.
    pub fn find_passed_cutover(&self, min_time: Timestamp) -> Option<Timestamp> {
        let time = Timestamp(self.get_network(self.network_number).timestamp_ms).max(min_time);
        let retirement = self.summary.retirement?;
        (!retirement.permits_slot(self.account.schedule, time)).then_some(retirement.cutover)
    }

    fn set_retirement(&mut self, retirement: Retirement) -> Result<()> {
        let other = self.summary.retirement.filter(|it| *it != retirement);
        if let Some(successor) = other.and_then(|it| it.successor) {
            return Err(anyhow!(
                "key {} already has the successor {successor}",
                self.account.sender
            ));
        }
        self.summary.retirement = Some(retirement);
        Ok(())
    }
}
