//! Looks up a receipt by sender and id, believing no single validator's denial.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, PoisonError};

use morrow_api::{Answer, ExpiryKey, proto};
use morrow_crypto::PublicKey;
use morrow_types::{Receipt, TransferId, ValidatorIndex};
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::ClientError;
use super::client::Shared;
use super::epoch_tracker::EpochTracker;
use super::target::Target;
use crate::{ReceiptVerifier, UnknownCause};

/// The result of a lookup.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(clippy::large_enum_variant)]
pub enum Lookup {
    /// The verified receipt of the transfer with that sender and id. Compare its contents.
    Found(Receipt),
    /// No such transfer is in the log or ever will be, according to f + 1 members or the
    /// trusted one.
    Expired,
    /// No validator that was asked has a receipt. The transfer may still be, or become, final.
    NotYetKnown,
    /// The answers prove nothing.
    Unknown(UnknownCause),
}

pub(super) struct LookupClient {
    verifier: Mutex<ReceiptVerifier>,
    trusted: Option<ValidatorIndex>,
    epochs: Arc<EpochTracker>,
}

/// The answers so far, other than a valid receipt.
#[derive(Default)]
struct Tally {
    /// The identity keys that have signed the expiry.
    expired_by: BTreeSet<PublicKey>,
    has_expiry: bool,
    not_yet_known_count: usize,
    cause: Option<UnknownCause>,
    error: Option<ClientError>,
    /// Why a receipt of a retired key is neither confirmed nor refuted.
    history_error: Option<ClientError>,
}

impl LookupClient {
    pub fn new(shared: &Shared) -> Self {
        Self {
            epochs: shared.epochs.clone(),
            verifier: Mutex::new(ReceiptVerifier::new(
                shared.network,
                shared.verifier.clone(),
            )),
            trusted: shared.submitter_config.trusted,
        }
    }

    /// Asks the preferred validator, then as many as could complete f + 1 equal denials. One that
    /// was recently silent comes last, so that it does not delay every lookup.
    pub async fn get_receipt(
        &self,
        sender: PublicKey,
        id: TransferId,
    ) -> Result<Lookup, ClientError> {
        drop(self.epochs.start_key_check());
        let mut targets = self.epochs.get_targets().to_vec();
        targets.sort_by_cached_key(|target| target.is_late());
        let mut unanswered = BTreeSet::new();
        let (mut unasked, mut has_proof_failed) = (targets.iter().enumerate(), false);
        let (mut calls, mut tally, mut concurrency) = (JoinSet::new(), Tally::default(), 1usize);
        loop {
            self.epochs.require_running()?;
            for (position, target) in unasked
                .by_ref()
                .take(concurrency.saturating_sub(calls.len()))
            {
                unanswered.insert(position);
                let is_trusted = self.trusted == Some(target.index);
                let call = tokio::spawn(request_answer(
                    target.clone(),
                    self.epochs.clone(),
                    is_trusted,
                    sender,
                    id,
                ));
                calls.spawn(async move {
                    (
                        position,
                        call.await.unwrap_or_else(|error| Err(error.to_string())),
                    )
                });
            }
            let (position, answer) =
                match timeout(self.epochs.get_hedge_delay(), calls.join_next()).await {
                    Ok(Some(Ok(result))) => result,
                    Ok(_) => {
                        return match tally.into_result() {
                            Err(error) => Err(self.epochs.explain_failure(error).await),
                            lookup => lookup,
                        };
                    }
                    Err(_) => {
                        unanswered
                            .iter()
                            .for_each(|&position| targets[position].set_late(true));
                        concurrency = calls.len() + self.count_missing_denials(&tally);
                        continue;
                    }
                };
            unanswered.remove(&position);
            let target = &targets[position];
            target.set_late(answer.is_err());
            let signer = answer.as_ref().ok().and_then(|(_, signer)| *signer);
            if matches!(answer, Ok((Answer::Receipt(_), _))) {
                self.epochs.require_confirmed_keys().await?;
            }
            match answer.and_then(|(answer, _)| self.check_answer(answer, sender, id)) {
                Ok(Answer::Receipt(receipt)) => {
                    match self.epochs.check_header(&receipt.certified.header).await {
                        Err(error @ ClientError::ForgedHeader(_)) => {
                            tally.error = Some(target.connector.create_error(error))
                        }
                        // Another node may have the true receipt, at a height that can be confirmed.
                        Err(error @ ClientError::UnconfirmedHistory(_)) => {
                            tally.history_error = Some(error)
                        }
                        result => return result.map(|()| Lookup::Found(receipt)),
                    }
                }
                Ok(Answer::Expired) if self.trusted == Some(target.index) => {
                    return Ok(Lookup::Expired);
                }
                Ok(Answer::Expired) => {
                    tally.has_expiry = true;
                    tally.expired_by.extend(signer);
                }
                Ok(Answer::Busy(reason)) => tally.cause = Some(UnknownCause::Busy(reason)),
                Ok(Answer::Pruned) => tally.cause = Some(UnknownCause::Pruned),
                Ok(_) => tally.not_yet_known_count += 1,
                Err(reason) => tally.error = Some(target.connector.create_error(reason)),
            }
            if !has_proof_failed {
                match self.epochs.confirm_claim(&tally.expired_by).await {
                    Ok(true) => return Ok(Lookup::Expired),
                    result => has_proof_failed = result.is_err(),
                }
            }
            if tally.not_yet_known_count >= self.epochs.get_network().get_honest_threshold() {
                return Ok(Lookup::NotYetKnown);
            }
            concurrency = self.count_missing_denials(&tally);
        }
    }

