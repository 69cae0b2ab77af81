//! Sends an order with a deadline only to a network that is proven to enforce it.

use std::time::Duration;

use anyhow::{Context, Result};
use futures::stream::{FuturesUnordered, StreamExt};
use morrow_client::Client;
use morrow_types::{ClockState, Height, hash_lane_indexes};
use tokio::time::sleep;

use super::{Pass, PaymentRun};
use crate::{PaymentStatus, PolicyViolation, UnknownResult};

const FIRST_ROUND_SIZE: usize = 3;
const ROUND_INTERVAL: Duration = Duration::from_millis(250);

impl PaymentRun<'_> {
    /// Gives a status to each open order with a deadline, unless a block proves their enforcement.
    pub(super) async fn check_deadline_support(&mut self) -> Result<()> {
        let (log, orders) = (self.log, self.orders.clone());
        let has_deadline = |index: &usize| orders[*index].payment.get_deadline().is_some();
        if !self.list_open_indexes().iter().any(has_deadline) {
            return Ok(());
        }
        let height = log.watch_progress().borrow().next_height.minus(1);
        let mut support = log.deadline_support.lock().await;
        // Once a block enforces deadlines, all later ones do.
        let result = match *support {
            (checked_height, is_enforced) if is_enforced || checked_height >= height => {
                Ok(is_enforced)
            }
            _ => Box::pin(enforces_deadlines(&log.client, height))
                .await
                .inspect(|it| *support = (height, *it)),
        };
        drop(support);
        let status = match result {
            Ok(true) => return Ok(()),
            Ok(false) => PaymentStatus::Invalid(PolicyViolation::UnenforcedDeadline),
            Err(error) => PaymentStatus::Unknown {
                id: None,
                cause: UnknownResult::LogUnavailable(error.to_string()).into(),
            },
        };
        self.decide_orders(Pass::Offline).await?;
        for index in self.list_open_indexes().into_iter().filter(has_deadline) {
            self.statuses[index] = Some(status.clone());
        }
        Ok(())
    }
}

async fn enforces_deadlines(client: &Client, height: Height) -> Result<bool> {
    let (network, mut requests) = (client.get_network(), Vec::new());
    for connector in client.get_connectors() {
        requests.push(async move {
            let chunk = connector.fetch_first_chunk(Some(height), network, client.get_verifier());
            (chunk.await.ok())
                .filter(|it| {
                    hash_lane_indexes(&it.lane_indexes) == it.certified.header.lanes_digest
                })
                .map(|it| ClockState::decode(network, &it.lane_indexes).enforces_deadlines)
        });
    }
    (find_first_answer(requests).await)
        .context("no validator has shown whether the network enforces deadlines")
}

/// Each round doubles the number of started `requests`, so silent nodes delay the answer by few rounds.
async fn find_first_answer<T>(requests: Vec<impl Future<Output = Option<T>>>) -> Option<T> {
    let mut results = FuturesUnordered::new();
    for (index, request) in requests.into_iter().enumerate() {
        results.push(async move {
            sleep(ROUND_INTERVAL * (index / FIRST_ROUND_SIZE + 1).ilog2()).await;
            request.await
        });
    }
    while let Some(result) = results.next().await {
        if result.is_some() {
            return result;
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use tokio::time::Instant;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn silent_third_of_the_nodes_delays_the_answer_by_at_most_a_second() {
        let requests = (0..150).map(|index| async move {
            if index < 49 {
                sleep(Duration::from_secs(5)).await;
            }
            (index >= 49).then_some(index)
        });
        let started_at = Instant::now();
        assert!(find_first_answer(requests.collect()).await.is_some());
        assert!(started_at.elapsed() <= Duration::from_secs(1));
    }
}
