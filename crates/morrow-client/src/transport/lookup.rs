//! Looks up a receipt by sender and id, believing no single validator's denial.

use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use morrow_api::proto::validator_client::ValidatorClient;
use morrow_api::{Answer, proto};
use morrow_crypto::PublicKey;
use morrow_types::{Receipt, TransferId, ValidatorIndex, ValidatorSet};
use tokio::task::JoinSet;
use tokio::time::timeout;
use tonic::transport::Channel;

use super::client::Shared;
use super::membership::EpochTracker;
use super::{ClientError, Connector, await_response, check_identity};
use crate::expiry::ExpiryRule;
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

/// One validator, and the connection that its lookups share.
struct Target {
    index: ValidatorIndex,
    epochs: Arc<EpochTracker>,
    connector: Connector,
    /// The connection, and the number of connections before it.
    channel: Mutex<(ValidatorClient<Channel>, u64)>,
}

pub struct LookupClient {
    targets: Vec<Arc<Target>>,
    verifier: Mutex<ReceiptVerifier>,
    expiry_rule: ExpiryRule,
    epochs: Arc<EpochTracker>,
    honest_threshold: usize,
    /// The time without an answer after which more validators are asked.
    hedge_delay: Duration,
}

/// The answers so far, other than a valid receipt.
#[derive(Default)]
struct Tally {
    expired_by: ValidatorSet,
    not_yet_known_count: usize,
    cause: Option<UnknownCause>,
    error: Option<ClientError>,
}

impl LookupClient {
    pub fn new(shared: &Shared) -> Self {
        let targets = shared.connectors.iter().map(|(index, connector)| {
            Arc::new(Target {
                index: *index,
                epochs: shared.epochs.clone(),
                connector: connector.clone(),
                channel: Mutex::new((connector.open_channel(), 0)),
            })
        });
        Self {
            targets: targets.collect(),
            epochs: shared.epochs.clone(),
            verifier: Mutex::new(ReceiptVerifier::new(
                shared.network,
                shared.verifier.clone(),
            )),
            expiry_rule: ExpiryRule::new(&shared.network, shared.submitter_config.trusted),
            honest_threshold: shared.network.get_honest_threshold(),
            hedge_delay: 3 * Duration::from_millis(shared.network.parameters.delay_bound_ms),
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
                // The call outlives a lookup that another validator ends, or a dead connection
                // would never reach its timeout and be replaced.
                let call = tokio::spawn(target.clone().request_answer(request.clone()));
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
                Ok(_) => tally.not_yet_known_count += 1,
                Err(reason) => {
                    tally.error = Some(ClientError::Request {
                        url: target.connector.get_url().to_owned(),
                        reason,
                    })
                }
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
        self.honest_threshold
            .saturating_sub(tally.not_yet_known_count)
            .min(self.count_missing_claims(tally))
    }

    fn count_missing_claims(&self, tally: &Tally) -> usize {
        let mut rule = self.expiry_rule;
        if let Some(configuration) = self.epochs.get_latest() {
            rule.enter_epoch(&configuration);
        }
        rule.count_missing_claims(&tally.expired_by)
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
            Self {
                not_yet_known_count: 1..,
                ..
            } => Ok(Lookup::NotYetKnown),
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

impl Target {
    /// A failure replaces the connection, and the call is repeated once on the new one.
    async fn request_answer(
        self: Arc<Self>,
        request: proto::GetReceiptRequest,
    ) -> Result<Answer, String> {
        let (channel, generation) = self.get_channel(0);
        match request_receipt(channel, request.clone(), &self).await {
            Ok(answer) => Ok(answer),
            Err(_) => request_receipt(self.get_channel(generation + 1).0, request, &self).await,
        }
    }

    /// Calls that fail together ask for the same `min_generation`, and share one new connection.
    fn get_channel(&self, min_generation: u64) -> (ValidatorClient<Channel>, u64) {
        let mut current = self.channel.lock().unwrap_or_else(PoisonError::into_inner);
        if current.1 < min_generation {
            *current = (self.connector.open_channel(), min_generation);
        }
        current.clone()
    }
}

async fn request_receipt(
    mut channel: ValidatorClient<Channel>,
    request: proto::GetReceiptRequest,
    target: &Target,
) -> Result<Answer, String> {
    let response = await_response(channel.get_receipt(request)).await?;
    let answer = Answer::try_from(response).map_err(|error| error.to_string())?;
    if matches!(answer, Answer::Expired | Answer::NotYetKnown) {
        let status = await_response(channel.get_status(proto::GetStatusRequest {})).await?;
        check_identity(
            (&status.network_id, status.validator_index),
            (target.epochs.network.id, target.index),
        )?;
        let result = target
            .epochs
            .reach_epoch(&target.connector, status.epoch)
            .await;
        result.map_err(|error| error.to_string())?;
    }
    Ok(answer)
}
