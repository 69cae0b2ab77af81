//! Looks up a receipt by sender and id, believing no single validator's denial.

use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use morrow_api::{Answer, proto};
use morrow_crypto::PublicKey;
use morrow_types::{Receipt, TransferId, ValidatorIndex, ValidatorSet};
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
    /// No such transfer is in the log or ever will be, according to f + 1 validators or the
    /// trusted one.
    Expired,
    /// No validator that was asked has a receipt. The transfer may still be, or become, final.
    NotYetKnown,
    /// The answers prove nothing.
    Unknown(UnknownCause),
}

pub(super) struct LookupClient {
    pub targets: Vec<Arc<Target>>,
    verifier: Mutex<ReceiptVerifier>,
    trusted: Option<ValidatorIndex>,
    epochs: Arc<EpochTracker>,
    /// The time without an answer after which more validators are asked.
    hedge_delay: Duration,
}

/// The answers so far, other than a valid receipt.
#[derive(Default)]
struct Tally {
    expired_by: ValidatorSet,
    unknown_to: ValidatorSet,
    cause: Option<UnknownCause>,
    error: Option<ClientError>,
}

impl LookupClient {
    pub fn new(shared: &Shared) -> Self {
        let targets = shared.connectors.iter().map(|(index, connector)| {
            Arc::new(Target::new(shared.network.id, *index, connector.clone()))
        });
        Self {
            targets: targets.collect(),
            epochs: shared.epochs.clone(),
            verifier: Mutex::new(ReceiptVerifier::new(
                shared.network,
                shared.verifier.clone(),
            )),
            trusted: shared.submitter_config.trusted,
            hedge_delay: shared.get_hedge_delay(),
        }
    }

    /// Asks the preferred validator, then as many as could complete f + 1 equal denials.
    pub async fn get_receipt(
        &self,
        sender: PublicKey,
        id: TransferId,
    ) -> Result<Lookup, ClientError> {
        let request = proto::GetReceiptRequest::new(&sender, &id);
        let mut unasked = self.targets.iter().enumerate();
        let (mut calls, mut tally, mut concurrency) = (JoinSet::new(), Tally::default(), 1usize);
        loop {
            for (position, target) in unasked
                .by_ref()
                .take(concurrency.saturating_sub(calls.len()))
            {
                let epochs = (self.trusted != Some(target.index)).then(|| self.epochs.clone());
                let call = tokio::spawn(request_answer(target.clone(), epochs, request.clone()));
                calls.spawn(async move {
                    (
                        position,
                        call.await.unwrap_or_else(|error| Err(error.to_string())),
                    )
                });
            }
            let (position, answer) = match timeout(self.hedge_delay, calls.join_next()).await {
                Ok(Some(Ok(result))) => result,
                Ok(_) => return tally.into_result(),
                Err(_) => {
                    concurrency = calls.len() + self.count_missing_denials(&tally);
                    continue;
                }
            };
            let target = &self.targets[position];
            match answer.and_then(|answer| self.check_answer(answer, sender, id)) {
                Ok(Answer::Receipt(receipt)) => return Ok(Lookup::Found(receipt)),
                Ok(Answer::Expired) => {
                    tally.expired_by.insert(target.index);
                }
                Ok(Answer::Busy(reason)) => tally.cause = Some(UnknownCause::Busy(reason)),
                Ok(Answer::Pruned) => tally.cause = Some(UnknownCause::Pruned),
                Ok(_) => {
                    tally.unknown_to.insert(target.index);
                }
                Err(reason) => tally.error = Some(target.connector.create_error(reason)),
            }
            concurrency = self.count_missing_denials(&tally);
            if concurrency == 0 {
                let is_expired = self.count_missing_claims(&tally) == 0;
                return Ok(if is_expired {
                    Lookup::Expired
                } else {
                    Lookup::NotYetKnown
                });
            }
        }
    }

    fn count_missing_denials(&self, tally: &Tally) -> usize {
        let rule = self.epochs.create_rule(None);
        (rule.count_missing_claims(&tally.unknown_to)).min(self.count_missing_claims(tally))
    }

    fn count_missing_claims(&self, tally: &Tally) -> usize {
        (self.epochs.create_rule(self.trusted)).count_missing_claims(&tally.expired_by)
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
            Self { unknown_to, .. } if !unknown_to.is_empty() => Ok(Lookup::NotYetKnown),
            Self { expired_by, .. } if !expired_by.is_empty() => {
                Ok(Lookup::Unknown(UnknownCause::UnconfirmedExpiry))
            }
            Self {
                cause: None,
                error: Some(error),
                ..
            } => Err(error),
            Self { cause, .. } => Ok(Lookup::Unknown(cause.unwrap_or(UnknownCause::NoAnswer))),
        }
    }
}

/// `epochs` is `None` for the trusted validator, whose claim does not depend on the members.
async fn request_answer(
    target: Arc<Target>,
    epochs: Option<Arc<EpochTracker>>,
    request: proto::GetReceiptRequest,
) -> Result<Answer, String> {
    let request = &request;
    let call = target
        .send_request(|mut channel| async move { channel.get_receipt(request.clone()).await });
    let answer = Answer::try_from(call.await?).map_err(|error| error.to_string())?;
    if matches!(answer, Answer::Expired | Answer::NotYetKnown) {
        let status = target.request_status().await?;
        if let (Answer::Expired, Some(epochs)) = (&answer, epochs) {
            let result = epochs.prove_epoch(&target.connector, status.epoch).await;
            result.map_err(|error| error.to_string())?;
        }
    }
    Ok(answer)
}
