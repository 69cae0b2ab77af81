//! Forgets old payments, and refuses the requests that may repeat one.
//!
//! A request with a creation time is paid at most [`MAX_CREATION_LEAD_MS`] before that time. So if it
//! was created that much after the last forgotten payment, the state has its payment, if any.

use anyhow::Result;

use super::{Engine, RowBounds};
use crate::{Origin, Refusal, Timestamp, UnknownResult};

/// How far the clock of a request's sender may be ahead of block time.
const MAX_CREATION_LEAD_MS: u64 = 300_000;

impl Engine {
    pub fn can_forget_payments(&self) -> bool {
        self.summary.reference_window_ms.is_some() || self.summary.forgotten_before_ms > 0
    }

    /// Returns a refusal if the absence of a payment does not show that a request from `origin` is new.
    pub fn check_window(&self, origin: Origin) -> Option<Refusal> {
        let latest_ms = self.get_network(self.network_number).timestamp_ms;
        let start_ms =
            latest_ms.saturating_sub(self.summary.reference_window_ms.unwrap_or(u64::MAX));
        let earliest =
            Timestamp(start_ms.max(self.summary.forgotten_before_ms + MAX_CREATION_LEAD_MS));
        (self.can_forget_payments() && origin.get_creation_time() < Some(earliest))
            .then_some(Refusal::OutsideWindow(earliest))
    }

    /// It applies also without a window, because another copy may have one.
    pub fn check_creation_lead(&self, origin: Origin) -> Option<UnknownResult> {
        let latest = Timestamp(self.get_network(self.network_number).timestamp_ms);
        match origin {
            Origin::Request { created } if created.0 > latest.0 + MAX_CREATION_LEAD_MS => {
                Some(UnknownResult::RequestAfterLatestBlock { created, latest })
            }
            _ => None,
        }
    }

    pub(super) fn forget_old_payments(&mut self) -> Result<()> {
        let Some(window_ms) = self.summary.reference_window_ms else {
            return Ok(());
        };
        let end_ms = (self.get_cursor().timestamp_ms)
            .saturating_sub(window_ms.saturating_add(MAX_CREATION_LEAD_MS));
        let id_ms = end_ms.saturating_sub(self.account.network.parameters.transfer_lifetime_ms);
        let unfinished = self.summary.unfinished_rows.first_range_value();
        let max_row_id = unfinished.map_or(u64::MAX, |(row_ids, _)| row_ids.start);
        let row_id = max_row_id.min(self.find_first_row(RowBounds {
            id_ms,
            ..RowBounds::default()
        })?);
        let summary = &mut self.summary;
        if row_id > summary.first_row_id {
            summary.removed_rows.remove(0..row_id);
            summary.first_row_id = row_id;
            summary.forgotten_before_ms = summary.forgotten_before_ms.max(end_ms);
        }
        Ok(())
    }
}
