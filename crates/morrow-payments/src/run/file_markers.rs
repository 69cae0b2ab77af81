//! Lets only one state file of a key send the rows of files in each slot.
//!
//! The rule for files cannot see a row that another state file has in flight, and the network does not know a
//! rewriting for a repeat. So recorded rows are sent only once a *marker* is ordered: a transfer of a derived key
//! whose id depends on the slot and on a counter, and whose memo is a random nonce. Two state files need the same
//! id, and only one gets it. The other waits for the next slot, when the log has all of the winner's rows.
//!
//! A marker is stored after its rows. So a copy that has the marker also has those rows, and competes for the next.

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use futures::future::join_all;
use morrow_client::{Outcome, UnknownCause};
use morrow_crypto::Digest;
use morrow_types::Transfer;
use tokio::time::Instant;

use super::{Pass, PaymentRun};
use crate::account::Account;
use crate::engine::Engine;
use crate::{Payment, Timestamp, UnknownResult};

/// While a run waits for the next slot, it checks this often whether the other state file has paid its rows.
const RECHECK_INTERVAL_MS: u64 = 2000;

/// The markers that a state file has stored in one slot.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct FileMarkers {
    generation: Digest,
    slot: u64,
    /// Each marker with a lower index has a receipt.
    first_index: u64,
    /// Those of the markers from `first_index` on.
    nonces: Vec<u64>,
}

impl FileMarkers {
    /// Adds a marker in the cursor's slot, and returns those that lack a receipt.
    fn add_marker(engine: &mut Engine) -> Self {
        let (generation, schedule) = (engine.account.network.generation, engine.account.schedule);
        let slot = schedule.get_slot(engine.get_cursor().timestamp_ms);
        let markers = &mut engine.summary.file_markers;
        if (markers.generation, markers.slot) != (generation, slot) {
            *markers = Self {
                generation,
                slot,
                ..Self::default()
            };
        }
        markers.nonces.push(rand::random());
        markers.clone()
    }

    /// Records that each of `ordered` has its receipt.
    fn confirm_markers(&mut self, ordered: &Self) {
        if (self.generation, self.slot) == (ordered.generation, ordered.slot) {
            let end_index = ordered.first_index + ordered.nonces.len() as u64;
            let count =
                (end_index.saturating_sub(self.first_index) as usize).min(self.nonces.len());
            self.nonces.drain(..count);
            self.first_index += count as u64;
        }
    }

    fn sign_markers(&self, account: &Account) -> Result<Vec<Transfer>> {
        let key = account.tag_key.derive_marker_key();
        let sign_marker = |(index, nonce)| {
            let payment = Payment {
                receiver: key.public_key(),
                amount: 0,
                currency: "XXX".parse()?,
                memo: format!("morrow/v1/file {nonce:016x}").into(),
            };
            let id =
                (account.schedule).derive_id(self.slot, &account.tag_key.derive_marker_tag(index));
            Ok(payment
                .to_fields(payment.receiver, id)
                .sign(&account.network, &key)?)
        };
        (self.first_index..)
            .zip(&self.nonces)
            .map(sign_marker)
            .collect()
    }
}

impl PaymentRun<'_> {
    /// Returns whether the recorded attempts may be sent. If not, the open orders must be decided again.
    /// The time until the marker's receipt is added to `started_at`, so that the rows have a whole timeout.
    pub(super) async fn order_file_marker(&mut self, started_at: &mut Instant) -> Result<bool> {
        let (log, state_file) = (self.log, &self.log.state_file);
        let job = state_file.execute(|engine| Ok(FileMarkers::add_marker(engine)));
        let (markers, submitted_at) = (job.await?, Instant::now());
        let submit = self.submit_markers(
            markers.sign_markers(&state_file.account)?,
            markers.first_index,
        );
        let end_ms = state_file.account.schedule.get_start_ms(markers.slot + 1);
        // The validators' proof of an expiry can need a node that is down.
        let submit = async {
            tokio::select! {
                failure = submit => failure,
                Ok(_) = log.wait_for_progress(|it| it.get_block_time().0 >= end_ms) => Some(Outcome::Expired),
            }
        };
        let failure = log
            .run_with_timeout(*started_at + super::OUTCOME_GRACE, submit)
            .await;
        match failure.unwrap_or(Some(Outcome::Unknown(UnknownCause::NoAnswer))) {
            None => {
                *started_at += submitted_at.elapsed();
                self.file_guard
                    .iter()
                    .for_each(|it| it.record_ordered_marker());
                let job = state_file.execute(move |engine| {
                    engine.summary.file_markers.confirm_markers(&markers);
                    Ok(())
                });
                return job.await.map(|()| true);
            }
            Some(Outcome::Conflict(_)) => self.wait_for_other_file(Timestamp(end_ms)).await?,
            Some(Outcome::Expired | Outcome::Unknown(UnknownCause::UnconfirmedExpiry)) => {
                self.min_block_ms = self.min_block_ms.max(end_ms);
            }
            Some(Outcome::Unknown(cause)) => {
                for index in self.list_open_indexes() {
                    self.report_unknown(index, cause);
                }
            }
            Some(outcome) => anyhow::bail!("a file's marker has the outcome {outcome:?}"),
        }
        Ok(false)
    }

    /// Returns the outcome of the first of `transfers` that is not acknowledged.
    async fn submit_markers(
        &self,
        mut transfers: Vec<Transfer>,
        first_index: u64,
    ) -> Option<Outcome> {
        // A state file that loses the first marker must not take the winner's later ones.
        let later = transfers.split_off(if first_index == 0 { 1 } else { 0 });
        for group in [transfers, later] {
            let outcomes = join_all(group.into_iter().map(|it| self.log.client.submit(it))).await;
            if let Some(outcome) =
                (outcomes.into_iter()).find(|it| !matches!(it, Outcome::Acknowledged(_)))
            {
                return Some(outcome);
            }
        }
        None
    }

    /// Waits for a block from `end` on, or until no order is open. It then ends the run, because the whole
    /// file needs another check.
    async fn wait_for_other_file(&mut self, end: Timestamp) -> Result<()> {
        let log = self.log;
        if self
            .file_guard
            .as_ref()
            .is_some_and(|it| it.record_wait(end))
        {
            tracing::warn!(
                "another state file of the key has sent a file in this slot, so this file waits until {end} for its payments"
            );
        }
        loop {
            let time = log.watch_progress().borrow().get_block_time();
            if time >= end || !self.has_open_orders() {
                self.finish_open_orders(UnknownResult::OtherFile(end));
                return Ok(());
            }
            let next = end.min(Timestamp(time.0 + RECHECK_INTERVAL_MS));
            match log
                .wait_while_advancing(log.get_timeout(), |it| it.get_block_time() >= next)
                .await
            {
                Ok(_) => self.decide_orders(Pass::Offline).await?,
                Err(error) => self.report_log_failure(format!("{error:#}")),
            }
        }
    }
}
