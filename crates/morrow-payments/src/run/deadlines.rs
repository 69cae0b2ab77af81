//! Sends an order with a deadline only to a network that is proven to enforce it.

use anyhow::{Context, Result};
use futures::stream::{self, StreamExt};
use morrow_client::Client;
use morrow_types::{ClockState, Height, hash_lane_indexes};

use super::{Pass, PaymentRun};
use crate::{PaymentStatus, PolicyViolation, UnknownResult};

const MAX_CONCURRENT_REQUESTS: usize = 3;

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
        requests.push(connector.fetch_first_chunk(Some(height), network, client.get_verifier()));
    }
    let (mut results, mut is_enforced) = (
        stream::iter(requests).buffer_unordered(MAX_CONCURRENT_REQUESTS),
        None,
    );
    while is_enforced.is_none()
        && let Some(result) = results.next().await
    {
        is_enforced = (result.ok())
            .filter(|it| hash_lane_indexes(&it.lane_indexes) == it.certified.header.lanes_digest)
            .map(|it| ClockState::decode(network, &it.lane_indexes).enforces_deadlines);
    }
    is_enforced.context("no validator has shown whether the network enforces deadlines")
}
