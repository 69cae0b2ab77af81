//! Signs and sends the attempts of a run, and records their outcomes.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use morrow_client::{Outcome, UnknownCause};
use morrow_types::{IdAge, Receipt, Transfer, TransferId};
use tokio::sync::mpsc;
use tokio::time::Instant;

use super::PaymentRun;
use crate::account::InFlightGuard;
use crate::decision::Attempt;
use crate::engine::{Change, Outcomes};
use crate::state_file::Durability;
use crate::{Origin, PaymentStatus, Timestamp, UnknownResult};

/// Takes the outcome of the order with an index.
type OutcomeSender = mpsc::UnboundedSender<(usize, Outcome)>;

impl PaymentRun<'_> {
    /// Sends the attempt of each open order. An order stays open if its id has expired, if another
    /// transfer took the id, or if the submission that it joined has timed out. The record then decides
    /// what follows.
    ///
    /// Returns the time that an external signer has taken, which does not count toward the timeout.
    pub(super) async fn send_attempts(&mut self, started_at: Instant) -> Result<Duration> {
        if !self.has_open_orders() {
            return Ok(Duration::ZERO);
        }
        let (log, signing_started_at) = (self.log, Instant::now());
        let (sender, receiver) = mpsc::unbounded_channel();
        let in_flight = self.sign_and_submit(sender).await?;
        let signing_time = match log.state_file.account.is_external() {
            true => signing_started_at.elapsed(),
            false => Duration::ZERO,
        };
        let mut outcomes = Outcomes::default();
        let receive = self.receive_outcomes(receiver, &mut outcomes);
        let is_late = log
            .run_with_timeout(started_at + signing_time, receive)
            .await
            .transpose()?
            .is_none();
        for index in self.list_open_indexes().into_iter().filter(|_| is_late) {
            self.report_unknown(index, UnknownCause::NoAnswer);
        }
        outcomes.stores_receipts = self.stores_receipts;
        let job = log
            .state_file
            .submit_job(Durability::Deferred, move |engine| {
                let _in_flight = in_flight;
                engine.apply_change(Change::Outcomes(outcomes))
            });
        // An open order is decided by these outcomes. After a crash the log supplies them.
        if self.has_open_orders() {
            job.await?;
        }
        Ok(signing_time)
    }

    /// It ends early once the state file knows each remaining result without a validator's word.
    async fn receive_outcomes(
        &mut self,
        mut receiver: mpsc::UnboundedReceiver<(usize, Outcome)>,
        outcomes: &mut Outcomes,
    ) -> Result<()> {
        let (mut progress, mut is_answered) =
            (self.log.watch_progress(), vec![false; self.orders.len()]);
        progress.mark_changed();
        loop {
            tokio::select! {
                biased;
                received = receiver.recv() => {
                    let Some((index, outcome)) = received else {
                        return Ok(());
                    };
                    is_answered[index] = true;
                    self.handle_outcome(index, outcome, outcomes)?;
                }
                Ok(()) = progress.changed() => {
                    let time = progress.borrow().get_block_time();
                    let mut indexes = self.list_open_indexes().into_iter();
                    if indexes.all(|it| is_answered[it] || self.is_decided_by(it, time)) {
                        return Ok(());
                    }
                }
            }
        }
    }

    /// Returns whether the blocks up to `time` decide the attempt of the order at `index`.
    fn is_decided_by(&self, index: usize, time: Timestamp) -> bool {
        let (attempt, deadline) = (
            self.attempts[&index],
            self.orders[index].payment.get_deadline(),
        );
        !attempt.needs_proof
            && (self.get_expiry_ms(attempt.id) <= time.0 || deadline.is_some_and(|it| it < time))
    }

    /// Submits each group as soon as it is signed, so that a cancelled or failed run has still paid
    /// some orders, and keeps a slow signer busy for only one more group.
    async fn sign_and_submit(&mut self, sender: OutcomeSender) -> Result<Vec<InFlightGuard>> {
        let (account, mut in_flight) = (&self.log.state_file.account, Vec::new());
        let (indexes, group_size) = (self.list_open_indexes(), account.get_signing_group_size());
        for group in indexes.chunks(group_size) {
            let _waiting = self.submissions.backlog.add_orders(group.len());
            // An id can have expired while the earlier groups were signed.
            let time = (!in_flight.is_empty())
                .then(|| self.log.watch_progress().borrow().get_block_time());
            let attempts = (group.iter())
                .filter(|index| !time.is_some_and(|time| self.is_decided_by(**index, time)))
                .map(|index| (*index, self.attempts[index]));
            let signing = account
                .clone()
                .sign_orders(self.orders.clone(), attempts.collect());
            let is_file = matches!(self.orders[group[0]].origin, Origin::File { .. });
            let transfers = match signing.await {
                // An error would hide the results of what was sent, also by another chunk of the file.
                Err(error) if account.is_external() && (self.has_sent || is_file) => {
                    let cause = Arc::new(UnknownResult::SignerFailed(format!("{error:#}")));
                    for index in indexes.chunks(group_size).skip(in_flight.len()).flatten() {
                        let (id, cause) = (Some(self.attempts[index].id), cause.clone());
                        self.statuses[*index] = Some(PaymentStatus::Unknown { id, cause });
                    }
                    break;
                }
                result => result?,
            };
            let exact = (transfers.iter())
                .filter(|(index, _)| self.attempts[index].is_exact)
                .map(|(index, it)| (it.to_ref(), &self.orders[*index].reference));
            in_flight.push(account.mark_in_flight(exact));
            self.start_submissions(transfers, &sender).await;
        }
        Ok(in_flight)
    }

    async fn start_submissions(
        &mut self,
        transfers: Vec<(usize, Transfer)>,
        sender: &OutcomeSender,
    ) {
        self.has_sent = true;
        let needs_path = self.stores_receipts || !self.receipts.is_empty();
        for (index, transfer) in transfers {
            let (sender, signature) = (sender.clone(), transfer.to_ref().get_signature());
            let send_outcome = move |outcome| {
                let outcome = match outcome {
                    // Another spelling, or an earlier release, may have sent the same contents.
                    Outcome::Acknowledged(it)
                        if it.transfer.to_ref().get_signature() != signature =>
                    {
                        Outcome::Conflict(it)
                    }
                    // A block's receipts arrive together, and their paths are most of their size.
                    Outcome::Acknowledged(it) if !needs_path => Outcome::Acknowledged(Receipt {
                        path: Vec::new(),
                        ..it
                    }),
                    outcome => outcome,
                };
                // The call may have ended.
                drop(sender.send((index, outcome)));
            };
            self.submissions
                .start_or_join(&self.log.client, transfer, send_outcome)
                .await;
        }
    }

    fn handle_outcome(
        &mut self,
        index: usize,
        outcome: Outcome,
        outcomes: &mut Outcomes,
    ) -> Result<()> {
        let Attempt {
            id, needs_proof, ..
        } = self.attempts[&index];
        match outcome {
            Outcome::Acknowledged(receipt) => {
                self.statuses[index] = Some(PaymentStatus::Paid {
                    settlement: (&receipt).into(),
                    is_recorded: false,
                });
                if let Some(returned) = self.receipts.get_mut(index) {
                    *returned = Some(receipt.clone());
                }
                outcomes.receipts.push(receipt);
            }
            Outcome::Conflict(receipt) => outcomes.receipts.push(receipt),
            Outcome::Expired => {
                self.min_block_ms = self.min_block_ms.max(self.get_expiry_ms(id));
                outcomes.expired_ids.push(id);
            }
            // Too few validators are listed to prove the expiry, but the log will.
            Outcome::Unknown(UnknownCause::UnconfirmedExpiry) if !needs_proof => {
                self.min_block_ms = self.min_block_ms.max(self.get_expiry_ms(id));
            }
            Outcome::Unknown(cause) => self.report_unknown(index, cause),
            Outcome::Invalid => bail!("the signature of id {id} is invalid"),
        }
        Ok(())
    }

    pub(super) fn report_unknown(&mut self, index: usize, cause: UnknownCause) {
        let Attempt {
            id, needs_proof, ..
        } = self.attempts[&index];
        let (network, head) = (
            self.log.client.get_network(),
            self.log.watch_progress().borrow().head,
        );
        let age =
            head.map(|head| network.get_id_age(id.get_created_ms(), head.header.timestamp_ms));
        let cause = match age {
            _ if let Some(stop) = self.log.client.get_stop_cause() => {
                UnknownResult::Blocked(stop.to_string())
            }
            Some(IdAge::Expired) if needs_proof => UnknownResult::SkippedAttempt { id, cause },
            // Only a migrated or a withdrawn id can be early, because others are made from block time.
            Some(IdAge::TooEarly) => UnknownResult::EarlyId(id),
            _ => UnknownResult::Submission(cause),
        };
        self.statuses[index] = Some(PaymentStatus::Unknown {
            id: Some(id),
            cause: cause.into(),
        });
    }

    /// Returns the first block time that cannot order `id`.
    fn get_expiry_ms(&self, id: TransferId) -> u64 {
        self.log
            .client
            .get_network()
            .get_id_range(id.get_created_ms())
            .end()
            + 1
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use morrow_client::{Client, ClientConfig};
    use morrow_crypto::SigningKey;
    use morrow_types::Genesis;
    use serde_json::json;

    use super::*;
    use crate::run::Pass;
    use crate::{Order, Origin, Payer, PayerConfig, Payment, StateFile};

    /// No validator answers the payer. It needs the other two values to stay alive.
    fn create_payer() -> (Payer, std::net::TcpListener, tempfile::TempDir) {
        let path = concat!(
            env!("CARGO_MANIFEST_DIR"),
            "/tests/fixtures/version-4/genesis.json"
        );
        let (genesis, verifier) = Genesis::load(path.as_ref()).unwrap();
        let (network, key) = (genesis.to_network(), SigningKey::from_seed([7; 32]));
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let nodes = json!({ "format_version": 1, "nodes": [{ "index": 0, "url": url }] });
        let nodes = serde_json::from_value(nodes).unwrap();
        let client = Client::new(network, Arc::new(verifier), &nodes, ClientConfig::default());
        let directory = tempfile::tempdir().unwrap();
        let state_file = StateFile::open(&directory.path().join("state"), &key, &network, true);
        let payer = Payer::new(client.unwrap(), state_file.unwrap(), PayerConfig::default());
        (payer, listener, directory)
    }

    fn create_head(timestamp_ms: u64) -> crate::log::Head {
        let header = morrow_types::LogHeader {
            timestamp_ms,
            ..borsh::BorshDeserialize::deserialize(&mut &[0; 256][..]).unwrap()
        };
        crate::log::Head {
            header,
            received_at: Instant::now(),
            is_new: true,
            gaps: Default::default(),
        }
    }

    fn create_order(reference: &str) -> Order {
        Order {
            reference: reference.parse().unwrap(),
            payment: Payment {
                receiver: SigningKey::from_seed([7; 32]).public_key(),
                amount: 1,
                currency: "EUR".parse().unwrap(),
                memo: Vec::new(),
            },
            origin: Origin::Program,
            is_repeat_allowed: false,
        }
    }

    #[tokio::test]
    async fn attempts_of_cancelled_runs_limit_new_references_but_not_repeats() {
        let (payer, _listener, _directory) = create_payer();
        let mut cancelled = payer.create_run([create_order("a")].into());
        cancelled.decide_orders(Pass::Send).await.unwrap();
        drop(cancelled);
        let mut run = payer.create_run(["b", "c", "a"].map(create_order).into());
        run.max_attempt_count = Some(2);
        run.decide_orders(Pass::Send).await.unwrap();
        let refusal = PaymentStatus::Unknown {
            id: None,
            cause: UnknownResult::AttemptLimit(2).into(),
        };
        assert_eq!(run.statuses, [None, Some(refusal), None]);
        let query = (payer.get_state_file()).query(|it| Ok(it.get_min_attempt_count()));
        assert_eq!(query.await.unwrap(), 2);
    }

    #[tokio::test(start_paused = true)]
    async fn payer_of_a_reload_waits_for_the_payments_of_the_previous_one() {
        let (payer, _listener, _directory) = create_payer();
        let mut run = payer.create_run([create_order("a")].into());
        run.statuses[0] = Some(PaymentStatus::Paid {
            settlement: crate::Settlement {
                sender: payer.get_state_file().get_sender(),
                id: TransferId::new(1, &[0; 10]),
                height: morrow_types::Height(5),
                sequence: 1,
            },
            is_recorded: false,
        });
        payer.raise_paid_height(&run);
        let (client, state_file) = (payer.get_client().clone(), payer.get_state_file().clone());
        let reloaded = Payer::new(client, state_file, PayerConfig::default());
        assert!(reloaded.read_past_payments().await.is_err());
    }

    #[tokio::test(start_paused = true)]
    async fn payment_waits_only_if_the_next_block_is_in_the_next_slot() {
        for (margin_ms, age_percent, expected) in
            [(1, 0, true), (1, 99, true), (0, 0, false), (1, 100, false)]
        {
            let (payer, _listener, _directory) = create_payer();
            let mut run = payer.create_run([create_order("a")].into());
            let interval_ms = payer.get_client().get_parameters().block_interval_ms;
            let slot_end_ms = payer.get_state_file().account.schedule.get_start_ms(1000);
            run.log
                .set_head(create_head(slot_end_ms - interval_ms - margin_ms));
            tokio::time::advance(Duration::from_millis(interval_ms * age_percent / 100)).await;
            let is_sent = run.wait_for_slot(Instant::now()).await.unwrap();
            assert_eq!(
                is_sent, expected,
                "margin_ms={margin_ms} age_percent={age_percent}"
            );
        }
    }

    #[tokio::test]
    async fn marker_expires_with_its_slot_although_no_validator_answers() {
        let (payer, _listener, _directory) = create_payer();
        let mut run = payer.create_run([create_order("a")].into());
        run.decide_orders(Pass::Send).await.unwrap();
        let end_ms = run.get_expiry_ms(run.attempts[&0].id);
        run.log.set_head(create_head(end_ms));
        assert!(!run.order_file_marker(&mut Instant::now()).await.unwrap());
        assert_eq!((&run.statuses[..], run.min_block_ms), (&[None][..], end_ms));
    }

    #[tokio::test]
    async fn unconfirmed_expiry_leaves_the_order_open_until_the_log_has_passed_its_id() {
        let (payer, _listener, _directory) = create_payer();
        let mut run = payer.create_run([create_order("a")].into());
        run.decide_orders(Pass::Send).await.unwrap();
        let outcome = Outcome::Unknown(UnknownCause::UnconfirmedExpiry);
        run.handle_outcome(0, outcome, &mut Outcomes::default())
            .unwrap();
        assert_eq!(run.statuses, [None]);
        assert_eq!(run.min_block_ms, run.get_expiry_ms(run.attempts[&0].id));
    }
}