    /// It is at least 1, because another validator may have the receipt.
    fn count_missing_denials(&self, tally: &Tally) -> usize {
        let threshold = self.epochs.get_network().get_honest_threshold();
        (threshold.saturating_sub(tally.not_yet_known_count))
            .min(self.epochs.count_missing_claims(&tally.expired_by))
            .max(1)
    }

    fn check_answer(
        &self,
        answer: Answer,
        sender: PublicKey,
        id: TransferId,
    ) -> Result<Answer, String> {
        match &answer {
            Answer::Receipt(receipt) => {
                let transfer = receipt.transfer.to_ref();
                if (transfer.get_sender(), transfer.get_id()) != (sender, id) {
                    return Err("the receipt is for another sender or id".to_owned());
                }
                let mut verifier = self.verifier.lock().unwrap_or_else(PoisonError::into_inner);
                verifier
                    .verify(receipt)
                    .map_err(|error| error.to_string())?;
                if verifier.postdates_key(receipt) {
                    return Err(
                        "the receipt's group key was retired before the id's creation time"
                            .to_owned(),
                    );
                }
            }
            Answer::Conflict(_) | Answer::Invalid(_) => {
                return Err("the result is not one of a lookup".to_owned());
            }
            _ => {}
        }
        Ok(answer)
    }
}

impl Tally {
    /// The result once every validator has been asked and no denial has f + 1 votes.
    fn into_result(self) -> Result<Lookup, ClientError> {
        match self {
            Self {
                history_error: Some(error),
                ..
            } => Err(error),
            Self {
                not_yet_known_count: 1..,
                ..
            } => Ok(Lookup::NotYetKnown),
            Self {
                has_expiry: true, ..
            } => Ok(Lookup::Unknown(UnknownCause::UnconfirmedExpiry)),
            Self {
                cause: None,
                error: Some(error),
                ..
            } => Err(error),
            Self { cause, .. } => Ok(Lookup::Unknown(cause.unwrap_or(UnknownCause::NoAnswer))),
        }
    }
}

/// Also returns the identity key that has signed the expiry of `(sender, id)`, if any.
async fn request_answer(
    target: Arc<Target>,
    epochs: Arc<EpochTracker>,
    is_trusted: bool,
    sender: PublicKey,
    id: TransferId,
) -> Result<(Answer, Option<PublicKey>), String> {
    let request = &proto::GetReceiptRequest::new(&sender, &id);
    let call = target
        .send_request(|mut channel| async move { channel.get_receipt(request.clone()).await });
    let mut response = call.await?;
    let claimant = (response.expiries.take())
        .filter(|expiries| expiries.iter_keys().eq([ExpiryKey::new(&sender, &id)]))
        .and_then(|expiries| expiries.verify_signature(&epochs.headers.network));
    let answer = Answer::try_from(response).map_err(|error| error.to_string())?;
    match (&answer, claimant) {
        (Answer::Receipt(receipt), _) => {
            let result = epochs
                .fetch_missing_keys(&target.connector, &receipt.certified)
                .await;
            result.map_err(|error| error.to_string())?;
            let result = epochs.fetch_early_ids(&target.connector, receipt).await;
            result.map_err(|error| error.to_string())?;
        }
        (Answer::Expired, Some(claimant)) if !is_trusted => {
            epochs
                .follow_claimed_epoch(&target.connector, claimant.epoch)
                .await;
        }
        (Answer::Expired | Answer::NotYetKnown, _) => {
            let status = target.request_status().await?;
            let result = epochs
                .compare_generation(&target.connector, &status.generation)
                .await;
            result.map_err(|error| error.to_string())?;
        }
        _ => {}
    }
    Ok((answer, claimant.map(|claimant| claimant.identity)))
}
